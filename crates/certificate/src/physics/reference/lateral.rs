//! Step 6 in a lateral: its three sums row by row, and the scatter of its segments.

use grid::Complex;

use super::sets::{Interval, range};
use super::variance;

/// One row of a lateral. Each is after its parent.
pub struct LateralRow {
    pub parent: Option<usize>,
    pub z: Complex,
    /// For each witness and end of the band, its u and its w.
    pub states: Vec<[(Complex, f64); 2]>,
}

/// For each row, the sum of |z| down to its bus.
fn depths(rows: &[LateralRow]) -> Vec<f64> {
    let mut depths: Vec<f64> = Vec::new();
    for row in rows {
        depths.push(row.parent.map_or(0.0, |it| depths[it]) + row.z.norm());
    }
    depths
}

/// The three weights of the mean of a segment, which has the rows at `places`.
pub fn segment_weights(rows: &[LateralRow], places: &[usize]) -> [f64; 3] {
    let (depths, size) = (depths(rows), |row: usize| rows[row].z.norm());
    let sum = |of: &dyn Fn(usize) -> f64| places.iter().map(|&row| of(row)).sum::<f64>();
    let d = |row: usize| 2.0 * depths[row] - size(row);
    let (rise, most) = (
        sum(&|it| size(it) * d(it)),
        2.0 * range(depths.iter().copied())[1],
    );
    let mean = rise / sum(&size);
    let spread = sum(&|it| size(it) * (d(it) - mean).powi(2));
    [
        sum(&|it| rows[it].z.re),
        sum(&|it| rows[it].z.im),
        rise + spread / most,
    ]
}

/// The sums of r, of x and of the third weight, each times the interval that `term` gives a row.
fn sums(rows: &[LateralRow], term: impl Fn(&LateralRow) -> Interval) -> [Interval; 3] {
    let mut sums = [[0.0; 2]; 3];
    for (row, depth) in rows.iter().zip(depths(rows)) {
        let size = row.z.norm();
        let weights = [row.z.re, row.z.im, size * (2.0 * depth - size)];
        for (sum, weight) in sums.iter_mut().zip(weights) {
            *sum = [0, 1].map(|side| sum[side] + weight * term(row)[side]);
        }
    }
    sums
}

/// An edge's. They hold those at both ends of the band.
pub fn edge_sums(rows: &[LateralRow], ends: [usize; 2]) -> [Interval; 3] {
    let [low, high] = [0, 1].map(|end| {
        sums(rows, |row| {
            variance(ends.map(|k| row.states[k][end]).map(|(u, w)| (u * w, w)))
        })
    });
    [0, 1, 2].map(|sum| range([low[sum], high[sum]].into_iter().flatten()))
}

/// A vertex's, if all swings were alike. Unlike ones only add to them.
pub fn vertex_sums(rows: &[LateralRow], k: usize) -> [Interval; 3] {
    sums(rows, |row| {
        let [(low, _), (high, w)] = row.states[k];
        [0.0, 0.25 * w * (high - low).norm_sqr()]
    })
}

/// What a segment adds to witness k's scatter, given each row's constant. One with no devices below
/// it has no mean.
pub fn scatter(segment: &[(&LateralRow, Complex)], has_mean: bool, k: usize) -> f64 {
    let length: f64 = segment.iter().map(|(row, _)| row.z.norm()).sum();
    let at_end = |end: usize| {
        let shifted = (segment.iter()).map(|(row, c)| (row.z.norm(), row.states[k][end].0 - c));
        let total: Complex = shifted.clone().map(|(size, u)| size * u).sum();
        let mean = total * f64::from(has_mean) / length;
        shifted
            .map(|(size, u)| size * (u - mean).norm_sqr())
            .sum::<f64>()
    };
    at_end(0) + at_end(1)
}
