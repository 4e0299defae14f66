//! Before a copy goes, each that stays reads its own pages of that one's proofs, and takes any that only
//! that one has sound. Nothing else reads a whole archive.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use proofs::pages::{Archived, Page, Places};
use summary::Digest;
use tokio::time::Instant;

use super::Pair;
use super::messages::Request;
use crate::runner::{StationRunner, lock};

/// One call reads for this long, well within the link's patience.
const READING: Duration = Duration::from_secs(10);
/// What was read for a copy that has stopped asking is read again.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);

/// By the copy that asks: when it last did, under which homes, and the proofs of which it has no more than this one.
pub type Checked = BTreeMap<String, (Instant, u64, BTreeSet<Digest>)>;

impl StationRunner {
    /// Fails until this archive has every sound page of those proofs that the `leaver` has.
    pub(in crate::runner) async fn mend_from(
        self: &Arc<Self>,
        pair: &Pair,
        (leaver, homes): (&str, u64),
        proofs: &BTreeSet<Digest>,
    ) -> Result<()> {
        let Some(folder) = self.config.archive.clone().filter(|_| !proofs.is_empty()) else {
            return Ok(());
        };
        let earlier = lock(&pair.checked).remove(leaver);
        let earlier = earlier.filter(|it| it.0.elapsed() < FORGOTTEN_AFTER && it.1 == homes);
        let (mut done, began) = (earlier.map(|it| it.2).unwrap_or_default(), Instant::now());
        let own = self.blocking(move |it| it.catalogue(&folder)).await?;
        let mut own = Vec::from_iter(own);
        own.retain(|it| proofs.contains(&it.1) && !done.contains(&it.1));
        let outcome = async {
            for (name, digest) in own {
                ensure!(began.elapsed() < READING, "it is reading its archive");
                self.mend_proof(pair, leaver, name, digest).await?;
                done.insert(digest);
            }
            Ok(())
        };
        let outcome = outcome.await;
        lock(&pair.checked).insert(leaver.into(), (Instant::now(), homes, done));
        outcome
    }

    async fn mend_proof(
        self: &Arc<Self>,
        pair: &Pair,
        leaver: &str,
        name: String,
        digest: Digest,
    ) -> Result<()> {
        let own = name.clone();
        let read = move |it: &Self| anyhow::Ok(it.open_archived(&own, digest)?.sound_if_damaged());
        let Some(sound) = self.blocking(read).await? else {
            return Ok(());
        };
        let request = Request::Pages(digest, sound);
        let pages: Vec<Page> = pair.call_at(leaver, request).await?;
        if pages.is_empty() {
            tracing::error!("the pages of {name} are damaged, and those on {leaver} are too");
            return Ok(());
        }
        tracing::warn!("the pages of {name} are damaged, so it takes those on {leaver}");
        let mend = move |it: &Self| anyhow::Ok(it.open_archived(&name, digest)?.mend(&pages)?);
        self.blocking(mend).await?;
        bail!("it has mended some pages, and has yet to read them again")
    }

    /// It blocks.
    fn open_archived(&self, name: &str, digest: Digest) -> Result<Archived<'_>> {
        let folder = (self.config.archive.as_ref()).context("its config has no archive")?;
        let proof = Archived::read(folder, name, digest)?;
        if let (None, Some(pair)) = (&proof, &self.pair) {
            // Rot leaves a file's date as it was, so only this has the catalogue read it again.
            lock(&pair.stock).digests.retain(|it, _| it.0 != name);
        }
        proof.with_context(|| format!("its {name} has changed"))
    }

    /// It blocks.
    pub(super) fn pages_but(&self, digest: Digest, sound: &Places) -> Result<Vec<Page>> {
        let folder = (self.config.archive.as_ref()).context("its config has no archive")?;
        let name = self
            .catalogue(folder)?
            .into_iter()
            .find(|it| it.1 == digest);
        let (name, _) = name.context("it no longer has that proof")?;
        Ok(self.open_archived(&name, digest)?.sound_but(sound))
    }
}
