//! AC power flow by fixed-point iteration.
//!
//! Given the currents `conj(s / v)`, the network is linear, so each round is one solve with the
//! matrix that was factored once. The start is the no-load state, which already carries every tap
//! and phase shift, or an earlier solution. The round contracts by about the relative voltage
//! drop, so a state within its limits gains a digit or more each time.

mod factor;
mod limits;
mod regulated;
mod responding;

pub use factor::{Entry, Factor};

use crate::lanes::{C64, C64s, F64, F64s, Simd, dispatch, prelude::*};
use crate::{Complex, Excess, Network};
use limits::Limits;
use regulated::Held;

/// A case that hasn't settled by now is at or beyond voltage collapse.
const MOST_ROUNDS: usize = 200;

/// Solves any number of cases on one network.
#[derive(Clone, Debug)]
pub struct PowerFlow {
    pub factor: Factor,
    limits: Limits,
    regulators: Vec<Held>,
    /// What the switched shunts add to the factor's.
    switched: Vec<(usize, Complex)>,
    edges: Vec<Self>,
}

impl PowerFlow {
    /// The last step of a solve moves no voltage by more than this, unless the caller says otherwise.
    pub const TOLERANCE: f64 = 1e-10;

    /// Fails with the index of a bus at which the admittance matrix is singular.
    pub fn new(network: &Network) -> Result<Self, usize> {
        let mut flow = Self {
            factor: Factor::new(network)?,
            limits: Limits::new(network),
            regulators: Vec::new(),
            switched: Vec::new(),
            edges: Vec::new(),
        };
        if network.has_play() {
            let at = |place: f64| Self {
                switched: (network.switched.iter().filter(|_| place != 0.0))
                    .map(|it| (it.bus, it.admittance * place * it.admittance.im.signum()))
                    .collect(),
                ..flow.with_regulators(network, |_| place)
            };
            flow = Self {
                edges: vec![at(-1.0), at(1.0)],
                ..at(0.0)
            };
        }
        Ok(flow)
    }

    /// The same with each regulator at its own place, from −1 at the bottom of its band to 1 at its top.
    pub fn with_regulators(&self, network: &Network, mut place: impl FnMut(usize) -> f64) -> Self {
        let held = |(index, it)| Held::new(network, &self.factor, it, place(index));
        Self {
            factor: self.factor.clone(),
            limits: self.limits.clone(),
            switched: self.switched.clone(),
            regulators: network.regulators.iter().enumerate().map(held).collect(),
            edges: Vec::new(),
        }
    }

    /// This has any regulators and switched shunts in the middle. These have all at their bottoms, and at their tops.
    pub fn edges(&self) -> &[Self] {
        &self.edges
    }

    fn is_plain(&self) -> bool {
        self.regulators.is_empty() && self.switched.is_empty()
    }

    /// Voltages to start from when there is no earlier solution.
    pub fn cold_start(&self) -> Vec<Complex> {
        self.factor.no_load.clone()
    }

    /// [`PowerFlow::cold_start`] in every lane.
    pub fn cold_start_lanes(&self) -> Vec<C64s> {
        self.factor
            .no_load
            .iter()
            .map(|&voltage| C64s::splat(voltage))
            .collect()
    }

    /// Solves one case of constant powers, starting from `voltages`, and returns its exchange. With no solution it
    /// returns `None`, and leaves a cold start in `voltages`.
    pub fn solve(
        &self,
        injections: &[Complex],
        interface_voltage: f64,
        voltages: &mut [Complex],
    ) -> Option<Complex> {
        if !self.is_plain() {
            return self.solve_with((injections, &[]), interface_voltage, voltages);
        }
        let mut next = vec![Complex::ZERO; voltages.len()];
        voltages[0] = interface_voltage.into();
        for _ in 0..MOST_ROUNDS {
            for ((current, power), voltage) in next.iter_mut().zip(injections).zip(&*voltages) {
                *current = power.conj() * voltage * voltage.norm_sqr().recip();
            }
            let supplied = self.factor.solve(&mut next, interface_voltage.into());
            let steps = next
                .iter()
                .zip(&*voltages)
                .map(|(new, old)| (new - old).norm_sqr());
            let step = steps.fold(0.0, f64::max);
            voltages.copy_from_slice(&next);
            if !supplied.is_finite() {
                break;
            }
            if step <= Self::TOLERANCE * Self::TOLERANCE {
                return Some(interface_voltage * supplied.conj());
            }
        }
        voltages.copy_from_slice(&self.factor.no_load);
        None
    }

    /// [`PowerFlow::solve`] for eight cases at once, until no step exceeds `tolerance`.
    /// `scratch` is working space, for the caller to keep between calls.
    pub fn solve_lanes(
        &self,
        injections: &[C64s],
        interface_voltages: F64s,
        voltages: &mut [C64s],
        tolerance: f64,
        scratch: &mut Vec<C64s>,
    ) -> [Option<Complex>; C64s::LANES] {
        let given = (injections, [&[][..]; C64s::LANES]);
        self.solve_lanes_with(given, interface_voltages, voltages, tolerance, scratch)
    }

    /// [`Network::worst_limit`] for eight cases at once.
    pub fn worst_limits(&self, voltages: &[C64s]) -> [Excess; C64s::LANES] {
        dispatch!(simd => self.limits.worst(simd, voltages))
    }

    /// The amounts of [`Network::excesses`], less those of branches with no rating.
    pub fn excesses(&self, voltages: &[Complex]) -> Vec<f64> {
        self.limits.excesses(voltages)
    }

    /// One round, which leaves the next one's currents in place of its own while each bus is in
    /// the cache. Returns the current that the grid supplies, and the largest squared step.
    #[inline(always)]
    fn round<S: Simd>(
        &self,
        simd: S,
        injections: &[C64s],
        voltages: &mut [C64s],
        currents: &mut [C64s],
    ) -> (C64s, F64s) {
        if !self.regulators.is_empty() {
            return regulated::round(
                simd,
                (&self.factor, &self.regulators),
                injections,
                voltages,
                currents,
            );
        }
        let supplied = self.factor.eliminate(simd, currents, voltages[0]);
        currents[0].store(injected(injections[0].load(simd), voltages[0].load(simd)));
        let mut step = F64::splat(simd, 0.0);
        for (bus, (current, power)) in currents.iter_mut().zip(injections).enumerate().skip(1) {
            let voltage = self.factor.substitute(bus, current.load(simd), voltages);
            step = step.max((voltage - voltages[bus].load(simd)).norm_sqr());
            voltages[bus].store(voltage);
            current.store(injected(power.load(simd), voltage));
        }
        (supplied, step.into())
    }
}

#[inline(always)]
fn currents<S: Simd>(simd: S, injections: &[C64s], voltages: &[C64s], currents: &mut [C64s]) {
    for ((current, power), voltage) in currents.iter_mut().zip(injections).zip(voltages) {
        current.store(injected(power.load(simd), voltage.load(simd)));
    }
}

/// The current `conj(power / voltage)`.
#[inline(always)]
fn injected<S: Simd>(power: C64<S>, voltage: C64<S>) -> C64<S> {
    voltage.mul_conj(power) * voltage.norm_sqr().recip()
}
