//! What releases stored with a standby, object stores and lists in force.

use std::fs;

use ledger::Verdict;
use rstest::rstest;
use tokio::net::TcpSocket;

use crate::exchange::{Exchange, reserve_port, restore_all};
use crate::stored::{FIFTH, FOURTH, Release, SIXTH, Stored};

/// It was open when the files were saved.
const OPEN_CYCLE: u64 = 21;

/// Gives both copies of `east` the same keys, and a link that lasts while its ports are kept.
pub fn link(stored: &Stored) -> [TcpSocket; 2] {
    let ports = [(); 2].map(|()| reserve_port());
    let mut config = stored.read("east/config.toml");
    config.truncate(config.find("[standby]").unwrap());
    for (own, copy) in ["east", "standby"].into_iter().enumerate() {
        let [listen, peer] = [own, 1 - own].map(|it| ports[it].local_addr().unwrap());
        let text = format!("{config}[standby]\nlisten = '{listen}'\npeer = '{peer}'\n");
        fs::write(stored.path(&format!("{copy}/config.toml")), text).unwrap();
    }
    let keys = stored.path("standby/keys");
    fs::create_dir(&keys).unwrap();
    for file in fs::read_dir(stored.path("east/keys")).unwrap() {
        let file = file.unwrap();
        fs::copy(file.path(), keys.join(file.file_name())).unwrap();
    }
    ports
}

/// `outages.csv` names the battery `short`.
pub fn assert_outage_stands(stored: &Stored, copy: &str) {
    let outputs = stored.read(&format!("{copy}/state/outputs/devices.csv"));
    let table = grid::table::Table::parse("outputs", outputs.as_bytes(), &["id", "p_mw", "q_mvar"]);
    let table = table.unwrap();
    let used = |id: &str| {
        let mut rows = table.rows().filter(|row| row.text("id") == id);
        rows.any(|row| ["p_mw", "q_mvar"].map(|it| row.number(it).unwrap()) != [0.0; 2])
    };
    assert!(used("roof") && !used("short"), "{outputs}");
}

#[rstest]
#[tokio::test]
async fn moved_history_statements_and_inputs_read_as_they_did(
    #[values(FOURTH, FIFTH, SIXTH)] release: Release,
    #[values(false, true)] is_restored: bool,
) {
    let stored = Stored::paired(release);
    if is_restored {
        restore_all(&stored);
    }
    let exchange = Exchange::start(stored);
    exchange.assert_whole().await;
    let stored = &exchange.stored;
    stored.succeed("statement --from 2024-06-01 --until 2024-06-02 --out new-statement");
    exchange.publish(OPEN_CYCLE).await;
    stored.succeed(&format!("inputs --cycle {OPEN_CYCLE} --out new-inputs"));
    for folder in ["statement", "inputs"] {
        for file in fs::read_dir(stored.path(folder)).unwrap() {
            let name = format!("{folder}/{}", file.unwrap().file_name().display());
            assert_eq!(stored.read(&format!("new-{name}")), stored.read(&name));
        }
    }
}

#[rstest]
#[tokio::test]
async fn an_old_store_of_proofs_gives_each_back(#[values(FOURTH, FIFTH, SIXTH)] release: Release) {
    let exchange = Exchange::start(Stored::paired(release));
    let stored = &exchange.stored;
    fs::remove_dir_all(stored.path("east/archive")).unwrap();
    for (cycle, _) in stored.schedules() {
        let name = format!("cycle-{cycle}.proof");
        stored.succeed(&format!(
            "retrieve {name} --config east/config.toml --out {cycle}"
        ));
        stored.succeed(&format!("reprove {cycle}/{name}"));
    }
}

#[rstest]
#[tokio::test]
async fn an_old_pair_carries_on_with_its_lists(#[values(FOURTH, FIFTH, SIXTH)] release: Release) {
    let mut exchange = Exchange::start(Stored::paired(release));
    let _ports = link(&exchange.stored);
    exchange.publish(OPEN_CYCLE).await;
    for copy in ["east", "west"] {
        exchange.run("area", copy);
    }
    exchange.assert_passed(OPEN_CYCLE).await;
    exchange.run("area", "standby");
    exchange.prepare().await;
    exchange.publish(OPEN_CYCLE + 1).await;
    exchange.assert_passed(OPEN_CYCLE + 1).await;
    assert_outage_stands(&exchange.stored, "east");
}

#[rstest]
#[tokio::test]
async fn an_old_standby_takes_over_with_its_lists_and_verifies_by_the_shipped_proof(
    #[values(FOURTH, FIFTH, SIXTH)] release: Release,
) {
    let mut exchange = Exchange::start(Stored::paired(release));
    let _ports = link(&exchange.stored);
    exchange.publish(OPEN_CYCLE).await;
    exchange.run("area", "standby");
    let overview = exchange.until(|it| it.areas[0].results_owed == 0).await;
    let report = overview.areas[0].last_report.clone().unwrap();
    let result = (report.cycle, report.verification.verdict);
    assert_eq!(result, (OPEN_CYCLE, Verdict::Passed), "{report:?}");
    let (told, id) = (
        "standby/state/outputs/schedule.json",
        report.schedule_id.to_string(),
    );
    let is_told =
        || fs::read_to_string(exchange.stored.path(told)).is_ok_and(|it| it.contains(&id));
    exchange.until(|_| is_told()).await;
    assert_outage_stands(&exchange.stored, "standby");
}
