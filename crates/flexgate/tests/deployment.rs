//! Runs the manual's commands on free ports, by the scripts in `deployment/`, and then reads back what
//! happened at every gate.

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use ledger::{EventKind, Verdict};
use protocol::{Client, Connection, Span};
use summary::FallbackReason;

const READER: &str = include_str!("deployment/reader.sh");
const EXAMPLE: &str = include_str!("deployment/example.sh");
const PATHS: &str = include_str!("deployment/paths.sh");
const TRIAL: &str = include_str!("deployment/trial.sh");
const STANDBY: &str = include_str!("deployment/standby.sh");
const OPERATIONS: &str = include_str!("deployment/operations.sh");
/// Only so that a stuck script ends with its log.
const STUCK: Duration = Duration::from_mins(10);

/// The guides use ports 7401 to 7407. This gives other tens, below the range that the kernel hands out.
fn free_tens(from: u16) -> u16 {
    let is_free =
        |tens: &u16| (1..=7).all(|n| TcpListener::bind(("127.0.0.1", tens * 10 + n)).is_ok());
    let first = from + (std::process::id() % 600) as u16;
    (first..).find(is_free).unwrap()
}

/// The shell. Dropping it ends everything that it started.
struct Session(Child);

impl Drop for Session {
    fn drop(&mut self) {
        let end_group = format!("kill -KILL -- -{}", self.0.id());
        _ = Command::new("bash").args(["-c", &end_group]).status();
        _ = self.0.wait();
    }
}

fn follow_the_guides(scripts: &[&str], ports: u16, top: &Path) -> Session {
    let program = Path::new(env!("CARGO_BIN_EXE_flexgate"));
    let folder = program.parent().unwrap().display();
    let log = File::create(top.join("session")).unwrap();
    let shell = Command::new("bash")
        .args(["-euc", &format!("{READER}{}", scripts.concat())])
        .env("DOCS", concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs"))
        .env("PORTS", free_tens(ports).to_string())
        .env(
            "PATH",
            format!("{folder}:{}", std::env::var("PATH").unwrap()),
        )
        .current_dir(top)
        .stdout(log.try_clone().unwrap())
        .stderr(log)
        .process_group(0)
        .spawn();
    let mut session = Session(shell.unwrap());
    let started = Instant::now();
    while session.0.try_wait().unwrap().is_none() && started.elapsed() < STUCK {
        std::thread::sleep(Duration::from_millis(100));
    }
    // A test's output is shown only if it fails.
    for log in [
        "a001/log",
        "a002/log",
        "scheduler-1/log",
        "registry-1/log",
        "session",
    ] {
        let text = fs::read_to_string(top.join(log)).unwrap_or_default();
        println!("--- {log}\n{text}");
    }
    let status = session.0.try_wait().unwrap();
    assert!(status.is_some_and(|it| it.success()), "{status:?}");
    session
}

#[test]
fn both_paths_reach_a_verified_schedule_word_for_word() {
    let top = tempfile::tempdir().unwrap();
    let _session = follow_the_guides(&[PATHS], 2400, top.path());
    let said = fs::read_to_string(top.path().join("session")).unwrap();
    assert!(said.contains("with 0 of 1 areas on fallback"));
}

#[test]
fn the_example_gives_the_figures_on_its_page() {
    let top = tempfile::tempdir().unwrap();
    let _session = follow_the_guides(&[EXAMPLE], 3100, top.path());
    let said = fs::read_to_string(top.path().join("session")).unwrap();
    let cell = |row: &str, column: usize| -> f64 {
        let line = said.lines().find(|it| it.starts_with(row)).unwrap();
        line.split(',').nth(column).unwrap().parse().unwrap()
    };
    // A page's figure is rounded, and a set may differ by its tolerance.
    for (row, column, on_page, within) in [
        ("2027-06-01T08:00:00Z,dairy", 2, 2.96, 0.02),
        ("2027-06-01T08:00:00Z,roofs", 2, 0.5, 0.005),
        ("valley-power,village", 3, 2.51, 0.005),
        ("valley-power,village", 4, 0.56, 0.02),
        ("valley-power,village", 6, 9.78, 0.1),
    ] {
        let found = cell(row, column);
        assert!((found - on_page).abs() <= within, "{row}: {found}");
    }
}

#[test]
fn a_standby_takes_over_and_hands_back_as_written() {
    let top = tempfile::tempdir().unwrap();
    let _session = follow_the_guides(&[TRIAL, STANDBY], 1000, top.path());
    let said = fs::read_to_string(top.path().join("session")).unwrap();
    assert!(said.contains("a001: handed over"));
}

#[tokio::test]
async fn the_guides_work_as_written_and_no_gate_is_missed() {
    let top = tempfile::tempdir().unwrap();
    let top = top.path();
    let _session = follow_the_guides(&[TRIAL, OPERATIONS], 1700, top);
    let said = fs::read_to_string(top.join("session")).unwrap();
    for line in [
        "ok  the setpoints of 2 areas meet every facet and link",
        "--  1 other areas not checked",
        "ok  the summary of a001 is proved again",
    ] {
        assert!(said.contains(line), "the audits should say {line:?}");
    }

    // The guides end by restoring a backup, so this also shows that it held the whole history.
    let admin = Connection::read(&top.join("northmark/flexgate.toml")).unwrap();
    let admin = Client::connect(&admin).unwrap().giving_up_after(STUCK);
    let cycles = admin.cycles(Span::ALL).await.unwrap();
    let (mut held, mut withdrawn) = (0, 0);
    for (ended, number) in cycles.iter().zip(1..) {
        assert_eq!(ended.cycle.number, number);
        assert!(ended.schedule.is_some(), "cycle {number} was skipped");
        for part in admin.schedule(number).await.unwrap().parts() {
            match (&*part.area, part.basis.reason()) {
                (_, None) => {}
                ("a002", Some(FallbackReason::Manual)) => held += 1,
                // A reading can arrive just as a gate closes.
                (_, Some(FallbackReason::Withdrawn)) => withdrawn += 1,
                (area, reason) => panic!("{area} fell back in cycle {number}: {reason:?}"),
            }
        }
    }
    assert!(cycles.len() >= 8 && held > 0 && withdrawn <= 2);

    // The last cycles' results may have come after the backup.
    let settled = cycles.len() as u64 - 2;
    let reports = admin.reports(Some("a001"), Span::cycles(1, settled)).await;
    let reports = reports.unwrap();
    let passed = reports
        .iter()
        .filter(|it| it.verification.verdict == Verdict::Passed);
    assert_eq!(passed.count() as u64, settled, "{reports:#?}");

    let events = admin.timeline(None, Span::ALL).await.unwrap();
    let count = |kind| events.iter().filter(|event| event.kind == kind).count();
    assert_eq!(
        count(EventKind::Revoked),
        2 * 4,
        "three rotated, and replica 5's: each by serial number, and by identity"
    );
    assert!(
        count(EventKind::Upkeep) >= 2,
        "a replica left, and one joined"
    );
    let survey = admin.survey(STUCK).await;
    let members = survey.best().unwrap().members.iter().map(|it| it.id);
    assert!(members.eq([1, 2, 3, 4, 6]));

    let mistyped = Command::new(env!("CARGO_BIN_EXE_flexgate"))
        .args(["admin", "remove-replica", "7"])
        .current_dir(top.join("northmark"))
        .output();
    let complaint = String::from_utf8(mistyped.unwrap().stderr).unwrap();
    assert!(complaint.contains("not among the members"), "{complaint}");
}
