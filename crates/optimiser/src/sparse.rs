//! Sparse LDLᵀ without pivoting, over lanes or small blocks, for patterns that never change.

use crate::lanes::*;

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

    /// The multiplications that factoring takes.
    pub fn work(&self) -> usize {
        let lengths = (0..self.size()).map(|index| self.column(index).len());
        lengths.map(|length| length * (length + 3) / 2).sum()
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

    /// Of each column in turn.
    #[inline(always)]
    pub fn rows(&self) -> &[u32] {
        &self.rows
    }

    #[inline(always)]
    pub fn column(&self, index: usize) -> std::ops::Range<usize> {
        self.starts[index] as usize..self.starts[index + 1] as usize
    }

    #[inline(always)]
    fn columns(
        &self,
    ) -> impl DoubleEndedIterator<Item = std::ops::Range<usize>> + ExactSizeIterator {
        self.starts
            .windows(2)
            .map(|ends| ends[0] as usize..ends[1] as usize)
    }

    /// The first place from `from` on that holds `row`. Fill guarantees that the column has it.
    #[inline(always)]
    pub fn seek(&self, from: usize, row: u32) -> usize {
        let skipped = self.rows[from..].iter().take_while(|&&found| found != row);
        from + skipped.count()
    }
}

/// An order with little fill, by approximate minimum degree.
pub fn elimination_order(size: usize, pairs: impl Iterator<Item = (usize, usize)>) -> Vec<usize> {
    let mut entries: Vec<_> = pairs.chain((0..size).map(|bus| (bus, bus))).collect();
    entries.sort_unstable();
    entries.dedup();
    let starts: Vec<usize> = (0..=size)
        .map(|column| entries.partition_point(|e| e.0 < column))
        .collect();
    let rows: Vec<usize> = entries.iter().map(|entry| entry.1).collect();
    let ordered = amd::order(size, &starts, &rows, &amd::Control::default());
    ordered.expect("the pattern is square and sorted").0
}

/// What a factored matrix needs of its entries to solve.
pub trait Operator: Copy {
    type Vector: Copy;

    fn apply<S: Simd>(&self, simd: S, x: &Self::Vector) -> Self::Vector;
    /// Subtracts `self · x` from `sum`.
    fn subtract_product<S: Simd>(&self, simd: S, x: &Self::Vector, sum: &mut Self::Vector);
    /// Subtracts `selfᵀ · x` from `sum`.
    #[inline(always)]
    fn subtract_transposed<S: Simd>(&self, simd: S, x: &Self::Vector, sum: &mut Self::Vector) {
        self.subtract_product(simd, x, sum);
    }
}

/// What a matrix needs of its entries to be factored.
pub trait Entry: Copy + Default {
    /// The inverse of a symmetric pivot, and how many of its eigenvalues are negative.
    fn invert<S: Simd>(&self, simd: S) -> (Self, usize);
    fn times<S: Simd>(&self, simd: S, other: &Self) -> Self;
    /// Subtracts `a · bᵀ`.
    fn subtract_outer<S: Simd>(&mut self, simd: S, a: &Self, b: &Self);
}

/// The diagonal, then the lower triangle. Factoring replaces them with `D⁻¹` and `L`.
#[derive(Clone, Default)]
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
    pub fn factor<S: Simd>(&mut self, simd: S, pattern: &Pattern) -> usize {
        let (diagonal, lower) = self.entries.split_at_mut(pattern.size());
        let mut negatives = 0;
        for index in 0..pattern.size() {
            let (inverse, count) = diagonal[index].invert(simd);
            diagonal[index] = inverse;
            negatives += count;
            let column = pattern.column(index);
            for at in column.clone() {
                let row = pattern.rows[at] as usize;
                let multiplier = lower[at].times(simd, &inverse);
                diagonal[row].subtract_outer(simd, &lower[at], &multiplier);
                let mut target = pattern.starts[row] as usize;
                for below in at + 1..column.end {
                    target = pattern.seek(target, pattern.rows[below]);
                    let entry = lower[below];
                    lower[target].subtract_outer(simd, &entry, &multiplier);
                }
                lower[at] = multiplier;
            }
        }
        negatives
    }
}

impl<E: Operator> Matrix<E> {
    /// Becomes a copy of another matrix, in this one's precision.
    #[inline(always)]
    pub fn round<T>(&mut self, exact: &Matrix<T>, round: impl Fn(&T) -> E) {
        self.entries.clear();
        self.entries.reserve_exact(exact.entries.len());
        for entry in &exact.entries {
            self.entries.push(round(entry));
        }
    }

    /// Solves in place, once factored.
    #[inline(always)]
    pub fn solve<S: Simd>(&self, simd: S, pattern: &Pattern, x: &mut [E::Vector]) {
        self.forwards(simd, pattern, x);
        self.backwards(simd, pattern, x);
    }

    /// The first half of that, which leaves `D⁻¹L⁻¹x`.
    #[inline(always)]
    pub fn forwards<S: Simd>(&self, simd: S, pattern: &Pattern, x: &mut [E::Vector]) {
        let (diagonal, lower) = self.entries.split_at(pattern.size());
        let (rows, lower) = (&pattern.rows[..], &lower[..pattern.rows.len()]);
        for (index, column) in pattern.columns().enumerate() {
            let known = x[index];
            for (entry, &row) in lower[column.clone()].iter().zip(&rows[column]) {
                entry.subtract_product(simd, &known, &mut x[row as usize]);
            }
            x[index] = diagonal[index].apply(simd, &known);
        }
    }

    #[inline(always)]
    pub fn backwards<S: Simd>(&self, simd: S, pattern: &Pattern, x: &mut [E::Vector]) {
        let (rows, lower) = (
            &pattern.rows[..],
            &self.entries[pattern.size()..][..pattern.rows.len()],
        );
        for (index, column) in pattern.columns().enumerate().rev() {
            let mut sum = x[index];
            // The nearest row's value is the last to be known.
            for (entry, &row) in lower[column.clone()].iter().zip(&rows[column]).rev() {
                entry.subtract_transposed(simd, &x[row as usize], &mut sum);
            }
            x[index] = sum;
        }
    }
}

impl Matrix<F64s> {
    /// The entries of a factored matrix's inverse that lie in the pattern, by Takahashi's recurrence.
    #[inline(always)]
    pub fn partial_inverse<S: Simd>(&self, simd: S, pattern: &Pattern) -> Vec<F64s> {
        let size = pattern.size();
        let mut inverse = vec![F64s::ZERO; self.entries.len()];
        let (diagonal, lower) = inverse.split_at_mut(size);
        let factor = &self.entries[size..];
        for index in (0..size).rev() {
            let column = pattern.column(index);
            diagonal[index] = self.entries[index];
            for at in column.clone() {
                let row = pattern.rows[at] as usize;
                lower[at].subtract_outer(simd, &diagonal[row], &factor[at]);
                let mut shared = pattern.starts[row] as usize;
                for below in at + 1..column.end {
                    shared = pattern.seek(shared, pattern.rows[below]);
                    let entry = lower[shared];
                    lower[at].subtract_outer(simd, &entry, &factor[below]);
                    lower[below].subtract_outer(simd, &entry, &factor[at]);
                }
                diagonal[index].subtract_outer(simd, &lower[at], &factor[at]);
            }
        }
        inverse
    }
}

/// Each lane is a positive definite matrix of its own. A pivot lost to rounding drops its unknown.
impl Entry for F64s {
    #[inline(always)]
    fn invert<S: Simd>(&self, simd: S) -> (Self, usize) {
        let pivot = self.load(simd);
        let inverse = pivot.simd_gt(0.0).select(pivot.recip(), zero(simd));
        (inverse.into(), 0)
    }

    #[inline(always)]
    fn times<S: Simd>(&self, simd: S, other: &Self) -> Self {
        self.apply(simd, other)
    }

    #[inline(always)]
    fn subtract_outer<S: Simd>(&mut self, simd: S, a: &Self, b: &Self) {
        a.subtract_product(simd, b, self);
    }
}

impl<T: PerLane> Operator for T {
    type Vector = F64s;

    #[inline(always)]
    fn apply<S: Simd>(&self, simd: S, x: &F64s) -> F64s {
        (self.widen(simd) * x.load(simd)).into()
    }

    #[inline(always)]
    fn subtract_product<S: Simd>(&self, simd: S, x: &F64s, sum: &mut F64s) {
        sum.store((-self.widen(simd)).mul_add(x.load(simd), sum.load(simd)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ring_fills_in_and_its_partial_inverse_matches_solves() {
        let size = 7;
        let ring = || (0..size).map(|index| (index, (index + 1) % size));
        let diagonal = |index: usize| by_lane(|lane| (3 + index + lane) as f64);
        let pattern = Pattern::new(size, ring());
        let mut matrix = Matrix::<F64s>::zero(&pattern);
        for (a, b) in ring() {
            matrix.entries[a] = diagonal(a);
            matrix.entries[pattern.position(a, b)] = F64s::splat(-1.0);
        }
        dispatch!(simd => matrix.factor(simd, &pattern));
        let inverse = dispatch!(simd => matrix.partial_inverse(simd, &pattern));
        for (a, b) in ring() {
            let mut x = vec![F64s::ZERO; size];
            x[a] = F64s::splat(1.0);
            dispatch!(simd => matrix.solve(simd, &pattern, &mut x));
            for lane in 0..LANES {
                let x = |index: usize| x[index].0[lane];
                let product = diagonal(a).0[lane] * x(a) - x(b) - x((a + size - 1) % size);
                assert!((product - 1.0).abs() < 1e-12);
                assert!((inverse[a].0[lane] - x(a)).abs() < 1e-12);
                assert!((inverse[pattern.position(a, b)].0[lane] - x(b)).abs() < 1e-12);
            }
        }
    }
}
