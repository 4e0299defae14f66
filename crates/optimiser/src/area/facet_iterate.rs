//! The part of an area's iterate that belongs to its facets, a period to a lane.
//!
//! The formulas are those of [`Hard`](crate::limit::Hard). But a facet keeps only its multiplier,
//! since its slack is quicker to work out again than to read. The multiplier is in single
//! precision, because it only weights a step: the next one corrects its rounding.

use super::facets::{Block, Facets, ROWS, add_products};
use super::table::Table;
use super::triangle::{add_multiple, place, sized};
use crate::barrier::{Aim, Reach, Step, Tally};
use crate::lanes::*;

/// Stands in for a slack that rounding has used up.
const LEAST_SLACK: f64 = 1e-14;

/// A number for each row of each block.
pub type Duals = Vec<[Singles; ROWS]>;

/// Its tables have the joined columns of each batch.
#[derive(Clone)]
pub struct FacetIterate<'a> {
    facets: &'a Facets,
    point: Table,
    /// How far every facet and link is still moved outwards. A full step brings it to zero.
    pub relaxation: f64,
    /// The last direction that aimed at zero.
    predictor: Table,
    pub(super) duals: Duals,
}

/// One row's slack and multiplier, and their changes along a direction.
struct Change<S: Simd> {
    now: [F64<S>; 2],
    d_slack: F64<S>,
    d_dual: F64<S>,
    per_slack: F64<S>,
}

impl<'a> FacetIterate<'a> {
    /// `point` must be strictly inside the relaxed set.
    pub fn new(facets: &'a Facets, point: Table, relaxation: f64, barrier: f64) -> Self {
        let mut duals = vec![[Singles::default(); ROWS]; facets.blocks()];
        let mut scaled = vec![[F64s::ZERO]; facets.joined];
        dispatch!(simd => {
            for (batch, blocks) in facets.batches.iter().enumerate() {
                facets.scale(simd, batch, [&point], &mut scaled);
                for block in blocks.clone() {
                    let [values] = facets.products(simd, block, &scaled);
                    for (dual, value) in duals[block].iter_mut().zip(values) {
                        *dual = singles(slack(value, relaxation).recip() * barrier);
                    }
                }
            }
        });
        Self {
            relaxation,
            ..Self::at(facets, point, duals)
        }
    }

    pub fn at(facets: &'a Facets, point: Table, duals: Duals) -> Self {
        Self {
            facets,
            point,
            relaxation: 0.0,
            predictor: zeros(facets),
            duals,
        }
    }

    /// The derivatives of each batch's barrier: the triangle of `Σ weight · a aᵀ`, and then
    /// `Σ a / slack`, which is the push for each unit of an aim's target.
    pub fn bends(&self) -> Table {
        let (facets, joined) = (self.facets, self.facets.joined);
        let mut bends = Table::zero(facets.batches.len(), place(joined, joined));
        let mut scaled = vec![[F64s::ZERO]; joined];
        let mut normals = vec![[F64s::ZERO; ROWS]; joined];
        sized!(joined, simd => {
            let (scaled, normals) = (&mut scaled[..joined], &mut normals[..joined]);
            for (batch, blocks) in facets.batches.iter().enumerate() {
                let (curvature, push) = bends[batch].split_at_mut(place(joined, 0));
                facets.scale(simd, batch, [&self.point], scaled);
                for block in blocks.clone() {
                    let (per_slacks, weights) = self.weights(simd, block, scaled);
                    let columns = normals.iter_mut().zip(&mut *push);
                    facets.each_column(simd, block, columns, #[inline(always)] |(kept, push), a| {
                        add_products(a, per_slacks, push);
                        for (kept, a) in kept.iter_mut().zip(a) {
                            kept.store(a);
                        }
                    });
                    add_squares(weights, normals, curvature);
                }
                facets.unscale(simd, batch, push);
                let units = &facets.units[batch];
                for (row, unit) in units.iter().enumerate() {
                    for (entry, other) in curvature[place(row, 0)..][..=row].iter_mut().zip(units) {
                        entry.store(entry.load(simd) * unit.load(simd) * other.load(simd));
                    }
                }
            }
        });
        bends
    }

    /// Takes the direction that aims at zero. Returns its reach, and the push for each unit of the
    /// next aim's correction.
    pub fn predict(&mut self, direction: Table) -> (Reach, Table) {
        let (mut pushes, joined) = (zeros(self.facets), self.facets.joined);
        let reach = sized!(joined, simd => {
            let mut tally = Tally::new(simd);
            let (vectors, aim) = (([&self.point, &direction], joined), Aim::default());
            self.sweep(simd, vectors, aim, Some(&mut pushes), #[inline(always)] |_, change| {
                tally.include(change.now, [change.d_slack, change.d_dual]);
                -change.d_slack * change.d_dual * change.per_slack
            });
            tally.reach()
        });
        self.predictor = direction;
        (reach, pushes)
    }

    /// Also returns the changes in the multipliers.
    pub fn respond(&self, direction: &Table, aim: Aim) -> (Reach, Duals) {
        let mut d_duals = vec![[Singles::default(); ROWS]; self.duals.len()];
        let joined = self.facets.joined;
        let reach = sized!(joined, simd => {
            let mut tally = Tally::new(simd);
            let vectors = ([&self.point, direction, &self.predictor], joined);
            self.sweep(simd, vectors, aim, None, #[inline(always)] |(block, row), change| {
                tally.include(change.now, [change.d_slack, change.d_dual]);
                d_duals[block][row] = singles(change.d_dual);
                change.d_dual
            });
            tally.reach()
        });
        (reach, d_duals)
    }

    pub fn advance(&mut self, direction: &Table, d_duals: &Duals, step: Step) {
        self.relaxation *= 1.0 - step.primal;
        dispatch!(simd => {
            add_multiple(F64::splat(simd, step.primal), &direction.cells, &mut self.point.cells);
            let duals = self.duals.as_flattened_mut().as_flattened_mut();
            for (dual, change) in duals.iter_mut().zip(d_duals.as_flattened().as_flattened()) {
                *dual += change * step.dual as f32;
            }
        });
    }

    /// The facets' terms of the Lagrangian and their gradient, with the multipliers that a full
    /// step would give, or zero where those are negative. The aim must have no correction.
    pub fn lagrangian(&self, direction: &Table, aim: Aim) -> (f64, Table) {
        let mut gradients = zeros(self.facets);
        let value = dispatch!(simd => {
            let (mut value, vectors) = (zero(simd), ([&self.point, direction], self.facets.joined));
            self.sweep(simd, vectors, aim, Some(&mut gradients), #[inline(always)] |_, change| {
                let [slack, dual] = change.now;
                let dual = (dual + change.d_dual).max(0.0);
                value -= dual * slack;
                dual
            });
            value.reduce_sum()
        });
        (value, gradients)
    }

    /// The normals, summed by their multipliers.
    pub fn forces(&self) -> Table {
        let mut forces = zeros(self.facets);
        let (vectors, aim) = (([&self.point], self.facets.joined), Aim::default());
        dispatch!(simd => {
            self.sweep(simd, vectors, aim, Some(&mut forces), #[inline(always)] |_, change| change.now[1])
        });
        forces
    }

    /// The push that comes of taking back the relaxation.
    pub fn tightening(&self) -> Table {
        let mut pushes = zeros(self.facets);
        if self.relaxation > 0.0 {
            let (vectors, aim) = (([&self.point], self.facets.joined), Aim::default());
            dispatch!(simd => {
                self.sweep(simd, vectors, aim, Some(&mut pushes), #[inline(always)] |_, change| {
                    change.now[1] * change.per_slack * self.relaxation
                })
            });
        }
        pushes
    }

    /// The reciprocals of a block's slacks, and its weights.
    #[inline(always)]
    fn weights<S: Simd>(&self, simd: S, block: usize, x: &[[F64s; 1]]) -> (Block<S>, Block<S>) {
        let [mut per_slacks] = self.facets.products(simd, block, x);
        let mut weights = widen_all(simd, &self.duals[block]);
        for (per_slack, weight) in per_slacks.iter_mut().zip(&mut weights) {
            *per_slack = slack(*per_slack, self.relaxation).recip();
            *weight *= *per_slack;
        }
        (per_slacks, weights)
    }

    /// Calls `visit` with each row's change, and adds what it returns times the normal to `sums`.
    /// The vectors are the point, and perhaps the direction and then the predictor.
    #[inline(always)]
    fn sweep<S: Simd, const K: usize>(
        &self,
        simd: S,
        (vectors, joined): ([&Table; K], usize),
        aim: Aim,
        mut sums: Option<&mut Table>,
        mut visit: impl FnMut((usize, usize), Change<S>) -> F64<S>,
    ) {
        let (facets, relaxation) = (self.facets, self.relaxation);
        let scaled = &mut vec![[F64s::ZERO; K]; joined][..joined];
        for (batch, blocks) in facets.batches.iter().enumerate() {
            facets.scale(simd, batch, vectors, scaled);
            for block in blocks.clone() {
                let products = facets.products(simd, block, scaled);
                let mut multiples = widen_all(simd, &self.duals[block]);
                for (row, multiple) in multiples.iter_mut().enumerate() {
                    let now @ [slack, dual] = [slack(products[0][row], relaxation), *multiple];
                    // Written as the tally has it, so that they share one division.
                    let per_slack = (slack * dual).recip() * dual;
                    let mut product = F64::splat(simd, aim.target);
                    if let Some(predicted) = products.get(2) {
                        let rise = predicted[row] + relaxation;
                        let d_dual = rise.mul_sub(per_slack, 1.0) * dual;
                        product = (rise * aim.correction).mul_add(d_dual, product);
                    }
                    let rise = products.get(1).map_or(zero(simd), |rises| rises[row]) + relaxation;
                    let d_dual = dual.mul_add(rise, product).mul_sub(per_slack, dual);
                    let change = Change {
                        now,
                        d_slack: -rise,
                        d_dual,
                        per_slack,
                    };
                    *multiple = visit((block, row), change);
                }
                if let Some(sums) = &mut sums {
                    facets.add_normals(block, multiples, &mut sums[batch][..joined]);
                }
            }
            if let Some(sums) = &mut sums {
                facets.unscale(simd, batch, &mut sums[batch]);
            }
        }
    }
}

fn zeros(facets: &Facets) -> Table {
    Table::zero(facets.batches.len(), facets.joined)
}

#[inline(always)]
fn slack<S: Simd>(excess: F64<S>, relaxation: f64) -> F64<S> {
    (-excess + relaxation).max(LEAST_SLACK)
}

/// Adds the lower triangle of `Σ weight · a aᵀ` over a block.
#[inline(always)]
fn add_squares<S: Simd>(weights: Block<S>, normals: &[[F64s; ROWS]], sums: &mut [F64s]) {
    let simd = weights[0].simd;
    for (row, a) in normals.iter().enumerate() {
        let mut weighted = weights;
        for (weighted, a) in weighted.iter_mut().zip(a) {
            *weighted *= a.load(simd);
        }
        for (sum, b) in sums[place(row, 0)..][..=row].iter_mut().zip(normals) {
            add_products(weighted, widen_all(simd, b), sum);
        }
    }
}
