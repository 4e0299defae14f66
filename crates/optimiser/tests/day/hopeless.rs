//! Contingencies that are barely secured, or can't be.

use flexgate_optimiser::Haste;
use grid::matpower::Case;
use summary::Trouble;

use crate::aftermath::aftermath;
use crate::by_hand::pair;
use crate::large::enlarged;
use crate::secure::{judge_all, tripping, weak_lines};

/// With no Q at the far end, a lossless line carries V² / 2X at most.
#[test]
fn a_limit_against_collapse_keeps_nine_tenths_of_what_any_number_of_lines_can_carry() {
    for (lines, load) in [(2, 1.3), (2, 2.0), (3, 1.2), (3, 2.0), (4, 1.2)] {
        let mut fleet = weak_lines();
        let case = &mut fleet.case;
        case.branches[0].impedance.re = 0.0;
        case.branches = vec![case.branches[0].clone(); lines];
        let most = (lines - 1) as f64 * case.base_mva * case.buses[0].v_max.powi(2);
        (case.buses[1].load, case.buses[1].v_min) = ((load * most / 2.0).into(), 0.8);
        case.generators.iter_mut().for_each(|it| it.p_max = 1e3);
        (case.generators[0].q_max, case.buses[0].v_min) = (1e3, case.buses[0].v_max);
        fleet.members.clear();
        let outcome = fleet.solve();
        assert!(aftermath(&fleet, &outcome, 0, &fleet.rules.contingencies[0]).is_some());
        let sent = outcome.periods[0].generation[0].re;
        assert!(
            sent > 0.9 * most,
            "{lines} lines at {load}: {sent} of {most}"
        );
    }
}

/// At four loads: as it is, in haste, as a large grid, and with no overload after any trip.
#[test]
fn listing_hopeless_generators_costs_no_branch_its_reserve() {
    judge_all(0..16, |seed| {
        let mut fleet = pair(0.0, &[0.96 + 0.04 * (seed / 4) as f64]);
        fleet.case = Case::parse("", include_bytes!("short_of_reserve.m")).unwrap();
        fleet.members.clear();
        let lines =
            Vec::from_iter((0..fleet.case.branches.len()).map(|it| tripping(&[it], &[], &[])));
        if seed % 4 == 2 {
            fleet = enlarged(fleet, 3);
        }
        if seed % 4 == 3 {
            fleet
                .case
                .branches
                .iter_mut()
                .for_each(|it| it.rate_mva *= 5.0);
        }
        fleet.rules.contingencies = lines.clone();
        fleet
            .rules
            .contingencies
            .extend((0..6).map(|it| tripping(&[], &[it], &[])));
        let haste = if seed % 4 == 1 {
            Haste::Some
        } else {
            Haste::None
        };
        let security = fleet.solve_with(1, &|| haste).security;
        let lost = security
            .unsecured()
            .filter(|it| {
                matches!(it.trouble, Trouble::Reserve { .. })
                    && lines.iter().any(|line| line.name == it.contingency)
            })
            .count();
        (lost == 0)
            .then_some(())
            .ok_or(format!("{lost} lack reserve"))
    });
}
