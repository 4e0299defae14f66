//! A larger fleet made from a drill's real summaries, against the registry and a real scheduler.
//!
//! Each area is split into equal parts, so that the transmission grid carries what it did before.

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use protocol::Client;
use summary::{Digest, Facets, PERIOD, Summary};
use tokio::process::Command;
use tokio::task::JoinSet;

use crate::burst::{all, millis, timed};
use crate::fleet::{self, Area, Fleet, WITHDRAWERS, name};
use crate::servers::Servers;
use crate::{Figures, cycles};

/// The scheduler gets this long to fetch the summaries, as it would have before a real gate.
const BEFORE_THE_GATE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Replay {
    /// The fleet folder that was drilled
    fleet: PathBuf,
    /// The folder that `flexgate drill --export` wrote
    drill: PathBuf,
    /// How many areas to make of each
    #[arg(long, default_value_t = 10)]
    parts: usize,
    /// The program whose scheduler to run
    #[arg(long, default_value = "target/release/flexgate")]
    flexgate: PathBuf,
}

impl Replay {
    /// The parts' summaries, and their `interfaces.csv`.
    pub fn load(&self) -> Result<(Vec<Bytes>, String)> {
        let (mut summaries, mut buses) = (Vec::new(), Vec::new());
        for row in fs::read_to_string(self.fleet.join("interfaces.csv"))?
            .lines()
            .skip(1)
        {
            let (area, bus) = row.split_once(',').context("a row has no bus")?;
            let mut part = first_summary(&self.drill.join("summaries").join(area))?;
            shrink(&mut part, self.parts as f64);
            for _ in 0..self.parts {
                part.area = name(summaries.len());
                summaries.push(part.encode_naming(Digest::of(b"a stand-in")).into());
                buses.push(bus.to_owned());
            }
        }
        let mut interfaces = String::from("area,bus\n");
        for (area, bus) in (0..summaries.len() + WITHDRAWERS).zip(buses.iter().cycle()) {
            writeln!(interfaces, "{},{bus}", name(area))?;
        }
        Ok((summaries, interfaces))
    }

    pub async fn run(
        &self,
        folder: &Path,
        replicas: usize,
        summaries: &[Bytes],
        interfaces: &str,
    ) -> Result<Figures> {
        let start = Summary::decode(&summaries[0])?.periods[0].start;
        let Fleet {
            servers,
            addresses,
            scheduler: gatekeeper,
            areas,
        } = fleet::start(folder, replicas, summaries.len(), start).await?;
        let inputs = folder.join("inputs");
        fs::create_dir(&inputs)?;
        fs::write(inputs.join("interfaces.csv"), interfaces)?;
        for file in ["transmission.m", "profiles.csv"] {
            fs::copy(self.fleet.join(file), inputs.join(file))?;
        }
        let config = folder.join("scheduler.toml");
        let registry = format!("{{ identity = 'scheduler', replicas = {addresses:?} }}");
        fs::write(
            &config,
            format!("folder = 'inputs'\nstate = '.'\nregistry = {registry}"),
        )?;
        let mut scheduler = Servers::default();
        let mut command = Command::new(&self.flexgate);
        scheduler.start(command.arg("scheduler").arg("--config").arg(config))?;

        let mut pollers = JoinSet::new();
        for area in &areas {
            pollers.spawn(cycles::watch(area.clone()));
        }

        let mut figures = fleet::time_burst(&areas, summaries).await?;
        tokio::time::sleep(BEFORE_THE_GATE).await;
        let before = servers.cpu_ms()?;
        let [published, reported] = time_gate(&gatekeeper, &areas, 1).await?;
        figures.push(("gate to published, ms", published));
        figures.push(("gate to the last result, ms", reported));
        figures.push(("replicas' CPU in that, ms", servers.cpu_ms()? - before));

        let later = summaries.iter().map(|it| a_period_later(it));
        let later: Vec<_> = later.collect::<Result<_>>()?;
        let (began, before) = (Instant::now(), servers.cpu_ms()?);
        let submit = |(area, payload): (&Area, Bytes)| {
            let (session, submission) = (area.session.clone(), fleet::submission(2, payload));
            timed(async move { Ok(session.submit(submission).await?) })
        };
        all(areas.iter().zip(later).map(submit).collect()).await?;
        figures.push(("a calm cycle's patches saved, ms", millis(began.elapsed())));
        let [published, reported] = time_gate(&gatekeeper, &areas, 2).await?;
        figures.push(("a gate then to published, ms", published));
        figures.push(("and to the last result, ms", reported));
        figures.push((
            "replicas' CPU in that cycle, ms",
            servers.cpu_ms()? - before,
        ));
        figures.push(servers.peak_memory()?);
        figures.push(("and of the scheduler, MB", scheduler.peak_memory()?.1));
        scheduler.stop().await?;
        servers.stop().await?;
        Ok(figures)
    }
}

/// From the gate to the schedule, and to the last result.
async fn time_gate(gatekeeper: &Client, areas: &[Area], cycle: u64) -> Result<[f64; 2]> {
    let gate = Instant::now();
    gatekeeper.close(cycle).await?;
    let published = async {
        gatekeeper.await_delivery(&areas[0].name, cycle).await?;
        Ok(millis(gate.elapsed()))
    };
    let (published, ()) = tokio::try_join!(published, fleet::report_all(areas, cycle))?;
    let reported = millis(gate.elapsed());
    let ended = gatekeeper.view(&areas[0].name).await?.last_ended;
    let schedule = ended.and_then(|it| it.schedule).context("no schedule")?;
    ensure!(
        schedule.on_fallback as usize == WITHDRAWERS,
        "a summary went unused"
    );
    Ok([published, reported])
}

fn a_period_later(payload: &[u8]) -> Result<Bytes> {
    let mut summary = Summary::decode(payload)?;
    (summary.periods.iter_mut()).for_each(|it| it.start += PERIOD);
    Ok(summary.encode_naming(Digest::of(b"a stand-in")).into())
}

/// The version that the drill's first schedule named.
fn first_summary(folder: &Path) -> Result<Summary> {
    let files = fs::read_dir(folder).with_context(|| folder.display().to_string())?;
    let versions = files.filter_map(|file| file.ok()?.path().file_stem()?.to_str()?.parse().ok());
    let first: u64 = versions.min().context("an area has no summary")?;
    Ok(serde_json::from_slice(&fs::read(
        folder.join(format!("{first}.json")),
    )?)?)
}

/// Divides every point of the set by `by`.
fn shrink(summary: &mut Summary, by: f64) {
    for period in &mut summary.periods {
        period.plan = period.plan.map(|value| value / by);
        for facets in [&mut period.facets, &mut period.outer] {
            let whole = std::mem::replace(facets, Facets::new(facets.columns()));
            // Rounded as an area rounds them, so that they take the same space.
            whole
                .iter()
                .for_each(|(normal, bound)| facets.push(normal, ((bound / by) as f32).into()));
        }
    }
    summary.links.iter_mut().for_each(|link| link.max /= by);
}
