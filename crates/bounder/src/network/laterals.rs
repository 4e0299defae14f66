//! The subtrees that hang from the trunk. They have most of the lines, but little of the losses.
//!
//! So each gets discs for its flows, and in the first pass one sweep each way. It is worked on by itself,
//! in cells that stay in the fastest cache: the first is its root in the trunk, and the rest are its buses.

use std::iter::zip;
use std::ops;

use grid::cache::ahead;
use grid::{Complex, narrow};
use num_complex::Complex32;

use super::reach::Range;
use super::{Bus, Line, least};
use crate::ceilings::Ceiling;

/// A lateral's line and its child.
#[derive(Clone, Copy, Debug)]
pub struct Twig {
    pub line: Line,
    pub bus: Bus,
    /// Its place among all lines, and its parent's cell.
    pub index: usize,
    pub parent: usize,
}

/// All that hangs from one bus of the trunk.
#[derive(Clone, Debug)]
pub struct Lateral {
    pub root: usize,
    /// Each comes after its parent.
    pub twigs: ops::Range<usize>,
    pub ranges: ops::Range<usize>,
    /// One impedance that would lose about as much, at its root.
    pub impedance: Complex32,
    /// The most of its lines'.
    rounding: f32,
}

/// Where a bus is.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    /// In the trunk: this bus itself, or the one that its lateral hangs from.
    pub root: usize,
    /// 0 in the trunk.
    pub cell: usize,
    /// Its place among the trunk's buses, or else among the twigs.
    pub index: usize,
}

#[derive(Clone, Debug)]
pub struct Laterals {
    pub list: Vec<Lateral>,
    pub twigs: Vec<Twig>,
    /// By bus.
    pub places: Vec<Place>,
    /// The most cells that one needs.
    pub cells: usize,
}

impl Laterals {
    /// From the lines after the `first`. It sorts the devices' `ranges`: the trunk's first, and then by lateral.
    pub fn new(lines: &[Line], first: usize, buses: &[Bus], ranges: &mut [Range]) -> Self {
        let mut roots = vec![None; buses.len()];
        for line in &lines[first..] {
            roots[line.child] = roots[line.parent].or(Some(line.parent));
        }
        let root = |&index: &usize| roots[lines[index].child];
        let mut order = Vec::from_iter(first..lines.len());
        order.sort_by_key(root);
        // Like devices side by side take the same branches.
        ranges.sort_by_key(|range| (roots[range.bus], range.is_cut));

        let mut sizes = vec![0.0; buses.len()];
        for range in ranges.iter().filter(|range| roots[range.bus].is_some()) {
            sizes[range.bus] += range.size;
        }
        for line in lines[first..].iter().rev() {
            sizes[line.parent] += sizes[line.child];
        }
        let (mut places, mut in_trunk) = (Vec::new(), 0);
        for (bus, root) in roots.iter().enumerate() {
            places.push(Place {
                root: root.unwrap_or(bus),
                cell: 0,
                index: in_trunk,
            });
            in_trunk += usize::from(root.is_none());
        }
        let (mut list, mut twigs, mut cells) = (Vec::new(), Vec::with_capacity(order.len()), 0);
        for own in order.chunk_by(|one, other| root(one) == root(other)) {
            let root = lines[own[0]].parent;
            let size = sizes[root];
            let loss = |&index: &usize| lines[index].impedance * sizes[lines[index].child].powi(2);
            list.push(Lateral {
                root,
                twigs: twigs.len()..twigs.len() + own.len(),
                ranges: ranges.partition_point(|it| roots[it.bus] < Some(root))
                    ..ranges.partition_point(|it| roots[it.bus] <= Some(root)),
                impedance: own.iter().map(loss).sum::<Complex32>()
                    / (size * size).max(f32::MIN_POSITIVE),
                rounding: own.iter().map(|&it| lines[it].rounding).fold(0.0, f32::max),
            });
            for (cell, &index) in (1..).zip(own) {
                let line = lines[index];
                let (bus, parent) = (buses[line.child], places[line.parent].cell);
                places[line.child] = Place {
                    root,
                    cell,
                    index: twigs.len(),
                };
                twigs.push(Twig {
                    line,
                    bus,
                    index,
                    parent,
                });
            }
            cells = cells.max(own.len() + 1);
        }
        for range in ranges {
            range.cell = places[range.bus].cell;
        }
        Self {
            list,
            twigs,
            places,
            cells,
        }
    }
}

/// What a lateral brings to its root: its devices' outputs, and something within `spare` of `fixed`.
pub struct Arriving {
    pub fixed: Complex32,
    /// It also covers the rounding of that sum.
    pub spare: f32,
}

impl Lateral {
    /// Encloses each line's S in a disc, and sets its ceiling. `discs` is working space.
    #[inline(always)]
    pub fn enclose(
        &self,
        twigs: &[Twig],
        (fixed, ranges): (&[Complex], &[Range]),
        discs: &mut [(Complex32, f32)],
        ceilings: &mut [Ceiling],
    ) -> Arriving {
        let (twigs, ranges) = (&twigs[self.twigs.clone()], &ranges[self.ranges.clone()]);
        // No term is rounded more often than there are terms.
        let rounding = self.rounding + (2 * twigs.len() + ranges.len()) as f32 * f32::EPSILON;
        let (mut total, mut spare, mut size) = (Complex32::ZERO, 0.0, 0.0);
        for (twig, disc) in zip(twigs.iter().map(ahead), &mut discs[1..]) {
            let fixed = narrow(fixed[twig.line.child]);
            *disc = (fixed, twig.bus.leak + rounding * fixed.l1_norm());
            (total, spare, size) = (total + fixed, spare + twig.bus.leak, size + fixed.l1_norm());
        }
        for range in ranges {
            let ((centre, radius), disc) = (range.disc(), &mut discs[range.cell]);
            *disc = (disc.0 + centre, disc.1 + (radius + rounding * range.size));
            size += range.size;
        }
        discs[0] = Default::default();
        let raised = 1.0 + rounding;
        for (
            cell,
            Twig {
                line,
                bus,
                index,
                parent,
            },
        ) in twigs.iter().enumerate().rev()
        {
            let (centre, radius) = discs[cell + 1];
            let (radius, per_voltage) = (radius * raised + 1e-18, raised * bus.per_least[0]);
            let extent = centre.norm_sqr().sqrt() + radius;
            let current = least(extent * per_voltage, line.rating);
            let power = least(extent, current * line.voltages[0]);
            ceilings[*index] = Ceiling::within(line, bus, (centre, radius), [extent, current]);

            let loss = line.length * current * current;
            let moved = loss + line.skew * (power + loss);
            let above = &mut discs[*parent];
            *above = (above.0 + centre, above.1 + (radius + moved));
            spare += moved;
        }
        Arriving {
            fixed: total,
            spare: spare + rounding * (size + spare),
        }
    }
}
