//! The terms in the meshes' outlines: one for each kept bus, and a few sums for each strand.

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
    blocks: Blocks,
    at_hand: Strands,
}

impl Outlines {
    /// `turn` has each bus's, by its place.
    pub fn find(
        &mut self,
        (model, batches): (&Model, &[Batch]),
        terms: &[Term],
        turn: impl Fn(usize) -> Turn,
    ) {
        let (mut kept, mut strands) = (Vec::new(), Vec::new());
        for mesh in model.meshes.iter().filter(|it| it.ring.is_none()) {
            kept.extend(
                mesh.places
                    .clone()
                    .take(mesh.outline.kept)
                    .map(|place| (mesh.root, place)),
            );
            strands.extend(mesh.outline.strands.iter().map(|strand| (mesh, strand)));
        }
        strands.sort_by_key(|(_, strand)| strand.place);
        self.kept.begin(terms, kept.len());
        self.strands.begin(terms, strands.len());

        let (given, packer) = ((batches, model.round_up()), Packer::new(model, 0.0));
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
            self.at_hand.take(&lanes, &turn);
            let roots = lanes.map(|(mesh, _)| mesh.root);
            dispatch!(simd => self.blocks.take(simd, given, &roots, &self.at_hand.places));
            dispatch!(simd => self.strands.fill(simd, terms, first..first + LANES, #[inline(always)] |term| {
                self.at_hand.sums(simd, (&self.blocks, term), (&mut space, given.1))
            }));
        }
    }
}
