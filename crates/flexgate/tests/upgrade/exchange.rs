//! The stored exchange starts again under this build, with its old config files and new keys.

use std::fmt::Write;
use std::fs::{self, File};
use std::process::Child;
use std::time::{Duration, Instant};

use ledger::{AreaStatus, Enrol, Fallback, Limits, Overview, Terms, Verdict};
use protocol::calls::ReadSchedule;
use protocol::pki::Authority;
use protocol::{Client, Connection, Span};
use rstest::rstest;
use summary::{Basis, Digest, Quality};
use tokio::net::TcpSocket;

use crate::stored::{FIFTH, FIRST, FOURTH, Release, SECOND, SIXTH, Stored, THIRD};

const AREAS: [&str; 2] = ["east", "west"];
/// It was open when the files were saved, with a full summary of each area.
const OPEN_CYCLE: u64 = 17;
/// Only so that a stuck test ends with its logs.
const STUCK: Duration = Duration::from_secs(120);

pub fn reserve_port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    socket
}

/// For an area's config. Its stored documents and points keep their dates, and grow older with each day.
pub const AGELESS: &str =
    "max_age = { forecast_s = 3000000000, meter_s = 3000000000, charge_s = 3000000000 }\n";

pub struct Exchange {
    pub stored: Stored,
    pub admin: Client,
    running: Vec<(String, Child)>,
    /// Keeps other tests off its ports.
    ports: Vec<TcpSocket>,
}

impl Exchange {
    /// Starts the replicas and the scheduler.
    pub fn start(stored: Stored) -> Self {
        let ports = [(); 3].map(|()| reserve_port());
        let authority = Authority::create(&stored.path("ca")).unwrap();
        let replicas =
            (1..=3).map(|n| (format!("replica:{n}"), format!("registry-{n}/config.toml")));
        let areas = AREAS.map(|area| (format!("area:{area}"), format!("{area}/config.toml")));
        let others = [
            ("scheduler:scheduler".into(), "scheduler/config.toml".into()),
            ("admin:admin".into(), "flexgate.toml".into()),
        ];
        for (identity, config) in replicas.chain(areas).chain(others) {
            let (mut text, path) = (stored.read(&config), stored.path(&config));
            for (n, port) in (1..).zip(&ports) {
                let address = port.local_addr().unwrap();
                text = text.replace(&format!("\"127.0.0.1:748{n}\""), &format!("\"{address}\""));
            }
            if identity.starts_with("area:") {
                text.insert_str(0, AGELESS);
            }
            fs::write(&path, text).unwrap();
            let keys = path.with_file_name("keys");
            authority.issue(&identity.parse().unwrap(), &keys).unwrap();
        }
        let admin = Connection::read(&stored.path("flexgate.toml")).unwrap();
        let mut exchange = Self {
            admin: Client::connect(&admin).unwrap().giving_up_after(STUCK),
            stored,
            running: Vec::new(),
            ports: ports.into(),
        };
        exchange.run_replicas();
        exchange.run("scheduler", "scheduler");
        exchange
    }

    pub fn keep(&mut self, ports: impl IntoIterator<Item = TcpSocket>) {
        self.ports.extend(ports);
    }

    fn run_replicas(&mut self) {
        (1..=3).for_each(|n| self.run("registry", &format!("registry-{n}")));
    }

    fn stop(&mut self) {
        for (name, mut child) in self.running.drain(..) {
            child.kill().ok();
            child.wait().ok();
            // A test's output is shown only if it fails.
            println!("--- {name}\n{}", self.stored.read(&format!("{name}.log")));
        }
    }

    pub fn run(&mut self, role: &str, name: &str) {
        self.run_as(name, &format!("{role} --config {name}/config.toml"));
    }

    pub fn run_as(&mut self, name: &str, arguments: &str) {
        let log = File::create(self.stored.path(&format!("{name}.log"))).unwrap();
        let child = self.stored.command(arguments).stderr(log).spawn();
        self.running.push((name.into(), child.unwrap()));
    }

    /// Every record of the stored cycles, in words that don't depend on this build's types.
    async fn history(&self) -> String {
        let (admin, span) = (&self.admin, Span::cycles(0, OPEN_CYCLE - 1));
        let mut text = String::new();
        let mut line = |line: String| writeln!(text, "{}", line.trim_end()).unwrap();
        for ended in admin.cycles(span).await.unwrap() {
            let (cycle, id) = (ended.cycle.number, ended.schedule.map(|it| it.id));
            let id = id.map_or("skipped".into(), |id| id.to_string());
            line(format!(
                "cycle {cycle} {} {} {id}",
                ended.cycle.start, ended.at
            ));
            let schedule = admin.schedule(cycle).await;
            for part in schedule.iter().flat_map(|it| it.parts()) {
                let basis = match &part.basis {
                    Basis::Summary {
                        version, digest, ..
                    } => format!("{version} {digest}"),
                    Basis::Fallback(_) => "fallback".into(),
                };
                let (area, first) = (&part.area, &part.setpoints[0][..2]);
                line(format!(
                    "part {cycle} {area} {basis} {:?} {first:?}",
                    part.ties
                ));
            }
        }
        for area in AREAS {
            for it in admin.versions(area, span).await.unwrap() {
                let digest = Digest::of(&admin.fetch(&[it.digest]).await.unwrap()[0]);
                line(format!(
                    "version {area} {} {} {digest}",
                    it.number, it.cycle
                ));
            }
        }
        for it in admin.reports(None, span).await.unwrap() {
            let verdict = it.verification.verdict;
            line(format!("result {} {} {verdict}", it.cycle, it.area));
        }
        let mut events = admin.timeline(None, span).await.unwrap();
        for area in AREAS {
            let own = admin.timeline(Some(area), span).await.unwrap().into_iter();
            events.extend(own.filter(|event| event.area.is_some()));
        }
        for it in events {
            let (area, kind) = (it.area.unwrap_or("-".into()), serde_json::json!(it.kind));
            line(format!(
                "event {} {} {area} {kind} {}",
                it.revision, it.at, it.detail
            ));
        }
        text
    }

    pub async fn assert_whole(&self) {
        let history = self.history().await;
        for (found, stored) in history.lines().zip(self.stored.history.lines()) {
            assert_eq!(found, stored);
        }
        assert_eq!(history.lines().count(), self.stored.history.lines().count());
        for (_, id) in self.stored.schedules() {
            let said = self.stored.succeed(&format!("audit {id} --timeout 120"));
            assert!(said.contains("meet every facet and link"), "{said}");
        }
        // Only a scheduler is given the grid's part too, and so the very bytes.
        let scheduler = Connection::read(&self.stored.path("scheduler/config.toml")).unwrap();
        let scheduler = Client::connect(&scheduler).unwrap().giving_up_after(STUCK);
        let span = Span::cycles(0, OPEN_CYCLE - 1);
        for ended in self.admin.cycles(span).await.unwrap() {
            let cycle = ended.cycle.number;
            if let Some(published) = ended.schedule {
                let read = scheduler.call(ReadSchedule { cycle }).await.unwrap();
                assert_eq!(Digest::of(&read.payload), published.payload);
            }
        }
    }

    pub async fn until(&self, holds: impl Fn(&Overview) -> bool) -> Overview {
        let started = Instant::now();
        loop {
            let overview = self.admin.overview().await.unwrap();
            if holds(&overview) {
                return overview;
            }
            assert!(started.elapsed() < STUCK, "{overview:#?}");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Waits until every area has a current full summary that is newer than its last in `before`.
    async fn saved_since(&self, before: &Overview) -> Overview {
        let number = |area: &AreaStatus| area.last_version.as_ref().unwrap().number;
        let is_saved =
            |(new, old): (&AreaStatus, _)| number(new) > number(old) && new.waiting_since.is_none();
        self.until(|it| it.areas.iter().zip(&before.areas).all(is_saved))
            .await
    }

    pub async fn publish(&self, cycle: u64) {
        self.admin.close(cycle).await.unwrap();
        self.until(|it| it.cycle.number > cycle).await;
    }

    /// Every area passed the cycle's schedule under a summary, and wrote its outputs.
    pub async fn assert_passed(&self, cycle: u64) {
        let overview = self.until(|it| it.areas.iter().all(|area| area.results_owed == 0));
        for area in overview.await.areas {
            let report = area.last_report.unwrap();
            assert_eq!(
                (report.cycle, report.verification.verdict),
                (cycle, Verdict::Passed),
                "{report:?}"
            );
            let outputs = format!("{}/state/outputs/schedule.json", area.area);
            let id = report.schedule_id.to_string();
            self.until(|_| self.stored.read(&outputs).contains(&id))
                .await;
        }
        let schedule = self.admin.schedule(cycle).await.unwrap();
        assert!(
            schedule
                .parts()
                .iter()
                .all(|part| part.basis.reason().is_none())
        );
        self.stored
            .succeed(&format!("audit {} --timeout 120", schedule.id()));
    }

    /// Delivers meter readings for the open cycle, and waits for full summaries of it. The charges
    /// are projected from the stored readings, along the stored record of what was followed.
    pub async fn prepare(&self) -> Overview {
        let now = self.admin.overview().await.unwrap().cycle.start;
        let copies = ["east", "west", "standby"].into_iter();
        for area in copies.filter(|it| self.stored.path(it).exists()) {
            let name = format!("{area}/input/meter@{}.csv", now.as_second());
            let text = format!("time,p_mw,q_mvar\n{now},1.1,0.45\n");
            fs::write(self.stored.path(&name), text).unwrap();
            fs::write(self.stored.path(&format!("{name}.ready")), "").unwrap();
        }
        let is_ready = |area: &AreaStatus| {
            area.metered_at == now
                && matches!(
                    area.basis,
                    Basis::Summary {
                        quality: Quality::Full,
                        ..
                    }
                )
        };
        self.until(|it| it.areas.iter().all(is_ready)).await
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        self.stop();
    }
}

/// The open gate closes on the old summaries. The areas then start, and must verify that schedule
/// from the proofs in their old state. The gate after it is on summaries of this build.
async fn carry_on(stored: Stored) -> Exchange {
    // The first release made its summaries for chargers that are on plan, so these are read to be.
    for area in AREAS.iter().filter(|_| stored.history == FIRST.history) {
        let file = format!("{area}/input/charge.csv");
        let rows = stored.read(&file) + "2024-06-01T13:00:00Z,cars,0\n";
        fs::write(stored.path(&file), rows).unwrap();
    }
    let mut exchange = Exchange::start(stored);
    exchange.assert_whole().await;
    let before = exchange.admin.overview().await.unwrap();
    exchange.publish(OPEN_CYCLE).await;
    AREAS.iter().for_each(|area| exchange.run("area", area));
    exchange.assert_passed(OPEN_CYCLE).await;

    let after = exchange.prepare().await;
    for (before, after) in before.areas.into_iter().zip(after.areas) {
        let [old, new] = [before, after].map(|area| area.last_version.unwrap());
        assert!(new.number > old.number, "{old:?} and then {new:?}");
        assert_eq!(new.ties["t1"], "west");
    }
    exchange.publish(OPEN_CYCLE + 1).await;
    exchange.assert_passed(OPEN_CYCLE + 1).await;
    for cycle in [1, OPEN_CYCLE, OPEN_CYCLE + 1] {
        let proof = format!("reprove east/archive/cycle-{cycle}.proof");
        exchange.stored.succeed(&proof);
    }
    exchange
}

#[rstest]
#[tokio::test]
async fn an_old_exchange_carries_on_and_its_history_outlives_a_restart_and_a_wipe(
    #[values(FIRST, SECOND, THIRD, FOURTH, FIFTH, SIXTH)] release: Release,
) {
    let mut exchange = carry_on(Stored::unpack(release)).await;
    exchange.stop();
    fs::remove_dir_all(exchange.stored.path("registry-3/state")).unwrap();
    exchange.run_replicas();
    exchange.assert_whole().await;

    // The wiped replica has copied pages of both builds, and a backup of it walks them all.
    let started = Instant::now();
    let mut back_up = exchange
        .stored
        .command("admin back-up registry-3/state copy");
    while !back_up.output().unwrap().status.success() {
        assert!(started.elapsed() < STUCK, "{:?}", back_up.output());
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

/// Its record has a charger that is never read behind its plan, which its summary overlooked.
#[tokio::test]
async fn no_schedule_passes_on_the_leeway_that_the_first_release_had_used_up() {
    let mut exchange = Exchange::start(Stored::unpack(FIRST));
    exchange.publish(OPEN_CYCLE).await;
    exchange.run("area", "east");
    let overview = exchange.until(|it| it.areas[0].results_owed == 0).await;
    let result = overview.areas[0].last_report.clone().unwrap().verification;
    assert_eq!(result.verdict, Verdict::Failed);
    assert!(
        result.detail.contains("the energy limit of cars"),
        "{result:?}"
    );
}

/// In the changelog's order: the replicas, then the areas, and only then any new terms.
#[tokio::test]
async fn an_upgraded_area_that_is_enrolled_anew_stays_off_its_fallback() {
    let mut exchange = Exchange::start(Stored::unpack(SECOND));
    let stored = exchange.prepare().await;
    AREAS.iter().for_each(|area| exchange.run("area", area));
    let before = exchange.saved_since(&stored).await;
    for area in &before.areas {
        let narrower = Limits::either_way(area.terms.limits().p_mw[1] - 1.0);
        let enrol = Enrol {
            area: area.area.clone(),
            operator: area.operator.clone(),
            terms: Terms {
                limits: Some(narrower),
                ..area.terms.clone()
            },
            fallback: Fallback::default(),
        };
        exchange.admin.call(enrol).await.unwrap();
    }
    // No input changes, so only the enrolment can call for another summary.
    exchange.saved_since(&before).await;
    exchange.publish(OPEN_CYCLE).await;
    exchange.assert_passed(OPEN_CYCLE).await;
}

pub fn restore_all(stored: &Stored) {
    for n in 1..=3 {
        fs::remove_dir_all(stored.path(&format!("registry-{n}/state"))).unwrap();
        stored.succeed(&format!("admin restore backup registry-{n}/state"));
    }
}

#[rstest]
#[case(THIRD, "backup/backup-1.log")]
#[case(FOURTH, "backup/backup-v6-1.log")]
#[case(FIFTH, "backup/backup-v7-1.log")]
#[tokio::test]
async fn a_backup_with_two_old_logs_restores_and_takes_a_later_one(
    #[case] release: Release,
    #[case] old_log: &str,
) {
    let stored = Stored::unpack(release);
    restore_all(&stored);
    let mut exchange = carry_on(stored).await;
    (exchange.stored).succeed("admin back-up registry-1/state backup --after-restore");
    assert!(!exchange.stored.path(old_log).exists());
    exchange.stop();
    restore_all(&exchange.stored);
    exchange.run_replicas();
    exchange.assert_whole().await;
    exchange.admin.schedule(OPEN_CYCLE).await.unwrap();
}

#[rstest]
#[tokio::test]
async fn an_old_backup_restores_and_takes_a_later_one(#[values(FIRST, SECOND)] release: Release) {
    let stored = Stored::unpack(release);
    let later_old_log = fs::read(stored.path("registry-1/state/raft.log")).unwrap();
    restore_all(&stored);
    let mut too_soon = stored.command("admin back-up backup copy");
    let refusal = String::from_utf8(too_soon.output().unwrap().stderr).unwrap();
    assert!(refusal.contains("an earlier release wrote it"), "{refusal}");

    let exchange = carry_on(stored).await;
    let stored = &exchange.stored;
    stored.succeed("admin back-up registry-1/state backup --after-restore");
    assert!(!stored.path("backup/raft.log").exists());

    // The upgrade is abandoned, and the old release backs up here again.
    let is_old = |said: String| said.contains("as far as entry 208,");
    assert!(!is_old(stored.succeed("admin restore backup upgraded")));
    fs::write(stored.path("backup/raft.log"), later_old_log).unwrap();
    assert!(is_old(stored.succeed("admin restore backup taken-back")));
}

/// Runs on until all that the release stored has moved, to this store and a folder.
async fn start_moving(stored: Stored, store: &str) -> Exchange {
    fs::create_dir(stored.path("spare")).unwrap();
    for config in (1..=3).map(|n| format!("registry-{n}/config.toml")) {
        let stores =
            format!("[[history.stores]]\n{store}\n[[history.stores]]\nfolder = '../spare'");
        let text = format!(
            "{}\n[history]\nkeep_cycles = 4\n{stores}",
            stored.read(&config)
        );
        fs::write(stored.path(&config), text).unwrap();
    }
    let exchange = Exchange::start(stored);
    for cycle in OPEN_CYCLE..OPEN_CYCLE + 5 {
        exchange.publish(cycle).await;
    }
    let has_moved =
        || (exchange.stored.succeed("status")).contains("before cycle 18 is in the stores");
    exchange.until(|_| has_moved()).await;
    exchange
}

/// The same, and then leaves it nowhere but in this store.
async fn move_whole(stored: Stored, store: &str) {
    // See the next test.
    for other in ["registry-2/state/raft.log", "registry-3/state/raft.log"] {
        fs::copy(stored.path("registry-1/state/raft.log"), stored.path(other)).unwrap();
    }
    let disk = disk::RealDisk::open(stored.path("registry-1/state")).unwrap();
    let old = registry::Packs::list(&disk).unwrap();
    let mut exchange = start_moving(stored, store).await;
    // Since 0.4.0 the history has the schedulers' inputs, and those in force must stay on the replicas.
    let inputs = exchange.admin.inputs().await.unwrap();
    let is_in_force = |digest: &Digest| inputs.digests().any(|it| it.1 == *digest);
    let is_cleared = || {
        let held = registry::Packs::list(&disk).unwrap();
        old.iter().all(|it| held.contains(it) == is_in_force(it))
    };
    exchange.until(|_| is_cleared()).await;
    let said = exchange
        .stored
        .succeed("admin back-up registry-1/state copy");
    assert!(said.contains("is left to the stores"), "{said}");

    exchange.stop();
    fs::remove_dir_all(exchange.stored.path("backup")).unwrap();
    fs::rename(exchange.stored.path("copy"), exchange.stored.path("backup")).unwrap();
    restore_all(&exchange.stored);
    fs::remove_dir_all(exchange.stored.path("spare")).unwrap();
    exchange.run_replicas();
    exchange.assert_whole().await;
    let says = |words| exchange.stored.succeed("status").contains(words);
    exchange
        .until(|_| says("spare: there is no such folder"))
        .await;
    fs::create_dir(exchange.stored.path("spare")).unwrap();
    exchange.until(|_| says("which were mended")).await;
}

/// These files were made with small pages. This build fills large ones from each replica's own
/// snapshot on, so their pages differ, as those of real replicas never should.
#[tokio::test]
async fn replicas_whose_pages_differ_each_keep_what_their_own_name() {
    let stored = Stored::unpack(FIRST);
    fs::create_dir(stored.path("store")).unwrap();
    let exchange = start_moving(stored, "folder = '../store'").await;
    tokio::time::sleep(Duration::from_secs(4)).await;
    exchange.assert_whole().await;
    for n in 1..=3 {
        (exchange.stored).succeed(&format!("admin back-up registry-{n}/state copy-{n}"));
    }
}

#[rstest]
#[tokio::test]
async fn an_old_history_moves_whole_to_folders(
    #[values(FIRST, SECOND, THIRD, FOURTH, FIFTH, SIXTH)] release: Release,
) {
    let stored = Stored::unpack(release);
    fs::create_dir(stored.path("store")).unwrap();
    move_whole(stored, "folder = '../store'").await;
}

#[rstest]
#[tokio::test]
#[ignore = "needs an S3 server"]
async fn s3_takes_an_old_history_whole(
    #[values(FIRST, SECOND, THIRD, FOURTH, FIFTH, SIXTH)] release: Release,
) {
    let bucket = std::env::var("TEST_S3_STORE").unwrap();
    let store = format!("{bucket}\nprefix = '{:x}'", rand::random::<u64>());
    move_whole(Stored::unpack(release), &store).await;
}

/// Starts an area whose stored archive is old enough to leave for this store. Returns its proofs' names.
fn archive_to(exchange: &mut Exchange, store: &str) -> Vec<String> {
    let stored = &exchange.stored;
    let config = stored.read("east/config.toml");
    let config = format!("archive_days = 30\n{config}\n[archive_store]\n{store}");
    fs::write(stored.path("east/config.toml"), config).unwrap();
    let mut names = Vec::new();
    for folder in ["east/archive", "east/archive/pages"] {
        for file in fs::read_dir(stored.path(folder))
            .unwrap()
            .map(Result::unwrap)
        {
            let long_ago = std::time::SystemTime::UNIX_EPOCH;
            File::open(file.path())
                .unwrap()
                .set_modified(long_ago)
                .unwrap();
            names.extend(
                file.file_name()
                    .into_string()
                    .ok()
                    .filter(|it| it.ends_with(".proof")),
            );
        }
    }
    exchange.run("area", "east");
    names
}

async fn assert_retrieved(exchange: &Exchange, names: &[String]) {
    let stored = &exchange.stored;
    let is_pruned = || {
        let mut pages = fs::read_dir(stored.path("east/archive/pages")).unwrap();
        let is_old = |it: fs::Metadata| {
            it.modified()
                .unwrap()
                .elapsed()
                .is_ok_and(|it| it > 10 * STUCK)
        };
        let old = pages
            .by_ref()
            .filter(|it| it.as_ref().unwrap().metadata().is_ok_and(is_old));
        old.count() < names.len() / 2
            && (names.iter()).all(|it| !stored.path(&format!("east/archive/{it}")).exists())
    };
    exchange.until(|_| is_pruned()).await;
    for name in names {
        stored.succeed(&format!(
            "retrieve {name} --config east/config.toml --out {name}.d"
        ));
        stored.succeed(&format!("reprove {name}.d/{name}"));
    }
}

#[rstest]
#[tokio::test]
async fn an_old_archive_moves_whole_but_not_while_its_store_is_away(
    #[values(FIRST, SECOND, THIRD, FOURTH, FIFTH, SIXTH)] release: Release,
) {
    let mut exchange = Exchange::start(Stored::unpack(release));
    let names = archive_to(&mut exchange, "folder = '../proofs'");
    let status = || exchange.stored.read("east/state/status.json");
    exchange
        .until(|_| status().contains("there is no such folder"))
        .await;
    exchange
        .stored
        .succeed("reprove east/archive/cycle-1.proof");
    exchange.stop();
    fs::create_dir(exchange.stored.path("proofs")).unwrap();
    exchange.run_replicas();
    exchange.run("area", "east");
    assert_retrieved(&exchange, &names).await;
}

#[tokio::test]
async fn an_archive_store_that_is_changed_or_emptied_gets_every_proof() {
    let mut exchange = Exchange::start(Stored::unpack(THIRD));
    let (config, root) = (
        exchange.stored.read("east/config.toml"),
        exchange.stored.path(""),
    );
    let files = fs::read_dir(root.join("east/archive")).unwrap();
    let names = files.map(|it| it.unwrap().file_name().into_string().unwrap());
    let names = Vec::from_iter(names.filter(|it| it.ends_with(".proof")));
    assert!(names.len() > 2);
    for store in ["first", "second", "second"] {
        fs::remove_dir_all(root.join(store)).ok();
        fs::create_dir(root.join(store)).unwrap();
        let config = format!("{config}\n[archive_store]\nfolder = '../{store}'");
        fs::write(root.join("east/config.toml"), config).unwrap();
        exchange.run("area", "east");
        let has = |name: &String| root.join(store).join("east").join(name).exists();
        exchange.until(|_| names.iter().all(has)).await;
        exchange.stop();
        exchange.run_replicas();
    }
    (exchange.stored).succeed("retrieve cycle-2.proof --config east/config.toml --out back");
    exchange.stored.succeed("reprove back/cycle-2.proof");
}

#[tokio::test]
#[ignore = "needs an S3 server"]
async fn s3_takes_an_old_archive_whole() {
    let bucket = std::env::var("TEST_S3_STORE").unwrap();
    let mut exchange = Exchange::start(Stored::unpack(THIRD));
    let names = archive_to(&mut exchange, &bucket);
    assert_retrieved(&exchange, &names).await;
}
