//! A plane on its way to becoming a facet.

use certificate::polygon::{cross, dot, length};
use certificate::{Cell, Facet, MOST_POLES, Triangulation};
use grid::Complex;

use super::lattice::Lattice;
use crate::strain::Strain;

/// A wall is turned by ever smaller angles between these, in radians.
const FIRST_TURN: f64 = 0.016;
const LAST_TURN: f64 = 0.0015;
/// A facet moves in by this share of its worst sag to a pole, which lets the poles' weights come
/// much nearer to 1. That is at most this share of the width behind it that costs no energy.
const GIVEN_SAG: f64 = 0.08;
const GIVEN_DEPTH: f64 = 0.05;
/// A sag below this share of that width hardly holds a pole back, and is given less.
const DEEP_SAG: f64 = 1.0;
/// On a resistive network the usual share would cost coverage, and other things hold the poles back.
const RESISTIVE_GIVEN_SAG: f64 = 0.02;
/// A network is resistive if blends sag in P by this share of what they do in Q, and not at all up to this one.
const RESISTIVE: f64 = 0.7;
const REACTIVE: f64 = 0.5;

pub struct Face {
    pub normal: Complex,
    pub slope: f64,
    /// It is used only to save moving another face in by this many MVA.
    pub worth: f64,
    /// The triangles that must clear it, and the boundary's edges that must clear its wall.
    pub cells: Vec<Cell>,
    /// Their least height, or infinity.
    pub height: f64,
}

/// The share of its worst sag to a pole by which a facet moves in.
pub fn given_share(triangulation: &Triangulation, outline: &[u8], strain: Strain) -> f64 {
    if strain == Strain::Weak {
        return 0.0;
    }
    let edges = outline
        .iter()
        .flat_map(|&slot| triangulation.to_poles(slot));
    let bend: Complex = edges.map(|edge| edge.bend()).sum();
    let ratio = bend.re.abs() / bend.im.abs().max(f64::MIN_POSITIVE);
    let weakness = ((ratio - REACTIVE) / (RESISTIVE - REACTIVE)).clamp(0.0, 1.0);
    GIVEN_SAG + weakness * (RESISTIVE_GIVEN_SAG - GIVEN_SAG)
}

impl Face {
    pub fn new((normal, slope): (Complex, f64), worth: f64) -> Self {
        Self {
            normal,
            slope,
            worth,
            cells: Vec::new(),
            height: f64::INFINITY,
        }
    }

    /// Turns a wall that several edges share, until it stands furthest out at their middle. No
    /// edge's own direction need suit a side that has dents.
    pub fn turn(&mut self, triangulation: &Triangulation, lattice: Lattice) {
        let ends = self.cells.iter().flat_map(|edge| edge.corners);
        let ends = ends.map(|slot| triangulation.corner(slot).exchange[0]);
        let along = |a: &Complex, b: &Complex| cross(self.normal, a - b).total_cmp(&0.0);
        let (Some(first), Some(last)) = (ends.clone().min_by(along), ends.max_by(along)) else {
            return;
        };
        let merit = |normal: Complex, height: f64| {
            (height - dot(normal, first + last) / 2.0) / length(normal)
        };
        let mut step = FIRST_TURN;
        while step > LAST_TURN {
            let turned = [step, -step].into_iter().find_map(|turn| {
                let (normal, _) = lattice.plane(self.normal * Complex::new(1.0, turn), 0.0);
                let heights = self
                    .cells
                    .iter()
                    .map(|it| triangulation.height(it, normal, 0.0));
                let height = heights.fold(f64::INFINITY, f64::min);
                (merit(normal, height) > merit(self.normal, self.height))
                    .then_some((normal, height))
            });
            (self.normal, self.height) = turned.unwrap_or((self.normal, self.height));
            step /= 2.0;
        }
    }

    /// The slope at which it would turn about its lowest corner to meet a wall, and how far it
    /// would then move in at its highest one.
    pub fn leaning(&self, triangulation: &Triangulation, wall: f64) -> (f64, f64) {
        let corners = self.cells.iter().flat_map(|cell| cell.corners);
        let shares = corners.map(|slot| triangulation.corner(slot).share);
        let (low, high) = shares.fold((1.0, 0.0), |(low, high), share| {
            (share.min(low), share.max(high))
        });
        let at = |share: f64| wall.min(self.height + self.slope * share);
        let slope = self.slope.min((wall - at(low)) / (1.0 - low));
        (slope, at(high) - at(low) - slope * (high - low))
    }

    /// Its facet, and how far that has moved in for the poles' sake, by at most a `share` of its sag.
    pub fn facet(
        &self,
        triangulation: &Triangulation,
        lattice: Lattice,
        share: f64,
    ) -> (Facet, f64) {
        let Self { normal, slope, .. } = *self;
        let height = |cell: &Cell| match cell.corners[1] == cell.corners[2] {
            true => triangulation.height(cell, normal, 0.0) - slope,
            false => triangulation.height(cell, normal, slope),
        };
        let heights: Vec<f64> = self.cells.iter().map(height).collect();
        let least = heights.iter().copied().fold(f64::INFINITY, f64::min);
        let view = triangulation.pole_view(normal, true);
        let poles = |bound: f64| {
            let mut poles = [f64::INFINITY; MOST_POLES];
            for (cell, height) in self.cells.iter().zip(&heights) {
                let own = view.heights(cell, height - bound);
                poles = std::array::from_fn(|pole| poles[pole].min(own[pole]));
            }
            poles
        };
        let corners = self.cells.iter().flat_map(|cell| cell.corners);
        let edges = corners.flat_map(|corner| triangulation.to_poles(corner));
        let sag = edges
            .map(|edge| edge.sag(normal, normal.l1_norm()))
            .fold(0.0, f64::max);
        let rings =
            &triangulation.corners[..triangulation.corners.len() - triangulation.poles.len()];
        let ground = rings.iter().filter(|corner| corner.share == 0.0);
        let far_side = ground.map(|corner| corner.height(normal, 0.0));
        let depth = (least - far_side.fold(f64::MAX, f64::min)).max(0.0);
        let share = share * (sag / (DEEP_SAG * depth)).min(1.0);
        let given = (share * sag).min(GIVEN_DEPTH * depth);
        (lattice.facet(normal, slope, least - given, poles), given)
    }
}
