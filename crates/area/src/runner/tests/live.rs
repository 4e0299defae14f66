//! What happens within a period: changes, readings, late passes and restarts.

use super::plant::{Plant, at};
use super::*;

/// The mill needs 1 MW more than the exchange in periods 0 and 1, and period 0 has passed.
pub async fn draining(mwh: [f64; 2]) -> Plant {
    let mut plant = Plant::new(mwh, [0.0; 2]);
    plant.load = [(0, 2.5), (1, 2.5)].into();
    plant.forecast(-1);
    plant.pass_fallback(1.5).await;
    plant
}

pub fn given(plant: &Plant, period: i32) -> f64 {
    (100.0 * (plant.told(period, "a") + plant.told(period, "b"))).round() / 100.0
}

/// The truth is within whatever the area counts on.
#[track_caller]
pub fn assert_bounds(plant: &Plant) {
    let (truth, conditions) = (plant.mwh_at(plant.registry.start), plant.study().conditions);
    for (id, mwh) in ["a", "b"].into_iter().zip(truth) {
        let [less, more] = conditions.spreads.get(id).copied().unwrap_or_default();
        let bounds = conditions
            .stores
            .get(id)
            .map(|it| it - less - 1e-5..it + more + 1e-5);
        assert!(
            bounds.as_ref().is_none_or(|it| it.contains(&mwh)),
            "{id}: {mwh} is not in {bounds:?}"
        );
    }
}

#[track_caller]
pub fn assert_knows(plant: &Plant) {
    let truth = plant.mwh_at(plant.registry.start);
    for (id, mwh) in ["a", "b"].into_iter().zip(truth) {
        let believed = plant.believed(id).unwrap();
        assert!((believed - mwh).abs() < 1e-5, "{id}: {believed}, not {mwh}");
    }
}

#[tokio::test]
async fn a_change_within_a_period_counts_from_then() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 9.0);
    plant.load.insert(0, 3.5);
    plant.forecast(-1);
    plant.rig.guard();
    assert_knows(&plant);
    plant.go_to(0, 9.5);
    plant.read();
    plant.rig.guard();
    assert_eq!(given(&plant, 0), 2.0);
    assert_knows(&plant);
}

#[tokio::test]
async fn a_battery_that_reads_empty_is_told_to_give_nothing() {
    // The other can give 2 MW.
    for (load, expected) in [(2.5, 1.0), (3.6, 2.0)] {
        let mut plant = draining([1.0; 2]).await;
        plant.load.insert(0, load);
        plant.forecast(-1);
        plant.rig.guard();
        plant.go_to(0, 9.5);
        let before = plant.told(0, "b");
        assert!(before > 0.1);
        plant.mwh[1] = 0.0;
        plant.read();
        while plant.told(0, "b") == before {
            plant.rig.work().unwrap();
        }
        assert!(plant.told(0, "b") < 1e-6);
        assert_eq!(plant.rig.guard().is_some(), load == 3.6);
        assert_eq!(plant.is_scheduled(0), load != 3.6);
        assert!(plant.told(0, "b") < 1e-6 && given(&plant, 0) == expected);
    }
}

#[tokio::test]
async fn a_late_pass_counts_from_when_it_came() {
    let mut plant = Plant::new([0.1; 2], [0.0; 2]);
    let schedule = plant.fallback(1.9);
    plant.go_to(0, 8.0);
    assert_eq!(plant.receive(schedule).await, Verdict::Passed);
    assert_eq!(given(&plant, 0), -0.9);
    assert_knows(&plant);
}

#[tokio::test]
async fn the_running_period_keeps_its_outputs_through_a_restart() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 10.0);
    plant.pass_fallback(1.0).await;
    plant.restart();
    assert_eq!([0, 1].map(|it| given(&plant, it)), [1.0, 1.5]);
    assert_knows(&plant);
}

#[tokio::test]
async fn it_keeps_them_if_the_area_was_down_over_the_gate() {
    let mut plant = draining([1.0; 2]).await;
    plant.run_unwatched(at(0, 11.0));
    plant.start();
    plant.pass_fallback(1.0).await;
    assert_eq!([0, 1].map(|it| given(&plant, it)), [1.0, 1.5]);
}

#[tokio::test]
async fn outputs_that_a_restart_withdraws_are_not_counted() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 3.0);
    plant.start_on_doubtful_journal();
    plant.wait(Duration::from_secs(3));
    assert!(plant.rig.guard().is_some() && plant.orders(0).is_empty());
    plant.go_to(0, 8.0);
    plant.study();
    assert_eq!((plant.rig.guard(), given(&plant, 0)), (None, 1.0));
    assert_knows(&plant);
}

#[tokio::test]
async fn the_running_period_is_guarded_and_its_changes_outlast_a_restart() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 10.0);
    plant.pass_fallback(1.5).await;
    for (minute, load, expected) in [(11.0, 3.5, 2.0), (13.0, 6.0, 0.0)] {
        plant.go_to(0, minute);
        plant.load.insert(0, load);
        plant.forecast(-1);
        let alarm = plant.rig.guard().map(|it| it.period);
        assert_eq!(alarm, (expected == 0.0).then(start));
        assert_eq!([0, 1].map(|it| given(&plant, it)), [expected, 1.0]);
        plant.restart();
        assert_knows(&plant);
    }
    plant.go_to(1, 2.0);
    assert!(
        !plant
            .rig
            .folder
            .path()
            .join("state/outputs/running.csv")
            .exists()
    );
    plant.restart();
    assert_knows(&plant);
}

#[tokio::test]
async fn a_period_that_has_ended_is_not_aimed_again() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(1, 2.0);
    plant.load.insert(0, 1.5);
    plant.forecast(-1);
    plant.rig.guard();
    plant.registry.start += PERIOD;
    assert_knows(&plant);
}

#[tokio::test]
async fn every_period_keeps_its_outputs_however_early_the_gates_close() {
    let mut plant = draining([1.0; 2]).await;
    plant.pass_fallback(1.0).await;
    plant.go_to(0, 5.0);
    plant.pass_fallback(1.5).await;
    assert_eq!([0, 1, 2].map(|it| given(&plant, it)), [1.0, 1.5, -0.5]);
    assert_knows(&plant);
}

#[tokio::test]
async fn a_forecast_that_rolls_on_before_the_verification_costs_nothing() {
    for is_restarted in [false, true] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        plant.load.insert(0, 2.5);
        plant.forecast(0);
        plant.rig.guard();
        let schedule = plant.summary(1.5).await;
        plant.study();
        plant.forecast(1);
        assert!(plant.rig.in_force().refused.is_empty());
        if is_restarted {
            plant.start();
        }
        assert_eq!(plant.receive(schedule).await, Verdict::Passed);
        assert_eq!(given(&plant, 0), 1.0);
    }
}

#[tokio::test]
async fn a_dropped_row_outlasts_a_new_price() {
    let mut plant = draining([1.0; 2]).await;
    plant.forecast(1);
    plant.go_to(0, 1.0);
    plant.price(49.0);
    assert_eq!((plant.rig.guard(), given(&plant, 0)), (None, 1.0));
}

#[tokio::test]
async fn a_dropped_row_outlasts_a_restart() {
    let mut plant = draining([1.0; 2]).await;
    plant.forecast(1);
    plant.go_to(0, 1.0);
    plant.restart();
    assert_eq!((plant.rig.guard(), given(&plant, 0)), (None, 1.0));
}

#[tokio::test]
async fn a_file_that_cannot_be_written_leaves_no_other_wrong() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 10.0);
    plant.pass_fallback(1.5).await;
    let outputs = plant.rig.folder.path().join("state/outputs");
    for name in [
        "running.csv.draft",
        "schedule.json.draft",
        "schedule.json.long-draft",
    ] {
        fs::create_dir(outputs.join(name)).unwrap();
    }
    plant.load = [(0, 6.0), (1, 6.0)].into();
    plant.forecast(-1);
    assert!(plant.rig.guard().is_some() && plant.rig.status().fault.is_some());
    assert!(plant.orders(0).is_empty() && plant.orders(1).is_empty());
    assert!(!outputs.join("devices.csv").exists());
    let served = plant.rig.station.latest().await.unwrap();
    assert!(served.contains(r#""schedule_id":null"#));
    assert_knows(&plant);
}

#[tokio::test]
async fn a_search_that_is_held_up_delays_no_withdrawal_and_causes_none() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 10.0);
    plant.pass_fallback(1.5).await;
    plant.rig.hold_up_searches();
    let rows = plant.rig.read("profiles.csv");
    for (from, to, expected) in [(",1,0", ",1.1,0", 1.0), (",2.5,0", ",3.5,0", 0.0)] {
        plant.rig.put("profiles.csv", &rows.replace(from, to));
        plant.wait(PATIENCE);
        assert_eq!([0, 1].map(|it| given(&plant, it)), [expected; 2]);
    }
    assert_eq!(plant.rig.finish(plant.rig.held_up_searches()), None);
    assert_eq!([0, 1].map(|it| given(&plant, it)), [2.0; 2]);
}

#[tokio::test]
async fn the_local_api_tells_of_each_change_to_the_running_period() {
    use futures::StreamExt;

    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 10.0);
    plant.pass_fallback(1.5).await;
    let mut versions = Box::pin(crate::api::running_versions(plant.rig.station.clone()));
    let mut next = async || {
        let next = tokio::time::timeout(Duration::from_mins(1), versions.next());
        next.await.unwrap().unwrap()
    };
    let first = next().await;
    plant.load.insert(0, 3.5);
    plant.forecast(-1);
    plant.rig.guard();
    let aimed_again = next().await;
    assert!(aimed_again != first && aimed_again == plant.rig.read("state/outputs/running.csv"));
    plant.go_to(1, 2.0);
    assert_eq!(next().await.lines().count(), 1);
}

#[tokio::test]
async fn outputs_whose_orders_are_lost_go_with_an_alarm() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 10.0);
    plant.pass_fallback(1.5).await;
    // Releases before 0.3.0 saved only the newest.
    let (mut journal, disk) = (
        lock(&plant.rig.station.journal),
        &*plant.rig.station.around.disk,
    );
    let (record, _) = journal.load(disk);
    journal
        .save(disk, vec![record::Entry::Ended(at(1, 0.0))], &record)
        .unwrap();
    drop(journal);
    plant.restart();
    assert_eq!(plant.rig.guard().map(|it| it.period), Some(start()));
    assert_eq!([0, 1].map(|it| given(&plant, it)), [0.0, 1.0]);
    plant.go_to(1, 0.0);
    assert_eq!(plant.rig.guard(), None);
}

#[tokio::test]
async fn outputs_stand_still_when_a_battery_is_read_near_its_reserve() {
    for (mwh, load) in [0.37, 0.39, 0.41]
        .into_iter()
        .flat_map(|it| [(it, 1.4), (it, 1.7)])
    {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        plant.reserve = 0.2;
        plant.price(50.0);
        (plant.load, plant.sun) = ([(0, 1.6)].into(), [(0, 0.5)].into());
        plant.forecast(-1);
        let schedule = plant.summary(0.8).await;
        assert_eq!(plant.receive(schedule).await, Verdict::Passed);
        plant.go_to(0, 9.0);
        plant.mwh[0] = mwh;
        plant.read();
        plant.go_to(0, 9.4);
        let floor = plant.mwh[0].min(0.4);
        plant.load.insert(0, load);
        plant.forecast(-1);
        assert_eq!(plant.rig.guard(), None);
        assert!(plant.mwh_at(at(1, 0.0))[0] > floor - 1e-6, "{mwh}, {load}");
    }
}

/// Period 0 must charge the batteries for period 1.
fn before_a_peak() -> Plant {
    let mut plant = Plant::new([0.02; 2], [0.0; 2]);
    plant.load = [(0, 0.2), (1, 2.9)].into();
    plant.forecast(-1);
    plant
}

#[tokio::test]
async fn a_late_verification_counts_only_the_minutes_that_are_left() {
    for (minute, verdict) in [(-1.0, Verdict::Passed), (9.0, Verdict::Failed)] {
        let mut plant = before_a_peak();
        let schedule = plant.series(&[1.9, 1.9]).await;
        plant.go_to(0, minute);
        assert_eq!(plant.receive(schedule).await, verdict);
        assert!(given(&plant, 0) < -1.0);
    }
}

#[tokio::test]
async fn a_restart_aims_the_running_period_again_before_it_verifies_the_next() {
    for (load, verdict) in [(0.2, Verdict::Passed), (1.9, Verdict::Failed)] {
        let mut plant = before_a_peak();
        plant.pass_fallback(1.9).await;
        let schedule = plant.fallback(1.9);
        plant.run_unwatched(at(0, 1.0));
        plant.load.insert(0, load);
        plant.forecast(-1);
        plant.start();
        assert_eq!(plant.receive(schedule).await, verdict);
    }
}

#[tokio::test]
async fn a_dropped_row_is_the_last_that_was_in_force_however_briefly() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 1.0);
    plant.load.insert(0, 3.5);
    plant.forecast(-1);
    plant.forecast(1);
    assert_eq!((plant.rig.guard(), given(&plant, 0)), (None, 2.0));
}

#[tokio::test]
async fn a_registry_whose_time_jumps_ahead_and_back_costs_no_period() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 10.0);
    plant.pass_fallback(1.0).await;
    for (minutes, expected) in [(10, 0.0), (0, 1.0)] {
        lock(&plant.rig.machine.time).0 = at(0, 10.0) + Duration::from_mins(minutes);
        *lock(&plant.rig.machine.paused) = Duration::from_mins(minutes);
        plant.rig.compare_clocks();
        assert_eq!((plant.rig.guard(), given(&plant, 0)), (None, expected));
    }
    assert_bounds(&plant);
}

#[tokio::test]
async fn an_old_period_that_a_restored_registry_ends_again_costs_the_running_one_nothing() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 1.0);
    let old = Setting {
        start: at(-2, 0.0),
        ..plant.registry.clone()
    };
    plant.rig.station.follow(1, &old, None).await;
    assert_eq!((plant.rig.guard(), given(&plant, 0)), (None, 1.0));
}

#[tokio::test]
async fn a_subscriber_that_comes_after_the_running_period_has_gone_is_told_so() {
    use futures::StreamExt;

    let plant = draining([1.0; 2]).await;
    let mut versions = Box::pin(crate::api::running_versions(plant.rig.station.clone()));
    let first = tokio::time::timeout(Duration::from_secs(20), versions.next()).await;
    assert_eq!(first.unwrap().unwrap(), "time,id,p_mw,q_mvar\n");
}

#[tokio::test]
async fn a_dropped_row_keeps_its_megawatts_when_its_load_is_restated() {
    for is_down in [false, true] {
        let mut plant = draining([1.0; 2]).await;
        plant.go_to(0, 1.0);
        plant.forecast(1);
        assert_eq!(plant.rig.guard(), None);
        let devices = (plant.rig.read("devices.csv")).replace("load,1,", "load,0.5,");
        if is_down {
            let name = plant.rig.next_name("devices.csv");
            plant.rig.keep(name, &devices, SystemTime::now());
            plant.start();
            plant.study();
        } else {
            plant.rig.put("devices.csv", &devices);
        }
        assert_eq!(
            (plant.rig.guard(), given(&plant, 0)),
            (None, 1.0),
            "{is_down}"
        );
    }
}

#[tokio::test]
async fn a_load_may_be_restated_before_its_forecast_or_under_another_id() {
    for (id, is_first, restarts) in [
        ("mill", true, false),
        ("mill", true, true),
        ("works", true, false),
        ("works", false, false),
    ] {
        let mut plant = draining([1.0; 2]).await;
        plant.go_to(0, 1.0);
        let devices = plant.rig.read("devices.csv");
        let devices = devices.replace("mill,2,load,1,", &format!("{id},2,load,0.5,"));
        if !is_first {
            plant.forecast(1);
        }
        plant.rig.put("devices.csv", &devices);
        plant.rig.guard();
        if restarts {
            plant.rig.guard();
            plant.restart();
        }
        plant.load = (1..30).map(|it| (it, 2.0)).collect();
        plant.forecast(1);
        let alarm = plant.rig.guard();
        let is_right = match id {
            "mill" => alarm.is_none() && given(&plant, 0) == 1.0,
            _ => alarm.is_some_and(|it| it.limit.contains("no row")) && plant.orders(0).is_empty(),
        };
        assert!(is_right, "{id} {is_first} {restarts}");
    }
}

#[tokio::test]
async fn a_load_that_is_only_renamed_keeps_its_dropped_row() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 1.0);
    plant.forecast(1);
    let devices = (plant.rig.read("devices.csv")).replace("mill,2,", "works,2,");
    plant.rig.put("devices.csv", &devices);
    assert_eq!(plant.rig.guard(), None);
}
