//! Keeps a penalty from being paid only because relief is dearer.
//!
//! Ordinary penalties keep the equations well scaled, and nearly always suffice. Where they leave a
//! violation, or the solve fails, the day is solved again from another start, with higher ones, until no
//! real price counts beside them.

use crate::day::Candidate;

/// What further solves multiply the penalties by. The last is hard to solve, and seldom needed.
const STRICTER: [f64; 2] = [30.0, 1e3];
/// A period's violation is clearly less at this share.
const CLEARLY_LESS: f64 = 0.99;

/// Each period's violations, at the ordinary penalties. `None` if the solve failed.
pub struct Excess(Option<Vec<f64>>);

impl Excess {
    pub fn of(found: &Candidate, strictness: f64, is_solved: bool) -> Self {
        let periods = found.periods.iter().map(|it| it.penalty / strictness);
        Self(is_solved.then(|| periods.collect()))
    }

    fn is_none(&self) -> bool {
        self.0
            .as_ref()
            .is_some_and(|all| all.iter().all(|it| *it == 0.0))
    }

    /// One period's avoidable violation counts, however large another's unavoidable one is.
    fn is_less_than(&self, other: &Self) -> bool {
        match (&self.0, &other.0) {
            (None, _) => false,
            (Some(_), None) => true,
            (Some(own), Some(other)) => {
                own.iter().sum::<f64>() < other.iter().sum()
                    && own.iter().zip(other).any(|(a, b)| *a < CLEARLY_LESS * b)
            }
        }
    }
}

/// `solve` takes what to multiply the penalties by.
pub fn least_violating<T>(solve: impl Fn(f64) -> (T, Excess)) -> T {
    let (mut best, mut excess) = solve(1.0);
    for strictness in STRICTER {
        if excess.is_none() {
            break;
        }
        let (found, left) = solve(strictness);
        if left.is_less_than(&excess) {
            (best, excess) = (found, left);
        }
    }
    best
}
