//! The terms of a ring: three weighted sums of the variances D of its branches' d. Each is a row's term.

use grid::cache::prefetch;
use grid::lanes::{C32s, F32, F32s, Simd, dispatch, prelude::*, transposed};

use super::interval::Packer;
use super::rows::{Swing, weighted};
use super::table::Term;
use crate::physics::lanes::{Ends, LANES, fit, fused, totals};
use crate::physics::model::{Block, Mesh, Model, Ring};
use crate::physics::states::Batch;

/// Over all witnesses.
#[derive(Clone, Copy, Debug, Default)]
pub struct RingRange {
    /// The sum of |c| times the most of |d|², and the same with the mean R of each branch's ends.
    pub size: f32,
    pub steepness: f32,
    /// The greatest |c d|².
    pub peak: f32,
    /// The most that a term is, for each unit of a squared difference of d.
    pub per_square: f32,
}

#[derive(Clone, Debug, Default)]
pub struct Rings {
    pub ranges: Vec<RingRange>,
    /// For each group and ring: intervals for the first two sums, and the most of the third and of X.
    sums: Vec<[F32s; 4]>,
    count: usize,
    /// For each witness and block of the ring at hand: the two parts of d, at each end of the band.
    changes: Vec<[F32s; 4]>,
    /// For each witness, its root's w.
    squares: Vec<Ends<f32>>,
}

impl Rings {
    pub fn of(&self, group: usize) -> &[[F32s; 4]] {
        &self.sums[group * self.count..][..self.count]
    }

    pub fn find(&mut self, (model, batches): (&Model, &[Batch]), terms: &[Term]) {
        let rings = || {
            model
                .meshes
                .iter()
                .filter_map(|it| Some((it, it.ring.as_ref()?)))
        };
        self.count = rings().count();
        self.ranges.clear();
        fit(&mut self.sums, self.count * terms.len() / LANES);
        let mut tiles = [[F32s::ZERO; LANES]; 6];
        for (mesh, ring) in rings() {
            dispatch!(simd => self.take(simd, (mesh, ring), batches));
            dispatch!(simd => {
                let (swing, packer) = (self.survey(simd, ring), Packer::new(model, 0.0));
                for (group, terms) in terms.as_chunks().0.iter().enumerate() {
                    let [least_p, most_p, least_q, most_q, rise, peak] = self.group(simd, (ring, &swing), terms, &mut tiles);
                    self.sums[group * self.count + ring.place] =
                        [packer.pack(least_p, most_p).into(), packer.pack(least_q, most_q).into(), rise.into(), peak.into()];
                }
            });
        }
    }

    #[inline(always)]
    fn take<S: Simd>(&mut self, simd: S, (mesh, ring): (&Mesh, &Ring), batches: &[Batch]) {
        let (height, zero) = (ring.blocks.len(), F32::splat(simd, 0.0));
        fit(&mut self.changes, batches.len() * LANES * height);
        self.squares.clear();
        for (Batch { trunk, .. }, changes) in batches
            .iter()
            .zip(self.changes.chunks_exact_mut(LANES * height))
        {
            let (root, rises) = (
                &trunk.squares[mesh.root],
                &trunk.meshes.rises[mesh.places.clone()],
            );
            self.squares
                .extend((0..LANES).map(|lane| [root[0].0[lane], root[1].0[lane]]));
            prefetch(
                trunk.meshes.rises[mesh.places.end..]
                    .get(..rises.len())
                    .unwrap_or_default(),
            );
            for part in 0..4 {
                let inverse = F32::splat(simd, 1.0) / root[part / 2].load(simd);
                for (index, block) in ring.blocks.iter().enumerate() {
                    let mut lines = [zero; LANES];
                    for (line, &[high, low]) in lines.iter_mut().zip(&block.ends) {
                        *line =
                            (at(simd, rises, high, part) - at(simd, rises, low, part)) * inverse;
                    }
                    for (witness, line) in transposed(lines).into_iter().enumerate() {
                        changes[witness * height + index][part].store(line);
                    }
                }
            }
        }
    }

    /// Finds its range.
    #[inline(always)]
    fn survey<S: Simd>(&mut self, simd: S, ring: &Ring) -> Swing {
        let (mut swings, mut highest, zero) = ([f32::MAX, 0.0], 0.0_f32, F32::splat(simd, 0.0));
        for &[low, high] in &self.squares {
            (swings, highest) = (
                [swings[0].min(high / low), swings[1].max(high / low)],
                highest.max(low.max(high)),
            );
        }
        let (mut sums, mut peak) = ([zero; 2], zero);
        for (index, block) in ring.blocks.iter().enumerate() {
            let mut most = zero;
            for own in self.changes[index..]
                .iter()
                .step_by(ring.blocks.len())
                .take(self.squares.len())
            {
                let [low, high] = apart(simd, own, &[F32s::ZERO; 4]);
                most = most.max(low.max(high));
            }
            peak = peak.max(most * block.sizes[2].load(simd));
            for (sum, size) in sums.iter_mut().zip(&block.sizes) {
                *sum = fused(most, size.load(simd), *sum);
            }
        }
        let swing = Swing::new([F32::splat(simd, swings[0]), F32::splat(simd, swings[1])]);
        self.ranges.push(RingRange {
            size: sums[0].to_array().iter().sum(),
            steepness: sums[1].to_array().iter().sum(),
            peak: peak.reduce_max(),
            per_square: highest * swing.edge.0[0].max(swing.vertex.0[0]),
        });
        swing
    }

    /// The least and the most of the first two sums, and the most of the third and of X, with a term in each lane.
    #[inline(always)]
    fn group<S: Simd>(
        &self,
        simd: S,
        (ring, swing): (&Ring, &Swing),
        terms: &[Term; LANES],
        tiles: &mut [[F32s; LANES]; 6],
    ) -> [F32<S>; 6] {
        let (height, zero) = (ring.blocks.len(), F32::splat(simd, 0.0));
        let of = |witness: usize| &self.changes[witness * height..][..height];
        for (lane, &term) in terms.iter().enumerate() {
            let (mut sums, mut squares) = ([[zero; 2]; 4], [[zero; 2]; 2]);
            match term {
                Term::Edge([j, k]) => {
                    // Both ends' sums at once wouldn't fit AVX2's registers.
                    for end in 0..2 {
                        for (block, (one, other)) in ring.blocks.iter().zip(of(j).iter().zip(of(k)))
                        {
                            add(simd, (&mut sums, end), apart(simd, one, other)[end], block);
                        }
                    }
                    for (end, range) in squares.iter_mut().enumerate() {
                        let (one, other) = (
                            F32::splat(simd, self.squares[j][end]),
                            F32::splat(simd, self.squares[k][end]),
                        );
                        *range = [one.min(other), one.max(other) * swing.edge.load(simd)];
                    }
                }
                Term::Vertex(k) => {
                    for (block, own @ &[low_re, low_im, ..]) in ring.blocks.iter().zip(of(k)) {
                        add(
                            simd,
                            (&mut sums, 1),
                            apart(simd, own, &[low_re, low_im, low_re, low_im])[1],
                            block,
                        );
                    }
                    squares[1][1] = swing.vertex.load(simd) * self.squares[k][1];
                }
                Term::Blank => {}
            }
            let (active, reactive) = (weighted(sums[0], squares), weighted(sums[1], squares));
            let found = [
                active[0],
                active[1],
                reactive[0],
                reactive[1],
                weighted(sums[2], squares)[1],
                weighted(sums[3], squares)[1],
            ];
            for (tile, found) in tiles.iter_mut().zip(found) {
                tile[lane].store(found);
            }
        }
        let mut found = [zero; 6];
        for (found, tile) in found.iter_mut().zip(&tiles[..5]) {
            *found = totals::<S, false>(simd, tile);
        }
        found[5] = totals::<S, true>(simd, &tiles[5]);
        found
    }
}

/// One of the four parts of a slot's e.
#[inline(always)]
fn at<S: Simd>(simd: S, rises: &[Ends<C32s>], slot: usize, part: usize) -> F32<S> {
    match rises.get(slot.wrapping_sub(1)) {
        Some(rise) => [&rise[part / 2].re, &rise[part / 2].im][part % 2].load(simd),
        None => F32::splat(simd, 0.0),
    }
}

/// The squared differences of two witnesses' d, at each end of the band.
#[inline(always)]
fn apart<S: Simd>(simd: S, one: &[F32s; 4], other: &[F32s; 4]) -> Ends<F32<S>> {
    let mut found = [F32::splat(simd, 0.0); 2];
    for (end, found) in found.iter_mut().enumerate() {
        let re = one[2 * end].load(simd) - other[2 * end].load(simd);
        let im = one[2 * end + 1].load(simd) - other[2 * end + 1].load(simd);
        *found = fused(re, re, im * im);
    }
    found
}

#[inline(always)]
fn add<S: Simd>(
    simd: S,
    (sums, end): (&mut [Ends<F32<S>>; 4], usize),
    value: F32<S>,
    block: &Block,
) {
    sums[3][end] = sums[3][end].max(value * block.sizes[2].load(simd));
    for (sum, weight) in sums.iter_mut().zip(&block.weights) {
        sum[end] = fused(value, weight.load(simd), sum[end]);
    }
}
