//! Splits the core into the trunk's mesh, and minor meshes that each hang from one of its buses.

use super::chains::Chains;
use super::levels::MAJOR_PERCENT;

/// Which mesh each bus is a node of.
pub struct Groups {
    /// By bus. The trunk's is 0.
    pub of_bus: Vec<usize>,
    /// The bus that each hangs from.
    pub roots: Vec<usize>,
}

impl Groups {
    /// `percents` has the flexibility that each node of the core holds, with its trees.
    pub fn new(chains: &Chains, mut percents: Vec<f64>) -> Self {
        let buses = percents.len();
        let (mut neighbours, mut owns_others) = (vec![Vec::new(); buses], vec![false; buses]);
        for span in &chains.spans {
            let [one, other] = [span.buses[0], span.buses[span.branches.len()]];
            neighbours[one].push(other);
            neighbours[other].push(one);
        }
        for (bus, &owner) in chains.owners.iter().enumerate() {
            owns_others[owner] |= owner != bus;
        }
        // A depth-first search. A subtree that reaches no higher than its parent hangs from that alone.
        let (mut ranks, mut found, mut pending) =
            (vec![usize::MAX; buses], Vec::new(), vec![(0, 0)]);
        while let Some((bus, parent)) = pending.pop() {
            if ranks[bus] == usize::MAX {
                ranks[bus] = found.len();
                found.push((bus, parent));
                pending.extend(neighbours[bus].iter().map(|&next| (next, bus)));
            }
        }
        let mut highest = ranks.clone();
        for &(bus, parent) in found[1..].iter().rev() {
            let reached = neighbours[bus].iter().map(|&next| ranks[next]);
            highest[bus] = reached.fold(highest[bus], usize::min);
            highest[parent] = highest[parent].min(highest[bus]);
            percents[parent] += percents[bus];
        }
        let (mut of_bus, mut roots) = (vec![0; buses], vec![0]);
        for &(bus, parent) in &found[1..] {
            of_bus[bus] = of_bus[parent];
            let is_apart = highest[bus] == ranks[parent] && !owns_others[parent];
            if of_bus[bus] == 0 && is_apart && percents[bus] <= f64::from(MAJOR_PERCENT) {
                of_bus[bus] = roots.len();
                roots.push(parent);
            }
        }
        Self { of_bus, roots }
    }
}
