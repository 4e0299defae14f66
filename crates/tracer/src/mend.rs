//! Mends the limits that an iterate still breaks, without a Newton step.
//!
//! The goal converges in a step or two. The further steps go on a few limits that have just begun
//! to bind, whose multipliers must climb until some device leaves its bound. Left broken, each would
//! make the proof pull the whole witness in. Instead, only the devices below it give way, as far as
//! the linearised network says they must. What they can't mend falls to the next larger subtree.
//! Nothing evaluates the result, so devices behind a full line may only move in ways that relieve it.

use grid::cache::ahead;
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use crate::algebra::{Mask, by_parts, by_parts_add, choose, splat};
use crate::devices::Devices;
use crate::limits::{Limits, VOLTAGE_SCALE};
use crate::model::Model;

/// Devices give way by this multiple of the linear estimate, which covers its error.
const OVERSHOOT: f32 = 1.3;
/// The most of the way to its bound that a position goes for one limit.
const MOST_SHARE: f32 = 0.5;
/// A line is full within this share of its rating.
const FULL: f32 = 0.05;
/// How far a subtree with no watched limit is taken to be from any, in squared voltage.
const SLACK: f32 = -1.0;

/// A section with everything below it.
#[derive(Clone, Copy)]
struct Subtree<S: Simd> {
    /// The sum of its units' half ranges, and of their outputs less their middles.
    half: C32<S>,
    output: C32<S>,
    /// How much more it gives than before.
    change: C32<S>,
    /// How far the `w` at its top must still fall, and rise.
    high: F32<S>,
    low: F32<S>,
}

/// A [`Subtree`] in memory.
#[derive(Clone, Copy)]
struct Subtrees {
    half: C32s,
    output: C32s,
    change: C32s,
    excess: [F32s; 2],
}

/// Takes a position `u` to `offset + (1 − share) u`, part by part.
#[derive(Clone, Copy, Default)]
struct Retreat {
    offset: C32s,
    share: C32s,
}

/// In the lanes whose line is full, the sign of the change in P and in Q that relieves it. Elsewhere 0.
#[derive(Clone, Copy)]
struct OneWay(C32s);

/// The last mend's plan, and working space.
pub struct Mender {
    /// The limbs whose subtrees retreat, in order.
    retreats: Vec<(usize, Retreat)>,
    /// Those whose lines are full.
    one_ways: Vec<(usize, OneWay)>,
    /// For each depth of the tree, the sum of the subtrees that wait for their parent.
    waiting: Vec<Subtrees>,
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

impl OneWay {
    /// Hides the rest of a subtree's range from the limits above it.
    #[inline(always)]
    fn narrow<S: Simd>(&self, subtree: &mut Subtree<S>) {
        let side = self.0.load(subtree.high.simd);
        let is_full = side.re.abs().simd_gt(0.0);
        let half = (subtree.half - by_parts(side, subtree.output)) * splat(side.re.simd, 0.5);
        subtree.half = choose(is_full, half, subtree.half);
        subtree.output = choose(is_full, -by_parts(side, half), subtree.output);
    }

    /// What it lets through of a retreat from above.
    #[inline(always)]
    fn pass<S: Simd>(&self, simd: S, retreat: &Retreat) -> Retreat {
        let (side, offset, share) = (
            self.0.load(simd),
            retreat.offset.load(simd),
            retreat.share.load(simd),
        );
        let is_full = side.re.abs().simd_gt(0.0);
        let own = by_parts_add(side, offset, share) * splat(simd, 0.5);
        Retreat {
            offset: choose(is_full, by_parts(side, own), offset).into(),
            share: choose(is_full, own, share).into(),
        }
    }
}

impl Subtrees {
    const EMPTY: Self = Self {
        half: C32s::ZERO,
        output: C32s::ZERO,
        change: C32s::ZERO,
        excess: [F32s::splat(SLACK); 2],
    };

    /// Leaves it empty.
    #[inline(always)]
    fn take<S: Simd>(&mut self, simd: S) -> Subtree<S> {
        let subtree = Subtree {
            half: self.half.load(simd),
            output: self.output.load(simd),
            change: self.change.load(simd),
            high: self.excess[0].load(simd),
            low: self.excess[1].load(simd),
        };
        for part in [&mut self.half, &mut self.output, &mut self.change] {
            part.store(C32::zero(simd));
        }
        self.excess = Self::EMPTY.excess;
        subtree
    }

    /// Takes in another that hangs from the same place.
    #[inline(always)]
    fn join<S: Simd>(&mut self, other: Subtree<S>) {
        self.half.accumulate(other.half);
        self.output.accumulate(other.output);
        self.change.accumulate(other.change);
        for (own, other) in self.excess.iter_mut().zip([other.high, other.low]) {
            own.store(own.load(other.simd).max(other));
        }
    }
}

impl<S: Simd> Subtree<S> {
    /// Gives more along `gradient`, until `gradient · change` is `excess`, if it is any less.
    #[inline(always)]
    fn give(&mut self, gradient: C32<S>, excess: F32<S>) -> Option<Retreat> {
        let (one, excess) = (splat(excess.simd, 1.0), excess - gradient.dot(self.change));
        if !excess.simd_gt(0.0).any_true() {
            return None;
        }
        let side = C32::new(one.copysign(gradient.re), one.copysign(gradient.im));
        let room = by_parts(side, self.half) - self.output;
        let size = by_parts(side, gradient);
        let rate = excess.max(0.0) / by_parts(size, room).dot(gradient).max(1e-20);
        let share = size * rate;
        let share = C32::new(share.re.min(MOST_SHARE), share.im.min(MOST_SHARE));
        self.output += by_parts(share, room);
        self.change += by_parts(share, room);
        Some(Retreat {
            offset: by_parts(side, share).into(),
            share: share.into(),
        })
    }
}

impl Mender {
    pub fn new(model: &Model) -> Self {
        let depths = model.limbs.iter().map(|limb| limb.depth).max().unwrap_or(0) + 2;
        Self {
            retreats: Vec::new(),
            one_ways: Vec::new(),
            waiting: vec![Subtrees::EMPTY; depths],
            inherited: vec![Retreat::default(); depths],
        }
    }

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
        let (simd, slack) = (tolerance.simd, splat(tolerance.simd, SLACK));
        let (waiting, mut left) = (&mut self.waiting[..], splat(simd, 0.0));
        let mut subtree = waiting[0].take(simd);
        self.retreats.clear();
        self.one_ways.clear();
        for (index, limb) in model.limbs.iter().map(ahead).enumerate() {
            subtree = waiting[limb.depth + 1].take(simd);
            let half = devices.halves[limb.section].load(simd);
            subtree.half += half;
            subtree.output = by_parts_add(half, positions[limb.section].load(simd), subtree.output);
            // A retreat moves P and Q apart, which one on a curve can't do.
            for (single, range) in devices
                .singles_of(limb.section)
                .filter(|it| !it.0.is_slanted)
            {
                let (half, position) = (range.half.load(simd), &positions[single.slot as usize]);
                subtree.half += half;
                subtree.output = by_parts_add(half, position.load(simd), subtree.output);
            }
            if let Some(voltage) = limits.voltages.get(limb.section) {
                let excess = (voltage.price.excess.load(simd) - tolerance)
                    * (OVERSHOOT / (VOLTAGE_SCALE * model.sections[limb.section].ratio));
                let is_high = voltage.side.load(simd).simd_gt(0.0);
                subtree.high = subtree.high.max(is_high.select(excess, slack));
                subtree.low = subtree.low.max(is_high.select(slack, excess));
            }
            let mut one_way = None;
            if let Some(current) = limits.currents.get(limb.place) {
                let excess = (current.price.excess.load(simd) - tolerance) * OVERSHOOT;
                let gradient = current.gradient.load(simd) * limb.loading;
                if let Some(retreat) = subtree.give(gradient, excess) {
                    self.retreats.push((index, retreat));
                }
                left = left.max(excess - gradient.dot(subtree.change));
                let is_full = excess.simd_gt(-FULL * OVERSHOOT);
                if is_full.any_true() {
                    let one = is_full.select(splat(simd, 1.0), splat(simd, 0.0));
                    let side = C32::new(one.copysign(gradient.re), one.copysign(gradient.im));
                    one_way = Some(OneWay(side.into()));
                }
            }
            let (high, low) = (subtree.high, subtree.low);
            if limb.is_held {
                left = left.max(high.max(low) * VOLTAGE_SCALE);
                (subtree.high, subtree.low) = (slack, slack);
            } else {
                let gradient = C32::splat(simd, limb.path) * splat(simd, 2.0).copysign(low - high);
                if limb.depth > 0
                    && let Some(retreat) = subtree.give(gradient, high.max(low))
                {
                    self.retreats.push((index, retreat));
                }
                let rise = subtree.change.dot(C32::splat(simd, limb.impedance * 2.0));
                (subtree.high, subtree.low) = (high + rise, low - rise);
            }
            if let Some(one_way) = one_way {
                one_way.narrow(&mut subtree);
                self.one_ways.push((index, one_way));
            }
            waiting[limb.depth].join(subtree);
        }
        for current in model
            .ties
            .iter()
            .filter_map(|&place| limits.currents.get(place))
        {
            left = left.max(current.price.excess.load(simd) - tolerance);
        }
        Mended {
            left: left.max(subtree.high.max(subtree.low) * VOLTAGE_SCALE),
            change: -subtree.change,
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
        for (index, limb) in model.limbs.iter().enumerate().rev() {
            let mut retreat = self.inherited[limb.depth];
            if let Some((_, one_way)) = self.one_ways.pop_if(|(owner, _)| *owner == index) {
                retreat = one_way.pass(simd, &retreat);
            }
            while let Some((_, own)) = self.retreats.pop_if(|(owner, _)| *owner == index) {
                retreat = retreat.after(simd, &own);
            }
            self.inherited[limb.depth + 1] = retreat;
            let (mended, kept) = (
                retreat.apply(from[limb.section].load(simd)),
                &mut to[limb.section],
            );
            kept.store(choose(chosen, mended, kept.load(simd)));
            for (single, range) in devices.singles_of(limb.section) {
                let slot = single.slot as usize;
                let mut mended = from[slot].load(simd);
                if !single.is_slanted {
                    mended = single.within_disc(range, retreat.apply(mended), 1.0);
                }
                let kept = to[slot].load(simd);
                to[slot].store(choose(chosen, mended, kept));
            }
        }
    }
}
