//! The sections as the search walks them.

use std::ops::Range;

use grid::Day;
use num_complex::Complex32;

use super::bounds::Bounds;
use super::levels::MAJOR_PERCENT;
use super::lines::Line;
use super::nodes::Nodes;
use super::partition::{Place, partition};

/// Under load, a rise at the interface also lowers the losses, which adds a little to it.
const LIFT_ALLOWANCE: f32 = 1.02;

/// Buses that share one price. Its voltage is that of its spine's bottom.
#[derive(Clone, Default)]
pub struct Section {
    /// In a mesh, the first node has the mesh's root as its parent, and the others have that first node.
    pub parent: usize,
    pub members: Range<usize>,
    /// From the middle of the parent's devices to the middle of its own.
    pub impedance: Complex32,
    pub squared_impedance: f32,
    /// The power that its shunts draw for each unit of `w`.
    pub shunt: Complex32,
    /// The member at their middle, where all are taken to stand. At the bottom, a feeder's capacitor
    /// could end up behind a pole transformer.
    pub shunt_place: usize,
    /// The bottom bus's squared voltage over `w`.
    pub ratio: f32,
    /// How far its `w` can rise for each unit of the interface's.
    pub lift: f32,
    /// One over the impedance from the interface: the power that moves `w` by about 1.
    pub strength: f32,
    /// The least rating of its lines that could reach theirs. It is infinite if there is none.
    pub rating: f32,
    /// The `w` at which a regulator holds it, if one does.
    pub held: Option<f32>,
    /// Whether it belongs to the trunk.
    pub is_major: bool,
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
    /// One over its line's squared rating, or zero if that is out of reach.
    pub inverse_rating: f32,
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
    /// The core's nodes and then the trees, each with the trunk's first. Each comes after its parent.
    pub sections: Vec<Section>,
    /// The last section's come first.
    pub members: Vec<Member>,
    /// The node of each member.
    pub nodes: Vec<usize>,
    /// The lines that could reach their ratings.
    pub loaded: Vec<Line>,
}

/// Where a section starts.
#[derive(Clone, Copy)]
struct Top {
    node: usize,
    parent: usize,
    /// The impedance from the middle of the parent's devices to its bottom.
    above: Complex32,
    is_major: bool,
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
        let mut tops = vec![Top {
            node: 0,
            parent: 0,
            above: Complex32::ZERO,
            is_major: true,
        }];
        for (index, mesh) in nodes.meshes.iter().enumerate() {
            tops.extend(mesh.nodes.clone().map(|node| Top {
                node,
                parent: if node == mesh.nodes.start {
                    mesh.root
                } else {
                    mesh.nodes.start
                },
                above: Complex32::ZERO,
                is_major: index == 0,
            }));
        }
        // Breadth-first within each level, so that neighbours in the list seldom wait for each other's results.
        let mut minor_tops = Vec::new();
        while let Some(&Top {
            node: top,
            parent,
            above,
            is_major,
        }) = tops.get(built.sections.len())
        {
            let mut section = Section {
                parent,
                impedance: above,
                is_major,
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
            section.squared_impedance = section.impedance.norm_sqr();
            (section.ratio, section.strength) = (
                nodes.nodes[bottom].ratio,
                nodes.nodes[bottom].distance.recip(),
            );
            section.lift = LIFT_ALLOWANCE
                * day.flow.factor.no_load[nodes.nodes[bottom].bus].norm_sqr() as f32
                / section.ratio;
            if nodes.nodes[bottom].is_regulated {
                (section.held, section.lift) = (nodes.nodes[bottom].held, 0.0);
            }
            let hanging = source.children[bottom]
                .iter()
                .filter(|&&child| source.places[child].top);
            for &node in hanging {
                let is_major = is_major && bounds.percent(node) > MAJOR_PERCENT;
                let top = Top {
                    node,
                    parent: built.sections.len(),
                    above: below,
                    is_major,
                };
                if is_major { &mut tops } else { &mut minor_tops }.push(top);
            }
            built.sections.push(section);
            if built.sections.len() == tops.len() {
                tops.append(&mut minor_tops);
            }
        }
        for (index, top) in tops.iter().enumerate().rev() {
            built.add_members(&source, index, top.node);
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
                inverse_rating: node.line.inverse_rating * f32::from(place.loaded),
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
        let size = |&node: &usize| source.nodes.nodes[node].shunt.l1_norm();
        let sizes = self.nodes[first..].iter().map(size);
        let mut left = sizes.clone().sum::<f32>() / 2.0;
        let middle = sizes
            .zip(walk.iter().rev())
            .position(|(size, &(_, on_spine, _))| {
                left -= size;
                left < 0.0 && on_spine
            });
        let section = &mut self.sections[section];
        section.shunt_place = middle.unwrap_or(usize::MAX);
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
