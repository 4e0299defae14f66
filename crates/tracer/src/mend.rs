//! Mends the limits that an iterate still breaks, without a Newton step.
//!
//! The goal converges in a step or two. The further steps go on a few limits that have just begun
//! to bind, whose multipliers must climb until some device leaves its bound. Left broken, each would
//! make the proof pull the whole witness in. Instead, only the devices below it give way, as far as
//! the linearised network says they must. What they can't mend falls to the next larger subtree.
//!
//! Loops are not mended, since their lines have no subtree.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use crate::algebra::{by_parts, splat};
use crate::devices::Devices;
use crate::limits::{Limits, VOLTAGE_SCALE};
use crate::model::Model;

/// Devices give way by this multiple of the linear estimate, which covers its error.
const OVERSHOOT: f32 = 1.3;
/// The most of the way to its bound that a position goes for one limit.
const MOST_SHARE: f32 = 0.5;

/// A section with everything below it.
#[derive(Clone, Copy, Default)]
struct Subtree {
    /// The sum of its units' half ranges, and of their outputs less their middles.
    half: C32s,
    output: C32s,
    /// How much more it gives than before.
    change: C32s,
    /// How far the `w` at its top's bottom must still fall, and rise.
    high: F32s,
    low: F32s,
}

/// Takes a position `u` to `offset + (1 − share) u`, part by part.
#[derive(Clone, Copy, Default)]
pub struct Retreat {
    offset: C32s,
    share: C32s,
}

/// Working space, and the last mend's plan.
#[derive(Default)]
pub struct Mender {
    subtrees: Vec<Subtree>,
    /// For each section. On the way up it is for the whole subtree, and in the end for its own units.
    pub retreats: Vec<Retreat>,
}

/// What a mend would come to.
pub struct Mended<S: Simd> {
    /// How far any limit would still be past its tolerance, in units of `g`.
    pub left: F32<S>,
    /// The change in the exchange.
    pub change: C32<S>,
}

impl Retreat {
    #[inline(always)]
    pub fn apply<S: Simd>(&self, position: C32<S>) -> C32<S> {
        let simd = position.re.simd;
        position + self.offset.load(simd) - by_parts(self.share.load(simd), position)
    }

    /// Goes on to make another retreat.
    #[inline(always)]
    fn then<S: Simd>(&mut self, offset: C32<S>, share: C32<S>) {
        let simd = share.re.simd;
        self.offset
            .accumulate(offset - by_parts(share, self.offset.load(simd)));
        self.share
            .accumulate(share - by_parts(share, self.share.load(simd)));
    }
}

impl Subtree {
    /// Gives more along `gradient`, until `gradient · change` is `excess`. Returns what is left.
    #[inline(always)]
    fn give<S: Simd>(&mut self, retreat: &mut Retreat, gradient: C32<S>, excess: F32<S>) -> F32<S> {
        let (simd, one) = (excess.simd, splat(excess.simd, 1.0));
        let excess = excess - gradient.dot(self.change.load(simd));
        if !excess.simd_gt(0.0).any_true() {
            return excess;
        }
        let side = C32::new(one.copysign(gradient.re), one.copysign(gradient.im));
        let room = by_parts(side, self.half.load(simd)) - self.output.load(simd);
        let size = by_parts(side, gradient);
        let rate = excess.max(0.0) / by_parts(size, room).dot(gradient).max(1e-20);
        let most = MOST_SHARE;
        let share = C32::new((size.re * rate).min(most), (size.im * rate).min(most));
        let change = by_parts(share, room);
        self.output.accumulate(change);
        self.change.accumulate(change);
        retreat.then(by_parts(side, share), share);
        excess - gradient.dot(change)
    }
}

impl Mender {
    /// Plans how to bring every limit within `tolerance` of its aim, as last judged.
    #[inline(always)]
    pub fn plan<S: Simd>(
        &mut self,
        model: &Model,
        devices: &Devices,
        positions: &[C32s],
        limits: &mut Limits,
        tolerance: F32<S>,
    ) -> Mended<S> {
        let (simd, over) = (tolerance.simd, OVERSHOOT);
        self.start(model, devices, positions, limits, tolerance);
        let (mut left, mut change) = (splat(simd, 0.0), C32::zero(simd));
        for (index, section) in model.sections.iter().enumerate().skip(model.core).rev() {
            let (above, subtrees) = self.subtrees.split_at_mut(index);
            let (subtree, retreat) = (&mut subtrees[0], &mut self.retreats[index]);
            if let Some(current) = limits.current(index) {
                let excess = (current.price.excess.load(simd) - tolerance) * over;
                let gradient = current.gradient.load(simd) * section.rating.recip();
                left = left.max(subtree.give(retreat, gradient, excess));
            }
            let (high, low) = (subtree.high.load(simd), subtree.low.load(simd));
            let side = splat(simd, 2.0).copysign(low - high);
            subtree.give(
                retreat,
                C32::splat(simd, section.path) * side,
                high.max(low),
            );

            let (parent, change) = (&mut above[section.parent], subtree.change.load(simd));
            let rise = change.dot(C32::splat(simd, section.impedance * 2.0));
            parent.half.accumulate(subtree.half.load(simd));
            parent.output.accumulate(subtree.output.load(simd));
            parent.change.accumulate(change);
            parent.high.store(parent.high.load(simd).max(high + rise));
            parent.low.store(parent.low.load(simd).max(low - rise));
        }
        for subtree in &self.subtrees[..model.core] {
            left = left.max(subtree.high.load(simd).max(subtree.low.load(simd)) * VOLTAGE_SCALE);
            change -= subtree.change.load(simd);
        }
        for current in &limits.currents {
            if current.place >= model.sections.len() {
                left = left.max(current.price.excess.load(simd) - tolerance);
            }
        }
        for (index, section) in model.sections.iter().enumerate().skip(model.core) {
            let Retreat { offset, share } = &self.retreats[section.parent];
            let (offset, share) = (offset.load(simd), share.load(simd));
            self.retreats[index].then(offset, share);
        }
        Mended { left, change }
    }

    /// Gives each section its own units and its own voltage limit.
    #[inline(always)]
    fn start<S: Simd>(
        &mut self,
        model: &Model,
        devices: &Devices,
        positions: &[C32s],
        limits: &Limits,
        tolerance: F32<S>,
    ) {
        let (simd, slack) = (tolerance.simd, F32s::splat(-1.0));
        let empty = Subtree {
            high: slack,
            low: slack,
            ..Subtree::default()
        };
        self.subtrees.clear();
        self.subtrees.resize(model.sections.len(), empty);
        self.retreats.clear();
        self.retreats
            .resize(model.sections.len(), Retreat::default());
        for unit in devices.units() {
            let half = devices.ranges[unit.slot].half.load(simd);
            let subtree = &mut self.subtrees[unit.section];
            subtree.half.accumulate(half);
            subtree
                .output
                .accumulate(by_parts(half, positions[unit.slot].load(simd)));
        }
        for voltage in &limits.voltages {
            let scale = OVERSHOOT / (VOLTAGE_SCALE * model.sections[voltage.section].ratio);
            let excess = (voltage.price.excess.load(simd) - tolerance) * scale;
            let is_high = voltage.side.load(simd).simd_gt(0.0);
            let subtree = &mut self.subtrees[voltage.section];
            subtree.high.store(is_high.select(excess, slack.load(simd)));
            subtree.low.store(is_high.select(slack.load(simd), excess));
        }
    }
}
