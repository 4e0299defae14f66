//! What a pool stored: its orders, and both copies of each area.

use std::fs;

use ledger::Verdict;
use rstest::rstest;

use crate::exchange::{AGELESS, Exchange, reserve_port};
use crate::fed::metered_now;
use crate::paired::assert_outage_stands;
use crate::stored::Stored;

/// It was open when the files were saved.
const OPEN_CYCLE: u64 = 25;
const MACHINES: [&str; 2] = ["m1", "m2"];

/// Gives the machines new ports and a new key, and their areas the exchange's new keys and addresses.
fn join(exchange: &mut Exchange) {
    let (stored, ports) = (&exchange.stored, MACHINES.map(|_| reserve_port()));
    let [one, two] = ports.each_ref().map(|it| it.local_addr().unwrap());
    fs::create_dir(stored.path("new")).unwrap();
    stored.succeed(&format!("pool init m1={one} m2={two} --folder new"));
    let addresses = stored.read("flexgate.toml");
    let is_of_replicas = |line: &&str| line.starts_with("replicas");
    for machine in MACHINES {
        for file in ["pool.toml", "pool.key"] {
            let to = stored.path(machine).join(file);
            fs::copy(stored.path("new").join(file), to).unwrap();
        }
        for area in ["east", "west"] {
            let folder = stored.path(machine).join(area);
            let config = fs::read_to_string(folder.join("config.toml")).unwrap();
            let [old, new] =
                [&config, &addresses].map(|it| it.lines().find(is_of_replicas).unwrap());
            let config = AGELESS.to_owned() + &config.replace(old, new);
            fs::write(folder.join("config.toml"), config).unwrap();
            fs::create_dir(folder.join("keys")).unwrap();
            for key in fs::read_dir(stored.path(area).join("keys")).unwrap() {
                let key = key.unwrap();
                fs::copy(key.path(), folder.join("keys").join(key.file_name())).unwrap();
            }
        }
    }
    exchange.keep(ports);
}

#[rstest]
#[tokio::test]
async fn either_machine_verifies_by_its_stored_proofs_and_both_then_stand_by(
    #[values(["m1", "m2"], ["m2", "m1"])] machines: [&str; 2],
) {
    let mut exchange = Exchange::start(Stored::pooled());
    join(&mut exchange);
    exchange.assert_whole().await;
    exchange.publish(OPEN_CYCLE).await;
    let [first, second] = machines;
    exchange.run_as(first, &format!("areas {first} --machine {first}"));
    let overview = exchange.until(|it| it.areas.iter().all(|it| it.results_owed == 0));
    for area in overview.await.areas {
        let report = area.last_report.unwrap();
        let result = (report.cycle, report.verification.verdict);
        assert_eq!(result, (OPEN_CYCLE, Verdict::Passed), "{report:?}");
    }
    let id = exchange.admin.schedule(OPEN_CYCLE).await.unwrap().id();
    let told = exchange
        .stored
        .path(first)
        .join("east/state/outputs/schedule.json");
    let is_told = || fs::read_to_string(&told).is_ok_and(|it| it.contains(&id.to_string()));
    exchange.until(|_| is_told()).await;
    assert_outage_stands(&exchange.stored, &format!("{first}/east"));

    exchange.run_as(second, &format!("areas {second} --machine {second}"));
    let stored = &exchange.stored;
    let status = || {
        let output = stored.command("pool status --folder m1").output();
        String::from_utf8(output.unwrap().stdout).unwrap()
    };
    exchange
        .until(|_| status().contains("with a standby: 2"))
        .await;
    let is_drained = |line: &str| line.starts_with("m2") && line.contains("drained");
    assert!(status().lines().any(is_drained), "{}", status());
    let now = metered_now(stored);
    assert_eq!(now["2024-06-01T13:45:00Z"], "1.3");
    assert_eq!(now["2024-06-01T14:00:00Z"], "1.21");
}
