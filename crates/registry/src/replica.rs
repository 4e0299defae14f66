//! One replica: how it starts, and the handle through which the client API uses the cluster.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Deref, RangeInclusive};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use disk::Disk;
use ledger::{Ledger, Record, Shelf};
use summary::Digest;
use tokio::sync::{Mutex, mpsc, oneshot, watch};
use tokio::time::timeout;

use crate::consensus::{self, LogStore, Machine, Raft};
use crate::leader::{Done, PATIENCE, Task, Unavailable};
use crate::payloads::{LocalPayloads, Payloads, Purpose, Repair};
use crate::peers::{Lanes, Peers};
use crate::recovery::rule::ReplicaId;
use crate::{Tuning, archive};

/// Everything that a replica takes from the world, so that a simulation can stand in for it.
pub struct Surroundings {
    pub id: ReplicaId,
    /// Where to reach the replicas, whatever the cluster's membership says.
    pub addresses: BTreeMap<ReplicaId, String>,
    pub disk: Arc<dyn Disk>,
    pub lanes: Lanes,
    /// A fresh random number for each start.
    pub boot: u128,
    pub tuning: Tuning,
}

/// A handle on a replica. Every call works on any replica, leader or not.
#[derive(Clone)]
pub struct Replica(Arc<Shared>);

type Reader = oneshot::Sender<Result<(), Unavailable>>;

pub struct Shared {
    pub id: ReplicaId,
    pub(crate) peers: Arc<Peers>,
    pub(crate) log: LogStore,
    pub(crate) machine: Machine,
    pub(crate) payloads: Arc<Payloads>,
    pub(crate) repair: Repair,
    /// Set once recovery is over.
    pub(crate) raft: OnceLock<Raft>,
    /// Held while recovery or the forming of a cluster may replace the log.
    pub(crate) starting: Mutex<()>,
    /// Whether an administrator has told recovery to stop waiting.
    pub(crate) forced: AtomicBool,
    readers: mpsc::UnboundedSender<Reader>,
}

impl Deref for Replica {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl Replica {
    /// Reads the disk. Returns the handle, and the future that runs the replica until it fails.
    pub async fn open(world: Surroundings) -> io::Result<(Self, impl Future<Output = io::Error>)> {
        let Surroundings {
            id,
            disk,
            boot,
            tuning,
            ..
        } = world;
        let (log, log_writer) = LogStore::open(disk.clone(), tuning.log_room_bytes).await?;
        let peers = Arc::new(Peers::new(id, boot, world.addresses, world.lanes));
        peers.learn_addresses(log.addresses());
        let local = LocalPayloads::new(disk, tuning.reserve_bytes);
        let payloads = Arc::new(Payloads::new(
            id,
            local,
            peers.clone(),
            tuning.spreading_bytes,
        ));
        let machine = Machine::new(log.clone(), payloads.clone(), tuning.page_bytes);
        let (readers, waiting) = mpsc::unbounded_channel();
        let replica = Self(Arc::new(Shared {
            id,
            repair: Repair::new(payloads.clone(), machine.clone()),
            peers,
            log,
            machine,
            payloads,
            raft: OnceLock::new(),
            starting: Mutex::new(()),
            forced: AtomicBool::new(false),
            readers,
        }));
        let own = replica.clone();
        let run = async move {
            // A task of its own, so that no other work delays a sync.
            let log_writer = tokio::spawn(log_writer);
            tokio::select! {
                biased;
                stopped = log_writer => stopped.unwrap_or_else(io::Error::other),
                error = own.run(boot as u64, &tuning, waiting) => error,
            }
        };
        Ok((replica, run))
    }

    async fn run(
        &self,
        seed: u64,
        tuning: &Tuning,
        readers: mpsc::UnboundedReceiver<Reader>,
    ) -> io::Error {
        let start = async {
            self.recover().await?;
            let (peers, log, machine) =
                (self.peers.clone(), self.log.clone(), self.machine.clone());
            consensus::start(self.id, seed, tuning, peers, log, machine).await
        };
        let raft = match start.await {
            Ok(raft) => self.raft.get_or_init(|| raft),
            Err(error) => return error,
        };
        let own = self.clone();
        tokio::spawn(async move { own.serve_readers(readers).await });
        let own = self.clone();
        tokio::spawn(async move {
            while own.catch_up().await.is_err() {}
            tokio::join!(own.repair.keep_whole(), own.repair.scrub())
        });
        consensus::supervise(raft, &self.peers).await
    }

    /// Commits an entry, and returns what the ledger made of it.
    ///
    /// The entry's payload, if any, must have been through [`Replica::store_payload`].
    pub async fn propose(&self, entry: ledger::Entry) -> Result<ledger::Outcome, Unavailable> {
        match self.ask_leader(Task::Write(Box::new(entry))).await? {
            Done::Written(outcome) => Ok(*outcome),
            _ => Err(Unavailable::in_doubt("the leader did some other task")),
        }
    }

    /// Waits until [`Replica::peek`] shows everything that was acknowledged before this call.
    pub async fn catch_up(&self) -> Result<(), Unavailable> {
        self.running()?;
        let (reader, caught_up) = oneshot::channel();
        self.readers.send(reader).map_err(Unavailable::because)?;
        caught_up.await.map_err(Unavailable::because)?
    }

    /// A linearizable read.
    pub async fn read<T>(&self, look: impl FnOnce(&Ledger) -> T) -> Result<T, Unavailable> {
        self.catch_up().await?;
        Ok(self.peek(look))
    }

    /// A read of this replica's own copy, which may be behind. It holds up writes while it runs.
    pub fn peek<T>(&self, look: impl FnOnce(&Ledger) -> T) -> T {
        look(&self.machine.applied().state.ledger)
    }

    /// Changes after each batch of entries that this replica applies.
    pub fn changes(&self) -> watch::Receiver<u64> {
        self.machine.progress()
    }

    /// Returns once a majority of the replicas has synced the bytes.
    pub async fn store_payload(
        &self,
        bytes: Bytes,
        purpose: Purpose,
    ) -> Result<Digest, Unavailable> {
        let membership = self.membership()?;
        let stored = self
            .payloads
            .spread(membership.get_joint_config(), bytes, purpose);
        stored.await.map_err(Unavailable::because)
    }

    /// The bytes with this digest, from this replica's disk or else from another's.
    pub async fn payload(&self, digest: Digest) -> Result<Bytes, Unavailable> {
        self.payloads
            .get(digest)
            .await
            .map_err(Unavailable::because)
    }

    /// The newest `limit` records on a shelf that are about these cycles and that `keep` picks,
    /// oldest first. It sees all that [`Replica::peek`] does.
    pub async fn history(
        &self,
        shelf: Shelf,
        cycles: RangeInclusive<u64>,
        limit: usize,
        keep: impl Fn(&Record) -> bool,
    ) -> Result<Vec<Record>, Unavailable> {
        let keep = |record: &Record| cycles.contains(&record.cycle()) && keep(record);
        let top = self.machine.applied().state.archive.top(shelf, keep);
        let found = archive::search(&self.payloads, top, &cycles, limit, keep);
        found.await.map_err(Unavailable::because)
    }

    /// Confirms the leadership once for all the readers that came since the last time.
    async fn serve_readers(&self, mut readers: mpsc::UnboundedReceiver<Reader>) {
        let mut batch = Vec::new();
        while readers.recv_many(&mut batch, usize::MAX).await > 0 {
            let result = self.reach_read_index().await;
            for reader in batch.drain(..) {
                _ = reader.send(result.clone());
            }
        }
    }

    async fn reach_read_index(&self) -> Result<(), Unavailable> {
        let Done::MustSee(count) = self.ask_leader(Task::Read).await? else {
            return Err(Unavailable::because("the leader did some other task"));
        };
        let mut progress = self.machine.progress();
        match timeout(PATIENCE, progress.wait_for(|&applied| applied >= count)).await {
            Ok(Ok(_)) => Ok(()),
            _ => Err(Unavailable::because(format!(
                "replica {} is behind",
                self.id
            ))),
        }
    }
}
