//! One limit's multiplier, and its linearisation.
//!
//! A limit is `g ≤ 0`. Its multiplier `y` is weighted so that 1 is about what curtailing a device
//! costs. Iterates may break the limit: `y` is first moved to a nearby pair with `y * slack = μ`,
//! and the step is linearised there. The barrier is cut off [`REACH`] inside the limit, so a limit
//! further away can be ignored.

use grid::lanes::{F32, F32s, Simd, prelude::*};

use super::{VOLTAGE_SCALE, VOLTAGE_SLACK};
use crate::algebra::splat;

/// How far inside a limit its barrier ends.
pub const REACH: f32 = 0.1;
/// How far a limit's excess moves its multiplier before the step. Values near 1 cycle.
const PENALTY: f32 = 0.1;
/// The least that a limit gives way in a step, for each unit of a small multiplier's change.
/// Stiffer limits overshoot whenever a device is about to leave its bound.
const GIVE: f32 = 0.035;
/// A step leaves at least this share of a multiplier.
const LEAST_KEPT: f32 = 0.1;
/// A step at most doubles a multiplier and adds this.
const MOST_ADDED: f32 = 0.25;

/// How each lane treats the limits.
#[derive(Clone, Copy, Default)]
pub struct Margins {
    /// How far inside each kind of limit to aim, in units of `g`.
    pub voltage: F32s,
    pub current: F32s,
    /// How much higher the squared interface voltage may be.
    pub lift: F32s,
    /// How much lower to take the limits on squared voltages.
    pub sink: F32s,
    /// How far the aim gives way for each unit of a multiplier.
    pub softness: F32s,
    /// The barrier's μ.
    pub barrier: F32s,
}

impl Margins {
    /// The least slack of limits that are at most `excess` past their aims.
    #[inline(always)]
    pub fn slack_within<S: Simd>(&self, excess: F32<S>) -> F32<S> {
        let voltage = (self.voltage.load(excess.simd) - excess) / (VOLTAGE_SCALE * VOLTAGE_SLACK);
        voltage.min((self.current.load(excess.simd) - excess) * 2.0)
    }
}

/// What the limits say of an iterate.
#[derive(Clone, Copy, Default)]
pub struct Verdict {
    /// The most that any limit goes past its aim.
    pub excess: F32s,
    /// The least slack of any limit, as [`Witness::slack`](crate::Witness::slack) defines it.
    pub slack: F32s,
    /// What the goal loses by limits that are priced but not met exactly.
    pub gap: F32s,
    pub largest_multiplier: F32s,
}

/// A multiplier and its linearisation: the step takes it to `target + stiffness * dg`.
#[derive(Clone, Copy, Default)]
pub struct Price {
    pub multiplier: F32s,
    pub target: F32s,
    pub stiffness: F32s,
    /// How far the limit was past its aim at the last evaluation.
    pub excess: F32s,
    /// The limit's slack at the last evaluation.
    pub slack: F32s,
}

impl Price {
    /// Adds a limit, which is `excess` past its aim, to the verdict. Returns the target and stiffness.
    #[inline(always)]
    pub fn linearise<S: Simd>(
        &mut self,
        aim: &Margins,
        verdict: &mut Verdict,
        excess: F32<S>,
        slack: F32<S>,
        weight: f32,
    ) -> (F32<S>, F32<S>) {
        let simd = excess.simd;
        let (barrier, softness) = (aim.barrier.load(simd), aim.softness.load(simd));
        let multiplier = self.multiplier.load(simd);
        let softened = excess - softness * multiplier;
        verdict
            .excess
            .store(verdict.excess.load(simd).max(softened));
        verdict.slack.store(verdict.slack.load(simd).min(slack));
        verdict
            .gap
            .accumulate(multiplier.mul_sub(softened.abs(), barrier).max(0.0) * weight);
        verdict
            .largest_multiplier
            .store(verdict.largest_multiplier.load(simd).max(multiplier));

        let cut_off = barrier * (1.0 / REACH);
        let trial = softened.mul_add(PENALTY, multiplier + cut_off);
        let centred = (trial + trial.mul_add(trial, barrier * (4.0 * PENALTY)).sqrt()) * 0.5;
        let inverse = centred.recip();
        let centred_slack = barrier * inverse;
        let give = centred
            .mul_add(3.0, 1.0)
            .recip()
            .mul_add(GIVE, centred_slack.mul_add(inverse, softness));
        let near = centred.simd_gt(cut_off);
        let zero = splat(simd, 0.0);
        let (centred, stiffness) = (
            (centred - cut_off).max(0.0),
            near.select(give.recip(), zero),
        );
        let target = stiffness.mul_add(excess - softness * centred + centred_slack, centred);
        self.target.store(target);
        self.stiffness.store(stiffness);
        self.excess.store(softened);
        self.slack.store(slack);
        (target, stiffness)
    }

    /// Moves the multiplier by a share of its step, given the change in `g`.
    #[inline(always)]
    pub fn step<S: Simd>(&mut self, change: F32<S>, share: F32<S>) {
        let simd = change.simd;
        let multiplier = self.multiplier.load(simd);
        let (target, stiffness) = (self.target.load(simd), self.stiffness.load(simd));
        let least = stiffness
            .simd_gt(0.0)
            .select(multiplier * LEAST_KEPT, splat(simd, 0.0));
        let wanted = stiffness
            .mul_add(change, target)
            .max(least)
            .min(multiplier.mul_add(2.0, MOST_ADDED));
        self.multiplier
            .store((wanted - multiplier).mul_add(share, multiplier));
    }
}
