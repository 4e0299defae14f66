//! Reads all that this replica holds once a day, so that damage is mended while other copies are good.

use std::collections::BTreeSet;
use std::time::Duration;

use disk::{Format, offload};
use futures::future::BoxFuture;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::Digest;
use tokio::time::{Instant, sleep};

use super::Fetcher;
use crate::archive::{Held, cover};
use crate::consensus::Machine;

const FILE: &str = "scrubbed";
const FORMAT: Format = Format {
    name: "scrubbed pages",
    version: 1,
};
/// A start has more pressing work.
const FIRST_AFTER: Duration = Duration::from_mins(5);
const REST: Duration = Duration::from_hours(24);
/// The rest after each payload, which keeps a scrub from crowding out real work.
const PAUSE: Duration = Duration::from_millis(5);
const SAVE_EVERY: Duration = Duration::from_secs(1);

/// It is saved, so that a restart carries on.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Progress {
    /// The pages beneath which this pass has read everything.
    done: BTreeSet<Digest>,
    last_pass_ended: Option<Timestamp>,
}

struct Scrub<'a> {
    fetcher: &'a Fetcher,
    machine: &'a Machine,
    progress: Progress,
    saved_at: Instant,
}

/// Runs for ever.
pub async fn scrub(fetcher: &Fetcher, machine: &Machine) {
    sleep(FIRST_AFTER).await;
    let saved = offload(&fetcher.store.disk, |disk| FORMAT.load(disk, FILE)).await;
    let mut scrub = Scrub {
        fetcher,
        machine,
        progress: saved.ok().flatten().unwrap_or_default(),
        saved_at: Instant::now(),
    };
    loop {
        if let Some(ended) = scrub.progress.last_pass_ended.take() {
            let rested = fetcher.store.now().duration_since(ended).unsigned_abs();
            sleep(REST.saturating_sub(rested)).await;
        }
        let held = machine.applied().state.held();
        if (scrub.read(&held, &held.pages, &held.payloads).await).is_some() {
            scrub.progress.done.clear();
            scrub.progress.last_pass_ended = Some(fetcher.store.now());
            scrub.save().await;
        }
    }
}

impl Scrub<'_> {
    /// It gives up once the horizon moves, or it would fetch what has just been cleared.
    fn read<'a>(
        &'a mut self,
        held: &'a Held,
        pages: &'a [Digest],
        payloads: &'a [Digest],
    ) -> BoxFuture<'a, Option<()>> {
        Box::pin(async move {
            for page in held.unmoved(pages.to_vec()) {
                if self.progress.done.contains(&page) {
                    continue;
                }
                let contents = self.check(held, self.fetcher.page(page)).await?;
                let (linked, named) = contents.contents();
                self.read(held, &linked, &named).await?;
                cover(&mut self.progress.done, page, &linked);
                if self.saved_at.elapsed() >= SAVE_EVERY {
                    self.save().await;
                }
            }
            for &digest in payloads {
                self.check(held, self.fetcher.get(digest)).await?;
            }
            Some(())
        })
    }

    async fn check<T: Default, E: std::fmt::Display>(
        &self,
        held: &Held,
        read: impl Future<Output = Result<T, E>>,
    ) -> Option<T> {
        sleep(PAUSE).await;
        if self.machine.applied().state.ledger.horizon().mark() != held.horizon.mark() {
            return None;
        }
        let report = |error: &E| tracing::error!(%error, "a stored payload can't be repaired");
        Some(read.await.inspect_err(report).unwrap_or_default())
    }

    /// If this fails, the next start only has more to read.
    async fn save(&mut self) {
        let (disk, progress) = (&self.fetcher.store.disk, self.progress.clone());
        _ = offload(disk, move |disk| FORMAT.save(disk, FILE, &progress)).await;
        self.saved_at = Instant::now();
    }
}
