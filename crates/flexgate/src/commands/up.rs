//! `flexgate up`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anstream::println;

use super::drill::{ClusterArgs, small_fleet};

/// The generated fleet's forecasts last for a week of gates.
const CYCLES: usize = 7 * 96;

#[derive(clap::Args)]
pub struct Args {
    /// A fleet folder, whose events are not played [default: a small generated fleet]
    fleet: Option<PathBuf>,
    /// Where every process keeps its files [default: a temporary folder]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// The time between gates. Each moves the forecasts on by one period
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    every: u32,
    /// The console's address [default: a free port on loopback]
    #[arg(
        long,
        value_name = "ADDRESS",
        default_value = "127.0.0.1:0",
        hide_default_value = true
    )]
    console: SocketAddr,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let scratch = tempfile::tempdir()?;
    let fleet = (args.fleet).map_or_else(|| small_fleet(scratch.path(), CYCLES), Ok)?;
    let out = args.out.unwrap_or_else(|| scratch.path().join("up"));
    let every = Duration::from_secs(args.every.into());
    let options = args.cluster.options()?;
    let started = async |admin: &Path| {
        let config = console::Config {
            state: admin.with_file_name("console"),
            listen: Some(args.console),
            metrics: None,
            clock: scheduler::Clock::shortened(args.every.into()),
            registry: protocol::Connection::read(admin)?,
        };
        super::console::announce(&config).await
    };
    let up = drill::up(&fleet, &out, every, &options, started, |line| {
        println!("{line}")
    });
    tokio::runtime::Runtime::new()?.block_on(up)
}
