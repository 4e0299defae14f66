//! Numbers the buses so that eliminating them from the last to the first creates little fill.
//!
//! Trees go first, from their leaves, and create none. They are numbered breadth first, so that
//! neighbours in memory rarely wait for each other's results. The meshed core that is left goes
//! in minimum-degree order, by which stored proofs name their buses. Where that takes too much work,
//! it goes in the order of least fill.

use std::collections::{BTreeMap, BTreeSet};

use crate::{fill, limits};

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
    let neighbours = fill::neighbours(size, edges);
    let reached = breadth_first(vec![root], &neighbours);
    let by_fill = || {
        let core = core(&reached, &neighbours);
        let edges = (core.iter()).flat_map(|(&node, set)| set.iter().map(move |&it| (node, it)));
        fill::least_fill(size, root, edges)
    };
    let mut sequence = minimum_degree(core(&reached, &neighbours), root).or_else(by_fill)?;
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

#[cfg(test)]
mod tests {
    use super::*;

    /// A square of streets. Every seventh corner hangs on one of six feeders, which start at node 0.
    fn city(side: usize) -> (usize, Vec<(usize, usize)>) {
        let (mut size, mut edges, mut feeders) = (1 + side * side, Vec::new(), [0; 6]);
        for (row, column) in (0..side * side).map(|it| (it / side, it % side)) {
            let corner = 1 + row * side + column;
            edges.extend((row > 0).then(|| (corner, corner - side)));
            edges.extend((column > 0).then(|| (corner, corner - 1)));
            if (row + 3 * column) % 7 == 0 {
                let before = std::mem::replace(&mut feeders[(row + column) % 6], size);
                edges.extend([(before, size), (size, corner)]);
                size += 1;
            }
        }
        (size, edges)
    }

    fn work(order: &Order, edges: &[(usize, usize)]) -> usize {
        let mut lower = vec![BTreeSet::new(); order.count];
        for &(a, b) in edges {
            let [a, b] = [a, b].map(|it| order.positions[it].unwrap());
            lower[a.max(b)].insert(a.min(b));
        }
        let mut work = 0;
        while let Some(mut own) = lower.pop() {
            work += own.len().pow(2);
            if let Some(parent) = own.pop_last() {
                lower[parent].extend(own);
            }
        }
        work
    }

    #[test]
    fn a_lattice_that_defeats_minimum_degree_is_still_numbered() {
        let (size, edges) = city(52);
        let neighbours = fill::neighbours(size, edges.iter().copied());
        let reached = breadth_first(vec![0], &neighbours);
        assert!(minimum_degree(core(&reached, &neighbours), 0).is_none());
        let order = number(size, 0, edges.iter().copied()).unwrap();
        assert_eq!((order.core, order.positions[0]), (size, Some(0)));
        let work = work(&order, &edges);
        assert!(work < 4_200_000, "{work}");
    }

    #[test]
    fn one_that_defeats_both_orders_is_not() {
        let (size, edges) = city(70);
        assert!(number(size, 0, edges.into_iter()).is_none());
    }
}
