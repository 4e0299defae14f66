//! Times the scheduler's work at the gate on a fleet's real summaries, with no cluster.

mod replayed;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use flexgate_scheduler::{Earlier, Inputs};
use jiff::Timestamp;
use optimiser::{Haste, Leads, Outcome, optimise_from};
use replayed::Member;
use summary::{Basis, Digest, Header, Part, Quality, Schedule, Summary};

/// With ramps or contingencies, each repeat is the next cycle: it starts a period later, from the last one's
/// outputs, and its forecast of load differs by up to this share. The areas' sets don't move on, so they all differ too.
const FORECAST_CHANGE: f64 = 0.01;

#[derive(Parser)]
struct Args {
    fleet: PathBuf,
    /// Holds AREA/summary.json for each area, as `flexgate summarize` writes it
    summaries: PathBuf,
    #[arg(long, default_value_t = 1)]
    repeats: usize,
    /// The most that the optimiser may use. Default: every core
    #[arg(long)]
    threads: Option<usize>,
    /// Hurries after this many seconds, as a scheduler does after 30 by default
    #[arg(long)]
    hurry_s: Option<f64>,
    /// Adds the areas' load errors up as if they were independent, as 0.6.0 did
    #[arg(long)]
    independent_loads: bool,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    flexgate_scheduler::use_own_heap();
    replayed::log();
    let inputs = Inputs::read(&args.fleet)?;
    let fleet = replayed::read(&args.fleet, |id| args.summaries.join(id))?;
    let first = fleet.first().context("the fleet has no areas")?;
    let periods = Summary::decode(&first.payload)?.periods;
    let mut outlooks = inputs.outlooks(periods[0].start, periods.len())?;
    let mut rules = inputs.rules(periods[0].start, &Earlier::default());
    rules.are_loads_independent = args.independent_loads;

    let started = Instant::now();
    let sets = replayed::prepare(&Vec::from_iter(&fleet))?;
    let prepare_s = started.elapsed().as_secs_f64();
    let areas = fleet
        .iter()
        .zip(&sets)
        .map(|(it, set)| it.area(&inputs, set));
    let areas: Vec<_> = areas.collect::<anyhow::Result<_>>()?;

    let threads = args.threads.unwrap_or_else(rayon::current_num_threads);
    let mut seconds = Vec::new();
    let mut solve = || {
        let started = Instant::now();
        let time = args.hurry_s.map(Duration::from_secs_f64);
        let haste = || time.map_or(Haste::None, |time| Haste::after(started.elapsed(), time));
        let outcome = optimise_from(
            &Leads::default(),
            &inputs.grid,
            &rules,
            &outlooks,
            &areas,
            threads,
            &haste,
        );
        seconds.push(started.elapsed().as_secs_f64());
        if !rules.contingencies.is_empty() || !rules.ramps.is_empty() {
            println!("{outcome}\n{}", outcome.security.studied());
            rules.carried = Some((outcome.security.carried.clone(), 1));

            for ramp in &mut rules.ramps {
                ramp.before_mw = Some(outcome.periods[0].generation[ramp.generator].re);
            }
            outlooks.push(outlooks[outlooks.len() - 1].clone());
            outlooks.remove(0);
            replayed::vary(&mut outlooks, FORECAST_CHANGE, 2.0 * seconds.len() as f64);
        }
        outcome
    };
    let outcome = (1..args.repeats).fold(solve(), |_, _| solve());
    for (member, setpoints) in fleet.iter().zip(&outcome.setpoints) {
        Summary::decode(&member.payload)?.contains(setpoints)?;
    }
    let megabytes = fleet.iter().map(|m| m.payload.len()).sum::<usize>() as f64 / 1e6;
    println!("{outcome}\n{megabytes:.1} MB, prepare {prepare_s:.3} s, optimise {seconds:.3?} s");
    let (megabytes, seconds) = seal(&fleet, periods[0].start, outcome);
    println!("the schedule's {megabytes:.1} MB are hashed and encoded in {seconds:.3} s");
    Ok(())
}

/// The size of the schedule, and the time from its setpoints to its bytes.
fn seal(fleet: &[Member], start: Timestamp, outcome: Outcome) -> (f64, f64) {
    let started = Instant::now();
    let part = |(member, setpoints): (&Member, _)| Part {
        area: member.settings.id.clone(),
        basis: Basis::Summary {
            version: 1,
            digest: Digest([0; 32]),
            quality: Quality::Full,
        },
        ties: Default::default(),
        setpoints,
    };
    let header = Header {
        cycle: 1,
        start,
        costs: outcome.costs,
        congested: Vec::new(),
    };
    let parts = fleet.iter().zip(outcome.setpoints).map(part);
    let bytes = Schedule::new(header, parts.collect()).encode();
    (bytes.len() as f64 / 1e6, started.elapsed().as_secs_f64())
}
