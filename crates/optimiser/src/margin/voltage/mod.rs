//! The room that voltages keep for the areas' stated errors.
//!
//! How much they need is known only of a schedule. So the day is solved without it first, and again
//! only if some bus lacks it. A later schedule must be as lawful and as secure, and leave branches their room.

mod needs;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use summary::{Miss, VoltageShortage};

use super::SLACK;
use super::give_way::{harmed_periods, is_clearly_more, worse};
use crate::crew::Crew;
use crate::{Area, Ending, Haste, Hurry, Outcome, Outlook, Rules, Transmission};

/// One period's room by bus, under its voltage and over it, in per unit. An empty list is none.
pub type Room = Arc<[[f64; 2]]>;

/// Passing a limit by less than this is rounding, in per unit.
const ROUNDING_PU: f64 = 1e-4;
/// The most further solves. A large grid has one fewer.
const MOST_SOLVES: usize = 3;

/// A day, apart from its schedule.
pub struct Voltages<'a> {
    pub given: (&'a Transmission, &'a Rules),
    pub outlooks: &'a [Outlook],
    pub areas: &'a [Area<'a>],
    pub threads: usize,
}

/// A schedule, and the room that it needs.
struct Judged {
    outcome: Outcome,
    needs: Vec<Vec<[f64; 2]>>,
    /// What it lacks of that, over all buses and periods.
    lack_pu: f64,
}

impl Voltages<'_> {
    /// Takes a way to solve with each period's room, and with what the first solve found stored energy to be worth.
    pub fn with_room(
        &self,
        haste: Hurry,
        solve: impl Fn(&[Room], &Arc<[f64]>, Hurry) -> Outcome,
    ) -> Outcome {
        let first = solve(&[], &Arc::default(), haste);
        let worths = Arc::from(&first.stored_energy_prices[..]);
        if haste() == Haste::Cancelled {
            return first;
        }
        let (mut best, mut barred) = (self.judge(first), BTreeSet::new());
        let mut rooms = vec![Room::default(); self.outlooks.len()];
        for _ in usize::from(self.given.0.is_large())..MOST_SOLVES {
            if best.lack_pu == 0.0 {
                break;
            }
            let each = rooms.iter().zip(&best.needs).enumerate();
            let wanted =
                Vec::from_iter(each.map(
                    |(period, (room, needs))| match barred.contains(&period) {
                        true => Room::default(),
                        false => widened(room, needs),
                    },
                ));
            if wanted == rooms || wanted.iter().all(|it| it.is_empty()) {
                break;
            }
            rooms = wanted;
            let Some(next) = Haste::Utmost.solve_before(haste, |it| solve(&rooms, &worths, it))
            else {
                break;
            };
            let harmed = harmed_with_room(&next, &best.outcome);
            if !harmed.is_empty() {
                barred.extend(harmed);
                continue;
            }
            let next = self.judge(with_plans_of(next, &best.outcome));
            if !is_clearly_more(best.lack_pu, next.lack_pu) {
                break;
            }
            let has_halved = next.lack_pu < 0.5 * best.lack_pu;
            best = next;
            if !has_halved {
                break;
            }
        }
        best.outcome
    }

    /// Only names the buses that lack room.
    pub fn name_shortages(&self, outcome: Outcome) -> Outcome {
        self.judge(outcome).outcome
    }

    fn judge(&self, mut outcome: Outcome) -> Judged {
        let (grid, areas) = (self.given.0, self.areas);
        let states_errors =
            |period| (areas.iter()).any(|it| it.may_miss(period).1 != Miss::default());
        let mut needs = Vec::new();
        if outcome.ending != Ending::Failed && (0..self.outlooks.len()).any(states_errors) {
            needs = Crew::with(self.threads, |crew| {
                needs::needs(crew, self.given, self.outlooks, areas, &outcome.periods)
            });
        }
        let mut all = Vec::new();
        for (period, needs) in needs.iter().enumerate() {
            let supplies = areas.iter().filter_map(|it| Some((it.bus, it.supply_pu?)));
            let ranges = grid.voltage_ranges(&self.outlooks[period], supplies);
            for (bus, voltage) in grid.numbers.iter().zip(&outcome.periods[period].voltages) {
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
        }
        let lack = |it: &VoltageShortage| (it.voltage_pu - it.limit_pu).abs();
        let lack_pu = all.iter().map(lack).sum();
        all.sort_by(|a, b| lack(b).total_cmp(&lack(a)));
        let mut seen = BTreeSet::new();
        all.retain(|it| seen.insert(it.bus));
        outcome.voltage_shortages = all;
        Judged {
            outcome,
            needs,
            lack_pu,
        }
    }
}

/// Plans that can't keep a voltage's room may enter branches' margins for it, at no charge. That makes them no cheaper.
fn with_plans_of(mut own: Outcome, earlier: &Outcome) -> Outcome {
    if earlier.costs.cost_on_plan > earlier.costs.cost {
        own.costs.cost_on_plan = own.costs.cost_on_plan.max(earlier.costs.cost_on_plan);
    }
    own.unpriced_plans = own.unpriced_plans.or(earlier.unpriced_plans);
    own
}

/// Room that was kept stays, so that solves don't take turns.
fn widened(room: &Room, needs: &[[f64; 2]]) -> Room {
    let each = needs.iter().enumerate().map(|(bus, need)| {
        let kept = room.get(bus).copied().unwrap_or_default();
        [0, 1].map(|side| kept[side].max(SLACK * need[side]))
    });
    each.collect()
}

/// Where `own` breaks a limit, or a branch lacks room, clearly more than in `other`.
fn harmed_with_room(own: &Outcome, other: &Outcome) -> BTreeSet<usize> {
    let lacks = [own, other].map(|outcome| {
        let mut lacks = BTreeMap::new();
        for it in &outcome.every_shortage {
            let worst: &mut f64 = lacks.entry((it.period, it.branch)).or_default();
            *worst = worst.max(it.loading_mva / it.rating_mva - 1.0);
        }
        lacks
    });
    let mut all = harmed_periods(own, other);
    all.extend(worse(lacks));
    all
}
