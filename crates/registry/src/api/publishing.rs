//! Publishing a schedule, whole or in pieces.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use jiff::Timestamp;
use ledger::{Command, Cycle, Frozen, Ledger, Particulars, Publish, Refusal, Rule, Target};
use planted::Bug;
use protocol::Error;
use protocol::calls::{Done, Offer, StorePiece, With};
use summary::{Digest, Head, Schedule, ScheduleId};

use super::Visit;
use crate::payloads::{Purpose, Stored};
use crate::receipts::Receipt;
use crate::schedules::at_length;

/// What each part asks of its area, and the holders of each payload.
type Secured = (Vec<Target>, Vec<Stored>);

impl Visit<'_> {
    pub async fn store_piece(
        self,
        StorePiece {
            refreezes,
            payload,
            is_draft,
        }: StorePiece,
    ) -> Result<Done, Error> {
        let digest = Digest::of(&payload);
        let piece = self.replica.schedules.piece(digest, &payload).await?;
        let (number, start) = piece.cycle();
        let check = |frozen: &Frozen| {
            if frozen.cycle.start != start {
                return Err(
                    Rule::Schedule.refuse(format_args!("cycle {number} doesn't start at {start}"))
                );
            }
            frozen
                .check_parts(piece.parts())
                .map(|()| frozen.cycle.clone())
        };
        let cycle = self.with_frozen(number, refreezes, check).await??;
        (self
            .replica
            .take_piece((digest, payload), &piece, &cycle, is_draft))
        .await?;
        Ok(Done {})
    }

    pub async fn publish(
        self,
        With(offer, deadline): With<Offer, Option<Timestamp>>,
    ) -> Result<Done, Error> {
        let Offer {
            refreezes,
            payload,
            inputs,
        } = offer;
        let (digest, head) = (
            Digest::of(&payload),
            Head::decode(&payload).map_err(Error::invalid)?,
        );
        let read = || self.replica.schedule(digest, async { Ok(payload.clone()) });
        let (schedule_id, cycle) = match &head {
            Some(head) => (head.id, head.rest.header().cycle),
            None => read().await.map(|it| (it.id(), it.header().cycle))?,
        };
        let frozen = match self
            .with_frozen(cycle, refreezes, |it| Ok(it.clone()))
            .await?
        {
            Ok(frozen) => frozen,
            Err(refusal) if refusal.rule == Rule::Refrozen => return Err(refusal.into()),
            Err(refusal) => return self.pass_repeat(cycle, schedule_id, refusal).await,
        };
        let schedule = read().await?;
        frozen.check(&schedule)?;
        let (targets, stored) = match &head {
            Some(head) => {
                self.secure_pieces((digest, payload), head, &schedule, &frozen.cycle)
                    .await?
            }
            None => self.secure_whole(payload, &schedule, &frozen.cycle).await?,
        };

        let parts = schedule.parts().iter();
        let publish = Publish {
            cycle,
            refreezes,
            schedule_id,
            payload: digest,
            scheduler: self.caller.identity.name.clone(),
            versions: parts.map(|p| (p.area.clone(), p.basis.version())).collect(),
        };
        let particulars = Particulars {
            deadline,
            inputs,
            alarms: schedule.alarms(),
            targets,
        };
        let pieces = head.iter().flat_map(Head::pieces).collect();
        self.propose(Command::Publish(publish, particulars, pieces), stored)
            .await?;
        self.replica.schedules.end(cycle);
        Ok(Done {})
    }

    /// The cycle and its refreezes name one frozen state, so this replica's own copy will do if it has
    /// that one. The ledger checks both again.
    async fn with_frozen<T>(
        self,
        cycle: u64,
        refreezes: u32,
        look: impl Fn(&Frozen) -> Result<T, Refusal>,
    ) -> Result<Result<T, Refusal>, Error> {
        let look = |ledger: &Ledger| {
            let frozen = ledger.frozen(cycle);
            Ok(frozen.and_then(|it| it.check_refreezes(refreezes).and_then(|()| look(it))))
        };
        match self.peek(look)? {
            Ok(found) => Ok(Ok(found)),
            Err(_) => self.read(look).await,
        }
    }

    async fn pass_repeat(
        self,
        cycle: u64,
        id: ScheduleId,
        refusal: Refusal,
    ) -> Result<Done, Error> {
        match self.published(cycle).await {
            Ok(published) if published.id == id => Ok(Done {}),
            Ok(_) if Bug::ScheduleChanged.is_planted() => Ok(Done {}),
            Ok(_) | Err(Error::NotFound(_)) => Err(refusal.into()),
            Err(error) => Err(error),
        }
    }

    async fn secure_whole(
        self,
        bytes: Bytes,
        schedule: &Arc<Schedule>,
        cycle: &Cycle,
    ) -> Result<Secured, Error> {
        let stored = self
            .replica
            .store_payload(bytes, Purpose::Schedule, Some(cycle));
        let stored = async { Ok(vec![stored.await?]) };
        futures::try_join!(
            self.replica.containment.check(schedule, Schedule::parts),
            stored
        )
    }

    async fn secure_pieces(
        self,
        (digest, bytes): (Digest, Bytes),
        head: &Head,
        schedule: &Schedule,
        cycle: &Cycle,
    ) -> Result<Secured, Error> {
        let replica = self.replica;
        let for_piece =
            |it| replica.receipt_for(it, async move { Ok(replica.payload(it).await?) }, cycle);
        let grid = async {
            let slices = replica.slices(head).await?;
            at_length(|| schedule.grid_in(&slices)).map(drop)
        };
        let (mut receipts, own, ()) = futures::try_join!(
            try_join_all(head.pieces().map(for_piece)),
            replica.receipt_for(digest, async { Ok(bytes) }, cycle),
            grid
        )?;
        receipts.push(own);
        let stored = receipts.iter().map(Receipt::stored).collect();
        Ok((
            receipts.into_iter().flat_map(|it| it.targets).collect(),
            stored,
        ))
    }
}
