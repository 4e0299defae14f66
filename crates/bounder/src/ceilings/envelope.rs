//! Ceilings on a hanging line's losses that follow the corners of its flow and voltage, with any slope.
//!
//! `|S|² / w` is convex, so an affine function that lies above it at some points lies above it in their hull.

use std::iter::zip;

use certificate::exact::{along, dot, fused};
use certificate::physics::disc::abs;
use grid::lanes::fearless_simd::mask32x16;
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};
use grid::{Complex, narrow, widen};
use num_complex::Complex32;
use summary::polygon::Polygon;

use super::corridors::Corridors;
use crate::LANES;
use crate::network::{Bus, Line, ROUNDING};

/// A corridor is used if it takes this much off the range of w, at one end of the flow's.
const LEAST_CUT: f32 = 0.02;
/// The most corridors' sides that are used.
const MOST_CUTS: usize = 6;

/// Every feasible state has `l <= 2 centre · S + voltage w_child + bound`, in each lane.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cap {
    pub centre: C32s,
    pub voltage: F32s,
    pub bound: F32s,
}

impl Cap {
    /// Its value at a given `S / w` and w.
    #[inline(always)]
    pub fn at<S: Simd>(&self, flow: C32<S>, square: F32<S>) -> F32<S> {
        let simd = square.simd;
        let slope = dot(self.centre.load(simd), flow) * 2.0 + self.voltage.load(simd);
        fused(slope, square, self.bound.load(simd))
    }
}

#[derive(Clone, Copy, Debug)]
struct Corner {
    power: Complex32,
    square: f32,
    /// `|S|² / w`.
    loss: f32,
}

impl Corner {
    /// How far it is above a plane with no slope in w. `slope` is minus that in S.
    #[inline(always)]
    fn above<S: Simd>(&self, slope: C32<S>) -> F32<S> {
        along(slope, self.power) + self.loss
    }
}

/// The corner that is highest above a cap, in each lane.
struct Highest<S: Simd> {
    excess: F32<S>,
    power: C32<S>,
    square: F32<S>,
}

impl<S: Simd> Highest<S> {
    /// Of corners that all have one `square`. With it comes the most of [`Corner::above`].
    #[inline(always)]
    fn level(corners: &[Corner], square: f32, slope: C32<S>, voltage: F32<S>) -> (Self, F32<S>) {
        let mut most = F32::splat(voltage.simd, f32::NEG_INFINITY);
        let mut highest = Self {
            excess: most,
            power: C32::zero(voltage.simd),
            square: F32::splat(voltage.simd, square),
        };
        for corner in corners {
            let own = corner.above(slope);
            highest.take_power(own.simd_gt(most), corner);
            most = most.max(own);
        }
        highest.excess = fused(voltage, -square, most);
        (highest, most)
    }

    #[inline(always)]
    fn take_power(&mut self, lanes: mask32x16<S>, corner: &Corner) {
        let own = C32::splat(self.excess.simd, corner.power);
        self.power.re = lanes.select(own.re, self.power.re);
        self.power.im = lanes.select(own.im, self.power.im);
    }
}

/// Points whose convex hull holds a line's S and w, but for rounding.
#[derive(Clone, Debug, Default)]
pub struct Envelope {
    /// Those at the least w, those between, and those at the greatest. The last two start at `levels`.
    corners: Vec<Corner>,
    levels: [usize; 2],
    /// At least `|S|`, and the length of each corner's.
    pub power: f32,
    /// The least and greatest w of a corner.
    squares: [f32; 2],
}

impl Envelope {
    /// From the points where neighbouring sides of the flow's polygon meet, and the most `|S|`.
    ///
    /// Write S as `(t + j s) u`, for some unit u. The polygon bounds (t, s), and the corridors bound (t, w).
    /// So each corner lies at a corner of one of those two polygons, and on a side of the other.
    #[inline(always)]
    pub fn fit<S: Simd>(
        &mut self,
        simd: S,
        (points, power): (C32s, f32),
        bus: &Bus,
        corridors: Option<&[Corridors; 2]>,
    ) {
        let mut points = Vec::from_iter((0..LANES).map(|lane| widen(points.lane(lane))));
        points.dedup();
        self.corners.clear();
        (self.power, self.squares) = (power, bus.squares);
        let Some((unit, Polygon(voltages))) =
            corridors.and_then(|it| within(simd, &points, bus, it))
        else {
            for square in bus.squares {
                points.iter().for_each(|&it| self.push(it, square.into()));
            }
            self.levels = [points.len(); 2];
            return;
        };
        for point in &mut points {
            *point *= unit.conj();
        }
        for (point, span) in zip(&points, spans(&voltages, &points)) {
            for square in span.into_iter().flatten() {
                self.push(point * unit, square);
            }
        }
        let [first, last] = ends(points.iter().map(|it| it.re));
        let corners = zip(&voltages, spans(&points, &voltages));
        for (corner, span) in corners.filter(|(it, _)| first < it.re && it.re < last) {
            for across in span.into_iter().flatten() {
                self.push(Complex::new(corner.re, across) * unit, corner.im);
            }
        }
        self.squares = ends(voltages.iter().map(|it| it.im)).map(|it| it as f32);
        let [low, high] = self.squares;
        let level = |it: &Corner| {
            u8::from(it.square != low) + u8::from(it.square != low && it.square == high)
        };
        self.corners.sort_by_key(level);
        self.levels = [1, 2].map(|first| self.corners.partition_point(|it| level(it) < first));
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        grid::cache::prefetch(&self.corners);
    }

    /// About the `S / w` in the middle of it.
    pub fn middle(&self) -> Complex32 {
        let middle = |part: fn(&Corner) -> f32| {
            let [least, most] = ends(self.corners.iter().map(|it| part(it).into()));
            least.midpoint(most) as f32
        };
        Complex32::new(middle(|it| it.power.re), middle(|it| it.power.im)) / middle(|it| it.square)
    }

    #[inline(always)]
    fn push(&mut self, power: Complex, square: f64) {
        self.corners.push(Corner {
            power: narrow(power),
            square: square as f32,
            loss: (power.norm_sqr() / square) as f32,
        });
    }

    /// How far the power that reaches the line's parent goes along some normals. Where losses take away
    /// from that, their tangent at a `near` S stands in for them.
    #[inline(always)]
    pub fn arriving<S: Simd>(&self, line: &Line, normals: C32<S>, near: C32<S>) -> F32<S> {
        let ([low, high], gain) = (self.squares, along(normals, -line.impedance));
        let (by_losses, by_tangent) = (gain.max(0.0), gain.min(0.0));
        let flow = near * (0.8 / high);
        let (of_power, of_square) = (
            normals + flow * (by_tangent * 2.0),
            -by_tangent * dot(flow, flow),
        );
        let mut most = F32::splat(gain.simd, f32::NEG_INFINITY);
        for corner in &self.corners {
            let linear = fused(of_square, corner.square, along(of_power, corner.power));
            most = most.max(fused(by_losses, corner.loss, linear));
        }
        let size = self.power + 3.0 * line.length * self.power * self.power / low;
        most + (line.skew + 4.0 * line.rounding) * size
    }

    /// Sets a cap's slope in w and its bound, so that it is about the lowest with its centre at a given w.
    /// Returns the blend of the corners that it then touches, with that w.
    #[inline(always)]
    pub fn lower<S: Simd>(&self, line: &Line, cap: &mut Cap, square: F32<S>) -> C32<S> {
        let (simd, [low, high]) = (square.simd, self.squares);
        let (slope, voltage) = (cap.centre.load(simd) * -2.0, cap.voltage.load(simd));
        let margin = 0.05 * (high - low);
        let square = square.max(low + margin).min(high - margin);
        let [first, last] = self.levels;
        let between = &self.corners[first..last];
        // On each side of that w, the corner that is highest above the cap.
        let (mut below, at_low) = Highest::level(&self.corners[..first], low, slope, voltage);
        let (mut above, at_high) = Highest::level(&self.corners[last..], high, slope, voltage);
        for corner in between {
            let excess = fused(voltage, -corner.square, corner.above(slope));
            let is_below = square.simd_gt(corner.square);
            for (highest, is_own) in [(&mut below, is_below), (&mut above, !is_below)] {
                let is_most = is_own & excess.simd_gt(highest.excess);
                highest.take_power(is_most, corner);
                highest.excess = is_most.select(excess, highest.excess);
                highest.square = is_most.select(F32::splat(simd, corner.square), highest.square);
            }
        }
        let width = above.square - below.square;
        let voltage = fused(
            above.excess - below.excess,
            width.max(4.0 * margin).recip(),
            voltage,
        );

        let mut bound = fused(voltage, -low, at_low).max(fused(voltage, -high, at_high));
        for corner in between {
            bound = bound.max(fused(voltage, -corner.square, corner.above(slope)));
        }
        let size = (slope.re.abs() + slope.im.abs() + self.power / low) * self.power
            + voltage.abs() * high;
        cap.voltage.store(voltage);
        cap.bound.store(fused(size, 4.0 * line.rounding, bound));
        let (share, way) = ((square - below.square) / width, above.power - below.power);
        C32::new(
            fused(way.re, share, below.power.re),
            fused(way.im, share, below.power.im),
        )
    }
}

/// A unit u along the corridors' slopes, and a polygon that holds (t, w). `None` if they add nothing to the bus's limits.
#[inline(always)]
fn within<S: Simd>(
    simd: S,
    points: &[Complex],
    bus: &Bus,
    corridors: &[Corridors; 2],
) -> Option<(Complex, Polygon)> {
    let way = widen(corridors[0].slope.lane(0) - corridors[1].slope.lane(0));
    let (unit, [low, high]) = (way / abs(way), bus.squares.map(f64::from));
    let [first, last] = ends(points.iter().map(|it| (it * unit.conj()).re));
    let [left, right] = ends(points.iter().map(|it| (it * unit.conj()).im)).map(|it| it as f32);
    // Each side is `normal · (t, w) <= bound`, with a normal of (slope, ±1).
    let mut sides = [(F32s::ZERO, 1.0, F32s::ZERO); 4];
    for (own, sides) in zip(corridors, sides.as_chunks_mut::<2>().0) {
        let slope = own.slope.load(simd);
        let (of_t, of_s) = (
            along(slope, narrow(unit)),
            along(slope, narrow(unit * Complex::I)),
        );
        let size = (first.abs() + last.abs()) as f32 + left.abs() + right.abs();
        let padding =
            ((slope.re.abs() + slope.im.abs()) * size + high as f32) * (4.0 * ROUNDING) as f32;
        let (one, other) = (of_s * left, of_s * right);
        sides[0] = (
            of_t.into(),
            1.0,
            (own.high.load(simd) - one.min(other) + padding).into(),
        );
        sides[1] = (
            (-of_t).into(),
            -1.0,
            (one.max(other) - own.low.load(simd) + padding).into(),
        );
    }
    let mut polygon = Polygon(
        [(first, low), (last, low), (last, high), (first, high)]
            .map(|(t, w)| Complex::new(t, w))
            .into(),
    );
    let mut cuts = 0;
    while cuts < MOST_CUTS {
        let mut deepest = (LEAST_CUT, None);
        for (of_t, of_w, bound) in &sides {
            let mut depths = F32::splat(simd, 0.0);
            for corner in &polygon.0 {
                depths = depths.max(
                    of_t.load(simd) * corner.re as f32 + of_w * corner.im as f32 - bound.load(simd),
                );
            }
            let depth = depths.reduce_max();
            if depth > deepest.0
                && let Some(lane) = depths.to_array().iter().position(|&it| it == depth)
            {
                let normal = Complex::new(of_t.0[lane].into(), (*of_w).into());
                deepest = (depth, Some((normal, bound.0[lane].into())));
            }
        }
        let Some(side) = deepest.1 else { break };
        (polygon, cuts) = (polygon.cut([side]), cuts + 1);
    }
    (cuts > 0 && !polygon.0.is_empty()).then_some((unit, polygon))
}

/// The least and the greatest. Comparing takes a third of the instructions that `min` and `max` do.
#[inline(always)]
fn ends(values: impl Iterator<Item = f64>) -> [f64; 2] {
    let [mut least, mut most] = [f64::MAX, f64::MIN];
    for it in values {
        least = if it < least { it } else { least };
        most = if it > most { it } else { most };
    }
    [least, most]
}

/// For each of up to sixteen points, the least and greatest second coordinate at which a closed path has its first.
#[inline(always)]
fn spans(path: &[Complex], points: &[Complex]) -> impl Iterator<Item = Option<[f64; 2]>> + use<> {
    let (mut firsts, mut least, mut most) = ([0.0; LANES], [f64::MAX; LANES], [f64::MIN; LANES]);
    for (first, point) in zip(&mut firsts[..points.len()], points) {
        *first = point.re;
    }
    let count = points.len().next_multiple_of(4).min(LANES);
    for (tail, head) in
        zip(path, path[1..].iter().chain(&path[..1])).filter(|it| it.0.re != it.1.re)
    {
        let [low, high] = ends([tail.re, head.re].into_iter());
        for lane in 0..count {
            let at = firsts[lane];
            let second = tail.im + (head.im - tail.im) * ((at - tail.re) / (head.re - tail.re));
            let is_crossed = (low <= at) & (at <= high);
            least[lane] = if is_crossed & (second < least[lane]) {
                second
            } else {
                least[lane]
            };
            most[lane] = if is_crossed & (second > most[lane]) {
                second
            } else {
                most[lane]
            };
        }
    }
    zip(least, most).map(|(least, most)| (least <= most).then_some([least, most]))
}
