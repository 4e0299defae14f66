//! Checks a schedule's setpoints against every facet and link of the summaries that it names.
//!
//! It runs while the schedule is being stored. To share it among the replicas would cost more in
//! copies than it saves: see `journal/national-exchange.md`.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::try_join_all;
use ledger::{Target, check_setpoints};
use planted::Bug;
use protocol::Error;
use summary::{Basis, Part, Schedule};

use crate::payloads::Fetcher;

/// Enough to keep the threads busy, even if a slow disk leaves the reads to other replicas.
const CHECKS_AT_ONCE: usize = 128;

/// What each part asks of its area, if all lie in their sets.
pub async fn check_every_set(
    fetcher: &Arc<Fetcher>,
    schedule: &Arc<Schedule>,
) -> Result<Vec<Target>, Error> {
    let count = schedule.parts().len();
    let each = count.div_ceil(CHECKS_AT_ONCE).max(1);
    let shares = (0..count).step_by(each).map(|first| {
        let (fetcher, schedule) = (fetcher.clone(), schedule.clone());
        let share = first..count.min(first + each);
        let task = tokio::spawn(async move { check(&fetcher, &schedule.parts()[share]).await });
        task.map(|it| it.unwrap_or_else(|error| Err(Error::Unavailable(error.to_string()))))
    });
    Ok(try_join_all(shares).await?.concat())
}

async fn check(fetcher: &Fetcher, parts: &[Part]) -> Result<Vec<Target>, Error> {
    let mut targets = Vec::new();
    for part in parts {
        targets.push(match part.basis {
            Basis::Summary { digest, .. } if !Bug::SetsUnchecked.is_planted() => {
                check_setpoints(part, &fetcher.look_up(digest).await?)?
            }
            _ => Target::of(part, None),
        });
    }
    Ok(targets)
}
