//! `flexgate registry`.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The replica's TOML config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    registry::run(crate::config::enter(&args.config)?)
}
