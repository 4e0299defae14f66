//! One replica: puts its parts together, runs them, and is the client API's handle on the cluster.
//!
//! No part knows of this type. Each holds only the parts that are made before it here.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::ops::{Deref, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use disk::Disk;
use ledger::{Command, Cycle, Ledger, Record, Shelf};
use protocol::{Health, Revoked};
use summary::Digest;
use tokio::time::timeout;

use crate::belonging::Belonging;
use crate::clock::{Clock, WallClock};
use crate::consensus::{self, LogStore, Machine, Node};
use crate::containment::Containment;
use crate::health::Vitals;
use crate::holders::Holders;
use crate::horizon::Keeper;
use crate::landmark::Landmark;
use crate::leader::Leader;
use crate::limping::Limping;
use crate::membership::Members;
use crate::memory::MachineMemory;
use crate::payloads::{
    self, Fetcher, Missing, Patch, Purpose, Repair, Spreader, Stocktake, Stored, Turn,
};
use crate::peers::{Former, Lanes, Peers};
use crate::receipts::Receipts;
use crate::recovery::Recovery;
use crate::rule::ReplicaId;
use crate::schedules::Schedules;
use crate::store::Store;
use crate::stranded::catch_up_when_stranded;
use crate::vault::{Stores, Vault};
use crate::workers::Workers;
use crate::{Retention, Tuning, Unavailable};

const LOOK_AT_LULL: std::time::Duration = std::time::Duration::from_millis(50);

/// How long a starting replica that can't write to its disk still answers, since others may wait for it.
const LAST_ANSWERS: Duration = Duration::from_secs(3);
/// How long an ousted replica waits for its disk.
const LAST_WRITE: Duration = Duration::from_secs(1);

/// Everything that a replica takes from the world, so that a simulation can stand in for it.
pub struct Surroundings {
    pub id: ReplicaId,
    /// Where to reach the replicas, whatever the cluster's membership says.
    pub addresses: BTreeMap<ReplicaId, String>,
    pub disk: Arc<dyn Disk>,
    /// The folder of its key, which may outlive the state folder.
    pub keys: Arc<dyn Disk>,
    /// A folder that outlasts the process, but not a reboot, and is on no disk.
    pub memory: Option<Arc<dyn Disk>>,
    pub lanes: Lanes,
    pub clock: WallClock,
    /// The replica keeps this up to date, for the lanes to consult.
    pub revoked: Revoked,
    /// A fresh random number for each start.
    pub boot: u128,
    pub tuning: Tuning,
    pub retention: Option<Retention>,
}

/// A handle on a replica. Every call works on any replica, leader or not.
#[derive(Clone)]
pub struct Replica(Arc<Parts>);

pub struct Parts {
    pub id: ReplicaId,
    pub(crate) holders: Holders,
    /// Unlike the ledger, it is filled before Raft starts.
    pub(crate) revoked: Revoked,
    pub(crate) peers: Arc<Peers>,
    pub(crate) clock: Arc<Clock>,
    pub(crate) node: Arc<Node>,
    pub(crate) leader: Arc<Leader>,
    pub(crate) limping: Arc<Limping>,
    pub(crate) fetcher: Arc<Fetcher>,
    pub(crate) spreader: Arc<Spreader>,
    pub(crate) repair: Arc<Repair>,
    pub(crate) schedules: Arc<Schedules>,
    pub(crate) containment: Arc<Containment>,
    pub(crate) receipts: Receipts,
    landmark: Arc<Landmark>,
    pub(crate) recovery: Arc<Recovery>,
    pub(crate) members: Members,
    pub(crate) keeper: Arc<Keeper>,
    pub(crate) vitals: Vitals,
}

impl Deref for Replica {
    type Target = Parts;

    fn deref(&self) -> &Parts {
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
        let clock = Arc::new(Clock::new(world.clock));
        let memory = Arc::new(MachineMemory::new(world.memory));
        let log = LogStore::open(id, disk.clone(), memory.clone(), tuning.log_room_bytes);
        let mut writers = Workers::default();
        let store = Store::open(disk.clone(), clock.own.clone(), &tuning, &mut writers);
        let mut former = Former::new(disk.clone(), world.keys.clone());
        let life = async { Ok(former.begin_life(id, boot).await) };
        let landmark = async { Ok(Landmark::read(&world.keys).await) };
        let ((log, log_writer), store, life, landmark) =
            futures::try_join!(log, store, life, landmark)?;
        memory.resume(log.reach(), &life)?;
        let peers = Arc::new(Peers::new(life, former, world.addresses, world.lanes));
        peers.learn_addresses(log.addresses());
        let own = peers.clone();
        writers.spawn(async move { own.keep_saving_boots().await });
        let replayed = log.image().replay()?;
        revoked.suspect(&replayed.state.ledger);
        if let Some(cycle) = replayed.state.ledger.cycle() {
            clock.last_logged.get_or_init(|| cycle.opened_at);
        }
        let founded = match log.look(|it| it.cluster.is_minted()) {
            true => None,
            false => crate::founding::founded(&replayed, &store).await,
        };
        // Another replica's snapshot may link to these, and hold the only copy of one, damaged.
        for page in replayed.into_new_pages(tuning.page_bytes)? {
            store.keep_page(page);
        }
        let machine = Machine::new(
            log.clone(),
            store.clone(),
            revoked.clone(),
            tuning.page_bytes,
        );
        let node = Arc::new(Node::new(id, log.clone(), machine.clone(), peers.clone()));
        let leader = Arc::new(Leader::new(node.clone(), peers.clone(), clock.clone()));
        let limping = Arc::new(Limping::new(node.clone(), peers.clone()));
        let stores = world.retention.iter().flat_map(|it| it.stores.clone());
        let vault = Vault::new(Stores::new(stores.collect()), machine.clone());
        let fetcher = Arc::new(Fetcher::new(id, store.clone(), vault, peers.clone(), log));
        let spreader = Spreader::new(id, store.clone(), peers.clone(), tuning.spreading_bytes);
        let stocktake = Arc::new(Stocktake::new(fetcher.clone(), spreader.clone()));
        let landmark = Arc::new(Landmark::new(
            world.keys,
            landmark,
            node.log.clone(),
            machine.clone(),
        ));
        let repair = Arc::new(Repair::new(fetcher.clone(), stocktake.clone(), machine));
        let belonging = Belonging {
            node: node.clone(),
            peers: peers.clone(),
            landmark: landmark.clone(),
            clock: clock.own.clone(),
            founded: founded.into(),
            memory,
            disk,
        };
        let recovery = Arc::new(Recovery::new(
            &node,
            &peers,
            &fetcher,
            &stocktake,
            belonging,
            revoked.clone(),
        ));
        let keeper = Arc::new(Keeper {
            node: node.clone(),
            peers: peers.clone(),
            clock: clock.clone(),
            leader: leader.clone(),
            fetcher: fetcher.clone(),
            spreader: spreader.clone(),
            stocktake,
            retention: world.retention,
            page_bytes: tuning.page_bytes,
            failures: Default::default(),
            moved_before: Default::default(),
        });
        let replica = Self(Arc::new(Parts {
            holders: Holders::new(),
            schedules: Arc::default(),
            containment: Containment::new(fetcher.clone()),
            receipts: Receipts::default(),
            members: Members::new(&node, &peers, &leader, &repair, &landmark, &recovery),
            vitals: Vitals::new(&node, &peers, &store, &repair, &landmark, &keeper, &limping),
            limping,
            keeper,
            id,
            revoked,
            peers,
            clock,
            node,
            leader,
            fetcher,
            spreader,
            repair,
            landmark,
            recovery,
        }));
        let own = replica.clone();
        let run = async move {
            // A task of its own, so that no other work delays a sync.
            let log_writer = tokio::spawn(log_writer);
            let error = tokio::select! {
                biased;
                ousted = own.peers.ousted() => {
                    // Or else the same word would stop the next start too.
                    _ = timeout(LAST_WRITE, own.peers.save_boots()).await;
                    return ousted;
                }
                stopped = log_writer => stopped.unwrap_or_else(io::Error::other),
                crash = writers.crash() => crash,
                Err(error) = own.run(boot as u64, &tuning) => error,
            };
            if !own.has_joined() {
                _ = timeout(LAST_ANSWERS, own.recovery.belonging.keep_answering()).await;
            }
            error
        };
        Ok((replica, run))
    }

    async fn run(&self, seed: u64, tuning: &Tuning) -> io::Result<Infallible> {
        if let Some(failure) = &self.fetcher.store.failure {
            return Err(io::Error::other(failure.clone()));
        }
        let mut workers = Workers::default();
        let recovery = self.recovery.clone();
        workers.spawn(async move { recovery.review_suspicions().await });
        // From the start, since a wrong clock may refuse the certificates of those that wait for it.
        let own = self.clone();
        workers.spawn(async move {
            let is_only_voter = || own.is_only_voter();
            own.clock
                .keep_comparing(&own.peers, is_only_voter, || !own.has_joined())
                .await
        });
        let meanwhile =
            async { _ = tokio::join!(self.compare_clocks(), self.leader.roll.recover_count()) };
        self.recovery.recover(meanwhile).await?;
        let raft = self.node.join(seed, tuning).await?;
        let (leader, own) = (self.leader.clone(), raft.clone());
        workers.spawn(async move { leader.run(&own).await });
        let limping = self.limping.clone();
        workers.spawn(async move { limping.run().await });
        let landmark = self.landmark.clone();
        workers.spawn(async move { landmark.keep_up().await });
        let (machine, disk) = (self.node.machine.clone(), self.fetcher.store.disk.clone());
        workers.spawn(consensus::keep_noting_commits(machine, disk));
        let own = self.clone();
        workers.spawn(async move {
            while own.catch_up().await.is_err() {}
            own.revoked.settle();
            tokio::join!(
                own.repair.keep_whole(|| own.catch_up()),
                payloads::scrub(&own.fetcher, &own.node.machine),
                payloads::remove_unused_uploads(&own.fetcher, &own.node.machine)
            )
        });
        if self.keeper.retention.is_some() {
            let own = self.clone();
            workers.spawn(async move {
                while own.catch_up().await.is_err() {}
                own.keeper.run().await;
            });
        }
        let (own, machine, id) = (raft.clone(), self.node.machine.clone(), self.id);
        workers.spawn(async move { consensus::compact_by_cycles(&own, &machine, id).await });
        let (node, peers, fetcher) = (self.node.clone(), self.peers.clone(), self.fetcher.clone());
        workers.spawn(catch_up_when_stranded(node, peers, fetcher));
        tokio::select! {
            biased;
            stopped = consensus::supervise(&self.node, raft, seed) => Err(stopped),
            crash = workers.crash() => Err(crash),
            replaced = self.recovery.belonging.replaced() => Err(replaced),
        }
    }

    pub(crate) async fn compare_clocks(&self) {
        (self.clock.compare(&self.peers, self.is_only_voter(), false)).await;
    }

    /// Whether recovery is over, so that it may vote.
    pub fn has_joined(&self) -> bool {
        self.node.has_joined()
    }

    /// How many entries of the log it has applied.
    pub fn applied(&self) -> u64 {
        *self.node.machine.progress().borrow()
    }

    /// Whether it has found, as the leader, that no more history is old enough for the stores.
    pub fn has_moved_all_that_is_due(&self) -> bool {
        self.keeper.has_moved_all_that_is_due()
    }

    /// The voters as its log has them: one set, or two while they are being changed.
    pub fn voters(&self) -> Vec<BTreeSet<ReplicaId>> {
        self.node.log.voters()
    }

    fn is_only_voter(&self) -> bool {
        self.voters() == [BTreeSet::from([self.node.id])]
    }

    /// This replica's own account of itself. It knows nothing of schedulers or the time.
    pub fn health(&self) -> Health {
        self.vitals.health()
    }

    /// If this replica leads, passes the lead on, so that stopping it costs no election timeout.
    pub async fn hand_over(&self) {
        self.node.hand_over().await;
    }

    /// Commits a command, after any lull that puts it off, and returns what the ledger made of it.
    ///
    /// If it may be accepted and has payloads, those must have been `stored`.
    pub(crate) async fn propose(
        &self,
        command: Command,
        certificate: String,
        stored: Vec<Stored>,
    ) -> Result<ledger::Outcome, Unavailable> {
        let holders = Vec::from_iter(stored.into_iter().map(|it| it.holders));
        loop {
            let entry = ledger::Entry {
                at: self.clock.agreed(),
                certificate: Some(certificate.clone()),
                command: command.clone(),
            };
            let outcome = self.leader.write(entry, holders.clone()).await?;
            if outcome != Ok(ledger::Reply::PutOff) {
                return Ok(outcome);
            }
            tokio::time::sleep(LOOK_AT_LULL).await;
            while self.peek(|it| it.puts_off(&command, self.clock.agreed())) {
                tokio::time::sleep(LOOK_AT_LULL).await;
            }
        }
    }

    /// Waits until [`Replica::peek`] shows everything that was acknowledged before this call.
    pub async fn catch_up(&self) -> Result<(), Unavailable> {
        self.leader.catch_up().await
    }

    /// A read of this replica's own copy, which may be behind. It holds up writes while it runs.
    pub fn peek<T>(&self, look: impl FnOnce(&Ledger) -> T) -> T {
        look(&self.node.machine.applied().state.ledger)
    }

    /// Returns once a majority of the replicas has synced the bytes. Give the `cycle` if only that one
    /// can accept them, so that they can be removed if it doesn't.
    pub(crate) async fn store_payload(
        &self,
        bytes: Bytes,
        purpose: Purpose,
        cycle: Option<&Cycle>,
    ) -> Result<Stored, Unavailable> {
        self.store((bytes, None), (purpose, None), cycle).await
    }

    /// The same for a summary, in its operator's turn. It may have come as a patch.
    pub(crate) async fn store_summary(
        &self,
        bytes: (Bytes, Option<Patch>),
        turn: Turn,
        cycle: &Cycle,
    ) -> Result<Stored, Unavailable> {
        (self.store(bytes, (Purpose::Summary, Some(turn)), Some(cycle))).await
    }

    async fn store(
        &self,
        bytes: (Bytes, Option<Patch>),
        kind: (Purpose, Option<Turn>),
        cycle: Option<&Cycle>,
    ) -> Result<Stored, Unavailable> {
        let membership = self.node.membership()?;
        let stored = (self.spreader).spread(membership.get_joint_config(), bytes, kind, cycle);
        stored.await.map_err(Unavailable::because)
    }

    /// The bytes with this digest, from this replica's disk, from another's, or from the stores.
    pub async fn payload(&self, digest: Digest) -> Result<Bytes, Missing> {
        loop {
            let mark = |ledger: &Ledger| ledger.horizon().mark();
            let (horizon, is_near) = self.peek(|it| (mark(it), it.has_not_moved(digest)));
            let found = match is_near {
                true => self.fetcher.look_up(digest).await,
                false => self.fetcher.look_everywhere(digest).await,
            };
            if self.keeper.retention.is_none() || !matches!(found, Err(Missing::ForGood(_))) {
                return found;
            }
            // The others may have cleared it, after a move that this replica had yet to hear of.
            self.catch_up().await.or(Err(Missing::ForNow(digest)))?;
            if self.peek(mark) == horizon {
                return found;
            }
        }
    }

    /// The newest `limit` records on a shelf that are about these cycles and that `keep` picks,
    /// oldest first. It sees all that [`Replica::peek`] does.
    pub async fn history(
        &self,
        shelf: Shelf,
        cycles: &[RangeInclusive<u64>],
        limit: usize,
        keep: impl Fn(&Record) -> bool,
    ) -> Result<Vec<Record>, Unavailable> {
        let found = (self.fetcher).history(&self.node.machine, shelf, cycles, limit, keep);
        found.await.map_err(Unavailable::because)
    }
}
