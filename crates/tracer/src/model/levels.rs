//! The two levels of an area: the **trunk**, and the minor **grids** that hang from it.

use std::ops::Range;

use super::Section;
use crate::mesh::Mesh;

/// A part that holds no more than this percentage of the area's flexibility, and hangs from one bus, is a grid.
pub const MAJOR_PERCENT: f32 = 1.0;
/// What a section and a node of a mesh cost an iteration, against one bus of a walk.
const SECTION_COST: usize = 6;
const NODE_COST: usize = 25;

/// Some of the model's sections, with their meshes.
#[derive(Clone)]
pub struct Level {
    /// The sections that are nodes of a mesh, and those of trees.
    pub nodes: Range<usize>,
    pub trees: Range<usize>,
    pub meshes: Range<usize>,
    /// The places of those meshes' current limits.
    links: Range<usize>,
}

impl Level {
    /// The trunk, the grids, and both together.
    pub fn split(sections: &[Section], core: usize, meshes: &[Mesh]) -> [Self; 3] {
        let majors =
            |range: Range<usize>| range.start + sections[range].partition_point(|it| it.is_major);
        let (nodes, trees) = (majors(0..core), majors(core..sections.len()));
        let own = meshes.partition_point(|mesh| mesh.sections.start < nodes);
        let link_after = |count: usize| {
            meshes[..count]
                .last()
                .map_or(sections.len(), |it| it.places.end)
        };
        let trunk = Self {
            nodes: 0..nodes,
            trees: core..trees,
            meshes: 0..own,
            links: sections.len()..link_after(own),
        };
        let grids = Self {
            nodes: nodes..core,
            trees: trees..sections.len(),
            meshes: own..meshes.len(),
            links: link_after(own)..link_after(meshes.len()),
        };
        let whole = Self {
            nodes: 0..core,
            trees: core..sections.len(),
            meshes: 0..meshes.len(),
            links: sections.len()..grids.links.end,
        };
        [trunk, grids, whole]
    }

    /// Its nodes, and its trees.
    #[inline(always)]
    pub fn parts(&self) -> [Range<usize>; 2] {
        [self.nodes.clone(), self.trees.clone()]
    }

    #[inline(always)]
    pub fn sections(&self) -> impl Iterator<Item = usize> + use<> {
        self.nodes.clone().chain(self.trees.clone())
    }

    /// Whether a section, or the place of a current limit, belongs to it.
    #[inline(always)]
    pub fn has(&self, place: usize) -> bool {
        let is_in =
            |range: &Range<usize>| place.wrapping_sub(range.start) < range.end - range.start;
        is_in(&self.nodes) | is_in(&self.trees) | is_in(&self.links)
    }

    /// Whether steps on it alone pay.
    pub fn is_small_part_of(&self, whole: &Self, sections: &[Section]) -> bool {
        2 * self.cost(sections) <= whole.cost(sections)
    }

    /// About what an iteration on it costs.
    fn cost(&self, sections: &[Section]) -> usize {
        let members: usize = self
            .sections()
            .map(|index| sections[index].members.len())
            .sum();
        members + SECTION_COST * self.trees.len() + NODE_COST * self.nodes.len()
    }
}
