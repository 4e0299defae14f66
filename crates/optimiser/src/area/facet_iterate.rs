//! The part of an area's iterate that belongs to its facets, a period to a lane.
//!
//! The formulas are those of [`Hard`](crate::limit::Hard). But a facet keeps only its multiplier,
//! since its slack is quicker to work out again than to read. The multiplier is in single
//! precision, because it only weights a step: the next one corrects its rounding.

use super::Point;
use super::columns::{Columns, NARROW, Triangle, WIDTH};
use super::facets::{Batch, Facets, Rows, dot};
use crate::barrier::{Aim, Reach, Step, Tally};
use crate::lanes::*;

/// Stands in for a slack that rounding has used up.
const LEAST_SLACK: f64 = 1e-14;

#[derive(Clone)]
pub struct FacetIterate<'a> {
    pub place: Place,
    narrow: Duals<'a, NARROW>,
    wide: Duals<'a, WIDTH>,
}

#[derive(Clone)]
pub struct Place {
    pub point: Point,
    /// How far every facet and link is still moved outwards. A full step brings it to zero.
    pub relaxation: f64,
    /// The last direction that aimed at zero.
    predictor: Point,
}

/// The derivatives of one batch's barrier.
#[derive(Clone, Default)]
pub struct Bend {
    /// `Σ weight · a aᵀ`.
    pub curvature: Triangle,
    /// `Σ a / slack`: the push for each unit of an aim's target.
    pub push: Columns,
}

/// The changes in the narrow rows' multipliers, and in the wide ones'.
pub struct DualChanges([Vec<Singles>; 2]);

/// A multiplier for each row.
#[derive(Clone)]
struct Duals<'a, const N: usize> {
    rows: &'a Rows<N>,
    values: Vec<Singles>,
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
    pub fn new(facets: &'a Facets, point: Point, relaxation: f64, barrier: f64) -> Self {
        let place = Place {
            predictor: vec![Columns::default(); point.len()],
            point,
            relaxation,
        };
        Self {
            narrow: Duals::centred(&facets.narrow, &place, barrier),
            wide: Duals::centred(&facets.wide, &place, barrier),
            place,
        }
    }

    pub fn bends(&self) -> Vec<Bend> {
        let mut bends = vec![Bend::default(); self.place.point.len()];
        self.narrow.add_bends(&self.place, &mut bends);
        self.wide.add_bends(&self.place, &mut bends);
        bends
    }

    /// Takes the direction that aims at zero. Returns its reach, and the push for each unit of the
    /// next aim's correction.
    pub fn predict(&mut self, direction: Point) -> (Reach, Point) {
        let mut pushes = vec![Columns::default(); direction.len()];
        let narrow = self.narrow.predict(&self.place, &direction, &mut pushes);
        let wide = self.wide.predict(&self.place, &direction, &mut pushes);
        self.place.predictor = direction;
        (narrow.and(wide), pushes)
    }

    pub fn respond(&self, direction: &Point, aim: Aim) -> (Reach, DualChanges) {
        let narrow = self.narrow.respond(&self.place, direction, aim);
        let wide = self.wide.respond(&self.place, direction, aim);
        (narrow.0.and(wide.0), DualChanges([narrow.1, wide.1]))
    }

    pub fn advance(&mut self, direction: &Point, changes: &DualChanges, step: Step) {
        self.place.relaxation *= 1.0 - step.primal;
        let duals = [&mut self.narrow.values, &mut self.wide.values];
        dispatch!(simd => {
            for (x, change) in self.place.point.iter_mut().zip(direction) {
                for (x, change) in x.0.iter_mut().zip(&change.0) {
                    x.accumulate(change.load(simd) * step.primal);
                }
            }
            for (duals, changes) in duals.into_iter().zip(&changes.0) {
                for (dual, change) in duals.as_flattened_mut().iter_mut().zip(changes.as_flattened()) {
                    *dual += change * step.dual as f32;
                }
            }
        });
    }

    /// The facets' terms of the Lagrangian and their gradient, with the multipliers that a full
    /// step would give, or zero where those are negative.
    pub fn lagrangian(&self, direction: &Point, aim: Aim) -> (f64, Point) {
        let (place, mut gradients) = (&self.place, vec![Columns::default(); direction.len()]);
        let narrow = self
            .narrow
            .lagrangian(place, direction, aim, &mut gradients);
        let wide = self.wide.lagrangian(place, direction, aim, &mut gradients);
        (narrow + wide, gradients)
    }

    /// The push that comes of taking back the relaxation.
    pub fn tightening(&self) -> Point {
        let mut pushes = vec![Columns::default(); self.place.point.len()];
        self.narrow.add_tightening(&self.place, &mut pushes);
        self.wide.add_tightening(&self.place, &mut pushes);
        pushes
    }
}

impl<'a, const N: usize> Duals<'a, N> {
    fn centred(rows: &'a Rows<N>, place: &Place, barrier: f64) -> Self {
        let mut values = vec![Singles::default(); rows.count()];
        dispatch!(simd => {
            for (batch, x) in rows.batches.iter().zip(&place.point) {
                rows.each_slack(simd, (batch, x, place.relaxation), #[inline(always)] |row, _, slack| {
                    values[row] = singles(slack.max(LEAST_SLACK).recip() * barrier);
                });
            }
        });
        Self { rows, values }
    }

    fn add_bends(&self, place: &Place, bends: &mut [Bend]) {
        dispatch!(simd => {
            for (index, (batch, bend)) in self.rows.batches.iter().zip(bends).enumerate() {
                let (mut products, mut sums) = ([[zero(simd); N]; N], [zero(simd); N]);
                self.each_row(simd, place, index, #[inline(always)] |_, a, [slack, dual]| {
                    let per_slack = slack.recip();
                    add_multiple(per_slack, &a, &mut sums);
                    add_square(dual * per_slack, &a, &mut products);
                });
                batch.add_normals(sums, &mut bend.push);
                add_products(batch, &products, &mut bend.curvature);
            }
        });
    }

    fn predict(&self, place: &Place, direction: &Point, pushes: &mut Point) -> Reach {
        dispatch!(simd => {
            let mut tally = Tally::new(simd);
            for (index, (batch, push)) in self.rows.batches.iter().zip(pushes).enumerate() {
                let (mut sums, heading) = ([zero(simd); N], (direction, Aim::default()));
                self.each_change(simd, place, index, heading, #[inline(always)] |_, a, change| {
                    tally.include(change.now, [change.d_slack, change.d_dual]);
                    add_multiple(-change.d_slack * change.d_dual * change.per_slack, &a, &mut sums);
                });
                batch.add_normals(sums, push);
            }
            tally.reach()
        })
    }

    fn respond(&self, place: &Place, direction: &Point, aim: Aim) -> (Reach, Vec<Singles>) {
        let mut d_duals = vec![Singles::default(); self.values.len()];
        let reach = dispatch!(simd => {
            let mut tally = Tally::new(simd);
            for index in 0..direction.len() {
                self.each_change(simd, place, index, (direction, aim), #[inline(always)] |row, _, change| {
                    tally.include(change.now, [change.d_slack, change.d_dual]);
                    d_duals[row] = singles(change.d_dual);
                });
            }
            tally.reach()
        });
        (reach, d_duals)
    }

    fn lagrangian(&self, place: &Place, direction: &Point, aim: Aim, gradients: &mut Point) -> f64 {
        dispatch!(simd => {
            let mut value = zero(simd);
            for (index, (batch, gradient)) in self.rows.batches.iter().zip(gradients).enumerate() {
                let mut sums = [zero(simd); N];
                self.each_change(simd, place, index, (direction, aim), #[inline(always)] |_, a, change| {
                    let [slack, dual] = change.now;
                    let dual = (dual + change.d_dual).max(0.0);
                    value -= dual * slack;
                    add_multiple(dual, &a, &mut sums);
                });
                batch.add_normals(sums, gradient);
            }
            value.reduce_sum()
        })
    }

    fn add_tightening(&self, place: &Place, pushes: &mut Point) {
        dispatch!(simd => {
            for (index, (batch, push)) in self.rows.batches.iter().zip(pushes).enumerate() {
                let mut sums = [zero(simd); N];
                self.each_row(simd, place, index, #[inline(always)] |_, a, [slack, dual]| {
                    add_multiple(dual / slack * place.relaxation, &a, &mut sums);
                });
                batch.add_normals(sums, push);
            }
        });
    }

    /// Calls `visit` with each row of a batch: its number, stored normals, slacks and multipliers.
    #[inline(always)]
    fn each_row<S: Simd>(
        &self,
        simd: S,
        place: &Place,
        batch: usize,
        mut visit: impl FnMut(usize, [F64<S>; N], [F64<S>; 2]),
    ) {
        let at = (
            &self.rows.batches[batch],
            &place.point[batch],
            place.relaxation,
        );
        let duals = &self.values[..];
        self.rows.each_slack(
            simd,
            at,
            #[inline(always)]
            |row, a, slack| visit(row, a, [slack.max(LEAST_SLACK), duals[row].widen(simd)]),
        );
    }

    /// The same, with the changes that a direction makes.
    #[inline(always)]
    fn each_change<S: Simd>(
        &self,
        simd: S,
        place: &Place,
        batch: usize,
        (direction, aim): (&Point, Aim),
        mut visit: impl FnMut(usize, [F64<S>; N], Change<S>),
    ) {
        let direction = self.rows.batches[batch].scaled(simd, &direction[batch]);
        let predictor = self.rows.batches[batch].scaled(simd, &place.predictor[batch]);
        let relaxation = F64::splat(simd, place.relaxation);
        self.each_row(
            simd,
            place,
            batch,
            #[inline(always)]
            |row, a, now @ [slack, dual]| {
                // Written as the tally has it, so that they share one division.
                let per_slack = (slack * dual).recip() * dual;
                let mut product = F64::splat(simd, aim.target);
                if aim.correction > 0.0 {
                    let rise = dot(&a, &predictor, relaxation);
                    let d_dual = rise.mul_sub(per_slack, 1.0) * dual;
                    product = (rise * aim.correction).mul_add(d_dual, product);
                }
                let rise = dot(&a, &direction, relaxation);
                let change = Change {
                    now,
                    d_slack: -rise,
                    d_dual: dual.mul_add(rise, product).mul_sub(per_slack, dual),
                    per_slack,
                };
                visit(row, a, change);
            },
        );
    }
}

#[inline(always)]
fn add_multiple<S: Simd, const N: usize>(
    multiple: F64<S>,
    a: &[F64<S>; N],
    sums: &mut [F64<S>; N],
) {
    for (sum, a) in sums.iter_mut().zip(a) {
        *sum = a.mul_add(multiple, *sum);
    }
}

/// Adds the lower triangle of `weight · a aᵀ`. Loops of fixed length unroll, and keep to registers.
#[inline(always)]
fn add_square<S: Simd, const N: usize>(
    weight: F64<S>,
    a: &[F64<S>; N],
    sums: &mut [[F64<S>; N]; N],
) {
    for (i, sums) in sums.iter_mut().enumerate() {
        let weighted = a[i] * weight;
        for (j, sum) in sums.iter_mut().enumerate() {
            if j <= i {
                *sum = weighted.mul_add(a[j], *sum);
            }
        }
    }
}

/// Adds a lower triangle of products of stored normals.
#[inline(always)]
fn add_products<S: Simd, const N: usize>(
    batch: &Batch<N>,
    products: &[[F64<S>; N]; N],
    curvature: &mut Triangle,
) {
    let units = widen_all(products[0][0].simd, &batch.units);
    for (i, products) in products.iter().enumerate() {
        for (j, product) in products.iter().enumerate() {
            if j <= i {
                curvature
                    .at(i, j)
                    .accumulate(*product * units[i] * units[j]);
            }
        }
    }
}
