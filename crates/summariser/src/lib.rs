//! Chooses an area's witnesses for a whole day and has them certified.
//!
//! Nothing here is trusted: the checker proves whatever this crate drafts. The steps are
//!
//! 1. classes of store (`classes`), and a day of their outputs that the network can carry (`level`, `baseline`);
//! 2. how far the stores may leave it (`allowances`), and cycle around it (`poles`);
//! 3. in each period, rings of witnesses placed by error (`layout`), joined into a triangulation
//!    (`sketch`), proved (`walk`), and wrapped in facets (`facets`). A set with no inside is nudged (`thin`).

mod across;
mod allowances;
mod attempt;
mod baseline;
mod borrowed;
mod cause;
mod centres;
mod classes;
mod coarse;
mod crescent;
mod debt;
mod error;
mod facets;
mod firm;
mod full;
mod hold;
mod hopeless;
mod hub;
mod interface;
mod join;
mod last_resort;
mod layout;
mod level;
mod model;
mod outer;
mod pace;
mod play;
mod point;
mod poles;
mod progress;
mod refusal;
mod refute;
mod reserves;
mod retreat;
mod reuse;
mod run;
mod sketch;
mod strain;
mod thin;
mod walk;

use certificate::{Certified, Spool};
use grid::Day;
use summary::Quality;

pub use cause::Cause;
pub use error::{Error, Periods};
pub use full::Pending;
pub use hold::{Held, hold, hold_on_forecast, hold_quickly, hold_singly};
pub use hopeless::{least_breaking, least_overload};
pub use progress::{Progress, Work};
pub use refute::refute;
pub use reuse::{Note, WarmStart};
pub use run::Run;
pub use walk::COLD_START;

/// How much work to spend on a summary.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Settings {
    pub quality: Quality,
    pub threads: usize,
    /// The share of a period's region that a full summary may lose between its witnesses.
    pub tolerance: f64,
}

impl Settings {
    /// What a user may ask for.
    pub const TOLERANCES: std::ops::RangeInclusive<f64> = 0.001..=0.5;
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            quality: Quality::Full,
            threads: 1,
            tolerance: 0.008,
        }
    }
}

/// Computes and proves the day's summary. A coarse run neither uses nor changes `warm`.
pub fn summarise(
    day: &Day,
    settings: &Settings,
    warm: &mut WarmStart,
    progress: &dyn Progress,
) -> Result<Certified, Error> {
    match settings.quality {
        Quality::Coarse => Run::new(day, Spool::default(), progress)?.coarse(),
        Quality::Full => Run::resuming(day, Spool::default(), progress, warm)?.full(settings, warm),
    }
}
