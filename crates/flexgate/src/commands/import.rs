//! `flexgate import`.

use std::path::PathBuf;

use anstream::{print, println};
use anyhow::{Context, ensure};
use grid::{Area, Conditions, Import};
use jiff::Timestamp;

#[derive(clap::Args)]
pub struct Args {
    /// A network saved by pandapower's to_json, with any time series in it
    network: PathBuf,
    /// A new or empty folder
    #[arg(long, value_name = "AREA")]
    out: PathBuf,
    /// The area's id [default: the folder's name]
    #[arg(long)]
    id: Option<String>,
    /// The area's operator
    #[arg(long, default_value = "op01")]
    operator: String,
    /// The first period [default: the first of the series, if they have times]
    #[arg(long, value_name = "TIME")]
    start: Option<Timestamp>,
    /// The most periods to take
    #[arg(long, value_name = "N", default_value_t = 672, value_parser = clap::value_parser!(u16).range(1..))]
    periods: u16,
    /// The minutes between the rows of a series that has no times
    #[arg(long, value_name = "N", default_value_t = 15, value_parser = clap::value_parser!(u16).range(1..))]
    step_minutes: u16,
    /// The interface's voltage band [default: 0.01 pu either side of the file's setpoint]
    #[arg(long, num_args = 2, value_names = ["LOW", "HIGH"])]
    band: Option<Vec<f64>>,
    /// Make every solar plant, wind plant and store flexible, not only those marked controllable
    #[arg(long)]
    flexible: bool,
    /// The lowest power factor at full power, of such a device that states no reactive limits
    #[arg(
        long,
        value_name = "COS",
        default_value_t = 0.95,
        requires = "flexible"
    )]
    power_factor: f64,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let out = &args.out;
    ensure!(
        (0.1..=1.0).contains(&args.power_factor),
        "a power factor is from 0.1 to 1"
    );
    let is_free = std::fs::read_dir(out).map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_free, "{} isn't empty: name a new folder", out.display());
    let name = out.file_name().unwrap_or_default().to_string_lossy();
    let import = Import {
        id: args.id.unwrap_or_else(|| name.into_owned()),
        operator: args.operator,
        start: args.start,
        periods: args.periods.into(),
        step_minutes: args.step_minutes,
        band: args.band.and_then(|band| band.try_into().ok()),
        flexible_power_factor: args.flexible.then_some(args.power_factor),
    };
    let file = args.network.display().to_string();
    let (files, notes) = import.area(&file, &grid::read_file(&args.network)?)?;
    files
        .write(out)
        .with_context(|| format!("can't write to {}", out.display()))?;
    println!("Wrote {}", out.display());

    // The folder stays even if this fails, since the cure may be a line in its area.toml.
    let area = Area::parse(&files)?;
    let conditions = Conditions::new(
        area.forecast.start,
        area.forecast.periods.min(super::validate::DAY),
    );
    let mut survey = area.survey(&conditions)?;
    survey.gather(&notes);
    print!("{survey}");
    if area
        .devices
        .iter()
        .all(|device| device.kind == grid::Kind::Load)
        && !args.flexible
    {
        println!("The file marks nothing as controllable: --flexible offers its plants and stores");
    }
    Ok(())
}
