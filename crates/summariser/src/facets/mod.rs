//! Chooses the facets that a proven sheet supports.
//!
//! The candidates are the faces of the corners' convex hull (`shape`). First the rim's edges are
//! charged to its walls, then the triangles to walls or floors (`charge`), and a candidate with no
//! cell is left out. Where a floor runs close beside its wall, one leaning facet serves for both.

mod charge;
mod hull;
mod lattice;
mod shape;

use certificate::polygon::dot;
use certificate::{Cell, Facet, Sheet, least_use};
use grid::Complex;

use charge::{Auction, Candidate, Weights};
use lattice::Lattice;
use shape::Shape;

/// How far a face must save the set from moving in to be worth publishing, as a share of its radius.
const WALL_WORTH: f64 = 5e-4;
/// The same for a face that bounds what costs no energy.
const GROUND_WORTH: f64 = 5e-4;
/// The same for a face that only says how much energy some distance from the anchor takes.
const FLOOR_WORTH: f64 = 6e-3;
/// How far a floor may move in at the rim's level to serve as its wall too.
const LEAN_WORTH: f64 = 0.02;

/// An edge is level if its lower end has this share of the other's energy use.
const LEVEL: f64 = 0.9;

/// More energy use wins back what a floor gives up, but never what a wall does.
const WEIGHTS: Weights = Weights {
    wall: 100.0,
    rim: 3.0,
    ground: 0.0,
};
const GROUND_WEIGHT: f32 = 10.0;
/// The finest lattice, for a set that has hardly any inside.
const FINEST: f64 = 1.0 / 4096.0;

/// What an assignment of cells to faces looks after.
#[derive(Clone, Copy, PartialEq)]
enum Care {
    Reach,
    /// Also what costs no energy, which may be thin already.
    Ground,
    /// Also that the rim surrounds the set. In a thin one, an edge's cheapest wall may be the
    /// opposite one. But a short edge may run backwards, so its direction is a last resort.
    Winding,
}

/// A candidate that is in use, and the cells that it must be cleared by.
struct Face {
    normal: Complex,
    slope: f64,
    /// The least height of its cells.
    height: f64,
    triangles: Vec<Cell>,
    /// Edges of the rim, which must clear its wall.
    edges: Vec<Cell>,
}

/// Facets that the sheet supports, with the least energy use at which they leave any exchange. It
/// tries harder while that is over `enough`. `None` if the sheet is flat, or surrounds nothing.
pub fn choose(sheet: &Sheet, enough: f64) -> Option<(Vec<Facet>, f64)> {
    let shape = Shape::new(sheet)?;
    let mut best: Option<(Vec<Facet>, f64)> = None;
    for care in [Care::Reach, Care::Ground, Care::Winding] {
        let facets = assign(sheet, &shape, care).filter(|facets| sheet.supports(facets).is_ok());
        if let Some(facets) = facets
            && let Some(least) = least_use(&facets)
            && best.as_ref().is_none_or(|best| least < best.1)
        {
            best = Some((facets, least));
            if least <= enough {
                break;
            }
        }
    }
    best
}

fn assign(sheet: &Sheet, shape: &Shape, care: Care) -> Option<Vec<Facet>> {
    let (fineness, ground) = match care {
        Care::Reach => (shape.fullness.clamp(FINEST, 1.0), 0.0),
        Care::Ground | Care::Winding => (FINEST, GROUND_WEIGHT),
    };
    let lattice = Lattice::new(shape.radius, fineness);
    let weights = Weights { ground, ..WEIGHTS };
    let candidate = |(normal, slope), worth: f64| Candidate {
        normal,
        slope,
        worth: worth * shape.radius,
        height: f64::INFINITY,
    };

    let walls = shape.walls().map(|normal| lattice.plane(normal, 0.0));
    let walls = walls.map(|wall| candidate(wall, WALL_WORTH)).collect();
    let wall = weights.rim;
    let mut auction = Auction::new(sheet, shape, walls, Weights { wall, ..weights });
    let of_edges = auction.charge(&shape.rim, |edge, normal| {
        let [tail, head, _] = edge.corners.map(|slot| sheet.corner(slot).exchange[0]);
        care != Care::Winding || dot((tail - head) * Complex::I, normal) >= 0.0
    })?;

    let mut candidates = auction.candidates;
    for floor in shape.floors(sheet) {
        let (mut normal, slope) = lattice.plane(floor.normal, floor.slope);
        // A floor on a level edge of the rim is made parallel to its wall, so that the two can merge.
        let is_on = |edge: &Cell| {
            let [tail, head, _] = edge.corners.map(|slot| sheet.corner(slot).share);
            edge.corners.iter().all(|slot| floor.corners.contains(slot))
                && tail.min(head) > LEVEL * tail.max(head)
        };
        if let Some(edge) = shape.rim.iter().position(is_on)
            && dot(candidates[of_edges[edge]].normal, normal) > 0.0
        {
            normal = candidates[of_edges[edge]].normal;
        }
        let is_grounded = floor.corners.iter().any(|&k| sheet.corner(k).share == 0.0);
        let worth = if is_grounded {
            GROUND_WORTH
        } else {
            FLOOR_WORTH
        };
        candidates.push(candidate((normal, slope), worth));
    }
    let uses_energy = |cell: &Cell| cell.corners.iter().any(|&k| sheet.corner(k).share > 0.0);
    let triangles: Vec<Cell> = sheet.cells().filter(uses_energy).collect();
    let mut auction = Auction::new(sheet, shape, candidates, weights);
    let of_triangles = auction.charge(&triangles, |_, _| true)?;

    let own = |cells: &[Cell], owners: &[usize], index: usize| {
        let own = cells
            .iter()
            .zip(owners)
            .filter(|(_, owner)| **owner == index);
        own.map(|(cell, _)| *cell).collect()
    };
    let used = auction.candidates.iter().enumerate();
    let faces = used.filter(|(_, it)| it.height.is_finite());
    let faces = faces.map(|(index, it)| Face {
        normal: it.normal,
        slope: it.slope,
        height: it.height,
        triangles: own(&triangles, &of_triangles, index),
        edges: own(&shape.rim, &of_edges, index),
    });
    let faces = lean(sheet, shape, lattice, faces.collect());
    let mut facets: Vec<Facet> = faces.iter().map(|it| it.facet(sheet, lattice)).collect();
    lattice::balance(&mut facets);
    Some(facets)
}

/// Merges each wall into the parallel floor that gives up least for it, if that is little.
fn lean(sheet: &Sheet, shape: &Shape, lattice: Lattice, faces: Vec<Face>) -> Vec<Face> {
    let (mut walls, mut floors): (Vec<_>, Vec<_>) =
        faces.into_iter().partition(|it| it.slope == 0.0);
    walls.retain_mut(|wall| {
        let parallel = floors.iter_mut().filter(|it| it.normal == wall.normal);
        let offers = parallel.map(|floor| (floor.leaning(sheet, wall.height), floor));
        match offers.min_by(|a, b| a.0.1.total_cmp(&b.0.1)) {
            Some(((slope, lost), floor)) if lost < LEAN_WORTH * shape.radius => {
                floor.slope = floor.slope.min(lattice.slope_below(slope).max(0.0));
                floor.triangles.append(&mut wall.triangles);
                floor.edges.append(&mut wall.edges);
                false
            }
            _ => true,
        }
    });
    walls.extend(floors);
    walls
}

impl Face {
    /// The slope at which it would turn about its lowest corner to meet a wall, and how far it
    /// would then move in at its highest one.
    fn leaning(&self, sheet: &Sheet, wall: f64) -> (f64, f64) {
        let corners = self.triangles.iter().flat_map(|cell| cell.corners);
        let shares = corners.map(|slot| sheet.corner(slot).share);
        let (low, high) = shares.fold((1.0, 0.0), |(low, high), share| {
            (share.min(low), share.max(high))
        });
        let at = |share: f64| wall.min(self.height + self.slope * share);
        let slope = self.slope.min((wall - at(low)) / (1.0 - low));
        (slope, at(high) - at(low) - slope * (high - low))
    }

    fn facet(&self, sheet: &Sheet, lattice: Lattice) -> Facet {
        let Self { normal, slope, .. } = *self;
        let triangles = (self.triangles.iter()).map(|cell| sheet.height(cell, normal, slope));
        let edges = (self.edges.iter()).map(|edge| sheet.height(edge, normal, 0.0) - slope);
        let mut poles = [f64::INFINITY; 2];
        for cell in self.triangles.iter().chain(&self.edges) {
            let own = sheet.pole_heights(cell, normal);
            poles = [poles[0].min(own[0]), poles[1].min(own[1])];
        }
        let height = triangles.chain(edges).fold(f64::INFINITY, f64::min);
        lattice.facet(normal, slope, height, poles)
    }
}
