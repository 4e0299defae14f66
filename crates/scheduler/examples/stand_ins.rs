//! Times the optimiser on a fleet of stand-in summaries.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Context;
use clap::Parser;
use grid::Forecast;
use grid::matpower::Case;
use jiff::Timestamp;
use optimiser::{
    Area, AreaSet, Haste, Leads, Offer, Outlook, Prices, Ramp, Rules, Transmission, optimise_from,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use synthetic::transmission::{self, Demand};

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 380)]
    areas: usize,
    #[arg(long, default_value_t = 96)]
    periods: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// A MATPOWER case to use in place of the generated grid
    #[arg(long)]
    case: Option<PathBuf>,
    /// Scales the grid's own load, to overload it
    #[arg(long, default_value_t = 1.0)]
    load: f64,
    /// Two generators in five may move this share of their range a period, and two three times that
    #[arg(long)]
    ramp: Option<f64>,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    flexgate_scheduler::use_own_heap();
    let mut random = ChaCha8Rng::seed_from_u64(args.seed);
    let start: Timestamp = "2027-06-01T10:00:00Z".parse()?;
    let times: Vec<_> = (0..args.periods)
        .map(|t| start + summary::PERIOD * t as i32)
        .collect();
    let demand = |index| Demand {
        area: format!("a{index}"),
        peak_mva: random.random_range(5.0..35.0),
    };
    let demands: Vec<_> = (0..args.areas).map(demand).collect();
    let files = match &args.case {
        None => transmission::generate(&demands, &times, args.seed),
        Some(path) => {
            let text = std::fs::read_to_string(path)?;
            let case = Case::parse("case", text.as_bytes())?;
            transmission::attach(text, &case, &demands, &times, args.seed)
        }
    };
    let grid = Transmission::new("case", Case::parse("case", files.case.as_bytes())?)?;
    let forecast = Forecast::parse("profiles", files.profiles.as_bytes())?;
    let outlooks: Vec<_> = forecast
        .series("load", start, args.periods)?
        .context("no load")?
        .iter()
        .map(|load| Outlook::intact(load * args.load))
        .collect();

    let summaries = demands
        .par_iter()
        .enumerate()
        .map(|(index, Demand { area, peak_mva })| {
            let seed = args.seed << 32 | index as u64;
            synthetic::summaries::with_classes(area, *peak_mva, start, args.periods, seed)
        });
    let summaries: Vec<_> = summaries.collect();
    let started = Instant::now();
    let sets: Vec<_> = summaries
        .par_chunks(48)
        .flat_map_iter(AreaSet::prepare)
        .collect::<Result<_, _>>()?;
    let prepare_s = started.elapsed().as_secs_f64();

    let mut areas = Vec::new();
    for (set, row) in sets.iter().zip(files.interfaces.lines().skip(1)) {
        let (_, bus) = row.split_once(',').context("an interface has no bus")?;
        areas.push(Area {
            bus: grid
                .bus(bus.parse()?)
                .context("an interface's bus is off")?,
            supply_pu: Some([0.92, 1.08]),
            miss: Default::default(),
            offer: Offer::Flexible {
                set,
                prices: Prices::new(random.random_range(5.0..60.0), None),
            },
        });
    }
    let mut rules = Rules::default();
    for (generator, unit) in grid.case().generators.iter().enumerate() {
        let times = [1.0, 3.0, 1.0, 3.0].get(generator % 5);
        rules
            .ramps
            .extend(args.ramp.zip(times).map(|(share, times)| Ramp {
                generator,
                mw: share * times * (unit.p_max - unit.p_min),
                before_mw: None,
            }));
    }
    let started = Instant::now();
    let outcome = optimise_from(
        &Leads::default(),
        &grid,
        &rules,
        &outlooks,
        &areas,
        rayon::current_num_threads(),
        &|| Haste::None,
    );
    let optimise_s = started.elapsed().as_secs_f64();

    for (summary, setpoints) in summaries.iter().zip(&outcome.setpoints) {
        summary.contains(setpoints)?;
    }
    println!("{outcome}, prepare {prepare_s:.3} s, optimise {optimise_s:.3} s");
    Ok(())
}
