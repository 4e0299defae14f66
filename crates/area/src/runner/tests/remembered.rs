//! What earlier inputs said, once later ones no longer say it.

use super::live::{draining, given};
use super::plant::{Plant, at};
use super::*;

impl Plant {
    pub fn edit_devices(&self, from: &str, to: &str) {
        let devices = self.rig.read("devices.csv");
        assert!(devices.contains(from));
        self.rig.put("devices.csv", &devices.replace(from, to));
    }

    fn add_device(&self, row: &str) {
        let devices = self.rig.read("devices.csv");
        self.rig.put("devices.csv", &format!("{devices}\n{row}"));
    }
}

#[tokio::test]
async fn a_kill_just_after_a_load_is_restated_keeps_the_megawatts_of_its_row() {
    for is_forecast_first in [true, false] {
        let mut plant = draining([1.0; 2]).await;
        plant.go_to(0, 1.0);
        plant.load = (1..30).map(|it| (it, 2.0)).collect();
        if is_forecast_first {
            plant.forecast(1);
            assert_eq!(plant.rig.guard(), None);
        }
        plant.edit_devices("load,1,", "load,0.5,");
        plant.restart();
        plant.forecast(1);
        let alarm = plant.rig.guard();
        assert_eq!(
            (alarm, given(&plant, 0)),
            (None, 1.0),
            "{is_forecast_first}"
        );
    }
}

#[tokio::test]
async fn a_load_that_was_renamed_keeps_its_dropped_row_over_a_restart() {
    let mut plant = draining([1.0; 2]).await;
    plant.go_to(0, 1.0);
    plant.forecast(1);
    plant.edit_devices("mill,2,", "works,2,");
    plant.rig.guard();
    plant.restart();
    assert!(plant.rig.guard().is_none() && !plant.orders(0).is_empty());
}

#[tokio::test]
async fn a_restated_load_takes_no_row_from_a_charger() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    // Its vehicles want 0.4 MW, and are away in period 1.
    plant.sun = (-1..30).map(|it| (it, f64::from(it != 1))).collect();
    plant.forecast(-1);
    plant.add_device("vans,2,charger,0.4,,,0.25,,,,sun");
    plant.rig.put("outages.csv", "id\nfarm");
    plant.pass_fallback(1.4).await;
    let before = plant.believed("vans").unwrap();
    plant.go_to(0, 14.9);
    plant.forecast(1);
    plant.edit_devices("load,1,", "load,1.01,");
    plant.rig.guard();
    plant.go_to(1, 0.0);
    plant.registry.start = at(2, 0.0);
    plant.study();
    plant.forecast(2);
    plant.go_to(1, 14.0);
    let conditions = plant.study().conditions;
    assert_eq!(conditions.spreads.get("vans"), None);
    assert!((conditions.stores["vans"] - before + 0.1).abs() < 1e-3);
}

#[test]
fn a_charger_whose_reading_is_gone_does_not_count_as_never_read() {
    const VANS: &str = "vans,2,charger,0.4,,,0.25,,,,";
    for cause in ["taken out", "clock set", "damage"] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        plant.add_device(VANS);
        let text = format!("time,id,mwh\n{},vans,-0.25", plant.now());
        let sample = ("vans".into(), plant.now(), -0.25);
        match cause {
            "clock set" => plant.rig.put("charge.csv", &text),
            // A document's reading would not be gone.
            _ => drop(plant.rig.station.take_charges(&[sample]).unwrap()),
        }
        plant.rig.guard();
        if cause == "clock set" {
            plant.set_clock_ahead(0.5);
            plant.start();
        }
        plant.read();
        plant.rig.guard();
        match cause {
            "taken out" => {
                plant.edit_devices(VANS, "");
                plant.add_device(VANS);
            }
            "damage" => {
                for file in ["state/journal", ".gateway-readings"] {
                    fs::write(plant.rig.folder.path().join(file), [0]).unwrap();
                }
            }
            _ => plant.set_clock_ahead(0.0),
        }
        for _ in 0..2 {
            plant.rig.guard();
            plant.start();
            plant.rig.compare_clocks();
            plant.study();
            let warning = plant.rig.status().warnings.remove("charge.csv");
            assert!(
                match cause {
                    "clock set" => plant.believed("vans") == Some(-0.25),
                    _ => warning.is_some_and(|it| it.contains("vans keeps to its plan")),
                },
                "{cause}"
            );
        }
    }
}

#[test]
fn a_row_that_came_in_the_future_stays_wrong_whatever_comes_between() {
    let row = |minute, mwh: &str| format!("{},a,{mwh}", at(0, minute));
    let wrong = row(5.0, "1.9");
    for between in [String::new(), row(-4.0, ""), row(-4.0, "1"), row(6.0, "1")] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        plant.rig.compare_clocks();
        for (minute, row) in [(-5.0, &wrong), (-4.0, &between), (7.0, &wrong)] {
            plant.go_to(0, minute);
            let text = format!("time,id,mwh\n{},b,1\n{row}", plant.now());
            plant.rig.put("charge.csv", &text);
            plant.rig.guard();
            plant.restart();
        }
        assert_eq!(plant.believed("a"), None, "{between}");
        plant.read();
        assert_eq!(plant.believed("a"), Some(1.0));
    }
}

#[tokio::test]
async fn a_dropped_row_is_not_applied_to_anything_that_has_been_restated() {
    const MILL: &str = "mill,2,load,1,0,,,,,mill,";
    // The edits, and whether the running period's row is lost.
    let cases: [(&[_], _); 5] = [
        (&[("solar,1,", "solar,2,")], false),
        (&[(",mill,", ",sun,")], true),
        (
            &[(MILL, ""), ("farm,", "mill,2,load,0.5,0,,,,,mill,\nfarm,")],
            false,
        ),
        (&[("solar,1,0.3", "solar,1,0.2")], false),
        (&[("farm,", "shop,2,load,0.01,0,,,,,mill,\nfarm,")], false),
    ];
    for (edits, is_lost) in cases {
        let mut plant = draining([1.0; 2]).await;
        plant.go_to(0, 1.0);
        plant.forecast(1);
        for (from, to) in edits {
            plant.edit_devices(from, to);
        }
        let alarm = plant.rig.guard();
        assert!(
            is_lost || (1.0..=1.03).contains(&given(&plant, 0)),
            "{edits:?}"
        );
        let lacks_row = alarm.is_some_and(|it| it.limit.contains("no row"));
        assert_eq!(
            [lacks_row, plant.orders(0).is_empty()],
            [is_lost; 2],
            "{edits:?}"
        );
    }
}

/// 0.1.0 took a charger 0.2 MWh behind, in the two periods up to `last`.
fn upgraded_after(last: i32) -> Plant {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.add_device("vans,2,charger,0.4,,,0.25,,,,");
    plant.run_unwatched(at(0, 0.0));
    let lag = |period| (at(period, 0.0), BTreeMap::from([("vans", -0.1)]));
    let format = disk::Format {
        name: "followed periods",
        version: 1,
    };
    let record = BTreeMap::from([last - 1, last].map(lag));
    let disk = &*plant.rig.station.around.disk;
    format.save(disk, "followed", &record).unwrap();
    disk.remove("journal").unwrap();
    plant.restart();
    plant
}

#[test]
fn a_chargers_lag_in_the_first_releases_record_counts() {
    let mut plant = upgraded_after(-2);
    assert_eq!(plant.believed("vans"), Some(-0.2));
    plant.rig.guard();
    plant.restart();
    assert_eq!(plant.believed("vans"), Some(-0.2));
}

#[test]
fn it_counts_in_the_cycle_that_the_first_release_left_open_too() {
    assert_eq!(upgraded_after(-1).believed("vans"), Some(-0.2));
}

#[tokio::test]
async fn a_period_whose_row_is_dropped_keeps_its_outputs_whatever_is_rerated() {
    // With whether they are safe if the device has really changed.
    for (from, to, is_safe) in [
        ("solar,1,", "solar,1.01,", true),
        ("solar,1,", "solar,4,", true),
        ("load,1,", "load,1.01,", true),
        ("load,1,", "load,1.5,", false),
    ] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        (plant.load, plant.sun) = ([(0, 3.0)].into(), [(0, 0.5)].into());
        plant.forecast(-1);
        let schedule = plant.summary(1.5).await;
        assert_eq!(plant.receive(schedule).await, Verdict::Passed);
        plant.go_to(0, 2.0);
        plant.forecast(1);
        plant.edit_devices(from, to);
        assert_eq!(
            [plant.rig.guard().is_none(), plant.is_scheduled(0)],
            [is_safe; 2],
            "{to}"
        );
        // Nor does a later search count on sun that the old row didn't have.
        plant.rig.put("outages.csv", "id\na");
        plant.rig.guard();
        assert!(
            !plant.orders(0).is_empty() && plant.loading(0, false) < 0.8,
            "{to}"
        );
    }
}
