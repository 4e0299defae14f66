//! Feeder sections that either of two neighbours can feed, and the fallbacks that follow from them.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::{FallbackReason, PERIOD};

use crate::enrolment::MAX_TIES_PER_AREA;
use crate::outcome::require;
use crate::record::Step;
use crate::{
    AddTie, Cycle, EventKind, Ledger, Outcome, Refusal, Reply, Rule, Standing, Switch, check_name,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tie {
    pub feeder: String,
    /// The area that could feed it instead.
    pub neighbour: String,
    /// Counts its switches.
    pub revision: u64,
    /// The token of the last switch.
    pub token: u64,
    /// A meter reading from after this was taken with the present feeder.
    pub switched_at: Timestamp,
}

impl Tie {
    pub fn joins(&self, area: &str) -> bool {
        self.feeder == area || self.neighbour == area
    }
}

impl Ledger {
    pub(crate) fn add_tie(&mut self, add: AddTie, step: &mut Step) -> Outcome {
        let AddTie {
            tie: id,
            feeder,
            neighbour,
        } = add;
        check_name(&id)?;
        require!(feeder != neighbour, Malformed, "tie {id} needs two areas");
        if let Some(tie) = self.ties.get(&id) {
            require!(
                tie.joins(&feeder) && tie.joins(&neighbour),
                Ties,
                "tie {id} already joins other areas"
            );
            return Ok(Reply::Repeat);
        }
        for area in [&feeder, &neighbour] {
            require!(
                self.area_mut(area)?.standing != Standing::Retired,
                NotEnrolled,
                "area {area} is retired"
            );
            require!(
                self.ties_of(area).count() < MAX_TIES_PER_AREA,
                Malformed,
                "area {area} already has {MAX_TIES_PER_AREA} ties"
            );
        }
        let tie = Tie {
            feeder,
            neighbour,
            revision: 0,
            token: 0,
            switched_at: Timestamp::UNIX_EPOCH,
        };
        self.set_tie(id, tie, step)
    }

    pub(crate) fn switch(&mut self, switch: Switch, step: &mut Step) -> Outcome {
        let id = switch.tie;
        let Some(tie) = self.ties.get(&id) else {
            return Err(Rule::NotEnrolled.refuse(format_args!("there is no tie {id}")));
        };
        let revision = switch.revision.saturating_add(1);
        if (revision, switch.token, &switch.feeder) == (tie.revision, tie.token, &tie.feeder) {
            return Ok(Reply::Repeat);
        }
        require!(
            switch.revision == tie.revision,
            Ties,
            "tie {id} is at revision {}, not {}",
            tie.revision,
            switch.revision
        );
        require!(
            tie.joins(&switch.feeder) && self.areas[&switch.feeder].standing != Standing::Retired,
            Malformed,
            "area {} can't feed tie {id}",
            switch.feeder
        );
        self.check_switch_time(&id, switch.at)?;
        let mut tie = Tie {
            revision,
            token: switch.token,
            switched_at: switch.at.unwrap_or(tie.switched_at),
            ..tie.clone()
        };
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
        self.set_tie(id, tie, step)?;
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
        // No reading before it would be declared, so a mistyped year would silence two meters.
        let is_reached = |cycle: &Cycle| at.duration_since(cycle.start) <= PERIOD;
        require!(
            self.cycle.as_ref().is_some_and(is_reached),
            Malformed,
            "tie {id} can't have switched at {at}, after the first period of the present cycle"
        );
        Ok(())
    }

    /// Both summaries go stale in the same step as the tie changes, so no gate sees a mix.
    fn set_tie(&mut self, id: String, tie: Tie, step: &mut Step) -> Outcome {
        for name in [&tie.feeder, &tie.neighbour] {
            let area = self.area_mut(name)?;
            area.ties.insert(id.clone());
            area.ties_revision += 1;
            if area.last_version.is_some() {
                area.stale = Some(FallbackReason::TieSwitched);
            }
            let detail = format!("tie {id} is now fed by {}", tie.feeder);
            area.tell(name, step, EventKind::Switched, detail);
        }
        self.ties.insert(id, tie);
        Ok(Reply::Done)
    }

    pub(crate) fn ties_of(&self, area: &str) -> impl Iterator<Item = (&String, &Tie)> {
        let ids = self.areas.get(area).into_iter().flat_map(|area| &area.ties);
        ids.map(|id| (id, &self.ties[id]))
    }

    /// The feeding area of each of an area's ties.
    pub(crate) fn feeders(&self, area: &str) -> BTreeMap<String, String> {
        let feeder = |(id, tie): (&String, &Tie)| (id.clone(), tie.feeder.clone());
        self.ties_of(area).map(feeder).collect()
    }

    /// An area's declared base, plus the sections that it feeds now. If it has declared no load
    /// for a section, its neighbour's figure stands in.
    pub(crate) fn fallback_exchange(&self, area: &str) -> [f64; 2] {
        let declared = |area: &str, tie| self.areas[area].fallback.sections.get(tie);
        self.ties_of(area)
            .filter(|(_, tie)| tie.feeder == area)
            .filter_map(|(id, tie)| declared(area, id).or(declared(&tie.neighbour, id)))
            .fold(self.areas[area].fallback.base, |[p, q], load| {
                [p + load[0], q + load[1]]
            })
    }
}
