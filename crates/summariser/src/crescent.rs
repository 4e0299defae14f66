//! Mends a slender sketch, which losses bend into a crescent.
//!
//! A convex set has one straight wall on the hollow side, and that must clear every edge there. So a single probe that
//! strays to the far side leaves nothing, and so does a long edge to a tip, whose blends sag as far.

use certificate::polygon::Polygon;
use grid::Complex;

use crate::attempt::{Attempt, Drafts, Setback};
use crate::point::Scribe;
use crate::retreat::span;
use crate::sketch::Sketch;

/// A sketch is slender if its area is less than this share of its squared length.
const SLENDER: f64 = 0.01;
/// The shares of its length that it keeps round the plan, in turn.
const LENGTHS: [f64; 3] = [1.0, 0.6, 0.35];
/// A shorter one is tried only while the set leaves out the plan, or has less than this share of that one's length.
const STUMP: f64 = 0.7;
/// A set holds the plan if it comes within this share of the sketch's length.
const NEAR: f64 = 0.002;

/// The best of a sketch's own `outcome` and those of its mended copies.
pub fn mend(
    drafts: &mut Drafts,
    scribe: &mut Scribe,
    sketch: &Sketch,
    mut outcome: Result<Attempt, Setback>,
) -> Result<Attempt, Setback> {
    // Stores give a set both further rings and a width of its own.
    if sketch.rings.len() > 1 || matches!(outcome, Err(Setback::Rejected(_))) {
        return outcome;
    }
    let span = span(sketch);
    if sketch.area() >= SLENDER * span.norm_sqr() {
        return outcome;
    }
    let holds_plan = |it: &Attempt| it.off_plan < NEAR * span.norm();
    let merit = |it: &Attempt| (holds_plan(it), it.merit() * it.length);
    let plan = drafts.run.checker.planned(scribe.stage.period()).exchange;
    for share in LENGTHS {
        let is_long =
            |it: &Attempt| share < 1.0 && holds_plan(it) && it.length > STUMP * share * span.norm();
        if outcome.as_ref().is_ok_and(is_long) {
            break;
        }
        if let Some(copy) = without_dents(sketch, span, (plan, share))
            && let Ok(other) = drafts.attempt(scribe, &copy, &mut |_, _| ())
            && !outcome.as_ref().is_ok_and(|it| merit(it) >= merit(&other))
        {
            outcome = Ok(other);
        }
    }
    outcome
}

/// A `share` of a sketch round the `plan`, without the points that dent its ring. `None` if that is all of it, or too little.
///
/// The crescent's own hollow is no dent, so the ring is first straightened by the parabola that fits its outer side.
fn without_dents(sketch: &Sketch, span: Complex, (plan, share): (Complex, f64)) -> Option<Sketch> {
    let ring = &sketch.rings[0];
    let turned = |point: usize| sketch.points[point].exchange / span;
    let hull = |ring: &[usize], place: &dyn Fn(usize) -> Complex| {
        Polygon::hull(ring.iter().map(|&it| place(it)).collect()).0
    };
    let tip = ring
        .iter()
        .map(|&it| turned(it).re)
        .fold(f64::MAX, f64::min);
    let middle = tip + ((plan / span).re - tip).clamp(0.5 * share, 1.0 - 0.5 * share);
    let bend = bend(&hull(ring, &turned));
    let straight = |point: usize| turned(point) - Complex::I * bend * turned(point).re.powi(2);
    let mut kept = ring.clone();
    kept.retain(|&it| share == 1.0 || (turned(it).re - middle).abs() < 0.5 * share);
    let (outer, straightened) = (hull(&kept, &turned), hull(&kept, &straight));
    kept.retain(|&it| outer.contains(&turned(it)) || straightened.contains(&straight(it)));
    (3..ring.len()).contains(&kept.len()).then(|| Sketch {
        rings: vec![kept],
        ..sketch.clone()
    })
}

/// The factor of x² in the parabola that fits some points best.
fn bend(points: &[Complex]) -> f64 {
    let mean = |of: &dyn Fn(Complex) -> f64| {
        points.iter().map(|&it| of(it)).sum::<f64>() / points.len() as f64
    };
    let middle = mean(&|it| it.re);
    let [spread, skew] = [2, 3].map(|power| mean(&|it| (it.re - middle).powi(power)));
    // The part of x² that no line explains.
    let curved = |it: Complex| (it.re - middle) * (it.re - middle - skew / spread) - spread;
    mean(&|it| curved(it) * it.im) / mean(&|it| curved(it).powi(2)).max(f64::MIN_POSITIVE)
}
