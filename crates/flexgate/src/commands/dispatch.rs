//! `flexgate dispatch`.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use grid::table::{Cell, Table, Writer};
use grid::{Complex, Day};

use crate::saved::Folders;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folders: Folders,
    /// A table of time,p_mw,q_mvar with one row for each period
    #[arg(long, value_name = "FILE")]
    setpoints: PathBuf,
    /// Where to write time,id,p_mw,q_mvar, positive when the device gives power
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// The interface voltage at which the outputs make the exchange and keep the limits. Another voltage may need others. For split busbars, give one for each, in the order that `validate` lists them [default: the middle of the band]
    #[arg(long, value_name = "PU[,PU...]", value_delimiter = ',')]
    interface_voltage: Vec<f64>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (day, summary, evidence) = args.folders.read()?;
    let exchanges = read_setpoints(&args.setpoints, &day)?;
    let mut voltages = args.interface_voltage;
    if voltages.is_empty() {
        voltages.push(day.middle_voltage());
    }
    let outputs = dispatcher::dispatch_at(&day, &summary, &evidence, &exchanges, &voltages)?;
    write_outputs(&args.out, &day, &outputs)
        .with_context(|| format!("can't write {}", args.out.display()))
}

fn read_setpoints(path: &Path, day: &Day) -> anyhow::Result<Vec<[f64; 2]>> {
    let file = path.display().to_string();
    let table = Table::parse_list(
        &file,
        &grid::read_file(path)?,
        &["time", "p_mw", "q_mvar"],
        &[],
    )?;
    let mut exchanges = vec![None; day.periods];
    for row in table.rows() {
        let time = row.time("time")?;
        let Some(period) = (0..day.periods).find(|&period| day.time(period) == time) else {
            return Err(row
                .error(format!("no period of the summary starts at {time}"))
                .into());
        };
        if exchanges[period]
            .replace([row.number("p_mw")?, row.number("q_mvar")?])
            .is_some()
        {
            return Err(row
                .error(format!("an earlier row is also for {time}"))
                .into());
        }
    }
    let missing = exchanges.iter().position(Option::is_none);
    ensure!(
        missing.is_none(),
        "{file} has no row for {}",
        day.time(missing.unwrap_or(0))
    );
    Ok(exchanges.into_iter().flatten().collect())
}

fn write_outputs(path: &Path, day: &Day, outputs: &[Vec<Complex>]) -> anyhow::Result<()> {
    let mut writer = Writer::new(File::create(path)?, &["time", "id", "p_mw", "q_mvar"])?;
    for (period, outputs) in outputs.iter().enumerate() {
        let time = day.time(period).to_string();
        for (device, output) in day.devices.iter().zip(outputs) {
            let output = output * day.network.base_mva;
            writer.row([
                Cell::Text(&time),
                Cell::Text(&device.id),
                Cell::Number(output.re),
                Cell::Number(output.im),
            ])?;
        }
    }
    writer.finish()?;
    Ok(())
}
