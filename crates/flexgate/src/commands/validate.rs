//! `flexgate validate`.

use std::path::PathBuf;

use anstream::print;
use grid::{Conditions, Problem};
use jiff::Timestamp;

pub(super) const DAY: usize = 96;

#[derive(clap::Args)]
pub struct Args {
    /// The area's folder
    area: PathBuf,
    /// The first period to look at [default: the forecast's first row]
    #[arg(long, value_name = "TIME")]
    start: Option<Timestamp>,
    /// How many periods to look at [default: 96, or as many as the forecast has]
    #[arg(long, value_name = "N", value_parser = super::period_count())]
    periods: Option<usize>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let area = station::inputs::read_area(&args.area)?;
    let start = args.start.unwrap_or(area.forecast.start);
    let available = area.forecast.periods - area.forecast.rows(start, 1)?.start;
    let conditions = Conditions::new(start, args.periods.unwrap_or(available.min(DAY)));
    let mut survey = area.survey(&station::inputs::with_lists(&args.area, conditions)?)?;
    if available < DAY {
        let cause = format!("it has {available} periods, and a cycle needs {DAY}");
        survey
            .warnings
            .push(Problem::new("profiles.csv", "", cause));
    }
    (survey.warnings).extend(station::inputs::namesakes(&args.area)?);
    print!("{survey}");
    Ok(())
}
