//! `flexgate registry`.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The replica's TOML config file
    #[arg(long)]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    registry::run(crate::config::enter(&args.config)?)
}
