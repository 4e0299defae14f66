//! Publishing a schedule, and handing it out.

use std::sync::Arc;

use jiff::Timestamp;
use ledger::{Command, Ledger, Particulars, Publish, Published};
use planted::Bug;
use protocol::calls::{
    Done, Encoded, ListCycles, Offer, ReadSchedule, ReadSetpoints, Receive, Setpoints, With,
};
use protocol::{Error, Span};
use summary::{Digest, Schedule};

use super::Visit;
use crate::containment::check_every_set;
use crate::payloads::Purpose;

impl Visit<'_> {
    pub async fn publish(self, offer: With<Offer, Option<Timestamp>>) -> Result<Done, Error> {
        let With(
            Offer {
                refreezes,
                payload,
                inputs,
            },
            deadline,
        ) = offer;
        let (digest, bytes) = (Digest::of(&payload), payload.clone());
        let schedule = self
            .replica
            .schedules
            .get(digest, async { Ok(bytes) })
            .await?;
        let (schedule_id, cycle) = (schedule.id(), schedule.header().cycle);
        // The cycle and its refreezes name one frozen state, so this replica's own copy will do if
        // it has that one. The ledger checks both again.
        let look = |ledger: &Ledger| Ok(ledger.frozen(cycle).cloned());
        let frozen = match self.peek(look)? {
            Ok(frozen) if frozen.refreezes == refreezes => Ok(frozen),
            _ => self.read(look).await?,
        };
        let frozen = match frozen {
            Ok(frozen) => frozen,
            Err(refusal) => {
                return match self.published(cycle).await {
                    Ok(published) if published.id == schedule_id => Ok(Done {}),
                    Ok(_) if Bug::ScheduleChanged.is_planted() => Ok(Done {}),
                    Ok(_) | Err(Error::NotFound(_)) => Err(refusal.into()),
                    Err(error) => Err(error),
                };
            }
        };
        frozen.check_refreezes(refreezes)?;
        frozen.check(&schedule)?;
        let stored = async {
            Ok(self
                .replica
                .store_payload(payload, Purpose::Schedule, Some(&frozen.cycle))
                .await?)
        };
        let checked = check_every_set(&self.replica.fetcher, &schedule);
        let (targets, stored) = futures::try_join!(checked, stored)?;

        let parts = schedule.parts().iter();
        let publish = Publish {
            cycle,
            refreezes,
            schedule_id,
            payload: stored.digest,
            scheduler: self.caller.identity.name.clone(),
            versions: parts.map(|p| (p.area.clone(), p.basis.version())).collect(),
        };
        let particulars = Particulars {
            deadline,
            inputs,
            alarms: schedule.alarms(),
            targets,
        };
        let published = self.propose(Command::Publish(publish, particulars), Some(stored));
        published.await.map(|_| Done {})
    }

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

    pub async fn read_schedule(self, call: ReadSchedule) -> Result<Encoded, Error> {
        self.check_in().await?;
        let published = self.published(call.cycle).await?;
        // The generators' outputs, and the grid's prices and weak points, are the transmission operator's own.
        let payload = match self.reads_all() {
            true => self.replica.payload(published.payload).await?,
            false => (self.schedule(call.cycle).await?.for_parties().encode()).into(),
        };
        Ok(Encoded {
            schedule_id: published.id,
            payload,
        })
    }

    async fn schedule(self, cycle: u64) -> Result<Arc<Schedule>, Error> {
        let published = self.published(cycle).await?;
        let bytes = async { Ok(self.replica.payload(published.payload).await?) };
        self.replica.schedules.get(published.payload, bytes).await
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
