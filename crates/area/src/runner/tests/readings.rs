//! Meters and gauges as they really come.

use protocol::pki;

use super::*;

const TWO: &str = "\nbarn,2,battery,1,0.5,,2,0.5,,,\nvans,2,charger,0.4,,,0.25,,,half,";

/// With a second battery, and a charger that plans to draw 0.2 MW.
fn larger(charges: &str) -> Rig {
    let rig = Rig::with_readings();
    let rows = forecast([1.0; 20]).replace('\n', ",0.5\n");
    rig.put("profiles.csv", &rows.replacen("0.5", "half", 1));
    rig.put("devices.csv", &format!("{DEVICES}{TWO}"));
    rig.put("charge.csv", &format!("{CHARGE}\n{charges}"));
    rig
}

#[tokio::test]
async fn nothing_passes_on_an_unknown_charge() {
    let rig = Rig::new();
    rig.put("meter.csv", METER);
    let result = rig.fall_back(0, -2.0).await.unwrap_err();
    assert!(result.detail.contains("charge is unknown"), "{result:?}");
    rig.fall_back(0, -1.5).await.unwrap();
    assert_eq!(rig.told("now.csv", "shed"), [0.0]);
}

#[tokio::test]
async fn nothing_passes_on_a_charge_that_is_used_up() {
    let rig = Rig::with_readings();
    rig.put("profiles.csv", &forecast([0.0; 20]));
    let mut passes = Vec::new();
    for later in 0..16 {
        passes.push(rig.fall_back(later, -0.45).await.is_ok());
    }
    // 1.2 MWh lasts five periods at 0.95 MW.
    assert_eq!(passes, [[true; 5].as_slice(), &[false; 11]].concat());
}

#[tokio::test]
async fn a_charger_with_no_reading_does_not_get_its_leeway_back() {
    let rig = larger("");
    rig.put("outages.csv", "id\nshed\nbarn");
    let mut passes = 0;
    for later in 0..18 {
        passes += usize::from(rig.fall_back(later, -1.49).await.is_ok());
    }
    // It may fall 0.25 MWh behind, and must draw 0.19 MW less than it plans.
    assert_eq!(passes, 5);
}

#[tokio::test]
async fn one_battery_with_a_bad_reading_stays_idle_and_the_rest_are_certified() {
    let rows = [
        "",
        "2027-06-01T11:55:00Z,barn,",
        "2027-06-01T11:55:00Z,barn,7",
        "2072-06-01T11:55:00Z,barn,1",
        "2027-06-01T09:00:00Z,barn,1",
        "noon,barn,1",
        "2027-06-01T11:55:00Z,barn,1\n2027-06-01T11:55:00Z,barn,2",
        "2027-06-01T11:55:00Z,barn,\n2027-06-01T11:50:00Z,barn,2",
        "2027-06-01T11:50:00Z,barn,2\n2027-06-01T11:55:00Z,barn,",
    ];
    for row in rows {
        let rig = larger(row);
        rig.pass(-2.0).await;
        assert!(rig.status().warnings["charge.csv"].contains("battery barn stays idle"));
        assert_eq!(rig.told("devices.csv", "barn"), [0.0; 2], "{row}");
        assert!(rig.told("now.csv", "shed")[0] > 0.4);
        rig.put(
            "charge.csv",
            &format!("{CHARGE}\n2027-06-01T11:55:00Z,barn,1"),
        );
        let case = rig.study(&setting(0)).study.unwrap().day;
        assert!(case.idle.is_empty() && rig.status().warnings.is_empty());
    }
}

#[test]
fn of_a_stores_rows_in_one_file_the_latest_counts() {
    let [old, new] = ["2027-06-01T11:50:00Z,barn,2", "2027-06-01T11:55:00Z,barn,1"];
    for rows in [[old, new], [new, old]] {
        let case = larger(&rows.join("\n"))
            .study(&setting(0))
            .study
            .unwrap()
            .day;
        assert!(case.idle.is_empty());
        assert_eq!(case.conditions.stores["barn"], 1.0);
    }
}

#[test]
fn a_gauge_just_past_full_is_full_and_a_file_in_kwh_is_refused() {
    let rig = larger("2027-06-01T11:55:00Z,barn,2.01");
    let case = rig.study(&setting(0)).study.unwrap().day;
    assert_eq!(case.conditions.stores["barn"], 2.0);
    assert!(rig.status().warnings["charge.csv"].contains("barn is taken to hold 2"));
    rig.put(
        "charge.csv",
        &format!("{CHARGE}e3\n2027-06-01T11:55:00Z,barn,900"),
    );
    assert!(rig.in_force().refused["charge.csv"].contains("outside its range"));
}

#[tokio::test]
async fn the_reading_that_was_expected_changes_nothing() {
    let rig = Rig::with_readings();
    rig.pass(-2.0).await;
    let digest = || rig.study(&setting(1)).study.unwrap().digest;
    let (before, told) = (digest(), rig.read("state/outputs/devices.csv"));
    let mwh = 1.2 - rig.told("now.csv", "shed")[0] / 4.0;
    rig.put(
        "charge.csv",
        &format!("time,id,mwh\n2027-06-01T12:15:00Z,shed,{mwh}"),
    );
    rig.guard();
    assert_eq!(
        (digest(), rig.read("state/outputs/devices.csv")),
        (before, told)
    );
}

#[tokio::test]
async fn a_reading_that_the_proof_covers_needs_no_new_summary() {
    let rig = Rig::with_readings();
    rig.put("profiles.csv", &forecast([1.0; 24]));
    let setting = Setting {
        periods: 24,
        ..setting(0)
    };
    let study = || rig.study(&setting).study.unwrap();
    let first = study();
    rig.station.summarise(&first.day, None).await.unwrap();
    for (mwh, is_covered) in [("1.199", true), ("1.201", true), ("0.6", false)] {
        rig.put("charge.csv", &CHARGE.replace("1.2", mwh));
        assert_eq!(study().digest == first.digest, is_covered, "{mwh}");
    }
}

#[test]
fn a_wrong_meter_row_is_refused_and_the_next_right_one_wins() {
    let rig = Rig::with_readings();
    let metered = |rows: &str| {
        rig.put("meter.csv", &format!("time,p_mw,q_mvar\n{rows}"));
        let fallback = rig.station.metered(&setting(0)).map(|it| it.base[0]);
        let refused = rig.in_force().refused.get("meter.csv").cloned();
        (fallback, refused.unwrap_or_default())
    };
    let wrong = [
        ("2072-06-01T11:55:00Z,1,0", "in the future"),
        ("2007-06-01T11:55:00Z,1,0", "too long ago"),
        ("2027-06-01T11:56:00Z,-1500,0", "is it in kW?"),
    ];
    rig.digest().unwrap();
    metered("2027-06-01T11:55:00Z,-1.4,0");
    for (row, cause) in wrong {
        let (fallback, refused) = metered(row);
        assert!(
            fallback == Some(-1.4) && refused.contains(cause),
            "{refused}"
        );
        assert_eq!(
            metered("2027-06-01T11:56:00Z,-1.4,0"),
            (Some(-1.4), "".into())
        );
    }
    // A higher revision's row with an earlier date corrects the past, and is no new fallback.
    let earlier = metered("2072-06-01T11:55:00Z,1,0\n2027-06-01T11:50:00Z,-1.3,0");
    assert_eq!(earlier.0, Some(-1.4));
    let both = metered("2072-06-01T11:55:00Z,1,0\n2027-06-01T11:57:00Z,-1.3,0");
    assert_eq!(both.0, Some(-1.3));
    // A stuck meter's row grows old like any other.
    assert_eq!(rig.station.metered(&setting(9)), None);
}

#[tokio::test]
async fn a_certificate_that_is_near_its_end_is_warned_of() {
    let rig = Rig::new();
    let mut config = rig.station.config.clone();
    config.registry.identity = Credentials(rig.folder.path().join("keys"));
    let (keys, identity) = (&config.registry.identity, "area:a".parse().unwrap());
    let authority = pki::Authority::create(&rig.folder.path().join("authority")).unwrap();
    // The area has yet to renew one of 20 days, but the last is overdue.
    let second = std::time::Duration::from_secs(1);
    for (life, is_near) in [
        (pki::DAY * 90, false),
        (pki::DAY * 20, false),
        (second, true),
    ] {
        let request = pki::request(keys, &identity).unwrap();
        pki::accept(keys, &authority.sign(&request, &identity, life).unwrap()).unwrap();
        std::thread::sleep(second * is_near.into());
        let station = rig.machine.start(&config).station;
        station.check_certificate().await;
        assert_eq!(
            station.status.borrow().warnings.contains_key("certificate"),
            is_near
        );
    }
}

#[test]
fn two_bad_files_do_not_take_a_good_one_with_them() {
    let mut rig = Rig::with_readings();
    let before = rig.digest().unwrap();
    let files = [
        ("meter.csv", "time,p"),
        ("charge.csv", "time,i"),
        ("profiles.csv", &forecast([0.5; 4])),
    ];
    for (name, text) in files {
        rig.keep(rig.next_name(name), text, SystemTime::now());
    }
    take_in(&rig.station);
    assert_ne!(rig.digest().unwrap(), before);
    for _ in 0..2 {
        let refused = rig.in_force().refused.clone();
        assert_eq!(Vec::from_iter(refused.keys()), ["charge.csv", "meter.csv"]);
        assert!(refused.iter().all(|(name, cause)| cause.starts_with(name)));
        rig.restart();
    }
}

#[test]
fn a_document_that_a_fast_clock_dated_does_not_stay_young() {
    let mut rig = Rig::with_readings();
    let ahead = SystemTime::now() + Duration::from_mins(20);
    rig.keep(rig.next_name("meter.csv"), METER, ahead);
    let mut config = rig.station.config.clone();
    config.max_age.meter_s = 600;
    rig.restart_with(&config);
    let study = rig.study(&setting(0)).study;
    assert!(study.err().unwrap().contains("meter.csv is older"));
}

#[test]
fn a_charger_that_is_past_its_leeway_or_badly_read_gets_none() {
    for row in [
        "2027-06-01T11:55:00Z,vans,-0.3",
        "2027-06-01T11:55:00Z,vans,",
        "noon,vans,0",
    ] {
        let rig = larger(&format!("2027-06-01T11:55:00Z,barn,1\n{row}"));
        let case = rig.study(&setting(0)).study.unwrap().day;
        // Its plan draws 0.05 MWh in a period.
        let vans = case.day.stores.last().unwrap();
        let least = (vans.energy_min[0] - vans.energy) * case.day.network.base_mva;
        assert!((least - 0.05).abs() < 1e-9, "{row}");
        assert!(rig.status().warnings["charge.csv"].contains("vans"));
    }
}

#[tokio::test]
async fn an_end_charge_leaves_room_for_a_gauges_noise() {
    let rig = Rig::with_readings();
    rig.put(
        "area.toml",
        &(rig.read("area.toml") + "\nbattery_end_charge = 0.6"),
    );
    let setting = Setting {
        periods: 16,
        ..setting(0)
    };
    let study = || rig.study(&setting).study.unwrap();
    let first = study();
    rig.station.summarise(&first.day, None).await.unwrap();
    rig.put("charge.csv", &CHARGE.replace("1.2", "1.197"));
    assert_eq!(study().digest, first.digest);
}

#[tokio::test]
async fn a_later_forecast_and_a_slight_reading_withdraw_nothing_during_a_run_or_after_it() {
    let rig = Rig::with_readings();
    let setting = Setting {
        periods: 16,
        ..setting(0)
    };
    let study = || rig.study(&setting).study.unwrap();
    let first = study();
    let mut run = std::pin::pin!(rig.station.summarise(&first.day, None));
    let held_up = rig.station.solver.hold_up();
    assert!(futures::poll!(&mut run).is_pending());
    rig.put("charge.csv", &CHARGE.replace("1.2", "1.2002"));
    assert_eq!(study().digest, first.digest);
    tokio::join!(run, held_up).0.unwrap();
    rig.put("profiles.csv", &forecast([1.0; 21]));
    assert_eq!(study().digest, first.digest);
    rig.put(
        "area.toml",
        &(rig.read("area.toml") + "\nprice_per_mwh = 7"),
    );
    assert_ne!(study().digest, first.digest);
}

#[test]
fn a_battery_that_reads_below_its_least_charge_holds_just_that() {
    let rig = Rig::with_readings();
    let devices = "id,bus,kind,p_mw,e_mwh,soc,e_min_mwh\nshed,2,battery,1,2,0.9,1.5";
    rig.put("devices.csv", devices);
    let case = rig.study(&setting(0)).study.unwrap().day;
    assert_eq!(case.conditions.stores["shed"], 1.2);
}

#[test]
fn an_outage_above_the_header_is_refused_and_a_title_is_not() {
    let rig = Rig::with_readings();
    for (text, is_refused) in [("Outages\nid\nshed", false), ("farm\nid\nshed", true)] {
        rig.put("outages.csv", text);
        let refused = &rig.in_force().refused;
        assert_eq!(refused.contains_key("outages.csv"), is_refused, "{text}");
    }
}

#[tokio::test]
async fn summaries_count_against_the_quota_and_wait_when_little_is_left() {
    let rig = Rig::with_readings();
    let (case, quota_budget) = (
        rig.study(&setting(0)).study.unwrap().day,
        &rig.station.solver.quota_budget,
    );
    let must_wait = || lock(quota_budget).wait(start(), None) > Duration::from_mins(1);
    lock(quota_budget).note(start(), ledger::MAX_BYTES_PER_CYCLE);
    lock(quota_budget).note(start(), 0);
    assert!(!must_wait());
    rig.station.summarise(&case, None).await.unwrap();
    assert!(must_wait());
    let next = rig.station.summarise(&case, None);
    assert!(
        tokio::time::timeout(Duration::from_secs(1), next)
            .await
            .is_err()
    );
}

#[tokio::test]
async fn a_restart_remembers_how_much_of_the_quota_is_used() {
    let mut rig = Rig::with_readings();
    lock(&rig.station.solver.quota_budget).note(start(), ledger::MAX_BYTES_PER_CYCLE);
    lock(&rig.station.solver.quota_budget).note(start(), 0);
    for _ in 0..2 {
        let case = rig.study(&setting(0)).study.unwrap().day;
        rig.station.summarise(&case, None).await.unwrap();
        assert!(
            lock(&rig.station.solver.quota_budget).wait(start(), None) > Duration::from_mins(1)
        );
        rig.guard();
        rig.restart();
    }
}
