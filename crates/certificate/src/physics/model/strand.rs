//! A *strand* is a few buses of a mesh in a row, between two that are kept. The proof follows a term
//! through it as a few sums, with fixed weights. With a and b for its ends, exactly,
//!
//! ```text
//! e_j = α_j e_a + (1 - α_j) e_b + sum of Z_jk i_k
//! ```
//!
//! where Z is its response while its ends are held. Each end then gets a share of every i_k.

use std::ops::Range;

use grid::{Complex, narrow};
use num_complex::Complex32;

use super::circuit::{Pivot, Terminal};
use super::cuts::MOST_MEMBERS;
use super::disc::{Disc, abs};
use crate::physics::lanes::UNIT;

/// A coefficient, and a size of which its own uncertainty is at most two units.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weight {
    pub value: Complex32,
    pub size: f32,
}

impl Weight {
    pub const ONE: Self = Self {
        value: Complex32::ONE,
        size: 1.0,
    };

    pub fn new(exact: Disc) -> Self {
        Self {
            value: narrow(exact.centre),
            size: above(abs(exact.centre) + exact.radius / UNIT),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Member {
    /// Its place among the mesh's buses, but for the root.
    pub bus: usize,
    /// The share of its current that each end gets.
    pub shares: [Weight; 2],
    /// Its pivot. The shares that go to the bus before it and to b, and its impedance. Then the
    /// weight in its e of the bus before it.
    pub forward: [Weight; 2],
    pub impedance: Weight,
    pub backward: Weight,
    /// The most of |α| and of |1 - α|, and of |Z_jk| over all j.
    pub weights: [f32; 2],
    pub most_rise: f32,
}

#[derive(Clone, Debug, Default)]
pub struct Strand {
    /// The slots of its ends in the outline's sweep, and that of e_a - e_b.
    pub ends: [usize; 2],
    pub across: usize,
    /// Its buses' places among the mesh's, but for the root.
    pub buses: Range<usize>,
    pub members: Vec<Member>,
    /// Those of them that anything hangs from.
    pub hosts: Vec<Member>,
    /// About the α of its first bus and of its last, from 0 to 1. The others' lie `along` the way
    /// between those, and none is further off than `skew`.
    pub blends: [f32; 2],
    pub skew: f32,
    /// For each of its buses, from 0 at the first to 1 at the last.
    pub along: [f32; MOST_MEMBERS],
    /// The most of |α| + |1 - α|.
    pub stretch: f32,
}

/// A current in a strand: the sum of three signed parts, and two that are only bounded.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gauge {
    /// The factors on e_a - e_b, and on what each end gets.
    pub weights: [Weight; 3],
    /// The most that the rest is, for each unit of the sum of |i_k|, and of |e_b|.
    pub per_current: f32,
    pub per_rise: f32,
}

/// A strand's exact response. Its lists have the two ends, and then its buses.
pub struct Response {
    ends: [usize; 2],
    buses: Range<usize>,
    /// α.
    blend: Vec<Disc>,
    /// For a unit of current at each bus: what each end gets, and every e.
    columns: Vec<([Disc; 2], Vec<Disc>)>,
}

impl Response {
    /// Buses go by their pivots. Its ends are lower than its own. A whole mesh has its root for both.
    pub fn new(pivots: &[Pivot], ends: [usize; 2], buses: Range<usize>) -> Self {
        let mut own = Self {
            ends,
            buses,
            blend: Vec::new(),
            columns: Vec::new(),
        };
        own.blend = own.solve(pivots, None).1;
        own.columns = (own.buses.clone().map(|bus| own.solve(pivots, Some(bus)))).collect();
        own
    }

    fn place(&self, bus: usize) -> usize {
        let end = self.ends.iter().position(|&end| end == bus);
        end.unwrap_or_else(|| 2 + bus - self.buses.start)
    }

    /// One bus's e for a unit of current at another, which may be an end.
    pub fn impedance(&self, bus: usize, source: usize) -> Disc {
        let column = source
            .checked_sub(self.buses.start)
            .map(|it| &self.columns[it].1);
        column.map_or(Disc::default(), |rises| rises[self.place(bus)])
    }

    /// The same for a terminal's current.
    pub fn current(&self, terminal: &Terminal, source: usize) -> Disc {
        let [near, far] = [terminal.near, terminal.far].map(|bus| self.impedance(bus, source));
        terminal.through * (near - far) + terminal.idle * near
    }

    /// The same for what its first end gets, of which the source may be that end.
    pub fn share(&self, source: usize) -> Disc {
        source
            .checked_sub(self.buses.start)
            .map_or(Disc::ONE, |it| self.columns[it].0[0])
    }

    /// The response to a unit of current at a bus, or else to e_a = 1.
    fn solve(&self, pivots: &[Pivot], source: Option<usize>) -> ([Disc; 2], Vec<Disc>) {
        let mut x = vec![Disc::default(); 2 + self.buses.len()];
        if let Some(bus) = source {
            x[self.place(bus)] = Disc::ONE;
        }
        for bus in self.buses.clone().rev() {
            for next in &pivots[bus].neighbours {
                let passed = next.forward * x[self.place(bus)];
                x[self.place(next.bus)] += passed;
            }
        }
        let shares = [x[0], x[1]];
        x[0] = source.map_or(Disc::ONE, |_| Disc::default());
        x[1] = Disc::default();
        for bus in self.buses.clone() {
            let mut rise = pivots[bus].impedance * x[self.place(bus)];
            for next in &pivots[bus].neighbours {
                rise += next.backward * x[self.place(next.bus)];
            }
            x[self.place(bus)] = rise;
        }
        (shares, x)
    }

    /// It has no hosts, and no slot for e_a - e_b yet.
    pub fn strand(&self, pivots: &[Pivot]) -> Strand {
        let alphas = &self.blend[2..];
        let blends = [0, alphas.len() - 1].map(|it| alphas[it].centre.re.clamp(0.0, 1.0) as f32);
        let (first, span) = (
            f64::from(blends[0]),
            f64::from(blends[1]) - f64::from(blends[0]),
        );
        let member = |index: usize| {
            let (own, alpha) = (self.buses.start + index, alphas[index]);
            let before = if index == 0 { self.ends[0] } else { own - 1 };
            let neighbour = |bus: usize| {
                let found = pivots[own].neighbours.iter().find(|it| it.bus == bus);
                found.expect("its buses are eliminated from the last to the first")
            };
            let (shares, rises) = &self.columns[index];
            Member {
                bus: own - 1,
                shares: shares.map(Weight::new),
                forward: [before, self.ends[1]].map(|it| Weight::new(neighbour(it).forward)),
                impedance: Weight::new(pivots[own].impedance),
                backward: Weight::new(neighbour(before).backward),
                weights: [alpha, Disc::ONE - alpha].map(|it| above(it.most())),
                most_rise: greatest(rises.iter().map(|it| it.most())),
            }
        };
        let members = Vec::from_iter((0..alphas.len()).map(member));
        let mut along = [0.0; MOST_MEMBERS];
        for (along, alpha) in along.iter_mut().zip(alphas) {
            let share = (alpha.centre.re - first) / span;
            *along = if share > 0.0 {
                share.min(1.0) as f32
            } else {
                0.0
            };
        }
        let skew = |(&along, &alpha): (&f32, &Disc)| {
            (alpha - Disc::exact((first + f64::from(along) * span).into())).most()
        };
        Strand {
            ends: self.ends,
            blends,
            skew: greatest(along.iter().zip(alphas).map(skew)),
            along,
            buses: self.buses.start - 1..self.buses.end - 1,
            stretch: greatest(alphas.iter().map(|&it| it.most() + (Disc::ONE - it).most())),
            members,
            ..Strand::default()
        }
    }

    /// For a terminal of one of its branches.
    pub fn gauge(&self, terminal: &Terminal) -> Gauge {
        let [near, far] = [terminal.near, terminal.far].map(|bus| self.place(bus));
        let current = |e: &[Disc]| terminal.through * (e[near] - e[far]) + terminal.idle * e[near];
        let own = Vec::from_iter(self.columns.iter().map(|(_, rises)| current(rises)));

        // The first branch carries just what its end gets, and so does the last. Any factors are sound.
        let exact_at = |bus: usize, end: usize| own[bus].centre / self.columns[bus].0[end].centre;
        let both = [exact_at(own.len() - 1, 0), exact_at(0, 1)];
        let gauge = |parts: [f64; 2]| {
            let factor = |end: usize| Some(both[end] * parts[end]).filter(|it| it.is_finite());
            let [a, b] = [0, 1].map(|end| Disc::exact(factor(end).unwrap_or(Complex::ZERO)));
            let left = (own.iter().zip(&self.columns))
                .map(|(&own, (shares, _))| (own - a * shares[0] - b * shares[1]).most());
            Gauge {
                weights: [current(&self.blend), a, b].map(Weight::new),
                per_current: greatest(left),
                per_rise: above(terminal.idle.most()),
            }
        };
        let better = |one: Gauge, other: Gauge| match other.per_current < one.per_current {
            true => other,
            false => one,
        };
        let others = [[1.0, 0.0], [0.0, 1.0], [0.5, 0.5]].map(gauge);
        others.into_iter().fold(gauge([0.0; 2]), better)
    }
}

/// With room for the rounding of the few operations that it enters.
pub fn above(value: f64) -> f32 {
    (value * (1.0 + 64.0 * UNIT)) as f32
}

fn greatest(values: impl Iterator<Item = f64>) -> f32 {
    above(values.fold(0.0, f64::max))
}
