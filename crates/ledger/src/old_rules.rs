//! The rules of the commands that log versions 3 to 6 held, and that have since changed.
//!
//! Replicas replay such entries from different snapshots, and clients were told their outcomes. So
//! nothing here may change, not even the text of an event.

use jiff::Timestamp;
use summary::PERIOD;

use crate::area::{Area, advance};
use crate::outcome::require;
use crate::record::Step;
use crate::{
    Cycle, Declare, Enrol, EventKind, Ledger, Outcome, Refusal, Reply, Stamp, Switch, Terms, Tie,
    Version,
};

impl Area {
    fn take_fallback(&mut self, declare: Declare, step: &mut Step) -> Outcome {
        let [p, q] = declare.fallback.base;
        let detail = format!(
            "declared a base of {p:.3} MW and {q:.3} Mvar, metered at {}",
            declare.fallback.metered_at
        );
        self.fallback = declare.fallback;
        self.tell(&declare.stamp.area, step, EventKind::Declared, detail);
        Ok(Reply::Done)
    }
}

impl Terms {
    pub(crate) fn check_supply_v5(&self, enrolled: &Self) -> Result<Option<[f64; 2]>, Refusal> {
        self.check_accepts(enrolled.supply_voltage_pu.unwrap_or([0.9, 1.1]))
    }
}

impl Ledger {
    pub(crate) fn refreeze_v4(&mut self, step: &mut Step) -> bool {
        self.freeze_stale(false, step)
    }

    pub(crate) fn refreeze_v6(&mut self, step: &mut Step) -> bool {
        self.freeze_stale(self.is_overruled(), step)
    }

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

    pub(crate) fn declare_v4(&mut self, declare: Declare, step: &mut Step) -> Outcome {
        let (id, fallback) = (&declare.stamp.area, &declare.fallback);
        let reached = self.check_reached("the meter reading is dated", fallback.metered_at, step);
        let area = self.writer(&declare.stamp)?;
        let admitted = reached.and(fallback.check_within(&area.terms.limits()));
        area.check_ties(declare.ties_revision)?;
        if !advance(&mut area.fallback_counter, &declare.stamp)? {
            return admitted.map(|()| Reply::Repeat);
        }
        admitted.inspect_err(|refusal| area.refuse_fallback(id, refusal, step))?;
        area.refused_fallback = None;
        area.take_fallback(declare, step)
    }

    pub(crate) fn switch_v4(
        &mut self,
        by: Option<String>,
        switch: Switch,
        step: &mut Step,
    ) -> Outcome {
        let last = self.ties.get(&switch.tie).zip(by.as_ref());
        let last = last.and_then(|(tie, area)| tie.reports.get(area));
        if last.is_some_and(|last| last.feeder == switch.feeder && Some(last.at) == switch.at) {
            return Ok(Reply::Repeat);
        }
        let Some(mut tie) = self.tie_to_switch(&switch)? else {
            return Ok(Reply::Repeat);
        };
        self.judge(
            &mut tie,
            by.as_deref(),
            &switch,
            Cycle::no_later_than_v4,
            step,
        )?;
        self.move_section(switch, tie, step)
    }

    fn move_section(&mut self, switch: Switch, mut tie: Tie, step: &mut Step) -> Outcome {
        if tie.feeder != switch.feeder {
            std::mem::swap(&mut tie.feeder, &mut tie.neighbour);
        }
        // The news may come late. A reading from after the switch has the section where it now
        // is, so that area's fallback stays as it was read.
        let read_since = [&tie.feeder, &tie.neighbour]
            .into_iter()
            .filter(|area| (switch.at).is_some_and(|at| self.areas[*area].fallback.metered_at > at))
            .map(|area| (area.clone(), self.fallback_exchange(area)))
            .collect::<Vec<_>>();
        self.set_tie(switch.tie, tie, step)?;
        for (area, read) in read_since {
            let moved = self.fallback_exchange(&area);
            let base = &mut self.area_mut(&area)?.fallback.base;
            *base = [0, 1].map(|axis| base[axis] + (read[axis] - moved[axis]));
        }
        Ok(Reply::Done)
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
