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

use super::disc::{Disc, Enclosing, abs};
use super::fine::Fine;
use crate::physics::lanes::UNIT;

/// A pivot whose radius is a greater share than this would add to M at every step that it enters.
const MOST_RADIUS: f64 = UNIT / 16384.0;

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

impl Terminal {
    /// The same, with its buses at their `places`.
    pub fn renumbered(&self, places: &BTreeMap<usize, usize>) -> Self {
        Self {
            near: places[&self.near],
            far: places[&self.far],
            ..*self
        }
    }
}

/// A branch's from end and to end. The voltages are scaled by `no_load`, and the currents aren't.
pub fn terminals(branch: &Branch, no_load: &[Complex]) -> [Terminal; 2] {
    let (buses, (series, inner, outwards)) = ([branch.from, branch.to], sides(branch, no_load));
    [0, 1].map(|end| {
        let [near, far, outwards]: [Disc; 3] = [inner[end], inner[1 - end], outwards[end]];
        Terminal {
            near: buses[end],
            far: buses[1 - end],
            through: outwards * series * far,
            idle: outwards * (series * (near - far) + Disc::exact(branch.shunts[end]) * near),
        }
    })
}

/// A branch's series admittance. Then for each end, its no-load voltage within the tap, and the
/// factor on the current that leaves through that.
fn sides<T: Enclosing>(branch: &Branch, no_load: &[Complex]) -> (T, [T; 2], [T; 2]) {
    let ratio = T::of(branch.tap).inverse();
    (
        T::of(branch.impedance).inverse(),
        [
            T::of(no_load[branch.from]) * ratio,
            T::of(no_load[branch.to]),
        ],
        [ratio.conjugate(), T::of(Complex::ONE)],
    )
}

/// For each bus k and lower neighbour j, the couplings c_kj and c_jk.
struct Couplings<T>(Vec<BTreeMap<usize, [T; 2]>>);

impl<T: Enclosing> Couplings<T> {
    fn new(buses: usize) -> Self {
        Self(vec![BTreeMap::new(); buses])
    }

    /// Adds a branch, whose buses have these `places`.
    fn connect(&mut self, branch: &Branch, no_load: &[Complex], places: [usize; 2]) {
        let (series, inner, outwards) = sides::<T>(branch, no_load);
        for (end, bus) in [branch.from, branch.to].into_iter().enumerate() {
            let through = outwards[end] * series * inner[1 - end];
            let coupling = T::of(no_load[bus]).conjugate() * through;
            self.add(places[end], places[1 - end], coupling);
        }
    }

    fn add(&mut self, row: usize, column: usize, value: T) {
        if row != column {
            let pair = self.0[row.max(column)].entry(row.min(column)).or_default();
            let own = &mut pair[usize::from(row < column)];
            *own = *own + value;
        }
    }

    /// From the last bus to the second.
    fn eliminate(mut self) -> Vec<Pivot> {
        let mut pivots = vec![Pivot::default(); self.0.len()];
        for bus in (1..pivots.len()).rev() {
            let lower = std::mem::take(&mut self.0[bus]);
            let total = (lower.values()).fold(T::default(), |sum, &[out, _]| sum + out);
            let impedance = total.inverse();
            for (&row, &[_, inward]) in &lower {
                for (&column, &[out, _]) in &lower {
                    self.add(row, column, inward * out * impedance);
                }
            }
            let neighbours = lower.iter().map(|(&bus, &[out, inward])| Neighbour {
                bus,
                forward: (inward * impedance).disc(),
                backward: (out * impedance).disc(),
            });
            pivots[bus] = Pivot {
                impedance: impedance.disc(),
                neighbours: neighbours.collect(),
            };
        }
        pivots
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
        let mut couplings = Couplings::new(leaks.len());
        for branch in &network.branches {
            couplings.connect(branch, &no_load, [branch.from, branch.to]);
            for end in terminals(branch, &no_load) {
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

    /// [`pivots`] of some of its buses.
    pub fn pivots(&self, day: &Day, buses: &[usize]) -> Vec<Pivot> {
        let rough = pivots(&self.links, buses);
        self.refined(day, buses, &rough).unwrap_or(rough)
    }

    /// Those pivots with twice the digits, if the `rough` ones have lost too many.
    pub fn refined(&self, day: &Day, buses: &[usize], rough: &[Pivot]) -> Option<Vec<Pivot>> {
        let is_sharp = |it: &Pivot| it.impedance.radius <= MOST_RADIUS * abs(it.impedance.centre);
        (!rough.iter().all(is_sharp)).then_some(())?;
        let places: BTreeMap<usize, usize> = buses.iter().copied().zip(0..).collect();
        let mut couplings = Couplings::<Fine>::new(buses.len());
        for branch in &day.network.branches {
            if let (Some(&from), Some(&to)) = (places.get(&branch.from), places.get(&branch.to)) {
                couplings.connect(branch, &self.no_load, [from, to]);
            }
        }
        Some(couplings.eliminate())
    }

    /// A bus's least and greatest voltage, scaled.
    pub fn voltage_limits(&self, day: &Day, bus: usize) -> [f64; 2] {
        let limits = &day.network.buses[bus];
        [limits.v_min, limits.v_max].map(|limit| limit / abs(self.no_load[bus]))
    }
}

/// Eliminates a part of the network, from the last of its buses to the second. The pivots name
/// buses by their place in that list, and the first one's is empty.
pub fn pivots(links: &[Link], buses: &[usize]) -> Vec<Pivot> {
    let places: BTreeMap<usize, usize> = buses.iter().copied().zip(0..).collect();
    let mut couplings = Couplings::new(buses.len());
    for link in links {
        if let (Some(&high), Some(&low)) = (places.get(&link.high), places.get(&link.low)) {
            couplings.add(high, low, link.couplings[0]);
            couplings.add(low, high, link.couplings[1]);
        }
    }
    couplings.eliminate()
}
