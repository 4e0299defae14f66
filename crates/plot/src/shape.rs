//! From facets to polygons in (P, Q). These are for looking at: nothing is certified by them.

use grid::Complex;
use summary::polygon::Polygon;
use summary::{Facets, Period};

pub type Point = [f64; 2];

/// Ends the search for corners on a set that is nearly round.
const MOST_CORNERS: usize = 200;

/// The corners of the (P, Q) that count as inside when the further columns have these values.
pub fn slice(facets: &Facets, further: &[f64]) -> Vec<Point> {
    corners(&facets.slice(further, summary::CONTAINMENT_TOLERANCE))
}

/// The corners of a period's outer bound, which may have any number of facets.
pub fn outer(period: &Period) -> Vec<Point> {
    corners(&period.outer.enclosure(summary::CONTAINMENT_TOLERANCE))
}

fn corners(polygon: &Polygon) -> Vec<Point> {
    polygon.0.iter().map(|it| [it.re, it.im]).collect()
}

/// The point that goes furthest in a direction, with the further columns free and links left aside.
pub fn furthest(period: &Period, direction: Point) -> Option<Point> {
    linear::furthest(std::slice::from_ref(period), &[], 0, direction)
}

/// The polygon of every (P, Q) that meets the period's facets for some further columns.
pub fn reach(period: &Period) -> Vec<Point> {
    let compass = [[1.0, 0.0], [0.0, 1.0], [-1.0, 0.0], [0.0, -1.0]];
    let mut corners: Vec<_> = compass
        .iter()
        .filter_map(|&d| furthest(period, d))
        .collect();
    let least_gain = 1e-4 * diameter(&corners);
    let mut side = 0;
    while side < corners.len() && corners.len() < MOST_CORNERS {
        let (from, to) = (corners[side], corners[(side + 1) % corners.len()]);
        let length = distance(from, to);
        let outwards = [(to[1] - from[1]) / length, (from[0] - to[0]) / length];
        let gain = |[p, q]: Point| outwards[0] * (p - from[0]) + outwards[1] * (q - from[1]);
        match (length > least_gain).then(|| furthest(period, outwards)) {
            Some(Some(corner)) if gain(corner) > least_gain => corners.insert(side + 1, corner),
            _ => side += 1,
        }
    }
    corners
}

fn diameter(corners: &[Point]) -> f64 {
    Polygon(corners.iter().map(|&[p, q]| Complex::new(p, q)).collect()).diameter()
}

fn distance(a: Point, b: Point) -> f64 {
    (a[0] - b[0]).hypot(a[1] - b[1])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `|p| + |q| ≤ 1 + use`, with `use` from 0 to 2.
    fn diamond() -> Period {
        let mut facets = Facets::new(3);
        for (p, q) in [(1.0, 1.0), (1.0, -1.0), (-1.0, 1.0), (-1.0, -1.0)] {
            facets.push(&[p, q, -1.0], 1.0);
        }
        facets.push(&[0.0, 0.0, 1.0], 2.0);
        facets.push(&[0.0, 0.0, -1.0], 0.0);
        Period {
            start: jiff::Timestamp::UNIX_EPOCH,
            plan: [0.0; 2],
            columns: ["p_mw", "q_mvar", "use"].map(String::from).into(),
            facets,
            outer: Facets::new(2),
            error_mva: 0.0,
            tolerance_mva: None,
            miss: None,
        }
    }

    #[test]
    fn a_slice_grows_with_energy_up_to_the_reach() {
        let period = diamond();
        let across = |used| diameter(&slice(&period.facets, &[used]));
        assert!((across(0.0) - 2.0).abs() < 1e-4 && (across(1.0) - 4.0).abs() < 1e-4);
        assert!(slice(&period.facets, &[3.0]).is_empty());
        let reach = reach(&period);
        assert_eq!(reach.len(), 4);
        assert!((diameter(&reach) - 6.0).abs() < 1e-6);
    }
}
