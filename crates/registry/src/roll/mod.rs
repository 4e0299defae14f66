//! Finds out which areas are still there.
//!
//! Each replica notes the areas that call it. The leader collects those notes every second, and logs
//! only what has changed, so a healthy fleet costs no writes. It tells them who is unheard in
//! return, so that the next leader can go on from there.

mod notes;
mod packed;
mod register;
mod saved;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use ledger::{Attendance, Start};
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::consensus::{Node, Raft};
use crate::peers::{Peers, call};
use crate::rule::{ReplicaId, is_majority};
use notes::{Notebook, Notes};
use packed::Packed;
use register::{Register, Silences};
pub use saved::Count;

const ROUND: Duration = Duration::from_secs(1);
/// A round that takes longer was held up, perhaps with the whole machine, so no more of it counts.
const LONGEST_ROUND: Duration = Duration::from_secs(2);

/// A longer time between rounds is a break, as from a pause or a cut.
const BREAK: Duration = Duration::from_secs(5);

/// By area, the highest incarnation that sent a heartbeat, if any did.
type Heard = BTreeMap<String, Option<u64>>;

/// Takes a replica's notes for this leader, and swaps their counts.
#[derive(Serialize, Deserialize)]
pub struct Collect(ReplicaId, Packed);
call!(Collect -> Option<(Notes, Packed)>, Control, 2);

pub struct Roll {
    node: Arc<Node>,
    peers: Arc<Peers>,
    notebook: Mutex<Notebook>,
    register: Mutex<Register>,
}

impl Roll {
    pub fn new(node: Arc<Node>, peers: Arc<Peers>) -> Self {
        Self {
            node,
            peers,
            notebook: Mutex::new(Notebook::new()),
            register: Mutex::default(),
        }
    }

    pub fn hear(&self, area: &str, incarnation: Option<u64>) {
        lock(&self.notebook).hear(area, incarnation);
    }

    /// `None` for any but its own leader. One that doesn't know that it has been replaced would
    /// otherwise keep every note from its successor.
    pub fn take_notes(&self, Collect(asker, silences): Collect) -> Option<(Notes, Packed)> {
        let metrics = self.node.raft().ok()?.server_metrics();
        if metrics.borrow_watched().current_leader != Some(asker) {
            return None;
        }
        let notes = lock(&self.notebook).hand_to(asker);
        if asker == self.node.id {
            return notes.zip(Some(Packed::default()));
        }
        let mut register = lock(&self.register);
        let own = register.silences();
        // A count is given up only once the leader gets it.
        if notes.is_some() || own.is_empty() {
            *register = Register::following(silences.into());
        }
        notes.zip(Some(own.into()))
    }

    /// Notes that a second copy waits, and says whether the one before it has gone unheard.
    pub fn may_take_over(&self, start: &Start) -> bool {
        let is_vacant = lock(&self.register).may_take_over(start);
        is_vacant && !lock(&self.notebook).has_heartbeat(&start.area, start.previous)
    }

    /// Runs for ever, and has its findings logged. It listens meanwhile, since that may take long.
    pub async fn call<F: Future>(&self, raft: &Raft, log: impl Fn(Vec<Attendance>) -> F) {
        let (findings, mut newest) = watch::channel(Vec::new());
        let listening = async {
            let mut asked = Asked::default();
            loop {
                findings.send_replace(self.next_findings(raft, &mut asked).await);
            }
        };
        let logging = async {
            while newest.changed().await.is_ok() {
                let found = newest.borrow().clone();
                log(found).await;
                // What was found meanwhile is found again, if it is still true.
                newest.mark_unchanged();
            }
        };
        tokio::join!(listening, logging);
    }

    /// Listens, while this replica leads, until the ledger is wrong about some areas.
    async fn next_findings<'a>(&'a self, raft: &Raft, asked: &mut Asked<'a>) -> Vec<Attendance> {
        let leads = || raft.server_metrics().borrow_watched().current_leader == Some(self.node.id);
        loop {
            let began = Instant::now();
            let listened = leads() && self.collect(asked).await;
            if !listened {
                *asked = Asked::default();
            }
            // A new leader begins at once, or each election would cost the count a round more.
            sleep_until(began + if listened { ROUND } else { ROUND / 10 }).await;
            if listened && leads() && self.node.is_in_touch() {
                let mut register = lock(&self.register);
                let applied = self.node.machine.applied();
                // Until then its ledger may be an old one, which the inherited count doesn't match.
                let term = applied.last_log_id().map(|it| it.leader_id.term);
                if term != Some(self.node.log.ballot().term) {
                    continue;
                }
                let ledger = &applied.state.ledger;
                let found = register.advance(began.elapsed().min(LONGEST_ROUND), ledger);
                if !found.is_empty() {
                    return found;
                }
            }
        }
    }

    /// Returns whether a majority answered. The others have stopped serving, or soon will.
    async fn collect<'a>(&'a self, asked: &mut Asked<'a>) -> bool {
        let Ok(membership) = self.node.membership() else {
            return false;
        };
        let (silences, end) = (lock(&self.register).silences(), Instant::now() + ROUND);
        for (&id, _) in membership.nodes().filter(|it| asked.members.insert(*it.0)) {
            let collect = Collect(self.node.id, silences.clone().into());
            (asked.calls).push(Box::pin(async move {
                (id, self.ask(id, collect).await.is_some())
            }));
        }
        let mut answered = BTreeSet::new();
        loop {
            let is_enough = is_majority(membership.get_joint_config(), |id| answered.contains(&id));
            let answer = tokio::select! {
                biased;
                answer = asked.calls.next() => answer,
                () = sleep_until(end), if is_enough => None,
            };
            let Some((id, has_answered)) = answer else {
                return is_enough;
            };
            asked.members.remove(&id);
            answered.extend(has_answered.then_some(id));
        }
    }

    async fn ask(&self, id: ReplicaId, collect: Collect) -> Option<()> {
        let (notes, count) = match id == self.node.id {
            true => self.take_notes(collect)?,
            false => self.peers.call(id, collect).await.ok()??,
        };
        let mut register = lock(&self.register);
        register.join(count.into());
        register.hear(notes);
        Some(())
    }
}

/// The calls that are under way. One behind a thin link outlasts its round, which must not wait for it.
#[derive(Default)]
struct Asked<'a> {
    members: BTreeSet<ReplicaId>,
    calls: FuturesUnordered<BoxFuture<'a, (ReplicaId, bool)>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
