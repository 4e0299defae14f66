//! Dense LDLᵀ of a positive definite matrix whose blocks each meet only the next.

use crate::lanes::*;

/// One block's rows: its own columns, and then the next block's. Each part fills whole lanes.
pub struct Rows {
    size: usize,
    /// In lanes.
    width: usize,
    entries: Vec<F64s>,
    /// What each pivot is known to be at least. Factoring replaces that with the pivot's reciprocal.
    pivots: Vec<f64>,
}

impl Rows {
    pub fn new(
        least_pivots: Vec<f64>,
        own: impl Fn(usize, usize) -> f64,
        (next_size, next): (usize, impl Fn(usize, usize) -> f64),
    ) -> Self {
        let (size, mut entries) = (least_pivots.len(), Vec::new());
        for row in 0..size {
            entries.extend(in_lanes(size, |column| own(row, column)));
            entries.extend(in_lanes(next_size, |column| next(row, column)));
        }
        Self {
            size,
            width: size.div_ceil(LANES) + next_size.div_ceil(LANES),
            entries,
            pivots: least_pivots,
        }
    }

    fn own_width(&self) -> usize {
        self.size.div_ceil(LANES)
    }

    fn row(&self, row: usize) -> &[F64s] {
        &self.entries[row * self.width..][..self.width]
    }
}

/// The factor.
#[derive(Default)]
pub struct Band(Vec<Rows>);

impl Band {
    pub fn factor(mut blocks: Vec<Rows>) -> Self {
        let mut shares = Vec::new();
        dispatch!(simd => {
            let mut before: Option<&Rows> = None;
            for block in &mut blocks {
                let (own_width, width) = (block.own_width(), block.width);
                for index in 0..block.size {
                    let (above, rest) = block.entries.split_at_mut(index * width);
                    let (first, row) = (index / LANES, &mut rest[..width]);
                    if let Some(it) = before {
                        let (rows, column) = ((&it.entries[..], it.width), it.own_width() * LANES + index);
                        eliminate(simd, &mut row[first..own_width], rows, &it.pivots, column, &mut shares);
                    }
                    eliminate(simd, &mut row[first..], (above, width), &block.pivots, index, &mut shares);
                    block.pivots[index] = row[first].0[index % LANES].max(block.pivots[index]).recip();
                    row[first].0[..=index % LANES].fill(0.0);
                }
                before = Some(block);
            }
        });
        Self(blocks)
    }

    /// Solves in place. There is a list for each block.
    pub fn solve(&self, lists: &mut [Vec<f64>]) {
        let lanes = lists.iter().flat_map(|it| in_lanes(it.len(), |at| it[at]));
        let (mut x, mut start) = (Vec::from_iter(lanes), 0);
        dispatch!(simd => {
            for block in &self.0 {
                for (index, pivot) in block.pivots.iter().enumerate() {
                    let (x, row) = (&mut x[start + index / LANES..], &block.row(index)[index / LANES..]);
                    let share = -x[0].0[index % LANES] * pivot;
                    for (x, entry) in x.iter_mut().zip(row) {
                        x.accumulate(entry.load(simd) * share);
                    }
                }
                start += block.own_width();
            }
            for (block, list) in self.0.iter().zip(lists).rev() {
                start -= block.own_width();
                for (index, pivot) in block.pivots.iter().enumerate().rev() {
                    let (x, row) = (&mut x[start + index / LANES..], &block.row(index)[index / LANES..]);
                    let mut known = zero(simd);
                    for (x, entry) in x.iter().zip(row) {
                        known = entry.load(simd).mul_add(x.load(simd), known);
                    }
                    list[index] = (x[0].0[index % LANES] - known.reduce_sum()) * pivot;
                    x[0].0[index % LANES] = list[index];
                }
            }
        });
    }
}

/// With zero in the spare lanes.
pub fn in_lanes(size: usize, value: impl Fn(usize) -> f64) -> impl Iterator<Item = F64s> {
    let lane = move |at: usize| if at < size { value(at) } else { 0.0 };
    (0..size)
        .step_by(LANES)
        .map(move |first| by_lane(|at| lane(first + at)))
}

/// Subtracts from `target` what finished rows of this width add to it. It starts in `column`'s lanes.
#[inline(always)]
fn eliminate<S: Simd>(
    simd: S,
    target: &mut [F64s],
    (entries, width): (&[F64s], usize),
    pivots: &[f64],
    column: usize,
    shares: &mut Vec<f64>,
) {
    let mut first = column / LANES;
    shares.clear();
    for (row, pivot) in entries.chunks_exact(width).zip(pivots) {
        shares.push(-row[first].0[column % LANES] * pivot);
    }
    // Four sums at once hide each other's latency.
    let (fours, rest) = target.as_chunks_mut::<4>();
    for part in fours {
        add_rows(simd, part, (entries, width), shares, &mut first);
    }
    let (twos, rest) = rest.as_chunks_mut::<2>();
    for part in twos {
        add_rows(simd, part, (entries, width), shares, &mut first);
    }
    for part in rest.as_chunks_mut::<1>().0 {
        add_rows(simd, part, (entries, width), shares, &mut first);
    }
}

#[inline(always)]
fn add_rows<S: Simd, const N: usize>(
    simd: S,
    target: &mut [F64s; N],
    (entries, width): (&[F64s], usize),
    shares: &[f64],
    first: &mut usize,
) {
    let mut sums = widen_all(simd, target);
    for (row, &share) in entries.chunks_exact(width).zip(shares) {
        for (sum, entry) in sums.iter_mut().zip(&row[*first..][..N]) {
            *sum = entry.load(simd).mul_add(share, *sum);
        }
    }
    for (target, sum) in target.iter_mut().zip(sums) {
        target.store(sum);
    }
    *first += N;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_of_any_size_solve() {
        let sizes = [3, 41, 8, 0, 17, 9, 0];
        let own = |block: usize, a: usize, b: usize| match a == b {
            true => 70.0,
            false => ((block + a * b + a + b) as f64).sin(),
        };
        let next = |block: usize, a: usize, b: usize| ((block + 3 * a + b * b) as f64).cos();
        let rows = (0..)
            .zip(sizes.array_windows())
            .map(|(at, &[size, next_size])| {
                Rows::new(
                    vec![1e-9; size],
                    |a, b| own(at, a, b),
                    (next_size, |a, b| next(at, a, b)),
                )
            });
        let mut x = sizes.map(|size| vec![1.0; size]);
        Band::factor(rows.collect()).solve(&mut x[..sizes.len() - 1]);
        let times = |at: usize, entry: &dyn Fn(usize) -> f64| {
            (0..sizes[at]).map(|b| entry(b) * x[at][b]).sum::<f64>()
        };
        for (at, a) in (0..sizes.len()).flat_map(|at| (0..sizes[at]).map(move |a| (at, a))) {
            let before = (at.checked_sub(1)).map_or(0.0, |at| times(at, &|b| next(at, b, a)));
            let product =
                before + times(at, &|b| own(at, a, b)) + times(at + 1, &|b| next(at, a, b));
            assert!((product - 1.0).abs() < 1e-12, "{at} {a}: {product}");
        }
    }
}
