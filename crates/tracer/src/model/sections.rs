//! The sections as the search walks them.

use std::ops::Range;

use grid::Day;
use num_complex::Complex32;

use super::bounds::Bounds;
use super::nodes::{Line, Nodes};
use super::partition::{Place, partition};

/// Under load, a rise at the interface also lowers the losses, which adds a little to it.
const LIFT_ALLOWANCE: f32 = 1.02;

/// Buses that share one price. Its voltage is that of its spine's bottom.
#[derive(Clone, Default)]
pub struct Section {
    pub parent: usize,
    pub members: Range<usize>,
    /// From the middle of the parent's devices to the middle of its own.
    pub impedance: Complex32,
    /// The power that its shunts draw for each unit of `w`.
    pub shunt: Complex32,
    /// The bottom bus's squared voltage over `w`.
    pub ratio: f32,
    /// How far its `w` can rise for each unit of the interface's.
    pub lift: f32,
    /// One over the impedance from the interface: the power that moves `w` by about 1.
    pub strength: f32,
    /// The least rating of its lines that could reach theirs. It is infinite if there is none.
    pub rating: f32,
}

/// A bus and the line to it. A section's members come in the order of a walk up from its bottom,
/// each after everything below it. In the core, the node comes last.
#[derive(Clone, Copy)]
pub struct Member {
    pub impedance: Complex32,
    /// Half its squared size.
    pub half_square: f32,
    /// The squared current at which the line would drop a third of the voltage.
    pub most_current: f32,
    /// The lower bound on `w`, and minus the upper.
    pub floor: f32,
    pub below_ceiling: f32,
    /// 2 on the spine, and 0 on a stub.
    pub spine_weight: f32,
    /// Its own index, which `f32` holds exactly.
    pub site: f32,
    /// −1 at the far end of a stub, where the walk sets aside what it has summed. Elsewhere, how many
    /// of those sums belong to it.
    pub forks: i32,
    /// Its place among the loaded lines, if its line could reach its rating.
    pub loaded: Option<u32>,
}

#[derive(Default)]
pub struct Sections {
    /// Each comes after its parent, and the core's nodes come first.
    pub sections: Vec<Section>,
    /// The last section's come first.
    pub members: Vec<Member>,
    /// The node of each member.
    pub nodes: Vec<usize>,
    /// The lines that could reach their ratings.
    pub loaded: Vec<Line>,
}

/// What the sections are built from.
struct Source<'a> {
    nodes: &'a Nodes,
    children: &'a [Vec<usize>],
    places: Vec<Place>,
    /// For each node of the core, the buses inside lines that share its price.
    sharing: Vec<Vec<usize>>,
}

impl Sections {
    pub fn new(day: &Day, nodes: &Nodes, children: &[Vec<usize>], bounds: &Bounds) -> Self {
        let mut sharing = vec![Vec::new(); nodes.core];
        for node in nodes.core..nodes.trees {
            sharing[nodes.nodes[node].parent].push(node);
        }
        let source = Source {
            sharing,
            nodes,
            places: partition(nodes, children, bounds),
            children,
        };
        let mut built = Self::default();
        // Breadth-first, so that neighbours in the list seldom wait for each other's results.
        let mut tops: Vec<(usize, usize, Complex32)> = (0..nodes.core)
            .map(|node| (node, 0, Complex32::ZERO))
            .collect();
        while let Some(&(top, parent, above)) = tops.get(built.sections.len()) {
            let mut section = Section {
                parent,
                impedance: above,
                ..Section::default()
            };
            let (mut below, mut bottom) = (Complex32::ZERO, top);
            for node in source.spine(top) {
                let (impedance, whole) =
                    (nodes.nodes[node].line.impedance, bounds.flexibility[top]);
                let share = if whole > 0.0 {
                    bounds.flexibility[node] / whole
                } else {
                    1.0
                };
                section.impedance += impedance * share;
                below += impedance * (1.0 - share);
                bottom = node;
            }
            (section.ratio, section.strength) = (
                nodes.nodes[bottom].ratio,
                nodes.nodes[bottom].distance.recip(),
            );
            section.lift = LIFT_ALLOWANCE
                * day.flow.factor.no_load[nodes.nodes[bottom].bus].norm_sqr() as f32
                / section.ratio;
            let hanging = source.children[bottom]
                .iter()
                .filter(|&&child| source.places[child].top);
            tops.extend(hanging.map(|&child| (child, built.sections.len(), below)));
            built.sections.push(section);
        }
        for (index, &(top, ..)) in tops.iter().enumerate().rev() {
            built.add_members(&source, index, top);
        }
        built
    }

    fn add_members(&mut self, source: &Source, section: usize, top: usize) {
        let (first, first_loaded) = (self.members.len(), self.loaded.len());
        // A walk down that takes each spine last is, reversed, the walk up that takes it first.
        let (mut pending, mut walk) = (vec![(top, true)], Vec::new());
        while let Some((node, on_spine)) = pending.pop() {
            let next = source.places[node].next;
            let stubs = source.children[node]
                .iter()
                .filter(|&&child| !source.places[child].top && Some(child) != next);
            let joins = stubs.clone().count();
            pending.extend(next.map(|next| (next, on_spine)));
            pending.extend(stubs.map(|&stub| (stub, false)));
            walk.push((node, on_spine, joins));
        }
        let sharing = source.sharing.get(top).into_iter().flatten();
        walk.extend(sharing.map(|&node| (node, true, 0)));
        for &(index, on_spine, joins) in walk.iter().rev() {
            let (node, place) = (&source.nodes.nodes[index], &source.places[index]);
            let [floor, ceiling] = node.limits;
            self.members.push(Member {
                impedance: node.line.impedance,
                most_current: (0.1 / node.line.impedance.norm_sqr()).min(f32::MAX),
                floor,
                below_ceiling: -ceiling,
                half_square: node.line.impedance.norm_sqr() / 2.0,
                spine_weight: 2.0 * f32::from(on_spine),
                site: self.members.len() as f32,
                forks: joins as i32 - i32::from(!on_spine && place.next.is_none()),
                loaded: place.loaded.then_some(self.loaded.len() as u32),
            });
            self.nodes.push(index);
            self.loaded.extend(place.loaded.then_some(node.line));
            self.sections[section].shunt += node.shunt;
        }
        let section = &mut self.sections[section];
        section.members = first..self.members.len();
        section.rating = self.loaded[first_loaded..]
            .iter()
            .map(|line| line.rating)
            .fold(f32::INFINITY, f32::min);
    }
}

impl Source<'_> {
    fn spine(&self, top: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(top), |&node| self.places[node].next)
    }
}
