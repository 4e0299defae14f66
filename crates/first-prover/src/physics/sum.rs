//! How deviations, each a centre and a radius with one term in each lane, pass through a row.

use super::gauge::Gauge;
use super::row::Row;
use super::terms::Residual;
use super::tile::{add_multiple, add_real_part, fused, size};
use super::tube::Gain;
use crate::lanes::{C32s, F32, F32s, Simd, prelude::*};

/// More than the share that a number loses with the lower half of its bits.
const TRUNCATION: f32 = 0.01;

/// A running sum of the deviations of flows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sum {
    pub centre: C32s,
    pub radius: F32s,
    /// At least the centre's size plus the radius.
    pub size: F32s,
    /// The most that any squared voltage falls, and rises, against the one here: in the stretch at
    /// hand, and in the stretches below it against where they hang.
    pub climbed: [F32s; 2],
    pub strays: [F32s; 2],
}

/// All that need be kept of a [`Sum`] between stretches.
#[derive(Clone, Copy, Debug, Default)]
pub struct Brought {
    pub centre: C32s,
    pub radius: F32s,
    pub strays: [F32s; 2],
}

impl Brought {
    pub const ZERO: Self = Self {
        centre: C32s::ZERO,
        radius: F32s::ZERO,
        strays: [F32s::ZERO; 2],
    };

    #[inline(always)]
    pub fn sum<S: Simd>(&self, simd: S) -> Sum {
        Sum {
            centre: self.centre,
            radius: self.radius,
            size: (size(self.centre.load(simd)) + self.radius.load(simd)).into(),
            climbed: [F32s::ZERO; 2],
            strays: self.strays,
        }
    }
}

impl Sum {
    #[inline(always)]
    pub fn brought(&self) -> Brought {
        Brought {
            centre: self.centre,
            radius: self.radius,
            strays: self.strays,
        }
    }

    #[inline(always)]
    pub fn widen<S: Simd>(&mut self, radius: F32<S>) {
        self.radius.accumulate(radius);
        self.size.accumulate(radius);
    }

    /// Adds what a row's parent has already, to as much of this as the row passes on.
    #[inline(always)]
    pub fn join<S: Simd>(&mut self, simd: S, passes: f32, other: &Self) {
        let own = [
            &mut self.centre.re,
            &mut self.centre.im,
            &mut self.radius,
            &mut self.size,
        ];
        let others = [
            &other.centre.re,
            &other.centre.im,
            &other.radius,
            &other.size,
        ];
        for (own, others) in own.into_iter().zip(others) {
            own.store(fused(own.load(simd), passes, others.load(simd)));
        }
        for (own, others) in [
            (&mut self.climbed, &other.climbed),
            (&mut self.strays, &other.strays),
        ] {
            for way in 0..2 {
                own[way].store(own[way].load(simd).max(others[way].load(simd)));
            }
        }
    }

    /// Adds a row's own loss. From here on, `climbed` is against its parent.
    #[inline(always)]
    pub fn advance<S: Simd>(&mut self, simd: S, row: &Row, gain: &Gain, residual: Residual) {
        let flow = self.centre.load(simd);
        let radius = self.radius.load(simd);
        let size = self.size.load(simd);
        let (loss, loss_radius) = residual.load(simd);
        let loss_radius = fused(size, gain.per_flow, loss_radius);

        let step = add_real_part(flow, row.rise.value, loss * row.bow);
        let step_radius = fused(radius, row.rise.size, loss_radius * row.bow_size);

        self.centre.store(add_multiple(loss, row.loss.value, flow));
        self.radius.store(fused(loss_radius, row.loss.size, radius));
        self.size
            .store(fused(loss_radius - loss, row.loss.size, size));
        let [fall, rise] = &mut self.climbed;
        fall.store(fall.load(simd).max(0.0) + (step_radius - step));
        rise.store(rise.load(simd).max(0.0) + (step_radius + step));
    }

    /// Adds a stretch's step to the strays.
    #[inline(always)]
    pub fn end_stretch<S: Simd>(&mut self, simd: S) -> Step {
        let [fall, rise] = std::mem::take(&mut self.climbed);
        let step = [fall.load(simd), rise.load(simd)];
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
        residual: Residual,
    ) -> F32s {
        let (centre, radius) = residual.load(simd);
        let loss = fused(self.size.load(simd), gain.per_flow, centre + radius);
        let turned = self.radius.load(simd) * gauge.per_flow.l1_norm();
        let centre = self.centre.load(simd);
        add_real_part(centre, gauge.per_flow, fused(loss, gauge.per_loss, turned)).into()
    }
}

/// The most that any squared voltage in a stretch falls, and rises, against the one above it.
/// Each takes half of a lane's bits, since the steps are the largest array.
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
