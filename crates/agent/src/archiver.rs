//! Sees that the proof of each summary that a schedule named reaches the archive. That doesn't wait
//! for a verification, which an area that was down never makes, and doesn't hold one up.

use std::convert::Infallible;
use std::future::pending;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use protocol::Error;
use summary::Basis;
use tokio::time::{sleep, timeout};

use super::{Agent, RETRY, Site, persist};

/// An old schedule may be in a store that is down, and must not keep later proofs out.
const PATIENCE: Duration = Duration::from_secs(15);

impl<S: Site> Agent<'_, S> {
    /// Raises `done_before` past each cycle that has ended, once the archive has what it named.
    pub(super) async fn archive_proofs(&self, done_before: &AtomicU64) -> Infallible {
        if !self.site.has_archive() {
            return pending().await;
        }
        let mut views = self.views.subscribe();
        loop {
            let open = views.borrow_and_update().cycle.number;
            let done = self.archive_until(open, done_before).await;
            let cause = done.as_ref().err();
            let cause = cause.map(|it| format!("a proof can't be archived yet: {it:#}"));
            self.site.fault("archive", cause);
            match done {
                Ok(()) => drop(views.wait_for(|view| view.cycle.number != open).await),
                Err(_) => sleep(4 * RETRY).await,
            }
        }
    }

    async fn archive_until(&self, open: u64, done_before: &AtomicU64) -> anyhow::Result<()> {
        // A registry that has been restored goes through some cycles again.
        let first = done_before.fetch_min(open, Relaxed).min(open);
        let mut outcome = Ok(());
        for &cycle in self.store.cycles().await?.range(first..open) {
            // One that can't be archived must not keep the later ones out.
            outcome = outcome.and(self.archive(cycle).await);
            if outcome.is_ok() {
                done_before.store(cycle + 1, Relaxed);
            }
        }
        outcome.inspect(|()| done_before.store(open, Relaxed))
    }

    async fn archive(&self, cycle: u64) -> anyhow::Result<()> {
        let delivery = timeout(PATIENCE, persist(|| self.client.receive(self.area, cycle))).await;
        let unread = || format!("the schedule of cycle {cycle} can't be read");
        let basis = match delivery.ok().with_context(unread)? {
            // It was skipped, or has no part for this area.
            Err(Error::NotFound(_)) => return Ok(()),
            delivery => delivery?.part.basis,
        };
        if let Basis::Summary { digest, .. } = basis {
            match self.store.read_proof(cycle, digest).await? {
                Some(private) => {
                    super::watch_disk(self.site, "archive", self.site.archive(cycle, private))
                        .await?
                }
                // The other copy made it, and has sent it.
                None if self.site.has_archived(cycle).await => {}
                None => tracing::error!(cycle, "a proof was lost before it could be archived"),
            }
        }
        Ok(())
    }
}
