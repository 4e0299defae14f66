//! Starts a cluster, plays events and faults, and checks the history.
//!
//! A drill runs the same role commands and makes the same administrative calls as a deployment.
//! It leaves a folder from which the `promises` crate, or anyone else, can judge it again.

mod claim;
mod cluster;
mod control;
mod deliveries;
mod drill;
mod enrolment;
mod events;
mod faults;
mod files;
mod fleet;
mod host;
mod layout;
mod links;
mod os;
mod outputs;
mod patience;
mod placement;
mod plant;
mod player;
mod probes;
mod process;
mod progress;
mod readback;
mod readiness;
mod replay;
mod report;
mod rogue;
mod sender;
mod slow;
mod spread;
mod stores;
mod supplies;
mod takeovers;
mod timely;
mod timing;
mod up;

use std::path::PathBuf;
use std::time::Duration;

pub use drill::{drill, recheck};
pub use os::obey_drill;
pub use report::Report;
pub use rogue::Rogue;
pub use sender::Sent;
pub use spread::Spread;
pub use up::up;

/// How often a wait looks again.
const POLL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug)]
pub struct Options {
    /// The `flexgate` executable, which every role is started from.
    pub program: PathBuf,
    pub replicas: usize,
    /// How long a `ready` gate waits, and how long any other wait may last with no fault in force.
    pub patience: Duration,
    /// By default, each area has one thread, and more while its machine has idle cores.
    pub area_threads: Option<usize>,
    /// Whether areas save a coarse summary first.
    pub coarse: bool,
    /// The most that a charge reading is off, as a share of the store's range.
    pub charge_noise: f64,
    /// Whether the standby scheduler solves every gate, even on the active one's cores.
    pub both_solve: bool,
}

fn unix_ns() -> u64 {
    jiff::Timestamp::now().as_nanosecond() as u64
}
