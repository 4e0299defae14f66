//! An administrator's orders about an area or a tie. Each applies only to the state that its sender saw.
//!
//! Clients and replicas repeat a call, and a cut can hold a copy up for any time. So a copy of an
//! order may reach the log after a later order has been acknowledged.

use summary::FallbackReason;

use crate::outcome::require;
use crate::record::Step;
use crate::{
    AddTie, Command, Enrol, EventKind, Ledger, Limits, Outcome, RemoveTie, Reply, SetStanding,
    Standing, Terms,
};

pub(crate) fn about_tie(id: &str) -> String {
    format!("tie {id}")
}

fn about_area(id: &str) -> String {
    format!("area {id}")
}

impl Command {
    /// Whether it is an administrator's, and may change what a gate has frozen.
    pub(crate) fn is_order(&self) -> bool {
        use Command::*;
        matches!(
            self,
            Enrol(..)
                | EnrolV6(..)
                | EnrolV8(..)
                | SetStanding(..)
                | SetStandingV5(..)
                | AddTie(..)
                | AddTieV8(..)
                | RemoveTie(..)
                | Switch(None, _)
        )
    }
}

impl Ledger {
    /// `seen` is the ledger's revision before the order was first sent.
    pub(crate) fn order(&mut self, change: impl Change, seen: u64, step: &mut Step) -> Outcome {
        let subject = change.subject();
        if seen < self.last_order(&subject) {
            require!(
                change.is_made(self),
                Overtaken,
                "another order about {subject} came after this one was sent: look, and give it again"
            );
            return Ok(Reply::Repeat);
        }
        let reply = change.make(self, step)?;
        // An order that changes nothing must still shut out the copies of earlier ones.
        if reply == Reply::Repeat {
            step.announce(EventKind::Upkeep, "an order changed nothing".into());
        }
        self.ordered.insert(subject, step.revision);
        Ok(reply)
    }

    /// Access goes by an area's name, so a transfer must end the seller's keys.
    pub(crate) fn order_enrolment(&mut self, enrol: Enrol, seen: u64, step: &mut Step) -> Outcome {
        let (id, buyer) = (enrol.area.clone(), enrol.operator.clone());
        let sold = self.areas.get(&id).filter(|it| it.operator != buyer);
        let seller = sold.map(|it| it.operator.clone());
        let reply = self.order_enrolment_v8(enrol, seen, step)?;
        if let (Reply::Done, Some(seller)) = (reply, seller)
            && !self.keyless.remove(&id)
        {
            self.end_keys(&id, format!("transferred from {seller} to {buyer}"), step)?;
            // Whoever saved it can't verify a schedule now.
            let area = self.area_mut(&id)?;
            area.stale.get_or_insert(FallbackReason::Withdrawn);
            area.note_wait(step.at);
        }
        Ok(reply)
    }

    pub(crate) fn order_enrolment_v8(
        &mut self,
        enrol: Enrol,
        seen: u64,
        step: &mut Step,
    ) -> Outcome {
        let id = enrol.area.clone();
        let is_sold = (self.areas.get(&id)).is_some_and(|it| it.operator != enrol.operator);
        let reply = self.order(self.sparing_reading(enrol)?, seen, step)?;
        // The buyer's files don't follow from the seller's.
        if is_sold && reply == Reply::Done {
            self.noted_inputs.remove(&id);
        }
        Ok(reply)
    }

    pub(crate) fn change_standing(
        &mut self,
        change: SetStanding,
        seen: u64,
        step: &mut Step,
    ) -> Outcome {
        let (id, retires) = (change.area.clone(), change.standing == Standing::Retired);
        let reply = self.order(change, seen, step)?;
        if retires && reply == Reply::Done {
            self.area_mut(&id)?.stale = Some(FallbackReason::Retired);
        }
        Ok(reply)
    }

    /// Its revision, or 0 if there has been none.
    pub(crate) fn last_order(&self, about: &str) -> u64 {
        self.ordered.get(about).copied().unwrap_or(0)
    }
}

pub(crate) trait Change {
    fn subject(&self) -> String;
    fn is_made(&self, ledger: &Ledger) -> bool;
    fn make(self, ledger: &mut Ledger, step: &mut Step) -> Outcome;
}

impl Change for AddTie {
    fn subject(&self) -> String {
        about_tie(&self.tie)
    }

    fn is_made(&self, ledger: &Ledger) -> bool {
        ledger.tie(&self.tie).is_some_and(|tie| {
            let has_ends = tie.joins(&self.feeder) && tie.joins(&self.neighbour);
            has_ends && (tie.feeder == self.feeder || tie.has_switched())
        })
    }

    fn make(self, ledger: &mut Ledger, step: &mut Step) -> Outcome {
        ledger.add_tie(self, step)
    }
}

impl Change for RemoveTie {
    fn subject(&self) -> String {
        about_tie(&self.tie)
    }

    fn is_made(&self, ledger: &Ledger) -> bool {
        ledger.tie(&self.tie).is_none()
    }

    fn make(self, ledger: &mut Ledger, step: &mut Step) -> Outcome {
        ledger.remove_tie(self, step)
    }
}

impl Change for SetStanding {
    fn subject(&self) -> String {
        about_area(&self.area)
    }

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
    fn subject(&self) -> String {
        about_area(&self.area)
    }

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
                ledger.take_as_bare(id);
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
        let limits = self.limits;
        self.limits().cover(&made_for.limits())
            && *self
                == Self {
                    limits,
                    ..*made_for
                }
    }
}

impl Limits {
    pub(crate) fn cover(&self, other: &Self) -> bool {
        (0..2).all(|end| self.admit(&[other.p_mw[end], other.q_mvar[end]]))
    }
}
