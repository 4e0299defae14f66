//! Times the scheduler's work at the gate on a fleet's real summaries, with no cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use flexgate_scheduler::{Earlier, Inputs};
use jiff::Timestamp;
use optimiser::{Area, AreaSet, Haste, Leads, Offer, Outcome, Prices, optimise_from};
use rayon::prelude::*;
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
}

/// An area, and its summary in the form that the registry serves.
struct Member {
    settings: grid::Settings,
    payload: Vec<u8>,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    flexgate_scheduler::grow_heaps_in_large_steps();
    let inputs = Inputs::read(&args.fleet)?;
    let fleet = read_fleet(&args.fleet, &args.summaries)?;
    let first = fleet.first().context("the fleet has no areas")?;
    let periods = Summary::decode(&first.payload)?.periods;
    let mut outlooks = inputs.outlooks(periods[0].start, periods.len())?;
    let mut rules = inputs.rules(periods[0].start, &Earlier::default());

    let started = Instant::now();
    let prepare = |members: &[Member]| {
        let summaries = members.iter().map(|m| Summary::decode(&m.payload));
        let sets = AreaSet::prepare(&summaries.collect::<Result<Vec<_>, _>>()?);
        let named =
            |(set, member): (Result<_, _>, &Member)| set.context(member.settings.id.clone());
        sets.into_iter().zip(members).map(named).collect()
    };
    let sets = fleet.par_chunks(48).map(prepare);
    let sets: Vec<Vec<_>> = sets.collect::<anyhow::Result<_>>()?;
    let prepare_s = started.elapsed().as_secs_f64();
    let connect = |(Member { settings, .. }, set): (&Member, _)| {
        Ok(Area {
            bus: inputs
                .bus(&settings.id)
                .context("an area has no interface")?,
            supply_pu: settings.supply_voltage,
            miss: Default::default(),
            offer: Offer::Flexible {
                set,
                prices: Prices::new(settings.price_per_mwh, settings.price_per_mvarh),
            },
        })
    };
    let areas = fleet.iter().zip(sets.iter().flatten()).map(connect);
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
            for (period, outlook) in outlooks.iter_mut().enumerate() {
                outlook.load *= 1.0
                    + FORECAST_CHANGE * (0.37 * period as f64 + 2.0 * seconds.len() as f64).sin();
            }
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

fn read_fleet(fleet: &Path, summaries: &Path) -> anyhow::Result<Vec<Member>> {
    let folders = std::fs::read_dir(fleet.join("areas"))?.map(|entry| Ok(entry?.path()));
    let mut folders = folders.collect::<std::io::Result<Vec<_>>>()?;
    folders.sort();
    let settings = |folder: &PathBuf| {
        let settings = grid::Area::read(folder)?.settings;
        let path = summaries.join(&settings.id).join("summary.json");
        Ok((
            path.canonicalize()
                .with_context(|| path.display().to_string())?,
            settings,
        ))
    };
    let areas: Vec<_> = folders
        .par_iter()
        .map(settings)
        .collect::<anyhow::Result<_>>()?;
    let read = |path: PathBuf| {
        let summary: Summary = serde_json::from_slice(&std::fs::read(&path)?)?;
        summary.validate()?;
        Ok((path, summary.encode()))
    };
    // Areas may be links to one file.
    let paths = BTreeSet::from_iter(areas.iter().map(|it| it.0.clone()));
    let payloads: BTreeMap<_, _> = paths
        .into_par_iter()
        .map(read)
        .collect::<anyhow::Result<_>>()?;
    let member = |(path, settings)| Member {
        payload: payloads[&path].clone(),
        settings,
    };
    Ok(areas.into_iter().map(member).collect())
}
