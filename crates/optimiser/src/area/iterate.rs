//! One area's interior-point iterate, over all of its periods.
//!
//! Each period has a small curvature matrix `D`. With the links' coefficients `A` and weights `W`,
//! the Newton step solves `(D + AᵀWA) Δx = pull` through the links' own matrix `W⁻¹ + A D⁻¹ Aᵀ`.

use std::ops::Range;

use grid::Complex;

use super::period::{PeriodIterate, add_scaled, dot};
use super::{MARGIN, Shape};
use crate::barrier::{Aim, Hard, Newton, Reach, Step};
use crate::sparse::Matrix;

/// How much P and Q fall for a unit rise in their prices: the entries `PP`, `PQ` and `QQ`.
pub type Elasticity = [f64; 3];

pub struct AreaIterate<'a> {
    shape: &'a Shape,
    periods: Vec<PeriodIterate<'a>>,
    links: Vec<Hard>,
    matrix: Matrix<f64>,
    /// For each period and each of its links, the P and Q entries of `D⁻¹ a`.
    leverage: Vec<Complex>,
    /// Every period's columns, end to end.
    pub point: Vec<f64>,
    direction: Vec<f64>,
    pull: Vec<f64>,
    link_pull: Vec<f64>,
    /// What the area pays for P and Q in each period.
    pub prices: Vec<Complex>,
    /// How far every facet and link is still moved outwards. A full step brings it to zero.
    pub relaxation: f64,
    /// Extra curvature in P and Q, which shortens steps but doesn't move the optimum.
    pub damping: f64,
}

impl<'a> AreaIterate<'a> {
    /// `deviation_prices` are for P and Q. `point` must be strictly inside the relaxed set.
    pub fn new(
        shape: &'a Shape,
        point: Vec<f64>,
        deviation_prices: [f64; 2],
        relaxation: f64,
        barrier: f64,
    ) -> Self {
        let periods = shape.summary.periods.iter().zip(shape.spans());
        let values = shape.link_values(&point);
        let slacks =
            (shape.links.bounds.iter().zip(values)).map(|(b, v)| b + MARGIN + relaxation - v);
        Self {
            shape,
            periods: periods
                .map(|(set, span)| {
                    PeriodIterate::new(set, &point[span], deviation_prices, relaxation, barrier)
                })
                .collect(),
            links: slacks.map(|slack| Hard::centred(slack, barrier)).collect(),
            matrix: Matrix::zero(&shape.links.pattern),
            leverage: Vec::new(),
            direction: vec![0.0; point.len()],
            pull: vec![0.0; point.len()],
            link_pull: Vec::new(),
            prices: vec![Complex::ZERO; shape.summary.periods.len()],
            point,
            relaxation,
            damping: 0.0,
        }
    }

    pub fn exchange(&self, period: usize) -> Complex {
        self.shape.exchange(&self.point, period)
    }

    /// Each period's response to its own prices, with the links counted.
    pub fn elasticities(&self) -> Vec<Elasticity> {
        let links = &self.shape.links;
        let inverse = self.matrix.partial_inverse(&links.pattern);
        let mut leverage = &self.leverage[..];
        let elasticity = |(period, terms): (usize, &super::links::Terms)| {
            let own = leverage.split_off(..terms.links.len()).unwrap_or_default();
            let [mut pp, mut pq, mut qq] = self.free_elasticity(period);
            for (first, a) in own.iter().enumerate() {
                let entries = links
                    .pattern
                    .positions(&terms.links[first..])
                    .zip(&own[first..]);
                let whole: Complex = entries.map(|(at, b)| b * inverse[at]).sum();
                let b = whole - a * (0.5 * inverse[terms.links[first] as usize]);
                pp -= 2.0 * a.re * b.re;
                pq -= a.re * b.im + a.im * b.re;
                qq -= 2.0 * a.im * b.im;
            }
            // Rounding must not turn it indefinite.
            let (pp, qq) = (pp.max(0.0), qq.max(0.0));
            let most = (pp * qq).sqrt();
            [pp, pq.max(-most).min(most), qq]
        };
        links.periods.iter().enumerate().map(elasticity).collect()
    }

    /// How much each period's exchange falls when all periods' prices rise by `rises`.
    pub fn fall(&self, rises: impl Iterator<Item = Complex>, falls: &mut [Complex]) {
        let links = &self.shape.links;
        let mut link_rises = vec![0.0; self.links.len()];
        let mut leverage = self.leverage.iter();
        for (period, (rise, terms)) in rises.zip(&links.periods).enumerate() {
            falls[period] = stretch(self.free_elasticity(period), rise);
            for (&link, a) in terms.links.iter().zip(&mut leverage) {
                link_rises[link as usize] += a.re * rise.re + a.im * rise.im;
            }
        }
        self.matrix.solve(&links.pattern, &mut link_rises);
        let mut leverage = self.leverage.iter();
        for (fall, terms) in falls.iter_mut().zip(&links.periods) {
            let through_links = terms.links.iter().zip(&mut leverage);
            *fall -= through_links
                .map(|(&link, a)| a * link_rises[link as usize])
                .sum::<Complex>();
        }
    }

    /// Sets up the right-hand side of a direction.
    pub fn take_aim(&mut self, aim: Aim) {
        self.pull = self.price_pull();
        for (period, span) in self.periods.iter().zip(self.shape.spans()) {
            period.pull(aim, self.relaxation, &mut self.pull[span]);
        }
        let strain = |link: &Hard| (link.force(aim) - link.dual) / link.weight() + self.relaxation;
        self.link_pull = self.links.iter().map(strain).collect();
    }

    /// The change in each period's exchange if prices stay as they are.
    pub fn drift(&mut self, changes: &mut [Complex]) {
        self.solve();
        for (change, span) in changes.iter_mut().zip(self.shape.spans()) {
            *change = pair(&self.direction[span]);
        }
    }

    /// Completes the direction, given how prices will change.
    pub fn respond(&mut self, rises: impl Iterator<Item = Complex>, aim: Aim) -> Reach {
        for (rise, span) in rises.zip(self.shape.spans()) {
            add_scaled(&mut self.pull[span], -1.0, &[rise.re, rise.im]);
        }
        let link_rises = self.solve();
        let mut reach = Reach::default();
        for (period, span) in self.periods.iter_mut().zip(self.shape.spans()) {
            period.respond(&self.direction[span], aim, self.relaxation, &mut reach);
        }
        let changes = self.shape.link_values(&self.direction);
        for ((link, change), rise) in self.links.iter_mut().zip(changes).zip(link_rises) {
            link.point_along(-change - self.relaxation, rise, &mut reach);
        }
        reach
    }

    /// No point of the set costs less at `prices`, by weak duality. What is left of the
    /// Lagrangian's gradient is charged over a distance of `radius` in every column.
    pub fn lower_bound(&self, radius: f64) -> f64 {
        let mut pull = self.price_pull();
        let mut bound = 0.0;
        for ((period, span), price) in self
            .periods
            .iter()
            .zip(self.shape.spans())
            .zip(&self.prices)
        {
            let point = &self.point[span.clone()];
            bound += dot(point, &[price.re, price.im]) + period.lagrangian(point, &mut pull[span]);
        }
        let values = self.shape.link_values(&self.point);
        for ((link, value), most) in self.links.iter().zip(values).zip(&self.shape.links.bounds) {
            bound += link.dual * (value - most - MARGIN);
        }
        bound - radius * pull.iter().map(|left| left.abs()).sum::<f64>()
    }

    /// Minus the gradient of what the area pays and of its links' multipliers.
    fn price_pull(&self) -> Vec<f64> {
        let mut pull = vec![0.0; self.point.len()];
        for (price, span) in self.prices.iter().zip(self.shape.spans()) {
            add_scaled(&mut pull[span], -1.0, &[price.re, price.im]);
        }
        let duals: Vec<f64> = self.links.iter().map(|link| link.dual).collect();
        self.shape.subtract_links(&duals, &mut pull);
        pull
    }

    /// Sets `direction`, and returns the change in each link's multiplier.
    fn solve(&mut self) -> Vec<f64> {
        let mut link_rises = self.shape.link_values(&self.divide(&self.pull));
        add_scaled(&mut link_rises, 1.0, &self.link_pull);
        self.matrix
            .solve(&self.shape.links.pattern, &mut link_rises);
        let mut pull = self.pull.clone();
        self.shape.subtract_links(&link_rises, &mut pull);
        self.direction = self.divide(&pull);
        link_rises
    }

    /// `D⁻¹ x`.
    fn divide(&self, x: &[f64]) -> Vec<f64> {
        let mut quotient = Vec::with_capacity(x.len());
        for (period, span) in self.periods.iter().zip(self.shape.spans()) {
            let rows = period.inverse().chunks_exact(span.len());
            quotient.extend(rows.map(|row| dot(row, &x[span.clone()])));
        }
        quotient
    }

    fn free_elasticity(&self, period: usize) -> Elasticity {
        let inverse = self.periods[period].inverse();
        [inverse[0], inverse[1], inverse[self.span(period).len() + 1]]
    }

    fn span(&self, period: usize) -> Range<usize> {
        self.shape.starts[period]..self.shape.starts[period + 1]
    }
}

impl Newton for AreaIterate<'_> {
    fn factor(&mut self) {
        let links = &self.shape.links;
        self.matrix.entries.fill(0.0);
        for (entry, link) in self.matrix.entries.iter_mut().zip(&self.links) {
            *entry = 1.0 / link.weight();
        }
        self.leverage.clear();
        let mut divided = Vec::new();
        for ((period, span), terms) in self
            .periods
            .iter_mut()
            .zip(self.shape.spans())
            .zip(&links.periods)
        {
            let width = span.len();
            period.factor(&self.point[span], self.damping);
            for (first, a) in terms.coefficients.chunks_exact(width).enumerate() {
                divided.clear();
                divided.extend(period.inverse().chunks_exact(width).map(|row| dot(row, a)));
                self.leverage.push(pair(&divided));
                let others = terms.coefficients[first * width..].chunks_exact(width);
                for (at, b) in links.pattern.positions(&terms.links[first..]).zip(others) {
                    self.matrix.entries[at] += dot(&divided, b);
                }
            }
        }
        self.matrix.factor(&links.pattern);
    }

    fn direction(&mut self, aim: Aim) -> Reach {
        self.take_aim(aim);
        self.respond(std::iter::empty(), aim)
    }

    fn advance(&mut self, step: Step) {
        add_scaled(&mut self.point, step.primal, &self.direction);
        self.relaxation *= 1.0 - step.primal;
        self.periods
            .iter_mut()
            .for_each(|period| period.advance(step));
        self.links.iter_mut().for_each(|link| link.advance(step));
    }
}

pub fn stretch([pp, pq, qq]: Elasticity, x: Complex) -> Complex {
    Complex::new(pp * x.re + pq * x.im, pq * x.re + qq * x.im)
}

fn pair(columns: &[f64]) -> Complex {
    Complex::new(columns[0], columns[1])
}
