//! The facets of eight periods, a period to a lane. A fleet has millions, and every step visits
//! each of them, so reading them from memory is most of its cost.
//!
//! The formulas are those of [`Hard`](crate::limit::Hard). But a facet keeps only its slack and
//! multiplier, since their changes are quicker to work out again than to read.

use super::MARGIN;
use super::columns::{Columns, Loaded, Triangle, WIDTH};
use crate::barrier::{Aim, Step, Tally};
use crate::lanes::*;

/// Nearly all facets use no more than this many leading columns.
const NARROW: usize = 5;

pub struct Facets {
    narrow: Rows<NARROW>,
    wide: Rows<WIDTH>,
}

/// Facets over the first `N` columns. A period with fewer than others is filled up with `0 ≤ 1`.
struct Rows<const N: usize> {
    normals: Table<N>,
    bounds: Table<1>,
}

/// Single precision is used only where it loses nothing.
enum Table<const N: usize> {
    Single(Vec<[[f32; LANES]; N]>),
    Double(Vec<[F64s; N]>),
}

/// One row's slacks and multipliers.
#[derive(Clone, Copy)]
pub struct Pair {
    slack: F64s,
    dual: F64s,
}

/// All that decides how slacks and multipliers change.
pub struct Heading<'a> {
    pub direction: &'a Columns,
    /// The direction before it, which matters only to an aim with a correction.
    pub predictor: &'a Columns,
    pub aim: Aim,
    pub relaxation: f64,
}

impl Facets {
    pub fn new(periods: &[summary::Period]) -> Self {
        let is_narrow = |normal: &[f64]| normal.iter().skip(NARROW).all(|a| *a == 0.0);
        Self {
            narrow: Rows::new(periods, is_narrow),
            wide: Rows::new(periods, |normal| !is_narrow(normal)),
        }
    }

    pub fn rows(&self) -> usize {
        self.narrow.len() + self.wide.len()
    }

    /// Calls `visit` with each row's number, normals and `b − a · point`.
    #[inline(always)]
    pub fn each_slack<S: Simd>(
        &self,
        simd: S,
        point: &Columns,
        mut visit: impl FnMut(usize, &[F64<S>], F64<S>),
    ) {
        let point = point.load(simd);
        for row in 0..self.narrow.len() {
            let (normal, slack) = self.narrow.slack(simd, row, &point);
            visit(row, &normal, slack);
        }
        for row in 0..self.wide.len() {
            let (normal, slack) = self.wide.slack(simd, row, &point);
            visit(self.narrow.len() + row, &normal, slack);
        }
    }

    #[inline(always)]
    pub fn start<S: Simd>(&self, simd: S, x: &Columns, relaxation: f64, barrier: f64) -> Vec<Pair> {
        let mut pairs = Vec::with_capacity(self.rows());
        self.each_slack(
            simd,
            x,
            #[inline(always)]
            |_, _, slack| {
                let slack = slack + relaxation;
                pairs.push(Pair {
                    slack: slack.into(),
                    dual: (slack.recip() * barrier).into(),
                });
            },
        );
        pairs
    }

    /// Adds `Σ weight · a aᵀ` to `curvature`, and returns `Σ a / slack`: the facets' push for each
    /// unit of an aim's target.
    #[inline(always)]
    pub fn curvature<S: Simd>(&self, simd: S, pairs: &[Pair], curvature: &mut Triangle) -> Columns {
        let (narrow, wide) = pairs.split_at(self.narrow.len());
        let mut push = Columns::default();
        self.narrow.curvature(simd, narrow, curvature, &mut push);
        self.wide.curvature(simd, wide, curvature, &mut push);
        push
    }

    /// Subtracts `Σ weight · a` times the relaxation, which a step takes back.
    #[inline(always)]
    pub fn tighten<S: Simd>(&self, simd: S, pairs: &[Pair], relaxation: f64, pull: &mut Columns) {
        self.each_slack(
            simd,
            &Columns::default(),
            #[inline(always)]
            |row, normal, _| {
                let [slack, dual] = pairs[row].load(simd);
                add_multiple(dual / slack * -relaxation, normal, pull);
            },
        );
    }

    /// Tallies the heading. If it is a predictor's, the result is the facets' push for each unit
    /// of the next aim's correction.
    #[inline(always)]
    pub fn respond<S: Simd>(
        &self,
        pairs: &[Pair],
        heading: &Heading,
        tally: &mut Tally<S>,
    ) -> Columns {
        let (narrow, wide) = pairs.split_at(self.narrow.len());
        let mut push = Columns::default();
        self.narrow.respond(narrow, heading, tally, &mut push);
        self.wide.respond(wide, heading, tally, &mut push);
        push
    }

    #[inline(always)]
    pub fn advance<S: Simd>(&self, simd: S, pairs: &mut [Pair], heading: &Heading, step: Step) {
        let (narrow, wide) = pairs.split_at_mut(self.narrow.len());
        self.narrow.advance(simd, narrow, heading, step);
        self.wide.advance(simd, wide, heading, step);
    }

    /// The facets' terms of the Lagrangian at `x`. It adds their gradient to `gradient`.
    #[inline(always)]
    pub fn lagrangian<S: Simd>(
        &self,
        simd: S,
        pairs: &[Pair],
        x: &Columns,
        gradient: &mut Columns,
    ) -> F64<S> {
        let mut value = zero(simd);
        self.each_slack(
            simd,
            x,
            #[inline(always)]
            |row, normal, slack| {
                let dual = pairs[row].dual.load(simd);
                value -= dual * slack;
                add_multiple(dual, normal, gradient);
            },
        );
        value
    }
}

impl<const N: usize> Rows<N> {
    fn new(periods: &[summary::Period], belongs: impl Fn(&[f64]) -> bool) -> Self {
        let (mut normals, mut bounds) = (Vec::new(), Vec::new());
        for (lane, period) in periods.iter().enumerate() {
            let facets = period.facets.iter().filter(|(normal, _)| belongs(normal));
            for (row, (normal, bound)) in facets.enumerate() {
                if row == bounds.len() {
                    normals.push([F64s::ZERO; N]);
                    bounds.push([F64s::splat(1.0)]);
                }
                bounds[row][0].0[lane] = bound;
                for (column, &a) in normals[row].iter_mut().zip(normal) {
                    column.0[lane] = a;
                }
            }
        }
        Self {
            normals: Table::new(normals),
            bounds: Table::new(bounds),
        }
    }

    #[inline(always)]
    fn len(&self) -> usize {
        match &self.bounds {
            Table::Single(rows) => rows.len(),
            Table::Double(rows) => rows.len(),
        }
    }

    #[inline(always)]
    fn slack<S: Simd>(&self, simd: S, row: usize, x: &Loaded<S>) -> ([F64<S>; N], F64<S>) {
        let (normal, [bound]) = (self.normals.row(simd, row), self.bounds.row(simd, row));
        (normal, -dot(&normal, x, -(bound + MARGIN)))
    }

    #[inline(always)]
    fn curvature<S: Simd>(
        &self,
        simd: S,
        pairs: &[Pair],
        curvature: &mut Triangle,
        push: &mut Columns,
    ) {
        let (mut products, mut sums) = ([[zero(simd); N]; N], [zero(simd); N]);
        for (row, pair) in pairs.iter().enumerate() {
            let (a, [slack, dual]) = (self.normals.row(simd, row), pair.load(simd));
            let per_slack = slack.recip();
            let weight = dual * per_slack;
            for i in 0..N {
                sums[i] = a[i].mul_add(per_slack, sums[i]);
                let weighted = a[i] * weight;
                // A loop of fixed length unrolls, and its sums stay in registers.
                for (j, product) in products[i].iter_mut().enumerate() {
                    if j <= i {
                        *product = weighted.mul_add(a[j], *product);
                    }
                }
            }
        }
        push.accumulate(&sums);
        for (i, products) in products.iter().enumerate() {
            for (j, product) in products.iter().enumerate() {
                if j <= i {
                    curvature.at(i, j).accumulate(*product);
                }
            }
        }
    }

    #[inline(always)]
    fn respond<S: Simd>(
        &self,
        pairs: &[Pair],
        heading: &Heading,
        tally: &mut Tally<S>,
        push: &mut Columns,
    ) {
        let simd = tally.simd;
        let directions = heading.load(simd);
        let mut sums = [zero(simd); N];
        for (row, pair) in pairs.iter().enumerate() {
            let (a, now) = (self.normals.row(simd, row), pair.load(simd));
            let ([d_slack, d_dual], per_slack) = heading.changes(&directions, &a, now);
            tally.include(now, [d_slack, d_dual]);
            let force = -d_slack * d_dual * per_slack;
            for (sum, a) in sums.iter_mut().zip(a) {
                *sum = a.mul_add(force, *sum);
            }
        }
        push.accumulate(&sums);
    }

    #[inline(always)]
    fn advance<S: Simd>(&self, simd: S, pairs: &mut [Pair], heading: &Heading, step: Step) {
        let directions = heading.load(simd);
        for (row, pair) in pairs.iter_mut().enumerate() {
            let (a, now) = (self.normals.row(simd, row), pair.load(simd));
            let ([d_slack, d_dual], _) = heading.changes(&directions, &a, now);
            pair.slack.store(d_slack.mul_add(step.primal, now[0]));
            pair.dual.store(d_dual.mul_add(step.dual, now[1]));
        }
    }
}

impl<const N: usize> Table<N> {
    fn new(mut rows: Vec<[F64s; N]>) -> Self {
        let fits = |lanes: &F64s| lanes.0.iter().all(|&x| f64::from(x as f32) == x);
        if rows.as_flattened().iter().all(fits) {
            let narrow = |row: &[F64s; N]| row.map(|lanes| lanes.0.map(|x| x as f32));
            Self::Single(rows.iter().map(narrow).collect())
        } else {
            rows.shrink_to_fit();
            Self::Double(rows)
        }
    }

    #[inline(always)]
    fn row<S: Simd>(&self, simd: S, row: usize) -> [F64<S>; N] {
        let mut loaded = [zero(simd); N];
        match self {
            Self::Single(rows) => {
                for (loaded, lanes) in loaded.iter_mut().zip(&rows[row]) {
                    *loaded = by_lane(|lane| lanes[lane].into()).load(simd);
                }
            }
            Self::Double(rows) => {
                for (loaded, lanes) in loaded.iter_mut().zip(&rows[row]) {
                    *loaded = lanes.load(simd);
                }
            }
        }
        loaded
    }
}

impl Pair {
    #[inline(always)]
    fn load<S: Simd>(&self, simd: S) -> [F64<S>; 2] {
        [self.slack.load(simd), self.dual.load(simd)]
    }
}

impl Heading<'_> {
    #[inline(always)]
    fn load<S: Simd>(&self, simd: S) -> [Loaded<S>; 2] {
        [self.direction.load(simd), self.predictor.load(simd)]
    }

    /// The changes in a row's slack and multiplier, and the reciprocal of the slack.
    #[inline(always)]
    fn changes<S: Simd, const N: usize>(
        &self,
        [direction, predictor]: &[Loaded<S>; 2],
        normal: &[F64<S>; N],
        [slack, dual]: [F64<S>; 2],
    ) -> ([F64<S>; 2], F64<S>) {
        let relaxation = F64::splat(slack.simd, self.relaxation);
        // Written as the tally has it, so that they share one division.
        let per_slack = (slack * dual).recip() * dual;
        let mut product = F64::splat(slack.simd, self.aim.target);
        if self.aim.correction > 0.0 {
            let change = dot(normal, predictor, relaxation);
            let d_dual = change.mul_sub(per_slack, 1.0) * dual;
            product = (change * d_dual).mul_add(self.aim.correction, product);
        }
        let change = dot(normal, direction, relaxation);
        let d_dual = dual.mul_add(change, product).mul_sub(per_slack, dual);
        ([-change, d_dual], per_slack)
    }
}

#[inline(always)]
fn dot<S: Simd, const N: usize>(a: &[F64<S>; N], x: &Loaded<S>, mut sum: F64<S>) -> F64<S> {
    for (a, x) in a.iter().zip(x) {
        sum = a.mul_add(*x, sum);
    }
    sum
}

#[inline(always)]
fn add_multiple<S: Simd>(multiple: F64<S>, normal: &[F64<S>], sums: &mut Columns) {
    for (sum, a) in sums.0.iter_mut().zip(normal) {
        sum.accumulate(*a * multiple);
    }
}
