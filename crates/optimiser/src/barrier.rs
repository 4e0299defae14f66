//! The primal-dual interior-point step that areas, periods and the whole fleet share.
//!
//! Each limit has a slack and a multiplier, whose product is driven to a target.

use crate::lanes::*;

/// How much of the way to a boundary a problem's step may go when it is solved on its own.
const BOUNDARY_SHARE: f64 = 0.995;

/// What a Newton step aims each product of slack and multiplier at.
#[derive(Clone, Copy, Default)]
pub struct Aim {
    pub target: f64,
    /// The share of the previous direction's second-order error to cancel.
    pub correction: f64,
}

/// The shares of a direction to take.
#[derive(Clone, Copy, Default)]
pub struct Step {
    pub primal: f64,
    pub dual: f64,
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
    /// Lets its step go only this share of the way to a boundary.
    pub fn within(self, boundary_share: f64) -> Self {
        Self {
            boundary_share,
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
        self.limits += LANES;
    }

    /// Shortens the primal step, given what share of an allowed change a full one would make.
    #[inline(always)]
    pub fn restrict(&mut self, share: F64<S>) {
        self.uses[0] = self.uses[0].max(share.abs());
    }

    #[inline(always)]
    pub fn reach(self) -> Reach {
        let [a, b, c, d] = self.sums;
        Reach {
            boundary_share: BOUNDARY_SHARE,
            primal_use: self.uses[0].reduce_max(),
            dual_use: self.uses[1].reduce_max(),
            limits: self.limits,
            sums: [
                a.reduce_sum(),
                b.reduce_sum(),
                c.reduce_sum(),
                d.reduce_sum(),
            ],
        }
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
    pub fn plus(self, other: Self) -> Self {
        Self {
            limits: self.limits + other.limits,
            now: self.now + other.now,
            after: self.after + other.after,
        }
    }

    /// Mehrotra's rule: the further the predictor got, the lower the corrector aims.
    pub fn target(&self, wanted_gap: f64) -> f64 {
        let centring = (self.after / self.now).clamp(0.2, 1.0).powi(2);
        (centring * self.now).max(0.3 * wanted_gap) / self.limits as f64
    }
}

/// A problem that can be solved on its own.
pub trait Newton {
    /// Linearises and factors at the present point.
    fn factor(&mut self);
    fn direction(&mut self, aim: Aim) -> Reach;
    fn advance(&mut self, step: Step);

    /// Takes one predictor-corrector step, and aims no lower than `wanted_gap` needs.
    fn improve(&mut self, wanted_gap: f64) -> Reach {
        self.factor();
        let predictor = self.direction(Aim::default());
        let reach = self.direction(predictor.corrector(predictor.gap().target(wanted_gap)));
        self.advance(reach.step());
        reach
    }

    /// Takes one step towards the point where every product is `target`.
    fn centre(&mut self, target: f64) -> Step {
        self.factor();
        let correction = 0.0;
        let step = self.direction(Aim { target, correction }).step();
        self.advance(step);
        step
    }
}
