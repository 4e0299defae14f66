//! Follows a term through 16 strands whose ends are held, with a strand in each lane.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};
use num_complex::Complex32;

use super::mesh::Blocks;
use super::table::Term;
use crate::physics::lanes::{FORMULA_ROUNDING, LANES, dot, fused, refill};
use crate::physics::model::{MOST_MEMBERS, Mesh, Strand, Weight};

/// What a term comes to in a strand:
///
/// - for each end, a disc that holds the current that it gets
/// - the most of the sum of its buses' |i|, and of any |e|
/// - 2 Re e less the row's variance, at its first bus and its last. Any bus's is within a radius, which
///   comes last, of the value `along` the way between those.
pub type Sums<T> = [T; 11];

/// How what joins a bus's F becomes its current: times a factor in a disc, of at most this size.
#[derive(Clone, Copy, Debug, Default)]
pub struct Turn {
    pub centre: Complex32,
    pub radius: f32,
    pub stretch: f32,
}

/// A [`Weight`] in each lane.
#[derive(Clone, Copy, Debug, Default)]
struct Factors(C32s, F32s);

/// A disc in each lane.
type Disc<S> = (C32<S>, F32<S>);

impl Factors {
    fn set(&mut self, lane: usize, weight: Weight) {
        self.0.set_lane(lane, weight.value);
        self.1.0[lane] = weight.size;
    }

    /// Adds these times a disc to another.
    #[inline(always)]
    fn add<S: Simd>(&self, simd: S, (x, radius): Disc<S>, (sum, others): Disc<S>) -> Disc<S> {
        let factor = self.0.load(simd);
        let centre = C32::new(
            fused(x.re, factor.re, fused(-x.im, factor.im, sum.re)),
            fused(x.re, factor.im, fused(x.im, factor.re, sum.im)),
        );
        (centre, fused(radius, self.1.load(simd), others))
    }
}

/// One block, with a bus in each lane.
#[derive(Clone, Copy, Debug, Default)]
struct Weights {
    /// The turn's centre and stretch, its radius, and the size of its centre.
    turn: Factors,
    radius: F32s,
    size: F32s,
    forward: [Factors; 2],
    impedance: Factors,
    backward: Factors,
    along: F32s,
}

#[derive(Clone, Debug, Default)]
pub struct Strands {
    /// For each block, its buses' places.
    pub places: Vec<[usize; LANES]>,
    weights: Vec<Weights>,
}

impl Strands {
    /// The first strand is the longest. Beyond its last bus, each repeats that with no current.
    pub fn take(&mut self, strands: &[(&Mesh, &Strand); LANES], turn: impl Fn(usize) -> Turn) {
        let height = strands[0].1.members.len();
        refill(&mut self.weights, height);
        refill(&mut self.places, height);
        for (lane, (mesh, strand)) in strands.iter().enumerate() {
            let (rounding, last) = (mesh.outline.sharp_rounding(), strand.members.len() - 1);
            for (block, own) in self.weights.iter_mut().enumerate() {
                let member = &strand.members[block.min(last)];
                self.places[block][lane] = mesh.places.start + member.bus;
                own.along.0[lane] = strand.along[block.min(last)];
                if block > last {
                    own.backward.set(lane, Weight::ONE);
                    continue;
                }
                let turn = turn(mesh.places.start + member.bus);
                own.turn.0.set_lane(lane, turn.centre);
                own.turn.1.0[lane] = turn.stretch;
                own.radius.0[lane] = turn.radius + rounding * turn.stretch;
                own.size.0[lane] = turn.centre.norm_sqr().sqrt();
                own.forward[0].set(lane, member.forward[0]);
                own.forward[1].set(lane, member.forward[1]);
                own.impedance.set(lane, member.impedance);
                own.backward.set(lane, member.backward);
            }
        }
    }

    /// `blocks` has the states at `places`. `space` is working space.
    #[inline(always)]
    pub fn sums<S: Simd>(
        &self,
        simd: S,
        (blocks, term): (&Blocks, Term),
        (space, round_up): (&mut [[F32s; 5]; MOST_MEMBERS], f32),
    ) -> Sums<F32<S>> {
        let zero = F32::splat(simd, 0.0);
        let none = (C32::new(zero, zero), zero);
        // Towards a, each bus passes on all that it has.
        let (mut at_a, mut at_b, mut total) = (none, none, zero);
        blocks.term(
            simd,
            term,
            #[inline(always)]
            |block, found| {
                let own = &self.weights[block];
                let turned = (at_a.0, fused(found.size, own.radius.load(simd), at_a.1));
                let held = own.turn.add(simd, (found.centre, found.radius), turned);
                let most = fused(
                    found.size,
                    own.size.load(simd) + own.radius.load(simd),
                    total,
                );
                total = fused(found.radius, own.turn.1.load(simd), most);
                (at_a, at_b) = (
                    own.forward[0].add(simd, held, none),
                    own.forward[1].add(simd, held, at_b),
                );
                let ((rise, radius), [least, most]) =
                    (own.impedance.add(simd, held, none), found.variance);
                let middle = (least + most) * 0.5;
                let spread = fused(most, round_up, -middle);
                space[block] = [
                    rise.re.into(),
                    rise.im.into(),
                    radius.into(),
                    middle.into(),
                    spread.into(),
                ];
            },
        );

        let (mut rise, mut most) = (none, [zero; 2]);
        for (own, [re, im, radius, middle, spread]) in self.weights.iter().zip(&mut *space) {
            rise = own.backward.add(
                simd,
                rise,
                (C32::new(re.load(simd), im.load(simd)), radius.load(simd)),
            );
            most = [most[0].max(dot(rise.0, rise.0)), most[1].max(rise.1)];
            middle.store(fused(rise.0.re, 2.0, -middle.load(simd)));
            spread.store(fused(rise.1, 2.0, spread.load(simd)));
        }
        let (first, last) = (
            space[0][3].load(simd),
            space[self.weights.len() - 1][3].load(simd),
        );
        let mut radius = zero;
        for (own, [.., middle, spread]) in self.weights.iter().zip(&*space) {
            let off = middle.load(simd) - fused(last - first, own.along.load(simd), first);
            radius = radius.max(off.abs() + spread.load(simd));
        }
        let radius = fused(
            first.abs() + last.abs(),
            FORMULA_ROUNDING,
            radius * round_up,
        );
        let ((a, a_radius), (b, b_radius), rise) = (at_a, at_b, most[0].sqrt() + most[1]);
        [
            a.re, a.im, a_radius, b.re, b.im, b_radius, total, rise, first, last, radius,
        ]
    }
}
