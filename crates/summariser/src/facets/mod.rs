//! Chooses the facets that a proven triangulation supports.
//!
//! The candidates are the planes of the triangulation's own cells (`shape`). First the boundary's edges are
//! charged to walls, then the triangles to walls or floors (`charge`), and a candidate with no
//! cell is left out. Where a floor runs close beside its wall, one leaning facet serves for both.

mod charge;
mod face;
mod lattice;
mod shape;

use certificate::polygon::{Polygon, dot, length};
use certificate::{Cell, Facet, Triangulation, least_use};
use grid::Complex;

use crate::layout::bearing;
use crate::strain::Strain;
use charge::{Weights, charge};
use face::Face;
use lattice::Lattice;
use shape::Shape;

/// How far a face must save the set from moving in to be worth publishing, as a share of its radius.
const WALL_WORTH: f64 = 5e-4;
/// The same for a face that bounds what costs no energy.
const GROUND_WORTH: f64 = 5e-4;
/// The same for a face that only says how much energy some distance from the baseline takes.
const FLOOR_WORTH: f64 = 6e-3;
/// How far a floor may move in at the boundary's level to serve as its wall too.
const LEAN_WORTH: f64 = 0.01;

/// An edge is level if its lower end has this share of the other's energy use.
const LEVEL: f64 = 0.9;

/// How much more a cut counts where it takes from the period's whole reach.
const BOUNDARY_WEIGHT: f32 = 10.0;
/// The same where a triangle moves a wall further in than the boundary needs. More energy use wins back
/// what a floor gives up, but never this.
const WALL_WEIGHT: f32 = 100.0;
/// The same where it takes from what costs no energy.
const GROUND_WEIGHT: f32 = 10.0;
/// On a strained network it always counts this much, since a floor there may cut off the plants' own output.
const STRAINED_GROUND_WEIGHT: f32 = 3.0;
/// In a lens it counts this much, since there is hardly any.
const GENTLE_GROUND_WEIGHT: f32 = 100.0;
/// The finest lattice, for a set that has hardly any inside.
const FINEST: f64 = 1.0 / 4096.0;

/// A set whose area is a smaller share of its squared radius is a sliver.
const SLIVER: f64 = 0.01;
/// One with less than this may be a crescent. An ellipse of this fullness is 60 times as long as it is wide.
const SLENDER: f64 = 0.2;
/// Curves may take more off the tips of one with less than this than it is wide, so it is tried as a sliver too.
const NARROW: f64 = 1.5;
/// It takes other floors if they leave this share of its reach, and lengthen its ground by this share of its radius.
const KEPT_REACH: f64 = 0.97;
const WORTH_GROUND: f64 = 0.01;

/// An edge shorter than this share of the radius may run any way, so its direction says nothing of its side.
const SHORT: f64 = 0.03;

/// What an assignment of cells to faces looks after.
#[derive(Clone, Copy, PartialEq)]
enum Care {
    Reach,
    /// Also what costs no energy, which may be thin already.
    Ground,
    /// Also that the boundary surrounds the set. In a thin one, an edge's cheapest wall may be the
    /// opposite one. But a short edge may run backwards, so its direction is a last resort.
    Winding,
    /// The same, with each cut measured against the set's extent that way. Otherwise a sliver's
    /// whole width is cheaper to give up than a facet at its end.
    Width,
    /// [`Self::Winding`] with only the walls of the boundary's convex hull. Losses bend a slender set into a crescent.
    /// Each wall of its hollow side is cheap alone, but together they leave a stump at one tip.
    Hull,
    /// [`Self::Ground`], with floors that rise so gently that they meet their walls only at the most energy use.
    /// Where stores widen a thin set by their losses, that goes with the square of their use, and a cell's own plane cuts off the ground.
    Gentle,
}

pub struct Chosen {
    pub facets: Vec<Facet>,
    /// The least energy use at which they leave any exchange.
    pub least_use: f64,
    /// What their walls held before they moved in for the poles.
    pub reach: Polygon,
}

impl Chosen {
    /// The length of what costs no energy.
    fn ground(&self) -> f64 {
        Polygon::within(self.facets.iter().map(|it| it.side(0.0))).diameter()
    }
}

/// Facets that the triangulation supports. It tries harder while their least use is over `enough`.
/// `None` if the triangulation is flat, or surrounds nothing.
pub fn choose(
    triangulation: &Triangulation,
    enough: f64,
    strain: Strain,
    is_lens: bool,
) -> Option<Chosen> {
    let shape = Shape::new(triangulation)?;
    let mut best: Option<Chosen> = None;
    let choose = |care| {
        let (facets, reach) = assign(triangulation, &shape, care, strain)?;
        triangulation.supports(&facets).ok()?;
        Some(Chosen {
            least_use: least_use(triangulation, &facets)?,
            facets,
            reach,
        })
    };
    let first = (shape.fullness < SLIVER).then_some(Care::Width);
    for care in first
        .into_iter()
        .chain([Care::Reach, Care::Ground, Care::Winding])
        .chain(is_lens.then_some(Care::Gentle))
    {
        if let Some(own) = choose(care)
            && best.as_ref().is_none_or(|it| own.least_use < it.least_use)
            && best.insert(own).least_use <= enough
        {
            break;
        }
    }
    let is_narrow = !triangulation.has_edges() && (SLIVER..NARROW).contains(&shape.fullness);
    let further = [
        (shape.fullness < SLENDER, Care::Hull),
        (is_narrow, Care::Width),
    ];
    for own in further
        .into_iter()
        .filter(|it| it.0)
        .filter_map(|it| choose(it.1))
    {
        let is_larger = |it: &Chosen| {
            own.least_use <= it.least_use.max(enough) && own.reach.area() > it.reach.area()
        };
        if best.as_ref().is_none_or(is_larger) {
            best = Some(own);
        }
    }
    // The ground of a narrow set is thinner still, and whatever a floor cuts off it is curtailed.
    let uses_energy = triangulation.corners.iter().any(|it| it.share > 0.0);
    let careful = [Care::Ground, Care::Gentle]
        .into_iter()
        .filter(|_| is_narrow && uses_energy);
    for own in careful.filter_map(choose) {
        let is_better = |it: &Chosen| {
            own.least_use <= it.least_use
                && own.reach.area() > KEPT_REACH * it.reach.area()
                && own.ground() > it.ground() + WORTH_GROUND * shape.radius
        };
        if best.as_ref().is_none_or(is_better) {
            best = Some(own);
        }
    }
    best
}

fn assign(
    triangulation: &Triangulation,
    shape: &Shape,
    care: Care,
    strain: Strain,
) -> Option<(Vec<Facet>, Polygon)> {
    let (fineness, ground) = match care {
        Care::Reach if strain.is_any() => (shape.fullness, STRAINED_GROUND_WEIGHT),
        Care::Reach => (shape.fullness, 0.0),
        Care::Ground => (0.1 * shape.fullness, GROUND_WEIGHT),
        Care::Winding | Care::Width | Care::Hull => (FINEST, GROUND_WEIGHT),
        Care::Gentle => (FINEST, GENTLE_GROUND_WEIGHT),
    };
    let lattice = Lattice::new(shape.radius, fineness.clamp(FINEST, 1.0));
    let mut weights = Weights {
        wall: BOUNDARY_WEIGHT,
        boundary: BOUNDARY_WEIGHT,
        ground,
        is_relative: care == Care::Width,
    };
    let wall = |normal| Face::new(lattice.plane(normal, 0.0), WALL_WORTH * shape.radius);
    let walls = match care {
        Care::Hull => shape.hull_walls().into_iter().map(wall).collect(),
        _ => shape.walls().map(wall).collect(),
    };
    let mut faces = charge(
        triangulation,
        shape,
        walls,
        weights,
        &shape.boundary,
        |edge, normal| {
            let [tail, head, _] = edge
                .corners
                .map(|slot| triangulation.corner(slot).exchange[0]);
            matches!(care, Care::Reach | Care::Ground | Care::Gentle)
                || care == Care::Hull && length(tail - head) < SHORT * shape.radius
                || dot((tail - head) * Complex::I, normal) >= 0.0
        },
    )?;

    for wall in faces
        .iter_mut()
        .filter(|wall| care == Care::Reach && wall.cells.len() > 1)
    {
        wall.turn(triangulation, lattice);
    }

    let uses_energy = |cell: &Cell| {
        cell.corners
            .iter()
            .any(|&k| triangulation.corner(k).share > 0.0)
    };
    let triangles: Vec<Cell> = triangulation.cells().filter(uses_energy).collect();
    let floors = floors(triangulation, shape, lattice, &faces, &triangles);
    if care == Care::Gentle {
        faces.extend(gentle_floors(triangulation, shape, lattice, &faces));
    }
    faces.extend(floors);
    weights.wall = WALL_WEIGHT;
    let faces = charge(triangulation, shape, faces, weights, &triangles, |_, _| {
        true
    })?;

    let faces = match care {
        Care::Width | Care::Hull | Care::Gentle => faces,
        _ => lean(triangulation, shape, lattice, faces),
    };
    let share = face::given_share(triangulation, &shape.outline, strain);
    let (mut facets, given): (Vec<Facet>, Vec<f64>) = faces
        .iter()
        .map(|it| it.facet(triangulation, lattice, share))
        .unzip();
    let wall = |(facet, given): (&Facet, f64)| (facet.normal, facet.side(1.0).1 + given);
    let reach = Polygon::within(facets.iter().zip(given).map(wall));
    // Facets that face alike have like coefficients, which pack into fewer bits.
    facets.sort_by_cached_key(|facet| bearing(facet.normal * Complex::new(1.0, 1.0)));
    lattice::balance(&mut facets);
    Some((facets, reach))
}

/// The sloping candidates. One on a level edge of the boundary is made parallel to that edge's wall, so
/// that the two can merge.
fn floors(
    triangulation: &Triangulation,
    shape: &Shape,
    lattice: Lattice,
    walls: &[Face],
    triangles: &[Cell],
) -> Vec<Face> {
    let mut level_edges = vec![None; triangulation.corners.len()];
    for wall in walls {
        for &Cell { corners, .. } in &wall.cells {
            let [tail, head, _] = corners.map(|slot| triangulation.corner(slot).share);
            if tail.min(head) > LEVEL * tail.max(head) {
                level_edges[usize::from(corners[0])] = Some((corners[1], wall.normal));
            }
        }
    }
    let face = |floor: &Cell| {
        let (normal, slope) = shape.floor(floor)?;
        let (normal, slope) = lattice.plane(normal, slope);
        let edges = floor.corners.map(|tail| level_edges[usize::from(tail)]);
        let mut edges = edges.into_iter().flatten();
        let edge =
            edges.find(|(head, wall)| floor.corners.contains(head) && dot(*wall, normal) > 0.0);
        let is_grounded = floor
            .corners
            .iter()
            .any(|&k| triangulation.corner(k).share == 0.0);
        let worth = if is_grounded {
            GROUND_WORTH
        } else {
            FLOOR_WORTH
        };
        Some(Face::new(
            (edge.map_or(normal, |edge| edge.1), slope),
            worth * shape.radius,
        ))
    };
    triangles.iter().filter_map(face).collect()
}

/// For each wall, the floor that starts at the corners that use no energy, and reaches the wall at the most energy use.
fn gentle_floors(
    triangulation: &Triangulation,
    shape: &Shape,
    lattice: Lattice,
    walls: &[Face],
) -> Vec<Face> {
    let corners = shape.outline.iter().map(|&slot| triangulation.corner(slot));
    let ground = Vec::from_iter(corners.filter(|it| it.share == 0.0));
    let floor = |wall: &Face| {
        let heights = ground.iter().map(|it| it.height(wall.normal, 0.0));
        let slope = (wall.height - heights.reduce(f64::max)?) / charge::USE_AT_HAND;
        (slope > 0.0).then(|| {
            Face::new(
                lattice.plane(wall.normal, slope),
                GROUND_WORTH * shape.radius,
            )
        })
    };
    walls.iter().filter_map(floor).collect()
}

/// Merges each wall into the parallel floor that gives up least for it, if that is little.
fn lean(
    triangulation: &Triangulation,
    shape: &Shape,
    lattice: Lattice,
    faces: Vec<Face>,
) -> Vec<Face> {
    let (mut walls, mut floors): (Vec<_>, Vec<_>) =
        faces.into_iter().partition(|it| it.slope == 0.0);
    walls.retain_mut(|wall| {
        let parallel = floors.iter_mut().filter(|it| it.normal == wall.normal);
        let offers = parallel.map(|floor| (floor.leaning(triangulation, wall.height), floor));
        match offers.min_by(|a, b| a.0.1.total_cmp(&b.0.1)) {
            Some(((slope, lost), floor)) if lost < LEAN_WORTH * shape.radius => {
                floor.slope = floor.slope.min(lattice.slope_below(slope).max(0.0));
                floor.cells.append(&mut wall.cells);
                false
            }
            _ => true,
        }
    });
    walls.extend(floors);
    walls
}
