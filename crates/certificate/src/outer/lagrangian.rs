//! Bounds the exchange along eight directions at once, from any prices.
//!
//! Add to `direction · exchange` each bus's power balance times its price, and each limit's and
//! cut's slack times a price that isn't negative. On a feasible state that can only raise it. The
//! sum is linear in the devices' outputs, and is `-v* A v` in the voltages. If eliminating every
//! bus but the interface meets only positive pivots, its maximum over all voltages is known.

use grid::lanes::{C64, C64s, F64, F64s, Simd, prelude::*};
use grid::{Complex, Period};

use super::Bounder;
use super::flows::Cut;
use super::reach::reach;
use crate::physics::disc::abs;

/// The relative rounding error of a sum of millions of terms.
const SUM_ROUNDING: f64 = 1e-9;

/// One set of prices in each lane.
#[derive(Clone, Debug)]
pub struct Prices {
    /// Of each bus's power. The interface's is minus the direction.
    pub power: Vec<C64s>,
    /// Of each bus's squared voltage: positive for its upper limit, and negative for its lower.
    pub voltage: Vec<F64s>,
    /// Of each link's cut, and of its squared rating.
    pub links: Vec<[F64s; 2]>,
    /// Of the squared limits of some branch ends, each given as twice its branch plus its end.
    pub terminals: Vec<(usize, F64s)>,
}

/// `v* A v = sum of diagonal |v|² + sum of 2 Re(entry v_high v_low*)`, in the pattern of the
/// eliminated network.
#[derive(Clone, Debug)]
pub struct Form {
    pub diagonal: Vec<F64s>,
    pub entries: Vec<C64s>,
}

impl Bounder<'_> {
    /// The bound in each lane, per unit, or infinity. It holds for the given interface voltage.
    #[inline(always)]
    pub(super) fn bound<S: Simd>(
        &self,
        simd: S,
        (period, cuts): (&Period, &[Cut]),
        prices: &Prices,
        interface: F64<S>,
        form: &mut Form,
    ) -> F64s {
        let assembled = self.assemble(simd, cuts, prices, form);
        let (definite, eliminated) = self.eliminate(simd, form);
        // The computed pivots are exact for a slightly different A, and the voltages are bounded.
        let rounding = (assembled + eliminated) * self.form_rounding;
        let bound = self.constant(simd, period, cuts, prices) + rounding
            - form.diagonal[0].load(simd) * interface * interface;
        let infinity = F64::splat(simd, f64::INFINITY);
        (definite & bound.is_finite())
            .select(bound, infinity)
            .into()
    }

    /// Fills in A. Returns the sum of its terms' magnitudes.
    #[inline(always)]
    fn assemble<S: Simd>(&self, simd: S, cuts: &[Cut], prices: &Prices, form: &mut Form) -> F64<S> {
        let mut size = F64::splat(simd, 0.0);
        form.entries.fill(C64s::ZERO);
        for (diagonal, price) in form.diagonal.iter_mut().zip(&prices.voltage) {
            *diagonal = *price;
            size += price.load(simd).abs();
        }
        let idle = prices.power[0].load(simd) * self.circuit.leaks[0].centre;
        form.diagonal[0].accumulate(idle.re);
        size += idle.norm();
        for (index, link) in self.circuit.links.iter().enumerate() {
            let (high, low, stiffness) = self.link_terms(simd, index, &cuts[index], prices);
            form.diagonal[link.high].accumulate(high.re + stiffness);
            form.diagonal[link.low].accumulate(low.re + stiffness);
            form.entries[self.entry_of_link[index]].store(link_entry(high, low, stiffness));
            size += (taxicab(high) + taxicab(low) + stiffness * 2.0) * 2.0;
        }
        for &(index, price) in &prices.terminals {
            let (link, [high, low]) = self.terminals[index];
            let (price, ends) = (price.load(simd).abs(), &self.circuit.links[link]);
            form.diagonal[ends.high].accumulate(price * high.norm_sqr());
            form.diagonal[ends.low].accumulate(price * low.norm_sqr());
            form.entries[self.entry_of_link[link]]
                .accumulate(C64::splat(simd, high * low.conj()) * price);
            size += price * (abs(high) + abs(low)).powi(2);
        }
        size
    }

    /// A link's part of A: each end's price times its coupling, and the weight of `|v_high - v_low|²`.
    #[inline(always)]
    pub(super) fn link_terms<S: Simd>(
        &self,
        simd: S,
        index: usize,
        cut: &Cut,
        prices: &Prices,
    ) -> (C64<S>, C64<S>, F64<S>) {
        let link = &self.circuit.links[index];
        let [of_cut, of_rating] = &prices.links[index];
        let (of_cut, of_rating) = (of_cut.load(simd).abs(), of_rating.load(simd).abs());
        let low = prices.power[link.low].load(simd) - C64::splat(simd, cut.centre * 2.0) * of_cut;
        (
            prices.power[link.high].load(simd) * link.couplings[0].centre,
            low * link.couplings[1].centre,
            (of_cut + of_rating) * link.couplings[1].centre.norm_sqr(),
        )
    }

    /// Leaves the interface's pivot in its diagonal. Returns whether all others were positive, and
    /// the sum of the factors' magnitudes.
    #[inline(always)]
    fn eliminate<S: Simd>(
        &self,
        simd: S,
        form: &mut Form,
    ) -> (<F64<S> as SimdBase<S>>::Mask, F64<S>) {
        let mut size = F64::splat(simd, 0.0);
        let mut definite = size.simd_eq(size);
        for bus in (1..form.diagonal.len()).rev() {
            let pivot = form.diagonal[bus].load(simd);
            definite &= pivot.simd_gt(0.0);
            let (inverse, first) = (pivot.recip(), self.first_entries[bus]);
            let neighbours = &self.circuit.pivots[bus].neighbours;
            let mut row = pivot;
            for (place, high) in neighbours.iter().enumerate() {
                let entry = form.entries[first + place].load(simd);
                form.diagonal[high.bus].accumulate(-entry.norm_sqr() * inverse);
                row += entry.norm_sqr() * inverse;
                for (other, low) in neighbours[..place].iter().enumerate() {
                    let fill = form.entries[first + other].load(simd).mul_conj(entry) * -inverse;
                    form.entries[self.entry(high.bus, low.bus)].accumulate(fill);
                }
            }
            size += row * (neighbours.len() + 1) as f64;
        }
        (definite, size + form.diagonal[0].load(simd).abs())
    }

    /// The most of the terms without voltages, rounded up.
    #[inline(always)]
    fn constant<S: Simd>(&self, simd: S, period: &Period, cuts: &[Cut], prices: &Prices) -> F64<S> {
        let mut sum = Sum::new(simd);
        for (bus, &fixed) in period.fixed.iter().enumerate() {
            let (price, of_voltage) =
                (prices.power[bus].load(simd), prices.voltage[bus].load(simd));
            let [least, most] = self.voltages[bus];
            sum.add(price.dot(C64::splat(simd, fixed)));
            sum.add(taxicab(price) * self.leaked[bus]);
            sum.add((of_voltage * (least * least)).max(of_voltage * (most * most)));
        }
        for (index, device) in self.day.devices.iter().enumerate() {
            let price = prices.power[device.bus].load(simd);
            sum.add(reach(simd, self.day, period, index, price));
        }
        for ((cut, [of_cut, of_rating]), rating) in
            cuts.iter().zip(&prices.links).zip(&self.ratings)
        {
            sum.add(of_cut.load(simd).abs() * cut.bound);
            sum.add(of_rating.load(simd).abs() * rating[1].powi(2).min(f64::MAX));
        }
        for &(index, price) in &prices.terminals {
            let limit = self.day.network.branches[index / 2].limits[index % 2];
            sum.add(price.load(simd).abs() * (limit * limit));
        }
        sum.total + sum.size * SUM_ROUNDING
    }
}

#[inline(always)]
pub fn link_entry<S: Simd>(high: C64<S>, low: C64<S>, stiffness: F64<S>) -> C64<S> {
    let mut entry = (high.conj() + low) * -0.5;
    entry.re -= stiffness;
    entry
}

/// At least the magnitude, with no square root.
#[inline(always)]
pub fn taxicab<S: Simd>(value: C64<S>) -> F64<S> {
    value.re.abs() + value.im.abs()
}

/// A sum, and the sum of its terms' magnitudes.
struct Sum<S: Simd> {
    total: F64<S>,
    size: F64<S>,
}

impl<S: Simd> Sum<S> {
    #[inline(always)]
    fn new(simd: S) -> Self {
        let zero = F64::splat(simd, 0.0);
        Self {
            total: zero,
            size: zero,
        }
    }

    #[inline(always)]
    fn add(&mut self, term: F64<S>) {
        self.total += term;
        self.size += term.abs();
    }
}

/// A branch end's current, as the factors of its link's higher and lower voltage.
pub type Factors = [Complex; 2];
