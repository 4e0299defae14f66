//! Chooses the careful pass's directions. Safety doesn't depend on anything here.

use certificate::physics::disc::abs;
use grid::{Complex, narrow};
use num_complex::Complex32;
use summary::polygon::{Polygon, cross, dot, nearest_along};

use crate::{Hint, Hinted, LANES};

/// Two directions with a greater cosine than this would prove much the same, at one end of the band.
const ALIKE: f64 = 0.9999;

/// An aim starts far off if its cosine with every hint is below this. Its prices take several stages to gain anything.
const NEAR: f64 = 0.7;

/// The directions in which the hull reaches furthest beyond an outline of `exchanges`, each with the hint
/// to start from. They are the hints' own, and those from that outline to the hull's corners.
pub fn widest<'a>(
    hints: &[Hinted<'a>],
    exchanges: &[Complex],
    hull: &Polygon,
) -> Vec<(Hint, &'a [Complex32])> {
    let outwards = |&corner: &Complex| outwards(exchanges, corner).map(|way| way / abs(way));
    let reach = |points: &[Complex], direction| {
        let reaches = points.iter().map(|&point| dot(direction, point));
        reaches.fold(f64::MIN, f64::max)
    };
    let own = hints.iter().map(|(hint, _)| hint.unit());
    let directions = own.chain(hull.0.iter().filter_map(outwards));
    let mut gaps: Vec<(f64, Complex)> = directions
        .filter(|direction| direction.is_finite())
        .map(|it| (reach(&hull.0, it) - reach(exchanges, it), it))
        .collect();
    gaps.sort_by(|one, other| other.0.total_cmp(&one.0));
    towards(hints, gaps.into_iter().map(|(_, direction)| direction))
}

/// As many of these unit `directions` as fit the lanes, each with the hint to start from.
pub fn towards<'a>(
    hints: &[Hinted<'a>],
    directions: impl Iterator<Item = Complex>,
) -> Vec<(Hint, &'a [Complex32])> {
    let own = Vec::from_iter(hints.iter().map(|(hint, _)| hint.unit()));
    let mut aims: Vec<(Hint, _)> = Vec::new();
    for direction in directions {
        // Either end of the band may be the one that binds, so start from the nearest hint on each side.
        let nearest = |side: f64| {
            let beside = own
                .iter()
                .zip(hints)
                .filter(|(it, _)| side * cross(**it, direction) >= 0.0);
            let cosines = beside.map(|(&it, hint)| (dot(it, direction), hint));
            cosines.max_by(|one, other| one.0.total_cmp(&other.0))
        };
        let mut starts = Vec::from_iter([1.0, -1.0].into_iter().filter_map(nearest));
        starts.sort_by(|one, other| other.0.total_cmp(&one.0));
        for (_, &(start, outputs)) in starts {
            let is_alike =
                |(aim, _): &(Hint, _)| aim.end == start.end && dot(aim.unit(), direction) > ALIKE;
            if aims.len() < LANES && !aims.iter().any(is_alike) {
                let Complex32 { re, im } = narrow(direction);
                let hint = Hint {
                    direction: [re, im],
                    ..start.clone()
                };
                aims.push((hint, outputs));
            }
        }
    }
    aims
}

/// How far a hull reaches beyond an `outline`, and the corner that does.
pub fn gap(Polygon(corners): &Polygon, outline: &Polygon) -> (f64, Complex) {
    let beyond = |&corner: &Complex| Some((abs(outwards(&outline.0, corner)?), corner));
    let widest = (corners.iter().filter_map(beyond)).max_by(|one, other| one.0.total_cmp(&other.0));
    widest.unwrap_or_default()
}

/// Whether some aim has no hint that faces about its way.
pub fn any_is_far(aims: &[(Hint, &[Complex32])], hints: &[Hinted]) -> bool {
    let is_far = |aim: Complex| hints.iter().all(|it| dot(it.0.unit(), aim) < NEAR);
    aims.iter().any(|it| is_far(it.0.unit()))
}

/// The shortest way from a closed path to a point.
fn outwards(path: &[Complex], point: Complex) -> Option<Complex> {
    let chords = path.iter().zip(path.iter().cycle().skip(1));
    let from_chord = |(&tail, &head): (&Complex, &Complex)| {
        point - tail - (head - tail) * nearest_along(tail, head, point)
    };
    let ways = chords.map(from_chord).filter(|way| way.is_finite());
    ways.min_by(|one, other| one.norm_sqr().total_cmp(&other.norm_sqr()))
}
