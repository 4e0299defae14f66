//! Every document that was received is in force, replaced or refused, and keeps nothing urgent waiting.

use super::*;

fn logged(rig: &Rig) -> Vec<f64> {
    let rows = rig.station.meter_log.next_batch();
    rows.iter().map(|it| it.exchange[0]).collect()
}

fn reading(minute: u32) -> String {
    format!("time,p_mw,q_mvar\n2027-06-01T11:{minute}:00Z,0.{minute},0")
}

/// Its rows fill more than a megabyte.
fn long_meter_file() -> String {
    let rows = (1..50_000).map(|it| format!("\n{},1,0", start() - Duration::from_secs(600 + it)));
    format!("time,p_mw,q_mvar{}", String::from_iter(rows))
}

#[test]
fn retired_readings_outlast_the_state_and_a_retry_brings_back_even_what_kept_has_lost() {
    let mut rig = Rig::new();
    lock(&rig.machine.time).0 = start();
    rig.study(&setting(0));
    rig.put_as("meter@1.csv", &reading(40));
    rig.put_as("meter@2.csv", &reading(55));
    assert_eq!(rig.station.kept.holdings().of("meter.csv").count(), 1);
    for (lost, rows) in [
        (&["state"][..], &[0.4, 0.55][..]),
        (&["state", "kept/meter"], &[0.55]),
    ] {
        (lost.iter()).for_each(|it| _ = fs::remove_dir_all(rig.folder.path().join(it)));
        rig.restart();
        assert_eq!(logged(&rig), rows);
    }
    assert_eq!(rig.send("meter@1.csv", &reading(40)), Ok(()));
    assert_eq!(logged(&rig), [0.4, 0.55]);
}

#[test]
fn a_network_that_the_settings_do_not_name_holds_the_area_until_one_is_delivered() {
    let settings = "id = 'a'\noperator = 'o'\nnetwork = 'rebuilt.m'";
    for (file, at_once, cure, text) in [
        ("Network.m", true, "network.m", NETWORK),
        ("grid/network.m", true, "network.m", NETWORK),
        ("rebuilt.m", false, "area.toml", settings),
    ] {
        let mut rig = Rig::with_readings();
        rig.put(file, NETWORK);
        assert_eq!(rig.digest().is_err(), at_once, "{file}");
        *lock(&rig.machine.stamps_ahead) = jiff::SignedDuration::from_secs(11);
        rig.restart();
        assert!(
            rig.digest()
                .unwrap_err()
                .contains("area.toml names network.m")
        );
        rig.put(cure, text);
        assert_eq!(rig.digest().err(), None, "{file}");
    }
}

#[test]
fn a_feed_that_keeps_the_networks_old_name_holds_the_area() {
    let rig = Rig::with_readings();
    rig.put("rebuilt.m", NETWORK);
    rig.put(
        "area.toml",
        "id = 'a'\noperator = 'o'\nnetwork = 'rebuilt.m'",
    );
    rig.put("network.m", NETWORK);
    *lock(&rig.machine.stamps_ahead) = jiff::SignedDuration::from_secs(11);
    take_in(&rig.station);
    assert!(
        rig.digest()
            .unwrap_err()
            .contains("area.toml names rebuilt.m")
    );
}

#[test]
fn a_list_counts_before_the_large_readings_that_came_ahead_of_it() {
    let rig = Rig::with_readings();
    rig.study(&setting(0));
    let charges = (1..50_000).map(|it| format!("\n{},shed,0.7", start() - Duration::from_secs(it)));
    let charges = format!("time,id,mwh{}", String::from_iter(charges));
    let large = [("meter.csv", long_meter_file()), ("charge.csv", charges)];
    let ids = large.map(|it| rig.keep(rig.next_name(it.0), &it.1, SystemTime::now()));
    rig.put("meter.csv", &reading(58));
    rig.put("outages.csv", "id\nfarm");
    assert!(
        rig.in_force()
            .value
            .as_ref()
            .unwrap()
            .outages
            .contains("farm")
    );
    assert_eq!(rig.station.meter_log.count(), 2);
    for id in &ids {
        assert_eq!(finish(rig.station.answer_for(id)).code() / 100, 2);
    }
    take_in(&rig.station);
    assert!(
        ids.iter()
            .all(|it| rig.station.kept.holdings().is_accepted(it))
    );
    assert!(rig.station.meter_log.count() > 50_000);
    assert_eq!(rig.in_force().charges.latest("shed").unwrap().1, 0.7);
}

#[test]
fn a_large_forecast_that_was_refused_counts_once_its_devices_come() {
    let rig = Rig::with_readings();
    rig.study(&setting(0));
    let names = String::from_iter((0..3000).map(|it| format!(",home{it}")));
    let rows = (0..96).map(|it| format!("\n{},1{}", start() + PERIOD * it, ",0.25".repeat(3000)));
    rig.put(
        "profiles.csv",
        &format!("time,light{names}{}", String::from_iter(rows)),
    );
    rig.put("outages.csv", "id\nshed");
    assert!(rig.in_force().refused.contains_key("profiles.csv"));
    rig.put("devices.csv", &DEVICES.replace(",sun,", ",light,"));
    assert_eq!(rig.in_force().refused, BTreeMap::new());
}
