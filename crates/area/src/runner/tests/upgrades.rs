//! A first start on what 0.5.0 left. `crates/flexgate/tests/upgrade` has real folders of each release.

use super::*;

/// A rig that has yet to start, with those `saved` files in force in its state, and those `found` in its folder.
fn upgraded(saved: &[(&str, &str)], found: &[(&str, &str)]) -> Rig {
    #[derive(serde::Serialize)]
    enum Contents {
        Inline(Vec<u8>),
    }
    let mut rig = Rig::new();
    let mut config = rig.station.config.clone();
    config.folder.push("old");
    config.state = config.folder.join("state");
    config.ties = vec![agent::Tie {
        tie: "k".into(),
        branch: 1.into(),
    }];
    let model =
        ["area.toml", "network.m", "devices.csv", "profiles.csv"].map(|it| (it, rig.read(it)));
    let usual = model.iter().map(|it| (it.0, &*it.1));
    let usual = usual.chain([("meter.csv", METER), ("charge.csv", CHARGE)]);
    let came = SystemTime::UNIX_EPOCH.elapsed().unwrap() - Duration::from_secs(1);
    let entry =
        |(name, text): (&str, &str)| (name.to_owned(), (Contents::Inline(text.into()), came));
    let index = BTreeMap::from_iter(usual.clone().chain(saved.iter().copied()).map(entry));
    let format = disk::Format {
        name: "inputs in force",
        version: 1,
    };
    let state = RealDisk::open(&config.state).unwrap();
    format.save(&state, "in-force/index", &index).unwrap();
    for (name, text) in usual.chain(found.iter().copied()) {
        fs::write(config.folder.join(name), text).unwrap();
    }
    rig.restart_with(&config);
    rig
}

#[test]
fn the_last_switch_is_repeated_before_one_that_came_during_the_stop() {
    let switch = |minute, feeder| format!("time,tie,feeder\n2027-06-01T11:{minute}:00Z,k,{feeder}");
    let texts = [switch(10, "a"), switch(20, "b"), switch(30, "a")];
    let names = ["ties.earlier.csv", "ties.saved.csv", "ties.csv"];
    let rig = upgraded(
        &[],
        &Vec::from_iter(names.into_iter().zip(texts.iter().map(|it| &**it))),
    );
    let queue = rig.station.step(State::queued_switches);
    let queue = queue.iter().map(|it| (&*it.feeder, it.is_receipt));
    assert!(queue.eq([("b", true), ("a", false)]));
    assert!(rig.status().warnings["upgrade"].contains("flexgate deliver"));
}

#[test]
fn the_last_meter_file_of_a_gateway_counts() {
    let text = "time,p_mw,q_mvar,from_gateway_1a2b3c4d\n2027-06-01T11:56:00Z,-1.25,0,yes";
    let rig = upgraded(&[], &[("meter.csv", text)]);
    assert_eq!(rig.station.metered(&setting(0)).unwrap().base[0], -1.25);
}

#[test]
fn a_receipt_that_a_power_cut_blanked_costs_nothing() {
    let rig = upgraded(&[], &[("ties.saved.csv", "\0\0\0")]);
    assert!(rig.in_force().refused.is_empty() && rig.station.kept.holdings().has_begun());
}

#[test]
fn what_was_refused_or_missing_stays_so_until_it_is_delivered() {
    let unrated = NETWORK.replace(" 0 9 0", " 0 0 0");
    for (found, file, cause, mended) in [
        (
            vec![("outages.csv", "id\nfarm"), ("network.m", &*unrated)],
            "network.m",
            "If it is whole",
            NETWORK,
        ),
        (
            vec![("outages.csv", "id\n")],
            "outages.csv",
            "If it is whole",
            "id\nfarm",
        ),
        (vec![], "outages.csv", "went missing", "id\nfarm"),
    ] {
        let mut rig = upgraded(&[("outages.csv", "id\nfarm")], &found);
        for _ in 0..2 {
            assert!(rig.in_force().refused[file].contains(cause), "{file}");
            assert!(rig.digest().is_err());
            rig.restart();
        }
        // As `flexgate deliver` does.
        _ = fs::remove_file(rig.station.config.folder.join(file));
        assert_eq!(rig.send(file, mended), Ok(()));
        let now = rig.in_force();
        assert!(now.refused.is_empty(), "{:?}", now.refused);
        assert!(now.value.as_ref().unwrap().outages.contains("farm"));
    }
}

#[test]
fn a_meter_file_that_was_refused_as_old_outranks_no_correction() {
    let rig = upgraded(&[], &[("meter.csv", &METER.replace("11:55", "11:10"))]);
    assert_eq!(rig.station.meter_log.highest(), Revision::FIRST);
    assert!(rig.in_force().refused.contains_key("meter.csv"));
}

#[test]
fn a_namesake_that_lay_beside_the_first_files_counts_only_once_it_changes() {
    let mut rig = upgraded(&[], &[("devices.txt", "notes"), ("Profile.csv", "old")]);
    assert_eq!(rig.in_force().refused, BTreeMap::new());
    fs::write(rig.station.config.folder.join("Profile.csv"), "new").unwrap();
    rig.restart();
    take_in(&rig.station);
    assert!(rig.in_force().refused.keys().eq(["profiles.csv"]));
}
