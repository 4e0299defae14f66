//! `flexgate check`.

use std::path::PathBuf;

use crate::saved::{self, Saved};

#[derive(clap::Args)]
pub struct Args {
    /// An area's folder
    area: PathBuf,
    /// The folder that summarize wrote
    #[arg(long, value_name = "DIR")]
    summary: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Saved {
        day,
        summary,
        evidence,
    } = saved::read(&args.area, &args.summary)?;
    let certified = certificate::check(&day, summary, evidence)?;
    println!("Proved {}", saved::describe(certified.summary()));
    Ok(())
}
