//! Runs a range of seeds, and prints those that fail. `RUST_LOG=info` narrates a run.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use flexgate_simulation::{
    Verdict, Withheld, simulate, simulate_bad_input, simulate_deliveries, simulate_documents,
    simulate_grey, simulate_horizon, simulate_hung, simulate_lack, simulate_moves, simulate_orders,
    simulate_pair, simulate_pieces, simulate_plant, simulate_rough,
};
use rayon::prelude::*;
use tracing_subscriber::EnvFilter;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 0)]
    first: u64,
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// Play bad input as well
    #[arg(long)]
    bad_input: bool,
    /// Hold and release an area as well
    #[arg(long, conflicts_with = "bad_input")]
    orders: bool,
    /// Deliver the schedulers' inputs as well
    #[arg(long, conflicts_with_all = ["bad_input", "orders"])]
    deliveries: bool,
    /// Run a real station and its plant instead
    #[arg(long, conflicts_with_all = ["bad_input", "orders", "deliveries"])]
    plant: bool,
    /// Give that station a standby
    #[arg(long, requires = "plant")]
    standby: bool,
    /// Give the plant a charger, a tie and a curve, and play unwritable outputs and missed gates as well
    #[arg(long, requires = "plant")]
    rough: bool,
    /// Make its disks hang as well
    #[arg(long, requires = "rough")]
    hung: bool,
    /// Deliver inputs, and move old history to faulty stores as well
    #[arg(long, conflicts_with_all = ["bad_input", "orders", "deliveries", "plant"])]
    horizon: bool,
    /// Deliver numbered documents to a real station and its standby instead
    #[arg(long, conflicts_with_all = ["bad_input", "orders", "deliveries", "plant", "horizon"])]
    documents: bool,
    /// Publish in pieces, with further faults in the middle of that
    #[arg(long, conflicts_with_all = ["bad_input", "orders", "deliveries", "plant", "horizon", "documents"])]
    pieces: bool,
    /// Play thin links, starved processes, floods and slow readers as well, and then demand timely gates
    #[arg(long, conflicts_with_all = ["bad_input", "orders", "deliveries", "plant", "horizon", "documents", "pieces"])]
    grey: bool,
    /// Move a real station between three machines instead
    #[arg(long, conflicts_with_all = ["bad_input", "orders", "deliveries", "plant", "horizon", "documents", "pieces", "grey"])]
    moves: bool,
    /// With --moves: withhold one kind of thing from a copy instead, by the seed
    #[arg(long, requires = "moves")]
    lacks: bool,
}

fn main() -> ExitCode {
    let Args {
        first,
        seeds,
        bad_input,
        orders,
        deliveries,
        plant,
        standby,
        rough,
        hung,
        horizon,
        documents,
        pieces,
        grey,
        moves,
        lacks,
    } = Args::parse();
    let simulate = match (bad_input, orders) {
        (true, _) => simulate_bad_input,
        (_, true) => simulate_orders,
        _ if lacks => |seed| simulate_lack(seed / 7, Withheld::ALL[seed as usize % 7]),
        _ if moves => |seed| simulate_moves(seed).0,
        _ if grey => simulate_grey,
        _ if deliveries => simulate_deliveries,
        _ if documents => |seed| simulate_documents(seed).0,
        _ if hung && standby => |seed| simulate_hung(seed, 2).0,
        _ if hung => |seed| simulate_hung(seed, 1).0,
        _ if rough && standby => |seed| simulate_rough(seed, 2).0,
        _ if rough => |seed| simulate_rough(seed, 1).0,
        _ if standby => |seed| simulate_pair(seed).0,
        _ if pieces => simulate_pieces,
        _ if horizon => simulate_horizon,
        _ if plant => |seed| simulate_plant(seed).0,
        _ => simulate,
    };
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "off".into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .without_time()
        .with_ansi(false)
        .init();
    let started = Instant::now();
    let run = |seed| {
        let verdict = std::panic::catch_unwind(|| simulate(seed)).unwrap_or_else(|_| Verdict {
            failures: vec!["it panicked".into()],
            ..Verdict::default()
        });
        if !verdict.is_clean() {
            println!("seed {seed}: {verdict}");
        }
        [
            usize::from(!verdict.is_clean()),
            verdict.schedules,
            verdict.versions,
        ]
    };
    let totals = (first..first + seeds).into_par_iter().map(run);
    let [failed, schedules, versions] =
        totals.reduce(|| [0; 3], |a, b| [0, 1, 2].map(|i| a[i] + b[i]));
    println!(
        "{seeds} seeds, {failed} failed, {schedules} schedules, {versions} versions, in {:.0?}",
        started.elapsed()
    );
    ExitCode::from(u8::from(failed > 0))
}
