//! A meter that shows the forecast to be far out raises an alarm, and nothing else does.

use station::status::CONTRADICTED;

use super::plant::Plant;
use super::*;

const ERRORS: [f64; 2] = [0.02, 0.05];

fn meter(plant: &mut Plant, p_mw: f64) -> Option<String> {
    let row = format!("time,p_mw,q_mvar\n{},{p_mw},0", plant.now());
    plant.rig.put("meter.csv", &row);
    alarm(plant)
}

/// What the registry, and so the console, is told.
fn alarm(plant: &mut Plant) -> Option<String> {
    plant.wait(Duration::from_secs(1));
    plant.rig.status().alarms().remove(CONTRADICTED)
}

fn forecast(plant: &mut Plant, mill_mw: f64) -> Option<String> {
    plant.load = (-1..9).map(|it| (it, mill_mw)).collect();
    plant.forecast(-1);
    alarm(plant)
}

#[test]
fn a_forecast_of_zeros_raises_an_alarm_until_it_is_mended() {
    let mut plant = Plant::new([1.0; 2], ERRORS);
    assert_eq!(alarm(&mut plant), None);
    let text = forecast(&mut plant, 0.0).unwrap();
    assert!(
        text.contains("read 1.000 MW") && text.contains("make 0.000 MW"),
        "{text}"
    );
    let mut status = plant.rig.status();
    status.files = Some(Digest::of(&[]));
    // It fails its health, but another copy would be no better.
    assert_eq!(
        (status.trouble(), status.own_trouble()),
        (Some(text.clone()), None)
    );
    // Another reading costs the registry no write.
    assert_eq!(meter(&mut plant, 1.01), Some(text));
    assert_eq!(forecast(&mut plant, 1.0), None);
}

#[test]
fn a_reading_raises_it_only_far_beyond_the_stated_errors_and_the_next_ends_it() {
    let mut plant = Plant::new([1.0; 2], ERRORS);
    let raised = [1.1, 0.9, 1.3, 1.0, -1.0, 1.02].map(|it| meter(&mut plant, it).is_some());
    assert_eq!(raised, [false, false, true, false, true, false]);
    let mut certain = Plant::new([1.0; 2], [0.0; 2]);
    let raised = [1.9, 3.5, 1.0].map(|it| meter(&mut certain, it).is_some());
    assert_eq!(raised, [false, true, false]);
    assert!(forecast(&mut certain, 0.0).is_some());
}

#[tokio::test]
async fn no_result_is_known_while_it_stands_and_a_restart_does_not_end_it() {
    let mut plant = Plant::new([1.0; 2], ERRORS);
    plant.pass_fallback(1.0).await;
    plant.go_to(0, 3.0);
    assert_eq!(meter(&mut plant, 1.0), None);
    plant.wait(Duration::from_secs(60));
    let text = forecast(&mut plant, 0.0);
    plant.restart();
    assert!(text.is_some() && alarm(&mut plant) == text);
    let schedule = plant.summary(0.0).await;
    assert_eq!(plant.receive(schedule).await, Verdict::Unverifiable);
    forecast(&mut plant, 1.0);
    plant.go_to(0, 12.0);
    assert_eq!(meter(&mut plant, 1.0), None);
    plant.pass_fallback(1.0).await;
}

#[tokio::test]
async fn no_result_is_known_whichever_way_the_meter_errs() {
    for p_mw in [1.8, 0.3, 0.0, -0.5] {
        let mut plant = Plant::new([1.0; 2], ERRORS);
        assert!(meter(&mut plant, p_mw).is_some());
        let schedule = plant.summary(1.0).await;
        assert_eq!(plant.receive(schedule).await, Verdict::Unverifiable);
    }
}

#[test]
fn a_reading_from_before_a_change_of_the_devices_is_no_contradiction_but_a_later_one_is() {
    let mut plant = Plant::new([1.0; 2], ERRORS);
    plant.wait(Duration::from_secs(90));
    assert_eq!(meter(&mut plant, 1.0), None);
    plant.wait(Duration::from_secs(60));
    plant.edit_devices("mill,2,load,1,", "mill,2,load,0.4,");
    assert_eq!(alarm(&mut plant), None);
    plant.wait(Duration::from_secs(60));
    assert!(meter(&mut plant, 1.0).is_some());
}

#[test]
fn a_trip_that_is_reported_after_the_reading_that_shows_it_ends_the_alarm() {
    let mut plant = Plant::new([1.0; 2], ERRORS);
    plant.wait(Duration::from_secs(90));
    assert!(meter(&mut plant, 0.0).is_some());
    plant.wait(Duration::from_secs(90));
    plant.rig.put("outages.csv", "id\nmill");
    assert_eq!(alarm(&mut plant), None);
}

#[tokio::test]
async fn an_area_that_follows_its_setpoints_raises_none_even_as_they_change() {
    let mut plant = Plant::new([1.0; 2], ERRORS);
    plant.pass_fallback(0.2).await;
    plant.pass_fallback(1.7).await;
    // Each reading stands while the next period begins, and the devices take a moment to follow.
    for (period, minutes, p_mw) in [
        (0, 0.2, 1.0),
        (0, 0.4, 0.6),
        (0, 7.0, 0.2),
        (1, 0.3, 0.2),
        (1, 2.0, 1.7),
    ] {
        plant.go_to(period, minutes);
        assert_eq!(
            [alarm(&mut plant), meter(&mut plant, p_mw)],
            [None, None],
            "{period} {minutes}"
        );
    }
    // New outputs hold the setpoint by the new forecast, but the reading is from before them.
    plant.go_to(1, 4.0);
    assert!(forecast(&mut plant, 0.0).is_some());
}

#[tokio::test]
async fn a_mean_that_is_dated_at_the_end_of_its_period_is_held_against_that_period() {
    for (mean_mw, is_raised) in [(0.2, false), (2.6, true)] {
        let mut plant = Plant::new([1.0; 2], ERRORS);
        plant.pass_fallback(0.2).await;
        plant.pass_fallback(1.7).await;
        plant.go_to(0, 0.2);
        plant.go_to(1, 0.0);
        let row = format!("time,p_mw,q_mvar\n{},{mean_mw},0", plant.now());
        plant.go_to(1, 2.0);
        plant.rig.put("meter.csv", &row);
        assert_eq!(alarm(&mut plant).is_some(), is_raised, "{mean_mw}");
    }
}

#[test]
fn new_settings_do_not_keep_the_old_forecast() {
    let mut plant = Plant::new([1.0; 2], ERRORS);
    plant.wait(Duration::from_secs(90));
    assert_eq!(meter(&mut plant, 1.0), None);
    plant.wait(Duration::from_secs(60));
    plant.price(51.0);
    assert_eq!(alarm(&mut plant), None);
    assert!(forecast(&mut plant, 0.1).is_some());
    assert_eq!(forecast(&mut plant, 1.0), None);
}

#[tokio::test]
async fn the_held_exchange_counts_however_long_there_are_no_rows() {
    let mut plant = Plant::new([1.0; 2], ERRORS);
    plant.pass_fallback(0.2).await;
    for period in 0..6 {
        plant.go_to(period, 0.1);
        plant.go_to(period, 3.0);
        assert_eq!(meter(&mut plant, 0.2), None, "{period}");
    }
    assert!(meter(&mut plant, 1.8).is_some());
}

#[tokio::test]
async fn a_start_with_no_rows_allows_whatever_the_devices_can_make_but_ends_no_alarm_by_that() {
    let mut plant = Plant::new([1.0; 2], ERRORS);
    plant.pass_fallback(0.2).await;
    plant.go_to(2, 3.0);
    plant.restart();
    // The batteries can give or take 3 MW.
    let readings = [0.2, -2.0, 4.0, 5.5, 0.2, 1.0, -3.5];
    let raised = readings.map(|it| meter(&mut plant, it).is_some());
    assert_eq!(raised, [false, false, false, true, true, false, true]);
}

#[tokio::test]
async fn the_held_exchange_counts_only_as_far_as_the_devices_reach() {
    for missed in [1, 6] {
        let mut plant = Plant::new([1.0; 2], ERRORS);
        plant.pass_fallback(1.8).await;
        // With one battery of 1 MW, 1.8 MW needs a load of 0.7 MW or more.
        for period in 0..=missed {
            plant.go_to(period, 0.1);
            plant.go_to(period, 3.0);
        }
        plant.rig.put("outages.csv", "id\na");
        plant.wait(Duration::from_secs(1));
        plant.go_to(missed, 6.0);
        assert_eq!(meter(&mut plant, 1.8), None);
        plant.load = (1..30).map(|it| (it, 0.2)).collect();
        plant.forecast(-1);
        assert!(alarm(&mut plant).is_some(), "{missed}");
        assert_eq!(meter(&mut plant, 1.2), None);
    }
}

#[tokio::test]
async fn a_period_between_the_last_rows_and_a_reading_excuses_nothing() {
    let mut plant = Plant::new([1.0; 2], ERRORS);
    plant.load.insert(1, 1.9);
    plant.forecast(-1);
    plant.pass_fallback(1.0).await;
    for period in 0..3 {
        plant.go_to(period, 0.1);
        plant.go_to(period, 3.0);
    }
    assert!(meter(&mut plant, 1.9).is_some());
}

#[test]
fn a_renamed_column_does_not_keep_the_old_forecast() {
    let mut plant = Plant::new([1.0; 2], ERRORS);
    plant.wait(Duration::from_secs(90));
    assert_eq!(meter(&mut plant, 1.0), None);
    plant.wait(Duration::from_secs(60));
    let rows = plant.forecast_from(-1);
    let both = rows.replace('\n', ",1\n").replacen("sun,1", "sun,works", 1);
    plant.rig.put("profiles.csv", &both);
    plant.edit_devices(",mill,", ",works,");
    assert_eq!(alarm(&mut plant), None);
    plant.load = (-1..9).map(|it| (it, 0.1)).collect();
    plant.rig.put(
        "profiles.csv",
        &plant.forecast_from(-1).replace("mill", "works"),
    );
    assert!(alarm(&mut plant).is_some());
}
