//! What an area says about itself, in `status.json` and through its API.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use certificate::Failure;
use grid::Day;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::{Digest, Quality};

pub fn status_path(state: &Path) -> PathBuf {
    state.join("status.json")
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub format: u32,
    pub pid: u32,
    /// The [`grid::AreaFiles::digest`] of the files that `saved` and `uncertified` answer.
    /// In a drill, see [`crate::with_sections`].
    pub files: Option<Digest>,
    /// The digest of the `charge.csv` that they answer.
    pub readings: Option<Digest>,
    /// The last cycle whose outputs are all written.
    pub followed: Option<u64>,
    /// The version that the registry has acknowledged for the present input.
    pub saved: Option<Saved>,
    /// Why the present input has no summary.
    pub uncertified: Option<String>,
    /// Why each input file was refused, until a good one replaces it.
    pub refused: BTreeMap<String, String>,
    /// Set while the schedule being followed no longer fits the input.
    pub alarm: Option<Alarm>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    pub version: u64,
    pub cycle: u64,
    pub quality: Quality,
    pub at: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alarm {
    pub cycle: u64,
    /// The start of the first period that can't be carried.
    pub period: Timestamp,
    pub limit: String,
    pub shortfall_mw: f64,
}

impl Alarm {
    pub(crate) fn of(cycle: u64, day: &Day, failure: &Failure) -> Self {
        Self {
            cycle,
            period: day.time(failure.period),
            limit: failure.limit.clone(),
            shortfall_mw: failure.shortfall_mw,
        }
    }
}

impl Status {
    /// The most pressing thing that needs an operator, if any does.
    pub fn trouble(&self) -> Option<String> {
        let alarm = self.alarm.as_ref().map(|alarm| {
            let (period, limit, shortfall) = (alarm.period, &alarm.limit, alarm.shortfall_mw);
            format!("the schedule falls {shortfall:.3} MW short at {period}: {limit}")
        });
        let waiting = self
            .files
            .is_none()
            .then(|| "it has not reached the registry".into());
        let refused = self.refused.values().next().cloned();
        alarm.or(self.uncertified.clone()).or(refused).or(waiting)
    }
}
