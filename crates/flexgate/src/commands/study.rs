//! `flexgate study`.

use std::path::PathBuf;

use anstream::println;

use super::cluster::Cluster;

#[derive(clap::Args)]
pub struct Args {
    /// The study's folder
    folder: PathBuf,
    /// Make the folder, from a cluster's last published cycle. Only this needs the cluster
    #[arg(long)]
    save: bool,
    /// Save this cycle instead
    #[arg(long, requires = "save")]
    cycle: Option<u64>,
    #[command(flatten)]
    cluster: Cluster,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if args.save {
        let save = async |client| scheduler::study::save(&client, args.cycle, &args.folder).await;
        let (cycle, folder) = (args.cluster.run(save)?, args.folder.display());
        println!(
            "Saved cycle {cycle}. Edit the files in {folder}/inputs, and run: flexgate study {folder}"
        );
    } else {
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        println!("{}", scheduler::study::run(&args.folder, threads)?);
    }
    Ok(())
}
