//! `flexgate registry`.

use std::path::PathBuf;

use anyhow::Context;

#[derive(clap::Args)]
pub struct Args {
    /// The replica's TOML config file
    #[arg(long)]
    config: PathBuf,
    /// Copy the replica's state into this folder and exit. The replica may be running
    #[arg(long, value_name = "DIR")]
    back_up: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let read = || anyhow::Ok(toml::from_str(&std::fs::read_to_string(&args.config)?)?);
    let config: registry::Config = read().with_context(|| args.config.display().to_string())?;
    let Some(folder) = args.back_up else {
        return registry::run(config);
    };
    let backup = registry::back_up(&config.state_dir, &folder)?;
    println!(
        "backed up the log as far as entry {}, and {} new payloads",
        backup.last_log_index, backup.payloads_copied
    );
    Ok(())
}
