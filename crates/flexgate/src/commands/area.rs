//! `flexgate area`.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The area process's TOML config file
    #[arg(long)]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    area::run(crate::config::enter(&args.config)?)
}
