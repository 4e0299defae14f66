//! One ceiling on the whole core's losses, in place of one for each line.
//!
//! The lines of a mesh can't all carry their most at once. Their losses add up to `dᴴ Z d`, where d is
//! what the buses inject, and each d is within a disc. Angles and Z count from the root: the bus
//! behind the feed, or else the interface.

use std::iter::zip;

use grid::lanes::{C32s, Simd, dispatch, prelude::*};
use grid::{Complex, Day, narrow, widen};
use num_complex::Complex32;

use super::flows::Flows;
use super::lines::{Lines, ROUNDING, up};
use super::mesh::{response, rounding};
use crate::physics::Unproven;
use crate::physics::circuit::Circuit;
use crate::physics::disc::{Disc, abs};
use crate::physics::sweep::Sweep;

/// Each round narrows the voltages, and so the currents.
const DISC_ROUNDS: usize = 2;
const BOTH: Complex = Complex::new(1.0, 1.0);

/// Every feasible state has `Σ z (l - 2 centre · S) <= bound`, in its real and its imaginary part.
/// The sum is over the core's lines, but for the feed.
#[derive(Clone, Debug)]
pub struct Totals {
    pub centres: Vec<Complex32>,
    pub bound: Complex,
}

/// The core, seen from its root.
#[derive(Debug)]
pub struct Rooted {
    /// The root, and the other buses behind it. The sweep has them in this order.
    buses: Vec<usize>,
    sweep: Sweep,
    negatives: Vec<Complex>,
}

impl Lines {
    /// A line's weight in the totals.
    #[inline(always)]
    pub fn weight(&self, line: usize) -> Complex32 {
        match self.feed == Some(line) {
            true => Complex32::ZERO,
            false => self.lines[line].impedance,
        }
    }
}

impl Rooted {
    pub fn new(day: &Day, lines: &Lines) -> Result<Self, Unproven> {
        let feed = lines.feed.filter(|&feed| feed < lines.core_lines);
        let root = feed.map_or(0, |feed| lines.lines[feed].child);
        let others = (1..lines.core_buses).filter(|&bus| bus != root);
        let buses = Vec::from_iter([root].into_iter().chain(others));
        let sweep = Sweep::new(&Circuit::new(day).pivots(&buses), &[])?;
        Ok(Self {
            negatives: dispatch!(simd => negatives(simd, &sweep, buses.len())),
            buses,
            sweep,
        })
    }

    pub fn totals(&self, lines: &Lines, flows: &Flows) -> Totals {
        let voltages = |injected: &[Disc]| self.voltages(lines, &self.rises(injected));
        let injected = lines.core_currents(&flows.core_powers, DISC_ROUNDS, voltages);
        let (rises, currents) = (self.rises(&injected), response(&lines.core, &injected));
        let error = |disc: &Disc| up(rounding(&lines.core) * disc.most());
        let errors = lines.core.bound_one(injected.iter().map(error));
        let voltages = self.voltages(lines, &rises);
        let (mut centres, mut bound) = (Vec::new(), self.spread(&injected, &rises));
        for (index, line) in lines.lines[..lines.core_lines].iter().enumerate() {
            let slot = lines.core.first_terminal + index;
            let (current, voltage) = (currents[slot], voltages[line.child]);
            let (centre, size) = (current.centre / voltage.centre, abs(current.centre));
            let most = current.most().min(flows.ceilings[index].current.into());
            let (weight, error) = (widen(lines.weight(index)), f64::from(errors[slot]));

            // The linear term is in I, and `centre · S` matches it only at the voltage's centre.
            let turning = abs(centre) * most * (voltage.radius + ROUNDING * voltage.most());
            let loose = 2.0 * (turning + error * (most + size + error));
            let reach = most + size + abs(centre) * f64::from(lines.buses[line.child].voltages[1]);
            let rounding = f64::from(2.0 * line.rounding * line.length) * reach * reach;
            let skew = 2.0 * f64::from(line.skew) * rises[line.parent].radius * current.radius;
            if lines.feed != Some(index) {
                bound += Complex::new(weight.re.abs(), weight.im.abs()) * loose
                    - weight * (size * size)
                    + BOTH * (rounding + skew);
            }
            centres.push(narrow(centre.conj()));
        }
        Totals { centres, bound }
    }

    /// For each bus of the core, a disc for its voltage less the root's.
    fn rises(&self, injected: &[Disc]) -> Vec<Disc> {
        let own = Vec::from_iter(self.buses.iter().map(|&bus| injected[bus]));
        let mut rises = vec![Disc::default(); injected.len()];
        for (&bus, rise) in zip(&self.buses, response(&self.sweep, &own)) {
            rises[bus] = rise;
        }
        rises
    }

    /// The root's voltage is real. A bus's own limits cut its real part down, which may give a smaller disc.
    fn voltages(&self, lines: &Lines, rises: &[Disc]) -> Vec<Disc> {
        let [lowest, highest] = lines.buses[self.buses[0]].voltages.map(f64::from);
        let voltage = |(bus, rise): (usize, &Disc)| {
            let [least, most] = lines.buses[bus].voltages.map(f64::from);
            let mut low = lowest + rise.centre.re - rise.radius;
            let high = most.min(highest + rise.centre.re + rise.radius);
            if low > 0.0 {
                let sideways = rise.centre.im.abs() + rise.radius;
                low = low.max((least * least - sideways * sideways).max(0.0).sqrt());
            }
            let whole = rise.radius + 0.5 * (highest - lowest);
            let cut = abs(Complex::new(0.5 * (high - low), rise.radius));
            let (middle, radius) = match cut < whole {
                true => (low.midpoint(high), cut),
                false => (lowest.midpoint(highest) + rise.centre.re, whole),
            };
            Disc {
                centre: Complex::new(middle, rise.centre.im),
                radius: radius + ROUNDING,
            }
        };
        rises.iter().enumerate().map(voltage).collect()
    }

    /// The most of `dᴴ (Re Z) d` and of `dᴴ (Im Z) d`, where d is the currents' offset from their centres.
    fn spread(&self, injected: &[Disc], rises: &[Disc]) -> Complex {
        let radius = |&bus: &usize| up(injected[bus].radius);
        let voltages = (self.sweep).solve_one(self.buses.iter().map(|bus| radius(bus).into()));
        let term = |((bus, voltage), negative): ((&usize, Complex32), &Complex)| {
            let radius = f64::from(radius(bus));
            let rounding = BOTH * (3.0 * rounding(&self.sweep) * rises[*bus].radius);
            (widen(voltage) + negative * radius + rounding) * radius
        };
        let terms = zip(zip(&self.buses, voltages), &self.negatives);
        terms.skip(1).map(term).sum()
    }
}

/// For each bus, the negative entries in its row and its column of Re Z and of Im Z, added up as
/// magnitudes. There are next to none, unless a line is capacitive or a loop's lines are unlike.
#[inline(always)]
fn negatives<S: Simd>(simd: S, sweep: &Sweep, buses: usize) -> Vec<Complex> {
    let (mut rows, mut sums) = (vec![C32s::ZERO; buses], vec![Complex::ZERO; buses]);
    let mut slots = vec![C32s::ZERO; sweep.slots];
    for (batch, sums) in sums.chunks_mut(C32s::LANES).enumerate() {
        slots.fill(C32s::ZERO);
        for lane in 0..sums.len() {
            slots[batch * C32s::LANES + lane].set_lane(lane, Complex32::ONE);
        }
        sweep.solve(simd, &mut slots);
        let mut columns = C32s::ZERO;
        for (row, voltage) in zip(&mut rows, &slots) {
            let mut below = -voltage.load(simd);
            (below.re, below.im) = (below.re.max(0.0), below.im.max(0.0));
            row.accumulate(below);
            columns.accumulate(below);
        }
        for (lane, sum) in sums.iter_mut().enumerate() {
            *sum = widen(columns.lane(lane));
        }
    }
    let rounding = 1.0 + ROUNDING + buses as f64 * f64::from(f32::EPSILON);
    let row_sum = |row: C32s| (0..C32s::LANES).map(move |lane| widen(row.lane(lane)));
    zip(rows, sums)
        .map(|(row, column)| (row_sum(row).sum::<Complex>() + column) * rounding)
        .collect()
}
