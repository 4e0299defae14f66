//! `flexgate spread`.

use std::path::PathBuf;

use drill::Spread;
use jiff::Timestamp;

use super::drill::ClusterArgs;

#[derive(clap::Args)]
pub struct Args {
    /// A fleet folder
    fleet: PathBuf,
    /// Where each process runs: a CSV file with the columns process,host,port
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// The folder that `prepare` writes, and that every machine has a copy of
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    cluster: ClusterArgs,
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Write every process's keys and config
    Prepare,
    /// Run one host's processes until Ctrl-C
    Run {
        /// Its name in the hosts file
        host: String,
    },
    /// Form the cluster and enrol the fleet, once the replicas run and before the areas do
    Form,
    /// Give one host's areas and schedulers their new inputs, from an RFC 3339 time
    Feed {
        /// Its name in the hosts file
        host: String,
        /// When the events start
        at: Timestamp,
    },
    /// Play the switches and gates from the same time, and read the registry back
    Conduct {
        /// When the events start
        at: Timestamp,
        /// Also write each summary that a schedule names
        #[arg(long)]
        export: bool,
    },
    /// Afterwards, put the outputs that this machine's areas gave through a power flow
    Replay {
        /// When the events started
        at: Timestamp,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let spread = Spread::open(&args.fleet, &args.hosts, &args.out, args.cluster.options()?)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        match args.step {
            Step::Prepare => spread.prepare(),
            Step::Run { host } => spread.run(&host).await,
            Step::Form => spread.form().await,
            Step::Feed { host, at } => spread.feed(&host, at).await,
            Step::Conduct { at, export } => spread.conduct(at, export).await,
            Step::Replay { at } => {
                println!("{} sets of outputs passed.", spread.replay(at).await?);
                Ok(())
            }
        }
    })
}
