//! The room that voltages keep for the areas' stated errors.

use std::collections::BTreeSet;
use std::sync::Arc;

use summary::{Miss, VoltageShortage};

use super::MOST_SHARE;
use super::sums::stated;
use crate::audit::Audit;
use crate::conditions::Conditions;
use crate::crew::Crew;
use crate::flood::is_flooded;
use crate::log::timed;
use crate::{Ending, GridState, Outcome, Problem, Rules, Transmission};

/// One period's room by bus, under its voltage and over it, in per unit. An empty list is none.
pub type Room = Arc<[[f64; 2]]>;
/// Takes the room that a bus keeps and the room that it needs, and gives what it should keep.
pub type Rule = fn([f64; 2], [f64; 2]) -> [f64; 2];

/// A solve that goes on from a rehearsal keeps between these multiples of the need.
const KEPT: [f64; 2] = [1.15, 1.4];
/// The same for a slow day, which is fitted near its end and mends the rest as it settles.
const FITTED: [f64; 2] = [1.15, 1.2];
/// A further solve keeps this multiple, since the need changes with the schedule.
const SLACK: f64 = 1.2;
/// The plans' dispatch stands for the schedule's, and for its neighbours'. So this multiple of its need is kept.
const FORESEEN: f64 = 1.3;
/// A period that lacks room as it settles is given the second multiple, wherever it keeps less than the first.
const MENDED: [f64; 2] = [1.04, 1.1];
/// Passing a limit by less than this is rounding, in per unit.
const ROUNDING_PU: f64 = 1e-4;

/// Holds a day, apart from its schedule.
pub struct Voltages<'a>(pub Problem<'a>);

/// A schedule, and the room that it needs.
pub struct Judged {
    pub outcome: Outcome,
    pub needs: Vec<Room>,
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

    /// For each of these periods' dispatches, and each bus, the fall and the rise in per unit.
    pub fn needs(&self, crew: &Crew, some: &[(usize, &GridState)]) -> Vec<Room> {
        let Problem {
            grid,
            rules,
            outlooks,
            areas,
            ..
        } = self.0;
        if some.is_empty() {
            return Vec::new();
        }
        let stated = stated(rules, outlooks.len(), areas);
        let audit = Audit {
            grid,
            rules,
            outlooks: some.iter().map(|it| &outlooks[it.0]).collect(),
            states: some.iter().map(|it| it.1).collect(),
            misses: &Vec::from_iter(some.iter().map(|it| stated[it.0].clone())),
        };
        let found = timed("audit of voltages", || audit.voltages(crew));
        found.into_iter().map(Room::from).collect()
    }

    /// Each bus's worst, from the worst, and what the periods that another solve might mend lack together.
    pub fn shortages(
        &self,
        periods: &[GridState],
        needs: &[impl AsRef<[[f64; 2]]>],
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
                    let (limit_pu, need) = (ranges[bus][side], needs.as_ref()[bus][side]);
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
            let (known, each) = (&outcome.voltage_needs, outcome.periods.iter().enumerate());
            let left = Vec::from_iter(each.filter(|it| known[it.0].is_none()));
            let threads = self.0.useful_threads().min(left.len());
            let mut found = Crew::with(threads, |crew| self.needs(crew, &left)).into_iter();
            needs.extend(
                known
                    .iter()
                    .filter_map(|it| it.clone().or_else(|| found.next())),
            );
        }
        (outcome.voltage_shortages, outcome.lack.voltages_pu) =
            self.shortages(&outcome.periods, &needs);
        Judged { outcome, needs }
    }
}

/// What the audit finds that one period's dispatch needs.
pub fn needs_of_period(
    (grid, rules): (&Transmission, &Rules),
    outlook: &Conditions,
    state: &GridState,
) -> Room {
    let audit = Audit {
        grid,
        rules,
        outlooks: vec![outlook],
        states: vec![state],
        misses: std::slice::from_ref(outlook.margins.stated()),
    };
    Crew::with(1, |crew| audit.voltages(crew)).remove(0).into()
}

/// As much of this room as a solve keeps within this range.
pub fn capped(room: [f64; 2], [low, high]: [f64; 2]) -> [f64; 2] {
    let most = MOST_SHARE * (high - low).max(0.0);
    match room[0] + room[1] {
        sum if sum > most => room.map(|it| it * most / sum),
        _ => room,
    }
}

/// What one bus should keep, in a period that lacks room as it settles.
pub fn mended(kept: [f64; 2], need: [f64; 2]) -> [f64; 2] {
    [0, 1].map(|side| match kept[side] < MENDED[0] * need[side] {
        // The need often grows as the voltage gives way, by about as much.
        true => MENDED[1] * need[side] + (need[side] - kept[side]).max(0.0),
        false => kept[side],
    })
}

/// Whether a bus lacks room that its solve didn't know of, and could keep.
pub fn lacks_room(voltage: f64, range: [f64; 2], kept: [f64; 2], need: [f64; 2]) -> bool {
    let (spare, wanted) = (
        [voltage - range[0], range[1] - voltage],
        capped(need, range),
    );
    (0..2).any(|side| {
        spare[side] > kept[side] - ROUNDING_PU && wanted[side] - spare[side] > 0.9 * ROUNDING_PU
    })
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

/// For what the plans' dispatch needs, in a period whose misses are this share of that one's.
pub fn foreseen(needs: &[[f64; 2]], share: f64) -> Room {
    let each = needs.iter().map(|it| it.map(|pu| FORESEEN * share * pu));
    each.collect()
}

/// Room that was found for other misses changes only as far as it must, since any change sets a solve back.
pub fn refitted(kept: [f64; 2], need: [f64; 2]) -> [f64; 2] {
    [0, 1].map(|side| kept[side].clamp(KEPT[0] * need[side], KEPT[1] * need[side]))
}

/// The same on a slow day.
pub fn fitted(kept: [f64; 2], need: [f64; 2]) -> [f64; 2] {
    [0, 1].map(|side| kept[side].clamp(FITTED[0] * need[side], FITTED[1] * need[side]))
}

/// Room that was kept stays, so that solves don't take turns.
pub fn widened(room: &Room, needs: &[[f64; 2]]) -> Room {
    let each = needs.iter().enumerate().map(|(bus, need)| {
        let kept = room.get(bus).copied().unwrap_or_default();
        [0, 1].map(|side| kept[side].max(SLACK * need[side]))
    });
    each.collect()
}
