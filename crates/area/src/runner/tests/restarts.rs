//! A restart moves no outputs that are still right.

use super::plant::Plant;
use super::*;
use station::record::gain;

/// The batteries hold period 0's exchange. The sun then comes out, which leaves them right, though a
/// fresh search would use it.
async fn held_before_sunshine(mut plant: Plant) -> Plant {
    plant.load.insert(0, 2.5);
    plant.forecast(-1);
    plant.pass_fallback(1.5).await;
    plant.sun.insert(0, 0.9);
    plant.forecast(-1);
    assert_eq!((plant.rig.guard(), plant.told(0, "farm")), (None, 0.0));
    plant
}

#[tokio::test]
async fn right_outputs_outlast_a_restart_in_either_file_and_before_their_period() {
    for (minute, is_last) in [(-3.0, true), (9.0, true), (11.0, false)] {
        let mut plant = held_before_sunshine(Plant::new([1.0; 2], [0.02; 2])).await;
        plant.go_to(0, minute);
        if !is_last {
            plant.pass_fallback(1.0).await;
        }
        let before = plant.orders(0);
        plant.restart();
        assert_eq!(plant.orders(0), before, "{minute}");
        live::assert_knows(&plant);
    }
}

#[tokio::test]
async fn so_do_those_for_the_ends_of_the_band() {
    for reactance in [0.04, 0.05, 0.06, 0.08] {
        let mut plant = held_before_sunshine(Plant::narrow([1.0; 2], reactance)).await;
        plant.go_to(0, 9.0);
        let before = plant.orders(0);
        assert!(before["b"].contains_key("p_low_mw"));
        plant.restart();
        assert_eq!(plant.orders(0), before, "{reactance}");
    }
}

#[tokio::test]
async fn they_stay_through_a_start_that_reaches_no_replica_and_are_kept_true() {
    let mut plant = held_before_sunshine(Plant::new([1.0; 2], [0.0; 2])).await;
    plant.go_to(0, 9.0);
    let before = plant.orders(0);
    plant.start();
    for _ in 0..10 {
        let alarm = plant.wait(Duration::from_millis(500));
        assert_eq!((alarm, &plant.orders(0)), (None, &before));
    }
    plant.load.insert(0, 3.5);
    plant.forecast(-1);
    plant.wait(PATIENCE);
    let given: f64 = ["a", "b", "farm"].map(|id| plant.told(0, id)).iter().sum();
    assert!((given - 2.0).abs() < 0.01, "{given}");
}

#[tokio::test]
async fn they_come_back_after_a_start_that_was_slow_to_reach_the_registry() {
    let mut plant = held_before_sunshine(Plant::new([1.0; 2], [0.0; 2])).await;
    plant.go_to(0, 9.0);
    let before = plant.orders(0);
    plant.start_on_doubtful_journal();
    plant.wait(PATIENCE);
    assert!(plant.rig.guard().is_some() && plant.orders(0).is_empty());
    plant.study();
    assert_eq!((plant.rig.guard(), plant.orders(0)), (None, before));
}

#[tokio::test]
async fn outputs_that_became_wrong_meanwhile_are_replaced() {
    let mut plant = held_before_sunshine(Plant::new([1.0; 2], [0.0; 2])).await;
    plant.go_to(0, 9.0);
    plant.load.insert(0, 3.5);
    plant.forecast(-1);
    plant.restart();
    let given: f64 = ["a", "b", "farm"].map(|id| plant.told(0, id)).iter().sum();
    assert!((given - 2.0).abs() < 0.01, "{given}");
}

#[test]
fn outputs_that_were_read_back_gain_the_same_from_any_charge() {
    let mut day = grid::Day::clone(&Plant::new([1.0; 2], [0.0; 2]).study().day);
    // What it takes from a battery lies halfway between two milliwatt-hours.
    let outputs = vec![grid::Complex::from(0.669459033); day.devices.len()];
    let first = gain::of_outputs(&day, &outputs);
    for step in 0..100 {
        day.stores[0].energy = 0.5 + 0.0137 * f64::from(step);
        assert_eq!(gain::of_outputs(&day, &outputs), first);
    }
}
