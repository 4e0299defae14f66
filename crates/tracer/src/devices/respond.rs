//! The units' part in a Newton step.

use grid::lanes::{C32, C32s, F32, Simd, prelude::*};

use super::answer::{ROOM_KEPT, advance, bounded, rounded};
use super::{Devices, Shape};
use crate::algebra::{Symmetric, by_parts, splat};
use crate::tree::Cell;

impl Devices {
    /// Adds each unit's response to its section's. Returns what the goal would gain, to first
    /// order, if every unit gave its best answer to the present prices.
    #[inline(always)]
    pub fn respond<S: Simd>(&mut self, simd: S, positions: &[C32s], cells: &mut [Cell]) -> F32<S> {
        let (barrier, damping) = (self.barrier.load(simd), self.damping.load(simd));
        let weight = self.costs.weight.load(simd);
        let store_weight = weight + self.costs.store_weight.load(simd);
        let mut gap = splat(simd, 0.0);
        for (index, (unit, step)) in self.units.iter().zip(&mut self.moves).enumerate() {
            let (cell, range) = (&mut cells[unit.section], &unit.range);
            let position = positions[unit.slot].load(simd);
            let weights = C32::new(
                if unit.store.is_some() {
                    store_weight
                } else {
                    weight
                },
                weight,
            );
            let mut price = cell.price.load(simd) - by_parts(weights, position);
            if let Some(slope) = self.costs.slopes.get(index) {
                price -= slope.load(simd);
            }
            let damping = C32::new(weights.re + damping, weights.im + damping);
            let (half, response) = (range.half.load(simd), &mut cell.response);
            if let Shape::Rounded { s_max } = unit.shape {
                let (residual, compliance) =
                    rounded(range, s_max, position, price, damping, barrier);
                let drift = compliance * residual;
                gap += residual.dot(drift);
                step.drift.store(drift);
                step.compliance.store(compliance);
                response.drift.accumulate(-by_parts(drift, half));
                response.compliance.accumulate(Symmetric {
                    pp: compliance.pp * half.re * half.re,
                    pq: compliance.pq * half.re * half.im,
                    qq: compliance.qq * half.im * half.im,
                });
                continue;
            }
            let (residual, compliance) =
                bounded(position.re, price.re, price.re, damping.re, barrier);
            let drift = residual * compliance;
            gap += residual * drift * half.re;
            step.drift.re.store(drift);
            step.compliance.pp.store(compliance);
            response.drift.re.accumulate(-drift * half.re);
            response.compliance.pp.accumulate(compliance * half.re);
            if unit.shape == Shape::Rectangle {
                let (residual, compliance) =
                    bounded(position.im, price.im, price.im, damping.im, barrier);
                let drift = residual * compliance;
                gap += residual * drift * half.im;
                step.drift.im.store(drift);
                step.compliance.qq.store(compliance);
                response.drift.im.accumulate(-drift * half.im);
                response.compliance.qq.accumulate(compliance * half.im);
            }
        }
        gap
    }

    /// Moves each unit by a share of its step, given the change in its section's price.
    #[inline(always)]
    pub fn step<S: Simd>(&self, share: F32<S>, positions: &mut [C32s], cells: &[Cell]) {
        let simd = share.simd;
        for (unit, planned) in self.units.iter().zip(&self.moves) {
            let (price, _) = cells[unit.section].change(simd);
            let position = &mut positions[unit.slot];
            let (old, drift) = (position.load(simd), planned.drift.load(simd));
            if let Shape::Rounded { s_max } = unit.shape {
                let range = &unit.range;
                let half = range.half.load(simd);
                let step = planned.compliance.load(simd) * by_parts(price, half) + drift;
                let new = C32::new(
                    advance(old.re, step.re, share),
                    advance(old.im, step.im, share),
                );
                // The step is along the rim's tangent, and leaves the disc by its square.
                let (output, bound) = (range.output(simd, old), splat(simd, s_max * s_max));
                let room = bound - output.norm_sqr();
                let planned_room = output.dot(by_parts(step, half)).mul_add(share * -2.0, room);
                let kept = planned_room
                    .min(bound * 0.02)
                    .max(room * ROOM_KEPT)
                    .max(bound * 1e-5);
                position.store(range.retract(new, bound - kept));
                continue;
            }
            position.re.store(advance(
                old.re,
                planned.compliance.pp.load(simd).mul_add(price.re, drift.re),
                share,
            ));
            if unit.shape == Shape::Rectangle {
                position.im.store(advance(
                    old.im,
                    planned.compliance.qq.load(simd).mul_add(price.im, drift.im),
                    share,
                ));
            }
        }
    }
}
