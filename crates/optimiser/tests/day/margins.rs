//! Room on branches for an area that may miss its setpoint by 10 MVA.

use flexgate_optimiser::{Haste, Ramp};
use grid::matpower::{Branch, Bus};

use crate::by_hand::{pair, plant};
use crate::fleet::{Fleet, Member, assert_near, rectangle, summary};
use crate::is_proven;
use crate::large::enlarged;
use crate::secure::tripping;

/// What is left of 80 MVA after the tolerance and a tenth.
const USABLE_MVA: f64 = 69.0;

fn inexact(bus: usize, periods: usize) -> Member {
    let set = rectangle([39.99, 40.01], [-0.01, 0.01]);
    let mut summary = summary(periods, [40.0, 0.0], &set, Vec::new());
    for period in &mut summary.periods {
        period.tolerance_mva = Some(10.0);
    }
    Member {
        bus,
        summary,
        ..pair(0.0, &[1.0]).members.remove(0)
    }
}

/// A town of 100 MW is fed by two lines of 51 MVA in series, and from another plant by so many circuits.
/// Branch 0 feeds a second town, which has a dear plant of its own.
fn two_towns(circuits: usize, loads: &[f64]) -> Fleet {
    let mut fleet = pair(80.0, loads);
    let case = &mut fleet.case;
    for (id, like) in [(10, 0), (11, 1), (12, 0)] {
        case.buses.push(Bus {
            id,
            ..case.buses[like].clone()
        });
    }
    for (from, to) in [(0, 2), (2, 3), (4, 3), (4, 3)]
        .into_iter()
        .take(2 + circuits)
    {
        case.branches.push(Branch {
            from,
            to,
            rate_mva: 51.0,
            ..case.branches[0].clone()
        });
    }
    case.generators
        .extend([plant(4, 500.0, 30.0), plant(1, 100.0, 40.0)]);
    fleet.rules.responses = vec![1.0, 0.0, 0.0];
    fleet.members = Vec::from([1, 3].map(|bus| inexact(bus, loads.len())));
    fleet
}

#[test]
fn a_margin_causes_no_overload_and_the_harmless_ones_stay() {
    let outcome = two_towns(1, &[1.0, 0.6]).solve();
    assert!(outcome.violations.is_none(), "{outcome}");
    assert_near(outcome.periods[0].loading_mva(0), USABLE_MVA, 0.2);
    assert_near(outcome.periods[1].loading_mva(1), 40.0, 0.2);
}

#[test]
fn a_margin_leaves_no_trip_unsecured() {
    let mut fleet = two_towns(2, &[1.0]);
    fleet.rules.contingencies = Vec::from([3, 4].map(|row| tripping(&[row], &[], &[])));
    let outcome = fleet.solve();
    assert!(outcome.violations.is_none(), "{outcome}");
    assert_eq!(outcome.security.unsecured().count(), 0);
    assert_near(outcome.periods[0].loading_mva(0), USABLE_MVA, 0.2);
}

#[test]
fn a_margin_causes_no_overload_in_haste() {
    for haste in [Haste::Some, Haste::Utmost] {
        let outcome = two_towns(1, &[1.0]).solve_with(2, &|| haste);
        assert!(outcome.violations.is_none(), "{outcome}");
    }
}

#[test]
fn an_unavoidable_overload_costs_no_other_branch_its_margin() {
    let mut fleet = two_towns(0, &[1.0]);
    fleet.case.generators[1].bus = 0;
    fleet.case.buses.pop();
    let outcome = fleet.solve();
    assert!(is_proven(outcome.ending), "{outcome}");
    assert_near(outcome.violations.overload_mva, 49.0, 0.1);
    assert_near(outcome.periods[0].loading_mva(0), USABLE_MVA, 0.2);
}

#[test]
fn a_margin_breaks_no_ramp() {
    let mut fleet = two_towns(1, &[1.0]);
    fleet.case.branches[3].rate_mva = 0.0;
    fleet.rules.ramps = vec![Ramp {
        generator: 1,
        mw: 1.0,
        before_mw: Some(49.0),
    }];
    let outcome = fleet.solve();
    assert!(outcome.violations.is_none(), "{outcome}");
}

/// The area can move by 1 MW, which costs more than it saves. A line carries 100 MW, alone or after its twin trips.
#[test]
fn entering_a_margin_is_neither_a_saving_nor_a_penalty() {
    for (rate_mva, has_twin) in [(101.0, false), (101.0, true), (90.0, false), (90.0, true)] {
        let [own, exact] = [Some(10.0), None].map(|tolerance| {
            let mut fleet = pair(rate_mva, &[1.0]);
            let set = rectangle([39.0, 41.0], [-0.01, 0.01]);
            fleet.members[0].summary = summary(1, [40.0, 0.0], &set, Vec::new());
            fleet.members[0].summary.periods[0].tolerance_mva = tolerance;
            if has_twin {
                fleet.case.branches.extend_from_within(..);
                fleet.rules.contingencies = vec![tripping(&[1], &[], &[])];
            }
            let outcome = fleet.solve();
            [
                outcome.costs.cost_on_plan - outcome.costs.cost,
                outcome.penalty,
            ]
        });
        for (own, exact) in own.into_iter().zip(exact) {
            assert!(
                (own - exact).abs() < 1.0 + 0.02 * exact,
                "{own}, not {exact}, at {rate_mva} MVA, {has_twin}"
            );
        }
    }
}

/// The area can make room for every margin, so the schedule's own solve breaks nothing.
#[test]
fn a_tolerance_adds_no_savings_and_hides_no_relief_of_a_true_overload() {
    for (load, is_large) in [(1.0, false), (1.2, false), (1.0, true)] {
        let [own, exact] = [Some(10.0), None].map(|tolerance| {
            let mut fleet = two_towns(1, &[load]);
            fleet.members.remove(0);
            let set = rectangle([0.0, 41.0], [-0.01, 0.01]);
            fleet.members[0].summary = summary(1, [40.0, 0.0], &set, Vec::new());
            fleet.members[0].summary.periods[0].tolerance_mva = tolerance;
            if is_large {
                fleet.rules.contingencies = vec![tripping(&[], &[2], &[])];
                fleet = enlarged(fleet, 0);
            }
            fleet.solve().costs
        });
        let wanted = exact.cost_on_plan.max(own.cost);
        assert_near(own.cost_on_plan, wanted, 1e-3 * wanted);
    }
}
