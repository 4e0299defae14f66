//! `flexgate reprove`.

use std::path::PathBuf;

use anstream::println;
use summary::Digest;

#[derive(clap::Args)]
pub struct Args {
    /// A `cycle-N.proof` file from an area's archive
    file: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let certified = area::reprove(&args.file)?;
    let summary = certified.summary();
    println!(
        "proved {} periods of {} from {}, with digest {}",
        summary.periods.len(),
        summary.area,
        summary.periods[0].start,
        Digest::of(&summary.encode())
    );
    Ok(())
}
