//! The calls by which one copy of an area becomes the active one, and stays so.

use std::time::Duration;

use ledger::{Claim, Command, Ledger, NoteInputs, Rule};
use protocol::calls::{Done, Heartbeat};
use protocol::{Error, Health, Membership, Role};
use tokio::time::{Instant, sleep};

use super::Visit;
use crate::Unavailable;
use crate::barrier::PATIENCE;

const LOOK_EVERY: Duration = Duration::from_millis(200);

impl Visit<'_> {
    /// A copy that has to wait asks every second, so that refusal stays out of the log, and costs no
    /// round of the replicas. If this one lags, the copy only waits a little longer.
    pub async fn claim(self, claim: Claim) -> Result<Done, Error> {
        self.check_is(&claim.start.area)?;
        let look = |ledger: &Ledger| {
            let held = ledger.check_vacant(&claim).err();
            Ok(held.map(|refusal| (refusal, ledger.as_takeover(&claim))))
        };
        self.screen().await?;
        let claim = match self.peek(look)? {
            None => Command::Claim(claim, false),
            Some((_, takeover)) if self.replica.leader.may_take_over(&claim.start).await? => {
                Command::Claim(takeover, true)
            }
            Some((refusal, _)) => return Err(refusal.into()),
        };
        self.propose(claim, None).await.map(|_| Done {})
    }

    pub async fn note_inputs(self, note: NoteInputs) -> Result<Done, Error> {
        self.check_is(&note.stamp.area)?;
        self.commit(note, Command::NoteInputs).await
    }

    /// It fails where the leader wouldn't come to hear of it, which sends the area elsewhere. But it
    /// sits out an election, or the whole fleet would dial every replica.
    pub async fn heartbeat(self, beat: Heartbeat) -> Result<Health, Error> {
        self.check_is(&beat.area)?;
        self.check_certificate()?;
        let pulse = self.replica.peek(|ledger| ledger.pulse(&beat.area));
        if pulse.is_some_and(|it| it.incarnation > beat.incarnation) {
            let cause = "another process has started for this area";
            return Err(Rule::Incarnation.refuse(cause).into());
        }
        (self.replica.leader.roll).hear(&beat.area, Some(beat.incarnation));
        let arrived = Instant::now();
        while !self.replica.node.is_in_touch() {
            if arrived.elapsed() > PATIENCE {
                return Err(Unavailable::no_leader().into());
            }
            sleep(LOOK_EVERY).await;
        }
        let Membership { era, since } = self.replica.vitals.membership();
        Ok(Health {
            id: self.replica.id,
            serving: self.replica.node.is_serving(),
            now: (self.replica.clock.own)(),
            era,
            members_since: since,
            ping_gap_ms: self.ping_gap_ms(),
            ..Health::default()
        })
    }

    /// Any call will do for an area that began with a plain start.
    pub fn note_call(self) {
        let identity = &self.caller.identity;
        if identity.role == Role::Area && self.check_certificate().is_ok() {
            self.replica.leader.roll.hear(&identity.name, None);
        }
    }
}
