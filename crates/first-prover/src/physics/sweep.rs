//! A meshed linear network as one list of steps `x[to] = x[base] + factor * x[from]`.
//!
//! Run on complex currents, the steps give the voltages and branch currents that those cause. Run
//! on magnitudes, they give M, which bounds the response to any currents no larger. The rounding
//! error of a complex run is at most [`Sweep::rounding`] times M, as for any sum of products.
//!
//! A branch's current comes from a voltage difference that has steps of its own. Subtracting two
//! bus voltages would lose most of the digits, and make M hundreds of times too large.

use std::collections::{BTreeMap, BTreeSet};

use num_complex::Complex32;

use super::Unproven;
use super::circuit::{Pivot, Terminal};
use super::disc::{Disc, abs};
use super::tile::{LANES, add_product, fused};
use crate::lanes::{C32s, F32s, Simd};

/// The relative error of one `f32` operation.
pub const UNIT: f64 = 0.5 * f32::EPSILON as f64;
/// A network whose sweep may round by more than this share is refused.
const MOST_ROUNDING: f64 = 0.1;

/// The slots are: the buses, the terminals, [`Sweep::interface`], a zero, and working space. The
/// first two parts are each padded to whole blocks of lanes.
#[derive(Clone, Debug)]
pub struct Sweep {
    steps: Vec<Step>,
    pub first_terminal: usize,
    /// The slot for the share of the injected currents that reaches the interface.
    pub interface: usize,
    /// Only this slot and the buses' need a value at the start.
    pub zero: usize,
    pub slots: usize,
    pub rounding: f64,
}

#[derive(Clone, Copy, Debug)]
struct Step {
    to: u32,
    base: u32,
    from: u32,
    factor: Complex32,
    size: f32,
}

impl Sweep {
    pub fn new(pivots: &[Pivot], terminals: &[Terminal]) -> Result<Self, Unproven> {
        let buses = pivots.len();
        let first_terminal = buses.next_multiple_of(LANES);
        let interface = first_terminal + terminals.len().next_multiple_of(LANES);
        let mut writer = Writer {
            pivots,
            steps: Vec::new(),
            roundings: vec![0.0; interface + 2],
            zero: interface + 1,
            differences: BTreeMap::new(),
        };
        let zero = writer.zero;

        for bus in (1..buses).rev() {
            for neighbour in &pivots[bus].neighbours {
                writer.step(neighbour.bus, neighbour.bus, neighbour.forward, bus);
            }
        }
        writer.step(interface, 0, Disc::default(), zero);
        writer.step(0, zero, Disc::default(), zero);
        // A bus with one neighbour drops its voltage by its own current, before that is overwritten.
        let hangs =
            |terminal: &Terminal| pivots[terminal.near.max(terminal.far)].neighbours.len() == 1;
        let (hanging, meshed): (Vec<_>, Vec<_>) = (first_terminal..)
            .zip(terminals)
            .partition(|(_, terminal)| hangs(terminal));
        for &(slot, terminal) in &hanging {
            let bus = terminal.near.max(terminal.far);
            let factor = terminal.through * pivots[bus].impedance;
            writer.step(
                slot,
                zero,
                if bus == terminal.near {
                    factor
                } else {
                    -factor
                },
                bus,
            );
        }
        let wanted = wanted_differences(pivots, meshed.iter().map(|&(_, terminal)| terminal));
        for (bus, others) in wanted.iter().enumerate().skip(1) {
            for &other in others.iter().chain(&[0]) {
                writer.find_difference(bus, other);
            }
        }
        for &(slot, terminal) in &meshed {
            let (across, through) =
                writer.difference(terminal.near, terminal.far, terminal.through);
            writer.step(slot, zero, through, across);
        }
        for (slot, terminal) in (first_terminal..)
            .zip(terminals)
            .filter(|(_, terminal)| terminal.idle.most() != 0.0)
        {
            writer.step(slot, slot, terminal.idle, terminal.near);
        }

        let longest = UNIT * writer.roundings.iter().copied().fold(0.0, f64::max);
        if longest > MOST_ROUNDING || !writer.steps.iter().all(|step| step.size.is_finite()) {
            return Err(Unproven::IllConditioned);
        }
        Ok(Self {
            steps: staggered(writer.steps, writer.roundings.len()),
            first_terminal,
            interface,
            zero,
            slots: writer.roundings.len(),
            rounding: longest / (1.0 - longest),
        })
    }

    /// Replaces the currents in the buses' slots by their response. Voltages leave out the
    /// interface's own, and currents leave out the no-load current.
    #[inline(always)]
    pub fn solve<S: Simd>(&self, simd: S, x: &mut [C32s]) {
        self.solve_each::<S, 1>(simd, x.as_chunks_mut().0);
    }

    /// [`Sweep::solve`] for several sets of lanes at once.
    #[inline(always)]
    pub fn solve_each<S: Simd, const N: usize>(&self, simd: S, x: &mut [[C32s; N]]) {
        for step in &self.steps {
            let (from, mut sums) = (x[step.from as usize], x[step.base as usize]);
            for (sum, from) in sums.iter_mut().zip(&from) {
                sum.store(add_product(from.load(simd), step.factor, sum.load(simd)));
            }
            x[step.to as usize] = sums;
        }
    }

    /// The same sweep, but of the terminals' slots only the given ones are right.
    pub fn only_for(&self, terminals: &[usize]) -> Self {
        let mut is_needed = vec![false; self.slots];
        is_needed[..self.first_terminal].fill(true);
        is_needed[self.interface] = true;
        for terminal in terminals {
            is_needed[self.first_terminal + terminal] = true;
        }
        let mut steps = self.steps.clone();
        steps.reverse();
        steps.retain(|step| {
            let is_kept = std::mem::take(&mut is_needed[step.to as usize]);
            is_needed[step.base as usize] |= is_kept;
            is_needed[step.from as usize] |= is_kept;
            is_kept
        });
        steps.reverse();
        Self { steps, ..*self }
    }

    /// Replaces the magnitudes in the buses' slots by M of them, to within [`Sweep::rounding`].
    #[inline(always)]
    pub fn bound<S: Simd>(&self, simd: S, x: &mut [F32s]) {
        for step in &self.steps {
            let from = x[step.from as usize].load(simd);
            let base = x[step.base as usize].load(simd);
            x[step.to as usize].store(fused(from, step.size, base));
        }
    }

    /// [`Sweep::solve`] for one case.
    pub fn solve_one(&self, currents: impl IntoIterator<Item = Complex32>) -> Vec<Complex32> {
        let mut x: Vec<Complex32> = currents.into_iter().collect();
        x.resize(self.slots, Complex32::ZERO);
        for step in &self.steps {
            x[step.to as usize] = x[step.base as usize] + step.factor * x[step.from as usize];
        }
        x
    }

    /// [`Sweep::bound`] for one case.
    pub fn bound_one(&self, currents: impl IntoIterator<Item = f32>) -> Vec<f32> {
        let mut x: Vec<f32> = currents.into_iter().collect();
        x.resize(self.slots, 0.0);
        for step in &self.steps {
            x[step.to as usize] = x[step.base as usize] + step.size * x[step.from as usize];
        }
        x
    }
}

/// The same steps with the same results, each as early as it can be. Neighbours then seldom wait
/// for each other.
fn staggered(steps: Vec<Step>, slots: usize) -> Vec<Step> {
    let (mut written, mut read) = (vec![0; slots], vec![0; slots]);
    let mut timed = Vec::new();
    for step in steps {
        let [to, base, from] = [step.to, step.base, step.from].map(|slot| slot as usize);
        let time = 1 + written[to]
            .max(read[to])
            .max(written[base].max(written[from]));
        (written[to], read[base], read[from]) = (time, read[base].max(time), read[from].max(time));
        timed.push((time, step));
    }
    timed.sort_by_key(|&(time, _)| time);
    timed.into_iter().map(|(_, step)| step).collect()
}

/// For each bus, the lower buses other than the interface from which its difference is needed.
fn wanted_differences<'a>(
    pivots: &[Pivot],
    terminals: impl Iterator<Item = &'a Terminal>,
) -> Vec<BTreeSet<usize>> {
    let mut wanted = vec![BTreeSet::new(); pivots.len()];
    let want = |wanted: &mut [BTreeSet<usize>], one: usize, other: usize| {
        if one != other && one.min(other) != 0 {
            wanted[one.max(other)].insert(one.min(other));
        }
    };
    for terminal in terminals {
        want(&mut wanted, terminal.near, terminal.far);
    }
    for bus in (1..wanted.len()).rev() {
        for other in wanted[bus].clone() {
            for neighbour in &pivots[bus].neighbours {
                want(&mut wanted, neighbour.bus, other);
            }
        }
    }
    wanted
}

struct Writer<'a> {
    pivots: &'a [Pivot],
    steps: Vec<Step>,
    /// For each slot, the most units of rounding on any path of steps that leads to it.
    roundings: Vec<f64>,
    zero: usize,
    differences: BTreeMap<(usize, usize), usize>,
}

impl Writer<'_> {
    /// Fused or not, a step rounds its sum by 2 units. The product takes 1.5 more, and the factor 2.
    fn step(&mut self, to: usize, base: usize, factor: Disc, from: usize) {
        self.roundings[to] = (self.roundings[base] + 2.0).max(self.roundings[from] + 5.5);
        self.steps.push(Step {
            to: to as u32,
            base: base as u32,
            from: from as u32,
            factor: Complex32::new(factor.centre.re as f32, factor.centre.im as f32),
            // So the factor's own uncertainty is at most one unit of its size.
            size: ((abs(factor.centre) + factor.radius / UNIT) as f32).next_up(),
        });
    }

    /// A slot and a factor whose product is `factor * (v_one - v_other)`.
    fn difference(&self, one: usize, other: usize, factor: Disc) -> (usize, Disc) {
        let slot = match (one.max(other), one.min(other)) {
            _ if one == other => self.zero,
            (high, 0) => high,
            pair => self.differences[&pair],
        };
        (slot, if one > other { factor } else { -factor })
    }

    /// Writes `v_bus - v_other = impedance * current + sum of backward * (v_neighbour - v_other)`.
    fn find_difference(&mut self, bus: usize, other: usize) {
        let pivot = &self.pivots[bus];
        let mut slot = bus;
        if other != 0 {
            slot = self.roundings.len();
            self.roundings.push(0.0);
            self.differences.insert((bus, other), slot);
        }
        if let [parent] = pivot.neighbours[..] {
            // A single neighbour has the weight 1, and is the only `other` but for the interface.
            let base = if other == 0 { parent.bus } else { self.zero };
            return self.step(slot, base, pivot.impedance, bus);
        }
        self.step(slot, self.zero, pivot.impedance, bus);
        for neighbour in pivot.neighbours.iter().filter(|next| next.bus != other) {
            let (from, weight) = self.difference(neighbour.bus, other, neighbour.backward);
            self.step(slot, slot, weight, from);
        }
    }
}
