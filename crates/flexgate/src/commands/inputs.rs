//! `flexgate inputs`.

use std::path::PathBuf;

use anstream::println;
use anyhow::{Context, Result, ensure};
use ledger::Inputs;
use protocol::{Client, Span};
use summary::ScheduleId;

use super::cluster::Cluster;
use super::one_line;

#[derive(clap::Args)]
pub struct Args {
    /// Those of the schedule with this whole ID [default: those in force]
    #[arg(group = "which")]
    schedule_id: Option<ScheduleId>,
    /// Those of this cycle's schedule
    #[arg(long, group = "which")]
    cycle: Option<u64>,
    /// This version of them
    #[arg(long, group = "which")]
    version: Option<u64>,
    /// Save the files in this new folder
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
    #[command(flatten)]
    cluster: Cluster,
}

pub fn run(args: Args) -> Result<()> {
    args.cluster.run(async |client| {
        let inputs = find(&client, &args).await?;
        ensure!(inputs.version > 0, "no scheduler has saved any inputs yet");
        println!("Version {} of the schedulers' inputs", inputs.version);
        for (name, file) in &inputs.files {
            let state = match file.digest {
                Some(digest) => format!("{} bytes, BLAKE3 {digest}", file.bytes),
                None => "removed".into(),
            };
            let (name, by) = (one_line(name), one_line(&file.by));
            println!("  {name}  from {by} at {:.0}: {state}", file.dated);
        }
        match &args.out {
            Some(folder) => scheduler::study::save_inputs(&client, &inputs, folder).await,
            None => Ok(()),
        }
    })
}

async fn find(client: &Client, args: &Args) -> Result<Inputs> {
    let ended = match (args.schedule_id, args.cycle, args.version) {
        (Some(id), ..) => client.find_schedule(id).await?,
        (_, Some(cycle), _) => (client.cycles(Span::cycles(cycle, cycle)).await?.pop())
            .with_context(|| format!("cycle {cycle} has not ended"))?,
        (.., Some(version)) => return Ok(client.inputs_at(version).await?),
        _ => return Ok(client.inputs().await?),
    };
    let cycle = ended.cycle.number;
    let schedule = (ended.schedule).with_context(|| format!("cycle {cycle} was skipped"))?;
    let unnamed = || format!("an earlier release scheduled cycle {cycle}, and kept no inputs");
    Ok(client
        .inputs_at(schedule.inputs.with_context(unnamed)?)
        .await?)
}
