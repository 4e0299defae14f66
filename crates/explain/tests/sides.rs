//! A two-bus feeder, on which it is plain what limits each side.

use std::ops::ControlFlow;

use flexgate_explain::{Shortfall, sides};
use grid::{Area, AreaFiles, Conditions, Day};
use summariser::{Settings, WarmStart, summarise};
use summary::{Facets, Link, Summary};

const NETWORK: &str = "mpc.version = '2'; mpc.baseMVA = 10;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0.5 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 99 -99 1 10 1 99 -99];
mpc.branch = [1 2 0.01 0.01 0 2 0 0 0 0 1 -360 360];";
const DEVICES: &str = "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,limit_profile
farm,2,solar,5,0.2,,,,,,
shed,2,battery,1,,,1,0.95,,,";

fn day(settings: &str, periods: usize) -> Day {
    let start: jiff::Timestamp = "2027-06-01T12:00:00Z".parse().unwrap();
    let times = (0..periods as i32).map(|period| format!("{}\n", start + grid::PERIOD * period));
    let files = AreaFiles {
        settings: format!("id = 'a'\noperator = 'o'\nnetwork = 'network.m'\n{settings}").into(),
        network: NETWORK.into(),
        devices: Some(DEVICES.into()),
        profiles: format!("time\n{}", times.collect::<String>()).into(),
    };
    let area = Area::parse(&files).unwrap();
    area.day(&Conditions::new(start, periods)).unwrap()
}

fn summary(day: &Day) -> Summary {
    let progress = |_: usize, _: usize| ControlFlow::Continue(());
    let made = summarise(
        day,
        &Settings::default(),
        &mut WarmStart::default(),
        &progress,
    );
    made.unwrap().summary().clone()
}

#[test]
fn each_side_names_its_line_store_or_device() {
    let day = day("", 1);
    let [import, export, reactive, _] = &sides(&day, Some(&summary(&day)), 0)[..] else {
        panic!("there are four sides");
    };

    assert!((import.possible.unwrap()[0] - 0.7).abs() < 0.02, "{import}");
    assert_eq!(import.stores, ["battery shed has too little room"]);
    assert!(import.limits.is_empty(), "{import}");
    assert!((export.exchange.unwrap()[0] + 2.0).abs() < 0.03, "{export}");
    assert!(export.limits[0].contains("branch 1"), "{export}");
    assert_eq!(reactive.devices, ["solar farm"]);
}

#[test]
fn a_battery_that_is_full_at_first_can_import_later() {
    let day = day("", 8);
    let import = &sides(&day, Some(&summary(&day)), 7)[0];
    assert!((import.possible.unwrap()[0] - 1.5).abs() < 0.02, "{import}");
    assert!(import.stores.is_empty(), "{import}");
    assert!(import.exchange.unwrap()[0] <= import.possible.unwrap()[0] + 1e-3);
}

#[test]
fn the_extremes_are_the_sets_own_and_it_says_why_they_fall_short() {
    let day = day("", 2);
    // P runs from -1 to 1.5 times a third column, and a link holds that column to a half.
    let mut set = summary(&day);
    let rows = [
        [1.0, 0.0, -1.5, 0.0],
        [-1.0, 0.0, 0.0, 1.0],
        [0.0, 1.0, 0.0, 0.1],
        [0.0, -1.0, 0.0, 0.1],
        [0.0, 0.0, 1.0, 1.0],
        [0.0, 0.0, -1.0, 0.0],
    ];
    for period in &mut set.periods {
        period.columns = vec!["p_mw".into(), "q_mvar".into(), "use".into()];
        period.facets = Facets::from_values(3, rows.concat());
    }
    set.links = vec![Link {
        terms: vec![(0, 2, 1.0), (1, 2, 1.0)],
        max: 0.5,
    }];
    let [import, export, ..] = &sides(&day, Some(&set), 1)[..] else {
        panic!("there are four sides");
    };
    assert!(
        (import.exchange.unwrap()[0] - 0.75).abs() < 1e-6,
        "{import}"
    );
    assert_eq!(import.shortfall, Some(Shortfall::Links));
    assert!((export.exchange.unwrap()[0] + 1.0).abs() < 1e-6, "{export}");
    assert_eq!(export.shortfall, Some(Shortfall::Facets));
    assert!(
        export.to_string().contains("The area could reach -1.99"),
        "{export}"
    );
}

#[test]
fn a_limit_on_the_exchange_is_named_where_it_binds() {
    let day = day("exchange_mw = [-1.2, 9]", 1);
    let [import, export, ..] = &sides(&day, Some(&summary(&day)), 0)[..] else {
        panic!("there are four sides");
    };
    assert!((export.exchange.unwrap()[0] + 1.2).abs() < 0.01, "{export}");
    assert_eq!(export.shortfall, Some(Shortfall::Interface));
    assert!(
        export
            .to_string()
            .contains("Past: the least exchange of -1.2 MW"),
        "{export}"
    );
    assert!(import.interface.is_empty(), "{import}");
}
