//! Why an area gets no summary.

use std::fmt;

use certificate::Rejected;
use grid::{Day, Limit, PERIOD};
use jiff::Timestamp;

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
        periods: Periods,
        limit: String,
        /// Whether each of those periods has a dispatch that keeps every limit if the forecast comes true.
        is_for_error: bool,
        /// Whether the search failed with every store free to give or take its whole power.
        is_beyond_stores: bool,
    },
    #[error(
        "{period} has too little flexibility to hold an exchange across the voltage band: {}",
        rigidity(*miss_mva, *most_mva)
    )]
    TooRigid {
        period: Periods,
        miss_mva: f64,
        most_mva: f64,
    },
    #[error(transparent)]
    Unproven(#[from] Rejected),
    #[error("the work was cancelled")]
    Cancelled,
}

impl Error {
    pub(crate) fn infeasible(
        day: &Day,
        periods: Periods,
        limit: Limit,
        is_for_error: bool,
    ) -> Self {
        Self::Infeasible {
            periods,
            limit: day.network.describe(limit),
            is_for_error,
            is_beyond_stores: false,
        }
    }

    pub(crate) fn too_rigid(day: &Day, period: usize, miss_mva: f64, most_mva: f64) -> Self {
        Self::TooRigid {
            period: Periods::one(day, period),
            miss_mva,
            most_mva,
        }
    }

    /// The period that it is mainly of.
    pub(crate) fn period(&self) -> Option<usize> {
        match self {
            Self::Infeasible { periods: it, .. } | Self::TooRigid { period: it, .. } => {
                Some(it.worst)
            }
            Self::Unproven(Rejected::Period { period, .. }) => Some(*period),
            _ => None,
        }
    }

    /// Whether another day of the stores' outputs could give each period a dispatch.
    pub(crate) fn calls_for_stores(&self) -> bool {
        matches!(
            self,
            Self::Infeasible {
                is_beyond_stores: false,
                ..
            }
        )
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

/// Some of a day's periods. They are shown in runs: "periods 72 to 79 (from 2027-06-01T18:00:00Z), period 84 (…)".
#[derive(Clone, Debug, PartialEq)]
pub struct Periods {
    start: Timestamp,
    /// In order.
    pub(crate) all: Vec<usize>,
    pub(crate) worst: usize,
}

impl Periods {
    pub(crate) fn new(day: &Day, all: Vec<usize>, worst: usize) -> Self {
        let start = day.start;
        Self { start, all, worst }
    }

    pub(crate) fn one(day: &Day, period: usize) -> Self {
        Self::new(day, vec![period], period)
    }
}

impl fmt::Display for Periods {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let name = |run: &[usize]| {
            let time = self.start + PERIOD * run[0] as i32;
            match *run {
                [first, .., last] => format!("periods {first} to {last} (from {time})"),
                _ => format!("period {} ({time})", run[0]),
            }
        };
        let mut runs = Vec::from_iter(self.all.chunk_by(|a, b| a + 1 == *b).map(name));
        if runs.len() > MOST_RUNS {
            let rest = runs.split_off(MOST_RUNS - 1).len();
            runs.push(format!("and {rest} later runs of periods"));
        }
        formatter.write_str(&runs.join(", "))
    }
}
