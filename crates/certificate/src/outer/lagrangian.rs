//! Bounds the exchange along sixteen directions at once, from any prices.
//!
//! Add the priced terms to `direction · exchange`. On a feasible state that can only raise it. The
//! sum is linear in the devices' outputs, the flows and the squared voltages, and each of those has
//! a known range. Good prices leave next to nothing on the flows and on voltages within their limits.

use grid::lanes::{F32, F32s, Simd, prelude::*};
use grid::{Complex, narrow, widen};

use super::Problem;
use super::flows::Ceiling;
use super::lines::ROUNDING;
use super::polygon::Curve;
use super::prices::Prices;
use super::sum::{Sum, taxicab};
use crate::exact::along;
use crate::physics::disc::abs;

const LANES: usize = F32s::LANES;

impl Problem<'_> {
    /// Each lane's bound at each end of the band. It may be infinite, or not a number.
    /// With it comes about what the ceilings add at the tangents' flows.
    /// `voltages` is working space, one for each bus.
    #[inline(always)]
    pub fn curves<S: Simd>(
        &self,
        simd: S,
        prices: &Prices,
        voltages: &mut [F32s],
    ) -> ([[Curve; 2]; LANES], F32s) {
        let (lines, mut sum) = (self.lines, Sum::new(simd));
        let (mut feed_losses, mut slack) = (F32s::ZERO, F32::splat(simd, 0.0));
        voltages.fill(F32s::ZERO);
        for (index, line) in lines.lines.iter().enumerate() {
            let (ceiling, bus) = (self.ceiling(index), &lines.buses[line.child]);
            let terms = prices.terms(simd, lines, index, Some(&ceiling));
            let (price, drop) = (
                prices.power[line.child].load(simd),
                prices.drops[line.slot].load(simd),
            );
            voltages[line.child].accumulate(drop + terms.voltage);
            voltages[line.parent].accumulate(-drop);
            if lines.feed == Some(index) {
                feed_losses = terms.losses.into();
            } else {
                slack += terms.slack;
            }

            let (power, loss) = (
                ceiling.current * bus.voltages[1],
                line.length * ceiling.current.powi(2),
            );
            let widest = bus.voltages[1] + lines.buses[line.parent].voltages[1];
            let of_power =
                taxicab(prices.power[line.parent].load(simd)) * (1.0 + line.skew) + taxicab(price);
            let of_drop = (widest + line.length * ceiling.current).powi(2);
            let size = of_power * (power + loss) + drop.abs() * of_drop + terms.size;
            sum.add(
                taxicab(terms.power - price) * power + size * line.rounding,
                terms.constant,
            );
        }
        for (index, (bus, &fixed)) in lines
            .buses
            .iter()
            .zip(&self.period.fixed)
            .enumerate()
            .skip(1)
        {
            let (price, fixed) = (prices.power[index].load(simd), narrow(fixed));
            let of_voltage = voltages[index].load(simd);
            let padding = bus.leak + ROUNDING as f32 * fixed.l1_norm();
            sum.add(
                along(price, fixed) + taxicab(price) * padding,
                (of_voltage * bus.squares[0]).max(of_voltage * bus.squares[1]),
            );
        }
        for range in &self.ranges {
            let price = prices.power[range.bus].load(simd);
            sum.add(
                range.reach(price),
                taxicab(price) * (ROUNDING as f32 * range.size),
            );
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
        (curves, slack.into())
    }

    /// A line's ceiling. Where one line feeds the whole area, its current follows from the exchange.
    /// Its losses are then left out of the sum, to become a curvature, so the largest of all the
    /// losses needs no ceiling.
    #[inline(always)]
    pub fn ceiling(&self, line: usize) -> Ceiling {
        match self.lines.feed == Some(line) {
            true => Ceiling {
                current: self.flows.ceilings[line].current,
                ..Ceiling::default()
            },
            false => self.flows.ceilings[line],
        }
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
