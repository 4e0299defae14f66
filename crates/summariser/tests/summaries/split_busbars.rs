//! Busbars that nothing joins each stand anywhere in the band, and the set holds all the same.

use dispatcher::{Refusal, dispatch_at};
use grid::testing::newton;
use grid::{Complex, Day};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::feasible::certified;
use crate::judge::on_the_edge;
use crate::stored::check_both;
use crate::town::Town;

/// Each busbar feeds one bus. The first of those is nearer to its floor and the second to its
/// ceiling, so the band's ends hold them back in opposite ways.
fn two_busbars(devices: &[&str]) -> Day {
    let settings = "interface_voltage_pu = [1, 1.04]\nregulated_substation = true";
    let town = Town {
        shunts: vec![0.0, 0.0, 0.0, 0.0, 2.0],
        voltages: [0.96, 1.07],
        branches: vec![
            ([1, 2], [0.01, 0.3, 40.0]),
            ([1, 3], [0.01, 0.3, 40.0]),
            ([2, 4], [1.0, 0.6, 10.0]),
            ([3, 5], [0.5, 0.9, 10.0]),
        ],
        edits: vec![["1 3 0 0 0 0 1 1 0 20", "1 3 0 0 0 0 1 1 0 110"]],
        periods: 47..49,
        ..Town::new(settings, devices)
    };
    town.day()
}

fn assert_safe_apart(day: &Day) {
    let certified = certified(day);
    let (summary, evidence) = (certified.summary(), certified.evidence());
    for seed in 0..40 {
        let setpoints = on_the_edge(summary, &mut ChaCha8Rng::seed_from_u64(seed));
        let series = Vec::from_iter(setpoints.iter().map(|it| [it[0], it[1]]));
        for voltages in [[1.0, 1.04], [1.04, 1.0], [1.03, 1.015]] {
            let outputs = dispatch_at(day, summary, evidence, &series, &voltages)
                .unwrap_or_else(|error| panic!("series {seed} at {voltages:?}: {error}"));
            for (period, (outputs, [p, q])) in outputs.iter().zip(&series).enumerate() {
                let mut network = day.network.clone();
                network.branches[day.split_busbars[1]].tap = (voltages[0] / voltages[1]).into();
                let figures = day.period(period);
                let given = day.injections(&figures, outputs);
                let mut injections = given.clone();
                let mut flow = newton(&network, &injections, voltages[0]).unwrap();
                for _ in (0..40).take_while(|_| day.responds()) {
                    for it in &figures.responses {
                        let due = given[it.bus] + it.at(flow.voltages[it.bus].norm());
                        injections[it.bus] = 0.5 * (injections[it.bus] + due);
                    }
                    flow = newton(&network, &injections, voltages[0]).unwrap();
                }
                assert!(flow.is_within_limits(&network));
                let miss = (flow.exchange * network.base_mva - Complex::new(*p, *q)).norm();
                let tolerance = summary.periods[period].tolerance_mva.unwrap_or(0.0);
                assert!(miss <= 1e-3 + tolerance, "series {seed} misses by {miss}");
            }
        }
    }
    let series = Vec::from_iter(summary.periods.iter().map(|it| it.plan));
    let names = vec!["bus 2".to_owned(), "bus 3".to_owned()];
    assert_eq!(
        dispatch_at(day, summary, evidence, &series, &[1.0; 3]),
        Err(Refusal::Busbars(names))
    );
}

#[test]
fn every_series_is_carried_with_each_busbar_at_its_own_voltage() {
    let far = "far,4,battery,8,3,400,0.5,,";
    assert_safe_apart(&two_busbars(&[far, "near,5,battery,4,3,400,0.5,,"]));
}

#[test]
fn one_busbar_makes_up_for_another_that_has_nothing_to_control() {
    assert_safe_apart(&two_busbars(&["far,4,battery,8,3,400,0.5,,"]));
}

#[test]
fn so_it_is_with_a_curve_behind_each_busbar() {
    let day = two_busbars(&[
        "far,4,battery,8,3,400,0.5,,",
        "near,5,battery,4,3,400,0.5,,",
        "one,4,solar,2,,,,,sun,,0.96:1 0.99:0 1.02:0 1.05:-1",
        "other,5,solar,2,,,,,sun,,1.02:0 1.04:-1",
    ]);
    assert_safe_apart(&day);
    let (summary, evidence) = certified(&day).into_parts();
    check_both(&day, summary, evidence).unwrap();
}

#[test]
fn a_thin_set_holds_too() {
    let plants = ["one,4,solar,0,1,,,,sun", "other,5,solar,0,1,,,,sun"];
    assert_safe_apart(&two_busbars(&plants));
}
