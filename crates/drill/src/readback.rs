//! Reads everything back from the registry, and writes `final.json` and what is exported.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use promises::{CertifiedSet, Entry, Final, Folder, Verdict, Violation};
use protocol::{Client, Error, Span};
use rayon::prelude::*;
use summary::{Basis, Digest, Quality, Schedule, Summary};

use crate::progress::Progress;
use crate::report::Totals;
use crate::{files, supplies};

pub const AREAS_AT_ONCE: usize = 16;
/// Stands for the digest of bytes that the registry could not return.
const LOST: &str = "lost";

/// Returns each schedule's totals, and any setpoints that lie outside the sets that they name.
pub async fn read_back(
    client: &Client,
    as_scheduler: impl Fn() -> Result<Client>,
    folder: &Folder,
    export: bool,
) -> Result<(Vec<Totals>, Vec<Violation>)> {
    let areas = client.overview().await?.areas;
    let mut end = Final::default();
    let mut progress = Progress::new("areas read back", areas.len());
    let versions = stream::iter(areas).map(|area| versions(client, area.area));
    let mut versions = versions.buffer_unordered(AREAS_AT_ONCE);
    while let Some((area, versions)) = versions.try_next().await? {
        end.versions.insert(area, versions);
        progress.set(end.versions.len());
    }

    let (mut totals, mut outside) = (Vec::new(), Vec::new());
    let cycles = client.cycles(Span::ALL).await?;
    let published = cycles
        .iter()
        .filter_map(|it| Some((&it.cycle, it.schedule.as_ref()?.inputs)));
    progress = Progress::new("schedules read back", cycles.len());
    for (cycle, inputs) in published {
        let schedule = client.schedule(cycle.number).await?;
        let mut with_results = with_results(client, &schedule).await?;
        let supplies = supplies::of_dropped(&as_scheduler, &schedule, inputs).await?;
        for (area, entry) in &mut with_results.areas {
            entry.supply = supplies.get(area).copied();
        }
        let export = export.then_some(folder);
        outside.extend(check_sets(client, &schedule, &with_results, export).await?);
        let coarse =
            |basis| matches!(basis, Basis::Summary { quality, .. } if quality == Quality::Coarse);
        totals.push(Totals {
            coarse: schedule
                .parts()
                .iter()
                .filter(|part| coarse(part.basis))
                .count(),
            bytes_in: cycle.bytes_in,
            costs: schedule.header().costs,
            alarms: schedule.alarms(),
        });
        end.schedules.push(with_results);
        progress.set(totals.len());
    }
    files::write_json(&folder.end(), &end)?;
    Ok((totals, outside))
}

/// Writes every cycle's files as the schedulers do. Only their client may read what that takes.
pub async fn export_outputs(client: &Client, folder: &Path) -> Result<()> {
    let cycles = client.cycles(Span::ALL).await?;
    for ended in cycles.iter().filter(|ended| ended.schedule.is_some()) {
        let schedule = client.schedule(ended.cycle.number).await?;
        if schedule.grid().is_some() {
            scheduler::write_outputs(&folder.join(ended.cycle.number.to_string()), &schedule)?;
        }
    }
    Ok(())
}

pub async fn export_statement(client: &Client, path: &Path) -> Result<()> {
    let mut csv = Vec::new();
    statement::write(client, &statement::Times::ALL, None, &mut csv).await?;
    files::replace(path, &csv)
}

/// None if no replica has the bytes, or they are not the ones asked for.
pub async fn payload(client: &Client, digest: Digest) -> Result<Option<impl AsRef<[u8]> + use<>>> {
    match client.fetch(&[digest]).await {
        Err(Error::NotFound(_) | Error::Invalid(_)) => Ok(None),
        fetched => Ok(fetched?.pop()),
    }
}

async fn versions(client: &Client, area: String) -> Result<(String, Vec<(u64, String)>)> {
    let mut versions = Vec::new();
    for version in client.versions(&area, Span::ALL).await? {
        let bytes = payload(client, version.digest).await?;
        let digest = bytes.map_or(LOST.into(), |bytes| Digest::of(bytes.as_ref()).to_string());
        versions.push((version.number, digest));
    }
    Ok((area, versions))
}

async fn with_results(client: &Client, schedule: &Schedule) -> Result<promises::Schedule> {
    let (id, cycle) = (schedule.id(), schedule.header().cycle);
    let reports = client.reports(None, Span::cycles(cycle, cycle)).await?;
    let reports = reports.iter().filter(|report| report.schedule_id == id);
    let verdicts: BTreeMap<_, _> = reports
        .map(|report| (&report.area, report.verification.verdict))
        .collect();
    let areas = schedule.parts().iter().map(|part| {
        let entry = Entry {
            version: part.basis.version(),
            reason: part.basis.reason().map(|reason| reason.to_string()),
            setpoints: part.setpoints.clone(),
            result: verdicts.get(&part.area).map(|verdict| match verdict {
                ledger::Verdict::Passed => Verdict::Passed,
                ledger::Verdict::Failed => Verdict::Failed,
                ledger::Verdict::Unverifiable => Verdict::Unverifiable,
            }),
            supply: None,
        };
        (part.area.clone(), entry)
    });
    Ok(promises::Schedule {
        id: id.to_string(),
        cycle,
        areas: areas.collect(),
    })
}

/// The checker reads each summary as the JSON that would be exported, whether or not it is.
async fn check_sets(
    client: &Client,
    schedule: &Schedule,
    listed: &promises::Schedule,
    export: Option<&Folder>,
) -> Result<Vec<Violation>> {
    let named = schedule.parts().iter().filter_map(|part| match part.basis {
        Basis::Summary {
            version, digest, ..
        } => Some((&part.area, version, digest)),
        Basis::Fallback(_) => None,
    });
    let fetched = stream::iter(named).map(async |(area, version, digest)| {
        anyhow::Ok((area, version, payload(client, digest).await?))
    });
    let fetched: Vec<_> = fetched.buffered(AREAS_AT_ONCE).try_collect().await?;
    // Promise 1 reports bytes that are lost.
    let fetched = fetched
        .into_par_iter()
        .filter_map(|(a, v, bytes)| Some((a, v, bytes?)));
    let checked = fetched.map(|(area, version, bytes)| {
        let summary = Summary::decode(bytes.as_ref());
        let json =
            serde_json::to_vec(&summary.with_context(|| format!("{area}'s version {version}"))?)?;
        if let Some(folder) = export {
            files::create_folder(&folder.summaries().join(area))?;
            files::replace(&folder.summary(area, version), &json)?;
        }
        let set: CertifiedSet = serde_json::from_slice(&json)?;
        Ok(promises::check_setpoints(listed, area, &set))
    });
    checked.filter_map(Result::transpose).collect()
}
