//! What an area dates by a clock that later turns out to have been wrong.

use jiff::SignedDuration;

use super::live::{assert_bounds, assert_knows, draining};
use super::plant::{Plant, at};
use super::*;

impl Plant {
    /// They go while the area is down, and the batteries idle for half a minute.
    fn lose_outputs(&mut self) {
        fs::remove_file(self.rig.folder.path().join("state/outputs/now.csv")).unwrap();
        self.run_unwatched(self.now() + SignedDuration::from_secs(30));
    }

    /// Whatever is booked from here on is not doubted for what came before.
    async fn draining_on_time() -> Self {
        let mut plant = draining([1.0; 2]).await;
        plant.go_to(0, 12.0);
        plant.rig.compare_clocks();
        plant.rig.guard();
        plant
    }
}

#[tokio::test]
async fn a_withdrawal_under_a_wrong_clock_is_dated_once_the_time_is_known() {
    for minutes in [-10, 20, 0] {
        let mut plant = Plant::draining_on_time().await;
        plant.set_clock_ahead(minutes.into());
        plant.start_on_doubtful_journal();
        plant.wait(PATIENCE);
        plant.go_to(0, 12.5);
        assert!(plant.orders(0).is_empty());
        plant.run_unwatched(at(0, 14.0));
        plant.rig.compare_clocks();
        assert_knows(&plant);
        plant.read();
        plant.rig.guard();
        assert_knows(&plant);
    }
}

#[tokio::test]
async fn a_jump_ends_no_period_until_the_replicas_confirm_it() {
    for (has_next, minutes) in [(false, 20.0), (true, 5.0), (true, -20.0)] {
        let mut plant = Plant::draining_on_time().await;
        if has_next {
            plant.pass_fallback(1.5).await;
        }
        plant.set_clock_ahead(minutes);
        plant.go_to(0, 12.5);
        plant.go_to(0, 13.0);
        assert!(plant.is_scheduled(0) && plant.rig.status().warnings.contains_key("clock"));
        plant.load.insert(0, 3.0);
        plant.forecast(-1);
        assert_eq!(plant.rig.guard(), None);
        assert!(plant.is_scheduled(0) && plant.loading(0, false) < 0.8);
        plant.go_to(0, 14.0);
        plant.rig.compare_clocks();
        assert_knows(&plant);
        assert!(plant.study().conditions.spreads.is_empty());
    }
}

/// As a virtual machine's is, unseen by its boot clock.
#[tokio::test]
async fn a_pause_that_the_replicas_confirm_casts_doubt_only_on_changes_that_it_may_have_misdated() {
    for has_changed in [false, true] {
        let mut plant = draining([1.0; 2]).await;
        plant.go_to(0, 1.0);
        plant.run_unwatched(at(0, 9.0));
        *lock(&plant.rig.machine.paused) = Duration::from_mins(8);
        plant.wait(PATIENCE);
        if has_changed {
            plant.load.insert(0, 3.5);
            plant.forecast(-1);
            plant.rig.guard();
        }
        plant.rig.compare_clocks();
        assert_eq!(plant.rig.guard(), None);
        assert_bounds(&plant);
        assert_eq!(plant.study().conditions.spreads.is_empty(), !has_changed);
    }
}

#[tokio::test]
async fn a_start_under_a_wrong_clock_that_is_checked_at_once_costs_nothing() {
    for minutes in [-3, 60] {
        let mut plant = Plant::draining_on_time().await;
        plant.set_clock_ahead(minutes.into());
        plant.mwh[0] /= 2.0;
        plant.start();
        plant.read();
        plant.rig.compare_clocks();
        plant.study();
        assert_eq!(plant.rig.guard(), None);
        assert_knows(&plant);
    }
}

#[tokio::test]
async fn a_loss_that_a_fast_clock_dated_holds_up_no_reading() {
    let mut plant = Plant::draining_on_time().await;
    plant.lose_outputs();
    plant.set_clock_ahead(60.0);
    plant.start();
    plant.rig.compare_clocks();
    assert_bounds(&plant);
    plant.go_to(0, 13.0);
    plant.read();
    plant.rig.guard();
    assert_knows(&plant);
}

#[tokio::test]
async fn a_reading_that_came_while_it_was_down_is_judged_as_of_then() {
    for (minute, is_known) in [(3.0, true), (11.0, false)] {
        let mut plant = draining([1.0; 2]).await;
        let text = format!("time,id,mwh\n{},a,0.9", at(0, minute));
        let came = SystemTime::now() - Duration::from_mins(9);
        (plant.rig).keep(plant.rig.next_name("charge.csv"), &text, came);
        plant.run_unwatched(at(0, 12.0));
        plant.start();
        assert_eq!(plant.believed("a").is_some(), is_known);
    }
}

#[test]
fn a_meter_is_judged_by_the_corrected_clock_while_cycles_are_held_up() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.run_unwatched(at(2, 0.0));
    plant.set_clock_ahead(-10.0);
    plant.rig.compare_clocks();
    let text = format!("time,p_mw,q_mvar\n{},1,0", at(2, 0.1));
    assert_eq!(plant.rig.send("meter.csv", &text), Ok(()));
}

#[tokio::test]
async fn a_jump_that_is_checked_at_once_casts_no_doubt_on_what_came_before() {
    for is_confirmed in [true, false] {
        let plant = draining([1.0; 2]).await;
        if is_confirmed {
            plant.rig.compare_clocks();
        }
        plant.set_clock_ahead(60.0);
        plant.rig.work();
        plant.rig.compare_clocks();
        assert_knows(&plant);
    }
}

#[tokio::test]
async fn a_clock_that_was_over_a_week_ahead_holds_up_no_later_reading() {
    for is_at_start in [false, true] {
        let mut plant = Plant::draining_on_time().await;
        plant.go_to(1, 1.0);
        plant.registry.start = at(2, 0.0);
        plant.rig.guard();
        plant.set_clock_ahead(200.0 * 60.0);
        if is_at_start {
            plant.start();
        }
        plant.rig.work();
        plant.rig.station.hear(&plant.registry);
        plant.rig.guard();
        plant.set_clock_ahead(0.0);
        plant.rig.work();
        plant.rig.compare_clocks();
        plant.go_to(1, 2.0);
        plant.read();
        assert_eq!(plant.believed("a"), Some(plant.mwh[0]), "{is_at_start}");
    }
}

/// A clock that drifts has another origin in the end.
#[tokio::test]
async fn what_was_confirmed_is_not_doubted_when_the_time_is_corrected_later() {
    let mut plant = Plant::draining_on_time().await;
    let drift = SignedDuration::from_secs(20);
    plant.run_unwatched(plant.now() + drift);
    *lock(&plant.rig.machine.paused) = drift.unsigned_abs();
    lock(&plant.rig.machine.time).1 = -drift;
    plant.rig.compare_clocks();
    let gaps = plant.rig.station.step(|it| it.record().account.gaps);
    assert_eq!(gaps, Vec::from_iter(Some(plant.now() - drift..plant.now())));
    assert_knows(&plant);
}

#[tokio::test]
async fn a_clock_that_is_set_right_confirms_nothing_that_it_dated_before() {
    for (minutes, restarts) in [(-10, false), (-10, true), (0, false), (0, true)] {
        let mut plant = Plant::draining_on_time().await;
        plant.set_clock_ahead(minutes.into());
        plant.start_on_doubtful_journal();
        plant.rig.work();
        plant.wait(PATIENCE);
        plant.go_to(0, 12.5);
        assert!(plant.orders(0).is_empty());
        plant.set_clock_ahead(0.0);
        if restarts {
            plant.rig.guard();
            plant.start();
        }
        plant.rig.work();
        plant.rig.compare_clocks();
        match restarts {
            true => assert_bounds(&plant),
            false => assert_knows(&plant),
        }
    }
}

#[tokio::test]
async fn a_reading_counts_once_the_clock_that_it_came_by_is_set_right() {
    let mut plant = Plant::draining_on_time().await;
    plant.set_clock_ahead(-3.0);
    plant.mwh[0] /= 2.0;
    plant.start();
    plant.read();
    plant.set_clock_ahead(0.0);
    plant.rig.compare_clocks();
    plant.study();
    assert_knows(&plant);
}

#[test]
fn a_clock_that_is_set_right_loses_its_correction() {
    let plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.set_clock_ahead(-10.0);
    plant.rig.work();
    plant.rig.compare_clocks();
    plant.set_clock_ahead(0.0);
    plant.rig.work();
    assert_eq!(plant.rig.station.step(State::time), plant.now());
    plant.rig.compare_clocks();
    assert!(plant.rig.status().warnings.is_empty());
}

#[tokio::test]
async fn outputs_that_were_lost_are_missed_though_a_slow_clock_says_they_are_yet_to_run() {
    let mut plant = Plant::draining_on_time().await;
    plant.rig.guard();
    plant.lose_outputs();
    plant.set_clock_ahead(-13.0);
    plant.start();
    plant.rig.compare_clocks();
    plant.study();
    assert_bounds(&plant);
}

#[tokio::test]
async fn a_loss_that_an_earlier_process_dated_by_a_fast_clock_holds_up_no_reading() {
    let mut plant = Plant::draining_on_time().await;
    plant.lose_outputs();
    plant.set_clock_ahead(60.0);
    plant.start();
    plant.study();
    plant.rig.guard();
    plant.rig.guard();
    plant.set_clock_ahead(0.0);
    plant.start();
    plant.rig.compare_clocks();
    assert_bounds(&plant);
    plant.go_to(0, 13.0);
    plant.read();
    plant.rig.guard();
    assert_knows(&plant);
}

#[test]
fn a_row_that_came_in_the_future_stays_wrong_in_the_next_file() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.rig.compare_clocks();
    for (minute, mwh, is_known) in [(-5.0, 1.0, false), (6.0, 1.0, false), (7.0, 0.9, true)] {
        plant.go_to(0, minute);
        let (ahead, now) = (at(0, 5.0), plant.now());
        let text = format!("time,id,mwh\n{ahead},a,{mwh}\n{now},b,1");
        plant.rig.put("charge.csv", &text);
        assert_eq!(plant.believed("a").is_some(), is_known, "{minute}");
        assert!(plant.believed("b").is_some());
    }
}

#[test]
fn a_reading_that_a_fast_clock_let_in_is_not_believed_after_a_restart() {
    // How fast the clock is before and after the restart, and the reading's date.
    for (before, after, minute) in [(10, 0, 4.0), (10, 10, 4.0), (0, 0, -6.0), (-3, -3, -6.0)] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        plant.set_clock_ahead(before.into());
        plant.mwh[0] /= 2.0;
        plant.start();
        plant.read_as_of(at(0, minute));
        plant.rig.guard();
        plant.set_clock_ahead(after.into());
        plant.start();
        plant.rig.compare_clocks();
        let expected = (minute < 0.0).then_some(0.5);
        assert_eq!(plant.believed("a"), expected, "{before} {after}");
    }
}

#[tokio::test]
async fn a_clock_that_was_hours_ahead_books_no_clip_that_is_yet_to_come() {
    for is_at_start in [false, true] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        // Its vehicles want 0.4 MW, and are away in period 8.
        plant.sun = (-1..30).map(|it| (it, f64::from(it != 8))).collect();
        plant.forecast(-1);
        let devices = plant.rig.read("devices.csv") + "\nvans,2,charger,0.4,,,0.25,,,,sun";
        plant.rig.put("devices.csv", &devices);
        plant.rig.put("outages.csv", "id\nfarm");
        plant.pass_fallback(1.4).await;
        plant.registry.start = at(2, 0.0);
        plant.go_to(1, 1.0);
        plant.rig.compare_clocks();
        let before = plant.believed("vans").unwrap();
        plant.rig.guard();
        plant.set_clock_ahead(6.0 * 60.0);
        if is_at_start {
            plant.start();
        }
        plant.rig.work();
        plant.rig.station.hear(&plant.registry);
        plant.rig.guard();
        plant.set_clock_ahead(0.0);
        plant.rig.work();
        plant.rig.compare_clocks();
        plant.read();
        let after = plant.believed("vans").unwrap();
        assert!((after - before).abs() < 1e-9, "{before} {after}");
    }
}

#[test]
fn a_clock_that_is_set_before_a_restart_changes_no_inputs_age() {
    let cases = [-60, 60].map(|ahead| [(ahead, 0), (ahead, 1)]);
    for (ahead, boots) in cases.into_iter().flatten() {
        let mut rig = Rig::new();
        let set_ahead = |rig: &Rig, minutes| {
            lock(&rig.machine.time).1 = SignedDuration::from_mins(minutes);
            *lock(&rig.machine.stamps_ahead) = SignedDuration::from_mins(minutes);
        };
        set_ahead(&rig, ahead);
        rig.compare_clocks();
        rig.put("meter.csv", METER);
        rig.put("charge.csv", CHARGE);
        rig.guard();
        set_ahead(&rig, 0);
        rig.machine.boots += boots;
        rig.restart();
        assert_eq!(rig.digest().map(drop), Ok(()), "{ahead} {boots}");

        // An hour later, a stamp that was an hour ahead looks new.
        rig.guard();
        lock(&rig.machine.time).0 += SignedDuration::from_hours(1);
        *lock(&rig.machine.stamps_ahead) = SignedDuration::from_hours(1);
        rig.machine.boots += boots;
        rig.restart();
        assert!(rig.digest().unwrap_err().contains("is older"));
    }
}
