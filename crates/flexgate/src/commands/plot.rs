//! `flexgate plot`.

use std::path::PathBuf;

use anyhow::{Context, ensure};

use crate::saved;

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
        file.push(saved::SUMMARY);
    }
    let summary = saved::read_summary(&file)?;
    let last = summary.periods.len() - 1;
    ensure!(
        args.period <= last,
        "{}: its periods are 0 to {last}",
        file.display()
    );
    let svg = plot::sheet(&summary, args.period).to_string();
    std::fs::write(&args.out, svg).with_context(|| args.out.display().to_string())
}
