//! Finds the prices at which the devices' answers keep some linear rows. Those answers are the cheapest that do.
//!
//! Each row has a multiplier, and a device is offered minus the sum of its weights times those. The dual
//! function is concave, with the rows' values as its gradient, and a damped Newton's method climbs it.

use certificate::polygon::dot;
use grid::Complex;
use grid::lanes::dispatch;

use super::offers::{Answer, Offers};

/// A row that no smaller multiplier keeps is left broken.
const MOST_PRICE: f64 = 1e4;
/// Where no device answers, a step moves a multiplier by about this, and half of itself.
const STRIDE: f64 = 25.0;
const MOST_STEPS: usize = 60;
const MOST_TRIES: usize = 24;
/// A step ends where the climb is no steeper than this share of what it was, either way.
const LEVEL: f64 = 0.4;
/// The bounds that one step may run into.
const MOST_BOUNDS: usize = 12;

/// `value` plus the weights times the devices' moves must be zero, or at most that. It is per unit of power.
pub struct Row {
    pub weights: Vec<(u32, Complex)>,
    pub value: f64,
    pub is_equation: bool,
    pub multiplier: f64,
}

impl Row {
    pub fn is_hopeless(&self) -> bool {
        self.multiplier.abs() >= MOST_PRICE
    }

    fn bounds(&self) -> [f64; 2] {
        [if self.is_equation { -MOST_PRICE } else { 0.0 }, MOST_PRICE]
    }

    /// Whether its multiplier has room to follow a push.
    fn yields(&self, multiplier: f64, push: f64) -> bool {
        let [least, most] = self.bounds();
        if push > 0.0 {
            multiplier < most
        } else {
            multiplier > least
        }
    }

    fn times(&self, of_device: impl Fn(usize) -> Complex) -> f64 {
        let terms = self.weights.iter();
        terms
            .map(|&(at, weight)| dot(weight, of_device(at as usize)))
            .sum()
    }
}

/// Moves `outputs` to the cheapest that keep the `rows` to within `tolerance`, or as near as it gets.
pub fn clear(offers: &Offers, rows: &mut [Row], outputs: &mut [Complex], tolerance: f64) {
    let offsets = Vec::from_iter(rows.iter().map(|it| it.value - it.times(|at| outputs[at])));
    let mut prices = prices_of(offers, rows, rows.iter().map(|it| it.multiplier));
    let mut answers = Vec::new();
    offers.answer(prices.iter().copied(), &mut answers);
    for _ in 0..MOST_STEPS {
        let value = |(row, offset): (&Row, &f64)| offset + row.times(|at| answers[at].output);
        let values = Vec::from_iter(rows.iter().zip(&offsets).map(value));
        let open = (0..rows.len()).filter(|&it| rows[it].yields(rows[it].multiplier, values[it]));
        let open = Vec::from_iter(open);
        if open.iter().all(|&it| values[it].abs() <= tolerance) {
            break;
        }
        let step = newton_step(rows, &open, &values, &answers, tolerance);
        let rises = prices_of(offers, rows, step.iter().copied());
        let along = |all: &[f64]| all.iter().zip(&step).map(|(a, b)| a * b).sum::<f64>();
        let (first, offset) = (along(&values), along(&offsets));
        if first <= 0.0 || first.is_nan() {
            break;
        }
        let room = |(row, &by): (&Row, &f64)| share_to_bound(row, row.multiplier, by);
        let longest = rows.iter().zip(&step).map(room).fold(f64::MAX, f64::min);
        let share = summit(first, longest, |share| {
            let prices = prices.iter().zip(&rises).map(|(it, by)| it + by * share);
            offers.answer(prices, &mut answers);
            let terms = answers.iter().zip(&rises);
            offset - terms.map(|(it, &by)| dot(by, it.output)).sum::<f64>()
        });
        for (price, rise) in prices.iter_mut().zip(rises) {
            *price += rise * share;
        }
        for (row, by) in rows.iter_mut().zip(step) {
            let [least, most] = row.bounds();
            // Rounding must not keep it just off a bound.
            let share = share * (1.0 + 1e-12);
            row.multiplier = (row.multiplier + by * share).clamp(least, most);
        }
    }
    for (output, answer) in outputs.iter_mut().zip(answers) {
        *output = answer.output;
    }
}

fn prices_of(
    offers: &Offers,
    rows: &[Row],
    multipliers: impl Iterator<Item = f64>,
) -> Vec<Complex> {
    let mut prices = vec![Complex::ZERO; offers.len()];
    for (row, multiplier) in rows.iter().zip(multipliers).filter(|it| it.1 != 0.0) {
        for &(at, weight) in &row.weights {
            prices[at as usize] -= weight * multiplier;
        }
    }
    prices
}

/// How many times a multiplier can move `by` so much.
fn share_to_bound(row: &Row, multiplier: f64, by: f64) -> f64 {
    match by {
        0.0 => f64::MAX,
        _ => (row.bounds()[usize::from(by > 0.0)] - multiplier) / by,
    }
}

/// A share of a step at which the `slope`, which falls from `first`, is about level. It asks for that one last.
fn summit(first: f64, longest: f64, mut slope: impl FnMut(f64) -> f64) -> f64 {
    let (mut share, mut below, mut above) = (longest.min(1.0), (0.0, first), None);
    for _ in 0..MOST_TRIES {
        match slope(share) {
            it if it.abs() <= LEVEL * first || it > 0.0 && share == longest => return share,
            it if it > 0.0 => below = (share, it),
            it => above = Some((share, it)),
        }
        share = match above {
            None => longest.min(3.0 * share),
            Some((end, fall)) => {
                let part = below.1 / (below.1 - fall);
                below.0 + (end - below.0) * part.clamp(0.1, 0.9)
            }
        };
    }
    slope(share);
    share
}

/// How far to move each multiplier. Only the `open` ones do, and none past its bounds.
fn newton_step(
    rows: &[Row],
    open: &[usize],
    values: &[f64],
    answers: &[Answer],
    tolerance: f64,
) -> Vec<f64> {
    let mut matrix = curvature(rows, open, answers);
    for (at, &row) in open.iter().enumerate() {
        let stride = STRIDE + rows[row].multiplier.abs() / 2.0;
        matrix[at][at] += (values[row].abs() + tolerance) / stride + 1e-9 * matrix[at][at];
    }
    let mut step = vec![0.0; rows.len()];
    let mut free = Vec::from_iter(0..open.len());
    for _ in 0..MOST_BOUNDS {
        let left = |&at: &usize| {
            let taken = open
                .iter()
                .zip(&matrix[at])
                .map(|(&row, it)| it * step[row]);
            values[open[at]] - taken.sum::<f64>()
        };
        let more = solve(&matrix, &free, free.iter().map(left).collect());
        let room = |(&at, &by): (&usize, &f64)| {
            let row = &rows[open[at]];
            share_to_bound(row, row.multiplier + step[open[at]], by).max(0.0)
        };
        let rooms = Vec::from_iter(free.iter().zip(&more).map(room));
        let share = rooms.iter().copied().fold(1.0, f64::min);
        for (&at, by) in free.iter().zip(more) {
            step[open[at]] += by * share;
        }
        if share == 1.0 {
            break;
        }
        let mut rooms = rooms.into_iter();
        free.retain(|_| rooms.next().is_some_and(|it| it > share));
    }
    step
}

/// How fast each open row's value falls as each one's multiplier rises.
fn curvature(rows: &[Row], open: &[usize], answers: &[Answer]) -> Vec<Vec<f64>> {
    let is_moving = |it: &&(u32, Complex)| answers[it.0 as usize].slopes != [0.0; 3];
    let moving = |&row: &usize| Vec::from_iter(rows[row].weights.iter().filter(is_moving).copied());
    let moving = Vec::from_iter(open.iter().map(moving));
    let mut matrix = vec![vec![0.0; open.len()]; open.len()];
    let mut moves = vec![Complex::ZERO; answers.len()];
    for (at, own) in moving.iter().enumerate() {
        for &(device, Complex { re, im }) in own {
            let [in_p, across, in_q] = answers[device as usize].slopes;
            moves[device as usize] = Complex::new(in_p * re + across * im, across * re + in_q * im);
        }
        for (other, weights) in moving[..=at].iter().enumerate() {
            let sum = weights
                .iter()
                .map(|it| dot(it.1, moves[it.0 as usize]))
                .sum();
            (matrix[at][other], matrix[other][at]) = (sum, sum);
        }
        own.iter()
            .for_each(|it| moves[it.0 as usize] = Complex::ZERO);
    }
    matrix
}

/// Solves the `free` rows and columns of a positive definite matrix, by its factors L D Lᵀ.
fn solve(matrix: &[Vec<f64>], free: &[usize], mut values: Vec<f64>) -> Vec<f64> {
    let count = free.len();
    // The rows of L, the inverses of D, and one row of L D.
    let (mut lower, mut inverses) = (vec![0.0; count * count], vec![0.0; count]);
    let mut scaled = vec![0.0; count];
    dispatch!(_simd => {
        for (at, &row) in free.iter().enumerate() {
            let (above, own) = lower.split_at_mut(at * count);
            for (column, other) in above.chunks_exact(count).enumerate() {
                scaled[column] = matrix[row][free[column]] - inner(&scaled[..column], other);
                own[column] = scaled[column] * inverses[column];
            }
            inverses[at] = (matrix[row][row] - inner(&scaled[..at], own)).recip();
            values[at] -= inner(&values[..at], own);
        }
        values.iter_mut().zip(&inverses).for_each(|(it, by)| *it *= by);
        for at in (0..count).rev() {
            let known = values[at];
            let terms = values[..at].iter_mut().zip(&lower[at * count..]);
            terms.for_each(|(it, by)| *it -= by * known);
        }
    });
    values
}

/// The inner product with the start of `other`. It keeps several sums, so that it vectorises.
#[inline(always)]
fn inner(own: &[f64], other: &[f64]) -> f64 {
    let ((own, own_rest), (other, other_rest)) =
        (own.as_chunks::<8>(), other[..own.len()].as_chunks::<8>());
    let mut sums = [0.0; 8];
    for (own, other) in own.iter().zip(other) {
        sums = std::array::from_fn(|it| sums[it] + own[it] * other[it]);
    }
    let rest: f64 = own_rest.iter().zip(other_rest).map(|(a, b)| a * b).sum();
    let halves: [f64; 4] = std::array::from_fn(|it| sums[it] + sums[it + 4]);
    rest + ((halves[0] + halves[2]) + (halves[1] + halves[3]))
}

#[test]
fn a_part_of_a_matrix_is_solved() {
    let entry = |row: usize, column: usize| 1.0 / (1.0 + row.abs_diff(column) as f64);
    let matrix =
        Vec::from_iter((0..30).map(|row| Vec::from_iter((0..30).map(|it| entry(row, it)))));
    let free = Vec::from_iter((0..30).filter(|it| it % 7 != 2));
    let times = |&row: &usize| free.iter().map(|&it| entry(row, it) * it as f64).sum();
    let found = solve(&matrix, &free, free.iter().map(times).collect());
    assert!(
        found
            .iter()
            .zip(&free)
            .all(|(a, &b)| (a - b as f64).abs() < 1e-9)
    );
}
