//! Which sections take part in a step or a mend.
//!
//! A part of a grid with no watched limit is **quiet**. Nothing in it can change its price against
//! that of the section it hangs from, so that section answers for its devices too.

use std::ops::Range;

use crate::limits::Limits;
use crate::mesh::Mesh;
use crate::model::Model;

#[derive(Default)]
pub struct Roster {
    /// The sections that aren't quiet, in order. A mesh is quiet as a whole or not at all.
    sections: Vec<u32>,
    count: usize,
    /// For each section, the place in that list of the one that answers for it.
    pub places: Vec<u32>,
    is_listed: Vec<bool>,
}

impl Roster {
    /// Lists the sections with a watched limit, a regulator or a ramp at or below them, and the major ones.
    pub fn call(&mut self, model: &Model, limits: &Limits) {
        let sections = &model.sections[..];
        self.sections.resize(sections.len(), 0);
        self.places.resize(sections.len(), 0);
        self.is_listed.clear();
        self.is_listed
            .extend(sections.iter().map(|section| section.is_major));
        let (is_listed, places) = (&mut self.is_listed[..], &mut self.places[..]);
        let voltages = limits.voltages.iter().map(|(section, _)| section);
        let currents = limits
            .currents
            .iter()
            .map(|(place, _)| place)
            .filter(|&it| it < sections.len());
        let meshes = model.meshes[model.grids.meshes.clone()].iter();
        let is_loaded = |mesh: &&Mesh| {
            mesh.places
                .clone()
                .any(|it| limits.currents.get(it).is_some())
        };
        let loaded = meshes
            .clone()
            .filter(is_loaded)
            .map(|mesh| mesh.sections.start);
        for mut index in voltages
            .chain(currents)
            .chain(loaded)
            .chain(model.held.iter().copied())
            .chain(model.steep.iter().copied())
        {
            while let Some(own @ false) = is_listed.get_mut(index) {
                (*own, index) = (true, sections[index].parent);
            }
        }
        for mesh in meshes {
            let first = is_listed[mesh.sections.start];
            is_listed[mesh.sections.clone()].fill(first);
        }
        let mut count = 0;
        for (index, (section, &is_listed)) in sections.iter().zip(&*is_listed).enumerate() {
            places[index] =
                std::hint::select_unpredictable(is_listed, count, places[section.parent]);
            self.sections[count as usize] = index as u32;
            count += u32::from(is_listed);
        }
        self.count = count as usize;
    }

    /// Those among some sections that are listed, each with its place.
    #[inline(always)]
    pub fn listed(&self, among: Range<usize>) -> impl DoubleEndedIterator<Item = (usize, usize)> {
        let all = &self.sections[..self.count];
        let place = |section: usize| all.partition_point(|&it| (it as usize) < section);
        let places = place(among.start)..place(among.end);
        places
            .clone()
            .zip(all[places].iter().map(|&it| it as usize))
    }

    /// From a list by place, the entries of a mesh's root and of its other nodes, unless it is quiet.
    pub fn of_mesh<'a, T>(
        &self,
        mesh: &Mesh,
        list: &'a mut [T],
    ) -> Option<(&'a mut T, &'a mut [T])> {
        let (above, nodes) = list.split_at_mut(self.places[mesh.sections.start] as usize);
        (self.is_listed(mesh.sections.start))
            .then(|| (&mut above[self.places[mesh.root] as usize], nodes))
    }

    #[inline(always)]
    pub fn is_listed(&self, section: usize) -> bool {
        self.is_listed[section]
    }
}
