//! What an area dates by a clock that later turns out to have been wrong.

use jiff::SignedDuration;

use super::live::{assert_knows, draining};
use super::plant::{Plant, at};
use super::*;

impl Plant {
    fn set_clock_ahead(&self, minutes: i64) {
        *lock(&self.clock_error) = SignedDuration::from_mins(minutes);
    }

    fn compare_clocks(&self) {
        let error = *lock(&self.clock_error);
        self.rig.station.correct_clock(-error);
    }

    /// Whatever is booked from here on is not doubted for what came before.
    async fn draining_on_time() -> Self {
        let mut plant = draining([1.0; 2]).await;
        plant.go_to(0, 12.0);
        plant.compare_clocks();
        plant.rig.guard();
        plant
    }
}

#[tokio::test]
async fn a_withdrawal_that_a_wrong_clock_dated_leaves_the_charge_unknown() {
    for minutes in [-10, 20, 0] {
        let mut plant = Plant::draining_on_time().await;
        plant.set_clock_ahead(minutes);
        plant.start();
        plant.rig.station.steer();
        std::thread::sleep(course::PATIENCE);
        plant.go_to(0, 12.5);
        assert!(plant.orders(0).is_empty());
        plant.run_unwatched(at(0, 14.0));
        plant.compare_clocks();
        assert_eq!(plant.believed("a").is_some(), minutes == 0, "{minutes}");
        plant.read();
        plant.rig.guard();
        assert_knows(&plant);
    }
}

#[tokio::test]
async fn a_jump_that_ends_a_period_early_leaves_the_charge_unknown() {
    let mut plant = Plant::draining_on_time().await;
    plant.set_clock_ahead(20);
    plant.go_to(0, 12.5);
    plant.go_to(0, 14.0);
    plant.compare_clocks();
    assert_eq!(plant.believed("a"), None);
}

#[tokio::test]
async fn a_start_under_a_wrong_clock_that_is_checked_at_once_costs_nothing() {
    for minutes in [-3, 60] {
        let mut plant = Plant::draining_on_time().await;
        plant.set_clock_ahead(minutes);
        plant.mwh[0] /= 2.0;
        plant.start();
        plant.read();
        plant.compare_clocks();
        plant.study();
        assert_eq!(plant.rig.guard(), None);
        assert_knows(&plant);
    }
}

#[tokio::test]
async fn a_loss_that_a_fast_clock_dated_holds_up_no_reading() {
    let mut plant = Plant::draining_on_time().await;
    fs::remove_file(plant.rig.folder.path().join("state/outputs/now.csv")).unwrap();
    plant.set_clock_ahead(60);
    plant.start();
    plant.compare_clocks();
    assert_eq!(plant.believed("a"), None);
    plant.go_to(0, 13.0);
    plant.read();
    plant.rig.guard();
    assert_knows(&plant);
}

#[tokio::test]
async fn a_reading_that_came_while_it_was_down_is_judged_as_of_then() {
    for (minute, is_known) in [(3.0, true), (11.0, false)] {
        let mut plant = draining([1.0; 2]).await;
        plant.rig.station.inbox.sync().unwrap();
        // The folder is another, since the last process still watches its own.
        let mut config = plant.rig.station.config.clone();
        config.folder = config.folder.join("moved");
        fs::create_dir(&config.folder).unwrap();
        for name in [
            "area.toml",
            "network.m",
            "devices.csv",
            "profiles.csv",
            "meter.csv",
        ] {
            fs::write(config.folder.join(name), plant.rig.read(name)).unwrap();
        }
        let file = config.folder.join("charge.csv");
        fs::write(&file, format!("time,id,mwh\n{},a,0.9", at(0, minute))).unwrap();
        let came = SystemTime::now() - Duration::from_mins(9);
        fs::File::open(file).unwrap().set_modified(came).unwrap();
        plant.run_unwatched(at(0, 12.0));
        plant.start_with(&config);
        assert_eq!(plant.believed("a").is_some(), is_known);
    }
}

#[test]
fn a_meter_is_judged_by_the_corrected_clock_while_cycles_are_held_up() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.run_unwatched(at(2, 0.0));
    plant.set_clock_ahead(-10);
    plant.compare_clocks();
    let text = format!("time,p_mw,q_mvar\n{},1,0", at(2, 0.1));
    assert_eq!(
        plant
            .rig
            .station
            .inbox
            .deliver("meter.csv", text.as_bytes()),
        Ok(())
    );
}

#[tokio::test]
async fn a_jump_that_is_checked_at_once_casts_no_doubt_on_what_came_before() {
    for is_confirmed in [true, false] {
        let plant = draining([1.0; 2]).await;
        if is_confirmed {
            plant.compare_clocks();
        }
        plant.set_clock_ahead(60);
        plant.rig.station.note_jump();
        plant.compare_clocks();
        assert_knows(&plant);
    }
}

#[tokio::test]
async fn a_clock_that_was_over_a_week_ahead_holds_up_no_later_reading() {
    for is_at_start in [false, true] {
        let mut plant = Plant::draining_on_time().await;
        plant.go_to(1, 1.0);
        plant.registry.start = at(2, 0.0);
        plant.rig.station.attempt(guard::Job::Book);
        plant.set_clock_ahead(200 * 60);
        if is_at_start {
            plant.start();
        }
        plant.rig.station.note_jump();
        plant.rig.station.note_ties(&plant.registry);
        plant.rig.guard();
        plant.set_clock_ahead(0);
        plant.rig.station.note_jump();
        plant.compare_clocks();
        plant.go_to(1, 2.0);
        plant.read();
        assert_eq!(plant.believed("a"), Some(plant.mwh[0]), "{is_at_start}");
    }
}

/// A clock that drifts has another origin in the end.
#[tokio::test]
async fn what_was_confirmed_is_not_doubted_when_the_time_is_corrected_later() {
    let plant = Plant::draining_on_time().await;
    plant
        .rig
        .station
        .correct_clock(SignedDuration::from_secs(20));
    assert_knows(&plant);
}

#[tokio::test]
async fn a_clock_that_is_set_right_confirms_nothing_that_it_dated_before() {
    for (minutes, restarts) in [(-10, false), (-10, true), (0, false), (0, true)] {
        let mut plant = Plant::draining_on_time().await;
        plant.set_clock_ahead(minutes);
        plant.start();
        plant.rig.station.note_jump();
        plant.rig.station.steer();
        std::thread::sleep(course::PATIENCE);
        plant.go_to(0, 12.5);
        assert!(plant.orders(0).is_empty());
        plant.set_clock_ahead(0);
        if restarts {
            assert!(plant.rig.station.attempt(guard::Job::Book));
            plant.start();
        }
        plant.rig.station.note_jump();
        plant.compare_clocks();
        assert_eq!(plant.believed("a").is_some(), minutes == 0, "{restarts}");
    }
}

#[tokio::test]
async fn a_reading_counts_once_the_clock_that_it_came_by_is_set_right() {
    let mut plant = Plant::draining_on_time().await;
    plant.set_clock_ahead(-3);
    plant.mwh[0] /= 2.0;
    plant.start();
    plant.read();
    plant.set_clock_ahead(0);
    plant.compare_clocks();
    plant.study();
    assert_knows(&plant);
}

#[test]
fn a_clock_that_is_set_right_loses_its_correction() {
    let plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.set_clock_ahead(-10);
    plant.rig.station.note_jump();
    plant.compare_clocks();
    plant.set_clock_ahead(0);
    plant.rig.station.note_jump();
    assert_eq!(plant.rig.station.now(), plant.now());
}

#[tokio::test]
async fn outputs_that_were_lost_are_missed_though_a_slow_clock_says_they_are_yet_to_run() {
    let mut plant = Plant::draining_on_time().await;
    assert!(plant.rig.station.attempt(guard::Job::Book));
    fs::remove_file(plant.rig.folder.path().join("state/outputs/now.csv")).unwrap();
    plant.set_clock_ahead(-13);
    plant.start();
    plant.compare_clocks();
    plant.study();
    assert_eq!(plant.believed("a"), None);
}

#[tokio::test]
async fn a_loss_that_an_earlier_process_dated_by_a_fast_clock_holds_up_no_reading() {
    let mut plant = Plant::draining_on_time().await;
    fs::remove_file(plant.rig.folder.path().join("state/outputs/now.csv")).unwrap();
    plant.set_clock_ahead(60);
    plant.start();
    plant.study();
    plant.rig.guard();
    assert!(plant.rig.station.attempt(guard::Job::Book));
    plant.set_clock_ahead(0);
    plant.start();
    plant.compare_clocks();
    assert_eq!(plant.believed("a"), None);
    plant.go_to(0, 13.0);
    plant.read();
    plant.rig.guard();
    assert_knows(&plant);
}

#[tokio::test]
async fn a_jump_that_ends_a_period_raises_an_alarm_until_it_is_checked_or_the_period_is_over() {
    for (has_next, is_checked) in [(false, true), (true, true), (true, false)] {
        let mut plant = Plant::draining_on_time().await;
        if has_next {
            plant.pass_fallback(1.5).await;
        }
        plant.set_clock_ahead(5);
        plant.rig.station.note_jump();
        let alarm = plant.rig.guard().expect("an alarm");
        assert!(plant.orders(0).is_empty());
        assert!(alarm.period == at(0, 0.0) && alarm.limit.contains("clock"));
        match is_checked {
            true => plant.compare_clocks(),
            false => plant.go_to(1, 0.1),
        }
        plant.read();
        assert_eq!(plant.rig.guard(), None);
        assert!(!plant.orders(plant.period()).is_empty());
    }
}

#[tokio::test]
async fn a_jump_that_the_replicas_confirm_raises_none() {
    let plant = Plant::draining_on_time().await;
    plant.set_clock_ahead(5);
    plant.rig.station.note_jump();
    plant.rig.station.correct_clock(SignedDuration::ZERO);
    assert_eq!(plant.rig.guard(), None);
}

#[test]
fn a_row_that_came_in_the_future_stays_wrong_in_the_next_file() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.compare_clocks();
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
        plant.set_clock_ahead(before);
        plant.mwh[0] /= 2.0;
        plant.start();
        plant.read_as_of(at(0, minute));
        plant.rig.guard();
        plant.set_clock_ahead(after);
        plant.start();
        plant.compare_clocks();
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
        plant.compare_clocks();
        let before = plant.believed("vans").unwrap();
        assert!(plant.rig.station.attempt(guard::Job::Book));
        plant.set_clock_ahead(6 * 60);
        if is_at_start {
            plant.start();
        }
        plant.rig.station.note_jump();
        plant.rig.station.note_ties(&plant.registry);
        plant.rig.guard();
        plant.set_clock_ahead(0);
        plant.rig.station.note_jump();
        plant.compare_clocks();
        plant.read();
        let after = plant.believed("vans").unwrap();
        match is_at_start {
            true => assert!(plant.rig.status().warnings["charge.csv"].contains("vans keeps to")),
            false => assert!((after - before).abs() < 1e-9, "{before} {after}"),
        }
    }
}
