//! Bounds the exchange along sixteen directions at once, from any prices.
//!
//! Add the priced terms to `direction · exchange`. On a feasible state that can only raise it. The
//! sum is linear in the devices' outputs, the flows and the squared voltages, and each of those has
//! a known range. Good prices leave next to nothing on the flows and on voltages within their limits.

use grid::{narrow, widen};

use super::Problem;
use super::flows::Ceiling;
use super::lines::ROUNDING;
use super::polygon::Curve;
use super::prices::Prices;
use crate::lanes::{C32, F32, F32s, Simd, prelude::*};

const LANES: usize = F32s::LANES;
/// How many terms are added in `f32` before their sum moves on to `f64`.
const BLOCK: usize = 32;

impl Problem<'_> {
    /// Each lane's bound at each end of the band. It may be infinite, or not a number.
    /// `voltages` is working space, one for each bus.
    #[inline(always)]
    pub fn curves<S: Simd>(
        &self,
        simd: S,
        prices: &Prices,
        voltages: &mut [F32s],
    ) -> [[Curve; 2]; LANES] {
        let (lines, mut sum) = (self.lines, Sum::new(simd));
        let mut feed_losses = F32s::ZERO;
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
                price.dot(C32::splat(simd, fixed)) + taxicab(price) * padding,
                (of_voltage * bus.squares[0]).max(of_voltage * bus.squares[1]),
            );
        }
        for range in &self.ranges {
            let price = prices.power[range.bus].load(simd);
            sum.add(
                range.reach(simd, price),
                taxicab(price) * (ROUNDING as f32 * range.size),
            );
        }
        sum.flush();
        std::array::from_fn(|lane| {
            let bound = sum.totals[lane] + prices.constant(lane);
            self.band.map(|voltage| {
                let square = voltage * voltage;
                let bound = bound + f64::from(voltages[0].0[lane]) * square;
                self.curve(prices, lane, square, feed_losses.0[lane], bound)
            })
        })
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

/// At least the magnitude, with no square root.
#[inline(always)]
fn taxicab<S: Simd>(value: C32<S>) -> F32<S> {
    value.re.abs() + value.im.abs()
}

/// A sum that is rounded up.
struct Sum<S: Simd> {
    totals: [f64; LANES],
    /// The sum of the latest terms, the sum of their magnitudes, and their number.
    block: F32<S>,
    size: F32<S>,
    count: usize,
}

impl<S: Simd> Sum<S> {
    #[inline(always)]
    fn new(simd: S) -> Self {
        let zero = F32::splat(simd, 0.0);
        Self {
            totals: [0.0; LANES],
            block: zero,
            size: zero,
            count: 0,
        }
    }

    #[inline(always)]
    fn add(&mut self, one: F32<S>, other: F32<S>) {
        self.block += one + other;
        self.size += one.abs() + other.abs();
        self.count += 1;
        if self.count == BLOCK {
            self.flush();
        }
    }

    /// The allowance also covers the few roundings within each term.
    #[inline(always)]
    fn flush(&mut self) {
        let block = self.size.mul_add(BLOCK as f32 * f32::EPSILON, self.block);
        for (total, part) in self.totals.iter_mut().zip(block.to_array()) {
            *total += f64::from(part);
        }
        *self = Self {
            totals: self.totals,
            ..Self::new(block.simd)
        };
    }
}
