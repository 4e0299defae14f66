//! One period's proven cells. `support` says which facets they allow.
//!
//! The witnesses are the corners of a triangulation of triangles. A dispatch blends one triangle's corners
//! with the poles, at weights y, and leaves it 1 - sum y. The physics has proved that every
//! such blend keeps the network's limits, and that with weights m its exchange is within
//! `sum m_k error_k + sum m_j m_k error_jk` of `sum m_k exchange_k + sum m_j m_k bend_jk`.
//! A proof by comparison networks bounds it by `boxes` instead.

mod boxes;
mod facet;
mod poles;
mod stored;
mod support;

use grid::Complex;
use grid::lanes::dispatch;
use serde::{Deserialize, Serialize};

use crate::polygon::dot;
pub(crate) use boxes::{Boxes, Compared, Enclosed, Reach};
pub use facet::Facet;
pub use poles::PoleView;
pub(crate) use stored::StoredTriangulation;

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

impl Corner {
    /// The least that `normal · exchange - slope × energy_use` can be here, at one voltage.
    #[inline(always)]
    pub fn height(&self, normal: Complex, slope: f64) -> f64 {
        let [low, high] = self.exchange;
        let error = self.error + ROUNDING * (1.0 + low.l1_norm());
        dot(normal, low).min(dot(normal, high)) - normal.l1_norm() * error - slope * self.share
    }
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

    #[inline]
    pub fn bend(self) -> Complex {
        Complex::new(self.bend[0].into(), self.bend[1].into())
    }

    /// How far it may stray against a normal of the given length. Never negative.
    #[inline]
    pub fn sag(self, normal: Complex, length: f64) -> f64 {
        (length * f64::from(self.error) - dot(normal, self.bend())).max(0.0)
    }
}

/// Normals and slopes, laid out for [`Triangulation::corner_heights`].
pub struct Planes {
    in_p: Vec<f64>,
    in_q: Vec<f64>,
    slopes: Vec<f64>,
}

impl FromIterator<(Complex, f64)> for Planes {
    fn from_iter<I: IntoIterator<Item = (Complex, f64)>>(planes: I) -> Self {
        let parts = planes
            .into_iter()
            .map(|(normal, slope)| (normal.re, normal.im, slope));
        let (in_p, in_q, slopes) = parts.collect();
        Self { in_p, in_q, slopes }
    }
}

/// A triangle, or an edge as a triangle whose last two corners are the same.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cell {
    pub corners: [u8; 3],
    /// The side that faces each corner.
    pub sides: [Edge; 3],
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Triangulation {
    /// One for each witness. The first is the centre.
    pub corners: Vec<Corner>,
    /// All turn the same way.
    pub triangles: Vec<[u8; 3]>,
    /// For each triangle, the side that faces each corner.
    pub(crate) sides: Vec<[Edge; 3]>,
    pub poles: Vec<u8>,
    /// For each corner in turn, its edge to each pole.
    pub(crate) to_poles: Vec<Edge>,
    /// For each corner, its [swings](crate::physics::Proof::swings), if busbars are split. Only a
    /// fresh proof has them.
    #[serde(skip)]
    pub(crate) swings: Vec<Vec<Complex>>,
    /// If it was proved by comparison networks. Its corners and edges then only steer.
    #[serde(skip)]
    pub(crate) compared: Option<Compared>,
}

impl Triangulation {
    #[inline]
    pub fn corner(&self, slot: u8) -> &Corner {
        &self.corners[usize::from(slot)]
    }

    /// A corner's edge to each pole.
    #[inline]
    pub fn to_poles(&self, slot: u8) -> &[Edge] {
        &self.to_poles[usize::from(slot) * self.poles.len()..][..self.poles.len()]
    }

    /// The triangles.
    pub fn cells(&self) -> impl Iterator<Item = Cell> {
        let cell = |(&corners, &sides)| Cell { corners, sides };
        self.triangles.iter().zip(&self.sides).map(cell)
    }

    /// The directed edges that are left once opposite ones have cancelled.
    pub fn boundary(&self) -> Vec<Cell> {
        let count = self.corners.len();
        let place = |tail: u8, head: u8| usize::from(tail) * count + usize::from(head);
        let mut surplus = vec![0_i32; count * count];
        for &[a, b, c] in &self.triangles {
            for (tail, head) in [(b, c), (c, a), (a, b)] {
                surplus[place(tail, head)] += 1;
                surplus[place(head, tail)] -= 1;
            }
        }
        let mut boundary = Vec::new();
        for (&[a, b, c], sides) in self.triangles.iter().zip(&self.sides) {
            for ((tail, head), &side) in [(b, c), (c, a), (a, b)].into_iter().zip(sides) {
                if surplus[place(tail, head)] > 0 {
                    surplus[place(tail, head)] -= 1;
                    boundary.push(Cell {
                        corners: [tail, head, head],
                        sides: [Edge::default(), side, side],
                    });
                }
            }
        }
        boundary
    }

    /// How much lower a corner can be along a normal, with each split busbar at its own worse end
    /// of the band.
    fn lowered(&self, slot: usize, normal: Complex) -> f64 {
        let fall = |swing: Complex| dot(normal, swing).min(0.0);
        match self.swings.is_empty() {
            true => 0.0,
            false => fall(self.swings(slot).sum()) - self.swings(slot).map(fall).sum::<f64>(),
        }
    }

    /// What each split busbar's part of a corner's exchange gains across the band.
    fn swings(&self, slot: usize) -> impl Iterator<Item = Complex> {
        self.swings.get(slot).into_iter().flat_map(move |others| {
            let [low, high] = self.corners[slot].exchange;
            let first = high - low - others.iter().sum::<Complex>();
            others.iter().copied().chain([first])
        })
    }

    /// The least height of a corner, whatever voltage each busbar has.
    pub fn corner_height(&self, slot: u8, normal: Complex, slope: f64) -> f64 {
        self.corner(slot).height(normal, slope) - self.lowered(slot.into(), normal)
    }

    /// Whether it has a corner for each of so many witnesses, and all of its edges.
    pub(crate) fn is_for(&self, witnesses: usize) -> bool {
        let sizes = (self.corners.len(), self.sides.len(), self.to_poles.len());
        sizes
            == (
                witnesses,
                self.triangles.len(),
                witnesses * self.poles.len(),
            )
    }

    /// Whether it is the one that was `stored`.
    pub(crate) fn is_same(&self, stored: &Self) -> bool {
        let swings = Vec::new();
        let unrounded = Self {
            swings,
            ..self.clone()
        };
        let rounded = || Self {
            compared: self.compared.clone(),
            ..StoredTriangulation::new(self).read()
        };
        unrounded == *stored || rounded() == *stored
    }

    /// Whether its edges bound the exchange of its blends. Otherwise they are blank.
    pub fn has_edges(&self) -> bool {
        self.compared.is_none()
    }

    /// What bounds its exchange in place of its edges. A plane with no normal needs no bound.
    fn boxes_along(&self, normal: Complex) -> Option<&Boxes> {
        let compared = self.compared.as_ref().filter(|_| normal != Complex::ZERO)?;
        Some(&compared.boxes)
    }

    /// The least height over a cell, with no pole in play.
    pub fn height(&self, cell: &Cell, normal: Complex, slope: f64) -> f64 {
        if let Some(boxes) = self.boxes_along(normal) {
            return boxes.height(cell, normal, slope);
        }
        least_on_triangle(
            cell.corners.map(|k| self.corner_height(k, normal, slope)),
            cell.sides.map(|side| side.sag(normal, normal.l1_norm())),
        )
    }

    /// For each corner in turn, its height for every plane.
    pub fn corner_heights(&self, planes: &Planes) -> Vec<f64> {
        let count = planes.slopes.len();
        let mut heights = vec![0.0; self.corners.len() * count];
        dispatch!(_simd => for (&corner, row) in self.corners.iter().zip(heights.chunks_mut(count.max(1))) {
            let planes = planes.in_p.iter().zip(&planes.in_q).zip(&planes.slopes);
            for (height, ((&p, &q), &slope)) in row.iter_mut().zip(planes) {
                *height = corner.height(Complex::new(p, q), slope);
            }
        });
        for (slot, row) in heights
            .chunks_mut(count.max(1))
            .enumerate()
            .take(self.swings.len())
        {
            for (height, (&p, &q)) in row.iter_mut().zip(planes.in_p.iter().zip(&planes.in_q)) {
                *height -= self.lowered(slot, Complex::new(p, q));
            }
        }
        heights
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

    use super::*;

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
