//! Each replica's part: gives back the space of what has moved.
//!
//! It removes only what each of its own stores has just given back, and only if none of its own pages
//! on this side of the horizon names that too. What the stores have lost, it gives them again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use summary::Digest;
use tokio::time::{Instant, sleep};

use super::Keeper;
use crate::archive::{Fringe, Page};
use crate::consensus::{LogId, State};
use crate::payloads::Purpose;
use crate::store::{Holding, Payload};
use crate::vault::{Manifest, Object, Verified};

/// Between the replicas' snapshots, so that a majority is never busy with one.
const STAGGER: Duration = Duration::from_millis(200);
/// How long a move that the stores lack is left, before they are read again.
const TRY_AGAIN: Duration = Duration::from_hours(1);

/// What spares the next turn some work.
#[derive(Default)]
pub struct Memory {
    /// Where the log's snapshot ends, and how many moves it has.
    snapshot: (Option<LogId>, usize),
    /// The lost payloads that the stores don't have either.
    sought: BTreeSet<Digest>,
    /// The moves from the first that had to be left: when each was, or `None` if it is cleared.
    tried: BTreeMap<Digest, Option<Instant>>,
}

impl Keeper {
    pub(super) async fn clear(&self, memory: &mut Memory) -> Result<()> {
        let lost = self.stocktake.lost();
        if !lost.is_subset(&memory.sought) {
            self.bring_back(lost.clone()).await?;
        }
        memory.sought = lost;
        if let Some(snapshot) = self.node.log.snapshot()
            && snapshot.meta.last_log_id != memory.snapshot.0
        {
            let moves = State::decode(&snapshot.state)?.ledger.horizon().moves.len();
            memory.snapshot = (snapshot.meta.last_log_id, moves);
        }
        // The log makes the pages after its snapshot again at each start, so those would return.
        let first = self.stocktake.cleared().min(memory.snapshot.1);
        self.stocktake.set_cleared(first);
        let allowed = self.stocktake.saved_horizon().await;
        if allowed.moves() <= first
            || !self.vault().horizon(|it| it.includes(allowed))
            || !self.are_stores_well()
        {
            return Ok(());
        }
        for place in first..allowed.moves().min(memory.snapshot.1) {
            let name = self.vault().horizon(|it| it.moves[place]);
            let is_due = |left: &Option<Instant>| left.is_some_and(|at| at.elapsed() > TRY_AGAIN);
            if memory.tried.get(&name).is_none_or(is_due) {
                let is_left = !self.clear_move(name).await?;
                memory.tried.insert(name, is_left.then(Instant::now));
            }
            if memory.tried[&name].is_none() && self.stocktake.cleared() == place {
                memory.tried.remove(&name);
                self.stocktake.set_cleared(place + 1);
            }
        }
        if allowed.moves() > memory.snapshot.1 {
            sleep(STAGGER * (self.node.id % 5) as u32).await;
            self.give_way().await;
            self.node.raft()?.trigger().snapshot().await?;
        }
        Ok(())
    }

    /// Returns whether nothing is left of it here.
    async fn clear_move(&self, name: Digest) -> Result<bool> {
        let Some(manifest) = self.mend(Object::Manifest(name), None).await? else {
            return Ok(false);
        };
        let manifest = Manifest::decode(&manifest)?;
        let items = Vec::from_iter(manifest.digests());
        if !self.has_any(&items).await? {
            return Ok(true);
        }
        self.give_way().await;
        let verify = || Verified::read(self.stores(), (name, &manifest), &items);
        let (mut verified, mut rest) = verify().await?;
        if !rest.objects.is_empty() {
            for object in rest.objects {
                let spare = manifest.remake(object, |it| self.own_copy(it)).await;
                self.mend(object, spare).await?;
            }
            (verified, rest) = verify().await?;
        }
        self.remove(verified).await?;
        Ok(!self.has_any(&rest.items).await?)
    }

    async fn has_any(&self, items: &[Digest]) -> Result<bool> {
        let store = &self.fetcher.store;
        let has_sound = store.absent(items.to_vec()).await?.len() < items.len();
        Ok(has_sound || store.damaged().iter().any(|it| items.contains(it)))
    }

    async fn own_copy(&self, digest: Digest) -> Option<Bytes> {
        let holdings = self.fetcher.store.holdings(vec![digest], usize::MAX);
        match holdings.await.ok()?.pop()? {
            Holding::Intact(bytes) => Some(bytes),
            _ => None,
        }
    }

    async fn remove(&self, mut verified: Verified) -> Result<()> {
        self.give_way().await;
        let chosen = Instant::now();
        self.leader.catch_up().await?;
        let (held, archive) = self.peek(|state| (state.held(), state.archive.clone()));
        let lost = &self.stocktake.lost();
        let read = |page| async move {
            match lost.contains(&page) {
                true => Ok(Page::default()),
                false => self.fetcher.page(page).await,
            }
        };
        let fringe = Fringe::before(held.horizon.extent.due, &held, &archive, read).await?;
        verified.retain(|it| !fringe.contains(it));
        Ok(self.fetcher.store.clear(verified, chosen).await?)
    }

    /// Looks in the stores for payloads that no replica has. They were cleared there if the log has
    /// lost a move that it once had.
    async fn bring_back(&self, mut lost: BTreeSet<Digest>) -> Result<()> {
        let keep = |bytes| (self.fetcher.store).put(vec![Payload::new(bytes)], Purpose::Schedule);
        let mut next = self.stocktake.abandoned();
        while let Some(name) = next.filter(|it| !self.vault().horizon(|all| all.moves.contains(it)))
        {
            let manifest = Manifest::read(self.stores(), name).await?;
            for digest in lost.clone() {
                if let Some(bytes) = manifest.item(self.stores(), digest).await? {
                    keep(bytes).await?;
                    lost.remove(&digest);
                }
            }
            next = manifest.previous;
        }
        for digest in lost {
            if let Some(bytes) = self.vault().find(digest).await? {
                keep(bytes).await?;
            }
        }
        Ok(())
    }
}
