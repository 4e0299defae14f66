//! The lower convex hull of points over the (P, Q) plane.
//!
//! Coordinates are rounded to integers, so every sign is exact and the result is always a disc.

use grid::Complex;

/// Stands for a point infinitely far above all others. Its faces are the hull's vertical sides.
const SKY: usize = usize::MAX;
const PLANE_STEPS: f64 = (1 << 24) as f64;
const HEIGHT_STEPS: f64 = (1_u64 << 56) as f64;

/// Triangles run anticlockwise, and so does the rim.
#[derive(Debug)]
pub struct Hull {
    pub triangles: Vec<[usize; 3]>,
    pub rim: Vec<[usize; 2]>,
}

/// Three corners, and the plane through them.
struct Face {
    corners: [usize; 3],
    outward: [i128; 3],
    level: i128,
}

impl Face {
    fn new(corners: [usize; 3], outward: [i128; 3], through: [i64; 3]) -> Self {
        Self {
            corners,
            outward,
            level: along(outward, through),
        }
    }

    fn is_seen(&self, from: [i64; 3]) -> bool {
        along(self.outward, from) > self.level
    }
}

fn along(direction: [i128; 3], point: [i64; 3]) -> i128 {
    (0..3)
        .map(|axis| direction[axis] * i128::from(point[axis]))
        .sum()
}

/// `None` if the points lie on one line. Level parts get the Delaunay triangulation.
pub fn lower_hull(points: &[(Complex, f64)]) -> Option<Hull> {
    let points = to_integers(points);
    let turn = |a: usize, b: usize, c: usize| {
        let (u, v) = (minus(points[b], points[a]), minus(points[c], points[a]));
        u[0] * v[1] - u[1] * v[0]
    };
    let face = |corners: [usize; 3]| match corners {
        [SKY, tail, head] | [head, SKY, tail] | [tail, head, SKY] => {
            let side = minus(points[head], points[tail]);
            Face::new(corners, [-side[1], side[0], 0], points[tail])
        }
        [a, b, c] => {
            let [u, v] = [b, c].map(|corner| minus(points[corner], points[a]));
            let across = |i: usize, j: usize| u[j] * v[i] - u[i] * v[j];
            Face::new(
                corners,
                [across(1, 2), across(2, 0), across(0, 1)],
                points[a],
            )
        }
    };
    let second = (0..points.len()).find(|&point| points[point][..2] != points[0][..2])?;
    let third = (0..points.len()).find(|&point| turn(0, second, point) != 0)?;
    let [a, b, c] = if turn(0, second, third) > 0 {
        [0, second, third]
    } else {
        [0, third, second]
    };
    let mut faces = Vec::from([[a, b, c], [b, a, SKY], [c, b, SKY], [a, c, SKY]].map(face));
    let mut horizon: Vec<[usize; 2]> = Vec::new();
    for (index, &point) in points.iter().enumerate() {
        let mut place = 0;
        while let Some(seen) = faces[place..].iter().position(|face| face.is_seen(point)) {
            place += seen;
            let [a, b, c] = faces.swap_remove(place).corners;
            for [tail, head] in [[a, b], [b, c], [c, a]] {
                match horizon.iter().position(|edge| *edge == [head, tail]) {
                    Some(opposite) => drop(horizon.swap_remove(opposite)),
                    None => horizon.push([tail, head]),
                }
            }
        }
        faces.extend(
            horizon
                .drain(..)
                .map(|[tail, head]| face([tail, head, index])),
        );
    }
    let mut hull = Hull {
        triangles: Vec::new(),
        rim: Vec::new(),
    };
    for Face { corners, .. } in faces {
        match corners {
            [SKY, head, tail] | [tail, SKY, head] | [head, tail, SKY] => {
                hull.rim.push([tail, head])
            }
            _ => hull.triangles.push(corners),
        }
    }
    Some(hull)
}

fn minus(a: [i64; 3], b: [i64; 3]) -> [i128; 3] {
    [0, 1, 2].map(|axis| i128::from(a[axis] - b[axis]))
}

fn to_integers(points: &[(Complex, f64)]) -> Vec<[i64; 3]> {
    let origin = points.first().map_or(Complex::ZERO, |point| point.0);
    let (mut reach, mut top) = (f64::MIN_POSITIVE, f64::MIN_POSITIVE);
    for (point, height) in points {
        reach = reach.max((point - origin).l1_norm());
        top = top.max(*height);
    }
    let round = |(point, height): &(Complex, f64)| {
        let point = (point - origin) / reach * PLANE_STEPS;
        let (p, q) = (point.re as i64, point.im as i64);
        // A very shallow bowl breaks the ties among level points.
        [
            p,
            q,
            (height / top * HEIGHT_STEPS) as i64 + ((p * p + q * q) >> 22),
        ]
    };
    points.iter().map(round).collect()
}

#[cfg(test)]
mod tests {
    use certificate::polygon::cross;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Points on a small lattice are full of ties: repeated, in line, and level.
        #[test]
        fn the_triangles_tile_the_rim_and_lie_below_every_point(
            lattice in prop::collection::vec((0..6, 0..6, 0..3), 3..40),
        ) {
            let point = |&(p, q, z): &(i32, i32, i32)| (Complex::new(p.into(), q.into()), f64::from(z));
            let points: Vec<_> = lattice.iter().map(point).collect();
            let Some(hull) = lower_hull(&points) else { return Ok(()) };
            let within_rim: f64 = hull.rim.iter().map(|&[a, b]| cross(points[a].0, points[b].0)).sum();
            let mut tiled = 0.0;
            for triangle in &hull.triangles {
                let [a, b, c] = triangle.map(|corner| points[corner]);
                let area = cross(b.0 - a.0, c.0 - a.0);
                prop_assert!(area >= 0.0);
                tiled += area;
                for &(at, height) in &points {
                    let part = |top: (Complex, f64), u: Complex, v: Complex| top.1 * cross(u - at, v - at);
                    let plane = part(a, b.0, c.0) + part(b, c.0, a.0) + part(c, a.0, b.0);
                    prop_assert!(area == 0.0 || plane <= height * area);
                }
            }
            prop_assert_eq!(tiled, within_rim);
        }
    }
}
