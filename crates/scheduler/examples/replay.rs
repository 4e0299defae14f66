//! Times the scheduler's work at the gate on a fleet's real summaries, with no cluster.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Context;
use clap::Parser;
use flexgate_scheduler::Inputs;
use optimiser::{Area, AreaSet, Offer, optimise};
use rayon::prelude::*;
use summary::Summary;

#[derive(Parser)]
struct Args {
    fleet: PathBuf,
    /// Holds AREA/summary.json for each area, as `flexgate summarize` writes it
    summaries: PathBuf,
    #[arg(long, default_value_t = 1)]
    repeats: usize,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    flexgate_scheduler::grow_heaps_in_large_steps();
    let inputs = Inputs::read(&args.fleet)?;
    let folders = std::fs::read_dir(args.fleet.join("areas"))?.map(|entry| Ok(entry?.path()));
    let mut folders = folders.collect::<std::io::Result<Vec<_>>>()?;
    folders.sort();
    let read = |folder: &PathBuf| {
        let area = grid::Area::read(folder)?;
        let path = args.summaries.join(&area.settings.id).join("summary.json");
        let bytes = std::fs::read(&path).with_context(|| path.display().to_string())?;
        let summary: Summary = serde_json::from_slice(&bytes)?;
        summary.validate()?;
        Ok((area, summary))
    };
    let fleet: Vec<_> = folders
        .par_iter()
        .map(read)
        .collect::<anyhow::Result<_>>()?;
    let periods = &fleet.first().context("the fleet has no areas")?.1.periods;
    let outlooks = inputs.outlooks(periods[0].start, periods.len())?;

    let started = Instant::now();
    let sets = fleet
        .par_iter()
        .map(|(area, summary)| AreaSet::new(summary).context(area.settings.id.clone()));
    let sets: Vec<_> = sets.collect::<anyhow::Result<_>>()?;
    let prepare_s = started.elapsed().as_secs_f64();
    let connect = |((area, _), set): (&(grid::Area, _), _)| {
        Ok(Area {
            bus: inputs
                .bus(&area.settings.id)
                .context("an area has no interface")?,
            supply_pu: area.settings.supply_voltage,
            offer: Offer::Flexible {
                set,
                price_per_mwh: area.settings.price_per_mwh,
            },
        })
    };
    let areas: Vec<_> = fleet
        .iter()
        .zip(&sets)
        .map(connect)
        .collect::<anyhow::Result<_>>()?;

    let mut seconds = Vec::new();
    let mut solve = || {
        let started = Instant::now();
        let outcome = optimise(
            &inputs.grid,
            &outlooks,
            &areas,
            rayon::current_num_threads(),
            &|| false,
        );
        seconds.push(started.elapsed().as_secs_f64());
        outcome
    };
    let outcome = (1..args.repeats).fold(solve(), |_, _| solve());
    for ((_, summary), setpoints) in fleet.iter().zip(&outcome.setpoints) {
        summary.contains(setpoints)?;
    }
    println!("{outcome}, prepare {prepare_s:.3} s, optimise {seconds:.3?} s");
    Ok(())
}
