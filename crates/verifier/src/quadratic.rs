//! Whether a quadratic in a cell's weights is positive for every blend. Limits and facets both ask that.
//!
//! As the weights sum to 1, Σλ_k g_k + Σλ_jλ_k c_jk is λᵀQλ, with Q_kk = g_k and 2Q_jk = g_j + g_k + c_jk.
//! Suppose that Qx > 0, and that x has a positive part. Move from λ along -x, to the first λ′ with a
//! weight of 0. Then λᵀQλ - λ′ᵀQλ′ is a multiple of (λ + λ′)ᵀQx, which is positive. So Q is positive on the cell if it
//! is on each face that lacks a witness whose x is positive.
//!
//! Solving for x makes the test exact, but for rounding: if x has no positive part, -x is a blend that fails.

use crate::numbers::{Interval, max};
use crate::skeleton::Edges;

/// The share by which the diagonal is lowered, so that like witnesses don't make Q singular.
const APART: f64 = 1e-9;

/// Takes a lower bound on each g and each c, by the witnesses' own numbers.
pub fn is_positive(
    cell: &[usize],
    g: impl Fn(usize) -> f64,
    c: impl Fn(usize, usize) -> f64,
) -> bool {
    let entry = |j: usize, k: usize| match j == k {
        true => g(k) * (1.0 - APART),
        false => ((Interval::of(g(j)) + g(k) + c(j.min(k), j.max(k))) * 0.5).low,
    };
    let row = |&j: &usize| cell.iter().map(|&k| entry(j, k)).collect();
    let q: Vec<Vec<f64>> = cell.iter().map(row).collect();
    let mut is_known = vec![false; 1 << cell.len()];
    is_known[0] = true;
    cell.iter().all(|&k| g(k) > 0.0) && on_face(&q, is_known.len() - 1, &mut is_known)
}

/// Unless it [`is_positive`] in all of some cells, edges to blame: each cell that fails has one. There are none if a
/// witness itself fails.
pub fn judge<'a>(
    cells: impl Iterator<Item = &'a Vec<usize>> + Clone,
    g: impl Fn(usize) -> f64,
    c: impl Fn(usize, usize) -> f64,
) -> Result<(), Edges> {
    if !cells.clone().flatten().all(|&k| g(k) > 0.0) {
        return Err(Edges::new());
    }
    let entry = |&[j, k]: &[usize; 2]| (g(j) + g(k) + c(j, k)) / (g(j) * g(k)).sqrt();
    let mut blamed = None::<Edges>;
    for cell in cells {
        let pairs = cell.iter().flat_map(|&j| cell.iter().map(move |&k| [j, k]));
        let edges = pairs.filter(|[j, k]| j < k);
        let is_blamed = |blamed: &Edges| edges.clone().any(|it| blamed.contains(&it));
        if !(blamed.as_ref().is_some_and(is_blamed) || is_positive(cell, &g, &c)) {
            let worst = edges.min_by(|a, b| entry(a).total_cmp(&entry(b)));
            blamed.get_or_insert_default().extend(worst);
        }
    }
    blamed.map_or(Ok(()), Err)
}

/// A face has a bit for each of its witnesses.
fn on_face(q: &[Vec<f64>], face: usize, is_known: &mut [bool]) -> bool {
    if std::mem::replace(&mut is_known[face], true) {
        return true;
    }
    let own = Vec::from_iter((0..q.len()).filter(|k| face >> k & 1 == 1));
    // A witness with no negative entry only adds to the quadratic.
    if let Some(k) = own.iter().find(|&&k| own.iter().all(|&j| q[k][j] >= 0.0)) {
        return on_face(q, face & !(1 << k), is_known);
    }
    let equation = |&j: &usize| {
        own.iter()
            .map(|&k| q[j][k])
            .chain([q[j][j].sqrt()])
            .collect()
    };
    let x = solve(own.iter().map(equation).collect());
    let parts = || own.iter().zip(&x);
    let product = |j: usize| {
        parts()
            .map(|(&k, &x)| Interval::of(q[j][k]) * x)
            .sum::<Interval>()
    };
    if own.iter().all(|&j| product(j).low > 0.0) {
        return x.iter().any(|&x| x > 0.0)
            && parts().all(|(k, &x)| x <= 0.0 || on_face(q, face & !(1 << k), is_known));
    }
    // Like witnesses can spoil x. Where Q is concave from one to the other, its least lacks one of them.
    let mut pairs = own.iter().flat_map(|&j| own.iter().map(move |&k| [j, k]));
    let like = pairs
        .find(|&[j, k]| j < k && (Interval::of(q[j][j]) + q[k][k] - 2.0 * q[j][k]).high <= 0.0);
    like.is_some_and(|it| it.iter().all(|k| on_face(q, face & !(1 << k), is_known)))
}

/// By Gauss and Jordan. Each row ends with its right side. The answer isn't trusted.
pub fn solve(mut rows: Vec<Vec<f64>>) -> Vec<f64> {
    let count = rows.len();
    for k in 0..count {
        rows[k..].sort_by(|a, b| b[k].abs().total_cmp(&a[k].abs()));
        let pivot = Vec::from_iter(rows[k].iter().map(|entry| entry / rows[k][k]));
        for row in &mut rows {
            let factor = row[k];
            (row.iter_mut().zip(&pivot)).for_each(|(entry, own)| *entry -= factor * own);
        }
        rows[k] = pivot;
    }
    rows.iter().map(|row| row[count]).collect()
}

/// The ends of a line that is above (1 - t) low + t high + 4t(1 - t) middle, across the band.
pub fn cover([low, high]: [Interval; 2], middle: Interval) -> [f64; 2] {
    // The curve is below its tangent at any t. The one at its top is level.
    let bulge = 4.0 * max(middle.high, f64::MIN_POSITIVE);
    let t = (0.5 + 0.5 * (high.high - low.high) / bulge).clamp(0.0, 1.0);
    let tangent = |own: Interval, end: f64| (own + (Interval::of(t) - end).squared() * bulge).high;
    [tangent(low, 0.0), tangent(high, 1.0)]
}

/// At least the most of that curve.
pub fn peak(ends: [Interval; 2], middle: Interval) -> f64 {
    let [low, high] = cover(ends, middle);
    max(low, high)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// To within 1e-7, the most that every g can be lowered by.
    fn least(g: &[f64], c: impl Fn(usize, usize) -> f64) -> f64 {
        let (cell, mut range) = (Vec::from_iter(0..g.len()), [-8.0, 8.0]);
        while range[1] - range[0] > 1e-7 {
            let middle = 0.5 * (range[0] + range[1]);
            range[usize::from(!is_positive(&cell, |k| g[k] - middle, &c))] = middle;
        }
        range[0]
    }

    #[test]
    fn witnesses_that_are_nearly_alike_cause_no_refusal() {
        let points = [
            (0, 1),
            (0, 2),
            (0, 2),
            (0, 1),
            (2, 0),
            (1, 0),
            (0, 1),
            (0, 2),
        ]
        .map(|(p, q)| grid::Complex::new(p.into(), q.into()));
        let c = |j: usize, k: usize| -(points[j] - points[k]).norm_sqr();
        let (g, mut gains) = (points.map(|it| 0.3 * it.re), [0.0; 64]);
        (gains[9], gains[27], gains[31]) = (
            7.022088817722079e-10,
            8.16983551846267e-10,
            0.4177655782740895,
        );
        let (cell, bound) = (Vec::from_iter(0..8), least(&g, c) - 1e-8);
        assert!(is_positive(
            &cell,
            |k| g[k] - bound + gains[9 * k],
            |j, k| c(j, k) + gains[8 * j + k]
        ));
    }

    proptest! {
        #[test]
        fn it_finds_the_least_of_a_fine_grid(g in vec(0.0..1.0, 4), c in vec(-4.0..1.0, 16)) {
            let (c, mut sampled) = (|j: usize, k: usize| c[4 * j + k], f64::MAX);
            for code in 0..41_i32.pow(3) {
                let [a, b, d] = [code % 41, code / 41 % 41, code / 41 / 41];
                let weights = [a, b, d, 40 - a - b - d].map(|steps| f64::from(steps) / 40.0);
                let own = |k: usize| weights[k] * (g[k] + (0..k).map(|j| weights[j] * c(j, k)).sum::<f64>());
                if weights[3] >= 0.0 {
                    sampled = sampled.min((0..4).map(own).sum());
                }
            }
            prop_assert!((0.0..5e-3).contains(&(sampled - least(&g, c))));
        }

        /// Sags are squared distances between a few points, so Q is singular and witnesses coincide.
        #[test]
        fn tighter_bounds_never_cause_a_refusal(
            points in vec((0..3_u8, 0..3_u8), 3..=8),
            gains in vec(prop_oneof![Just(0.0), 0.0..1e-9, 0.0..0.5], 64),
        ) {
            let point = |k: usize| grid::Complex::new(points[k].0.into(), points[k].1.into());
            let c = |j: usize, k: usize| -(point(j) - point(k)).norm_sqr();
            let g = Vec::from_iter((0..points.len()).map(|k| 0.3 * point(k).re));
            let (cell, bound) = (Vec::from_iter(0..g.len()), least(&g, c) - 1e-8);
            prop_assert!(bound > -2.001, "the variance of those points is at most 2");
            prop_assert!(is_positive(&cell, |k| g[k] - bound + gains[9 * k], |j, k| c(j, k) + gains[8 * j + k]));
        }

        #[test]
        fn the_peak_is_that_of_a_fine_grid(ends in [-1.0..1.0, -1.0..1.0], middle in -0.2..1.0_f64) {
            let at = |t: f64| (1.0 - t) * ends[0] + t * ends[1] + 4.0 * t * (1.0 - t) * middle;
            let sampled = (0..=1000).map(|step| at(f64::from(step) / 1000.0)).fold(f64::MIN, max);
            prop_assert!((0.0..1e-5).contains(&(peak(ends.map(Interval::of), middle.into()) - sampled)));
        }
    }
}
