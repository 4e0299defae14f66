//! The room that voltages keep for the areas' stated errors.

use std::collections::BTreeSet;
use std::sync::Arc;

use summary::{Miss, VoltageShortage};

use super::sums::stated;
use crate::audit::Audit;
use crate::crew::Crew;
use crate::flood::is_flooded;
use crate::{Ending, GridState, Outcome, Problem};

/// One period's room by bus, under its voltage and over it, in per unit. An empty list is none.
pub type Room = Arc<[[f64; 2]]>;

/// A solve that goes on from a rehearsal keeps between these multiples of the need.
const KEPT: [f64; 2] = [1.15, 1.4];
/// A further solve keeps this multiple, since the need changes with the schedule.
const SLACK: f64 = 1.2;
/// The plans' dispatch stands for the schedule's, and for its neighbours'. So this multiple of its need is kept.
const FORESEEN: f64 = 1.3;
/// Passing a limit by less than this is rounding, in per unit.
const ROUNDING_PU: f64 = 1e-4;

/// Holds a day, apart from its schedule.
pub struct Voltages<'a>(pub Problem<'a>);

/// A schedule, and the room that it needs.
pub struct Judged {
    pub outcome: Outcome,
    pub needs: Vec<Vec<[f64; 2]>>,
}

impl Voltages<'_> {
    /// Only names the buses that lack room.
    pub fn name_shortages(&self, outcome: Outcome) -> Outcome {
        self.judge(outcome).outcome
    }

    /// Whether any area states errors, or has a tolerance.
    pub fn may_be_missed(&self) -> bool {
        let states_errors =
            |period| (self.0.areas.iter()).any(|it| it.may_miss(period) != (0.0, Miss::default()));
        (0..self.0.outlooks.len()).any(states_errors)
    }

    /// For each period and bus, the fall and the rise in per unit.
    pub fn needs(&self, crew: &Crew, states: &[&GridState]) -> Vec<Vec<[f64; 2]>> {
        let Problem {
            grid,
            rules,
            outlooks,
            areas,
            ..
        } = self.0;
        let audit = Audit {
            grid,
            rules,
            outlooks: outlooks.iter().collect(),
            states: states.to_vec(),
            misses: &stated(rules, outlooks.len(), areas),
        };
        audit.voltages(crew)
    }

    /// Each bus's worst, from the worst, and what the periods that another solve might mend lack together.
    pub fn shortages(
        &self,
        periods: &[GridState],
        needs: &[Vec<[f64; 2]>],
    ) -> (Vec<VoltageShortage>, f64) {
        let (grid, areas) = (self.0.grid, self.0.areas);
        let (mut all, mut sum) = (Vec::new(), 0.0);
        for (period, needs) in needs.iter().enumerate() {
            let supplies = areas.iter().filter_map(|it| Some((it.bus, it.supply_pu?)));
            let ranges = grid.voltage_ranges(&self.0.outlooks[period], supplies);
            let first = all.len();
            for (bus, voltage) in grid.numbers.iter().zip(&periods[period].voltages) {
                let Some(bus) = *bus else { continue };
                for (side, sign) in [-1.0, 1.0].into_iter().enumerate() {
                    let (limit_pu, need) = (ranges[bus][side], needs[bus][side]);
                    // One that is out of its range even at the setpoints has an alarm of its own.
                    let past = sign * (voltage.norm() - limit_pu);
                    if (past..past + need).contains(&ROUNDING_PU) {
                        all.push(VoltageShortage {
                            bus: grid.buses[bus].id,
                            period: period as u32,
                            voltage_pu: voltage.norm() + sign * need,
                            limit_pu,
                        });
                    }
                }
            }
            if !is_flooded(grid, &self.0.outlooks[period], &periods[period]) {
                sum += all[first..].iter().map(lack).sum::<f64>();
            }
        }
        (worst_by_bus(all), sum)
    }

    pub(super) fn judge(&self, mut outcome: Outcome) -> Judged {
        let mut needs = Vec::new();
        if outcome.ending != Ending::Failed && self.may_be_missed() {
            needs = Crew::with(self.0.useful_threads(), |crew| {
                self.needs(crew, &Vec::from_iter(&outcome.periods))
            });
        }
        (outcome.voltage_shortages, outcome.lack.voltages_pu) =
            self.shortages(&outcome.periods, &needs);
        Judged { outcome, needs }
    }
}

/// Each bus's worst, from the worst.
pub fn worst_by_bus(mut all: Vec<VoltageShortage>) -> Vec<VoltageShortage> {
    all.sort_by(|a, b| lack(b).total_cmp(&lack(a)));
    let mut seen = BTreeSet::new();
    all.retain(|it| seen.insert(it.bus));
    all
}

fn lack(it: &VoltageShortage) -> f64 {
    (it.voltage_pu - it.limit_pu).abs()
}

/// For what the plans' dispatch needs.
pub fn foreseen(needs: &[[f64; 2]]) -> Room {
    let each = needs.iter().map(|it| it.map(|pu| FORESEEN * pu));
    each.collect()
}

/// Room that was found for other misses changes only as far as it must, since any change sets a solve back.
pub fn refitted(room: &Room, needs: &[[f64; 2]]) -> Room {
    let each = room.iter().zip(needs).map(|(kept, need)| {
        [0, 1].map(|side| kept[side].clamp(KEPT[0] * need[side], KEPT[1] * need[side]))
    });
    each.collect()
}

/// Room that was kept stays, so that solves don't take turns.
pub fn widened(room: &Room, needs: &[[f64; 2]]) -> Room {
    let each = needs.iter().enumerate().map(|(bus, need)| {
        let kept = room.get(bus).copied().unwrap_or_default();
        [0, 1].map(|side| kept[side].max(SLACK * need[side]))
    });
    each.collect()
}
