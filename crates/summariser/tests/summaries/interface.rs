//! Limits on the exchange itself, a regulated substation, and a plant with a minimum output.

use certificate::polygon::Polygon;
use certificate::{Certified, Spool};
use dispatcher::{complete, dispatch, verify, verify_while};
use flexgate_summariser::{Run, hold};
use grid::testing::newton;
use grid::{Complex, Day};

use crate::feasible::furthest;
use crate::feeder::{self, BATTERY, CHARGER, RUSH, SOLAR};
use crate::judge::{assert_safe, full, slice};
use crate::stored::check;
use crate::town::Town;

fn with(settings: &str, devices: &[&str]) -> Day {
    let mut files = feeder::files(devices);
    files.settings.extend(settings.bytes());
    feeder::day_of(&files)
}

fn ordinary(settings: &str) -> Day {
    with(settings, &[SOLAR, BATTERY, CHARGER])
}

/// All that a period can reach.
fn reach(certified: &Certified, period: usize) -> Polygon {
    let period = &certified.summary().periods[period];
    let mut further = vec![0.0; period.columns.len() - 2];
    further[0] = 1.0;
    slice(period, &further)
}

fn assert_within(day: &Day, certified: &Certified) {
    for (index, period) in certified.summary().periods.iter().enumerate() {
        let excess = |it: Polygon| {
            it.0.iter()
                .map(|&it| day.exchange.worst(it).0)
                .fold(-1.0, f64::max)
        };
        assert!(excess(reach(certified, index)) < 1e-6, "period {index}");
        assert!(
            excess(period.outer.slice(&[], 0.0)) < 5e-3,
            "period {index}"
        );
    }
    assert_safe(day, certified, 6);
    check(
        day,
        certified.summary().clone(),
        certified.evidence().clone(),
    )
    .unwrap();
}

#[test]
fn limits_on_the_exchange_cut_the_set_and_no_more() {
    let free = full(&ordinary("")).unwrap();
    for limits in [
        "exchange_mw = [0, 2]",
        "exchange_mw = [1, inf]\nexchange_mvar = [-0.2, 0.1]",
        "exchange_mw = [-inf, 1.6]\nexchange_mvar = [1, 9]",
    ] {
        let day = ordinary(limits);
        let certified = full(&day).unwrap();
        assert_within(&day, &certified);
        for period in 0..day.periods {
            let left = reach(&free, period).cut(day.exchange.sides()).area();
            let kept = reach(&certified, period).area() / left;
            assert!(kept > 0.98, "{limits}: period {period} keeps {kept}");
        }
        let coarse = Run::new(&day, Spool::default(), &()).unwrap().coarse();
        assert_within(&day, &coarse.unwrap());
    }
}

#[test]
fn stores_leave_their_plan_where_nothing_else_keeps_a_limit() {
    let rush = "works,2,load,1.2,0,,,,,rush,";
    let day = with("exchange_mw = [-9, 2]", &[BATTERY, rush]);
    assert!(day.plan_exchange(RUSH.start).unwrap()[0] > 2.5);
    assert_within(&day, &full(&day).unwrap());

    let day = with("exchange_mw = [-9, 1.4]", &[BATTERY, rush]);
    let refusal = full(&day).unwrap_err().to_string();
    let limit = "the greatest exchange of 1.4 MW (area.toml, exchange_mw) in periods 16 to 19";
    assert!(refusal.contains(limit), "{refusal}");
}

#[test]
fn a_limit_that_is_newer_than_the_summary_stops_a_dispatch_and_a_fallback() {
    let (free, day) = (ordinary(""), ordinary("exchange_mw = [0, 9]"));
    let certified = full(&free).unwrap();
    let (summary, evidence) = (certified.summary(), certified.evidence());
    let mut series: Vec<[f64; 2]> = summary.periods.iter().map(|it| it.plan).collect();
    assert!(series[8][0] < -1.0);
    let setpoints = dispatcher::complete(summary, &series).unwrap();
    verify(&free, evidence, &setpoints).unwrap();
    let failure = verify(&day, evidence, &setpoints).unwrap_err();
    assert!(
        failure.limit.contains("least exchange of 0 MW"),
        "{failure}"
    );
    series
        .iter_mut()
        .zip(&setpoints)
        .for_each(|(it, near)| *it = [near[0], near[1]]);
    assert!(dispatch(&day, summary, evidence, &series, 1.02).is_err());
    assert!(check(&day, summary.clone(), evidence.clone()).is_err());

    let day = ordinary("exchange_mw = [1.5, 9]");
    let held = hold(&day, day.plan_exchange(0).unwrap()).unwrap();
    assert!(
        !held.exact && (held.exchange[0] - 1.5).abs() < 2e-3,
        "{held:?}"
    );
}

#[test]
fn a_regulated_substations_rating_binds() {
    let mut files = feeder::files(&[SOLAR, "big,2,battery,9,9,,90,0.5,,,"]);
    let network = String::from_utf8(files.network).unwrap();
    let transformer = "1 2 0.01 0.3 0 4 0 0 1 150 1 -360 360;";
    let twice = format!("{transformer}\n{transformer}");
    files.network = network
        .replace("1 2 0.01 0.06 0 8 0 0 0 0 1 -360 360;", &twice)
        .into();
    files
        .settings
        .extend(b"regulated_substation = true\nsupply_voltage_pu = [1.02, 1.02]");
    let day = feeder::day_of(&files);
    let certified = full(&day).unwrap();
    assert_safe(&day, &certified, 6);
    // Lagging power loads the high side more than the low.
    let reach = reach(&certified, 0);
    let furthest = |way: Complex| {
        reach
            .0
            .iter()
            .map(|it| (way.conj() * it).re)
            .fold(0.0, f64::max)
    };
    let [import, lagging, leading] = [Complex::ONE, Complex::I, -Complex::I].map(furthest);
    assert!(
        (7.8..8.13).contains(&import) && (6.9..7.4).contains(&lagging),
        "{import} {lagging}"
    );
    assert!((7.9..8.13).contains(&leading), "{leading}");
}

#[test]
fn a_plant_with_a_minimum_output_keeps_it_and_stays_off_when_planned_so() {
    let mut files = feeder::files(&[]);
    let devices = "id,bus,kind,p_mw,q_mvar,profile,p_min_mw\n\
                   town,3,chp,1,0.3,cars,0.3\nmill,2,chp,2,0.5,rush,1.5\n";
    files.devices = Some(devices.into());
    let day = feeder::day_of(&files);
    let certified = full(&day).unwrap();
    assert_safe(&day, &certified, 6);
    for (period, below_plan, above_plan) in [(0, 0.6, 0.1), (RUSH.start, 0.6, 0.6)] {
        let plan = certified.summary().periods[period].plan[0];
        let moves: Vec<f64> = reach(&certified, period)
            .0
            .iter()
            .map(|it| it.re - plan)
            .collect();
        let [least, most] = [f64::min, f64::max].map(|pick| moves.iter().copied().fold(0.0, pick));
        assert!(
            (least + below_plan).abs() < 0.03 && (most - above_plan).abs() < 0.03,
            "{least} {most}"
        );
    }
}

#[test]
fn the_first_periods_outputs_keep_the_limits_across_the_band() {
    let limits =
        "interface_voltage_pu = [1, 1.04]\nexchange_mw = [-20, 6]\nexchange_mvar = [-1, 20]";
    let town = Town {
        shunts: vec![0.0, 4.0, 0.0],
        periods: 48..49,
        ..Town::new(limits, &["store,3,battery,4,3,400,0.5,,"])
    };
    let day = town.day();
    let certified = full(&day).unwrap();
    let corner = furthest(&certified.summary().periods[0], Complex::new(1.0, -1.0));
    assert!((corner - Complex::new(6.0, -1.0)).norm() < 0.01, "{corner}");
    let corner = [corner.re, corner.im];
    let setpoints = complete(certified.summary(), &[corner]).unwrap();
    let blended = verify_while(&day, certified.evidence(), &setpoints)
        .ends
        .unwrap();
    let held = hold(&day, corner).unwrap();
    assert!(held.exact, "{held:?}");
    for (end, voltage) in day.band.into_iter().enumerate() {
        for outputs in [&blended[end], held.outputs.at_end(end)] {
            let injections = day.injections(&day.period(0), outputs);
            let made = newton(&day.network, &injections, voltage).unwrap().exchange * 100.0;
            assert!(day.exchange.worst(made).0 <= 1e-3, "{made} at {voltage} pu");
        }
    }
    assert_safe(&day, &certified, 12);
}
