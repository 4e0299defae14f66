//! `flexgate gateway`.

use std::path::PathBuf;

use anstream::println;

use crate::config::enter;

#[derive(clap::Args)]
pub struct Args {
    /// The gateway's TOML config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Only add the rows that the points file lacks. No address moves
    #[arg(long)]
    draft: bool,
    /// More kinds of row to draft
    #[arg(long, value_name = "KINDS", value_delimiter = ',', requires = "draft")]
    with: Vec<Extra>,
    /// Only report every problem in the config and the points file
    #[arg(long, conflicts_with = "draft")]
    check: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Extra {
    /// A breaker for every branch
    Breakers,
    /// An outage for every flexible device
    Outages,
    /// How far each charger is ahead of its plan
    Chargers,
    /// Device outputs for the two ends of the voltage band
    Ends,
    /// Device outputs for the next period
    Next,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let config = enter(&args.config)?;
    let extras = args.with.iter().map(|it| match it {
        Extra::Breakers => gateway::Extra::Breakers,
        Extra::Outages => gateway::Extra::Outages,
        Extra::Chargers => gateway::Extra::Chargers,
        Extra::Ends => gateway::Extra::Ends,
        Extra::Next => gateway::Extra::Next,
    });
    let outcome = match (args.draft, args.check) {
        (true, _) => gateway::draft(&config, &Vec::from_iter(extras))?,
        (_, true) => gateway::check(&config)?,
        _ => return gateway::run(config),
    };
    println!("{outcome}");
    Ok(())
}
