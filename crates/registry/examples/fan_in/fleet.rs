//! A fleet of clients, each with its own identity and connection, through one whole cycle.

use std::f64::consts::TAU;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use jiff::Timestamp;
use ledger::{Begin, Enrol, Frozen, Terms, Verdict, Verification};
use protocol::calls::Form;
use protocol::{Client, Member, Role, Session, Submission};
use rand::Rng;
use summary::{Facets, Header, PERIOD, Part, Period, Quality, Schedule, Summary};

use crate::Figures;
use crate::burst::{self, all, millis, timed};
use crate::servers::{Servers, Site};

pub const START: Timestamp = Timestamp::UNIX_EPOCH;
pub const PERIODS: usize = 96;
/// The areas that take turns to make the small writes, each within its rate limit.
pub const WITHDRAWERS: usize = 20;

pub fn name(area: usize) -> String {
    format!("a{area:05}")
}

/// As in a nation, one operator has a third of the areas, and 900 share the rest.
pub fn enrolment(area: usize) -> Enrol {
    let operator = if area.is_multiple_of(3) {
        0
    } else {
        1 + area / 3 % 900
    };
    Enrol {
        area: name(area),
        operator: format!("operator-{operator}"),
        terms: Default::default(),
        fallback: Default::default(),
    }
}

pub fn summaries(areas: usize, bytes: usize) -> Vec<Bytes> {
    let areas = (0..areas).map(name);
    areas.map(|area| summary(&area, START, bytes)).collect()
}

/// A valid summary of about this size.
pub fn summary(area: &str, start: Timestamp, bytes: usize) -> Bytes {
    const TRIAL_SIDES: usize = 100;
    let sides = TRIAL_SIDES * bytes / polygons(area, start, PERIODS, TRIAL_SIDES).len();
    let sides = sides * bytes / polygons(area, start, PERIODS, sides.max(3)).len();
    polygons(area, start, PERIODS, sides.max(3)).into()
}

/// A summary whose set in each period is a polygon around the origin.
pub fn polygons(area: &str, start: Timestamp, periods: usize, sides: usize) -> Vec<u8> {
    let period = |index| {
        let mut facets = Facets::new(2);
        let turn: f64 = rand::random();
        for side in 0..sides {
            let (sin, cos) = (TAU * (side as f64 + turn) / sides as f64).sin_cos();
            facets.push(&[cos, sin], rand::rng().random_range(5.0..5.001));
        }
        Period {
            start: start + PERIOD * index as i32,
            plan: [0.0; 2],
            columns: vec!["p_mw".into(), "q_mvar".into()],
            facets,
            outer: Facets::new(2),
            error_mva: 0.0,
            tolerance_mva: None,
            miss: None,
        }
    };
    let summary = Summary {
        format: Default::default(),
        area: area.into(),
        quality: Quality::Full,
        interface_voltage_pu: [1.0, 1.01],
        periods: (0..periods).map(period).collect(),
        links: Vec::new(),
    };
    summary.encode_naming(summary::Digest::of(b"a stand-in"))
}

/// A running cluster. It has a few more areas than were asked for, for the small writes.
pub struct Fleet {
    pub servers: Servers,
    pub addresses: Vec<String>,
    pub scheduler: Client,
    pub areas: Vec<Area>,
}

/// Forms the cluster and opens its first cycle. Gives the administrator.
pub async fn begin(site: &Site, start: Timestamp) -> Result<Client> {
    let admin = site.connect(Role::Admin, "admin")?;
    let members = (1..).zip(site.addresses());
    let members = members.map(|(id, address)| Member { id, address });
    admin
        .call(Form {
            members: members.collect(),
        })
        .await?;
    let settings = Default::default();
    admin.call(Begin { start, settings }).await?;
    Ok(admin)
}

pub async fn start(
    folder: &Path,
    replicas: usize,
    areas: usize,
    start: Timestamp,
) -> Result<Fleet> {
    let mut site = Site::new(folder, replicas)?;
    (1..=replicas).try_for_each(|id| site.start(id))?;
    let connect = |role, name: &str| site.connect(role, name);
    let (admin, scheduler) = (
        begin(&site, start).await?,
        connect(Role::Scheduler, "scheduler")?,
    );
    let join = async |index| {
        let joining = enrol(admin.clone(), connect(Role::Area, &name(index))?, index);
        if index < areas {
            joining.await
        } else {
            burst::APART.spawn(joining).await?
        }
    };
    let joined = stream::iter(0..areas + WITHDRAWERS).map(join).buffered(16);
    let areas = joined.try_collect().await?;
    Ok(Fleet {
        addresses: site.addresses(),
        servers: site.servers,
        scheduler,
        areas,
    })
}

pub async fn run(folder: &Path, replicas: usize, summaries: &[Bytes]) -> Result<Figures> {
    let Fleet {
        servers,
        scheduler,
        areas,
        ..
    } = start(folder, replicas, summaries.len(), START).await?;
    let mut figures = time_burst(&areas, summaries).await?;
    figures.push(servers.peak_memory()?);
    figures.extend(time_gate(&scheduler, areas, summaries.len()).await?);
    figures.push(("the same after the gate, MB", servers.peak_memory()?.1));
    servers.stop().await?;
    Ok(figures)
}

#[derive(Clone)]
pub struct Area {
    pub name: String,
    pub client: Client,
    pub session: Session,
}

async fn enrol(admin: Client, client: Client, index: usize) -> Result<Area> {
    admin.call(enrolment(index)).await?;
    let name = name(index);
    let session = client.start(&name).await?;
    let area = Area {
        name,
        client,
        session,
    };
    tokio::spawn(stay_in_touch(area.clone()));
    Ok(area)
}

/// What an area always sends, apart from its poll.
pub async fn stay_in_touch(
    Area {
        name,
        client,
        session,
    }: Area,
) {
    tokio::join!(
        every(&client, 2, || session.keep_claim()),
        every(&client, 10, || client.view(&name)),
        every(&client, 60, || client.survey(Duration::from_secs(2))),
    );
}

async fn every<F: Future>(client: &Client, seconds: u64, call: impl Fn() -> F) {
    let pause = Duration::from_secs(seconds);
    client.pause_in_step(pause.mul_f64(rand::random())).await;
    loop {
        call().await;
        client.pause_in_step(pause).await;
    }
}

/// An area's only version for a cycle.
pub fn submission(cycle: u64, payload: Bytes) -> Submission {
    Submission {
        version: cycle,
        cycle,
        ties: Default::default(),
        terms: Terms {
            price_per_mwh: 50.0,
            ..Terms::default()
        },
        payload,
    }
}

pub async fn time_burst(areas: &[Area], summaries: &[Bytes]) -> Result<Figures> {
    let upload = |(area, payload): (&Area, &Bytes)| {
        let submission = submission(1, payload.clone());
        let session = area.session.clone();
        async move { Ok(session.submit(submission).await?) }
    };
    let withdraw = |turn: usize| {
        let session = areas[summaries.len() + turn % WITHDRAWERS].session.clone();
        async move {
            match session.withdraw(false, "").await {
                // The log has judged it, behind the same area's next withdrawal.
                Err(error) if error.rule() == Some(ledger::Rule::Overtaken) => Ok(()),
                outcome => Ok(outcome?),
            }
        }
    };
    burst::run(areas.iter().zip(summaries).map(upload), withdraw).await
}

/// The registry's share of the time from the gate to the last result. Nothing is optimised.
async fn time_gate(scheduler: &Client, areas: Vec<Area>, saved: usize) -> Result<Figures> {
    let mut lap_start = Instant::now();
    let mut lap = || millis(std::mem::replace(&mut lap_start, Instant::now()).elapsed());
    let frozen = scheduler.close(1).await?;
    let closed = lap();
    let named = frozen.areas.values().filter_map(|area| match area.basis {
        summary::Basis::Summary { digest, .. } => Some(digest),
        summary::Basis::Fallback(_) => None,
    });
    let fetched = scheduler.fetch(&named.collect::<Vec<_>>()).await?;
    ensure!(fetched.len() == saved, "an acknowledged summary is missing");
    let fetched = lap();
    scheduler.publish(&frozen, &on_plan(&frozen)).await?;
    let published = lap();
    report_all(&areas, 1).await?;
    Ok(vec![
        ("then closing the gate, ms", closed),
        ("fetching every summary, ms", fetched),
        ("checking and publishing, ms", published),
        ("every delivery and result, ms", lap()),
    ])
}

pub fn on_plan(frozen: &Frozen) -> Schedule {
    let header = Header {
        cycle: frozen.cycle.number,
        start: frozen.cycle.start,
        costs: Default::default(),
        congested: Vec::new(),
    };
    let parts = frozen.areas.iter().map(|(name, area)| Part {
        area: name.clone(),
        basis: area.basis,
        ties: area.ties.clone(),
        setpoints: vec![vec![0.0; 2]; frozen.cycle.periods as usize],
    });
    Schedule::new(header, parts.collect())
}

pub async fn report_all(areas: &[Area], cycle: u64) -> Result<()> {
    all(areas
        .iter()
        .map(|area| timed(report(area.clone(), cycle).map_ok(drop)))
        .collect())
    .await
    .map(drop)
}

/// Returns when its part came.
pub async fn report(area: Area, cycle: u64) -> Result<Instant> {
    let delivery = area.client.await_delivery(&area.name, cycle).await?;
    let came = Instant::now();
    let passed = Verification {
        verdict: Verdict::Passed,
        detail: String::new(),
        nearest_safe: None,
    };
    area.session.report(cycle, delivery.id(), 0, passed).await?;
    Ok(came)
}
