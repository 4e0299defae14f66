//! The leader reads every store from end to end, a move at a time, and mends each from the others.
//!
//! The log says how far it has come, so neither a restart nor an election starts it again.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use ledger::{Audit, Command};
use summary::Digest;

use super::{Duty, Keeper};
use crate::config::Retention;
use crate::store::lock;
use crate::vault::{Manifest, Object};

/// The longest rest while a move is beyond repair, so that a store that is put right is soon noticed.
const RECHECK: Duration = Duration::from_hours(1);

impl Keeper {
    /// Takes the steps that are due. Each move after the first `paced` has made the way round longer,
    /// and so calls for a step of its own.
    pub(super) async fn audit(
        &self,
        retention: &Retention,
        paced: &Mutex<Option<usize>>,
        has_met_stores: &AtomicBool,
    ) -> Result<()> {
        loop {
            self.meet_stores(has_met_stores).await?;
            let (count, is_urgent, mut audit) = (self.vault())
                .horizon(|it| (it.moves.len(), it.urgent_steps > 0, it.audit.clone()));
            if count == 0 || !self.leads() {
                *lock(paced) = None;
                return Ok(());
            }
            if !self.are_stores_well() {
                return self.refill().await;
            }
            let (now, known) = (self.clock.agreed(), *lock(paced).get_or_insert(count));
            let rested = now.duration_since(audit.rested_since).unsigned_abs();
            let rest = retention.audit_every / count as u32;
            let is_hurt = !audit.beyond_repair.is_empty();
            let rest = if is_hurt { rest.min(RECHECK) } else { rest };
            // A step that is late shortens the next rest.
            let late = rested
                .saturating_sub(rest)
                .min(retention.audit_every)
                .min(RECHECK);
            if is_urgent || rested >= rest {
                audit.rested_since = now - late;
            } else if known < count {
                *lock(paced) = Some(known + 1);
            } else {
                return Ok(());
            }
            self.take_a_step(count, audit).await?;
            lock(&self.failures).remove(&Duty::Audit);
            if is_urgent {
                return Ok(());
            }
        }
    }

    /// Once each time that it comes to lead, since only a leader's stores are written to and audited.
    async fn meet_stores(&self, is_done: &AtomicBool) -> Result<()> {
        if !self.leads() {
            is_done.store(false, Relaxed);
        } else if !is_done.load(Relaxed) && self.are_stores_well() {
            let last = self.vault().horizon(|it| it.moves.last().copied());
            // A store is listed only once it is filled. The watch may not have looked at it yet.
            if last.is_some() && !self.stores().behind(last).await?.is_empty() {
                return Ok(());
            }
            if last.is_some() && self.stores().is_any_new().await? {
                self.doubt_stores().await?;
            }
            // A store that takes no writes must still be audited.
            is_done.store(true, Relaxed);
            self.stores().note_listed().await?;
        }
        Ok(())
    }

    async fn take_a_step(&self, count: usize, mut audit: Audit) -> Result<()> {
        let (place, hurt) = (audit.next % count, &audit.beyond_repair);
        let again = hurt.iter().nth(place % hurt.len().max(1)).copied();
        for place in again.into_iter().filter(|&it| it != place).chain([place]) {
            self.audit_move(place, &mut audit).await?;
        }
        audit.next = place + 1;
        self.record(Command::NoteAudit(audit)).await
    }

    /// Fills a store that is new, emptied or rolled back. Its markers only say how far that has come:
    /// it may have lost more, before or meanwhile, so a whole audit follows.
    async fn refill(&self) -> Result<()> {
        let moves = self.vault().horizon(|it| it.moves.clone());
        let mut whole = moves.len();
        while let Some(&last) = moves[..whole].last() {
            match self.stores().behind(Some(last)).await {
                Ok(behind) if behind.is_empty() => break,
                Ok(_) => whole -= 1,
                // A store that doesn't answer has its alarm already.
                Err(_) => return Ok(()),
            }
        }
        // If no store has it, the config names the wrong ones, and these must not pass for whole.
        if let Some(&last) = moves[whole..].last() {
            self.stores().read(Object::Manifest(last)).await?;
        }
        for (place, &manifest) in moves.iter().enumerate().skip(whole) {
            let mut audit = self.vault().horizon(|it| it.audit.clone());
            self.doubt_stores().await?;
            self.audit_move(place, &mut audit).await?;
            self.record(Command::NoteAudit(audit)).await?;
            if let Some(&previous) = moves[..place].last() {
                self.stores().witness(Some(previous)).await?;
            }
            self.stores().mark_whole(Some(manifest)).await?;
        }
        Ok(())
    }

    async fn audit_move(&self, place: usize, audit: &mut Audit) -> Result<()> {
        let manifest = self.vault().horizon(|it| it.moves[place]);
        if self.mend_move(manifest).await? {
            audit.beyond_repair.remove(&place);
        } else {
            tracing::error!(%manifest, "no store has a sound copy of part of a move");
            if audit.beyond_repair.insert(place) {
                self.doubt_stores().await?;
            }
        }
        Ok(())
    }

    /// Returns whether every store now has all of it.
    async fn mend_move(&self, manifest: Digest) -> Result<bool> {
        let manifest = Object::Manifest(manifest);
        let Some(bytes) = self.mend(manifest, None).await? else {
            return Ok(false);
        };
        let mut is_whole = true;
        for object in Manifest::decode(&bytes)?.objects() {
            self.give_way().await;
            is_whole &= self.mend(object, None).await?.is_some();
        }
        Ok(is_whole)
    }
}
