//! The network with its shunts, taps and phase shifts scaled away, and its elimination.
//!
//! Divide each bus's voltage by its no-load voltage w, and multiply its current by w*. Powers stay
//! the same, and the current that enters at bus j becomes
//!
//! ```text
//! i_j = sum over k of c_jk (v_j - v_k)  +  leak_j v_j
//! ```
//!
//! The interface's leak is the no-load current. Elsewhere it is only the error in w, which the
//! proof treats as one more unknown current. Eliminating a bus keeps this form, and subtracts no
//! large numbers from each other, so tiny impedances are harmless.

use std::collections::BTreeMap;

use grid::{Branch, Complex, Day};

use super::disc::{Disc, abs};

/// The scaled network. Every number encloses its exact value.
#[derive(Clone, Debug)]
pub struct Circuit {
    /// The scale w of each bus.
    pub no_load: Vec<Complex>,
    pub leaks: Vec<Disc>,
    /// In order of their higher bus, then their lower.
    pub links: Vec<Link>,
}

/// The branches between two buses, taken together.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub high: usize,
    pub low: usize,
    /// The coupling in the higher bus's equation, and that in the lower's.
    pub couplings: [Disc; 2],
}

/// What is left of a bus's equation once every higher bus is eliminated.
#[derive(Clone, Debug, Default)]
pub struct Pivot {
    /// The inverse of the sum of its couplings.
    pub impedance: Disc,
    pub neighbours: Vec<Neighbour>,
}

#[derive(Clone, Copy, Debug)]
pub struct Neighbour {
    /// Always lower than the eliminated bus.
    pub bus: usize,
    /// The share of the eliminated bus's current that reaches this one.
    pub forward: Disc,
    /// This bus's weight in the eliminated bus's voltage. The weights sum to 1.
    pub backward: Disc,
}

/// The current that enters a branch at bus `near`: `through (v_near - v_far) + idle v_near`.
#[derive(Clone, Copy, Debug)]
pub struct Terminal {
    pub near: usize,
    pub far: usize,
    pub through: Disc,
    pub idle: Disc,
}

/// A branch's from end and to end. The voltages are scaled by `no_load`, and the currents aren't.
pub fn terminals(branch: &Branch, no_load: &[Complex]) -> [Terminal; 2] {
    let series = Disc::exact(branch.impedance).inv();
    let ratio = Disc::exact(branch.tap).inv();
    let buses = [branch.from, branch.to];
    let inner = [
        Disc::exact(no_load[branch.from]) * ratio,
        Disc::exact(no_load[branch.to]),
    ];
    [(0, ratio.conj()), (1, Disc::ONE)].map(|(end, outwards)| {
        let (near, far) = (inner[end], inner[1 - end]);
        Terminal {
            near: buses[end],
            far: buses[1 - end],
            through: outwards * series * far,
            idle: outwards * (series * (near - far) + Disc::exact(branch.shunts[end]) * near),
        }
    })
}

/// For each bus k and lower neighbour j, the couplings c_kj and c_jk.
struct Couplings(Vec<BTreeMap<usize, [Disc; 2]>>);

impl Couplings {
    fn add(&mut self, row: usize, column: usize, value: Disc) {
        if row != column {
            let pair = self.0[row.max(column)].entry(row.min(column)).or_default();
            pair[usize::from(row < column)] += value;
        }
    }
}

impl Circuit {
    pub fn new(day: &Day) -> Self {
        let network = &day.network;
        // The power flow isn't trusted. Its errors only raise the leaks.
        let mut no_load = day.flow.factor.no_load.clone();
        no_load[0] = Complex::ONE;
        let scale = |bus: usize| Disc::exact(no_load[bus]);
        let mut leaks: Vec<Disc> = (network.buses.iter().enumerate())
            .map(|(index, bus)| scale(index).conj() * Disc::exact(bus.shunt) * scale(index))
            .collect();
        let mut couplings = Couplings(vec![BTreeMap::new(); leaks.len()]);
        for branch in &network.branches {
            for end in terminals(branch, &no_load) {
                couplings.add(end.near, end.far, scale(end.near).conj() * end.through);
                leaks[end.near] += scale(end.near).conj() * end.idle;
            }
        }

        let links = (couplings.0.iter().enumerate())
            .flat_map(|(high, lower)| {
                lower.iter().map(move |(&low, &couplings)| Link {
                    high,
                    low,
                    couplings,
                })
            })
            .collect();

        Self {
            no_load,
            leaks,
            links,
        }
    }

    /// Eliminates a part of the network, from the last of its buses to the second. The pivots name
    /// buses by their place in that list, and the first one's is empty.
    pub fn pivots(&self, buses: &[usize]) -> Vec<Pivot> {
        let places: BTreeMap<usize, usize> = buses.iter().copied().zip(0..).collect();
        let mut couplings = Couplings(vec![BTreeMap::new(); buses.len()]);
        for link in &self.links {
            if let (Some(&high), Some(&low)) = (places.get(&link.high), places.get(&link.low)) {
                couplings.add(high, low, link.couplings[0]);
                couplings.add(low, high, link.couplings[1]);
            }
        }
        let mut pivots = vec![Pivot::default(); buses.len()];
        for bus in (1..buses.len()).rev() {
            let lower = std::mem::take(&mut couplings.0[bus]);
            let total = (lower.values()).fold(Disc::default(), |sum, &[out, _]| sum + out);
            let impedance = total.inv();
            for (&row, &[_, inward]) in &lower {
                for (&column, &[out, _]) in &lower {
                    couplings.add(row, column, inward * out * impedance);
                }
            }
            let neighbours = lower.iter().map(|(&bus, &[out, inward])| Neighbour {
                bus,
                forward: inward * impedance,
                backward: out * impedance,
            });
            pivots[bus] = Pivot {
                impedance,
                neighbours: neighbours.collect(),
            };
        }
        pivots
    }

    /// A bus's least and greatest voltage, scaled.
    pub fn voltage_limits(&self, day: &Day, bus: usize) -> [f64; 2] {
        let limits = &day.network.buses[bus];
        [limits.v_min, limits.v_max].map(|limit| limit / abs(self.no_load[bus]))
    }
}
