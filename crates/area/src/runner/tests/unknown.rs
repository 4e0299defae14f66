//! Where what stood since a reading is unknown, so is the charge.

use ledger::Spell;

use super::live::{assert_bounds, assert_knows, draining};
use super::plant::{Plant, at};
use super::*;

#[tokio::test]
async fn a_lost_or_old_record_leaves_the_charge_unsure_until_the_next_reading() {
    for is_wiped in [true, false] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        plant.pass_fallback(1.0).await;
        let state = plant.rig.folder.path().join("state");
        let old = fs::read(state.join("journal")).unwrap();
        plant.go_to(0, 10.0);
        plant.pass_fallback(0.0).await;
        plant.go_to(1, 5.0);
        match is_wiped {
            true => plant.lose_state(),
            false => fs::write(state.join("journal"), old).unwrap(),
        }
        plant.restart();
        assert_bounds(&plant);
        plant.read();
        plant.rig.guard();
        assert_knows(&plant);
        assert!(plant.study().conditions.spreads.is_empty());
    }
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
    let mut plant = Plant::new([0.5; 2], [0.0; 2]);
    plant.run_unwatched(at(0, -5.0));
    plant.mwh = [0.2; 2];
    plant.read();
    plant.mwh = [1.0; 2];
    plant.read_as_of(at(0, -20.0));
    assert_eq!(plant.believed("a"), Some(0.2));
}

#[tokio::test]
async fn a_restart_does_not_bring_a_late_retry_into_force() {
    let mut plant = Plant::new([0.2; 2], [0.0; 2]);
    plant.mwh = [1.0; 2];
    plant.read_as_of(at(0, -20.0));
    plant.rig.guard();
    plant.restart();
    assert_eq!(plant.believed("a"), Some(0.2));
}

#[tokio::test]
async fn a_slow_time_of_modification_puts_no_reading_in_the_future() {
    let plant = Plant::new([1.0; 2], [0.0; 2]);
    let file = plant.rig.folder.path().join("charge@9.csv");
    fs::write(&file, format!("time,id,mwh\n{},a,0.5", plant.now())).unwrap();
    let slow = SystemTime::now() - Duration::from_mins(5);
    fs::File::open(&file).unwrap().set_modified(slow).unwrap();
    fs::write(file.with_extension("csv.ready"), "").unwrap();
    take_in(&plant.rig.station);
    assert_eq!(plant.believed("a"), Some(0.5));
}

/// Both batteries were read before `k` was switched in. `b` stands behind it.
fn assert_must_be_read_again(mut plant: Plant, switch: impl FnOnce(&mut ledger::Tie)) {
    plant.add_tie();
    switch(plant.registry.ties.get_mut("k").unwrap());
    plant.run_unwatched(at(0, -3.0));
    assert_eq!(["a", "b"].map(|it| plant.believed(it)), [Some(1.0), None]);
    plant.read();
    assert_knows(&plant);
}

#[tokio::test]
async fn a_battery_that_changes_its_feeder_must_be_read_again() {
    let plant = Plant::new([1.0; 2], [0.0; 2]);
    assert_must_be_read_again(plant, |tie| tie.switched_at = at(0, -4.0));
}

#[tokio::test]
async fn an_administrators_order_is_a_switch_too() {
    let spell = |feeder: &str, since| Spell {
        feeder: feeder.into(),
        since,
        reporter: None,
        dated: None,
    };
    for since in [Some(at(0, -4.0)), None] {
        let plant = Plant::new([1.0; 2], [0.0; 2]);
        let spells = vec![spell("b", None), spell("a", since)];
        assert_must_be_read_again(plant, |tie| tie.spells = spells);
    }
}

#[tokio::test]
async fn a_section_has_what_live_switching_joins_to_it() {
    let plant = Plant::new([1.0; 2], [0.0; 2]);
    let network = (plant.rig.read("network.m"))
        .replace("1.1 0.9];", "1.1 0.9; 4 1 0 0 0 0 1 1 0 20 1 1.1 0.9];")
        .replace("360];", "360; 3 4 0.00001 0.00001 0 0 0 0 0 0 0 -360 360];");
    plant.rig.put("network.m", &network);
    plant.rig.put("switching.csv", "branch,closed\n3,1");
    let devices = plant.rig.read("devices.csv").replace("b,3,", "b,4,");
    plant.rig.put("devices.csv", &devices);
    assert_must_be_read_again(plant, |tie| tie.switched_at = at(0, -4.0));
}

#[tokio::test]
async fn a_charger_falls_behind_by_what_is_clipped_while_it_has_no_outputs() {
    for has_orders in [true, false] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        // Its vehicles want 0.4 MW, and none is ever plugged in.
        let devices = plant.rig.read("devices.csv") + "\nvans,2,charger,0.4,,,0.25,,,,sun";
        plant.rig.put("devices.csv", &devices);
        plant.pass_fallback(1.0).await;
        if has_orders {
            plant.rig.put("outages.csv", "id\nmisspelt");
            assert!(plant.rig.guard().is_some());
            plant.go_to(1, 0.0);
            plant.rig.put("outages.csv", "id");
        } else {
            plant.registry.start += PERIOD;
            plant.run_unwatched(at(2, 0.0));
            plant.restart();
        }
        plant
            .rig
            .put("charge.csv", &format!("time,id,mwh\n{},vans,0", at(0, 0.0)));
        let (found, periods) = (plant.believed("vans"), if has_orders { 1.0 } else { 2.0 });
        assert!((found.unwrap() + 0.1 * periods).abs() < 1e-6, "{found:?}");
    }
}

#[tokio::test]
async fn a_charger_whose_state_is_unknown_keeps_to_its_plan() {
    for p_mw in [0.0, 1.9] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        let devices = plant.rig.read("devices.csv") + "\nvans,2,charger,1,,,0.25,,,sun,";
        plant.rig.put("devices.csv", &devices);
        plant.sun = BTreeMap::from_iter((0..9).map(|period| (period, 0.3)));
        plant.forecast(-1);
        plant.pass_fallback(1.0).await;
        plant.go_to(0, 5.0);
        plant.lose_state();
        // Nothing says for how long it has had results.
        plant.registry.reported = Some((9, start()));
        plant.restart();
        let schedule = plant.summary(p_mw).await;
        assert_eq!(plant.receive(schedule).await, Verdict::Passed);
        assert!((plant.told(1, "vans") + 0.3).abs() < 1e-6, "{p_mw}");
        assert!(plant.rig.status().warnings["charge.csv"].contains("vans keeps to its plan"));
    }
}

#[tokio::test]
async fn a_state_that_is_known_to_be_old_has_a_dropped_row_with_the_megawatts_that_it_was_written_for()
 {
    let signs = ["proof", "copy", "unsaved"].into_iter();
    for (sign, is_restated) in signs.flat_map(|it| [(it, false), (it, true)]) {
        let mut plant = draining([1.0; 2]).await;
        plant.go_to(0, 1.0);
        plant.forecast(1);
        if is_restated {
            plant.edit_devices("load,1,", "load,0.5,");
        }
        plant.rig.guard();
        let journal = plant.rig.folder.path().join("state/journal");
        match sign {
            "proof" => plant.registry.saved = Some((2, Digest::of(b""))),
            "copy" if journal.metadata().unwrap().created().is_err() => continue,
            "copy" => {
                // A file's time moves in steps of a few milliseconds.
                std::thread::sleep(Duration::from_millis(20));
                fs::copy(&journal, journal.with_extension("old")).unwrap();
                fs::rename(journal.with_extension("old"), &journal).unwrap();
            }
            _ => {
                fs::create_dir(journal.with_extension("draft")).unwrap();
                plant.restart();
            }
        }
        plant.restart();
        plant.read();
        let lacks_row = plant
            .rig
            .guard()
            .is_some_and(|it| it.limit.contains("no row"));
        assert!(!lacks_row, "{sign}");
        assert_eq!(super::live::given(&plant, 0), 1.0, "{sign}");
    }
}

/// For five minutes the outputs are withdrawn, or give twice as much. Then the journal and the outputs go
/// back, in place, to a snapshot from before. Nothing shows that, and it is just the same if a process on
/// another machine wrote them meanwhile.
async fn rolled_back(is_withdrawn: bool) -> Plant {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 1.0);
    let files =
        ["journal", "outputs/now.csv"].map(|it| plant.rig.folder.path().join("state").join(it));
    let snapshot = files.each_ref().map(|it| fs::read(it).unwrap());
    for (outages, load) in [
        (if is_withdrawn { "id\nmisspelt" } else { "id" }, 3.5),
        ("id", 2.5),
    ] {
        plant.rig.put("outages.csv", outages);
        plant.load.insert(0, load);
        plant.forecast(-1);
        plant.rig.guard();
        plant.go_to(0, 6.0);
    }
    for (file, bytes) in files.iter().zip(snapshot) {
        fs::write(file, bytes).unwrap();
    }
    plant
}

#[tokio::test]
async fn a_rollback_that_nothing_shows_leaves_the_truth_within_bounds_at_every_later_start() {
    for (is_withdrawn, is_cut_off) in [(true, false), (false, false), (false, true)] {
        let mut plant = rolled_back(is_withdrawn).await;
        if is_cut_off {
            plant.start();
            plant.wait(PATIENCE);
        }
        for _ in 0..2 {
            plant.registry.incarnation += 1;
            plant.restart();
            assert_bounds(&plant);
            assert!(plant.believed("a").is_some() && plant.is_scheduled(0));
        }
        assert!(plant.rig.status().warnings["charge.csv"].contains("battery a offers less"));
    }
}

#[tokio::test]
async fn a_quick_restart_costs_only_its_seconds_however_many_starts_the_registry_has_seen() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 5.0);
    let before = plant.orders(0);
    confirm(&plant, 1);
    plant.run_unwatched(at(0, 5.05));
    plant.registry.incarnation += 3;
    plant.restart();
    assert_knows(&plant);
    assert_eq!(plant.orders(0), before);
    assert!(plant.study().conditions.spreads["a"].iter().sum::<f64>() < 0.0034);
}

#[tokio::test]
async fn a_stop_costs_nothing_while_no_period_can_have_had_outputs() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(1, 0.0);
    plant.run_unwatched(at(3, 0.0));
    plant.registry.start = at(4, 0.0);
    plant.restart();
    assert_knows(&plant);
    assert!(plant.study().conditions.spreads.is_empty());
}

#[tokio::test]
async fn a_record_that_could_not_be_kept_up_vouches_for_nothing_since() {
    let mut plant = draining([1.0; 2]).await;
    fs::create_dir(plant.rig.folder.path().join("state/journal.draft")).unwrap();
    plant.restart();
    for (minute, outages) in [(2.0, "id\nmisspelt"), (5.0, "id"), (6.0, "id")] {
        plant.go_to(0, minute);
        plant.rig.put("outages.csv", outages);
        plant.rig.guard();
    }
    assert!(plant.rig.status().fault.is_some());
    plant.restart();
    assert_bounds(&plant);
}

#[tokio::test]
async fn a_charger_that_is_never_read_is_clipped_however_long_the_area_is_down() {
    for has_rows in [true, false] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        // Its vehicles want 0.4 MW. They are away in period 1 and in 26, which the first forecast lacks.
        plant.sun = (-1..30).map(|it| (it, f64::from(it % 25 != 1))).collect();
        plant.forecast(0);
        let rows = plant.rig.read("profiles.csv");
        let (early, _) = rows.split_once(&at(20, 0.0).to_string()).unwrap();
        plant.rig.put("profiles.csv", early);
        let devices = plant.rig.read("devices.csv") + "\nvans,2,charger,0.4,,,0.25,,,,sun";
        plant.rig.put("devices.csv", &devices);
        plant.rig.put("outages.csv", "id\nfarm");
        plant.pass_fallback(1.4).await;
        plant.go_to(1, 0.0);
        let before = plant.believed("vans").unwrap();
        plant.run_unwatched(at(27, 5.0));
        plant.registry.start = at(28, 0.0);
        plant.registry.periods = 2;
        plant.forecast(if has_rows { 0 } else { 28 });
        plant.start();
        // The cycle of period 1 was skipped meanwhile.
        let skipped = Setting {
            start: at(1, 0.0),
            ..plant.registry.clone()
        };
        plant
            .rig
            .drive(plant.rig.station.follow(2, &skipped, None))
            .await;
        plant.rig.guard();
        for _ in 0..2 {
            plant.restart();
            let conditions = plant.study().conditions;
            let moved = conditions.stores["vans"] - before;
            let less = conditions.spreads.get("vans").map_or(0.0, |it| it[0]);
            assert!(
                moved - less < -0.2 + 1e-6 && moved > -0.2 - 1e-6,
                "{moved} {less}"
            );
            assert_eq!(less == 0.0, has_rows);
        }
    }
}

#[tokio::test]
async fn a_first_start_doubts_no_charger_for_want_of_the_running_periods_row() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.forecast(0);
    let devices = plant.rig.read("devices.csv") + "\nvans,2,charger,0.4,,,0.25,,,,mill";
    plant.rig.put("devices.csv", &devices);
    plant.lose_state();
    plant.restart();
    plant.pass_fallback(1.4).await;
    plant.go_to(0, 1.0);
    assert!(plant.study().conditions.spreads.is_empty());
}

#[tokio::test]
async fn a_charger_that_draws_its_rating_is_on_a_plan_of_more() {
    for has_orders in [false, true] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        plant.load = [(0, 1.2)].into();
        plant.forecast(-1);
        let devices = plant.rig.read("devices.csv") + "\nvans,2,charger,0.4,,,0.25,,,mill,";
        plant.rig.put("devices.csv", &devices);
        match has_orders {
            true => plant.pass_fallback(1.6).await,
            false => plant.registry.start += PERIOD,
        }
        plant.study();
        plant.go_to(0, 1.0);
        let drawn = if has_orders {
            -plant.told(0, "vans")
        } else {
            0.4
        };
        let off = plant.believed("vans").unwrap() - (drawn - 0.4) / 4.0;
        assert!(off.abs() < 1e-6, "it counts as behind by {off}");
    }
}

#[tokio::test]
async fn a_copy_that_has_waited_counts_on_nothing_that_the_active_one_did_meanwhile() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 1.0);
    plant.start();
    plant.rig.station.stand_by("another copy is active".into());
    assert!(plant.wait(PATIENCE).is_some() && plant.orders(0).is_empty());
    plant.go_to(0, 7.0);
    plant.mwh[0] -= 0.2;
    plant.rig.station.take_over(0, 0).await;
    plant.registry.incarnation += 2;
    plant.study();
    assert_eq!(plant.rig.guard(), None);
    assert_bounds(&plant);
}

/// The registry says which incarnation is the active one.
fn confirm(plant: &Plant, incarnation: u64) {
    let station = &plant.rig.station;
    let asked = station.now().steady;
    station.post.send(Event::Active(incarnation, asked));
    plant.rig.guard();
}

#[tokio::test]
async fn a_copy_that_was_cut_off_counts_on_nothing_that_its_twin_did_meanwhile() {
    for (has_twin, minutes) in [(true, 12.5), (true, 15.5), (false, 12.5)] {
        let mut plant = draining([2.0; 2]).await;
        plant.go_to(0, 5.0);
        plant.pass_fallback(1.5).await;
        confirm(&plant, 1);
        plant.go_to(0, 12.0);
        plant.mwh[0] -= 0.15 * f64::from(has_twin);
        plant.registry.incarnation += u64::from(has_twin);
        plant.go_to(0, minutes);
        confirm(&plant, plant.registry.incarnation);
        let cut_off = plant.now().duration_since(at(0, 5.0)).as_secs_f64() / 3600.0;
        for _ in 0..2 {
            plant.registry.incarnation += 1;
            plant.restart();
            assert_bounds(&plant);
            assert!(plant.believed("a").is_some());
            // Only that time is in doubt, at the battery's 2 MW either way.
            let spread = plant.study().conditions.spreads.get("a").copied();
            let width: f64 = spread.unwrap_or_default().iter().sum();
            assert!(
                width < 0.01 + 4.1 * cut_off * f64::from(has_twin),
                "{width}"
            );
        }
    }
}

#[tokio::test]
async fn a_copy_of_the_active_ones_state_counts_on_nothing_from_its_wait() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 1.0);
    plant.start();
    plant.rig.station.stand_by("another is active".into());
    plant.wait(PATIENCE);
    plant.go_to(0, 7.0);
    plant.mwh[0] -= 0.2;
    plant.rig.station.take_over(0, 0).await;
    plant.registry.incarnation += 1;
    plant.study();
    plant.rig.guard();
    assert_bounds(&plant);
}

#[tokio::test]
async fn outputs_that_prevent_an_overload_outlast_a_stop_that_puts_their_charge_in_doubt() {
    let mut plant = Plant::new([0.09; 2], [0.0; 2]);
    plant.load.insert(0, 2.6);
    plant.forecast(-1);
    plant.pass_fallback(1.97).await;
    plant.go_to(0, 1.0);
    plant.run_unwatched(at(0, 2.0));
    for _ in 0..2 {
        plant.restart();
        assert!(plant.loading(0, false) < 1.0 && !plant.is_scheduled(0));
        assert!(
            plant
                .rig
                .guard()
                .unwrap()
                .limit
                .contains("unless the stores")
        );
        plant.price(49.0);
        plant.wait(PATIENCE);
    }
    plant.read();
    assert!(plant.rig.guard().is_none() && plant.is_scheduled(0));
}

const CAUSES: [&str; 6] = [
    "rollback",
    "in step",
    "behind",
    "another ran",
    "copied",
    "other files",
];

/// The line needs the batteries in each of so many periods, and they hold barely enough. In a gap that ends
/// in the first, the plant followed outputs that would have left them `used` up by its end, or else the same.
async fn after_a_gap(cause: &str, periods: i32, used: bool) -> Plant {
    let mut plant = Plant::new([0.09 + 0.0876 * f64::from(periods - 1); 2], [0.0; 2]);
    plant.load.extend((0..periods).map(|it| (it, 2.6)));
    plant.forecast(-1);
    for _ in 0..periods {
        plant.pass_fallback(1.97).await;
    }
    let began = if periods == 1 { 1.0 } else { 9.0 };
    plant.go_to(0, began);
    confirm(&plant, 1);
    let (is_takeover, before) = (matches!(cause, "in step" | "behind"), plant.mwh);
    if is_takeover {
        plant.rig.station.stand_by("another is active".into());
        plant.rig.station.post.send(Event::Mirrored(Vec::new()));
        plant.rig.guard();
    }
    let minutes = if cause == "in step" { 0.4 } else { 1.0 };
    plant.run_unwatched(at(0, began + minutes));
    for (store, mw) in [2.0, 1.0].into_iter().enumerate().filter(|_| used) {
        let each_minute = (before[store] / (15.0 - began)).min(mw / 60.0);
        plant.mwh[store] = before[store] - each_minute * minutes;
    }
    plant.registry.incarnation += 1;
    match cause {
        "rollback" => {}
        "another ran" => plant.registry.incarnation += 1,
        "copied" => super::wire::copy_journal(&plant.rig, &plant.rig),
        "other files" => fs::remove_file(plant.rig.station.outputs.join("now.csv")).unwrap(),
        _ => plant.rig.station.take_over(2, 0).await,
    }
    if is_takeover {
        plant.study();
        plant.rig.guard();
    }
    plant.restart();
    plant
}

#[tokio::test]
async fn a_running_periods_outputs_outlast_any_gap_and_overdraw_nothing() {
    for (cause, used) in CAUSES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut plant = after_a_gap(cause, 1, used).await;
        assert!(plant.loading(0, false) < 1.0, "{cause}");
        assert!(plant.mwh_at(at(1, 0.0)).iter().all(|it| *it > -1e-6));

        // After a reading, a plain stop costs no outputs.
        plant.mwh = [0.085; 2];
        plant.read();
        plant.wait(PATIENCE);
        plant.run_unwatched(at(0, 3.0));
        plant.restart();
        assert!(plant.loading(0, false) < 1.0, "{cause}");
    }
}

#[tokio::test]
async fn a_later_period_counts_on_no_charge_that_a_gap_may_have_taken() {
    for cause in CAUSES {
        let mut plant = after_a_gap(cause, 2, true).await;
        let mut overloaded = 0;
        while plant.now() < at(1, 14.0) {
            let left = plant.mwh_at(at(2, 0.0));
            assert!(left.iter().all(|it| *it > -1e-6), "{cause}: {left:?}");
            if plant.loading(plant.period(), false) > 1.0 {
                assert!(plant.period() == 1 && plant.rig.guard().is_some());
                overloaded += 1;
            }
            plant.wait(Duration::from_secs(30));
        }
        // With no reading, it has outputs again once the sure charge would last.
        assert!((1..=12).contains(&overloaded), "{cause}: {overloaded}");
    }
}
