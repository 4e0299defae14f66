//! One replica: how it starts, and the handle through which the client API uses the cluster.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Deref, RangeInclusive};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use disk::Disk;
use ledger::{Command, Cycle, Ledger, Record, Shelf};
use protocol::Revoked;
use summary::Digest;
use tokio::sync::Mutex;

use crate::barrier::Barriers;
use crate::clock::{Clock, WallClock};
use crate::consensus::{self, LogStore, Machine, Raft};
use crate::leader::{Done, Task, Unavailable};
use crate::payloads::{
    Destination, LocalPayloads, Missing, Payloads, Purpose, Repair, Stored, Upload,
};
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
    pub clock: WallClock,
    /// The replica keeps this up to date, for the lanes to consult.
    pub revoked: Revoked,
    /// A fresh random number for each start.
    pub boot: u128,
    pub tuning: Tuning,
}

/// A handle on a replica. Every call works on any replica, leader or not.
#[derive(Clone)]
pub struct Replica(Arc<Shared>);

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
    pub(crate) barriers: Barriers,
    pub(crate) clock: Clock,
    /// Unlike the ledger, it is filled before Raft starts.
    pub(crate) revoked: Revoked,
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
            revoked,
            ..
        } = world;
        let (log, log_writer) = LogStore::open(id, disk.clone(), tuning.log_room_bytes).await?;
        let peers = Arc::new(Peers::new(id, boot, world.addresses, world.lanes));
        peers.learn_addresses(log.addresses());
        let local = LocalPayloads::new(disk, tuning.reserve_bytes);
        let replayed = log.image().replay()?;
        replayed.state.tell_revocations(&revoked);
        // Another replica's snapshot may link to these, and hold the only file of one, damaged.
        for page in replayed.into_new_pages(tuning.page_bytes)? {
            local.keep_page(page);
        }
        let payloads = Arc::new(Payloads::new(
            id,
            local,
            peers.clone(),
            log.clone(),
            tuning.spreading_bytes,
        ));
        let machine = Machine::new(
            log.clone(),
            payloads.clone(),
            revoked.clone(),
            tuning.page_bytes,
        );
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
            barriers: Barriers::default(),
            clock: Clock::new(world.clock),
            revoked,
        }));
        let own = replica.clone();
        let run = async move {
            // A task of its own, so that no other work delays a sync.
            let log_writer = tokio::spawn(log_writer);
            tokio::select! {
                biased;
                stopped = log_writer => stopped.unwrap_or_else(io::Error::other),
                error = own.run(boot as u64, &tuning) => error,
            }
        };
        Ok((replica, run))
    }

    async fn run(&self, seed: u64, tuning: &Tuning) -> io::Error {
        let start = async {
            self.recover().await?;
            self.clock.compare(&self.peers).await;
            let (peers, log, machine) =
                (self.peers.clone(), self.log.clone(), self.machine.clone());
            consensus::start(self.id, seed, tuning, peers, log, machine).await
        };
        let raft = match start.await {
            Ok(raft) => self.raft.get_or_init(|| raft),
            Err(error) => return error,
        };
        let own = self.clone();
        tokio::spawn(async move { own.serve_barriers().await });
        let own = self.clone();
        tokio::spawn(async move { own.clock.keep_comparing(&own.peers).await });
        let own = self.clone();
        tokio::spawn(async move {
            while own.catch_up().await.is_err() {}
            tokio::join!(
                own.repair.keep_whole(),
                own.repair.scrub(),
                own.remove_unused_uploads()
            )
        });
        let (own, machine, id) = (raft.clone(), self.machine.clone(), self.id);
        tokio::spawn(async move { consensus::compact_by_cycles(&own, &machine, id).await });
        consensus::supervise(raft, &self.peers, &self.log, seed).await
    }

    /// Whether recovery is over, so that it may vote.
    pub fn has_joined(&self) -> bool {
        self.raft.get().is_some()
    }

    /// Commits a command, and returns what the ledger made of it.
    ///
    /// If it may be accepted and has a payload, that must have been `stored`.
    pub(crate) async fn propose(
        &self,
        command: Command,
        certificate: String,
        stored: Option<Stored>,
    ) -> Result<ledger::Outcome, Unavailable> {
        let entry = ledger::Entry {
            at: self.clock.agreed(),
            certificate: Some(certificate),
            command,
        };
        let write = Task::Write(Box::new(entry), stored.map(|it| it.boots));
        match self.ask_leader(write).await? {
            Done::Written(outcome, _) => Ok(*outcome),
            Done::StoreAgain => Err(Unavailable::because(
                "a replica started while the payload was being stored",
            )),
            _ => Err(Unavailable::in_doubt("the leader did some other task")),
        }
    }

    /// A read of this replica's own copy, which may be behind. It holds up writes while it runs.
    pub fn peek<T>(&self, look: impl FnOnce(&Ledger) -> T) -> T {
        look(&self.machine.applied().state.ledger)
    }

    /// Returns once a majority of the replicas has synced the bytes, which only `cycle` can accept.
    pub(crate) async fn store_payload(
        &self,
        bytes: Bytes,
        purpose: Purpose,
        cycle: &Cycle,
    ) -> Result<Stored, Unavailable> {
        let membership = self.membership()?;
        let upload = Upload {
            purpose,
            destination: Destination::of(cycle),
            bytes,
        };
        let stored = self.payloads.spread(membership.get_joint_config(), upload);
        stored.await.map_err(Unavailable::because)
    }

    /// The bytes with this digest, from this replica's disk or else from another's.
    pub async fn payload(&self, digest: Digest) -> Result<Bytes, Missing> {
        self.payloads.look_up(digest).await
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
}
