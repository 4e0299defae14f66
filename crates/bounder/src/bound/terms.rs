//! What one line, bus or device adds to a bound, given its prices.

use certificate::exact::{add_multiple, add_product, along, fused, square, times};
use grid::lanes::{C32, F32, Simd, prelude::*};
use num_complex::Complex32;

use super::sum::{Sum, taxicab};
use crate::ceilings::Ceiling;
use crate::ceilings::envelope::Cap;
use crate::network::reach::Range;
use crate::network::{Bus, Line, ROUNDING};

/// A line's prices.
#[derive(Clone, Copy)]
pub struct Priced<S: Simd> {
    /// Of its parent's power.
    pub above: C32<S>,
    /// Of its drop in squared voltage, and of its angle.
    pub drop: C32<S>,
    /// What its limits and its loops' areas add: `power · S + current l + voltage w_child + constant`.
    pub power: C32<S>,
    pub current: F32<S>,
    pub voltage: F32<S>,
    pub constant: F32<S>,
    /// The `S / w` at which its losses are replaced by their tangent.
    pub flow: C32<S>,
}

/// What stands in for a line's l where that raises the bound.
#[derive(Clone, Copy)]
pub enum Above<'a> {
    /// This proves nothing.
    Tangent,
    /// Whichever of its two is lower at the tangent's flow.
    Ceiling(&'a Ceiling),
    Cap(&'a Cap),
}

/// A line's terms, but for its child's power and its drop's voltages.
pub struct Terms<S: Simd> {
    /// They are at most `power · S + voltage w_child + constant`.
    pub power: C32<S>,
    pub voltage: F32<S>,
    constant: F32<S>,
    /// The price of l before it was replaced, and the part of that which is negative.
    pub losses: F32<S>,
    by_tangent: F32<S>,
    /// The magnitudes of the coefficients of S, w and 1 in what replaced the rest.
    sizes: [F32<S>; 3],
    /// About what a ceiling adds at the tangent's flow.
    pub slack: F32<S>,
}

impl<S: Simd> Priced<S> {
    /// Collects the terms, and makes them linear. Where losses lower the bound, l is replaced by its
    /// tangent, which lies below it.
    #[inline(always)]
    pub fn terms(&self, line: &Line, above: Above) -> Terms<S> {
        let (z, simd) = (line.impedance, self.current.simd);
        let (arriving, zero) = (times(self.above, line.ratio), F32::splat(simd, 0.0));
        let losses = fused(self.drop.re, z.norm_sqr(), self.current) - along(arriving, z);
        let power = add_product(self.drop, z * -2.0, arriving + self.power);
        let by_tangent = match above {
            Above::Tangent => losses,
            _ => losses.min(0.0),
        };
        let (by_ceiling, square) = (losses - by_tangent, square(self.flow));
        let mut terms = Terms {
            power: power + self.flow * (by_tangent * 2.0),
            voltage: self.voltage - by_tangent * square,
            constant: zero,
            losses,
            by_tangent,
            sizes: [zero; 3],
            slack: zero,
        };
        match above {
            Above::Tangent => {}
            Above::Ceiling(&Ceiling {
                centre,
                bound,
                current,
            }) => {
                let (slope, most) = (centre * 2.0, current * current);
                let cut = along(self.flow, slope) + bound;
                let is_cut = cut.simd_lt(most);
                let by_cut = is_cut.select(by_ceiling, zero);
                terms.power = add_multiple(by_cut, slope, terms.power);
                terms.constant = fused(by_cut, bound, (by_ceiling - by_cut) * most);
                terms.sizes = [by_cut * slope.l1_norm(), zero, by_cut * bound.abs()];
                terms.slack = by_ceiling * (cut.min(most) - square);
            }
            Above::Cap(cap) => {
                let slope = cap.centre.load(simd) * (by_ceiling * 2.0);
                let voltage = cap.voltage.load(simd) * by_ceiling;
                terms.power += slope;
                terms.voltage += voltage;
                terms.constant = cap.bound.load(simd) * by_ceiling;
                terms.sizes = [taxicab(slope), voltage.abs(), terms.constant.abs()];
            }
        }
        terms
    }
}

impl<S: Simd> Sum<S> {
    /// Adds a line's terms, but for those in w, given its child's price of power and its greatest `|I|`.
    #[inline(always)]
    pub fn add_line(
        &mut self,
        (line, current): (&Line, f32),
        (priced, terms): (&Priced<S>, &Terms<S>),
        price: C32<S>,
    ) {
        let [voltage, widest] = line.voltages;
        let (power, drop) = (current * voltage, line.length * current);
        let of_power = fused(taxicab(priced.above), 1.0 + line.skew, taxicab(price));
        let of_tangent = square(priced.flow) * (3.0 * voltage * voltage) + current * current;
        let mut size = terms.sizes[2] + priced.constant - terms.by_tangent * of_tangent;
        size = fused(of_power, power + drop * current, size);
        size = fused(
            priced.drop.re.abs(),
            (widest + drop) * (widest + drop),
            size,
        );
        size = fused(terms.sizes[0], power, size);
        size = fused(terms.sizes[1], voltage * voltage, size);
        let left = fused(taxicab(terms.power - price), power, priced.constant);
        self.add(fused(size, line.rounding, left), terms.constant);
    }

    /// Adds a bus's fixed power, and the most of what is left on its w.
    #[inline(always)]
    pub fn add_bus(&mut self, bus: &Bus, fixed: Complex32, price: C32<S>, of_voltage: F32<S>) {
        let padding = bus.leak + ROUNDING as f32 * fixed.l1_norm();
        self.add(
            fused(taxicab(price), padding, along(price, fixed)),
            (of_voltage * bus.squares[0]).max(of_voltage * bus.squares[1]),
        );
    }

    #[inline(always)]
    pub fn add_device(&mut self, range: &Range, price: C32<S>) {
        let padding = taxicab(price) * (ROUNDING as f32 * range.size);
        self.add(range.reach(price), padding);
    }
}
