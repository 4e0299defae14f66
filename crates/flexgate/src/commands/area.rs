//! `flexgate area`.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The area process's TOML config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    area::run(crate::config::enter(&args.config)?)
}
