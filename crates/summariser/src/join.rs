//! Joins rings of witnesses into anticlockwise triangles.

use certificate::polygon::cross;
use grid::Complex;

/// Each corner's exchange and slot, anticlockwise.
type Ring = [(Complex, u8)];

pub fn fan(centre: u8, ring: &Ring) -> Vec<[u8; 3]> {
    let sides = ring.iter().zip(ring.iter().cycle().skip(1));
    sides.map(|(tail, head)| [centre, tail.1, head.1]).collect()
}

/// The triangles between two rings that blend in as little of the outer one as short edges allow.
/// It gives up `length_price` of area to shorten an edge, for each unit of its squared length.
///
/// Each triangle takes one step along one ring, so a band is a path through the grid of pairs of
/// corners. It starts and ends at a tip of the inner ring, which is the only place
/// where a thin ring's two sides can't be mistaken for each other.
pub fn band(inner: &Ring, outer: &Ring, length_price: f64) -> Vec<[u8; 3]> {
    let middle = inner.iter().map(|corner| corner.0).sum::<Complex>() / inner.len() as f64;
    let from_best = |ring: &Ring, merit: &dyn Fn(Complex) -> f64| {
        let first = (0..ring.len())
            .max_by(|&a, &b| merit(ring[a].0).total_cmp(&merit(ring[b].0)))
            .unwrap_or(0);
        [&ring[first..], &ring[..=first]].concat()
    };
    let inner = from_best(inner, &|corner| (corner - middle).norm_sqr());
    let outer = from_best(outer, &|corner| -(corner - inner[0].0).norm_sqr());
    let (last_inner, last_outer) = (inner.len() - 1, outer.len() - 1);
    let area = |a: Complex, b: Complex, c: Complex| cross(b - a, c - a) / 2.0;
    // For each pair, the least cost of reaching it, and whether its last step was on the inner ring.
    let mut best: Vec<(f64, bool)> = Vec::with_capacity(inner.len() * outer.len());
    for (i, &(here, _)) in inner.iter().enumerate() {
        for (o, &(there, _)) in outer.iter().enumerate() {
            let cost = |back: usize| best[best.len() - back].0;
            let by_inner = match i {
                0 => f64::INFINITY,
                _ => cost(outer.len()) + area(inner[i - 1].0, there, here) / 3.0,
            };
            let by_outer = match (i, o) {
                (0, 0) => 0.0,
                (_, 0) => f64::INFINITY,
                _ => cost(1) + area(here, outer[o - 1].0, there) * 2.0 / 3.0,
            };
            let length = length_price * (there - here).norm_sqr();
            best.push((by_inner.min(by_outer) + length, by_inner < by_outer));
        }
    }
    let (mut i, mut o, mut triangles) = (
        last_inner,
        last_outer,
        Vec::with_capacity(last_inner + last_outer),
    );
    while i + o > 0 {
        if best[i * outer.len() + o].1 {
            triangles.push([inner[i - 1].1, outer[o].1, inner[i].1]);
            i -= 1;
        } else {
            triangles.push([inner[i].1, outer[o - 1].1, outer[o].1]);
            o -= 1;
        }
    }
    triangles
}
