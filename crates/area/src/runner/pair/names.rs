//! Where the two archives gave one cycle's name to different proofs, the registry's schedule decides.

use std::convert::Infallible;
use std::future::pending;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use disk::{Disk, RealDisk};
use proofs::archive::{self, PrivateProof, in_turn};
use protocol::Client;
use summary::{Basis, Digest};
use tokio::time::timeout;

use super::{Pair, Role};
use crate::runner::StationRunner;

/// An old schedule may be in a store that is down.
const PATIENCE: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_mins(5);

impl StationRunner {
    pub(in crate::runner) async fn keep_names_right(
        self: &Arc<Self>,
        client: &Client,
    ) -> Infallible {
        let (Some(pair), Some(folder)) = (&self.pair, &self.config.archive) else {
            return pending().await;
        };
        loop {
            _ = timeout(LOOK_EVERY, pair.collected.notified()).await;
            if !matches!(*pair.role.borrow(), Role::Active { .. }) {
                continue;
            }
            let listed = folder.clone();
            let names = self.blocking(move |_| RealDisk::open(listed)?.list(""));
            for name in names.await.unwrap_or_default() {
                if let Err(error) = self.reinstate(pair, client, folder, &name).await {
                    tracing::debug!("{name} stays aside for now: {error:#}");
                }
            }
        }
    }

    /// Gives a proof that was set aside its cycle's name, if that cycle's schedule names its summary.
    async fn reinstate(
        self: &Arc<Self>,
        pair: &Pair,
        client: &Client,
        folder: &Path,
        aside: &str,
    ) -> Result<()> {
        let Some(cycle) = cycle_set_aside(aside) else {
            return Ok(());
        };
        let name = format!("cycle-{cycle}.proof");
        let paths = [folder.join(aside), folder.join(&name)];
        let summaries = self.blocking(move |_| paths.map(|it| summary_in(&it)));
        let own = match summaries.await {
            [Some(own), Some(rival)] if own != rival => own,
            _ => return Ok(()),
        };
        let delivery = timeout(PATIENCE, client.receive(&self.area, cycle)).await??;
        if matches!(delivery.part.basis, Basis::Summary { digest, .. } if digest == own) {
            let (path, folder) = (folder.join(aside), folder.to_owned());
            let _names = pair.names.lock().await;
            self.blocking(move |_| {
                let (disk, proof) = (RealDisk::open(&folder)?, std::fs::read(path)?);
                in_turn(&folder, || archive::file(&disk, &name, &proof))
            })
            .await?;
            pair.archive.send_replace(());
        }
        Ok(())
    }
}

fn cycle_set_aside(name: &str) -> Option<u64> {
    let stem = name.strip_prefix("cycle-")?.strip_suffix(".proof")?;
    stem.split_once('-')?.0.parse().ok()
}

fn summary_in(proof: &Path) -> Option<Digest> {
    let private = PrivateProof::decode("a proof", &std::fs::read(proof).ok()?).ok()?;
    Some(Digest::of(&private.origin?.summary))
}
