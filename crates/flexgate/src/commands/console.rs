//! `flexgate console`.

use std::path::PathBuf;

use anstream::println;

#[derive(clap::Args)]
pub struct Args {
    /// The console's TOML config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let config = crate::config::enter(&args.config)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        announce(&config).await?;
        std::future::pending().await
    })
}

/// Starts the console, and prints the address that logs in to it.
pub async fn announce(config: &console::Config) -> anyhow::Result<()> {
    println!("Console: {}", console::start(config).await?);
    Ok(())
}
