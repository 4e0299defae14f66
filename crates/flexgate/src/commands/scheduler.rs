//! `flexgate scheduler`.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The scheduler's TOML config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    scheduler::run(crate::config::enter(&args.config)?)
}
