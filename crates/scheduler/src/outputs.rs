//! Keeps the files of the latest schedule's generation, flows, voltages, violations and security, as CSV and JSON.

use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::http::StatusCode;
use axum::{Router, extract, routing::get};
use disk::{Disk, Lanes, RealDisk};
use futures::FutureExt;
use grid::PERIOD;
use grid::table::{Cell, Writer};
use optimiser::{Haste, Hurry};
use protocol::{Client, Span};
use serde_json::{Map, Value, json};
use summary::{Header, Schedule, ScheduleId, Security, Violation};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::alarms::{Alarm, Alarms};
use crate::deliveries::Deliveries;
use crate::listings::{self, LISTINGS, Listed};
use crate::metrics::Metrics;
use crate::{desk, reactive, spare_time};

const JSON: &str = "schedule.json";
const VIOLATIONS: &str = "violations.csv";
const SECURITY: &str = "security.csv";
pub const REACTIVE: &str = "reactive.csv";
/// The topic of the alarm that an earlier cycle's files remain.
const STALE: &str = "stale outputs";
const LATE: &str = "late outputs";
const BEHIND: &str =
    "the last cycle's outputs have yet to be written, so any files may be an earlier cycle's";
const UNCONFIRMED: &str = "the registry hasn't confirmed that these outputs are the last cycle's";
/// How long a cycle's files may take before that is a fault, and how long a reader waits for them.
const WRITING: Duration = Duration::from_secs(30);
const READING: Duration = Duration::from_secs(3);
const JSON_FORMAT: u32 = 1;
const PAUSE_AFTER_FAILING: Duration = Duration::from_secs(2);

/// The last cycle that ended.
#[derive(Clone, Default)]
pub struct Latest {
    pub cycle: u64,
    /// `None` if it was skipped.
    pub id: Option<ScheduleId>,
    /// Its schedule, if that was made here.
    pub made: Option<Arc<Schedule>>,
}

impl Latest {
    fn name(&self) -> CycleName {
        (self.cycle, self.id)
    }
}

type CycleName = (u64, Option<ScheduleId>);

/// Says whether the files are those of the last cycle.
#[derive(Clone)]
pub struct Freshness {
    latest: watch::Receiver<Latest>,
    /// The cycle whose files are there, or which is known to have none.
    kept: watch::Sender<Option<CycleName>>,
    client: Client,
}

impl Freshness {
    pub fn of(latest: watch::Receiver<Latest>, client: Client) -> Self {
        let kept = watch::Sender::default();
        Self {
            latest,
            kept,
            client,
        }
    }

    async fn reached(&self) {
        let mut kept = self.kept.subscribe();
        _ = (kept.wait_for(|it| *it == Some(self.latest.borrow().name()))).await;
    }

    /// A scheduler that is cut off hears of no later cycle, so only the registry can say that there is none.
    async fn confirmed(&self) -> Result<(), protocol::Error> {
        let mut latest = self.latest.clone();
        let next = latest.borrow().cycle + 1;
        if !self
            .client
            .cycles(Span::cycles(next, next))
            .await?
            .is_empty()
        {
            let overview = self.client.overview().await?;
            let last = overview.last_ended.map_or(0, |it| it.cycle.number);
            _ = latest.wait_for(|it| it.cycle >= last).await;
        }
        self.reached().await;
        Ok(())
    }

    /// A write to a disk that has hung never fails.
    async fn raise_alarm_while_behind(&self, alarms: &Alarms) -> Infallible {
        let mut latest = self.latest.clone();
        while latest.changed().await.is_ok() {
            if timeout(WRITING, self.reached()).await.is_err() {
                alarms.fail(LATE, BEHIND.into());
                self.reached().await;
                alarms.clear(LATE);
            }
        }
        std::future::pending().await
    }
}

pub struct Keeper {
    pub freshness: Freshness,
    pub folder: Option<PathBuf>,
    pub metrics: Metrics,
    pub client: Client,
    pub deliveries: Arc<Deliveries>,
    pub alarms: Alarms,
    pub threads: usize,
}

impl Keeper {
    /// Whenever a cycle ends, replaces the files with its schedule's, or removes them if it has none.
    pub async fn run(self) {
        tokio::select! {
            () = self.keep(self.freshness.latest.clone()) => {}
            never = self.freshness.raise_alarm_while_behind(&self.alarms) => match never {},
        }
    }

    async fn keep(&self, mut latest: watch::Receiver<Latest>) {
        while latest.changed().await.is_ok() {
            let wanted = latest.borrow_and_update().clone();
            self.alarms.clear(REACTIVE);
            if let Err(error) = self.bring_up_to_date(&wanted, latest.clone()).await {
                self.alarms
                    .fail("outputs", format!("can't write the outputs: {error:#}"));
                // An earlier cycle's must not pass for this one's meanwhile.
                let folder = self.folder.clone();
                let remove = move || folder.map(|it| remove_unless_of(&it, wanted.id));
                if let Ok(Some(Err(error))) = spawn_blocking(remove).await {
                    let text =
                        format!("can't remove outputs that may be an earlier cycle's: {error}");
                    self.alarms.fail(STALE, text);
                } else {
                    self.freshness.kept.send_replace(Some(wanted.name()));
                }
                sleep(PAUSE_AFTER_FAILING).await;
                latest.mark_changed();
            } else {
                self.alarms.clear("outputs");
            }
        }
    }

    async fn bring_up_to_date(
        &self,
        latest: &Latest,
        next: watch::Receiver<Latest>,
    ) -> anyhow::Result<()> {
        let schedule = match (&latest.made, latest.id) {
            (Some(made), _) => Some(made.clone()),
            (None, Some(_)) => Some(self.client.schedule(latest.cycle).await?.into()),
            (None, None) => None,
        };
        schedule.iter().for_each(|it| self.metrics.record(it));
        let Some(outputs) = &self.folder else {
            self.freshness.kept.send_replace(Some(latest.name()));
            return Ok(());
        };
        let schedule = schedule.filter(|it| it.grid().is_some());
        let (folder, id, whole) = (outputs.clone(), latest.id, schedule.clone());
        let work = move || match whole {
            Some(schedule) => write(&folder, &schedule),
            None => Ok(remove_unless_of(&folder, id)?),
        };
        spawn_blocking(work).await??;
        self.alarms.clear(STALE);
        self.freshness.kept.send_replace(Some(latest.name()));
        match schedule.filter(|it| {
            it.findings()
                .is_some_and(|it| it.security.contingencies > 0)
        }) {
            Some(schedule) => self.study(outputs.clone(), schedule, next).await,
            None => Ok(()),
        }
    }

    /// It may take minutes, so it stops when the next cycle ends.
    async fn study(
        &self,
        folder: PathBuf,
        schedule: Arc<Schedule>,
        next: watch::Receiver<Latest>,
    ) -> anyhow::Result<()> {
        let cycle = schedule.header().cycle;
        let ended = self.client.cycles(Span::cycles(cycle, cycle)).await?.pop();
        let Some((version, cycle)) = ended.and_then(|it| Some((it.schedule?.inputs?, it.cycle)))
        else {
            return Ok(());
        };
        let shared = self.deliveries.at(version).await?;
        let inputs = (shared.inputs()?).for_cycle(&self.client, &shared.version, &cycle);
        let inputs = inputs.await?;
        let (threads, mut ended) = (self.threads, next.clone());
        let haste = move || match next.has_changed() {
            Ok(false) => Haste::None,
            _ => Haste::Cancelled,
        };
        let work = move |haste: Hurry| reactive::study(&inputs, &schedule, threads, haste);
        // On busy cores its thread may take long to notice. It writes nothing, so it can be left behind.
        let found = tokio::select! {
            biased;
            () = async { _ = ended.changed().await } => None,
            found = spawn_blocking(move || spare_time::CORES.in_spare_time(&haste, work)) => found??,
        };
        let Some(found) = found else { return Ok(()) };
        if let Some(warning) = spawn_blocking(move || found.write(&folder)).await?? {
            self.alarms.raise(Alarm::notice(REACTIVE, warning));
        }
        Ok(())
    }
}

pub fn names() -> impl Iterator<Item = String> {
    let tables = LISTINGS.iter().map(|it| format!("{}.csv", it.name));
    [JSON, VIOLATIONS, SECURITY, REACTIVE]
        .into_iter()
        .chain(desk::FILES)
        .map(String::from)
        .chain(tables)
}

pub fn remove_unless_of(folder: &Path, id: Option<ScheduleId>) -> io::Result<()> {
    let disk = RealDisk::open(folder)?;
    let whole = disk.read(JSON)?.unwrap_or_default();
    let whole: Value = serde_json::from_slice(&whole).unwrap_or_default();
    if id.is_some_and(|id| whole["schedule_id"] == json!(id)) {
        return Ok(());
    }
    names().try_for_each(|name| disk.remove(&name))
}

/// Replaces each file atomically. The JSON file goes last, so once it names a cycle, all do.
pub fn write(folder: &Path, schedule: &Schedule) -> anyhow::Result<()> {
    let lists = listings::decode(schedule.grid().unwrap_or_default());
    let listed = lists.context("the schedule's generation and flows can't be read")?;
    let report = desk::Report::in_listed(&listed, schedule.parts());
    let Listed {
        lists,
        violations,
        security,
        ..
    } = listed;
    let (disk, header) = (RealDisk::open(folder)?, schedule.header());
    disk.remove(REACTIVE)?;
    let mut whole = json!({
        "format": JSON_FORMAT,
        "schedule_id": schedule.id(),
        "cycle": header.cycle,
        "start": header.start,
        "costs": header.costs,
        "congested": header.congested,
    });
    if let Some(findings) = schedule.findings() {
        whole["ending"] = json!(findings.ending);
        whole["costs"]["penalty"] = findings.penalty.into();
        whole["costs"]["unserved_mvar"] = findings.totals.unserved_mvar.into();
        whole["costs"]["ramp_excess_mw"] = findings.totals.ramp_mw.into();
    }
    whole["alarms"] = schedule.alarms().into();
    whole["security"] = security_json(&security);
    // With nothing studied, a file with no rows would read as secure.
    match security.names.is_empty() {
        true => disk.remove(SECURITY)?,
        false => disk::replace(&disk, SECURITY, &security_csv(header, &security)?)?,
    }
    match violations {
        Some(all) => disk::replace(&disk, VIOLATIONS, &violations_csv(header, all)?)?,
        None => disk.remove(VIOLATIONS)?,
    }
    let tables = report.map(|it| desk::tables(header, &it)).transpose()?;
    let mut tables = tables.into_iter().flatten();
    for name in desk::FILES {
        match tables.next() {
            Some(bytes) => disk::replace(&disk, name, &bytes)?,
            None => disk.remove(name)?,
        }
    }
    for (listing, elements) in LISTINGS.iter().zip(lists) {
        let columns = [&["cycle", "time"], listing.labels, listing.series].concat();
        let mut csv = Writer::new(Vec::new(), &columns)?;
        let mut list = Vec::new();
        for element in elements {
            let series = element.series();
            for period in 0..series.iter().map(Vec::len).min().unwrap_or(0) {
                let labels = element.labels.iter().map(|&label| label as f64);
                let numbers = labels.chain(series.iter().map(|values| values[period]));
                csv.row(when(header, period).chain(numbers.map(Cell::Number)))?;
            }
            let labels = element.labels.into_iter().map(Value::from);
            let values = labels.chain(series.into_iter().map(Value::from));
            let names = columns[2..].iter().map(ToString::to_string);
            list.push(names.zip(values).collect::<Map<_, _>>());
        }
        disk::replace(&disk, &format!("{}.csv", listing.name), &csv.finish()?)?;
        whole[listing.name] = list.into();
    }
    Ok(disk::replace(&disk, JSON, &serde_json::to_vec(&whole)?)?)
}

/// The cells that every row starts with.
pub fn when<'a>(header: &Header, period: usize) -> impl Iterator<Item = Cell<'a>> {
    let time = header.start + PERIOD * period as i32;
    [Cell::Number(header.cycle as f64), Cell::Time(time)].into_iter()
}

fn violations_csv(header: &Header, mut all: Vec<Violation>) -> anyhow::Result<Vec<u8>> {
    let columns = ["cycle", "time", "kind", "element", "id", "excess", "unit"];
    let mut csv = Writer::new(Vec::new(), &columns)?;
    all.sort_by(|a, b| (a.period, a.kind, &a.element).cmp(&(b.period, b.kind, &b.element)));
    for violation in all {
        let (kind, (element, id)) = (json!(violation.kind), violation.element.label());
        let cells = [
            Cell::Text(kind.as_str().unwrap_or_default()),
            Cell::Text(element),
            Cell::Text(&id),
            Cell::Number(violation.excess),
            Cell::Text(violation.kind.unit()),
        ];
        csv.row(when(header, violation.period as usize).chain(cells))?;
    }
    Ok(csv.finish()?)
}

fn security_json(security: &Security) -> Value {
    let studied = security.studied();
    json!({
        "statement": studied.to_string(),
        "contingencies": studied.contingencies,
        "unsecured": Vec::from_iter(security.unsecured().map(|it| &it.contingency)),
        "verdicts": security.verdicts,
        "splits": security.splits,
        "is_abridged": security.is_abridged,
    })
}

fn security_csv(header: &Header, security: &Security) -> anyhow::Result<Vec<u8>> {
    let columns = [
        "cycle",
        "time",
        "contingency",
        "branch",
        "loading_mva",
        "rating_mva",
    ];
    let mut csv = Writer::new(Vec::new(), &columns)?;
    let mva = |it: f32| Cell::Number((f64::from(it) * 1e3).round() / 1e3);
    for it in &security.loadings {
        let name = security
            .names
            .get(it.contingency as usize)
            .context("a contingency has no name")?;
        let cells = [
            Cell::Text(name),
            Cell::Number(it.branch.into()),
            mva(it.loading_mva),
            mva(it.rating_mva),
        ];
        csv.row(when(header, it.period as usize).chain(cells))?;
    }
    Ok(csv.finish()?)
}

/// `GET /outputs/NAME`.
pub fn routes(folder: Option<PathBuf>, freshness: Freshness, alarms: Alarms) -> Router {
    let read = |extract::Path(name): extract::Path<String>| async move {
        if let Some(stale) = alarms.raised().get(STALE) {
            return Err((StatusCode::SERVICE_UNAVAILABLE, stale.text.clone()));
        }
        let missing = || (StatusCode::NOT_FOUND, String::new());
        let is_output = names().any(|it| it == name);
        let file = folder.filter(|_| is_output).ok_or_else(missing)?.join(name);
        // With no such file, there is nothing old to serve before this process has heard of a cycle.
        let is_unheard = freshness.latest.borrow().cycle == 0;
        let own = file.clone();
        if is_unheard && !look(move || own.try_exists()).await?.unwrap_or(true) {
            return Err(missing());
        }
        if !matches!(timeout(READING, freshness.confirmed()).await, Ok(Ok(()))) {
            let is_written = freshness.reached().now_or_never().is_some();
            let cause = if is_written { UNCONFIRMED } else { BEHIND };
            return Err((StatusCode::SERVICE_UNAVAILABLE, cause.into()));
        }
        look(|| std::fs::read(file)).await?.map_err(|_| missing())
    };
    Router::new().route("/outputs/{name}", get(read))
}

/// Readers of a disk that hangs must not take the threads that a schedule needs.
async fn look<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, (StatusCode, String)> {
    static READS: Lanes = Lanes::new(8);
    let hung = |_| {
        (
            StatusCode::SERVICE_UNAVAILABLE,
            "its disk doesn't answer".into(),
        )
    };
    timeout(WRITING, READS.run(work)).await.map_err(hung)
}
