//! What waiting clients cost, how soon they leave a paused replica, and what a flood costs others.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use ledger::{Skip, Stamp};
use protocol::calls::Upload;
use protocol::{Client, Submission};
use tokio::process::Command;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::sleep;

use crate::Figures;
use crate::burst::{all, millis, timed};
use crate::fleet::{self, Fleet};
use crate::servers::cpu_ms;

const IDLE: Duration = Duration::from_secs(4);
const SETTLE: Duration = Duration::from_secs(1);
/// How many uploads the flooding area keeps going at each replica, with no pause.
const FLOOD: usize = 64;

pub async fn run(folder: &Path, replicas: usize, summaries: &[Bytes]) -> Result<Figures> {
    let mut fleet = fleet::start(folder, replicas, summaries.len() + 1, fleet::START).await?;
    let flooder = fleet.areas.pop().context("no area")?;
    let mut figures = Vec::new();

    let before = fleet.servers.cpu_ms()?;
    let mut flood = JoinSet::new();
    for address in fleet.addresses.iter().cycle().take(FLOOD * replicas) {
        let (client, name) = (flooder.client.clone(), flooder.name.clone());
        flood.spawn(upload_for_ever(
            client,
            name,
            address.clone(),
            summaries[0].clone(),
        ));
    }
    sleep(IDLE).await;
    let spent = fleet.servers.cpu_ms()? - before;
    figures.push((
        "a flood: replicas' CPU, ms a second",
        spent / IDLE.as_secs_f64(),
    ));
    let burst = fleet::time_burst(&fleet.areas, summaries).await?;
    figures.push(("beside it, all saved, ms", burst[0].1));
    flood.shutdown().await;

    figures.extend(idle(&fleet).await?);
    let leader = fleet.scheduler.survey(IDLE).await.leader();
    let leader = leader.context("no leader")? as usize - 1;
    let cases = [
        ("gate seen by all, ms", None),
        ("with a follower paused, ms", Some((leader + 1) % replicas)),
        ("with the leader paused, ms", Some(leader)),
    ];
    for (cycle, (label, paused)) in (1..).zip(cases) {
        figures.push((label, time_gate(&fleet, cycle, paused).await?));
    }
    fleet.servers.stop().await?;
    Ok(figures)
}

async fn upload_for_ever(client: Client, area: String, address: String, payload: Bytes) {
    let upload = Upload {
        stamp: Stamp {
            area,
            incarnation: 1,
            counter: 1,
        },
        submission: Submission {
            version: 1,
            cycle: 1,
            ties: Default::default(),
            terms: Default::default(),
            payload,
        },
    };
    loop {
        _ = client.call_at(&address, upload.clone()).await;
    }
}

async fn idle(fleet: &Fleet) -> Result<Figures> {
    let polls = poll(fleet).await?;
    let both = || anyhow::Ok([cpu_ms(&[std::process::id()])?, fleet.servers.cpu_ms()?]);
    let before = both()?;
    sleep(IDLE).await;
    let after = both()?;
    polls.iter().for_each(JoinHandle::abort);
    let rate = |side: usize| (after[side] - before[side]) / IDLE.as_secs_f64();
    Ok(vec![
        ("idle: clients' CPU, ms a second", rate(0)),
        ("idle: replicas' CPU, ms a second", rate(1)),
    ])
}

/// From pausing a replica and closing the gate, until every area's poll has returned.
async fn time_gate(fleet: &Fleet, cycle: u64, paused: Option<usize>) -> Result<f64> {
    let polls = poll(fleet).await?;
    let signal = async |name| {
        let Some(id) = paused.map(|index| fleet.servers.ids()[index]) else {
            return Ok(());
        };
        let script = format!("kill -{name} {id}");
        Command::new("sh")
            .args(["-c", &script])
            .status()
            .await
            .map(drop)
    };
    signal("STOP").await?;
    let start = Instant::now();
    fleet.scheduler.close(cycle).await?;
    all(polls).await?;
    let taken = millis(start.elapsed());
    signal("CONT").await?;
    let (advance, cause) = (1, String::new());
    fleet
        .scheduler
        .call(Skip {
            cycle,
            advance,
            cause,
        })
        .await?;
    Ok(taken)
}

async fn poll(fleet: &Fleet) -> Result<Vec<JoinHandle<Result<f64>>>> {
    let mut polls = Vec::new();
    for area in &fleet.areas {
        let (client, name) = (area.client.clone(), area.name.clone());
        let seen = client.view(&name).await?.revision;
        polls.push(timed(async move {
            Ok(client.watch(&name, seen).await.map(drop)?)
        }));
    }
    sleep(SETTLE).await;
    Ok(polls)
}
