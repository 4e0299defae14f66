//! How fast the poles move the stores, and how soon those are level.

use certificate::Certified;
use dispatcher::{complete, verify};
use grid::{Area, Conditions, PERIOD_HOURS};

use crate::feeder::{self, PERIODS};
use crate::judge::{assert_safe, full};

/// What each pole adds to the stores in a period, in MW.
pub fn gains(certified: &Certified, period: usize) -> Vec<f64> {
    let summary = certified.summary();
    let columns = &summary.periods[period].columns;
    let is_stock = |it: &&summary::Link| {
        it.terms[0].0 == period && columns[it.terms[0].1].ends_with("stored_mwh")
    };
    let gain = |pole: usize| {
        let terms = summary.links.iter().filter(is_stock);
        let terms = terms.flat_map(|link| &link.terms).filter(|it| it.1 == pole);
        -terms.map(|term| term.2).sum::<f64>() / PERIOD_HOURS
    };
    let poles = (0..columns.len()).filter(|&it| columns[it].starts_with("pole"));
    poles.map(gain).collect()
}

fn fastest(devices: &[&str]) -> [f64; 2] {
    let day = feeder::day(devices);
    let certified = full(&day).unwrap();
    assert_safe(&day, &certified, 4);
    let gains = gains(&certified, PERIODS / 2);
    [1.0, -1.0].map(|way| gains.iter().map(|it| way * it).fold(0.0, f64::max))
}

#[test]
fn batteries_that_the_network_carries_move_at_full_power() {
    let [charging, releasing] = fastest(&["a,2,battery,1,0.6,,2,0.5,,,"]);
    assert!(
        charging > 0.99 && releasing > 0.99,
        "{charging} {releasing}"
    );
}

#[test]
fn a_battery_behind_a_tight_limit_does_not_hold_up_the_rest() {
    // The mill leaves the last cable about 0.5 MW for charging.
    let [charging, releasing] = fastest(&[
        "near,2,battery,3,2,,6,0.5,,,",
        "far,4,battery,1.5,1,,3,0.5,,,",
        "mill,4,load,1.9,0,,,,,,",
    ]);
    assert!(charging > 3.2 && releasing > 3.2, "{charging} {releasing}");
}

#[test]
fn levelling_ends_though_every_cycle_starts_afresh() {
    const CYCLES: usize = 4;
    let devices = [
        "low,2,battery,1,0.6,,2,0.3,,,",
        "high,2,battery,1,0.6,,2,0.7,,,",
    ];
    let area = Area::parse(&feeder::files(&devices)).unwrap();
    let mut conditions = Conditions::new(area.forecast.start, PERIODS);
    for _ in 0..CYCLES {
        let day = area.day(&conditions).unwrap();
        let certified = full(&day).unwrap();
        let periods = certified.summary().periods.iter();
        let plans: Vec<[f64; 2]> = periods.map(|period| period.plan).collect();
        let setpoints = complete(certified.summary(), &plans).unwrap();
        let outputs = verify(&day, certified.evidence(), &setpoints).unwrap();
        conditions.stores = day.stores_after(&outputs[0]);
        conditions.start = day.time(1);
    }
    let gap = conditions.stores["high"] - conditions.stores["low"];
    assert!(gap.abs() < 0.03, "{gap} MWh");
}

#[test]
fn a_full_class_does_not_block_the_others_while_they_are_levelled() {
    let day = feeder::day(&[
        "quick,2,battery,1,0.6,,0.5,1,,,",
        "full,2,battery,1,0.6,,4,1,,,",
        "half,2,battery,3,2,,12,0.5,,,",
        "empty,2,battery,0.1,0.1,,0.1,0,,,",
    ]);
    let certified = full(&day).unwrap();
    let errors = certified.summary().periods.iter().map(|it| it.error_mva);
    let errors: Vec<f64> = errors.take(4).collect();
    assert!(errors.iter().all(|it| *it < 1.6), "{errors:?}");
}
