//! Sets of flows, each round a centre, and how they pass through a row.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};
use num_complex::Complex32;

use crate::physics::lanes::{add_multiple, add_product, add_real_part, conj_times, fused, size};
use crate::physics::model::{Row, Weight};
use crate::physics::terms::Turn;
use crate::physics::tube::Gain;

/// The most that a squared voltage falls, and rises. Either may be negative.
pub type Span = [F32s; 2];

/// A real centre and its radius.
pub type Interval<S> = (F32<S>, F32<S>);

/// A disc in each lane.
#[derive(Clone, Copy, Debug, Default)]
pub struct Discs {
    pub centre: C32s,
    pub radius: F32s,
}

impl Discs {
    /// Takes the two parts of the centre, and the radius.
    #[inline(always)]
    pub fn new([re, im, radius]: [F32s; 3]) -> Self {
        let centre = C32s { re, im };
        Self { centre, radius }
    }

    /// Adds another, times a factor that has at most this `size`.
    #[inline(always)]
    pub fn add_times<S: Simd>(&mut self, simd: S, other: &Self, Weight { value, size }: Weight) {
        let (centre, radius) = (self.centre.load(simd), self.radius.load(simd));
        self.centre
            .store(add_product(other.centre.load(simd), value, centre));
        self.radius
            .store(fused(other.radius.load(simd), size, radius));
    }

    /// The current that this adds to a bus of a mesh. Its radius gains `rounding` of its size.
    #[inline(always)]
    pub fn turned<S: Simd>(&self, simd: S, turn: &Turn, rounding: f32) -> Self {
        let (centre, radius) = (
            self.centre.load(simd),
            self.radius.load(simd) * turn.stretch,
        );
        Self {
            centre: add_product(centre, turn.centre, C32::zero(simd)).into(),
            radius: fused(size(centre), turn.radius + rounding * turn.stretch, radius).into(),
        }
    }

    /// The greatest magnitude in it.
    #[inline(always)]
    pub fn most<S: Simd>(&self, simd: S) -> F32<S> {
        size(self.centre.load(simd)) + self.radius.load(simd)
    }

    pub fn lane(&self, lane: usize) -> (Complex32, f32) {
        (self.centre.lane(lane), self.radius.0[lane])
    }
}

/// The flows that lie both in a disc and in a box round its centre. A loss in a resistive line
/// hardly moves a voltage behind a transformer, which only the box shows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sum {
    pub disc: Discs,
    pub half_widths: [F32s; 2],
}

impl Sum {
    #[inline(always)]
    pub fn new<S: Simd>(centre: C32<S>, radius: F32<S>, half_widths: [F32<S>; 2]) -> Self {
        Self {
            disc: Discs {
                centre: centre.into(),
                radius: radius.into(),
            },
            half_widths: [half_widths[0].into(), half_widths[1].into()],
        }
    }

    #[inline(always)]
    pub fn round(disc: Discs) -> Self {
        Self {
            disc,
            half_widths: [disc.radius; 2],
        }
    }

    #[inline(always)]
    pub fn add<S: Simd>(&mut self, simd: S, other: &Self) {
        self.disc.centre.accumulate(other.disc.centre.load(simd));
        self.disc.radius.accumulate(other.disc.radius.load(simd));
        self.half_widths[0].accumulate(other.half_widths[0].load(simd));
        self.half_widths[1].accumulate(other.half_widths[1].load(simd));
    }

    /// Adds how much narrower its box is than its disc.
    #[inline(always)]
    pub fn add_slimness<S: Simd>(&self, simd: S, slimmer: &mut [F32s; 2]) {
        for (sum, width) in slimmer.iter_mut().zip(&self.half_widths) {
            sum.accumulate((self.disc.radius.load(simd) - width.load(simd)).max(0.0));
        }
    }

    /// Goes up through a row whose l has `loss` added. Returns the step of its squared voltage.
    #[inline(always)]
    pub fn advance<S: Simd>(
        &mut self,
        simd: S,
        (row, gain): (&Row, &Gain),
        loss: Interval<S>,
    ) -> Span {
        self.pass(simd, row, self.loss(simd, (row, gain), loss))
    }

    /// The row's whole y_l.
    #[inline(always)]
    pub fn loss<S: Simd>(
        &self,
        simd: S,
        (row, gain): (&Row, &Gain),
        (loss, spread): Interval<S>,
    ) -> Interval<S> {
        let (flow, radius) = (self.disc.centre.load(simd), self.disc.radius.load(simd));

        let turned = conj_times(C32::splat(simd, row.axis), flow);
        // γ lies both in its box and in a disc.
        let middle = fused(turned.re, gain.centre[0], turned.im * gain.centre[1]);
        let half = fused(
            turned.re.abs(),
            gain.half_widths[0],
            turned.im.abs() * gain.half_widths[1],
        );
        let in_disc = size(flow) * gain.per_flow;
        let (least, most) = ((middle - half).max(-in_disc), (middle + half).min(in_disc));
        let loss = fused(most + least, 0.5, loss);
        let spread = fused(radius, gain.per_flow, fused(most - least, 0.5, spread));

        (loss, spread)
    }

    /// Goes up through a row, given that.
    #[inline(always)]
    pub fn pass<S: Simd>(&mut self, simd: S, row: &Row, (loss, spread): Interval<S>) -> Span {
        let (flow, radius) = (self.disc.centre.load(simd), self.disc.radius.load(simd));
        let [active, reactive] = [
            self.half_widths[0].load(simd),
            self.half_widths[1].load(simd),
        ];
        let step = add_real_part(flow, row.z.value * 2.0, loss * row.bow);
        let moved =
            fused(active, row.z.parts[0], reactive * row.z.parts[1]).min(radius * row.z.size);
        let step_radius = fused(moved, 2.0, spread * row.bow.abs());
        *self = Self::new(
            add_multiple(loss, -row.z.value.conj(), flow),
            fused(spread, row.z.size, radius),
            [
                fused(spread, row.z.parts[0], active),
                fused(spread, row.z.parts[1], reactive),
            ],
        );
        [(step_radius - step).into(), (step_radius + step).into()]
    }
}

/// A span that includes 0, as an interval. It is rounded up enough to enter a sweep.
#[inline(always)]
pub fn interval<S: Simd>(simd: S, [fall, rise]: &Span, round_up: f32) -> Interval<S> {
    let (fall, rise) = (fall.load(simd).max(0.0), rise.load(simd).max(0.0));
    ((rise - fall) * 0.5, (rise + fall) * (0.5 * round_up))
}
