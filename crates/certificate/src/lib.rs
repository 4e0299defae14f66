//! Proves a region, and turns a setpoint into device outputs.

pub mod outer;
pub mod physics;

use grid::{Complex, Day};
use summary::{Digest, Summary};

/// A summary that the checker has proved, with the evidence that the area keeps to itself.
#[derive(Clone, Debug)]
pub struct Certified {
    summary: Summary,
    evidence: Evidence,
}

impl Certified {
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    pub fn evidence(&self) -> &Evidence {
        &self.evidence
    }

    pub fn into_parts(self) -> (Summary, Evidence) {
        (self.summary, self.evidence)
    }
}

/// What an area needs to prove its summary again, and to follow setpoints within it.
#[derive(Clone, Debug)]
pub struct Evidence {
    summary: Digest,
}

impl Evidence {
    /// The digest of the summary that this proves.
    pub fn summary_digest(&self) -> Digest {
        self.summary
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        Vec::new()
    }

    pub fn from_bytes(_bytes: &[u8]) -> Result<Self, Rejected> {
        Err(Rejected::Unreadable("not built yet"))
    }
}

/// Why the checker refuses a summary.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Rejected {
    #[error("the evidence can't be read: {0}")]
    Unreadable(&'static str),
}

/// Why an area can't follow its setpoints.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("period {period} can't be carried: {limit}")]
pub struct Failure {
    pub period: usize,
    pub limit: String,
    pub shortfall_mw: f64,
}

/// Proves a summary again from its evidence.
pub fn check(_day: &Day, _summary: Summary, _evidence: Evidence) -> Result<Certified, Rejected> {
    Err(Rejected::Unreadable("not built yet"))
}

/// Works out every device's output, per unit, and checks each period by a full AC power flow.
pub fn verify(
    _day: &Day,
    _evidence: &Evidence,
    _setpoints: &[Vec<f64>],
) -> Result<Vec<Vec<Complex>>, Failure> {
    Err(Failure {
        period: 0,
        limit: "not built yet".into(),
        shortfall_mw: 0.0,
    })
}
