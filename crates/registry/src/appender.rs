//! Puts the leader's writes into the log in groups, which share their syncs and their messages.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use futures::StreamExt;
use ledger::{Command, Entry, Outcome};
use openraft::async_runtime::WatchReceiver;
use openraft::errors::ClientWriteError;
use openraft::raft::WriteOption;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

use crate::Unavailable;
use crate::barrier::PATIENCE;
use crate::clock::Clock;
use crate::consensus::{LogId, LogStore, Proposal, Raft, Types};
use crate::payloads::Holders;
use crate::peers::Peers;

/// The least time between groups of areas' writes. A group costs five syncs and sixteen messages
/// whatever its size. A write that comes after a lull goes at once.
const GAP: Duration = Duration::from_millis(25);

#[derive(Serialize, Deserialize)]
pub enum Written {
    /// With its place in the log.
    Applied(Box<Outcome>, LogId),
    /// Those that stored the payload are no majority now: they have started again, or aren't members.
    StoreAgain,
}

type Answer = oneshot::Sender<Result<Written, Unavailable>>;

pub struct Appender {
    peers: Arc<Peers>,
    clock: Arc<Clock>,
    /// Each with the holders of each of its payloads.
    waiting: Mutex<Vec<(Entry, Vec<Holders>, Answer)>>,
    any: Notify,
    urgent: Notify,
}

impl Appender {
    pub fn new(peers: Arc<Peers>, clock: Arc<Clock>) -> Self {
        Self {
            peers,
            clock,
            waiting: Mutex::default(),
            any: Notify::new(),
            urgent: Notify::new(),
        }
    }

    pub async fn write(&self, entry: Entry, holders: Vec<Holders>) -> Result<Written, Unavailable> {
        let (answer, written) = oneshot::channel();
        let is_urgent = !comes_in_storms(&entry.command);
        (self.waiting.lock().unwrap_or_else(PoisonError::into_inner))
            .push((entry, holders, answer));
        if is_urgent {
            self.urgent.notify_one();
        }
        self.any.notify_one();
        written.await.map_err(Unavailable::in_doubt)?
    }

    /// Runs for ever.
    pub async fn run(&self, raft: &Raft, log: &LogStore) {
        let mut due = Instant::now();
        loop {
            self.any.notified().await;
            _ = timeout_at(due, self.urgent.notified()).await;
            let (mut entries, mut answers) = self.take_group(raft);
            if entries.is_empty() {
                continue;
            }
            // Being in the group, it is in every log that has a write of the new era.
            let begins_era = log.look(|it| it.ends_before_era(u64::MAX, it.ballot));
            let (doubted, is_doubted) = oneshot::channel();
            if let Some(answer) = begins_era.then_some(doubted) {
                let entry = Entry::new(self.clock.agreed(), Command::DoubtTies);
                entries.insert(0, Proposal(entry));
                answers.insert(0, answer);
            }
            due = Instant::now() + GAP;
            let Ok(results) = raft
                .client_write_many(entries, WriteOption::default())
                .await
            else {
                continue;
            };
            tokio::spawn(results.zip(futures::stream::iter(answers)).for_each(
                async |(result, answer)| {
                    let written = result.map_err(Unavailable::in_doubt).and_then(|result| {
                        let written = result?;
                        let outcome = written
                            .response
                            .ok_or(Unavailable::in_doubt("no outcome"))?;
                        Ok(Written::Applied(Box::new(outcome), written.log_id))
                    });
                    _ = answer.send(written);
                },
            ));
            // Or the next group might not find it in the log yet.
            _ = timeout(PATIENCE, is_doubted).await;
        }
    }

    fn take_group(&self, raft: &Raft) -> (Vec<Proposal>, Vec<Answer>) {
        let members = (raft.server_metrics().borrow_watched().membership_config).clone();
        let voters = members.membership().get_joint_config();
        let waiting = &mut *self.waiting.lock().unwrap_or_else(PoisonError::into_inner);
        let mut group = (Vec::new(), Vec::new());
        for (mut entry, holders, answer) in waiting.drain(..) {
            // It may have been held up since it was stamped. The ledger refuses it by the later
            // stamp, unless an earlier copy was in time, which only the log's order can tell.
            if let Command::Publish(_, particulars, _) = &entry.command
                && let Some(deadline) = particulars.deadline
                && let now = self.clock.agreed()
                && now > deadline
            {
                entry.at = now;
            }
            // A starting replica fetches what the log names, which must then include this entry.
            match holders
                .iter()
                .all(|it| it.are_majority(voters, &self.peers))
            {
                true => group.extend([(Proposal(entry), answer)]),
                false => _ = answer.send(Ok(Written::StoreAgain)),
            }
        }
        group
    }
}

/// The whole fleet sends these together. A gate or a schedule waits for no group.
fn comes_in_storms(command: &Command) -> bool {
    use Command::*;
    matches!(
        command,
        Declare(..) | Withdraw(_) | Submit(..) | Report(_) | NoteInputs(_)
    )
}

impl From<ClientWriteError<Types>> for Unavailable {
    fn from(error: ClientWriteError<Types>) -> Self {
        match error {
            ClientWriteError::ForwardToLeader(_) => Self::no_leader(),
            other => Self::in_doubt(other),
        }
    }
}
