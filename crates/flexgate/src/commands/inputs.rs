//! `flexgate inputs`.

use std::fs;
use std::path::{Component, Path, PathBuf};

use anstream::println;
use anyhow::{Context, Result, ensure};
use disk::RealDisk;
use documents::Holdings;
use grid::AreaFiles;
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
    /// Those of the area with this input folder. Its --config will do instead
    #[arg(long, value_name = "FOLDER", group = "which")]
    area: Option<PathBuf>,
    /// Save the files in this new folder
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
    #[command(flatten)]
    cluster: Cluster,
}

pub fn run(args: Args) -> Result<()> {
    if let Some(folder) = args.area_folder() {
        return of_area(&folder, args.out.as_deref());
    }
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
            let (revision, dated) = (file.revision, file.dated);
            println!("  {name}  from {by} at {dated:.0}, revision {revision}: {state}");
        }
        match &args.out {
            Some(folder) => scheduler::study::save_inputs(&client, &inputs, folder).await,
            None => Ok(()),
        }
    })
}

impl Args {
    fn area_folder(&self) -> Option<PathBuf> {
        let is_area = |folder: &PathBuf| {
            let has_settings = |it: Holdings| it.highest(AreaFiles::SETTINGS).is_some();
            folder.is_dir()
                && RealDisk::open(folder)
                    .and_then(|it| Holdings::read(&it))
                    .is_ok_and(has_settings)
        };
        let wants_newest = (self.schedule_id, self.cycle, self.version) == (None, None, None);
        let named = crate::config::input_folder(self.cluster.config()).ok();
        (self.area.clone()).or(named.filter(|it| wants_newest && is_area(it)))
    }
}

fn of_area(folder: &Path, out: Option<&Path>) -> Result<()> {
    let unused = || format!("no area has run on {}", folder.display());
    ensure!(folder.is_dir(), unused());
    let holdings = Holdings::read(&RealDisk::open(folder)?)?;
    println!("The documents in {}", folder.display());
    for document in holdings.documents() {
        let name = one_line(&document.id.name.to_string());
        let state = match holdings.is_accepted(&document.id) {
            true => "accepted",
            false => "refused, or not yet judged",
        };
        println!("  {name}  {} bytes, {state}", document.bytes.len());
    }
    let files = station::inputs::read_in_force(folder)?.with_context(unused)?;
    let Some(out) = out else { return Ok(()) };
    let is_free = out.read_dir().map_or(true, |mut it| it.next().is_none());
    ensure!(is_free, "{} isn't empty: name a new folder", out.display());
    for (name, file) in files {
        // The settings may name a network outside the folder.
        let parts = Path::new(&name).components();
        let path = out.join(PathBuf::from_iter(
            parts.filter(|it| matches!(it, Component::Normal(_))),
        ));
        let write = || {
            fs::create_dir_all(path.with_file_name("")).and_then(|()| fs::write(&path, &file.bytes))
        };
        write().with_context(|| path.display().to_string())?;
    }
    Ok(())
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
