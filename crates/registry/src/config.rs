//! A replica's config file, and the sizes that only tests and benchmarks change.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::ensure;
use protocol::Credentials;
use serde::{Deserialize, Serialize};

use crate::ReplicaId;

/// What `flexgate registry --config` reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// This replica's number, from 1.
    pub id: ReplicaId,
    /// For clients and for the other replicas.
    pub listen: SocketAddr,
    /// Holds the log and the payloads, and nothing that can't be had again from other replicas.
    pub state: PathBuf,
    /// For Prometheus metrics and the health check, over plain HTTP.
    pub metrics: Option<SocketAddr>,
    /// Summaries are refused once the disk has less than this free. The default is 512.
    pub reserve_mb: Option<u64>,
    /// The folder with this replica's key and certificate.
    pub identity: Credentials,
    /// The other replicas. These addresses take precedence over those that the cluster holds.
    pub replicas: Vec<Peer>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peer {
    pub id: ReplicaId,
    /// `host:port`
    pub address: String,
}

impl Config {
    pub(crate) fn addresses(&self) -> anyhow::Result<BTreeMap<ReplicaId, String>> {
        let mut addresses = BTreeMap::new();
        for Peer { id, address } in self.replicas.iter().cloned() {
            ensure!(id > 0, "replicas: numbers start from 1");
            ensure!(
                addresses.insert(id, address).is_none(),
                "replicas: {id} is listed twice"
            );
        }
        ensure!(self.id > 0, "id: numbers start from 1");
        Ok(addresses)
    }

    pub(crate) fn tuning(&self) -> Tuning {
        let default = Tuning::default();
        Tuning {
            reserve_bytes: self
                .reserve_mb
                .map_or(default.reserve_bytes, |mb| mb.saturating_mul(1 << 20)),
            ..default
        }
    }
}

/// Sizes that a simulation shrinks, so that a short run reaches every path.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// The least number of entries between snapshots.
    pub snapshot_every: u64,
    /// The space set aside in the log file for the entries until the next snapshot.
    pub log_room_bytes: usize,
    /// The size at which an archive page is full. All replicas must agree on it.
    pub page_bytes: usize,
    /// The size at which a pack of payloads is full. A start reads the last one.
    pub pack_bytes: u32,
    /// How much a replica passes on at once. Summaries beyond it are a burst, and wait their turn.
    pub spreading_bytes: usize,
    /// Summaries are refused once the disk has less than this free.
    pub reserve_bytes: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            snapshot_every: 5000,
            log_room_bytes: 2 << 20,
            page_bytes: 128 << 10,
            pack_bytes: 64 << 20,
            spreading_bytes: 8 << 20,
            reserve_bytes: 512 << 20,
        }
    }
}
