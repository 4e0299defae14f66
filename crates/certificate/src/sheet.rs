//! One period's proven cells, and the facets that they support.
//!
//! The witnesses are the corners of a sheet of triangles. A dispatch blends one triangle's corners
//! with weight 1 - y - x, and the two poles with weights y and x. The physics has proved that every
//! such blend keeps the network's limits, and that with weights m its exchange is within
//! `sum m_k error_k + sum m_j m_k error_jk` of `sum m_k exchange_k + sum m_j m_k bend_jk`.
//!
//! A cell *clears* a facet if none of its blends lies strictly inside that facet. A facet's *wall*
//! is where it stands when `energy_use` has its greatest value, 1 - y - x. The facets are safe if
//!
//! 1. every edge of the sheet's rim clears a wall;
//! 2. those walls' normals turn through a nonzero angle on the way round the rim; and
//! 3. every triangle clears a facet.
//!
//! Take a point inside all facets, and fix its y, x and interface voltage. More `energy_use` only
//! relaxes a facet, so the point is inside all walls too. By 1, the vector from the point to the
//! rim's exchange is always within a right angle of the local wall's normal, so by 2 it winds round
//! the point. The exchange is continuous on the sheet, so some blend makes exactly that point. By 3,
//! that blend uses no more energy than the point declares.

use std::iter::successors;

use grid::Complex;
use grid::lanes::dispatch;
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
    /// Its edges to the charging and the releasing pole.
    pub to_poles: [Edge; 2],
}

impl Corner {
    /// The least that `normal · exchange - slope × energy_use` can be here.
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

    /// The slope at which heights are taken for it or for its wall, and the least that clears it.
    fn slope_and_least(&self, is_wall: bool) -> (f64, f64) {
        match is_wall {
            true => (0.0, self.bound + self.slope),
            false => (self.slope, self.bound),
        }
    }

    /// Its side of the polygon at one `energy_use`, with neither pole in play.
    pub fn side(&self, energy_use: f64) -> (Complex, f64) {
        (self.normal, self.bound + self.slope * energy_use)
    }
}

/// Normals and slopes, laid out for [`Sheet::corner_heights`].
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
pub struct Sheet {
    /// One for each witness. The first is the centre.
    pub corners: Vec<Corner>,
    /// All turn the same way.
    pub triangles: Vec<[u8; 3]>,
    /// For each triangle, the side that faces each corner.
    pub(crate) sides: Vec<[Edge; 3]>,
    /// The charging and the releasing pole, or neither.
    pub poles: Vec<u8>,
}

impl Sheet {
    #[inline]
    pub fn corner(&self, slot: u8) -> &Corner {
        &self.corners[usize::from(slot)]
    }

    /// The triangles.
    pub fn cells(&self) -> impl Iterator<Item = Cell> {
        let cell = |(&corners, &sides)| Cell { corners, sides };
        self.triangles.iter().zip(&self.sides).map(cell)
    }

    /// The directed edges that are left once opposite ones have cancelled.
    pub fn rim(&self) -> Vec<Cell> {
        let count = self.corners.len();
        let place = |tail: u8, head: u8| usize::from(tail) * count + usize::from(head);
        let mut surplus = vec![0_i32; count * count];
        for &[a, b, c] in &self.triangles {
            for (tail, head) in [(b, c), (c, a), (a, b)] {
                surplus[place(tail, head)] += 1;
                surplus[place(head, tail)] -= 1;
            }
        }
        let mut rim = Vec::new();
        for (&[a, b, c], sides) in self.triangles.iter().zip(&self.sides) {
            for ((tail, head), &side) in [(b, c), (c, a), (a, b)].into_iter().zip(sides) {
                if surplus[place(tail, head)] > 0 {
                    surplus[place(tail, head)] -= 1;
                    rim.push(Cell {
                        corners: [tail, head, head],
                        sides: [Edge::default(), side, side],
                    });
                }
            }
        }
        rim
    }

    /// The least height over a cell, with neither pole in play.
    pub fn height(&self, cell: &Cell, normal: Complex, slope: f64) -> f64 {
        least_on_triangle(
            cell.corners.map(|k| self.corner(k).height(normal, slope)),
            cell.sides.map(|side| side.sag(normal, normal.l1_norm())),
        )
    }

    /// Each pole's height when it is joined to a cell. Over their blends, the height is at least
    /// the blend of these two and the cell's own.
    pub fn pole_heights(&self, cell: &Cell, normal: Complex) -> [f64; 2] {
        let [charge, release] = self.poles[..] else {
            return [f64::INFINITY; 2];
        };
        let sag =
            |corner, side: usize| self.corner(corner).to_poles[side].sag(normal, normal.l1_norm());
        let between = sag(charge, 1) / 2.0;
        [(charge, 0), (release, 1)].map(|(pole, side)| {
            let sags = cell.corners.map(|corner| sag(corner, side));
            self.corner(pole).height(normal, 0.0) - sags.into_iter().fold(between, f64::max)
        })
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
        heights
    }

    /// Whether a cell clears a facet, or with `is_wall` its wall.
    fn clears(&self, cell: &Cell, facet: &Facet, is_wall: bool) -> bool {
        let (slope, least) = facet.slope_and_least(is_wall);
        facet.slope >= 0.0
            && self.height(cell, facet.normal, slope) >= least
            && (self
                .pole_heights(cell, facet.normal)
                .iter()
                .zip(facet.poles))
            .all(|(height, weight)| height + weight >= facet.bound)
    }

    /// Finds the first of some facets that a cell clears. Nearly all fail at a corner, which a table shows.
    fn finder(&self, facets: &[Facet], is_wall: bool) -> impl Fn(&Cell) -> Option<Facet> {
        let tests = facets.iter().map(|it| it.slope_and_least(is_wall));
        let (slopes, leasts): (Vec<f64>, Vec<f64>) = tests.unzip();
        let planes = facets.iter().map(|facet| facet.normal).zip(slopes);
        let heights = self.corner_heights(&planes.collect());
        move |cell| {
            let rows = (cell.corners).map(|k| &heights[usize::from(k) * facets.len()..]);
            let after = |&last: &usize| first_hopeful(rows, &leasts, last + 1);
            let hopeful = successors(first_hopeful(rows, &leasts, 0), after);
            hopeful.map(|k| facets[k]).find(|facet| self.clears(cell, facet, is_wall))
        }
    }

    /// Checks the three conditions.
    pub fn supports(&self, facets: &[Facet]) -> Result<(), &'static str> {
        let floors = [facets, &[Facet::GROUND]].concat();
        let floor_of = self.finder(&floors, false);
        if !self.cells().all(|cell| floor_of(&cell).is_some()) {
            return Err("its facets allow less energy use than a witness needs");
        }
        let mut walls = facets.to_vec();
        walls.retain(|facet| facet.normal != Complex::ZERO);
        let (rim, wall_of) = (self.rim(), self.finder(&walls, true));
        let mut leaving = vec![None; self.corners.len()];
        let mut normals = Vec::new();
        for edge in &rim {
            let wall = wall_of(edge);
            let normal = wall.ok_or("its facets reach beyond the witnesses")?.normal;
            let tail = usize::from(edge.corners[0]);
            if leaving[tail].replace(normal).is_some() {
                return Err("the rim of its triangles crosses itself");
            }
            normals.push(normal);
        }
        let turn = |(edge, &before): (&Cell, &Complex)| {
            let head = usize::from(edge.corners[1]);
            let after = leaving[head].expect("a rim is made of closed loops");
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

/// The first place, from `first` on, at which all three rows reach `leasts`.
fn first_hopeful([a, b, c]: [&[f64]; 3], leasts: &[f64], first: usize) -> Option<usize> {
    // Reading them all has no branch, so it vectorises.
    let found = dispatch!(_simd => {
        let (count, mut found) = (leasts.len(), usize::MAX);
        let (a, b, c) = (&a[..count], &b[..count], &c[..count]);
        for k in 0..count {
            let is_hopeful = (k >= first) & (a[k] >= leasts[k]) & (b[k] >= leasts[k]) & (c[k] >= leasts[k]);
            found = found.min(if is_hopeful { k } else { usize::MAX });
        }
        found
    });
    (found < usize::MAX).then_some(found)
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

    /// A square at half of all energy use round a centre at none, and two poles that sag by 0.1.
    fn pyramid() -> Sheet {
        let corner = |(p, q, share)| Corner {
            exchange: [Complex::new(p, q); 2],
            share,
            to_poles: [Edge::new(Complex::ZERO, 0.05); 2],
            ..Corner::default()
        };
        let rim = [(1.0, 0.0), (0.0, 1.0), (-1.0, 0.0), (0.0, -1.0)].map(|(p, q)| (p, q, 0.5));
        let centre = (0.0, 0.0, 0.0);
        let corners = [&[centre][..], &rim, &[centre; 2]].concat();
        Sheet {
            corners: corners.into_iter().map(corner).collect(),
            triangles: vec![[0, 1, 2], [0, 2, 3], [0, 3, 4], [0, 4, 1]],
            sides: vec![[Edge::default(); 3]; 4],
            poles: vec![5, 6],
        }
    }

    #[test]
    fn a_sloping_facet_is_a_wall_only_as_far_as_all_energy_use_takes_it() {
        let supports = |slope: f64, pole: f64, bound: f64| {
            let facet = |(p, q)| Facet {
                normal: Complex::new(p, q),
                slope,
                poles: [pole; 2],
                bound,
            };
            let facets = [(1.0, 1.0), (-1.0, 1.0), (-1.0, -1.0), (1.0, -1.0)].map(facet);
            pyramid().supports(&facets).is_ok()
        };
        assert!(supports(1.0, 0.1, -0.01));
        assert!(!supports(1.02, 0.1, -0.01), "it passes the rim");
        assert!(!supports(0.9, 0.2, 0.01), "it passes the centre");
        assert!(!supports(1.0, 0.08, -0.01), "it ignores the poles' sag");
        assert!(!supports(-1.0, 0.1, -0.01), "it is widest at no energy use");
    }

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
