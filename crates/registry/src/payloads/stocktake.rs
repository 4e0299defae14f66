//! Finds the payloads that the archive names and this disk lacks, and fetches them.
//!
//! A wiped replica has the whole history to copy. So several pages are worked on at once, each
//! call brings many payloads, and all that have arrived share a sync.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use disk::{Format, offload};
use futures::future::{BoxFuture, join_all};
use futures::{StreamExt, stream};
use summary::Digest;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::fetch::PATIENCE;
use super::{Fetcher, Missing, Spreader};
use crate::store::Purpose;

/// Lists the pages beneath which nothing is missing, so that a start needn't walk the history.
const WHOLE_FILE: &str = "whole-pages";
const WHOLE_FORMAT: Format = Format {
    name: "whole pages",
    version: 1,
};
/// How many answers may be on their way, or waiting for the disk.
const FETCHES: usize = 24;
const DIGESTS_A_CALL: usize = 256;
/// Of those that one page links to.
const PAGES_AT_ONCE: usize = 6;
/// How often a long sweep notes how far it has come.
const SAVE_EVERY: Duration = Duration::from_secs(10);

/// What is known to be on this disk, so that no sweep looks for it again.
pub struct Stocktake<'a> {
    fetcher: &'a Fetcher,
    spreader: &'a Spreader,
    /// Decides how full the disk may get.
    purpose: Purpose,
    turns: Semaphore,
    state: Mutex<State>,
    /// What the file holds, and when that was last looked to.
    saved: tokio::sync::Mutex<(BTreeSet<Digest>, Instant)>,
}

#[derive(Default)]
struct State {
    whole: BTreeSet<Digest>,
    recent: BTreeSet<Digest>,
    lack: Lack,
    /// How long the latest fetch took.
    pace: Duration,
}

/// What a sweep couldn't get.
#[derive(Default)]
pub struct Lack {
    /// How many payloads no replica has.
    pub lost: u64,
    /// How many may yet be had.
    pub delayed: u64,
    /// Why the last of those wasn't.
    pub cause: String,
}

impl Lack {
    pub fn total(&self) -> u64 {
        self.lost + self.delayed
    }

    fn count(&mut self, error: &io::Error, payloads: usize) {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(Missing::ForGood(_)) => self.lost += payloads as u64,
            _ => (self.delayed, self.cause) = (self.delayed + payloads as u64, error.to_string()),
        }
    }
}

impl<'a> Stocktake<'a> {
    pub async fn load(fetcher: &'a Fetcher, spreader: &'a Spreader, purpose: Purpose) -> Self {
        let disk = &fetcher.store.disk;
        let saved = offload(disk, |disk| WHOLE_FORMAT.load(disk, WHOLE_FILE)).await;
        let whole: BTreeSet<_> = saved.ok().flatten().unwrap_or_default();
        Self {
            fetcher,
            spreader,
            purpose,
            turns: Semaphore::new(FETCHES),
            saved: (whole.clone(), Instant::now()).into(),
            state: Mutex::new(State {
                whole,
                ..State::default()
            }),
        }
    }

    /// Fetches the `recent` payloads and all that is beneath the pages, newest first.
    pub async fn sweep(&self, pages: Vec<Digest>, recent: Vec<Digest>) -> Lack {
        let mut new = recent.clone();
        new.retain(|it| !self.state().recent.contains(it));
        let is_whole = self.fetch_absent(new).await & self.complete_all(&pages).await;
        if is_whole {
            let state = &mut *self.state();
            (state.whole, state.recent) = (BTreeSet::from_iter(pages), BTreeSet::from_iter(recent));
        }
        self.save(Duration::ZERO).await;
        std::mem::take(&mut self.state().lack)
    }

    /// These three return whether nothing is lacking.
    async fn complete_all(&self, pages: &[Digest]) -> bool {
        let each: Vec<_> = pages.iter().rev().map(|&it| self.complete(it)).collect();
        let each = stream::iter(each).buffer_unordered(PAGES_AT_ONCE);
        each.collect::<Vec<_>>().await.into_iter().all(|it| it)
    }

    fn complete(&self, page: Digest) -> BoxFuture<'_, bool> {
        Box::pin(async move {
            if self.state().whole.contains(&page) {
                return true;
            }
            let (linked, named) = match self.fetcher.page(page).await {
                Ok(page) => page.contents(),
                Err(error) => return self.lacks(&error, 1),
            };
            let is_whole = self.fetch_absent(named).await & self.complete_all(&linked).await;
            if is_whole {
                let whole = &mut self.state().whole;
                linked.iter().for_each(|page| _ = whole.remove(page));
                whole.insert(page);
            }
            self.save(SAVE_EVERY).await;
            is_whole
        })
    }

    async fn fetch_absent(&self, digests: Vec<Digest>) -> bool {
        let absent = match self.fetcher.store.absent(digests).await {
            Ok(absent) => absent,
            Err(error) => return self.lacks(&error, 1),
        };
        let lots = absent.chunks(DIGESTS_A_CALL).map(<[_]>::to_vec);
        let lots = join_all(lots.map(|lot| self.fetch_lot(lot))).await;
        lots.into_iter().all(|it| it)
    }

    async fn fetch_lot(&self, mut wanted: Vec<Digest>) -> bool {
        while !wanted.is_empty() {
            let _turn = self.turns.acquire().await;
            self.spreader.let_uploads_pass().await;
            // On a slow link, asking two replicas for the same bytes would only slow it further.
            let (patience, began) = (3 * (self.state().pace + PATIENCE), Instant::now());
            let payloads = match self.fetcher.fetch_some(&wanted, false, patience).await {
                Ok(payloads) => payloads,
                Err(missing) => {
                    (missing.into_iter()).for_each(|it| _ = self.lacks(&it.into(), 1));
                    return false;
                }
            };
            self.state().pace = began.elapsed();
            let found: BTreeSet<_> = payloads.iter().map(|it| it.digest()).collect();
            if let Err(error) = self.fetcher.store.put(payloads, self.purpose).await {
                return self.lacks(&error, wanted.len());
            }
            wanted.retain(|it| !found.contains(it));
        }
        true
    }

    /// If this fails, the next start only has more to look through.
    async fn save(&self, at_most_every: Duration) {
        let Ok(mut saved) = self.saved.try_lock() else {
            return;
        };
        if saved.1.elapsed() >= at_most_every && saved.0 != self.state().whole {
            let whole = self.state().whole.clone();
            *saved = (whole.clone(), Instant::now());
            let save = move |disk: &dyn disk::Disk| WHOLE_FORMAT.save(disk, WHOLE_FILE, &whole);
            _ = offload(&self.fetcher.store.disk, save).await;
        }
    }

    fn lacks(&self, error: &io::Error, payloads: usize) -> bool {
        self.state().lack.count(error, payloads);
        false
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
