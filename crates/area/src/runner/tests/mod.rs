//! A live station on a two-bus feeder, driven as its agent drives it.

mod accounts;
mod band;
mod cheapest;
mod clocks;
mod closed_loop;
mod coarse;
mod contradictions;
mod documents_in_any_order;
mod failed;
mod following;
mod in_force;
mod judged;
mod lifetimes;
mod live;
mod machine;
mod margins;
mod masters;
mod networks;
mod pair;
mod plant;
mod point_overlay;
mod proofs;
mod queues;
mod random;
mod readings;
mod remembered;
mod renumberings;
mod restarts;
mod returns;
mod searches;
mod sections;
mod unknown;
mod upgrades;
mod wire;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, SystemTime};

use ::proofs::{archive, store};
use agent::{Input, Pass, Proof, Setting, Site};
use documents::{Answer, Document, Name, Revision};
use grid::{AreaFiles, PERIOD};
use jiff::Timestamp;
use ledger::{Verdict, Verification};
use protocol::{Connection, Credentials};
use station::outputs;
use station::state::PATIENCE;
use station::{Alarm, Urgency};
use station::{clock, record, state};
use summary::{Basis, Costs, Delivery, Digest, FallbackReason, Header, Part, Quality, Schedule};
use tempfile::TempDir;
use tokio::sync::oneshot;

use machine::{Machine, Process, finish, take_in};

use super::*;

const NETWORK: &str = "mpc.version = '2'; mpc.baseMVA = 10;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0.5 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 99 -99 1 10 1 99 -99];
mpc.branch = [1 2 0.001 0.001 0 9 0 0 0 0 1 -360 360];";
const DEVICES: &str = "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,limit_profile
farm,2,solar,2,1,,,,,sun,
shed,2,battery,1,0.5,,2,0.5,,,";
const METER: &str = "time,p_mw,q_mvar\n2027-06-01T11:55:00Z,-1.5,0";
const CHARGE: &str = "time,id,mwh\n2027-06-01T11:55:00Z,shed,1.2";

thread_local! {
    static START: Cell<Timestamp> = Cell::new("2027-06-01T12:00:00Z".parse().unwrap());
}

fn start() -> Timestamp {
    START.get()
}

fn forecast<const N: usize>(sun: [f64; N]) -> String {
    let rows = (0..)
        .zip(sun)
        .map(|(t, sun)| format!("{},{sun}\n", start() + PERIOD * t));
    format!("time,sun\n{}", rows.collect::<String>())
}

/// Two periods, starting this many periods after noon.
fn setting(later: i32) -> Setting {
    Setting {
        start: start() + PERIOD * later,
        periods: 2,
        feeders: Default::default(),
        ties_revision: 0,
        ties: Default::default(),
        dispute: None,
        gate: None,
        is_live: false,
        reported: None,
        saved: None,
        incarnation: 1,
    }
}

/// Proves an archived summary again. This build made it, so its outer bound must be confirmed too.
fn reprove(
    file: &std::path::Path,
) -> anyhow::Result<(certificate::Certified, grid::Validity, Digest)> {
    let (verdict, digest) = archive::reprove_with(file, recheck::Options::default())?;
    anyhow::ensure!(verdict.outer == recheck::Outer::Confirmed, verdict.outer);
    Ok((verdict.certified, verdict.validity, digest))
}

struct Rig {
    folder: TempDir,
    machine: Machine,
    process: Process,
}

impl Rig {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let files = AreaFiles {
            settings: "id = 'a'\noperator = 'o'\nnetwork = 'network.m'".into(),
            network: NETWORK.into(),
            devices: Some(DEVICES.into()),
            profiles: forecast([1.0; 20]).into(),
        };
        files.write(folder.path()).unwrap();
        let registry = Connection {
            replicas: Vec::new(),
            identity: Credentials("unused".into()),
            history: None,
            sync_history: false,
            rehearsal: false,
        };
        let mut config = Config::new(folder.path().into(), folder.path().join("state"), registry);
        config.archive = Some(folder.path().join("archive"));
        let time = Arc::new((Timestamp::now(), Default::default()).into());
        let machine = Machine {
            time,
            paused: Arc::default(),
            stamps_ahead: Arc::default(),
            are_stamps_still: false,
            other: None,
            boots: 0,
            board: None,
            runs_since: None,
        };
        let process = machine.start(&config);
        let rig = Self {
            folder,
            machine,
            process,
        };
        rig.reach();
        rig
    }

    fn with_readings() -> Self {
        let rig = Self::new();
        rig.put("meter.csv", METER);
        rig.put("charge.csv", CHARGE);
        rig
    }

    async fn with_whole_day() -> (Self, Case) {
        let rig = Self::with_readings();
        rig.put("profiles.csv", &forecast([1.0; 96]));
        let setting = Setting {
            periods: 96,
            ..setting(0)
        };
        let case = rig.station.input(&setting).await.study.unwrap().day;
        (rig, case)
    }

    /// The name that a file's feed gives it next.
    fn next_name(&self, file: &str) -> Name {
        let last = self.station.kept.holdings().highest(file);
        Name::new(
            file,
            Revision::numbered(last.unwrap_or_default().number + 1),
        )
    }

    /// Keeps it unjudged, as the folder does. A stopped area finds it at its start.
    fn keep(&self, name: Name, text: &str, arrived: SystemTime) -> documents::Id {
        let document = Document::new(name, text.as_bytes(), arrived);
        finish(self.station.kept.keep(vec![document.clone()])).unwrap();
        document.id
    }

    /// Delivers the next revision of a file.
    fn put(&self, file: &str, text: &str) {
        self.put_as(&self.next_name(file).to_string(), text);
    }

    fn put_as(&self, name: &str, text: &str) {
        self.keep(name.parse().unwrap(), text, self.station.now().files);
        self.station.judge();
        finish(self.station.save_verdicts()).ok();
    }

    /// Sends it as the API does. The name may be plain. Nothing notes it, so the best answer may be 202.
    fn send(&self, name: &str, text: &str) -> Result<(), String> {
        let (inlet, file) = (self.station.inlet(), (name.into(), text.as_bytes().into()));
        let (mut kept, before) = (self.station.kept.watch(), self.station.kept.holdings());
        let answer = finish(async {
            tokio::select! {
                biased;
                mut answers = inlet.send(vec![file]) => answers.pop(),
                _ = kept.wait_for(|it| it.documents().any(|it| !before.knows(&it.id))) => None,
            }
        });
        take_in(&self.station);
        match answer {
            None | Some(Answer::Accepted | Answer::Pending(_)) => Ok(()),
            Some(refusal) => Err(refusal.to_string()),
        }
    }

    fn in_force(&self) -> Current {
        self.station.step(State::revision)
    }

    fn digest(&self) -> Result<Digest, String> {
        self.study(&setting(0)).study.map(|it| it.digest)
    }

    /// The last delivery of an input, or any other file.
    fn read(&self, name: &str) -> String {
        match self.station.kept.holdings().of(name).next_back() {
            Some(highest) => String::from_utf8_lossy(&highest.bytes).into(),
            None => fs::read_to_string(self.folder.path().join(name)).unwrap(),
        }
    }

    /// Without what these small files leave open.
    fn status(&self) -> Status {
        let mut status = self.station.status.borrow().clone();
        status
            .warnings
            .retain(|_, text| !text.contains("may be generous"));
        status
    }

    fn restart(&mut self) {
        self.restart_with(&self.station.config.clone());
    }

    fn restart_with(&mut self, config: &Config) {
        self.process = self.machine.start(config);
        self.reach();
    }

    /// Each device's active power in each period that `file` of the outputs has.
    fn told(&self, file: &str, id: &str) -> Vec<f64> {
        let text = self.read(&format!("state/outputs/{file}"));
        let rows = text.lines().map(|row| Vec::from_iter(row.split(',')));
        let rows = rows.filter(|cells| cells[1] == id);
        rows.map(|cells| cells[2].parse().unwrap()).collect()
    }

    /// Certifies the first cycle, and follows a schedule that asks for `p_mw` throughout.
    async fn pass(&self, p_mw: f64) -> Proof {
        let (station, now) = (&self.station, setting(0));
        let case = station.input(&now).await.study.unwrap().day;
        let proof = station.summarise(&case, None).await.unwrap();
        (station.pair.iter()).for_each(|it| station.leave_for_successor(it, Quality::Full));
        let summary = summary::Summary::decode(&proof.summary).unwrap();
        let setpoints = dispatcher::complete(&summary, &[[p_mw, 0.0]; 2]).unwrap();
        let basis = Basis::Summary {
            version: 1,
            digest: Digest::of(&proof.summary),
            quality: Quality::Full,
        };
        let delivery = delivery(0, basis, setpoints);
        let passed = station.verify(&now, &delivery, Some(proof.private.clone()));
        let pass = Pass::Checked(passed.await.unwrap());
        self.drive(station.follow(1, &now, Some(pass))).await;
        assert_eq!(self.guard(), None);
        proof
    }

    /// Verifies a fallback of `p_mw` this many periods after noon, and follows it if it passes.
    async fn fall_back(&self, later: i32, p_mw: f64) -> Result<(), Verification> {
        let basis = Basis::Fallback(FallbackReason::Missing);
        let delivery = delivery(later, basis, vec![vec![p_mw, 0.0]; 2]);
        let (pass, result) = match self.station.verify(&setting(later), &delivery, None).await {
            Ok(passed) => (Some(Pass::Checked(passed)), Ok(())),
            Err(rejection) => (None, Err(rejection.verification)),
        };
        let cycle = delivery.header.cycle;
        self.drive(self.station.follow(cycle, &setting(later), pass))
            .await;
        self.guard();
        result
    }
}

fn delivery(later: i32, basis: Basis, setpoints: Vec<Vec<f64>>) -> Delivery {
    let header = Header {
        cycle: 1 + later as u64,
        start: start() + PERIOD * later,
        costs: Costs::default(),
        congested: Vec::new(),
    };
    let part = Part {
        area: "a".into(),
        basis,
        ties: Default::default(),
        setpoints,
    };
    Schedule::new(header, vec![part]).delivery("a").unwrap()
}

#[test]
fn only_input_that_changes_the_periods_changes_the_study() {
    let rig = Rig::new();
    assert!(
        rig.digest()
            .unwrap_err()
            .contains("meter.csv has no reading")
    );
    rig.put("meter.csv", METER);
    assert!(rig.digest().unwrap_err().contains("battery shed"));
    rig.put("charge.csv", CHARGE);
    let first = rig.digest().unwrap();

    rig.put("profiles.csv", &forecast([1.0, 1.0, 0.2, 0.2]));
    rig.put("meter.csv", &METER.replace("-1.5", "-1.4"));
    rig.put("charge.csv", "time,id\n");
    assert_eq!(rig.digest(), Ok(first));
    assert!(rig.in_force().refused["charge.csv"].contains("mwh"));

    rig.put("outages.csv", "id\nfarm");
    assert_ne!(rig.digest().unwrap(), first);
    rig.put("switching.csv", "branch,closed\n9,0");
    assert!(rig.digest().unwrap_err().contains("switching.csv"));
}

#[test]
fn an_old_input_leaves_nothing_to_certify() {
    let rig = Rig::new();
    let came = SystemTime::now() - Duration::from_hours(1);
    rig.keep(rig.next_name("meter.csv"), METER, came);
    rig.put("charge.csv", CHARGE);
    assert!(rig.digest().unwrap_err().contains("meter.csv is older"));
    // Neither a retry nor a correction of an earlier date freshens it.
    rig.put_as("meter@1.csv", METER);
    rig.put("meter.csv", &METER.replace("11:55", "11:40"));
    assert!(rig.digest().unwrap_err().contains("meter.csv is older"));
    rig.put("meter.csv", METER);
    assert!(rig.digest().is_ok());
}

#[test]
fn a_bad_area_toml_is_named() {
    let mut rig = Rig::with_readings();
    rig.put("area.toml", "id = 'a'\noperator = \nnetwork = 'network.m'");
    assert!(rig.digest().unwrap_err().starts_with("area.toml"));
    rig.restart();
    assert!(rig.digest().unwrap_err().starts_with("area.toml"));
}

#[tokio::test]
async fn a_coarse_summary_comes_first_only_if_the_full_one_is_late() {
    let (rig, case) = Rig::with_whole_day().await;
    let qualities = async || {
        let (sender, coarse) = oneshot::channel();
        let held_up = rig.station.solver.hold_up();
        let full = rig.station.summarise(&case, Some(sender));
        let (full, _) = tokio::join!(full, held_up);
        let proofs = coarse.await.into_iter().chain([full.unwrap()]);
        let quality = |proof: Proof| summary::Summary::decode(&proof.summary).unwrap().quality;
        proofs.map(quality).collect::<Vec<_>>()
    };
    assert_eq!(qualities().await, [Quality::Coarse, Quality::Full]);
    // Nothing is left to prove.
    assert_eq!(qualities().await, [Quality::Full]);
}
