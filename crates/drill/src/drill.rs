//! A drill from start to verdict.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use jiff::Timestamp;
use promises::{Folder, Op, Outcome};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::events::{Action, Blow, Damage, Event, Fault, Milestone, Node};
use crate::fleet::Fleet;
use crate::host::Host;
use crate::player::{Stage, play};
use crate::readback::{export_outputs, export_statement, read_back};
use crate::report::{Notes, Report};
use crate::{Options, POLL, claim, files};

/// How long areas get to note an acknowledgement that the registry has already given.
const NOTING_LIMIT: Duration = Duration::from_secs(3);

/// Starts every process, plays the fleet's events, stops, and checks the promises.
///
/// If the cluster stalls, what it did save is still read back and judged.
pub async fn drill(fleet: &Path, out: &Path, export: bool, options: &Options) -> Result<Report> {
    let fleet = Fleet::read(fleet, options.replicas)?;
    let is_gate = |event: &Event| matches!(event.action, Action::Gate(_));
    if !fleet.events.iter().any(is_gate) {
        tracing::warn!("events.csv has no gate, so there will be no schedule to judge");
    }
    let cluster = Cluster::prepare(fleet, out, options, true).await?;
    let (stage, host) = (&cluster.stage, cluster.host());
    let folder = host.layout.evidence();
    let work = async {
        for node in host.nodes().filter(|&node| may_roll_back(host, node)) {
            host.keep_state(node)?;
        }
        tracing::info!("every area has answered: playing the events");
        let (began, origin) = (Timestamp::now(), Instant::now());
        let stalled = play(stage.clone(), origin, Milestone::Healed).await.err();
        await_last_lines(host).await;
        // Nothing is acknowledged from here on, so what is read back covers the whole history.
        host.stop(|node| !matches!(node, Node::Replica(_))).await?;
        take_notes(stage, began, stalled, export).await
    };
    cluster.run(work).await?;
    let report = judge(&folder, false)?;
    claim::note(&folder.0, "report.json")?;
    report.save(&folder)?;
    Ok(report)
}

/// Reads the registry back, and leaves everything that [`judge`] needs beside the history.
pub(crate) async fn take_notes(
    stage: &Stage,
    began: Timestamp,
    stalled: Option<anyhow::Error>,
    export: bool,
) -> Result<()> {
    let host = &stage.control.host;
    let (folder, roles) = (host.layout.evidence(), host.usage().await);
    let exported = [claim::SUMMARIES, claim::SCHEDULES, claim::STATEMENT]
        .into_iter()
        .filter(|_| export);
    for name in ["final.json", Notes::FILE].into_iter().chain(exported) {
        claim::note(&folder.0, name)?;
    }
    let read = async {
        let scheduler = || stage.control.as_scheduler();
        if export {
            export_outputs(&scheduler()?, &folder.0.join(claim::SCHEDULES)).await?;
            export_statement(&stage.control.client, &folder.0.join(claim::STATEMENT)).await?;
        }
        read_back(|| stage.control.as_admin(), scheduler, &folder, export).await
    };
    let (totals, outside) = match stage.patience.wait("reading back", read).await {
        Ok(read) => read,
        Err(error) => return Err(stalled.unwrap_or(error)),
    };
    let notes = Notes {
        format: Notes::FORMAT,
        began,
        totals,
        outside,
        roles,
        findings: stage.replay.lock().await.findings.clone(),
        stalled: stalled.map(|error| format!("{error:#}")),
    };
    files::write_json(&folder.0.join(Notes::FILE), &notes)
}

/// Judges a drill again from the files that it left.
pub fn recheck(folder: &Path) -> Result<Report> {
    let folder = Folder(folder.into());
    let exported = claim::has_export(&folder.0);
    let report = judge(&folder, exported)?;
    if !exported {
        tracing::warn!("with no exported summaries, the drill's own check of the setpoints stands");
    }
    Ok(report)
}

fn judge(folder: &Folder, check_setpoints: bool) -> Result<Report> {
    let notes = Notes::read(folder)?;
    let record = folder.read()?;
    let mut violations = promises::check(&record);
    violations.extend(match check_setpoints {
        true => folder.check_setpoints(&record.end)?,
        false => notes.outside.clone(),
    });
    Ok(Report::new(folder, &record, notes, &violations))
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
    for node in host
        .nodes()
        .filter(|node| matches!(node, Node::Area(_) | Node::Copy(_)))
    {
        while Instant::now() < deadline && noted(node) != Some(true) {
            sleep(POLL).await;
        }
    }
}
