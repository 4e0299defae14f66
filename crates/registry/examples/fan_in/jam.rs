//! A fleet that is too large for its replicas' cores starts together, and runs cycles, one with a lost leader.
//!
//! Every area calls as a real one does, but solves nothing. Each phase prints the calls that it took.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use ledger::{AreaView, Claim};
use protocol::{Client, Error, Flow, Role, Transport, Vetted};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::Figures;
use crate::fleet::{self, Area, START};
use crate::servers::Site;

const CYCLES: u64 = 3;
const SOLVE: Duration = Duration::from_secs(8);
const PHASES: [&str; 8] = [
    "all started, with summaries, ms",
    "cycle 1 published, less its solve, ms",
    "  its results and the next summaries",
    "cycle 2 published, less its solve, ms",
    "  the same, and the leader is killed",
    "cycle 3 published, less its solve, ms",
    "  its results and the next summaries",
    "idle for 5 s",
];

#[derive(clap::Args)]
pub struct Jam {
    /// The replicas' cores, as for `taskset -c`. Give this program others
    #[arg(long)]
    replica_cores: Option<String>,
    /// Another build of this program, to run the replicas
    #[arg(long)]
    replica_program: Option<PathBuf>,
    /// A phase that takes so many seconds is jammed, and ends the run
    #[arg(long, default_value_t = 90)]
    patience: u64,
}

/// What the whole fleet has done.
#[derive(Default)]
struct Tally {
    calls: Mutex<BTreeMap<&'static str, usize>>,
    summaries: AtomicUsize,
    results: AtomicUsize,
}

impl Jam {
    pub async fn run(&self, folder: &Path, replicas: usize, count: usize) -> Result<Figures> {
        let mut site = Site::new(folder, replicas)?;
        (site.cores, site.program) = (self.replica_cores.clone(), self.replica_program.clone());
        (1..=replicas).try_for_each(|id| site.start(id))?;
        let admin = fleet::begin(&site, START).await?;
        let enrolments = stream::iter(0..count).map(|it| admin.call(fleet::enrolment(it)));
        (enrolments.buffer_unordered(64).map_ok(drop))
            .try_collect::<()>()
            .await?;
        let scheduler = site.connect(Role::Scheduler, "scheduler")?;
        let tally = Arc::new(Tally::default());
        let connect = |index| {
            let connection = site.connection(site.addresses(), Role::Area, &fleet::name(index))?;
            let counted = Arc::new(Counted(Vetted::new(&connection, true)?, tally.clone()));
            let client = Client::new(counted, connection.replicas, None, rand::random());
            anyhow::Ok(run_area(client, fleet::name(index), tally.clone()))
        };
        let mut areas = JoinSet::from_iter(Result::<Vec<_>>::from_iter((0..count).map(connect))?);

        let until = async |cycles: u64| {
            let done = count * cycles as usize;
            while tally.results.load(Relaxed) < done || tally.summaries.load(Relaxed) < done + count
            {
                sleep(Duration::from_millis(20)).await;
            }
            Ok(())
        };
        let (mut times, mut leader) = (Vec::new(), None);
        let phases = async {
            times.push(self.phase(&tally, until(0)).await?);
            for cycle in 1..=CYCLES {
                let gate = async {
                    let frozen = scheduler.close(cycle).await?;
                    sleep(SOLVE).await;
                    leader = scheduler.survey(SOLVE).await.leader();
                    Ok(scheduler.publish(&frozen, &fleet::on_plan(&frozen)).await?)
                };
                times.push(self.phase(&tally, gate).await? - SOLVE);
                if cycle == 2 && replicas > 2 {
                    site.servers.kill(leader.unwrap_or(1) as usize - 1).await?;
                }
                times.push(self.phase(&tally, until(cycle)).await?);
            }
            let idle = sleep(Duration::from_secs(5)).map(Ok);
            times.push(self.phase(&tally, idle).await?);
            anyhow::Ok(())
        };
        let ended = tokio::select! {
            ended = phases => ended,
            Some(failed) = areas.join_next() => failed?.context("an area failed"),
        };
        areas.shutdown().await;
        if let Err(error) = ended {
            println!("{}: {error:#}", PHASES[times.len()].trim());
        }
        let times = times.into_iter().map(crate::burst::millis);
        let mut figures = Vec::from_iter(PHASES.into_iter().zip(times.chain([f64::INFINITY; 8])));
        figures.push(site.servers.peak_memory()?);
        site.servers.stop().await?;
        Ok(figures)
    }

    async fn phase(
        &self,
        tally: &Tally,
        work: impl Future<Output = Result<()>>,
    ) -> Result<Duration> {
        let began = Instant::now();
        let ended = timeout(Duration::from_secs(self.patience), work).await;
        let calls = std::mem::take(&mut *tally.calls.lock().expect("no holder panics"));
        let [summaries, results] = [&tally.summaries, &tally.results].map(|it| it.load(Relaxed));
        println!(
            "{:5.1?}, {summaries} summaries, {results} results: {calls:?}",
            began.elapsed()
        );
        ended.context("jammed")?.map(|()| began.elapsed())
    }
}

async fn run_area(client: Client, name: String, tally: Arc<Tally>) -> Result<()> {
    let claim = Claim {
        start: client.next_start(&client.view(&name).await?),
        succeeds: Vec::new(),
        keeps: None,
    };
    let session = client.claim(&claim).await?;
    let views = watch::Sender::new(client.view(&name).await?);
    let area = Area {
        name,
        client,
        session,
    };
    let watching = async {
        loop {
            let seen = views.borrow().revision;
            views.send_replace(area.client.watch(&area.name, seen).await?);
        }
    };
    tokio::select! {
        failed = watching => failed,
        failed = run_cycles(&area, views.subscribe(), &tally) => failed,
        () = fleet::stay_in_touch(area.clone()) => Ok(()),
    }
}

async fn run_cycles(
    area: &Area,
    mut views: watch::Receiver<AreaView>,
    tally: &Tally,
) -> Result<()> {
    for cycle in 1.. {
        let start = views
            .wait_for(|it| it.cycle.number == cycle)
            .await?
            .cycle
            .start;
        let payload = fleet::polygons(&area.name, start, fleet::PERIODS, 3).into();
        area.session
            .submit(fleet::submission(cycle, payload))
            .await?;
        tally.summaries.fetch_add(1, Relaxed);
        let is_closed = |it: &AreaView| it.cycle.closed_at.is_some() || it.cycle.number > cycle;
        drop(views.wait_for(is_closed).await?);
        let draft = async {
            area.client.await_draft(&area.name, cycle).await;
            std::future::pending().await
        };
        tokio::select! {
            reported = fleet::report(area.clone(), cycle) => reported?,
            never = draft => never,
        };
        tally.results.fetch_add(1, Relaxed);
    }
    Ok(())
}

/// Counts each attempt at a call, but for the enquiries about members.
struct Counted(Vetted, Arc<Tally>);

impl Transport for Counted {
    fn call<'a>(
        &'a self,
        address: &'a str,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        let name = method.rsplit('/').next().unwrap_or(method);
        *(self.1.calls.lock().expect("no holder panics").entry(name)).or_default() += 1;
        self.0.call(address, method, request)
    }

    fn flow(&self, address: &str) -> Option<Flow> {
        self.0.flow(address)
    }

    fn members(&self) -> Option<Vec<String>> {
        self.0.members()
    }
}
