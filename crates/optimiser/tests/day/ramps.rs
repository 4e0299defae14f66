//! Ramps and plants' forecasts, where the answers are known.

use flexgate_optimiser::{Contingency, Ending, Haste, Outcome, Ramp};
use grid::matpower::Cost;

use crate::by_hand::{pair, plant};
use crate::fleet::{Fleet, assert_near};

/// The cheap plant may move 10 MW a period, and a second one asks 100. They serve 40 MW, and 60 times each load.
fn slow(loads: &[f64], before_mw: Option<f64>) -> Fleet {
    let mut fleet = pair(0.0, loads);
    fleet.case.generators.push(plant(0, 500.0, 100.0));
    fleet.rules.ramps.push(Ramp {
        generator: 0,
        mw: 10.0,
        before_mw,
    });
    fleet.is_held = true;
    fleet
}

#[track_caller]
fn assert_outputs(outcome: &Outcome, expected: &[f64], excess_mw: f64) {
    assert!(crate::is_proven(outcome.ending), "{outcome}");
    for (state, mw) in outcome.periods.iter().zip(expected) {
        assert_near(state.generation[0].re, *mw, 0.02);
    }
    assert_near(outcome.violations.ramp_mw, excess_mw, 0.02);
    assert_eq!(outcome.violations.unserved_mw, 0.0);
}

#[test]
fn a_slow_plant_climbs_from_where_it_stood_and_backs_off_in_time() {
    let loads = [1.0, 1.0, 1.0, 0.0];
    assert_outputs(&slow(&loads, None).solve(), &[70.0, 60.0, 50.0, 40.0], 0.0);
    let outcome = slow(&loads, Some(35.0)).solve();
    assert_outputs(&outcome, &[45.0, 55.0, 50.0, 40.0], 0.0);
    assert_eq!(outcome.ending, Ending::Optimal);
    assert_near(
        outcome.costs.cost_lower_bound,
        (190.0 * 20.0 + 150.0 * 100.0) / 4.0,
        0.1,
    );
}

#[test]
fn an_area_is_paid_to_spare_a_ramp_where_that_is_cheaper() {
    let mut fleet = slow(&[1.0], Some(70.0));
    fleet.is_held = false;
    let outcome = fleet.solve();
    assert_outputs(&outcome, &[80.0], 0.0);
    assert_near(outcome.setpoints[0][0][0], 20.0, 0.02);
    assert_near(
        outcome.costs.cost_on_plan,
        (80.0 * 20.0 + 20.0 * 100.0) / 4.0,
        0.1,
    );
}

#[test]
fn a_plant_that_is_out_counts_as_being_at_its_least() {
    let mut fleet = slow(&[1.0; 5], None);
    fleet.case.generators[0].p_min = 30.0;
    fleet.outlooks[2].generators_out.push(0);
    assert_outputs(&fleet.solve(), &[50.0, 40.0, 0.0, 40.0, 50.0], 0.0);
}

#[test]
fn the_balance_and_output_limits_win_over_a_ramp() {
    assert_outputs(
        &slow(&[0.0, 1.0], Some(200.0)).solve(),
        &[40.0, 50.0],
        150.0,
    );
    let mut fleet = slow(&[0.0, 1.0, 0.0], None);
    fleet.case.generators.pop();
    assert_outputs(&fleet.solve(), &[40.0, 100.0, 40.0], 50.0);

    let mut fleet = slow(&[1.0; 3], None);
    fleet.outlooks[0].outputs = vec![Some([80.0, 90.0])];
    fleet.outlooks[1].outputs = vec![Some([0.0, 25.0])];
    let outcome = fleet.solve();
    assert_outputs(&outcome, &[80.0, 25.0, 35.0], 45.0);
    let periods = outcome.each_violation().map(|it| it.period);
    assert_eq!(Vec::from_iter(periods), [1]);
}

#[test]
fn forecasts_move_a_load_and_a_plant_with_stepped_costs_even_under_its_least() {
    let mut fleet = slow(&[1.0; 3], None);
    fleet.rules.ramps.clear();
    let points = vec![(0.0, 0.0), (10.0, 100.0), (50.0, 900.0), (500.0, 90_900.0)];
    fleet.case.generators[0].cost = Some(Cost::Piecewise(points));
    fleet.case.generators[0].p_min = 20.0;
    fleet.outlooks[0].outputs = vec![Some([0.0, 5.0])];
    fleet.outlooks[1].outputs = vec![Some([60.0, 500.0])];
    fleet.outlooks[2].loads = vec![None, Some(0.05)];
    let outcome = fleet.solve();
    assert_outputs(&outcome, &[5.0, 60.0, 43.0], 0.0);
    assert_near(
        outcome.costs.cost,
        (50.0 + 2900.0 + 760.0 + 135.0 * 100.0) / 4.0,
        0.1,
    );
}

#[test]
fn ramps_and_security_hold_together() {
    for seed in 0..4 {
        let mut fleet = Fleet::generated(20, 8, seed).with_ramps(0.15);
        let branches = fleet.case.branches.iter_mut();
        branches.for_each(|it| it.rate_c_mva = Some(1.6 * it.rate_mva));
        let tripping = |row: usize| Contingency {
            name: row.to_string(),
            branches: vec![row],
            ..Contingency::default()
        };
        fleet.rules.contingencies = (0..fleet.case.branches.len()).map(tripping).collect();
        let outcome = fleet.solve();
        assert!(
            outcome.ending == Ending::Optimal && outcome.violations.is_none(),
            "{outcome}"
        );
        assert_eq!(outcome.security.unsecured().next(), None);
    }
}

#[test]
fn the_answer_does_not_depend_on_the_threads() {
    let fleet = Fleet::generated(20, 12, 3).with_ramps(0.05);
    let [one, three] = [1, 3].map(|threads| fleet.solve_with(threads, &|| Haste::None));
    assert_eq!(one.periods, three.periods);
}
