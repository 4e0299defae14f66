//! Finds out which cluster this replica is of, and tells others what they need for the same.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use disk::{Disk, offload};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::WallClock;
use crate::consensus::{Image, Node, addresses_of, position_of};
use crate::landmark::Landmark;
use crate::memory::MachineMemory;
use crate::peers::{Peers, call};
use crate::rule::{Answer, Card, Census, ClusterId, ReplicaId, Unsure, Verdict};
use crate::store::lock;

const RETRY: Duration = Duration::from_millis(100);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Asks a replica, of whichever cluster, for its card. It gives the members in the asker's log.
#[derive(Serialize, Deserialize)]
pub struct Introduce(BTreeMap<ReplicaId, String>);
call!(Introduce -> Card, Control, 1);

pub struct Belonging {
    pub node: Arc<Node>,
    pub peers: Arc<Peers>,
    pub landmark: Arc<Landmark>,
    pub clock: Arc<WallClock>,
    pub memory: Arc<MachineMemory>,
    pub disk: Arc<dyn Disk>,
    /// See [`Answer::founded`]. It goes with the log, when that is replaced.
    pub founded: Mutex<Option<jiff::Timestamp>>,
}

impl Belonging {
    /// A replica with no identity may list none of its cluster's present members, and so learns them here.
    pub fn introduce(&self, Introduce(members): Introduce) -> Card {
        let card = self.card();
        if (card.cluster.is_none() || card.is_unnamed) && members.contains_key(&self.node.id) {
            self.peers.hear_of_addresses(members);
        }
        card
    }

    /// It copies no entries, since a replica that waits to be added may ask for days.
    fn card(&self) -> Card {
        self.node.log.look(self.describer())
    }

    /// What this replica holds, for one that is starting.
    pub fn answer(&self) -> Answer {
        self.describer()(&self.node.log.image()).answer
    }

    /// All but the log is read first, so that it is never ahead of a log that is growing.
    fn describer(&self) -> impl FnOnce(&Image) -> Card {
        let (running, mark) = (self.node.has_joined(), self.landmark.mark());
        let time = u64::try_from((self.clock)().as_second()).unwrap_or(0);
        let entered = self.peers.cluster().unwrap_or_default();
        let starts = self.memory.starts(&self.peers.life());
        let founded = *lock(&self.founded);
        move |image| {
            let addresses = image.membership().map(addresses_of).unwrap_or_default();
            let answer = Answer {
                cluster: entered,
                running,
                may_forget: false,
                starts,
                ballot: image.ballot,
                last: image.last(),
                founded,
                is_of_earlier_release: image.old_version.is_some_and(|it| it < 5),
                is_restored: image.restored_at.is_some() && image.restored_at == image.last(),
                voters: image.voters(),
                members: addresses.keys().copied().collect(),
                landmark: mark.as_ref().map(|it| it.position),
                landmark_cluster: mark.as_ref().and_then(|it| it.cluster),
                landmark_members: mark.map(|it| it.members).unwrap_or_default(),
                time,
            };
            Card {
                cluster: image.identity(),
                is_unnamed: image.identity().is_some_and(|it| it != image.cluster),
                was_restored: image.restored_at.is_some(),
                members_set_by: image.members_set_by().map(position_of),
                addresses,
                answer,
            }
        }
    }

    /// Asks the others until `is_enough`, or all have answered or failed.
    pub async fn census(&self, is_enough: impl Fn(&Census) -> bool) -> Census {
        let mut census = Census {
            me: self.node.id,
            listed: self.peers.listed(),
            cards: [(self.node.id, self.card())].into(),
        };
        let ask = async |id| {
            Some((
                id,
                self.peers
                    .call_any_cluster(id, Introduce(self.node.log.addresses()))
                    .await
                    .ok()?,
            ))
        };
        let mut calls = FuturesUnordered::from_iter(self.peers.others().into_iter().map(ask));
        while !is_enough(&census)
            && let Some(card) = calls.next().await
        {
            census.cards.extend(card);
        }
        census
    }

    /// Enters the cluster that the census shows. Call it only before Raft starts.
    pub async fn enter(
        &self,
        census: &mut Census,
        forced: bool,
    ) -> io::Result<Result<ClusterId, Unsure>> {
        loop {
            match census.verdict(forced) {
                Ok(Verdict::Enter(cluster)) => {
                    self.peers.enter(cluster, census.best_of(cluster)).await;
                    return Ok(Ok(cluster));
                }
                Ok(Verdict::GiveWay(successor)) => self.give_way(successor).await?,
                Err(unsure) => {
                    // It joins no such cluster, but answers it, since that may be waiting to start.
                    if let Unsure::Unlisted(holder) | Unsure::Foreign(holder) = unsure
                        && let Some(cluster) = census.cluster_of(holder)
                    {
                        self.peers.enter(cluster, census.best_of(cluster)).await;
                    }
                    return Ok(Err(unsure));
                }
            }
            census.cards.insert(census.me, self.card());
        }
    }

    /// Runs for ever. A replica that can't recover still enters its cluster, which may be waiting for it.
    pub async fn keep_answering(&self) {
        while self.peers.cluster().is_none() {
            _ = self
                .enter(&mut self.census(Census::is_settled).await, false)
                .await;
            sleep(RETRY).await;
        }
        std::future::pending().await
    }

    async fn give_way(&self, successor: ClusterId) -> io::Result<()> {
        let image = self.node.log.image();
        let mut empty = Image::default();
        if self.card().has_history() {
            // So that no other disk from the same place can pass for the later.
            empty.ballot = image.ballot.in_a_new_era(0);
            let file = format!("left-{}.log", image.cluster);
            tracing::warn!(
                "cluster {successor} has taken the place of this replica's, whose log stays in {file}"
            );
            offload(&self.disk, move |disk| image.save_as(disk, &file)).await?;
        }
        *lock(&self.founded) = None;
        self.node.log.adopt(empty).await
    }

    /// Returns once a running replica should give way, as its next start will.
    pub async fn replaced(&self) -> io::Error {
        loop {
            sleep(LOOK_EVERY).await;
            if !self.peers.foreign().is_empty()
                && let Ok(Verdict::GiveWay(successor)) =
                    self.census(Census::is_settled).await.verdict(false)
            {
                return io::Error::other(format!(
                    "cluster {successor} has left this replica behind: start it again to catch up"
                ));
            }
        }
    }

    /// Whether the replica at this address holds the log of another cluster, or of a restore elsewhere.
    pub async fn is_of_another_cluster(&self, id: ReplicaId, address: &str) -> bool {
        let Ok(theirs) = self.peers.call_at(address, id, Introduce([].into())).await else {
            return false;
        };
        let ours = self.card();
        let voters = BTreeSet::from_iter(ours.answer.voters.into_iter().flatten());
        theirs.answer.last.is_some_and(|last| {
            (theirs.cluster != ours.cluster && !theirs.is_unnamed)
                || theirs.answer.members.is_disjoint(&voters)
                || Some(last.start_of_era()) > ours.answer.last
        })
    }
}
