//! An administrator's orders about an area. Each applies only to the state that its sender saw.
//!
//! Clients and replicas repeat a call, and a cut can hold a copy up for any time. So a copy of an
//! order may reach the log after a later order has been acknowledged.

use summary::FallbackReason;

use crate::outcome::require;
use crate::record::Step;
use crate::{Enrol, Ledger, Outcome, Reply, SetStanding, Standing, Terms};

impl Ledger {
    /// `seen` is the ledger's revision before the order was first sent.
    fn in_order(&mut self, id: &str, seen: u64, step: &mut Step, change: impl Change) -> Outcome {
        let last = self.ordered.get(id).copied().unwrap_or(0);
        if seen < last {
            require!(
                change.is_made(self),
                Overtaken,
                "another order about area {id} came after this one was sent: look, and give it again"
            );
            return Ok(Reply::Repeat);
        }
        let reply = change.make(self, step)?;
        // An order that changes nothing must still shut out the copies of earlier ones.
        step.revision += u64::from(reply == Reply::Repeat);
        self.ordered.insert(id.to_owned(), step.revision);
        Ok(reply)
    }

    pub(crate) fn order_standing(
        &mut self,
        it: SetStanding,
        seen: u64,
        step: &mut Step,
    ) -> Outcome {
        self.in_order(&it.area.clone(), seen, step, it)
    }

    pub(crate) fn order_enrolment(&mut self, it: Enrol, seen: u64, step: &mut Step) -> Outcome {
        self.in_order(&it.area.clone(), seen, step, it)
    }
}

trait Change {
    fn is_made(&self, ledger: &Ledger) -> bool;
    fn make(self, ledger: &mut Ledger, step: &mut Step) -> Outcome;
}

impl Change for SetStanding {
    fn is_made(&self, ledger: &Ledger) -> bool {
        (ledger.area(&self.area)).is_ok_and(|area| area.standing == self.standing)
    }

    fn make(self, ledger: &mut Ledger, step: &mut Step) -> Outcome {
        use Standing::*;
        let now = ledger.area(&self.area)?.standing;
        require!(
            !matches!(
                (now, self.standing),
                (Retired, Held | Revoked) | (Revoked, Held)
            ),
            NotEnrolled,
            "area {} is {now}, and only a release ends that",
            self.area
        );
        ledger.set_standing(self, step)
    }
}

impl Change for Enrol {
    fn is_made(&self, ledger: &Ledger) -> bool {
        ledger.area(&self.area).is_ok_and(|area| {
            area.operator == self.operator && area.enrolled.as_ref() == Some(&self.terms)
        })
    }

    fn make(self, ledger: &mut Ledger, step: &mut Step) -> Outcome {
        let id = &self.area.clone();
        let before = ledger.areas.get(id).cloned();
        let reply = ledger.telling_neighbours(id, step, |ledger, step| {
            let reply = ledger.enrol(self, step)?;
            if before.as_ref().map(|it| &it.fallback) != Some(&ledger.areas[id].fallback) {
                ledger.readings.remove(id);
            }
            Ok(reply)
        })?;
        let area = ledger.area_mut(id)?;
        if before.is_some_and(|before| !area.terms.cover(&before.terms)) {
            area.stale.get_or_insert(FallbackReason::Withdrawn);
            area.note_wait(step.at);
        }
        Ok(reply)
    }
}

impl Terms {
    /// Whether a summary that was saved under `made_for` holds under these.
    fn cover(&self, made_for: &Self) -> bool {
        let (now, then) = (self.limits(), made_for.limits());
        let corner = |end: usize| [then.p_mw[end], then.q_mvar[end]];
        let limits = self.limits;
        now.admit(&corner(0))
            && now.admit(&corner(1))
            && *self
                == Self {
                    limits,
                    ..*made_for
                }
    }
}
