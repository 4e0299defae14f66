//! Two schedulers, each with a folder of its own.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::time::Duration;

use disk::{Format, RealDisk};
use documents::{Answer, Holdings};
use protocol::calls::Ping;
use summary::Digest;

use crate::rig::{AREAS, PERIODS, Rig, START, eventually, free_address, http, stand_in};

const OUTAGES: &str = "outages.csv";

fn outage(row: u32) -> String {
    format!("element,row,from,until\ngenerator,{row},,\n")
}

/// Returns the addresses of its API and its `/health`.
fn start_apart(rig: &Rig) -> [SocketAddr; 2] {
    let [api, health] = [(); 2].map(|()| free_address());
    fs::create_dir_all(rig.inputs("two")).unwrap();
    rig.scheduler("two", |config| {
        (config.listen, config.metrics) = (Some(api), Some(health));
    });
    [api, health]
}

async fn with_one_scheduler() -> Rig {
    let rig = Rig::new().await;
    fs::write(rig.path(OUTAGES), outage(2)).unwrap();
    rig.scheduler("one", |_| {});
    rig.client("admin:admin").watch_inputs(0).await.unwrap();
    rig
}

#[tokio::test]
async fn a_standby_with_an_empty_folder_takes_an_outage_for_the_active_one() {
    let rig = with_one_scheduler().await;
    let ([api, health], admin) = (start_apart(&rig), rig.client("admin:admin"));
    let token = rig.text("two/api-token").await;
    let send = async |row| http(api, "PUT /inputs/outages.csv", &token, &outage(row)).await;
    assert!(send(99).await.contains("rows run from 1 to 4"));
    // It is healthy afterwards only if its forecast has the next cycle too.
    let rows = (0..=PERIODS as i32).map(|it| format!("{},1\n", START + grid::PERIOD * it));
    let forecast = format!("time,load\n{}", String::from_iter(rows));
    let sent = http(api, "PUT /inputs/profiles.csv", &token, &forecast).await;
    assert!(sent.contains(" 200 "), "{sent}");
    assert!(send(1).await.contains(" 200 "));
    admin.close(1).await.unwrap();
    let version = rig.ended(1).await.schedule.unwrap().inputs.unwrap();
    let used = admin.inputs_at(version).await.unwrap();
    assert_eq!(admin.fetch_inputs(&used).await.unwrap()[OUTAGES], outage(1));
    let whole: serde_json::Value = rig.text("one/schedule.json").await.parse().unwrap();
    assert_eq!(whole["generators"][0]["p_mw"][0], 0.0);
    assert!(http(health, "GET /health", "", "").await.contains(" 200 "));
}

#[tokio::test]
async fn the_standby_solves_ahead_as_well() {
    let rig = with_one_scheduler().await;
    let metrics = free_address();
    rig.scheduler("two", |it| {
        (it.metrics, it.standby_waits) = (Some(metrics), Some(false))
    });
    for area in AREAS {
        rig.submit(&stand_in(area)).await;
    }
    eventually(async || {
        let text = http(metrics, "GET /metrics", "", "").await;
        (text.contains("_active 0\n") && text.contains("_solving_ahead 1\n")).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_new_machines_copy_of_an_unknown_folder_raises_an_alarm_and_undoes_nothing() {
    let rig = with_one_scheduler().await;
    fs::create_dir(rig.inputs("two")).unwrap();
    for name in ["transmission.m", "interfaces.csv"] {
        fs::copy(rig.path(name), rig.inputs("two").join(name)).unwrap();
    }
    fs::write(rig.inputs("two").join(OUTAGES), outage(3)).unwrap();
    let [_, health] = start_apart(&rig);
    let (admin, area) = (rig.client("admin:admin"), rig.client("area:a"));
    let alarm =
        eventually(async || admin.call(Ping {}).await.unwrap().scheduler_alarms.pop()).await;
    assert!(
        alarm.starts_with("two: outages.csv: a plain name in the folder is not taken"),
        "{alarm}"
    );
    assert!(
        area.call(Ping {})
            .await
            .unwrap()
            .scheduler_alarms
            .is_empty()
    );
    assert!(http(health, "GET /health", "", "").await.contains(" 503 "));
    let inputs = admin.inputs().await.unwrap();
    assert_eq!(
        inputs.files[OUTAGES].digest,
        Some(Digest::of(outage(2).as_bytes()))
    );
    assert!(inputs.files["profiles.csv"].digest.is_some());

    let (folder, files) = (
        rig.inputs("two"),
        [(OUTAGES.into(), outage(3).as_bytes().into())],
    );
    let deliver = move || documents::deliver(&RealDisk::open(folder)?, &files);
    let answers = tokio::task::spawn_blocking(deliver).await.unwrap().unwrap();
    assert_eq!(answers[0].1, Answer::Accepted);
    assert_eq!(in_force(&rig, OUTAGES).await, outage(3));
}

async fn in_force(rig: &Rig, file: &str) -> String {
    let admin = rig.client("admin:admin");
    let files = admin.fetch_inputs(&admin.inputs().await.unwrap()).await;
    String::from_utf8(files.unwrap()[file].to_vec()).unwrap()
}

async fn says(health: SocketAddr, text: &str) {
    eventually(async || {
        http(health, "GET /health", "", "")
            .await
            .contains(text)
            .then_some(())
    })
    .await;
}

#[tokio::test]
async fn the_highest_revision_stands_whichever_scheduler_had_it() {
    let rig = with_one_scheduler().await;
    let [api, health] = start_apart(&rig);
    let token = rig.text("two/api-token").await;
    let put = async |name: &str, row| {
        http(api, &format!("PUT /inputs/{name}"), &token, &outage(row)).await
    };
    for (name, row) in [("outages@5.csv", 1), ("outages@7.csv", 3)] {
        rig.drop_in("one", name, &outage(row));
        assert_eq!(rig.ack("one", name).await, "200 accepted\n");
    }
    for (name, row, code) in [
        ("outages@5.csv", 1, " 200 "),
        ("outages@7.csv", 3, " 200 "),
        ("outages@7.csv", 4, " 409 "),
        ("outages@6.csv", 4, " 409 "),
        ("Outages@8.csv", 4, " 422 "),
    ] {
        let said = put(name, row).await;
        assert!(said.contains(code), "{name}: {said}");
    }
    rig.drop_in("two", "outages@4.csv", &outage(4));
    assert!(rig.ack("two", "outages@4.csv").await.starts_with("409"));
    says(health, "revision 7 from").await;
    assert_eq!(in_force(&rig, OUTAGES).await, outage(3));

    // A correction is above the feed's last, and below its next.
    assert!(put(OUTAGES, 4).await.contains(" 200 "));
    assert_eq!(in_force(&rig, OUTAGES).await, outage(4));
    rig.drop_in("one", "outages@8.csv", &outage(1));
    assert_eq!(rig.ack("one", "outages@8.csv").await, "200 accepted\n");
    assert_eq!(in_force(&rig, OUTAGES).await, outage(1));
    says(health, " 200 ").await;
}

#[tokio::test]
async fn a_backlog_goes_in_order_past_an_invalid_document() {
    let rig = with_one_scheduler().await;
    let rows = [1, 99, 3, 4];
    let names = [8, 9, 10, 11].map(|it| format!("outages@{it}.csv"));
    (names.iter().zip(rows)).for_each(|(name, row)| rig.drop_in("two", name, &outage(row)));
    let [_, health] = start_apart(&rig);
    for (name, code) in names.iter().zip(["200", "422", "200", "200"]) {
        eventually(async || (!rig.ack("two", name).await.starts_with("202")).then_some(())).await;
        assert!(rig.ack("two", name).await.starts_with(code), "{name}");
    }
    assert_eq!(in_force(&rig, OUTAGES).await, outage(4));
    says(health, " 200 ").await;
    let disk = RealDisk::open(rig.inputs("two")).unwrap();
    eventually(async || (Holdings::read(&disk).unwrap().documents().count() == 1).then_some(()))
        .await;
}

#[tokio::test]
async fn outages_that_came_before_a_case_that_moves_their_rows_are_refused() {
    let (rig, health) = (Rig::new().await, free_address());
    rig.scheduler("one", |config| config.metrics = Some(health));
    let admin = rig.client("admin:admin");
    let first = admin.watch_inputs(0).await.unwrap().version;
    let text = rig.text("transmission.m").await;
    let mut case = grid::matpower::Case::parse("", text.as_bytes()).unwrap();
    case.generators.rotate_left(1);
    // Its date stands in for a cut that kept the outages from the registry until now.
    let change = protocol::calls::FileChange {
        content: Some(case.to_text("turned").into()),
        revision: None,
        dated: jiff::Timestamp::now() + std::time::Duration::from_hours(1),
        is_late: false,
    };
    let changes = [("transmission.m".into(), change)].into();
    admin.deliver_inputs(first, changes).await.unwrap();
    rig.deliver(OUTAGES, &outage(1));
    eventually(async || {
        assert!(!admin.inputs().await.unwrap().files.contains_key(OUTAGES));
        let said = http(health, "GET /health", "", "").await;
        said.contains("it came before the transmission.m")
            .then_some(())
    })
    .await;
}

/// Saves the rig's files as release 0.3.0 did, with no receipts.
fn save_as_in_force(rig: &Rig) {
    // Each file is the first kind of contents, its bytes, and its date.
    let read = |name| {
        (
            name,
            (0_u32, fs::read(rig.path(name)).unwrap(), Duration::ZERO),
        )
    };
    let index =
        BTreeMap::from(["transmission.m", "interfaces.csv", "profiles.csv", OUTAGES].map(read));
    let (name, disk) = (
        "inputs in force",
        RealDisk::open(rig.path("one/in-force")).unwrap(),
    );
    Format { name, version: 1 }
        .save(&disk, "index", &index)
        .unwrap();
}

#[tokio::test]
async fn with_an_empty_registry_a_case_that_moves_an_outage_is_judged_by_the_saved_files() {
    let (rig, health) = (Rig::new().await, free_address());
    fs::write(rig.path(OUTAGES), outage(2)).unwrap();
    save_as_in_force(&rig);
    let right = rig.text("transmission.m").await;
    let mut case = grid::matpower::Case::parse("", right.as_bytes()).unwrap();
    case.generators.rotate_left(1);
    rig.deliver("transmission.m", &case.to_text("turned"));

    rig.scheduler("one", |config| config.metrics = Some(health));
    let first = rig.client("admin:admin").watch_inputs(0).await.unwrap();
    assert_eq!(
        first.files["transmission.m"].digest,
        Some(Digest::of(right.as_bytes()))
    );
    says(health, "transmission.m: a plain name").await;
    assert_eq!(in_force(&rig, "transmission.m").await, right);
    fs::remove_file(rig.inputs("one").join("transmission.m")).unwrap();
    says(health, " 200 ").await;
}

#[tokio::test]
async fn a_list_that_came_during_the_stop_for_an_upgrade_waits_with_an_alarm() {
    let rig = Rig::new().await;
    rig.deliver(OUTAGES, &outage(2));
    rig.scheduler("two", |_| {});
    let (admin, health) = (rig.client("admin:admin"), free_address());
    let first = admin.watch_inputs(0).await.unwrap().version;
    save_as_in_force(&rig);
    rig.deliver(OUTAGES, &outage(3));
    rig.scheduler("one", |config| config.metrics = Some(health));
    says(health, "outages.csv: a plain name").await;
    eventually(async || (!rig.path("one/in-force").exists()).then_some(())).await;
    assert_eq!(admin.inputs().await.unwrap().version, first);
    let left = fs::read_to_string(rig.inputs("one").join(OUTAGES));
    assert_eq!(left.unwrap(), outage(3));
}

#[tokio::test]
async fn what_an_administrator_delivers_is_judged_as_if_it_had_been_put() {
    let rig = with_one_scheduler().await;
    let admin = rig.client("admin:admin");
    let first = admin.inputs().await.unwrap();
    let interfaces = fs::read_to_string(rig.path("interfaces.csv")).unwrap();
    let short = Vec::from_iter(interfaces.lines().take(2)).join("\n");
    let files = [
        (OUTAGES, outage(99)),
        ("interfaces.csv", short),
        ("Units.csv", String::new()),
    ];
    let changes = files.clone().map(|(name, text)| {
        let (content, dated) = (Some(text.into()), jiff::Timestamp::now());
        (
            name.to_owned(),
            protocol::calls::FileChange {
                content,
                revision: None,
                dated,
                is_late: false,
            },
        )
    });
    admin
        .deliver_inputs(first.version, changes.into())
        .await
        .unwrap();
    admin.close(1).await.unwrap();
    let version = rig.ended(1).await.schedule.unwrap().inputs.unwrap();
    let used = admin.inputs_at(version).await.unwrap();
    assert!(
        first
            .digests()
            .all(|(name, it)| used.files[name].digest == Some(it))
    );

    // It tells from the registry's history.
    start_apart(&rig);
    eventually(async || {
        let alarms = admin.call(Ping {}).await.unwrap().scheduler_alarms;
        let is_named = |name| alarms.iter().any(|it| it.contains(&format!("two: {name}")));
        files.iter().all(|it| is_named(it.0)).then_some(())
    })
    .await;
}
