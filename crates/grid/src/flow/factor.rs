//! Gaussian elimination of the admittance matrix, from the last bus to the first.
//!
//! Eliminating bus k leaves a pivot d and, for each remaining neighbour j < k, the multipliers
//! `forward = -Y[j][k] / d` and `backward = -Y[k][j] / d`. The interface is a neighbour like any
//! other, but is never eliminated. So for injected currents i and an interface voltage u:
//!
//! 1. for k from the last bus down to 1, `i[j] += forward * i[k]`;
//! 2. the grid supplies the current `interface_admittance * u - i[0]`;
//! 3. from `v[0] = u` upwards, `v[k] = i[k] / d + sum of backward * v[j]`.

use std::collections::BTreeMap;

use crate::lanes::{C64, C64s, Simd};
use crate::{Complex, Network};

/// What joins an eliminated bus to one neighbour with a lower index.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub bus: usize,
    pub forward: Complex,
    pub backward: Complex,
}

/// The factored admittance matrix. A bus outside the network's core has exactly one entry.
#[derive(Clone, Debug)]
pub struct Factor {
    /// One over each bus's pivot. The interface has none, and holds zero.
    pub inverse_pivots: Vec<Complex>,
    /// Bus k's entries are `entries[starts[k]..starts[k + 1]]`, in order of neighbour.
    pub starts: Vec<usize>,
    pub entries: Vec<Entry>,
    /// The current that the network draws with no injections, at an interface voltage of 1.
    pub interface_admittance: Complex,
    /// The bus voltages in that state.
    pub no_load: Vec<Complex>,
}

/// `Y[k][j]` and `Y[j][k]`, for a neighbour j below k.
#[derive(Clone, Copy, Default)]
struct Coupling {
    row: Complex,
    column: Complex,
}

impl Factor {
    /// Fails with the index of a bus whose pivot vanishes.
    pub(crate) fn new(network: &Network) -> Result<Self, usize> {
        let size = network.buses.len();
        let (mut diagonal, mut below) = admittances(network);
        let mut inverse_pivots = vec![Complex::ZERO; size];
        let mut entries = Vec::with_capacity(size);
        let mut counts = vec![0; size];
        for bus in (1..size).rev() {
            let inverse = diagonal[bus].inv();
            if !inverse.is_finite() {
                return Err(bus);
            }
            let neighbours = std::mem::take(&mut below[bus]);
            for (&high, of_high) in neighbours.iter().rev() {
                let (forward, backward) = (-of_high.column * inverse, -of_high.row * inverse);
                diagonal[high] += forward * of_high.row;
                for (&low, of_low) in neighbours.range(..high) {
                    let fill = below[high].entry(low).or_default();
                    fill.row += forward * of_low.row;
                    fill.column += of_low.column * backward;
                }
                entries.push(Entry {
                    bus: high,
                    forward,
                    backward,
                });
            }
            inverse_pivots[bus] = inverse;
            counts[bus] = neighbours.len();
        }
        entries.reverse();
        let mut starts = vec![0; size + 1];
        for bus in 0..size {
            starts[bus + 1] = starts[bus] + counts[bus];
        }
        let mut factor = Self {
            inverse_pivots,
            starts,
            entries,
            interface_admittance: diagonal[0],
            no_load: Vec::new(),
        };
        let mut no_load = vec![Complex::ZERO; size];
        factor.solve(&mut no_load, Complex::ONE);
        factor.no_load = no_load;
        Ok(factor)
    }

    #[inline(always)]
    pub fn entries_of(&self, bus: usize) -> &[Entry] {
        &self.entries[self.starts[bus]..self.starts[bus + 1]]
    }

    /// Turns injected currents into voltages, in place. Returns the current that the grid supplies.
    pub fn solve(&self, values: &mut [Complex], interface_voltage: Complex) -> Complex {
        for bus in (1..values.len()).rev() {
            let current = values[bus];
            for entry in self.entries_of(bus) {
                values[entry.bus] += entry.forward * current;
            }
        }
        let supplied = self.interface_admittance * interface_voltage - values[0];
        values[0] = interface_voltage;
        for bus in 1..values.len() {
            let mut voltage = values[bus] * self.inverse_pivots[bus];
            for entry in self.entries_of(bus) {
                voltage += entry.backward * values[entry.bus];
            }
            values[bus] = voltage;
        }
        supplied
    }

    /// [`Factor::solve`] for eight cases at once.
    #[inline(always)]
    pub fn solve_lanes<S: Simd>(&self, simd: S, values: &mut [C64s], interface: C64s) -> C64s {
        let supplied = self.eliminate(simd, values, interface);
        values[0] = interface;
        for bus in 1..values.len() {
            values[bus] = self.substitute(bus, values[bus].load(simd), values).into();
        }
        supplied
    }

    /// Steps 1 and 2.
    #[inline(always)]
    pub(super) fn eliminate<S: Simd>(
        &self,
        simd: S,
        currents: &mut [C64s],
        interface: C64s,
    ) -> C64s {
        for bus in (1..currents.len()).rev() {
            let current = currents[bus].load(simd);
            for entry in self.entries_of(bus) {
                let sum = &mut currents[entry.bus];
                sum.store(current.mul_add(entry.forward, sum.load(simd)));
            }
        }
        (interface.load(simd) * self.interface_admittance - currents[0].load(simd)).into()
    }

    /// Step 3 for one bus, from the voltages of the buses before it.
    #[inline(always)]
    pub(super) fn substitute<S: Simd>(
        &self,
        bus: usize,
        current: C64<S>,
        voltages: &[C64s],
    ) -> C64<S> {
        let mut voltage = current * self.inverse_pivots[bus];
        for entry in self.entries_of(bus) {
            voltage = voltages[entry.bus]
                .load(current.re.simd)
                .mul_add(entry.backward, voltage);
        }
        voltage
    }
}

/// The admittance matrix, as its diagonal and each bus's couplings to lower buses.
fn admittances(network: &Network) -> (Vec<Complex>, Vec<BTreeMap<usize, Coupling>>) {
    let mut diagonal: Vec<Complex> = network.buses.iter().map(|bus| bus.shunt).collect();
    let mut below = vec![BTreeMap::<usize, Coupling>::new(); diagonal.len()];
    for branch in &network.branches {
        let port = branch.two_port();
        diagonal[branch.from] += port.ff;
        diagonal[branch.to] += port.tt;
        let (high, low) = (branch.from.max(branch.to), branch.from.min(branch.to));
        let (row, column) = if high == branch.from {
            (port.ft, port.tf)
        } else {
            (port.tf, port.ft)
        };
        let coupling = below[high].entry(low).or_default();
        coupling.row += row;
        coupling.column += column;
    }
    (diagonal, below)
}
