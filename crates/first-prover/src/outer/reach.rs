//! How far a device's output can go in a given direction.

use grid::{Day, Period};

use super::lines::{ROUNDING, up};
use crate::lanes::{C32, F32, Simd, prelude::*};

/// A device's limits in one period, rounded outwards.
#[derive(Clone, Copy, Debug)]
pub struct Range {
    pub bus: usize,
    /// At least `|p| + |q|`.
    pub size: f32,
    p: [f32; 2],
    q: [f32; 2],
    /// The most apparent power, where that cuts a corner off the box.
    rating: Option<f32>,
}

impl Range {
    pub fn of_all(day: &Day, period: &Period) -> Vec<Self> {
        let range = |(index, device): (usize, &grid::Flexible)| {
            let (p, q) = (
                [period.p_min[index], period.p_max[index]],
                [device.q_min, device.q_max],
            );
            let [most_p, most_q] = [p, q].map(|[least, most]| most.max(-least));
            let [p, q] = [p, q].map(|[least, most]| [-up(-least), up(most)]);
            let is_cut = most_p * most_p + most_q * most_q > device.s_max * device.s_max;
            Self {
                bus: device.bus,
                size: up(most_p + most_q.min(device.s_max)),
                p,
                q,
                rating: is_cut.then_some(device.s_max as f32),
            }
        };
        day.devices.iter().enumerate().map(range).collect()
    }

    /// The most of `direction · output`, but for the rounding of that last product.
    ///
    /// On the circle of apparent power, the best point lies along the direction. Where the box cuts
    /// off one of its coordinates, the other takes up the room that this leaves.
    #[inline(always)]
    pub fn reach<S: Simd>(&self, simd: S, direction: C32<S>) -> F32<S> {
        let mut room = [F32::splat(simd, f32::INFINITY); 2];
        if let Some(rating) = self.rating {
            let along = direction * (direction.norm().max(1e-15).recip() * rating);
            let (p, q) = (within(along.re, self.p), within(along.im, self.q));
            let square = rating * rating * (1.0 + ROUNDING as f32);
            room = [
                (-q * q + square).max(0.0).sqrt(),
                (-p * p + square).max(0.0).sqrt(),
            ];
        }
        direction.dot(C32::new(
            within(room[0].copysign(direction.re), self.p),
            within(room[1].copysign(direction.im), self.q),
        ))
    }
}

#[inline(always)]
fn within<S: Simd>(value: F32<S>, [least, most]: [f32; 2]) -> F32<S> {
    value.max(least).min(most)
}
