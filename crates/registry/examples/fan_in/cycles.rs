//! What whole cycles cost the replicas, with clients that call as areas and schedulers do.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use jiff::Timestamp;
use protocol::calls::MAX_FETCH;
use protocol::{Client, Submission};
use summary::{Basis, PERIOD};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::Figures;
use crate::burst::{millis, quantile};
use crate::fleet::{self, Area, Fleet, START};

/// The scheduler's pause between looks at the fleet.
const PREFETCH_PAUSE: Duration = Duration::from_millis(200);
const SETTLE: Duration = Duration::from_secs(3);
const NOTE_BYTES: usize = 200;
const SCHEDULERS: usize = 2;

#[derive(clap::Args)]
pub struct Cycles {
    #[arg(long, default_value_t = 4)]
    count: u32,
    /// How long the areas of one cycle take to save their summaries, one after another
    #[arg(long, default_value_t = 5.0)]
    storm_s: f64,
    /// How long the fleet is left idle before the first cycle
    #[arg(long, default_value_t = 30.0)]
    idle_s: f64,
}

impl Cycles {
    pub async fn run(
        &self,
        folder: &Path,
        replicas: usize,
        areas: usize,
        summary_bytes: usize,
    ) -> Result<Figures> {
        let Fleet {
            servers,
            scheduler,
            areas: everyone,
            ..
        } = fleet::start(folder, replicas, areas, START).await?;
        let _pollers = poll(&everyone, &scheduler);
        sleep(SETTLE).await;
        let before = servers.cpu_ms()?;
        sleep(Duration::from_secs_f64(self.idle_s)).await;
        let idle = (servers.cpu_ms()? - before) / self.idle_s;
        let (before, mut gates, mut results) = (servers.cpu_ms()?, Vec::new(), Vec::new());
        let mut halfway = 0.0;
        for cycle in 1..=self.count {
            let start = START + PERIOD * (cycle as i32 - 1);
            let storm = everyone[..areas].iter().enumerate().map(|(index, area)| {
                let after = Duration::from_secs_f64(self.storm_s * index as f64 / areas as f64);
                tokio::spawn(update(
                    area.clone(),
                    cycle.into(),
                    start,
                    summary_bytes,
                    after,
                ))
            });
            try_join_all(storm)
                .await?
                .into_iter()
                .collect::<Result<()>>()?;
            let gate = Instant::now();
            let frozen = scheduler.close(cycle.into()).await?;
            scheduler.publish(&frozen, &fleet::on_plan(&frozen)).await?;
            gates.push(millis(gate.elapsed()));
            fleet::report_all(&everyone, cycle.into()).await?;
            results.push(millis(gate.elapsed()));
            if cycle == self.count.div_ceil(2) {
                halfway = servers.peak_memory()?.1;
            }
        }
        let cpu_ms = (servers.cpu_ms()? - before) / f64::from(self.count);
        let figures = vec![
            ("their idle CPU, ms a second", idle),
            ("all replicas' CPU a cycle, ms", cpu_ms),
            ("gate to published, ms", quantile(&mut gates, 0.5)),
            ("gate to the last result, ms", quantile(&mut results, 0.5)),
            ("peak memory halfway, MB", halfway),
            servers.peak_memory()?,
        ];
        servers.stop().await?;
        Ok(figures)
    }
}

/// A note of its new input, a meter reading, a withdrawal and a new summary.
async fn update(
    area: Area,
    cycle: u64,
    start: Timestamp,
    bytes: usize,
    after: Duration,
) -> Result<()> {
    sleep(after).await;
    area.session
        .note_inputs(vec![cycle as u8; NOTE_BYTES])
        .await?;
    area.session.declare(0, Default::default()).await?;
    area.session.withdraw(false, "its input changed").await?;
    let submission = Submission {
        version: cycle,
        cycle,
        ties: Default::default(),
        terms: Default::default(),
        payload: fleet::summary(&area.name, start, bytes),
    };
    Ok(area.session.submit(submission).await?)
}

/// The areas' polls and the schedulers' fetches, until the result is dropped.
pub fn poll(areas: &[Area], scheduler: &Client) -> JoinSet<Result<()>> {
    let mut pollers = JoinSet::from_iter(areas.iter().cloned().map(watch));
    for _ in 0..SCHEDULERS {
        pollers.spawn(prefetch(scheduler.clone()));
    }
    pollers
}

pub async fn watch(area: Area) -> Result<()> {
    let mut revision = 0;
    loop {
        revision = area.client.watch(&area.name, revision).await?.revision;
    }
}

async fn prefetch(scheduler: Client) -> Result<()> {
    let (mut revision, mut held) = (0, BTreeSet::new());
    let bases = protocol::Bases::default();
    loop {
        let changes = scheduler.watch_changes(revision).await?;
        revision = changes.revision;
        let new = changes.areas.iter().filter_map(|area| match area.basis {
            Basis::Summary { digest, .. } => held.insert(digest).then_some(digest),
            Basis::Fallback(_) => None,
        });
        for some in Vec::from_iter(new).chunks(MAX_FETCH) {
            bases.fetch(&scheduler, some).await?;
        }
        sleep(PREFETCH_PAUSE).await;
    }
}
