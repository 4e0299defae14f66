//! A drill from start to verdict.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use promises::{Folder, Op, Outcome, Violation};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::events::{Blow, Damage, Fault, Node};
use crate::fleet::Fleet;
use crate::host::Host;
use crate::player::play;
use crate::readback::read_back;
use crate::report::{Notes, Report};
use crate::{Options, POLL, files, unix_ns};

/// How long areas get to note an acknowledgement that the registry has already given.
const NOTING_LIMIT: Duration = Duration::from_secs(3);

/// Starts every process, plays the fleet's events, stops, and checks the promises.
///
/// If the cluster stalls, what it did save is still read back and judged.
pub async fn drill(fleet: &Path, out: &Path, export: bool, options: &Options) -> Result<Report> {
    let fleet = Fleet::read(fleet, options.replicas)?;
    let cluster = Cluster::prepare(fleet, out, options).await?;
    let (stage, host) = (&cluster.stage, cluster.host());
    let folder = host.layout.evidence();
    let work = async {
        for node in host.nodes().filter(|&node| may_roll_back(host, node)) {
            host.keep_state(node)?;
        }
        tracing::info!("every area has answered: playing the events");
        let began_ns = unix_ns();
        let stalled = play(stage.clone(), Instant::now()).await.err();
        await_last_lines(host).await;
        // Nothing is acknowledged from here on, so what is read back covers the whole history.
        host.stop(|node| !matches!(node, Node::Replica(_))).await?;
        let roles = host.usage().await;
        let read = read_back(&stage.control.client, &folder, export);
        let read = match stage.patience.wait("reading back", read).await {
            Ok(read) => read,
            Err(error) => return Err(stalled.unwrap_or(error)),
        };
        let notes = Notes {
            began_ns,
            totals: read.totals,
            roles,
            stalled: stalled.map(|error| format!("{error:#}")),
        };
        Ok((notes, read.outside))
    };
    let (notes, outside) = cluster.run(work).await?;
    files::write_json(&folder.0.join(Notes::FILE), &notes)?;
    let report = judge(&folder, notes, |_| Ok(outside))?;
    report.save(&folder)?;
    Ok(report)
}

/// Judges a drill again from the files that it left.
pub fn recheck(folder: &Path) -> Result<Report> {
    let folder = Folder(folder.into());
    let file = folder.0.join(Notes::FILE);
    let notes =
        serde_json::from_slice(&grid::read_file(&file)?).with_context(files::name(&file))?;
    if !folder.summaries().exists() {
        tracing::warn!("the drill ran without --export, so its setpoints are not checked again");
    }
    judge(&folder, notes, |end| Ok(folder.check_setpoints(end)?))
}

fn judge(
    folder: &Folder,
    notes: Notes,
    outside: impl FnOnce(&promises::Final) -> Result<Vec<Violation>>,
) -> Result<Report> {
    let record = folder.read()?;
    let mut violations = promises::check(&record);
    violations.extend(outside(&record.end)?);
    Ok(Report::new(&record, notes, &violations))
}

fn may_roll_back(host: &Host, node: Node) -> bool {
    host.layout.fleet.strikes().any(|(target, blow)| {
        matches!(blow, Blow::Fault(Fault::Kill(Damage::RolledBack), _)) && target.may_be(node)
    })
}

/// The registry shows a result before the area that sent it has written down the answer.
async fn await_last_lines(host: &Host) {
    let deadline = Instant::now() + NOTING_LIMIT;
    let noted = |node| {
        let text = fs::read_to_string(host.layout.history(node)).ok()?;
        let mut calls = promises::parse_history(&text).ok()?.into_iter();
        let last = calls.rfind(|call| matches!(call.op, Op::Report { .. }));
        Some(last.is_none_or(|call| call.outcome != Outcome::Unknown))
    };
    for node in host.nodes().filter(|node| matches!(node, Node::Area(_))) {
        while Instant::now() < deadline && noted(node) != Some(true) {
            sleep(POLL).await;
        }
    }
}
