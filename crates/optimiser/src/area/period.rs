//! One period of one area: its point, its facets and its cost of leaving the plan.

use summary::{MAX_COLUMNS, Period};

use super::MARGIN;
use crate::barrier::{Aim, Hard, Reach, Soft, Step};

/// Keeps a column that nothing bounds from making the matrix singular.
const LEAST_CURVATURE: f64 = 1e-12;

/// Runs `$body` with `$width` as a constant for the usual widths, so that its loops unroll.
macro_rules! unrolled {
    ($width:ident => $body:expr) => {
        unrolled!($width => $body, 2 3 4 5 6 7)
    };
    ($width:ident => $body:expr, $($usual:literal)*) => {
        match $width {
            $($usual => {
                const MOST: usize = $usual;
                let $width = MOST;
                $body
            })*
            _ => {
                const MOST: usize = MAX_COLUMNS;
                $body
            }
        }
    };
}

pub struct PeriodIterate<'a> {
    set: &'a Period,
    facets: Vec<Hard>,
    /// The cost of P, and of Q, away from the plan, where there is one.
    deviations: [Option<(f64, Soft)>; 2],
    /// The inverse of this period's curvature, row by row.
    inverse: Vec<f64>,
}

impl<'a> PeriodIterate<'a> {
    /// Every facet must hold at `point` once it is moved out by `relaxation`.
    pub fn new(
        set: &'a Period,
        point: &[f64],
        prices: [f64; 2],
        relaxation: f64,
        barrier: f64,
    ) -> Self {
        let slacks = (set.facets.iter()).map(|(a, b)| b + MARGIN + relaxation - dot(a, point));
        let deviation = |column: usize| {
            let (price, away) = (prices[column], point[column] - set.plan[column]);
            (price > 0.0).then(|| (price, Soft::absolute(away, price, barrier)))
        };
        Self {
            set,
            facets: slacks.map(|slack| Hard::centred(slack, barrier)).collect(),
            deviations: [deviation(0), deviation(1)],
            inverse: vec![0.0; point.len().pow(2)],
        }
    }

    pub fn inverse(&self) -> &[f64] {
        &self.inverse
    }

    pub fn factor(&mut self, point: &[f64], damping: f64) {
        let width = point.len();
        unrolled!(width => {
            let mut curvature = [[0.0; MOST]; MOST];
            for (row, facet) in self.rows(width).zip(&self.facets) {
                let weight = facet.weight();
                for i in 0..width {
                    add_scaled(&mut curvature[i][..=i], weight * row[i], row);
                }
            }
            for (column, deviation) in self.deviations.iter_mut().enumerate() {
                if let Some((_, soft)) = deviation {
                    soft.value = point[column] - self.set.plan[column];
                    curvature[column][column] += 1.0 / soft.compliance();
                }
            }
            curvature[0][0] += damping;
            curvature[1][1] += damping;
            invert(&mut curvature, width, &mut self.inverse);
        })
    }

    /// Subtracts the gradient that the facets and the plan would have if the point stayed put.
    pub fn pull(&self, aim: Aim, relaxation: f64, pull: &mut [f64]) {
        self.subtract_facets(pull, |facet| {
            let relaxed = if relaxation > 0.0 {
                facet.weight() * relaxation
            } else {
                0.0
            };
            facet.force(aim) + relaxed
        });
        for (pull, deviation) in pull.iter_mut().zip(&self.deviations) {
            if let Some((_, soft)) = deviation {
                *pull -= soft.signed_dual() + soft.shift(aim);
            }
        }
    }

    pub fn respond(&mut self, direction: &[f64], aim: Aim, relaxation: f64, reach: &mut Reach) {
        let width = direction.len();
        let mut local = *reach;
        unrolled!(width => {
            let mut along = [0.0; MOST];
            along[..width].copy_from_slice(direction);
            for (row, facet) in self.rows(width).zip(&mut self.facets) {
                facet.respond(relaxation + dot(&along[..width], row), aim, &mut local);
            }
        });
        *reach = local;
        for (change, deviation) in direction.iter().zip(&mut self.deviations) {
            if let Some((_, soft)) = deviation {
                soft.respond(*change, aim, reach);
            }
        }
    }

    pub fn advance(&mut self, step: Step) {
        self.facets.iter_mut().for_each(|facet| facet.advance(step));
        for (_, soft) in self.deviations.iter_mut().flatten() {
            soft.advance(step);
        }
    }

    /// Returns this period's terms of the Lagrangian at `point`, and subtracts their gradient.
    pub fn lagrangian(&self, point: &[f64], pull: &mut [f64]) -> f64 {
        self.subtract_facets(pull, |facet| facet.dual);
        let facets = self.set.facets.iter().zip(&self.facets);
        let mut value = facets
            .map(|((a, b), facet)| facet.dual * (dot(a, point) - b - MARGIN))
            .sum();
        for (column, deviation) in self.deviations.iter().enumerate() {
            if let Some((price, soft)) = deviation {
                let slope = soft.signed_dual().clamp(-price, *price);
                value += slope * (point[column] - self.set.plan[column]);
                pull[column] -= slope;
            }
        }
        value
    }

    #[inline(always)]
    fn subtract_facets(&self, pull: &mut [f64], multiplier: impl Fn(&Hard) -> f64) {
        let width = pull.len();
        unrolled!(width => {
            let mut sum = [0.0; MOST];
            for (row, facet) in self.rows(width).zip(&self.facets) {
                add_scaled(&mut sum[..width], multiplier(facet), row);
            }
            add_scaled(pull, -1.0, &sum);
        })
    }

    #[inline(always)]
    fn rows(&self, width: usize) -> std::slice::ChunksExact<'a, f64> {
        self.set.facets.values().chunks_exact(width + 1)
    }
}

/// Inverts a positive definite matrix, given by its lower triangle, by sweeping each pivot.
#[inline(always)]
fn invert<const MOST: usize>(matrix: &mut [[f64; MOST]; MOST], width: usize, inverse: &mut [f64]) {
    let floors: [f64; MOST] = std::array::from_fn(|i| 1e-15 * matrix[i][i] + LEAST_CURVATURE);
    for (k, floor) in floors[..width].iter().enumerate() {
        let reciprocal = 1.0 / (matrix[k][k].max(0.0) + floor);
        let column: [f64; MOST] = std::array::from_fn(|i| matrix[i.max(k)][i.min(k)]);
        for i in 0..width {
            add_scaled(&mut matrix[i][..=i], -column[i] * reciprocal, &column);
        }
        for i in 0..width {
            matrix[i.max(k)][i.min(k)] = column[i] * reciprocal;
        }
        matrix[k][k] = -reciprocal;
    }
    for (i, row) in inverse.chunks_exact_mut(width).enumerate() {
        for (j, entry) in row.iter_mut().enumerate() {
            *entry = -matrix[i.max(j)][i.min(j)];
        }
    }
}

/// Over the shorter of the two.
#[inline(always)]
pub fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

#[inline(always)]
pub fn add_scaled(sum: &mut [f64], scale: f64, x: &[f64]) {
    for (sum, x) in sum.iter_mut().zip(x) {
        *sum += scale * x;
    }
}
