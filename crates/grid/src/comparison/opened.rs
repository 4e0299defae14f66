//! Opens a network's loops, so that a tree is left. The lines of a stored proof depend on where.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use crate::{Branch, Complex, Network};

/// A mesh costs the square of its buses, in every round.
const MOST_CORE: usize = 250;
const MOST_LOOPS: usize = 24;
/// The proof starts from the losses at every rating, and each round multiplies those by about the square of the voltage that they drop.
const MOST_SQUARED_DROP: f64 = 0.25;

/// The shortest ways from the interface, and the branches that are on none.
#[derive(Clone, Debug)]
pub struct Opened {
    /// By bus. The interface is its own.
    pub parents: Vec<usize>,
    /// For each loop, two buses. The branches between them end at a *copy* of the second, which is never the interface.
    pub openings: Vec<[usize; 2]>,
}

impl Opened {
    /// `None` if the network can't be compared.
    pub fn new(network: &Network) -> Option<Self> {
        let mut between = BTreeMap::<[usize; 2], &Branch>::new();
        for (index, it) in network.branches.iter().enumerate() {
            let ends = [it.from.min(it.to), it.from.max(it.to)];
            let first = *between.entry(ends).or_insert(it);
            // Parallel branches count as one if they have the same ratio. Otherwise current circles in them.
            (it.tap == first.tap && (it.from == first.from || it.tap == Complex::ONE))
                .then_some(())?;
            let is_plain = || {
                let is_regulator = network.regulators.iter().any(|it| it.branch == index);
                it.is_rated() && it.impedance.im > 0.0 && !is_regulator
            };
            (ends[1] >= network.core || is_plain()).then_some(())?;
        }
        let loops = between.len() + 1 - network.buses.len();
        (network.core <= MOST_CORE && loops <= MOST_LOOPS).then_some(())?;
        let mut parents = shortest_ways(network.core, &between);
        parents.resize(network.buses.len(), 0);
        let mut openings = Vec::new();
        for &[near, far] in between.keys() {
            if far >= network.core {
                parents[far] = near;
            } else if parents[far] != near && parents[near] != far {
                openings.push([near, far]);
            }
        }
        let branch = |[a, b]: [usize; 2]| between[&[a.min(b), a.max(b)]];
        let is_fit = |&ends: &[usize; 2]| {
            let up = |&bus: &usize| Some(parents[bus]).filter(|_| bus > 0);
            let [one, other] = ends.map(|bus| BTreeSet::from_iter(successors(Some(bus), up)));
            let above = |&bus: &usize| (bus > 0).then(|| branch([bus, parents[bus]]));
            let round = one.symmetric_difference(&other).filter_map(above);
            let all = one.union(&other).filter_map(above).chain([branch(ends)]);
            let (length, lost) = all.fold((0.0, 0.0), |(length, lost), it| {
                let rating = it.limits[0].min(it.limits[1]);
                (length + size(it), lost + size(it) * rating * rating)
            });
            length * lost <= MOST_SQUARED_DROP
                && round.chain([branch(ends)]).all(|it| it.tap == Complex::ONE)
        };
        (openings.iter().all(is_fit)).then_some(Self { parents, openings })
    }
}

fn size(branch: &Branch) -> f64 {
    branch.impedance.norm_sqr().sqrt()
}

/// The parent of each bus of the `core`, by Dijkstra's method.
fn shortest_ways(core: usize, between: &BTreeMap<[usize; 2], &Branch>) -> Vec<usize> {
    let mut neighbours = vec![Vec::new(); core];
    for (&[a, b], branch) in between.iter().filter(|it| it.0[1] < core) {
        neighbours[a].push((b, size(branch)));
        neighbours[b].push((a, size(branch)));
    }
    let (mut parents, mut distances) = (vec![0; core], vec![f64::INFINITY; core]);
    let mut left = Vec::from_iter(0..core);
    distances[0] = 0.0;
    while let Some(&bus) = (left.iter()).min_by(|&&a, &&b| distances[a].total_cmp(&distances[b])) {
        left.retain(|&it| it != bus);
        for &(other, length) in &neighbours[bus] {
            if distances[bus] + length < distances[other] {
                (distances[other], parents[other]) = (distances[bus] + length, bus);
            }
        }
    }
    parents
}
