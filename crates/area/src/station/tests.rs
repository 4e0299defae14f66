//! A live station on a two-bus feeder, driven as its agent drives it.

use std::fs;
use std::time::{Duration, SystemTime};

use grid::{AreaFiles, PERIOD};
use ledger::Verdict;
use protocol::{Connection, Credentials};
use summary::{Basis, Costs, Digest, FallbackReason, Header, Part, Schedule};
use tempfile::TempDir;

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

fn start() -> Timestamp {
    "2027-06-01T12:00:00Z".parse().unwrap()
}

fn forecast(sun: [f64; 4]) -> String {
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
        switched_at: None,
    }
}

struct Rig {
    folder: TempDir,
    station: Arc<Station>,
}

impl Rig {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let files = AreaFiles {
            settings: "id = 'a'\noperator = 'o'\nnetwork = 'network.m'".into(),
            network: NETWORK.into(),
            devices: Some(DEVICES.into()),
            profiles: forecast([1.0; 4]).into(),
        };
        files.write(folder.path()).unwrap();
        let registry = Connection {
            replicas: Vec::new(),
            identity: Credentials("unused".into()),
            history: None,
        };
        let mut config = Config::new(folder.path().into(), folder.path().join("state"), registry);
        config.archive = Some(folder.path().join("archive"));
        let station = Station::open("a", &config).unwrap();
        Self { folder, station }
    }

    fn with_readings() -> Self {
        let rig = Self::new();
        rig.put("meter.csv", METER);
        rig.put("charge.csv", CHARGE);
        rig
    }

    fn put(&self, name: &str, text: &str) {
        let draft = self.folder.path().join("draft");
        fs::write(&draft, text).unwrap();
        fs::rename(draft, self.folder.path().join(name)).unwrap();
        self.station.inbox.scan();
    }

    fn digest(&self) -> Result<Digest, String> {
        self.station.study(&setting(0)).study.map(|it| it.digest)
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.folder.path().join(name)).unwrap()
    }
}

fn delivery(basis: Basis, setpoints: Vec<Vec<f64>>) -> Delivery {
    let header = Header {
        cycle: 1,
        start: start(),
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
    rig.put("charge.csv", &CHARGE.replace("1.2", "7"));
    assert_eq!(rig.digest(), Ok(first));
    assert!(rig.station.inbox.snapshot().refused["charge.csv"].contains("outside its range"));

    rig.put("outages.csv", "id\nfarm");
    assert_ne!(rig.digest().unwrap(), first);
    rig.put("switching.csv", "branch,closed\n9,0");
    assert!(rig.digest().unwrap_err().contains("switching.csv"));
}

#[test]
fn an_old_input_leaves_nothing_to_certify() {
    let rig = Rig::with_readings();
    let meter = fs::File::open(rig.folder.path().join("meter.csv")).unwrap();
    meter
        .set_modified(SystemTime::now() - Duration::from_hours(1))
        .unwrap();
    rig.put("charge.csv", CHARGE);
    assert!(rig.digest().unwrap_err().contains("meter.csv is older"));
    rig.put("meter.csv", METER);
    assert!(rig.digest().is_ok());
    rig.put("charge.csv", &CHARGE.replace("11:55", "09:00"));
    assert!(rig.digest().unwrap_err().contains("over 2 hours"));
}

#[tokio::test]
async fn a_pass_is_followed_archived_and_verified_again() {
    let rig = Rig::with_readings();
    let (station, now) = (&rig.station, setting(0));
    let case = station.input(&now).await.study.unwrap().day;
    let proof = station.summarise(&case, None).await.unwrap();
    let digest = Digest::of(&proof.summary);
    let summary = summary::Summary::decode(&proof.summary).unwrap();
    // Half a megawatt more export than the sun gives, so the battery must give the rest.
    let setpoints = certificate::complete(&summary, &[[-2.0, 0.0]; 2]).unwrap();
    let basis = Basis::Summary {
        version: 1,
        digest,
        quality: Quality::Full,
    };
    let delivery = delivery(basis, setpoints);

    let passed = station.verify(&now, &delivery, Some(proof.private.clone()));
    station
        .follow(1, &now, Some(passed.await.unwrap()))
        .await
        .unwrap();
    assert!(
        rig.read("state/outputs/setpoints.csv")
            .contains("12:15:00Z,-2")
    );
    assert_eq!(rig.read("state/outputs/devices.csv").lines().count(), 5);
    // The archive needs nothing from the area's state, and may be moved.
    let moved = tempfile::tempdir().unwrap();
    fs::rename(rig.folder.path().join("archive"), moved.path().join("old")).unwrap();
    let archived = crate::reprove(&moved.path().join("old/cycle-1.proof")).unwrap();
    assert_eq!(*archived.summary(), summary);

    let restarted = Station::open("a", &station.config).unwrap();
    assert!(restarted.has_followed(start()));
    let next = restarted.input(&setting(1)).await.study.unwrap().day;
    assert!((0.95..=1.075).contains(&next.conditions.stores["shed"]));

    // Saving the next summary must not take the followed one's pages with it.
    restarted.summarise(&next, None).await.unwrap();
    let stray = restarted.solver.pages.join("stray");
    fs::write(&stray, "").unwrap();
    let saved = crate::Saved {
        version: 2,
        cycle: 2,
        quality: Quality::Full,
        at: start(),
    };
    restarted.progress(restarted.study(&now).files, Progress::Saved(saved));
    while stray.exists() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let restarted = Station::open("a", &station.config).unwrap();

    let alarm = |sun| {
        rig.put("profiles.csv", &forecast([1.0, sun, 1.0, 1.0]));
        restarted.inbox.scan();
        restarted.recheck(&setting(1)).unwrap();
        restarted.status.borrow().alarm.clone()
    };
    let cloud = alarm(0.25).unwrap();
    assert_eq!(cloud.period, start() + PERIOD);
    assert!((0.99..=1.51).contains(&cloud.shortfall_mw), "{cloud:?}");
    assert_eq!(alarm(1.0), None);

    // Had it stopped between the pass and following it, verifying afresh would give the same alarm.
    rig.put("profiles.csv", &forecast([1.0, 0.25, 1.0, 1.0]));
    let outcome = station.verify(&now, &delivery, Some(proof.private)).await;
    assert_eq!(outcome.err().unwrap().alarm, Some(cloud.into()));
}

#[tokio::test]
async fn a_fallback_that_cannot_be_held_gives_the_nearest_safe_exchange() {
    let rig = Rig::with_readings();
    let fallback = delivery(
        Basis::Fallback(FallbackReason::Missing),
        vec![vec![-5.0, 0.0]; 2],
    );
    let outcome = rig.station.verify(&setting(0), &fallback, None).await;
    let result = outcome.err().unwrap().verification;
    assert_eq!(result.verdict, Verdict::Failed);
    assert!(
        (result.nearest_safe.unwrap()[0] + 2.5).abs() < 0.05,
        "{result:?}"
    );
    rig.station.follow(1, &setting(0), None).await.unwrap();
    assert!(
        rig.read("state/outputs/schedule.json")
            .contains(r#""schedule_id":null"#)
    );
}

#[tokio::test]
async fn a_coarse_summary_comes_first_unless_little_is_left_to_prove() {
    let rig = Rig::with_readings();
    let day = (0..96).map(|period| format!("{},1\n", start() + PERIOD * period));
    rig.put(
        "profiles.csv",
        &format!("time,sun\n{}", String::from_iter(day)),
    );
    let setting = Setting {
        periods: 96,
        ..setting(0)
    };
    let case = rig.station.input(&setting).await.study.unwrap().day;
    let qualities = async || {
        let (sender, coarse) = oneshot::channel();
        let full = rig.station.summarise(&case, Some(sender)).await.unwrap();
        let proofs = coarse.await.into_iter().chain([full]);
        let quality = |proof: Proof| summary::Summary::decode(&proof.summary).unwrap().quality;
        proofs.map(quality).collect::<Vec<_>>()
    };
    assert_eq!(qualities().await, [Quality::Coarse, Quality::Full]);
    assert_eq!(qualities().await, [Quality::Full]);
}
