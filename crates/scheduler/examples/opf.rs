//! Solves one period of a MATPOWER case with no areas, and prints the result as JSON.

use std::path::PathBuf;
use std::time::Instant;

use clap::Parser;
use grid::PERIOD_HOURS;
use grid::matpower::Case;
use optimiser::{Haste, Outlook, Transmission, optimise};

#[derive(Parser)]
struct Args {
    case: PathBuf,
    /// Scales the case's loads
    #[arg(long, default_value_t = 1.0)]
    load: f64,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let name = args.case.display().to_string();
    let grid = Transmission::new(&name, Case::parse(&name, &std::fs::read(&args.case)?)?)?;
    let started = Instant::now();
    let outcome = optimise(&grid, &[Outlook::intact(args.load)], &[], 1, &|| {
        Haste::None
    });
    let result = serde_json::json!({
        "ending": format!("{:?}", outcome.ending),
        "cost_per_hour": outcome.costs.cost / PERIOD_HOURS,
        "overload_mw": outcome.costs.overload_mw,
        "unserved_mvar": outcome.violations.unserved_mvar,
        "voltage_excess_pu": outcome.costs.voltage_excess_pu,
        "steps": outcome.steps,
        "seconds": started.elapsed().as_secs_f64(),
    });
    println!("{result}");
    Ok(())
}
