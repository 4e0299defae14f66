//! Charges each cell to the candidate that loses least by moving in until the cell clears it.

use certificate::{Cell, Planes, Triangulation};
use grid::Complex;
use grid::lanes::dispatch;

use super::face::Face;
use super::shape::Shape;

/// The `energy_use` that one period can usually have, which wins back what a floor cuts off the boundary.
pub const USE_AT_HAND: f64 = 0.9;
/// Keeps the costs of a set with no width finite.
const MOST_SCALE: f64 = 1e6;
/// Room for a candidate's index. A triangulation of 256 corners has fewer cells than this.
const INDEX_BITS: u32 = 1023;

/// How much more a cut counts where it takes from the period's whole reach, for a wall and for a
/// sloping plane, and where it takes from what costs no energy.
#[derive(Clone, Copy)]
pub struct Weights {
    pub wall: f32,
    pub boundary: f32,
    pub ground: f32,
    /// Whether a cut counts as its share of the set's extent along its normal.
    pub is_relative: bool,
}

/// What each candidate loses by moving in to any height.
struct Costs {
    /// The greatest height of any corner, at which it cuts nothing off.
    starts: Vec<f64>,
    /// How far within that it starts to cut the boundary, and the corners that use no energy.
    to_boundary: Vec<f32>,
    to_ground: Vec<f32>,
    boundary_weights: Vec<f32>,
    ground_weight: f32,
    /// The factor on each one's whole cost.
    scales: Vec<f32>,
}

impl Costs {
    /// `heights` has every candidate's height at each corner in turn.
    #[inline(always)]
    fn new(
        triangulation: &Triangulation,
        shape: &Shape,
        faces: &[Face],
        heights: &[f64],
        weights: Weights,
    ) -> Self {
        let boundary = || shape.boundary.iter().map(|edge| edge.corners[0]);
        let top = boundary().map(|slot| triangulation.corner(slot).share);
        let spare_use = (USE_AT_HAND - top.fold(0.0, f64::max)).max(0.0);
        let outline = || shape.outline.iter().copied();
        let grounded = outline().filter(|&slot| triangulation.corner(slot).share == 0.0);
        let starts = highest(heights, faces.len(), outline());
        let at_boundary = highest(heights, faces.len(), boundary());
        let at_ground = highest(heights, faces.len(), grounded);
        let to_boundary =
            |k: usize| (starts[k] - at_boundary[k] + faces[k].slope * spare_use) as f32;
        let boundary_weight = |face: &Face| {
            if face.slope == 0.0 {
                weights.wall
            } else {
                weights.boundary
            }
        };
        let scale = |face: &Face| match weights.is_relative {
            true => part((shape.radius / shape.extent(face.normal)).min(MOST_SCALE) as f32),
            false => 1.0,
        };
        Self {
            scales: faces.iter().map(scale).collect(),
            to_boundary: (0..faces.len()).map(to_boundary).collect(),
            to_ground: (starts.iter().zip(at_ground))
                .map(|(start, at)| (start - at) as f32)
                .collect(),
            boundary_weights: faces.iter().map(boundary_weight).collect(),
            ground_weight: weights.ground,
            starts,
        }
    }

    /// A function of a candidate and a height. Its slices of one length let a loop over it vectorise.
    #[inline(always)]
    fn curve(&self, count: usize) -> impl Fn(usize, f64) -> f32 {
        let (starts, boundary_weights) = (&self.starts[..count], &self.boundary_weights[..count]);
        let (to_boundary, to_ground) = (&self.to_boundary[..count], &self.to_ground[..count]);
        let scales = &self.scales[..count];
        #[inline(always)]
        move |k, height| {
            let depth = (starts[k] - height) as f32;
            let cost = part(depth)
                + boundary_weights[k] * part(depth - to_boundary[k])
                + self.ground_weight * part(depth - to_ground[k]);
            cost * scales[k]
        }
    }

    fn at(&self, candidate: usize, height: f64) -> f32 {
        self.curve(candidate + 1)(candidate, height)
    }
}

/// Each candidate's greatest height at some corners.
#[inline(always)]
fn highest(heights: &[f64], count: usize, slots: impl Iterator<Item = u8>) -> Vec<f64> {
    let mut most = vec![f64::MIN; count];
    for slot in slots {
        for (most, &height) in most.iter_mut().zip(&heights[usize::from(slot) * count..]) {
            *most = if height > *most { height } else { *most };
        }
    }
    most
}

/// The part of a set that a cut takes off widens as it goes.
#[inline(always)]
fn part(depth: f32) -> f32 {
    let depth = larger(depth, 0.0);
    depth * depth.sqrt()
}

/// One instruction, where `max` takes three.
#[inline(always)]
fn larger(one: f32, other: f32) -> f32 {
    if one > other { one } else { other }
}

/// Gives each cell to one of the candidates whose normals it `admits`, and returns those that have
/// any. Cells that need the largest moves go first, so that the rest can often share them.
pub fn charge(
    triangulation: &Triangulation,
    shape: &Shape,
    candidates: Vec<Face>,
    weights: Weights,
    cells: &[Cell],
    admits: impl Fn(&Cell, Complex) -> bool,
) -> Option<Vec<Face>> {
    let mut auction = Auction::new(triangulation, shape, candidates, weights);
    let mut order = Vec::with_capacity(cells.len());
    for cell in cells {
        order.push((auction.cheapest(cell, &admits)?.0, cell));
    }
    order.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
    for (_, cell) in order {
        let (_, index, height) = auction.cheapest(cell, &admits)?;
        let face = &mut auction.candidates[index];
        face.cells.push(*cell);
        face.height = face.height.min(height);
        auction.spent[index] = auction.costs.at(index, face.height);
        auction.opening[index] = 0.0;
    }
    auction.candidates.retain(|face| !face.cells.is_empty());
    Some(auction.candidates)
}

/// Candidates, and what each would lose by taking a cell.
struct Auction<'a> {
    triangulation: &'a Triangulation,
    candidates: Vec<Face>,
    costs: Costs,
    /// For each corner, every candidate's cost at that corner's height.
    at_corners: Vec<f32>,
    /// What each has lost already, and what it costs to start using it.
    spent: Vec<f32>,
    opening: Vec<f32>,
    /// Working space: a lower bound on each one's loss, with its index in the low bits. Numbers that
    /// aren't negative are in the order of their bits, so one vectorised search finds both.
    at_least: Vec<u32>,
}

impl<'a> Auction<'a> {
    fn new(
        triangulation: &'a Triangulation,
        shape: &Shape,
        candidates: Vec<Face>,
        weights: Weights,
    ) -> Self {
        let count = candidates.len();
        let planes: Planes = candidates.iter().map(|it| (it.normal, it.slope)).collect();
        let heights = triangulation.corner_heights(&planes);
        let mut at_corners = vec![0.0; heights.len()];
        let costs = dispatch!(_simd => {
            let costs = Costs::new(triangulation, shape, &candidates, &heights, weights);
            for first in (0..heights.len()).step_by(count.max(1)) {
                let (row, heights) = (&mut at_corners[first..][..count], &heights[first..][..count]);
                let cost = costs.curve(count);
                for k in 0..count {
                    row[k] = cost(k, heights[k]);
                }
            }
            costs
        });
        let spent = |(index, it): (usize, &Face)| costs.at(index, it.height);
        let opening = |it: &Face| match it.height.is_finite() {
            true => 0.0,
            false => part(it.worth as f32),
        };
        Self {
            triangulation,
            spent: candidates.iter().enumerate().map(spent).collect(),
            opening: candidates.iter().map(opening).collect(),
            at_least: vec![0; count],
            candidates,
            costs,
            at_corners,
        }
    }

    /// The candidate that loses least by taking a cell, with that loss and the cell's height.
    fn cheapest(
        &mut self,
        cell: &Cell,
        admits: impl Fn(&Cell, Complex) -> bool,
    ) -> Option<(f32, usize, f64)> {
        let count = self.candidates.len();
        let loss = |cost: f32, spent: f32, opening: f32| opening + larger(cost - spent, 0.0);
        // The corners alone give a lower bound on the loss, which rules out nearly every candidate.
        let [a, b, c] = (cell.corners).map(|k| &self.at_corners[usize::from(k) * count..]);
        let mut best: Option<(f32, usize, f64)> = None;
        dispatch!(_simd => {
            let at_least = &mut self.at_least[..];
            let count = at_least.len();
            let (a, b, c) = (&a[..count], &b[..count], &c[..count]);
            let (spent, opening) = (&self.spent[..count], &self.opening[..count]);
            for k in 0..count {
                let loss = loss(larger(larger(a[k], b[k]), c[k]), spent[k], opening[k]);
                at_least[k] = loss.to_bits() & !INDEX_BITS | k as u32;
            }
            while let least = at_least.iter().fold(u32::MAX, |least, &it| least.min(it))
                && least < best.map_or(f32::INFINITY, |best| best.0).to_bits()
            {
                let index = (least & INDEX_BITS) as usize;
                at_least[index] = u32::MAX;
                let Face { normal, slope, .. } = self.candidates[index];
                if admits(cell, normal) {
                    let height = self.triangulation.height(cell, normal, slope);
                    let lost = loss(self.costs.at(index, height), spent[index], opening[index]);
                    if best.is_none_or(|best| lost < best.0) {
                        best = Some((lost, index, height));
                    }
                }
            }
            best
        })
    }
}
