//! A current limit where curves make the deviations large. `docs/internals/responses.md` derives it.
//!
//! A blend's flow is a mean of its witnesses' A_k and of each edge's (A_j + A_k + y_jk)/2, so its size is at most the
//! same mean of theirs. A gap in Q then adds little to a flow of P. Here the excess is 2(|A| - √w).

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};
use num_complex::Complex32;

use crate::physics::deviations::Discs;
use crate::physics::lanes::{Ends, FORMULA_ROUNDING, LANES, add_product, fused, size};
use crate::physics::skeleton::Edge;

/// What each edge's deviation adds to 2(|A_j| + |A_k|). `flows` has each batch's A, and `scale` takes F to those.
#[inline(always)]
pub fn added<S: Simd>(
    simd: S,
    (flows, edges): (&[Ends<C32s>], &[Edge]),
    (scale, round_up): (Complex32, f32),
    (moved, slimmer): (&Discs, &[F32s; 2]),
) -> F32<S> {
    let (centre, radius) = (moved.centre.load(simd), moved.radius.load(simd));
    let mut most = F32::splat(simd, f32::MIN);
    for end in [0, 1] {
        let mut both = [C32s::ZERO; 2];
        for (lane, edge) in edges.iter().enumerate() {
            for (own, witness) in both.iter_mut().zip(edge.ends) {
                let flow = flows[witness / LANES][end].lane(witness % LANES);
                (own.re.0[lane], own.im.0[lane]) = (flow.re, flow.im);
            }
        }
        let one = add_product(both[0].load(simd), scale.inv(), C32::zero(simd));
        let other = add_product(both[1].load(simd), scale.inv(), C32::zero(simd));
        let (sum, plain) = (one + other + centre, size(one) + size(other));
        let corner = C32::new(
            sum.re.abs() + (radius - slimmer[0].load(simd)),
            sum.im.abs() + (radius - slimmer[1].load(simd)),
        );
        let own = size(corner).min(size(sum) + radius) - plain;
        most = most.max(fused(plain, FORMULA_ROUNDING, own));
    }
    let rounded = moved.most(simd) * (round_up - 1.0 + FORMULA_ROUNDING);
    (most + rounded) * (2.0 * scale.norm_sqr().sqrt())
}

#[cfg(test)]
mod tests {
    use grid::lanes::dispatch;
    use proptest::prelude::*;

    use super::*;
    use crate::physics::skeleton::Skeleton;

    proptest! {
        #[test]
        fn it_holds_every_deviation_in_both_the_disc_and_the_box(
            points in prop::array::uniform5((-1.0..1.0_f32, -1.0..1.0_f32)),
            spare in prop::array::uniform3(prop_oneof![Just(0.0), 0.0..0.5_f32]),
        ) {
            let [a, b, scale, centre, off] = points.map(|(re, im)| Complex32::new(re, im));
            let radius = off.norm() + spare[2];
            let slimmer = [0, 1].map(|it| (radius - [off.re, off.im][it].abs() - spare[it]).max(0.0));
            let mut flows = C32s::ZERO;
            flows.re.0[..2].copy_from_slice(&[a.re, b.re]);
            flows.im.0[..2].copy_from_slice(&[a.im, b.im]);
            let moved = Discs::new([centre.re, centre.im, radius].map(F32s::splat));
            let (edges, slimmer) = (Skeleton::new(&[[1]], &[]).edges, slimmer.map(F32s::splat));
            let found = dispatch!(simd => F32s::from(added(simd, (&[[flows; 2]], &edges), (scale, 1.0), (&moved, &slimmer))));
            let exact = 2.0 * ((a + b + (centre + off) * scale).norm() - a.norm() - b.norm());
            prop_assert!(exact <= found.0[0]);
        }
    }
}
