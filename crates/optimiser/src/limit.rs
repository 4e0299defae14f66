//! Limits `g ≤ 0`, in lanes, with their slacks and multipliers.
//!
//! Linearised, the multiplier after a step is `force + weight · Δg`, so callers only assemble
//! weights and forces.

use crate::barrier::{Aim, Step, Tally};
use crate::lanes::*;

/// A soft limit gives by at least this, in MW for each unit of its multiplier, or its weight would
/// swamp the losses' curvature in rounding. That curvature grows with prices, so the floor shrinks
/// with multipliers above an ordinary price.
const LEAST_COMPLIANCE: f64 = 1e-4;
const ORDINARY_PRICE: f64 = 50.0;

/// Limits that every iterate satisfies.
#[derive(Clone, Copy)]
pub struct Hard {
    pub slack: F64s,
    pub dual: F64s,
    d_slack: F64s,
    d_dual: F64s,
}

impl Hard {
    pub fn centred(slack: F64s, barrier: impl PerLane) -> Self {
        Self {
            slack,
            dual: by_lane(|lane| barrier.lane(lane) / slack.0[lane]),
            d_slack: F64s::ZERO,
            d_dual: F64s::ZERO,
        }
    }

    /// Multiplies the multiplier, and its product with the slack, by `scale`, and adds to the first.
    pub fn repriced(&self, scale: f64, more: impl PerLane) -> Self {
        let product = by_lane(|lane| scale * self.dual.0[lane] * self.slack.0[lane]);
        let dual = |lane: usize| scale * self.dual.0[lane] + more.lane(lane);
        Self::centred(by_lane(|lane| product.0[lane] / dual(lane)), product)
    }

    #[inline(always)]
    pub fn weight<S: Simd>(&self, simd: S) -> F64<S> {
        self.dual.load(simd) / self.slack.load(simd)
    }

    #[inline(always)]
    pub fn force<S: Simd>(&self, simd: S, aim: Aim<impl PerLane>) -> F64<S> {
        self.product(simd, aim) / self.slack.load(simd)
    }

    /// The force once `g` has changed by this much.
    #[inline(always)]
    pub fn force_after<S: Simd>(&self, change: F64<S>, aim: Aim<impl PerLane>) -> F64<S> {
        let simd = change.simd;
        self.dual
            .load(simd)
            .mul_add(change, self.product(simd, aim))
            / self.slack.load(simd)
    }

    /// The step changes the multiplier by `(strain + Δg) · weight`.
    #[inline(always)]
    pub fn strain<S: Simd>(&self, simd: S, aim: Aim<impl PerLane>) -> F64<S> {
        self.product(simd, aim) / self.dual.load(simd) - self.slack.load(simd)
    }

    /// Takes the change in `g` along the new direction.
    #[inline(always)]
    pub fn respond<S: Simd>(
        &mut self,
        change: F64<S>,
        aim: Aim<impl PerLane>,
        tally: &mut Tally<S>,
    ) {
        let d_dual = self.force_after(change, aim) - self.dual.load(tally.simd);
        self.point_along(-change, d_dual, tally);
    }

    #[inline(always)]
    pub fn point_along<S: Simd>(&mut self, d_slack: F64<S>, d_dual: F64<S>, tally: &mut Tally<S>) {
        self.d_slack.store(d_slack);
        self.d_dual.store(d_dual);
        let now = [self.slack.load(tally.simd), self.dual.load(tally.simd)];
        tally.include(now, [d_slack, d_dual]);
    }

    #[inline(always)]
    pub fn advance<S: Simd>(&mut self, simd: S, step: Step<impl PerLane>) {
        self.slack
            .accumulate(self.d_slack.load(simd) * step.primal.widen(simd));
        self.dual
            .accumulate(self.d_dual.load(simd) * step.dual.widen(simd));
    }

    /// The sum of the logarithms of the slacks.
    pub fn log_room(&self) -> f64 {
        self.slack.0.iter().product::<f64>().ln()
    }

    /// Raises each multiplier whose product is less than this.
    #[inline(always)]
    pub fn loosen<S: Simd>(&mut self, simd: S, least: f64) {
        self.dual.store(
            self.dual
                .load(simd)
                .max(self.slack.load(simd).recip() * least),
        );
    }

    /// The multiplier after a full step.
    #[inline(always)]
    pub fn next_dual<S: Simd>(&self, simd: S) -> F64<S> {
        self.dual.load(simd) + self.d_dual.load(simd)
    }

    /// Follows a change in the multiplier, whose reciprocal is given.
    #[inline(always)]
    fn follow<S: Simd>(
        &mut self,
        d_dual: F64<S>,
        per_dual: F64<S>,
        aim: Aim<impl PerLane>,
        tally: &mut Tally<S>,
    ) {
        let slack = self.slack.load(tally.simd);
        let d_slack = (self.product(tally.simd, aim) - slack * d_dual) * per_dual - slack;
        self.point_along(d_slack, d_dual, tally);
    }

    #[inline(always)]
    fn product<S: Simd>(&self, simd: S, aim: Aim<impl PerLane>) -> F64<S> {
        let second_order = self.d_slack.load(simd) * self.d_dual.load(simd);
        second_order.mul_add(-aim.correction.widen(simd), aim.target.widen(simd))
    }
}

/// Limits that may be passed, at a penalty for each unit. The two multipliers sum to the penalty.
#[derive(Clone, Copy)]
pub struct Soft {
    under: Hard,
    over: Hard,
    /// The limit's `g` at the present point.
    pub value: F64s,
}

/// The slack and the multiplier on each side of a [`Soft`] limit, which is all that lasts from step to step.
pub type Stance = [[F64s; 2]; 2];

impl Soft {
    pub fn stance(&self) -> Stance {
        [&self.under, &self.over].map(|it| [it.slack, it.dual])
    }

    pub fn sides(&self) -> [&Hard; 2] {
        [&self.under, &self.over]
    }

    pub fn sides_mut(&mut self) -> [&mut Hard; 2] {
        [&mut self.under, &mut self.over]
    }

    /// It is yet to be measured.
    pub fn at(stance: &Stance) -> Self {
        let (d_slack, d_dual, value) = (F64s::ZERO, F64s::ZERO, F64s::splat(-1.0));
        let [under, over] = stance.map(|[slack, dual]| Hard {
            slack,
            dual,
            d_slack,
            d_dual,
        });
        Self { under, over, value }
    }

    /// Starts at least `room` from the limit, wherever `value` is.
    pub fn new(value: F64s, room: f64, penalty: f64, barrier: f64) -> Self {
        let slack = |lane: usize| (-value.0[lane]).max(room).max(2.0 * barrier / penalty);
        Self::with_dual(
            value,
            by_lane(|lane| barrier / slack(lane)),
            penalty,
            barrier,
        )
    }

    /// The cost `price · |g|`, which is `2 · price · max(g, 0) − price · g`.
    pub fn absolute(value: F64s, price: F64s, barrier: F64s) -> Self {
        let dual = by_lane(|lane| {
            let scaled = price.0[lane] * value.0[lane] / barrier.0[lane];
            price.0[lane] * (1.0 + scaled / (1.0 + scaled.hypot(1.0)))
        });
        Self::with_dual(value, dual, by_lane(|lane| 2.0 * price.0[lane]), barrier)
    }

    pub fn with_dual(
        value: F64s,
        dual: F64s,
        penalty: impl PerLane,
        barrier: impl PerLane,
    ) -> Self {
        let side = |dual: F64s| {
            let slack = by_lane(|lane| barrier.lane(lane) / dual.0[lane]);
            Hard::centred(slack, barrier)
        };
        Self {
            under: side(dual),
            over: side(by_lane(|lane| penalty.lane(lane) - dual.0[lane])),
            value,
        }
    }

    /// Multiplies the multipliers by `scale`, and the penalty by `rise`. This share of the difference goes to
    /// the limit's own multiplier: none, or half for an [`absolute`](Self::absolute) cost.
    pub fn repriced(&self, scale: f64, rise: f64, share: f64) -> Self {
        let more =
            |lane: usize| (rise - scale) * (self.under.dual.0[lane] + self.over.dual.0[lane]);
        Self {
            under: self
                .under
                .repriced(scale, by_lane(|lane| share * more(lane))),
            over: self
                .over
                .repriced(scale, by_lane(|lane| (1.0 - share) * more(lane))),
            value: self.value,
        }
    }

    /// Raises each slack whose product is less than this.
    #[inline(always)]
    pub fn loosen<S: Simd>(&mut self, simd: S, least: f64) {
        let reciprocals = self.reciprocals(simd);
        for (side, per_dual) in [&mut self.under, &mut self.over]
            .into_iter()
            .zip(reciprocals)
        {
            side.slack
                .store(side.slack.load(simd).max(per_dual * least));
        }
    }

    /// Takes over one of another's limits, but for its value.
    pub fn copy_lane(&mut self, lane: usize, other: &Self, from: usize) {
        for (own, other) in [
            (&mut self.under, &other.under),
            (&mut self.over, &other.over),
        ] {
            (own.slack.0[lane], own.dual.0[lane]) = (other.slack.0[from], other.dual.0[from]);
        }
    }

    #[inline(always)]
    pub fn lane_dual(&self, lane: usize) -> f64 {
        self.under.dual.0[lane]
    }

    #[inline(always)]
    pub fn dual<S: Simd>(&self, simd: S) -> F64<S> {
        self.under.dual.load(simd)
    }

    /// The same, or 0 where it is under this.
    #[inline(always)]
    pub fn dual_from<S: Simd>(&self, simd: S, least: f64) -> F64<S> {
        F64s(
            self.under
                .dual
                .0
                .map(|it| if it < least { 0.0 } else { it }),
        )
        .load(simd)
    }

    /// The multiplier of an [`absolute`](Self::absolute) cost, between minus and plus its price.
    #[inline(always)]
    pub fn signed_dual<S: Simd>(&self, simd: S) -> F64<S> {
        (self.dual(simd) - self.over.dual.load(simd)) * 0.5
    }

    /// The same after a full step.
    #[inline(always)]
    pub fn next_signed_dual<S: Simd>(&self, simd: S) -> F64<S> {
        (self.under.next_dual(simd) - self.over.next_dual(simd)) * 0.5
    }

    /// What `value` will be once the iterates have converged.
    #[inline(always)]
    pub fn excess<S: Simd>(&self, simd: S) -> F64<S> {
        self.over.slack.load(simd) - self.under.slack.load(simd)
    }

    #[inline(always)]
    pub fn residual<S: Simd>(&self, simd: S) -> F64<S> {
        self.value.load(simd) - self.excess(simd)
    }

    /// How much further the limit is passed than its penalty is paid for.
    #[inline(always)]
    pub fn unpaid<S: Simd>(&self, simd: S) -> F64<S> {
        self.value.load(simd) - self.excess(simd).max(0.0)
    }

    /// The penalty that the slacks pay.
    #[inline(always)]
    pub fn cost<S: Simd>(&self, simd: S) -> F64<S> {
        (self.dual(simd) + self.over.dual.load(simd)) * self.over.slack.load(simd)
    }

    /// The same for an [`absolute`](Self::absolute) cost.
    #[inline(always)]
    pub fn absolute_cost<S: Simd>(&self, simd: S) -> F64<S> {
        let price = (self.dual(simd) + self.over.dual.load(simd)) * 0.5;
        price * (self.over.slack.load(simd) + self.under.slack.load(simd))
    }

    /// The sum of the logarithms of the slacks.
    pub fn log_room(&self) -> f64 {
        self.under.log_room() + self.over.log_room()
    }

    /// The inverse of the weight.
    #[inline(always)]
    pub fn compliance<S: Simd>(&self, simd: S) -> F64<S> {
        let [under, over] = self.reciprocals(simd);
        self.under.slack.load(simd) * under
            + self.over.slack.load(simd) * over
            + (under * ORDINARY_PRICE).min(1.0) * LEAST_COMPLIANCE
    }

    /// The step changes the multiplier by `(strain + Δg) / compliance`.
    #[inline(always)]
    pub fn strain<S: Simd>(&self, simd: S, aim: Aim<impl PerLane>) -> F64<S> {
        let [under, over] = self.reciprocals(simd);
        self.value.load(simd) + self.under.product(simd, aim) * under
            - self.over.product(simd, aim) * over
    }

    /// The change in the multiplier if `g` stayed as it is. With no aim, there is none.
    #[inline(always)]
    pub fn shift<S: Simd>(&self, simd: S, aim: Option<Aim<impl PerLane>>) -> F64<S> {
        match aim {
            Some(aim) => self.strain(simd, aim) / self.compliance(simd),
            None => zero(simd),
        }
    }

    /// Takes the change in `g` along the new direction.
    #[inline(always)]
    pub fn respond<S: Simd>(
        &mut self,
        change: F64<S>,
        aim: Aim<impl PerLane>,
        tally: &mut Tally<S>,
    ) {
        let d_dual = (self.strain(tally.simd, aim) + change) / self.compliance(tally.simd);
        self.respond_to_dual(d_dual, aim, tally);
    }

    #[inline(always)]
    pub fn respond_to_dual<S: Simd>(
        &mut self,
        d_dual: F64<S>,
        aim: Aim<impl PerLane>,
        tally: &mut Tally<S>,
    ) {
        let [under, over] = self.reciprocals(tally.simd);
        self.under.follow(d_dual, under, aim, tally);
        self.over.follow(-d_dual, over, aim, tally);
    }

    #[inline(always)]
    pub fn advance<S: Simd>(&mut self, simd: S, step: Step<impl PerLane>) {
        self.under.advance(simd, step);
        self.over.advance(simd, step);
    }

    /// Of the two multipliers, with one division.
    #[inline(always)]
    fn reciprocals<S: Simd>(&self, simd: S) -> [F64<S>; 2] {
        let (under, over) = (self.under.dual.load(simd), self.over.dual.load(simd));
        let both = (under * over).recip();
        [both * over, both * under]
    }
}
