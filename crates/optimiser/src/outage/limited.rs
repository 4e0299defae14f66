//! Power flows in which generators keep their limits on Q.
//!
//! A bus whose generators would pass their limits is held at those instead of at its voltage, and
//! the power flow is solved again, until no more do.

use std::collections::BTreeMap;

use grid::Complex;

use super::{Marks, Point, Sweep, TRIALS, Trial};
use crate::Role;

/// Less than this past a limit is within it.
const ROUNDING_MVAR: f64 = 0.5;
const ROUNDING_PU: f64 = 1e-4;
/// After this many power flows of one trial, a bus that has given up its voltage doesn't take it back.
const REVERSIBLE_ROUNDS: usize = 6;

/// The buses that have given up their voltage, each with 0 if it is at its least Q and 1 at its most.
type Spent = BTreeMap<usize, usize>;

pub struct Limited<'a> {
    point: &'a Point<'a>,
    sweep: Sweep<'a>,
    /// The buses that generators hold, and those generators' rows.
    held: Vec<usize>,
    holders: Vec<Vec<usize>>,
    /// Their [room](Self::room_left) while all of them run, unless a capability curve makes it depend on the response.
    rooms: Vec<Option<[f64; 2]>>,
}

fn room(point: &Point, row: usize, mw: f64) -> [f64; 2] {
    let unit = &point.grid.case().generators[row];
    Role::q_range(unit, mw).map(|limit| limit.clamp(-1e9, 1e9) - point.state.generation[row].im)
}

impl<'a> Limited<'a> {
    pub fn new(point: &'a Point<'a>) -> Self {
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for (row, unit) in point.running().filter(|it| it.1.holds_voltage) {
            holders.entry(unit.bus).or_default().push(row);
        }
        let rooms = holders.values().map(|rows: &Vec<usize>| {
            rows.iter().try_fold([0.0; 2], |sums, &row| {
                let own = room(point, row, 0.0);
                let is_fixed = point.grid.case().generators[row].capability.is_none();
                is_fixed.then(|| [0, 1].map(|side| sums[side] + own[side]))
            })
        });
        Self {
            point,
            rooms: rooms.collect(),
            sweep: Sweep::thorough(point),
            held: holders.keys().copied().collect(),
            holders: holders.into_values().collect(),
        }
    }

    pub fn marks(&self, marks: Vec<f32>) -> Marks {
        self.sweep.marks(vec![marks])
    }

    /// Calls `read` after each sweep in which some trials end: with all of its trials, and with the lane and the place in `trials` of each of those.
    /// Returns `None` if it was no longer wanted.
    pub fn solve(
        &mut self,
        trials: &[Trial],
        is_wanted: &dyn Fn() -> bool,
        mut read: impl FnMut(&mut Sweep, &[Trial], &[(usize, usize)]),
    ) -> Option<()> {
        let mut open = Vec::from_iter((0..trials.len()).map(|at| (at, Spent::new(), 0.0)));
        let mut round = 0;
        while !open.is_empty() {
            round += 1;
            open.sort_by_cached_key(|it| {
                let likeness = self.point.likeness(&self.trial(trials, it));
                (it.1.len().next_power_of_two(), likeness)
            });
            for batch in std::mem::take(&mut open).chunks(TRIALS) {
                is_wanted().then_some(())?;
                let trials = Vec::from_iter(batch.iter().map(|it| self.trial(trials, it)));
                self.sweep.solve(&trials);
                let (rises, mut ended) =
                    (self.sweep.reactive_rises(&trials, &self.held), Vec::new());
                for (lane, ((at, limited, _), trial)) in batch.iter().zip(&trials).enumerate() {
                    let rises = rises.iter().map(|it| it.0[lane].into());
                    match self.next(lane, trial, limited, rises, round <= REVERSIBLE_ROUNDS) {
                        Some(next) => open.push((*at, next, self.sweep.response(lane))),
                        None => ended.push((lane, *at)),
                    }
                }
                if !ended.is_empty() {
                    read(&mut self.sweep, &trials, &ended);
                }
            }
        }
        Some(())
    }

    /// How far the Q of the generators that are left at a held bus can fall and rise, after this response.
    #[inline]
    fn room_left(&self, trial: &Trial, at: usize, response: f64) -> [f64; 2] {
        let (lost, rows) = (&trial.outage.generators, self.holders[at].iter());
        if let Some(room) = self.rooms[at]
            && (lost.is_empty() || !rows.clone().any(|it| lost.contains(it)))
        {
            return room;
        }
        let left = rows.filter(|row| !lost.contains(row));
        left.fold([0.0; 2], |sums, &row| {
            let unit = self.point.units[row].expect("a holder runs");
            let mw = unit.output.re + unit.weights[trial.weighting] * response;
            let own = room(self.point, row, mw.max(unit.range[0]).min(unit.range[1]));
            [0, 1].map(|side| sums[side] + own[side])
        })
    }

    fn trial<'t>(
        &self,
        trials: &[Trial<'t>],
        (at, limited, response): &(usize, Spent, f64),
    ) -> Trial<'t> {
        let mut trial = trials[*at].clone();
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
        limited: &Spent,
        rises: impl Iterator<Item = f64>,
        is_reversible: bool,
    ) -> Option<Spent> {
        let mut next = Some(limited)
            .filter(|_| self.sweep.is_solved[lane])?
            .clone();
        next.retain(|&bus, &mut side| {
            let rise = self.sweep.voltage_share(lane, bus) - 1.0;
            !is_reversible || [-rise, rise][side] < ROUNDING_PU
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
}
