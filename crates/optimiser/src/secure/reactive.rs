//! Each contingency again, with generators' limits on Q and the buses' ranges of voltage.
//!
//! A bus whose generators would pass their limits is held at those instead of at its voltage, and
//! the power flow is solved again, until no more do. This only reports: no schedule is changed for it.

use std::collections::BTreeMap;

use grid::Complex;

use super::check::{SECURE, likeness, rating};
use super::set_watches;
use crate::crew::Crew;
use crate::outage::{Point, Sweep, TRIALS, Trial};
use crate::transmission::Conditions;
use crate::{GridState, Haste, Hurry, Outlook, Role, Rules, Transmission};

/// Less than this past a limit is within it.
const ROUNDING_MVAR: f64 = 0.5;
const ROUNDING_PU: f64 = 1e-3;
/// After this many power flows of one contingency, a bus that has given up its voltage doesn't take it back.
const REVERSIBLE_ROUNDS: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    NoPowerFlow,
    Overload,
    LowVoltage,
    HighVoltage,
}

/// The worst of one kind of harm, after one contingency, in one period and on one island.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ReactiveBreach {
    pub period: u32,
    /// Its place in the list.
    pub contingency: u32,
    pub harm: Harm,
    /// A branch's row from 1, or a bus's number. With no power flow, this and the rest are 0.
    pub element: u64,
    /// In MVA or per unit.
    pub value: f32,
    pub limit: f32,
    /// How many elements suffer that harm.
    pub elements: u32,
}

/// Takes a schedule's periods. The breaches are in order, and there is no answer if it is cancelled.
pub fn reactive_study(
    grid: &Transmission,
    rules: &Rules,
    outlooks: &[Outlook],
    periods: &[GridState],
    threads: usize,
    haste: Hurry,
) -> Option<Vec<ReactiveBreach>> {
    let mut outlooks = Vec::from_iter(outlooks.iter().map(Conditions::from));
    let found = Crew::with(threads, |crew| {
        set_watches(crew, grid, rules, &mut outlooks);
        crew.map(
            (0..).zip(outlooks.iter().zip(periods)),
            |(period, (outlook, state))| {
                outlook.watch.as_ref().map_or(Some(Vec::new()), |watch| {
                    let study = |_, point: &Point, _: &mut _| Study::new(point).run(period, haste);
                    let islands = watch.each((grid, rules), outlook, state, study);
                    let mut all = islands.into_iter().collect::<Option<Vec<_>>>()?.concat();
                    all.sort_by_key(|it| (it.contingency, it.harm));
                    Some(all)
                })
            },
        )
    });
    Some(found.into_iter().collect::<Option<Vec<_>>>()?.concat())
}

/// The buses that have given up their voltage, each with 0 if it is at its least Q and 1 at its most.
type Limited = BTreeMap<usize, usize>;

struct Study<'a> {
    point: &'a Point<'a>,
    sweep: Sweep<'a>,
    /// The buses that generators hold, and those generators' rows.
    held: Vec<usize>,
    holders: Vec<Vec<usize>>,
    /// Each branch's loading from which it is overloaded.
    marks: Vec<f32>,
    /// Each bus's voltage, and its range, which takes that in.
    voltages: Vec<(f64, [f64; 2])>,
}

fn room(point: &Point, row: usize, mw: f64) -> [f64; 2] {
    let unit = &point.grid.case().generators[row];
    Role::q_range(unit, mw).map(|limit| limit.clamp(-1e9, 1e9) - point.state.generation[row].im)
}

impl<'a> Study<'a> {
    fn new(point: &'a Point<'a>) -> Self {
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for (row, unit) in point.running().filter(|it| it.1.holds_voltage) {
            holders.entry(unit.bus).or_default().push(row);
        }
        let marks =
            (0..point.grid.branches.len()).map(|it| (SECURE * rating(point.grid, it)) as f32);
        let voltages = point
            .grid
            .buses
            .iter()
            .zip(&point.voltages)
            .map(|(bus, voltage)| {
                let size = voltage.norm();
                (size, [bus.v_min.min(size), bus.v_max.max(size)])
            });
        Self {
            point,
            sweep: Sweep::thorough(point),
            held: holders.keys().copied().collect(),
            holders: holders.into_values().collect(),
            marks: marks.collect(),
            voltages: voltages.collect(),
        }
    }

    fn run(mut self, period: u32, haste: Hurry) -> Option<Vec<ReactiveBreach>> {
        let all = self.point.topology.studied.iter().copied();
        let (mut open, mut breaches) = (
            Vec::from_iter(all.map(|it| (it, Limited::new(), 0.0))),
            Vec::new(),
        );
        let mut round = 0;
        while !open.is_empty() {
            round += 1;
            open.sort_by_cached_key(|it| {
                (
                    it.1.len().next_power_of_two(),
                    likeness(self.point, &self.trial(it)),
                )
            });
            for batch in std::mem::take(&mut open).chunks(TRIALS) {
                if haste() == Haste::Cancelled {
                    return None;
                }
                let trials = Vec::from_iter(batch.iter().map(|it| self.trial(it)));
                self.sweep.solve(&trials);
                let (rises, mut ended) =
                    (self.sweep.reactive_rises(&trials, &self.held), Vec::new());
                for (lane, ((contingency, limited, _), trial)) in
                    batch.iter().zip(&trials).enumerate()
                {
                    let rises = rises.iter().map(|it| it.0[lane].into());
                    match self.next(lane, trial, limited, rises, round <= REVERSIBLE_ROUNDS) {
                        Some(next) => open.push((*contingency, next, self.sweep.response(lane))),
                        None => ended.push(lane),
                    }
                }
                for ((lane, harm), (element, [value, limit], elements)) in
                    self.harms(&trials, &ended)
                {
                    breaches.push(ReactiveBreach {
                        period,
                        contingency: batch[lane].0 as u32,
                        harm,
                        element,
                        value: value as f32,
                        limit: limit as f32,
                        elements,
                    });
                }
            }
        }

        Some(breaches)
    }

    /// How far the Q of the generators that are left at a held bus can fall and rise, after this response.
    fn room_left(&self, trial: &Trial, at: usize, response: f64) -> [f64; 2] {
        let left = self.holders[at]
            .iter()
            .filter(|row| !trial.outage.generators.contains(row));
        left.fold([0.0; 2], |sums, &row| {
            let unit = self.point.units[row].expect("a holder runs");
            let mw = unit.output.re + unit.weights[trial.weighting] * response;
            let own = room(self.point, row, mw.max(unit.range[0]).min(unit.range[1]));
            [0, 1].map(|side| sums[side] + own[side])
        })
    }

    fn trial(&self, (contingency, limited, response): &(usize, Limited, f64)) -> Trial<'a> {
        let mut trial = self.point.trial(*contingency);
        for (&bus, &side) in limited {
            let rise =
                self.room_left(&trial, self.held.partition_point(|it| *it < bus), *response)[side];
            trial.released.push(bus);
            trial.drawn.push((bus, -rise * Complex::I));
        }
        trial
    }

    /// The buses to limit in one more power flow, if they aren't the same.
    fn next(
        &self,
        lane: usize,
        trial: &Trial,
        limited: &Limited,
        rises: impl Iterator<Item = f64>,
        is_reversible: bool,
    ) -> Option<Limited> {
        let mut next = Some(limited)
            .filter(|_| self.sweep.is_solved[lane])?
            .clone();
        next.retain(|&bus, &mut side| {
            let rise = self.sweep.voltage_share(lane, bus) - 1.0;
            !is_reversible || [-rise, rise][side] < 0.1 * ROUNDING_PU
        });
        for (at, (rise, &bus)) in rises.zip(&self.held).enumerate() {
            let [least, most] = self.room_left(trial, at, self.sweep.response(lane));
            let is_past = (least - rise).max(rise - most) > ROUNDING_MVAR;
            if is_past && !trial.released.contains(&bus) && !trial.outage.loses(bus) {
                next.insert(bus, usize::from(rise > most));
            }
        }
        (next != *limited).then_some(next)
    }

    /// By lane and harm: the worst element, its value and its limit, and how many there are.
    fn harms(
        &self,
        trials: &[Trial],
        lanes: &[usize],
    ) -> BTreeMap<(usize, Harm), (u64, [f64; 2], u32)> {
        let (grid, mut all) = (self.point.grid, BTreeMap::new());
        let mut note = |lane: usize, harm, element, figures: [f64; 2]| {
            let worst = all.entry((lane, harm)).or_insert((element, figures, 0));
            let gravity = |[value, limit]: [f64; 2]| (value / limit - 1.0).abs();
            if gravity(figures) > gravity(worst.1) {
                (worst.0, worst.1) = (element, figures);
            }
            worst.2 += u32::from(harm != Harm::NoPowerFlow);
        };
        self.sweep.scan(trials, &self.marks, |lane, place, mva| {
            if lanes.contains(&lane) {
                let row = grid.branches[place].row as u64 + 1;
                note(lane, Harm::Overload, row, [mva.into(), rating(grid, place)]);
            }
        });
        let (solved, unsolved): (Vec<usize>, _) =
            lanes.iter().partition(|it| self.sweep.is_solved[**it]);
        for lane in unsolved {
            note(lane, Harm::NoPowerFlow, 0, [0.0; 2]);
        }
        for (bus, &(size, [least, most])) in self.voltages.iter().enumerate() {
            for &lane in &solved {
                let (harm, figures) = match size * self.sweep.voltage_share(lane, bus) {
                    pu if pu < least - ROUNDING_PU => (Harm::LowVoltage, [pu, least]),
                    pu if pu > most + ROUNDING_PU => (Harm::HighVoltage, [pu, most]),
                    _ => continue,
                };
                if self.point.keeps(trials[lane].outage, bus) {
                    note(lane, harm, grid.buses[bus].id, figures);
                }
            }
        }
        all
    }
}
