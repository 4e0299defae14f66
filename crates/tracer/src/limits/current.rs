//! A limit on the current in some lines.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use super::price::Price;
use crate::algebra::Symmetric;
use crate::response::Toll;
use crate::walk::Heaviest;

#[derive(Clone, Copy, Default)]
pub struct Current {
    pub price: Price,
    /// The most loaded line's branch.
    pub line: F32s,
    /// Its squared loading, times `w`.
    pub(super) load: F32s,
    /// The flow onward from its section, then its own, and then the gradient of its current with
    /// respect to that.
    pub gradient: C32s,
    /// The curvature is `across * I + along * gradient * gradientᵀ`. A note leaves only a factor of it.
    pub(super) across: F32s,
    pub(super) along: F32s,
}

#[inline(always)]
pub fn with_reserve<S: Simd>(squared_loading: F32<S>, reserves: Option<&[F32s; 3]>) -> F32<S> {
    let Some([.., reserve]) = reserves else {
        return squared_loading;
    };
    let loading = squared_loading.sqrt() + reserve.load(squared_loading.simd);
    loading * loading
}

impl Current {
    /// Records the most loaded of its lines.
    #[inline(always)]
    pub fn note<S: Simd>(
        &mut self,
        heaviest: Heaviest<S>,
        reserves: Option<&[F32s; 3]>,
        voltage: F32<S>,
    ) {
        self.line.store(heaviest.loading.site);
        self.load
            .store(with_reserve(heaviest.loading.value, reserves) * voltage);
        self.gradient.store(heaviest.flow);
        self.across.store(heaviest.kink + 1.0);
    }

    /// What the limit adds to the price of power beyond it. Call it once after each note.
    #[inline(always)]
    pub fn price_of_power<S: Simd>(&mut self, rating: f32, voltage: F32<S>) -> C32<S> {
        let (flow, multiplier) = (
            self.gradient.load(voltage.simd),
            self.price.multiplier.load(voltage.simd),
        );
        let scale = (flow.norm_sqr() * voltage)
            .max(0.01 * rating * rating)
            .sqrt()
            .recip();
        self.gradient.store(flow * scale);
        self.across
            .store(multiplier * scale * self.across.load(voltage.simd));
        flow * (multiplier * scale)
    }

    /// The limit's cost on the line's flow, added to the curvature of its losses.
    #[inline(always)]
    pub fn toll<S: Simd>(&self, losses: F32<S>) -> Toll<S> {
        let simd = losses.simd;
        let gradient = self.gradient.load(simd);
        Toll {
            force: gradient * (self.price.target.load(simd) - self.price.multiplier.load(simd)),
            curvature: Symmetric::uniform(losses + self.across.load(simd))
                .plus_outer(gradient * self.along.load(simd), gradient),
        }
    }

    /// Moves the multiplier, given the change in the line's flow.
    #[inline(always)]
    pub fn step<S: Simd>(&mut self, rating: f32, flow: C32<S>, share: F32<S>) {
        self.price.step(
            self.gradient.load(share.simd).dot(flow) * rating.recip(),
            share,
        );
    }
}
