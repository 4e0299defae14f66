//! Numbers the buses so that eliminating them from the last to the first creates little fill.
//!
//! Trees go first, from their leaves, and create none. They are numbered breadth first, so that
//! neighbours in memory rarely wait for each other's results. The meshed core that is left goes
//! in minimum-degree order.

use std::collections::{BTreeMap, BTreeSet};

use crate::limits;

pub(super) struct Order {
    /// For each node, its bus. A node with no path to the root has none.
    pub positions: Vec<Option<usize>>,
    pub count: usize,
    pub core: usize,
}

/// Gives `None` if the elimination would take too much work.
pub(super) fn number(
    size: usize,
    root: usize,
    edges: impl Iterator<Item = (usize, usize)>,
) -> Option<Order> {
    let mut neighbours = vec![Vec::new(); size];
    for (a, b) in edges.filter(|(a, b)| a != b) {
        neighbours[a].push(b);
        neighbours[b].push(a);
    }
    for list in &mut neighbours {
        list.sort_unstable();
        list.dedup();
    }
    let reached = breadth_first(vec![root], &neighbours);
    let mut sequence = minimum_degree(core(&reached, &neighbours), root)?;
    sequence.push(root);
    sequence.reverse();
    let core = sequence.len();
    let mut positions = vec![None; size];
    for (position, node) in breadth_first(sequence, &neighbours).into_iter().enumerate() {
        positions[node] = Some(position);
    }
    Some(Order {
        positions,
        count: reached.len(),
        core,
    })
}

/// Extends `sequence` by every node that can be reached from it.
fn breadth_first(mut sequence: Vec<usize>, neighbours: &[Vec<usize>]) -> Vec<usize> {
    let mut seen = vec![false; neighbours.len()];
    for &node in &sequence {
        seen[node] = true;
    }
    let mut next = 0;
    while let Some(&node) = sequence.get(next) {
        let unseen = neighbours[node]
            .iter()
            .filter(|&&other| !std::mem::replace(&mut seen[other], true));
        sequence.extend(unseen);
        next += 1;
    }
    sequence
}

type Graph = BTreeMap<usize, BTreeSet<usize>>;

/// What is left once the trees are peeled off. `reached` is breadth first, so a tree's nodes come
/// after the node that they hang from.
fn core(reached: &[usize], neighbours: &[Vec<usize>]) -> Graph {
    let mut peeled = vec![false; neighbours.len()];
    for &node in reached[1..].iter().rev() {
        peeled[node] = neighbours[node]
            .iter()
            .filter(|&&other| !peeled[other])
            .count()
            == 1;
    }
    let left = |node: &usize| !peeled[*node];
    let joined = |node: usize| neighbours[node].iter().copied().filter(left).collect();
    reached
        .iter()
        .copied()
        .filter(left)
        .map(|node| (node, joined(node)))
        .collect()
}

/// Every node but the root, in the order of elimination.
fn minimum_degree(mut graph: Graph, root: usize) -> Option<Vec<usize>> {
    let others = graph.iter().filter(|&(&node, _)| node != root);
    let mut queue: BTreeSet<(usize, usize)> =
        others.map(|(&node, set)| (set.len(), node)).collect();
    let (mut sequence, mut work) = (Vec::with_capacity(queue.len()), 0);
    while let Some((degree, node)) = queue.pop_first() {
        work += degree * degree;
        if work > limits::ELIMINATION_WORK {
            return None;
        }
        let clique = graph.remove(&node)?;
        for &member in clique.iter().filter(|&&member| member != root) {
            let set = graph.get_mut(&member)?;
            queue.remove(&(set.len(), member));
            set.remove(&node);
            set.extend(clique.iter().filter(|&&other| other != member));
            queue.insert((set.len(), member));
        }
        sequence.push(node);
    }
    Some(sequence)
}
