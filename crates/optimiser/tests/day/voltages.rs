//! Room in voltages for the areas' stated errors.

use std::sync::Arc;

use flexgate_optimiser::{Haste, Leads, Outcome};
use grid::Complex;
use summary::Miss;

use crate::by_hand::{pair, plant};
use crate::fleet::{Fleet, assert_near, rectangle, summary};
use crate::large::enlarged;
use crate::secure::tripping;

const LINE: Complex = Complex::new(0.03, 0.2);
pub const MORE_LOAD: Miss = Miss {
    p_mw: [0.0, 6.0],
    q_mvar: [0.0, 3.0],
    of_loads_mva: 0.0,
};

/// A plant at 1 pu feeds a long line. Beyond it an area plans to take 40 MW, which would take its bus under 0.95 pu.
pub fn down_a_long_line(least_mw: f64, miss: Miss) -> Fleet {
    let mut fleet = pair(0.0, &[1.0]);
    fleet.case.branches[0].impedance = LINE;
    (fleet.case.buses[0].v_max, fleet.case.buses[1].v_min) = (1.0, 0.95);
    let set = rectangle([least_mw, 50.0], [-1e-4, 1e-4]);
    fleet.members[0].summary = summary(1, [40.0, 0.0], &set, Vec::new());
    fleet.members[0].summary.periods[0].miss = Some(miss);
    fleet
}

/// Idle buses make its grid a large one, and the trip of one of them makes its day slow to solve.
pub fn slowed(fleet: Fleet) -> Fleet {
    let spur = fleet.case.branches.len();
    let mut fleet = enlarged(fleet, 0);
    fleet.rules.contingencies = vec![tripping(&[spur], &[], &[])];
    fleet
}

/// By a power flow of its own, once the area takes so much more.
fn voltage_after(outcome: &Outcome, more: Complex) -> f64 {
    let setpoint = &outcome.setpoints[0][0];
    let power = (Complex::new(60.0 + setpoint[0], setpoint[1]) + more) / 100.0;
    let source = outcome.periods[0].voltages[0];
    (0..100)
        .fold(source, |far, _| source - LINE * (power / far).conj())
        .norm()
}

#[test]
fn a_miss_leaves_a_bus_within_its_limit_and_an_area_within_its_supply() {
    for is_supply in [false, true] {
        let mut fleet = down_a_long_line(0.0, MORE_LOAD);
        if is_supply {
            (fleet.case.buses[1].v_min, fleet.members[0].supply_pu) = (0.9, Some([0.95, 1.1]));
        }
        let outcome = fleet.solve();
        let [before, after] =
            [0.0, 3.0].map(|it| voltage_after(&outcome, Complex::new(2.0 * it, it)));
        // Two tenths are added to the fall, which is that of the first schedule's heavier load.
        assert!(
            (0.95..0.95 + (before - after) / 3.0).contains(&after),
            "{before} {after}"
        );
        assert!(outcome.violations.is_none() && outcome.voltage_shortages.is_empty());
        let costs = outcome.costs;
        assert!(costs.cost_lower_bound > 0.995 * costs.cost, "{outcome}");
    }
}

/// A condenser holds the far bus, but has given all its Q already.
#[test]
fn a_generator_at_its_limit_of_q_holds_no_voltage() {
    let mut fleet = down_a_long_line(0.0, MORE_LOAD);
    let mut condenser = plant(1, 0.0, 0.0);
    (condenser.q_min, condenser.q_max) = (-10.0, 0.0);
    fleet.case.generators.push(condenser);
    let outcome = fleet.solve();
    let after = voltage_after(&outcome, Complex::new(6.0, 3.0));
    assert!((0.95..0.96).contains(&after), "{after}");
    assert_eq!(outcome.voltage_shortages, []);
}

#[test]
fn a_tolerance_alone_gets_room() {
    let mut fleet = down_a_long_line(0.0, Miss::default());
    fleet.members[0].summary.periods[0].tolerance_mva = Some(4.0);
    let outcome = fleet.solve();
    for degrees in (0..360).step_by(15) {
        let after = voltage_after(
            &outcome,
            Complex::from_polar(4.0, f64::from(degrees).to_radians()),
        );
        assert!(after >= 0.95, "{degrees}: {after}");
    }
}

#[test]
fn a_slow_day_keeps_the_room_in_its_first_solve() {
    let (sender, told) = std::sync::mpsc::channel();
    let leads = Leads::default().telling(Arc::new(move |it| sender.send(it).unwrap()));
    let outcome = slowed(down_a_long_line(0.0, MORE_LOAD)).solve_from(&leads, 2, &|| Haste::None);
    let after = voltage_after(&outcome, Complex::new(6.0, 3.0));
    assert!((0.95..0.96).contains(&after), "{after}");
    assert_eq!(
        (told.try_iter().count(), outcome.voltage_shortages),
        (1, vec![])
    );
}

#[test]
fn a_low_voltage_keeps_no_room_for_no_error_or_for_less_load() {
    let less_load = Miss {
        p_mw: [6.0, 0.0],
        ..Miss::default()
    };
    for miss in [Miss::default(), less_load] {
        let outcome = down_a_long_line(0.0, miss).solve();
        assert_near(voltage_after(&outcome, Complex::ZERO), 0.95, 1e-4);
        assert!(outcome.voltage_shortages.is_empty());
    }
}

#[test]
fn room_that_is_not_kept_is_named_and_is_no_violation() {
    let hasty = down_a_long_line(0.0, MORE_LOAD).solve_with(2, &|| Haste::Utmost);
    let mut rigid = down_a_long_line(30.0, MORE_LOAD);
    let cannot = rigid.solve();
    rigid.members[0].summary.periods[0].plan[0] = 30.0;
    rigid.is_held = true;
    for outcome in [hasty, cannot, rigid.solve()] {
        assert!(
            outcome.violations.is_none() && outcome.penalty == 0.0,
            "{outcome}"
        );
        let [shortage] = &outcome.voltage_shortages[..] else {
            panic!("{:?}", outcome.voltage_shortages);
        };
        assert_eq!((shortage.bus, shortage.limit_pu), (3, 0.95));
        let truth = voltage_after(&outcome, Complex::new(6.0, 3.0));
        assert_near(shortage.voltage_pu, truth, 0.0015);
        assert!(outcome.costs.cost < 600.0, "{outcome}");
    }
}

/// Only a plant behind a weak line could raise the voltage.
#[test]
fn room_in_a_voltage_overloads_no_branch() {
    let mut fleet = down_a_long_line(30.0, MORE_LOAD);
    let (mut bus, mut line) = (fleet.case.buses[0].clone(), fleet.case.branches[0].clone());
    (bus.id, bus.v_max) = (9, 1.1);
    (line.from, line.impedance, line.rate_mva) = (2, Complex::new(0.0, 20.0), 0.2);
    fleet.case.buses.push(bus);
    fleet.case.branches.push(line);
    fleet.case.generators.push(plant(2, 50.0, 20.0));
    fleet.rules.responses = vec![1.0, 0.0];
    for outcome in [fleet.solve(), slowed(fleet).solve()] {
        assert!(outcome.violations.is_none(), "{outcome}");
        assert_eq!(outcome.voltage_shortages.len(), 1);
    }
}

#[test]
fn a_generated_fleet_keeps_the_room() {
    let mut fleet = Fleet::generated(40, 4, 1);
    for period in fleet
        .members
        .iter_mut()
        .flat_map(|it| &mut it.summary.periods)
    {
        period.miss = Some(Miss {
            p_mw: [0.5, 1.0],
            q_mvar: [0.5; 2],
            of_loads_mva: 0.5,
        });
    }
    let outcome = fleet.solve();
    assert!(outcome.violations.is_none(), "{outcome}");
    assert_eq!(outcome.voltage_shortages, []);
}

#[test]
fn plans_that_lack_the_room_make_stored_energy_no_dearer() {
    for size in [std::convert::identity, slowed] {
        let [with, without] = [MORE_LOAD, Miss::default()].map(|miss| {
            let mut fleet = down_a_long_line(0.0, miss);
            fleet.members[0].summary.periods[0].plan[0] = 30.0;
            fleet.case.generators.push(plant(0, 500.0, 90.0));
            fleet.case.generators[0].p_max = 100.0;
            size(fleet).solve()
        });
        assert!(with.setpoints[0][0][0] < 29.0, "{with}");
        assert_near(
            with.stored_energy_prices[0],
            without.stored_energy_prices[0],
            0.01,
        );
    }
}
