//! Fetches the pages and payloads that this replica lacks, and checks those that it has.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use summary::Digest;
use tokio::sync::watch;
use tokio::time::sleep;

use super::{Holding, Payloads, Purpose, Stocktake};
use crate::archive::{Archive, Page};
use crate::consensus::Machine;

/// The time that an upload has to arrive by itself before it is fetched.
const GRACE: Duration = Duration::from_millis(500);
const SCRUB_FIRST_AFTER: Duration = Duration::from_secs(3600);
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 3600);
/// The rest after each payload, which keeps a scrub from crowding out real work.
const SCRUB_PAUSE: Duration = Duration::from_millis(5);

impl Payloads {
    /// Fetches the archive's missing pages, which must come before taking another's snapshot.
    ///
    /// A page is saved only after all that it links to, so one that is here ends the search.
    pub async fn fetch_archive(&self, archive: &Archive) -> io::Result<()> {
        self.local.save_pages().await?;
        self.fetch_pages(archive.pages().collect()).await
    }

    async fn fetch_pages(&self, pages: Vec<Digest>) -> io::Result<()> {
        for digest in self.local.absent(pages).await? {
            let bytes = self.fetch(digest, &Holding::NotYet).await?;
            let (linked, _) = Page::decode(digest, &bytes)?.contents();
            Box::pin(self.fetch_pages(linked)).await?;
            self.local.put(bytes, Purpose::Schedule).await?;
        }
        Ok(())
    }

    pub(super) async fn contents(&self, page: Digest) -> io::Result<(Vec<Digest>, Vec<Digest>)> {
        Ok(Page::decode(page, &self.get(page).await?)?.contents())
    }
}

/// The background work that keeps one replica's copy of the payloads whole.
pub struct Repair {
    payloads: Arc<Payloads>,
    machine: Machine,
    /// How many payloads the last sweep couldn't get. `None` until there has been one.
    missing: watch::Sender<Option<u64>>,
}

impl Repair {
    pub fn new(payloads: Arc<Payloads>, machine: Machine) -> Self {
        Self {
            payloads,
            machine,
            missing: watch::Sender::new(None),
        }
    }

    pub fn missing(&self) -> Option<u64> {
        *self.missing.borrow()
    }

    /// Sweeps after every change, for ever. Call it once the replica has caught up with the log.
    pub async fn keep_whole(&self) {
        let mut stocktake = Stocktake::load(&self.payloads, Purpose::Summary).await;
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
                    self.payloads
                        .get(digest)
                        .await
                        .map(drop)
                        .map_err(Into::into)
                } else if let Some(page) = pages.pop() {
                    self.payloads.contents(page).await.map(|(linked, named)| {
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
