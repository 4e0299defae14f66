//! Cuts the trees into sections, within which one price of power is near enough.
//!
//! A section is a **spine**, a path down from its top, with **stubs**, whole subtrees, hanging from
//! it. Other sections hang only from the spine's bottom. A line that could reach its rating lies
//! on a spine and carries nearly what the top does, so that one multiplier serves them all.

use super::bounds::Bounds;
use super::nodes::{Node, Nodes};

/// The most voltage, per unit, that may drop within a section below its top line, times the percentage
/// of the area's flexibility that lies beyond. One price costs in step with the devices that share it,
/// so large devices get prices of their own, and small ones few.
const MOST_SWING: f32 = 0.009;
/// However small the devices, no more than this share of a bus's range of voltage may drop. The step
/// takes all of a section's buses to move alike, and at half as much again the search cycles.
const MOST_OF_RANGE: f32 = 0.15;
/// A loaded line must carry this share of the flexibility that its section's top line does.
const LEAST_SHARE: f32 = 0.7;
/// Or this share, if it is weaker than the top line.
const WEAK_SHARE: f32 = 0.99;
/// The fixed load and the flexibility between it and the top may be these shares of its rating.
const MOST_FIXED_BETWEEN: f32 = 0.1;
const MOST_FLEXIBLE_BETWEEN: f32 = 0.4;
/// Those bounds are waived where no more than this percentage of the flexibility lies beyond, as in a
/// street, and this smaller share will do. Little is lost if such a section gives way as one.
const MINOR_PERCENT: f32 = 1.0;
const MINOR_SHARE: f32 = 0.3;

#[derive(Clone, Copy)]
pub struct Place {
    /// Whether a section starts here.
    pub top: bool,
    /// The child that a spine would go on to.
    pub next: Option<usize>,
    /// Whether the node's line could reach its rating.
    pub loaded: bool,
    /// The most voltage that could drop between the node and the rest of its section below.
    swing: f32,
    /// Whether other sections hang from that part.
    carries: bool,
    /// The least rating and bounds of the loaded lines in that part, the node's own included.
    rating: f32,
    flexibility: f32,
    fixed: f32,
}

/// Each node's place, given the children of each.
pub fn partition(nodes: &Nodes, children: &[Vec<usize>], bounds: &Bounds) -> Vec<Place> {
    let alone = |(index, node): (usize, &Node)| {
        let loaded = bounds.is_loaded(index, &node.line);
        let when_loaded = |value: f32| if loaded { value } else { f32::INFINITY };
        let (rating, flexibility) = (
            when_loaded(node.line.rating),
            when_loaded(bounds.flexibility[index]),
        );
        Place {
            top: true,
            next: None,
            loaded,
            swing: 0.0,
            carries: false,
            rating,
            flexibility,
            fixed: when_loaded(bounds.fixed[index]),
        }
    };
    let mut places: Vec<Place> = nodes.nodes.iter().enumerate().map(alone).collect();
    for index in (nodes.trees..places.len()).rev() {
        let swing = |child: usize| {
            let line = &nodes.nodes[child].line;
            // What no device moves, no price need follow.
            let power = bounds.power[child] * f32::from(bounds.flexibility[child] > 0.0);
            places[child].swing + line.impedance.norm() * power.min(line.rating)
        };
        let fits = |child: usize| {
            let (below, whole) = (&places[child], bounds.flexibility[index]);
            let as_strong = below.rating >= 0.99 * nodes.nodes[index].line.rating;
            let alike = match bounds.percent(index) <= MINOR_PERCENT {
                true => below.flexibility >= whole * MINOR_SHARE,
                false => {
                    below.flexibility >= whole * LEAST_SHARE
                        && bounds.fixed[index] - below.fixed <= MOST_FIXED_BETWEEN * below.rating
                        && whole - below.flexibility <= MOST_FLEXIBLE_BETWEEN * below.rating
                }
            };
            // A bus that a regulator holds is a section by itself, and so is one whose own voltage matters much.
            nodes.nodes[child]
                .held
                .or(nodes.nodes[index].held)
                .is_none()
                && !(nodes.nodes[child].is_steep || nodes.nodes[index].is_steep)
                && swing(child) * bounds.percent(child) <= MOST_SWING
                && swing(child) <= MOST_OF_RANGE * nodes.nodes[child].voltage_range
                && alike
                && (as_strong || below.flexibility >= whole * WEAK_SHARE)
        };
        let (spines, stubs): (Vec<usize>, Vec<usize>) =
            (children[index].iter().copied().filter(|&child| fits(child)))
                .partition(|&child| places[child].carries || places[child].rating.is_finite());
        let ends_here = spines.len() > 1 || spines.len() + stubs.len() < children[index].len();
        let deepest = stubs
            .iter()
            .copied()
            .max_by(|&a, &b| swing(a).total_cmp(&swing(b)));
        let next = spines.first().copied().or(deepest).filter(|_| !ends_here);

        let mut place = Place {
            next,
            carries: ends_here,
            ..places[index]
        };
        for &child in stubs.iter().chain(&next) {
            place.swing = place.swing.max(swing(child));
            place.carries |= places[child].carries;
            place.fixed = place.fixed.min(places[child].fixed);
            place.rating = place.rating.min(places[child].rating);
            place.flexibility = place.flexibility.min(places[child].flexibility);
        }
        places[index] = place;
        for &child in stubs.iter().chain(&next) {
            places[child].top = false;
        }
    }
    places
}
