//! Times a whole fleet saving its summaries at once, on replica processes with fsync and TLS.
//!
//! `cargo run --release -p flexgate-registry --example fan_in` also times the rest of the cycle, and
//! the disk alone. With `--etcd PROGRAM`, etcd takes the same burst.

mod burst;
mod clients;
mod etcd;
mod fleet;
mod remote;
mod replay;
mod servers;

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Result;
use clap::Parser;
use disk::RealDisk;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 380)]
    areas: usize,
    /// The size of each summary
    #[arg(long, default_value_t = 920)]
    kilobytes: usize,
    #[arg(long, default_value_t = 5)]
    replicas: usize,
    /// Each run has a fresh cluster
    #[arg(long, default_value_t = 5)]
    runs: usize,
    /// A folder on the disk to be measured
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    folder: PathBuf,
    /// The etcd program
    #[arg(long)]
    etcd: Option<PathBuf>,
    /// Time idle clients, a paused replica and a flooding area instead
    #[arg(long)]
    clients: bool,
    /// Runs as one of the replicas, with this config
    #[arg(long, hide = true)]
    serve: Option<String>,
    #[command(subcommand)]
    mode: Option<Mode>,
}

#[derive(clap::Subcommand)]
enum Mode {
    /// Replay a drill's summaries from many more clients, with a real scheduler
    Replay(replay::Replay),
    /// Send one machine's share of the burst to a registry elsewhere, and print its times as JSON
    Share(remote::Share),
    /// Give the figures of a whole burst, from what each machine printed
    Total {
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
}

/// Named measurements, in the order to print them.
type Figures = Vec<(&'static str, f64)>;

fn main() -> Result<()> {
    let args = Args::parse();
    if let Some(config) = &args.serve {
        return flexgate_registry::run(serde_json::from_str(config)?);
    }
    let runtime = tokio::runtime::Runtime::new()?;
    let (summaries, interfaces) = match &args.mode {
        Some(Mode::Replay(replay)) => replay.load()?,
        Some(Mode::Share(share)) => {
            let times = runtime.block_on(share.run(args.kilobytes * 1000))?;
            println!("{}", serde_json::to_string(&times)?);
            return Ok(());
        }
        Some(Mode::Total { files }) => {
            let times = remote::total(files)?;
            let (uploads, small) = (times.uploads.len(), times.small_writes.len());
            let name = format!("{uploads} summaries and {small} small writes");
            print(&name, &[times.figures()]);
            return Ok(());
        }
        None => (
            fleet::summaries(args.areas, args.kilobytes * 1000),
            String::new(),
        ),
    };
    let bytes: usize = summaries.iter().map(|summary| summary.len()).sum();
    println!(
        "{} summaries, {} MB, {} replicas",
        summaries.len(),
        bytes / 1_000_000,
        args.replicas
    );
    let report = |name: &str, run: &dyn Fn(&Path) -> Result<Figures>| {
        let in_fresh_folder = |_| run(tempfile::tempdir_in(&args.folder)?.path());
        print(
            name,
            &(0..args.runs)
                .map(in_fresh_folder)
                .collect::<Result<Vec<_>>>()?,
        );
        anyhow::Ok(())
    };
    if let Some(Mode::Replay(replay)) = &args.mode {
        return report("replay", &|folder| {
            runtime.block_on(replay.run(folder, args.replicas, &summaries, &interfaces))
        });
    }
    if args.clients {
        return report("clients", &|folder| {
            runtime.block_on(clients::run(folder, args.replicas, &summaries))
        });
    }
    report("the disk alone", &|folder| {
        raw_copies(folder, args.replicas, &summaries.concat())
    })?;
    if let Some(program) = &args.etcd {
        report("etcd", &|folder| {
            runtime.block_on(etcd::run(program, folder, args.replicas, &summaries))
        })?;
    }
    report("flexgate", &|folder| {
        runtime.block_on(fleet::run(folder, args.replicas, &summaries))
    })
}

/// Each copy is one file, written at once and synced once.
fn raw_copies(folder: &Path, copies: usize, bytes: &[u8]) -> Result<Figures> {
    let (disk, start) = (&RealDisk::open(folder)?, Instant::now());
    std::thread::scope(|scope| {
        let write =
            |copy: usize| scope.spawn(move || disk::replace(disk, &copy.to_string(), bytes));
        let writers: Vec<_> = (0..copies).map(write).collect();
        writers
            .into_iter()
            .try_for_each(|writer| writer.join().expect("writing doesn't panic"))
    })?;
    Ok(vec![("all saved, ms", burst::millis(start.elapsed()))])
}

fn print(name: &str, runs: &[Figures]) {
    println!("{name}: median (range)");
    for (index, (label, _)) in runs[0].iter().enumerate() {
        let mut values: Vec<_> = runs.iter().map(|run| run[index].1).collect();
        let [low, median, high] = [0.0, 0.5, 1.0].map(|share| burst::quantile(&mut values, share));
        println!("  {label:<34}{median:>7.0} ({low:.0} to {high:.0})");
    }
}
