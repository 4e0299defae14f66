//! The terms of rows. With u = F/w, a blend's l exceeds its |F|²/w by the variance of u, where each
//! state weighs its share times its w.
//!
//! At each end of the band, an edge adds |Δu|² times a w between those of its two witnesses. Inside
//! the band the two ends' variances blend, and that between their means joins them (see [`Swing`]).

use grid::lanes::{C32s, F32, F32s, Simd, prelude::*};

use super::interval::Packer;
use super::table::Term;
use crate::physics::lanes::{FORMULA_ROUNDING, conj_times, dot, widen};
use crate::physics::states::{State, ratios};

/// Bounds over all witnesses, with a row in each lane.
#[derive(Clone, Copy, Debug, Default)]
pub struct Range {
    /// The least and the most of u along the row's axis, and across it. Both include 0.
    pub along: [F32s; 2],
    pub across: [F32s; 2],
    /// The most of |u|, and of the root of l.
    pub ratio: F32s,
    pub current: F32s,
    /// The least and the most w.
    pub squares: [F32s; 2],
}

/// Bounds the variance between the means at the band's two ends.
///
/// If every witness had the same *swing* s, its w at the high end over that at the low end, it would be
/// at most a vertex's `w |u_high - u_low|² / 4`. Unlike swings add a share of the variance at the low end.
#[derive(Clone, Copy, Debug, Default)]
pub struct Swing {
    /// The factors on that product, and on the most of an edge's term.
    pub vertex: F32s,
    pub edge: F32s,
}

impl Swing {
    #[inline(always)]
    pub fn new<S: Simd>([least, most]: [F32<S>; 2]) -> Self {
        let spread = (most - least) * 0.5 / least + FORMULA_ROUNDING;
        let grown = (spread + 1.0) * 0.25;
        Self {
            vertex: (grown / least.min(1.0)).into(),
            edge: (grown * spread * most.max(1.0) + 1.0).into(),
        }
    }
}

impl Range {
    #[inline(always)]
    pub fn new<S: Simd>(simd: S, states: &[State], axes: &C32s) -> (Self, Swing) {
        let (zero, axes) = (F32::splat(simd, 0.0), axes.load(simd));
        let ([mut along, mut across], [mut ratio, mut loss]) = ([[zero; 2]; 2], [zero; 2]);
        let [mut squares, mut swings] = [[F32::splat(simd, f32::MAX), zero]; 2];
        for state in states {
            let (ratios, own) = (
                ratios(simd, state),
                [state[4].load(simd), state[5].load(simd)],
            );
            for end in 0..2 {
                let (turned, squared) =
                    (conj_times(axes, ratios[end]), dot(ratios[end], ratios[end]));
                widen(&mut along, [turned.re; 2]);
                widen(&mut across, [turned.im; 2]);
                widen(&mut squares, [own[end]; 2]);
                (ratio, loss) = (ratio.max(squared), loss.max(squared * own[end]));
            }
            widen(&mut swings, [own[1] / own[0]; 2]);
        }
        let range = Self {
            along: [along[0].into(), along[1].into()],
            across: [across[0].into(), across[1].into()],
            ratio: ratio.sqrt().into(),
            current: loss.sqrt().into(),
            squares: [squares[0].into(), squares[1].into()],
        };
        (range, Swing::new(swings))
    }
}

/// |Δu|² at each end of the band.
#[inline(always)]
pub fn apart<S: Simd>(simd: S, one: &[F32s], other: &[F32s]) -> [F32<S>; 2] {
    let (one, other) = (ratios(simd, one), ratios(simd, other));
    let (low, high) = (one[0] - other[0], one[1] - other[1]);
    [dot(low, low), dot(high, high)]
}

/// The same between the band's two ends.
#[inline(always)]
pub fn across_band<S: Simd>(simd: S, state: &[F32s]) -> F32<S> {
    let [low, high] = ratios(simd, state);
    dot(high - low, high - low)
}

/// The least and the most of some values at each end, each times its range of w there.
#[inline(always)]
pub fn weighted<S: Simd>(
    [low, high]: [F32<S>; 2],
    [at_low, at_high]: [[F32<S>; 2]; 2],
) -> [F32<S>; 2] {
    [
        (low * at_low[0]).min(high * at_high[0]),
        (low * at_low[1]).max(high * at_high[1]),
    ]
}

/// An interval that holds by how much a term lowers l, in a block of the trunk's rows.
#[inline(always)]
pub fn of_trunk<S: Simd>(
    simd: S,
    term: Term,
    (states, swing): (&[State], &Swing),
    packer: Packer,
) -> F32<S> {
    let zero = F32::splat(simd, 0.0);
    match term {
        Term::Edge([j, k]) => {
            let mut squares = [[zero; 2]; 2];
            for (end, range) in squares.iter_mut().enumerate() {
                let (one, other) = (states[j][4 + end].load(simd), states[k][4 + end].load(simd));
                *range = [one.min(other), one.max(other)];
            }
            let [least, most] = weighted(apart(simd, &states[j], &states[k]), squares);
            packer.pack(least, most * swing.edge.load(simd))
        }
        Term::Vertex(k) => packer.pack(
            zero,
            across_band(simd, &states[k]) * (states[k][5].load(simd) * swing.vertex.load(simd)),
        ),
        Term::Blank => zero,
    }
}
