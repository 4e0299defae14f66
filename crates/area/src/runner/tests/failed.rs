//! A period whose schedule has failed says how far it falls short, by the newest input.

use super::plant::Plant;
use super::*;
use crate::runner::solver::Allowance;

fn shortfall(plant: &Plant) -> Option<f64> {
    let alarm = plant.rig.guard()?;
    assert_eq!(alarm.period, start());
    Some((10.0 * alarm.shortfall_mw).round() / 10.0)
}

fn set_load(plant: &mut Plant, period: i32, mw: f64) {
    plant.load.insert(period, mw);
    plant.forecast(-1);
}

#[tokio::test]
async fn a_period_that_its_proof_cannot_carry_has_an_alarm_and_no_outputs_that_it_does_not_need() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    let schedule = plant.summary(1.0).await;
    // The batteries can give 3 MW.
    set_load(&mut plant, 0, 5.0);
    assert_eq!(plant.receive(schedule).await, Verdict::Failed);
    let first = shortfall(&plant).unwrap();
    assert!(first >= 1.0 && plant.orders(0).is_empty(), "{first}");
    plant.go_to(0, 1.0);
    plant.restart();
    assert_eq!(shortfall(&plant), Some(first));
    set_load(&mut plant, 0, 1.0);
    assert!(shortfall(&plant).is_none() && plant.orders(0).is_empty());
    set_load(&mut plant, 0, 6.0);
    assert!(shortfall(&plant).unwrap() > first + 0.5 && plant.orders(0).is_empty());
    plant.go_to(1, 0.0);
    assert_eq!(shortfall(&plant), None);
}

#[tokio::test]
async fn it_has_one_after_its_proof_is_lost_too() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    let schedule = plant.summary(1.0).await;
    set_load(&mut plant, 0, 4.5);
    assert_eq!(plant.receive(schedule).await, Verdict::Failed);
    fs::remove_dir_all(&plant.rig.station.solver.pages).unwrap();
    plant.restart();
    assert!(shortfall(&plant).is_some() && !plant.is_scheduled(0));
    assert!(plant.loading(0, false) < 1.0);
}

#[tokio::test]
async fn a_fallback_that_cannot_be_held_has_an_alarm_beside_its_safest_outputs() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    set_load(&mut plant, 0, 4.5);
    let schedule = plant.fallback(1.0);
    assert_eq!(plant.receive(schedule).await, Verdict::Failed);
    for (load, expected) in [(4.5, Some(0.5)), (4.8, Some(0.8)), (2.0, None)] {
        set_load(&mut plant, 0, load);
        assert_eq!(shortfall(&plant), expected);
        assert!(plant.orders(0)["a"].contains_key("unscheduled"));
    }
}

#[tokio::test]
async fn a_failure_in_a_later_period_raises_no_alarm() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    let schedule = plant.summary(1.0).await;
    set_load(&mut plant, 2, 6.0);
    assert_eq!(plant.receive(schedule).await, Verdict::Failed);
    assert!(shortfall(&plant).is_none() && plant.orders(0).is_empty());
    set_load(&mut plant, 0, 6.0);
    assert!(shortfall(&plant).is_some());
}

#[tokio::test]
async fn a_failed_period_gets_outputs_for_as_long_as_it_is_unsafe_without_them() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    set_load(&mut plant, 0, 2.8);
    let schedule = plant.summary(1.5).await;
    set_load(&mut plant, 2, 6.0);
    assert_eq!(plant.receive(schedule).await, Verdict::Failed);
    for (load, has_outputs) in [(2.8, true), (1.5, false), (2.8, true)] {
        set_load(&mut plant, 0, load);
        assert_eq!(shortfall(&plant), None);
        assert!(plant.loading(0, false) < 1.0 && !plant.is_scheduled(0));
        assert_eq!(!plant.orders(0).is_empty(), has_outputs);
        set_load(&mut plant, 2, 1.0);
    }
}

#[tokio::test]
async fn a_failure_that_an_earlier_process_reported_still_gets_its_safest_outputs() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    set_load(&mut plant, 0, 2.8);
    let basis = Basis::Fallback(FallbackReason::Missing);
    let failed = delivery(0, basis, vec![vec![1.5, 0.0]; 4]);
    let station = &plant.rig.station;
    plant
        .rig
        .drive(station.make_do(&plant.registry, failed, false))
        .await;
    assert_eq!(shortfall(&plant), None);
    assert!(plant.loading(0, false) < 1.0 && !plant.is_scheduled(0));
}

#[tokio::test]
async fn a_period_with_no_schedule_has_an_alarm_while_the_plans_break_a_limit() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    let skipped = plant.rig.station.follow(1, &plant.registry, None);
    plant.rig.drive(skipped).await;
    for (load, has_alarm) in [(1.0, false), (2.8, true), (1.5, false)] {
        set_load(&mut plant, 0, load);
        assert_eq!(plant.rig.guard().is_some(), has_alarm);
    }
}

/// Between a summary and its schedule, period 2's load rises and battery `b` is found empty.
async fn after_a_storm(load_mw: f64, sure: Duration) -> (Plant, Verdict) {
    let mut plant = Plant::new([1.5, 1.5], [0.0; 2]);
    let at_most = Duration::ZERO;
    *lock(&plant.rig.station.solver.allowance) = Allowance { sure, at_most };
    let schedule = plant.summary(0.5).await;
    set_load(&mut plant, 2, load_mw);
    plant.wait(Duration::from_secs(1));
    plant.mwh[1] = 0.0;
    plant.read();
    let verdict = plant.receive(schedule).await;
    (plant, verdict)
}

#[tokio::test]
async fn a_spent_allowance_is_no_failure_and_the_first_period_still_gets_its_outputs() {
    let (_, verdict) = after_a_storm(2.9, Duration::from_hours(1)).await;
    assert_eq!(verdict, Verdict::Passed);
    let (mut plant, verdict) = after_a_storm(2.9, Duration::ZERO).await;
    assert_eq!(verdict, Verdict::Unverifiable);
    for _ in 0..2 {
        let given = plant.told(0, "a") + plant.told(0, "b");
        assert!(
            (given - 0.5).abs() < 0.01 && !plant.is_scheduled(0),
            "{given}"
        );
        assert_eq!(shortfall(&plant), None);
        plant.restart();
    }
    assert_eq!(after_a_storm(6.0, Duration::ZERO).await.1, Verdict::Failed);
}
