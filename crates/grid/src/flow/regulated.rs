//! A round of the power flow through regulators.
//!
//! Each holds its bus at a set voltage, and passes on power in place of current. It alone feeds
//! that bus, so the angle between its two sides changes nothing, and is left out.

use super::{Factor, injected};
use crate::lanes::{C64, C64s, F64, F64s, Simd, prelude::*};
use crate::{Complex, Network, Regulator};

/// A regulator that stands at one place in its band.
#[derive(Clone, Debug)]
pub(super) struct Held {
    bus: usize,
    parent: usize,
    voltage: Complex,
    impedance: Complex,
    /// The current that its tree's shunts draw beyond what they do in the middle of the band.
    idle: Complex,
}

impl Held {
    /// The `place` runs from −1 at the bottom of the band to 1 at its top.
    pub fn new(network: &Network, factor: &Factor, regulator: &Regulator, place: f64) -> Self {
        let (branch, rise) = (
            &network.branches[regulator.branch],
            place * regulator.play(),
        );
        let no_load = factor.no_load[branch.to];
        let voltage = no_load * ((regulator.square() + rise) / no_load.norm_sqr()).sqrt();
        Self {
            bus: branch.to,
            parent: branch.from,
            voltage,
            impedance: branch.impedance,
            idle: (regulator.idle * rise / voltage).conj(),
        }
    }
}

/// As [`super::PowerFlow::round`]. The regulators are in order of their buses.
#[inline(always)]
pub(super) fn round<S: Simd>(
    simd: S,
    (factor, regulators): (&Factor, &[Held]),
    injections: &[C64s],
    voltages: &mut [C64s],
    currents: &mut [C64s],
) -> (C64s, F64s) {
    let mut inwards = regulators.iter().rev().peekable();
    for bus in (1..currents.len()).rev() {
        let current = currents[bus].load(simd);
        let Some(held) = inwards.next_if(|it| it.bus == bus) else {
            for entry in factor.entries_of(bus) {
                currents[entry.bus].accumulate(current * entry.forward);
            }
            continue;
        };
        let current = current - C64::splat(simd, held.idle);
        let lost = C64::splat(simd, held.impedance) * current.norm_sqr();
        let passed = current.conj() * held.voltage - lost;
        currents[held.parent].accumulate(injected(passed, voltages[held.parent].load(simd)));
    }
    let supplied = voltages[0].load(simd) * factor.interface_admittance - currents[0].load(simd);
    currents[0].store(injected(injections[0].load(simd), voltages[0].load(simd)));
    let (mut outwards, mut step) = (regulators.iter().peekable(), F64::splat(simd, 0.0));
    for (bus, (current, power)) in currents.iter_mut().zip(injections).enumerate().skip(1) {
        let voltage = match outwards.next_if(|it| it.bus == bus) {
            Some(held) => C64::splat(simd, held.voltage),
            None => factor.substitute(bus, current.load(simd), voltages),
        };
        step = step.max((voltage - voltages[bus].load(simd)).norm_sqr());
        voltages[bus].store(voltage);
        current.store(injected(power.load(simd), voltage));
    }
    (supplied.into(), step.into())
}
