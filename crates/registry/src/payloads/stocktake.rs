//! Finds the payloads that the archive names and this disk lacks, and fetches them.
//!
//! A wiped replica has the whole history to copy. So several pages are worked on at once, each
//! call brings many payloads, and all that have arrived share a sync.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::{StreamExt, stream};
use ledger::{Horizon, Mark};
use summary::Digest;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::fetch::{GRACE, PATIENCE};
use super::{Fetcher, Missing, Spreader};
use crate::archive::{Held, cover};
use crate::store::{Inventory, Purpose};

/// How many answers may be on their way, or waiting for the disk.
const FETCHES: usize = 24;
const DIGESTS_A_CALL: usize = 256;
/// A backlog is split into at least this many lots, so that no one link has to carry it all.
const LOTS: usize = 4;
/// A call asks for more than the last only if that took less than this.
const BRISK: Duration = Duration::from_secs(1);
/// Of those that one page links to.
const PAGES_AT_ONCE: usize = 6;
/// How often a long sweep notes how far it has come.
const SAVE_EVERY: Duration = Duration::from_secs(10);

/// What is known to be on this disk, so that no sweep looks for it again.
pub struct Stocktake {
    fetcher: Arc<Fetcher>,
    spreader: Arc<Spreader>,
    turns: Semaphore,
    state: Mutex<State>,
    /// What the disk's inventory says, and when that was last looked to.
    saved: tokio::sync::Mutex<(Inventory, Instant)>,
}

#[derive(Default)]
struct State {
    /// The count of the store's losses when the rest was learnt.
    losses: u64,
    known: Inventory,
    recent: BTreeSet<Digest>,
    /// Damaged payloads that no replica has. Only a walk tells whether the history names them.
    beyond_repair: BTreeSet<Digest>,
    /// Of the sweep under way.
    lack: Lack,
    /// How many payloads that sweep has found absent, and has yet to ask for or get.
    fetching: u64,
    /// How long the latest fetch took.
    pace: Duration,
    /// How many payloads a call asks for. On a slow link, a large answer would never come in time.
    stride: usize,
}

/// What a sweep couldn't get.
#[derive(Default)]
pub struct Lack {
    /// The payloads that no replica has.
    pub lost: BTreeSet<Digest>,
    /// How many may yet be had.
    pub delayed: u64,
    /// Why the last of those wasn't.
    pub cause: String,
    /// The count of the store's losses that the sweep allowed for.
    pub losses: u64,
}

impl Lack {
    pub fn total(&self) -> u64 {
        self.lost.len() as u64 + self.delayed
    }

    /// What was lost stays so while some replica is silent. If it had been uploaded again, one of any
    /// majority would have it.
    fn count(&mut self, error: &io::Error, payloads: usize, known: &Inventory) {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(&Missing::ForGood(digest)) => _ = self.lost.insert(digest),
            Some(&Missing::ForNow(digest)) if known.lost.contains(&digest) => {
                self.lost.insert(digest);
            }
            _ => (self.delayed, self.cause) = (self.delayed + payloads as u64, error.to_string()),
        }
    }
}

impl State {
    fn start_afresh(&mut self, losses: u64) {
        self.known = std::mem::take(&mut self.known).voided();
        self.recent.clear();
        self.losses = losses;
    }
}

impl Stocktake {
    pub fn new(fetcher: Arc<Fetcher>, spreader: Arc<Spreader>) -> Self {
        let known = fetcher.store.inventory_at_start.clone();
        Self {
            fetcher,
            spreader,
            turns: Semaphore::new(FETCHES),
            saved: (known.clone(), Instant::now()).into(),
            state: Mutex::new(State {
                known,
                ..State::default()
            }),
        }
    }

    /// Call it once the replica has all that it will wait for before it joins.
    pub fn end_recovery(&self) {
        self.fetcher.mark_recovered(self.state().losses);
        // Checking it first would keep every replica out at once, for as long as that takes.
        if self.state().known.is_unchecked {
            self.fetcher.store.suspect_a_loss();
        }
    }

    /// How many payloads the sweep under way knows to be absent, apart from those that are lost.
    pub fn wanted(&self) -> u64 {
        let state = self.state();
        state.fetching + state.lack.delayed
    }

    /// Whether a payload was found damaged that may yet be mended.
    pub fn has_damage(&self) -> bool {
        !self.to_mend().is_empty()
    }

    fn to_mend(&self) -> Vec<Digest> {
        let (mut damaged, state) = (self.fetcher.store.damaged(), self.state());
        damaged.retain(|it| !state.known.lost.contains(it) && !state.beyond_repair.contains(it));
        damaged
    }

    async fn mend(&self, purpose: Purpose) {
        let named = self.state().lack.lost.clone();
        self.fetch_absent(self.to_mend(), purpose).await;
        let state = &mut *self.state();
        for digest in state.lack.lost.extract_if(.., |it| !named.contains(it)) {
            state.beyond_repair.insert(digest);
            self.fetcher.store.suspect_a_loss();
        }
    }

    /// The payloads that no replica has.
    pub fn lost(&self) -> BTreeSet<Digest> {
        self.state().known.lost.clone()
    }

    /// The horizon that the disk's inventory allows for. Nothing later may be cleared.
    pub async fn saved_horizon(&self) -> Mark {
        self.saved.lock().await.0.horizon
    }

    /// Of how many moves nothing is left on this disk.
    pub fn cleared(&self) -> usize {
        self.state().known.cleared
    }

    pub fn set_cleared(&self, moves: usize) {
        self.state().known.cleared = moves;
    }

    /// The last move of a horizon that the log has gone back from.
    pub fn abandoned(&self) -> Option<Digest> {
        self.state().known.abandoned
    }

    fn allow_for(&self, horizon: &Horizon) {
        let known = &mut self.state().known;
        if !horizon.includes(known.horizon) {
            tracing::warn!("the horizon has gone back, so the history is looked through again");
            (known.cleared, known.abandoned) = (0, known.horizon.last());
            self.fetcher.store.suspect_a_loss();
        }
        known.horizon = horizon.mark();
        known.cleared = known.cleared.min(horizon.moves.len());
    }

    /// Fetches all that is to be held, newest first, and whatever was found damaged. The purpose
    /// decides how full the disk may get. Calls must not overlap.
    pub async fn sweep(&self, held: &Held, purpose: Purpose) -> Lack {
        self.allow_for(&held.horizon);
        let (pages, recent) = (held.pages.clone(), held.payloads.clone());
        let losses = self.fetcher.store.losses();
        if losses != self.state().losses {
            self.state().start_afresh(losses);
            self.save(Duration::ZERO).await;
        }
        self.state().stride = 1;
        let mut new = recent.clone();
        new.retain(|it| !self.state().recent.contains(it));
        let is_whole =
            self.fetch_absent(new, purpose).await & self.complete_all(&pages, held, purpose).await;
        if is_whole {
            let state = &mut *self.state();
            (state.known.whole, state.recent) =
                (pages.into_iter().collect(), recent.into_iter().collect());
        }
        self.mend(purpose).await;
        let lack = std::mem::take(&mut self.state().lack);
        if lack.delayed == 0 {
            self.state().known.lost = lack.lost.clone();
        }
        self.save(Duration::ZERO).await;
        Lack { losses, ..lack }
    }

    /// These three return whether nothing is lacking.
    async fn complete_all(&self, pages: &[Digest], held: &Held, purpose: Purpose) -> bool {
        let pages = held.unmoved(pages.to_vec());
        let each = pages
            .iter()
            .rev()
            .map(|&it| self.complete(it, held, purpose));
        let each = stream::iter(each.collect::<Vec<_>>()).buffer_unordered(PAGES_AT_ONCE);
        each.collect::<Vec<_>>().await.into_iter().all(|it| it)
    }

    fn complete<'a>(
        &'a self,
        page: Digest,
        held: &'a Held,
        purpose: Purpose,
    ) -> BoxFuture<'a, bool> {
        Box::pin(async move {
            if self.state().known.whole.contains(&page) {
                return true;
            }
            let (linked, named) = match self.fetcher.keep_page(page).await {
                Ok(page) => page.contents(),
                Err(error) => return self.lacks(&error, 1),
            };
            let is_whole = self.fetch_absent(named, purpose).await
                & self.complete_all(&linked, held, purpose).await;
            if is_whole {
                cover(&mut self.state().known.whole, page, &linked);
            }
            self.save(SAVE_EVERY).await;
            is_whole
        })
    }

    async fn fetch_absent(&self, digests: Vec<Digest>, purpose: Purpose) -> bool {
        let absent = match self.fetcher.store.absent(digests).await {
            Ok(absent) => absent,
            Err(error) => return self.lacks(&error, 1),
        };
        let size = absent.len().div_ceil(LOTS).clamp(1, DIGESTS_A_CALL);
        let lots = absent.chunks(size).map(<[_]>::to_vec);
        let lots = join_all(lots.map(|lot| self.fetch_lot(lot, purpose))).await;
        lots.into_iter().all(|it| it)
    }

    async fn fetch_lot(&self, mut wanted: Vec<Digest>, purpose: Purpose) -> bool {
        let mut counted = 0;
        let mut count = |wanted: &[Digest]| {
            let state = &mut *self.state();
            let now = wanted
                .iter()
                .filter(|it| !state.known.lost.contains(it))
                .count() as u64;
            state.fetching = state.fetching + now - std::mem::replace(&mut counted, now);
        };
        let mut is_whole = true;
        while !wanted.is_empty() {
            count(&wanted);
            is_whole &= self.fetch_more(&mut wanted, purpose).await;
        }
        count(&[]);
        is_whole
    }

    /// Takes some payloads off the list, and returns whether they are now on this disk.
    async fn fetch_more(&self, wanted: &mut Vec<Digest>, purpose: Purpose) -> bool {
        let _turn = self.turns.acquire().await;
        self.spreader.let_uploads_pass().await;
        // On a slow link, asking two replicas for the same bytes would only slow it further.
        let (patience, began) = (3 * (self.state().pace + PATIENCE), Instant::now());
        let asked = &wanted[..wanted.len().min(self.state().stride)];
        let fetched = self.fetcher.fetch_some(asked, patience, GRACE).await;
        let stride = match began.elapsed() < BRISK {
            true => 2 * self.state().stride,
            false => self.state().stride / 2,
        };
        self.state().stride = stride.clamp(1, DIGESTS_A_CALL);
        let payloads = match fetched {
            Ok(payloads) => payloads,
            Err(denials) => {
                let missing = self
                    .fetcher
                    .judge(asked, denials, &self.fetcher.voters())
                    .await;
                wanted.drain(..missing.len());
                // The replica that is awaited would cost each further call its timeout.
                let is_awaited = missing.iter().any(|it| matches!(it, Missing::ForNow(_)));
                let rest = match is_awaited && began.elapsed() > BRISK {
                    true => std::mem::take(wanted),
                    false => Vec::new(),
                };
                for missing in missing
                    .into_iter()
                    .chain(rest.into_iter().map(Missing::ForNow))
                {
                    self.lacks(&missing.into(), 1);
                }
                return false;
            }
        };
        self.state().pace = began.elapsed();
        let found: BTreeSet<_> = payloads.iter().map(|it| it.digest()).collect();
        if let Err(error) = self.fetcher.store.put(payloads, purpose).await {
            return self.lacks(&error, std::mem::take(wanted).len());
        }
        wanted.retain(|it| !found.contains(it));
        true
    }

    /// If this fails, the next start only has more to look through.
    async fn save(&self, at_most_every: Duration) {
        let Ok(mut saved) = self.saved.try_lock() else {
            return;
        };
        if saved.1.elapsed() >= at_most_every && saved.0 != self.state().known {
            let (known, losses) = {
                let state = self.state();
                (state.known.clone(), state.losses)
            };
            saved.1 = Instant::now();
            if (self
                .fetcher
                .store
                .save_inventory(known.clone(), losses)
                .await)
                .is_ok()
            {
                saved.0 = known;
            }
        }
    }

    fn lacks(&self, error: &io::Error, payloads: usize) -> bool {
        let state = &mut *self.state();
        state.lack.count(error, payloads, &state.known);
        false
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
