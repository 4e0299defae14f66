//! How deviations, each a centre and a radius with one term in each lane, pass through a row.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use super::gauge::Gauge;
use super::row::Row;
use super::tile::{add_product, add_real_part, fused};
use super::tube::Gain;

/// More than the share that a number loses with the lower half of its bits.
const TRUNCATION: f32 = 0.01;

/// What the terms' residuals add to a row's l: an interval's centre and its radius.
pub type Residual = [F32s; 2];

/// A running sum of the deviations of flows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sum {
    pub centre: C32s,
    pub radius: F32s,
    /// At least the centre's size plus the radius.
    pub size: F32s,
    /// The most that any squared voltage below falls, and rises, against the one here.
    pub strays: [F32s; 2],
}

impl Sum {
    #[inline(always)]
    pub fn widen<S: Simd>(&mut self, radius: F32<S>) {
        self.radius.accumulate(radius);
        self.size.accumulate(radius);
    }

    #[inline(always)]
    pub fn add<S: Simd>(&mut self, simd: S, other: &Self) {
        self.centre.accumulate(other.centre.load(simd));
        self.radius.accumulate(other.radius.load(simd));
        self.size.accumulate(other.size.load(simd));
        for (own, others) in self.strays.iter_mut().zip(&other.strays) {
            own.store(own.load(simd).max(others.load(simd)));
        }
    }

    /// Turns the sum at a row into what that row adds to its parent's, apart from the strays.
    ///
    /// Returns the most that any squared voltage of its stretch so far falls, and rises, against its
    /// parent's. `climbed` is that of the row before, and counts if `kept` is 1 and not if it is 0.
    #[inline(always)]
    pub fn advance<S: Simd>(
        &mut self,
        simd: S,
        (row, per_flow, kept): (&Row, f32, f32),
        residual: &Residual,
        climbed: &[F32s; 2],
    ) -> [F32<S>; 2] {
        let (flow, radius, size) = (
            self.centre.load(simd),
            self.radius.load(simd),
            self.size.load(simd),
        );
        let loss = residual[0].load(simd);
        let loss_radius = fused(size, per_flow, residual[1].load(simd));

        let step = add_real_part(flow, row.rise.value, loss * row.bow);
        let step_radius = fused(radius, row.rise.size, loss_radius * row.bow.abs());

        let lost = C32::new(loss * row.loss.value.re, loss * row.loss.value.im);
        self.centre
            .store(add_product(flow, row.forward.value, lost));
        (self.radius).store(fused(radius, row.forward.size, loss_radius * row.loss.size));
        let lost_size = (loss.abs() + loss_radius) * row.loss.size;
        self.size.store(fused(size, row.forward.size, lost_size));
        [
            fused(climbed[0].load(simd).max(0.0), kept, step_radius - step),
            fused(climbed[1].load(simd).max(0.0), kept, step_radius + step),
        ]
    }

    /// Adds a stretch's step to the strays.
    #[inline(always)]
    pub fn climb<S: Simd>(&mut self, simd: S, step: [F32<S>; 2]) -> Step {
        for (stray, step) in self.strays.iter_mut().zip(step) {
            stray.store((stray.load(simd) + step).max(0.0));
        }
        Step::new(step)
    }

    /// The most that the sum at a gauge's row adds to it, apart from the gauge's share of w.
    #[inline(always)]
    pub fn reading<S: Simd>(
        &self,
        simd: S,
        gauge: &Gauge,
        gain: &Gain,
        residual: &Residual,
    ) -> F32s {
        let own = residual[0].load(simd) + residual[1].load(simd);
        let loss = fused(self.size.load(simd), gain.per_flow, own);
        let turned = self.radius.load(simd) * gauge.per_flow.l1_norm();
        let centre = self.centre.load(simd);
        add_real_part(centre, gauge.per_flow, fused(loss, gauge.per_loss, turned)).into()
    }
}

/// The most that any squared voltage in a stretch falls, and rises, against the one above it.
/// Each takes half of a lane's bits, since the steps are the largest array but for the witnesses.
#[derive(Clone, Copy, Debug, Default)]
pub struct Step(F32s);

impl Step {
    #[inline(always)]
    fn new<S: Simd>([fall, rise]: [F32<S>; 2]) -> Self {
        let fall = fused(fall.abs(), TRUNCATION, fall).to_bits();
        let rise = fused(rise.abs(), TRUNCATION, rise).to_bits();
        Self(F32::from_bits(fall >> 16 | rise & 0xffff_0000).into())
    }

    /// The fall (side 0) or the rise (1).
    #[inline(always)]
    pub fn load<S: Simd>(&self, simd: S, side: usize) -> F32<S> {
        let bits = self.0.load(simd).to_bits();
        F32::from_bits(match side {
            0 => bits << 16,
            _ => bits & 0xffff_0000,
        })
    }
}
