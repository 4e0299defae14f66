//! From one schedule to the next gate in a calm cycle: every area gets its part, reports, and saves a patch.
//!
//! Every area is a client that stays connected and polls, and two schedulers fetch. Nothing is solved or verified.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use summary::Basis;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::burst::{millis, quantile};
use crate::fleet::{self, Area, Fleet, START};
use crate::stand_ins::{AnyUpload, StandIns};
use crate::{Figures, cycles};

const STORM_AT_ONCE: usize = 100;
/// Long enough for repair to make the copies that a burst has spared.
const SETTLE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Calm {
    /// Hold every patch back until the last result is saved, to time the two apart
    #[arg(long)]
    apart: bool,
}

impl Calm {
    pub async fn run(&self, folder: &Path, replicas: usize, count: usize) -> Result<Figures> {
        let stand_ins = Arc::new(StandIns::new()?);
        let patches = stand_ins.uploads(count, 2, true)?;
        let Fleet {
            servers,
            scheduler,
            mut areas,
            ..
        } = fleet::start(folder, replicas, count, START).await?;
        areas.truncate(count);
        let _pollers = cycles::poll(&areas, &scheduler);
        let storm = areas.iter().enumerate().map(|(index, area)| {
            let (stand_ins, client) = (stand_ins.clone(), area.client.clone());
            tokio::spawn(async move {
                let upload = stand_ins.upload(index, 1, false)?;
                stand_ins.submit(&client, index, upload).await
            })
        });
        let storm = stream::iter(storm).buffer_unordered(STORM_AT_ONCE);
        (storm.map(|it| it?).try_for_each(async |_| Ok(()))).await?;
        sleep(SETTLE).await;

        let frozen = scheduler.close(1).await?;
        let schedule = stand_ins.schedule(&frozen, 0)?;
        let (go, may_go) = tokio::sync::watch::channel(!self.apart);
        let (mut results, mut saves) = (JoinSet::new(), Vec::new());
        for (index, (area, patch)) in areas.iter().cloned().zip(patches).enumerate() {
            let (reported, has_reported) = tokio::sync::oneshot::channel();
            let (own, mut may_go, stand_ins) = (area.clone(), may_go.clone(), stand_ins.clone());
            results.spawn(async move {
                let sent = fleet::report(own, 1).await?;
                _ = reported.send(());
                anyhow::Ok((sent, Instant::now()))
            });
            saves.push(tokio::spawn(async move {
                has_reported.await?;
                may_go.wait_for(|it| *it).await?;
                save(&stand_ins, &area, index, patch).await
            }));
        }
        sleep(SETTLE / 2).await;
        scheduler.offer_draft(&frozen, schedule.parts()).await?;
        sleep(SETTLE / 5).await;
        // For a profiler.
        eprintln!("publishing, with replicas {:?}", servers.ids());
        let (began, before) = (Instant::now(), servers.cpu_ms()?);
        scheduler.publish(&frozen, &schedule).await?;
        let published = millis(began.elapsed());
        let results = Result::<Vec<_>>::from_iter(results.join_all().await)?;
        let (reported, at_results) = (millis(began.elapsed()), servers.cpu_ms()?);
        go.send_replace(true);
        let saves = Result::<Vec<_>>::from_iter(try_join_all(saves).await?)?;
        let (saved, at_gate) = (millis(began.elapsed()), servers.cpu_ms()?);
        eprintln!("the last summary is saved");

        let frozen = scheduler.close(2).await?;
        let is_new =
            |it: &&ledger::FrozenArea| matches!(it.basis, Basis::Summary { version: 2, .. });
        let frozen = frozen.areas.values().filter(is_new).count();
        ensure!(frozen == count, "only {frozen} patches were frozen");
        let mut delivered = Vec::from_iter(results.iter().map(|it| millis(it.0 - began)));
        let mut reports = Vec::from_iter(results.iter().map(|it| millis(it.1 - it.0)));
        let mut waits = Vec::from_iter(saves.iter().map(|it| it.0));
        let whole = saves.iter().filter(|it| it.1).count();
        let figures = vec![
            ("published, ms", published),
            ("the last part received, ms", quantile(&mut delivered, 1.0)),
            ("the last result saved, ms", reported),
            ("  replicas' CPU until then, ms", at_results - before),
            ("the last patch saved, ms", saved),
            ("  replicas' CPU until then, ms", at_gate - before),
            ("one result's wait, p50, ms", quantile(&mut reports, 0.5)),
            ("  p99", quantile(&mut reports, 0.99)),
            ("one patch's wait, p50, ms", quantile(&mut waits, 0.5)),
            ("  p99", quantile(&mut waits, 0.99)),
            ("patches that were sent whole", whole as f64),
            servers.peak_memory()?,
        ];
        servers.stop().await?;
        Ok(figures)
    }
}

/// How long it waited, and whether it had to send the whole.
async fn save(all: &StandIns, area: &Area, index: usize, patch: AnyUpload) -> Result<(f64, bool)> {
    let sent = Instant::now();
    let was_whole = all.submit(&area.client, index, patch).await?;
    Ok((millis(sent.elapsed()), was_whole))
}
