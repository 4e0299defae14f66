//! Stores are booked from what the plant may really have followed, within their capacity.

use std::os::unix::fs::PermissionsExt;

use super::live::{assert_bounds, assert_knows, draining, given};
use super::plant::{CAPACITY, Plant, at};
use super::*;

#[tokio::test]
async fn rows_that_can_be_neither_replaced_nor_removed_stay_booked() {
    for restarts in [false, true] {
        let mut plant = draining([1.0; 2]).await;
        plant.go_to(0, 1.0);
        let folder = plant.rig.station.outputs.clone();
        let set_mode = |it| fs::set_permissions(&folder, fs::Permissions::from_mode(it)).unwrap();
        // Modes bind a thread of root's only once it has given up its privileges.
        let mut rights = rustix::thread::capabilities(None).unwrap();
        rights.effective = rustix::thread::CapabilitySet::empty();
        rustix::thread::set_capabilities(None, rights).unwrap();
        set_mode(0o555);
        plant.load.insert(0, 2.6);
        plant.forecast(-1);
        plant.rig.guard();
        if restarts {
            plant.restart();
        }
        plant.go_to(0, 9.0);
        assert!(plant.rig.status().fault.is_some() && given(&plant, 0) == 1.0);
        set_mode(0o755);
        plant.wait(state::TICK);
        assert_eq!(plant.rig.status().fault, None);
        assert_bounds(&plant);
    }
}

#[tokio::test]
async fn a_write_that_hangs_counts_as_failed() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 1.0);
    plant.rig.put("outages.csv", "id\nmisspelt");
    // It steps, but none of its jobs is done.
    plant.rig.station.step(|_| ());
    plant.run_unwatched(plant.now() + PATIENCE);
    plant.rig.station.step(|_| ());
    assert!(plant.rig.status().fault.is_some());
    let served = plant.rig.station.latest().await.unwrap();
    assert!(served.ends_with("\"outputs\":[]}"), "{served}");
    plant.go_to(0, 9.0);
    assert_eq!(plant.rig.status().fault, None);
    plant.rig.put("outages.csv", "id");
    assert_eq!((plant.rig.guard(), given(&plant, 0)), (None, 1.0));
    assert_bounds(&plant);
}

#[tokio::test]
async fn a_save_of_the_journal_that_hangs_makes_a_copy_unfit() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    for (seconds, is_unfit) in [(1, false), (0, false), (29, false), (1, true)] {
        plant.run_unwatched(plant.now() + Duration::from_secs(seconds));
        assert_eq!(plant.rig.station.step(State::is_unfit), is_unfit);
    }
    plant.rig.guard();
    assert_eq!(plant.rig.status().fault, None);
}

#[tokio::test]
async fn a_battery_is_booked_no_fuller_than_it_can_be() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.pass_fallback(1.9).await;
    plant.go_to(0, 1.0);
    plant.mwh = [CAPACITY; 2];
    plant.go_to(0, 9.0);
    plant.read_as_of(at(0, 1.0));
    plant.rig.guard();
    plant.pass_fallback(0.0).await;
    assert_knows(&plant);
}

#[tokio::test]
async fn a_fast_gauges_row_keeps_its_date_when_another_file_repeats_it() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 1.0);
    let row = format!("time,id,mwh\n{},a,{}", at(0, 1.9), plant.mwh[0]);
    for minute in [2.0, 3.0, 4.0] {
        let text = format!("{row}\n{},b,{}", plant.now(), plant.mwh[1]);
        plant.rig.put("charge.csv", &text);
        assert_knows(&plant);
        plant.go_to(0, minute);
    }
}

#[tokio::test]
async fn time_that_the_machine_has_missed_is_a_gap() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 1.0);
    plant.rig.compare_clocks();
    // It is put back to this instant, after a life in which it used more.
    plant.run_unwatched(at(0, 9.0));
    plant.mwh[0] -= 0.1;
    *lock(&plant.rig.machine.paused) = Duration::from_mins(8);
    plant.set_clock_ahead(-8.0);
    plant.rig.compare_clocks();
    plant.rig.guard();
    assert_bounds(&plant);
}

#[test]
fn a_reading_from_before_the_news_of_a_switch_does_not_count() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.add_tie();
    plant.study();
    plant.go_to(0, -4.0);
    plant.read();
    plant.go_to(0, -2.0);
    let tie = plant.registry.ties.get_mut("k").unwrap();
    (tie.switched_at, tie.revision) = (at(0, -5.0), 2);
    for believed in [None, Some(1.0)] {
        assert_eq!(plant.believed("b"), believed);
        plant.wait(Duration::from_secs(20));
        plant.restart();
        assert_eq!(plant.believed("b"), believed);
        plant.read();
    }
}

#[tokio::test]
async fn a_store_with_no_row_may_obey_a_feeder_that_has_not_heard_of_the_switch() {
    for has_rows in [false, true] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        plant.add_tie();
        plant.study();
        match has_rows {
            true => plant.pass_fallback(1.0).await,
            false => plant.registry.start = at(1, 0.0),
        }
        let tell = |plant: &Plant, until| {
            let tie = agent::Unheeded { revision: 1, until };
            plant.rig.station.note_unheeded([("k".into(), tie)].into());
        };
        let unsure =
            |plant: &Plant| Vec::from_iter(plant.study().conditions.spreads.keys().cloned());
        let expected = &["b"][usize::from(has_rows)..];
        plant.go_to(0, 12.0);
        tell(&plant, Some(at(1, 0.0)));
        plant.read();
        assert_eq!(unsure(&plant), expected);
        plant.go_to(0, 13.0);
        tell(&plant, None);
        assert_eq!(unsure(&plant), expected);
        plant.go_to(0, 13.5);
        plant.read();
        assert!(unsure(&plant).is_empty());
    }
}

#[tokio::test]
async fn a_passed_period_keeps_its_batteries_when_their_file_ages() {
    let mut plant = draining([1.0; 2]).await;
    let mut config = plant.rig.station.config.clone();
    config.max_age.charge_s = 60;
    plant.start_with(&config);
    plant.read();
    plant.study();
    plant.rig.guard();
    plant.go_to(0, 5.0);
    assert!(plant.rig.study(&plant.registry).study.is_err());
    assert_eq!((plant.rig.guard(), given(&plant, 0)), (None, 1.0));
}

#[tokio::test]
async fn a_passed_period_keeps_a_battery_whose_next_row_is_bad() {
    for rows in [
        "",
        "NOW,a,",
        "NOW,a,1\nNOW,a,0.9",
        "2099-01-01T00:00:00Z,a,1",
    ] {
        let mut plant = draining([1.0; 2]).await;
        plant.go_to(0, 5.0);
        let rows = rows.replace("NOW", &plant.now().to_string());
        plant.rig.put("charge.csv", &format!("time,id,mwh\n{rows}"));
        assert_eq!((plant.rig.guard(), given(&plant, 0)), (None, 1.0), "{rows}");
        // A missing row says nothing.
        assert_eq!(plant.believed("a").is_some(), rows.is_empty());
    }
}

/// One whose machine has a memory for the timestamp, at minute 1.
async fn timestamped() -> Plant {
    let mut plant = draining([1.0; 2]).await;
    fs::create_dir(plant.rig.station.config.state.join("memory")).unwrap();
    plant.restart();
    plant.go_to(0, 1.0);
    plant
}

#[tokio::test]
async fn a_stop_in_which_the_files_stood_is_booked_between_them_and_a_hold() {
    for (holds, minute) in [(false, 6.0), (true, 6.0), (true, 15.0)] {
        let mut plant = timestamped().await;
        let before = plant.mwh;
        plant.run_unwatched(at(0, minute));
        plant.mwh = if holds { before } else { plant.mwh };
        for _ in 0..2 {
            plant.registry.incarnation += 1;
            plant.restart();
            assert_bounds(&plant);
            assert_eq!(plant.study().conditions.spreads["a"][0], 0.0);
        }
    }
}

#[tokio::test]
async fn the_timestamp_spares_no_stop_in_which_other_outputs_may_have_stood() {
    for cause in [
        "disk",
        "journal",
        "boot",
        "memory",
        "another ran",
        "cut off",
    ] {
        let mut plant = timestamped().await;
        let files =
            ["journal", "outputs/now.csv"].map(|it| plant.rig.station.config.state.join(it));
        let snapshot = files.each_ref().map(|it| fs::read(it).unwrap());
        if let "disk" | "journal" = cause {
            for load in [3.5, 2.5] {
                plant.load.insert(0, load);
                plant.forecast(-1);
                plant.rig.guard();
                plant.go_to(0, 6.0);
            }
            let put_back = files
                .iter()
                .zip(snapshot)
                .take(1 + usize::from(cause == "disk"));
            put_back.for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
        } else {
            plant.run_unwatched(at(0, 6.0));
            plant.mwh[0] -= 0.1;
        }
        match cause {
            "boot" => plant.rig.machine.boots += 1,
            "memory" => {
                *lock(&plant.rig.machine.paused) = Duration::from_mins(5);
                plant.set_clock_ahead(-5.0);
            }
            "another ran" => plant.registry.incarnation += 1,
            "cut off" => {
                plant.start();
                plant.wait(PATIENCE);
            }
            _ => {}
        }
        plant.registry.incarnation += 1;
        plant.restart();
        assert!(plant.believed("a").is_some(), "{cause}");
        assert_bounds(&plant);
    }
}
