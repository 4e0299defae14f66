//! `flexgate audit`.

use std::fs;
use std::path::{Path, PathBuf};

use anstream::println;
use anyhow::{Context, Result, ensure};
use disk::Format;
use ledger::Frozen;
use protocol::{Client, Error};
use serde::{Deserialize, Serialize};
use summary::{Basis, Digest, Part, Schedule, ScheduleId, Summary};

use super::cluster::Cluster;
use crate::proving::{Proving, conclude};

#[derive(clap::Args)]
pub struct Args {
    /// The schedule's whole ID, as `status` shows it
    schedule_id: ScheduleId,
    /// Check this file from an earlier --save, with no cluster
    #[arg(long, value_name = "FILE", conflicts_with_all = ["config", "save"])]
    evidence: Option<PathBuf>,
    /// Keep what was read from the cluster in this file
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// A `cycle-N.proof` file from an area's archive, to prove its summary again from its inputs
    #[arg(long, value_name = "FILE")]
    proof: Vec<PathBuf>,
    #[command(flatten)]
    proving: Proving,
    #[command(flatten)]
    cluster: Cluster,
}

/// A schedule, with as much of what it rests on as one identity may read.
#[derive(Serialize, Deserialize)]
struct Evidence {
    schedule: Vec<u8>,
    /// `None` for an operator or an area.
    frozen: Option<Frozen>,
    summaries: Vec<(String, Vec<u8>)>,
}

const EVIDENCE: Format = Format {
    name: "audit evidence",
    version: 1,
};

pub fn run(args: Args) -> Result<()> {
    let id = args.schedule_id;
    let evidence: Evidence = match &args.evidence {
        Some(file) => {
            let name = file.display().to_string();
            EVIDENCE.decode(&name, &fs::read(file).context(name.clone())?)?
        }
        None => args.cluster.run(async |client| gather(&client, id).await)?,
    };
    if let Some(file) = &args.save {
        protocol::pki::write_private(file, &EVIDENCE.encode(&evidence)?)?;
    }
    if args.evidence.is_some() {
        evidence.check_is_whole()?;
    }
    let schedule = evidence.check(id)?;
    for proof in &args.proof {
        let area = prove_again(&schedule, proof, &args.proving)?;
        println!("ok  the summary of {area} is proved again from its archived inputs");
    }
    Ok(())
}

async fn gather(client: &Client, id: ScheduleId) -> Result<Evidence> {
    let cycle = client.find_schedule(id).await?.cycle.number;
    let schedule = client.schedule(cycle).await?;
    let frozen = match client.frozen(cycle).await {
        Err(Error::Denied(_)) => None,
        frozen => Some(frozen?),
    };
    let readable = client.overview().await?.areas.into_iter();
    let (areas, digests): (Vec<_>, Vec<_>) = readable
        .filter_map(|it| named(schedule.part(&it.area)?).map(|digest| (it.area, digest)))
        .unzip();
    let payloads = client.fetch(&digests).await?.into_iter().map(Vec::from);
    Ok(Evidence {
        schedule: schedule.encode(),
        frozen,
        summaries: areas.into_iter().zip(payloads).collect(),
    })
}

impl Evidence {
    /// A file may have been cut down since it was saved.
    fn check_is_whole(&self) -> Result<()> {
        if Schedule::decode(&self.schedule)?.may_hide_areas() {
            let doubt = "a withheld hash may stand for further areas: save the evidence again";
            // Earlier releases gave operators no other form, and those check only their own areas.
            ensure!(self.frozen.is_none(), doubt);
            println!("--  {doubt}");
        }
        Ok(())
    }

    /// Prints each finding, and stops at the first fault.
    fn check(&self, id: ScheduleId) -> Result<Schedule> {
        let schedule = Schedule::decode(&self.schedule)?;
        let (found, header, parts) = (schedule.id(), schedule.header(), schedule.parts());
        ensure!(found == id, "the evidence is of schedule {found}");
        let under_version = parts.iter().filter_map(named).count();
        println!(
            "Cycle {}, from {}: {under_version} areas under a version, {} on fallback",
            header.cycle,
            header.start,
            parts.len() - under_version
        );
        println!("ok  its contents give its ID");

        for part in parts {
            for (tie, feeder) in &part.ties {
                let agrees = |other: &Part| other.ties.get(tie).is_none_or(|it| it == feeder);
                ensure!(parts.iter().all(agrees), "it mixes two states of tie {tie}");
            }
        }
        println!("ok  neighbours agree on every tie");

        match &self.frozen {
            Some(frozen) => {
                frozen.check(&schedule)?;
                println!("ok  every area has the version or the fallback that the gate froze");
            }
            None => println!("--  not compared with the gate, which this identity may not read"),
        }

        let (mut checked, mut unnamed) = (0, 0);
        for part in parts {
            let payload = self.summaries.iter().find(|(area, _)| *area == part.area);
            if let Some((digest, (area, payload))) = named(part).zip(payload) {
                ensure!(
                    Digest::of(payload) == digest,
                    "the summary of {area} is not the one that the schedule names"
                );
                Summary::decode(payload).with_context(|| format!("area {area}"))?;
                ledger::check_setpoints(part, payload)?;
                checked += 1;
                unnamed += usize::from(Summary::named_proof(payload).is_none());
            }
        }
        println!("ok  the setpoints of {checked} areas meet every facet and link");
        match unnamed {
            0 => println!("ok  each of those summaries names its proof and inputs"),
            _ => println!("--  {unnamed} of those summaries are too old to name their proofs"),
        }
        if checked < under_version {
            ensure!(self.frozen.is_none(), "the evidence lacks some summaries");
            let others = under_version - checked;
            println!("--  {others} other areas not checked: this identity may not read them");
        }
        Ok(schedule)
    }
}

/// Returns the area whose summary it proved.
fn prove_again(schedule: &Schedule, proof: &Path, proving: &Proving) -> Result<String> {
    let (verdict, digest) = proving.run(|options| proofs::archive::reprove_with(proof, options))?;
    // Only its own label says that an earlier release made a proof. The schedule's ID vouches for its age.
    // Schedulers are upgraded before areas, so the schedule may be one release newer.
    let newest_schedule = match verdict.validity {
        grid::Validity::Outdated(grid::Edition::Fifth) => 6,
        grid::Validity::Outdated(grid::Edition::Fourth) => 5,
        grid::Validity::Outdated(_) => 3,
        _ => u8::MAX,
    };
    ensure!(
        schedule.edition() <= newest_schedule,
        "its set holds only for the files as a release before this schedule's read them, and not as they are read today"
    );
    conclude(&verdict)?;
    let (summary, _) = verdict.certified.into_parts();
    ensure!(
        schedule.part(&summary.area).and_then(named) == Some(digest),
        "{} proves a summary that this schedule doesn't name",
        proof.display()
    );
    Ok(summary.area)
}

fn named(part: &Part) -> Option<Digest> {
    match part.basis {
        Basis::Summary { digest, .. } => Some(digest),
        Basis::Fallback(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use jiff::Timestamp;
    use summary::{Costs, FallbackReason, Header, Quality};

    use super::*;

    fn summary(seed: u64) -> Vec<u8> {
        synthetic::summaries::stand_in("a", 10.0, Timestamp::UNIX_EPOCH, 1, seed).encode()
    }

    /// Area `a` is asked for 1,000 MW under summary 1, and `b` assumes `feeder` for their tie.
    fn fault(feeder: &str, kept: Vec<u8>) -> String {
        let part = |area: &str, basis, feeder: &str| Part {
            area: area.into(),
            basis,
            ties: [("t".into(), feeder.into())].into(),
            setpoints: vec![vec![1000.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0]],
        };
        let named = Basis::Summary {
            version: 1,
            digest: Digest::of(&summary(1)),
            quality: Quality::Full,
        };
        let header = Header {
            cycle: 1,
            start: Timestamp::UNIX_EPOCH,
            costs: Costs::default(),
            congested: Vec::new(),
        };
        let held = Basis::Fallback(FallbackReason::Missing);
        let schedule = Schedule::new(header, vec![part("a", named, "a"), part("b", held, feeder)]);
        let evidence = Evidence {
            schedule: schedule.encode(),
            frozen: None,
            summaries: vec![("a".into(), kept)],
        };
        assert!(evidence.check(Digest::of(b"another")).is_err());
        evidence.check(schedule.id()).unwrap_err().to_string()
    }

    #[test]
    fn an_audit_names_what_is_wrong() {
        assert!(fault("a", summary(1)).starts_with("area a: period 0 passes facet"));
        assert!(fault("a", summary(2)).contains("not the one that the schedule names"));
        assert_eq!(fault("b", summary(1)), "it mixes two states of tie t");
    }
}
