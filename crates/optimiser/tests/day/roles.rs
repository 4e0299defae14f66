//! Rows of `mpc.gen` that are no ordinary generators.

use flexgate_optimiser::{Haste, Outlook, Ramp, Transmission, reactive_study};
use grid::Complex;
use grid::matpower::{Branch, Bus, DcLine, Generator};

use crate::by_hand::{pair, plant};
use crate::fleet::{Fleet, assert_near};
use crate::secure::{check_report, double_line, tripping};

/// Two long lines, either of which may trip, with this at their far end.
fn feeding(unit: Generator, emergency_mva: f64) -> Fleet {
    let mut fleet = double_line(emergency_mva);
    fleet
        .case
        .branches
        .iter_mut()
        .for_each(|it| it.impedance.im = 0.25);
    fleet.case.generators.push(unit);
    fleet
}

fn works() -> Generator {
    Generator {
        p_min: -60.0,
        q_min: -20.0,
        q_max: 0.0,
        ..plant(1, 0.0, 90.0)
    }
}

/// The judge is told of an ordinary load, so it needs no rule for a dispatchable one.
#[test]
fn a_dispatchable_load_is_no_more_secure_than_the_same_load_on_its_bus() {
    let lines = feeding(works(), 135.0);
    let mut reserve = feeding(works(), 1e3);
    reserve.case.generators[0].p_max = 100.0;
    reserve.case.generators.push(plant(0, 100.0, 21.0));
    reserve.rules.contingencies = vec![tripping(&[], &[0], &[])];
    for mut fleet in [lines, reserve] {
        let mut outcome = fleet.solve();
        assert_eq!(outcome.security.unsecured().next(), None);
        fleet.case.buses[1].load -= std::mem::take(&mut outcome.periods[0].generation[1]);
        fleet.outlooks[0].generators_out = vec![1];
        check_report(&fleet, &outcome).unwrap();
    }
}

#[test]
fn a_plant_that_can_give_nothing_neither_holds_a_voltage_nor_responds() {
    let mut fleet = feeding(plant(1, 50.0, 0.0), 80.0);
    fleet.case.generators.push(plant(0, 200.0, 21.0));
    fleet.outlooks[0].outputs = vec![None, Some([0.0; 2])];
    fleet.rules.responses = vec![1.0; 3];
    fleet.rules.contingencies.push(tripping(&[], &[0], &[]));
    let outcome = fleet.solve();
    assert_eq!(outcome.security.unsecured().next(), None);
    check_report(&fleet, &outcome).unwrap();
}

#[test]
fn a_capability_curve_limits_q_after_a_trip_as_a_plain_limit_does() {
    let voltages = |q_max, capability| {
        let unit = Generator {
            p_min: 20.0,
            q_min: -5.0,
            q_max,
            capability,
            ..plant(1, 20.0, 1.0)
        };
        let mut fleet = feeding(unit, 1e3);
        fleet.outlooks = vec![Outlook::intact(2.0)];
        (fleet.case.buses[0].v_max, fleet.case.buses[1].v_min) = (1.0, 0.99);
        let grid = Transmission::new("", fleet.case.clone()).unwrap();
        let periods = fleet.solve().periods;
        let found = reactive_study(&grid, &fleet.rules, &fleet.outlooks, &periods, 1, &|| {
            Haste::None
        });
        Vec::from_iter(found.unwrap().iter().map(|it| f64::from(it.value)))
    };
    let plain = voltages(5.0, None);
    let curved = voltages(100.0, Some([[0.0, -5.0, 100.0], [20.0, -5.0, 5.0]]));
    assert_eq!((plain.len(), curved.len()), (1, 1));
    assert_near(curved[0], plain[0], 5e-3);
}

#[test]
fn a_store_that_was_out_ramps_from_standstill() {
    let mut fleet = pair(0.0, &[1.0; 3]);
    fleet.case.generators.push(Generator {
        p_min: -30.0,
        ..plant(1, 30.0, 1.0)
    });
    fleet.outlooks[0].generators_out = vec![1];
    fleet.rules.ramps = vec![Ramp {
        generator: 1,
        mw: 10.0,
        before_mw: None,
    }];
    for (state, mw) in fleet.solve().periods.iter().zip([0.0, 10.0, 20.0]) {
        assert_near(state.generation[1].re, mw, 0.05);
    }
}

/// Its cables give 100 Mvar, which one converter and its branch must take up if the other trips.
#[test]
fn a_becalmed_farm_outlasts_one_of_two_dc_lines_only_if_the_other_can_hold_it() {
    for (rating, mvar, unsecured) in [(150.0, 150.0, 0), (70.0, 150.0, 2), (150.0, 70.0, 2)] {
        let mut fleet = pair(0.0, &[1.0]);
        let case = &mut fleet.case;
        for (id, mvar) in [(10, 0.0), (11, 0.0), (12, -100.0)] {
            let load = Complex::new(0.0, mvar);
            case.buses.push(Bus {
                id,
                load,
                ..case.buses[1].clone()
            });
        }
        for from in [2, 3] {
            let impedance = Complex::new(0.0005, 0.02);
            case.branches.push(Branch {
                from,
                to: 4,
                impedance,
                rate_mva: rating,
                ..case.branches[0].clone()
            });
            case.dc_lines.push(DcLine {
                buses: [from, 1],
                in_service: true,
                p_range: [-60.0, 60.0],
                q_ranges: [[-mvar, 10.0]; 2],
                losses: [0.0, 0.02],
                cost: None,
            });
        }
        case.generators.push(plant(4, 200.0, 0.0));
        (case.generators[1].q_min, case.generators[1].q_max) = (0.0, 0.0);
        fleet.outlooks[0].outputs = vec![None, Some([0.0; 2])];
        fleet.rules.contingencies = vec![tripping(&[], &[], &[0]), tripping(&[], &[], &[1])];
        let security = fleet.solve().security;
        assert_eq!(
            security.unsecured().count(),
            unsecured,
            "{rating} {mvar}: {:?}",
            security.verdicts
        );
    }
}

/// It never outlasts that of the DC line itself.
#[test]
fn a_becalmed_farm_behind_a_dc_line_outlasts_a_trip_unless_its_island_has_a_real_load() {
    for (load_mw, unsecured) in [(0.0, 1), (0.5, 1), (30.0, 2)] {
        let mut fleet = pair(0.0, &[1.0]);
        let case = &mut fleet.case;
        for (id, mw) in [(10, 0.0), (11, 0.0), (12, load_mw)] {
            case.buses.push(Bus {
                id,
                load: mw.into(),
                ..case.buses[1].clone()
            });
        }
        for (from, to) in [(2, 3), (3, 4), (3, 4)] {
            let impedance = Complex::new(0.002, 0.02);
            case.branches.push(Branch {
                from,
                to,
                impedance,
                charging: 0.1,
                ..case.branches[0].clone()
            });
        }
        case.generators.push(plant(4, 200.0, 0.0));
        case.dc_lines.push(DcLine {
            buses: [2, 1],
            in_service: true,
            p_range: [-300.0, 300.0],
            q_ranges: [[-100.0, 100.0]; 2],
            losses: [1.0, 0.02],
            cost: None,
        });
        fleet.outlooks[0].outputs = vec![None, Some([0.0; 2])];
        fleet.rules.contingencies = vec![
            tripping(&[2, 3], &[], &[]),
            tripping(&[2], &[], &[]),
            tripping(&[], &[1], &[]),
            tripping(&[], &[], &[0]),
        ];
        let security = fleet.solve().security;
        assert_eq!(
            security.unsecured().count(),
            unsecured,
            "{load_mw}: {:?}",
            security.verdicts
        );
    }
}
