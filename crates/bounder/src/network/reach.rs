//! How far a device's output can go in a given direction.

use certificate::exact::{dot, size};
use grid::lanes::{C32, F32, Simd, prelude::*};
use grid::{Complex, Curve, Day, Period, Response};
use num_complex::Complex32;

use super::{ROUNDING, least, up};

/// A device's limits in one period, rounded outwards.
#[derive(Clone, Copy, Debug, Default)]
pub struct Range {
    /// A period's responses count as further devices, after the day's.
    pub device: usize,
    /// Its bus, and that bus's cell if it is in a lateral.
    pub bus: usize,
    pub cell: usize,
    /// At least `|p| + |q|`.
    pub size: f32,
    p: [f32; 2],
    /// The range of Q, less `slope` times P.
    q: [f32; 2],
    slope: f32,
    has_curve: bool,
    stops: bool,
    /// The most apparent power, and whether that cuts a corner off the box.
    rating: f32,

    pub is_cut: bool,
}

impl Range {
    /// With each device's usual power, in place of a period's.
    pub fn of_all(day: &Day, responses: &[Response]) -> Vec<Self> {
        let range = |(index, device): (usize, &grid::Flexible)| {
            let range = Self {
                device: index,
                bus: device.bus,
                cell: 0,
                size: 0.0,
                p: [0.0; 2],
                q: [-up(-device.q_min), up(device.q_max)],
                slope: 0.0,
                has_curve: device.curve.is_some(),
                stops: device.stops,
                rating: device.s_max as f32,
                is_cut: false,
            };
            range.with_power(device.p_min, device.p_max.min(device.size()))
        };
        let response = |(response, device)| {
            let free = Self {
                device,
                rating: f32::INFINITY,
                ..Self::default()
            };
            free.round_response(day, response)
        };
        let responses = responses.iter().zip(day.devices.len()..);
        (day.devices.iter().enumerate().map(range))
            .chain(responses.map(response))
            .collect()
    }

    /// The box that holds all that a response gives at any lawful voltage.
    fn round_response(&self, day: &Day, response: &Response) -> Self {
        let (bus, limits) = (response.bus, &day.network.buses[response.bus]);
        Self { bus, ..*self }.round_box(response.span([limits.v_min, limits.v_max]))
    }

    pub fn round_box(&self, [low, high]: [Complex; 2]) -> Self {
        let q = [-up(-low.im), up(high.im)];
        Self { q, ..*self }.with_power(low.re, high.re)
    }

    #[inline(always)]
    fn with_power(&self, p_min: f64, p_max: f64) -> Self {
        let p = [-up(-p_min), up(p_max)];
        let [most_p, most_q] = [p, self.q].map(|[low, high]| -least(low, -high));
        Self {
            p,
            size: (most_p + least(most_q, self.rating)) * (1.0 + 2.0 * f32::EPSILON),
            is_cut: most_p * most_p + most_q * most_q > self.rating * self.rating,
            ..*self
        }
    }

    /// The same in a period.
    #[inline(always)]
    pub fn during(&self, day: &Day, period: &Period) -> Self {
        if let Some(place) = self.device.checked_sub(day.devices.len()) {
            return self.round_response(day, &period.responses[place]);
        }
        let (p_min, p_max) = (period.p_min[self.device], period.p_max[self.device]);
        if self.has_curve
            && let Some(curve) = day.devices[self.device].curve_during(p_max)
        {
            return self.round(curve, [p_min, p_max]);
        }
        let q = if self.stops && p_max <= 0.0 {
            [0.0; 2]
        } else {
            self.q
        };
        Self { q, ..*self }.with_power(p_min, p_max)
    }

    /// The parallelogram along a curve's chord that holds all of it, and not only the part on offer.
    fn round(&self, curve: &Curve, range @ [p_min, p_max]: [f64; 2]) -> Self {
        let rise = curve.at(p_max) - curve.at(p_min);
        let slope = (rise / (p_max - p_min).max(f64::MIN_POSITIVE)) as f32;
        let [low, high] = curve.span(range, slope.into());
        let q = [-up(-low), up(high)];
        let mut own = Self { q, slope, ..*self }.with_power(p_min, p_max);
        // Callers pad by the size, and a product with the slope rounds once more.
        own.size *= 2.0 * (1.0 + slope.abs());
        own
    }

    /// The centre and radius of a disc that holds it, but for rounding.
    #[inline(always)]
    pub fn disc(&self) -> (Complex32, f32) {
        let [low, high] = [0, 1].map(|end| Complex32::new(self.p[end], self.q[end]));
        let (mut centre, mut across) = ((low + high) * 0.5, high - low);
        centre.im += self.slope * centre.re;
        across.im += self.slope.abs() * across.re;
        let radius = 0.5 * across.norm_sqr().sqrt();
        (centre, least(radius, self.rating + centre.l1_norm()))
    }

    /// Keeps its P within `powers`, as far as its own limits let it.
    pub fn curb(&mut self, powers: [f32; 2]) {
        self.p = powers.map(|power| power.max(self.p[0]).min(self.p[1]));
    }

    /// The nearest output to a point.
    #[inline(always)]
    pub fn nearest<S: Simd>(&self, point: C32<S>) -> C32<S> {
        if self.has_curve {
            let (slope, middle) = (self.slope, self.q[0].midpoint(self.q[1]));
            let p = within(
                (point.re + (point.im - middle) * slope) / (1.0 + slope * slope),
                self.p,
            );
            return C32::new(p, within(point.im - p * slope, self.q) + p * slope);
        }
        let [p, q] = self.room(point);
        C32::new(
            within(point.re.max(-p).min(p), self.p),
            within(point.im.max(-q).min(q), self.q),
        )
    }

    /// The most of `direction · output`, but for the rounding of that last product.
    #[inline(always)]
    pub fn reach<S: Simd>(&self, mut direction: C32<S>) -> F32<S> {
        if self.has_curve {
            direction.re += direction.im * self.slope;
        }
        let [p, q] = self.room(direction);
        dot(
            direction,
            C32::new(
                within(p.copysign(direction.re), self.p),
                within(q.copysign(direction.im), self.q),
            ),
        )
    }

    /// How large P and Q may be towards a direction.
    ///
    /// On the circle of apparent power, the best point lies along the direction. Where the box cuts
    /// off one of its coordinates, the other takes up the room that this leaves.
    #[inline(always)]
    fn room<S: Simd>(&self, direction: C32<S>) -> [F32<S>; 2] {
        let rating = self.rating;
        if !self.is_cut {
            return [F32::splat(direction.re.simd, f32::INFINITY); 2];
        }
        let along = direction * (size(direction).max(1e-15).recip() * rating);
        let (p, q) = (within(along.re, self.p), within(along.im, self.q));
        let square = rating * rating * (1.0 + ROUNDING as f32);
        [
            (-q * q + square).max(0.0).sqrt(),
            (-p * p + square).max(0.0).sqrt(),
        ]
    }
}

#[inline(always)]
fn within<S: Simd>(value: F32<S>, [least, most]: [f32; 2]) -> F32<S> {
    value.max(least).min(most)
}
