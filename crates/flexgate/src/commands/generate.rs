//! `flexgate generate`.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anstream::println;
use grid::ForecastError;
use synthetic::{Fleet, Mix, Options, events};

#[derive(clap::Args)]
pub struct Args {
    /// How many areas
    #[arg(long, default_value_t = 380)]
    areas: usize,
    /// The same seed gives the same fleet
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// A new or empty folder
    #[arg(long, value_name = "FLEET")]
    out: PathBuf,
    /// Buses in each area, from 30 to 30000
    #[arg(long, value_name = "MIN-MAX", default_value = "500-3000", value_parser = bus_range)]
    buses: RangeInclusive<usize>,
    /// Which kinds of area: realistic, or only plain, radial, rings, congested, weak-feeders,
    /// long-lv, wide-band, mixed-stores, city-mesh, lattice, few-devices or depots
    #[arg(long, default_value_t = Mix::Realistic)]
    mix: Mix,
    /// The forecast errors that every area states, as shares, or `none`
    #[arg(long, value_name = "LOAD,SOLAR", default_value = "0.05,0.1", value_parser = stated_error)]
    forecast_error: StatedError,
    /// Put half of the plants on a Q(P) curve and some large ones on Q(U), have some loads follow the voltage, and have line regulators move
    #[arg(long)]
    responding: bool,
    /// Build the fleet around these area folders, in place of generated areas
    #[arg(long, value_name = "AREA", num_args = 1.., conflicts_with_all = ["areas", "buses", "mix", "forecast_error", "responding", "drill"])]
    around: Vec<PathBuf>,
    /// How many cycles the drill plays
    #[arg(long, default_value_t = 2)]
    cycles: usize,
    /// Attach the areas to this MATPOWER case, in place of a generated transmission grid
    #[arg(long, value_name = "FILE")]
    transmission: Option<PathBuf>,
    /// Give the scheduler plants' forecasts, ramps and every branch's outage, and deliver new lists before each gate
    #[arg(long)]
    secure: bool,
    /// Give generators a market's plans, with prices for leaving them, and give some areas orders
    #[arg(long)]
    market: bool,
    /// Which drill to write
    #[arg(long, value_enum, default_value_t = Drill::Storm)]
    drill: Drill,
    /// How many replicas a drill of faults will run with
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = clap::value_parser!(u8).range(1..=9))]
    replicas: u8,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Drill {
    /// New weather for most areas at once, then a ready gate for each cycle
    Storm,
    /// A storm before every gate
    Day,
    /// A storm over a minute, with a tenth of the areas ten times slower, and a fixed gate
    Stragglers,
    /// Areas up to 100 times slower, and a gate five seconds after the storm
    HeavyTails,
    /// A storm, while some areas are updated five times a second
    Churn,
    /// Ties switch around each gate while neighbours lag
    Skew,
    /// Random crashes, pauses, cuts and lost disks during each storm
    Faults,
    /// Wrong readings, misdated switches and rogue areas, together with faults
    BadInput,
    /// Thin links, starved servers, floods and slow readers, under which gates must be timely
    Grey,
}

fn bus_range(text: &str) -> Result<RangeInclusive<usize>, std::num::ParseIntError> {
    let (least, most) = text.split_once('-').unwrap_or((text, text));
    Ok(least.parse()?..=most.parse()?)
}

/// Under its own name, `Option` would make clap take the value to be optional.
type StatedError = Option<ForecastError>;

fn stated_error(text: &str) -> Result<StatedError, &'static str> {
    let shares = || {
        let (load, solar) = text.split_once(',')?;
        let (load, solar) = (load.trim().parse().ok()?, solar.trim().parse().ok()?);
        Some(ForecastError { load, solar })
    };
    match shares() {
        None if text != "none" => Err("give two shares, such as 0.05,0.1, or `none`"),
        stated => Ok(stated),
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args {
        areas,
        seed,
        out,
        buses,
        mix,
        forecast_error,
        responding,
        around,
        cycles,
        transmission,
        secure,
        market,
        drill,
        replicas,
    } = args;
    let options = Options {
        areas,
        seed,
        buses,
        mix,
        forecast_error,
        responds: responding,
        cycles,
        transmission,
        secure,
        market,
    };
    if !around.is_empty() {
        synthetic::around::write(&around, &options, &out)?;
        println!(
            "Wrote a fleet around {} areas to {}",
            around.len(),
            out.display()
        );
        return Ok(());
    }
    let fleet = Fleet::new(options)?;
    let script = match drill {
        Drill::Storm => events::storm(&fleet),
        Drill::Day => events::day(&fleet),
        Drill::Stragglers => events::stragglers(&fleet),
        Drill::HeavyTails => events::heavy_tails(&fleet),
        Drill::Churn => events::churn(&fleet),
        Drill::Skew => events::skew(&fleet),
        Drill::Grey => events::grey(&fleet, replicas.into()),
        Drill::BadInput => events::bad_input(&fleet, replicas.into()),
        Drill::Faults => events::faults(&fleet, replicas.into()),
    };
    let bar = indicatif::ProgressBar::new(areas as u64);
    fleet.write(&script, &out, &|| bar.inc(1))?;
    bar.finish_and_clear();
    let buses: usize = fleet.areas.iter().map(|area| area.buses).sum();
    println!(
        "Wrote {areas} areas with {buses} buses and {} ties to {}",
        fleet.ties.len(),
        out.display()
    );
    Ok(())
}
