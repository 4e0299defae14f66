//! Work that only the leader can do, and getting it there from any replica.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use ledger::Reply;
use openraft::ReadPolicy;
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Unavailable;
use crate::appender::{Appender, Written};
use crate::barrier::{Barrier, Barriers, PATIENCE};
use crate::clock::Clock;
use crate::consensus::{Change, LogId, Node, Raft, change_members, finish_changes, replaced};
use crate::payloads::Holders;
use crate::peers::{Call, Peers, call};
use crate::roll::Roll;
use crate::rule::ReplicaId;

const RETRY: Duration = Duration::from_millis(20);
/// The least time between two requests to confirm reads. Each costs a round of heartbeats.
const READ_GAP: Duration = Duration::from_millis(5);

#[derive(Clone, Serialize, Deserialize)]
pub enum Task {
    /// With the holders of each of its payloads.
    Write(Box<ledger::Entry>, Vec<Holders>),
    /// Confirm the leadership, and name the last entry that a read must see.
    Read,
    /// Only if the membership is still the one of this entry, which the change was judged by.
    ChangeMembers(Change, Option<LogId>),
    /// Say whether the incarnation before this start has gone unheard.
    JudgeClaim(ledger::Start),
}
call!(Task -> Result<Done, Unavailable>, Control, 60);

#[derive(Serialize, Deserialize)]
pub enum Done {
    Written(Written),
    MustSee(LogId),
    Changed,
    Judged(bool),
}

/// Stands for whichever replica leads.
pub struct Leader {
    node: Arc<Node>,
    peers: Arc<Peers>,
    barriers: Barriers,
    appender: Appender,
    clock: Arc<Clock>,
    pub roll: Roll,
}

impl Leader {
    pub fn new(node: Arc<Node>, peers: Arc<Peers>, clock: Arc<Clock>) -> Self {
        Self {
            barriers: Barriers::new(node.id, node.machine.progress()),
            appender: Appender::new(peers.clone(), clock.clone()),
            roll: Roll::new(node.clone(), peers.clone()),
            clock,
            node,
            peers,
        }
    }

    /// Commits an entry, and returns what the ledger made of it.
    pub async fn write(
        &self,
        entry: ledger::Entry,
        holders: Vec<Holders>,
    ) -> Result<ledger::Outcome, Unavailable> {
        match self.ask(Task::Write(Box::new(entry), holders)).await? {
            Done::Written(Written::Applied(outcome, _)) => Ok(*outcome),
            Done::Written(Written::StoreAgain) => Err(Unavailable::because(
                "the replicas changed while the payload was being stored",
            )),
            _ => Err(Unavailable::in_doubt("the leader did some other task")),
        }
    }

    pub async fn change_members(
        &self,
        change: Change,
        seen: Option<LogId>,
    ) -> Result<(), Unavailable> {
        self.ask(Task::ChangeMembers(change, seen)).await.map(drop)
    }

    pub async fn may_take_over(&self, start: &ledger::Start) -> Result<bool, Unavailable> {
        let judged = self.ask(Task::JudgeClaim(start.clone())).await?;
        Ok(matches!(judged, Done::Judged(true)))
    }

    /// For a read that has something else to wait for first.
    pub fn barrier(&self) -> Result<Barrier<'_>, Unavailable> {
        self.node.raft().map(|_| self.barriers.begin())
    }

    /// Waits until this replica has applied everything that was acknowledged before this call.
    pub async fn catch_up(&self) -> Result<(), Unavailable> {
        self.barrier()?.pass().await
    }

    /// Runs for ever: appends and calls the roll while this replica leads, and asks the leader to vouch
    /// for the reads that no write has.
    pub async fn run(&self, raft: &Raft) {
        let vouching = async {
            loop {
                self.barriers.until_one_must_ask().await;
                let next = Instant::now() + READ_GAP;
                _ = self.ask(Task::Read).await;
                sleep_until(next).await;
            }
        };
        // Never handed to another leader, which may know better. If it is lost, it is found again.
        let calling = self.roll.call(raft, |found| {
            let entry = ledger::Entry::new(self.clock.agreed(), ledger::Command::CallRoll(found));
            timeout(Task::TIMEOUT, self.appender.write(entry, Vec::new()))
        });
        tokio::join!(
            self.appender.run(raft, &self.node.log),
            finish_changes(raft),
            vouching,
            self.roll.keep_count(),
            calling
        );
    }

    /// Has the leader do a task, and if that one is lost meanwhile, the next.
    ///
    /// Every command may be repeated. But a refusal speaks only for the last attempt, so after one
    /// that may have taken effect the caller is told just that.
    async fn ask(&self, task: Task) -> Result<Done, Unavailable> {
        let raft = self.node.raft()?;
        let (deadline, mut in_doubt) = (Instant::now() + PATIENCE, false);
        loop {
            let leader = raft.server_metrics().borrow_watched().current_leader;
            let vouch = self.barriers.voucher();
            let result = match leader {
                None => Err(Unavailable::no_leader()),
                Some(leader) => tokio::select! {
                    biased;
                    result = self.hand_to(leader, task.clone()) => result,
                    () = replaced(raft, Some(leader)) => {
                        Err(Unavailable::in_doubt(format!("replica {leader} stopped leading")))
                    }
                    () = self.until_hopeless(&task, deadline) => {
                        Err(Unavailable::in_doubt(format!("replica {leader} didn't finish in time")))
                    }
                },
            };
            if let Ok(Done::Written(Written::Applied(_, last)) | Done::MustSee(last)) = result
                && self.node.has_reached_era_of(last)
            {
                vouch(last.index + 1);
            }
            let failure = match result {
                Ok(done) if in_doubt && done.is_refusal() => {
                    return Err(Unavailable::in_doubt("the leader changed"));
                }
                Ok(done) => return Ok(done),
                Err(failure) => failure,
            };
            in_doubt |= failure.in_doubt && task.is_write();
            let is_final = in_doubt && matches!(task, Task::ChangeMembers(..));
            if is_final || Instant::now() + RETRY >= deadline {
                return Err(Unavailable {
                    in_doubt,
                    ..failure
                });
            }
            _ = timeout(RETRY, replaced(raft, leader)).await;
        }
    }

    /// A write waits for syncs, however slow, while its leader is in touch. To give it up would only
    /// have it repeated, and add to them.
    async fn until_hopeless(&self, task: &Task, deadline: Instant) {
        sleep_until(deadline).await;
        while task.is_write() && self.node.is_in_touch() && deadline.elapsed() < Task::TIMEOUT {
            sleep(RETRY).await;
        }
    }

    async fn hand_to(&self, leader: ReplicaId, task: Task) -> Result<Done, Unavailable> {
        if leader == self.node.id {
            return self.lead(task).await;
        }
        match self.peers.call(leader, task).await {
            Ok(result) => result,
            Err(error) if error.kind() == ErrorKind::NotConnected => Err(Unavailable::no_leader()),
            Err(error) => Err(Unavailable::in_doubt(error)),
        }
    }

    /// Does a task, if this replica is the leader.
    pub async fn lead(&self, task: Task) -> Result<Done, Unavailable> {
        let raft = self.node.raft()?;
        match task {
            Task::Write(entry, holders) => self
                .appender
                .write(*entry, holders)
                .await
                .map(Done::Written),
            Task::Read => {
                let read = raft.get_read_linearizer(ReadPolicy::ReadIndex).await;
                let read = read.map_err(|_| Unavailable::no_leader())?;
                Ok(Done::MustSee(read.read_log_id().log_id().to_owned()))
            }
            Task::ChangeMembers(change, seen) => {
                let changed = change_members(raft, change, seen).await;
                changed.map(|()| Done::Changed)
            }
            Task::JudgeClaim(start) => Ok(Done::Judged(self.roll.may_take_over(&start))),
        }
    }
}

impl Task {
    fn is_write(&self) -> bool {
        matches!(self, Self::Write(..) | Self::ChangeMembers(..))
    }
}

impl Done {
    fn is_refusal(&self) -> bool {
        match self {
            Self::Written(Written::Applied(outcome, _)) => {
                !matches!(**outcome, Ok(Reply::Done | Reply::Repeat))
            }
            other => matches!(other, Self::Written(Written::StoreAgain)),
        }
    }
}
