//! Solves that are short of time. The haste is given, so no test reads a clock.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use flexgate_optimiser::{Ending, Haste, Leads, Outcome, Transmission, schedule_roughly};

use crate::ac::check_stated_violations;
use crate::by_hand::pair;
use crate::fleet::Fleet;
use crate::large::enlarged;
use crate::secure::meshed;

/// More must-run power than the load and the areas can take.
fn surplus() -> Fleet {
    let mut fleet = Fleet::generated(6, 8, 3);
    for unit in &mut fleet.case.generators {
        unit.p_min = 0.9 * unit.p_max;
    }
    fleet
}

/// It is in haste once it has asked so often. Also returns how often it asked, which counts its work.
pub fn hurried(fleet: &Fleet, haste: Haste, after: usize) -> (Outcome, usize) {
    let asked = AtomicUsize::new(0);
    let outcome = fleet.solve_with(1, &|| match asked.fetch_add(1, Relaxed) < after {
        true => Haste::None,
        false => haste,
    });
    (outcome, asked.into_inner())
}

#[test]
fn whenever_time_runs_short_a_surplus_gets_its_schedule_with_less_work() {
    let fleet = surplus();
    let (calm, all) = hurried(&fleet, Haste::None, 0);
    assert!(calm.violations.unserved_mw > 10.0, "{calm}");
    for haste in [Haste::Some, Haste::Utmost] {
        for after in (0..all).step_by(7) {
            let (outcome, _) = hurried(&fleet, haste, after);
            assert_ne!(outcome.ending, Ending::Failed, "{after}: {outcome}");
            check_stated_violations(&fleet, &outcome).unwrap();
            let most = 1.1 * calm.violations.unserved_mw;
            assert!(outcome.violations.unserved_mw < most, "{after}: {outcome}");
        }
    }
    assert!(hurried(&fleet, Haste::Utmost, 0).1 < all / 2);
}

#[test]
fn a_violation_that_the_areas_can_relieve_is_relieved_in_any_haste() {
    for after in 0..20 {
        let (outcome, _) = hurried(&pair(80.0, &[1.0]), Haste::Utmost, after);
        assert!(crate::is_proven(outcome.ending), "{after}: {outcome}");
        assert!(outcome.violations.is_none(), "{after}: {outcome}");
    }
}

#[test]
fn a_solve_whose_time_is_spent_gives_its_best_balanced_schedule_at_once() {
    let fleet = surplus();
    let (calm, all) = hurried(&fleet, Haste::None, 0);
    let (on_plan, _) = hurried(&fleet, Haste::Spent, 0);
    assert_eq!((on_plan.ending, on_plan.steps), (Ending::Unproven, 0));
    for after in (5..all).step_by(7) {
        let (outcome, _) = hurried(&fleet, Haste::Spent, after);
        check_stated_violations(&fleet, &outcome).unwrap();
        assert!(outcome.steps <= after, "{after}: {outcome}");
        assert!(outcome.penalty < on_plan.penalty, "{after}: {outcome}");
        match outcome.ending {
            Ending::Failed => panic!("{after}: {outcome}"),
            Ending::Unproven => {}
            _ => assert!(outcome.penalty < 1.1 * calm.penalty, "{after}: {outcome}"),
        }
    }
}

#[test]
fn a_cancelled_solve_begins_no_other() {
    let fleet = surplus();
    let (_, asked) = hurried(&fleet, Haste::Cancelled, 0);
    assert!(asked <= 1 + fleet.outlooks.len(), "{asked}");
}

#[test]
fn a_rough_schedule_is_true_keeps_its_ramps_and_takes_no_step_of_the_whole_day() {
    for (mut fleet, is_lawful) in [(surplus(), false), (enlarged(meshed(2), 3), true)] {
        fleet.members.clear();
        let grid = Transmission::new("", fleet.case.clone()).unwrap();
        let (leads, rules) = (Leads::default(), &fleet.rules);
        let rough = schedule_roughly(&leads, &grid, rules, &fleet.outlooks, &[], 2, &|| {
            Haste::Overdue
        });
        check_stated_violations(&fleet, &rough).unwrap();
        let ending = if is_lawful {
            Ending::Stopped
        } else {
            Ending::Unproven
        };
        assert_eq!((rough.ending, rough.steps), (ending, 0), "{rough}");
        assert_eq!(
            rough.security.unsecured().count(),
            rules.contingencies.len()
        );
        assert!(rough.costs.cost_lower_bound <= fleet.solve().costs.cost);
        for (ramp, pair) in rules
            .ramps
            .iter()
            .flat_map(|it| rough.periods.windows(2).map(move |pair| (it, pair)))
        {
            let step = pair[1].generation[ramp.generator] - pair[0].generation[ramp.generator];
            assert!(step.re.abs() < ramp.mw + 0.01);
        }
    }
}
