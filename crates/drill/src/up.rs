//! A cluster that is left running, with gates on a clock.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use crate::Options;
use crate::cluster::Cluster;
use crate::fleet::Fleet;
use crate::host::Interrupted;

/// Runs until Ctrl-C, closing a gate as soon as the fleet is ready and then `every` after each
/// schedule.
///
/// Each cycle starts one period after the last, whatever the interval. `started` gets the
/// administrator's config file, and `tell` gets lines to show.
pub async fn up(
    fleet: &Path,
    root: &Path,
    every: Duration,
    options: &Options,
    started: impl AsyncFnOnce(&Path) -> Result<()>,
    tell: impl Fn(String),
) -> Result<()> {
    let mut fleet = Fleet::read(fleet, options.replicas)?;
    fleet.events.clear();
    let cluster = Cluster::prepare(fleet, root, options).await?;
    let control = &cluster.stage.control;
    let work = async {
        let admin = control.host.layout.admin_config();
        tell(format!(
            "The cluster is up, and Ctrl-C stops it. To look at it:\n  flexgate status --config {}",
            admin.display()
        ));
        started(&admin).await?;
        for cycle in 1..=cluster.enrolment.cycles as u64 {
            control.close(cycle).await?;
            control.published(cycle).await?;
            let schedule = control.client.schedule(cycle).await?;
            let parts = schedule.parts();
            let on_fallback = parts.iter().filter(|part| part.basis.version().is_none());
            tell(format!(
                "Cycle {cycle}: schedule {:.12} for {} areas, {} on fallback, cost {:.0}",
                schedule.id(),
                parts.len(),
                on_fallback.count(),
                schedule.header().costs.cost
            ));
            sleep(every).await;
        }
        tell("The forecasts end here, so no more gates will close.".into());
        std::future::pending().await
    };
    match cluster.run(work).await {
        Err(error) if error.is::<Interrupted>() => Ok(()),
        done => done,
    }
}
