//! Estimates how loose a patch's boxes would be, so that only those that matter are made small.

use grid::Complex;
use grid::lanes::{F32, F32s, dispatch, prelude::*};

use super::corners::Solved;
use super::inputs::Fit;
use super::plan::{Blend, mixed};
use super::span::{LANES, Span};
use crate::polygon::{Polygon, dot};

/// The gap that a patch may have, as a share of its set's width. A wall loses less, since it has only one side of that.
const ALLOWED: f64 = 0.035;
/// The share of a gap in Q that shows in the losses of P.
const INTO_P: f64 = 0.03;
/// Rounding costs more than this.
const LEAST_ALLOWED_MVA: f64 = 1e-5;

/// A witness after its pull, or the middle of two points.
#[derive(Clone)]
pub struct Point {
    pub blend: Blend,
    /// About its exchange at each end of the band, with its nudge, in MVA.
    pub exchange: [Complex; 2],
    pub share: f64,
    pub nudge: Complex,
    /// [`Solved::beyond`], for the knees that some witnesses lie either side of.
    pub beyond: [Vec<F32s>; 2],
    pub crossed: f64,
}

impl Point {
    pub fn between(&self, other: &Self) -> Self {
        let middle = |(one, other): (&F32s, &F32s)| {
            F32s(std::array::from_fn(|it| 0.5 * (one.0[it] + other.0[it])))
        };
        Self {
            blend: mixed([(&self.blend, 0.5), (&other.blend, 0.5)]),
            exchange: [0, 1].map(|end| (self.exchange[end] + other.exchange[end]) / 2.0),
            share: self.share.midpoint(other.share),
            crossed: self.crossed.midpoint(other.crossed),
            nudge: (self.nudge + other.nudge) / 2.0,
            beyond: [0, 1].map(|end| {
                self.beyond[end]
                    .iter()
                    .zip(&other.beyond[end])
                    .map(middle)
                    .collect()
            }),
        }
    }
}

/// Each one's [`Point::beyond`]. One that was not solved has zeros.
pub fn passed_knees(solved: &[Solved]) -> Vec<[Vec<F32s>; 2]> {
    let lists = || solved.iter().flat_map(|it| &it.beyond);
    let mut sides = vec![[false; 2]; lists().map(Vec::len).max().unwrap_or(0)];
    for list in lists() {
        for ([below, above], &own) in sides.iter_mut().zip(list) {
            (*below, *above) = (*below | (own < 0.0), *above | (own > 0.0));
        }
    }
    let passed = Vec::from_iter((0..sides.len()).filter(|&it| sides[it] == [true; 2]));
    let packed = |list: &Vec<f32>| {
        let own = |knees: &[usize], lane: usize| Some(*list.get(*knees.get(lane)?)?);
        let lanes = |knees| F32s(std::array::from_fn(|lane| own(knees, lane).unwrap_or(0.0)));
        passed.chunks(LANES).map(lanes).collect()
    };
    solved
        .iter()
        .map(|it| it.beyond.each_ref().map(packed))
        .collect()
}

/// What a gap costs one set.
#[derive(Clone, Copy)]
pub struct Scale {
    /// The gaps in P and Q that a patch may have, in MVA.
    pub allowed: Complex,
    /// About what the losses gain for each MVA² of exchange.
    losses: Complex,
    base_mva: f64,
}

impl Scale {
    pub fn new(points: &[Point], rim: &[[usize; 2]], losses: Complex, base_mva: f64) -> Self {
        let hull =
            |end: usize| Polygon::hull(rim.iter().map(|it| points[it[0]].exchange[end]).collect());
        let Polygon(other) = hull(1);
        let sides = other
            .iter()
            .zip(other.iter().cycle().skip(1))
            .map(|(&tail, &head)| {
                let outward = (tail - head) * Complex::I;
                (outward, dot(outward, tail))
            });
        // No set is larger than what both ends of the band can make. Where that is nothing, no effort will help.
        let both = hull(0).cut(sides);
        let allowed = |across: fn(&Complex) -> f64| {
            let along = || both.0.iter().map(across);
            let length = along().fold(f64::MIN, f64::max) - along().fold(f64::MAX, f64::min);
            match both.area() > 0.0 {
                true => (ALLOWED * both.area() / length).max(LEAST_ALLOWED_MVA),
                false => f64::INFINITY,
            }
        };
        Self {
            allowed: Complex::new(allowed(|it| it.im), allowed(|it| it.re)),
            losses: losses / base_mva,
            base_mva,
        }
    }

    /// That of lines which suit some points in each of so many slices, as a share of what is allowed.
    pub fn gap(&self, points: &[Point], own: &[usize], (slices, fit): (u8, Fit)) -> f64 {
        let (mut of_knees, mut square) = (0.0_f32, 0.0_f64);
        dispatch!(simd => {
            // Lines for the extremes suit one end at a time.
            let width = u8::from(fit != Fit::Extremes);
            for slice in 0..=slices - width {
                let shares = [slice, slice + width].map(|it| f32::from(it) / f32::from(slices));
                let mut sum = F32::splat(simd, 0.0);
                for index in 0..points[own[0]].beyond[0].len() {
                    let mut range = Span::splat(simd, [0.0; 2]);
                    for &point in own {
                        let [low, high] = &points[point].beyond;
                        let (low, high) = (low[index].load(simd), high[index].load(simd));
                        let (one, other) = (low + (high - low) * shares[0], low + (high - low) * shares[1]);
                        range = range.holding(Span::new(one.min(other), one.max(other)));
                    }
                    sum -= range.low * range.high / (range.high - range.low + f32::MIN_POSITIVE);
                }
                of_knees = of_knees.max(sum.to_array().iter().sum());
            }
        });
        for (place, &one) in own.iter().enumerate() {
            for &other in &own[..place] {
                square =
                    square.max((points[one].exchange[0] - points[other].exchange[0]).norm_sqr());
            }
        }
        let mut gap = self.losses * (square / 4.0)
            + Complex::new(INTO_P, 1.0) * (self.base_mva * f64::from(of_knees));
        if fit == Fit::Extremes {
            // The other end can bear what the exchange swings.
            let lost = |it: &Point| {
                let swing = (it.exchange[1] - it.exchange[0]).im.max(0.0);
                Complex::new(INTO_P * it.crossed, (it.crossed - swing).max(0.0))
            };
            let each = own.iter().map(|&it| lost(&points[it]) / f64::from(slices));
            gap += each.fold(Complex::ZERO, |most, it| {
                Complex::new(most.re.max(it.re), most.im.max(it.im))
            });
        }
        (gap.re / self.allowed.re).max(gap.im / self.allowed.im)
    }
}
