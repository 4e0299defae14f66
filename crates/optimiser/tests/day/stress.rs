//! Grids pushed far from what they were built for.

use flexgate_optimiser::{Ending, Haste, Outcome};
use grid::matpower::Cost;

use crate::by_hand::plant;
use crate::fleet::Fleet;

fn loaded(areas: usize, factor: f64) -> Outcome {
    let mut fleet = Fleet::generated(areas, 8, 2);
    fleet
        .outlooks
        .iter_mut()
        .for_each(|outlook| outlook.load *= factor);
    fleet.solve()
}

#[test]
fn from_no_load_to_far_too_much_nearly_all_savings_are_kept() {
    for factor in [0.0, 0.3, 2.0, 4.0, 10.0] {
        let outcome = loaded(12, factor);
        let costs = outcome.costs;
        assert!(
            costs.cost - costs.cost_lower_bound
                <= 0.01 * (costs.cost_on_plan - costs.cost_lower_bound),
            "{factor}: {outcome}"
        );
        assert_eq!(costs.overload_mw > 0.0, factor > 3.0, "{factor}: {outcome}");
    }
}

#[test]
fn days_and_grids_that_do_not_fill_their_lanes_are_solved() {
    for (areas, periods) in [(1, 1), (2, 7), (9, 9), (17, 20)] {
        let outcome = Fleet::generated(areas, periods, 5).solve();
        assert_eq!(outcome.ending, Ending::Optimal, "{areas}: {outcome}");
        assert_eq!(outcome.violations, Default::default(), "{areas}");
    }
}

#[test]
fn the_answer_does_not_depend_on_the_threads() {
    let fleet = Fleet::generated(18, 8, 2);
    let [one, three] = [1, 3].map(|threads| fleet.solve_with(threads, &|| Haste::None));
    assert_eq!((one.setpoints, one.costs), (three.setpoints, three.costs));
}

#[test]
fn generators_that_cannot_back_off_still_get_a_balanced_schedule() {
    let mut fleet = Fleet::generated(12, 4, 2);
    for unit in &mut fleet.case.generators {
        unit.p_min = 0.5 * unit.p_max;
    }
    let outcome = fleet.solve();
    assert!(crate::is_proven(outcome.ending), "{outcome}");
    assert!(outcome.costs.overload_mw > 10.0, "{outcome}");
}

#[test]
fn savings_that_are_a_tiny_share_of_the_cost_are_still_kept() {
    let mut fleet = Fleet::generated(4, 8, 2);
    let savings = |outcome: &Outcome| outcome.costs.cost_on_plan - outcome.costs.cost;
    let fixed_cost = savings(&fleet.solve()) / 2.0 * 1e5;
    if let Some(grid::matpower::Cost::Polynomial(terms)) = &mut fleet.case.generators[0].cost {
        terms[0] = fixed_cost;
    }
    let outcome = fleet.solve();
    let left = outcome.costs.cost - outcome.costs.cost_lower_bound;
    assert!(savings(&outcome) < 2e-5 * outcome.costs.cost, "{outcome}");
    assert!(left <= 1e-3 * savings(&outcome), "{outcome}");
}

#[test]
fn at_negative_prices_no_schedule_nearby_beats_the_bound() {
    let mut compared = 0;
    for seed in 0..40 {
        let mut fleet = Fleet::generated(4, 1, seed);
        (fleet.is_held, fleet.outlooks[0].load) = (true, 0.4);
        for unit in fleet.case.generators.iter_mut().skip(1).step_by(2) {
            unit.cost = Some(Cost::Polynomial(vec![0.0, -5.0]));
        }
        let (outcome, buses) = (fleet.solve(), fleet.case.buses.clone());
        // Holding one voltage at an end of its range leads to other local optima.
        for (bus, end) in (0..buses.len()).flat_map(|bus| [(bus, 0), (bus, 1)]) {
            let mut held = buses.clone();
            let voltage = [held[bus].v_min, held[bus].v_max][end];
            (held[bus].v_min, held[bus].v_max) = (voltage, voltage);
            fleet.case.buses = held;
            let other = fleet.solve();
            let mut pairs = other.periods[0]
                .voltages
                .iter()
                .zip(&outcome.bound_voltages[0]);
            if other.violations.is_none() && pairs.all(|(a, b)| (a - b).norm() < 0.09) {
                let (cost, bound) = (other.costs.cost, outcome.costs.cost_lower_bound);
                assert!(
                    cost >= bound - 2e-5 * bound.abs(),
                    "{seed}: {cost} for {outcome}"
                );
                compared += 1;
            }
        }
    }
    assert!(compared > 50, "{compared}");
}

#[test]
fn a_dear_reserve_does_not_set_the_worth_of_stored_energy() {
    let mut fleet = Fleet::generated(4, 8, 2);
    fleet.case.generators.push(plant(0, 1.0, 3000.0));
    fleet.outlooks.iter_mut().for_each(|it| it.load *= 10.0);
    let worths = fleet.solve().stored_energy_prices;
    assert!(worths.iter().all(|it| *it < 300.0), "{worths:?}");
}
