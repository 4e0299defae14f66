//! Files that are replaced before the area can read them.

use super::plant::Plant;

/// Its inbox hears nothing between two looks, as in a pause.
fn deaf() -> Plant {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.rig.machine.watches = false;
    plant.add_tie();
    plant.read();
    plant.study();
    plant
}

fn lose_one(plant: &Plant, name: &str) {
    inbox::sender::rename_in(&plant.rig.folder.path().join(name), b"unread", None);
}

#[test]
fn a_lost_file_of_switches_leaves_no_day_until_each_tie_has_a_row() {
    let mut plant = deaf();
    let cause = |plant: &Plant| plant.rig.study(&plant.registry).study.err();
    let asks = |plant: &Plant| cause(plant).is_some_and(|it| it.ends_with("the feeder of k"));
    lose_one(&plant, "ties.csv");
    for _ in 0..2 {
        plant.rig.put("ties.csv", "time,tie,feeder\n");
        assert!(asks(&plant));
        plant.rig.guard();
        plant.start();
        assert!(asks(&plant));
    }
    lose_one(&plant, "ties.csv");
    let whole = format!("time,tie,feeder\n{},k,a", plant.now());
    plant.rig.put("ties.csv", &whole);
    assert!(!asks(&plant));
}

#[test]
fn a_sender_that_repeats_its_file_needs_no_row_for_a_tie_that_has_never_switched() {
    let plant = deaf();
    plant.rig.put("ties.csv", "time,tie,feeder\n");
    lose_one(&plant, "ties.csv");
    plant.rig.put("ties.csv", "time,tie,feeder\n");
    assert!(plant.rig.inbox.snapshot().arrivals["ties.csv"].follows_loss);
    assert_eq!(plant.rig.study(&plant.registry).study.err(), None);
}

#[tokio::test]
async fn nothing_rests_on_a_store_whose_reading_may_have_been_lost() {
    let mut plant = deaf();
    plant.pass_fallback(0.5).await;
    plant.go_to(0, 1.0);
    let gives = |plant: &Plant| {
        assert_eq!(plant.rig.guard(), None);
        plant.told(0, "b") > 1e-6
    };
    lose_one(&plant, "charge.csv");
    plant.read();
    assert!(gives(&plant));

    lose_one(&plant, "charge.csv");
    let only_a = format!("time,id,mwh\n{},a,{}", plant.now(), plant.mwh[0]);
    plant.rig.put("charge.csv", &only_a);
    assert!(!gives(&plant));
    plant.restart();
    assert!(!gives(&plant));
    plant.read();
    assert!(plant.believed("b").is_some());
}

#[tokio::test]
async fn a_lost_forecast_is_warned_of_while_a_dropped_row_is_used() {
    let mut plant = deaf();
    plant.pass_fallback(0.5).await;
    plant.go_to(0, 1.0);
    for first in [1, 0] {
        lose_one(&plant, "profiles.csv");
        plant.forecast(first);
        // A machine that stalls between the two makes it an alarm.
        let has_alarm = plant.rig.guard().is_some();
        let has_warning = plant.rig.status().warnings.contains_key("forecast");
        assert_eq!(has_alarm || has_warning, first == 1);
    }
}
