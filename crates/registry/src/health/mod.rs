//! What a replica says of itself, from its own state alone: to a ping, and to Prometheus.

mod endings;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use ledger::AreaStatus;
use openraft::async_runtime::WatchReceiver;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use protocol::{Health, Member, Membership};

use crate::consensus::{Node, addresses_of, position_of};
use crate::horizon::Keeper;
use crate::landmark::Landmark;
use crate::limping::Limping;
use crate::payloads::Repair;
use crate::peers::Peers;
use crate::store::Store;
use endings::Endings;

type Reading = fn(&Vitals, &Health) -> u64;

const GAUGES: [(&str, &str, Reading); 18] = [
    (
        "serving",
        "1 once it has recovered, while a leader is in touch and it doesn't limp",
        |_, it| it.serving.into(),
    ),
    ("leading", "1 if it is the leader", |_, it| {
        (it.leader == Some(it.id)).into()
    }),
    ("term", "Its Raft term", |_, it| it.term),
    ("last_log_index", "The end of its log", |_, it| {
        it.last_log_index
    }),
    (
        "committed_index",
        "The last entry known to be committed",
        |_, it| it.committed_index,
    ),
    (
        "payloads_missing",
        "Payloads that it lacks, or 1 while it can't tell",
        |_, it| it.payloads_missing,
    ),
    (
        "payloads_lost",
        "Those of them that no replica has",
        |_, it| it.payloads_lost,
    ),
    ("voters", "Replicas that vote", |_, it| {
        it.voters.len() as u64
    }),
    ("members", "Replicas in the cluster", |_, it| {
        it.members.len() as u64
    }),
    (
        "members_out_of_touch",
        "Members that its latest call didn't reach",
        |replica, it| {
            let lost = |member: &&Member| !replica.peers.is_in_touch(member.id);
            it.members.iter().filter(lost).count() as u64
        },
    ),
    (
        "members_slow",
        "Members that it finds far slower than the others",
        |replica, it| {
            let slow = |member: &&Member| replica.peers.is_slow(member.id);
            it.members.iter().filter(slow).count() as u64
        },
    ),
    (
        "limping",
        "1 while a majority finds it slow",
        |replica, _| replica.limping.limps().into(),
    ),
    ("disk_free_bytes", "Free space on its disk", |replica, _| {
        replica.store.disk.free_bytes().unwrap_or(0)
    }),
    (
        "areas_in_alarm",
        "Areas that have raised an alarm, or that the registry has a finding against",
        |replica, _| replica.count_areas(AreaStatus::is_in_alarm),
    ),
    (
        "areas_generous",
        "Areas whose files leave a limit open, which counts as no alarm above",
        |replica, _| replica.count_areas(AreaStatus::may_be_generous),
    ),
    (
        "certificates_ending",
        "Callers whose certificates have under 30 days left",
        |replica, _| replica.endings.list().len() as u64,
    ),
    (
        "horizon",
        "The cycle before which history is in the stores",
        |_, it| it.horizon,
    ),
    (
        "store_alarms",
        "What it finds wrong with the stores of history",
        |_, it| it.store_alarms.len() as u64,
    ),
];

#[derive(Clone)]
pub struct Vitals {
    node: Arc<Node>,
    peers: Arc<Peers>,
    store: Arc<Store>,
    repair: Arc<Repair>,
    landmark: Arc<Landmark>,
    keeper: Arc<Keeper>,
    limping: Arc<Limping>,
    pub endings: Arc<Endings>,
}

impl Vitals {
    pub fn new(
        node: &Arc<Node>,
        peers: &Arc<Peers>,
        store: &Arc<Store>,
        repair: &Arc<Repair>,
        landmark: &Arc<Landmark>,
        keeper: &Arc<Keeper>,
        limping: &Arc<Limping>,
    ) -> Self {
        Self {
            node: node.clone(),
            peers: peers.clone(),
            store: store.clone(),
            repair: repair.clone(),
            landmark: landmark.clone(),
            keeper: keeper.clone(),
            limping: limping.clone(),
            endings: Arc::default(),
        }
    }

    /// Of what it has applied, so a client never remembers a change that wasn't committed.
    pub fn membership(&self) -> Membership {
        let applied = self.node.machine.applied();
        let last = applied.last_log_id().map(position_of);
        Membership {
            era: last.map_or(0, |it| it.written_under.era()),
            since: applied.members_set_by().map_or(0, |it| it.index),
        }
    }

    /// This replica's own account of itself. It knows nothing of schedulers or the time.
    pub fn health(&self) -> Health {
        let (members, voters) = match self.node.membership() {
            Ok(members) => (addresses_of(&members), members.get_joint_config().clone()),
            Err(_) => (self.node.log.addresses(), self.node.log.voters()),
        };
        let voters: BTreeSet<_> = voters.into_iter().flatten().collect();
        let shortfall = self.repair.shortfall();
        let Membership { era, since } = self.membership();
        let horizon = (self.node.machine.applied().state.ledger.horizon().extent).cycle;
        let mut health = Health {
            era,
            members_since: since,
            cluster: (self.peers.cluster()).map_or_else(String::new, |it| it.to_string()),
            id: self.node.id,
            release: protocol::RELEASE.into(),
            payloads_missing: shortfall.wanted + shortfall.lost,
            payloads_lost: shortfall.lost,
            horizon,
            store_alarms: self.keeper.alarms(),
            voters: voters.into_iter().collect(),
            members: members
                .into_iter()
                .map(|(id, address)| Member { id, address })
                .collect(),
            ..Health::default()
        };
        if let Ok(raft) = self.node.raft() {
            // One that limps still answers calls, but its clients move as soon as another serves.
            health.serving = self.node.is_serving() && !self.limping.limps();
            let metrics = raft.metrics();
            let metrics = metrics.borrow_watched();
            health.leader = metrics.current_leader;
            health.term = metrics.current_term;
            health.committed_index = metrics.local_committed.map_or(0, |id| id.index);
        }
        health.last_log_index = self.node.log.last_index().unwrap_or(0);
        health
    }

    /// The same, with a member listed again if the config has another address for it. Only the
    /// configs say where a replica is that has moved under its number.
    pub fn health_with_every_address(&self) -> Health {
        let (mut health, listed) = (self.health(), self.peers.listed());
        let moved = |&Member { id, ref address }: &Member| {
            let address = listed.get(&id).filter(|it| *it != address)?.clone();
            Some(Member { id, address })
        };
        let moved = Vec::from_iter(health.members.iter().filter_map(moved));
        health.members.extend(moved);
        health
    }

    /// Serves `/metrics`, and a `/health` that passes only if the cluster can count on this replica.
    pub async fn serve_metrics(
        &self,
        address: SocketAddr,
        payloads_given_up: u64,
        add_more: impl FnOnce(&mut Registry),
    ) -> anyhow::Result<SocketAddr> {
        let mut registry = Registry::with_prefix("flexgate_registry");
        add_more(&mut registry);
        let hand_overs = self.limping.hand_overs.clone();
        registry.register(
            "hand_overs",
            "Times that it gave up the lead for limping",
            hand_overs,
        );
        let gauges = GAUGES.map(|(name, help, reading)| {
            let gauge = Gauge::<i64>::default();
            registry.register(name, help, gauge.clone());
            (gauge, reading)
        });
        let replica = self.clone();
        let check = move || {
            let health = replica.health();
            for (gauge, reading) in &gauges {
                gauge.set(reading(&replica, &health) as i64);
            }
            replica
                .complaint(&health, payloads_given_up)
                .map_or(Ok(()), |cause| Err(cause.into()))
        };
        protocol::metrics::serve(address, registry, check).await
    }

    fn count_areas(&self, counts: fn(&AreaStatus) -> bool) -> u64 {
        let overview = (self.node.machine.applied().state.ledger).overview(|_| true);
        let areas = overview.iter().flat_map(|it| &it.areas);
        areas.filter(|it| counts(it)).count() as u64
    }

    fn complaint(&self, health: &Health, payloads_given_up: u64) -> Option<&'static str> {
        if !self.node.has_joined() {
            Some(
                "recovering: waiting for other replicas or their payloads, or for the cluster to be formed",
            )
        } else if self.limping.limps() {
            Some(
                "limping: the other replicas find its link or its processor far slower than theirs",
            )
        } else if !health.serving {
            Some("no leader is in touch")
        } else if health.payloads_missing > health.payloads_lost {
            Some("fetching payloads that it lacks")
        } else if self.store.is_down_to_reserve() {
            Some("the disk is nearly full, so summaries are refused")
        } else if self.landmark.is_unwritable() {
            Some(
                "it can't write `landmark` in its identity folder, so a rollback could go unnoticed",
            )
        } else if health.payloads_lost > payloads_given_up {
            Some(
                "acknowledged payloads are on no replica: if they are lost for good, set `payloads_given_up` to their number",
            )
        } else {
            None
        }
    }
}
