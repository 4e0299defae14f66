//! Work that only the leader can do, and getting it there from any replica.

use std::time::Duration;

use openraft::ReadPolicy;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, RaftError};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use crate::Replica;
use crate::consensus::{Proposal, Raft, Types};
use crate::membership::Change;
use crate::peers::{Request, Response};
use crate::recovery::rule::{Fingerprint, ReplicaId};

/// Long enough to see an election through. After it, the client had better try another replica.
pub const PATIENCE: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(20);

/// The cluster couldn't be reached through this replica just now.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
#[error("{reason}")]
pub struct Unavailable {
    /// Whether the request may have taken effect, or may yet.
    pub in_doubt: bool,
    pub reason: String,
}

impl Unavailable {
    /// Nothing was done.
    pub(crate) fn because(reason: impl ToString) -> Self {
        Self {
            in_doubt: false,
            reason: reason.to_string(),
        }
    }

    pub(crate) fn no_leader() -> Self {
        Self::because("no leader is within reach")
    }

    pub(crate) fn in_doubt(reason: impl ToString) -> Self {
        Self {
            in_doubt: true,
            reason: reason.to_string(),
        }
    }
}

impl From<RaftError<Types, ClientWriteError<Types>>> for Unavailable {
    fn from(error: RaftError<Types, ClientWriteError<Types>>) -> Self {
        match error {
            RaftError::APIError(ClientWriteError::ForwardToLeader(_)) => Self::no_leader(),
            other => Self::in_doubt(other),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Task {
    /// With the boots under which its payload was stored, if it has one.
    Write(Box<ledger::Entry>, Option<Fingerprint>),
    /// Confirm the leadership, and say how many entries a read must see.
    Read,
    ChangeMembers(Change),
}

#[derive(Serialize, Deserialize)]
pub enum Done {
    /// With the length of the log up to the entry.
    Written(Box<ledger::Outcome>, u64),
    /// A replica has started since the payload was stored, and its copy may have gone with its disk.
    StoreAgain,
    MustSee(u64),
    Changed,
}

pub type TaskResult = Result<Done, Unavailable>;

impl Replica {
    pub(crate) fn running(&self) -> Result<&Raft, Unavailable> {
        let recovering = || Unavailable::because(format!("replica {} is recovering", self.id));
        self.raft.get().ok_or_else(recovering)
    }

    /// Has the leader do a task. It is sent again only if that can't make it happen twice.
    pub(crate) async fn ask_leader(&self, task: Task) -> TaskResult {
        let raft = self.running()?;
        let deadline = Instant::now() + PATIENCE;
        loop {
            let leader = raft.server_metrics().borrow_watched().current_leader;
            let vouch = self.barriers.voucher();
            let mut result = match leader {
                None => Err(Unavailable::no_leader()),
                Some(leader) => tokio::select! {
                    biased;
                    result = self.hand_to(leader, task.clone()) => result,
                    _ = timeout_at(deadline, replaced(raft, leader)) => {
                        Err(Unavailable::in_doubt(format!("replica {leader} stopped leading")))
                    }
                },
            };
            if let Ok(Done::Written(_, entries) | Done::MustSee(entries)) = result {
                vouch(entries);
            }
            let Err(failure) = &mut result else {
                return result;
            };
            failure.in_doubt &= !matches!(task, Task::Read);
            if failure.in_doubt || Instant::now() + RETRY >= deadline {
                return result;
            }
            sleep(RETRY).await;
        }
    }

    async fn hand_to(&self, leader: ReplicaId, task: Task) -> TaskResult {
        if leader == self.id {
            return self.lead(task).await;
        }
        match self.peers.call(leader, Request::Lead(task)).await {
            Ok(Response::Led(result)) => result,
            Ok(other) => Err(Unavailable::because(other.unexpected())),
            Err(error) if error.kind() == std::io::ErrorKind::NotConnected => {
                Err(Unavailable::no_leader())
            }
            Err(error) => Err(Unavailable::in_doubt(error)),
        }
    }

    /// Does a task, if this replica is the leader.
    pub(crate) async fn lead(&self, task: Task) -> TaskResult {
        let raft = self.running()?;
        match task {
            // A starting replica fetches what the log names, which must then include this entry.
            Task::Write(_, Some(boots)) if boots != self.peers.fingerprint() => {
                Ok(Done::StoreAgain)
            }
            Task::Write(entry, _) => {
                let written = raft.client_write(Proposal(*entry)).await?;
                let outcome = (written.data).ok_or_else(|| Unavailable::in_doubt("no outcome"))?;
                Ok(Done::Written(Box::new(outcome), written.log_id.index + 1))
            }
            Task::Read => match raft.get_read_linearizer(ReadPolicy::ReadIndex).await {
                Ok(read) => Ok(Done::MustSee(read.read_log_id().index() + 1)),
                Err(_) => Err(Unavailable::no_leader()),
            },
            Task::ChangeMembers(change) => {
                raft.change_membership(change.into_raft(), false).await?;
                Ok(Done::Changed)
            }
        }
    }
}

/// Waits for another replica to lead. A leader that only renews its ballot keeps its work.
pub async fn replaced(raft: &Raft, leader: ReplicaId) {
    let mut metrics = raft.server_metrics();
    while metrics
        .borrow_watched()
        .current_leader
        .is_none_or(|now| now == leader)
    {
        if metrics.changed().await.is_err() {
            return;
        }
    }
}
