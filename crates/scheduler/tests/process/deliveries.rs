//! Two schedulers, each with a folder of its own.

use std::fs;
use std::net::SocketAddr;

use protocol::calls::Ping;
use summary::Digest;

use crate::rig::{AREAS, PERIODS, Rig, START, eventually, free_address, http, stand_in};

const OUTAGES: &str = "outages.csv";

fn outage(row: u32) -> String {
    format!("element,row,from,until\ngenerator,{row},,\n")
}

/// Returns the addresses of its API and its `/health`.
fn start_apart(rig: &Rig) -> [SocketAddr; 2] {
    let (folder, [api, health]) = (rig.path("other"), [(); 2].map(|()| free_address()));
    fs::create_dir_all(&folder).unwrap();
    rig.scheduler("two", |config| {
        (config.folder, config.listen, config.metrics) = (folder, Some(api), Some(health));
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
    // Clocks are compared only as closely as answers are quick.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    fs::create_dir(rig.path("other")).unwrap();
    for name in ["transmission.m", "interfaces.csv"] {
        fs::copy(rig.path(name), rig.path("other").join(name)).unwrap();
    }
    fs::write(rig.path("other").join(OUTAGES), outage(3)).unwrap();
    let [_, health] = start_apart(&rig);
    let (admin, area) = (rig.client("admin:admin"), rig.client("area:a"));
    let alarm =
        eventually(async || admin.call(Ping {}).await.unwrap().scheduler_alarms.pop()).await;
    assert!(
        alarm.starts_with("two: outages.csv: the one here may be an old copy"),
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

    fs::write(rig.path("other/draft"), outage(3)).unwrap();
    fs::rename(rig.path("other/draft"), rig.path("other").join(OUTAGES)).unwrap();
    let inputs = admin.watch_inputs(inputs.version).await.unwrap();
    assert_eq!(
        inputs.files[OUTAGES].digest,
        Some(Digest::of(outage(3).as_bytes()))
    );
    fs::remove_file(rig.path("other").join(OUTAGES)).unwrap();
    let inputs = admin.watch_inputs(inputs.version).await.unwrap();
    assert_eq!(inputs.files[OUTAGES].digest, None);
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
    };
    let changes = [("transmission.m".into(), change)].into();
    admin.deliver_inputs(first, changes).await.unwrap();
    fs::write(rig.path("draft"), outage(1)).unwrap();
    fs::rename(rig.path("draft"), rig.path(OUTAGES)).unwrap();
    eventually(async || {
        assert!(!admin.inputs().await.unwrap().files.contains_key(OUTAGES));
        let said = http(health, "GET /health", "", "").await;
        said.contains("it came before the transmission.m")
            .then_some(())
    })
    .await;
}

/// Saves a folder's files with no receipts, as release 0.3.0 did.
struct Keeper;

impl inbox::Reader for Keeper {
    type Value = ();

    fn names(&self, _: &inbox::Files) -> Vec<String> {
        let names = ["transmission.m", "interfaces.csv", "profiles.csv", OUTAGES];
        names.map(String::from).into()
    }

    fn absence(&self, _: &str) -> inbox::Absence {
        inbox::Absence::Mistaken
    }

    fn parse(&self, _: &inbox::Files, _: Option<(&inbox::Files, &())>) -> Result<(), String> {
        Ok(())
    }
}

#[tokio::test]
async fn with_an_empty_registry_a_case_that_moves_an_outage_is_judged_by_the_saved_files() {
    let (rig, health) = (Rig::new().await, free_address());
    fs::write(rig.path(OUTAGES), outage(2)).unwrap();
    fs::create_dir(rig.path("one")).unwrap();
    inbox::Inbox::open(&rig.path(""), &rig.path("one"), Keeper)
        .sync()
        .unwrap();
    let deliver = |text: &str| {
        fs::write(rig.path("draft"), text).unwrap();
        fs::rename(rig.path("draft"), rig.path("transmission.m")).unwrap();
    };
    let right = rig.text("transmission.m").await;
    let mut case = grid::matpower::Case::parse("", right.as_bytes()).unwrap();
    case.generators.rotate_left(1);
    deliver(&case.to_text("turned"));

    rig.scheduler("one", |config| config.metrics = Some(health));
    let first = rig.client("admin:admin").watch_inputs(0).await.unwrap();
    assert_eq!(
        first.files["transmission.m"].digest,
        Some(Digest::of(right.as_bytes()))
    );
    let says = async |text: &str| {
        let said = http(health, "GET /health", "", "").await;
        said.contains(text).then_some(())
    };
    eventually(async || says("it would move an outage").await).await;
    deliver(&right);
    eventually(async || says(" 200 ").await).await;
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
