//! Fetches the pages and payloads that this replica lacks, and checks those that it has.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use disk::{Format, offload};
use futures::{StreamExt, stream};
use summary::Digest;
use tokio::sync::watch;
use tokio::time::sleep;

use super::{Payloads, Purpose};
use crate::archive::{Archive, Page};
use crate::consensus::Machine;

/// Lists the pages beneath which nothing is missing, so that a start needn't walk the history.
const WHOLE_FILE: &str = "whole-pages";
const WHOLE_FORMAT: Format = Format {
    name: "whole pages",
    version: 1,
};

/// The time that an upload has to arrive by itself before it is fetched.
const GRACE: Duration = Duration::from_millis(500);
const FETCHES: usize = 8;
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
            let bytes = self.fetch(digest).await?;
            let (linked, _) = Page::decode(digest, &bytes)?.contents();
            Box::pin(self.fetch_pages(linked)).await?;
            self.local.put(bytes, Purpose::Schedule).await?;
        }
        Ok(())
    }

    async fn contents(&self, page: Digest) -> io::Result<(Vec<Digest>, Vec<Digest>)> {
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
        let disk = &self.payloads.local.disk;
        let saved = offload(disk, |disk| WHOLE_FORMAT.load(disk, WHOLE_FILE)).await;
        let mut whole: BTreeSet<Digest> = saved.ok().flatten().unwrap_or_default();
        let mut progress = self.machine.progress();
        loop {
            progress.mark_unchanged();
            let (pages, recent) = self.top();
            if self.missing().is_some() {
                sleep(GRACE).await;
            }
            let mut missing = self.fetch_absent(recent).await;
            let before = whole.clone();
            for &page in pages.iter().rev() {
                missing += self.complete(page, &mut whole).await;
            }
            if missing == 0 {
                whole = pages.into_iter().collect();
            }
            if whole != before {
                let whole = whole.clone();
                // If this fails, the next start only has more to look through.
                _ = offload(disk, move |disk| {
                    WHOLE_FORMAT.save(disk, WHOLE_FILE, &whole)
                })
                .await;
            }
            self.missing.send_replace(Some(missing));
            if missing == 0 {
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
                    self.payloads.get(digest).await.map(drop)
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

    /// Fetches all that is beneath a page, newest first. Returns how much is still missing.
    async fn complete(&self, page: Digest, whole: &mut BTreeSet<Digest>) -> u64 {
        if whole.contains(&page) {
            return 0;
        }
        let Ok((linked, named)) = self.payloads.contents(page).await else {
            return 1;
        };
        let mut missing = self.fetch_absent(named).await;
        for &page in linked.iter().rev() {
            missing += Box::pin(self.complete(page, whole)).await;
        }
        if missing == 0 {
            whole.retain(|page| !linked.contains(page));
            whole.insert(page);
        }
        missing
    }

    async fn fetch_absent(&self, digests: Vec<Digest>) -> u64 {
        let count = digests.len() as u64;
        let Ok(absent) = self.payloads.local.absent(digests).await else {
            return count;
        };
        let fetch = |digest| async move {
            self.payloads.traffic.let_uploads_pass().await;
            let bytes = self.payloads.fetch(digest).await?;
            self.payloads.local.put(bytes, Purpose::Summary).await
        };
        let fetched = stream::iter(absent).map(fetch).buffer_unordered(FETCHES);
        fetched
            .filter(|it| std::future::ready(it.is_err()))
            .count()
            .await as u64
    }
}
