//! A replica's config file, and the sizes that only tests and benchmarks change.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use protocol::Credentials;
use serde::{Deserialize, Serialize};

use crate::ReplicaId;

const CYCLES_A_DAY: u64 = 96;
/// Areas and schedulers read the last few cycles as they work.
const FEWEST_KEPT: u64 = 4;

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
    /// How many payloads the administrator knows to be lost for good. Any more fail `/health`.
    pub payloads_given_up: Option<u64>,
    /// The folder with this replica's key and certificate.
    pub identity: Credentials,
    /// The other replicas. These addresses take precedence over those that the cluster holds.
    pub replicas: Vec<Peer>,
    /// Where old history goes. Without it, every replica keeps it all.
    pub history: Option<History>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct History {
    /// How many of the latest cycles stay on the replicas. The default is 30 days' worth.
    pub keep_cycles: Option<u64>,
    /// How long one reading of all that the stores hold takes. The default is 90.
    pub audit_days: Option<f64>,
    /// The administrator's word that a lone store keeps several copies itself.
    pub store_is_replicated: bool,
    pub stores: Vec<objects::Config>,
}

/// A [`History`] that has been checked, with its stores.
#[derive(Clone)]
pub struct Retention {
    pub stores: Vec<Arc<dyn objects::Store>>,
    pub keep_cycles: u64,
    pub audit_every: Duration,
}

impl History {
    pub fn open(&self) -> anyhow::Result<Retention> {
        let stores = self.stores.iter().map(objects::Config::open);
        let stores = stores.collect::<anyhow::Result<Vec<_>>>()?;
        let names = BTreeSet::from_iter(stores.iter().map(|it| it.name()));
        ensure!(names.len() == stores.len(), "a store is listed twice");
        ensure!(
            stores.len() + usize::from(self.store_is_replicated) >= 2,
            "the stores will have the only copies, so list two, or one with `store_is_replicated = true`"
        );
        let keep_cycles = self.keep_cycles.unwrap_or(30 * CYCLES_A_DAY);
        ensure!(
            keep_cycles >= FEWEST_KEPT,
            "keep_cycles must be at least {FEWEST_KEPT}"
        );
        let audit_every = Duration::try_from_secs_f64(self.audit_days.unwrap_or(90.0) * 86_400.0);
        let audit_every = audit_every.ok().filter(|it| !it.is_zero());
        Ok(Retention {
            stores,
            keep_cycles,
            audit_every: audit_every.context("audit_days must be a number above 0")?,
        })
    }
}

impl Retention {
    /// The cycle before which history should have moved. It rises in steps, of a day at most.
    pub(crate) fn due(&self, present: u64) -> u64 {
        let step = (self.keep_cycles / 4).clamp(1, CYCLES_A_DAY);
        present.saturating_sub(self.keep_cycles) / step * step
    }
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
