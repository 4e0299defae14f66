//! What generators offer: ranges of P and of Q, each with one convex quadratic cost.

use grid::Complex;
use grid::matpower::{Cost, Generator};

/// Stands in for a generator limit that is infinite.
const MOST_OUTPUT: f64 = 1e6;
/// A piecewise cost's slope may fall by this share, as rounded points on one line make it do.
const SLOPE_ROUNDING: f64 = 1e-4;

pub struct Supply {
    /// Its generator's row, from 0.
    pub row: Option<usize>,
    pub bus: usize,
    /// 0 for P and 1 for Q.
    pub axis: usize,
    /// The least and the most.
    pub limits: [f64; 2],
    /// The cost of an hour, from the constant upwards.
    pub cost: [f64; 3],
}

/// A range of P, and its cost.
type Piece = ([f64; 2], [f64; 3]);

impl Supply {
    /// The generator's output is their sum.
    pub fn of_generator(
        row: usize,
        bus: usize,
        unit: &Generator,
    ) -> Result<Vec<Self>, &'static str> {
        if !(unit.p_min <= unit.p_max && unit.q_min <= unit.q_max) {
            return Err("Pmin must not pass Pmax, nor Qmin Qmax");
        }
        let [active, reactive] = [[unit.p_min, unit.p_max], [unit.q_min, unit.q_max]]
            .map(|range| range.map(|limit| limit.clamp(-MOST_OUTPUT, MOST_OUTPUT)));
        let pieces = match &unit.cost {
            None => return Err("it needs a cost in gencost"),
            Some(Cost::Polynomial(terms)) => vec![(active, quadratic(terms)?)],
            Some(Cost::Piecewise(points)) => pieces(points, active)?,
        };
        let supply = |axis, (limits, cost)| Self {
            row: Some(row),
            bus,
            axis,
            limits,
            cost,
        };
        let active = pieces.into_iter().map(|piece| supply(0, piece));
        Ok(active.chain([supply(1, (reactive, [0.0; 3]))]).collect())
    }

    /// Fills a spare lane.
    pub fn idle(spare_bus: usize) -> Self {
        Self {
            row: None,
            bus: spare_bus,
            axis: 1,
            limits: [-1.0, 1.0],
            cost: [0.0; 3],
        }
    }

    pub fn power(&self, output: f64) -> Complex {
        [Complex::ONE, Complex::I][self.axis] * output
    }
}

fn quadratic(terms: &[f64]) -> Result<[f64; 3], &'static str> {
    let cost: [f64; 3] = std::array::from_fn(|power| terms.get(power).copied().unwrap_or(0.0));
    let is_quadratic = terms.iter().skip(3).all(|&term| term == 0.0);
    (is_quadratic && cost[2] >= 0.0 && cost.iter().all(|c| c.is_finite()))
        .then_some(cost)
        .ok_or("its cost must be linear, or quadratic and convex")
}

/// One piece for each segment within the limits, with the outer segments extended to reach them.
/// Each but the first counts from its own start. Rising slopes make them fill in order.
fn pieces(points: &[(f64, f64)], [least, most]: [f64; 2]) -> Result<Vec<Piece>, &'static str> {
    let slopes: Vec<f64> = (points.array_windows())
        .map(|[from, to]| (to.1 - from.1) / (to.0 - from.0))
        .collect();
    let is_convex = !slopes.is_empty()
        && points.is_sorted_by(|a, b| a.0 < b.0)
        && slopes.iter().all(|slope| slope.is_finite())
        && slopes.is_sorted_by(|a, b| a - b <= SLOPE_ROUNDING * a.abs());
    if !is_convex {
        return Err("its piecewise cost needs two points or more, with rising outputs and slopes");
    }
    let corners = &points[1..slopes.len()];
    let first = corners.partition_point(|corner| corner.0 <= least);
    let ends = corners[first..].iter().map(|corner| corner.0);
    let ends = ends.take_while(|&end| end < most).chain([most]);
    let (mut pieces, mut start) = (Vec::new(), least);
    for (end, &slope) in ends.zip(&slopes[first..]) {
        pieces.push(if pieces.is_empty() {
            (
                [start, end],
                [points[first].1 - slope * points[first].0, slope, 0.0],
            )
        } else {
            ([0.0, end - start], [0.0, slope, 0.0])
        });
        start = end;
    }
    Ok(pieces)
}
