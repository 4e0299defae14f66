//! The terms of a mesh's buses. A blend misses q = e* i - w (F - i) = 0, and -q/w joins its F.
//!
//! q is a quadratic form, so a blend's is that of its witnesses, less that of each edge's change.

use grid::lanes::{C32, F32, F32s, Simd, prelude::*};

use super::table::Term;
use crate::physics::lanes::{FORMULA_ROUNDING, conj_times, dot, fused, size};
use crate::physics::states::MeshState;

/// Bounds over all witnesses, with a bus in each lane.
#[derive(Clone, Copy, Debug, Default)]
pub struct MeshRange {
    /// The most of |i|, of |F - i| and of the witnesses' own |q|.
    pub current: F32s,
    pub rest: F32s,
    pub residual: F32s,
    /// The most of |F|.
    pub flow: F32s,
    /// The least and the most of the bus's own squared voltage.
    pub squares: [F32s; 2],
    /// The middle of the range of 1/w, and its radius.
    inverse: [F32s; 2],
}

impl MeshRange {
    #[inline(always)]
    pub fn new<S: Simd>(simd: S, states: &[MeshState]) -> Self {
        let [mut current, mut rest, mut residual, mut most] = [F32::splat(simd, 0.0); 4];
        let (mut least, one) = (F32::splat(simd, f32::MAX), F32::splat(simd, 1.0));
        let (mut squares, mut flow) = ([least, most], most);
        for state in states {
            for sign in [-1.0, 1.0] {
                let mut end = [one; 7];
                for (part, value) in end.iter_mut().enumerate() {
                    *value = fused(state[7 + part].load(simd), sign, state[part].load(simd));
                }
                let end = Values::new(&end);
                let (q, voltage) = (end.form(end), C32::new(end.e.re + end.w, end.e.im));
                flow = flow.max(dot(end.i + end.rest, end.i + end.rest));
                let square = dot(voltage, voltage) / end.w;
                squares = [squares[0].min(square), squares[1].max(square)];
                (current, rest) = (
                    current.max(dot(end.i, end.i)),
                    rest.max(dot(end.rest, end.rest)),
                );
                (residual, least, most) =
                    (residual.max(dot(q, q)), least.min(end.w), most.max(end.w));
            }
        }
        let (least, most) = (one / most, one / least);
        Self {
            current: current.sqrt().into(),
            rest: rest.sqrt().into(),
            residual: residual.sqrt().into(),
            flow: flow.sqrt().into(),
            squares: [squares[0].into(), squares[1].into()],
            inverse: [
                ((most + least) * 0.5).into(),
                fused(most, FORMULA_ROUNDING, (most - least) * 0.5).into(),
            ],
        }
    }
}

#[derive(Clone, Copy)]
struct Values<S: Simd> {
    e: C32<S>,
    i: C32<S>,
    rest: C32<S>,
    w: F32<S>,
}

impl<S: Simd> Values<S> {
    #[inline(always)]
    fn new(parts: &[F32<S>]) -> Self {
        Self {
            e: C32::new(parts[0], parts[1]),
            i: C32::new(parts[2], parts[3]),
            rest: C32::new(parts[4], parts[5]),
            w: parts[6],
        }
    }

    /// q, with its first factors from this state and its second from another.
    #[inline(always)]
    fn form(self, other: Self) -> C32<S> {
        conj_times(self.e, other.i) - other.rest * self.w
    }
}

/// A disc that holds what a term adds to F, as its real part, imaginary part and radius. From s = -1
/// to 1 across the band, q is a quadratic in s. A vertex's term is its curved part, at s = 0.
#[inline(always)]
pub fn of_meshes<S: Simd>(
    simd: S,
    term: Term,
    (states, range): (&[MeshState], &MeshRange),
    round_up: f32,
) -> [F32<S>; 3] {
    let mut parts = [F32::splat(simd, 0.0); 14];
    let (centre, radius) = match term {
        Term::Edge([j, k]) => {
            for (part, value) in parts.iter_mut().enumerate() {
                *value = states[k][part].load(simd) - states[j][part].load(simd);
            }
            let (mean, slope) = (Values::new(&parts), Values::new(&parts[7..]));
            let (linear, curved) = (mean.form(slope) + slope.form(mean), slope.form(slope) * 0.5);
            (mean.form(mean) + curved, size(linear) + size(curved))
        }
        Term::Vertex(k) => {
            for (part, value) in parts.iter_mut().enumerate().skip(7) {
                *value = states[k][part].load(simd);
            }
            let slope = Values::new(&parts[7..]);
            (slope.form(slope), parts[0])
        }
        Term::Blank => return [parts[0]; 3],
    };
    let (inverse, spread) = (range.inverse[0].load(simd), range.inverse[1].load(simd));
    // The sweeps round by a share of the centre.
    let radius = fused(
        size(centre) + radius,
        fused(inverse, round_up - 1.0, spread),
        radius * inverse,
    );
    [centre.re * inverse, centre.im * inverse, radius * round_up]
}
