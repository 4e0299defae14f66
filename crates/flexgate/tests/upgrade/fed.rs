//! What releases' pairs stored with a tie, corrections of its meter, and gateways.

use std::collections::BTreeMap;
use std::fs;

use grid::table::Table;
use rstest::rstest;
use serde_json::{Value, json};

use crate::exchange::{Exchange, reserve_port};
use crate::paired::{assert_outage_stands, link};
use crate::stored::{FIFTH, Release, SIXTH, Stored};

/// It was open when the files were saved.
const OPEN_CYCLE: u64 = 24;

/// East's metered MW, by the start of each period.
fn metered(stored: &Stored, folder: &str) -> BTreeMap<String, String> {
    let text = stored.read(&format!("{folder}/statement.csv"));
    let table = Table::parse(folder, text.as_bytes(), &["area", "time", "metered_mw"]).unwrap();
    let rows = table.rows().filter(|it| it.text("area") == "east");
    rows.map(|it| (it.text("time").into(), it.text("metered_mw").into()))
        .collect()
}

pub fn metered_now(stored: &Stored) -> BTreeMap<String, String> {
    fs::remove_dir_all(stored.path("now")).ok();
    stored.succeed("statement --from 2024-06-01 --until 2024-06-02 --out now");
    metered(stored, "now")
}

fn status(stored: &Stored, copy: &str) -> Value {
    serde_json::from_str(&stored.read(&format!("{copy}/state/status.json"))).unwrap()
}

/// Starts the gateway beside a copy, with a source that never answers.
async fn run_gateway(exchange: &mut Exchange, copy: &str) {
    let (name, ports) = (format!("gateway-{copy}"), [(); 2].map(|()| reserve_port()));
    let [listen, source] = ports.each_ref().map(|it| it.local_addr().unwrap());
    let config = format!(
        "areas = ['../{copy}']\nlisten = '{listen}'\n[[sources]]\naddresses = ['{source}']\n"
    );
    fs::write(exchange.stored.path(&format!("{name}/config.toml")), config).unwrap();
    exchange.run("gateway", &name);
    exchange.keep(ports);
    let log = || exchange.stored.read(&format!("{name}.log"));
    exchange.until(|_| log().contains("it is online")).await;
}

#[rstest]
#[tokio::test]
async fn either_copy_carries_on_with_its_tie_its_points_and_every_correction(
    #[values(FIFTH, SIXTH)] release: Release,
    #[values(["east", "standby"], ["standby", "east"])] copies: [&str; 2],
) {
    let mut exchange = Exchange::start(Stored::fed(release));
    let _ports = link(&exchange.stored);
    exchange.assert_whole().await;
    let mut due = metered(&exchange.stored, "statement");
    assert_eq!(due["2024-06-01T14:00:00Z"], "1.21");
    assert_eq!(due["2024-06-01T14:15:00Z"], "1.22");
    assert_eq!(metered_now(&exchange.stored), due);

    let [active, waiting] = copies;
    exchange.publish(OPEN_CYCLE).await;
    exchange.run("area", active);
    exchange.run("area", "west");
    exchange.until(|it| it.areas[0].results_owed == 0).await;
    exchange.run("area", waiting);
    run_gateway(&mut exchange, active).await;
    due.insert("2024-06-01T13:45:00Z".into(), "1.3".into());
    let has_all = || {
        let now = metered_now(&exchange.stored);
        due.iter().all(|(start, mw)| now[start] == *mw)
    };
    exchange.until(|_| has_all()).await;

    let overview = exchange.prepare().await;
    for area in overview.areas {
        assert_eq!(area.last_version.unwrap().ties["t1"], "east");
    }
    exchange.publish(OPEN_CYCLE + 1).await;
    let id = exchange.admin.schedule(OPEN_CYCLE + 1).await.unwrap().id();
    let told = format!("{active}/state/outputs/schedule.json");
    let is_told = || {
        fs::read_to_string(exchange.stored.path(&told)).is_ok_and(|it| it.contains(&id.to_string()))
    };
    exchange.until(|_| is_told()).await;
    assert_outage_stands(&exchange.stored, active);
    let points = json!({ "breaker": { "6": true }, "outage": { "cars": true } });
    assert_eq!(status(&exchange.stored, active)["points"], points);
    assert!(has_all());
}
