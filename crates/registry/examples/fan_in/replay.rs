//! A larger fleet made from a drill's real summaries, against the registry and a real scheduler.
//!
//! Each area is split into equal parts, so that the transmission grid carries what it did before.

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use summary::{Facets, Summary};
use tokio::process::Command;

use crate::Figures;
use crate::burst::millis;
use crate::fleet::{self, Fleet, WITHDRAWERS, name};
use crate::servers::Servers;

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
                summaries.push(
                    part.encode_naming(summary::Digest::of(b"a stand-in"))
                        .into(),
                );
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
        scheduler.start(
            command
                .env("RUST_LOG", "error")
                .arg("scheduler")
                .arg("--config")
                .arg(config),
        )?;

        let mut figures = fleet::time_burst(&areas, summaries).await?;
        tokio::time::sleep(BEFORE_THE_GATE).await;
        let gate = Instant::now();
        gatekeeper.close(1).await?;
        let mut view = areas[0].client.view(&areas[0].name).await?;
        while view.last_ended.is_none() {
            view = areas[0].client.watch(&areas[0].name, view.revision).await?;
        }
        figures.push(("gate to published, ms", millis(gate.elapsed())));
        let published = view
            .last_ended
            .and_then(|it| it.schedule)
            .context("no schedule")?;
        ensure!(
            published.on_fallback as usize == WITHDRAWERS,
            "a summary went unused"
        );
        fleet::report_all(&areas, 1).await?;
        figures.push(("gate to the last result, ms", millis(gate.elapsed())));
        figures.push(servers.peak_memory()?);
        figures.push(("and of the scheduler, MB", scheduler.peak_memory()?.1));
        scheduler.stop().await?;
        servers.stop().await?;
        Ok(figures)
    }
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
