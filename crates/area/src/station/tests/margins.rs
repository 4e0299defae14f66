//! A pass holds across the band, within the stated errors, and against the devices' real limits.

use grid::Complex;

use super::plant::Plant;
use super::*;

#[tokio::test]
async fn a_fallback_has_room_for_the_stated_errors_or_fails_with_the_safest_outputs() {
    // The sun's error can be avoided by taking less of it. The load's can't.
    for (errors, verdict) in [
        ([0.0, 0.2], Verdict::Passed),
        ([0.05, 0.0], Verdict::Failed),
    ] {
        let mut plant = Plant::new([1.0; 2], errors);
        (plant.load, plant.sun) = ([(0, 2.9)].into(), [(0, 1.0)].into());
        plant.forecast(-1);
        let schedule = plant.fallback(1.9);
        assert_eq!(plant.receive(schedule).await, verdict);
        assert!(plant.loading(0, true) <= 1.0, "{errors:?}");
        let is_marked = plant.orders(0)["a"].contains_key("unscheduled");
        assert_eq!(is_marked, verdict == Verdict::Failed);
    }
}

#[tokio::test]
async fn outputs_that_are_aimed_again_have_that_room_too() {
    let mut plant = Plant::new([1.0; 2], [0.05, 0.0]);
    let schedule = plant.summary(1.9).await;
    assert_eq!(plant.receive(schedule).await, Verdict::Passed);
    plant.load.insert(0, 3.5);
    plant.forecast(-1);
    assert!(plant.rig.guard().is_some());
    assert!(!plant.orders(0).is_empty() && plant.loading(0, true) <= 1.0);
}

#[tokio::test]
async fn a_later_period_does_not_withdraw_one_that_has_lost_a_little_sun() {
    let rig = Rig::with_readings();
    rig.put(
        "area.toml",
        &(rig.read("area.toml") + "\nforecast_error = { load = 0, solar = 0.2 }"),
    );
    rig.put("outages.csv", "id\nshed");
    rig.pass(-1.5).await;
    rig.put("profiles.csv", &forecast([0.85, 0.2, 1.0, 1.0]));
    assert_eq!(rig.guard(), None);
    assert!((rig.told("now.csv", "farm")[0] - 1.7).abs() < 1e-6);
    assert!(rig.status().warnings["schedule"].contains("end at 2027-06-01T12:15"));
}

#[tokio::test]
async fn a_machine_that_has_started_since_the_proof_gives_its_least() {
    let rig = Rig::with_readings();
    rig.put(
        "area.toml",
        &(rig.read("area.toml") + "\nforecast_error = { load = 0, solar = 0.05 }"),
    );
    let devices = DEVICES
        .replace('\n', ",\n")
        .replacen(",\n", ",p_min_mw\n", 1);
    rig.put(
        "devices.csv",
        &(devices.replace("solar,2,1,,,,,sun,,", "chp,1,0,,,,,sun,,0.8") + ","),
    );
    rig.put("profiles.csv", &forecast([0.0; 4]));
    rig.pass(0.5).await;
    rig.put("profiles.csv", &forecast([1.0; 4]));
    assert_eq!(rig.guard(), None);
    let told = rig.told("devices.csv", "farm");
    assert!(
        told.len() == 2 && told.iter().all(|it| *it >= 0.8 - 1e-6),
        "{told:?}"
    );
}

#[tokio::test]
async fn what_a_limit_clips_from_a_chargers_plan_stays_owed() {
    let rig = Rig::with_readings();
    rig.put(
        "devices.csv",
        &format!("{DEVICES}\nvans,2,charger,0.4,,,0.25,,,,sun"),
    );
    rig.put("profiles.csv", &forecast([0.0, 1.0, 1.0, 1.0]));
    rig.fall_back(0, 0.5).await.unwrap();
    let case = rig.station.study(&setting(1)).study.unwrap().day;
    assert!((case.conditions.stores["vans"] + 0.1).abs() < 1e-6);
}

#[tokio::test]
async fn outputs_keep_the_limits_at_every_voltage_of_the_band() {
    for is_fallback in [false, true] {
        let rig = Rig::with_readings();
        rig.put(
            "area.toml",
            &(rig.read("area.toml") + "\ninterface_voltage_pu = [1.0, 1.04]"),
        );
        let weak = NETWORK
            .replace("0.001 0.001", "0.3 0.25")
            .replace("1.1 0.9]", "1.06 0.94]");
        rig.put("network.m", &weak);
        let day = rig.station.study(&setting(0)).study.unwrap().day.day;
        match is_fallback {
            true => drop(rig.fall_back(0, -1.2).await),
            false => drop(rig.pass(-1.2).await),
        }
        let text = rig.read("state/outputs/now.csv");
        let numbers =
            |row: &str| Vec::from_iter(row.split(',').skip(2).map(|it| it.parse::<f64>().unwrap()));
        let rows = Vec::from_iter(text.lines().skip(1).map(numbers));
        for share in [0.0, 0.25, 0.5, 0.75, 1.0] {
            let output = |row: &Vec<f64>| {
                let pair = |at: usize| Complex::new(row[at], row[at + 1]) / day.network.base_mva;
                match row.len() < 6 {
                    true => pair(0),
                    false => pair(2) * (1.0 - share) + pair(4) * share,
                }
            };
            let outputs = Vec::from_iter(rows.iter().map(output));
            let (_, voltages) = day
                .solve(&day.period(0), &outputs, 1.0 + 0.04 * share)
                .unwrap();
            assert!(
                rows.len() == 2 && voltages[1].norm() <= 1.06 + 1e-6,
                "{text}"
            );
        }
    }
}

#[tokio::test]
async fn a_fallback_that_no_dispatch_can_carry_says_how_far_short_it_is() {
    let mut plant = Plant::new([0.0; 2], [0.0; 2]);
    plant.load.insert(0, 3.2);
    plant.forecast(-1);
    let delivery = delivery(
        0,
        Basis::Fallback(FallbackReason::Missing),
        vec![vec![3.2, 0.0]; 4],
    );
    let rejection = plant
        .rig
        .station
        .verify(&plant.registry, &delivery, None)
        .await
        .err();
    let detail = rejection.unwrap().verification.detail;
    assert!(detail.contains(", 1.2"), "{detail}");
}

/// Only battery `b` can keep its bus within limits that are narrower than the band. Gives what it
/// is told at each end, in MW.
async fn at_the_ends(reactance: f64, is_fallback: bool) -> (Plant, [f64; 2]) {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    let network = (plant.rig.read("network.m"))
        .replace("1.1 0.9];", "1.005 0.995];")
        .replace("0.00001 0.00001", &format!("0.04 {reactance}"));
    plant.rig.put("network.m", &network);
    let schedule = match is_fallback {
        true => plant.fallback(1.0),
        false => plant.summary(1.0).await,
    };
    assert_eq!(plant.receive(schedule).await, Verdict::Passed);
    let row = plant.orders(0).remove("b").unwrap();
    (plant, [row["p_low_mw"], row["p_high_mw"]])
}

#[tokio::test]
async fn a_bus_that_no_one_dispatch_can_hold_gets_outputs_for_each_end() {
    for is_fallback in [true, false] {
        // Its voltage must be moved by 0.005 pu each way, through 0.04 pu of resistance.
        let (_, [low, high]) = at_the_ends(0.0001, is_fallback).await;
        assert!(low > 0.12 && high < -0.08, "{low} and {high}");
    }
}

#[tokio::test]
async fn stores_give_the_same_across_the_band_if_reactive_power_can_do_the_rest() {
    let (_, [low, high]) = at_the_ends(0.04, true).await;
    assert!((low - high).abs() < 1e-6, "{low} and {high}");
}

/// A known issue: `journal/bugs/band-ends-move-charge.md`.
#[tokio::test]
#[should_panic(expected = "it is sure of a charge that depends on the voltage")]
async fn a_store_that_must_follow_the_voltage_is_booked_at_the_middle() {
    let (plant, [low, high]) = at_the_ends(0.0001, true).await;
    assert!(
        (low - high).abs() < 0.01 || plant.believed("b").is_none(),
        "it is sure of a charge that depends on the voltage"
    );
}
