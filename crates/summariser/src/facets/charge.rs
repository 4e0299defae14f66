//! Charges each cell to the candidate that loses least by moving in until the cell clears it.

use certificate::{Cell, Sheet};
use grid::Complex;
use grid::lanes::dispatch;

use super::face::Face;
use super::shape::Shape;

/// The `energy_use` that one period can usually have, which wins back what a floor cuts off the rim.
const USE_AT_HAND: f64 = 0.9;

/// How much more a cut counts where it takes from the period's whole reach, for a wall and for a
/// sloping plane, and where it takes from what costs no energy.
#[derive(Clone, Copy)]
pub struct Weights {
    pub wall: f32,
    pub rim: f32,
    pub ground: f32,
}

/// What a candidate loses by moving in to any height.
#[derive(Clone, Copy)]
struct Cost {
    /// The greatest height of any corner, at which it cuts nothing off.
    start: f64,
    /// How far within that it starts to cut the rim, and the corners that use no energy.
    depths: [f32; 2],
    weights: [f32; 2],
}

impl Cost {
    #[inline(always)]
    fn at_depth(&self, depth: f32) -> f32 {
        let [rim, ground] = [0, 1].map(|k| self.weights[k] * part(depth - self.depths[k]));
        part(depth) + rim + ground
    }

    fn at(&self, height: f64) -> f32 {
        self.at_depth((self.start - height) as f32)
    }
}

/// The part of a set that a cut takes off widens as it goes.
#[inline(always)]
fn part(depth: f32) -> f32 {
    let depth = if depth > 0.0 { depth } else { 0.0 };
    depth * depth.sqrt()
}

/// Gives each cell to one of the candidates whose normals it `admits`, and returns those that have
/// any. Cells that need the largest moves go first, so that the rest can often share them.
pub fn charge(
    sheet: &Sheet,
    shape: &Shape,
    candidates: Vec<Face>,
    weights: Weights,
    cells: &[Cell],
    admits: impl Fn(&Cell, Complex) -> bool,
) -> Option<Vec<Face>> {
    let mut auction = Auction::new(sheet, shape, candidates, weights);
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
        auction.spent[index] = auction.costs[index].at(face.height);
        auction.opening[index] = 0.0;
    }
    auction.candidates.retain(|face| !face.cells.is_empty());
    Some(auction.candidates)
}

/// Candidates, and what each would lose by taking a cell.
struct Auction<'a> {
    sheet: &'a Sheet,
    candidates: Vec<Face>,
    costs: Vec<Cost>,
    /// For each corner, every candidate's cost at that corner's height.
    at_corners: Vec<f32>,
    /// What each has lost already, and what it costs to start using it.
    spent: Vec<f32>,
    opening: Vec<f32>,
    /// Working space: a lower bound on each one's loss.
    at_least: Vec<f32>,
}

impl<'a> Auction<'a> {
    fn new(sheet: &'a Sheet, shape: &Shape, candidates: Vec<Face>, weights: Weights) -> Self {
        let count = candidates.len();
        let mut at_corners = vec![0.0; sheet.corners.len() * count];
        let mut heights = vec![0.0; sheet.corners.len()];
        let mut depths = vec![0.0; sheet.corners.len()];
        let mut costs = Vec::with_capacity(count);
        let is_grounded = |slot: &u8| sheet.corner(*slot).share == 0.0;
        let grounded: Vec<u8> = shape.outline.iter().copied().filter(is_grounded).collect();
        let rim: Vec<u8> = shape.rim.iter().map(|edge| edge.corners[0]).collect();
        let top = rim.iter().map(|&slot| sheet.corner(slot).share);
        let spare_use = (USE_AT_HAND - top.fold(0.0, f64::max)).max(0.0);
        dispatch!(_simd => for (index, candidate) in candidates.iter().enumerate() {
            for (height, corner) in heights.iter_mut().zip(&sheet.corners) {
                *height = corner.height(candidate.normal, candidate.slope);
            }
            let highest = |slots: &[u8]| {
                let heights = slots.iter().map(|&slot| heights[usize::from(slot)]);
                heights.fold(f64::MIN, |most, height| if height > most { height } else { most })
            };
            let start = highest(&shape.outline);
            let at_rim = if candidate.slope == 0.0 { weights.wall } else { weights.rim };
            let cost = Cost {
                start,
                depths: [highest(&rim) - candidate.slope * spare_use, highest(&grounded)]
                    .map(|height| (start - height) as f32),
                weights: [at_rim, weights.ground],
            };
            for (depth, height) in depths.iter_mut().zip(&heights) {
                *depth = cost.at_depth((start - height) as f32);
            }
            for (row, depth) in at_corners.chunks_exact_mut(count).zip(&depths) {
                row[index] = *depth;
            }
            costs.push(cost);
        });
        let spent = |(cost, it): (&Cost, &Face)| cost.at(it.height);
        let opening = |it: &Face| match it.height.is_finite() {
            true => 0.0,
            false => part(it.worth as f32),
        };
        Self {
            sheet,
            spent: costs.iter().zip(&candidates).map(spent).collect(),
            opening: candidates.iter().map(opening).collect(),
            at_least: vec![0.0; count],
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
        let loss = |cost: f32, spent: f32, opening: f32| opening + (cost - spent).max(0.0);
        // The corners alone give a lower bound on the loss, which rules out nearly every candidate.
        let [a, b, c] = (cell.corners).map(|k| &self.at_corners[usize::from(k) * count..][..count]);
        let (spent, opening) = (&self.spent[..count], &self.opening[..count]);
        let at_least = &mut self.at_least[..count];
        let mut best: Option<(f32, usize, f64)> = None;
        dispatch!(_simd => {
            for k in 0..count {
                at_least[k] = loss(a[k].max(b[k]).max(c[k]), spent[k], opening[k]);
            }
            // Numbers that aren't negative are in the order of their bits, which vectorises.
            while let Some(least) = at_least.iter().map(|loss| loss.to_bits()).min()
                && f32::from_bits(least) < best.map_or(f32::INFINITY, |best| best.0)
            {
                let index = at_least.iter().position(|loss| loss.to_bits() == least)?;
                at_least[index] = f32::INFINITY;
                let Face { normal, slope, .. } = self.candidates[index];
                if admits(cell, normal) {
                    let height = self.sheet.height(cell, normal, slope);
                    let lost = loss(self.costs[index].at(height), spent[index], opening[index]);
                    if best.is_none_or(|best| lost < best.0) {
                        best = Some((lost, index, height));
                    }
                }
            }
            best
        })
    }
}
