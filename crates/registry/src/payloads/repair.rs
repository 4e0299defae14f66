//! Fetches the pages and payloads that this replica lacks.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::{Fetcher, Stocktake};
use crate::Unavailable;
use crate::consensus::Machine;
use crate::peers::call;
use crate::store::Purpose;

/// The time that an upload has to arrive by itself before it is fetched.
const GRACE: Duration = Duration::from_millis(500);
/// A replica whose last sweep is older than this can't say that it lacks nothing.
const FRESH_FOR: Duration = Duration::from_secs(3);
/// How many packs' lengths each sweep looks at, in turn.
const PACKS_A_SWEEP: usize = 256;

/// Asks whether a replica holds every payload that this many entries name, unless none does.
#[derive(Serialize, Deserialize)]
pub struct IsWhole(pub u64);
call!(IsWhole -> bool, Control, 2);

/// The background work that keeps one replica's copy of the payloads whole.
pub struct Repair {
    fetcher: Arc<Fetcher>,
    stocktake: Arc<Stocktake>,
    machine: Machine,
    last: watch::Sender<Option<Sweep>>,
}

/// What the last sweep found, and what it speaks for.
#[derive(Clone, Copy)]
struct Sweep {
    /// It looked for the payloads of this many entries.
    entries: u64,
    /// Those held all that had been acknowledged by then, if a leader said so.
    current_at: Option<Instant>,
    /// The count of the store's losses before it.
    losses: u64,
    delayed: u64,
    lost: u64,
}

/// The payloads that a replica doesn't have.
pub struct Shortfall {
    /// Those that it has yet to fetch. It is at least 1 whenever the replica can't tell.
    pub wanted: u64,
    /// Those that no replica has.
    pub lost: u64,
}

impl Repair {
    pub fn new(fetcher: Arc<Fetcher>, stocktake: Arc<Stocktake>, machine: Machine) -> Self {
        Self {
            fetcher,
            stocktake,
            machine,
            last: watch::Sender::new(None),
        }
    }

    pub fn shortfall(&self) -> Shortfall {
        let last = *self.last.borrow();
        let is_fresh = |it: Sweep| it.current_at.is_some_and(|at| at.elapsed() < FRESH_FOR);
        let is_sure = last.is_some_and(|it| is_fresh(it) && self.stands(it));
        let known = (self.stocktake.wanted()).max(last.map_or(0, |it| it.delayed));
        Shortfall {
            wanted: known.max((!is_sure).into()),
            lost: last.map_or(0, |it| it.lost),
        }
    }

    pub async fn is_whole(&self, IsWhole(entries): IsWhole) -> bool {
        let covers = |it: Sweep| it.entries >= entries && self.stands(it);
        let is_whole = || self.last.borrow().is_some_and(covers);
        is_whole() && self.fetcher.store.check_packs(usize::MAX).await.is_ok() && is_whole()
    }

    /// Whether the sweep got all that can be had, and there has been no sign of damage since.
    fn stands(&self, sweep: Sweep) -> bool {
        sweep.delayed == 0
            && sweep.losses == self.fetcher.store.losses()
            && !self.stocktake.has_damage()
    }

    /// Sweeps for ever. Call it once the replica has caught up with the log, as `catch_up` does.
    pub async fn keep_whole<F>(&self, catch_up: impl Fn() -> F)
    where
        F: Future<Output = Result<(), Unavailable>>,
    {
        loop {
            let (began, last) = (Instant::now(), *self.last.borrow());
            let current_at = catch_up().await.ok().map(|()| began);
            let entries = *self.machine.progress().borrow();
            let held = self.machine.applied().state.held();
            if last.is_some() {
                sleep(GRACE).await;
            }
            if let Err(error) = self.fetcher.store.check_packs(PACKS_A_SWEEP).await {
                tracing::warn!(%error, "the packs could not be looked at");
            }
            let lack = self.stocktake.sweep(&held, Purpose::Summary).await;
            // What the others have cleared since the sweep began is no loss.
            let horizon = self.machine.applied().state.ledger.horizon().mark();
            if !lack.lost.is_empty() && horizon != held.horizon.mark() {
                continue;
            }
            if lack.delayed == 0 {
                self.fetcher.mark_recovered(lack.losses);
            }
            self.last.send_replace(Some(Sweep {
                entries,
                current_at: current_at.or(last.and_then(|it| it.current_at)),
                losses: lack.losses,
                delayed: lack.delayed,
                lost: lack.lost.len() as u64,
            }));
        }
    }
}
