//! All the sections as one tree, along which broken limits are mended.
//!
//! Each node of the core hangs from its shortest path to the interface. The lines left over are **ties**.

use grid::narrow;
use num_complex::Complex32;

use super::nodes::Nodes;
use super::sections::Section;

/// The share of a change in its subtree's power that a line of the core is taken to carry. The rest
/// may go the other way round a loop.
const CORE_SHARE: f32 = 0.5;

/// A section, and what it hangs from.
#[derive(Clone, Copy, Default)]
pub struct Limb {
    pub section: usize,
    pub depth: usize,
    /// From its parent, and from the interface.
    pub impedance: Complex32,
    pub path: Complex32,
    /// Its current limit, and how far that one's loading moves with the subtree's current.
    pub place: usize,
    pub loading: f32,
    /// Whether a regulator holds its voltage. Paths then start again from it.
    pub is_held: bool,
}

/// The limbs, each after all that hang from it, and the places of the ties' current limits.
pub fn limbs(nodes: &Nodes, sections: &[Section]) -> (Vec<Limb>, Vec<usize>) {
    let mut children = vec![Vec::new(); sections.len()];
    let mut ties = Vec::new();
    for (index, line) in nodes.core_lines.iter().enumerate() {
        let place = sections.len() + index;
        let mut ways = [(line.from, line.to, 1.0), (line.to, line.from, -1.0)].into_iter();
        let Some((parent, section, sign)) =
            ways.find(|way| nodes.nodes[way.1].way_in == Some(index))
        else {
            ties.push(place);
            continue;
        };
        children[parent].push(Limb {
            section,
            impedance: narrow(line.impedance) * CORE_SHARE,
            place,
            loading: sign * CORE_SHARE / line.rating,
            ..Limb::default()
        });
    }
    for (index, section) in sections.iter().enumerate().skip(nodes.core) {
        children[section.parent].push(Limb {
            section: index,
            impedance: section.impedance,
            place: index,
            loading: section.rating.recip(),
            is_held: section.held.is_some(),
            ..Limb::default()
        });
    }
    let (mut pending, mut limbs) = (vec![Limb::default()], Vec::new());
    while let Some(limb) = pending.pop() {
        pending.extend(children[limb.section].iter().map(|child| Limb {
            depth: limb.depth + 1,
            path: (limb.path + child.impedance) * f32::from(!child.is_held),
            ..*child
        }));
        limbs.push(limb);
    }
    limbs.reverse();
    (limbs, ties)
}
