//! A pass holds within the stated errors, and against the devices' real limits.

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
    let case = rig.study(&setting(1)).study.unwrap().day;
    assert!((case.conditions.stores["vans"] + 0.1).abs() < 1e-6);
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
        .drive(plant.rig.station.verify(&plant.registry, &delivery, None))
        .await
        .err();
    let detail = rejection.unwrap().verification.detail;
    assert!(detail.contains(", 1.2"), "{detail}");
}

#[tokio::test]
async fn a_move_that_nothing_makes_up_for_counts_against_the_claim() {
    for (load, has_warning) in [(1.0, false), (1.04, true)] {
        let mut plant = Plant::new([1.0; 2], [0.05, 0.0]);
        plant.rig.put("outages.csv", "id\na\nb");
        let schedule = plant.summary(1.0).await;
        plant.load.insert(0, load);
        plant.forecast(-1);
        assert_eq!(plant.receive(schedule).await, Verdict::Passed);
        plant.rig.guard();
        let warnings = plant.rig.status().warnings;
        assert!(plant.is_scheduled(0));
        assert_eq!(warnings.contains_key("miss"), has_warning, "{warnings:?}");
    }
}
