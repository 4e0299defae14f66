//! Powers that follow a position: what each bus draws, and what each device gives.
//!
//! Every sweep reads all the draws, so they are kept small. Most are the same in every lane, and
//! only the others have lanes of their own.

use grid::lanes::{C32, C32s, Simd};
use num_complex::Complex32;

use crate::algebra::by_parts;

/// `middle + half * u`, part by part, where `u` is a position.
#[derive(Clone, Copy, Default)]
pub struct Affine<T> {
    pub middle: T,
    pub half: T,
}

#[derive(Default)]
pub struct Affines {
    /// For each power, the part that all lanes share, and the place of the rest.
    shared: Vec<(Affine<Complex32>, u32)>,
    /// The first is zero, and serves every power whose lanes are alike.
    own: Vec<Affine<C32s>>,
}

impl Affines {
    /// Starts again, with these powers in every lane.
    pub fn reset(&mut self, powers: impl Iterator<Item = Complex32>) {
        let half = Complex32::ZERO;
        self.shared.clear();
        self.shared
            .extend(powers.map(|middle| (Affine { middle, half }, 0)));
        self.own.clear();
        self.own.push(Affine::default());
    }

    #[inline(always)]
    pub fn add_shared(&mut self, index: usize, middle: Complex32, half: Complex32) {
        let (shared, _) = &mut self.shared[index];
        shared.middle += middle;
        shared.half += half;
    }

    #[inline(always)]
    pub fn add<S: Simd>(&mut self, index: usize, middle: C32<S>, half: C32<S>) {
        let (_, place) = &mut self.shared[index];
        if *place == 0 {
            *place = self.own.len() as u32;
            self.own.push(Affine {
                middle: middle.into(),
                half: half.into(),
            });
        } else {
            let own = &mut self.own[*place as usize];
            own.middle.accumulate(middle);
            own.half.accumulate(half);
        }
    }

    #[inline(always)]
    pub fn at<S: Simd>(&self, index: usize, position: C32<S>) -> C32<S> {
        let (simd, (shared, place)) = (position.re.simd, &self.shared[index]);
        let own = &self.own[*place as usize];
        let half = own.half.load(simd) + C32::splat(simd, shared.half);
        by_parts(half, position) + (own.middle.load(simd) + C32::splat(simd, shared.middle))
    }
}
