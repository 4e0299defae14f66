//! The lanes' goals, as a price on the exchange.
//!
//! Every goal is `direction · S − stiffness / 2 * |S − point|²`, whose price of power at the
//! interface is `stiffness * (S − point) − direction`. The nearest exchange has a stiffness of one
//! over its distance, so its price has unit size however far the point is.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};
use num_complex::Complex32;

use crate::algebra::{Symmetric, splat};
use crate::plan::Plan;
use crate::response::Response;
use crate::ring::Path;
use crate::{Goal, LANES};

/// An exchange counts as reached within this share of the region's size.
pub const REACHED: f32 = 1e-5;
/// What a low centre earns for importing P, and for absorbing Q. Both lower the voltages, but
/// a centre with large flows of its own is far from the witnesses that export.
const LOW_CENTRE_LEAN: [f64; 2] = [0.2, 0.05];

#[derive(Clone, Copy, Default)]
pub struct Goals {
    pub direction: C32s,
    pub point: C32s,
    stiffness: F32s,
    /// The unit direction in which the tether doesn't act, or zero.
    free: C32s,
    /// Positive in lanes that seek the nearest exchange: the distance that counts as none.
    resolution: F32s,
}

impl Goal {
    /// The direction, point and stiffness.
    fn terms(self) -> ([f64; 2], [f64; 2], f64) {
        match self {
            Goal::Support(direction) | Goal::LowSupport(direction) => (direction, [0.0; 2], 0.0),
            Goal::Tethered {
                direction,
                point,
                stiffness,
            }
            | Goal::Guided {
                direction,
                point,
                stiffness,
            } => (direction, point, stiffness),
            Goal::Centre => ([0.0; 2], [0.0; 2], 0.0),
            Goal::LowCentre => (LOW_CENTRE_LEAN, [0.0; 2], 0.0),
            Goal::Nearest(point) => ([0.0; 2], point, 1.0),
        }
    }

    /// The direction in which it pushes, apart from any tether.
    pub(crate) fn direction(self) -> Complex32 {
        let ([p, q], ..) = self.terms();
        Complex32::new(p as f32, q as f32)
    }

    /// How far an exchange stretches its tether.
    fn stretch(self, exchange: [f64; 2]) -> [f64; 2] {
        let (direction, point, _) = self.terms();
        let offset = [0, 1].map(|axis| exchange[axis] - point[axis]);
        let free = match self {
            Goal::Guided { .. } => offset[0] * direction[0] + offset[1] * direction[1],
            _ => 0.0,
        };
        [0, 1].map(|axis| offset[axis] - free * direction[axis])
    }

    /// The direction in which the goal pushes an exchange, if it seeks the boundary.
    pub fn normal(self, exchange: [f64; 2]) -> Option<[f64; 2]> {
        let ((direction, _, stiffness), stretch) = (self.terms(), self.stretch(exchange));
        (direction != [0.0; 2])
            .then(|| [0, 1].map(|axis| direction[axis] - stiffness * stretch[axis]))
    }

    /// How well an exchange serves the goal.
    pub(crate) fn merit(self, exchange: [f64; 2]) -> f64 {
        let ((direction, _, stiffness), [p, q]) = (self.terms(), self.stretch(exchange));
        direction[0] * exchange[0] + direction[1] * exchange[1] - stiffness / 2.0 * (p * p + q * q)
    }
}

impl Goals {
    pub fn new(plans: &[Plan; LANES]) -> Self {
        let complex = |[p, q]: [f64; 2]| Complex32::new(p as f32, q as f32);
        let mut lanes = Self::default();
        for (lane, Plan { goal, size, .. }) in plans.iter().enumerate() {
            let (direction, point, stiffness) = goal.terms();
            lanes.direction.set_lane(lane, complex(direction));
            lanes.point.set_lane(lane, complex(point));
            lanes.stiffness.0[lane] = stiffness as f32;
            match goal {
                Goal::Nearest(_) => lanes.resolution.0[lane] = REACHED * size,
                Goal::Guided { .. } => lanes.free.set_lane(lane, complex(direction)),
                _ => {}
            }
        }
        lanes
    }

    /// Moves the warm guided lanes' points as far as their exchanges have moved since `path` was left.
    pub fn carry(&mut self, path: &Path, exchange: &C32s) {
        for lane in (0..LANES).filter(|&it| path.warm[it] && self.free.lane(it) != Complex32::ZERO)
        {
            let shift = exchange.lane(lane) - path.exchange.lane(lane);
            if shift.is_finite() {
                self.point.set_lane(lane, self.point.lane(lane) + shift);
            }
        }
    }

    /// The stiffness at an exchange, and how far the goal's price there is above `price`.
    #[inline(always)]
    fn residual<S: Simd>(&self, simd: S, exchange: C32<S>, price: C32<S>) -> (F32<S>, C32<S>) {
        let (offset, resolution) = (exchange - self.point.load(simd), self.resolution.load(simd));
        let free = self.free.load(simd);
        let offset = offset - free * free.dot(offset);
        let nearest = offset.norm().max(resolution).recip();
        let stiffness = resolution
            .simd_gt(0.0)
            .select(nearest, self.stiffness.load(simd));
        (
            stiffness,
            offset * stiffness - self.direction.load(simd) - price,
        )
    }

    /// What the goal loses because `price` is not its price at `exchange`.
    #[inline(always)]
    pub fn gap<S: Simd>(&self, simd: S, exchange: C32<S>, price: C32<S>) -> F32<S> {
        let (stiffness, residual) = self.residual(simd, exchange, price);
        // A point within reach is to be met far more closely than a support.
        let weight = self
            .resolution
            .load(simd)
            .simd_gt(0.0)
            .select(splat(simd, 30.0), splat(simd, 0.5));
        stiffness
            .simd_gt(0.0)
            .select(residual.norm_sqr() * weight / stiffness, splat(simd, 0.0))
    }

    /// The step in the interface's price, given the whole area's response.
    #[inline(always)]
    pub fn step<S: Simd>(
        &self,
        simd: S,
        exchange: C32<S>,
        price: C32<S>,
        area: Response<S>,
    ) -> C32<S> {
        let (stiffness, residual) = self.residual(simd, exchange, price);
        let free = self.free.load(simd);
        let stiffness = Symmetric::uniform(stiffness).plus_outer(free * -stiffness, free);
        let gain = (stiffness.full() * area.compliance.full())
            .plus_identity()
            .inverse();
        let step = gain * (residual + stiffness * area.drift);
        // The linear response knows nothing of the devices that a large step would set moving.
        let most = (price + self.direction.load(simd)).norm() + 0.1;
        step * (most / step.norm().max(most))
    }
}
