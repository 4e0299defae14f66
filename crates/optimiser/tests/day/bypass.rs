//! A strong mesh with a weak path across it. Keeping that path within its rating bends the whole
//! dispatch, so bold steps don't converge, and there are several local optima.

use flexgate_optimiser::{Ending, Haste, Leads, Outcome, Outlook, Violations};
use grid::Complex;
use grid::matpower::{Branch, Bus, Generator};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::ac::check_stated_violations;
use crate::by_hand::{pair, plant};
use crate::fleet::{Fleet, unserved_mva};
use crate::large::enlarged;

/// A ring with chords, a plant at every other bus, and one area on fallback.
fn mesh(seed: u64) -> Fleet {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let size = random.random_range(8..30);
    let mut fleet = pair(0.0, &[1.0]);
    let bus = |index: usize, mw: f64| Bus {
        id: index as u64 + 1,
        load: Complex::new(mw, 0.3 * mw),
        v_min: 0.9,
        v_max: 1.1,
        ..Bus::default()
    };
    let branch = |from, to, impedance, charging, rate_mva| Branch {
        from,
        to,
        impedance,
        charging,
        rate_mva,
        in_service: true,
        ..Branch::default()
    };
    let case = &mut fleet.case;
    case.buses = (0..size)
        .map(|index| bus(index, random.random_range(0.0..400.0)))
        .collect();
    case.generators = (0..size)
        .step_by(2)
        .map(|bus| Generator {
            q_min: -random.random_range(0.0..300.0),
            q_max: 500.0,
            ..plant(
                bus,
                2e3 * (1.0 - bus as f64 / size as f64).powi(2),
                10.0 * random.random_range(1..4) as f64,
            )
        })
        .collect();
    case.branches.clear();
    for index in 0..size + size / 3 {
        let span = if index < size {
            1
        } else {
            random.random_range(2..size - 1)
        };
        let (from, x) = (index % size, random.random_range(0.01..0.1));
        let impedance = Complex::new(0.1 * x, x);
        (case.branches).push(branch(from, (from + span) % size, impedance, 20.0 * x, 2e3));
    }
    case.buses.push(bus(size, 3.0));
    case.branches.extend([
        branch(1, size, Complex::new(0.0, 5e-4), 0.0, 20.0),
        branch(
            random.random_range(2..size),
            size,
            Complex::new(0.01, 0.1),
            0.02,
            30.0,
        ),
    ]);
    let load = random.random_range(0.2..1.2);
    fleet.outlooks = [0.94, 0.96, 0.98, 1.0]
        .map(|it| Outlook::intact(it * load))
        .into();
    fleet.members = pair(0.0, &[1.0; 4]).members;
    fleet.is_held = true;
    fleet
}

fn solved(seed: u64) -> Outcome {
    let fleet = mesh(seed);
    let outcome = fleet.solve_with(1, &|| Haste::None);
    check_stated_violations(&fleet, &outcome).unwrap();
    outcome
}

#[test]
fn a_day_that_bold_steps_cannot_solve_gets_a_schedule() {
    for seed in [2046, 2451, 3395, 4564, 4949, 5546, 5611] {
        let outcome = solved(seed);
        assert!(crate::is_proven(outcome.ending), "{seed}: {outcome}");
    }
}

#[test]
fn a_violation_that_is_only_a_local_optimum_is_not_published() {
    for seed in [259, 270, 434, 908, 1855, 5003] {
        let outcome = solved(seed);
        assert!(crate::is_proven(outcome.ending), "{seed}: {outcome}");
        assert!(outcome.violations.is_none(), "{seed}: {outcome}");
    }
}

#[test]
fn with_every_area_on_fallback_there_is_a_schedule_and_no_savings() {
    for seed in 0..200 {
        let outcome = solved(seed);
        assert_ne!(outcome.ending, Ending::Failed, "{seed}: {outcome}");
        let costs = outcome.costs;
        assert_eq!(costs.cost, costs.cost_on_plan, "{seed}: {outcome}");
    }
}

#[test]
fn a_period_that_keeps_its_limits_shows_the_others_how() {
    for seed in [315, 505, 682, 2981] {
        let outcome = solved(seed);
        assert!(crate::is_proven(outcome.ending), "{seed}: {outcome}");
        assert!(outcome.violations.is_none(), "{seed}: {outcome}");
    }
}

/// What is left of each period's violation when it is solved with no other.
fn left_alone(seed: u64) -> impl Iterator<Item = Violations> {
    mesh(seed).outlooks.into_iter().map(move |outlook| {
        let mut fleet = mesh(seed);
        fleet.outlooks.fill(outlook);
        let outcome = fleet.solve_with(1, &|| Haste::None);
        check_stated_violations(&fleet, &outcome).unwrap();
        outcome.violations
    })
}

#[test]
fn with_no_such_period_a_distant_dispatch_is_found() {
    for seed in [315, 505, 682, 1154, 2981] {
        assert!(left_alone(seed).all(|it| it.is_none()), "{seed}");
    }
}

#[test]
fn the_search_afar_gives_one_schedule_on_any_number_of_threads() {
    for seed in [49, 511, 2344] {
        let [one, three] = [1, 3].map(|threads| mesh(seed).solve_with(threads, &|| Haste::None));
        assert_eq!(one.periods, three.periods, "{seed}");
    }
}

/// Another dispatch has less violation over the day, but 316 in its worst period.
#[test]
fn the_search_afar_raises_no_worst_violation() {
    let left = solved(1033).violations;
    let size = left.overload_mva + 10.0 * unserved_mva(left) + 500.0 * left.voltage_pu;
    assert!(size < 240.0, "{left:?}");
}

#[test]
fn a_hurried_solve_keeps_what_the_last_cycles_search_found() {
    let mut helped = 0;
    for seed in [259, 270, 315, 434, 505, 682, 908, 1855, 2981, 5003] {
        let (mut fleet, leads) = (mesh(seed), Leads::default());
        fleet.solve_from(&leads, 1, &|| Haste::None);
        fleet.outlooks.rotate_left(1);
        fleet.outlooks.iter_mut().for_each(|it| it.load *= 1.002);
        let led = fleet.solve_from(&leads, 1, &|| Haste::Some);
        check_stated_violations(&fleet, &led).unwrap();
        assert!(led.violations.is_none(), "{seed}: {led}");
        helped += usize::from(!fleet.solve_with(1, &|| Haste::Some).violations.is_none());
    }
    assert!(helped >= 2, "{helped}");
}

#[test]
fn leads_from_another_grid_or_other_equipment_are_passed_over() {
    let mut with_outage = mesh(56);
    for outlook in &mut with_outage.outlooks {
        outlook.generators_out.push(1);
    }
    for other in [mesh(86), with_outage] {
        let leads = Leads::default();
        let first = mesh(56).solve_from(&leads, 1, &|| Haste::None);
        let [led, alone] =
            [leads, Leads::default()].map(|it| other.solve_from(&it, 1, &|| Haste::Some));
        assert!(!first.violations.is_none() && !led.violations.is_none());
        assert_eq!(led.periods, alone.periods);
    }
}

#[test]
fn a_large_grid_looks_afar_only_at_leisure_and_its_next_cycle_follows_that_lead() {
    for seed in [682, 1154, 2981] {
        let (mut fleet, leads) = (enlarged(mesh(seed), 0), Leads::default());
        fleet.outlooks.truncate(1);
        fleet.members[0].summary.periods.truncate(1);
        let solve = |leads: &Leads| fleet.solve_from(leads, 4, &|| Haste::None);
        let first = solve(&leads);
        assert!(
            first.is_search_put_off && !first.violations.is_none(),
            "{seed}"
        );
        assert!(solve(&leads.at_leisure()).violations.is_none(), "{seed}");
        let next = solve(&leads);
        assert!(
            next.violations.is_none() && !next.is_search_put_off,
            "{seed}"
        );
    }
}

/// So many copies of one period, weakly tied. One's lawful dispatch, repeated in each, is lawful for all.
fn regions(seed: u64, copies: usize) -> Fleet {
    let mut fleet = mesh(seed);
    fleet.outlooks.truncate(1);
    let area = fleet.members.remove(0);
    let [p, q] = [0, 1].map(|axis| area.summary.periods[0].plan[axis]);
    fleet.case.buses[area.bus].load += Complex::new(p, q) / fleet.outlooks[0].load;
    let (one, case) = (fleet.case.clone(), &mut fleet.case);
    for first in (1..copies).map(|copy| copy * one.buses.len()) {
        case.buses.extend(one.buses.iter().map(|it| Bus {
            id: it.id + first as u64,
            ..it.clone()
        }));
        case.generators
            .extend(one.generators.iter().map(|it| Generator {
                bus: it.bus + first,
                ..it.clone()
            }));
        case.branches.extend(one.branches.iter().map(|it| Branch {
            from: it.from + first,
            to: it.to + first,
            ..it.clone()
        }));
        case.branches.push(Branch {
            to: first,
            impedance: Complex::new(0.1, 1.0),
            rate_mva: 10.0,
            in_service: true,
            ..Branch::default()
        });
    }
    fleet
}

#[test]
fn each_region_gets_its_own_distant_dispatch() {
    for (seed, copies) in [(682, 3), (682, 8), (1154, 7), (1154, 8)] {
        let outcome = regions(seed, copies).solve_with(4, &|| Haste::None);
        assert!(
            outcome.violations.is_none(),
            "{copies} of {seed}: {outcome}"
        );
    }
}
