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

/// The plant's network with the numbers of buses 2 and 3 traded, as their names show.
fn named(plant: &Plant) -> [String; 2] {
    ["'Town'; 'Farm'", "'Farm'; 'Town'"].map(|it| {
        format!(
            "{}\nmpc.bus_name = {{'Grid'; {it}}};",
            plant.rig.read("network.m")
        )
    })
}

#[test]
fn another_file_name_excuses_no_renumbering() {
    let plant = Plant::new([1.0; 2], [0.0; 2]);
    let [then, now] = named(&plant);
    plant.rig.put("network.m", &then);
    assert_eq!(cause(&plant), "");
    plant.rig.put("next.m", &now);
    let settings = plant.rig.read("area.toml").replace("network.m", "next.m");
    plant.rig.put("area.toml", &settings);
    assert_ne!(cause(&plant), "");
    let refused = plant.rig.status().refused;
    assert!(
        refused.values().any(|it| it.contains("is now bus")),
        "{refused:?}"
    );
}

#[test]
fn nor_does_a_restart_with_a_tie_that_the_saved_network_lacks() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.add_tie();
    let [then, now] = named(&plant);
    plant.rig.put("network.m", &then);
    assert_eq!(cause(&plant), "");
    let longer = now + "mpc.branch(3, :) = [1 3 0.001 0.001 0 1 0 0 0 0 0 -360 360];";
    plant.rig.put("network.m", &longer);
    let mut config = plant.rig.station.config.clone();
    config.ties[0].branch = 3.into();
    plant.start_with(&config);
    assert!(cause(&plant).contains("is now bus"), "{}", cause(&plant));
}

#[test]
fn the_judge_itself_refuses_a_network_that_moves_a_switched_row() {
    let plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.rig.put("switching.csv", "branch,closed\n2,1");
    plant.rig.put("network.m", &with_a_row_before(&plant));
    assert_ne!(cause(&plant), "");
    assert!(plant.rig.status().refused.contains_key("network.m"));
}

#[test]
fn a_switched_row_that_was_sorted_above_the_header_is_refused() {
    let plant = Plant::new([1.0; 2], [0.0; 2]);
    plant
        .rig
        .put("switching.csv", "1,1\nbranch,closed\nbus:2-3,0");
    assert!(cause(&plant).contains("above"), "{}", cause(&plant));
    plant
        .rig
        .put("switching.csv", "Week 23\nbranch,closed\nbus:2-3,0");
    assert_eq!(cause(&plant), "");
}

/// Two spurs from bus 1, before and after an export trades their numbers. No device is on either.
fn spurs(plant: &Plant) -> [String; 2] {
    let buses = "1.1 0.9; 4 1 0 0 0 0 1 1 0 20 1 1.1 0.9; 5 1 0 0 0 0 1 1 0 20 1 1.1 0.9];";
    [[4, 5], [5, 4]].map(|[thin, thick]| {
        let spurs = format!(
            "360; 1 {thin} 0.01 0.01 0 1 0 0 0 0 1 -360 360; 1 {thick} 0.002 0.002 0 3 0 0 0 0 1 -360 360];"
        );
        (plant.rig.read("network.m").replace("1.1 0.9];", buses)).replace("360];", &spurs)
    })
}

#[test]
fn a_tie_follows_its_branch_through_new_bus_numbers() {
    for (branch, has_moved) in [("bus:1-4", true), ("3", false)] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        let [then, now] = spurs(&plant);
        plant.rig.put("network.m", &then);
        plant.add_tie();
        let mut config = plant.rig.station.config.clone();
        config.ties[0].branch = branch.into();
        plant.start_with(&config);
        assert_eq!(cause(&plant), "");
        plant.rig.put("network.m", &now);
        for _ in 0..2 {
            let cause = cause(&plant);
            assert_eq!(
                (cause.contains("call it bus:1-5"), cause.is_empty()),
                (has_moved, !has_moved),
                "{cause}"
            );
            plant.rig.restart();
        }
    }
}

#[test]
fn devices_may_get_their_new_numbers_just_before_the_network() {
    let plant = Plant::new([1.0; 2], [0.0; 2]);
    let [then, now] = named(&plant);
    plant.rig.put("network.m", &then);
    let mut devices = plant.rig.read("devices.csv");
    for (id, old, new) in [("mill", 2, 3), ("farm", 2, 3), ("a", 2, 3), ("b", 3, 2)] {
        devices = devices.replace(&format!(" {id},{old},"), &format!(" {id},{new},"));
    }
    plant.rig.put("devices.csv", &devices);
    plant.rig.put("network.m", &now);
    assert_eq!(cause(&plant), "");
}

#[test]
fn devices_that_have_got_their_old_numbers_back_let_no_network_in_however_long_that_took() {
    // The lists that are sent long before the network, and just before it. 1 has its numbers.
    for (early, late, fits) in [
        (&[1][..], &[0][..], false),
        (&[1; 20], &[0], false),
        (&[1], &[], false),
        (&[1, 0], &[1], true),
        (&[1], &[0, 1], true),
        (&[0; 20], &[1], true),
    ] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        plant.rig.machine.are_stamps_still = true;
        plant.rig.restart();
        let [then, now] = named(&plant);
        plant.rig.put("network.m", &then);
        let mut lists = [(); 2].map(|()| plant.rig.read("devices.csv"));
        for (id, old, new) in [("mill", 2, 3), ("farm", 2, 3), ("a", 2, 3), ("b", 3, 2)] {
            lists[1] = lists[1].replace(&format!(" {id},{old},"), &format!(" {id},{new},"));
        }
        for batch in [early, late] {
            plant.rig.wait(Duration::from_mins(16));
            plant.rig.restart();
            for (place, list) in batch.iter().enumerate() {
                (plant.rig).put("devices.csv", &(lists[*list].clone() + &"\n".repeat(place)));
            }
        }
        plant.rig.put("network.m", &now);
        let refused = &plant.rig.in_force().refused;
        assert_eq!(refused.is_empty(), fits, "{early:?} {late:?} {refused:?}");
    }
}
