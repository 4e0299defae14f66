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
    let mut best = vec![vec![(f64::INFINITY, false); outer.len()]; inner.len()];
    best[0][0].0 = 0.0;
    for (i, o) in (0..inner.len())
        .flat_map(|i| (0..outer.len()).map(move |o| (i, o)))
        .skip(1)
    {
        let (here, there) = (inner[i].0, outer[o].0);
        let by_inner = i
            .checked_sub(1)
            .map(|before| best[before][o].0 + area(inner[before].0, there, here) / 3.0);
        let by_outer = o
            .checked_sub(1)
            .map(|before| best[i][before].0 + area(here, outer[before].0, there) * 2.0 / 3.0);
        let [by_inner, by_outer] = [by_inner, by_outer].map(|cost| cost.unwrap_or(f64::INFINITY));
        let length = length_price * (there - here).norm_sqr();
        best[i][o] = (by_inner.min(by_outer) + length, by_inner < by_outer);
    }
    let (mut i, mut o, mut triangles) = (last_inner, last_outer, Vec::new());
    while i + o > 0 {
        if best[i][o].1 {
            triangles.push([inner[i - 1].1, outer[o].1, inner[i].1]);
            i -= 1;
        } else {
            triangles.push([inner[i].1, outer[o - 1].1, outer[o].1]);
            o -= 1;
        }
    }
    triangles
}
