//! One period's facets, eight at a time. A fleet has millions, and every step visits each of them.
//!
//! The formulas are those of [`Hard`](crate::barrier::Hard), in lanes.

use std::cmp::Reverse;

use grid::lanes::{F64, F64s, Simd, prelude::*};

use super::MARGIN;
use super::columns::{Columns, Square, WIDTH, sum};
use crate::barrier::{Aim, Reach, Step};

pub struct Facets {
    /// For each group of facets, how many leading columns any of them uses.
    widths: Vec<u8>,
    /// That many vectors for each group.
    normals: Vec<F64s>,
    bounds: Vec<F64s>,
}

/// The slacks and multipliers of one group, and their direction.
#[derive(Clone, Copy)]
pub struct Group {
    slack: F64s,
    dual: F64s,
    d_slack: F64s,
    d_dual: F64s,
}

impl Facets {
    /// The last group is filled up with the facet `0 ≤ 1`.
    pub fn new(facets: &summary::Facets) -> Self {
        let width = |normal: &[f64]| {
            normal
                .iter()
                .rposition(|&a| a != 0.0)
                .map_or(0, |last| last + 1)
        };
        let mut rows: Vec<_> = facets.iter().map(|(a, b)| (&a[..width(a)], b)).collect();
        rows.sort_by_key(|row| Reverse(row.0.len()));
        let groups = rows.chunks(F64s::LANES);
        let widths: Vec<u8> = groups.clone().map(|rows| rows[0].0.len() as u8).collect();
        let mut normals = Vec::with_capacity(widths.iter().map(|&width| usize::from(width)).sum());
        let mut bounds = vec![F64s::splat(1.0); widths.len()];
        for (rows, bounds) in groups.zip(&mut bounds) {
            let first = normals.len();
            normals.resize(first + rows[0].0.len(), F64s::ZERO);
            for (lane, (normal, bound)) in rows.iter().enumerate() {
                bounds.0[lane] = bound + MARGIN;
                for (column, &a) in normals[first..].iter_mut().zip(*normal) {
                    column.0[lane] = a;
                }
            }
        }
        Self {
            widths,
            normals,
            bounds,
        }
    }

    pub fn count(&self) -> usize {
        self.bounds.len() * F64s::LANES
    }

    /// Each group's `b − a · point`.
    pub fn slacks(&self, point: &Columns) -> impl Iterator<Item = [f64; F64s::LANES]> {
        self.groups().zip(&self.bounds).map(|(normals, bounds)| {
            let less = |left: [f64; 8], (a, x): (&F64s, f64)| {
                std::array::from_fn(|i| left[i] - a.0[i] * x)
            };
            normals.iter().zip(point.0).fold(bounds.0, less)
        })
    }

    pub fn start(&self, point: &Columns, relaxation: f64, barrier: f64) -> Vec<Group> {
        let centred = |slack: [f64; F64s::LANES]| Group {
            slack: F64s(slack.map(|slack| slack + relaxation)),
            dual: F64s(slack.map(|slack| barrier / (slack + relaxation))),
            d_slack: F64s::ZERO,
            d_dual: F64s::ZERO,
        };
        self.slacks(point).map(centred).collect()
    }

    /// `Σ weight · a aᵀ`.
    #[inline(always)]
    pub fn curvature<S: Simd>(&self, simd: S, state: &[Group]) -> Square {
        let mut sums = [F64s::ZERO; WIDTH * (WIDTH + 1) / 2];
        for (normals, group) in self.groups().zip(state) {
            let weight = group.dual.load(simd) / group.slack.load(simd);
            for (i, a) in normals.iter().enumerate().take(WIDTH) {
                let weighted = weight * a.load(simd);
                for (sum, b) in sums[i * (i + 1) / 2..].iter_mut().zip(&normals[..=i]) {
                    sum.store(weighted.mul_add(b.load(simd), sum.load(simd)));
                }
            }
        }
        let mut curvature = Square::default();
        for i in 0..usize::from(self.widths[0]) {
            for j in 0..=i {
                let total = sum(sums[i * (i + 1) / 2 + j].0);
                (curvature.0[i].0[j], curvature.0[j].0[i]) = (total, total);
            }
        }
        curvature
    }

    /// `Σ force · a`.
    #[inline(always)]
    pub fn push<S: Simd>(&self, simd: S, state: &[Group], aim: Aim, relaxation: f64) -> Columns {
        if (aim.target, aim.correction, relaxation) == (0.0, 0.0, 0.0) {
            return Columns::default();
        }
        let mut sums = [F64s::ZERO; WIDTH];
        for (normals, group) in self.groups().zip(state) {
            let product = group
                .dual
                .load(simd)
                .mul_add(relaxation, group.product(simd, aim));
            let force = product / group.slack.load(simd);
            for (sum, a) in sums.iter_mut().zip(normals) {
                sum.store(force.mul_add(a.load(simd), sum.load(simd)));
            }
        }
        Columns(sums.map(|lanes| sum(lanes.0)))
    }

    #[inline(always)]
    pub fn respond<S: Simd>(
        &self,
        state: &mut [Group],
        direction: &Columns,
        aim: Aim,
        relaxation: f64,
        tally: &mut Tally<S>,
    ) {
        let simd = tally.sums[0].simd;
        tally.limits += state.len() * F64s::LANES;
        for (normals, group) in self.groups().zip(state) {
            let mut change = F64::splat(simd, relaxation);
            for (a, &along) in normals.iter().zip(&direction.0) {
                change = a.load(simd).mul_add(along, change);
            }
            let (slack, dual) = (group.slack.load(simd), group.dual.load(simd));
            let reciprocal = F64::splat(simd, 1.0) / (slack * dual);
            let per_slack = reciprocal * dual;
            let d_dual = dual.mul_add(change, group.product(simd, aim)) * per_slack - dual;
            group.d_slack.store(-change);
            group.d_dual.store(d_dual);
            let Tally {
                uses: [primal_use, dual_use],
                sums,
                ..
            } = tally;
            *primal_use = primal_use.max(change * per_slack);
            *dual_use = dual_use.max(-d_dual * reciprocal * slack);
            sums[0] += slack * dual;
            sums[1] -= change * dual;
            sums[2] += slack * d_dual;
            sums[3] -= change * d_dual;
        }
    }

    /// The facets' terms of the Lagrangian at `point`, and their gradient.
    pub fn lagrangian(&self, state: &[Group], point: &Columns) -> (f64, Columns) {
        let (mut value, mut gradient) = (0.0, Columns::default());
        for ((normals, slacks), group) in self.groups().zip(self.slacks(point)).zip(state) {
            let duals = Columns(group.dual.0);
            value -= duals.dot(&Columns(slacks));
            for (sum, a) in gradient.0.iter_mut().zip(normals) {
                *sum += duals.dot(&Columns(a.0));
            }
        }
        (value, gradient)
    }

    #[inline(always)]
    fn groups(&self) -> impl Iterator<Item = &[F64s]> {
        let widths = self.widths.iter();
        widths.scan(&self.normals[..], |rest, &width| {
            rest.split_off(..usize::from(width))
        })
    }
}

impl Group {
    #[inline(always)]
    pub fn advance<S: Simd>(&mut self, simd: S, step: Step) {
        self.slack.accumulate(self.d_slack.load(simd) * step.primal);
        self.dual.accumulate(self.d_dual.load(simd) * step.dual);
    }

    #[inline(always)]
    fn product<S: Simd>(&self, simd: S, aim: Aim) -> F64<S> {
        (self.d_slack.load(simd) * self.d_dual.load(simd)).mul_add(-aim.correction, aim.target)
    }
}

/// A [`Reach`] in lanes.
pub struct Tally<S: Simd> {
    uses: [F64<S>; 2],
    sums: [F64<S>; 4],
    limits: usize,
}

impl<S: Simd> Tally<S> {
    #[inline(always)]
    pub fn new(simd: S) -> Self {
        let zero = F64::splat(simd, 0.0);
        Self {
            uses: [zero; 2],
            sums: [zero; 4],
            limits: 0,
        }
    }

    #[inline(always)]
    pub fn reach(self) -> Reach {
        Reach {
            primal_use: self.uses[0].reduce_max(),
            dual_use: self.uses[1].reduce_max(),
            limits: self.limits,
            sums: self.sums.map(|lanes| sum(lanes.to_array())),
        }
    }
}
