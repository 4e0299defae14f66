//! Where what stood since a reading is unknown, so is the charge.

use ledger::Spell;

use super::live::{assert_knows, draining};
use super::plant::{Plant, at};
use super::*;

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
async fn a_state_that_lacks_the_last_summarys_proof_has_been_rolled_back() {
    for has_proof in [true, false] {
        let mut plant = draining([1.0; 2]).await;
        let summary = Digest::of(b"");
        plant.registry.saved = Some((2, summary));
        if has_proof {
            let state = &plant.rig.station.state;
            disk::replace(state, &proof_path(2, summary), b"").unwrap();
        }
        plant.go_to(0, 5.0);
        plant.restart();
        assert_eq!(plant.believed("a").is_some(), has_proof);
    }
}

#[tokio::test]
async fn a_slow_time_of_modification_puts_no_reading_in_the_future() {
    let plant = Plant::new([1.0; 2], [0.0; 2]);
    let draft = plant.rig.folder.path().join("slow");
    fs::write(&draft, format!("time,id,mwh\n{},a,0.5", plant.now())).unwrap();
    let slow = SystemTime::now() - Duration::from_mins(5);
    fs::File::open(&draft).unwrap().set_modified(slow).unwrap();
    fs::rename(&draft, draft.with_file_name("charge.csv")).unwrap();
    plant.rig.station.inbox.scan();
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
async fn a_record_that_could_not_be_kept_up_is_not_believed() {
    let mut plant = draining([1.0; 2]).await;
    fs::create_dir(plant.rig.folder.path().join("state/followed.draft")).unwrap();
    for (minute, outages) in [(2.0, "id\nmisspelt"), (5.0, "id"), (6.0, "id")] {
        plant.go_to(0, minute);
        plant.rig.put("outages.csv", outages);
        plant.rig.guard();
    }
    plant.restart();
    assert_eq!(plant.believed("a"), None);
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
        plant.restart();
        let schedule = plant.summary(p_mw).await;
        assert_eq!(plant.receive(schedule).await, Verdict::Passed);
        assert!((plant.told(1, "vans") + 0.3).abs() < 1e-6, "{p_mw}");
        assert!(plant.rig.status().warnings["charge.csv"].contains("vans keeps to its plan"));
    }
}

#[tokio::test]
async fn a_state_that_was_rolled_back_recalls_no_dropped_row() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 1.0);
    plant.forecast(1);
    plant.rig.guard();
    plant.registry.saved = Some((2, Digest::of(b"")));
    plant.restart();
    plant.read();
    assert!(plant.rig.guard().unwrap().limit.contains("no row"));
}

#[tokio::test]
async fn a_process_that_ran_elsewhere_since_leaves_the_charge_unknown() {
    for starts in [1, 2] {
        let mut plant = draining([1.0; 2]).await;
        plant.go_to(0, 5.0);
        plant.registry.incarnation += starts;
        plant.restart();
        assert_eq!(plant.believed("a").is_some(), starts == 1);
    }
}

#[tokio::test]
async fn a_rollback_that_was_found_is_not_forgotten_at_the_next_start() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 5.0);
    // With no outputs to write, nothing else is booked.
    plant.rig.put("outages.csv", "id\nmisspelt");
    plant.start();
    plant.rig.station.steer();
    std::thread::sleep(course::PATIENCE);
    plant.rig.guard();
    plant.registry.incarnation += 1;
    plant.registry.saved = Some((2, Digest::of(b"")));
    plant.rig.station.note_ties(&plant.registry);
    plant.rig.guard();
    plant.rig.put("outages.csv", "id");
    plant.registry.incarnation += 1;
    plant.registry.saved = None;
    plant.restart();
    assert_eq!(plant.believed("a"), None);
}

/// The outputs are withdrawn for five minutes, and no summary is saved. Then the record and the
/// outputs may go back, in place, to a snapshot from before.
async fn after_a_pause(is_rolled_back: bool, is_cut_off: bool) -> Plant {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 1.0);
    let names = ["followed", "outputs/now.csv"];
    let files = names.map(|name| plant.rig.folder.path().join("state").join(name));
    let outputs = fs::read(&files[1]).unwrap();
    // A new file would be taken for a copy.
    let aside = files[0].with_extension("snapshot");
    fs::hard_link(&files[0], &aside).unwrap();
    plant.rig.put("outages.csv", "id\nmisspelt");
    plant.registry.has_alarm = plant.rig.guard().is_some() && !is_cut_off;
    plant.run_unwatched(at(0, 6.0));
    plant.rig.put("outages.csv", "id");
    if is_rolled_back {
        fs::rename(aside, &files[0]).unwrap();
        fs::write(&files[1], outputs).unwrap();
    }
    plant.registry.incarnation += 1;
    plant.restart();
    plant
}

#[tokio::test]
async fn an_alarm_that_only_the_registry_has_shows_a_rollback() {
    assert_eq!(after_a_pause(true, false).await.believed("a"), None);
    assert_knows(&after_a_pause(false, false).await);
}

/// A known issue: `journal/bugs/silent-rollback-keeps-account.md`.
#[tokio::test]
#[should_panic(expected = "it counts outputs that did not stand")]
async fn a_rollback_over_changes_that_the_registry_never_heard_of_is_missed() {
    let plant = after_a_pause(true, true).await;
    let truth = plant.mwh_at(plant.registry.start)[0];
    assert!(
        plant
            .believed("a")
            .is_none_or(|it| (it - truth).abs() < 1e-5),
        "it counts outputs that did not stand"
    );
}

#[tokio::test]
async fn an_alarm_whose_end_the_registry_has_yet_to_hear_of_shows_no_rollback() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 1.0);
    plant.rig.put("outages.csv", "id\nmisspelt");
    plant.registry.has_alarm = plant.rig.guard().is_some();
    let saved = plant.rig.station.next_alarms(&BTreeMap::new()).await;
    plant.rig.put("outages.csv", "id");
    assert_eq!(plant.rig.guard(), None);
    let ended = plant.rig.station.next_alarms(&saved).await;
    plant.registry.incarnation += 1;
    assert!(plant.rig.station.attempt(guard::Job::Book));
    plant.restart();
    assert_knows(&plant);
    // Once it has heard, an alarm that it has is a new one.
    let news = plant.rig.station.next_alarms(&ended);
    assert!(futures::FutureExt::now_or_never(news).is_none());
    assert!(!lock(&plant.rig.station.followed).has_alarm);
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
        plant.go_to(0, 1.0);
        assert!(plant.rig.station.attempt(guard::Job::Book));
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
        plant.rig.station.follow(2, &skipped, None).await;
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
async fn a_start_that_was_never_answered_is_told_from_a_standbys() {
    for (was_own, lacks_proof) in [(true, false), (false, false), (true, true)] {
        let mut plant = draining([1.0; 2]).await;
        plant.go_to(0, 5.0);
        plant.start();
        plant.registry.saved = lacks_proof.then_some((2, Digest::of(b"")));
        plant
            .rig
            .station
            .note_start(&plant.registry, false, 7)
            .await;
        // A slow disk may still be at it.
        assert!(plant.rig.station.attempt(guard::Job::Book));
        (plant.registry.incarnation, plant.registry.saved) = (2, None);
        plant.start();
        let station = &plant.rig.station;
        let token = station.unanswered_start(&plant.registry);
        assert_eq!(token, (!lacks_proof).then_some(7));
        let was_own = was_own && token.is_some();
        station.note_start(&plant.registry, was_own, 8).await;
        plant.registry.incarnation = 3;
        assert_eq!(plant.believed("a").is_some(), was_own);
    }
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
