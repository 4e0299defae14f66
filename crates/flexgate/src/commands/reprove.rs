//! `flexgate reprove`.

use std::path::PathBuf;

use anstream::println;

use crate::proving::{Proving, conclude};

#[derive(clap::Args)]
pub struct Args {
    /// A `cycle-N.proof` file from an area's archive
    file: PathBuf,
    #[command(flatten)]
    proving: Proving,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (verdict, digest) = args
        .proving
        .run(|options| proofs::archive::reprove_with(&args.file, options))?;
    conclude(&verdict)?;
    let summary = verdict.certified.summary();
    println!(
        "proved {} periods of {} from {}, with digest {digest}",
        summary.periods.len(),
        summary.area,
        summary.periods[0].start,
    );
    Ok(())
}
