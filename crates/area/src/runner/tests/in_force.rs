//! Which files are in force, after bad ones and restarts.

use super::*;

#[test]
fn a_restart_after_any_refused_file_finds_the_same_inputs_in_force() {
    let meter = |row| format!("time,p_mw,q_mvar\n{row}");
    let tomorrow = forecast([1.0; 20]).replace("06-01", "06-02");
    // With whether the area can still certify.
    let bad = [
        ("profiles.csv", "time,sun\n2027-06-01T12:0".into(), true),
        ("profiles.csv", forecast([1.0]), true),
        ("profiles.csv", tomorrow, true),
        ("meter.csv", meter(""), true),
        ("meter.csv", meter("2027-06-01T11:56:00Z,-1500,0"), true),
        ("meter.csv", meter("2072-06-01T11:56:00Z,-1,0"), true),
        ("meter.csv", meter("2007-06-01T11:56:00Z,-1,0"), true),
        ("charge.csv", "time,i".into(), true),
        ("charge.csv", "\0\0\0".into(), true),
        (
            "ties.csv",
            "time,tie,feeder\n2027-06-01T11:56:00Z,k,a".into(),
            false,
        ),
        ("ties.csv", "time,t".into(), false),
        (
            "area.toml",
            "id = 'b'\noperator = 'o'\nnetwork = 'network.m'".into(),
            false,
        ),
        ("area.toml", String::new(), false),
        ("network.m", "\0\0\0".into(), false),
        ("devices.csv", format!("{DEVICES}\noops"), false),
        ("outages.csv", "id\nfram".into(), false),
        (
            "switching.csv",
            "branch,closed,from\n1,1,2027-06-02T00:00:00Z".into(),
            false,
        ),
        ("switching.csv", "branch,closed\n9,0".into(), false),
    ];
    for (name, text, lasts) in bad {
        let mut rig = Rig::with_readings();
        rig.put("outages.csv", "id\nfarm");
        let (digest, before) = (rig.digest().unwrap(), rig.in_force());
        let sent = rig.send(name, &text);
        assert!(sent.is_err(), "{name}: {text}");
        rig.put(name, &text);
        for _ in 0..2 {
            assert_eq!(rig.digest().ok(), lasts.then_some(digest), "{name}: {text}");
            let snapshot = rig.in_force();
            assert!(snapshot.refused.contains_key(name), "{name}: {text}");
            // Their times too, so that no age is refreshed.
            assert_eq!(snapshot.files, before.files, "{name}: {text}");
            assert_eq!(rig.station.metered(&setting(0)).unwrap().base[0], -1.5);
            rig.restart();
        }
    }
}

#[test]
fn a_late_retry_of_a_plain_meter_file_is_refused_and_a_correction_is_taken() {
    let mut plant = super::plant::Plant::new([1.0; 2], [0.0; 2]);
    let send = |plant: &super::plant::Plant, minute, p_mw| {
        let text = format!("time,p_mw,q_mvar\n{},{p_mw},0", super::plant::at(0, minute));
        let is_taken = plant.rig.send("meter.csv", &text).is_ok();
        let declared = plant.rig.station.metered(&plant.registry).unwrap().base[0];
        assert_eq!(is_taken, declared == p_mw, "{minute}");
        is_taken
    };
    assert!(send(&plant, -5.9, 1.1) && !send(&plant, -20.0, 1.2) && send(&plant, -5.9, 1.15));
    plant.restart();
    assert!(!send(&plant, -20.0, 1.2));
    // A date that is yet to come can't stick, even where cycles are far enough ahead for it to count.
    assert!(!send(&plant, 5.0, 1.3));
    plant.registry.start += PERIOD * 2;
    plant.study();
    assert!(send(&plant, 6.0, 1.3) && send(&plant, -5.8, 1.4));
}

#[test]
fn a_reading_for_a_cycle_that_is_ahead_of_the_clock_is_taken_before_the_registry_answers() {
    START.set("2061-06-01T12:00:00Z".parse().unwrap());
    let rig = Rig::new();
    let meter = METER.replace("2027", "2061");
    rig.put("meter.csv", &meter);
    let sent = rig.send("meter.csv", &meter.replace("11:55", "11:56"));
    assert_eq!(sent, Ok(()));
}

#[test]
fn a_forecast_that_came_early_is_taken_when_its_cycle_does() {
    let rig = Rig::with_readings();
    rig.digest().unwrap();
    let later = forecast([0.5; 20]).replace(&format!("{},0.5\n", start()), "");
    rig.put("profiles.csv", &later);
    assert!(!rig.in_force().refused.is_empty());
    let case = rig.study(&setting(1)).study.unwrap().day;
    assert_eq!(case.area.forecast.start, start() + PERIOD);
}

#[test]
fn a_plain_or_misnamed_list_in_the_folder_leaves_nothing_to_certify_until_it_goes() {
    for (name, other, advice) in [
        ("outages.csv", "outages.csv", "flexgate deliver"),
        ("devices.csv", "Devices.csv", "seems to be meant as"),
        ("outages.csv", "Outage.csv.txt", "seems to be meant as"),
    ] {
        let mut rig = Rig::with_readings();
        let (before, path) = (rig.digest(), rig.folder.path().join(other));
        fs::write(&path, "id\nfarm").unwrap();
        for loses_state in [false, true] {
            let mut config = rig.station.config.clone();
            config.state.extend(loses_state.then_some("new"));
            rig.restart_with(&config);
            assert!(rig.digest().unwrap_err().contains(advice), "{other}");
            assert!(rig.status().refused.contains_key(name));
        }
        fs::remove_file(path).unwrap();
        take_in(&rig.station);
        assert_eq!(rig.digest(), before);
    }
}

#[test]
fn a_document_that_is_gone_from_kept_leaves_nothing_to_certify() {
    let mut rig = Rig::with_readings();
    rig.put("outages.csv", "id\nfarm");
    let before = rig.digest();
    let kept = rig.folder.path().join("kept").read_dir().unwrap().flatten();
    let is_list = |it: &fs::DirEntry| it.file_name().to_string_lossy().ends_with("outages.csv");
    (kept.filter(is_list)).for_each(|it| fs::remove_file(it.path()).unwrap());
    rig.restart();
    assert!(rig.digest().unwrap_err().contains("damaged or gone"));
    rig.put("outages.csv", "id\nfarm");
    take_in(&rig.station);
    assert_eq!(rig.digest(), before);
}

#[test]
fn first_files_are_mended_in_place_and_only_then_moved() {
    let mut rig = Rig::new();
    let mut config = rig.station.config.clone();
    config.folder.push("another");
    fs::create_dir(&config.folder).unwrap();
    let path = |name: &str| config.folder.join(name);
    for name in ["area.toml", "network.m", "profiles.csv"] {
        fs::write(path(name), rig.read(name)).unwrap();
    }
    for (name, text) in [
        ("meter.csv", METER),
        ("charge.csv", CHARGE),
        ("Devices.csv", "oops"),
    ] {
        fs::write(path(name), text).unwrap();
    }
    // Its sender's clock is fast, which doesn't make it old.
    let meter = fs::File::open(path("meter.csv")).unwrap();
    meter
        .set_modified(SystemTime::now() + Duration::from_hours(1))
        .unwrap();
    rig.restart_with(&config);
    assert!(
        rig.digest()
            .unwrap_err()
            .contains("Devices.csv is named like it")
    );
    fs::rename(path("Devices.csv"), path("devices.csv")).unwrap();
    take_in(&rig.station);
    assert!(rig.digest().unwrap_err().starts_with("devices.csv"));
    assert_eq!(rig.station.metered(&setting(0)).unwrap().base[0], -1.5);
    fs::write(path("devices.csv"), DEVICES).unwrap();
    fs::write(path("meter.csv"), METER.replace("-1.5", "-1500")).unwrap();
    (0..2).for_each(|_| take_in(&rig.station));
    assert!(rig.in_force().refused["meter.csv"].contains("is it in kW?"));
    fs::write(path("meter.csv"), METER).unwrap();
    // One look might find a copy under way.
    for is_moved in [false, true] {
        take_in(&rig.station);
        assert_eq!(path("area.toml").exists(), !is_moved);
    }
    assert_eq!(rig.digest(), Rig::with_readings().digest());
}

#[test]
fn a_forecast_cannot_lose_the_column_that_the_loads_follow() {
    let rig = Rig::with_readings();
    let with_load = forecast([1.0; 20]).replace('\n', ",1.4\n");
    let send = |column| {
        let text = with_load.replacen("1.4", column, 1);
        rig.send("profiles.csv", &text)
    };
    assert_eq!(send("load"), Ok(()));
    assert!(send("load_pu").unwrap_err().contains("no column load"));
}

#[test]
fn settings_that_are_sent_may_name_another_network() {
    let rig = Rig::with_readings();
    let before = rig.digest().unwrap();
    rig.put("winter.m", &NETWORK.replace("1 0.5 0", "1 0.7 0"));
    let settings = rig.read("area.toml").replace("network.m", "winter.m");
    let sent = rig.send("area.toml", &settings);
    assert_eq!(sent, Ok(()));
    assert_ne!(rig.digest().unwrap(), before);
}

#[test]
fn the_last_good_inputs_outlast_the_state() {
    let mut rig = Rig::with_readings();
    let before = rig.digest();
    rig.put("profiles.csv", "time,s");
    let mut config = rig.station.config.clone();
    config.state = rig.folder.path().join("new state");
    rig.restart_with(&config);
    assert_eq!(rig.digest(), before);
    assert!(rig.status().refused.contains_key("profiles.csv"));
}

#[test]
fn a_tolerance_that_summarize_refuses_is_refused() {
    let mut config = Rig::new().station.config.clone();
    for tolerance in [0.0, -1.0, f64::NAN, f64::INFINITY] {
        config.tolerance = Some(tolerance);
        let cause = crate::run(config.clone(), None).unwrap_err().to_string();
        assert!(cause.starts_with("tolerance"), "{cause}");
    }
}

#[test]
fn a_switch_of_a_tie_that_has_left_the_config_file_stops_nothing() {
    let mut rig = Rig::with_readings();
    let (before, text) = (
        rig.digest().unwrap(),
        "time,tie,feeder\n2027-06-01T11:00:00Z,k,b",
    );
    let id = rig.keep(rig.next_name("ties.csv"), text, SystemTime::now());
    finish(rig.station.kept.accept(vec![id])).unwrap();
    rig.restart();
    assert_eq!(rig.digest(), Ok(before));
    assert!(!rig.station.step(|it| it.awaits_switch(&setting(0))));
}

#[test]
fn a_meter_row_that_is_ahead_of_the_clock_hides_no_right_one() {
    use super::plant::{Plant, at};
    let plant = Plant::new([1.0; 2], [0.0; 2]);
    let (wrong, right) = (at(0, 9.0), at(0, -5.9));
    let text = format!("time,p_mw,q_mvar\n{wrong},0.4,0\n{right},1.5,0");
    plant.rig.put("meter.csv", &text);
    let station = &plant.rig.station;
    assert_eq!(station.metered(&plant.registry).unwrap().base[0], 1.5);
    plant.rig.guard();
    assert!(station.status.borrow().refused["meter.csv"].contains("in the future"));
}

#[test]
fn a_lone_meter_row_that_is_ahead_counts_only_where_the_cycles_are_too() {
    use super::plant::{Plant, at};
    // The open cycle's first period, and whether gates keep to the clock.
    for (period, is_timed, counts) in [(0, false, false), (3, true, false), (3, false, true)] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        plant.registry.start = at(period, 0.0);
        plant.registry.gate = is_timed.then(|| at(0, 0.0));
        plant.study();
        let text = format!("time,p_mw,q_mvar\n{},0.4,0", at(0, 9.0));
        let station = &plant.rig.station;
        let outcome = plant.rig.send("meter.csv", &text);
        assert_eq!(outcome.is_ok(), counts, "{period}: {outcome:?}");
        let p_mw = station.metered(&plant.registry).unwrap().base[0];
        assert_eq!(p_mw == 0.4, counts);
    }
}

#[test]
fn a_late_retry_of_a_plain_meter_file_is_refused_while_the_cycles_are_held_up_too() {
    use super::plant::{Plant, at};
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.run_unwatched(at(1, 5.0));
    let send = |minute| {
        let text = format!("time,p_mw,q_mvar\n{},1,0", at(1, minute));
        plant.rig.send("meter.csv", &text)
    };
    assert!(send(5.0).is_ok() && send(3.0).is_err());
}

#[tokio::test]
async fn a_forecast_that_rolls_on_may_gain_a_column_or_change_its_letter_case() {
    use super::plant::{Plant, at};
    for is_added in [true, false] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        plant.pass_fallback(1.0).await;
        for period in 1..4 {
            plant.go_to(period - 1, 2.0);
            let rows = String::from_iter((period..30).map(|it| format!("{},1,0,1\n", at(it, 0.0))));
            (plant.rig).put("profiles.csv", &format!("time,Mill,sun,shop\n{rows}"));
            if is_added && period == 1 {
                let devices = plant.rig.read("devices.csv") + "\nshop,2,load,0.1,,,,,,shop,";
                plant.rig.put("devices.csv", &devices);
            }
            // Nothing says what the shop draws in the period in which it is added.
            let lacks_row = is_added && period == 1;
            assert_eq!(plant.rig.guard().is_some(), lacks_row, "{period}");
            assert_eq!(plant.orders(period - 1).is_empty(), lacks_row);
            plant.read();
            plant.pass_fallback(1.0).await;
        }
    }
}

#[test]
fn of_two_files_that_come_at_once_and_are_each_valid_only_alone_one_is_refused() {
    let rig = Rig::with_readings();
    let others = DEVICES.lines().filter(|it| !it.trim().starts_with("farm,"));
    let without = Vec::from_iter(others).join("\n");
    for round in 0..1500 {
        rig.put("outages.csv", "id\n");
        rig.put("devices.csv", DEVICES);
        let sends =
            [("devices.csv", &*without), ("outages.csv", "id\nfarm")].map(|(file, text)| {
                let document = (rig.next_name(file).to_string(), text.as_bytes().into());
                let inlet = rig.station.inlet().clone();
                async move { inlet.send(vec![document]).await }
            });
        // One that is taken waits for its note, so a refusal comes first.
        let first = finish(async {
            let mut sends = tokio::task::JoinSet::from_iter(sends);
            sends.join_next().await.unwrap().unwrap()
        });
        assert!(
            matches!(first[..], [Answer::Invalid(_)]),
            "{round}: {first:?}"
        );
        take_in(&rig.station);
        assert!(rig.in_force().refused.is_empty(), "{round}");
    }
}
