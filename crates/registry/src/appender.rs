//! Puts the leader's writes into the log in groups, which share their syncs and their messages.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use futures::StreamExt;
use ledger::{Command, Entry, Outcome};
use openraft::errors::ClientWriteError;
use openraft::raft::WriteOption;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::Unavailable;
use crate::consensus::{Proposal, Raft, Types};
use crate::peers::Peers;
use crate::rule::Fingerprint;

/// The least time between groups of areas' writes. A group costs five syncs and sixteen messages
/// whatever its size. A write that comes after a lull goes at once.
const GAP: Duration = Duration::from_millis(25);

#[derive(Serialize, Deserialize)]
pub enum Written {
    /// With the length of the log up to the entry.
    Applied(Box<Outcome>, u64),
    /// A replica has started since the payload was stored, and its copy may have gone with its disk.
    StoreAgain,
}

type Answer = oneshot::Sender<Result<Written, Unavailable>>;

pub struct Appender {
    peers: Arc<Peers>,
    /// Each with the boots under which its payload was stored, if it has one.
    waiting: Mutex<Vec<(Entry, Option<Fingerprint>, Answer)>>,
    any: Notify,
    urgent: Notify,
}

impl Appender {
    pub fn new(peers: Arc<Peers>) -> Self {
        Self {
            peers,
            waiting: Mutex::default(),
            any: Notify::new(),
            urgent: Notify::new(),
        }
    }

    pub async fn write(
        &self,
        entry: Entry,
        stored_under: Option<Fingerprint>,
    ) -> Result<Written, Unavailable> {
        let (answer, written) = oneshot::channel();
        let is_urgent = !comes_in_storms(&entry.command);
        (self.waiting.lock().unwrap_or_else(PoisonError::into_inner)).push((
            entry,
            stored_under,
            answer,
        ));
        if is_urgent {
            self.urgent.notify_one();
        }
        self.any.notify_one();
        written.await.map_err(Unavailable::in_doubt)?
    }

    /// Runs for ever.
    pub async fn run(&self, raft: &Raft) {
        let mut due = Instant::now();
        loop {
            self.any.notified().await;
            _ = timeout_at(due, self.urgent.notified()).await;
            let (entries, answers) = self.take_group();
            if entries.is_empty() {
                continue;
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
                        Ok(Written::Applied(
                            Box::new(outcome),
                            written.log_id.index + 1,
                        ))
                    });
                    _ = answer.send(written);
                },
            ));
        }
    }

    fn take_group(&self) -> (Vec<Proposal>, Vec<Answer>) {
        let waiting = &mut *self.waiting.lock().unwrap_or_else(PoisonError::into_inner);
        let (boots, mut group) = (self.peers.fingerprint(), (Vec::new(), Vec::new()));
        for (entry, stored_under, answer) in waiting.drain(..) {
            // A starting replica fetches what the log names, which must then include this entry.
            match stored_under.is_none_or(|it| it == boots) {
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
    matches!(command, Declare(..) | Withdraw(_) | Submit(_) | Report(_))
}

impl From<ClientWriteError<Types>> for Unavailable {
    fn from(error: ClientWriteError<Types>) -> Self {
        match error {
            ClientWriteError::ForwardToLeader(_) => Self::no_leader(),
            other => Self::in_doubt(other),
        }
    }
}
