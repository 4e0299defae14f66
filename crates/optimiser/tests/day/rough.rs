//! The last resort must be quick on any day.

use std::time::Duration;

use flexgate_optimiser::{Ending, Haste, Leads, Outcome, Outlook, Transmission, schedule_roughly};
use grid::Complex;
use grid::matpower::{Branch, Bus, Case, Generator};

use crate::ac::check_stated_violations;
use crate::by_hand::{pair, plant};
use crate::fleet::Fleet;

const BUSES: usize = 500;
const LOADS: [f64; 12] = [
    0.663, 1.023, 0.916, 0.832, 0.644, 0.89, 0.949, 0.705, 0.784, 0.78, 0.7, 0.895,
];

/// A plant must give 23 MW, and 44 MW are fed in beside it. Most of the buses are on idle spurs.
fn spurred(load_mw: f64) -> Fleet {
    spurred_to(BUSES, load_mw)
}

fn spurred_to(buses: usize, load_mw: f64) -> Fleet {
    let bus = |at: usize| Bus {
        id: at as u64 + 1,
        load: Complex::new(load_mw, 10.0) * f64::from(at == 1),
        v_min: 0.95,
        v_max: 1.06,
        ..Bus::default()
    };
    let line = |(from, to, r, x, rate_mva)| Branch {
        from,
        to,
        impedance: Complex::new(r, x),
        rate_mva,
        in_service: true,
        ..Branch::default()
    };
    let mesh = [
        (0, 1, 0.011, 0.048, 258.0),
        (0, 2, 0.019, 0.262, 217.0),
        (2, 1, 0.026, 0.148, 230.0),
        (2, 1, 0.005, 0.07, 285.0),
        (0, 1, 0.102, 0.299, 120.0),
    ];
    let root = |at: usize| if at < 42 { 0 } else { 3 + (at + 1) % 39 };
    let spurs = (3..buses).map(|at| (root(at), at, 0.002, 0.02, 100.0));
    let unit = |(bus, p_min, p_max, mvar, price): (usize, f64, f64, f64, f64)| Generator {
        p_min,
        q_min: -mvar,
        q_max: mvar,
        ..plant(bus, p_max, price)
    };
    let units = [
        (0, 0.0, 480.0, 300.0, 30.0),
        (0, 23.0, 115.0, 300.0, 66.0),
        (2, 0.0, 100.0, 5.0, 38.0),
        (2, 44.0, 44.0, 0.0, 0.0),
    ];
    Fleet {
        case: Case {
            base_mva: 100.0,
            buses: (0..buses).map(bus).collect(),
            generators: units.map(unit).into(),
            branches: mesh.into_iter().chain(spurs).map(line).collect(),
            ..Case::default()
        },
        outlooks: LOADS.map(Outlook::intact).into(),
        members: Vec::new(),
        ..pair(0.0, &[])
    }
}

/// How long this thread has run.
fn cpu_time() -> Duration {
    let stat = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(stat.split(' ').next().unwrap().parse().unwrap())
}

fn rough(fleet: &Fleet) -> (Outcome, Duration) {
    let grid = Transmission::new("", fleet.case.clone()).unwrap();
    let (leads, before, haste) = (Leads::default(), cpu_time(), &|| Haste::Overdue);
    let outcome = schedule_roughly(&leads, &grid, &fleet.rules, &fleet.outlooks, &[], 1, haste);
    let took = cpu_time() - before;
    assert_ne!(outcome.ending, Ending::Failed, "{outcome}");
    check_stated_violations(fleet, &outcome).unwrap();
    (outcome, took)
}

/// With checked steps, the first two took 60 to 200 times as long.
#[test]
fn a_rough_schedule_of_a_surplus_or_a_shortage_is_true_and_takes_a_few_ordinary_ones() {
    for has_ramps in [false, true] {
        let day = |load_mw: f64| match has_ramps {
            true => spurred(load_mw).with_ramps(0.2),
            false => spurred(load_mw),
        };
        let ordinary = day(120.0);
        let ordinary = (0..10).map(|_| rough(&ordinary).1).sum::<Duration>() / 10;
        for load_mw in [10.0, 46.0, 70.0, 2000.0] {
            let (outcome, took) = rough(&day(load_mw));
            let times = took.div_duration_f64(ordinary);
            println!("{load_mw} MW, {has_ramps}: {times:.1} times");
            // With no losses, so much would be left over in the lightest period.
            let (left_mw, most_mw) = (outcome.violations.unserved_mw, 67.0 - 0.644 * load_mw);
            assert!(
                left_mw > 10.0 && (left_mw < most_mw + 2.0 || most_mw < 0.0),
                "{outcome}"
            );
            assert!(times < 25.0, "{load_mw} MW, {has_ramps}: {times:.1} times");
        }
    }
}

fn unserved_mw_on_a_long_day(mut fleet: Fleet) -> f64 {
    let loads = (0..48).map(|it| 0.64 + 0.008 * f64::from(it));
    fleet.outlooks = loads.map(Outlook::intact).collect();
    let (outcome, took) = rough(&fleet);
    let each = outcome.periods.iter().map(|it| it.violations.unserved_mw);
    println!("{took:?}: {:.0?}", Vec::from_iter(each));
    outcome.violations.unserved_mw
}

/// A surplus, and a load of 30 MW beyond a line that is too weak for it.
fn beside_a_shortage(buses: usize, impedance: Complex, rate_mva: f64) -> Fleet {
    let mut fleet = spurred_to(buses, 10.0);
    let (bus, line) = (fleet.case.buses[1].clone(), fleet.case.branches[0].clone());
    fleet.case.buses.push(Bus {
        id: buses as u64 + 1,
        load: Complex::new(30.0, 10.0),
        ..bus
    });
    fleet.case.branches.push(Branch {
        from: 1,
        to: buses,
        impedance,
        rate_mva,
        ..line
    });
    fleet
}

/// Sums over the whole grid don't show such a flood, so its steps go on, and pass through wild states.
#[test]
fn a_rough_schedule_of_a_surplus_beside_a_shortage_is_true() {
    let fleet = beside_a_shortage(BUSES, Complex::new(1.0, 5.0), 258.0);
    // With both plants at their least and that load shed, no period is further out.
    assert!(unserved_mw_on_a_long_day(fleet) < 90.0);
}

#[test]
fn a_last_state_that_nearly_balances_beats_a_wild_one_that_does() {
    let mut fleet = beside_a_shortage(2000, Complex::new(0.5, 3.0), 100.0);
    fleet.outlooks = [0.818, 0.832].map(Outlook::intact).into();
    let (outcome, _) = rough(&fleet);
    assert!(outcome.violations.unserved_mw < 90.0, "{outcome}");
}

#[test]
fn so_is_one_of_a_surplus_beside_a_healthy_island() {
    let mut fleet = spurred(10.0);
    let (bus, line) = (fleet.case.buses[1].clone(), fleet.case.branches[0].clone());
    fleet.case.buses.extend([0, 1].map(|it| Bus {
        id: BUSES as u64 + 1 + it,
        load: Complex::new(150.0, 10.0) * it as f64,
        ..bus.clone()
    }));
    fleet.case.branches.push(Branch {
        from: BUSES,
        to: BUSES + 1,
        ..line
    });
    fleet.case.generators.push(plant(BUSES, 400.0, 40.0));
    // With no losses, 60.6 MW would be left over in the lightest period.
    assert!(unserved_mw_on_a_long_day(fleet) < 63.0);
}
