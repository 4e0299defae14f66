//! `flexgate reprove`.

use std::path::PathBuf;

use anstream::println;

#[derive(clap::Args)]
pub struct Args {
    /// A `cycle-N.proof` file from an area's archive
    file: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (certified, standing, digest) = area::reprove(&args.file)?;
    crate::saved::warn_of(standing);
    let summary = certified.summary();
    println!(
        "proved {} periods of {} from {}, with digest {digest}",
        summary.periods.len(),
        summary.area,
        summary.periods[0].start,
    );
    Ok(())
}
