//! One ceiling on the whole core's losses, in place of one for each line.
//!
//! The lines of a mesh can't all carry their most at once. Their losses add up to `dᴴ Z d`, where d is
//! what the buses inject, and each d is within a disc. Angles and Z count from the root: the bus
//! behind the feed, or else the interface.

use std::iter::zip;

use certificate::physics::Unproven;
use certificate::physics::circuit::Circuit;
use certificate::physics::disc::{Disc, abs};
use certificate::physics::sweep::Sweep;
use grid::lanes::{C32s, Simd, dispatch, prelude::*};
use grid::{Complex, Day, narrow, widen};
use num_complex::Complex32;
use summary::polygon::dot;

use super::Flows;
use super::mesh::{respond_to_block, response, rounding};
use super::offsets::Offset;
use crate::network::{Lines, ROUNDING, up};

const BOTH: Complex = Complex::new(1.0, 1.0);

/// One inequality for the active losses, and one for the reactive: on every feasible state, the core's
/// lines' rows add up to at most the bound.
#[derive(Clone, Debug)]
pub struct Totals {
    pub rows: Vec<[Row; 2]>,
    pub bounds: [f64; 2],
}

/// `power · S + current l + voltage w_child`.
#[derive(Clone, Copy, Debug)]
pub struct Row {
    pub power: Complex32,
    pub current: f32,
    pub voltage: f32,
}

/// The core, seen from its root.
#[derive(Debug)]
pub struct Rooted {
    /// The root, and the other buses behind it. The sweep has them in this order.
    buses: Vec<usize>,
    sweep: Sweep,
    negatives: Vec<Complex>,
}

impl Rooted {
    pub fn new(day: &Day, lines: &Lines) -> Result<Self, Unproven> {
        let feed = lines.feed.filter(|&feed| feed < lines.core_lines);
        let root = feed.map_or(0, |feed| lines.lines[feed].child);
        let others = (1..lines.core_buses).filter(|&bus| bus != root);
        let buses = Vec::from_iter([root].into_iter().chain(others));
        let sweep = Sweep::new(&Circuit::new(day).pivots(day, &buses), &[])?;
        Ok(Self {
            negatives: dispatch!(simd => negatives(simd, &sweep, buses.len())),
            buses,
            sweep,
        })
    }

    #[inline(always)]
    pub fn totals<S: Simd>(&self, simd: S, lines: &Lines, flows: &Flows) -> Totals {
        let voltages = |injected: &[Disc]| self.voltages(lines, &self.rises(injected));
        let injected = lines.core_currents(&flows.core_powers, voltages);
        let rises = self.rises(&injected);
        let (voltages, (mut bound, weights)) =
            (self.voltages(lines, &rises), self.spread(&injected, &rises));
        let mut offsets = vec![Offset::default(); lines.core_buses];
        for &bus in &self.buses[1..] {
            let (Disc { centre, radius }, rise) = (injected[bus], rises[bus]);
            let voltage = (voltages[bus], rise.centre.im.abs() + rise.radius);
            offsets[bus] = Offset::new(
                flows.core_corners(simd, bus),
                centre,
                &lines.buses[bus],
                voltage,
            );
            bound += weights[bus] * (offsets[bus].bound - radius * radius);
        }
        let buses = Buses {
            injected,
            rises,
            voltages,
            offsets,
            weights,
        };
        buses.totals(lines, flows, bound)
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
    /// With it comes what each falls by, for each unit that a bus's `|d|²` is short of its most.
    fn spread(&self, injected: &[Disc], rises: &[Disc]) -> (Complex, Vec<Complex>) {
        let radius = |&bus: &usize| up(injected[bus].radius);
        let voltages = (self.sweep).solve_one(self.buses.iter().map(|bus| radius(bus).into()));
        let (mut most, mut weights) = (Complex::ZERO, vec![Complex::ZERO; injected.len()]);
        for ((bus, voltage), negative) in zip(zip(&self.buses, voltages), &self.negatives).skip(1) {
            let (radius, voltage) = (f64::from(radius(bus)), widen(voltage));
            let rounding = BOTH * (6.0 * rounding(&self.sweep) * rises[*bus].radius);
            most += (voltage + negative * radius + rounding) * radius;
            weights[*bus] = Complex::new(voltage.re.max(0.0), voltage.im.max(0.0)) / radius;
        }
        (most, weights)
    }
}

/// What is known of each bus of the core.
pub struct Buses {
    pub injected: Vec<Disc>,
    pub rises: Vec<Disc>,
    pub voltages: Vec<Disc>,
    pub offsets: Vec<Offset>,
    pub weights: Vec<Complex>,
}

impl Buses {
    /// Restates the losses of the offsets' currents, and the buses' powers, in terms of the lines.
    pub fn totals(&self, lines: &Lines, flows: &Flows, mut bound: Complex) -> Totals {
        let currents = response(&lines.core, &self.injected);
        let error = |disc: &Disc| up(rounding(&lines.core) * disc.most());
        let errors = lines.core.bound_one(self.injected.iter().map(error));
        let mut rows = Vec::with_capacity(lines.core_lines);
        for (index, line) in lines.lines[..lines.core_lines].iter().enumerate() {
            let slot = lines.core.first_terminal + index;
            let (current, voltage) = (currents[slot], self.voltages[line.child]);
            let (centre, size) = (current.centre / voltage.centre, abs(current.centre));
            let most = current.most().min(flows.ceilings[index].current.into());
            let (z, error) = (widen(line.impedance), f64::from(errors[slot]));
            let (highest, length) = (f64::from(line.voltages[0]), f64::from(line.length));

            // The linear term is in I, and `centre · S` matches it only at the voltage's centre.
            let turning = abs(centre) * most * (voltage.radius + ROUNDING * voltage.most());
            let loose = 2.0 * (turning + error * (most + size + error));
            let skew = 4.0 * f64::from(line.skew) * self.rises[line.parent].radius * current.radius;
            let [parent, child] = [line.parent, line.child].map(|bus| self.offsets[bus]);
            let [above, below] = [line.parent, line.child].map(|bus| self.weights[bus]);
            let (arriving, power) = (
                parent.power * widen(line.ratio),
                most * (highest + length * most),
            );
            let of_voltage = if line.slot == line.child {
                child.voltage
            } else {
                0.0
            };
            let reach = most + size + abs(centre) * highest;
            let sizes = BOTH * (length * reach * reach)
                + above * (arriving.l1_norm() * power)
                + below * (child.power.l1_norm() * power - of_voltage * highest * highest);
            let weight = if lines.feed == Some(index) {
                Complex::ZERO
            } else {
                z
            };
            if lines.feed != Some(index) {
                bound += Complex::new(z.re.abs(), z.im.abs()) * loose - z * (size * size)
                    + sizes * f64::from(2.0 * line.rounding)
                    + BOTH * skew;
            }
            let row = |weight: f64, above: f64, below: f64| Row {
                power: narrow(
                    centre.conj() * (-2.0 * weight) + arriving * above - child.power * below,
                ),
                current: (weight - dot(arriving, z) * above) as f32,
                voltage: (-of_voltage * below) as f32,
            };
            rows.push([
                row(weight.re, above.re, below.re),
                row(weight.im, above.im, below.im),
            ]);
        }
        Totals {
            rows,
            bounds: [bound.re, bound.im],
        }
    }
}

/// For each bus, the negative entries in its row and its column of Re Z and of Im Z, added up as
/// magnitudes. There are next to none, unless a line is capacitive or a loop's lines are unlike.
#[inline(always)]
fn negatives<S: Simd>(simd: S, sweep: &Sweep, buses: usize) -> Vec<Complex> {
    let (mut rows, mut sums) = (vec![C32s::ZERO; buses], vec![Complex::ZERO; buses]);
    let mut slots = Vec::new();
    for (batch, sums) in sums.chunks_mut(C32s::LANES).enumerate() {
        respond_to_block(simd, sweep, (batch, buses), &mut slots);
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
