//! Chooses an area's witnesses for a whole day and has them certified.

pub mod outer;

use std::ops::ControlFlow;

use certificate::Certified;
use grid::{Complex, Day};
use summary::Quality;

/// How much work to spend on a summary.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Settings {
    pub quality: Quality,
    pub threads: usize,
    /// The share of a period's region that a full summary may leave out.
    pub tolerance: f64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            quality: Quality::Full,
            threads: 1,
            tolerance: 0.015,
        }
    }
}

/// What one run leaves to speed up the next.
#[derive(Clone, Debug, Default)]
pub struct WarmStart {}

/// Hears from every worker thread, several times a period. It may sleep, or end the work.
pub trait Progress: Sync {
    fn step(&self, periods_done: usize, periods: usize) -> ControlFlow<()>;
}

impl<F: Fn(usize, usize) -> ControlFlow<()> + Sync> Progress for F {
    fn step(&self, periods_done: usize, periods: usize) -> ControlFlow<()> {
        self(periods_done, periods)
    }
}

/// Why there is no summary.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    #[error("no dispatch is feasible in {periods}: {limit} can't be kept")]
    Infeasible { periods: String, limit: String },
    #[error(transparent)]
    Unproven(#[from] certificate::Rejected),
    #[error("the work was cancelled")]
    Cancelled,
}

/// Computes and proves the day's summary.
pub fn summarise(
    _day: &Day,
    _settings: &Settings,
    _warm: &mut WarmStart,
    _progress: &dyn Progress,
) -> Result<Certified, Error> {
    Err(Error::Cancelled)
}

/// What an area can do about its fallback in the first period.
#[derive(Clone, Debug, PartialEq)]
pub struct Held {
    /// Whether it holds the exchange asked for. If not, `exchange` is the nearest safe one.
    pub exact: bool,
    /// In MW and Mvar.
    pub exchange: [f64; 2],
    /// Of each of the day's flexible devices, per unit.
    pub outputs: Vec<Complex>,
}

/// Finds outputs that make an exchange in the first period, with no need of a summary.
pub fn hold(_day: &Day, _exchange: [f64; 2]) -> Result<Held, Error> {
    Err(Error::Cancelled)
}
