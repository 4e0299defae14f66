//! The units' part in a Newton step.

use std::ops::Range;

use grid::cache::ahead;
use grid::lanes::{C32, C32s, F32, Simd, prelude::*};

use super::answer::{self, ROOM_KEPT, advance, boxed, rounded, slanted};
use super::{Devices, Move, Single};
use crate::algebra::{Symmetric, Symmetrics, by_parts, by_parts_add, scale_add, splat};
use crate::response::Responses;
use crate::roster::Roster;
use crate::tree::Cell;

impl Devices {
    /// Some sections' singles, each with its range and its move.
    #[inline(always)]
    fn planned(
        &self,
        part: Range<usize>,
    ) -> impl Iterator<Item = ((&Single, &answer::Range), &Move<Symmetrics>)> {
        let own = self.singles_in(part);
        (self.powers.with_ranges(&self.singles[own.clone()])).zip(&self.single_moves[own])
    }

    /// Plans the moves of some sections' units, with the spring's rest at `leader` if it has any. Returns what the goal
    /// would gain, to first order, if every unit gave its best answer to the present prices.
    #[inline(always)]
    pub fn respond<S: Simd>(
        &mut self,
        simd: S,
        part: Range<usize>,
        positions: &[C32s],
        leader: &[C32s],
        cells: &[Cell],
    ) -> F32<S> {
        let (barrier, weight) = (self.barrier.load(simd), self.costs.weight.load(simd));
        let damping = self.damping.load(simd) + weight;
        let (damping, mut gap) = (C32::new(damping, damping), splat(simd, 0.0));
        let own = self.singles_in(part.clone());
        let pools = self.halves[part.clone()]
            .iter()
            .map(ahead)
            .zip(self.pool_moves[part.clone()].iter_mut().map(ahead));
        let states = cells[part.clone()].iter().zip(&positions[part.clone()]);
        for (slot, ((half, step), (cell, position))) in part.zip(pools.zip(states)) {
            let position = position.load(simd);
            let price = scale_add(
                stretch(position, leader, slot),
                -weight,
                cell.price.load(simd),
            );
            let (residual, compliance) = boxed(position, price, damping, barrier);
            let drift = by_parts(residual, compliance);
            gap += by_parts(residual, drift).dot(half.load(simd));
            step.drift.store(drift);
            step.compliance.store(compliance);
        }
        let singles = self.powers.with_ranges(&self.singles[own.clone()]);
        for (index, ((single, range), step)) in
            own.clone().zip(singles.zip(&mut self.single_moves[own]))
        {
            let slot = single.slot as usize;
            let position = positions[slot].load(simd);
            let (price, mut damping) = (cells[single.section as usize].price.load(simd), damping);
            let mut price = scale_add(stretch(position, leader, slot), -weight, price);
            if let (Some(_), Some(slope)) = (single.store, self.costs.slopes.get(index)) {
                let weight = self.costs.store_weight.load(simd);
                price.re -= weight.mul_add(position.re, slope.load(simd));
                damping.re += weight;
            }
            let (residual, compliance) = match single.s_max {
                Some(s_max) => rounded(range, s_max, position, price, damping, barrier),
                None if single.is_slanted => {
                    let spring = stretch(position, leader, slot).re * -weight;
                    let price = cells[single.section as usize].price.load(simd);
                    slanted(range, position.re, (price, spring), damping.re, barrier)
                }
                None => {
                    let half = range.half.load(simd);
                    let (residual, compliance) = boxed(position, price, damping, barrier);
                    (by_parts(residual, half), per_half(compliance, half))
                }
            };
            let drift = compliance * residual;
            gap += residual.dot(drift);
            step.drift.store(drift);
            step.compliance.store(compliance);
        }
        gap
    }

    /// Adds the responses of some sections' units to those of the sections that answer for them.
    #[inline(always)]
    pub fn add_responses<S: Simd>(
        &self,
        simd: S,
        part: Range<usize>,
        roster: &Roster,
        responses: &mut [Responses],
    ) {
        let pools = self.halves[part.clone()]
            .iter()
            .zip(&self.pool_moves[part.clone()]);
        for ((half, step), &place) in pools.zip(&roster.places[part.clone()]) {
            let (half, response) = (half.load(simd), &mut responses[place as usize]);
            let compliance = by_parts(step.compliance.load(simd), half);
            response
                .drift
                .accumulate(-by_parts(step.drift.load(simd), half));
            response.compliance.pp.accumulate(compliance.re);
            response.compliance.qq.accumulate(compliance.im);
        }
        for ((single, range), step) in self.planned(part) {
            let (half, compliance) = (range.half.load(simd), step.compliance.load(simd));
            let response = &mut responses[roster.places[single.section as usize] as usize];
            response
                .drift
                .accumulate(-by_parts(step.drift.load(simd), half));
            response.compliance.accumulate(Symmetric {
                pp: compliance.pp * half.re * half.re,
                pq: compliance.pq * half.re * half.im,
                qq: compliance.qq * half.im * half.im,
            });
        }
    }

    /// Moves some sections' units by a share of their steps, given the changes in price.
    #[inline(always)]
    pub fn step<S: Simd>(
        &self,
        share: F32<S>,
        part: Range<usize>,
        positions: &mut [C32s],
        roster: &Roster,
        changes: &[Responses],
    ) {
        let simd = share.simd;
        let pools = self.pool_moves[part.clone()]
            .iter()
            .map(ahead)
            .zip(positions[part.clone()].iter_mut().map(ahead));
        for ((planned, position), &place) in pools.zip(&roster.places[part.clone()]) {
            let (compliance, drift) = (planned.compliance.load(simd), planned.drift.load(simd));
            let step = by_parts_add(compliance, changes[place as usize].change(simd).0, drift);
            position.store(advanced(position.load(simd), step, share));
        }
        for ((single, range), planned) in self.planned(part) {
            let (price, _) = changes[roster.places[single.section as usize] as usize].change(simd);
            let position = &mut positions[single.slot as usize];
            let (old, half) = (position.load(simd), range.half.load(simd));
            let step =
                planned.compliance.load(simd) * by_parts(price, half) + planned.drift.load(simd);
            let mut new = advanced(old, step, share);
            if let Some(s_max) = single.s_max {
                // The step is along the rim's tangent, and leaves the disc by its square.
                let (output, bound) = (range.output(simd, old), splat(simd, s_max * s_max));
                let room = bound - output.norm_sqr();
                let planned_room = output.dot(by_parts(step, half)).mul_add(share * -2.0, room);
                let kept = planned_room
                    .min(bound * 0.02)
                    .max(room * ROOM_KEPT)
                    .max(bound * 1e-5);
                new = range.retract(new, bound - kept);
            }
            position.store(new);
        }
    }
}

/// How far a position is from the spring's rest.
#[inline(always)]
fn stretch<S: Simd>(position: C32<S>, leader: &[C32s], slot: usize) -> C32<S> {
    match leader.get(slot) {
        Some(led) => position - led.load(position.re.simd),
        None => position,
    }
}

/// A rectangle's compliance to the price of a whole half range.
#[inline(always)]
fn per_half<S: Simd>(compliance: C32<S>, half: C32<S>) -> Symmetric<S> {
    Symmetric {
        pp: compliance.re / half.re.max(1e-18),
        pq: splat(half.re.simd, 0.0),
        qq: compliance.im / half.im.max(1e-18),
    }
}

#[inline(always)]
fn advanced<S: Simd>(position: C32<S>, step: C32<S>, share: F32<S>) -> C32<S> {
    C32::new(
        advance(position.re, step.re, share),
        advance(position.im, step.im, share),
    )
}
