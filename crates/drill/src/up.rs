//! A cluster that is left running, with gates on a clock.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use jiff::{SignedDuration, Timestamp};
use ledger::{Cycle, Ended};
use protocol::Client;
use tokio::time::timeout;

use crate::Options;
use crate::cluster::Cluster;
use crate::control::Control;
use crate::fleet::Fleet;
use crate::host::Interrupted;

/// Runs until Ctrl-C, closing a gate as soon as the fleet is ready and then `every` after each
/// cycle opens.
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
    fleet.operators.clear();
    let cluster = Cluster::prepare(fleet, root, options, false).await?;
    let control = &cluster.stage.control;
    let work = async {
        control.host.outlast_exits();
        let admin = control.host.layout.admin_config();
        tell(format!(
            "The cluster is up, and Ctrl-C stops it. To look at it:\n  flexgate status --config {}",
            admin.display()
        ));
        started(&admin).await?;
        let end = cluster.enrolment.start + grid::PERIOD * cluster.enrolment.cycles as i32;
        let mut wait = Duration::ZERO;
        while let Some(ended) = run_cycle(control, wait, end).await? {
            tell(describe(&control.client, &ended).await?);
            wait = every;
        }
        tell("The forecasts end here, so no more gates will close.".into());
        std::future::pending().await
    };
    match cluster.run(work).await {
        Err(error) if error.is::<Interrupted>() => Ok(()),
        done => done,
    }
}

/// Sees the open cycle to its end, unless it starts at `end` or later. An administrator may delay
/// its gate, close it early, or skip it.
async fn run_cycle(control: &Control, wait: Duration, end: Timestamp) -> Result<Option<Ended>> {
    let client = &control.client;
    let mut overview = client.overview().await?;
    let Cycle { number, start, .. } = overview.cycle;
    if start >= end {
        return Ok(None);
    }
    while overview.cycle.number == number && overview.cycle.closed_at.is_none() {
        let delay = SignedDuration::from_secs(overview.cycle.delay_s.into());
        let due = overview.cycle.opened_at + wait + delay;
        match Duration::try_from(due.duration_since(Timestamp::now())) {
            Ok(left) => drop(timeout(left, client.watch_gate(&overview)).await),
            Err(_) => control.close(number).await?,
        }
        overview = client.overview().await?;
    }
    control.published(number).await?;
    Ok(client.overview().await?.last_ended)
}

async fn describe(client: &Client, ended: &Ended) -> Result<String> {
    let cycle = ended.cycle.number;
    let Some(published) = &ended.schedule else {
        return Ok(format!("Cycle {cycle}: skipped"));
    };
    Ok(format!(
        "Cycle {cycle}: schedule {:.12} for {} areas, {} on fallback, cost {:.0}",
        published.id,
        published.areas,
        published.on_fallback,
        client.schedule(cycle).await?.header().costs.cost
    ))
}
