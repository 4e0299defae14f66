//! This replica's part in Raft: the handle on it once it runs, and its answers to the others.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::Fatal;
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteResponse,
};
use tokio::sync::SetOnce;
use tokio::time::{Instant, timeout};

use super::contact::Contact;
use super::lag::Lag;
use super::network::{Appended, Ask, HandOver, Install, Network, Sound};
use super::reach::{Outlook, Reach};
use super::{
    Image, LEASE, LogId, LogStore, Machine, Membership, Raft, Types, Vote, ballot_of, position_of,
};
use crate::peers::Peers;
use crate::rule::ReplicaId;
use crate::{Tuning, Unavailable};

/// Beyond its patience, the time that an election takes. A replica serves through that.
const ELECTION: Duration = Duration::from_millis(150);

pub struct Node {
    pub id: ReplicaId,
    pub log: LogStore,
    pub machine: Machine,
    pub(super) peers: Arc<Peers>,
    pub(super) contact: Contact,
    pub(super) reach: Reach,
    lag: Lag,
    /// Set once recovery is over.
    raft: OnceLock<Raft>,
    /// Set once a leader's log has contradicted what this replica took to be committed.
    pub(super) abandoned: SetOnce<()>,
}

impl Node {
    pub fn new(id: ReplicaId, log: LogStore, machine: Machine, peers: Arc<Peers>) -> Self {
        Self {
            id,
            log,
            machine,
            peers,
            contact: Contact::new(),
            reach: Reach::default(),
            lag: Lag::default(),
            raft: OnceLock::new(),
            abandoned: SetOnce::new(),
        }
    }

    /// Starts Raft on a log that has been through recovery.
    pub async fn join(&self, seed: u64, tuning: &Tuning) -> io::Result<&Raft> {
        let (id, peers, log) = (self.id, self.peers.clone(), self.log.clone());
        let network = Network { id, peers, log };
        let raft = super::start(self.id, seed, tuning, network, self.machine.clone()).await?;
        Ok(self.raft.get_or_init(|| raft))
    }

    pub fn raft(&self) -> Result<&Raft, Unavailable> {
        let recovering = || Unavailable::because(format!("replica {} is recovering", self.id));
        self.raft.get().ok_or_else(recovering)
    }

    pub fn has_joined(&self) -> bool {
        self.raft.get().is_some()
    }

    /// The membership as this replica's log has it.
    pub fn membership(&self) -> Result<Membership, Unavailable> {
        let metrics = self.raft()?.server_metrics();
        let metrics = metrics.borrow_watched();
        Ok(metrics.membership_config.membership().clone())
    }

    /// Whether a client does well to stay here.
    pub fn is_serving(&self) -> bool {
        self.is_in_touch() && !self.lag.is_too_long(self.applied())
    }

    fn applied(&self) -> u64 {
        *self.machine.progress().borrow()
    }

    /// Whether it hears a leader, and can call it.
    pub fn is_in_touch(&self) -> bool {
        let Ok(raft) = self.raft() else { return false };
        let leader = raft.server_metrics().borrow_watched().current_leader;
        self.is_led_within((self.contact.patience() + ELECTION).min(LEASE))
            && leader.is_none_or(|leader| leader != 0 && !self.reach.has_lost(leader))
    }

    /// The answer to a probe.
    pub fn outlook(&self) -> Outlook {
        Outlook {
            lost: self.reach.lost(),
            unled_at: self.log.last().filter(|_| self.is_unled()),
        }
    }

    fn is_unled(&self) -> bool {
        self.has_joined() && !self.is_led_within(LEASE) && !self.log.is_voting()
    }

    /// If this voter is in touch with a majority that has no leader, and one of them has a better
    /// log, the one with the best.
    pub fn stranded_behind(&self) -> Option<ReplicaId> {
        let voters = self.log.voters();
        let is_voter = |id| voters.iter().any(|set| set.contains(&id));
        let (best, source) = self.reach.best_unled(is_voter)?;
        let is_stranded = Some(best) > self.log.last()
            && self.is_unled()
            && is_voter(self.id)
            && (self.reach).is_majority(self.id, &voters, |it| it.unled_at.is_some());
        is_stranded.then_some(source)
    }

    /// Takes another replica's log, if it is better. The archive's pages must be here first.
    ///
    /// A better log holds every entry of this one that can ever be committed. Raft is given it as
    /// a late message from the leader that wrote its end, and no one is sent the acknowledgement.
    pub async fn take_log(&self, image: Image) -> Result<()> {
        let raft = self.raft()?;
        let last = image.last().context("it is empty")?;
        let (writer, own) = (last.written_under, self.log.ballot());
        let vote = match writer >= own && writer.candidate != self.id {
            true => Vote::new_committed(writer.term, writer.candidate),
            // Raft heeds no older leader, so replica 0, which doesn't exist, stands in.
            false => Vote::new_committed(own.max(writer).term + 1, 0),
        };
        let named = image.entries.iter().map(|entry| entry.log_id);
        self.check_history(raft, &vote, named.chain(image.snapshot_end()))?;
        let append = async |prev_log_id, entries| {
            let request = AppendEntriesRequest {
                vote,
                prev_log_id,
                entries,
                leader_commit: None,
            };
            let appended = raft.append_entries(request).await?;
            appended.map_err(|refusal| anyhow!("Raft refused it: {refusal:?}"))
        };
        // From here on, any other leader that adds to this log also shuts this vote out.
        append(None, Vec::new()).await?;
        ensure!(Some(last) > self.log.last(), "it is no longer better");
        let start = image.snapshot_end();
        if let Some(snapshot) = image.snapshot {
            raft.install_full_snapshot(vote, snapshot.into()).await?;
        }
        append(start, image.entries).await?;
        Ok(end_lease(raft, vote).await?)
    }

    /// Whether this replica has heard from a leader, or as leader from a majority.
    pub(super) fn is_led_within(&self, time: Duration) -> bool {
        let Ok(raft) = self.raft() else { return false };
        let metrics = raft.metrics();
        let metrics = metrics.borrow_watched();
        let is_alone = || metrics.membership_config.voter_ids().eq([metrics.id]);
        let contact = match metrics.state.is_leader() {
            true if is_alone() => return true,
            true => metrics.last_quorum_acked,
            false => metrics.last_leader_contact,
        };
        contact.is_some_and(|at| at.elapsed() < time)
    }

    pub fn leads(&self) -> bool {
        (self.raft()).is_ok_and(|it| it.server_metrics().borrow_watched().state.is_leader())
    }

    /// If this replica leads, passes the lead on, so that stopping it costs no election timeout.
    pub async fn hand_over(&self) {
        let Ok(raft) = self.raft() else { return };
        let metrics = raft.metrics().borrow_watched().clone();
        let voters: BTreeSet<_> = metrics.membership_config.voter_ids().collect();
        let heir = (metrics.replication.into_iter().flatten())
            .filter(|(id, _)| *id != self.id && voters.contains(id))
            .max_by_key(|&(id, matched)| (Reverse(self.peers.unfitness(id)), matched));
        if let Some((heir, _)) = heir
            && raft.trigger().transfer_leader(heir).await.is_ok()
        {
            _ = timeout(LEASE, replaced(raft, Some(self.id))).await;
        }
    }

    /// Stops standing by a leader that has been silent for too long. Its next message undoes that.
    pub(super) async fn give_up_if_silent(&self, raft: &Raft) -> Result<(), Fatal<Types>> {
        if let (Some(leader), deadline) = self.contact.deadline()
            && deadline <= Instant::now()
        {
            end_lease(raft, leader).await?;
        }
        Ok(())
    }

    pub async fn append(&self, request: AppendEntriesRequest<Types>) -> Result<Appended> {
        let raft = self.raft()?;
        ensure!(!self.shuns(&request.vote), "a majority can't call you");
        let named = (request.entries.iter().map(|entry| entry.log_id))
            .chain(request.prev_log_id)
            .chain(request.leader_commit);
        self.check_history(raft, &request.vote, named)?;
        self.contact.hear(request.vote);
        if let Some(committed) = request.leader_commit {
            self.lag.hear(committed.index + 1, self.applied());
        }
        Ok(raft.append_entries(request).await?.into())
    }

    /// A restore or an override can abandon committed entries while this replica runs on elsewhere.
    /// Raft would never notice, and the ledger can't be taken back, so the replica must start again.
    fn check_history(
        &self,
        raft: &Raft,
        leader: &Vote,
        mut named: impl Iterator<Item = LogId>,
    ) -> Result<()> {
        let own = raft.metrics().borrow_watched().local_committed;
        if ballot_of(leader) >= self.log.ballot()
            && own.is_some_and(|own| named.any(|theirs| !can_share_a_log(own, theirs)))
        {
            _ = self.abandoned.set(());
        }
        ensure!(!self.abandoned.initialized(), "its history was abandoned");
        Ok(())
    }

    /// Whether it has applied an entry of that one's era. Until then, its ledger may hold an
    /// abandoned history, however long its log is.
    pub fn has_reached_era_of(&self, entry: LogId) -> bool {
        let era = |entry| position_of(entry).written_under.era();
        let applied = self.machine.applied().last_log_id();
        applied.is_some_and(|applied| era(applied) >= era(entry))
    }

    /// A leader that a majority can't call takes none of their writes. They treat it as silent, and
    /// so elect another. While they are fewer they keep following, since the leader may need them.
    fn shuns(&self, vote: &Vote) -> bool {
        let (ballot, known) = (ballot_of(vote), self.contact.deadline().0);
        let (leader, known) = (ballot.candidate, known.as_ref().map(ballot_of));
        // One that has been replaced must be told so.
        if known > Some(ballot) {
            return false;
        }
        if known.is_none_or(|known| known.candidate != leader) {
            self.reach.excuse(leader);
        }
        self.reach.has_lost(leader)
            && (self.reach).is_majority(self.id, &self.log.voters(), |it| it.lost.contains(&leader))
    }

    pub async fn sound(&self, Sound(request): Sound) -> Result<VoteResponse<Types>> {
        ensure!(!self.log.is_voting(), "an election is under way");
        self.give_up_if_silent(self.raft()?).await?;
        Ok(self.raft()?.pre_vote(request).await?)
    }

    pub async fn vote(&self, Ask(request): Ask) -> Result<VoteResponse<Types>> {
        self.give_up_if_silent(self.raft()?).await?;
        Ok(self.raft()?.vote(request).await?)
    }

    pub async fn take_over(&self, call: HandOver) -> Result<TransferLeaderResponse<Types>> {
        Ok(self.raft()?.handle_transfer_leader(call.0).await?)
    }

    /// The archive's pages must be here first.
    pub async fn install(
        &self,
        Install(vote, snapshot): Install,
    ) -> Result<SnapshotResponse<Types>> {
        let raft = self.raft()?;
        self.check_history(raft, &vote, snapshot.meta.last_log_id.into_iter())?;
        Ok(raft.install_full_snapshot(vote, snapshot.into()).await?)
    }
}

/// Along a log, each index has one entry, and leaders only rise.
fn can_share_a_log(one: LogId, other: LogId) -> bool {
    let by_leader = one.leader_id.cmp(&other.leader_id);
    by_leader.is_eq() || by_leader == one.index.cmp(&other.index)
}

/// openraft's lease has a fixed length, but it ends when the leader hands over. This hands over, on
/// this replica alone, to replica 0, which doesn't exist. No read rests on the lease.
async fn end_lease(raft: &Raft, leader: Vote) -> Result<(), Fatal<Types>> {
    let to_no_one = TransferLeaderRequest::new(leader, 0, None);
    raft.handle_transfer_leader(to_no_one).await.map(drop)
}

/// Waits for some other replica to lead. A leader that only renews its ballot keeps its work.
pub async fn replaced(raft: &Raft, leader: Option<ReplicaId>) {
    let mut metrics = raft.server_metrics();
    let is_new = |now: Option<ReplicaId>| now.is_some() && now != leader;
    while !is_new(metrics.borrow_watched().current_leader) {
        if metrics.changed().await.is_err() {
            return std::future::pending().await;
        }
    }
}
