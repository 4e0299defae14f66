//! Step 4: what a blend of the witnesses leaves in the quadratic equations.
//!
//! That is a sum of one *term* for each vertex, with the weight m_k, and one for each edge, with the
//! weight m_j m_k. They are found with rows in the lanes, and kept with terms in the lanes.

mod interval;
mod laterals;
mod mesh;
mod outlines;
mod rings;
mod rows;
mod strands;
mod table;

use grid::cache::ahead;
use grid::lanes::{F32, F32s, Simd, dispatch, prelude::*};

use super::lanes::{LANES, fit, prefetch, turn_into};
use super::model::{Bundle, Model, Row, UNLIKENESS};
use super::skeleton::Skeleton;
pub use super::states::Extent;
use super::states::{Batch, State, Witnesses};
use interval::Packer;
pub use interval::unpack;
pub use laterals::per_loss;
use outlines::Outlines;
pub use rings::RingRange;
use rings::Rings;
pub use rows::Range;
pub use strands::{Sums, Turn};
use table::{Table, Term};

#[derive(Clone, Debug, Default)]
pub struct Terms {
    list: Vec<Term>,
    /// For the rows of the trunk's branches, the laterals, and the meshes.
    pub rows: Table<1>,
    pub laterals: Table<3>,
    pub meshes: Outlines,
    pub rings: Rings,
    /// The number of laterals that aren't idle.
    pub busy: usize,
    /// For each block of the trunk's rows by place, and for each of the meshes' buses.
    pub ranges: Vec<Range>,
    pub extents: Vec<Extent>,
    /// For each witness, the block at hand.
    states: Vec<State>,
}

impl Terms {
    pub fn begin(&mut self, model: &Model, skeleton: &Skeleton) {
        self.list = table::list(skeleton);
        self.rows.begin(&self.list, model.axes.len() * LANES);
        self.busy = model.laterals.partition_point(|it| !it.is_idle());
        self.laterals.begin(&self.list, self.busy);
    }

    /// The vertices' groups are first, and match the witnesses' batches.
    pub fn groups(&self) -> usize {
        self.list.len() / LANES
    }

    /// The two witnesses of each term of a group. A vertex's are the same.
    pub fn witnesses(&self, group: usize) -> [[usize; 2]; LANES] {
        std::array::from_fn(|lane| match self.list[group * LANES + lane] {
            Term::Vertex(own) => [own; 2],
            Term::Edge(ends) => ends,
            Term::Blank => [0; 2],
        })
    }

    /// The block that has a row's range, and its lane there.
    #[inline(always)]
    pub fn range(&self, row: &Row) -> (&Range, usize) {
        (
            &self.ranges[row.place as usize / LANES],
            row.place as usize % LANES,
        )
    }

    /// Takes the bundle that the witnesses have just solved.
    pub fn of_bundle(&mut self, model: &Model, witnesses: &Witnesses, bundle: &Bundle) {
        if bundle.is_idle() {
            return;
        }
        let busy = bundle.laterals.start..bundle.laterals.end.min(self.busy);
        let (means, packer) = (&witnesses.means, Packer::new(model, UNLIKENESS));
        dispatch!(simd => {
            let swing = laterals::swing(simd, &means.spans[..witnesses.count]);
            self.laterals.fill(simd, &self.list, busy.clone(), #[inline(always)] |term| {
                laterals::of_laterals(simd, term, (bundle, means), (&swing, packer))
            });
        });
    }

    pub fn of_trunk(&mut self, model: &Model, witnesses: &Witnesses) {
        let (batches, packer) = (
            &witnesses.batches[..witnesses.batches()],
            Packer::new(model, 0.0),
        );
        fit(&mut self.states, batches.len() * LANES);
        self.ranges.clear();
        for (block, axes) in model.axes.iter().enumerate() {
            // One line of the next block is asked for with each term.
            let next = |term: usize| {
                let (batch, line) = (batches.get(term / (6 * LANES))?, term % (6 * LANES));
                batch
                    .trunk
                    .states
                    .as_flattened()
                    .get((block + 1) * 6 * LANES + line)
            };
            let mut terms = 0;
            dispatch!(simd => {
                turn(simd, batches, |it| &it.trunk.states[block * LANES..], &mut self.states);
                let (range, swing) = Range::new(simd, &self.states[..witnesses.count], axes);
                self.ranges.push(range);
                self.rows.fill(simd, &self.list, block * LANES..(block + 1) * LANES, #[inline(always)] |term| {
                    prefetch(next(terms).map_or(&[], std::slice::from_ref));
                    terms += 1;
                    [rows::of_trunk(simd, term, (&self.states, &swing), packer)]
                });
            });
        }

        dispatch!(simd => self.survey_meshes(simd, model, batches));
        self.rings.find((model, batches), &self.list);
    }

    /// Finds the extents, and from those the ranges of the meshes' rows.
    #[inline(always)]
    fn survey_meshes<S: Simd>(&mut self, simd: S, model: &Model, batches: &[Batch]) {
        self.extents.clear();
        let first = self.ranges.len() * LANES;
        (self.ranges).resize((first + model.meshed()).div_ceil(LANES), Range::default());
        for place in first..first + model.meshed() {
            let mut most = F32::splat(simd, f32::MIN);
            for batch in batches {
                most = most.max(ahead(&batch.trunk.meshes.extents[self.extents.len()]).load(simd));
            }
            let (extent, range, lane) = (
                Extent::new(most),
                &mut self.ranges[place / LANES],
                place % LANES,
            );
            for (own, [least, most]) in [
                (&mut range.along, extent.real),
                (&mut range.across, extent.imaginary),
            ] {
                (own[0].0[lane], own[1].0[lane]) = (least.min(0.0), most.max(0.0));
            }
            [range.squares[0].0[lane], range.squares[1].0[lane]] = extent.root;
            (range.ratio.0[lane], range.current.0[lane]) = (extent.ratio, extent.rise);
            self.extents.push(extent);
        }
    }

    /// A strand's sums have each bus's turn in them, so they wait for the tube. That also says which meshes are rings.
    pub fn of_meshes(
        &mut self,
        model: &Model,
        witnesses: &Witnesses,
        tube: (impl Fn(usize) -> Turn, impl Fn(usize) -> bool),
    ) {
        let batches = &witnesses.batches[..witnesses.batches()];
        self.meshes.find((model, batches), &self.list, tube);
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
