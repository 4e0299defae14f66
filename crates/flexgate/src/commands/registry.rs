//! `flexgate registry`.

use std::path::PathBuf;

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
    let back_up = args.back_up.map(std::path::absolute).transpose()?;
    let config: registry::Config = crate::config::enter(&args.config)?;
    let Some(folder) = back_up else {
        return registry::run(config);
    };
    let backup = registry::back_up(&config.state_dir, &folder)?;
    println!(
        "backed up the log as far as entry {}, and {} new payloads",
        backup.last_log_index, backup.payloads_copied
    );
    Ok(())
}
