//! Moves old history to the stores, and looks after it there.
//!
//! The leader moves and audits. Every replica watches the stores, and clears its own disk. No call of
//! the present cycle waits for any of this, so all that a failure here does is raise an alarm.

mod audit;
mod clearing;
mod mending;
mod moving;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, bail};
use ledger::{Command, Entry};
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use summary::Digest;
use tokio::time::{sleep, timeout};

use crate::appender::Written;
use crate::clock::Clock;
use crate::config::Retention;
use crate::consensus::{Node, State};
use crate::leader::{Done, Leader, Task};
use crate::payloads::{Fetcher, Spreader, Stocktake};
use crate::peers::{Peers, call};
use crate::store::lock;
use crate::vault::{Stores, Vault};

/// How often the stores are asked how they are.
const WATCH_EVERY: Duration = Duration::from_secs(10);
/// How often work is looked for, which costs nothing if there is none.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// After failures the pause doubles, up to this.
const LONGEST_PAUSE: Duration = Duration::from_mins(1);
/// Work waits this long for a closed gate's schedule. If none comes, the disks may be full.
const GIVE_WAY: Duration = Duration::from_secs(30);
/// Moving may fall two days behind before that is an alarm.
const LATE_CYCLES: u64 = 192;

/// Asks whether a replica finds this move in each of its own stores, which may not be the leader's.
#[derive(Serialize, Deserialize)]
pub struct Witness(pub Digest);
call!(Witness -> (), Control, 10);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    Watch,
    Move,
    Audit,
    Clear,
}

pub struct Keeper {
    pub node: Arc<Node>,
    pub peers: Arc<Peers>,
    pub clock: Arc<Clock>,
    pub leader: Arc<Leader>,
    pub fetcher: Arc<Fetcher>,
    pub spreader: Arc<Spreader>,
    pub stocktake: Arc<Stocktake>,
    pub retention: Option<Retention>,
    pub page_bytes: usize,
    /// Why the last attempt at each failed.
    pub failures: Mutex<BTreeMap<Duty, String>>,
    /// The last due cycle before which this replica, as the leader, found nothing left to move.
    pub moved_before: Mutex<Option<u64>>,
}

impl Keeper {
    /// Runs for ever, if there are stores. Call it once the replica has caught up with the log.
    pub async fn run(&self) {
        let Some(retention) = &self.retention else {
            return;
        };
        let (memory, paced) = (tokio::sync::Mutex::default(), Mutex::default());
        let has_met = AtomicBool::new(false);
        futures::join!(
            self.repeat(Duty::Watch, || self.watch()),
            self.repeat(Duty::Move, || self.move_what_is_due(retention)),
            self.repeat(Duty::Audit, || self.audit(retention, &paced, &has_met)),
            self.repeat(Duty::Clear, || async {
                self.clear(&mut *memory.lock().await).await
            }),
        );
    }

    /// What is wrong with the stores, as this replica finds them.
    pub fn alarms(&self) -> Vec<String> {
        let mut alarms = Vec::from_iter(lock(&self.failures).values().cloned());
        for (store, count) in self.stores().mended() {
            alarms.push(format!(
                "store {store} had lost or damaged {count} objects, which were mended"
            ));
        }
        let due = self.retention.as_ref().map(|it| it.due(self.cycle()));
        self.vault().horizon(|horizon| {
            if let count @ 1.. = horizon.audit.beyond_repair.len() {
                alarms.push(format!(
                    "no store has a sound copy of part of {count} moves"
                ));
            } else if let Some(object) = self.stores().first_lost() {
                alarms.push(format!("no store has a sound copy of {}", object.key()));
            }
            if let count @ 1.. = horizon.urgent_steps.min(horizon.moves.len()) {
                alarms.push(format!(
                    "a store is new or was damaged, and {count} moves have yet to be checked"
                ));
            }
            match due.map(|due| due.saturating_sub(horizon.extent.due)) {
                Some(late @ LATE_CYCLES..) => alarms.push(format!("moving is {late} cycles late")),
                None if !horizon.moves.is_empty() => {
                    alarms.push("history has moved to stores, and its config lists none".into());
                }
                _ => {}
            }
        });
        alarms
    }

    /// Whether the stores were all well at the last look.
    pub fn are_stores_well(&self) -> bool {
        self.retention.is_some() && !lock(&self.failures).contains_key(&Duty::Watch)
    }

    async fn watch(&self) -> Result<()> {
        let last = self.vault().horizon(|it| it.mark().last());
        if last.is_none() && !self.stores().behind(None).await?.is_empty() {
            self.stores().mark_whole(None).await?;
        }
        self.stores().witness(last).await?;
        self.mend_suspects().await
    }

    /// Does a duty over and over, with an alarm for as long as it fails.
    async fn repeat<F: Future<Output = Result<()>>>(&self, duty: Duty, attempt: impl Fn() -> F) {
        let (what, usual, longest) = match duty {
            Duty::Watch => ("a store is unwell", WATCH_EVERY, WATCH_EVERY),
            Duty::Move => ("nothing can be moved", LOOK_EVERY, LONGEST_PAUSE),
            Duty::Audit => ("the stores can't be audited", LOOK_EVERY, LONGEST_PAUSE),
            Duty::Clear => ("the disk can't be cleared", LOOK_EVERY, LONGEST_PAUSE),
        };
        let mut pause = LOOK_EVERY;
        loop {
            let is_ours = || matches!(duty, Duty::Watch | Duty::Clear) || self.leads();
            if let Some(error) = attempt().await.err().filter(|_| is_ours()) {
                let alarm = format!("{what}: {error:#}");
                if lock(&self.failures).insert(duty, alarm.clone()).is_none() {
                    tracing::error!("old history: {alarm}");
                }
                sleep(pause).await;
                pause = longest.min(2 * pause);
            } else {
                lock(&self.failures).remove(&duty);
                match duty == Duty::Watch && self.stores().first_lost().is_some() {
                    true => _ = timeout(usual, self.until_audited_further()).await,
                    false => sleep(usual).await,
                }
                pause = LOOK_EVERY;
            }
        }
    }

    /// The audit may then have found what this replica holds for lost, and its alarm should end with that.
    async fn until_audited_further(&self) {
        let audit = || self.vault().horizon(|it| it.audit.clone());
        let (before, mut progress) = (audit(), self.node.machine.progress());
        while progress.changed().await.is_ok() && audit() == before {}
    }

    /// Waits while a gate awaits its schedule, or summaries are queueing.
    async fn give_way(&self) {
        let mut changes = self.node.machine.waiters.exchange();
        if let Some(closed_at) = self.peek(|it| it.ledger.cycle()?.closed_at) {
            let waited = self.clock.agreed().duration_since(closed_at).unsigned_abs();
            if let Some(left) = GIVE_WAY.checked_sub(waited) {
                _ = timeout(left, changes.changed()).await;
            }
        }
        self.spreader.let_uploads_pass().await;
    }

    /// It is never handed to another leader, whose history may be another.
    async fn record(&self, command: Command) -> Result<()> {
        let entry = Box::new(Entry::new(self.clock.agreed(), command));
        let written = self.leader.lead(Task::Write(entry, Vec::new()));
        match timeout(LONGEST_PAUSE, written).await?? {
            Done::Written(Written::Applied(outcome, _)) => Ok(outcome.map(drop)?),
            _ => bail!("the log didn't take the entry"),
        }
    }

    fn leads(&self) -> bool {
        let leads = |raft: &crate::consensus::Raft| {
            raft.server_metrics().borrow_watched().state.is_leader()
        };
        self.node.raft().is_ok_and(leads) && self.node.is_serving()
    }

    fn peek<T>(&self, look: impl FnOnce(&State) -> T) -> T {
        look(&self.node.machine.applied().state)
    }

    fn cycle(&self) -> u64 {
        self.peek(|state| state.ledger.cycle().map_or(0, |it| it.number))
    }

    fn vault(&self) -> &Vault {
        &self.fetcher.vault
    }

    fn stores(&self) -> &Stores {
        &self.fetcher.vault.stores
    }
}
