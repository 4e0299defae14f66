//! The terms in the meshes' outlines: one for each kept bus, and a few sums for each strand.

use std::cmp::Reverse;

use grid::lanes::{F32, dispatch, prelude::*};

use super::interval::Packer;
use super::mesh::Blocks;
use super::strands::{Strands, Turn};
use super::table::{Table, Term};
use crate::physics::lanes::LANES;
use crate::physics::model::Model;
use crate::physics::states::Batch;

#[derive(Clone, Debug, Default)]
pub struct Outlines {
    /// For each kept bus: a disc that holds what a term adds to its F, and its row's interval.
    pub kept: Table<4>,
    /// For each strand, its [`super::Sums`].
    pub strands: Table<11>,
    /// For each mesh: the place in those of its first kept bus, and of each strand.
    pub places: Vec<(usize, Vec<usize>)>,
    blocks: Blocks,
    at_hand: Strands,
}

impl Outlines {
    /// `turn` has each bus's, by its place. It leaves out each mesh that `is_ring`.
    pub fn find(
        &mut self,
        (model, batches): (&Model, &[Batch]),
        terms: &[Term],
        (turn, is_ring): (impl Fn(usize) -> Turn, impl Fn(usize) -> bool),
    ) {
        let (mut kept, mut strands) = (Vec::new(), Vec::new());
        self.places
            .resize_with(model.meshes.len(), Default::default);
        for (index, mesh) in model.meshes.iter().enumerate().filter(|it| !is_ring(it.0)) {
            self.places[index].0 = kept.len();
            self.places[index].1.clear();
            let places = mesh.places.clone().take(mesh.outline.kept);
            kept.extend(places.map(|place| (mesh.root, place)));
            strands.extend(mesh.outline.strands.iter().map(|strand| (index, strand)));
        }
        // Strands that are alike share lanes. Each mesh's are in this order already.
        strands.sort_by_key(|(_, strand)| Reverse(strand.members.len()));
        for (place, &(mesh, _)) in strands.iter().enumerate() {
            self.places[mesh].1.push(place);
        }
        self.kept.begin(terms, kept.len());
        self.strands.begin(terms, strands.len());

        let (given, packer) = ((batches, model), Packer::new(model, 0.0));
        for (own, first) in kept.chunks(LANES).zip((0..).step_by(LANES)) {
            let lanes: [_; LANES] = std::array::from_fn(|lane| own[lane % own.len()]);
            let (roots, places) = (lanes.map(|it| it.0), [lanes.map(|it| it.1)]);
            dispatch!(simd => self.blocks.take(simd, given, &roots, &places));
            dispatch!(simd => self.kept.fill(simd, terms, first..first + LANES, #[inline(always)] |term| {
                let mut line = [F32::splat(simd, 0.0); 4];
                self.blocks.term(simd, term, #[inline(always)] |_, found| {
                    let variance = packer.pack(found.variance[0], found.variance[1]);
                    line = [found.centre.re, found.centre.im, found.radius, variance];
                });
                line
            }));
        }
        let mut space = Default::default();
        for (own, first) in strands.chunks(LANES).zip((0..).step_by(LANES)) {
            let lanes: [_; LANES] = std::array::from_fn(|lane| own[lane % own.len()]);
            let lanes = lanes.map(|(mesh, strand)| (&model.meshes[mesh], strand));
            self.at_hand.take(&lanes, &turn);
            let roots = lanes.map(|(mesh, _)| mesh.root);
            dispatch!(simd => self.blocks.take(simd, given, &roots, &self.at_hand.places));
            dispatch!(simd => self.strands.fill(simd, terms, first..first + LANES, #[inline(always)] |term| {
                self.at_hand.sums(simd, (&self.blocks, term), (&mut space, model.round_up()))
            }));
        }
    }
}
