//! A new network file moves no standing reference, and loses no limit, unnoticed.

use super::plant::Plant;
use super::*;

/// The plant's network, with a spur to a new bus in its first row.
fn with_a_row_before(plant: &Plant) -> String {
    (plant.rig.read("network.m"))
        .replace("1.1 0.9];", "1.1 0.9; 4 1 0 0 0 0 1 1 0 20 1 1.1 0.9];")
        .replace(
            "branch = [",
            "branch = [1 4 0.001 0.001 0 1 0 0 0 0 1 -360 360; ",
        )
}

fn cause(plant: &Plant) -> String {
    plant.rig.guard();
    plant
        .rig
        .study(&plant.registry)
        .study
        .err()
        .unwrap_or_default()
}

#[test]
fn a_switched_row_that_has_moved_stays_refused_until_it_is_named() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.rig.put("switching.csv", "branch,closed\n2,1");
    plant.rig.put("network.m", &with_a_row_before(&plant));
    for _ in 0..2 {
        assert!(
            cause(&plant).contains("call it bus:2-3"),
            "{}",
            cause(&plant)
        );
        assert!(
            plant
                .rig
                .status()
                .alarms()
                .values()
                .any(|it| it.contains("switching.csv"))
        );
        plant.rig.put("switching.csv", "branch,closed\n2,1");
        plant.rig.guard();
        plant.rig.restart();
    }
    plant.rig.put("switching.csv", "branch,closed\nbus:2-3,0");
    assert_eq!(plant.study().conditions.branches, [(3, false)].into());
}

#[test]
fn so_does_a_ties_row_until_the_config_file_has_the_new_one() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.add_tie();
    assert_eq!(cause(&plant), "");
    plant.rig.put("network.m", &with_a_row_before(&plant));
    plant.rig.restart();
    assert!(cause(&plant).contains("tie k"));
    let mut config = plant.rig.station.config.clone();
    config.ties[0].branch = 3.into();
    plant.start_with(&config);
    assert_eq!(plant.study().conditions.branches, [(3, true)].into());
}

#[test]
fn a_network_that_has_lost_its_ratings_is_refused_and_under_another_name_has_an_alarm() {
    let mut rig = Rig::with_readings();
    let alarm = |rig: &Rig| {
        rig.digest()
            .map(|_| rig.station.status.borrow().alarms()["generous"].clone())
    };
    assert!(!alarm(&rig).unwrap().contains("unrated"));
    let unrated = NETWORK.replace(" 0 9 0", " 0 0 0");
    rig.put("network.m", &unrated);
    for _ in 0..2 {
        assert!(rig.digest().unwrap_err().contains("lost their ratings"));
        rig.restart();
    }
    rig.put("unrated.m", &unrated);
    rig.put(
        "area.toml",
        &rig.read("area.toml").replace("network.m", "unrated.m"),
    );
    assert!(alarm(&rig).unwrap().contains("unrated branches"));
}
