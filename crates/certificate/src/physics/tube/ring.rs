//! The gains of a ring, from a blend to a state of the tube.
//!
//! Each term becomes a current through its bus's turn 1/ν*. That is near 1, and changes along a branch
//! about as u does, so what it adds to a weighted sum is bounded by parts too.

use std::ops::Range;

use grid::lanes::{F32, Simd};
use num_complex::Complex32;

use super::gain::Gain;
use super::mesh::BusGain;
use super::watch::{Place, Watchlist};
use crate::physics::lanes::{FORMULA_ROUNDING, LANES, UNDERFLOW};
use crate::physics::model::{Mesh, Norm, Ring, SPLIT};
use crate::physics::terms::{Extent, RingRange};

/// A ring's bound on a current has no sign. At the witnesses' greatest flows it may be this share of a
/// rating, beyond twice the room that they leave there.
const MOST_CURRENT: f32 = 0.1;
/// What rounding adds to each term's S may be this many times the buses' own noise, plus this share of its size.
const FLOOR_PER_NOISE: f32 = 4.0;
const FLOOR_PER_SIZE: f32 = 1.0 / 16.0;

/// Whether it would keep its e about within their `width`, and lose little at the currents that are watched.
/// Either answer is sound.
pub fn is_tight(
    ring: &Ring,
    (range, width): (&RingRange, f32),
    (list, mut places): (&Watchlist, Range<usize>),
) -> bool {
    let (batches, crossed) = (
        list.states.len() / list.len().max(1),
        (range.size * range.peak).sqrt(),
    );
    // Half the worst edge has at most twice the size for its S.
    let fits = 2.0 * ring.rise.whole * range.size <= width;
    fits && places.all(|place| {
        let Place::Terminal(terminal) = list.ratings[place].place else {
            unreachable!("a mesh watches only its terminals");
        };
        let mut most = [0.0_f32; LANES];
        for state in &list.states[place * batches..][..batches] {
            for (lane, most) in most.iter_mut().enumerate() {
                let [a, b, c, d, low, high] = state.each_ref().map(|it| it.0[lane]);
                *most = most.max((a * a + b * b) * low).max((c * c + d * d) * high);
            }
        }
        let (norm, room) = (
            ring.terminals[terminal],
            1.0 - most.into_iter().fold(0.0, f32::max).sqrt(),
        );
        norm.rest * range.size + norm.jump * crossed <= MOST_CURRENT + 2.0 * room
    })
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RingGain {
    /// The most that a turn is from 1, and the root of the sum of |c| R times its squared changes.
    pub turn: f32,
    pub steepness: f32,
    /// What rounding adds to each term's S, beside a share of it.
    floor: f32,
    /// The same for X, and about the root of S over X. Any that is positive is sound.
    peak_floor: f32,
    balance: f32,
    /// The greatest of its rows' gains, and of its buses' |e|/w.
    pub row: Gain,
    pub ratio: f32,
    /// The sum of its buses' `per_rise`.
    pub per_rise: f32,
}

impl RingGain {
    /// Takes the gains and the extents of all its buses. `None` if rounding would cost much, as it does
    /// where a coupler closes a ring of loads.
    pub fn new(
        (mesh, ring, range): (&Mesh, &Ring, &RingRange),
        (rows, buses, extents): (&[Gain], &[BusGain], &[Extent]),
        round_up: f32,
    ) -> Option<Self> {
        let (mut own, mut stretch) = (Self::default(), 1.0_f32);
        for (row, bus) in rows.iter().zip(buses) {
            let turn = &bus.turns[0];
            own.turn = own
                .turn
                .max((turn.centre - Complex32::ONE).norm_sqr().sqrt() + turn.radius);
            stretch = stretch.max(turn.stretch);
            own.row.per_flow = own.row.per_flow.max(row.per_flow);
            own.row.per_square = own.row.per_square.max(row.per_square);
            own.ratio = own.ratio.max(bus.ratios[0]);
            own.per_rise += bus.per_rise * round_up;
        }
        own.steepness = stretch * stretch * range.steepness.sqrt() * round_up;

        // Each u is off by this much from the one that its currents cause, so a difference of d by four times it.
        let slots = mesh.bound(extents.iter().map(|it| it.current));
        let rise = slots[1..=buses.len()].iter().copied().fold(0.0, f32::max);
        let off = mesh.whole.rounding() * rise / extents[0].root[0];
        let rounded = ring.conductance * 4.0 * off * off / SPLIT + FORMULA_ROUNDING * range.size;
        own.floor = range.per_square * rounded * round_up * round_up;
        own.peak_floor = range.per_square * FORMULA_ROUNDING * range.peak;
        own.balance = ((range.size + UNDERFLOW) / (range.peak + UNDERFLOW)).sqrt();
        let noise: f32 = buses.iter().map(|it| it.noise).sum();
        (own.floor <= FLOOR_PER_NOISE * noise + FLOOR_PER_SIZE * range.size).then_some(own)
    }

    /// A bound on the root of S X, which is linear in both so that terms add up.
    #[inline(always)]
    pub fn crossed<S: Simd>(&self, most: F32<S>, peak: F32<S>) -> F32<S> {
        (peak + self.peak_floor) * (0.5 * self.balance) + (most + self.floor) * (0.5 / self.balance)
    }

    /// What the signed part of a weighted sum leaves, given the most of S.
    #[inline(always)]
    pub fn rest<S: Simd>(&self, norm: Norm, most: F32<S>) -> F32<S> {
        let turned = self.turn * norm.whole + self.steepness * norm.peak;
        let whole = norm.whole + turned;
        most * (norm.rest + turned + SPLIT * whole) + self.floor * whole
    }
}
