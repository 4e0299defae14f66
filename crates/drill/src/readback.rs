//! Reads everything back from the registry, and writes `final.json` and what is exported.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use promises::{CertifiedSet, Entry, Final, Folder, Verdict, Violation};
use protocol::{Client, Error, Span};
use summary::{Basis, Digest, Quality, Schedule, Summary};

use crate::progress::Progress;
use crate::report::Totals;
use crate::{files, supplies};

pub const AREAS_AT_ONCE: usize = 16;
/// Stands for the digest of bytes that the registry could not return.
const LOST: &str = "lost";
const CLIENTS: usize = 12;

/// A summary that a schedule names.
#[derive(Clone, Copy)]
struct Named {
    schedule: usize,
    version: u64,
    digest: Digest,
}

/// Returns each schedule's totals, and any setpoints that lie outside the sets that they name.
pub async fn read_back(
    as_admin: impl Fn() -> Result<Client>,
    as_scheduler: impl Fn() -> Result<Client>,
    folder: &Folder,
    export: bool,
) -> Result<(Vec<Totals>, Vec<Violation>)> {
    let client = &as_admin()?;
    let (mut end, mut totals) = (Final::default(), Vec::new());
    let mut named = BTreeMap::<_, Vec<_>>::new();
    let cycles = client.cycles(Span::ALL).await?;
    let published = cycles
        .iter()
        .filter_map(|it| Some((&it.cycle, it.schedule.as_ref()?.inputs)));
    let mut progress = Progress::new("schedules read back", cycles.len());
    for (cycle, inputs) in published {
        let schedule = client.schedule(cycle.number).await?;
        let mut with_results = with_results(client, &schedule).await?;
        let supplies = supplies::of_dropped(&as_scheduler, &schedule, inputs).await?;
        for (area, entry) in &mut with_results.areas {
            entry.supply = supplies.get(area).copied();
        }
        for part in schedule.parts() {
            if let Basis::Summary {
                version, digest, ..
            } = part.basis
            {
                let schedule = end.schedules.len();
                (named.entry(part.area.clone()).or_default()).push(Named {
                    schedule,
                    version,
                    digest,
                });
            }
        }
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

    // Each client keeps to one replica, and a nation's summaries are too many for one to serve soon.
    let clients = (0..CLIENTS).map(|_| as_admin());
    let clients: Vec<_> = clients.collect::<Result<_>>()?;
    let areas = client.overview().await?.areas;
    progress = Progress::new("areas read back", areas.len());
    let schedules = Arc::new(std::mem::take(&mut end.schedules));
    let read =
        stream::iter(areas.into_iter().zip(clients.into_iter().cycle())).map(|(it, client)| {
            let named = named.remove(&it.area).unwrap_or_default();
            let export = export.then(|| folder.clone());
            read_area(client, it.area, named, schedules.clone(), export)
        });
    let (mut read, mut outside) = (read.buffered(AREAS_AT_ONCE * CLIENTS), Vec::new());
    while let Some((area, versions, found)) = read.try_next().await? {
        end.versions.insert(area, versions);
        outside.extend(found);
        progress.set(end.versions.len());
    }
    drop(read);
    end.schedules = Arc::unwrap_or_clone(schedules);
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

/// Its versions, each with the digest of the bytes read, and any setpoints outside their sets.
async fn read_area(
    client: Client,
    area: String,
    named: Vec<Named>,
    schedules: Arc<Vec<promises::Schedule>>,
    export: Option<Folder>,
) -> Result<(String, Vec<(u64, String)>, Vec<Violation>)> {
    let saved = client.versions(&area, Span::ALL).await?;
    let digests = saved.iter().map(|it| it.digest);
    let (mut found, mut sets) = (BTreeMap::new(), Vec::new());
    for digest in BTreeSet::from_iter(digests.chain(named.iter().map(|it| it.digest))) {
        // Promise 1 reports bytes that are lost.
        if let Some(bytes) = payload(&client, digest).await? {
            found.insert(digest, Digest::of(bytes.as_ref()));
            let own = named.iter().filter(|it| it.digest == digest);
            sets.extend(own.map(|&it| (it, bytes.as_ref().to_vec())));
        }
    }
    let text = |digest| found.get(&digest).map_or(LOST.into(), Digest::to_string);
    let versions = saved
        .iter()
        .map(|it| (it.number, text(it.digest)))
        .collect();
    let check = move || {
        let checked = sets.iter().map(|(it, bytes)| {
            check_set(
                &schedules[it.schedule],
                &area,
                it.version,
                bytes,
                export.as_ref(),
            )
        });
        let outside = checked
            .filter_map(Result::transpose)
            .collect::<Result<_>>()?;
        Ok((area, versions, outside))
    };
    tokio::task::spawn_blocking(check).await?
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
fn check_set(
    schedule: &promises::Schedule,
    area: &str,
    version: u64,
    bytes: &[u8],
    export: Option<&Folder>,
) -> Result<Option<Violation>> {
    let summary = Summary::decode(bytes).with_context(|| format!("{area}'s version {version}"))?;
    let json = serde_json::to_vec(&summary)?;
    if let Some(folder) = export {
        files::create_folder(&folder.summaries().join(area))?;
        files::replace(&folder.summary(area, version), &json)?;
    }
    let set: CertifiedSet = serde_json::from_slice(&json)?;
    Ok(promises::check_setpoints(schedule, area, &set))
}
