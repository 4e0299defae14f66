//! The network as trees of plain impedances, with voltages referred through the taps above them.

use std::collections::BTreeMap;

use grid::{Branch, Complex, Day};

use super::Power;
use crate::Cause;
use crate::numbers::{Disc, Interval, max};

const NO_TREE: Cause = Cause::Malformed("it is compared, but its network is not a tree");

/// Lists are by bus. Each split busbar but the first has a copy of the interface, after the day's buses.
pub struct Tree {
    pub busbars: Vec<usize>,
    /// Each is after the one that feeds it.
    pub spans: Vec<Span>,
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
        let grid::Network {
            buses, branches, ..
        } = &*day.network;
        let count = buses.len() + day.split_busbars.len().saturating_sub(1);
        let busbars = Vec::from_iter([0].into_iter().chain(buses.len()..count));
        let ends = |index: usize| {
            let busbar = day.split_busbars.iter().position(|&head| head == index);
            let own = [branches[index].from, branches[index].to];
            own.map(|bus| match bus {
                0 => busbars[busbar.unwrap_or(0)],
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
        Ok(tree)
    }

    /// The number of buses.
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
        let (turns, limits) = (Disc::of(tap).norm_sqr(), &network.buses[bus]);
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
            ratings,
        });
        Ok(())
    }

    fn add_shunt(&mut self, bus: usize, admittance: Complex, scale: Interval) {
        self.shunts[bus] += Power::of(-admittance.conj()) * (Interval::of(1.0) / scale);
    }
}
