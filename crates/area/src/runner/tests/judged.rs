//! The running period is always judged on the newest input, and has the safest outputs known.

use super::live::{draining, given};
use super::plant::{Plant, at};
use super::*;

#[tokio::test]
async fn a_roll_of_the_forecast_undoes_no_real_change() {
    for (figure, expected) in [("load,1.1,", 1.25), ("load,1.4,", 2.0)] {
        let mut plant = draining([1.0; 2]).await;
        plant.go_to(0, 1.0);
        plant.edit_devices("load,1,", figure);
        plant.rig.guard();
        plant.go_to(0, 6.0);
        plant.forecast(1);
        assert_eq!((plant.rig.guard(), given(&plant, 0)), (None, expected));
        plant.restart();
        assert_eq!((plant.rig.guard(), given(&plant, 0)), (None, expected));
    }
}

#[tokio::test]
async fn a_change_that_may_be_real_gets_outputs_that_are_safe_both_ways() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 1.0);
    plant.forecast(1);
    plant.edit_devices("load,1,", "load,1.4,");
    assert!(plant.rig.guard().is_some());
    for load in [2.5, 3.5] {
        plant.load.insert(0, load);
        assert!(plant.loading(0, false) < 1.0, "{load}");
    }
}

#[tokio::test]
async fn an_idle_battery_keeps_its_reactive_power() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    let devices = "id,bus,kind,p_mw,q_mvar,q_min_mvar,e_mwh,soc,profile
        mill,2,load,1,0,,,,mill\na,2,battery,2,0.3,,2,0.5,\nb,3,battery,1,0.2,0.2,2,0.5,";
    plant.rig.put("devices.csv", devices);
    let charge = format!("time,id,mwh\n{0},a,1\n{0},b,", plant.now());
    plant.rig.put("charge.csv", &charge);
    let schedule = plant.summary(0.5).await;
    assert_eq!(plant.receive(schedule).await, Verdict::Passed);
    let row = &plant.orders(0)["b"];
    assert_eq!([row["p_mw"], row["q_mvar"]], [0.0, 0.2]);
}

#[tokio::test]
async fn a_period_whose_gate_was_missed_has_an_alarm_while_the_plans_break_a_limit() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(1, 1.0);
    assert_eq!(plant.rig.guard().map(|it| it.period), Some(at(1, 0.0)));
    plant.go_to(2, 1.0);
    assert_eq!(plant.rig.guard(), None);
    plant.load.insert(2, 2.8);
    plant.forecast(-1);
    assert_eq!(plant.rig.guard().map(|it| it.period), Some(at(2, 0.0)));
}

#[tokio::test]
async fn outputs_come_back_once_the_charge_carries_the_rest_of_the_period() {
    let mut plant = draining([1.0; 2]).await;
    plant.mwh = [0.04; 2];
    plant.read();
    assert!(plant.rig.guard().is_some() && plant.orders(0).is_empty());
    plant.go_to(0, 1.0);
    plant.go_to(0, 9.0);
    assert!(plant.loading(0, false) < 1.001);
}

#[tokio::test]
async fn a_switch_reaches_the_outputs_while_the_agent_is_at_work_on_an_older_view() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.add_tie();
    plant.pass_fallback(0.5).await;
    plant.go_to(0, 1.0);
    assert!(plant.orders(0).contains_key("b"));
    let mut newer = plant.registry.clone();
    newer.feeders.insert("k".into(), "b".into());
    newer.ties.get_mut("k").unwrap().feeder = "b".into();
    newer.ties_revision += 1;
    plant.rig.station.post.send(Event::Viewed(newer.into()));
    for _ in 0..2 {
        plant.rig.guard();
        assert!(plant.is_scheduled(0) && !plant.orders(0).contains_key("b"));
        plant.rig.station.hear(&plant.registry);
    }
}

#[tokio::test]
async fn a_forecast_for_the_open_cycle_counts_before_the_last_schedule_is_verified() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    let schedule = plant.summary(1.0).await;
    plant.load.insert(1, 6.0);
    plant.forecast(1);
    let open = Event::Viewed(plant.registry.clone().into());
    plant.rig.station.post.send(open);
    plant.rig.station.step(|_| ());
    assert_eq!(plant.receive(schedule).await, Verdict::Failed);
}

#[tokio::test]
async fn a_tie_that_is_not_enrolled_stands_as_the_network_has_it_unless_it_last_stood_otherwise() {
    for last_feeder in [None, Some("a"), Some("b")] {
        let mut plant = draining([1.0; 2]).await;
        let without = plant.registry.clone();
        plant.add_tie();
        if let Some(feeder) = last_feeder {
            plant.registry.feeders.insert("k".into(), feeder.into());
            plant.restart();
        }
        for _ in 0..2 {
            let is_certified = plant.rig.study(&without).study.is_ok();
            plant.rig.guard();
            assert_eq!(
                [is_certified, plant.is_scheduled(0)],
                [last_feeder != Some("b"); 2]
            );
            assert!(plant.rig.status().warnings["ties"].contains("not enrolled"));
            plant.start();
        }
    }
}

#[test]
fn a_registry_that_has_gone_back_is_told_the_last_switch_again() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.add_tie();
    plant.study();
    let switch = format!("time,tie,feeder\n{},k,a", plant.now());
    plant.rig.put("ties.csv", &switch);
    for revision in [9, 1] {
        let station = &plant.rig.station;
        plant.registry.ties_revision = revision;
        station.note_view(&plant.registry);
        assert_eq!(station.step(|it| it.record().switches.len()), 1);
        plant.registry.ties_revision += 1;
        station.post.send(Event::Switched(Ok(revision + 1)));
        plant.study();
    }
}

#[tokio::test]
async fn a_schedule_is_verified_though_its_row_was_dropped_and_a_load_restated() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.load.insert(0, 2.5);
    plant.forecast(-1);
    plant.rig.guard();
    let schedule = plant.fallback(1.5);
    plant.edit_devices("load,1,", "load,4,");
    plant.load = (1..30).map(|it| (it, 0.251)).collect();
    plant.study();
    plant.forecast(1);
    assert_eq!(plant.receive(schedule).await, Verdict::Passed);
    plant.restart();
    assert_eq!((plant.rig.guard(), given(&plant, 0)), (None, 1.0));
}

#[tokio::test]
async fn a_schedule_is_verified_though_a_load_changes_after_its_row_was_dropped() {
    for (load, setpoint, verdict) in [
        (1.001, 1.0, Verdict::Passed),
        (1.001, 2.5, Verdict::Failed),
        // No outputs make the setpoint for the one load, and are safe for the other.
        (2.5, 1.0, Verdict::Unverifiable),
    ] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        let schedule = plant.fallback(setpoint);
        plant.study();
        plant.forecast(1);
        plant.edit_devices("load,1,", &format!("load,{load},"));
        assert_eq!(plant.receive(schedule).await, verdict);
        plant.rig.guard();
        assert_eq!(plant.is_scheduled(0), verdict == Verdict::Passed);
    }
}

#[tokio::test]
async fn a_dropped_row_is_converted_with_its_plant() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.rig.put("outages.csv", "id\na\nb");
    plant.load = (-1..30).map(|it| (it, 2.5)).collect();
    plant.sun = (-1..30).map(|it| (it, 0.2)).collect();
    plant.edit_devices("solar,1,", "solar,4,");
    plant.forecast(-1);
    let schedule = plant.fallback(1.8);
    plant.study();
    plant.edit_devices("solar,4,", "solar,1,");
    plant.sun = (1..30).map(|it| (it, 0.8)).collect();
    plant.forecast(1);
    assert_eq!(plant.receive(schedule).await, Verdict::Passed);
}

#[tokio::test]
async fn later_periods_must_be_carried_if_a_dropped_row_keeps_its_megawatts() {
    for (second, verdict) in [(2.5, Verdict::Passed), (3.9, Verdict::Unverifiable)] {
        let mut plant = Plant::new([0.4; 2], [0.0; 2]);
        plant.load = [(0, 2.5), (1, 2.5)].into();
        plant.forecast(-1);
        let schedule = plant.series(&[1.7, 1.7]).await;
        plant.study();
        plant.load.insert(1, second);
        plant.forecast(1);
        plant.study();
        plant.edit_devices("load,1,", "load,0.9,");
        assert_eq!(plant.receive(schedule).await, verdict, "{second}");
    }
}

/// The old figures carry both periods, and so do the new ones. But the first is run on the old.
#[tokio::test]
async fn later_periods_start_where_the_outputs_for_a_dropped_row_leave_the_stores() {
    let mut plant = Plant::new([0.4; 2], [0.0; 2]);
    plant.load = [(0, 3.0), (1, 2.5)].into();
    plant.sun = [(1, 1.0)].into();
    plant.forecast(-1);
    let schedule = plant.series(&[1.7, 1.0]).await;
    plant.study();
    plant.load.insert(1, 3.4);
    plant.forecast(1);
    plant.study();
    plant.edit_devices("load,1,", "load,0.85,");
    plant.edit_devices("solar,1,", "solar,0.1,");
    assert_eq!(plant.receive(schedule).await, Verdict::Unverifiable);
}
