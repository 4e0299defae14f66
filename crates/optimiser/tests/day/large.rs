//! Large grids, whose plans aren't solved. Idle buses make a small one large, and change nothing else.

use flexgate_optimiser::{Ending, Haste, Outlook};
use grid::Complex;
use grid::matpower::{Branch, Bus};
use rayon::prelude::*;
use summary::Trouble;

use crate::ac::check_stated_violations;
use crate::fleet::{Fleet, assert_near};
use crate::haste::hurried;
use crate::secure::{dilemma, later_dilemma, meshed, weak_lines};

pub fn enlarged(mut fleet: Fleet, at: usize) -> Fleet {
    let case = &mut fleet.case;
    for id in 1000..1500 {
        let (to, impedance) = (case.buses.len(), Complex::new(0.01, 0.1));
        case.branches.push(Branch {
            from: at,
            to,
            impedance,
            in_service: true,
            ..Branch::default()
        });
        case.buses.push(Bus {
            id,
            v_min: 0.8,
            v_max: 1.2,
            ..Bus::default()
        });
    }
    fleet
}

#[test]
fn a_large_grid_is_as_secure_and_as_cheap_and_never_overstates_its_savings() {
    (0..6).into_par_iter().for_each(|seed| {
        let (small, mut fleet) = (meshed(seed).solve(), enlarged(meshed(seed), 3));
        for _cycle in 0..2 {
            let large = fleet.solve();
            check_stated_violations(&fleet, &large).unwrap();
            assert!(
                large.violations.is_none() && crate::is_proven(large.ending),
                "{seed}: {large}"
            );
            assert_eq!(large.security.unsecured().next(), None, "{seed}");
            assert_near(large.costs.cost / small.costs.cost, 1.0, 2e-3);
            assert!(
                large.costs.cost_on_plan < 1.002 * small.costs.cost_on_plan,
                "{seed}: {large}\n{small}"
            );
            fleet.rules.carried = Some((large.security.carried, 0));
        }
    });
}

#[test]
fn its_next_cycle_keeps_a_later_periods_concession_and_needs_no_second_solve() {
    let mut fleet = enlarged(later_dilemma(), 0);
    let (first, both) = hurried(&fleet, Haste::None, 0);
    assert_eq!(first.security.studied().unsecured, 2);
    fleet.rules.carried = Some((first.security.carried, 0));
    // In haste it would have none.
    let (next, _) = hurried(&fleet, Haste::Some, 0);
    assert_eq!(next.security.studied().unsecured, 2);
    let (calm, asked) = hurried(&fleet, Haste::None, 0);
    assert_eq!(calm.security.studied().unsecured, 2);
    assert!(2 * asked < both, "{asked} of {both}");
    assert_eq!(calm.ending, Ending::Stopped);
}

#[test]
fn its_first_period_keeps_a_concession_only_in_haste() {
    let mut fleet = enlarged(dilemma(), 0);
    fleet.rules.carried = Some((fleet.solve().security.carried, 0));
    for (haste, ending) in [
        (Haste::None, Ending::Optimal),
        (Haste::Some, Ending::Stopped),
    ] {
        let next = hurried(&fleet, haste, 0).0;
        assert_eq!(
            (next.security.studied().unsecured, next.ending),
            (2, ending)
        );
    }
}

#[test]
fn with_ramps_and_contingencies_every_stage_ends_soon_after_the_time_does() {
    [meshed(2), enlarged(meshed(2), 3)]
        .par_iter()
        .for_each(|fleet| {
            let all = hurried(fleet, Haste::None, 0).1;
            for after in [0, all / 3, 2 * all / 3] {
                for haste in [Haste::Utmost, Haste::Spent, Haste::Overdue] {
                    let (outcome, asked) = hurried(fleet, haste, after);
                    assert_ne!(outcome.ending, Ending::Failed, "{after} {haste:?}");
                    check_stated_violations(fleet, &outcome).unwrap();
                    let verdicts = outcome.security.unsecured();
                    let unchecked = verdicts
                        .filter(|it| it.trouble == Trouble::Unchecked)
                        .count();
                    match (haste, after) {
                        (Haste::Overdue, 0) => {
                            assert_eq!(unchecked, fleet.rules.contingencies.len())
                        }
                        (Haste::Overdue, _) => assert!(asked < after + 50, "{asked} after {after}"),
                        _ => assert_eq!(unchecked, 0),
                    }
                }
            }
        });
}

#[test]
fn ramps_are_kept_in_any_haste() {
    let mut fleet = meshed(2);
    fleet.rules.ramps.iter_mut().for_each(|it| it.mw = 1.0);
    assert_eq!(fleet.solve().violations.ramp_mw, 0.0);
    assert!(hurried(&fleet, Haste::Overdue, 0).0.violations.is_none());
    let fleet = enlarged(fleet, 3);
    let all = hurried(&fleet, Haste::None, 0).1;
    (0..8).into_par_iter().for_each(|part| {
        for haste in [Haste::Utmost, Haste::Overdue] {
            let outcome = hurried(&fleet, haste, part * all / 8).0;
            check_stated_violations(&fleet, &outcome).unwrap();
            assert!(outcome.violations.is_none(), "{part} {haste:?}: {outcome}");
        }
    });
}

#[test]
fn a_collapse_that_is_found_late_waits_for_a_later_cycle_only_if_it_is_not_imminent() {
    let mut fleet = enlarged(weak_lines(), 0);
    fleet.members.clear();
    fleet.outlooks = vec![Outlook::intact(0.5); 4];
    let mut last = fleet.solve().security;
    fleet.outlooks = vec![Outlook::intact(2.5); 4];
    for _cycle in 0..4 {
        fleet.rules.carried = Some((last.carried, 0));
        last = fleet.solve().security;
        assert!(last.loadings.iter().all(|it| it.period >= 2), "{last:?}");
    }
    assert_eq!(last.unsecured().next(), None);
}

/// Haste leaves the periods rough, so polishing moves their outputs far.
#[test]
fn with_ramps_no_schedule_costs_less_than_the_bound() {
    let days = [(2, 15.0), (17, 1.0), (59, 5.0), (83, 5.0), (92, 1.0)];
    days.into_par_iter().for_each(|(seed, mw)| {
        let mut fleet = meshed(seed);
        fleet.rules.contingencies.clear();
        fleet.rules.ramps.iter_mut().for_each(|it| it.mw = mw);
        let known = fleet.solve().costs.cost;
        let fleet = enlarged(fleet, 3);
        let all = hurried(&fleet, Haste::None, 0).1;
        for part in 3..=8 {
            let outcome = hurried(&fleet, Haste::Utmost, part * all / 8).0;
            let bound = outcome.costs.cost_lower_bound;
            assert!(bound <= known, "{seed} {part}: {bound} is above {known}");
        }
    });
}
