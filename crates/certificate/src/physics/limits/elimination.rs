//! Shows that a quadratic form is not positive for any weights that aren't negative.
//!
//! Let Q_11 be negative, and let b be the rest of its row, with 0 for each negative entry. The first weight's
//! part of the form is at most `Q_11 m_1² + 2 m_1 (b·m)`, and so at most `(b·m)² / |Q_11|`. That joins the
//! other weights' entries, and the next row follows.

/// Covers the rounding of the entries and of these steps.
const ROUND_UP: f64 = 1.001;

/// The first row that fails, together with those before it and the last. It reads and spoils the upper half of `matrix`.
pub fn first_failure(matrix: &mut [f64], size: usize) -> Option<usize> {
    (0..size - 1).find(|&row| {
        let (own, later) = matrix[row * size..].split_at_mut(size);
        let factor = ROUND_UP / own[row].abs();
        for (j, other) in (row + 1..).zip(later.chunks_exact_mut(size)) {
            if own[j] <= 0.0 {
                continue;
            }
            other[j] += factor * own[j] * own[j];
            for k in (j + 1..size).filter(|&k| own[k] > 0.0) {
                other[k] += factor * own[j] * own[k];
            }
        }
        // What isn't a number fails.
        !(own[row] <= 0.0 && later[later.len() - 1] <= 0.0)
    })
}
