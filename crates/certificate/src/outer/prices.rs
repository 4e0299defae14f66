//! Turns short hints into a full set of prices. Safety doesn't depend on anything here.
//!
//! The bound is tight when the hint's own state maximises the Lagrangian. So the bus prices are
//! those that make that state stationary, and each link's cut gets just enough weight to make the
//! Lagrangian concave there.

use grid::lanes::{C64, C64s, F64, F64s, Simd, prelude::*};
use grid::{Complex, Limit, Period};

use super::flows::Cut;
use super::lagrangian::{Prices, link_entry, taxicab};
use super::{Bounder, Hinted};
use crate::physics::{corner, widen};

const FLOW_ROUNDS: usize = 4;
/// Rounds with the hints' prices alone, and rounds that also price the cuts.
const FIRST_ROUNDS: usize = 2;
const SETTLING_ROUNDS: usize = 3;
/// The least real part of a link's weight, as a share of its price times its coupling.
const LEAST_WEIGHT: f64 = 0.003;
/// On loops, the real part is also this many times the imaginary part.
const LOOP_WEIGHT: f64 = 10.0;

/// Working space, with one hint in each lane.
#[derive(Clone, Debug)]
pub struct Search {
    pub prices: Prices,
    pub interface: F64s,
    powers: Vec<C64s>,
    voltages: Vec<C64s>,
    scratch: Vec<C64s>,
    /// Each device's share of their joint size.
    shares: Vec<f64>,
    /// The devices' mean price before any cut has a price.
    hinted_price: C64s,
}

impl Search {
    pub fn new(bounder: &Bounder, period: &Period) -> Self {
        let sizes = (0..bounder.day.devices.len())
            .map(|index| corner(bounder.day, period, index).l1_norm());
        let total = sizes.clone().sum::<f64>().max(f64::MIN_POSITIVE);
        let buses = vec![C64s::ZERO; bounder.voltages.len()];
        Self {
            prices: Prices {
                power: buses.clone(),
                voltage: vec![F64s::ZERO; buses.len()],
                links: vec![[F64s::ZERO; 2]; bounder.circuit.links.len()],
                terminals: Vec::new(),
            },
            interface: F64s::ZERO,
            powers: buses.clone(),
            voltages: buses.clone(),
            scratch: buses,
            shares: sizes.map(|size| size / total).collect(),
            hinted_price: C64s::ZERO,
        }
    }

    /// Takes up to eight hints: solves their states, and enters their limits' prices.
    #[inline(always)]
    pub fn start<S: Simd>(
        &mut self,
        simd: S,
        bounder: &Bounder,
        (period, cuts): (&Period, &[Cut]),
        hints: &[Hinted],
    ) {
        let day = bounder.day;
        for (power, &fixed) in self.powers.iter_mut().zip(&period.fixed) {
            *power = C64s::splat(fixed);
        }
        let mut prices = C64s::ZERO;
        for lane in 0..C64s::LANES {
            let (hint, outputs) = hints[lane % hints.len()];
            self.interface.0[lane] = day.band[hint.end.min(1)];
            prices.set_lane(lane, -hint.unit());
            for (device, &output) in day.devices.iter().zip(outputs) {
                let power = &mut self.powers[device.bus];
                power.set_lane(lane, power.lane(lane) + widen(output));
            }
        }
        self.voltages.fill(C64s {
            re: self.interface,
            im: F64s::ZERO,
        });
        for _ in 0..FLOW_ROUNDS {
            for (voltage, power) in self.voltages.iter_mut().zip(&self.powers) {
                voltage.store((power.load(simd) / voltage.load(simd)).conj());
            }
            let interface = C64s {
                re: self.interface,
                im: F64s::ZERO,
            };
            solve::<S, false>(simd, bounder, &mut self.voltages, interface);
        }
        self.prices.power.fill(prices);
        self.prices.voltage.fill(F64s::ZERO);
        self.prices.links.fill([F64s::ZERO; 2]);
        self.prices.terminals.clear();
        for (lane, (hint, _)) in hints.iter().enumerate() {
            for &(limit, price) in &hint.prices {
                self.enter(bounder, lane, limit, price.into());
            }
        }
        for _ in 0..FIRST_ROUNDS {
            self.make_stationary(simd, bounder, cuts);
        }
        self.hinted_price = self.mean_price(simd, bounder).into();
    }

    /// Ignores a limit that the network doesn't have.
    fn enter(&mut self, bounder: &Bounder, lane: usize, limit: Limit, price: f64) {
        let network = &bounder.day.network;
        match limit {
            Limit::HighVoltage(bus) | Limit::LowVoltage(bus) if bus < network.buses.len() => {
                let sign = if limit == Limit::HighVoltage(bus) {
                    1.0
                } else {
                    -1.0
                };
                self.prices.voltage[bus].0[lane] +=
                    sign * price * bounder.circuit.no_load[bus].norm_sqr();
            }
            Limit::Current(branch) if branch < network.branches.len() => {
                let limits = network.branches[branch].limits;
                let loading = |end: usize| {
                    let (link, [high, low]) = bounder.terminals[2 * branch + end];
                    let link = &bounder.circuit.links[link];
                    let current = high * self.voltages[link.high].lane(lane)
                        + low * self.voltages[link.low].lane(lane);
                    (current / limits[end]).norm_sqr()
                };
                let end = usize::from(loading(1) > loading(0));
                if limits[end].is_finite() {
                    let mut prices = F64s::ZERO;
                    prices.0[lane] = price / limits[end].powi(2);
                    self.prices.terminals.push((2 * branch + end, prices));
                }
            }
            _ => {}
        }
    }

    /// Settles the other prices. More `firmness` costs a little of the bound, but makes it surer
    /// that there is one.
    #[inline(always)]
    pub fn settle<S: Simd>(&mut self, simd: S, bounder: &Bounder, cuts: &[Cut], firmness: f64) {
        for round in 0..SETTLING_ROUNDS {
            // Cuts shift the prices that devices see, which would move them off the hint's outputs.
            // Any direction gives a valid bound, so turn it to cancel the mean shift.
            if round > 0 {
                let shift = self.hinted_price.load(simd) - self.mean_price(simd, bounder);
                for price in &mut self.prices.power {
                    price.accumulate(shift);
                }
            }
            self.make_concave(simd, bounder, cuts, firmness);
            self.make_stationary(simd, bounder, cuts);
        }
    }

    /// The mean price at the devices, by their size.
    #[inline(always)]
    fn mean_price<S: Simd>(&self, simd: S, bounder: &Bounder) -> C64<S> {
        let mut sum = C64::zero(simd);
        for (device, &share) in bounder.day.devices.iter().zip(&self.shares) {
            sum += self.prices.power[device.bus].load(simd) * share;
        }
        sum
    }

    /// One round of the fixed point `Yᵀ (π v*) = -(π i)* - 2 (gradient of the limits' terms)*`.
    #[inline(always)]
    fn make_stationary<S: Simd>(&mut self, simd: S, bounder: &Bounder, cuts: &[Cut]) {
        let (prices, gradient) = (&mut self.prices, &mut self.scratch);
        for (bus, slot) in gradient.iter_mut().enumerate() {
            let voltage = self.voltages[bus].load(simd);
            let current = (self.powers[bus].load(simd) / voltage).conj();
            slot.store(
                prices.power[bus].load(simd) * current * 0.5
                    + voltage * prices.voltage[bus].load(simd),
            );
        }
        for ((link, cut), [of_cut, of_rating]) in
            bounder.circuit.links.iter().zip(cuts).zip(&prices.links)
        {
            let (coupling, low) = (link.couplings[1].centre, self.voltages[link.low].load(simd));
            let current = (low - self.voltages[link.high].load(simd)) * coupling;
            let (of_cut, of_rating) = (of_cut.load(simd), of_rating.load(simd));
            let across = (current * (of_cut + of_rating) - low * cut.centre.conj() * of_cut)
                * coupling.conj();
            gradient[link.low].accumulate(across - current * cut.centre * of_cut);
            gradient[link.high].accumulate(-across);
        }
        for &(index, price) in &prices.terminals {
            let (link, [high, low]) = bounder.terminals[index];
            let link = &bounder.circuit.links[link];
            let current = self.voltages[link.high].load(simd) * high
                + self.voltages[link.low].load(simd) * low;
            gradient[link.high].accumulate(current * high.conj() * price.load(simd));
            gradient[link.low].accumulate(current * low.conj() * price.load(simd));
        }
        for slot in gradient.iter_mut() {
            slot.store(slot.load(simd).conj() * -2.0);
        }
        let at_interface = prices.power[0].load(simd) * self.interface.load(simd);
        solve::<S, true>(simd, bounder, gradient, at_interface.into());
        for bus in 1..gradient.len() {
            prices.power[bus]
                .store(gradient[bus].load(simd) / self.voltages[bus].load(simd).conj());
        }
    }

    /// Seen from a stationary state, A is a Laplacian with complex weights. It is definite when
    /// their real parts are positive, and on loops outweigh their imaginary parts.
    #[inline(always)]
    fn make_concave<S: Simd>(&mut self, simd: S, bounder: &Bounder, cuts: &[Cut], firmness: f64) {
        let limited = &mut self.scratch;
        limited.clear();
        limited.resize(cuts.len().max(self.voltages.len()), C64s::ZERO);
        for &(index, price) in &self.prices.terminals {
            let (link, [high, low]) = bounder.terminals[index];
            limited[link].accumulate(C64::splat(simd, high * low.conj()) * price.load(simd));
        }
        let (tree, mesh) = (LEAST_WEIGHT * firmness, LOOP_WEIGHT * firmness);
        for (index, (link, cut)) in bounder.circuit.links.iter().zip(cuts).enumerate() {
            let (v_high, v_low) = (
                self.voltages[link.high].load(simd),
                self.voltages[link.low].load(simd),
            );
            let (high, low, stiffness) = bounder.link_terms(simd, index, cut, &self.prices);
            let entry = link_entry(high, low, stiffness) + limited[index].load(simd);
            let weight = -entry * v_high.mul_conj(v_low);
            let coupling: Complex = link.couplings[1].centre;
            let twist = if index < bounder.core_links {
                mesh
            } else {
                0.0
            };
            let wanted =
                (taxicab(high) + 0.3 * coupling.l1_norm()) * tree + weight.im.abs() * twist;
            let missing = (wanted - weight.re) / v_high.dot(v_low);
            let price = ((stiffness + missing) * coupling.norm_sqr().recip()).max(0.0);

            let current = (v_low - v_high) * coupling;
            let allowed = v_low
                .mul_conj(current)
                .dot(C64::splat(simd, cut.centre * 2.0))
                + cut.bound;
            let by_cut = allowed.simd_lt(bounder.ratings[index][1].powi(2));
            let zero = F64::splat(simd, 0.0);
            self.prices.links[index] = [
                by_cut.select(price, zero).into(),
                by_cut.select(zero, price).into(),
            ];
        }
        limited.truncate(self.voltages.len());
    }
}

/// Replaces currents by voltages, in the network or its transpose.
#[inline(always)]
fn solve<S: Simd, const TRANSPOSED: bool>(
    simd: S,
    bounder: &Bounder,
    x: &mut [C64s],
    interface: C64s,
) {
    let pivots = &bounder.circuit.pivots;
    for bus in (1..x.len()).rev() {
        let current = x[bus].load(simd);
        for next in &pivots[bus].neighbours {
            let share = if TRANSPOSED {
                next.backward
            } else {
                next.forward
            };
            x[next.bus].accumulate(current * share.centre);
        }
    }
    x[0] = interface;
    for bus in 1..x.len() {
        let mut voltage = x[bus].load(simd) * pivots[bus].impedance.centre;
        for next in &pivots[bus].neighbours {
            let weight = if TRANSPOSED {
                next.forward
            } else {
                next.backward
            };
            voltage = x[next.bus].load(simd).mul_add(weight.centre, voltage);
        }
        x[bus].store(voltage);
    }
}
