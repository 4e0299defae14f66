//! What an area tells its machine, and a machine the others.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use station::state::Homes;

use crate::{Lack, Orders, Speed};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// While it runs the area, as far as it knows.
    pub incarnation: Option<u64>,
    pub homes: Option<Homes>,
    /// Whether the registry has noted its own homes, so that it may change them.
    pub is_in_charge: bool,
    /// Whether its named standby lacks nothing.
    pub is_in_step: bool,
    /// What that lacks, or the machine that is to replace it. Of a copy that is not named: why it stays.
    pub lack: Option<Lack>,
    pub has_summary: bool,
    /// Whether it runs the area, and a full summary has yet to come.
    #[serde(default)]
    pub is_summarising: bool,
    pub trouble: Option<String>,
    /// The processor time that a whole new summary takes it, once it has made one.
    pub cost_s: Option<f64>,
    /// Whether the registry refuses its key, while another copy runs the area.
    pub is_refused: bool,
    /// Whether the area has no more need of this copy.
    pub has_left: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outputs {
    pub incarnation: Option<u64>,
    /// `now.csv` and `running.csv`. Each is empty if there is none.
    pub now: String,
    pub running: String,
    /// Whether its process has named that incarnation. Files that it only found may be from before a restore.
    pub is_vouched: bool,
}

/// An area's folder on one machine.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Copy {
    /// While it has a process that has started.
    pub standing: Option<Standing>,
    pub has_process: bool,
    /// Whether its config is for a rehearsal, if that can be read.
    pub is_rehearsal: Option<bool>,
    /// Why its last process ended, until the next has started.
    pub failure: Option<String>,
    /// Whether its machine is moving it, and why the last try failed.
    pub is_moving: bool,
    pub obstacle: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub machine: String,
    pub version: u64,
    /// The machines that it hears.
    pub hears: Vec<String>,
    /// What is wrong with its settings or its disk.
    pub trouble: Option<String>,
    /// As last measured.
    pub speed: Option<Speed>,
    /// Those that it may use, less what its host has lately taken. They stand in for a measurement.
    pub cores: f64,
    /// Whether others have lately had to finish its storm. It is then given no areas unless a person asks.
    pub was_relieved: bool,
    pub copies: BTreeMap<String, Copy>,
    pub orders: Orders,
}

impl Report {
    /// Whether one machine has only live areas, and the other only a rehearsal's. A rehearsal's folder is a copy, with
    /// the live pool's key and addresses.
    pub fn is_of_other_cluster(&self, other: &Self) -> bool {
        let kinds =
            |it: &Self| BTreeSet::from_iter(it.copies.values().flat_map(|it| it.is_rehearsal));
        let (own, other) = (kinds(self), kinds(other));
        !own.is_empty() && !other.is_empty() && own.is_disjoint(&other)
    }
}
