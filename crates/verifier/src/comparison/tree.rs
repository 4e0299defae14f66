//! The network as trees and meshes of plain impedances, with voltages referred through the taps above them.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use grid::{Branch, Complex, Day, Opened};

use super::Power;
use super::mesh::{Member, Mesh};
use crate::Cause;
use crate::numbers::{Disc, Interval, max, min, up};

const ENTRIES_PER_BUS: usize = 4;
const NO_TREE: Cause = Cause::Malformed("its network can't be compared");

/// Lists are by bus. Each split busbar but the first has a copy of the interface, after the day's buses.
/// Or else each opened loop ends at a copy of a bus there. Nothing rests on where `grid` opens them.
pub struct Tree {
    pub busbars: Vec<usize>,
    /// Those that are in no mesh. Each is after the one that feeds it.
    pub spans: Vec<Span>,
    /// They hang from the interface.
    pub meshes: Vec<Mesh>,
    /// Its W over its true squared voltage.
    pub scales: Vec<Interval>,
    /// What its shunts give for each unit of W.
    pub shunts: Vec<Power>,
    /// The W of its lower limit, and of its upper one.
    pub limits: Vec<[Interval; 2]>,
}

/// All the branches between a bus and its parent.
pub struct Span {
    pub bus: usize,
    pub parent: usize,
    pub z: Power,
    pub z_squared: Interval,
    pub z_size: f64,
    /// x̂. It is 0 under a regulator.
    pub compared: f64,
    pub held: Option<Held>,
    has_tap: bool,
    pub ratings: Vec<Rating>,
}

/// One end of a branch keeps its rating if |F + `offset` W| ≤ `current` √W.
pub struct Rating {
    pub offset: Power,
    pub current: f64,
    pub branch: usize,
}

/// The W of a bus that a regulator holds.
#[derive(Clone, Copy)]
pub struct Held {
    pub middle: f64,
    pub band: Interval,
}

impl Tree {
    pub fn new(day: &Day) -> Result<Self, Cause> {
        Self::opened_at(day, &Opened::new(&day.network).ok_or(NO_TREE)?.openings)
    }

    /// Each of the `openings` has two buses, and the branches between them end at a copy of the second.
    pub(super) fn opened_at(day: &Day, openings: &[[usize; 2]]) -> Result<Self, Cause> {
        let grid::Network {
            buses, branches, ..
        } = &*day.network;
        let splits = day.split_busbars.len().saturating_sub(1);
        if splits > 0 && !openings.is_empty() {
            return Err(NO_TREE);
        }
        let count = buses.len() + splits + openings.len();
        let busbars = Vec::from_iter([0].into_iter().chain(buses.len()..buses.len() + splits));
        let ends = |index: usize| {
            let busbar = day.split_busbars.iter().position(|&head| head == index);
            let own = [branches[index].from, branches[index].to];
            let opening = (openings.iter()).position(|&[a, b]| own == [a, b] || own == [b, a]);
            own.map(|bus| match opening {
                Some(it) if bus == openings[it][1] => buses.len() + it,
                _ if bus == 0 => busbars[busbar.unwrap_or(0)],
                _ => bus,
            })
        };
        let mut joined = vec![BTreeMap::<usize, Vec<usize>>::new(); count];
        for index in 0..branches.len() {
            let [from, to] = ends(index);
            joined[from].entry(to).or_default().push(index);
            joined[to].entry(from).or_default().push(index);
        }
        let mut tree = Self {
            spans: Vec::new(),
            meshes: Vec::new(),
            scales: vec![Interval::of(1.0); count],
            shunts: vec![Power::ZERO; count],
            limits: Vec::new(),
            busbars: busbars.clone(),
        };
        let (mut order, mut is_met) = (busbars.clone(), vec![false; count]);
        busbars.iter().for_each(|&it| is_met[it] = true);
        for next in 0..count {
            let parent = *order.get(next).ok_or(NO_TREE)?;
            for (bus, side_by_side) in std::mem::take(&mut joined[parent]) {
                if std::mem::replace(&mut is_met[bus], true) {
                    return Err(NO_TREE);
                }
                joined[bus].remove(&parent);
                order.push(bus);
                tree.hang(day, [parent, bus], &side_by_side, ends)?;
            }
        }
        for (bus, own) in buses.iter().enumerate() {
            tree.add_shunt(bus, own.shunt, tree.scales[bus]);
            let limits = [own.v_min, own.v_max].map(|it| Interval::of(it).squared());
            tree.limits.push(limits.map(|it| it * tree.scales[bus]));
        }
        let copies = Vec::from_iter((buses.len()..).zip(openings.iter().map(|it| it[1])));
        for &(_, original) in &copies {
            tree.limits.push(tree.limits[original]);
        }
        tree.close(&copies)?;
        Ok(tree)
    }

    /// Moves the spans on the ways to each copy and its original into meshes.
    fn close(&mut self, copies: &[(usize, usize)]) -> Result<(), Cause> {
        let mut parents = vec![None; self.len()];
        for span in &self.spans {
            parents[span.bus] = Some(span.parent).filter(|&it| it > 0);
        }
        let mut groups: Vec<BTreeSet<usize>> = Vec::new();
        for &(copy, original) in copies {
            let ways = [copy, original].map(|it| successors(Some(it), |&bus| parents[bus]));
            let mut own = BTreeSet::from_iter(ways.into_iter().flatten());
            let met = Vec::from_iter(groups.extract_if(.., |it| !it.is_disjoint(&own)));
            own.extend(met.into_iter().flatten());
            groups.push(own);
        }
        for group in groups {
            let spans = Vec::from_iter(self.spans.extract_if(.., |it| group.contains(&it.bus)));
            let buses = Vec::from_iter(spans.iter().map(|it| it.bus));
            let find = |bus: usize| buses.iter().position(|&it| it == bus);
            let members = Vec::from_iter(spans.into_iter().map(|span| {
                let highest = self.limits[span.bus][1].sqrt();
                let currents = span
                    .ratings
                    .iter()
                    .map(|it| highest * it.offset.size() + it.current);
                Member {
                    parent: find(span.parent),
                    original: copies
                        .iter()
                        .find(|it| it.0 == span.bus)
                        .and_then(|it| find(it.1)),
                    most_loss: up(currents
                        .map(|it| it.squared().high)
                        .fold(f64::INFINITY, min)),
                    span,
                }
            }));
            let is_plain = |it: &Member| {
                it.span.held.is_none() && it.span.compared > 0.0 && it.most_loss.is_finite()
            };
            if group.contains(&0) || !members.iter().all(is_plain) {
                return Err(NO_TREE);
            }
            let mesh = Mesh::new(members);
            let mut in_loops = mesh.loops.iter().flat_map(|it| &it.members);
            if in_loops.any(|it| mesh.members[it.0].span.has_tap) {
                return Err(NO_TREE);
            }
            self.meshes.push(mesh);
        }
        Ok(())
    }

    /// Those in meshes too, each after the one that feeds it.
    pub fn all_spans(&self) -> impl DoubleEndedIterator<Item = &Span> {
        let members = self.meshes.iter().flat_map(|it| &it.members);
        members.map(|it| &it.span).chain(&self.spans)
    }

    /// About what a round costs, as a number of buses.
    pub fn effort(&self) -> usize {
        let entries = self.meshes.iter().map(|it| it.members.len().pow(2));
        self.len() + entries.sum::<usize>() / ENTRIES_PER_BUS
    }

    /// The number of buses and copies.
    pub fn len(&self) -> usize {
        self.scales.len()
    }

    fn hang(
        &mut self,
        day: &Day,
        [parent, bus]: [usize; 2],
        side_by_side: &[usize],
        ends: impl Fn(usize) -> [usize; 2],
    ) -> Result<(), Cause> {
        let network = &*day.network;
        let (first, each) = (side_by_side[0], side_by_side.iter());
        let (tap, each) = (
            network.branches[first].tap,
            each.map(|&it| (it, &network.branches[it])),
        );
        let is_alike = |(index, it): (usize, &Branch)| {
            it.tap == tap && (tap == Complex::ONE || ends(index) == ends(first))
        };
        let mut regulators = network.regulators.iter();
        let regulator = regulators.find(|it| side_by_side.contains(&it.branch));
        let is_outwards = ends(first) == [parent, bus];
        let is_plain = side_by_side.len() == 1 && is_outwards && tap == Complex::ONE;
        if !each.clone().all(is_alike) || regulator.is_some() && !is_plain {
            return Err(NO_TREE);
        }
        let (turns, limits) = (
            Disc::of(tap).norm_sqr(),
            &network.buses[network.branches[first].to],
        );
        self.scales[bus] = match regulator {
            Some(it) if it.band[0] < limits.v_min || it.band[1] > limits.v_max => {
                return Err(Cause::Limit(format!("the voltage of {}", limits.name)));
            }
            Some(_) => Interval::of(1.0),
            None if tap == Complex::ONE => self.scales[parent],
            None if is_outwards => self.scales[parent] * turns,
            None => self.scales[parent] / turns,
        };
        // The pi section is on the to side of the tap.
        let scale = self.scales[ends(first)[1]];
        let admittance = |(_, it): (usize, &Branch)| Disc::of(it.impedance).inverse();
        let z = match side_by_side.len() {
            1 => Disc::of(network.branches[first].impedance),
            _ => each.clone().map(admittance).sum::<Disc>().inverse(),
        };
        let mut ratings = Vec::new();
        for (index, branch) in each {
            let share = z * Disc::of(branch.impedance).inverse();
            for (end, at) in ends(index).into_iter().enumerate() {
                let shunt = Disc::of(branch.shunts[end]);
                self.add_shunt(at, branch.shunts[end], scale);
                if branch.limits[end] == f64::INFINITY {
                    continue;
                }
                // That end's current is one multiple of the current in z, plus another of this bus's voltage.
                let [by_current, by_voltage] = match at == bus {
                    true => [share, shunt],
                    false => [share + shunt * z, -shunt],
                };
                let offset = Power::of_disc((by_voltage * by_current.inverse()).conj());
                let ratio = [turns.sqrt(), Interval::of(1.0)][end];
                ratings.push(Rating {
                    offset: offset * (Interval::of(1.0) / scale),
                    current: (ratio * branch.limits[end] / (by_current.norm_sqr() * scale).sqrt())
                        .low,
                    branch: index,
                });
            }
        }
        let z = Power::of_disc(z) * scale;
        let z_squared = z.p.squared() + z.q.squared();
        self.spans.push(Span {
            bus,
            parent,
            z,
            z_squared,
            z_size: z_squared.sqrt().high,
            compared: regulator.map_or(max(z.q.low, 0.0), |_| 0.0),
            held: regulator.map(|it| Held {
                middle: it.square(),
                band: Interval::new(it.band[0], it.band[1]).squared(),
            }),
            has_tap: tap != Complex::ONE,
            ratings,
        });
        Ok(())
    }

    fn add_shunt(&mut self, bus: usize, admittance: Complex, scale: Interval) {
        self.shunts[bus] += Power::of(-admittance.conj()) * (Interval::of(1.0) / scale);
    }
}
