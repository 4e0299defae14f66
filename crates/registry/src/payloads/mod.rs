//! Summaries and schedules, which are content-addressed and stay out of the log.

mod fetch;
mod local;
mod repair;
mod spread;
mod stocktake;
mod uploads;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

pub use fetch::{Holding, Missing};
pub use local::{LocalPayloads, PAYLOAD_FOLDER, Purpose, Upload, payload_path, read};
pub use repair::Repair;
pub use spread::Stored;
pub use stocktake::Stocktake;
pub use uploads::Destination;

use crate::consensus::LogStore;
use crate::peers::Peers;
use crate::recovery::rule::ReplicaId;
use spread::Traffic;

pub struct Payloads {
    pub local: LocalPayloads,
    /// Set once this replica has fetched all that it may have lost before it started.
    pub recovered: AtomicBool,
    me: ReplicaId,
    peers: Arc<Peers>,
    log: LogStore,
    traffic: Traffic,
}

impl Payloads {
    pub fn new(
        me: ReplicaId,
        local: LocalPayloads,
        peers: Arc<Peers>,
        log: LogStore,
        spreading_bytes: usize,
    ) -> Self {
        Self {
            local,
            recovered: AtomicBool::new(false),
            me,
            peers,
            log,
            traffic: Traffic::new(spreading_bytes),
        }
    }
}
