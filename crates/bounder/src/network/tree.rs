//! Chooses the spanning tree, and so each line's direction.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use certificate::physics::circuit::Link;
use certificate::physics::disc::{Disc, abs};
use grid::narrow;

use super::{Bus, Line, Path, up};

/// A link with its direction chosen.
#[derive(Clone, Copy)]
pub struct Directed {
    pub link: usize,
    pub parent: usize,
    pub child: usize,
    /// In the child's equation, and in the parent's.
    pub couplings: [Disc; 2],
}

impl Directed {
    pub fn narrowed(&self, buses: &[Bus], chord_slot: Option<usize>) -> Line {
        let impedance = self.couplings[0].inv();
        let ratio = self.couplings[1] * impedance;
        let [parent, child] = [self.parent, self.child].map(|bus| &buses[bus]);
        let widest_drop = f64::from(parent.voltages[1]) + f64::from(child.voltages[1]);
        let uncertainty = impedance.radius / abs(impedance.centre) + ratio.radius;
        Line {
            parent: self.parent,
            child: self.child,
            slot: chord_slot.unwrap_or(self.child),
            impedance: narrow(impedance.centre),
            ratio: narrow(ratio.centre),
            length: up(impedance.most()),
            skew: up((ratio - Disc::ONE).most()),
            voltages: [child.voltages[1], up(widest_drop)],
            rating: up(widest_drop * self.couplings[0].most()),
            rounding: parent.rounding + child.rounding + up(4.0 * uncertainty),
            is_held: child.is_held,
        }
    }
}

/// Orders the links as [`super::Lines::lines`]. The tree is the one of least impedance, so that a loop
/// between strong lines takes no detour through weak ones.
pub fn arrange(links: &[Link], core_links: usize, core_buses: usize) -> Vec<Directed> {
    let direct = |link: usize, parent: usize| {
        let Link { high, low, .. } = links[link];
        let mut couplings = links[link].couplings;
        couplings.rotate_left(usize::from(parent == high));
        Directed {
            link,
            parent,
            child: high + low - parent,
            couplings,
        }
    };
    let mut touching = vec![Vec::new(); core_buses];
    for (index, link) in links[..core_links].iter().enumerate() {
        touching[link.high].push(index);
        touching[link.low].push(index);
    }
    let (mut chords, mut tree) = (Vec::new(), Vec::new());
    let (mut is_reached, mut frontier) = (vec![false; core_buses], BinaryHeap::new());
    let mut newest = Some(0);
    while let Some(bus) = newest.take() {
        is_reached[bus] = true;
        for &link in &touching[bus] {
            if !is_reached[direct(link, bus).child] {
                let strength = links[link].couplings[0].most().to_bits();
                frontier.push((strength, Reverse(link), bus));
            }
        }
        while let Some((_, Reverse(link), parent)) = frontier.pop() {
            let line = direct(link, parent);
            if !is_reached[line.child] {
                newest = Some(line.child);
                tree.push(line);
                break;
            }
            chords.push(line);
        }
    }
    // Level by level, neighbours in a sweep seldom wait for each other.
    let mut depths = vec![0; core_buses];
    for line in &tree {
        depths[line.child] = depths[line.parent] + 1;
    }
    tree.sort_by_key(|line| depths[line.child]);
    let hanging = (core_links..links.len()).map(|link| direct(link, links[link].low));
    chords.into_iter().chain(tree).chain(hanging).collect()
}

/// Follows each chord, then the tree from its parent back to its child.
pub fn loops(core: &[Line], chords: usize) -> Vec<Path> {
    let mut line_above = vec![None; core.len() + 1 - chords];
    for (index, line) in core.iter().enumerate().skip(chords) {
        line_above[line.child] = Some(index);
    }
    let follow = |chord: usize| {
        let mut path = vec![(chord, 1.0)];
        let mut sides = [(core[chord].parent, 1.0), (core[chord].child, -1.0)];
        while sides[0].0 != sides[1].0 {
            // The later line can't lie above the other side's bus.
            let side = usize::from(line_above[sides[1].0] > line_above[sides[0].0]);
            let (bus, sign) = &mut sides[side];
            let line = line_above[*bus].expect("only the interface has no line above it");
            path.push((line, *sign));
            *bus = core[line].parent;
        }
        path
    };
    (0..chords).map(follow).collect()
}
