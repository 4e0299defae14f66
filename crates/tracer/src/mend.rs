//! Mends the limits that an iterate still breaks, without a Newton step.
//!
//! The goal converges in a step or two. The further steps go on a few limits that have just begun
//! to bind, whose multipliers must climb until some device leaves its bound. Left broken, each would
//! make the proof pull the whole witness in. Instead, only the devices below it give way, as far as
//! the linearised network says they must. What they can't mend falls to the next larger subtree.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use crate::algebra::{Mask, by_parts, choose, splat};
use crate::devices::Devices;
use crate::limits::{Limits, VOLTAGE_SCALE};
use crate::model::{Limb, Model};

/// Devices give way by this multiple of the linear estimate, which covers its error.
const OVERSHOOT: f32 = 1.3;
/// The most of the way to its bound that a position goes for one limit.
const MOST_SHARE: f32 = 0.5;

/// A section with everything below it.
#[derive(Clone, Copy)]
struct Subtree {
    /// The sum of its units' half ranges, and of their outputs less their middles.
    half: C32s,
    output: C32s,
    /// How much more it gives than before.
    change: C32s,
    /// How far the `w` at its top must still fall, and rise.
    high: F32s,
    low: F32s,
}

/// Takes a position `u` to `offset + (1 − share) u`, part by part.
#[derive(Clone, Copy, Default)]
struct Retreat {
    offset: C32s,
    share: C32s,
}

/// The last mend's plan, and working space for each depth of the tree.
#[derive(Default)]
pub struct Mender {
    /// The limbs whose subtrees retreat, in order.
    retreats: Vec<(usize, Retreat)>,
    subtrees: Vec<Subtree>,
    inherited: Vec<Retreat>,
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
    fn apply<S: Simd>(&self, position: C32<S>) -> C32<S> {
        let simd = position.re.simd;
        position + self.offset.load(simd) - by_parts(self.share.load(simd), position)
    }

    /// This retreat, made after another.
    #[inline(always)]
    fn after<S: Simd>(&self, simd: S, first: &Self) -> Self {
        let (share, before) = (self.share.load(simd), first.share.load(simd));
        Self {
            offset: self.apply(first.offset.load(simd)).into(),
            share: (share + before - by_parts(share, before)).into(),
        }
    }
}

impl Subtree {
    const EMPTY: Self = Self {
        half: C32s::ZERO,
        output: C32s::ZERO,
        change: C32s::ZERO,
        high: F32s::splat(-1.0),
        low: F32s::splat(-1.0),
    };

    /// Gives more along `gradient`, until `gradient · change` is `excess`, if it is any less.
    #[inline(always)]
    fn give<S: Simd>(&mut self, gradient: C32<S>, excess: F32<S>) -> Option<Retreat> {
        let (simd, one) = (excess.simd, splat(excess.simd, 1.0));
        let excess = excess - gradient.dot(self.change.load(simd));
        if !excess.simd_gt(0.0).any_true() {
            return None;
        }
        let side = C32::new(one.copysign(gradient.re), one.copysign(gradient.im));
        let room = by_parts(side, self.half.load(simd)) - self.output.load(simd);
        let size = by_parts(side, gradient);
        let rate = excess.max(0.0) / by_parts(size, room).dot(gradient).max(1e-20);
        let most = MOST_SHARE;
        let share = C32::new((size.re * rate).min(most), (size.im * rate).min(most));
        self.output.accumulate(by_parts(share, room));
        self.change.accumulate(by_parts(share, room));
        Some(Retreat {
            offset: by_parts(side, share).into(),
            share: share.into(),
        })
    }

    /// Takes in a child, which hangs from a limb.
    #[inline(always)]
    fn adopt<S: Simd>(&mut self, simd: S, child: &Self, limb: &Limb) {
        let change = child.change.load(simd);
        let rise = change.dot(C32::splat(simd, limb.impedance * 2.0));
        self.half.accumulate(child.half.load(simd));
        self.output.accumulate(child.output.load(simd));
        self.change.accumulate(change);
        self.require(child.high.load(simd) + rise, child.low.load(simd) - rise);
    }

    #[inline(always)]
    fn require<S: Simd>(&mut self, high: F32<S>, low: F32<S>) {
        self.high.store(self.high.load(high.simd).max(high));
        self.low.store(self.low.load(low.simd).max(low));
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
        limits: &Limits,
        tolerance: F32<S>,
    ) -> Mended<S> {
        let (simd, over) = (tolerance.simd, OVERSHOOT);
        let mut left = splat(simd, 0.0);
        self.retreats.clear();
        self.subtrees.clear();
        for (index, limb) in model.limbs.iter().enumerate() {
            self.subtrees.resize(limb.depth + 2, Subtree::EMPTY);
            let [.., parent, subtree] = &mut self.subtrees[..] else {
                unreachable!("there are at least two");
            };
            for unit in devices.of_section(limb.section) {
                let half = unit.range.half.load(simd);
                subtree.half.accumulate(half);
                subtree
                    .output
                    .accumulate(by_parts(half, positions[unit.slot].load(simd)));
            }
            if let Some(voltage) = limits.voltages.get(limb.section) {
                let scale = over / (VOLTAGE_SCALE * model.sections[limb.section].ratio);
                let excess = (voltage.price.excess.load(simd) - tolerance) * scale;
                let (is_high, slack) = (voltage.side.load(simd).simd_gt(0.0), splat(simd, -1.0));
                subtree.require(is_high.select(excess, slack), is_high.select(slack, excess));
            }
            if let Some(current) = limits.currents.get(limb.place) {
                let excess = (current.price.excess.load(simd) - tolerance) * over;
                let gradient = current.gradient.load(simd) * limb.loading;
                let retreat = subtree.give(gradient, excess);
                self.retreats
                    .extend(retreat.map(|retreat| (index, retreat)));
                left = left.max(excess - gradient.dot(subtree.change.load(simd)));
            }
            let (high, low) = (subtree.high.load(simd), subtree.low.load(simd));
            let gradient = C32::splat(simd, limb.path) * splat(simd, 2.0).copysign(low - high);
            if limb.depth > 0 {
                let retreat = subtree.give(gradient, high.max(low));
                self.retreats
                    .extend(retreat.map(|retreat| (index, retreat)));
            }
            parent.adopt(simd, subtree, limb);
            self.subtrees.pop();
        }
        for current in model
            .ties
            .iter()
            .filter_map(|&place| limits.currents.get(place))
        {
            left = left.max(current.price.excess.load(simd) - tolerance);
        }
        let Subtree {
            high, low, change, ..
        } = &self.subtrees[0];
        Mended {
            left: left.max(high.load(simd).max(low.load(simd)) * VOLTAGE_SCALE),
            change: -change.load(simd),
        }
    }

    /// Copies the positions of the chosen lanes, as the plan leaves them.
    #[inline(always)]
    pub fn carry_out<S: Simd>(
        &mut self,
        simd: S,
        chosen: Mask<S>,
        model: &Model,
        devices: &Devices,
        (from, to): (&[C32s], &mut [C32s]),
    ) {
        self.inherited.clear();
        for (index, limb) in model.limbs.iter().enumerate().rev() {
            self.inherited.truncate(limb.depth);
            let mut retreat = self.inherited.last().copied().unwrap_or_default();
            while let Some((_, own)) = self.retreats.pop_if(|(owner, _)| *owner == index) {
                retreat = retreat.after(simd, &own);
            }
            for unit in devices.of_section(limb.section) {
                let mended = unit.within_disc(retreat.apply(from[unit.slot].load(simd)), 1.0);
                let kept = to[unit.slot].load(simd);
                to[unit.slot].store(choose(chosen, mended, kept));
            }
            self.inherited.push(retreat);
        }
    }
}
