//! Ends a run: demands progress, reads everything back and checks it against the promises.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use promises::{Entry, Final, Record, Schedule, Violation};
use protocol::{Client, Error, Span};
use summary::{Digest, Head, Summary};

use crate::World;
use crate::probes::unsound;
use crate::world::AREAS;

const LIMIT: Duration = Duration::from_secs(30);

/// How a run went.
#[derive(Debug, Default)]
pub struct Verdict {
    pub violations: Vec<Violation>,
    /// What else went wrong, such as a lack of progress once the faults were healed.
    pub failures: Vec<String>,
    pub schedules: usize,
    pub versions: usize,
    /// How many drafts areas have verified.
    pub drafts: usize,
    /// Every call of every client, with its time. It is the same whenever a seed is run.
    pub history: String,
}

impl Verdict {
    pub(crate) fn failed(failure: String) -> Self {
        Self {
            failures: vec![failure],
            ..Self::default()
        }
    }

    pub fn is_clean(&self) -> bool {
        self.violations.is_empty() && self.failures.is_empty()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} schedules, {} versions",
            self.schedules, self.versions
        )?;
        self.failures
            .iter()
            .try_for_each(|it| write!(f, "\n  {it}"))?;
        self.violations
            .iter()
            .try_for_each(|it| write!(f, "\n  {it}"))
    }
}

/// Each version's bytes, by area or input file, and number.
type Payloads = BTreeMap<(String, u64), Bytes>;

impl World {
    /// Runs one more cycle, in which no area may fall back, and then judges the whole run.
    pub fn finish(mut self) -> Verdict {
        // The first may still rest on input from before the healing.
        let cycles = self.run_cycle().and_then(|()| self.run_cycle());
        self.failures.extend(cycles.err());
        AREAS.iter().for_each(|area| self.set_paused(area, true));
        self.run_for(Duration::from_secs(1));
        let admin = self.admin();
        let (end, payloads) = match self.call(LIMIT, read_back(admin, self.offers.is_some())) {
            Some(Ok(read)) => read,
            Some(Err(error)) => return Verdict::failed(format!("nothing can be read: {error}")),
            None => return Verdict::failed("nothing can be read in time".into()),
        };
        self.check_end(&end);
        self.scrub(&payloads);
        if self
            .run_until(LIMIT, |world| world.replicas_agree(&payloads).then_some(()))
            .is_none()
        {
            self.failures
                .push("the replicas never came to hold the same".into());
        }
        let history = self
            .history
            .lock()
            .expect("a simulated task panicked")
            .clone();
        let record = Record {
            calls: promises::parse_history(&history).expect("the client writes whole lines"),
            probes: self.probes,
            end,
        };
        let mut violations = promises::check(&record);
        violations.extend(self.on_disks);
        violations.extend(outside_their_sets(&record.end, &payloads));
        Verdict {
            violations,
            failures: self.failures,
            schedules: record.end.schedules.len(),
            versions: payloads.len(),
            drafts: self.sites.values().filter_map(|it| it.plant().drafts).sum(),
            history,
        }
    }

    fn check_end(&mut self, end: &Final) {
        let last = end.schedules.last().into_iter().flat_map(|it| &it.areas);
        for (area, _) in last.filter(|(_, entry)| entry.version.is_none()) {
            self.failures
                .push(format!("{area} is on fallback after the healing"));
        }
        for (area, site) in &self.sites {
            for &cycle in &site.plant().followed {
                let schedule = end.schedules.iter().find(|it| it.cycle == cycle);
                if schedule.and_then(|it| it.areas[area].result) != Some(promises::Verdict::Passed)
                {
                    self.failures
                        .push(format!("{area} followed cycle {cycle} with no saved pass"));
                }
            }
        }
    }

    /// Reads every payload on each disk that has rotted, as its daily pass would.
    fn scrub(&mut self, payloads: &Payloads) {
        let rotten = self.machines.iter().filter(|(_, it)| it.has_rot);
        let replicas: Vec<_> = rotten
            .filter_map(|(name, _)| self.replica(name).cloned())
            .collect();
        let digests: Vec<_> = payloads.values().map(|it| Digest::of(it)).collect();
        self.call(LIMIT, async move {
            for replica in replicas {
                join_all(digests.iter().map(|&it| replica.payload(it))).await;
            }
        });
    }

    /// Whether every running replica has the same ledger, and a sound copy of every payload that is in no store.
    fn replicas_agree(&self, payloads: &Payloads) -> bool {
        let digests = self.unshipped(payloads.values().map(|it| Digest::of(it)));
        let mut first = None;
        self.machines.keys().all(|name| {
            let Some(replica) = self.replica(name) else {
                return true;
            };
            let ledger = replica.peek(Clone::clone);
            unsound(self.disk(name), digests.clone()).is_empty()
                && *first.get_or_insert_with(|| ledger.clone()) == ledger
        })
    }
}

async fn read_back(admin: Client, is_in_pieces: bool) -> Result<(Final, Payloads), Error> {
    let (mut end, mut payloads) = (Final::default(), Payloads::new());
    // A payload that is lost must show as that, and not as a call that never ends.
    let fetcher = admin.giving_up_after(Duration::from_secs(5));
    for area in AREAS {
        let held = end.versions.entry(area.into()).or_default();
        let versions = admin.versions(area, Span::ALL).await?;
        let digests: Vec<_> = versions.iter().map(|version| version.digest).collect();
        for (version, bytes) in versions
            .iter()
            .zip(fetcher.fetch(&digests).await.unwrap_or_default())
        {
            held.push((version.number, Digest::of(&bytes).to_string()));
            payloads.insert((area.into(), version.number), bytes);
        }
    }
    for version in 1..=admin.inputs().await?.version {
        let files = fetcher
            .fetch_inputs(&admin.inputs_at(version).await?)
            .await?;
        payloads.extend(files.into_iter().map(|(name, it)| ((name, version), it)));
    }
    let reports = admin.reports(None, Span::ALL).await?;
    for ended in admin.cycles(Span::ALL).await? {
        let cycle = ended.cycle.number;
        let Ok(schedule) = fetcher.schedule(cycle).await else {
            break;
        };
        let stored = ended.schedule.map(|it| it.payload).filter(|_| is_in_pieces);
        for bytes in fetcher.fetch(stored.as_slice()).await? {
            let head = Head::decode(&bytes).ok().flatten();
            let pieces = fetcher
                .fetch(&Vec::from_iter(head.iter().flat_map(Head::pieces)))
                .await?;
            let all = (0..).zip(pieces.into_iter().chain([bytes]));
            payloads.extend(all.map(|(place, it)| ((format!("piece {place}"), cycle), it)));
        }
        let entry = |part: &summary::Part| {
            let report = reports
                .iter()
                .find(|it| (it.cycle, &it.area) == (cycle, &part.area));
            let entry = Entry {
                version: part.basis.version(),
                reason: part.basis.reason().map(|reason| reason.to_string()),
                setpoints: part.setpoints.clone(),
                result: report.map(|report| via_json(report.verification.verdict)),
                supply: None,
            };
            (part.area.clone(), entry)
        };
        end.schedules.push(Schedule {
            id: schedule.id().to_string(),
            cycle,
            areas: schedule.parts().iter().map(entry).collect(),
        });
    }
    Ok((end, payloads))
}

fn outside_their_sets(end: &Final, payloads: &Payloads) -> Vec<Violation> {
    let parts = end
        .schedules
        .iter()
        .flat_map(|it| it.areas.iter().map(move |part| (it, part)));
    let violations = parts.filter_map(|(schedule, (area, entry))| {
        let summary = Summary::decode(payloads.get(&(area.clone(), entry.version?))?).ok()?;
        promises::check_setpoints(schedule, area, &via_json(summary))
    });
    violations.collect()
}

/// The checker shares no types with the registry, only the files' formats.
fn via_json<T: serde::de::DeserializeOwned>(value: impl serde::Serialize) -> T {
    let converted = serde_json::to_value(value).and_then(serde_json::from_value);
    converted.expect("both sides follow one format")
}
