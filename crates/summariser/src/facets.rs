//! Chooses the facets that a proven sheet supports.
//!
//! The candidates are the faces of the corners' convex hull. Each cell is charged to the candidate
//! that has to move least to be cleared by it, and a candidate with no cell is left out.

use certificate::polygon::{cross, dot};
use certificate::{Facet, Sheet, least_use};
use grid::Complex;

use crate::hull::lower_hull;

/// How far a face must save the set from moving in to be worth publishing, as a share of its radius.
const WALL_WORTH: f64 = 5e-4;
/// The same for a face that only says how much energy some distance from the anchor takes.
const FLOOR_WORTH: f64 = 6e-3;

/// How much more a cut counts where it takes from the period's whole reach.
const RIM_WEIGHT: f64 = 3.0;
/// The same where it takes from what costs no energy.
const GROUND_WEIGHT: f64 = 10.0;
/// The same where a triangle moves a wall further in than the rim needs. More energy use wins back
/// what any other face gives up, but never this.
const WALL_WEIGHT: f64 = 100.0;
const FAR_PULL: f64 = 0.02;
/// A setpoint may pass a facet by 1e-6, which must stay well within the 1 kVA that it may miss by.
const MOST_DIVISOR: f64 = 128.0;

/// A face of the hull, and how far in its cells have pushed it.
struct Candidate {
    normal: Complex,
    slope: f64,
    /// Each corner's height.
    corners: Vec<f64>,
    /// The greatest of those, at which it cuts nothing off.
    start: f64,
    /// The greatest among the corners of the rim, at which it leaves the period's reach whole.
    rim_start: f64,
    /// How much more a cut below that counts.
    rim_weight: f64,
    /// The greatest among the corners that use no energy.
    ground_start: f64,
    /// It is used only to save moving another face in by this much.
    worth: f64,
    /// The least heights of its cells, and of the poles when joined to them.
    heights: [f64; 3],
}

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

/// Facets that the sheet supports, with the least energy use at which they leave any exchange. It
/// tries harder while that is over `enough`. `None` if the sheet is flat, or surrounds nothing.
pub fn choose(sheet: &Sheet, enough: f64) -> Option<(Vec<Facet>, f64)> {
    let mut best: Option<(Vec<Facet>, f64)> = None;
    for care in [Care::Reach, Care::Ground, Care::Winding] {
        let facets = assign(sheet, care)?;
        let least = sheet
            .supports(&facets)
            .ok()
            .and_then(|()| least_use(&facets));
        if let Some(least) = least.filter(|least| best.as_ref().is_none_or(|best| *least < best.1))
        {
            best = Some((facets, least));
            if least <= enough {
                break;
            }
        }
    }
    best
}

fn assign(sheet: &Sheet, care: Care) -> Option<Vec<Facet>> {
    let is_thin = care == Care::Winding;
    let mut candidates = candidates(sheet)?;
    if care == Care::Reach {
        candidates
            .iter_mut()
            .for_each(|candidate| candidate.ground_start = f64::NEG_INFINITY);
    }
    let walls = candidates
        .iter()
        .take_while(|candidate| candidate.slope == 0.0)
        .count();
    charge(
        sheet,
        sheet.rim().iter().map(|edge| &edge[..]),
        &mut candidates[..walls],
        is_thin,
    );
    for wall in &mut candidates[..walls] {
        wall.rim_weight = WALL_WEIGHT;
    }
    let uses_energy = |cell: &&[u8; 3]| {
        cell.iter()
            .any(|&k| sheet.corners[usize::from(k)].share > 0.0)
    };
    charge(
        sheet,
        sheet
            .triangles
            .iter()
            .filter(uses_energy)
            .map(|cell| &cell[..]),
        &mut candidates,
        is_thin,
    );
    let used = candidates
        .iter()
        .filter(|candidate| candidate.heights[0].is_finite());
    Some(balanced(used.map(Candidate::facet).collect()))
}

/// Divides the facets by a power of two that brings their largest coefficient near 1, like the
/// links'. A simplex solver's rounding error in a row grows with the row's size.
fn balanced(mut facets: Vec<Facet>) -> Vec<Facet> {
    let coefficients = facets
        .iter()
        .flat_map(|facet| [facet.slope, facet.poles[0], facet.poles[1]]);
    let largest = coefficients.map(f64::abs).fold(1.0, f64::max);
    let divisor = largest.log2().ceil().exp2().min(MOST_DIVISOR);
    for facet in &mut facets {
        *facet = Facet {
            normal: facet.normal / divisor,
            slope: facet.slope / divisor,
            poles: facet.poles.map(|weight| weight / divisor),
            bound: facet.bound / divisor,
        };
    }
    facets
}

fn candidates(sheet: &Sheet) -> Option<Vec<Candidate>> {
    let mut used: Vec<u8> = sheet.triangles.concat();
    used.sort_unstable();
    used.dedup();
    // The centre is no part of the outline, and may lie outside a lowest ring that falls short.
    used.retain(|&corner| corner != 0);
    let exchange = |corner: &u8| sheet.corners[usize::from(*corner)].exchange;
    let middle = used
        .iter()
        .map(|corner| exchange(corner)[0])
        .sum::<Complex>()
        / used.len() as f64;
    let offsets = || used.iter().map(|corner| exchange(corner)[0] - middle);
    let spread: Complex = offsets()
        .map(|offset| Complex::new(offset.re.powi(2), offset.im.powi(2)))
        .sum();
    let size = (spread.l1_norm() / used.len() as f64).sqrt();
    // Of a corner's two ends, the one that counts reaches less far along an ellipse's normal there.
    let point = |corner: &u8| {
        let [low, high] = exchange(corner);
        let outward = Complex::new((low - middle).re * spread.im, (low - middle).im * spread.re);
        (
            if dot(outward, high - low) > 0.0 {
                low
            } else {
                high
            },
            sheet.corners[usize::from(*corner)].share,
        )
    };
    let points: Vec<_> = used.iter().map(point).collect();
    let hull = lower_hull(&points)?;
    let rim = sheet.rim();
    let candidate = |normal: Complex, slope: f64, worth: f64| {
        let length = normal.norm();
        let narrow = |value: f64| f64::from((value / length) as f32);
        let (normal, slope) = (
            Complex::new(narrow(normal.re), narrow(normal.im)),
            narrow(slope),
        );
        let corners: Vec<f64> = (0..sheet.corners.len())
            .map(|k| sheet.height(k as u8, normal, slope))
            .collect();
        let start = used
            .iter()
            .map(|&k| corners[usize::from(k)])
            .fold(f64::NEG_INFINITY, f64::max);
        let grounded = used
            .iter()
            .map(|&k| usize::from(k))
            .filter(|&k| sheet.corners[k].share == 0.0);
        let ground_start = grounded
            .map(|k| corners[k])
            .fold(f64::NEG_INFINITY, f64::max);
        let rim_start = rim
            .iter()
            .map(|edge| corners[usize::from(edge[0])])
            .fold(f64::NEG_INFINITY, f64::max);
        (length > 0.0 && slope >= 0.0).then_some(Candidate {
            rim_start,
            rim_weight: RIM_WEIGHT,
            ground_start,
            normal,
            slope,
            corners,
            start,
            worth: worth * size,
            heights: [f64::INFINITY; 3],
        })
    };
    let walls = hull.rim.iter().filter_map(|edge| {
        candidate(
            (points[edge[0]].0 - points[edge[1]].0) * Complex::I,
            0.0,
            WALL_WORTH,
        )
    });
    // An inner corner that was pulled far in would push the hull's face through the rim. The plane of
    // its own triangle turns about the rim instead.
    let is_pulled = |corner: &u8| sheet.corners[usize::from(*corner)].pull > FAR_PULL;
    let strained = sheet
        .triangles
        .iter()
        .filter(|triangle| triangle.iter().any(is_pulled) && !triangle.contains(&0));
    let faces = hull
        .triangles
        .iter()
        .map(|triangle| triangle.map(|index| points[index]));
    let floors = faces
        .chain(strained.map(|triangle| triangle.each_ref().map(point)))
        .filter_map(|[a, b, c]| {
            let (u, v) = (b.0 - a.0, c.0 - a.0);
            let uphill = (u * (c.1 - a.1) - v * (b.1 - a.1)) * Complex::I;
            let is_grounded = a.1.min(b.1).min(c.1) == 0.0;
            candidate(
                uphill,
                cross(u, v),
                if is_grounded { WALL_WORTH } else { FLOOR_WORTH },
            )
        });
    Some(walls.chain(floors).collect())
}

/// Cells that need the largest moves go first, so that the rest can often share them.
fn charge<'a>(
    sheet: &Sheet,
    cells: impl Iterator<Item = &'a [u8]>,
    candidates: &mut [Candidate],
    is_thin: bool,
) {
    let mut cells: Vec<_> = cells
        .filter_map(|cell| Some((cheapest(sheet, cell, candidates, is_thin)?.0, cell)))
        .collect();
    cells.sort_by(|a, b| b.0.total_cmp(&a.0));
    for (_, cell) in cells {
        if let Some((_, index, heights)) = cheapest(sheet, cell, candidates, is_thin) {
            let candidate = &mut candidates[index];
            candidate.heights = [0, 1, 2].map(|part| candidate.heights[part].min(heights[part]));
        }
    }
}

/// The candidate that loses least by taking a cell, with that loss and the cell's heights.
fn cheapest(
    sheet: &Sheet,
    cell: &[u8],
    candidates: &[Candidate],
    is_thin: bool,
) -> Option<(f64, usize, [f64; 3])> {
    let outward = match *cell {
        [tail, head] if is_thin => {
            let [tail, head] =
                [tail, head].map(|corner| sheet.corners[usize::from(corner)].exchange[0]);
            (tail - head) * Complex::I
        }
        _ => Complex::ZERO,
    };
    // The corners alone give a lower bound on the loss, which rules out nearly every candidate.
    let at_corners = |candidate: &Candidate| {
        let heights = cell
            .iter()
            .map(|&corner| candidate.corners[usize::from(corner)]);
        let faces_away = dot(outward, candidate.normal) < 0.0;
        if faces_away {
            f64::INFINITY
        } else {
            candidate.loss(heights.fold(f64::INFINITY, f64::min))
        }
    };
    let mut at_least: Vec<f64> = candidates.iter().map(at_corners).collect();
    let mut best: Option<(f64, usize, [f64; 3])> = None;
    loop {
        let index = (0..at_least.len()).min_by(|&a, &b| at_least[a].total_cmp(&at_least[b]))?;
        if at_least[index] >= best.map_or(f64::INFINITY, |best| best.0) {
            return best;
        }
        at_least[index] = f64::INFINITY;
        let candidate = &candidates[index];
        let heights = sheet.heights(cell, candidate.normal, candidate.slope);
        if best.is_none_or(|best| candidate.loss(heights[0]) < best.0) {
            best = Some((candidate.loss(heights[0]), index, heights));
        }
    }
}

impl Candidate {
    /// What the set loses if this face moves in to a height. The part cut off widens as it goes.
    fn loss(&self, height: f64) -> f64 {
        let part = |depth: f64| depth.max(0.0) * depth.max(0.0).sqrt();
        let cut = |height: f64| {
            part(self.start - height)
                + self.rim_weight * part(self.rim_start - height)
                + GROUND_WEIGHT * part(self.ground_start - height)
        };
        let opening = if self.heights[0].is_finite() {
            0.0
        } else {
            part(self.worth)
        };
        opening + (cut(height) - cut(self.heights[0])).max(0.0)
    }

    /// Rounded inwards to single precision.
    fn facet(&self) -> Facet {
        let [own, charge, release] = self.heights;
        let bound = f64::from((own as f32).next_down());
        let weight = |height: f64| {
            if height.is_finite() {
                ((bound - height) as f32).next_up().into()
            } else {
                0.0
            }
        };
        Facet {
            normal: self.normal,
            slope: self.slope,
            poles: [charge, release].map(weight),
            bound,
        }
    }
}
