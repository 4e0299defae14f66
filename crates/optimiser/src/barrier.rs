//! The primal-dual interior-point step that areas, periods and the whole fleet share.
//!
//! Each limit has a slack and a multiplier, whose product is driven to a target.

use crate::lanes::*;

/// How much of the way to a boundary a problem's step may go when it is solved on its own.
pub const BOUNDARY_SHARE: f64 = 0.995;

/// What a Newton step aims each product of slack and multiplier at.
#[derive(Clone, Copy, Default)]
pub struct Aim<T = f64> {
    pub target: T,
    /// The share of the previous direction's second-order error to cancel.
    pub correction: T,
}

impl Aim {
    /// At the point where every product is `target`.
    pub fn centre(target: f64) -> Self {
        let correction = 0.0;
        Self { target, correction }
    }
}

/// The shares of a direction to take.
#[derive(Clone, Copy, Default)]
pub struct Step<T = f64> {
    pub primal: T,
    pub dual: T,
}

impl Step {
    pub fn shorter(self) -> f64 {
        self.primal.min(self.dual)
    }
}

/// How far a direction can be followed, and what it does to the products on the way.
#[derive(Clone, Copy)]
pub struct Reach {
    boundary_share: f64,
    /// The largest share of any slack, and of any multiplier, that a full step would use up.
    primal_use: f64,
    dual_use: f64,
    limits: usize,
    /// Sums of `s·z`, `Δs·z`, `s·Δz` and `Δs·Δz`.
    sums: [f64; 4],
}

impl Reach {
    /// Of an area that takes no part in a step.
    pub const IDLE: Self = Self {
        boundary_share: BOUNDARY_SHARE,
        primal_use: 0.0,
        dual_use: 0.0,
        limits: 0,
        sums: [0.0; 4],
    };

    /// Lets its step go only this share of the way to a boundary.
    pub fn within(self, boundary_share: f64) -> Self {
        Self {
            boundary_share,
            ..self
        }
    }

    /// Over the limits of both.
    pub fn and(self, other: Self) -> Self {
        Self {
            primal_use: self.primal_use.max(other.primal_use),
            dual_use: self.dual_use.max(other.dual_use),
            limits: self.limits + other.limits,
            sums: std::array::from_fn(|index| self.sums[index] + other.sums[index]),
            ..self
        }
    }

    /// Lets its step be no longer than another's, divided by this share.
    pub fn held_by(self, other: &Self, share: f64) -> Self {
        Self {
            primal_use: self.primal_use.max(share * other.primal_use),
            dual_use: self.dual_use.max(share * other.dual_use),
            ..self
        }
    }

    pub fn step(&self) -> Step {
        Step {
            primal: (self.boundary_share / self.primal_use).min(1.0),
            dual: (self.boundary_share / self.dual_use).min(1.0),
        }
    }

    pub fn gap(&self) -> Gap {
        let Step { primal, dual } = self.step();
        let [now, by_primal, by_dual, by_both] = self.sums;
        Gap {
            limits: self.limits,
            now,
            after: now + primal * by_primal + dual * by_dual + primal * dual * by_both,
        }
    }

    /// Aims a corrector. The second-order term is only as real as the predictor's step was long.
    pub fn corrector(&self, target: f64) -> Aim {
        let step = self.step();
        Aim {
            target,
            correction: (step.primal * step.dual).sqrt(),
        }
    }
}

/// Adds up a [`Reach`].
pub struct Tally<S: Simd> {
    pub simd: S,
    uses: [F64<S>; 2],
    sums: [F64<S>; 4],
    /// In each lane.
    limits: usize,
}

impl<S: Simd> Tally<S> {
    #[inline(always)]
    pub fn new(simd: S) -> Self {
        Self {
            simd,
            uses: [zero(simd); 2],
            sums: [zero(simd); 4],
            limits: 0,
        }
    }

    #[inline(always)]
    pub fn include(&mut self, [slack, dual]: [F64<S>; 2], [d_slack, d_dual]: [F64<S>; 2]) {
        let product = slack * dual;
        let reciprocal = product.recip();
        self.uses[0] = self.uses[0].max(-d_slack * (reciprocal * dual));
        self.uses[1] = self.uses[1].max(-d_dual * (reciprocal * slack));
        self.sums[0] += product;
        self.sums[1] = d_slack.mul_add(dual, self.sums[1]);
        self.sums[2] = slack.mul_add(d_dual, self.sums[2]);
        self.sums[3] = d_slack.mul_add(d_dual, self.sums[3]);
        self.limits += 1;
    }

    /// Where some products aim at a multiple of the target, they count as so many more in each lane.
    pub fn count_more(&mut self, limits: usize) {
        self.limits += limits;
    }

    /// Shortens the primal step, given what share of an allowed change a full one would make.
    #[inline(always)]
    pub fn restrict(&mut self, share: F64<S>) {
        self.uses[0] = self.uses[0].max(share.abs());
    }

    #[inline(always)]
    pub fn reach(self) -> Reach {
        let [first, others @ ..] = self.reach_of_each_lane();
        others.into_iter().fold(first, Reach::and)
    }

    #[inline(always)]
    pub fn reach_of_each_lane(self) -> [Reach; LANES] {
        let ([primal_use, dual_use], [a, b, c, d]) = (self.uses, self.sums);
        let [primal_use, dual_use] = [primal_use.to_array(), dual_use.to_array()];
        let sums = [a.to_array(), b.to_array(), c.to_array(), d.to_array()];
        std::array::from_fn(|lane| Reach {
            boundary_share: BOUNDARY_SHARE,
            primal_use: primal_use[lane],
            dual_use: dual_use[lane],
            limits: self.limits,
            sums: sums.map(|sums| sums[lane]),
        })
    }
}

/// The sum of all products, which bounds how far a feasible iterate is from the optimum.
#[derive(Clone, Copy, Default)]
pub struct Gap {
    pub limits: usize,
    pub now: f64,
    pub after: f64,
}

impl Gap {
    pub fn of_all<'r>(reaches: impl IntoIterator<Item = &'r Reach>) -> Self {
        let gaps = reaches.into_iter().map(Reach::gap);
        gaps.fold(Self::default(), Self::plus)
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            limits: self.limits + other.limits,
            now: self.now + other.now,
            after: self.after + other.after,
        }
    }

    /// The same proportions from another gap.
    pub fn starting_at(self, now: f64) -> Self {
        let after = now * self.after / self.now;
        Self { now, after, ..self }
    }

    /// Of the products after the step.
    pub fn mean(&self) -> f64 {
        self.after / self.limits.max(1) as f64
    }

    /// Mehrotra's rule: the further the predictor got, the lower the corrector aims.
    pub fn target(&self, wanted_gap: f64) -> f64 {
        self.target_within(1.0, wanted_gap)
    }

    /// The same, but never above the share of the gap that a step of the whole day aims at.
    /// Among thousands of limits the predictor is always short, and the corrector seldom is.
    pub fn bold_target(&self, wanted_gap: f64) -> f64 {
        self.target_within(0.25, wanted_gap)
    }

    fn target_within(&self, most_share: f64, wanted_gap: f64) -> f64 {
        let centring = (self.after / self.now).max(0.2).powi(2).min(most_share);
        (centring * self.now).max(0.3 * wanted_gap) / self.limits as f64
    }
}
