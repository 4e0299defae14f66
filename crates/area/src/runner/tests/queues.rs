//! Documents that come in a burst, during a stop, late or twice.

use super::live::{draining, given};
use super::plant::{Plant, at};
use super::*;

impl Plant {
    /// The station never hears of it, as if it were stopped.
    fn put_unseen(&self, file: &str, text: &str) {
        (self.rig).keep(self.rig.next_name(file), text, SystemTime::now());
    }

    fn reading(&self, id: &str, minutes: f64, mwh: f64) -> String {
        format!("time,id,mwh\n{},{id},{mwh}", at(0, minutes))
    }

    fn waiting_switches(&self) -> Vec<String> {
        let queue = self.rig.station.step(State::queued_switches);
        queue.into_iter().map(|it| it.feeder).collect()
    }
}

fn switch(minutes: f64, feeder: &str) -> String {
    format!("time,tie,feeder\n{},k,{feeder}", at(0, minutes))
}

/// The mill needs the batteries in the running period, as only the first of two forecasts says.
async fn with_two_forecasts() -> (Plant, [String; 2]) {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.pass_fallback(1.5).await;
    plant.go_to(0, 1.0);
    plant.load.insert(0, 2.5);
    let texts = [0, 1].map(|first| plant.forecast_from(first));
    (plant, texts)
}

#[track_caller]
fn assert_follows_newest_row(plant: &Plant) {
    assert_eq!((plant.rig.guard(), given(plant, 0)), (None, 1.0));
    assert!(plant.is_scheduled(0) && plant.rig.status().refused.is_empty());
}

#[tokio::test]
async fn a_row_that_was_changed_and_dropped_during_a_stop_stands() {
    for repeats in [1, 2] {
        let (mut plant, [changed, dropped]) = with_two_forecasts().await;
        plant.put_unseen("profiles.csv", &changed);
        (0..repeats).for_each(|_| plant.put_unseen("profiles.csv", &dropped));
        plant.restart();
        assert_follows_newest_row(&plant);
    }
}

#[tokio::test]
async fn so_does_one_that_comes_after_the_forecast_that_dropped_it() {
    let (mut plant, [changed, dropped]) = with_two_forecasts().await;
    plant.rig.put_as("profiles@21.csv", &dropped);
    plant.rig.guard();
    assert_eq!(plant.rig.send("profiles@20.csv", &changed), Ok(()));
    assert_follows_newest_row(&plant);
    plant.start_on_doubtful_journal();
    plant.study();
    assert_follows_newest_row(&plant);
}

#[tokio::test]
async fn a_forecast_that_rolls_on_twice_during_a_stop_costs_no_outputs() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 1.0);
    (0..2).for_each(|_| plant.put_unseen("profiles.csv", &plant.forecast_from(1)));
    plant.restart();
    assert_follows_newest_row(&plant);
}

#[tokio::test]
async fn a_queued_forecast_keeps_its_unit_when_the_next_has_another() {
    let (mut plant, [changed, _]) = with_two_forecasts().await;
    plant.put_unseen("profiles.csv", &changed);
    let devices = plant
        .rig
        .read("devices.csv")
        .replace("load,1,", "load,0.5,");
    plant.put_unseen("devices.csv", &devices);
    plant.load = (1..30).map(|it| (it, 2.0)).collect();
    plant.put_unseen("profiles.csv", &plant.forecast_from(1));
    plant.restart();
    assert_follows_newest_row(&plant);
}

#[test]
fn rows_past_the_end_of_the_highest_forecast_stand() {
    let rig = Rig::with_readings();
    rig.digest().unwrap();
    rig.put("profiles.csv", &forecast([0.5; 3]));
    let forecast = rig
        .study(&setting(2))
        .study
        .unwrap()
        .day
        .area
        .forecast
        .clone();
    assert_eq!(
        forecast.series("sun", setting(2).start, 2),
        Ok(Some(&[0.5, 1.0][..]))
    );
}

#[test]
fn each_stores_own_file_counts_after_a_stop() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.edit_devices("farm,", "vans,2,charger,0.4,,,0.25,,,,\nfarm,");
    let read = [("vans", -0.2), ("a", 0.1), ("b", 0.3)];
    for (id, mwh) in read {
        plant.put_unseen("charge.csv", &plant.reading(id, -6.0, mwh));
    }
    for _ in 0..2 {
        plant.restart();
        assert_eq!(
            read.map(|it| plant.believed(it.0)),
            read.map(|it| Some(it.1))
        );
    }
}

#[test]
fn a_reading_may_come_before_the_devices_that_have_its_store() {
    let plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.rig.put("charge.csv", &plant.reading("c", -6.0, 0.25));
    plant.read();
    plant.edit_devices("farm,", "c,2,battery,1,0.3,,2,0.5,,,\nfarm,");
    assert_eq!(plant.believed("c"), Some(0.25));
}

#[tokio::test]
async fn one_stores_reading_over_a_restart_says_nothing_of_the_others() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.edit_devices("farm,", "vans,2,charger,0.4,,,0.25,,,,\nfarm,");
    plant.pass_fallback(0.5).await;
    plant.go_to(0, 1.0);
    plant.put_unseen("charge.csv", &plant.reading("a", 1.0, plant.mwh[0]));
    plant.restart();
    assert!(plant.rig.guard().is_none() && plant.is_scheduled(0) && plant.told(0, "b") > 1e-6);
    // A charger that is never read keeps its leeway.
    assert!(plant.believed("vans").is_some_and(f64::is_finite));
    assert_eq!(plant.rig.status().warnings.get("charge.csv"), None);
}

#[test]
fn every_switch_from_a_stop_is_reported_in_order_and_no_lower_one() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.add_tie();
    for (name, minutes, feeder) in [("ties@7.csv", -7.0, "a"), ("ties@5.csv", -9.0, "b")] {
        (plant.rig).keep(
            name.parse().unwrap(),
            &switch(minutes, feeder),
            SystemTime::now(),
        );
    }
    plant.put_unseen("ties.csv", "time,tie,feeder");
    plant.start();
    assert_eq!(plant.waiting_switches(), ["b", "a"]);
    // Only one that is of an earlier switch may add to the history.
    for (name, minutes, feeder) in [("ties@3.csv", -6.0, "b"), ("ties@4.csv", -8.0, "a")] {
        let late = plant.rig.send(name, &switch(minutes, feeder));
        assert!(late.unwrap_err().starts_with("409"));
    }
    plant.rig.send("ties@6.csv", &switch(-8.0, "b")).unwrap();
    assert_eq!(plant.waiting_switches(), ["b", "a"]);
}

#[test]
fn a_repeated_file_of_switches_needs_no_row_for_a_tie_that_has_never_switched() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.add_tie();
    (0..3).for_each(|_| plant.put_unseen("ties.csv", "time,tie,feeder"));
    plant.start();
    assert_eq!(plant.rig.study(&plant.registry).study.err(), None);
}

#[test]
fn an_invalid_switch_holds_the_area_until_its_tie_has_a_higher_row() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.add_tie();
    plant.rig.put("ties.csv", "time,tie,feeder\nnoon,k,b");
    plant.rig.put("ties.csv", "time,tie,feeder");
    plant.start();
    let cause = plant.rig.study(&plant.registry).study.err();
    assert!(cause.is_some_and(|it| it.contains("noon")));
    plant.rig.put("ties.csv", &switch(-7.0, "a"));
    assert!(plant.rig.in_force().refused.is_empty());
}

#[test]
fn an_invalid_list_holds_the_area_until_a_higher_one_comes() {
    let rig = Rig::with_readings();
    rig.put_as("outages@5.csv", "id\nfram");
    rig.put_as("outages@4.csv", "id");
    assert!(rig.digest().unwrap_err().contains("outages@5.csv"));
    rig.put_as("outages@5.1.csv", "id\nfarm");
    assert!(rig.digest().is_ok());
}

#[test]
fn a_list_in_the_folder_counts_only_once_it_has_its_marker() {
    let rig = Rig::with_readings();
    rig.put("outages.csv", "id\nfarm\nshed");
    let file = rig.folder.path().join("outages@2.csv");
    fs::write(&file, "id\nfarm\n").unwrap();
    for count in [2, 1] {
        take_in(&rig.station);
        assert_eq!(rig.in_force().value.as_ref().unwrap().outages.len(), count);
        fs::write(file.with_extension("csv.ready"), "").unwrap();
    }
}

#[test]
fn a_list_counts_though_the_disk_keeps_it_from_being_kept() {
    let rig = Rig::with_readings();
    rig.put("outages.csv", "id");
    let path = |name| rig.folder.path().join(name);
    fs::create_dir(path("kept/draft")).unwrap();
    let marker = fs::File::create(path("outages@2.csv.ready")).unwrap();
    let changed = |name| rig.station.kept.disk().changed(name).unwrap();
    while changed("outages@2.csv") <= changed("outages@2.csv.ready") {
        fs::write(path("outages@2.csv"), "id\nfarm").unwrap();
    }
    finish(rig.station.read_early(true));
    assert!(rig.in_force().value.as_ref().unwrap().outages.is_empty());
    marker.set_modified(SystemTime::now()).unwrap();
    finish(rig.station.read_early(true));
    for _ in 0..2 {
        take_in(&rig.station);
        assert!(
            rig.in_force()
                .value
                .as_ref()
                .unwrap()
                .outages
                .contains("farm")
        );
        assert_eq!(rig.station.kept.holdings().of("outages.csv").count(), 1);
        assert_eq!(
            rig.read("outages.csv") == "id",
            fs::remove_dir(path("kept/draft")).is_ok()
        );
    }
}

#[test]
fn a_network_in_a_subfolder_is_delivered_there() {
    let rig = Rig::with_readings();
    rig.put("grid/network.m", NETWORK);
    rig.put(
        "area.toml",
        &rig.read("area.toml").replace("network.m", "grid/network.m"),
    );
    let (before, file) = (
        rig.digest().unwrap(),
        rig.folder.path().join("grid/network@7.m"),
    );
    fs::create_dir(file.parent().unwrap()).unwrap();
    fs::write(&file, NETWORK.replace("1 0.5 0", "1 0.7 0")).unwrap();
    fs::write(file.with_extension("m.ready"), "").unwrap();
    take_in(&rig.station);
    assert_ne!(rig.digest().unwrap(), before);
}

#[test]
fn a_fallen_feed_is_told_though_a_part_of_its_document_counts() {
    let later = CHARGE.replace("11:55", "11:56");
    for (file, old, new) in [
        ("profiles", forecast([0.9; 20]), forecast([0.5; 21])),
        ("charge", CHARGE.replace("1.2", ""), later),
    ] {
        let rig = Rig::with_readings();
        rig.digest().unwrap();
        rig.put_as(&format!("{file}@90.csv"), &old);
        let id = rig.keep(
            format!("{file}@2.csv").parse().unwrap(),
            &new,
            SystemTime::now(),
        );
        assert_eq!(finish(rig.station.answer_for(&id)).code(), 409, "{file}");
    }
}

#[test]
fn an_empty_standby_calls_no_document_invalid() {
    let mut rig = Rig::new();
    super::wire::Wire::from(&mut rig, Duration::ZERO);
    let mut config = rig.station.config.clone();
    config.folder.push("empty");
    rig.restart_with(&config);
    let id = rig.keep(rig.next_name("outages.csv"), "id\nfarm", SystemTime::now());
    assert_eq!(finish(rig.station.answer_for(&id)).code(), 202);
}

#[test]
fn a_sender_whose_numbers_fall_is_told_so() {
    let rig = Rig::with_readings();
    rig.digest().unwrap();
    for (file, old, new) in [
        ("profiles", forecast([0.9; 20]), forecast([0.5; 20])),
        ("meter", METER.into(), METER.replace("-1.5", "-1.4")),
        ("charge", CHARGE.into(), CHARGE.replace("1.2", "0.2")),
        ("outages", "id".into(), "id\nfarm".into()),
    ] {
        rig.put_as(&format!("{file}@90.csv"), &old);
        let state = || (rig.digest(), rig.station.step(State::meter_rows));
        let before = state();
        let answer = rig.send(&format!("{file}@2.csv"), &new).unwrap_err();
        assert!(
            answer.starts_with("409") && answer.contains("above 90"),
            "{answer}"
        );
        assert!(
            rig.station
                .inlet()
                .troubles()
                .borrow()
                .alarms
                .contains_key(&format!("{file}.csv"))
        );
        assert_eq!(state(), before, "{file}");
        assert_eq!(rig.send(&format!("{file}@1-2.csv"), &new), Ok(()));
        assert_ne!(state(), before, "{file}");
    }
}

#[test]
fn so_is_one_whose_forecast_rolls_on() {
    let plant = Plant::new([1.0; 2], [0.0; 2]);
    plant
        .rig
        .put_as("profiles@90.csv", &plant.forecast_from(-1));
    let text = plant.forecast_from(0) + &format!("{},1,0", at(30, 0.0));
    let id = (plant.rig).keep("profiles@20.csv".parse().unwrap(), &text, SystemTime::now());
    let answer = finish(plant.rig.station.answer_for(&id));
    assert_eq!(answer.code(), 409, "{answer}");
}

#[test]
fn a_gateways_readings_outlast_the_state_and_lose_to_a_numbered_row_of_their_date() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.run_unwatched(at(0, -5.0));
    let (now, kept) = (plant.now(), plant.rig.station.kept.holdings());
    let sample = |plant: &Plant| {
        assert_eq!(
            plant.rig.station.take_meter(vec![(now, [1.25, 0.0])]),
            Ok(Vec::new())
        );
        assert_eq!(
            plant.rig.station.take_charges(&[("a".into(), now, 0.25)]),
            Ok(Vec::new())
        );
        plant.rig.guard();
    };
    let read = |plant: &Plant| {
        let metered = plant.rig.station.metered(&plant.registry).unwrap();
        (metered.base[0], plant.believed("a"), plant.believed("b"))
    };
    sample(&plant);
    plant.restart();
    assert_eq!(read(&plant), (1.25, Some(0.25), Some(1.0)));
    plant.lose_state();
    plant.restart();
    assert_eq!(read(&plant), (1.25, Some(0.25), Some(1.0)));
    assert!(
        plant
            .rig
            .station
            .kept
            .holdings()
            .documents()
            .eq(kept.documents())
    );
    plant
        .rig
        .put("meter.csv", &format!("time,p_mw,q_mvar\n{now},1.5,0"));
    plant.rig.put("charge.csv", &plant.reading("a", -5.0, 0.5));
    sample(&plant);
    assert_eq!(read(&plant), (1.5, Some(0.5), Some(1.0)));
}

#[test]
fn what_is_kept_does_not_grow_with_the_deliveries() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    let mut counts = Vec::new();
    for period in 0..60 {
        plant.run_unwatched(at(period, -5.0));
        plant.registry.start = at(period, 0.0);
        plant.rig.study(&plant.registry);
        let rows =
            String::from_iter((period..period + 8).map(|it| format!("{},1,0\n", at(it, 0.0))));
        for (file, text) in [
            ("profiles.csv", format!("time,mill,sun\n{rows}")),
            (
                "meter.csv",
                format!("time,p_mw,q_mvar\n{},1,0", plant.now()),
            ),
            ("charge.csv", format!("time,id,mwh\n{},a,1", plant.now())),
            ("outages.csv", "id".into()),
            ("switching.csv", "oops".into()),
            (&format!("network-{period}.m"), "oops".into()),
        ] {
            plant.rig.put(file, &text);
        }
        counts.push(
            plant
                .rig
                .folder
                .path()
                .join("kept")
                .read_dir()
                .unwrap()
                .count(),
        );
    }
    assert_eq!(counts[45], counts[59], "{counts:?}");
}
