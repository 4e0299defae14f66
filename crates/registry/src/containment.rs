//! Checks a schedule's setpoints against every facet and link of the summaries that it names.
//!
//! It runs while the schedule is being stored. `journal/national-exchange.md` says why the replicas
//! don't share it.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::try_join_all;
use ledger::{Target, check_setpoints};
use planted::Bug;
use protocol::Error;
use summary::{Basis, Part, Schedule};
use tokio::sync::Semaphore;

use crate::payloads::Fetcher;

/// Enough to keep the threads busy, even if a slow disk leaves the reads to other replicas.
const CHECKS_AT_ONCE: usize = 128;
/// One fewer than a replica has. Clients leave one that is slow to answer their pings.
const THREADS: usize = 3;

/// What each part asks of its area, if all lie in their sets.
pub async fn check_every_set(
    fetcher: &Arc<Fetcher>,
    schedule: &Arc<Schedule>,
) -> Result<Vec<Target>, Error> {
    let (count, threads) = (schedule.parts().len(), Arc::new(Semaphore::new(THREADS)));
    let each = count.div_ceil(CHECKS_AT_ONCE).max(1);
    let shares = (0..count).step_by(each).map(|first| {
        let (fetcher, schedule, threads) = (fetcher.clone(), schedule.clone(), threads.clone());
        let share = first..count.min(first + each);
        let task =
            tokio::spawn(async move { check(&fetcher, &threads, &schedule.parts()[share]).await });
        task.map(|it| it.unwrap_or_else(|error| Err(Error::Unavailable(error.to_string()))))
    });
    Ok(try_join_all(shares).await?.concat())
}

async fn check(
    fetcher: &Fetcher,
    threads: &Semaphore,
    parts: &[Part],
) -> Result<Vec<Target>, Error> {
    let mut targets = Vec::new();
    for part in parts {
        targets.push(match part.basis {
            Basis::Summary { digest, .. } if !Bug::SetsUnchecked.is_planted() => {
                let payload = fetcher.look_up(digest).await?;
                let _thread = threads.acquire().await;
                check_setpoints(part, &payload)?
            }
            _ => Target::of(part, None),
        });
    }
    Ok(targets)
}
