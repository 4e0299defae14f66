//! Step 4: what a blend of the witnesses leaves in the quadratic equations.
//!
//! That is a sum of one *term* for each vertex, with the weight m_k, and one for each edge, with the
//! weight m_j m_k. They are found with rows in the lanes, and kept with terms in the lanes.

mod interval;
mod mesh;
mod rows;
mod table;

use grid::lanes::{F32s, Simd, dispatch};

use super::lanes::{LANES, fit, turn_into};
use super::model::Model;
use super::skeleton::Skeleton;
use super::states::{Batch, MeshState, State, Witnesses};
use interval::Packer;
pub use interval::unpack;
pub use mesh::MeshRange;
pub use rows::{BundleRange, Range};
use table::{Table, Term};

#[derive(Clone, Debug, Default)]
pub struct Terms {
    list: Vec<Term>,
    /// For the trunk's rows, the laterals, and the meshes' buses.
    pub rows: Table<1>,
    pub laterals: Table<3>,
    pub meshes: Table<3>,
    /// For each block of the trunk's rows, for the bundle at hand, and for each block of the meshes' buses.
    pub ranges: Vec<Range>,
    pub bundle_range: BundleRange,
    pub mesh_ranges: Vec<MeshRange>,
    /// For each witness, the block at hand.
    states: Vec<State>,
    mesh_states: Vec<MeshState>,
}

impl Terms {
    pub fn begin(&mut self, model: &Model, skeleton: &Skeleton) {
        self.list = table::list(skeleton);
        self.rows.begin(&self.list, model.rows.len());
        self.laterals.begin(&self.list, model.laterals.len());
        self.meshes.begin(&self.list, model.meshed());
    }

    /// The vertices' groups are first, and match the witnesses' batches.
    pub fn groups(&self) -> usize {
        self.list.len() / LANES
    }

    /// Takes the bundle that the witnesses have just solved.
    pub fn of_bundle(&mut self, model: &Model, witnesses: &Witnesses, index: usize) {
        let (given, packer) = (
            (&model.bundles[index], &witnesses.bundle),
            Packer::new(model),
        );
        dispatch!(simd => {
            let swing = self.bundle_range.find(simd, given, witnesses.count);
            self.laterals.fill(simd, &self.list, given.0.laterals.clone(), #[inline(always)] |term| {
                rows::of_laterals(simd, term, given, (&swing, packer))
            });
        });
    }

    pub fn of_trunk(&mut self, model: &Model, witnesses: &Witnesses) {
        let (batches, packer) = (
            &witnesses.batches[..witnesses.batches()],
            Packer::new(model),
        );
        fit(&mut self.states, batches.len() * LANES);
        self.ranges.clear();
        for (block, axes) in model.axes.iter().enumerate() {
            dispatch!(simd => {
                turn(simd, batches, |it| &it.trunk.states[block * LANES..], &mut self.states);
                let (range, swing) = Range::new(simd, &self.states[..witnesses.count], axes);
                self.ranges.push(range);
                self.rows.fill(simd, &self.list, block * LANES..(block + 1) * LANES, #[inline(always)] |term| {
                    [rows::of_trunk(simd, term, (&self.states, &swing), packer)]
                });
            });
        }

        self.mesh_ranges.clear();
        for block in 0..model.meshed().div_ceil(LANES) {
            fit(&mut self.mesh_states, batches.len() * LANES);
            dispatch!(simd => {
                turn(simd, batches, |it| &it.trunk.mesh_states[block * LANES..], &mut self.mesh_states);
                let range = MeshRange::new(simd, &self.mesh_states[..witnesses.count]);
                self.meshes.fill(simd, &self.list, block * LANES..(block + 1) * LANES, #[inline(always)] |term| {
                    mesh::of_meshes(simd, term, (&self.mesh_states, &range), model.round_up())
                });
                self.mesh_ranges.push(range);
            });
        }
    }
}

/// Turns one block of each batch into one state for each witness.
#[inline(always)]
fn turn<S: Simd, const N: usize>(
    simd: S,
    batches: &[Batch],
    block: impl Fn(&Batch) -> &[[F32s; N]],
    states: &mut [[F32s; N]],
) {
    for (batch, states) in batches.iter().zip(states.as_chunks_mut::<LANES>().0) {
        turn_into(
            simd,
            block(batch),
            #[inline(always)]
            |witness, part, line| states[witness][part].store(line),
        );
    }
}
