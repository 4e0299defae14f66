//! Bounds each limit over the cells by a quadratic in the weights.
//!
//! At weights l, every limit holds if
//!
//! ```text
//! sum of l_k² g_k  +  sum over j < k of l_j l_k (g_j + g_k + c_jk)  <=  0
//! ```
//!
//! This file finds each vertex's g and each edge's c, 16 at a time. Some of an edge's terms depend
//! on the other vertices of its cells. `near` bounds those vertex by vertex, for the edges that
//! shape the region. The other, *far* edges use the range of all witnesses, at a third of the cost.

use grid::Complex;
use grid::lanes::{C32, C32s, F32s, Simd, prelude::*};

use super::model::FORMULA_ROUNDING;
use super::pull::Quadratics;
use super::range::Range;
use super::skeleton::{Edge, Rank};
use super::stage::Stage;
use super::tile::{LANES, STRIP, in_blocks, refill, resize, turn};
use super::tube::Tube;
use super::witness::{Witness, load_ends};

/// One period's data, with the witnesses in the skeleton's order.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub stage: &'a Stage<'a>,
    pub range: &'a Range,
    pub tube: &'a Tube,
    pub witnesses: &'a [&'a Witness],
}

/// Working space, with a vertex or an edge in each lane.
#[derive(Clone, Debug, Default)]
pub struct Terms {
    /// The bend a of each bus's current, and then its response b.
    pub(super) response: Vec<C32s>,
    /// Each bus's mismatch as a current, and then the tube's radii.
    pub(super) radii: Vec<F32s>,
    /// For each limit, `g_j + g_k + c_jk` so far.
    pub(super) sums: Vec<F32s>,
    /// For `near`: a copy of the bends, and what each loses for a unit of b*.
    pub(super) bends: Vec<C32s>,
    pub(super) feedback: Vec<C32s>,
    /// For each vertex of the rim, the largest bends of its edges on the rim, and of its other edges in faces.
    pub(super) at_vertices: Vec<[Largest; 2]>,
    /// The largest bends of all edges in faces, and of all the centre's near edges.
    pub(super) largest: [Largest; 2],
}

/// In blocks: the largest |b| for each quantity, then the largest |a| for each bus.
pub type Largest = Vec<F32s>;

/// For each block of a strip and each edge: the sums of its two limits, and its mismatch.
#[derive(Default)]
pub struct Found {
    pub uppers: [[F32s; LANES]; STRIP],
    pub lowers: [[F32s; LANES]; STRIP],
    pub mismatches: [[F32s; LANES]; STRIP],
}

/// What an edge adds to the current that reaches the interface, and the tube's radius there.
pub type Arriving = (Complex, f64);

impl Terms {
    /// Clears the working space for a proof whose vertices have these ranks.
    pub fn clear(&mut self, stage: &Stage, ranks: &[Rank]) {
        refill(&mut self.response, stage.sweep.slots);
        refill(&mut self.radii, stage.sweep.slots);
        resize(&mut self.sums, stage.limit_blocks() * LANES);
        resize(&mut self.bends, stage.bus_blocks() * LANES);
        resize(&mut self.feedback, stage.bus_blocks() * LANES);
        self.at_vertices.resize_with(ranks.len(), Default::default);
        for (records, &rank) in self.at_vertices.iter_mut().zip(ranks) {
            for record in records {
                refill(
                    record,
                    if rank == Rank::Rim {
                        stage.limit_blocks()
                    } else {
                        0
                    },
                );
            }
        }
        for record in &mut self.largest {
            refill(record, stage.limit_blocks());
        }
    }

    /// Moves one strip's results to the lanes.
    #[inline(always)]
    pub(super) fn take<S: Simd>(
        &mut self,
        simd: S,
        stage: &Stage,
        strip: std::ops::Range<usize>,
        found: &Found,
    ) {
        for (place, block) in strip.enumerate() {
            turn(simd, &found.uppers[place], &mut self.sums[block * LANES..]);
            if block < stage.bus_blocks() {
                let lowers = &mut self.sums[(stage.quantity_blocks() + block) * LANES..];
                turn(simd, &found.lowers[place], lowers);
                turn(
                    simd,
                    &found.mismatches[place],
                    &mut self.radii[block * LANES..],
                );
            }
        }
    }

    /// Finds every vertex's g, and returns its tube's radius at the interface.
    #[inline(always)]
    pub fn vertices<S: Simd>(&mut self, simd: S, scene: Scene, out: &mut Quadratics) -> Vec<f64> {
        let Scene { stage, tube, .. } = scene;
        let mut at_interface = Vec::new();
        let mut tile = [F32s::ZERO; LANES];
        for (witnesses, tables) in scene
            .witnesses
            .chunks(LANES)
            .zip(out.vertices.chunks_mut(LANES))
        {
            for (block, per_power) in tube.per_power.iter().enumerate() {
                for (row, witness) in tile.iter_mut().zip(witnesses) {
                    row.store(witness.mismatch[block].load(simd) * per_power.load(simd));
                }
                turn(simd, &tile, &mut self.radii[block * LANES..]);
            }
            tube.widen(simd, stage, &mut self.radii);
            let radii = &self.radii[stage.sweep.interface].0[..witnesses.len()];
            at_interface.extend(radii.iter().map(|&radius| f64::from(radius)));

            for block in 0..stage.quantity_blocks() {
                turn(simd, &self.radii[block * LANES..], &mut tile);
                let upper = tube.upper[block].load(simd);
                for ((witness, g), r) in witnesses.iter().zip(&mut *tables).zip(&tile) {
                    let (x, r) = (load_ends(simd, &witness.quantities[block]), r.load(simd));
                    let squares = [x[0].norm_sqr(), x[1].norm_sqr()];
                    let most = squares[0].max(squares[1]) * (1.0 + FORMULA_ROUNDING);
                    g[block].store(most + upper * (r + r - upper));
                    if let Some(lower) = tube.lower.get(block) {
                        let lower = lower.load(simd);
                        let least = squares[0].min(squares[1]) - (x[1] - x[0]).norm_sqr() * 0.25;
                        let needed = lower * lower + (lower + r) * (r + r);
                        g[stage.quantity_blocks() + block].store(needed - least);
                    }
                }
            }
        }
        at_interface
    }

    /// Finds c for up to 16 edges that are all near, or all far. The first has the index `first`.
    /// Edges must come in the skeleton's order.
    #[inline(always)]
    pub fn edges<S: Simd>(
        &mut self,
        simd: S,
        scene: Scene,
        (first, edges): (usize, &[Edge]),
        out: &mut Quadratics,
    ) -> Vec<Arriving> {
        let Scene { stage, tube, .. } = scene;
        if edges[0].is_near() {
            self.near(simd, scene, edges, &out.vertices);
        } else {
            self.far(simd, scene, edges, &out.vertices);
        }
        tube.widen_tightly(simd, stage, &mut self.radii);

        let (uppers, lowers) = self.sums.split_at_mut(stage.quantity_blocks() * LANES);
        for (sums, (radii, upper)) in
            in_blocks(uppers).zip(in_blocks(&mut self.radii).zip(&tube.upper))
        {
            for lane in 0..LANES {
                sums[lane].accumulate(radii[lane].load(simd) * (2.0 * upper.0[lane]));
            }
        }
        for (sums, (radii, lower)) in
            in_blocks(lowers).zip(in_blocks(&mut self.radii).zip(&tube.lower))
        {
            for lane in 0..LANES {
                let r = radii[lane].load(simd);
                sums[lane].accumulate((r + 2.0 * lower.0[lane]) * r);
            }
        }
        out.record(simd, (first, edges), &self.sums);

        let (bend, radius) = (
            self.response[stage.sweep.interface],
            self.radii[stage.sweep.interface],
        );
        (0..edges.len())
            .map(|lane| (super::widen(bend.lane(lane)), f64::from(radius.0[lane])))
            .collect()
    }
}

/// From one witness to another, at each end of the band.
#[inline(always)]
pub fn change<S: Simd>(simd: S, from: &[C32s; 2], to: &[C32s; 2]) -> [C32<S>; 2] {
    let (from, to) = (load_ends(simd, from), load_ends(simd, to));
    [to[0] - from[0], to[1] - from[1]]
}
