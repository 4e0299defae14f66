//! Bounds the exchange along sixteen directions at once, from any prices.
//!
//! Add the priced terms to `direction · exchange`. On a feasible state that can only raise it. The
//! sum is linear in the devices' outputs, the flows and the squared voltages, and each of those has
//! a known range. Good prices leave next to nothing on the flows and on voltages within their limits.

pub mod outskirts;
pub mod prices;
pub mod sum;
pub mod terms;

use std::iter::zip;

use certificate::physics::disc::abs;
use grid::cache::ahead;
use grid::lanes::{F32, F32s, Simd, prelude::*};
use grid::{Complex, narrow, widen};

use super::{LANES, Problem};

use super::network::{Line, Part};
use super::polygon::Curve;
use prices::Prices;
use sum::Sum;

impl Problem<'_> {
    /// Adds the terms of a part of the network to the `sum`, and returns each lane's bound at each end of the
    /// band. That may be infinite, or not a number. With it comes about what the ceilings add at the tangents' flows.
    ///
    /// `voltages` come as what the rest of the network has on each of these buses' w.
    #[inline(always)]
    pub fn curves<S: Simd>(
        &self,
        part: Part,
        prices: &Prices,
        (mut sum, voltages): (Sum<S>, &mut [F32s]),
    ) -> ([[Curve; 2]; LANES], F32<S>) {
        let (lines, simd) = (self.lines, sum.simd());
        let (mut feed_losses, mut slack) = (F32s::ZERO, F32::splat(simd, 0.0));
        for (index, (line, ceiling)) in
            zip(part.lines.iter().map(ahead), &self.flows.ceilings).enumerate()
        {
            let priced = prices.of_line(simd, index, line);
            let terms = priced.terms(line, prices.above(self, index));
            let price = ahead(&prices.power[line.child]).load(simd);
            sum.add_line((line, ceiling.current), (&priced, &terms), price);
            ahead(&mut voltages[line.child]).accumulate(priced.drop.re + terms.voltage);
            voltages[line.parent].accumulate(-priced.drop.re);
            if lines.feed == Some(index) {
                feed_losses = terms.losses.into();
            } else {
                slack += terms.slack;
            }
        }
        for &Line { child, .. } in part.tree {
            let (price, of_voltage) = (prices.power[child].load(simd), voltages[child].load(simd));
            let of_voltage = self.with_slope(&mut sum, (child, price), of_voltage);
            sum.add_bus(
                &lines.buses[child],
                narrow(self.period.fixed[child]),
                price,
                of_voltage,
            );
        }
        for range in &self.ranges[..part.ranges] {
            sum.add_device(range, prices.power[range.bus].load(simd));
        }
        let totals = sum.totals();
        let curves = std::array::from_fn(|lane| {
            let bound = totals[lane] + prices.constant(lane);
            self.band.map(|voltage| {
                let square = voltage * voltage;
                let bound = bound + f64::from(voltages[0].0[lane]) * square;
                self.curve(prices, lane, square, feed_losses.0[lane], bound)
            })
        });
        (curves, slack)
    }

    /// The feed's rating keeps the exchange within a disc, which is least at the low end of the band.
    /// These are its tangents towards the corners that lie beyond it.
    pub fn feed_tangents(&self, corners: &[Complex]) -> Vec<Curve> {
        let Some(feed) = self.lines.feed else {
            return Vec::new();
        };
        let (line, voltage) = (&self.lines.lines[feed], self.band[0]);
        let current = f64::from(line.rating * (1.0 + line.rounding)) * abs(widen(line.ratio));
        let bound = voltage * current + self.tolerance + f64::from(self.lines.buses[0].leak);
        let origin = self.lines.idle * (voltage * voltage) - self.period.fixed[0];
        // Fixed directions, since a polygon's corners come and go with a processor's rounding.
        let turn = Complex::new(0.998_795_456_205_172_4, 0.049_067_674_327_418_015);
        let directions = std::iter::successors(Some(Complex::ONE), |it| Some(it * turn)).take(128);
        let cuts = |to: &Complex| {
            corners
                .iter()
                .any(|it| (to.conj() * (it - origin)).re > bound)
        };
        let tangent = |direction: Complex| Curve {
            direction: direction / abs(direction),
            curvature: 0.0,
            origin,
            bound,
        };
        directions.filter(cuts).map(tangent).collect()
    }

    /// What a lane's bound says about the exchange.
    fn curve(&self, prices: &Prices, lane: usize, square: f64, losses: f32, bound: f64) -> Curve {
        let direction = -widen(prices.power[0].lane(lane));
        let miss = self.tolerance + f64::from(self.lines.buses[0].leak);
        let (curvature, power) = self.lines.feed.map_or((0.0, 0.0), |feed| {
            let scale = square * widen(self.lines.lines[feed].ratio).norm_sqr();
            (
                f64::from(losses.max(0.0)) / scale,
                scale.sqrt() * f64::from(self.flows.ceilings[feed].current),
            )
        });
        Curve {
            direction,
            curvature,
            origin: self.lines.idle * square - self.period.fixed[0],
            bound: bound + miss * (direction.l1_norm() + 2.0 * curvature * power),
        }
    }
}
