//! `flexgate admin`.

mod bundles;
mod certificates;
mod enrolment;
mod gates;
mod replicas;

use super::cluster::Cluster;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Certificates(certificates::Command),
    #[command(flatten)]
    Replicas(replicas::Command),
    #[command(flatten)]
    Enrolment(enrolment::Command),
    #[command(flatten)]
    Bundles(bundles::Command),
    #[command(flatten)]
    Gates(gates::Command),
}

/// An order that must give its reason.
#[derive(clap::Args)]
pub struct Order {
    /// Why. It goes on the timeline, which other parties can read
    #[arg(long)]
    note: String,
    #[command(flatten)]
    cluster: Cluster,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.command {
        Command::Certificates(command) => command.run(),
        Command::Replicas(command) => command.run(),
        Command::Enrolment(command) => command.run(),
        Command::Bundles(command) => command.run(),
        Command::Gates(command) => command.run(),
    }
}
