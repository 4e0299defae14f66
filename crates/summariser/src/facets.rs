//! Chooses the facets that a proven sheet supports.
//!
//! The candidates are the faces of the corners' convex hull. Each cell is charged to the candidate
//! that has to move least to be cleared by it, and a candidate with no cell is left out.

use certificate::polygon::cross;
use certificate::{Facet, Sheet};
use grid::Complex;

use crate::hull::lower_hull;

/// A face of the hull, and how far in its cells have pushed it.
struct Candidate {
    normal: Complex,
    slope: f64,
    /// Its height on the hull.
    start: f64,
    /// The least heights of its cells, and of the poles when joined to them.
    heights: [f64; 3],
}

/// `None` if the sheet is flat.
pub fn choose(sheet: &Sheet) -> Option<Vec<Facet>> {
    let mut candidates = candidates(sheet)?;
    for edge in sheet.rim()? {
        charge(
            sheet,
            &edge,
            candidates
                .iter_mut()
                .filter(|candidate| candidate.slope == 0.0),
        );
    }
    let uses_energy = |cell: &&[u8; 3]| {
        cell.iter()
            .any(|&k| sheet.corners[usize::from(k)].share > 0.0)
    };
    for triangle in sheet.triangles.iter().filter(uses_energy) {
        charge(sheet, triangle, candidates.iter_mut());
    }
    let used = candidates
        .iter()
        .filter(|candidate| candidate.heights[0].is_finite());
    Some(used.map(Candidate::facet).collect())
}

fn candidates(sheet: &Sheet) -> Option<Vec<Candidate>> {
    let mut corners: Vec<u8> = sheet.triangles.concat();
    corners.sort_unstable();
    corners.dedup();
    let centre = sheet.corners[0].exchange[0];
    let point = |&corner: &u8| {
        let corner = &sheet.corners[usize::from(corner)];
        let [low, high] = corner.exchange;
        let is_inner = (low - centre).norm_sqr() < (high - centre).norm_sqr();
        (if is_inner { low } else { high }, corner.share)
    };
    let points: Vec<_> = corners.iter().map(point).collect();
    let hull = lower_hull(&points)?;
    let candidate = |face: &[usize], normal: Complex, slope: f64| {
        let length = normal.norm();
        let narrow = |value: f64| f64::from((value / length) as f32);
        let (normal, slope) = (
            Complex::new(narrow(normal.re), narrow(normal.im)),
            narrow(slope),
        );
        let heights = face
            .iter()
            .map(|&point| sheet.height(corners[point], normal, slope));
        let start = heights.fold(f64::NEG_INFINITY, f64::max);
        (length > 0.0 && slope >= 0.0).then_some(Candidate {
            normal,
            slope,
            start,
            heights: [f64::INFINITY; 3],
        })
    };
    let walls = hull.rim.iter().filter_map(|edge| {
        candidate(
            edge,
            (points[edge[0]].0 - points[edge[1]].0) * Complex::I,
            0.0,
        )
    });
    let floors = hull.triangles.iter().filter_map(|triangle| {
        let [a, b, c] = triangle.map(|point| points[point]);
        let (u, v) = (b.0 - a.0, c.0 - a.0);
        let uphill = (u * (c.1 - a.1) - v * (b.1 - a.1)) * Complex::I;
        candidate(triangle, uphill, cross(u, v))
    });
    Some(walls.chain(floors).collect())
}

fn charge<'a>(sheet: &Sheet, cell: &[u8], candidates: impl Iterator<Item = &'a mut Candidate>) {
    // The corners alone give a lower bound on the move, which rules out nearly every candidate.
    let at_corners = |candidate: &'a mut Candidate| {
        let heights = cell
            .iter()
            .map(|&corner| sheet.height(corner, candidate.normal, candidate.slope));
        (
            candidate.start - heights.fold(f64::INFINITY, f64::min),
            candidate,
        )
    };
    let mut ranked: Vec<_> = candidates.map(at_corners).collect();
    ranked.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
    let mut best: Option<(f64, [f64; 3], &mut Candidate)> = None;
    for (at_least, candidate) in ranked {
        if best.as_ref().is_some_and(|best| best.0 <= at_least) {
            break;
        }
        let heights = sheet.heights(cell, candidate.normal, candidate.slope);
        let moved = candidate.start - heights[0];
        if best.as_ref().is_none_or(|best| moved < best.0) {
            best = Some((moved, heights, candidate));
        }
    }
    if let Some((_, heights, candidate)) = best {
        candidate.heights = [0, 1, 2].map(|part| candidate.heights[part].min(heights[part]));
    }
}

impl Candidate {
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
