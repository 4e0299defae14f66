//! One area's interior-point iterate, over all of its periods.

use super::Point;
use super::columns::{Columns, Triangle};
use super::facets::{Heading, Pair};
use super::response::{Elasticity, Response};
use super::shape::Shape;
use crate::barrier::{Aim, Newton, Reach, Step, Tally};
use crate::lanes::*;
use crate::limit::{Hard, Soft};

#[derive(Clone)]
pub struct AreaIterate<'a> {
    shape: &'a Shape,
    batches: Vec<BatchState>,
    links: Vec<Hard>,
    pub response: Response<'a>,
    pub point: Point,
    aim: Aim,
    /// What the links' own barriers add to their strains.
    link_pull: Vec<f64>,
    /// What the area pays for P and Q in each period.
    pub prices: Vec<C64s>,
    /// How far every facet and link is still moved outwards. A full step brings it to zero.
    pub relaxation: f64,
    /// Extra curvature in P and Q, which shortens steps but doesn't move the optimum.
    pub damping: f64,
}

#[derive(Clone)]
struct BatchState {
    facets: Vec<Pair>,
    /// The cost of P away from the plan, and then of Q, as far as they have one.
    deviations: Vec<Soft>,
    /// `D`, factored.
    curvature: Triangle,
    /// The facets' push for each unit of an aim's target, and of its correction.
    pushes: [Columns; 2],
    pull: Columns,
    direction: Columns,
    predictor: Columns,
}

impl<'a> AreaIterate<'a> {
    /// `deviation_prices` are for P and then Q. `point` must be strictly inside the relaxed set.
    pub fn new(
        shape: &'a Shape,
        point: Point,
        deviation_prices: &[f64],
        relaxation: f64,
        barrier: f64,
    ) -> Self {
        let batches = shape.batches.iter().zip(&point).map(|(batch, x)| {
            let plan = Columns::of_exchange(batch.plan);
            let deviation = |(axis, &price): (usize, &f64)| {
                let away = by_lane(|lane| x.0[axis].0[lane] - plan.0[axis].0[lane]);
                Soft::absolute(away, price, barrier)
            };
            let priced = deviation_prices.iter().take_while(|price| **price > 0.0);
            BatchState {
                facets: dispatch!(simd => batch.facets.start(simd, x, relaxation, barrier)),
                deviations: priced.enumerate().map(deviation).collect(),
                curvature: Triangle::ZERO,
                pushes: Default::default(),
                pull: Columns::default(),
                direction: Columns::default(),
                predictor: Columns::default(),
            }
        });
        let link = |slack: F64s| Hard::centred(F64s(slack.0.map(|s| s + relaxation)), barrier);
        let link_slacks = dispatch!(simd => shape.links.slacks(simd, &point));
        Self {
            shape,
            batches: batches.collect(),
            links: link_slacks.into_iter().map(link).collect(),
            response: Response::new(&shape.links),
            aim: Aim::default(),
            link_pull: Vec::new(),
            prices: vec![C64s::ZERO; point.len()],
            point,
            relaxation,
            damping: 0.0,
        }
    }

    /// Each period's response to its own prices. Call it after factoring.
    pub fn elasticities(&mut self) -> Vec<Elasticity<F64s>> {
        let curvatures = self.batches.iter().map(|state| &state.curvature);
        dispatch!(simd => self.response.elasticities(simd, curvatures))
    }

    /// Sets up a direction: minus the gradient that the Lagrangian would have if the point stayed.
    pub fn take_aim(&mut self, aim: Aim) {
        self.aim = aim;
        let (shape, duals) = (self.shape, self.link_duals());
        dispatch!(simd => {
            for (index, state) in self.batches.iter_mut().enumerate() {
                let pushes = state.pushes[0].0.iter().zip(&state.pushes[1].0);
                for (pull, (target, correction)) in state.pull.0.iter_mut().zip(pushes) {
                    let (target, correction) = (target.load(simd), correction.load(simd));
                    pull.store(target * -aim.target - correction * aim.correction);
                }
                let cost = state.marginal_cost(simd, &self.prices[index], Some(aim));
                state.pull.accumulate(&[-cost.re, -cost.im]);
                if self.relaxation > 0.0 {
                    let facets = &shape.batches[index].facets;
                    facets.tighten(simd, &state.facets, self.relaxation, &mut state.pull);
                }
                shape.links.subtract(simd, index, &duals, &mut state.pull);
            }
            self.link_pull.clear();
            for link in &self.links {
                let strain = (link.force(simd, aim) - link.dual.load(simd)) / link.weight(simd);
                self.link_pull.extend((strain + self.relaxation).to_array());
            }
        });
    }

    /// Sets `drifts` to the direction's change in each exchange if prices stay as they are.
    pub fn drift(&self, drifts: &mut [C64s]) {
        dispatch!(simd => {
            let link_rises = self.link_rises(simd);
            for (index, drift) in drifts.iter_mut().enumerate() {
                let [re, im, ..] = self.batch_direction(simd, index, &link_rises).0;
                *drift = C64s { re, im };
            }
        });
    }

    /// Completes the direction, given how prices will change.
    pub fn respond(&mut self, rises: &[C64s]) -> Reach {
        let (shape, aim, relaxation) = (self.shape, self.aim, self.relaxation);
        dispatch!(simd => {
            for (state, rise) in self.batches.iter_mut().zip(rises) {
                state.pull.accumulate(&[-rise.re.load(simd), -rise.im.load(simd)]);
            }
            let link_rises = self.link_rises(simd);
            let mut changes = vec![relaxation; link_rises.len()];
            let mut tally = Tally::new(simd);
            for (index, batch) in shape.batches.iter().enumerate() {
                let direction = self.batch_direction(simd, index, &link_rises);
                shape.links.add_values(simd, index, &direction, &mut changes);
                let state = &mut self.batches[index];
                state.predictor = std::mem::replace(&mut state.direction, direction);
                let (direction, predictor) = (&state.direction, &state.predictor);
                let heading = Heading { direction, predictor, aim, relaxation };
                state.pushes[1] = batch.facets.respond(&state.facets, &heading, &mut tally);
                for (deviation, change) in state.deviations.iter_mut().zip(&direction.0) {
                    deviation.respond(change.load(simd), aim, &mut tally);
                }
            }
            let groups = changes.as_chunks().0.iter().zip(link_rises.as_chunks().0);
            for (link, (change, rise)) in self.links.iter_mut().zip(groups) {
                link.point_along(-F64s(*change).load(simd), F64s(*rise).load(simd), &mut tally);
            }
            tally.reach()
        })
    }

    /// The Lagrangian here, and the most that its gradient could take off that. By weak duality,
    /// no point of the set costs less at `prices` than their difference.
    pub fn lagrangian(&self) -> (f64, f64) {
        let shape = self.shape;
        let against: Vec<f64> = self.link_duals().iter().map(|dual| -dual).collect();
        dispatch!(simd => {
            let (mut value, mut doubt) = (zero(simd), zero(simd));
            for (link, slack) in self.links.iter().zip(shape.links.slacks(simd, &self.point)) {
                value -= link.dual.load(simd) * slack.load(simd);
            }
            for (index, (batch, state)) in shape.batches.iter().zip(&self.batches).enumerate() {
                let (x, price) = (&self.point[index], &self.prices[index]);
                let cost = state.marginal_cost(simd, price, None);
                let mut gradient = Columns::of_exchange(cost.into());
                value += batch.facets.lagrangian(simd, &state.facets, x, &mut gradient);
                shape.links.subtract(simd, index, &against, &mut gradient);
                let (plan, [p, q, ..]) = (batch.plan.load(simd), x.load(simd));
                value += price.load(simd).dot(plan) + cost.dot(C64::new(p, q) - plan);
                for (slope, extent) in gradient.0.iter().zip(&batch.extent.0) {
                    doubt += slope.load(simd).abs() * extent.load(simd);
                }
            }
            (value.reduce_sum(), doubt.reduce_sum())
        })
    }

    fn link_duals(&self) -> Vec<f64> {
        self.links.iter().flat_map(|link| link.dual.0).collect()
    }

    /// The change in each link's multiplier.
    #[inline(always)]
    fn link_rises<S: Simd>(&self, simd: S) -> Vec<f64> {
        let mut rises = self.link_pull.clone();
        for (index, state) in self.batches.iter().enumerate() {
            let mut free = Columns::default();
            free.store(state.curvature.solve(simd, state.pull.load(simd)));
            self.shape.links.add_values(simd, index, &free, &mut rises);
        }
        self.response.solve(&mut rises);
        rises
    }

    #[inline(always)]
    fn batch_direction<S: Simd>(&self, simd: S, batch: usize, link_rises: &[f64]) -> Columns {
        let state = &self.batches[batch];
        let mut x = state.pull;
        self.shape.links.subtract(simd, batch, link_rises, &mut x);
        x.store(state.curvature.solve(simd, x.load(simd)));
        x
    }
}

impl BatchState {
    /// The prices, and what leaving the plan adds to them.
    #[inline(always)]
    fn marginal_cost<S: Simd>(&self, simd: S, price: &C64s, aim: Option<Aim>) -> C64<S> {
        let mut parts = [price.re.load(simd), price.im.load(simd)];
        for (part, deviation) in parts.iter_mut().zip(&self.deviations) {
            *part += deviation.signed_dual(simd) + deviation.shift(simd, aim);
        }
        C64::new(parts[0], parts[1])
    }
}

impl Newton for AreaIterate<'_> {
    fn factor(&mut self) {
        dispatch!(simd => {
            let batches = self.shape.batches.iter().zip(&mut self.batches);
            for ((batch, state), x) in batches.zip(&self.point) {
                let curvature = &mut state.curvature;
                *curvature = Triangle::ZERO;
                *curvature.at(0, 0) = F64s::splat(self.damping);
                *curvature.at(1, 1) = F64s::splat(self.damping);
                state.pushes[0] = batch.facets.curvature(simd, &state.facets, curvature);
                let plans = [&batch.plan.re, &batch.plan.im];
                for (axis, deviation) in state.deviations.iter_mut().enumerate() {
                    deviation.value.store(x.0[axis].load(simd) - plans[axis].load(simd));
                    curvature.at(axis, axis).accumulate(deviation.compliance(simd).recip());
                }
                curvature.factor(simd);
            }
            let curvatures = self.batches.iter().map(|state| &state.curvature);
            self.response.factor(simd, &self.links, curvatures);
        });
    }

    fn direction(&mut self, aim: Aim) -> Reach {
        self.take_aim(aim);
        self.respond(&[])
    }

    fn advance(&mut self, step: Step) {
        dispatch!(simd => {
            let batches = self.shape.batches.iter().zip(&mut self.batches);
            for ((batch, state), x) in batches.zip(&mut self.point) {
                let heading = Heading {
                    direction: &state.direction,
                    predictor: &state.predictor,
                    aim: self.aim,
                    relaxation: self.relaxation,
                };
                batch.facets.advance(simd, &mut state.facets, &heading, step);
                for (x, change) in x.0.iter_mut().zip(&state.direction.0) {
                    x.accumulate(change.load(simd) * step.primal);
                }
                for deviation in &mut state.deviations {
                    deviation.advance(simd, step);
                }
            }
            for link in &mut self.links {
                link.advance(simd, step);
            }
        });
        self.relaxation *= 1.0 - step.primal;
    }
}
