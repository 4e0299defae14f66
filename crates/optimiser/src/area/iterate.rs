//! One area's interior-point iterate, over all of its periods.
//!
//! Each period has a small curvature matrix `D`. With the links' coefficients `A` and weights `W`,
//! the Newton step solves `(D + AᵀWA) Δx = pull` through the links' own matrix `W⁻¹ + A D⁻¹ Aᵀ`.

use grid::Complex;
use grid::lanes::{Simd, dispatch};

use super::Point;
use super::columns::{Columns, Square};
use super::facets::{Group, Tally};
use super::shape::Shape;
use crate::barrier::{Aim, Hard, Newton, Reach, Soft, Step};
use crate::network::along;
use crate::sparse::Matrix;

/// How much P and Q fall for a unit rise in their prices: the entries `PP`, `PQ` and `QQ`.
pub type Elasticity = [f64; 3];

#[derive(Clone)]
pub struct AreaIterate<'a> {
    shape: &'a Shape,
    periods: Vec<PeriodState>,
    links: Vec<Hard>,
    matrix: Matrix<f64>,
    /// For each period, the part of `D⁻¹` in P and Q.
    free: Vec<Elasticity>,
    /// For each period and each of its links, the P and Q entries of `D⁻¹ a`.
    leverage: Vec<Complex>,
    pub point: Point,
    direction: Point,
    link_pull: Vec<f64>,
    /// What the area pays for P and Q in each period.
    pub prices: Vec<Complex>,
    /// How far every facet and link is still moved outwards. A full step brings it to zero.
    pub relaxation: f64,
    /// Extra curvature in P and Q, which shortens steps but doesn't move the optimum.
    pub damping: f64,
}

#[derive(Clone)]
struct PeriodState {
    facets: Vec<Group>,
    /// The cost of P, and of Q, away from the plan, where there is one.
    deviations: [Option<Soft>; 2],
    /// The facets' part of `D`. Like `pushes`, it is found early, while the facets are in the cache.
    curvature: Square,
    inverse: Square,
    /// After a predictor, the facets' push for each unit of a corrector's target, and of its correction.
    pushes: [Columns; 2],
    pull: Columns,
}

impl<'a> AreaIterate<'a> {
    /// `deviation_prices` are for P and Q. `point` must be strictly inside the relaxed set.
    pub fn new(
        shape: &'a Shape,
        point: Point,
        deviation_prices: [f64; 2],
        relaxation: f64,
        barrier: f64,
    ) -> Self {
        let periods = shape.periods.iter().zip(&point).map(|(period, x)| {
            let away = x.exchange() - period.plan;
            let deviation =
                |away, price| (price > 0.0).then(|| Soft::absolute(away, price, barrier));
            let facets = period.facets.start(x, relaxation, barrier);
            PeriodState {
                curvature: dispatch!(simd => period.facets.curvature(simd, &facets)),
                facets,
                pushes: Default::default(),
                deviations: [
                    deviation(away.re, deviation_prices[0]),
                    deviation(away.im, deviation_prices[1]),
                ],
                inverse: Square::default(),
                pull: Columns::default(),
            }
        });
        Self {
            shape,
            periods: periods.collect(),
            links: shape
                .link_slacks(&point)
                .map(|slack| Hard::centred(slack + relaxation, barrier))
                .collect(),
            matrix: Matrix::zero(&shape.pattern),
            free: Vec::new(),
            leverage: Vec::new(),
            direction: vec![Columns::default(); point.len()],
            link_pull: Vec::new(),
            prices: vec![Complex::ZERO; point.len()],
            point,
            relaxation,
            damping: 0.0,
        }
    }

    /// Each period's response to its own prices, with the links counted.
    pub fn elasticities(&self) -> Vec<Elasticity> {
        let inverse = self.matrix.partial_inverse(&self.shape.pattern);
        let elasticity = |((links, leverage), free): ((&[u32], &[Complex]), &Elasticity)| {
            let [mut pp, mut pq, mut qq] = *free;
            for (first, a) in leverage.iter().enumerate() {
                let entries = self
                    .shape
                    .pattern
                    .positions(&links[first..])
                    .zip(&leverage[first..]);
                let whole: Complex = entries.map(|(at, b)| b * inverse[at]).sum();
                let b = whole - a * (0.5 * inverse[links[first] as usize]);
                pp -= 2.0 * a.re * b.re;
                pq -= a.re * b.im + a.im * b.re;
                qq -= 2.0 * a.im * b.im;
            }
            // Rounding must not turn it indefinite.
            let (pp, qq) = (pp.max(0.0), qq.max(0.0));
            let most = (pp * qq).sqrt();
            [pp, pq.max(-most).min(most), qq]
        };
        self.leverages().zip(&self.free).map(elasticity).collect()
    }

    /// How much each period's exchange falls when all periods' prices rise by `rises`.
    pub fn fall(&self, rises: &[Complex]) -> Vec<Complex> {
        let mut link_rises = vec![0.0; self.links.len()];
        for ((links, leverage), rise) in self.leverages().zip(rises) {
            for (&link, a) in links.iter().zip(leverage) {
                link_rises[link as usize] += along(*a, *rise);
            }
        }
        self.matrix.solve(&self.shape.pattern, &mut link_rises);
        let fall = |(((links, leverage), &free), &rise): (((&[u32], &[Complex]), _), _)| {
            let held_back = links
                .iter()
                .zip(leverage)
                .map(|(&link, a)| a * link_rises[link as usize]);
            stretch(free, rise) - held_back.sum::<Complex>()
        };
        self.leverages()
            .zip(&self.free)
            .zip(rises)
            .map(fall)
            .collect()
    }

    /// Sets up a direction, and returns its change in each exchange if prices stay as they are.
    pub fn take_aim(&mut self, aim: Aim) -> Vec<Complex> {
        dispatch!(simd => {
            self.set_pull(simd, aim);
            self.solve();
        });
        self.direction.iter().map(Columns::exchange).collect()
    }

    /// Completes the direction, given how prices will change.
    pub fn respond(&mut self, rises: impl Iterator<Item = Complex>, aim: Aim) -> Reach {
        for (state, rise) in self.periods.iter_mut().zip(rises) {
            state.pull.add(-1.0, &Columns::of_exchange(rise));
        }
        dispatch!(simd => self.finish_direction(simd, aim))
    }

    /// The Lagrangian here, and the most that its gradient could take off that. By weak duality,
    /// no point of the set costs less at `prices` than their difference.
    pub fn lagrangian(&self) -> (f64, f64) {
        let mut doubt = 0.0;
        let links = self.links.iter().zip(self.shape.link_slacks(&self.point));
        let mut bound = -links.map(|(link, slack)| link.dual * slack).sum::<f64>();
        for (index, (period, state)) in self.shape.periods.iter().zip(&self.periods).enumerate() {
            let (x, price) = (&self.point[index], self.prices[index]);
            let [p, q] = state
                .deviations
                .map(|soft| soft.map_or(0.0, |soft| soft.signed_dual()));
            let (facets, mut gradient) = period.facets.lagrangian(&state.facets, x);
            gradient.add(1.0, &Columns::of_exchange(price + Complex::new(p, q)));
            period.subtract_links(|link| -self.links[link].dual, &mut gradient);
            bound += facets
                + along(price, x.exchange())
                + along(Complex::new(p, q), x.exchange() - period.plan);
            doubt += Columns(gradient.0.map(f64::abs)).dot(&period.extent);
        }
        (bound, doubt)
    }

    #[inline(always)]
    fn factor_inline(&mut self) {
        self.matrix.entries.fill(0.0);
        for (entry, link) in self.matrix.entries.iter_mut().zip(&self.links) {
            *entry = 1.0 / link.weight();
        }
        self.free.clear();
        self.leverage.clear();
        for ((period, state), x) in self
            .shape
            .periods
            .iter()
            .zip(&mut self.periods)
            .zip(&self.point)
        {
            let mut curvature = state.curvature;
            let away = Columns::of_exchange(x.exchange() - period.plan);
            for (axis, deviation) in state.deviations.iter_mut().enumerate() {
                curvature.0[axis].0[axis] += self.damping;
                if let Some(soft) = deviation {
                    soft.value = away.0[axis];
                    curvature.0[axis].0[axis] += 1.0 / soft.compliance();
                }
            }
            curvature.invert(period.width);
            for (first, a) in period.coefficients.iter().enumerate() {
                let divided = curvature.times(a);
                self.leverage.push(divided.exchange());
                let positions = self.shape.pattern.positions(&period.links[first..]);
                for (at, b) in positions.zip(&period.coefficients[first..]) {
                    self.matrix.entries[at] += divided.dot(b);
                }
            }
            let [p, q, ..] = &curvature.0;
            self.free.push([p.0[0], p.0[1], q.0[1]]);
            state.inverse = curvature;
        }
        self.matrix.factor(&self.shape.pattern);
    }

    /// Minus the gradient that the Lagrangian would have if the point stayed put.
    #[inline(always)]
    fn set_pull<S: Simd>(&mut self, simd: S, aim: Aim) {
        for ((period, state), price) in self
            .shape
            .periods
            .iter()
            .zip(&mut self.periods)
            .zip(&self.prices)
        {
            let [p, q] = state
                .deviations
                .map(|soft| soft.map_or(0.0, |soft| soft.signed_dual() + soft.shift(aim)));
            state.pull = Columns::of_exchange(-price - Complex::new(p, q));
            if aim.correction > 0.0 && self.relaxation == 0.0 {
                state.pull.add(-aim.target, &state.pushes[0]);
                state.pull.add(-aim.correction, &state.pushes[1]);
            } else {
                state.pull.add(
                    -1.0,
                    &period
                        .facets
                        .push(simd, &state.facets, aim, self.relaxation),
                );
            }
            period.subtract_links(|link| self.links[link].dual, &mut state.pull);
        }
        let strain = |link: &Hard| (link.force(aim) - link.dual) / link.weight() + self.relaxation;
        self.link_pull = self.links.iter().map(strain).collect();
    }

    /// Sets `direction`, and returns the change in each link's multiplier.
    #[inline(always)]
    fn solve(&mut self) -> Vec<f64> {
        let periods = self.shape.periods.iter().zip(&self.periods);
        let mut link_rises = self.link_pull.clone();
        for (period, state) in periods.clone() {
            period.add_to_links(&state.inverse.times(&state.pull), &mut link_rises);
        }
        self.matrix.solve(&self.shape.pattern, &mut link_rises);
        for ((period, state), direction) in periods.zip(&mut self.direction) {
            let mut pull = state.pull;
            period.subtract_links(|link| link_rises[link], &mut pull);
            *direction = state.inverse.times(&pull);
        }
        link_rises
    }

    #[inline(always)]
    fn finish_direction<S: Simd>(&mut self, simd: S, aim: Aim) -> Reach {
        let link_rises = self.solve();
        let mut tally = Tally::new(simd);
        for ((period, state), direction) in self
            .shape
            .periods
            .iter()
            .zip(&mut self.periods)
            .zip(&self.direction)
        {
            period.facets.respond(
                &mut state.facets,
                direction,
                aim,
                self.relaxation,
                &mut tally,
            );
            if aim.target == 0.0 {
                let push = |target, correction| Aim { target, correction };
                state.pushes = [
                    period.facets.push(simd, &state.facets, push(1.0, 0.0), 0.0),
                    period.facets.push(simd, &state.facets, push(0.0, 1.0), 0.0),
                ];
            }
        }
        let mut reach = tally.reach();
        for (state, direction) in self.periods.iter_mut().zip(&self.direction) {
            for (deviation, change) in state.deviations.iter_mut().zip(direction.0) {
                if let Some(soft) = deviation {
                    soft.respond(change, aim, &mut reach);
                }
            }
        }
        let changes = self.shape.link_values(&self.direction);
        for ((link, change), rise) in self.links.iter_mut().zip(changes).zip(link_rises) {
            link.point_along(-change - self.relaxation, rise, &mut reach);
        }
        reach
    }

    /// Each period's links, with their leverage.
    fn leverages(&self) -> impl Iterator<Item = (&[u32], &[Complex])> {
        let spans = self
            .shape
            .link_starts
            .windows(2)
            .map(|ends| ends[0]..ends[1]);
        spans.map(|span| (&self.shape.links[span.clone()], &self.leverage[span]))
    }
}

impl Newton for AreaIterate<'_> {
    fn factor(&mut self) {
        dispatch!(_ => self.factor_inline());
    }

    fn direction(&mut self, aim: Aim) -> Reach {
        dispatch!(simd => {
            self.set_pull(simd, aim);
            self.finish_direction(simd, aim)
        })
    }

    fn advance(&mut self, step: Step) {
        dispatch!(simd => {
            let periods = self.shape.periods.iter().zip(&mut self.periods);
            for (((period, state), x), direction) in periods.zip(&mut self.point).zip(&self.direction) {
                x.add(step.primal, direction);
                for group in &mut state.facets {
                    group.advance(simd, step);
                }
                state.curvature = period.facets.curvature(simd, &state.facets);
                state.deviations.iter_mut().flatten().for_each(|soft| soft.advance(step));
            }
        });
        self.links.iter_mut().for_each(|link| link.advance(step));
        self.relaxation *= 1.0 - step.primal;
    }
}

pub fn stretch([pp, pq, qq]: Elasticity, x: Complex) -> Complex {
    Complex::new(pp * x.re + pq * x.im, pq * x.re + qq * x.im)
}
