//! Why an area gets no summary.

use certificate::Rejected;
use grid::{Day, Limit};

/// A message names at most this many runs of periods.
const MOST_RUNS: usize = 5;
const FOR_ERROR: &str = ", with proven room for the stated forecast error. On the forecast itself, every limit can be kept";

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    /// The search is local, so this proves nothing, and its message must not say that there is none.
    #[error(
        "found no dispatch that keeps {limit} in {periods}{}",
        if *is_for_error { FOR_ERROR } else { "" }
    )]
    Infeasible {
        periods: String,
        limit: String,
        /// Whether each of those periods has a dispatch that keeps every limit if the forecast comes true.
        is_for_error: bool,
    },
    #[error(
        "{period} has too little flexibility to hold an exchange across the voltage band: {}",
        rigidity(*miss_mva, *most_mva)
    )]
    TooRigid {
        period: String,
        miss_mva: f64,
        most_mva: f64,
    },
    #[error(transparent)]
    Unproven(#[from] Rejected),
    #[error("the work was cancelled")]
    Cancelled,
}

impl Error {
    /// Names the periods in runs: "periods 72 to 79 (from 2027-06-01T18:00:00Z), period 84 (…)".
    pub(crate) fn infeasible(
        day: &Day,
        periods: &[usize],
        limit: Limit,
        is_for_error: bool,
    ) -> Self {
        let mut runs: Vec<String> = periods
            .chunk_by(|a, b| a + 1 == *b)
            .map(|run| name(day, run))
            .collect();
        if runs.len() > MOST_RUNS {
            let rest = runs.split_off(MOST_RUNS - 1).len();
            runs.push(format!("and {rest} later runs of periods"));
        }
        Self::Infeasible {
            periods: runs.join(", "),
            limit: day.network.describe(limit),
            is_for_error,
        }
    }

    pub(crate) fn too_rigid(day: &Day, period: usize, miss_mva: f64, most_mva: f64) -> Self {
        Self::TooRigid {
            period: name(day, &[period]),
            miss_mva,
            most_mva,
        }
    }
}

fn rigidity(miss_mva: f64, most_mva: f64) -> String {
    match miss_mva > most_mva {
        true => format!(
            "it would miss by {miss_mva:.4} MVA, and may by {most_mva:.4}, with a tolerance of 1% of the largest planned exchange"
        ),
        false => "one dispatch nearly holds it, but no set round that one could be proved".into(),
    }
}

fn name(day: &Day, run: &[usize]) -> String {
    match *run {
        [first, .., last] => format!("periods {first} to {last} (from {})", day.time(first)),
        _ => format!("period {} ({})", run[0], day.time(run[0])),
    }
}
