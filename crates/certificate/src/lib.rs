//! Proves a region, and judges device outputs.
//!
//! The proof has three parts. [`physics`] proves that blends of witnesses keep the network's
//! limits, by comparison networks where plants on a radial network follow curves. The [`Triangulation`] proves that those blends reach every point within the facets. The energy
//! links prove that no series empties or overfills a store. Only the [`Checker`], which runs all
//! three, can make a [`Certified`] summary, so a bug elsewhere can cost coverage but never safety.
//! [`check`] makes one of a stored summary, and leaves the last word to the `verifier` crate.

mod checker;
mod claim;
mod comparison;
mod decoder;
mod devices;
mod energy;
mod evidence;
pub mod exact;
mod failure;
mod fallback;
mod figures;
mod flows;
mod frame;
mod halves;
mod last;
pub mod outer;
mod packed;
mod peaks;
pub mod physics;
mod recheck;
mod spool;
mod triangulation;
mod witness;

use summary::{Encoded, Summary};

pub use checker::{
    Checker, Draft, FREE_NUDGE_MVA, KnownPlans, Planned, ProvenPeriod, ProvenTriangulation,
    Receipt, Stage, least_use, period_inputs,
};
pub use claim::{Claim, Reach, Ways, swing_left_by_chargers};
pub use decoder::Decoder;
pub use devices::{Devices, Spent, follow_curves, lawful};
pub use energy::{
    Accounts, Classes, Headroom, MOST_CLASSES, MOST_POLES, POLES, PerClass, PerPole, USE, covers,
};
pub use evidence::{Evidence, Page};
pub use failure::{ALLOWED_MISS, Failure};
pub use fallback::{Dispatch, Judge, holds};
pub use figures::Rates;
pub use flows::{Breach, Case, Flows, LANES};
pub use frame::{Frame, Leeway, Patterns};
pub use last::Last;
pub use packed::{Packed, Unpacked};
pub use recheck::{Hints, Method, Record, check, check_by, check_within};
pub use spool::Spool;
pub use summary::polygon;
pub use triangulation::{Cell, Corner, Edge, Facet, Planes, PoleView, Triangulation};

pub use witness::{Ranges, Role, Witness, power_range};

/// A summary that the checker has proved, with the evidence that the area keeps to itself.
#[derive(Clone, Debug)]
pub struct Certified {
    summary: Summary,
    encoded: Encoded,
    evidence: Evidence,
}

impl Certified {
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    pub fn encoded(&self) -> &Encoded {
        &self.encoded
    }

    pub fn evidence(&self) -> &Evidence {
        &self.evidence
    }

    pub fn into_parts(self) -> (Summary, Evidence) {
        (self.summary, self.evidence)
    }
}

/// Why the checker refuses a summary.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Rejected {
    #[error("the evidence can't be read: {0}")]
    Unreadable(&'static str),
    #[error(transparent)]
    Malformed(#[from] summary::Invalid),
    #[error("nothing can be proved on this network: {0}")]
    Network(#[from] physics::Unproven),
    #[error("period {period} is not proved: {cause}")]
    Period { period: usize, cause: String },
    #[error("the summary doesn't keep store {0} within its energy limits")]
    Energy(String),
    #[error("the periods need more stored energy between them than there is")]
    Overdrawn,
    #[error("the {0} was made for another checker")]
    Foreign(&'static str),
    #[error("the summary is not the one that its evidence proves: {0}")]
    Differs(String),
}

impl Rejected {
    fn period(period: usize, cause: impl ToString) -> Self {
        Self::Period {
            period,
            cause: cause.to_string(),
        }
    }
}
