//! The primal-dual interior-point step that areas, periods and the whole fleet share.
//!
//! A limit `g ≤ 0` has a slack and a multiplier, whose product is driven to a target. Linearised,
//! the multiplier after a step is `force + weight · Δg`, so callers only assemble weights and forces.

/// How much of the way to a boundary one step may go.
const BOUNDARY_SHARE: f64 = 0.995;
/// A soft limit gives by at least this, in MW for each unit of its multiplier, or its weight would
/// swamp the losses' curvature in rounding. That curvature grows with prices, so the floor shrinks
/// with multipliers above an ordinary price.
const LEAST_COMPLIANCE: f64 = 1e-4;
const ORDINARY_PRICE: f64 = 50.0;

/// What a Newton step aims each product of slack and multiplier at.
#[derive(Clone, Copy, Default)]
pub struct Aim {
    pub target: f64,
    /// The share of the previous direction's second-order error to cancel.
    pub correction: f64,
}

/// A limit that every iterate satisfies.
#[derive(Clone, Copy)]
pub struct Hard {
    pub slack: f64,
    pub dual: f64,
    d_slack: f64,
    d_dual: f64,
}

impl Hard {
    pub fn centred(slack: f64, barrier: f64) -> Self {
        Self {
            slack,
            dual: barrier / slack,
            d_slack: 0.0,
            d_dual: 0.0,
        }
    }

    pub fn weight(&self) -> f64 {
        self.dual / self.slack
    }

    pub fn force(&self, aim: Aim) -> f64 {
        self.product(aim) / self.slack
    }

    /// Takes the change in `g` along the new direction.
    #[inline(always)]
    pub fn respond(&mut self, change: f64, aim: Aim, reach: &mut Reach) {
        let d_dual = (self.product(aim) + self.dual * change) / self.slack - self.dual;
        self.point_along(-change, d_dual, reach);
    }

    #[inline(always)]
    pub fn point_along(&mut self, d_slack: f64, d_dual: f64, reach: &mut Reach) {
        (self.d_slack, self.d_dual) = (d_slack, d_dual);
        reach.include(self);
    }

    pub fn advance(&mut self, step: Step) {
        self.slack += step.primal * self.d_slack;
        self.dual += step.dual * self.d_dual;
    }

    fn product(&self, aim: Aim) -> f64 {
        aim.target - aim.correction * self.d_slack * self.d_dual
    }
}

/// A limit that may be passed, at a penalty for each unit. The two multipliers sum to the penalty.
#[derive(Clone, Copy)]
pub struct Soft {
    under: Hard,
    over: Hard,
    /// The limit's `g` at the present point.
    pub value: f64,
}

impl Soft {
    /// Starts at least `room` from the limit, wherever `value` is.
    pub fn new(value: f64, room: f64, penalty: f64, barrier: f64) -> Self {
        let slack = (-value).max(room).max(2.0 * barrier / penalty);
        Self::with_dual(value, barrier / slack, penalty, barrier)
    }

    /// The cost `price · |g|`, which is `2 · price · max(g, 0) − price · g`.
    pub fn absolute(value: f64, price: f64, barrier: f64) -> Self {
        let scaled = price * value / barrier;
        let dual = price * (1.0 + scaled / (1.0 + scaled.hypot(1.0)));
        Self::with_dual(value, dual, 2.0 * price, barrier)
    }

    pub fn with_dual(value: f64, dual: f64, penalty: f64, barrier: f64) -> Self {
        Self {
            under: Hard::centred(barrier / dual, barrier),
            over: Hard::centred(barrier / (penalty - dual), barrier),
            value,
        }
    }

    pub fn dual(&self) -> f64 {
        self.under.dual
    }

    /// The multiplier of an [`absolute`](Self::absolute) cost, between minus and plus its price.
    pub fn signed_dual(&self) -> f64 {
        0.5 * (self.under.dual - self.over.dual)
    }

    /// What `value` will be once the iterates have converged.
    pub fn excess(&self) -> f64 {
        self.over.slack - self.under.slack
    }

    pub fn residual(&self) -> f64 {
        self.value - self.excess()
    }

    /// How much further the limit is passed than its penalty is paid for.
    pub fn unpaid(&self) -> f64 {
        self.value - self.excess().max(0.0)
    }

    /// The inverse of the weight.
    pub fn compliance(&self) -> f64 {
        let [under, over] = self.reciprocals();
        self.under.slack * under
            + self.over.slack * over
            + LEAST_COMPLIANCE * (ORDINARY_PRICE * under).min(1.0)
    }

    /// The step changes the multiplier by `(strain + Δg) / compliance`.
    pub fn strain(&self, aim: Aim) -> f64 {
        let [under, over] = self.reciprocals();
        self.value + self.under.product(aim) * under - self.over.product(aim) * over
    }

    /// The change in the multiplier if `g` stayed as it is.
    pub fn shift(&self, aim: Aim) -> f64 {
        self.strain(aim) / self.compliance()
    }

    /// Takes the change in `g` along the new direction.
    #[inline(always)]
    pub fn respond(&mut self, change: f64, aim: Aim, reach: &mut Reach) {
        self.respond_to_dual((self.strain(aim) + change) / self.compliance(), aim, reach);
    }

    #[inline(always)]
    pub fn respond_to_dual(&mut self, d_dual: f64, aim: Aim, reach: &mut Reach) {
        let [under, over] = self.reciprocals();
        let mut follow = |side: &mut Hard, d_dual: f64, reciprocal: f64| {
            let d_slack = (side.product(aim) - side.slack * d_dual) * reciprocal - side.slack;
            side.point_along(d_slack, d_dual, reach);
        };
        follow(&mut self.under, d_dual, under);
        follow(&mut self.over, -d_dual, over);
    }

    pub fn advance(&mut self, step: Step) {
        self.under.advance(step);
        self.over.advance(step);
    }

    /// Of the two multipliers, with one division.
    fn reciprocals(&self) -> [f64; 2] {
        let both = 1.0 / (self.under.dual * self.over.dual);
        [both * self.over.dual, both * self.under.dual]
    }
}

/// The shares of a direction to take.
#[derive(Clone, Copy, Default)]
pub struct Step {
    pub primal: f64,
    pub dual: f64,
}

/// How far a direction can be followed, and what it does to the products on the way.
#[derive(Clone, Copy, Default)]
pub struct Reach {
    /// The largest share of any slack, and of any multiplier, that a full step would use up.
    pub primal_use: f64,
    pub dual_use: f64,
    pub limits: usize,
    /// Sums of `s·z`, `Δs·z`, `s·Δz` and `Δs·Δz`.
    pub sums: [f64; 4],
}

impl Reach {
    #[inline(always)]
    fn include(&mut self, limit: &Hard) {
        // Comparing first keeps the divisions out of the common case.
        if -limit.d_slack > self.primal_use * limit.slack {
            self.primal_use = -limit.d_slack / limit.slack;
        }
        if -limit.d_dual > self.dual_use * limit.dual {
            self.dual_use = -limit.d_dual / limit.dual;
        }
        self.limits += 1;
        self.sums[0] += limit.slack * limit.dual;
        self.sums[1] += limit.d_slack * limit.dual;
        self.sums[2] += limit.slack * limit.d_dual;
        self.sums[3] += limit.d_slack * limit.d_dual;
    }

    /// Shortens the primal step so that `change` stays within `most`.
    pub fn restrict(&mut self, change: f64, most: f64) {
        self.primal_use = self.primal_use.max(change.abs() / most);
    }

    pub fn step(&self) -> Step {
        Step {
            primal: (BOUNDARY_SHARE / self.primal_use).min(1.0),
            dual: (BOUNDARY_SHARE / self.dual_use).min(1.0),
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
