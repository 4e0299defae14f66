//! `flexgate plot`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use summary::Summary;

#[derive(clap::Args)]
pub struct Args {
    /// A summary's JSON file, or the folder that `summarize` wrote
    summary: PathBuf,
    /// The SVG file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// The period whose (P, Q) set is drawn beside the whole day, from 0
    #[arg(long, default_value_t = 0)]
    period: usize,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut file = args.summary;
    if file.is_dir() {
        file.push("summary.json");
    }
    let bytes = grid::read_file(&file)?;
    let read = || {
        let summary: Summary = serde_json::from_slice(&bytes)?;
        summary.validate()?;
        let last = summary.periods.len() - 1;
        ensure!(args.period <= last, "its periods are 0 to {last}");
        Ok(summary)
    };
    let summary = read().with_context(|| file.display().to_string())?;
    let svg = plot::sheet(&summary, args.period).to_string();
    std::fs::write(&args.out, svg).with_context(|| args.out.display().to_string())
}
