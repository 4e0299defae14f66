//! A lateral's terms: those of its rows, summed with three weights.
//!
//! In a segment, the sum of |z| |Δu|² is that of the segment's mean, plus that of what the mean leaves
//! out. Over a whole lateral, the second part is at most twice the two witnesses' scatters.

use grid::lanes::{F32, F32s, Simd, prelude::*};

use super::interval::Packer;
use super::rows::{Swing, across_band, apart, weighted};
use super::table::Term;
use crate::physics::lanes::{fused, widen};
use crate::physics::model::Bundle;
use crate::physics::states::{LateralRange, Means, Spans, span};

/// With a lateral in each lane. `spans` has each witness's.
#[inline(always)]
pub fn swing<S: Simd>(simd: S, spans: &[Spans]) -> Swing {
    let mut swings = [F32::splat(simd, f32::MAX), F32::splat(simd, 0.0)];
    for spans in spans {
        widen(&mut swings, span(simd, spans, 2));
    }
    Swing::new(swings)
}

/// The most that a term can be in a lateral's row, for each unit of that row's greatest l.
#[inline(always)]
pub fn per_loss<S: Simd>(simd: S, range: &LateralRange) -> f32 {
    let [least, most] = range.swings;
    let swing = Swing::new([F32::splat(simd, least), F32::splat(simd, most)]);
    // No |Δu| is more than twice the greatest |u|.
    let factor = swing.edge.0[0].max(swing.vertex.0[0]);
    factor * 4.0 * range.squares[1] / range.squares[0]
}

/// With a lateral in each lane: intervals for its first two sums, and the most of the third.
#[inline(always)]
pub fn of_laterals<S: Simd>(
    simd: S,
    term: Term,
    (bundle, means): (&Bundle, &Means),
    (swing, packer): (&Swing, Packer),
) -> [F32<S>; 3] {
    let zero = F32::splat(simd, 0.0);
    let (mut sums, mut squares) = ([[zero; 2]; 3], [[zero; 2]; 2]);
    let scatter = match term {
        Term::Edge([j, k]) => {
            // Both ends' sums at once wouldn't fit AVX2's registers.
            for end in 0..2 {
                for (weights, (one, other)) in
                    bundle.weights.iter().zip(means.of(j).zip(means.of(k)))
                {
                    add(
                        simd,
                        (&mut sums, end),
                        apart(simd, one, other)[end],
                        weights,
                    );
                }
            }
            let (one, other) = (&means.spans[j], &means.spans[k]);
            for (end, range) in squares.iter_mut().enumerate() {
                *range = span(simd, one, end);
                widen(range, span(simd, other, end));
                range[1] *= swing.edge.load(simd);
            }
            one[6].load(simd) + other[6].load(simd)
        }
        Term::Vertex(k) => {
            for (weights, state) in bundle.weights.iter().zip(means.of(k)) {
                add(simd, (&mut sums, 1), across_band(simd, state), weights);
            }
            squares[1][1] = span(simd, &means.spans[k], 1)[1] * swing.vertex.load(simd);
            means.spans[k][6].load(simd)
        }
        Term::Blank => return [zero; 3],
    };
    for _ in 0..bundle.folds {
        for sum in &mut sums {
            let (low, high) = (sum[0].deinterleave(sum[0]), sum[1].deinterleave(sum[1]));
            *sum = [low.0 + low.1, high.0 + high.1];
        }
    }
    let rest = (scatter + scatter) * squares[0][1].max(squares[1][1]);
    let (active, reactive) = (weighted(sums[0], squares), weighted(sums[1], squares));
    [
        packer.pack((active[0] - rest).max(0.0), active[1] + rest),
        packer.pack((reactive[0] - rest).max(0.0), reactive[1] + rest),
        fused(
            rest,
            bundle.depths.load(simd) * 4.0,
            weighted(sums[2], squares)[1],
        ),
    ]
}

#[inline(always)]
fn add<S: Simd>(
    simd: S,
    (sums, end): (&mut [[F32<S>; 2]; 3], usize),
    value: F32<S>,
    weights: &[F32s; 3],
) {
    for (sum, weight) in sums.iter_mut().zip(weights) {
        sum[end] = fused(value, weight.load(simd), sum[end]);
    }
}
