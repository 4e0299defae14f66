//! What stands for an area's set in a rehearsal, until its new summary is prepared: its last set, moved to its new plan.

use std::collections::HashMap;
use std::sync::Arc;

use grid::PERIOD;
use jiff::Timestamp;
use ledger::{Cycle, Frozen, FrozenArea};
use optimiser::AreaSet;
use protocol::calls::Plan;

use crate::plan::usable_set;
use crate::rehearsal::View;
use crate::sets::Sets;
use crate::solver::digest;

#[derive(Default)]
pub struct StandIns {
    /// Each area's latest set, and when its first period starts.
    sets: HashMap<String, (Timestamp, Arc<AreaSet>)>,
    plans: HashMap<String, Plan>,
}

/// What a rehearsal takes one area to offer.
pub enum Guess {
    /// It is what the gate would freeze.
    Real(Arc<AreaSet>),
    /// With what is added to each period's P and Q.
    StandIn(Arc<AreaSet>, Vec<Vec<f64>>),
    /// Its fallback, or its plan if it is awaited and has no earlier set.
    Fixed(Vec<Vec<f64>>),
}

impl Guess {
    pub fn set(&self) -> Option<&Arc<AreaSet>> {
        match self {
            Self::Real(set) | Self::StandIn(set, _) => Some(set),
            Self::Fixed(_) => None,
        }
    }

    fn planned_mw(&self) -> impl Iterator<Item = f64> {
        let plans = self.set().map_or(&[][..], |it| it.plans());
        let added = match self {
            Self::Real(_) => &[][..],
            Self::StandIn(_, added) | Self::Fixed(added) => added,
        };
        (0..plans.len().max(added.len())).map(|period| {
            plans.get(period).map_or(0.0, |it| it.re) + added.get(period).map_or(0.0, |it| it[0])
        })
    }
}

/// As a share of the earlier ones' size. No area counts for more than its own, so a few false plans stop no work.
pub fn change_of_plans(earlier: &[Guess], later: &[Guess]) -> f64 {
    let (mut change, mut size) = (0.0, f64::MIN_POSITIVE);
    for (earlier, later) in earlier.iter().zip(later) {
        let each = earlier.planned_mw().zip(later.planned_mw());
        let own = each.fold([0.0; 2], |sums, (was, now)| {
            [sums[0] + (now - was).abs(), sums[1] + was.abs()]
        });
        (change, size) = (change + own[0].min(own[1]), size + own[1]);
    }
    change / size
}

impl StandIns {
    /// Returns whether there were any.
    pub fn take_plans(&mut self, plans: Vec<Plan>) -> bool {
        let is_any = !plans.is_empty();
        (self.plans).extend(plans.into_iter().map(|it| (it.stamp.area.clone(), it)));
        is_any
    }

    pub fn take_sets(&mut self, frozen: &Frozen, sets: &Sets) {
        self.sets.retain(|id, _| frozen.areas.contains_key(id));
        self.plans.retain(|id, _| frozen.areas.contains_key(id));
        for (id, area) in &frozen.areas {
            if let Ok(Some(set)) = usable_set(area, area.basis, sets, frozen.cycle.periods as usize)
                && self.sets.get(id).is_none_or(|it| !Arc::ptr_eq(&it.1, set))
            {
                (self.sets).insert(id.clone(), (frozen.cycle.start, set.clone()));
            }
        }
    }

    /// In order of the areas.
    pub fn guesses(
        &self,
        View {
            frozen,
            sets,
            to_come,
            ..
        }: &View,
    ) -> Vec<Guess> {
        let periods = frozen.cycle.periods as usize;
        let each = frozen.areas.iter().map(|(id, area)| {
            let own = digest(area.basis).map(|it| sets.contains_key(&it));
            let guess = match own {
                Some(true) => {
                    let set = usable_set(area, area.basis, sets, periods).ok().flatten();
                    set.map(|it| Guess::Real(it.clone()))
                }
                None if !to_come.contains(id) => None,
                _ => self.guess(id, area, &frozen.cycle),
            };
            guess.unwrap_or_else(|| Guess::Fixed(vec![area.fallback.to_vec(); periods]))
        });
        each.collect()
    }

    fn guess(&self, id: &str, area: &FrozenArea, cycle: &Cycle) -> Option<Guess> {
        let periods = cycle.periods as usize;
        let plan = self.plans.get(id);
        let plan = plan.filter(|it| it.cycle == cycle.number && it.periods.len() == periods);
        let plan =
            plan.map(|it| Vec::from_iter(it.periods.iter().map(|it| it.map(f64::from).to_vec())));
        let plan = plan.filter(|it| area.admits(it) && !AreaSet::is_endless(it));
        let Some((start, set)) = self.sets.get(id).filter(|it| it.1.periods() == periods) else {
            return plan.map(Guess::Fixed);
        };
        // With no new plan, the old one holds for the periods that it covers.
        let later = cycle.start.duration_since(*start).div_duration_f64(PERIOD) as usize;
        let shifts = set.plans().iter().enumerate().map(|(period, old)| {
            let same_time = set.plans()[period.saturating_add(later).min(periods - 1)];
            let planned = plan.as_ref().map(|it| [it[period][0], it[period][1]]);
            let [p, q] = planned.unwrap_or([same_time.re, same_time.im]);
            vec![p - old.re, q - old.im]
        });
        Some(Guess::StandIn(set.clone(), shifts.collect()))
    }
}
