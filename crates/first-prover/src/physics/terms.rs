//! The residuals that a blend of witnesses leaves in the quadratic equations, a block at a time.
//!
//! For a quadratic form q, the blend with weights m has
//!
//! ```text
//! q(sum of m_k x_k)  =  sum of m_k q(x_k)  -  sum over j < k of m_j m_k q(x_k - x_j)
//! ```
//!
//! So there is one *term* for each vertex and one for each edge, and each takes a lane of a sweep.

use super::block::{Block, Range, State, ends};
use super::model::{FORMULA_ROUNDING, Model};
use super::replay::MeshState;
use super::tile::{LANES, conj_times, dot, fused, size, turn};
use super::tube::UNDERFLOW;
use crate::lanes::{C32, F32, F32s, Simd, prelude::*};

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

/// An interval that holds what a term adds to a row's l. Its centre is never positive.
///
/// The centre takes 18 of a lane's bits and the radius 14, so that one turn of a tile moves both.
#[derive(Clone, Copy, Debug, Default)]
pub struct Residual(pub F32s);

/// The bits of one group's [`Residual`]s, for each row of a block.
pub type Residuals = [[F32s; 1]; LANES];

impl Residual {
    const CENTRE_BITS: u32 = !0 << 14;
    /// The most that the centre loses, as a share, and a factor that makes up for what the radius does.
    const CENTRE_LOSES: f32 = 1.0 / 512.0;
    const RADIUS_GAINS: f32 = 1.0 + 1.0 / 63.0;

    #[inline(always)]
    fn pack<S: Simd>(centre: F32<S>, radius: F32<S>) -> F32<S> {
        F32::from_bits(centre.to_bits() & Self::CENTRE_BITS | radius.to_bits() >> 17)
    }

    /// The centre and the radius.
    #[inline(always)]
    pub fn load<S: Simd>(self, simd: S) -> (F32<S>, F32<S>) {
        let bits = self.0.load(simd).to_bits();
        (
            F32::from_bits(bits & Self::CENTRE_BITS),
            F32::from_bits((bits & !Self::CENTRE_BITS) << 17),
        )
    }
}

/// What turns a block's terms into residuals, with a row in each lane.
#[derive(Clone, Copy)]
pub struct Scales<S: Simd> {
    /// The centre for each unit of the least and the most that `l w - |F|²` may be.
    centre: [F32<S>; 2],
    /// The radius for each unit of that most, and of the centre.
    radius: [F32<S>; 2],
    swings: [F32<S>; 2],
    /// The radii for the rounding of all this, and for the unit.
    noise: F32<S>,
    unit: F32<S>,
}

impl<S: Simd> Scales<S> {
    /// Squared voltages fall by at most `fall` in the tube.
    #[inline(always)]
    pub fn new(simd: S, model: &Model, range: &Range, fall: f32) -> Self {
        let (low, high) = (range.squares[0].load(simd), range.squares[1].load(simd));
        let one = F32::splat(simd, 1.0);
        let round_up = model.round_up() * Residual::RADIUS_GAINS;
        let (most, least) = (one / low, one / high);
        let margin = Residual::CENTRE_LOSES + FORMULA_ROUNDING + 2.0 * model.rounding;
        let noise = range.loss.load(simd) * high * most * (2.0 * FORMULA_ROUNDING);
        let per_square = range.ratio.load(simd) * low / (low - fall);
        Self {
            centre: [least * -0.5, most * -0.5],
            radius: [most * round_up, one * ((1.0 - margin) * round_up)],
            swings: [range.swings[0].load(simd), range.swings[1].load(simd)],
            noise: (noise + UNDERFLOW) * round_up,
            unit: (per_square + UNDERFLOW) * round_up,
        }
    }

    /// The centre and the radius for an `l w - |F|²` from `least` to `most`, neither of them negative.
    #[inline(always)]
    fn interval(&self, least: F32<S>, most: F32<S>) -> (F32<S>, F32<S>) {
        let centre = fused(most, self.centre[1], least * self.centre[0]);
        (centre, fused(most, self.radius[0], centre * self.radius[1]))
    }

    /// At each end of the band, a blend's `l w - |F|²` is the sum of `m_j m_k w_j w_k |Δ(F/w)|²`.
    #[inline(always)]
    fn edge(&self, simd: S, one: &State, other: &State) -> F32<S> {
        let (one, other) = (ends(simd, one), ends(simd, other));
        let (low, high) = (one[0].0 - other[0].0, one[1].0 - other[1].0);
        let low = dot(low, low) * (one[0].1 * other[0].1);
        let high = dot(high, high) * (one[1].1 * other[1].1);
        let (centre, radius) = self.interval(low.min(high), low.max(high));
        Residual::pack(centre, radius)
    }

    /// Between the ends it gains up to `|F_high - s F_low|² / 4s`, where s is the blend's swing. That
    /// square is convex in the weights, and in s.
    #[inline(always)]
    fn vertex(&self, simd: S, state: &State) -> F32<S> {
        let [(low, at_low), (high, at_high)] = ends(simd, state);
        let (low, high) = (low * at_low, high * at_high);
        let (one, other) = (high - low * self.swings[0], high - low * self.swings[1]);
        // The extra 2% and the noise together cover the rounding of those differences.
        let most =
            dot(one, one).max(dot(other, other)) * (F32::splat(simd, 0.255) / self.swings[0]);
        let (centre, radius) = self.interval(F32::splat(simd, 0.0), most);
        Residual::pack(centre, radius + self.noise)
    }
}

/// Finds a group's [`Residual`]s, for each row of a block.
#[inline(always)]
pub fn of_rows<S: Simd>(
    simd: S,
    terms: &[Term],
    block: &Block,
    scales: &Scales<S>,
    residuals: &mut Residuals,
) {
    let (states, zero) = (block.states.as_flattened(), F32::splat(simd, 0.0));
    for (lane, [residual]) in residuals.iter_mut().enumerate() {
        residual.store(match terms.get(lane) {
            Some(&Term::Edge([j, k])) => scales.edge(simd, &states[j], &states[k]),
            Some(&Term::Vertex(k)) => scales.vertex(simd, &states[k]),
            Some(Term::Unit) => Residual::pack(zero, scales.unit),
            Some(Term::Doubt) | None => zero,
        });
    }
    turn(simd, residuals);
}

/// A disc that holds `e* i - w (F - i)` across the band.
#[inline(always)]
fn mesh_form<S: Simd>(state: [F32<S>; 14]) -> (C32<S>, F32<S>) {
    let e = C32::new(state[0], state[1]);
    let i = C32::new(state[2], state[3]);
    let rest = C32::new(state[4], state[5]);
    let w = state[6];
    let e_slope = C32::new(state[7], state[8]);
    let i_slope = C32::new(state[9], state[10]);
    let rest_slope = C32::new(state[11], state[12]);
    let w_slope = state[13];
    let middle = conj_times(e, i) - rest * w;
    let linear = conj_times(e, i_slope) + conj_times(e_slope, i) - rest * w_slope - rest_slope * w;
    let curved = (conj_times(e_slope, i_slope) - rest_slope * w_slope) * 0.5;
    (middle + curved, size(linear) + size(curved))
}

/// For each bus of a block of the mesh, with a term in each lane: a disc that holds what the
/// residual adds to F, as its real part, imaginary part and radius.
#[inline(always)]
pub fn of_mesh<S: Simd>(
    simd: S,
    terms: &[Term],
    (states, range): (&[[MeshState; LANES]], &Range),
    model: &Model,
    discs: &mut [[F32s; 3]; LANES],
) {
    let (states, one) = (states.as_flattened(), F32::splat(simd, 1.0));
    let most = one / range.squares[0].load(simd);
    let least = one / range.squares[1].load(simd);
    let inverse = (most + least) * 0.5;
    let inverse_radius = (most - least) * 0.5 + most * FORMULA_ROUNDING;
    for (lane, disc) in discs.iter_mut().enumerate() {
        let mut state = [one; 14];
        let (centre, radius) = match terms.get(lane) {
            Some(&Term::Edge([j, k])) => {
                for (part, value) in state.iter_mut().enumerate() {
                    *value = states[k][part].load(simd) - states[j][part].load(simd);
                }
                mesh_form(state)
            }
            Some(&Term::Vertex(k)) => {
                for (part, value) in state.iter_mut().enumerate() {
                    *value = states[k][part].load(simd);
                }
                let (centre, radius) = mesh_form(state);
                (-centre, radius)
            }
            _ => (C32::zero(simd), F32::splat(simd, 0.0)),
        };
        let spread = (size(centre) + radius) * inverse_radius;
        disc[0].store(centre.re * inverse);
        disc[1].store(centre.im * inverse);
        disc[2].store((radius * inverse + spread) * model.round_up());
    }
    turn(simd, discs);
}
