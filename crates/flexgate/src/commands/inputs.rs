//! `flexgate inputs`.

use std::path::{Path, PathBuf};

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
            Some(folder) => save(&client, &inputs, folder).await,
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

/// A file of another version, left in the folder, would pass for one of this.
async fn save(client: &Client, inputs: &Inputs, folder: &Path) -> Result<()> {
    let is_free = folder.read_dir().map_or(true, |mut it| it.next().is_none());
    ensure!(
        is_free,
        "{} isn't empty: name a new folder",
        folder.display()
    );
    let files = client.fetch_inputs(inputs).await?;
    std::fs::create_dir_all(folder).with_context(|| folder.display().to_string())?;
    for (name, bytes) in files {
        let is_plain = Path::new(&name).file_name() == Some(name.as_ref());
        ensure!(is_plain, "{name:?} can't be a file's name");
        protocol::pki::write_private(&folder.join(name), &bytes)?;
    }
    Ok(())
}
