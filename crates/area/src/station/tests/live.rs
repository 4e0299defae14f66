//! What happens within a period: changes, readings, late passes and restarts.

use super::plant::{Plant, at};
use super::*;

/// The mill needs 1 MW more than the exchange in periods 0 and 1, and period 0 has passed.
async fn draining(mwh: [f64; 2]) -> Plant {
    let mut plant = Plant::new(mwh, [0.0; 2]);
    plant.load = [(0, 2.5), (1, 2.5)].into();
    plant.forecast(-1);
    plant.pass_fallback(1.5).await;
    plant
}

fn given(plant: &Plant, period: i32) -> f64 {
    (100.0 * (plant.told(period, "a") + plant.told(period, "b"))).round() / 100.0
}

#[track_caller]
fn assert_knows(plant: &Plant) {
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
    plant.go_to(0, 9.5);
    plant.read();
    plant.rig.guard();
    assert_eq!(given(&plant, 0), 2.0);
    assert_knows(&plant);
}

#[tokio::test]
async fn a_battery_that_reads_empty_is_told_to_give_nothing() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 9.5);
    assert!(plant.told(0, "b") > 0.1);
    plant.mwh[1] = 0.0;
    plant.read();
    assert_eq!(plant.rig.guard(), None);
    assert!(plant.told(0, "b") < 1e-6 && given(&plant, 0) == 1.0);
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
    plant.start();
    tokio::time::sleep(Duration::from_secs(3)).await;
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
async fn a_lost_or_old_record_leaves_the_charge_unknown_until_the_next_reading() {
    for is_wiped in [true, false] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        plant.pass_fallback(1.0).await;
        let state = plant.rig.folder.path().join("state");
        let old = fs::read(state.join("followed")).unwrap();
        plant.go_to(0, 10.0);
        plant.pass_fallback(0.0).await;
        plant.go_to(1, 5.0);
        match is_wiped {
            true => plant.lose_state(),
            false => fs::write(state.join("followed"), old).unwrap(),
        }
        plant.restart();
        assert_eq!(plant.believed("a"), None);
        plant.read();
        plant.rig.guard();
        assert_knows(&plant);
    }
}

#[tokio::test]
async fn a_state_that_is_put_back_within_a_period_is_not_believed() {
    let mut plant = draining([1.0; 2]).await;
    let record = plant.rig.folder.path().join("state/followed");
    plant.go_to(0, 5.0);
    std::thread::sleep(Duration::from_millis(1100));
    fs::copy(&record, record.with_extension("old")).unwrap();
    fs::rename(record.with_extension("old"), &record).unwrap();
    plant.restart();
    let can_tell = record.metadata().unwrap().created().is_ok();
    assert_eq!(plant.believed("a").is_none(), can_tell);
}

#[tokio::test]
async fn a_battery_that_changes_its_feeder_must_be_read_again() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    let mut config = plant.rig.station.config.clone();
    config.ties = vec![crate::Tie {
        tie: "k".into(),
        branch: 2,
    }];
    plant.start_with(&config);
    plant.registry.feeders = [("k".into(), "a".into())].into();
    let tie = ledger::Tie {
        feeder: "a".into(),
        neighbour: "b".into(),
        revision: 1,
        token: 0,
        switched_at: at(0, -4.0),
        disputed: false,
        reports: BTreeMap::new(),
        spells: Vec::new(),
    };
    plant.registry.ties = [("k".into(), tie)].into();
    plant.run_unwatched(at(0, -3.0));
    assert_eq!(["a", "b"].map(|it| plant.believed(it)), [Some(1.0), None]);
    plant.read();
    assert_knows(&plant);
}

#[tokio::test]
async fn a_reading_from_the_future_is_not_believed_even_when_its_time_comes() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 0.5);
    plant.read_as_of(at(0, 10.0));
    assert_eq!(plant.believed("a"), None);
    plant.go_to(0, 11.0);
    assert_eq!(plant.believed("a"), None);
}

#[tokio::test]
async fn a_late_retry_does_not_replace_a_newer_reading() {
    let mut plant = Plant::new([0.2; 2], [0.0; 2]);
    plant.study();
    plant.mwh = [1.0; 2];
    plant.read_as_of(at(0, -20.0));
    assert_eq!(plant.believed("a"), Some(0.2));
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
        assert!(plant.rig.station.inbox.snapshot().refused.is_empty());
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
    // A search needs this to ask for its turn.
    let held_up = lock(&plant.rig.station.last_case);
    let wait = || {
        plant.rig.station.steer();
        std::thread::sleep(course::PATIENCE);
        plant.rig.station.steer();
        [0, 1].map(|it| given(&plant, it))
    };
    let rows = plant.rig.read("profiles.csv");
    plant
        .rig
        .put("profiles.csv", &rows.replace(",1,0", ",1.1,0"));
    assert_eq!(wait(), [1.0; 2]);
    plant
        .rig
        .put("profiles.csv", &rows.replace(",2.5,0", ",3.5,0"));
    assert_eq!(wait(), [0.0; 2]);
    drop(held_up);
    assert_eq!(plant.rig.guard(), None);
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
