//! The leader reads every store from end to end, a move at a time, and mends each from the others.
//!
//! The log says how far it has come, so neither a restart nor an election starts it again.

use std::time::Duration;

use anyhow::Result;
use ledger::{Audit, Command};
use summary::Digest;

use super::Keeper;
use crate::config::Retention;
use crate::vault::{Manifest, Object};

/// The longest rest while a move is beyond repair, so that a store that is put right is soon noticed.
const RECHECK: Duration = Duration::from_hours(1);

impl Keeper {
    pub(super) async fn audit(&self, retention: &Retention) -> Result<()> {
        let (count, audit) = self
            .vault()
            .horizon(|it| (it.moves.len(), it.audit.clone()));
        if count == 0 || !self.leads() {
            return Ok(());
        }
        if !self.are_stores_well() {
            return self.refill().await;
        }
        let rested = self.clock.agreed().duration_since(audit.rested_since);
        let rest = retention.audit_every / count as u32;
        let is_hurt = !audit.beyond_repair.is_empty();
        let rest = if is_hurt { rest.min(RECHECK) } else { rest };
        if rested.unsigned_abs() < rest && !self.is_audit_urgent() {
            return Ok(());
        }
        self.take_a_step(count, audit).await
    }

    fn is_audit_urgent(&self) -> bool {
        self.vault().horizon(|it| it.urgent_steps > 0)
    }

    async fn take_a_step(&self, count: usize, mut audit: Audit) -> Result<()> {
        let (place, is_urgent) = (audit.next % count, self.is_audit_urgent());
        let hurt = &audit.beyond_repair;
        let again = hurt.iter().nth(place % hurt.len().max(1)).copied();
        for place in again.into_iter().filter(|&it| it != place).chain([place]) {
            self.audit_move(place, &mut audit, is_urgent).await?;
        }
        audit.rested_since = self.clock.agreed();
        audit.next = place + 1;
        self.record(Command::NoteAudit(audit)).await
    }

    /// Fills a store that is new, emptied or rolled back. Its own markers say how far that has come.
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
            self.audit_move(place, &mut audit, true).await?;
            self.record(Command::NoteAudit(audit)).await?;
            self.stores().mark_whole(Some(manifest)).await?;
        }
        Ok(())
    }

    async fn audit_move(&self, place: usize, audit: &mut Audit, is_urgent: bool) -> Result<()> {
        let manifest = self.vault().horizon(|it| it.moves[place]);
        if self.mend_move(manifest, is_urgent).await? {
            audit.beyond_repair.remove(&place);
        } else {
            tracing::error!(%manifest, "no store has a sound copy of part of a move");
            audit.beyond_repair.insert(place);
        }
        Ok(())
    }

    /// Returns whether every store now has all of it.
    async fn mend_move(&self, manifest: Digest, is_urgent: bool) -> Result<bool> {
        let manifest = Object::Manifest(manifest);
        let Some(bytes) = self.stores().mend(manifest, is_urgent).await? else {
            return Ok(false);
        };
        let mut is_whole = true;
        for object in Manifest::decode(&bytes)?.objects() {
            self.give_way().await;
            is_whole &= self.stores().mend(object, is_urgent).await?.is_some();
        }
        Ok(is_whole)
    }
}
