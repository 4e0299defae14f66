//! The order in which a mesh's step eliminates its nodes, and where it keeps the blocks that wait.
//!
//! A block is a kilobyte. Each subtree of the elimination is finished before the next is begun, and
//! a block's slot is used again once it is done with, so those that wait stay in the cache.

use std::ops::Range;

use grid::Factor;
use grid::cache::prefetch;

use super::{Link, entry, parent};

pub struct Fronts {
    pub fronts: Vec<Front>,
    /// For each entry of each front in turn: its neighbour, and its weight's slot.
    pub neighbours: Vec<(u32, u32)>,
    /// For each front in turn: the slots of its neighbours' grounds, and then those of the weights
    /// between each neighbour and every later one.
    pub targets: Vec<u32>,
    pub lines: Vec<FrontLine>,
    /// How many slots there are. The root's ground has the first.
    pub slots: usize,
}

/// The elimination of one node.
pub struct Front {
    pub node: usize,
    /// Its ground's slot.
    pub ground: usize,
    pub neighbours: Range<usize>,
    /// The links that join it to those.
    pub lines: Range<usize>,
}

/// A link, with the slots of its weight and of its ends' grounds.
pub struct FrontLine {
    pub link: usize,
    pub weight: usize,
    pub from: usize,
    pub to: usize,
}

/// Gives out slots to the nodes' grounds and the entries' weights, which are numbered after them.
struct Slots {
    given: Vec<Option<u32>>,
    free: Vec<u32>,
    count: u32,
}

impl Slots {
    fn of(&mut self, block: usize) -> u32 {
        *self.given[block].get_or_insert_with(|| {
            self.count += u32::from(self.free.is_empty());
            self.free.pop().unwrap_or(self.count - 1)
        })
    }
}

impl Fronts {
    pub fn new(factor: &Factor, links: &[Link]) -> Self {
        let nodes = factor.no_load.len();
        let mut own_links = vec![Vec::new(); nodes];
        for (index, link) in links.iter().enumerate() {
            own_links[link.from.max(link.to)].push(index);
        }
        let mut slots = Slots {
            given: vec![None; nodes + factor.entries.len()],
            free: Vec::new(),
            count: 0,
        };
        slots.of(0);
        let (mut fronts, mut neighbours, mut targets, mut lines) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for node in postorder(factor) {
            let (entries, first, first_line) =
                (factor.entries_of(node), neighbours.len(), lines.len());
            let ground = slots.of(node);
            let own = entries.iter().zip(nodes + factor.starts[node]..);
            neighbours.extend(own.map(|(entry, block)| (entry.bus as u32, slots.of(block))));
            targets.extend(entries.iter().map(|entry| slots.of(entry.bus)));
            for (place, low) in entries.iter().enumerate() {
                let later = entries[place + 1..].iter();
                targets
                    .extend(later.map(|high| slots.of(nodes + entry(factor, high.bus, low.bus))));
            }
            lines.extend(own_links[node].iter().map(|&link| FrontLine {
                link,
                weight: slots.of(nodes + links[link].entry) as usize,
                from: slots.of(links[link].from) as usize,
                to: slots.of(links[link].to) as usize,
            }));
            slots
                .free
                .extend(neighbours[first..].iter().map(|it| it.1).chain([ground]));
            fronts.push(Front {
                node,
                ground: ground as usize,
                neighbours: first..neighbours.len(),
                lines: first_line..lines.len(),
            });
        }
        Self {
            fronts,
            neighbours,
            targets,
            lines,
            slots: slots.count as usize,
        }
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        prefetch(&self.fronts);
        prefetch(&self.lines);
        prefetch(&self.neighbours);
        prefetch(&self.targets);
    }
}

/// Every node but the root, each after all of its subtree.
fn postorder(factor: &Factor) -> Vec<usize> {
    let mut children = vec![Vec::new(); factor.no_load.len()];
    for node in 1..children.len() {
        children[parent(factor, node)].push(node);
    }
    let (mut pending, mut order) = (children[0].clone(), Vec::new());
    while let Some(node) = pending.pop() {
        order.push(node);
        pending.extend(children[node].iter().rev());
    }
    order.reverse();
    order
}
