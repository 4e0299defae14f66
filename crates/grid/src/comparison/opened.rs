//! Opens a network's loops, so that a tree is left. The lines of a stored proof depend on where.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use crate::{Branch, Complex, Day, Network};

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
    /// Whether the proof can start from the network's own ratings.
    pub has_real_ratings: bool,
    /// The lower ones that it takes where it can't, between two buses.
    lowered: BTreeMap<[usize; 2], f64>,
}

impl Opened {
    /// `None` if the network can't be compared.
    pub fn new(network: &Network) -> Option<Self> {
        let mut between = BTreeMap::<[usize; 2], &Branch>::new();
        for (index, it) in network.branches.iter().enumerate() {
            let ends = ends(it);
            let first = *between.entry(ends).or_insert(it);
            // Parallel branches count as one if they have the same ratio. Otherwise current circles in them.
            (it.tap == first.tap && (it.from == first.from || it.tap == Complex::ONE))
                .then_some(())?;
            let is_plain = || {
                let is_regulator = network.regulators.iter().any(|it| it.branch == index);
                it.impedance.im > 0.0 && !is_regulator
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
        let mut lowered = BTreeMap::new();
        for &opening in &openings {
            let up = |&bus: &usize| Some(parents[bus]).filter(|_| bus > 0);
            let [one, other] = opening.map(|bus| BTreeSet::from_iter(successors(Some(bus), up)));
            let above = |&bus: &usize| (bus > 0).then(|| branch([bus, parents[bus]]));
            let round = one.symmetric_difference(&other).filter_map(above);
            let mut round = round.chain([branch(opening)]);
            round.all(|it| it.tap == Complex::ONE).then_some(())?;
            let all = one.union(&other).filter_map(above);
            let all = Vec::from_iter(all.chain([branch(opening)]));
            let most = most_loss(&all);
            for it in all.into_iter().filter(|it| loss(it) > most) {
                let rating = lowered.entry(ends(it)).or_insert(f64::INFINITY);
                *rating = rating.min((most / size(it)).sqrt());
            }
        }
        let mut of_core = (network.branches.iter()).filter(|it| ends(it)[1] < network.core);
        Some(Self {
            has_real_ratings: lowered.is_empty() && of_core.all(Branch::is_rated),
            parents,
            openings,
            lowered,
        })
    }

    /// The day as a proof takes it. It keeps the lower ratings as limits, so whatever it proves holds for the real ones.
    pub fn derated<'a>(&self, day: &'a Day) -> Cow<'a, Day> {
        let mut derated = Cow::Borrowed(day);
        for (index, branch) in day.network.branches.iter().enumerate() {
            if let Some(&rating) = self.lowered.get(&ends(branch)) {
                derated.to_mut().network.branches[index].limits =
                    branch.limits.map(|it| it.min(rating));
            }
        }
        derated
    }
}

/// The greatest loss that a proof can allow each branch of a loop and the way to it. It is infinite if their ratings will do.
fn most_loss(branches: &[&Branch]) -> f64 {
    let length: f64 = branches.iter().map(|it| size(it)).sum();
    let mut losses = Vec::from_iter(branches.iter().map(|it| loss(it)));
    if length * losses.iter().sum::<f64>() <= MOST_SQUARED_DROP {
        return f64::INFINITY;
    }
    // Those that need less than an equal share leave the rest to the others.
    losses.sort_by(f64::total_cmp);
    let mut left = MOST_SQUARED_DROP / length;
    for (others, loss) in (1..losses.len()).rev().zip(&losses) {
        let share = left / (others + 1) as f64;
        if *loss > share {
            return share;
        }
        left -= loss;
    }
    left
}

/// At its rating, as a size.
fn loss(branch: &Branch) -> f64 {
    let rating = branch.limits[0].min(branch.limits[1]);
    size(branch) * rating * rating
}

fn ends(branch: &Branch) -> [usize; 2] {
    [branch.from.min(branch.to), branch.from.max(branch.to)]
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
