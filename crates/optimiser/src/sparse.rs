//! Sparse LDLᵀ without pivoting, over numbers or small blocks, for patterns that never change.

/// Where a symmetric matrix and its factor have entries below the diagonal, column by column.
pub struct Pattern {
    starts: Vec<u32>,
    rows: Vec<u32>,
}

impl Pattern {
    /// Unknowns are eliminated in the order of their numbers.
    pub fn new(size: usize, pairs: impl IntoIterator<Item = (usize, usize)>) -> Self {
        let mut columns = vec![Vec::new(); size];
        for (a, b) in pairs.into_iter().filter(|(a, b)| a != b) {
            columns[a.min(b)].push(a.max(b) as u32);
        }
        let (mut starts, mut rows) = (vec![0], Vec::new());
        for index in 0..size {
            let mut column = std::mem::take(&mut columns[index]);
            column.sort_unstable();
            column.dedup();
            if let Some((&parent, fill)) = column.split_first() {
                columns[parent as usize].extend(fill);
            }
            rows.extend(column);
            starts.push(rows.len() as u32);
        }
        Self { starts, rows }
    }

    pub fn size(&self) -> usize {
        self.starts.len() - 1
    }

    pub fn entries(&self) -> usize {
        self.size() + self.rows.len()
    }

    /// Where a [`Matrix`] keeps the entry for two unknowns, which must be equal or a given pair.
    pub fn position(&self, a: usize, b: usize) -> usize {
        if a == b {
            return a;
        }
        let column = self.column(a.min(b));
        let above = self.rows[column.clone()].partition_point(|&row| (row as usize) < a.max(b));
        self.size() + column.start + above
    }

    #[inline(always)]
    fn column(&self, index: usize) -> std::ops::Range<usize> {
        self.starts[index] as usize..self.starts[index + 1] as usize
    }

    /// The first place from `from` on that holds `row`. Fill guarantees that the column has it.
    #[inline(always)]
    fn seek(&self, from: usize, row: u32) -> usize {
        let skipped = self.rows[from..].iter().take_while(|&&found| found != row);
        from + skipped.count()
    }
}

pub trait Entry: Copy + Default {
    type Vector: Copy + Default;

    /// The inverse of a symmetric pivot, and how many of its eigenvalues are negative.
    fn invert(&self) -> (Self, usize);
    fn times(&self, other: &Self) -> Self;
    /// Subtracts `a · bᵀ`.
    fn subtract_outer(&mut self, a: &Self, b: &Self);
    /// Subtracts `self · x` from `sum`.
    fn subtract_product(&self, x: &Self::Vector, sum: &mut Self::Vector);
    /// Subtracts `selfᵀ · x` from `sum`.
    fn subtract_transposed(&self, x: &Self::Vector, sum: &mut Self::Vector);
    fn apply(&self, x: &Self::Vector) -> Self::Vector;
}

/// The diagonal, then the lower triangle. Factoring replaces them with `D⁻¹` and `L`.
#[derive(Clone)]
pub struct Matrix<E> {
    pub entries: Vec<E>,
}

impl<E: Entry> Matrix<E> {
    pub fn zero(pattern: &Pattern) -> Self {
        let entries = vec![E::default(); pattern.entries()];
        Self { entries }
    }

    /// Returns the number of negative eigenvalues.
    #[inline(always)]
    pub fn factor(&mut self, pattern: &Pattern) -> usize {
        let (diagonal, lower) = self.entries.split_at_mut(pattern.size());
        let mut negatives = 0;
        for index in 0..pattern.size() {
            let (inverse, count) = diagonal[index].invert();
            diagonal[index] = inverse;
            negatives += count;
            let column = pattern.column(index);
            for at in column.clone() {
                let row = pattern.rows[at] as usize;
                let multiplier = lower[at].times(&inverse);
                diagonal[row].subtract_outer(&lower[at], &multiplier);
                let mut target = pattern.starts[row] as usize;
                for below in at + 1..column.end {
                    target = pattern.seek(target, pattern.rows[below]);
                    let entry = lower[below];
                    lower[target].subtract_outer(&entry, &multiplier);
                }
                lower[at] = multiplier;
            }
        }
        negatives
    }

    /// Solves in place, once factored.
    #[inline(always)]
    pub fn solve(&self, pattern: &Pattern, x: &mut [E::Vector]) {
        let (diagonal, lower) = self.entries.split_at(pattern.size());
        for index in 0..pattern.size() {
            let known = x[index];
            for at in pattern.column(index) {
                lower[at].subtract_product(&known, &mut x[pattern.rows[at] as usize]);
            }
        }
        for index in (0..pattern.size()).rev() {
            let mut sum = diagonal[index].apply(&x[index]);
            for at in pattern.column(index) {
                lower[at].subtract_transposed(&x[pattern.rows[at] as usize], &mut sum);
            }
            x[index] = sum;
        }
    }
}

impl Matrix<f64> {
    /// The entries of a factored matrix's inverse that lie in the pattern, by Takahashi's recurrence.
    #[inline(always)]
    pub fn partial_inverse(&self, pattern: &Pattern) -> Vec<f64> {
        let size = pattern.size();
        let mut inverse = vec![0.0; self.entries.len()];
        let (diagonal, lower) = inverse.split_at_mut(size);
        let factor = &self.entries[size..];
        for index in (0..size).rev() {
            let column = pattern.column(index);
            diagonal[index] = self.entries[index];
            for at in column.clone() {
                let row = pattern.rows[at] as usize;
                lower[at] -= diagonal[row] * factor[at];
                let mut shared = pattern.starts[row] as usize;
                for below in at + 1..column.end {
                    shared = pattern.seek(shared, pattern.rows[below]);
                    lower[at] -= lower[shared] * factor[below];
                    lower[below] -= lower[shared] * factor[at];
                }
                diagonal[index] -= lower[at] * factor[at];
            }
        }
        inverse
    }
}

/// For positive definite matrices. A pivot lost to rounding drops its unknown.
impl Entry for f64 {
    type Vector = f64;

    fn invert(&self) -> (f64, usize) {
        if *self > 0.0 {
            (1.0 / self, 0)
        } else {
            (0.0, 1)
        }
    }

    fn times(&self, other: &f64) -> f64 {
        self * other
    }

    fn subtract_outer(&mut self, a: &f64, b: &f64) {
        *self -= a * b;
    }

    fn subtract_product(&self, x: &f64, sum: &mut f64) {
        *sum -= self * x;
    }

    fn subtract_transposed(&self, x: &f64, sum: &mut f64) {
        *sum -= self * x;
    }

    fn apply(&self, x: &f64) -> f64 {
        self * x
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ring_fills_in_and_its_partial_inverse_matches_solves() {
        let size = 7;
        let ring = || (0..size).map(|index| (index, (index + 1) % size));
        let pattern = Pattern::new(size, ring());
        let mut matrix = Matrix::<f64>::zero(&pattern);
        for (a, b) in ring() {
            matrix.entries[a] = 3.0 + a as f64;
            matrix.entries[pattern.position(a, b)] = -1.0;
        }
        assert_eq!(matrix.factor(&pattern), 0);
        let inverse = matrix.partial_inverse(&pattern);
        for (a, b) in ring() {
            let mut x = vec![0.0; size];
            x[a] = 1.0;
            matrix.solve(&pattern, &mut x);
            let product = (3.0 + a as f64) * x[a] - x[b] - x[(a + size - 1) % size];
            assert!((product - 1.0).abs() < 1e-12);
            assert!((inverse[a] - x[a]).abs() < 1e-12);
            assert!((inverse[pattern.position(a, b)] - x[b]).abs() < 1e-12);
        }
    }
}
