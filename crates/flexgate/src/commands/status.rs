//! `flexgate status`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use anstream::print;
use anyhow::Result;
use jiff::Timestamp;
use ledger::{AreaStatus, Ended, Overview, Standing, Verdict};
use protocol::{Health, Member, Survey};
use serde::Serialize;
use summary::{Basis, Quality};

use super::cluster::{Cluster, PING_LIMIT};

/// How long to wait for a read when no replica says that it serves.
const LAST_CHANCE: Duration = Duration::from_secs(2);
const AREAS_LISTED: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: Cluster,
    /// Print one JSON object, with every area that this identity may read
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Status<'a> {
    format: u32,
    leader: Option<u64>,
    replicas: Vec<Replica<'a>>,
    /// The live ones.
    schedulers: Vec<String>,
    active_scheduler: Option<String>,
    scheduler_alarms: Vec<String>,
    /// The cycle before which history is in the object stores, or 0.
    horizon: u64,
    store_alarms: Vec<String>,
    certificates_ending: BTreeMap<&'a String, &'a Timestamp>,
    /// By release, the replicas that run it, and the identities that have lately called with it.
    releases: BTreeMap<String, BTreeSet<String>>,
    /// Absent if the registry doesn't answer.
    exchange: Option<&'a Overview>,
}

#[derive(Serialize)]
struct Replica<'a> {
    address: &'a str,
    health: Option<&'a Health>,
    error: Option<String>,
    #[serde(skip)]
    is_excluded: bool,
}

/// Exits non-zero if the registry doesn't answer, after showing what each replica says.
pub fn run(args: Args) -> Result<()> {
    let (survey, releases, overview) = args.cluster.run(async |mut client| {
        let survey = client.survey(PING_LIMIT).await;
        let releases = client.releases(&survey, PING_LIMIT).await;
        if survey.best().is_none() {
            client = client.giving_up_after(LAST_CHANCE);
        }
        Ok((survey, releases, client.overview().await))
    })?;
    let status = Status {
        releases,
        ..Status::new(&survey, overview.as_ref().ok())
    };
    let text = match args.json {
        true => serde_json::to_string_pretty(&status)? + "\n",
        false => status.to_string(),
    };
    print!("{text}");
    Ok(overview.map(drop)?)
}

impl<'a> Status<'a> {
    fn new(survey: &'a Survey, exchange: Option<&'a Overview>) -> Self {
        let replicas = survey.0.iter().map(|(address, answer)| Replica {
            address,
            health: answer.as_ref().ok(),
            error: answer.as_ref().err().map(ToString::to_string),
            is_excluded: answer.as_ref().is_ok_and(|it| survey.excludes(it.id)),
        });
        Self {
            format: 1,
            leader: survey.leader(),
            replicas: replicas.collect(),
            schedulers: survey.schedulers(),
            active_scheduler: survey.schedulers().into_iter().next(),
            scheduler_alarms: survey.scheduler_alarms(),
            horizon: survey.best().map_or(0, |it| it.horizon),
            store_alarms: survey.store_alarms(),
            certificates_ending: survey.certificates_ending(),
            releases: BTreeMap::new(),
            exchange,
        }
    }
}

impl Display for Status<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        if let Some(exchange) = self.exchange {
            write_cycle(f, exchange)?;
            write_areas(f, &exchange.areas)?;
            match self.schedulers.as_slice() {
                [] => writeln!(f, "Schedulers: none is alive"),
                [active] => writeln!(f, "Schedulers: {active} is active, with no standby"),
                [active, rest @ ..] => {
                    writeln!(
                        f,
                        "Schedulers: {active} is active; on standby: {}",
                        rest.join(", ")
                    )
                }
            }?;
        }
        if self.horizon > 0 {
            writeln!(f, "History before cycle {} is in the stores", self.horizon)?;
        }
        for alarm in self.scheduler_alarms.iter().chain(&self.store_alarms) {
            writeln!(f, "ALARM: {}", super::one_line(alarm))?;
        }
        for (identity, end) in &self.certificates_ending {
            writeln!(f, "ALARM: The certificate of {identity} ends at {end}")?;
        }
        let healths = || self.replicas.iter().filter_map(|replica| replica.health);
        if let Some(lost @ 1..) = healths().map(|health| health.payloads_lost).max() {
            writeln!(f, "ALARM: No replica has {lost} of the history's payloads")?;
        }
        let clusters = healths().map(|it| &*it.cluster).filter(|it| !it.is_empty());
        match Vec::from_iter(BTreeSet::from_iter(clusters))[..] {
            [] => {}
            [only] => writeln!(f, "Cluster {only}")?,
            ref all => writeln!(
                f,
                "ALARM: These replicas are of several clusters: {}",
                all.join(", ")
            )?,
        }
        for (release, callers) in &self.releases {
            writeln!(f, "Running {release}: {}", name_callers(callers))?;
        }
        writeln!(f, "Replicas:")?;
        for replica in &self.replicas {
            let state = replica.health.map(|health| match replica.is_excluded {
                true => format!("replica {} is not a member", health.id),
                false => describe(health),
            });
            let state = state.or(replica.error.clone());
            writeln!(f, "  {}  {}", replica.address, state.unwrap_or_default())?;
        }
        let leader = healths().find(|health| Some(health.id) == self.leader);
        for Member { id, address } in leader.map_or(&[][..], |leader| &leader.members) {
            let listed = self.replicas.iter().any(|it| it.address == address);
            if !listed && healths().all(|health| health.id != *id) {
                writeln!(
                    f,
                    "  {address}  replica {id} is a member, but not in this config file"
                )?;
            }
        }
        Ok(())
    }
}

/// A fleet's areas are only counted.
fn name_callers(callers: &BTreeSet<String>) -> String {
    let (mut areas, others): (Vec<_>, Vec<_>) =
        (callers.iter().cloned()).partition(|it| it.starts_with("area:"));
    if areas.len() > AREAS_LISTED {
        areas = vec![format!("{} areas, which --json lists", areas.len())];
    }
    [others, areas].concat().join(", ")
}

fn describe(health: &Health) -> String {
    let role = match (health.serving, health.leader == Some(health.id)) {
        (true, true) => "leads",
        (true, false) => "follows",
        (false, _) => {
            "is not serving: it is recovering, or has no leader, or is far slower than the others"
        }
    };
    let mut line = format!(
        "replica {} {role}, at entry {}",
        health.id, health.last_log_index
    );
    let wanted = (health.payloads_missing).saturating_sub(health.payloads_lost);
    if health.serving && wanted > 0 {
        line += &format!(", and lacks {wanted} payloads");
    }
    // One that has yet to read its log names no voters.
    if !health.voters.is_empty() && !health.voters.contains(&health.id) {
        line += ", but doesn't vote until `admin add-replica` succeeds";
    }
    line
}

fn write_cycle(f: &mut Formatter, exchange: &Overview) -> fmt::Result {
    let cycle = &exchange.cycle;
    let gate = match (cycle.closed_at, cycle.delay_s) {
        (Some(at), _) => format!("its gate closed at {at:.0}"),
        (None, 0) => "its gate is open".to_owned(),
        (None, delay) => format!("its gate is open, and delayed by {delay} s"),
    };
    writeln!(
        f,
        "Cycle {} starts at {}, and {gate}",
        cycle.number, cycle.start
    )?;
    let Some(Ended {
        cycle,
        at,
        schedule,
    }) = &exchange.last_ended
    else {
        return Ok(());
    };
    let Some(schedule) = schedule else {
        return writeln!(f, "Cycle {} was skipped at {at:.0}", cycle.number);
    };
    writeln!(
        f,
        "Cycle {} was published at {at:.0}, with {} of {} areas on fallback\n  schedule {}",
        cycle.number, schedule.on_fallback, schedule.areas, schedule.id
    )?;
    if let Some(version) = schedule.inputs {
        writeln!(f, "  from version {version} of the inputs")?;
    }
    (schedule.alarms.iter()).try_for_each(|it| writeln!(f, "  ALARM: {}", super::one_line(it)))
}

fn write_areas(f: &mut Formatter, all: &[AreaStatus]) -> fmt::Result {
    let is_retired = |area: &&AreaStatus| area.standing == Standing::Retired;
    let (retired, areas): (Vec<_>, Vec<_>) = all.iter().partition(is_retired);
    let count = |wanted| {
        let has = |area: &&&AreaStatus| matches!(area.basis, Basis::Summary { quality, .. } if quality == wanted);
        areas.iter().filter(has).count()
    };
    let without = areas.iter().filter(|area| area.basis.reason().is_some());
    let (held, mw) = without.fold((0, 0.0), |(n, mw), it| (n + 1, mw + it.fallback[0].abs()));
    let owed: u64 = areas.iter().map(|area| area.results_owed).sum();
    let retired = match retired.len() {
        0 => String::new(),
        count => format!("; {count} retired"),
    };
    let twins = match areas.iter().filter(|area| area.has_ready_standby()).count() {
        0 => String::new(),
        count => format!(
            "; {count} with a standby, {} with none",
            areas.len() - count
        ),
    };
    writeln!(
        f,
        "Areas: {} full, {} coarse, {held} on fallback if the gate closed now ({mw:.1} MW); \
         {owed} results owed{twins}{retired}",
        count(Quality::Full),
        count(Quality::Coarse)
    )?;
    let failures = areas.iter().filter_map(|area| {
        let report = area.last_report.as_ref()?;
        let (verdict, detail) = (report.verification.verdict, &report.verification.detail);
        let line = format!(
            "cycle {} {verdict}: {}",
            report.cycle,
            super::one_line(detail)
        );
        (verdict != Verdict::Passed).then_some((&area.area, line))
    });
    let fallbacks = areas
        .iter()
        .filter_map(|area| Some((&area.area, area.basis.reason()?.to_string())));
    let troubles = areas.iter().flat_map(|area| {
        let line = |text: &String| format!("ALARM: {}", text.replace(char::is_control, " "));
        area.troubles().map(move |text| (&area.area, line(text)))
    });
    let covered = areas.iter().filter(|it| it.has_ready_standby());
    let covered = BTreeSet::from_iter(covered.map(|it| &it.operator));
    let is_left_out = |it: &&&AreaStatus| !it.has_ready_standby() && covered.contains(&it.operator);
    let left_out = (areas.iter().filter(is_left_out)).map(|area| (&area.area, "no standby".into()));
    let mut concerns = troubles.chain(failures).chain(fallbacks).chain(left_out);
    for (area, concern) in concerns.by_ref().take(AREAS_LISTED) {
        writeln!(f, "  {area}  {concern}")?;
    }
    match concerns.count() {
        0 => Ok(()),
        more => writeln!(f, "  and {more} more; --json lists them all"),
    }
}

#[test]
fn a_removed_replica_that_still_runs_is_not_said_to_follow() {
    let member = |id| Member {
        id,
        address: format!("r{id}"),
    };
    let health = |id| Health {
        id,
        serving: true,
        leader: Some(1),
        members: (1..=id).map(member).collect(),
        ..Health::default()
    };
    let survey = Survey([1, 2].map(|id| (format!("r{id}"), Ok(health(id)))).into());
    let said = Status::new(&survey, None).to_string();
    assert!(said.contains("r2  replica 2 is not a member\n"), "{said}");
}
