//! An order of elimination that suits dense meshes.
//!
//! The next node is the one that adds fewest joins, for each node that can then go with none. On a
//! street lattice that takes little over half the work of minimum degree, but it is slower to find.

use std::collections::BTreeSet;

use crate::limits::ELIMINATION_WORK;

/// The most joins that the search may look at.
const MOST_EFFORT: usize = 100 * ELIMINATION_WORK;

/// Each node's, in order.
pub(crate) fn neighbours(
    size: usize,
    edges: impl Iterator<Item = (usize, usize)>,
) -> Vec<Vec<usize>> {
    let mut neighbours = vec![Vec::new(); size];
    for (a, b) in edges.filter(|(a, b)| a != b) {
        neighbours[a].push(b);
        neighbours[b].push(a);
    }
    for list in &mut neighbours {
        list.sort_unstable();
        list.dedup();
    }
    neighbours
}

/// Every node that has an edge but the root, in the order of elimination. `None` if that takes too much work.
pub fn least_fill(
    size: usize,
    root: usize,
    edges: impl Iterator<Item = (usize, usize)>,
) -> Option<Vec<usize>> {
    let mut graph = Graph {
        neighbours: neighbours(size, edges),
        root,
        marks: vec![false; size],
        effort: 0,
    };
    let mut stale = Vec::from_iter((0..size).filter(|&it| !graph.neighbours[it].is_empty()));
    let (mut keys, mut queue) = (vec![(0, 0); size], BTreeSet::new());
    let (mut sequence, mut work) = (Vec::new(), 0);
    loop {
        for node in stale.into_iter().filter(|&it| it != root) {
            let (fill, group) = graph.weigh(node)?;
            queue.remove(&(keys[node], node));
            keys[node] = ((fill << 8) / group.len(), graph.neighbours[node].len());
            queue.insert((keys[node], node));
        }
        let Some(&(_, node)) = queue.first() else {
            return Some(sequence);
        };
        let (_, group) = graph.weigh(node)?;
        stale = graph.eliminate(&group);
        for (later, &node) in group.iter().enumerate() {
            queue.remove(&(keys[node], node));
            work += (stale.len() + later).pow(2);
        }
        if work > ELIMINATION_WORK {
            return None;
        }
        sequence.extend(group);
    }
}

struct Graph {
    neighbours: Vec<Vec<usize>>,
    root: usize,
    /// All false between calls.
    marks: Vec<bool>,
    effort: usize,
}

impl Graph {
    /// The joins that a node would add, and its group: itself, and the neighbours that have none beyond its own.
    fn weigh(&mut self, node: usize) -> Option<(usize, Vec<usize>)> {
        let (own, mut group, mut missing) = (&self.neighbours[node], vec![node], 0);
        own.iter().for_each(|&it| self.marks[it] = true);
        for &other in own {
            let theirs = &self.neighbours[other];
            let shared = theirs.iter().filter(|&&it| self.marks[it]).count();
            if shared + 1 == theirs.len() && other != self.root {
                group.push(other);
            }
            missing += own.len() - 1 - shared;
            self.effort += theirs.len();
        }
        own.iter().for_each(|&it| self.marks[it] = false);
        (self.effort <= MOST_EFFORT).then_some((missing / 2, group))
    }

    /// Returns the group's neighbours, which are now all joined.
    fn eliminate(&mut self, group: &[usize]) -> Vec<usize> {
        group.iter().for_each(|&it| self.marks[it] = true);
        let mut clique = std::mem::take(&mut self.neighbours[group[0]]);
        clique.retain(|&it| !self.marks[it]);
        for &member in &clique {
            let list = &mut self.neighbours[member];
            list.extend(&clique);
            list.retain(|&it| !self.marks[it] && it != member);
            list.sort();
            list.dedup();
        }
        group.iter().for_each(|&it| self.marks[it] = false);
        clique
    }
}
