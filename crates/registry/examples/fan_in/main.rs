//! Times a whole fleet saving its summaries at once, on replica processes with fsync and TLS.
//!
//! `cargo run --release -p flexgate-registry --example fan_in` also times the rest of the cycle, and
//! the disk alone. With `--etcd PROGRAM`, etcd takes the same burst.

mod burst;
mod calm;
mod clients;
mod cycles;
mod etcd;
mod fleet;
mod history;
mod jam;
mod links;
mod publish;
mod remote;
mod replay;
mod servers;
mod stand_ins;
mod years;

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use disk::RealDisk;
use tokio::runtime::Runtime;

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
    /// Run whole cycles, and time the replicas' own part of them
    Cycles(cycles::Cycles),
    /// Time a calm cycle's results and patches, from a whole fleet that stays connected
    Calm(calm::Calm),
    /// Time a start and three cycles of a fleet that is too large for its replicas' cores
    Jam(jam::Jam),
    /// Time publishing and a calm cycle's summaries, as if each process had a machine's link
    Publish(publish::Publish),
    /// Time a restart on a long history, and a wiped replica that copies it
    History(history::History),
    /// Move years of history to a store, and then time recovery, a backup and reads of an old cycle
    Years(years::Years),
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
    let runtime = Runtime::new()?;
    let (replicas, bytes) = (args.replicas, args.kilobytes * 1000);
    match &args.mode {
        None => args.burst(&runtime, &fleet::summaries(args.areas, bytes)),
        Some(Mode::Replay(replay)) => {
            let (summaries, interfaces) = replay.load()?;
            describe(&summaries);
            args.report("replay", |folder| {
                runtime.block_on(replay.run(folder, replicas, &summaries, &interfaces))
            })
        }
        Some(Mode::Cycles(cycles)) => args.report("cycles", |folder| {
            runtime.block_on(cycles.run(folder, replicas, args.areas, bytes))
        }),
        Some(Mode::Calm(calm)) => args.report("calm", |folder| {
            runtime.block_on(calm.run(folder, replicas, args.areas))
        }),
        Some(Mode::Jam(jam)) => args.report("jam", |folder| {
            runtime.block_on(jam.run(folder, replicas, args.areas))
        }),
        Some(Mode::Publish(publish)) => args.report("publish", |folder| {
            runtime.block_on(publish.run(folder, replicas, args.areas))
        }),
        Some(Mode::History(history)) => match &history.write {
            Some(state) => history.invent(state, replicas),
            None => args.report("history", |folder| {
                runtime.block_on(history.run(folder, replicas))
            }),
        },
        Some(Mode::Years(years)) => args.report("years", |folder| {
            runtime.block_on(years.run(folder, replicas, args.areas, bytes))
        }),
        Some(Mode::Share(share)) => {
            let times = runtime.block_on(share.run(bytes))?;
            println!("{}", serde_json::to_string(&times)?);
            Ok(())
        }
        Some(Mode::Total { files }) => {
            let times = remote::total(files)?;
            let (uploads, small) = (times.uploads.len(), times.small_writes.len());
            let name = format!("{uploads} summaries and {small} small writes");
            print(&name, &[times.figures()]);
            Ok(())
        }
    }
}

impl Args {
    fn burst(&self, runtime: &Runtime, summaries: &[Bytes]) -> Result<()> {
        describe(summaries);
        if self.clients {
            return self.report("clients", |folder| {
                runtime.block_on(clients::run(folder, self.replicas, summaries))
            });
        }
        self.report("the disk alone", |folder| {
            raw_copies(folder, self.replicas, &summaries.concat())
        })?;
        if let Some(program) = &self.etcd {
            self.report("etcd", |folder| {
                runtime.block_on(etcd::run(program, folder, self.replicas, summaries))
            })?;
        }
        self.report("flexgate", |folder| {
            runtime.block_on(fleet::run(folder, self.replicas, summaries))
        })
    }

    fn report(&self, name: &str, run: impl Fn(&Path) -> Result<Figures>) -> Result<()> {
        let in_fresh_folder = |_| run(tempfile::tempdir_in(&self.folder)?.path());
        let runs: Result<Vec<_>> = (0..self.runs).map(in_fresh_folder).collect();
        print(name, &runs?);
        Ok(())
    }
}

fn describe(summaries: &[Bytes]) {
    let bytes: usize = summaries.iter().map(|summary| summary.len()).sum();
    println!("{} summaries, {} MB", summaries.len(), bytes / 1_000_000);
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
