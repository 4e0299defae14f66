//! One period's proven cells, and the facets that they support.
//!
//! The witnesses are the corners of a sheet of triangles. A dispatch blends one triangle's corners
//! with weight 1 - y - x, and the two poles with weights y and x. The physics has proved that every
//! such blend keeps the network's limits, and that with weights m its exchange is within
//! `sum m_k error_k + sum m_j m_k error_jk` of `sum m_k exchange_k + sum m_j m_k bend_jk`.
//!
//! A cell *clears* a facet if none of its blends lies strictly inside that facet. The facets are
//! safe if
//!
//! 1. every edge of the sheet's rim clears a *wall*, a facet that ignores `energy_use`;
//! 2. those walls' normals turn through a nonzero angle on the way round the rim; and
//! 3. every triangle clears a facet that more `energy_use` can only relax.
//!
//! Take a point inside all facets, and fix its y, x and interface voltage. By 1, the vector from
//! the point to the rim's exchange is always within a right angle of the local wall's normal, so by
//! 2 it winds round the point. The exchange is continuous on the sheet, so some blend makes exactly
//! that point. By 3, that blend uses no more energy than the point declares.

use std::collections::BTreeMap;

use grid::Complex;
use serde::{Deserialize, Serialize};

use crate::energy::{CHARGE, COLUMNS, RELEASE, USE};
use crate::polygon::{cross, dot};

/// Covers the rounding of this file's arithmetic, for each MVA of exchange.
const ROUNDING: f64 = 1e-10;

/// A witness after its pull towards the centre, in MVA.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Corner {
    /// At each end of the band, with the nudge.
    pub exchange: [Complex; 2],
    pub error: f64,
    /// The `energy_use` that it stands for.
    pub share: f64,
    /// The centre's weight in its dispatch.
    pub pull: f64,
}

/// How the exchange strays from the straight line between two corners, in MVA.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Edge {
    bend: [f32; 2],
    error: f32,
}

impl Edge {
    /// Rounds to single precision, and adds what that loses to the error.
    pub(crate) fn new(bend: Complex, error: f64) -> Self {
        let error = error + f64::from(f32::EPSILON) * bend.l1_norm();
        Self {
            bend: [bend.re as f32, bend.im as f32],
            error: (error as f32).next_up(),
        }
    }

    pub fn bend(self) -> Complex {
        Complex::new(self.bend[0].into(), self.bend[1].into())
    }

    /// How far it may stray against a normal of the given length. Never negative.
    pub fn sag(self, normal: Complex, length: f64) -> f64 {
        (length * f64::from(self.error) - dot(normal, self.bend())).max(0.0)
    }
}

/// `normal · (P, Q) - slope × energy_use + poles · (charge, release) <= bound`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Facet {
    pub normal: Complex,
    pub slope: f64,
    pub poles: [f64; 2],
    pub bound: f64,
}

impl Facet {
    /// No energy use is negative. Triangles that use none clear it.
    pub const GROUND: Self = Self {
        normal: Complex::ZERO,
        slope: 1.0,
        poles: [0.0; 2],
        bound: 0.0,
    };

    /// Its coefficients, in the order of a summary's columns.
    pub(crate) fn row(&self) -> [f64; COLUMNS.len()] {
        let Self {
            normal,
            slope,
            poles,
            ..
        } = *self;
        [
            normal.re,
            normal.im,
            0.0 - slope,
            poles[0],
            poles[1],
            0.0,
            0.0,
        ]
    }

    /// `None` for a row that only limits the further columns.
    pub(crate) fn from_row((row, bound): (&[f64], f64)) -> Option<Self> {
        let at = |column: usize| row.get(column).copied().unwrap_or(0.0);
        let normal = Complex::new(at(0), at(1));
        let poles = [at(CHARGE), at(RELEASE)];
        (normal != Complex::ZERO).then_some(Self {
            normal,
            slope: -at(USE),
            poles,
            bound,
        })
    }

    /// Its side of the polygon at one `energy_use`, with neither pole in play.
    pub fn side(&self, energy_use: f64) -> (Complex, f64) {
        (self.normal, self.bound + self.slope * energy_use)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sheet {
    /// One for each witness. The first is the centre.
    pub corners: Vec<Corner>,
    /// All turn the same way.
    pub triangles: Vec<[u8; 3]>,
    /// The charging and the releasing pole, or neither.
    pub poles: Vec<u8>,
    /// By their corners, the lower first, in order.
    pub(crate) edges: Vec<([u8; 2], Edge)>,
}

impl Sheet {
    /// The edge between two corners of one cell.
    pub fn edge(&self, j: u8, k: u8) -> Edge {
        let key = [j.min(k), j.max(k)];
        let found = self.edges.binary_search_by_key(&key, |(key, _)| *key);
        self.edges[found.expect("every edge of a cell was proved")].1
    }

    /// The directed edges that are left once opposite ones have cancelled.
    pub fn rim(&self) -> Vec<[u8; 2]> {
        let mut counts = BTreeMap::new();
        for &[a, b, c] in &self.triangles {
            for (tail, head) in [(a, b), (b, c), (c, a)] {
                *counts
                    .entry([tail.min(head), tail.max(head)])
                    .or_insert(0_isize) += if tail < head { 1 } else { -1 };
            }
        }
        let left = |([low, high], count): ([u8; 2], isize)| {
            std::iter::repeat_n(
                if count > 0 { [low, high] } else { [high, low] },
                count.unsigned_abs(),
            )
        };
        counts.into_iter().flat_map(left).collect()
    }

    /// The least that `normal · exchange - slope × energy_use` can be at one corner.
    pub fn height(&self, corner: u8, normal: Complex, slope: f64) -> f64 {
        let Corner {
            exchange: [low, high],
            error,
            share,
            ..
        } = self.corners[usize::from(corner)];
        let error = error + ROUNDING * (1.0 + low.l1_norm());
        dot(normal, low).min(dot(normal, high)) - normal.l1_norm() * error - slope * share
    }

    /// The least such height over a triangle or an edge, then each pole's. Over their blends, the
    /// height is at least the blend of these three.
    pub fn heights(&self, cell: &[u8], normal: Complex, slope: f64) -> [f64; 3] {
        let length = normal.l1_norm();
        let sag = |j, k| self.edge(j, k).sag(normal, length);
        let height = |corner| self.height(corner, normal, slope);
        let own = match *cell {
            [a, b] => least_on_edge(height(a), height(b), sag(a, b)),
            [a, b, c] => {
                least_on_triangle([a, b, c].map(height), [sag(b, c), sag(c, a), sag(a, b)])
            }
            _ => f64::NEG_INFINITY,
        };
        let [charge, release] = self.poles[..] else {
            return [own, f64::INFINITY, f64::INFINITY];
        };
        let between = sag(charge, release) / 2.0;
        let of_pole = |pole| {
            height(pole)
                - cell
                    .iter()
                    .map(|&corner| sag(corner, pole))
                    .fold(between, f64::max)
        };
        [own, of_pole(charge), of_pole(release)]
    }

    fn clears(&self, cell: &[u8], facet: &Facet) -> bool {
        let Facet {
            normal,
            slope,
            poles,
            bound,
        } = *facet;
        // Most facets fail at a corner, which is quick to see.
        cell.iter()
            .all(|&corner| self.height(corner, normal, slope) >= bound)
            && {
                let [own, charge, release] = self.heights(cell, normal, slope);
                own >= bound && charge + poles[0] >= bound && release + poles[1] >= bound
            }
    }

    /// Checks the three conditions.
    pub fn supports(&self, facets: &[Facet]) -> Result<(), &'static str> {
        let floors = || {
            [&Facet::GROUND]
                .into_iter()
                .chain(facets)
                .filter(|facet| facet.slope >= 0.0)
        };
        if !self
            .triangles
            .iter()
            .all(|cell| floors().any(|facet| self.clears(cell, facet)))
        {
            return Err("its facets allow less energy use than a witness needs");
        }
        let rim = self.rim();
        let mut leaving = vec![None; self.corners.len()];
        let mut normals = Vec::new();
        for edge in &rim {
            let mut walls = facets
                .iter()
                .filter(|facet| facet.slope == 0.0 && facet.normal != Complex::ZERO);
            let wall = walls.find(|wall| self.clears(edge, wall));
            let normal = wall.ok_or("its facets reach beyond the witnesses")?.normal;
            if leaving[usize::from(edge[0])].replace(normal).is_some() {
                return Err("the rim of its triangles crosses itself");
            }
            normals.push(normal);
        }
        let turn = |(edge, &before): (&[u8; 2], &Complex)| {
            let after = leaving[usize::from(edge[1])].expect("a rim is made of closed loops");
            cross(before, after).atan2(dot(before, after))
        };
        let angle: f64 = rim.iter().zip(&normals).map(turn).sum();
        if angle.abs() > std::f64::consts::PI {
            Ok(())
        } else {
            Err("its witnesses don't surround its set")
        }
    }
}

/// The least of `(1 - t) tail + t head - t (1 - t) sag` for t from 0 to 1.
fn least_on_edge(tail: f64, head: f64, sag: f64) -> f64 {
    let descent = tail - head + sag;
    if 0.0 < descent && descent < 2.0 * sag {
        tail - descent * descent / (4.0 * sag)
    } else {
        tail.min(head)
    }
}

/// The same over a triangle. Each sag belongs to the edge that faces that corner.
fn least_on_triangle([a, b, c]: [f64; 3], [bc, ca, ab]: [f64; 3]) -> f64 {
    let on_edges = least_on_edge(a, b, ab)
        .min(least_on_edge(b, c, bc))
        .min(least_on_edge(c, a, ca));
    // With weights s on b and t on c, it is a - down_b s - down_c t + ab s² + mixed s t + ca t².
    let (down_b, down_c, mixed) = (a - b + ab, a - c + ca, ab + ca - bc);
    let determinant = 4.0 * ab * ca - mixed * mixed;
    let s = (2.0 * ca * down_b - mixed * down_c) / determinant;
    let t = (2.0 * ab * down_c - mixed * down_b) / determinant;
    if determinant > 0.0 && s > 0.0 && t > 0.0 && s + t < 1.0 {
        on_edges.min(a - (down_b * s + down_c * t) / 2.0)
    } else {
        on_edges
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::least_on_triangle;

    proptest! {
        #[test]
        fn the_least_height_is_that_of_a_fine_grid(
            heights in prop::array::uniform3(-1.0..1.0),
            sags in prop::array::uniform3(0.0..4.0),
        ) {
            let mut sampled = f64::INFINITY;
            for (i, j) in (0..=100).flat_map(|i| (0..=100 - i).map(move |j| (i, j))) {
                let [a, b, c] = [i, j, 100 - i - j].map(|steps| f64::from(steps) / 100.0);
                let flat = a * heights[0] + b * heights[1] + c * heights[2];
                sampled = sampled.min(flat - b * c * sags[0] - c * a * sags[1] - a * b * sags[2]);
            }
            let least = least_on_triangle(heights, sags);
            prop_assert!(least <= sampled + 1e-12 && sampled < least + 1e-3);
        }
    }
}
