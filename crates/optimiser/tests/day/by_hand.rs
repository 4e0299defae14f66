//! Two buses and one lossless line, where the answers are known.

use flexgate_optimiser::{Area, Ending, Haste, Offer, Outcome, Outlook, Transmission, optimise};
use grid::Complex;
use grid::matpower::{Branch, Bus, Case, Cost, Generator};
use summary::{Kind, Link};

use crate::fleet::{Fleet, Member, assert_near, rectangle, summary};

pub fn plant(bus: usize, p_max: f64, price: f64) -> Generator {
    Generator {
        bus,
        p_max,
        q_min: f64::NEG_INFINITY,
        q_max: f64::INFINITY,
        in_service: true,
        cost: Some(Cost::Polynomial(vec![0.0, price])),
        ..Generator::default()
    }
}

/// Power at 20 at the first bus. At the second, 60 MW of load and an area that plans to take 40 MW,
/// and can take from 10 to 50 at a price of 30.
pub fn pair(rate_mva: f64, loads: &[f64]) -> Fleet {
    let bus = |id, load: f64| Bus {
        id,
        load: load.into(),
        v_min: 0.9,
        v_max: 1.1,
        ..Bus::default()
    };
    let line = Branch {
        to: 1,
        impedance: Complex::new(0.0, 1e-3),
        rate_mva,
        in_service: true,
        ..Branch::default()
    };
    Fleet {
        case: Case {
            base_mva: 100.0,
            buses: vec![bus(7, 0.0), bus(3, 60.0)],
            generators: vec![plant(0, 500.0, 20.0)],
            branches: vec![line],
            ..Case::default()
        },
        rules: Default::default(),
        outlooks: loads.iter().copied().map(Outlook::intact).collect(),
        is_held: false,
        members: vec![Member {
            bus: 1,
            summary: summary(
                loads.len(),
                [40.0, 0.0],
                &rectangle([10.0, 50.0], [-20.0, 20.0]),
                Vec::new(),
            ),
            price: 30.0,
            q_price: Some(0.0),
            supply_pu: None,
        }],
    }
}

#[test]
fn on_an_unrated_line_the_area_stays_on_plan() {
    let outcome = pair(0.0, &[1.0]).solve();
    assert_eq!(outcome.ending, Ending::Optimal);
    assert_near(outcome.setpoints[0][0][0], 40.0, 1e-3);
    assert_near(outcome.costs.cost, 100.0 * 20.0 / 4.0, 0.01);
    assert_near(outcome.costs.cost_lower_bound, 500.0, 0.01);
}

#[test]
fn the_area_undercuts_a_dear_plant_behind_a_full_line() {
    let mut fleet = pair(80.0, &[1.0]);
    fleet.case.generators.push(plant(1, 100.0, 90.0));
    let outcome = fleet.solve();
    assert_near(outcome.setpoints[0][0][0], 20.0, 0.02);
    assert_near(
        outcome.costs.cost_on_plan,
        (80.0 * 20.0 + 20.0 * 90.0) / 4.0,
        0.01,
    );
    assert_near(outcome.costs.cost, (80.0 * 20.0 + 20.0 * 30.0) / 4.0, 0.3);
    assert!(outcome.costs.cost_lower_bound <= 550.001);
    assert_near(outcome.periods[0].prices[1], 30.0, 0.1);
}

#[test]
fn a_budget_is_spent_in_the_dearest_period() {
    let mut fleet = pair(80.0, &[1.0, 2.0, 1.0]);
    fleet
        .case
        .generators
        .extend([plant(1, 30.0, 60.0), plant(1, 100.0, 90.0)]);
    let terms = (0..3).map(|t| (t, 0, -1.0)).collect();
    fleet.members[0].summary.links = vec![Link { terms, max: -105.0 }];
    let setpoints = &fleet.solve().setpoints[0];
    for (setpoint, expected) in setpoints.iter().zip([40.0, 25.0, 40.0]) {
        assert_near(setpoint[0], expected, 0.02);
    }
}

#[test]
fn an_overload_that_cannot_be_avoided_is_as_small_as_it_can_be() {
    let outcome = pair(50.0, &[1.0]).solve();
    assert_eq!(outcome.ending, Ending::Optimal);
    assert_near(outcome.setpoints[0][0][0], 10.0, 0.05);
    assert_near(outcome.costs.overload_mw, 20.0, 0.05);
    assert_eq!(outcome.violations.unserved_mw, 0.0);
}

#[test]
fn a_shortage_of_generation_is_reported() {
    let mut fleet = pair(0.0, &[1.0]);
    fleet.case.generators[0].p_max = 55.0;
    let outcome = fleet.solve();
    assert_near(outcome.violations.unserved_mw, 15.0, 0.05);
    assert_near(outcome.costs.overload_mw, 15.0, 0.05);
}

#[test]
fn a_shortage_of_reactive_power_is_reported_in_mvar_alone() {
    let mut fleet = pair(0.0, &[1.0]);
    fleet.case.buses[1].load.im = 80.0;
    fleet.case.generators[0].q_max = 10.0;
    let outcome = fleet.solve();
    assert_near(outcome.violations.unserved_mvar, 50.0, 0.2);
    assert!(
        outcome
            .each_violation()
            .all(|it| it.kind == Kind::UnservedQ)
    );
    assert_eq!(
        [outcome.costs.unserved_mw, outcome.costs.overload_mw],
        [0.0; 2]
    );
}

#[test]
fn a_load_that_no_power_flow_can_carry_still_gets_a_schedule() {
    let mut fleet = pair(0.0, &[1.0, 5.0]);
    fleet.case.branches[0].impedance = Complex::new(0.1, 0.6);
    let outcome = fleet.solve();
    assert_eq!(outcome.periods[0].violations, Default::default());
    assert!(
        outcome.periods[1].violations.unserved_mw > 50.0,
        "{outcome}"
    );
    assert_near(outcome.setpoints[0][1][0], 10.0, 0.1);
}

#[test]
fn reactive_power_holds_the_supply_voltage_before_any_is_paid_for() {
    let mut fleet = pair(0.0, &[1.0]);
    fleet.case.branches[0].impedance = Complex::new(0.0, 0.2);
    fleet.case.buses[0].v_max = 1.0;
    fleet.members[0].supply_pu = Some([1.01, 1.08]);
    let outcome = fleet.solve();
    assert_eq!(outcome.violations, Default::default());
    assert_near(outcome.setpoints[0][0][0], 40.0, 0.05);
    // At 1.01 pu the line delivers (√(1.01² − 0.2²) − 1.01²) / 0.2 per unit.
    assert!(
        outcome.setpoints[0][0][1] <= -15.04,
        "{:?}",
        outcome.setpoints
    );

    fleet.members[0].supply_pu = Some([1.06, 1.08]);
    let outcome = fleet.solve();
    assert!(outcome.violations.voltage_pu > 0.01, "{outcome}");
}

#[test]
fn outages_apply_to_their_own_periods() {
    let mut fleet = pair(0.0, &[1.0; 4]);
    fleet.case.generators.push(plant(1, 200.0, 25.0));
    fleet.outlooks[1].branches_out = vec![0];
    fleet.outlooks[2].generators_out = vec![0];
    fleet.outlooks[3] = Outlook {
        branches_out: vec![0],
        generators_out: vec![1],
        ..Outlook::intact(1.0)
    };
    fleet.members.clear();
    let outcome = fleet.solve();
    for (state, (local, unserved)) in
        outcome
            .periods
            .iter()
            .zip([(0.0, 0.0), (60.0, 0.0), (60.0, 0.0), (0.0, 60.0)])
    {
        assert_near(state.generation[1].re, local, 0.05);
        assert_near(state.violations.unserved_mw, unserved, 0.05);
    }
}

#[test]
fn with_every_area_on_fallback_only_the_generators_move() {
    let fleet = pair(0.0, &[1.0, 0.5]);
    let grid = Transmission::new("case", fleet.case).unwrap();
    let held = vec![vec![-5.0, 1.0]; 2];
    let area = Area {
        bus: grid.bus(3).unwrap(),
        supply_pu: None,
        offer: Offer::Fixed(&held),
        miss: Default::default(),
    };
    let outcome = optimise(&grid, &fleet.outlooks, &[area], 1, &|| Haste::None);
    assert_eq!(
        (outcome.ending, &outcome.setpoints[0]),
        (Ending::Optimal, &held)
    );
    assert_near(outcome.costs.cost, (55.0 + 25.0) * 20.0 / 4.0, 0.01);
    assert_near(outcome.costs.cost_lower_bound, 400.0, 0.01);
}

#[test]
fn stopped_at_once_it_still_has_a_schedule() {
    let outcome = Fleet::generated(4, 8, 1).solve_with(2, &|| Haste::Cancelled);
    assert_eq!(
        (outcome.ending, outcome.violations),
        (Ending::Stopped, Default::default())
    );
}

#[test]
fn a_violation_that_there_was_no_time_to_relieve_is_unproven() {
    let fleet = pair(80.0, &[1.0]);
    assert_eq!(
        fleet.solve_with(1, &|| Haste::Cancelled).ending,
        Ending::Unproven
    );
    assert_eq!(fleet.solve().violations, Default::default());
}

#[test]
fn the_cost_does_not_jump_with_the_solve_that_found_the_least_violation() {
    // A weak line takes a share of the flow. If that is small enough, its relief costs more than
    // the ordinary penalty, and only a strict solve pays for that.
    let [cheap, dear] = [0.03, 0.8].map(|reactance| {
        let mut fleet = pair(0.0, &[1.0]);
        let share = 1e-3 / (1e-3 + reactance);
        fleet.case.branches.push(Branch {
            impedance: Complex::new(0.0, reactance),
            rate_mva: 70.0 * share - 0.02,
            ..fleet.case.branches[0].clone()
        });
        fleet.solve()
    });
    for outcome in [&cheap, &dear] {
        assert_near(outcome.violations.overload_mva, 0.02, 1e-3);
        assert_ne!(outcome.ending, Ending::Unproven);
    }
    assert_near(dear.costs.cost / cheap.costs.cost, 1.0, 0.01);
    let real = |it: &Outcome| it.costs.cost - it.penalty;
    assert_near(real(&dear), real(&cheap), 1.0);
}

#[test]
fn a_piecewise_cost_is_followed_within_the_limits() {
    // The second plant must run at 5 MW, and is the cheaper one from there up to 30 MW.
    let mut fleet = pair(0.0, &[1.0]);
    let points = vec![
        (0.0, 7.0),
        (2.0, 9.0),
        (10.0, 49.0),
        (30.0, 349.0),
        (40.0, 599.0),
    ];
    fleet.case.generators.push(Generator {
        p_min: 5.0,
        cost: Some(Cost::Piecewise(points)),
        ..plant(1, 80.0, 0.0)
    });
    let outcome = fleet.solve();
    assert_near(outcome.periods[0].generation[1].re, 30.0, 1e-3);
    assert_near(outcome.costs.cost, (349.0 + 70.0 * 20.0) / 4.0, 0.01);
}

#[test]
fn a_case_that_cannot_be_optimised_is_refused_with_its_rows() {
    let mut case = pair(0.0, &[1.0]).case;
    case.generators.extend([
        Generator {
            cost: None,
            ..plant(0, 1.0, 1.0)
        },
        plant(0, -1.0, 1.0),
        Generator {
            cost: Some(Cost::Piecewise(vec![(0.0, 0.0), (1.0, 9.0), (2.0, 10.0)])),
            ..plant(0, 2.0, 1.0)
        },
    ]);
    let message = Transmission::new("grid.m", case).err().unwrap().to_string();
    assert!(
        message.contains("grid.m, generator 2: it needs a cost"),
        "{message}"
    );
    assert!(message.contains("grid.m, generator 3: Pmin"), "{message}");
    assert!(message.contains("generator 4: its piecewise"), "{message}");
}

#[test]
fn q_stays_on_plan_unless_its_losses_cost_more_than_its_price() {
    let mut fleet = pair(0.0, &[1.0]);
    fleet.case.branches[0].impedance = Complex::new(0.02, 0.02);
    fleet.case.buses[1].load.im = 30.0;
    fleet.members[0].q_price = None;
    assert_near(fleet.solve().setpoints[0][0][1], 0.0, 0.01);
    fleet.members[0].q_price = Some(0.01);
    assert_near(fleet.solve().setpoints[0][0][1], -20.0, 0.1);
}

/// The area asks 5 for leaving its plan, and has a lossless store of 4 MWh that is half full.
fn with_store(loads: &[f64]) -> Fleet {
    let mut fleet = pair(0.0, loads);
    let rows = [
        [-1.0, 0.0, 0.0, -32.0],
        [1.0, 0.0, 0.0, 48.0],
        [0.0, -1.0, 0.0, 1.0],
        [0.0, 1.0, 0.0, 1.0],
        [0.0, 0.0, -1.0, 0.0],
        [0.0, 0.0, 1.0, 4.0],
    ];
    let link = |t: usize| {
        let before = t.checked_sub(1).map(|before| (before, 2, -1.0));
        Link {
            terms: [(t, 2, 1.0), (t, 0, -0.25)]
                .into_iter()
                .chain(before)
                .collect(),
            max: -10.0 + before.map_or(2.0, |_| 0.0),
        }
    };
    let member = &mut fleet.members[0];
    member.summary = summary(
        loads.len(),
        [40.0, 0.0],
        &rows,
        (0..loads.len()).map(link).collect(),
    );
    for period in &mut member.summary.periods {
        period.columns[2] = "battery_stored_mwh".into();
    }
    member.price = 5.0;
    fleet
}

#[test]
fn at_one_price_all_day_a_store_is_not_sold_and_nothing_is_saved() {
    let outcome = with_store(&[1.0; 4]).solve();
    assert_near(outcome.setpoints[0][3][2], 2.0, 0.01);
    assert_near(outcome.costs.cost_on_plan - outcome.costs.cost, 0.0, 0.01);
}

#[test]
fn a_store_that_is_sold_counts_only_its_margin_as_savings() {
    // Power costs 20 and then 60, so what is left is worth 40.
    let mut fleet = with_store(&[1.0, 3.0]);
    fleet.case.generators = vec![plant(0, 150.0, 20.0), plant(0, 500.0, 60.0)];
    let outcome = fleet.solve();
    assert_near(outcome.stored_energy_prices[0], 40.0, 0.01);
    assert_near(outcome.setpoints[0][0][0], 48.0, 0.05);
    assert_near(outcome.setpoints[0][1][0], 32.0, 0.05);
    assert_near(
        outcome.costs.cost_on_plan - outcome.costs.cost,
        2.0 * (40.0 - 10.0),
        0.1,
    );

    fleet.outlooks[0].load = 3.0;
    fleet.outlooks[1].load = 1.0;
    // It can't buy back what it sells, so the sale earns only 60 − 5 − 40 a MWh.
    fleet.members[0].summary.periods[1]
        .facets
        .push(&[1.0, 0.0, 0.0], 40.0);
    let outcome = fleet.solve();
    assert_near(outcome.stored_energy_spent, 2.0 * 40.0, 0.2);
    assert_near(
        outcome.costs.cost_on_plan - outcome.costs.cost,
        2.0 * 15.0,
        0.1,
    );
}

#[test]
fn raised_penalties_do_not_inflate_the_savings_of_a_lawful_schedule() {
    // The cheap area can shed 30 MW. Only a dear one, for far more than the penalty, can shed more.
    let on_plan = |rate_mva: f64| {
        let mut fleet = pair(rate_mva, &[1.0]);
        fleet.members.push(Member {
            summary: summary(1, [1.0, 0.0], &rectangle([0.0, 1.0], [0.0, 1.0]), vec![]),
            price: 1e4,
            ..pair(0.0, &[1.0]).members.remove(0)
        });
        let outcome = fleet.solve();
        assert!(crate::is_proven(outcome.ending), "{outcome}");
        assert!(outcome.violations.is_none(), "{outcome}");
        outcome.costs.cost_on_plan
    };
    assert_near(on_plan(70.9) / on_plan(71.1), 1.0, 0.02);
}

/// A weak path takes 0.7% of a transfer, so its relief costs more than its ordinary penalty.
#[test]
fn an_islands_shortfall_or_a_spurs_overload_hides_no_overload_that_can_be_avoided() {
    for (mw, is_joined) in [(150.0, false), (3000.0, false), (1500.0, true)] {
        let mut fleet = pair(0.0, &[1.0, 0.99]);
        let case = &mut fleet.case;
        case.buses[1].load.re = 3600.0;
        case.branches[0].impedance = Complex::new(0.0004, 0.004);
        let (bus, line) = (case.buses[1].clone(), case.branches[0].clone());
        case.buses.push(Bus {
            id: 9,
            load: mw.into(),
            ..bus
        });
        let weak = Branch {
            rate_mva: 20.0,
            ..line
        };
        case.branches.push(Branch {
            impedance: Complex::new(0.1, 0.55),
            ..weak.clone()
        });
        case.branches
            .extend(is_joined.then_some(Branch { to: 2, ..weak }));
        case.generators = vec![
            plant(0, 9e3, 0.0),
            plant(1, 2e3, 80.0),
            plant(2, 10.0, 80.0),
        ];
        for unit in &mut case.generators {
            (unit.q_min, unit.q_max) = (-1500.0, 1500.0);
        }
        for state in fleet.solve().periods {
            assert!(state.loading_mva(1) < 20.02, "{mw}: {:?}", state.breaches);
        }
    }
}
