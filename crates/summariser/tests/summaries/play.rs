//! Stores that must give at the band's low end and take at its high end.

use certificate::{Accounts, Frame, Spool, covers};
use dispatcher::dispatch;
use flexgate_summariser::{Run, Settings, WarmStart, summarise};
use grid::Day;

use crate::feasible::certified;
use crate::judge::{assert_safe, full};
use crate::town::Town;

/// The far bus's limits are narrower than the band, and only its battery's P can hold it there.
fn town(mwh: f64) -> Town {
    let far = format!("far,3,battery,3,0,{mwh},0.5,0.9,");
    Town {
        branches: vec![([1, 2], [0.003, 0.01, 0.0]), ([2, 3], [1.2, 0.6, 0.0])],
        edits: vec![[
            "3 1 0 0 0 0 1 1 0 20 1 1.1 0.9",
            "3 1 0 0 0 0 1 1 0 20 1 1.025 0.975",
        ]],
        periods: 0..12,
        ..Town::new(
            "interface_voltage_pu = [0.97, 1.03]",
            &["near,2,battery,6,6,8,0.5,,", &far],
        )
    }
}

fn day(mwh: f64) -> Day {
    town(mwh).day()
}

#[test]
fn the_day_is_certified_and_no_store_runs_out_at_either_end() {
    let day = day(8.0);
    assert_safe(&day, &certified(&day), 12);
    let coarse = Run::new(&day, Spool::default(), &()).unwrap().coarse();
    assert_safe(&day, &coarse.unwrap(), 6);
    let warm = &mut WarmStart::default();
    for _ in 0..2 {
        summarise(&day, &Settings::default(), warm, &()).unwrap();
    }
}

#[test]
fn a_store_plays_on_any_series_and_needs_the_charge_for_it() {
    let day = day(8.0);
    let certified = certified(&day);
    let (summary, evidence) = (certified.summary(), certified.evidence());
    let setpoints = crate::judge::on_the_edge(summary, &mut rand::SeedableRng::seed_from_u64(0));
    let series = Vec::from_iter(setpoints.iter().map(|it| [it[0], it[1]]));
    let outputs = dispatch(&day, summary, evidence, &series, 0.97).unwrap();
    assert!(outputs.iter().all(|it| it[1].re > 0.0));
    let mut emptier = day.clone();
    emptier.stores[1].energy /= 2.0;
    assert!(covers(&day, summary, evidence) && !covers(&emptier, summary, evidence));
    assert!(full(&self::day(1.0)).is_err());
}

/// The far battery is 2 MWh from empty, and then from full.
#[test]
fn the_checker_books_the_play_of_every_period_on_both_sides() {
    for energy in [0.02, 0.06] {
        let mut day = day(8.0);
        day.stores[1].energy = energy;
        let is_lawful = |mwh_in_all: f32| {
            let frame = Frame {
                baseline: [0.0; 2].into(),
                up: [0.0; 2].into(),
                down: [0.0; 2].into(),
                patterns: Default::default(),
                play: [0.0, mwh_in_all / 100.0 / 12.0].into(),
            };
            Accounts::open(&day, &[&frame; 12]).is_ok()
        };
        assert!(is_lawful(1.99) && !is_lawful(2.01));
    }
}

/// It needs 1.41 MWh at the band's low end, and holds half of its size.
#[test]
fn a_day_that_needs_nearly_all_of_a_stores_charge_is_certified() {
    for mwh in [2.92, 3.0, 3.2] {
        let day = day(mwh);
        assert_safe(&day, &certified(&day), 6);
    }
}

#[test]
fn a_centre_that_swings_for_a_little_slack_does_not_cost_the_set() {
    for period in &certified(&day(3.7)).summary().periods {
        assert!(period.error_mva < 5.0, "{}", period.error_mva);
    }
}

/// The mill draws or gives three times what the band asks of the battery.
#[test]
fn a_store_may_both_follow_the_voltage_and_shift_energy() {
    let mut town = town(7.0);
    town.devices.push("mill,3,load,1.5,0,,,,cycle".into());
    let day = town.day();
    assert_safe(&day, &certified(&day), 12);
    let coarse = Run::new(&day, Spool::default(), &()).unwrap().coarse();
    assert_safe(&day, &coarse.unwrap(), 6);
}

/// No centre comes near the slack that it first aims for.
#[test]
fn a_bus_whose_limits_are_close_together_gets_a_dispatch_for_each_end() {
    let town = Town {
        branches: vec![([1, 2], [0.01, 0.01, 40.0]), ([2, 3], [0.8, 0.002, 7.0])],
        edits: vec![[
            "3 1 0 0 0 0 1 1 0 20 1 1.1 0.9",
            "3 1 0 0 0 0 1 1 0 20 1 1.019 1.001",
        ]],
        periods: 0..8,
        ..Town::new(
            "interface_voltage_pu = [1, 1.02]",
            &[
                "near,2,battery,8,4,60,0.5,,",
                "far,3,battery,5,0,8,0.5,0.9,",
            ],
        )
    };
    let day = town.day();
    assert_safe(&day, &certified(&day), 6);
}

/// The near battery's Q just holds the far bus without play, but swings the exchange to do so.
#[test]
fn a_day_that_needs_only_a_little_play_is_certified() {
    let town = Town {
        branches: vec![([1, 2], [0.03, 0.1, 8.0]), ([2, 3], [3.0, 1.5, 3.0])],
        edits: vec![[
            "3 1 0 0 0 0 1 1 0 20 1 1.1 0.9",
            "3 1 0 0 0 0 1 1 0 20 1 1.028 0.972",
        ]],
        devices: [
            "mill,2,load,1.5,0,,,,",
            "near,2,battery,3,3,18,0.5,,",
            "far,3,battery,2,0,3,0.5,,",
        ]
        .map(String::from)
        .into(),
        ..town(3.0)
    };
    let day = town.day();
    assert_safe(&day, &certified(&day), 6);
    let coarse = Run::new(&day, Spool::default(), &()).unwrap().coarse();
    assert_safe(&day, &coarse.unwrap(), 6);
}
