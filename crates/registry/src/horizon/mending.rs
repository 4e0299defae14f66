//! Mends one object. Where there is some damage there may be more, so the log hears of it first, and
//! the stores count as whole only after an audit that began later has gone all the way round.

use anyhow::Result;
use bytes::Bytes;
use ledger::{Command, Entry};

use super::Keeper;
use crate::vault::{Copies, Object};

impl Keeper {
    /// Gives it to the stores that lack it, from another or from a `spare`. `None` if nothing is sound.
    pub(super) async fn mend(&self, object: Object, spare: Option<Bytes>) -> Result<Option<Bytes>> {
        let copies = self.stores().examine(object).await?;
        self.mend_from(copies.or(spare)).await
    }

    async fn mend_from(&self, copies: Copies) -> Result<Option<Bytes>> {
        if copies.sound.is_some() && !copies.are_all_sound() {
            self.doubt_stores().await?;
            self.stores().mend(&copies).await?;
        }
        Ok(copies.sound)
    }

    /// Mends what reads have found wrong. One that fails stays a suspect.
    pub(super) async fn mend_suspects(&self) -> Result<()> {
        for object in self.stores().suspects() {
            // One that can't be read at all must not keep the stores unwell. Each read reports it again.
            let copies = self.stores().examine(object).await;
            let copies = copies.inspect_err(|_| self.stores().acquit(object))?;
            if self.mend_from(copies).await?.is_none() && self.stores().note_lost(object) {
                self.doubt_stores().await?;
            }
            self.stores().acquit(object);
        }
        // One that is still lost is enough to keep the alarm up.
        while let Some(object) = self.stores().first_lost()
            && self.mend(object, None).await?.is_some()
        {
            self.stores().note_found(object);
        }
        Ok(())
    }

    pub(super) async fn doubt_stores(&self) -> Result<()> {
        let is_all_ahead = self.vault().horizon(|it| it.urgent_steps > it.moves.len());
        if !(is_all_ahead && self.leads()) {
            let entry = Entry::new(self.clock.agreed(), Command::DoubtStores);
            self.leader.write(entry, Vec::new()).await??;
        }
        Ok(())
    }
}
