//! Whether a quadratic in a cell's weights is positive for every blend. Limits and facets both ask that.
//!
//! As the weights sum to 1, Σλ_k g_k + Σλ_jλ_k c_jk is λᵀQλ, with Q_kk = g_k and 2Q_jk = g_j + g_k + c_jk.
//! Suppose that Qx > 0, and that x has a positive part. Move from λ along -x, to the first λ′ with a
//! weight of 0. Then λᵀQλ - λ′ᵀQλ′ is a multiple of (λ + λ′)ᵀQx, which is positive. So Q is positive on the cell if it
//! is on each face that lacks a witness whose x is positive.
//!
//! Solving for x makes the test exact, but for rounding: if x has no positive part, -x is a blend that fails.

use crate::numbers::{Interval, max};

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
    own.iter().all(|&j| product(j).low > 0.0)
        && x.iter().any(|&x| x > 0.0)
        && parts().all(|(k, &x)| x <= 0.0 || on_face(q, face & !(1 << k), is_known))
}

/// By Gauss and Jordan. Each row ends with its right side. The answer isn't trusted.
fn solve(mut rows: Vec<Vec<f64>>) -> Vec<f64> {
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

/// At least the most of (1 - t) low + t high + 4t(1 - t) middle, across the band.
pub fn peak([low, high]: [Interval; 2], middle: Interval) -> f64 {
    // The curve is below its tangent at any t. The one at its top is level.
    let bulge = 4.0 * max(middle.high, f64::MIN_POSITIVE);
    let t = (0.5 + 0.5 * (high.high - low.high) / bulge).clamp(0.0, 1.0);
    let tangent = |own: Interval, end: f64| (own + (Interval::of(t) - end).squared() * bulge).high;
    max(tangent(low, 0.0), tangent(high, 1.0))
}
