//! The links that keep every store within its energy limits, whatever series is followed.
//!
//! Each store has a baseline: one day of outputs. Its *headroom* on each *side* is how far the
//! baseline leaves it from that energy limit: its stock, and its room. A *class* is a pattern of
//! energy over the stores, which the poles move in step.
//!
//! Each class has an account on each side, in MWh, and each side has a budget for the stores' own
//! reserves. With z for `energy_use` and y for the poles' weights:
//!
//! ```text
//! 0 <= balance_t <= balance_(t-1) + grant_t - usage_t z_t + sum of gain_rt y_rt
//! sum of share_t z_t <= 1
//! ```
//!
//! [`Accounts::verify`] judges any such links store by store. `docs/internals/energy.md` has the proof.

mod accounts;
mod classes;
mod first;
mod links;
mod reach;
mod rounding;

use grid::Day;
use summary::Summary;

pub use accounts::Accounts;
pub use classes::{Classes, Headroom};
pub(crate) use first::upgraded;
pub(crate) use links::push_limits;
pub(crate) use reach::{Offer, errors};
pub use summary::columns::{Layout, POLES, USE};

use crate::Evidence;
pub use crate::figures::{Gains, MOST_CLASSES, MOST_POLES, PerClass, PerPole};

/// Whether a summary's links still keep every store within its limits, on a day that differs from
/// the proof's only in what the stores hold.
pub fn covers(day: &Day, summary: &Summary, evidence: &Evidence) -> bool {
    let covers = || {
        let frames = evidence.frames(day).filter(|_| evidence.is_for(day))?;
        let frames: Vec<_> = frames.iter().collect();
        Accounts::read(summary)?.keep_stores(day, &frames).ok()
    };
    covers().is_some()
}
