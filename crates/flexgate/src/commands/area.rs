//! `flexgate area`.

use std::path::PathBuf;

use anyhow::Context;

#[derive(clap::Args)]
pub struct Args {
    /// The area process's TOML config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    area::restart_on_huge_pages().context("can't start this program again")?;
    area::run(crate::config::enter(&args.config)?)
}
