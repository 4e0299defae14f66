//! The evidence that a drill or a simulation leaves.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Call;

/// Everything that the rules read, except for the summaries themselves.
#[derive(Clone, Debug, Default)]
pub struct Record {
    /// Every client's calls, in any order.
    pub calls: Vec<Call>,
    pub probes: Vec<Probe>,
    pub end: Final,
}

/// What the registry holds once every fault has healed: `final.json`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Final {
    /// Each enrolled area's versions in the order saved, with the digest of the bytes read back.
    pub versions: BTreeMap<String, Vec<(u64, String)>>,
    pub schedules: Vec<Schedule>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Schedule {
    pub id: String,
    pub cycle: u64,
    pub areas: BTreeMap<String, Entry>,
}

/// One area's part of a schedule.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// None on fallback.
    pub version: Option<u64>,
    /// Why the area is on fallback.
    pub reason: Option<String>,
    pub setpoints: Vec<Vec<f64>>,
    pub result: Option<Verdict>,
    /// Given if a scheduler dropped its summary.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub supply: Option<Supply>,
}

/// The voltage that a schedule gives an area's bus in the first period, and what the area can take.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Supply {
    pub voltage_pu: f64,
    pub proved_for_pu: [f64; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    Passed,
    Failed,
    Unverifiable,
}

/// What one replica said of itself when it was asked directly: a line of `probes.jsonl`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub replica: String,
    /// No later than the start of the process that answered.
    pub started_ns: u64,
    pub answered_ns: u64,
    /// Whether it votes and answers clients.
    pub serving: bool,
    /// The index of the last entry in its log.
    pub last_index: u64,
    /// The highest index that it knows to be committed.
    pub committed_index: u64,
}

/// The inequalities of a `summary.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct CertifiedSet {
    pub periods: Vec<Period>,
    #[serde(default)]
    pub links: Vec<Link>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Period {
    pub columns: Vec<String>,
    /// `[a…, b]` means a · columns ≤ b.
    pub facets: Vec<Vec<f64>>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Link {
    /// Period, column and coefficient.
    pub terms: Vec<(usize, usize, f64)>,
    pub max: f64,
}
