//! `flexgate drill` and `flexgate recheck`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anstream::println;
use anyhow::{Result, ensure};
use clap::value_parser;
use drill::Report;
use synthetic::{Fleet, events};

#[derive(clap::Args)]
pub struct Args {
    /// A fleet folder [default: a small generated fleet]
    fleet: Option<PathBuf>,
    /// Where to leave the report, the history and every process's files [default: nowhere]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Also write each summary that a schedule names
    #[arg(long, requires = "out")]
    export: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(clap::Args)]
pub struct ClusterArgs {
    /// How many registry replicas
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = value_parser!(u8).range(1..=9))]
    replicas: u8,
    /// Threads for each area [default: one, and any idle cores]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    area_threads: Option<u16>,
    /// Areas save only full summaries
    #[arg(long)]
    no_coarse: bool,
    /// Both schedulers solve every gate, as they would on separate machines
    #[arg(long)]
    both_solve: bool,
    /// Outputs are always written, so this changes nothing
    #[arg(long, hide = true)]
    outputs: bool,
    /// The most that a charge reading is off, as a share of the store's range
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    charge_noise: f64,
    /// How long a `ready` gate waits, and a stalled cluster is given
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    patience: u32,
}

fn share(text: &str) -> Result<f64> {
    let share = text.parse()?;
    ensure!((0.0..=1.0).contains(&share), "give a share from 0 to 1");
    Ok(share)
}

impl ClusterArgs {
    pub fn options(&self) -> Result<drill::Options> {
        Ok(drill::Options {
            program: std::env::current_exe()?,
            replicas: self.replicas.into(),
            patience: Duration::from_secs(self.patience.into()),
            area_threads: self.area_threads.map(usize::from),
            coarse: !self.no_coarse,
            charge_noise: self.charge_noise,
            both_solve: self.both_solve,
        })
    }
}

#[derive(clap::Args)]
pub struct RecheckArgs {
    /// The folder that a drill left
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let fleet = (args.fleet).map_or_else(|| small_fleet(scratch.path(), 2), Ok)?;
    let out = args.out.unwrap_or_else(|| scratch.path().join("drill"));
    let options = args.cluster.options()?;
    let drill = drill::drill(&fleet, &out, args.export, &options);
    show(&tokio::runtime::Runtime::new()?.block_on(drill)?, false)
}

pub fn recheck(args: RecheckArgs) -> Result<()> {
    show(&drill::recheck(&args.folder)?, args.json)
}

fn show(report: &Report, json: bool) -> Result<()> {
    match json {
        true => println!("{}", serde_json::to_string_pretty(report)?),
        false => println!("{report}"),
    }
    report.verdict()
}

/// Writes the fleet that runs when none is named: eight areas that a laptop handles in seconds.
pub fn small_fleet(scratch: &Path, cycles: usize) -> Result<PathBuf> {
    let fleet = Fleet::new(synthetic::Options {
        buses: 100..=400,
        cycles,
        ..synthetic::Options::new(8, 1)
    })?;
    let folder = scratch.join("fleet");
    fleet.write(&events::storm(&fleet), &folder, &|| ())?;
    Ok(folder)
}
