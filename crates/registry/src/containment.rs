//! Checks setpoints against every facet and link of the summaries that they name.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::try_join_all;
use ledger::{Target, check_setpoints};
use planted::Bug;
use protocol::Error;
use summary::{Basis, Part};
use tokio::sync::Semaphore;

use crate::payloads::Fetcher;

/// Enough to keep the threads busy, even if a slow disk leaves the reads to other replicas.
const CHECKS_AT_ONCE: usize = 128;
/// One fewer than a replica has. Clients leave one that is slow to answer their pings.
const THREADS: usize = 3;

/// All of a replica's checks share one.
pub struct Containment {
    fetcher: Arc<Fetcher>,
    reads: Semaphore,
    threads: Semaphore,
}

impl Containment {
    pub fn new(fetcher: Arc<Fetcher>) -> Arc<Self> {
        Arc::new(Self {
            fetcher,
            reads: Semaphore::new(CHECKS_AT_ONCE),
            threads: Semaphore::new(THREADS),
        })
    }

    /// What each of the `parts` of a schedule or a share asks of its area, if all lie in their sets.
    pub async fn check<T: Send + Sync + 'static>(
        self: &Arc<Self>,
        whole: &Arc<T>,
        parts: fn(&T) -> &[Part],
    ) -> Result<Vec<Target>, Error> {
        let count = parts(whole).len();
        let each = count.div_ceil(CHECKS_AT_ONCE).max(1);
        let runs = (0..count).step_by(each).map(|first| {
            let (own, whole, run) = (self.clone(), whole.clone(), first..count.min(first + each));
            let task = tokio::spawn(async move { own.check_in_turn(&parts(&whole)[run]).await });
            task.map(|it| it.unwrap_or_else(|error| Err(Error::Unavailable(error.to_string()))))
        });
        Ok(try_join_all(runs).await?.concat())
    }

    async fn check_in_turn(&self, parts: &[Part]) -> Result<Vec<Target>, Error> {
        let (_read, mut targets) = (self.reads.acquire().await, Vec::new());
        for part in parts {
            targets.push(match part.basis {
                Basis::Summary { digest, .. } if !Bug::SetsUnchecked.is_planted() => {
                    let payload = self.fetcher.look_up(digest).await?;
                    let _thread = self.threads.acquire().await;
                    check_setpoints(part, &payload)?
                }
                _ => Target::of(part, None),
            });
        }
        Ok(targets)
    }
}
