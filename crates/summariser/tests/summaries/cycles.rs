//! From one cycle to the next: reusing periods, and verifying against an area that has changed.

use std::sync::Mutex;

use certificate::{Certified, Spool};
use dispatcher::{complete, dispatch, verify};
use flexgate_summariser::{Cause, Run, Settings, WarmStart, summarise};
use grid::{Area, Complex, Conditions, Day};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::feasible::furthest;
use crate::feeder::{self, BATTERY, CHARGER, PERIODS, SOLAR};
use crate::judge::{assert_safe, full, on_the_edge, replay};
use crate::stored::check;

/// The plan with `extra_mw` more import in the first period, or the nearest series in the set.
fn near_plan(certified: &Certified, extra_mw: f64) -> Vec<Vec<f64>> {
    let mut plans: Vec<[f64; 2]> = certified
        .summary()
        .periods
        .iter()
        .map(|period| period.plan)
        .collect();
    plans[0][0] += extra_mw;
    complete(certified.summary(), &plans).unwrap()
}

/// Follows the first period, summarises the next day from there, and counts the periods kept.
fn periods_kept(devices: &[&str], extra_mw: f64) -> usize {
    let area = Area::parse(&feeder::files(devices)).unwrap();
    let (settings, mut warm) = (Settings::default(), WarmStart::default());
    let day = area
        .day(&Conditions::new(area.forecast.start, PERIODS))
        .unwrap();
    let first = summarise(&day, &settings, &mut warm, &()).unwrap();
    let outputs = verify(&day, first.evidence(), &near_plan(&first, extra_mw)).unwrap();
    let conditions = Conditions {
        stores: day.stores_after(&outputs[0]),
        ..Conditions::new(day.time(1), PERIODS)
    };
    let next: Day = area.day(&conditions).unwrap();
    let run = Run::resuming(&next, Spool::default(), &(), &mut warm).unwrap();
    let open = run.begin_full(&settings, &mut warm).open_periods();
    let second = run.full(&settings, &mut warm).unwrap();
    assert_safe(&next, &second, 6);
    check(&next, second.summary().clone(), second.evidence().clone()).unwrap();
    let pairs = first.summary().periods[1..]
        .iter()
        .zip(&second.summary().periods);
    let kept = pairs.filter(|(old, new)| old.facets == new.facets).count();
    assert_eq!(kept + open, PERIODS);
    kept
}

#[test]
fn the_next_cycle_keeps_its_periods_however_the_stores_have_moved() {
    for extra_mw in [0.0, -0.1, -0.9] {
        assert_eq!(periods_kept(&[BATTERY, CHARGER], extra_mw), PERIODS - 1);
    }
}

#[test]
fn stores_that_are_still_being_levelled_keep_their_periods() {
    let low = BATTERY.replace(",0.5,", ",0.25,");
    let high = BATTERY
        .replace("shed,4", "barn,2")
        .replace(",0.5,", ",0.75,");
    for extra_mw in [0.0, -0.3] {
        let kept = periods_kept(&[&low, &high], extra_mw);
        assert!(kept >= PERIODS - 3, "{kept}");
    }
}

#[test]
fn a_levelling_that_nobody_follows_costs_few_periods_and_no_energy() {
    const PERIODS: usize = 48;
    let area = Area::parse(&synthetic::area(901, 200)).unwrap();
    let (settings, mut warm) = (Settings::default(), WarmStart::default());
    let mut conditions = Conditions::new(area.forecast.start, PERIODS);
    // What the classes may take out and put in, once their stores are level.
    let span = |it: &Certified| it.summary().links[2..].iter().map(|it| it.max).sum::<f64>();
    for cycle in 0..8 {
        let day = area.day(&conditions).unwrap();
        let run = Run::resuming(&day, Spool::default(), &(), &mut warm).unwrap();
        let pending = run.begin_full(&settings, &mut warm);
        let (open, own) = (pending.open_periods(), pending.finish().unwrap());
        // Each cycle adds a period's levelling to the arrears.
        assert!(cycle == 0 || open <= cycle + 2, "{open} in cycle {cycle}");
        if cycle == 7 {
            assert!(span(&own) > 0.98 * span(&full(&day).unwrap()));
            check(&day, own.summary().clone(), own.evidence().clone()).unwrap();
        }
        (conditions.start, conditions.stores) =
            (day.time(1), day.stores_after(&day.period(0).plan));
    }
}

#[test]
fn a_small_charger_that_is_in_no_class_may_be_used_without_a_new_proof_of_the_day() {
    let area = Area::parse(&feeder::files(&[
        BATTERY,
        "van,3,charger,0.04,,,0.05,,,cars,",
    ]))
    .unwrap();
    let (settings, mut warm) = (Settings::default(), WarmStart::default());
    let day = area
        .day(&Conditions::new(area.forecast.start, PERIODS))
        .unwrap();
    summarise(&day, &settings, &mut warm, &()).unwrap();
    let open_after = |ahead_mwh: f64| {
        let (mut conditions, mut warm) = (Conditions::new(day.time(1), PERIODS), warm.clone());
        conditions.stores.insert("van".into(), ahead_mwh);
        let next = area.day(&conditions).unwrap();
        let run = Run::resuming(&next, Spool::default(), &(), &mut warm).unwrap();
        let pending = run.begin_full(&settings, &mut warm);
        let (open, second) = (pending.open_periods(), pending.finish().unwrap());
        assert_safe(&next, &second, 6);
        check(&next, second.summary().clone(), second.evidence().clone()).unwrap();
        open
    };
    assert_eq!([-0.02, 0.02].map(open_after), [1, 1]);
    // With so little left, the old proofs would curb the battery.
    assert_eq!([-0.03, -0.045].map(open_after), [PERIODS; 2]);
}

#[test]
fn a_summary_covers_a_reading_only_if_its_links_still_keep_every_store() {
    let day = |soc: &str| feeder::day(&[&BATTERY.replace(",0.5,", soc), CHARGER]);
    let certified = full(&day(",0.5,")).unwrap();
    let covers = |day: &Day| certificate::covers(day, certified.summary(), certified.evidence());
    for soc in [",0.4985,", ",0.5,", ",0.5015,"] {
        assert!(covers(&day(soc)), "{soc}");
        assert_safe(&day(soc), &certified, 6);
    }
    assert!(!covers(&day(",0.49,")) && !covers(&day(",0.51,")));
    assert!(!covers(&feeder::day(&[BATTERY])));
}

#[test]
fn a_new_forecast_keeps_only_the_periods_that_it_leaves_alone() {
    let mut warm = WarmStart::default();
    let causes = Mutex::<Vec<Cause>>::default();
    let mut summarise =
        |day: &Day| summarise(day, &Settings::default(), &mut warm, &causes).unwrap();
    let mut files = feeder::files(&[SOLAR, BATTERY]);
    let first = summarise(&feeder::day_of(&files));
    files.profiles = String::from_utf8(files.profiles)
        .unwrap()
        .replace(",1,0,0.4", ",0.3,0,0.4")
        .into();
    let cloudy = feeder::day_of(&files);
    let second = summarise(&cloudy);
    assert_safe(&cloudy, &second, 3);
    let differs = |period: &usize| {
        first.summary().periods[*period].facets != second.summary().periods[*period].facets
    };
    assert_eq!((0..PERIODS).filter(differs).collect::<Vec<_>>(), [8]);
    let expected = [&[Cause::New; PERIODS][..], &[Cause::Input]].concat();
    assert_eq!(causes.into_inner().unwrap(), expected);
}

#[test]
fn verification_follows_a_small_change_and_names_what_a_large_one_breaks() {
    let certified = full(&feeder::day(&[BATTERY, CHARGER])).unwrap();
    let setpoints = near_plan(&certified, -0.8);
    let verdict =
        |devices: &[&str]| verify(&feeder::day(devices), certified.evidence(), &setpoints);
    assert!(verdict(&[BATTERY, CHARGER, "kettle,2,load,0.02,0,,,,,rush,"]).is_ok());
    assert!(verdict(&["roofs,4,solar,0.02,,,,,,sun,", BATTERY, CHARGER]).is_ok());

    let failure = verdict(&[&BATTERY.replace(",0.5,", ",0.01,"), CHARGER]).unwrap_err();
    assert_eq!(
        (failure.period, &failure.limit[..]),
        (0, "the energy limit of shed")
    );
    assert!((0.3..0.8).contains(&failure.shortfall_mw), "{failure:?}");

    let swapped = [
        "mill,4,load,3.5,0,,,,,rush,",
        "hydro,2,load,-3.5,0,,,,,rush,",
        BATTERY,
        CHARGER,
    ];
    let failure = verdict(&swapped).unwrap_err();
    assert_eq!(
        (failure.period, &failure.limit[..]),
        (feeder::RUSH.start, "the current limit of branch 3")
    );
}

#[test]
fn devices_that_have_gained_power_keep_their_outputs() {
    let cases = [
        (
            "roofs,4,solar,2,0.5,,,,,sun,",
            "roofs,4,solar,2.4,0.5,,,,,sun,",
        ),
        (
            "cars,3,charger,1,,,9,,,cars,load",
            "cars,3,charger,1,,,9,,,cars,",
        ),
        (
            "yard,2,battery,0.3,0.2,,9,0.5,,,",
            "yard,2,battery,0.5,0.2,,9,0.5,,,",
        ),
    ];
    for (before, after) in cases {
        let [before, after] = [before, after].map(|it| feeder::day(&[it, BATTERY]));
        let certified = full(&before).unwrap();
        for seed in 0..4 {
            let setpoints = on_the_edge(certified.summary(), &mut ChaCha8Rng::seed_from_u64(seed));
            let [old, new] =
                [&before, &after].map(|day| verify(day, certified.evidence(), &setpoints).unwrap());
            let pairs = old.iter().flatten().zip(new.iter().flatten());
            let moved = pairs
                .map(|(old, new)| (old - new).norm())
                .fold(0.0, f64::max);
            assert!(moved < 1e-4, "{}: {moved}", after.devices[0].id);
        }
    }
}

#[test]
fn a_changed_load_that_the_devices_can_make_up_for_is_carried() {
    // The last section can't carry the mill, so every witness has the battery give power.
    let day = |mill_mw: f64, hydro_mw: f64| {
        let mill = format!("mill,4,load,{mill_mw},0,,,,,rush,");
        let hydro = format!("hydro,2,load,{},0,,,,,rush,", -hydro_mw);
        let batteries = [
            "far,4,battery,2,0.5,,8,0.5,,,",
            "near,2,battery,2,0.5,,8,0.5,,,",
        ];
        feeder::day(&[&mill, &hydro, batteries[0], batteries[1]])
    };
    let certified = full(&day(3.0, 1.0)).unwrap();
    let (summary, evidence) = (certified.summary(), certified.evidence());
    let plans = Vec::from_iter(summary.periods.iter().map(|it| it.plan));
    let (mut most_import, edge) = (plans.clone(), furthest(&summary.periods[17], Complex::ONE));
    most_import[17] = [edge.re, edge.im];
    // The second must move power from one battery to the other.
    for (wished, now) in [(&most_import, day(2.9, 1.0)), (&plans, day(3.2, 1.2))] {
        let setpoints = complete(summary, wished).unwrap();
        let exchanges = Vec::from_iter(setpoints.iter().map(|it| [it[0], it[1]]));
        let by_dispatch = dispatch(&now, summary, evidence, &exchanges, now.middle_voltage());
        for outputs in [
            verify(&now, evidence, &setpoints).unwrap(),
            by_dispatch.unwrap(),
        ] {
            replay(&now, summary, &exchanges, &outputs, now.middle_voltage());
        }
        let failure = verify(&day(5.0, 3.0), evidence, &setpoints).unwrap_err();
        assert_eq!(failure.period, feeder::RUSH.start);
    }
}

#[test]
fn a_plant_that_the_proof_lacks_gives_nothing() {
    let certified = full(&feeder::day(&[BATTERY])).unwrap();
    let day = feeder::day(&[BATTERY, SOLAR]);
    let outputs = verify(&day, certified.evidence(), &near_plan(&certified, 0.0)).unwrap();
    assert!(outputs.iter().all(|it| it[1].norm() < 1e-6), "{outputs:?}");
}

#[test]
fn the_errors_stay_small_while_the_stores_are_run_empty() {
    let options = synthetic::Options {
        buses: 40..=60,
        mix: "realistic".parse().unwrap(),
        ..synthetic::Options::new(1, 2)
    };
    let fleet = synthetic::Fleet::new(options).unwrap();
    let area = Area::parse(&fleet.areas[0].files(fleet.periods())).unwrap();
    let (mut conditions, mut warm) = (
        Conditions::new(area.forecast.start, 40),
        WarmStart::default(),
    );
    let cycle = |_| {
        let day = area.day(&conditions).unwrap();
        let certified = summarise(&day, &Settings::default(), &mut warm, &()).unwrap();
        let outputs = verify(&day, certified.evidence(), &near_plan(&certified, -1e3)).unwrap();
        (conditions.start, conditions.stores) = (day.time(1), day.stores_after(&outputs[0]));
        let periods = &certified.summary().periods;
        let mut errors = Vec::from_iter(periods.iter().map(|it| it.error_mva));
        errors.sort_by(f64::total_cmp);
        errors[errors.len() / 2]
    };
    let medians = Vec::from_iter((0..24).map(cycle));
    assert!(
        medians.iter().all(|it| *it < 2.0 * medians[0]),
        "{medians:?}"
    );
}
