//! Years of history, invented and then moved to a store by real replicas: what is left to grow.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use disk::RealDisk;
use flexgate_registry::{History, Image, Packs, Payload, Source, State, Tuning, back_up};
use ledger::*;
use protocol::calls::Ping;
use protocol::{Client, Role, Span};
use summary::{Basis, Quality, ScheduleId};
use tokio::time::sleep;

use crate::Figures;
use crate::burst::millis;
use crate::fleet::{self, START};
use crate::history::link;
use crate::servers::Site;

const MONTH: u64 = 30 * 96;
/// The one cycle that has the whole fleet, at full size. It is the one that is audited.
const FULL_CYCLE: u64 = 10;
/// The areas of every other cycle. Only the last month's summaries are of a real size.
const AREAS: usize = 2;
const BATCH: usize = 500;

#[derive(clap::Args)]
pub struct Years {
    /// How much history there is before the month that the replicas keep
    #[arg(long, default_value_t = 3620, value_parser = clap::value_parser!(u64).range(15..))]
    days: u64,
}

impl Years {
    /// Returns the ID of the full cycle's schedule.
    fn invent(
        &self,
        site: &Site,
        replicas: usize,
        areas: usize,
        bytes: usize,
    ) -> Result<ScheduleId> {
        let (disk, tuning) = (&RealDisk::open(site.state(1))?, Tuning::default());
        // Small packs, so that ten years have thousands.
        let packs = Packs::open(disk, 1)?;
        let (mut state, mut batch, mut full) = (State::default(), Vec::new(), None);
        let apply = |ledger: &mut Ledger, command| {
            let mut records = Vec::new();
            (ledger.apply(Entry::new(START, command), &mut records)).map(|_| records)
        };
        let (start, settings) = (START, Settings::default());
        apply(&mut state.ledger, Command::Begin(Begin { start, settings }))?;
        let last = self.days * 96 + MONTH;
        for number in 1..=last {
            let cycle = state.ledger.cycle().context("it has begun")?.clone();
            let summary = |area| match number == FULL_CYCLE || number + MONTH > last {
                true => fleet::summary(&fleet::name(area), cycle.start, bytes),
                false => fleet::polygons(&fleet::name(area), cycle.start, 1, 3).into(),
            };
            let count = if number == FULL_CYCLE { areas } else { AREAS };
            let periods = if number == FULL_CYCLE { 96 } else { 1 };
            let summaries = (0..count).map(summary).collect();
            let (id, mut records) = records_of(Cycle { periods, ..cycle }, summaries, &mut batch);
            full = full.or((number == FULL_CYCLE).then_some(id));
            // The ledger skips each cycle, which only moves it on and gives the timeline.
            let (cycle, advance, cause) = (number, 1, String::new());
            let skip = Command::SkipV4(Skip {
                cycle,
                advance,
                cause,
            });
            for command in [Command::Close(Close { cycle }, 0), skip] {
                let events = apply(&mut state.ledger, command)?.into_iter();
                records.extend(events.filter(|it| it.shelf() == Shelf::Events));
            }
            for record in records {
                let pages = state.archive.push(record, tuning.page_bytes)?;
                batch.extend(pages.into_iter().map(Payload::new));
            }
            if batch.len() >= BATCH || number == last {
                packs.add(disk, &std::mem::take(&mut batch), Source::Repair, START)?;
                packs.index(disk)?;
            }
        }
        for area in (0..areas).map(fleet::name) {
            let (operator, terms, fallback) =
                ("operator".into(), Terms::default(), Fallback::default());
            let enrol = Enrol {
                area,
                operator,
                terms,
                fallback,
            };
            apply(&mut state.ledger, Command::Enrol(enrol, 0))?;
        }
        let members = (1..=replicas as u64).zip(site.addresses());
        Image::founding(members.collect())?
            .with_state(&state)?
            .save(disk)?;
        full.context("there is no full cycle")
    }

    pub async fn run(
        &self,
        folder: &Path,
        replicas: usize,
        areas: usize,
        bytes: usize,
    ) -> Result<Figures> {
        let mut site = Site::new(folder, replicas)?;
        let id = self.invent(&site, replicas, areas, bytes)?;
        // They share their files, and each removes from them only what has moved.
        (2..=replicas).try_for_each(|id| link(&site.state(1), &site.state(id)))?;
        let (before, store) = (megabytes(&site.state(1))?, folder.join("store"));
        std::fs::create_dir(&store)?;
        site.history = Some(History {
            store_is_replicated: true,
            stores: vec![objects::Config {
                folder: Some(store.clone()),
                ..Default::default()
            }],
            ..History::default()
        });
        let (admin, began) = (site.connect(Role::Admin, "admin")?, Instant::now());
        (1..=replicas).try_for_each(|id| site.start(id))?;
        // It has all moved once nothing has changed for a while.
        let mut seen = Vec::new();
        while seen.len() < 15 || seen[seen.len() - 15] != seen[seen.len() - 1] {
            sleep(Duration::from_secs(1)).await;
            let horizon = admin.call(Ping {}).await?.horizon;
            let sizes = (1..=replicas).map(|id| megabytes(&site.state(id)).ok());
            seen.extend((horizon > FULL_CYCLE).then(|| (horizon, Vec::from_iter(sizes))));
        }
        let moving = began.elapsed().as_secs_f64() - 14.0;

        std::mem::take(&mut site.servers).stop().await?;
        (1..=replicas).try_for_each(|id| site.start(id))?;
        for id in 1..=replicas {
            site.until_whole(&admin, id).await;
        }
        let mut figures = vec![
            ("a replica's disk before, MB", before),
            ("moving and clearing, s", moving),
            ("the store, MB", megabytes(&store)?),
            ("a replica's disk, MB", megabytes(&site.state(1))?),
            site.servers.peak_memory()?,
        ];
        for (name, wipes) in [("a restart, ms", false), ("a wiped replica, ms", true)] {
            let mut times = Vec::new();
            for _ in 0..5 {
                site.servers.kill_last().await?;
                if wipes {
                    std::fs::remove_dir_all(site.state(replicas))?;
                }
                site.start(replicas)?;
                times.push(site.until_whole(&admin, replicas).await);
            }
            times.sort();
            figures.push((name, millis(times[2])));
        }
        figures.extend(read_old_cycle(&admin, id).await?);
        figures.push(("peak memory after those, MB", site.servers.peak_memory()?.1));
        for name in ["a first backup, ms", "one with nothing new, ms"] {
            let began = Instant::now();
            back_up(&site.state(1), &folder.join("backup"), false)?;
            figures.push((name, millis(began.elapsed())));
        }
        site.servers.stop().await?;
        Ok(figures)
    }
}

/// A published cycle's records. Its payloads go into the batch.
fn records_of(
    cycle: Cycle,
    summaries: Vec<Bytes>,
    batch: &mut Vec<Payload>,
) -> (ScheduleId, Vec<Record>) {
    let (number, quality, mut records) = (cycle.number, Quality::Full, Vec::new());
    let mut frozen = Frozen {
        cycle: cycle.clone(),
        refreezes: 0,
        areas: Default::default(),
    };
    for (area, summary) in (0..)
        .map(fleet::name)
        .zip(summaries.into_iter().map(Payload::new))
    {
        let (digest, bytes) = (summary.digest(), summary.bytes().len() as u64);
        let part = FrozenArea {
            drift_mva: None,
            basis: Basis::Summary {
                version: number,
                digest,
                quality,
            },
            fallback: [0.0; 2],
            ties: Default::default(),
            terms: Default::default(),
        };
        frozen.areas.insert(area.clone(), part);
        let version = Version {
            number,
            cycle: number,
            ties: Default::default(),
            terms: Default::default(),
            digest,
            bytes,
            quality,
            start: cycle.start,
            periods: cycle.periods,
            error_mva: 0.0,
        };
        records.push(Record::Version { area, version });
        batch.push(summary);
    }
    let schedule = fleet::on_plan(&frozen);
    let (id, payload) = (schedule.id(), Payload::new(schedule.encode().into()));
    records.extend(frozen.areas.keys().map(|area| {
        Record::Report(Report {
            area: area.clone(),
            incarnation: 1,
            cycle: number,
            schedule_id: id,
            ties_revision: 0,
            verification: Verification {
                verdict: Verdict::Passed,
                detail: String::new(),
                nearest_safe: None,
            },
        })
    }));
    let schedule = Some(Published {
        pieces: Vec::new(),
        id,
        payload: payload.digest(),
        scheduler: "scheduler".into(),
        areas: frozen.areas.len() as u32,
        on_fallback: 0,
        inputs: None,
        alarms: Vec::new(),
    });
    let at = cycle.start;
    records.extend([
        frozen.into(),
        Record::Ended(Ended {
            cycle,
            at,
            schedule,
        }),
    ]);
    batch.push(payload);
    (id, records)
}

/// Makes the calls of `flexgate audit`, and then those of the console's pages for that cycle.
async fn read_old_cycle(admin: &Client, id: ScheduleId) -> Result<Figures> {
    let began = Instant::now();
    let cycle = admin.find_schedule(id).await?.cycle.number;
    let schedule = admin.schedule(cycle).await?;
    admin.frozen(cycle).await?.check(&schedule)?;
    let digests = schedule.parts().iter().filter_map(|part| match part.basis {
        Basis::Summary { digest, .. } => Some(digest),
        Basis::Fallback(_) => None,
    });
    let summaries = admin.fetch(&Vec::from_iter(digests)).await?;
    (schedule.parts().iter().zip(summaries))
        .try_for_each(|(part, it)| check_setpoints(part, &it).map(drop))?;
    let audit = began.elapsed();
    let (span, area) = (Span::cycles(cycle, cycle), fleet::name(0));
    let (reports, versions, events) = tokio::try_join!(
        admin.reports(None, span),
        admin.versions(&area, span),
        admin.timeline(Some(&area), span)
    )?;
    ensure!(reports.len() == schedule.parts().len() && versions.len() == 1 && !events.is_empty());
    Ok(vec![
        ("an old cycle's audit, ms", millis(audit)),
        (
            "its console pages' calls, ms",
            millis(began.elapsed() - audit),
        ),
    ])
}

/// The space that a folder takes, without its holes.
fn megabytes(path: &Path) -> Result<f64> {
    match path.is_dir() {
        true => (std::fs::read_dir(path)?.map(|it| megabytes(&it?.path()))).sum(),
        false => Ok(path.metadata()?.blocks() as f64 * 512.0 / 1e6),
    }
}
