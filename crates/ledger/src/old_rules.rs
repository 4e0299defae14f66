//! The rules of the commands that log version 3 held, and that have since changed.
//!
//! Replicas replay such entries from different snapshots, and clients were told their outcomes. So
//! nothing here may change, not even the text of an event.

use jiff::Timestamp;
use summary::PERIOD;

use crate::area::{Area, advance};
use crate::outcome::require;
use crate::record::Step;
use crate::{
    Cycle, Declare, Enrol, EventKind, Ledger, Outcome, Refusal, Reply, Stamp, Switch, Version,
};

impl Ledger {
    pub(crate) fn old_enrol(&mut self, enrol: Enrol, step: &mut Step) -> Outcome {
        self.check_enrolment(&enrol)?;
        let id = enrol.area.clone();
        let detail = format!("enrolled under operator {}", enrol.operator);
        let area = match self.areas.get_mut(&id) {
            Some(area) if (&area.operator, &area.terms) == (&enrol.operator, &enrol.terms) => {
                return Ok(Reply::Repeat);
            }
            Some(area) => {
                (area.operator, area.terms) = (enrol.operator, enrol.terms);
                area
            }
            None => self.areas.entry(id.clone()).or_insert(Area::new(enrol)),
        };
        area.tell(&id, step, EventKind::Enrolled, detail);
        Ok(Reply::Done)
    }

    pub(crate) fn old_declare(&mut self, declare: Declare, step: &mut Step) -> Outcome {
        declare.fallback.check()?;
        let area = self.writer(&declare.stamp)?;
        area.check_ties(declare.ties_revision)?;
        match advance(&mut area.fallback_counter, &declare.stamp)? {
            true => area.take_fallback(declare, step),
            false => Ok(Reply::Repeat),
        }
    }

    pub(crate) fn old_submit(
        &mut self,
        stamp: Stamp,
        version: Version,
        step: &mut Step,
    ) -> Outcome {
        let (id, terms) = (stamp.area.clone(), version.terms.clone());
        let reply = self.save(stamp, version, Ok(()), step)?;
        if reply == Reply::Done {
            self.area_mut(&id)?.terms = terms;
        }
        Ok(reply)
    }

    pub(crate) fn old_switch(&mut self, switch: Switch, step: &mut Step) -> Outcome {
        let Some(mut tie) = self.tie_to_switch(&switch)? else {
            return Ok(Reply::Repeat);
        };
        self.check_switch_time(&switch.tie, switch.at)?;
        tie.switched_at = switch.at.unwrap_or(tie.switched_at);
        self.move_section(switch, tie, step)
    }

    fn check_switch_time(&self, id: &str, at: Option<Timestamp>) -> Result<(), Refusal> {
        let Some(at) = at else {
            require!(
                !self.settings.live,
                Malformed,
                "a live exchange needs the time of each switch"
            );
            return Ok(());
        };
        let last = self.ties[id].switched_at;
        require!(at >= last, Ties, "tie {id} switched later, at {last}");
        let is_reached = |cycle: &Cycle| at.duration_since(cycle.start) <= PERIOD;
        require!(
            self.cycle.as_ref().is_some_and(is_reached),
            Malformed,
            "tie {id} can't have switched at {at}, after the first period of the present cycle"
        );
        Ok(())
    }
}
