//! The three verdicts on a stored summary.
//!
//! 1. Its set is safe on the day that it was proved for. Only this one can reject it.
//! 2. The area's files still mean that day, or another on which it is safe.
//! 3. Its outer bound holds all that the area could carry.

mod outer;

use certificate::{Certified, Evidence, Method, Rejected, check_by};
use grid::{AreaFiles, Basis, Conditions, Validity};
use summary::Summary;

pub use outer::{Outer, check_outer};

pub struct Verdict {
    pub certified: Certified,
    pub validity: Validity,
    pub outer: Outer,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Day(#[from] grid::Error),
    #[error("the summary is of area {summary:?}, but the files are of {files:?}")]
    OtherArea { summary: String, files: String },
    #[error(transparent)]
    Rejected(#[from] Rejected),
}

/// How to prove a summary again.
#[derive(Clone, Copy)]
pub struct Options<'a> {
    pub method: Method,
    /// It is told how many periods are proved so far, and how many there are.
    pub progress: &'a (dyn Fn(usize, usize) + Sync),
}

impl Default for Options<'_> {
    fn default() -> Self {
        Self {
            method: Method::default(),
            progress: &|_, _| (),
        }
    }
}

/// Proves a summary again for the day of its `basis`, and compares that with what the files mean today.
pub fn prove(
    (files, conditions): (&AreaFiles, &Conditions),
    basis: Basis,
    (summary, evidence): (&Summary, &Evidence),
    Options { method, progress }: Options,
) -> Result<Verdict, Error> {
    let ((certified, day), validity) = files.prove_stored(basis, conditions, |day| {
        check_area(day, summary)?;
        let progress = |done| progress(done, day.periods);
        let certified = check_by(method, day, summary.clone(), evidence.clone(), &progress)?;
        Ok::<_, Error>((certified, day.clone()))
    })?;
    Ok(Verdict {
        certified,
        validity,
        outer: check_outer(&day, summary, evidence)?,
    })
}

pub fn check_area(day: &grid::Day, summary: &Summary) -> Result<(), Error> {
    (day.area == summary.area)
        .then_some(())
        .ok_or_else(|| Error::OtherArea {
            summary: summary.area.clone(),
            files: day.area.clone(),
        })
}
