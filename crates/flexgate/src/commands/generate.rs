//! `flexgate generate`.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use synthetic::{Fleet, Options, events};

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
    /// How many cycles the drill plays
    #[arg(long, default_value_t = 2)]
    cycles: usize,
    /// Attach the areas to this MATPOWER case, in place of a generated transmission grid
    #[arg(long, value_name = "FILE")]
    transmission: Option<PathBuf>,
}

fn bus_range(text: &str) -> Result<RangeInclusive<usize>, std::num::ParseIntError> {
    let (least, most) = text.split_once('-').unwrap_or((text, text));
    Ok(least.parse()?..=most.parse()?)
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args {
        areas,
        seed,
        out,
        buses,
        cycles,
        transmission,
    } = args;
    let fleet = Fleet::new(Options {
        areas,
        seed,
        buses,
        cycles,
        transmission,
    })?;
    let bar = indicatif::ProgressBar::new(areas as u64);
    fleet.write(&events::storm(&fleet), &out, &|| bar.inc(1))?;
    bar.finish_and_clear();
    let buses: usize = fleet.areas.iter().map(|area| area.buses).sum();
    println!(
        "Wrote {areas} areas with {buses} buses and {} ties to {}",
        fleet.ties.len(),
        out.display()
    );
    Ok(())
}
