//! The residuals that a blend of witnesses leaves in the quadratic equations, a block at a time.
//!
//! For a quadratic form q, the blend with weights m has
//!
//! ```text
//! q(sum of m_k x_k)  =  sum of m_k q(x_k)  -  sum over j < k of m_j m_k q(x_k - x_j)
//! ```
//!
//! So there is one *term* for each vertex and one for each edge, and each takes a lane of a sweep.

use grid::lanes::{C32, F32, Simd, prelude::*};

use super::sum::Residual;
use super::tile::{LANES, Tile, conj_times, dot, fused, size, turn, turned};
use super::tube::Scales;
use super::witness::State;

/// What one lane follows through the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Term {
    Vertex(usize),
    Edge([usize; 2]),
    /// Every squared voltage strays by up to 1.
    Unit,
    /// The loads' forecast error.
    Doubt,
}

/// A [`State`] in registers: two complex values or a complex and two real ones, at the middle of the
/// band and then their change up to its high end.
type Values<S> = [(C32<S>, C32<S>); 2];

#[inline(always)]
fn load<S: Simd>(simd: S, state: &State) -> Values<S> {
    let [[a, b, c, d], [e, f, g, h]] = state;
    [
        (
            C32::new(a.load(simd), b.load(simd)),
            C32::new(c.load(simd), d.load(simd)),
        ),
        (
            C32::new(e.load(simd), f.load(simd)),
            C32::new(g.load(simd), h.load(simd)),
        ),
    ]
}

#[inline(always)]
fn change<S: Simd>(simd: S, states: &[State], [j, k]: [usize; 2]) -> Values<S> {
    let (from, to) = (load(simd, &states[j]), load(simd, &states[k]));
    [
        (to[0].0 - from[0].0, to[0].1 - from[0].1),
        (to[1].0 - from[1].0, to[1].1 - from[1].1),
    ]
}

/// An interval that holds `l w - |F|²` across the band, as its centre and radius.
#[inline(always)]
fn row_form<S: Simd>([(flow, own), (slope, moved)]: Values<S>) -> (F32<S>, F32<S>) {
    let ((l, w), (l_slope, w_slope)) = ((own.re, own.im), (moved.re, moved.im));
    let middle = l.mul_sub_precise(w, dot(flow, flow));
    let linear = fused(dot(flow, slope), -2.0, fused(l, w_slope, l_slope * w));
    let curved = l_slope.mul_sub_precise(w_slope, dot(slope, slope));
    (
        fused(curved, 0.5, middle),
        fused(curved.abs(), 0.5, linear.abs()),
    )
}

/// A disc that holds `e* i - w (F - i)` across the band.
#[inline(always)]
fn mesh_form<S: Simd>(row: Values<S>, currents: Values<S>) -> (C32<S>, F32<S>) {
    let ([(e, own), (e_slope, moved)], [(i, rest), (i_slope, rest_slope)]) = (row, currents);
    let (w, w_slope) = (own.im, moved.im);
    let middle = conj_times(e, i) - rest * w;
    let linear = conj_times(e, i_slope) + conj_times(e_slope, i) - rest * w_slope - rest_slope * w;
    let curved = (conj_times(e_slope, i_slope) - rest_slope * w_slope) * 0.5;
    (middle + curved, size(linear) + size(curved))
}

/// For each row of a block, with a term in each lane: an interval that holds what the residual adds
/// to l. `rounding` is that of the sweeps to come.
#[inline(always)]
pub fn of_rows<S: Simd>(
    simd: S,
    terms: &[Term],
    (states, scales): (&[State], Scales<S>),
    rounding: f32,
    residuals: &mut [Residual; LANES],
) {
    let mut tiles = [Tile::default(); 2];
    let [centres, radii] = &mut tiles;
    let (zero, round_up) = (F32::splat(simd, 0.0), 1.0 + 2.0 * rounding);
    let per_centre = (scales.inverse_radius + scales.inverse * (2.0 * rounding)) * round_up;
    let per_radius = (scales.inverse + scales.inverse_radius) * round_up;
    for lane in 0..LANES {
        let (centre, radius) = match terms.get(lane) {
            Some(&Term::Edge(ends)) => {
                let (centre, radius) = row_form(change(simd, states, ends));
                (centre, fused(centre.abs(), per_centre, radius * per_radius))
            }
            Some(&Term::Vertex(k)) => {
                let (centre, radius) = row_form(load(simd, &states[k]));
                let radius = fused(centre.abs(), per_centre, radius * per_radius);
                (-centre, radius + scales.noise)
            }
            Some(Term::Unit) => (zero, scales.per_square * round_up),
            Some(Term::Doubt) | None => (zero, zero),
        };
        centres[lane].store(centre * scales.inverse);
        radii[lane].store(radius);
    }
    for (part, tile) in tiles.iter().enumerate() {
        for (residual, line) in residuals.iter_mut().zip(turned(simd, tile)) {
            residual[part].store(line);
        }
    }
}

/// The same for a block of the mesh's buses: a disc that holds what the residual adds to F, as its
/// real parts, imaginary parts and radii.
#[inline(always)]
pub fn of_mesh<S: Simd>(
    simd: S,
    terms: &[Term],
    ([rows, currents], scales): ([&[State]; 2], Scales<S>),
    rounding: f32,
    tiles: &mut [Tile; 3],
) {
    let round_up = 1.0 + 2.0 * rounding;
    let [reals, imaginaries, radii] = tiles;
    for lane in 0..LANES {
        let (centre, radius) = match terms.get(lane) {
            Some(&Term::Edge(ends)) => {
                mesh_form(change(simd, rows, ends), change(simd, currents, ends))
            }
            Some(&Term::Vertex(k)) => {
                let (centre, radius) = mesh_form(load(simd, &rows[k]), load(simd, &currents[k]));
                (-centre, radius)
            }
            _ => (C32::zero(simd), F32::splat(simd, 0.0)),
        };
        let spread = (size(centre) + radius) * scales.inverse_radius;
        reals[lane].store(centre.re * scales.inverse);
        imaginaries[lane].store(centre.im * scales.inverse);
        radii[lane].store((radius * scales.inverse + spread) * round_up);
    }
    for tile in tiles {
        turn(simd, tile);
    }
}
