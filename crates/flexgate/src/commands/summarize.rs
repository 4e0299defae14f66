//! `flexgate summarize`.

use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::path::PathBuf;

use anstream::println;
use grid::{Area, Conditions};
use jiff::Timestamp;
use summariser::{Settings, WarmStart, summarise};
use summary::Quality;

use crate::saved;

#[derive(clap::Args)]
pub struct Args {
    /// An area's folder
    area: PathBuf,
    /// Where to write summary.json, and the evidence that the area keeps to itself
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// When the first period starts [default: the forecast's first row]
    #[arg(long, value_name = "TIME")]
    start: Option<Timestamp>,
    /// How many periods of 15 minutes
    #[arg(long, value_name = "N", default_value_t = 96, value_parser = super::period_count())]
    periods: usize,
    /// How many threads [default: one for each core, up to 8]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// The share of each period's region that may be lost between witnesses, from 0.001 to 0.5
    #[arg(long, value_name = "SHARE", default_value_t = Settings::default().tolerance, value_parser = tolerance)]
    tolerance: f64,
    /// Make the quick summary that an area saves first when the gate is near
    #[arg(long)]
    coarse: bool,
}

fn tolerance(text: &str) -> Result<f64, &'static str> {
    let share = text
        .parse()
        .ok()
        .filter(|share| Settings::TOLERANCES.contains(share));
    share.ok_or("it must be a number from 0.001 to 0.5")
}

pub fn default_threads() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8))
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let files = station::inputs::read_files(&args.area)?;
    let area = Area::parse(&files)?;
    let start = args.start.unwrap_or(area.forecast.start);
    let conditions = station::inputs::with_lists(&args.area, Conditions::new(start, args.periods))?;
    let day = area.day(&conditions)?;
    let settings = Settings {
        quality: if args.coarse {
            Quality::Coarse
        } else {
            Quality::Full
        },
        threads: args.threads.map_or_else(default_threads, NonZeroUsize::get),
        tolerance: args.tolerance,
    };
    let bar = indicatif::ProgressBar::new(args.periods as u64);
    let progress = |done: usize, _: usize| {
        bar.set_position(done as u64);
        ControlFlow::Continue(())
    };
    let certified = summarise(&day, &settings, &mut WarmStart::default(), &progress);
    bar.finish_and_clear();
    let certified = certified?;
    saved::write(&args.out, &certified, &files)?;
    println!(
        "Certified {}. It is in {}",
        saved::describe(certified.summary()),
        args.out.display()
    );
    Ok(())
}
