//! A case's costs, as ranges of output that each have one convex quadratic cost.

use grid::matpower::Cost;

/// Rounding may lift a point of a piecewise cost above its convex hull by this share of the hull's
/// rise there, and by this much money.
const ROUNDING: [f64; 2] = [2e-3, 0.01];

/// A range of output, and the cost of an hour from the constant upwards.
pub type Piece = ([f64; 2], [f64; 3]);

/// The output is the sum of the pieces'. With no cost, it is free.
pub fn pieces(cost: Option<&Cost>, range: [f64; 2]) -> Result<Vec<Piece>, &'static str> {
    match cost {
        None => Ok(vec![(range, [0.0; 3])]),
        Some(Cost::Polynomial(terms)) => Ok(vec![(range, quadratic(terms)?)]),
        Some(Cost::Piecewise(points)) => hull(points)
            .map(|hull| segments(&hull, range))
            .ok_or("piecewise cost needs two points or more, with rising outputs and slopes"),
    }
}

fn quadratic(terms: &[f64]) -> Result<[f64; 3], &'static str> {
    let cost: [f64; 3] = std::array::from_fn(|power| terms.get(power).copied().unwrap_or(0.0));
    let is_quadratic = terms.iter().skip(3).all(|&term| term == 0.0);
    (is_quadratic && cost[2] >= 0.0 && cost.iter().all(|c| c.is_finite()))
        .then_some(cost)
        .ok_or("cost must be linear, or quadratic and convex")
}

fn slope([from, to]: &[(f64, f64); 2]) -> f64 {
    (to.1 - from.1) / (to.0 - from.0)
}

/// The corners of the points' lower hull, if only rounding keeps the others off it.
fn hull(points: &[(f64, f64)]) -> Option<Vec<(f64, f64)>> {
    let is_rising = |ends: &[(f64, f64); 2]| ends[0].0 < ends[1].0 && slope(ends).is_finite();
    if points.len() < 2 || !points.array_windows().all(is_rising) {
        return None;
    }
    let mut hull = Vec::new();
    for &point in points {
        while (hull.last_chunk()).is_some_and(|last| slope(last) >= slope(&[last[1], point])) {
            hull.pop();
        }
        hull.push(point);
    }
    let is_near = |&(output, cost): &(f64, f64)| {
        let end = hull.partition_point(|corner| corner.0 < output).max(1);
        let ends @ [from, to] = [hull[end - 1], hull[end]];
        let above = cost - from.1 - slope(&ends) * (output - from.0);
        above <= ROUNDING[0] * (to.1 - from.1).abs() + ROUNDING[1]
    };
    points.iter().all(is_near).then_some(hull)
}

/// One piece for each segment within the limits, with the outer segments extended to reach them.
/// Each but the first counts from its own start. Rising slopes make them fill in order.
fn segments(points: &[(f64, f64)], [least, most]: [f64; 2]) -> Vec<Piece> {
    let slopes: Vec<f64> = points.array_windows().map(slope).collect();
    let corners = &points[1..slopes.len()];
    let first = corners.partition_point(|corner| corner.0 <= least);
    let ends = corners[first..].iter().map(|corner| corner.0);
    let ends = ends.take_while(|&end| end < most).chain([most]);
    let (mut pieces, mut start) = (Vec::new(), least);
    for (end, &slope) in ends.zip(&slopes[first..]) {
        pieces.push(if pieces.is_empty() {
            let fixed = points[first].1 - slope * points[first].0;
            ([start, end], [fixed, slope, 0.0])
        } else {
            ([0.0, end - start], [0.0, slope, 0.0])
        });
        start = end;
    }
    pieces
}
