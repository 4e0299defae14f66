//! Feeder sections that either of two neighbours can feed, and the fallbacks that follow from them.

use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use summary::{FallbackReason, PERIOD};

use crate::checks::MAX_TIES_PER_AREA;
use crate::outcome::require;
use crate::record::Step;
use crate::{
    AddTie, EventKind, Ledger, Outcome, Refusal, Reply, Rule, Standing, Switch, check_name,
};

/// How far ahead of the registry's clock a plant's may be, and still count as right.
const CLOCK_TOLERANCE: SignedDuration = SignedDuration::from_secs(5);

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
    /// Its reports don't settle which area feeds it, so neither may save a summary.
    pub disputed: bool,
    /// Each neighbour's last report that had a time.
    pub reports: BTreeMap<String, Sighting>,
}

/// One neighbour's word that `feeder` has fed a tie since `at`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    pub feeder: String,
    pub at: Timestamp,
}

impl Tie {
    pub fn joins(&self, area: &str) -> bool {
        self.feeder == area || self.neighbour == area
    }

    /// Whether this is the last that `area` reported, so that reporting it again does nothing.
    pub fn has_report(&self, area: &str, feeder: &str, at: Option<Timestamp>) -> bool {
        let last = self.reports.get(area);
        last.is_some_and(|last| last.feeder == feeder && Some(last.at) == at)
    }

    pub fn dispute(&self, id: &str) -> String {
        format!(
            "the reports of tie {id} disagree on whether {} or {} feeds it: a switch dated after \
             {:.0}, or an administrator, settles that",
            self.feeder, self.neighbour, self.switched_at
        )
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
            disputed: false,
            reports: BTreeMap::new(),
        };
        self.set_tie(id, tie, step)
    }

    /// The feeder follows the order of the log. Where the times say otherwise, either a clock is
    /// wrong or the news is late, and nothing can tell which. So the tie is then disputed.
    pub(crate) fn switch(
        &mut self,
        by: Option<String>,
        switch: Switch,
        step: &mut Step,
    ) -> Outcome {
        let reported = |tie: &Tie| {
            (by.as_ref()).is_some_and(|area| tie.has_report(area, &switch.feeder, switch.at))
        };
        if self.ties.get(&switch.tie).is_some_and(reported) {
            return Ok(Reply::Repeat);
        }
        let Some(mut tie) = self.tie_to_switch(&switch)? else {
            return Ok(Reply::Repeat);
        };
        let cycle = self.present(step.cycle)?;
        let early = format!("tie {} can't have switched at", switch.tie);
        let (Some(dated), Some(area)) = (switch.at, &by) else {
            require!(
                by.is_none() || !self.settings.live,
                Malformed,
                "a live exchange needs the time of each switch"
            );
            (switch.at).map_or(Ok(()), |at| self.check_reached(&early, at, step))?;
            let unstuck = tie.switched_at.min(cycle.start).min(step.at);
            (tie.switched_at, tie.disputed) = (switch.at.unwrap_or(unstuck), false);
            return self.move_section(switch, tie, step);
        };
        self.check_reached(&early, dated, step)?;
        // It can't have happened after it was reported.
        let at = match cycle.keeps_time(step.at) {
            true => dated.min(step.at),
            false => dated,
        };
        let moves = switch.feeder != tie.feeder;
        let is_fast = dated.duration_since(at) > CLOCK_TOLERANCE;
        // A fast clock could make late news look newer than what the neighbour has just reported.
        let follows_neighbour = tie.reports.iter().any(|(other, last)| {
            other != area && last.feeder == tie.feeder && at.duration_since(last.at) < PERIOD
        });
        tie.disputed = match tie.disputed {
            true => at <= tie.switched_at,
            false => moves && at < tie.switched_at,
        } || (moves && is_fast && follows_neighbour);
        tie.switched_at = tie.switched_at.max(at);
        let feeder = switch.feeder.clone();
        tie.reports
            .insert(area.clone(), Sighting { feeder, at: dated });
        self.move_section(switch, tie, step)
    }

    /// `None` for a repeat.
    pub(crate) fn tie_to_switch(&self, switch: &Switch) -> Result<Option<Tie>, Refusal> {
        let id = &switch.tie;
        let Some(tie) = self.ties.get(id) else {
            return Err(Rule::NotEnrolled.refuse(format_args!("there is no tie {id}")));
        };
        let revision = switch.revision.saturating_add(1);
        if (revision, switch.token, &switch.feeder) == (tie.revision, tie.token, &tie.feeder) {
            return Ok(None);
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
        Ok(Some(Tie {
            revision,
            token: switch.token,
            ..tie.clone()
        }))
    }

    pub(crate) fn move_section(
        &mut self,
        switch: Switch,
        mut tie: Tie,
        step: &mut Step,
    ) -> Outcome {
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

    /// Both summaries go stale in the same step as the tie changes, so no gate sees a mix.
    fn set_tie(&mut self, id: String, tie: Tie, step: &mut Step) -> Outcome {
        for name in [&tie.feeder, &tie.neighbour] {
            let area = self.area_mut(name)?;
            area.ties.insert(id.clone());
            area.ties_revision += 1;
            if area.last_version.is_some() {
                area.stale = Some(FallbackReason::TieSwitched);
            }
            let detail = match tie.disputed {
                true => tie.dispute(&id),
                false => format!("tie {id} is now fed by {}", tie.feeder),
            };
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
    /// for a section, its neighbour's figure stands in, as far as its own limits allow.
    pub(crate) fn fallback_exchange(&self, area: &str) -> [f64; 2] {
        let declared = |area: &str, tie| self.areas[area].fallback.sections.get(tie);
        let sum = self
            .ties_of(area)
            .filter(|(_, tie)| tie.feeder == area)
            .filter_map(|(id, tie)| declared(area, id).or(declared(&tie.neighbour, id)))
            .fold(self.areas[area].fallback.base, |[p, q], load| {
                [p + load[0], q + load[1]]
            });
        let limits = self.areas[area].terms.limits;
        limits.map_or(sum, |limits| limits.nearest(sum))
    }
}
