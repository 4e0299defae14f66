//! Cuts a polygon down by proven bounds, and lists the sides worth publishing.

use std::iter::zip;

use certificate::physics::disc::abs;
use grid::Complex;
use summary::polygon::{Polygon, cross, dot};

/// Covers the rounding of this file's arithmetic, as a share of the polygon's size.
const ROUNDING: f64 = 1e-8;
/// A side is dropped if that adds less than this share of the polygon's width.
const NEGLIGIBLE: f64 = 5e-4;

/// A stored summary is far smaller if its numbers lie on grids. A bound's step is at most this
/// share of the polygon's width.
const NORMAL_STEP: f64 = 1.0 / 1024.0;
const BOUND_STEP: f64 = 1.0 / 4096.0;

/// A normal of about unit length, and how far the polygon reaches along it.
pub type Side = (Complex, f64);

/// Every feasible exchange S has `direction · (S - origin) - curvature |S - origin|² <= bound`.
#[derive(Clone, Copy, Debug)]
pub struct Curve {
    pub direction: Complex,
    pub curvature: f64,
    pub origin: Complex,
    pub bound: f64,
}

impl Curve {
    pub fn excess(&self, point: Complex) -> f64 {
        let offset = point - self.origin;
        dot(self.direction, offset) - self.curvature * offset.norm_sqr() - self.bound
    }

    /// Where a segment first breaks the bound, on its way from a point that keeps it to one that doesn't.
    fn crossing(&self, kept: Complex, lost: Complex) -> Complex {
        let (room, bend) = (
            -self.excess(kept),
            self.curvature * (lost - kept).norm_sqr(),
        );
        let slope = self.excess(lost) + room + bend;
        // The smaller root of `bend t² - slope t + room`, with the discriminant rounded down.
        let root = (slope * slope * (1.0 - 1e-14) - 4.0 * bend * room)
            .max(0.0)
            .sqrt();
        kept + (lost - kept) * (2.0 * room / (slope + root)).min(1.0)
    }

    /// The convex hull of a polygon's points that keep the bound, given its corners' excesses. What it
    /// rules out is a disc or a half-plane, so the hull's corners all lie on the polygon's sides.
    fn cut(&self, corners: &[Complex], excesses: &[f64], kept: &mut Vec<Complex>) {
        kept.clear();
        for (place, (&tail, &excess)) in zip(corners, excesses).enumerate() {
            let next = if place + 1 < corners.len() {
                place + 1
            } else {
                0
            };
            match (excess <= 0.0, excesses[next] <= 0.0) {
                (true, true) => kept.push(tail),
                (true, false) => kept.extend([tail, self.crossing(tail, corners[next])]),
                (false, true) => kept.push(self.crossing(corners[next], tail)),
                (false, false) => {}
            }
        }
    }
}

/// A polygon that holds every point which is within another and keeps all the curves.
/// A curve that isn't finite counts for nothing.
pub fn cut(Polygon(mut corners): Polygon, curves: &[Curve]) -> Polygon {
    let (mut excesses, mut kept) = (Vec::new(), Vec::new());
    let least = ROUNDING * corners.iter().map(|it| it.l1_norm()).fold(0.0, f64::max);
    // Each cut lets its curved neighbours cut a little deeper.
    let again = curves.iter().filter(|curve| curve.curvature > 0.0);
    for curve in curves
        .iter()
        .chain(again)
        .filter(|curve| curve.bound.is_finite())
    {
        excesses.clear();
        excesses.extend(corners.iter().map(|&corner| curve.excess(corner)));
        if excesses
            .iter()
            .fold(false, |is_cut, &excess| is_cut | (excess > least))
        {
            curve.cut(&corners, &excesses, &mut kept);
            // With no feasible exchange at all, any polygon will do.
            if !kept.is_empty() {
                std::mem::swap(&mut corners, &mut kept);
            }
        }
    }
    Polygon(corners)
}

/// A few sides, anticlockwise, that hold such a hull.
pub fn sides(loose: &[Side], corners: &[Complex]) -> Vec<Side> {
    if corners.is_empty() {
        return loose.to_vec();
    }
    let size = loose.iter().map(|side| side.1.abs()).fold(1.0, f64::max);
    let reach = |normal: Complex| {
        corners
            .iter()
            .map(|&corner| dot(normal, corner))
            .fold(f64::MIN, f64::max)
    };
    let chords = corners
        .iter()
        .zip(corners.iter().cycle().skip(1))
        .map(|(tail, head)| head - tail);
    let normals = chords
        .map(|chord| -Complex::I * chord / abs(chord))
        .filter(|normal| normal.is_finite());
    let on_grid = |part: f64| (part / NORMAL_STEP).round_ties_even() * NORMAL_STEP + 0.0;
    let mut sides: Vec<Side> = (normals.chain(loose.iter().map(|side| side.0)))
        .map(|normal| Complex::new(on_grid(normal.re), on_grid(normal.im)))
        .map(|normal| (normal, reach(normal) + ROUNDING * size))
        .collect();
    sides.sort_by(|one, other| turn(one.0).total_cmp(&turn(other.0)));

    let width = reach(Complex::ONE) + reach(-Complex::ONE) + reach(Complex::I) + reach(-Complex::I);
    thin(&mut sides, 0.5 * NEGLIGIBLE * width);
    sides
}

/// Drops the side that holds least, for as long as that is negligible.
fn thin(sides: &mut Vec<Side>, negligible: f64) {
    let cost = |index| cost_of_dropping(sides, index);
    let mut costs: Vec<f64> = (0..sides.len()).map(cost).collect();
    while let Some(index) = (0..costs.len()).min_by(|&a, &b| costs[a].total_cmp(&costs[b]))
        && costs[index] <= negligible
    {
        sides.remove(index);
        costs.remove(index);
        for neighbour in [index + sides.len() - 1, index].map(|place| place % sides.len()) {
            costs[neighbour] = cost_of_dropping(sides, neighbour);
        }
    }
}

/// The sides as rows `[a, b, c]` in MVA, each moved out to the grid.
pub fn facets(sides: &[Side], base_mva: f64) -> Vec<[f64; 3]> {
    let corners = Polygon::within(sides.iter().copied()).0;
    let spans = corners.iter().map(|corner| abs(corner - corners[0]));
    let width = spans.fold(ROUNDING, f64::max);
    // Clearing the fraction leaves a power of two.
    let step = f64::from_bits((BOUND_STEP * width * base_mva).to_bits() >> 52 << 52);
    let facet = |&(normal, reach): &Side| {
        let bound = ((reach * base_mva).next_up() / step).ceil() * step;
        [normal.re, normal.im, bound]
    };
    sides.iter().map(facet).collect()
}

/// Rises with the angle from 0 to 4. It needs no trigonometry, so every system gets the same order.
fn turn(normal: Complex) -> f64 {
    let leftwards = 1.0 - normal.re / normal.l1_norm();
    if normal.im >= 0.0 {
        leftwards
    } else {
        4.0 - leftwards
    }
}

/// How far beyond a side its two neighbours meet.
fn cost_of_dropping(sides: &[Side], index: usize) -> f64 {
    let count = sides.len();
    let [before, own, after] = [count - 1, 0, 1].map(|step| sides[(index + step) % count]);
    let sine = |from: Side, to: Side| cross(from.0, to.0);
    if sine(before, after) > 1e-6 && dot(before.0, after.0) > -0.7 {
        (before.1 * sine(own, after) + after.1 * sine(before, own)) / sine(before, after) - own.1
    } else if dot(before.0, after.0) > 0.0 {
        0.0
    } else {
        f64::INFINITY
    }
}
