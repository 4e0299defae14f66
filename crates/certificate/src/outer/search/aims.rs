//! Chooses the careful pass's directions. Safety doesn't depend on anything here.

use grid::{Complex, narrow};
use num_complex::Complex32;

use crate::outer::{Hint, Hinted, LANES};
use crate::physics::disc::abs;
use crate::polygon::{Polygon, dot, nearest_along};

/// Two directions with a greater cosine than this would prove much the same, at one end of the band.
const ALIKE: f64 = 0.9999;

/// The directions in which the hull reaches furthest beyond the hints' exchanges, each with the hint
/// to start from. They are the hints' own, and those from the exchanges' outline to the hull's corners.
pub fn widest<'a>(
    hints: &[Hinted<'a>],
    exchanges: &[Complex],
    hull: &Polygon,
) -> Vec<(Hint, &'a [Complex32])> {
    let outwards = |&corner: &Complex| {
        let chords = exchanges.iter().zip(exchanges.iter().cycle().skip(1));
        let from_chord = |(&tail, &head): (&Complex, &Complex)| {
            corner - tail - (head - tail) * nearest_along(tail, head, corner)
        };
        let ways = chords.map(from_chord).filter(|way| way.is_finite());
        let way = ways.min_by(|one, other| one.norm_sqr().total_cmp(&other.norm_sqr()))?;
        Some(way / abs(way))
    };
    let reach = |points: &[Complex], direction| {
        let reaches = points.iter().map(|&point| dot(direction, point));
        reaches.fold(f64::MIN, f64::max)
    };
    let own = Vec::from_iter(hints.iter().map(|(hint, _)| hint.unit()));
    let directions = (own.iter().copied()).chain(hull.0.iter().filter_map(outwards));
    let mut gaps: Vec<(f64, Complex)> = directions
        .filter(|direction| direction.is_finite())
        .map(|it| (reach(&hull.0, it) - reach(exchanges, it), it))
        .collect();
    gaps.sort_by(|one, other| other.0.total_cmp(&one.0));

    let mut aims: Vec<(Hint, _)> = Vec::new();
    for (_, direction) in gaps {
        let cosines = own.iter().map(|&it| dot(it, direction)).zip(hints);
        let nearest = cosines.max_by(|one, other| one.0.total_cmp(&other.0));
        let (_, &(start, outputs)) = nearest.expect("a direction comes from a hint");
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
    aims
}
