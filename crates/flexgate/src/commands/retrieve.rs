//! `flexgate retrieve`.

use std::path::PathBuf;

use anstream::println;
use anyhow::Context;

#[derive(clap::Args)]
pub struct Args {
    /// The name that the proof had in the archive, such as `cycle-42.proof`
    name: String,
    /// The area's TOML config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The folder to write the proof and its pages to
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The area's ID [default: the one in its certificate]
    #[arg(long, value_name = "ID")]
    area: Option<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let out = std::path::absolute(&args.out)?;
    let config: station::Config = crate::config::enter(&args.config)?;
    let store = (config.archive_store).context("the config file has no archive_store")?;
    let area = match args.area {
        Some(area) => area,
        None => config.registry.identity.holder()?.identity.name,
    };
    let proof = proofs::uploader::retrieve(&store, &area, &args.name, &out)?;
    println!("wrote {}", proof.display());
    Ok(())
}
