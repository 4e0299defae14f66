//! Which replicas this one can call, and what those say of the others.
//!
//! Heartbeats travel on connections that the leader dials, but writes and reads on those that its
//! followers dial. So to hear a leader doesn't show that it can serve.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::peers::{Peers, call};
use crate::rule::{Position, ReplicaId, is_majority};

pub const PROBE_EVERY: Duration = Duration::from_millis(500);
/// Failures are counted and not timed, so that this process's own pause costs one at most.
const LOST_AFTER: u32 = 3;

/// Asks for a replica's [`Outlook`]. The answer waits for no disk.
#[derive(Serialize, Deserialize)]
pub struct Probe;
call!(Probe -> Outlook, Control, 1);

#[derive(Clone, Serialize, Deserialize)]
pub struct Outlook {
    /// The replicas that it can't call.
    pub lost: BTreeSet<ReplicaId>,
    /// The end of its log, if it runs with no leader and no election under way.
    pub unled_at: Option<Position>,
}

#[derive(Default)]
pub struct Reach(Mutex<Probed>);

#[derive(Default)]
struct Probed {
    /// Of the replicas that answered the latest probe.
    outlooks: BTreeMap<ReplicaId, Outlook>,
    /// How many in a row the others have failed.
    failures: BTreeMap<ReplicaId, u32>,
}

impl Reach {
    pub async fn keep_probing(&self, peers: &Peers) -> Infallible {
        let probe = async |id| {
            let outlook = peers.call(id, Probe).await;
            let probed = &mut *self.probed();
            if let Ok(outlook) = outlook {
                probed.outlooks.insert(id, outlook);
                probed.failures.remove(&id);
            } else {
                probed.outlooks.remove(&id);
                *probed.failures.entry(id).or_default() += 1;
            }
        };
        loop {
            let probes = join_all(peers.others().into_iter().map(probe));
            tokio::join!(probes, sleep(PROBE_EVERY));
        }
    }

    /// Starts the count afresh for a new leader, which may have been down a moment ago.
    pub fn excuse(&self, id: ReplicaId) {
        self.probed().failures.remove(&id);
    }

    pub fn has_lost(&self, id: ReplicaId) -> bool {
        self.probed().failures.get(&id) >= Some(&LOST_AFTER)
    }

    pub fn lost(&self) -> BTreeSet<ReplicaId> {
        let failures = &self.probed().failures;
        let lost = failures.iter().filter(|&(_, &count)| count >= LOST_AFTER);
        lost.map(|(&id, _)| id).collect()
    }

    /// Whether that replica can call all that this one can, and more.
    pub fn is_outdone_by(&self, id: ReplicaId) -> bool {
        let own = self.lost();
        let theirs = self.probed().outlooks.get(&id).map(|it| it.lost.clone());
        theirs.is_some_and(|it| it.len() < own.len() && it.is_subset(&own))
    }

    /// The best log of the voters that have no leader. Any other replica may hold a rehearsal's.
    pub fn best_unled(
        &self,
        is_voter: impl Fn(ReplicaId) -> bool,
    ) -> Option<(Position, ReplicaId)> {
        let outlooks = &self.probed().outlooks;
        let voters = outlooks.iter().filter(|&(&id, _)| is_voter(id));
        voters
            .filter_map(|(&id, it)| Some((it.unled_at?, id)))
            .max()
    }

    /// Whether `me` and those of the replicas within its reach that `agree` are a majority.
    pub fn is_majority(
        &self,
        me: ReplicaId,
        voters: &[BTreeSet<ReplicaId>],
        agrees: impl Fn(&Outlook) -> bool,
    ) -> bool {
        let outlooks = &self.probed().outlooks;
        is_majority(voters, |id| {
            id == me || outlooks.get(&id).is_some_and(&agrees)
        })
    }

    fn probed(&self) -> MutexGuard<'_, Probed> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[test]
fn a_stranded_replica_looks_only_at_the_logs_of_voters() {
    let reach = Reach::default();
    for id in 2..=4 {
        let unled_at = Some(Position {
            written_under: Default::default(),
            index: id,
        });
        let lost = BTreeSet::new();
        reach
            .probed()
            .outlooks
            .insert(id, Outlook { lost, unled_at });
    }
    assert_eq!(reach.best_unled(|id| id <= 3).map(|it| it.1), Some(3));
}
