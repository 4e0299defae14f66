//! The ramps into one period: a soft limit on each unit's fall, and one on its rise.

use super::band::in_lanes;
use crate::Ramp;
use crate::barrier::{Aim, Reach, Step, Tally};
use crate::lanes::*;
use crate::limit::Soft;

/// A limit starts at least this far from being met, in MW, if its ramp is no more.
const FIRST_ROOM: f64 = 1.0;

pub struct Link<'a> {
    allowed: &'a [[f64; 2]],
    pub limits: Vec<[Soft; 2]>,
}

impl<'a> Link<'a> {
    pub fn new(
        allowed: &'a [[f64; 2]],
        ramps: &[Ramp],
        rises: &[f64],
        penalty: f64,
        barrier: f64,
    ) -> Self {
        let rooms = in_lanes(ramps.len(), |unit| {
            let [least, most] = allowed[unit];
            ramps[unit].mw.min(0.5 * (most - least))
        });
        let limits = excesses(allowed, rises).zip(rooms).map(|(values, room)| {
            let first = |value: F64s| by_lane(|lane| value.0[lane].min(-room.0[lane]));
            values.map(|value| Soft::new(first(value), FIRST_ROOM, penalty, barrier))
        });
        let limits = limits.collect();
        let mut link = Self { allowed, limits };
        link.measure(rises);
        link
    }

    /// Takes each unit's rise in output.
    pub fn measure(&mut self, rises: &[f64]) {
        for ([fall, rise], values) in self.limits.iter_mut().zip(excesses(self.allowed, rises)) {
            [fall.value, rise.value] = values;
        }
    }

    /// What each unit pays for a MW more of rise.
    pub fn prices(&self) -> Vec<f64> {
        self.by_unit(|[fall, rise]| dispatch!(simd => (rise.dual(simd) - fall.dual(simd)).into()))
    }

    /// How much that price goes up with each such MW.
    pub fn weights(&self) -> Vec<f64> {
        self.by_unit(|[fall, rise]| {
            dispatch!(simd => (rise.compliance(simd).recip() + fall.compliance(simd).recip()).into())
        })
    }

    /// The change in that price if the rise stayed as it is.
    pub fn shifts(&self, aim: Aim) -> Vec<f64> {
        self.by_unit(|[fall, rise]| {
            dispatch!(simd => (rise.shift(simd, Some(aim)) - fall.shift(simd, Some(aim))).into())
        })
    }

    /// Takes the change in each unit's rise.
    pub fn respond(&mut self, changes: &[f64], aim: Aim) -> Reach {
        let changes = in_lanes(changes.len(), |unit| changes[unit]);
        dispatch!(simd => {
            let mut tally = Tally::new(simd);
            for ([fall, rise], change) in self.limits.iter_mut().zip(changes) {
                fall.respond(-change.load(simd), aim, &mut tally);
                rise.respond(change.load(simd), aim, &mut tally);
            }
            tally.reach()
        })
    }

    pub fn advance(&mut self, step: Step, least: f64) {
        dispatch!(simd => {
            for limit in self.limits.as_flattened_mut() {
                limit.advance(simd, step); limit.loosen(simd, least);
            }
        });
    }

    pub fn account(&self) -> Account {
        dispatch!(simd => {
            let [mut excess, mut worth, mut unpaid, mut leftover] = [zero(simd); 4];
            for limit in self.limits.as_flattened() {
                excess += limit.excess(simd).max(0.0);
                worth += limit.dual(simd) * limit.value.load(simd);
                unpaid = worst(unpaid, limit.unpaid(simd));
                leftover += limit.dual(simd) * limit.unpaid(simd).max(0.0);
            }
            Account {
                excess_mw: excess.reduce_sum(),
                lagrangian: worth.reduce_sum(),
                unpaid_mw: unpaid.reduce_max(),
                cost_of_unpaid: leftover.reduce_sum(),
            }
        })
    }

    fn by_unit(&self, value: impl Fn(&[Soft; 2]) -> F64s) -> Vec<f64> {
        let values = self.limits.iter().flat_map(|it| value(it).0);
        values.take(self.allowed.len()).collect()
    }
}

pub struct Account {
    /// The sum of what the penalty is paid on.
    pub excess_mw: f64,
    /// Its part of a lower bound.
    pub lagrangian: f64,
    /// The most by which any ramp is passed beyond that, and what mending all such would cost.
    pub unpaid_mw: f64,
    pub cost_of_unpaid: f64,
}

/// Beyond the most fall, and the most rise. A spare lane is inside both.
fn excesses<'e>(allowed: &'e [[f64; 2]], rises: &'e [f64]) -> impl Iterator<Item = [F64s; 2]> + 'e {
    allowed
        .chunks(LANES)
        .zip(rises.chunks(LANES))
        .map(|(allowed, rises)| {
            [(0, -1.0), (1, 1.0)].map(|(end, sign)| {
                by_lane(|lane| {
                    allowed
                        .get(lane)
                        .map_or(-1e3, |it| sign * (rises[lane] - it[end]))
                })
            })
        })
}
