//! Convex polygons in the (P, Q) plane.

use grid::Complex;

use crate::Facets;

/// Half the side of the square from which polygons are cut, in MVA: beyond any area's exchange.
const FAR: f64 = 1e6;

#[inline]
pub fn dot(a: Complex, b: Complex) -> f64 {
    a.re * b.re + a.im * b.im
}

/// Quicker than `norm`, which guards against an overflow that no exchange comes near.
#[inline]
pub fn length(vector: Complex) -> f64 {
    vector.norm_sqr().sqrt()
}

/// Positive when `b` lies anticlockwise of `a`.
#[inline]
pub fn cross(a: Complex, b: Complex) -> f64 {
    a.re * b.im - a.im * b.re
}

/// How far along the segment from `tail` to `head` the point nearest to `point` lies, from 0 to 1.
#[inline]
pub fn nearest_along(tail: Complex, head: Complex, point: Complex) -> f64 {
    let along = head - tail;
    (dot(point - tail, along) / along.norm_sqr().max(f64::MIN_POSITIVE)).clamp(0.0, 1.0)
}

/// Its corners run anticlockwise. It may have none.
#[derive(Clone, Debug)]
pub struct Polygon(pub Vec<Complex>);

impl Polygon {
    /// The points with `normal · point <= bound` for every side.
    pub fn within(sides: impl IntoIterator<Item = (Complex, f64)>) -> Self {
        let square = [(-FAR, -FAR), (FAR, -FAR), (FAR, FAR), (-FAR, FAR)];
        Self(square.map(|(p, q)| Complex::new(p, q)).to_vec()).cut(sides)
    }

    /// The convex hull of some points.
    pub fn hull(mut points: Vec<Complex>) -> Self {
        points.sort_by(|a, b| a.re.total_cmp(&b.re).then(a.im.total_cmp(&b.im)));
        let mut corners = Vec::new();
        for _ in 0..2 {
            let first = corners.len();
            for &point in &points {
                while let [.., before, last] = corners[first..]
                    && cross(last - before, point - last) <= 0.0
                {
                    corners.pop();
                }
                corners.push(point);
            }
            points.reverse();
        }
        Self(corners)
    }

    /// Its points with `normal · point <= bound` for every side.
    #[must_use]
    pub fn cut(mut self, sides: impl IntoIterator<Item = (Complex, f64)>) -> Self {
        let mut kept = Vec::new();
        for (normal, bound) in sides {
            if !self.0.iter().any(|&corner| dot(normal, corner) > bound) {
                continue;
            }
            kept.clear();
            for (tail, head) in self.sides() {
                let [before, after] = [tail, head].map(|corner| dot(normal, corner) - bound);
                if before <= 0.0 {
                    kept.push(tail);
                }
                if (before <= 0.0) != (after <= 0.0) {
                    kept.push(tail + (head - tail) * (before / (before - after)));
                }
            }
            std::mem::swap(&mut self.0, &mut kept);
        }
        self
    }

    #[inline]
    fn sides(&self) -> impl Iterator<Item = (Complex, Complex)> {
        let heads = self.0.iter().skip(1).chain(self.0.first());
        self.0.iter().copied().zip(heads.copied())
    }

    pub fn area(&self) -> f64 {
        self.sides()
            .map(|(tail, head)| cross(tail, head))
            .sum::<f64>()
            / 2.0
    }

    /// The greatest distance between two corners.
    pub fn diameter(&self) -> f64 {
        let spans = self
            .0
            .iter()
            .flat_map(|one| self.0.iter().map(move |other| one - other));
        spans.map(|span| span.norm_sqr()).fold(0.0, f64::max).sqrt()
    }

    /// The distance from a point to the polygon's boundary.
    pub fn distance(&self, point: Complex) -> f64 {
        let gap = |(tail, head): (Complex, Complex)| {
            (tail + (head - tail) * nearest_along(tail, head, point) - point).norm_sqr()
        };
        self.sides().map(gap).fold(f64::INFINITY, f64::min).sqrt()
    }
}

impl Facets {
    /// A polygon round [`Self::slice`] with no further columns. It is the slice itself unless that
    /// has hundreds of corners, so its cost is linear however many facets there are.
    pub fn enclosure(&self, slack: f64) -> Polygon {
        const ENOUGH: usize = 512;
        let sides = Vec::from_iter(self.sides(&[], slack));
        let (mut polygon, rounds) = (Polygon::within([]), sides.len().div_ceil(ENOUGH));
        // Each round takes sides from all through the list, which mostly runs round the polygon.
        for round in 0..rounds {
            polygon = polygon.cut(sides[round..].iter().step_by(rounds).copied());
            if polygon.0.len() > ENOUGH {
                break;
            }
        }
        polygon
    }

    /// The exchanges that pass no facet by more than `slack`, when the columns after P and Q have
    /// the values `further`. Any that it leaves out count as zero.
    pub fn slice(&self, further: &[f64], slack: f64) -> Polygon {
        Polygon::within(self.sides(further, slack))
    }

    fn sides(&self, further: &[f64], slack: f64) -> impl Iterator<Item = (Complex, f64)> {
        self.iter().map(move |(normal, bound)| {
            let used: f64 = normal[2..].iter().zip(further).map(|(a, x)| a * x).sum();
            (Complex::new(normal[0], normal[1]), bound - used + slack)
        })
    }
}
