//! Handing a schedule out.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledger::Published;
use protocol::calls::{
    AwaitDraft, Draft, Encoded, ListCycles, MAX_MESSAGE_BYTES, ReadSchedule, ReadSetpoints,
    Receive, Setpoints, With,
};
use protocol::{Error, Span};
use summary::{Head, Schedule};
use tokio::time::timeout;

use super::Visit;
use super::reads::MAX_WAIT;
use crate::schedules::at_length;

/// It leaves room for the rest of the reply.
const MOST_WHOLE_BYTES: usize = MAX_MESSAGE_BYTES - 1024;

impl Visit<'_> {
    pub async fn receive(self, call: Receive) -> Result<Encoded, Error> {
        let (area, cycle) = (call.area, call.cycle);
        match call.wait_ms {
            0 => self.check_in().await?,
            wait_ms => self.await_end(cycle, wait_ms).await?,
        }
        let schedule = self.schedule(cycle).await?;
        let delivery = schedule.delivery(&area).ok_or_else(|| left_out(cycle))?;
        Ok(Encoded {
            schedule_id: schedule.id(),
            payload: delivery.encode().into(),
        })
    }

    /// Until they are published, an area's setpoints are for its own eyes.
    pub async fn await_draft(self, call: AwaitDraft) -> Result<Draft, Error> {
        self.check_is(&call.area)?;
        let limit = Duration::from_millis(call.wait_ms.into()).min(MAX_WAIT);
        let draft = timeout(
            limit,
            self.replica.schedules.draft_for(&call.area, call.cycle),
        )
        .await;
        self.screen().await?;
        let payload = draft
            .map_err(|_| Error::NotFound("no draft has come".into()))?
            .into();
        Ok(Draft { payload })
    }

    pub async fn read_setpoints(self, call: ReadSetpoints) -> Result<Setpoints, Error> {
        self.check_in().await?;
        let schedule = self.schedule(call.cycle).await?;
        let part = schedule.part(&call.area);
        let part = part.ok_or_else(|| left_out(call.cycle))?;
        Ok(Setpoints {
            schedule_id: schedule.id(),
            start: schedule.header().start,
            basis: part.basis,
            periods: part.setpoints.iter().map(|x| [x[0], x[1]]).collect(),
        })
    }

    pub async fn read_schedule(
        self,
        With(call, takes_head): With<ReadSchedule, bool>,
    ) -> Result<Encoded, Error> {
        self.check_in().await?;
        let published = self.published(call.cycle).await?;
        let stored = self.replica.payload(published.payload).await?;
        // The generators' outputs, and the grid's prices and weak points, are the transmission operator's own.
        let payload = match (
            Head::decode(&stored).map_err(Error::invalid)?,
            self.reads_all(),
        ) {
            (None, true) => stored,
            (Some(_), true) if takes_head => stored,
            (Some(head), false) if takes_head => head.for_parties().encode().into(),
            (Some(head), true) => self.whole_with_grid(call.cycle, &head).await?,
            (_, false) => {
                let schedule = self.schedule(call.cycle).await?;
                at_length(|| Ok(schedule.for_parties().encode()))?.into()
            }
        };
        if payload.len() > MOST_WHOLE_BYTES {
            return Err(Error::invalid(
                "the schedule is too large for one reply: ask with `takes_head`",
            ));
        }
        Ok(Encoded {
            schedule_id: published.id,
            payload,
        })
    }

    /// Without the grid's part, if there is no room for that.
    async fn whole_with_grid(self, cycle: u64, head: &Head) -> Result<Bytes, Error> {
        let (schedule, slices) =
            futures::try_join!(self.schedule(cycle), self.replica.slices(head))?;
        at_length(|| {
            let bytes = Schedule::clone(&schedule).with_slices(&slices)?.encode();
            Ok(match bytes.len() <= MOST_WHOLE_BYTES {
                true => bytes.into(),
                false => schedule.withholding_grid().encode().into(),
            })
        })
    }

    async fn schedule(self, cycle: u64) -> Result<Arc<Schedule>, Error> {
        let published = self.published(cycle).await?;
        let bytes = async { Ok(self.replica.payload(published.payload).await?) };
        let schedule = self.replica.schedule(published.payload, bytes).await;
        self.replica.schedules.end(cycle);
        schedule
    }

    /// A schedule never changes, so this replica's own copy will do if it has it.
    pub async fn published(self, cycle: u64) -> Result<Published, Error> {
        let last = self.replica.peek(|ledger| ledger.last_ended().cloned());
        let ended = match last.filter(|last| last.cycle.number == cycle) {
            Some(last) => Some(last),
            None => {
                let (span, schedule_id) = (Span::cycles(cycle, cycle), None);
                let found = self.list_cycles(ListCycles { span, schedule_id }).await;
                found?.items.pop()
            }
        };
        let none = || Error::NotFound(format!("cycle {cycle} has no schedule"));
        ended.and_then(|ended| ended.schedule).ok_or_else(none)
    }
}

fn left_out(cycle: u64) -> Error {
    Error::NotFound(format!("the schedule of cycle {cycle} has no such area"))
}
