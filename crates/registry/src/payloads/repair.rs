//! Fetches the pages and payloads that this replica lacks, and checks those that it has.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use summary::Digest;
use tokio::sync::watch;
use tokio::time::sleep;

use super::{Fetcher, Spreader, Stocktake};
use crate::consensus::Machine;
use crate::peers::call;
use crate::store::Purpose;

/// The time that an upload has to arrive by itself before it is fetched.
const GRACE: Duration = Duration::from_millis(500);
const SCRUB_FIRST_AFTER: Duration = Duration::from_secs(3600);
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 3600);
/// The rest after each payload, which keeps a scrub from crowding out real work.
const SCRUB_PAUSE: Duration = Duration::from_millis(5);

/// Asks whether a replica holds every payload.
#[derive(Serialize, Deserialize)]
pub struct IsWhole;
call!(IsWhole -> bool, Control, 1);

/// The background work that keeps one replica's copy of the payloads whole.
pub struct Repair {
    fetcher: Arc<Fetcher>,
    spreader: Arc<Spreader>,
    machine: Machine,
    /// How many payloads the last sweep couldn't get. `None` until there has been one.
    missing: watch::Sender<Option<u64>>,
}

impl Repair {
    pub fn new(fetcher: Arc<Fetcher>, spreader: Arc<Spreader>, machine: Machine) -> Self {
        Self {
            fetcher,
            spreader,
            machine,
            missing: watch::Sender::new(None),
        }
    }

    pub fn missing(&self) -> Option<u64> {
        *self.missing.borrow()
    }

    /// Sweeps after every change, for ever. Call it once the replica has caught up with the log.
    pub async fn keep_whole(&self) {
        let stocktake = Stocktake::load(&self.fetcher, &self.spreader, Purpose::Summary).await;
        let mut progress = self.machine.progress();
        loop {
            progress.mark_unchanged();
            let (pages, recent) = self.top();
            if self.missing().is_some() {
                sleep(GRACE).await;
            }
            let lack = stocktake.sweep(pages, recent).await;
            self.missing.send_replace(Some(lack.total()));
            if lack.total() == 0 {
                _ = progress.changed().await;
            }
        }
    }

    /// Reads every payload once a day, so that damage is repaired while other copies are good.
    pub async fn scrub(&self) {
        sleep(SCRUB_FIRST_AFTER).await;
        loop {
            let (mut pages, mut payloads) = self.top();
            loop {
                let checked = if let Some(digest) = payloads.pop() {
                    self.fetcher.get(digest).await.map(drop).map_err(Into::into)
                } else if let Some(page) = pages.pop() {
                    self.fetcher.page(page).await.map(|page| {
                        let (linked, named) = page.contents();
                        pages.extend(linked);
                        payloads = named;
                    })
                } else {
                    break;
                };
                if let Err(error) = checked {
                    tracing::error!(%error, "a stored payload can't be repaired");
                }
                sleep(SCRUB_PAUSE).await;
            }
            sleep(SCRUB_EVERY).await;
        }
    }

    fn top(&self) -> (Vec<Digest>, Vec<Digest>) {
        let archive = &self.machine.applied().state.archive;
        (
            archive.pages().collect(),
            archive.recent_payloads().collect(),
        )
    }
}
