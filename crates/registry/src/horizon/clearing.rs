//! Each replica's part: gives back the space of what has moved.
//!
//! It removes only what a manifest lists, which it has read from its own stores, and only if none of
//! its own pages on this side of the horizon names that too.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use summary::Digest;
use tokio::time::{Instant, sleep};

use super::Keeper;
use crate::archive::{Fringe, Page};
use crate::consensus::{LogId, State};
use crate::payloads::Purpose;
use crate::store::Payload;
use crate::vault::Manifest;

/// Between the replicas' snapshots, so that a majority is never busy with one.
const STAGGER: Duration = Duration::from_millis(200);

/// What spares the next turn some work.
#[derive(Default)]
pub struct Memory {
    /// Where the log's snapshot ends, and how many moves it has.
    snapshot: (Option<LogId>, usize),
    /// The lost payloads that the stores don't have either.
    sought: BTreeSet<Digest>,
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
            self.stores().witness(allowed.last()).await?;
            self.clear_move(self.vault().horizon(|it| it.moves[place]))
                .await?;
            self.stocktake.set_cleared(place + 1);
        }
        if allowed.moves() > memory.snapshot.1 {
            sleep(STAGGER * (self.node.id % 5) as u32).await;
            self.give_way().await;
            self.node.raft()?.trigger().snapshot().await?;
        }
        Ok(())
    }

    async fn clear_move(&self, manifest: Digest) -> Result<()> {
        let manifest = Manifest::read(self.stores(), manifest).await?;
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
        let fringe = Fringe::before(held.horizon.extent.due, &held, (&archive, &[]), read).await?;
        let spent = manifest.digests().filter(|it| !fringe.all.contains(it));
        Ok(self.fetcher.store.clear(spent.collect(), chosen).await?)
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
