//! Contingencies, judged by a second power flow.

use std::collections::BTreeSet;
use std::ops::Range;

use flexgate_optimiser::{
    Contingency, Ending, Harm, Haste, Outcome, Outlook, Ramp, Transmission, reactive_study,
};
use grid::Complex;
use grid::matpower::{Branch, Bus, DcLine, Generator};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use summary::Trouble;

use crate::aftermath::{aftermath, with_q_limits};
use crate::by_hand::{pair, plant};
use crate::fleet::{Fleet, assert_near};
use crate::is_proven;

pub fn tripping(branches: &[usize], generators: &[usize], dc_lines: &[usize]) -> Contingency {
    Contingency {
        name: format!("{branches:?}{generators:?}{dc_lines:?}"),
        branches: branches.to_vec(),
        generators: generators.to_vec(),
        dc_lines: dc_lines.to_vec(),
    }
}

/// Whether all that is reported is true, and all that is true is reported.
pub fn check_report(fleet: &Fleet, outcome: &Outcome) -> Result<(), String> {
    let security = &outcome.security;
    for (index, trips) in (0..).zip(&fleet.rules.contingencies) {
        let (name, mut surely, mut maybe, mut lost) = (&trips.name, 0, 0, 0);
        for period in 0..fleet.outlooks.len() {
            let listed = |branch: usize| {
                let key = (period as u32, index, branch as u32);
                let row = security
                    .loadings
                    .iter()
                    .find(|it| (it.period, it.contingency, it.branch) == key);
                row.map(|it| f64::from(it.loading_mva))
            };
            let found = aftermath(fleet, outcome, period, trips);
            if found.is_none() != listed(0).is_some() {
                return Err(format!("{name} in {period}: only one found a power flow"));
            }
            let (mut worst, excess) = (0.0, found.as_ref().map_or(1.0, |it| it.excess_mw));
            for (row, mva) in found.iter().flat_map(|it| &it.loadings_mva).enumerate() {
                let branch = &fleet.case.branches[row];
                let rating = branch.rate_c_mva.unwrap_or(branch.rate_mva);
                let rating = if rating > 0.0 { rating } else { f64::INFINITY };
                let said = listed(row + 1).unwrap_or(mva.min(0.98 * rating));
                if (said - mva).abs() > 1e-3 * rating {
                    return Err(format!(
                        "{name} in {period}: row {row} has {mva}, not {said}"
                    ));
                }
                worst = f64::max(worst, mva / rating);
            }
            surely += u32::from(worst > 1.003 || excess > 0.08);
            maybe += u32::from(worst > 1.001 || excess > 0.02);
            lost = lost.max(found.map_or(0, |it| it.buses_lost));
        }
        let verdict = security.verdicts.iter().find(|it| it.contingency == *name);
        if !(surely..=maybe).contains(&verdict.map_or(0, |it| it.unsecured_periods)) {
            return Err(format!(
                "{name} isn't secure in {surely} periods: {verdict:?}"
            ));
        }
        if lost > 0 && !security.splits.iter().any(|it| it.contingency == *name) {
            return Err(format!("{name} cuts off {lost} buses"));
        }
    }
    Ok(())
}

/// A ring with chords, spurs, a phase shifter and a DC line. Every bus has a dear plant that could
/// carry its own load, so some dispatch is secure against everything.
pub fn meshed(seed: u64) -> Fleet {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (ring, mut fleet) = (random.random_range(5..10), pair(0.0, &[0.7, 1.0, 0.9]));
    let (size, case) = (ring + 3, &mut fleet.case);
    let bus = |id: u64| Bus {
        id,
        load: Complex::new(1.0, 0.3) * random.random_range(10.0..90.0),
        shunt: Complex::new(0.0, random.random_range(-5.0..5.0)),
        v_min: 0.94,
        v_max: 1.06,
        ..Bus::default()
    };
    case.buses = (1..=size as u64).map(bus).collect();
    case.generators.clear();
    for index in 0..size + 3 {
        let (bus, mw, prices) = match index < size {
            true => (index, 150.0, 40.0..90.0),
            false => (random.random_range(0..size), 300.0, 10.0..25.0),
        };
        let mvar = 80.0 * f64::from(index % 3 != 1);
        case.generators.push(Generator {
            q_min: -mvar,
            q_max: mvar,
            ..plant(bus, mw, random.random_range(prices))
        });
    }
    let ends = (0..ring).map(|at| (at, (at + 1) % ring));
    let spurs = [(1, ring), (ring + 1, ring), (ring + 2, 3), (3, ring + 2)];
    let branch = |(from, to)| {
        let (x, rate_mva) = (
            random.random_range(0.02..0.15),
            random.random_range(90.0..200.0),
        );
        Branch {
            from,
            to,
            impedance: Complex::new(0.15 * x, x),
            charging: 0.3 * x,
            rate_mva,
            rate_c_mva: random.random_bool(0.7).then_some(1.15 * rate_mva),
            in_service: true,
            ..Branch::default()
        }
    };
    case.branches = ends
        .chain([(0, 2), (ring - 1, 2)])
        .chain(spurs)
        .map(branch)
        .collect();
    (case.branches[ring].ratio, case.branches[ring].shift_degrees) = (1.02, 2.0);
    case.dc_lines.push(DcLine {
        buses: [random.random_range(0..3), random.random_range(3..size)],
        in_service: true,
        p_range: [-80.0, 80.0],
        q_ranges: [[0.0; 2], [-10.0, 10.0]],
        losses: [0.0, 0.02],
        cost: None,
    });
    let rules = &mut fleet.rules;
    let branches = (0..case.branches.len()).map(|row| tripping(&[row], &[], &[]));
    let generators = (0..size + 3).map(|row| tripping(&[], &[row], &[]));
    rules.contingencies = branches.chain(generators).collect();
    rules.contingencies.extend([
        tripping(&[], &[], &[0]),
        tripping(&[0, 1], &[], &[]),
        tripping(&[ring + 4, ring + 5], &[], &[]),
        tripping(&[2, ring], &[size], &[0]),
        tripping(&[], &[size + 1, size + 2], &[]),
    ]);
    if seed.is_multiple_of(2) {
        rules.responses = (0..size + 3).map(|row| (row % 4) as f64).collect();
    }
    (
        fleet.outlooks[2].branches_out,
        fleet.outlooks[0].generators_out,
    ) = (vec![ring + 1], vec![size]);
    if seed % 3 == 2 {
        let ramp = |generator| Ramp {
            generator,
            mw: 30.0,
            before_mw: None,
        };
        fleet.rules.ramps = (size + 1..size + 3).map(ramp).collect();
    }
    fleet.is_held = seed.is_multiple_of(5);
    fleet
}

pub fn judge_all(seeds: Range<u64>, judge: impl Fn(u64) -> Result<(), String> + Sync) {
    let fault = |seed| Some(format!("seed {seed}: {}", judge(seed).err()?));
    let faults: Vec<_> = seeds.into_par_iter().filter_map(fault).collect();
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

fn is_secured(fleet: &Fleet) -> Result<(), String> {
    let outcome = fleet.solve_with(1, &|| Haste::None);
    check_report(fleet, &outcome)?;
    match outcome.security.unsecured().next() {
        None if outcome.violations.is_none() && is_proven(outcome.ending) => Ok(()),
        worst => Err(format!("{worst:?}\n{outcome}")),
    }
}

/// With weak lines and little plant near the loads, some contingencies overload, and some collapse.
fn is_reported(seed: u64) -> Result<(), String> {
    let mut fleet = meshed(seed);
    for branch in &mut fleet.case.branches {
        branch.impedance *= 1.0 + (seed % 3) as f64;
    }
    for unit in fleet.case.generators.iter_mut().filter(|it| it.bus % 3 > 0) {
        unit.p_max *= 0.2;
    }
    let outcome = fleet.solve_with(1, &|| Haste::None);
    check_report(&fleet, &outcome)?;
    fleet.rules.contingencies.clear();
    let plain = fleet.solve_with(1, &|| Haste::None);
    match outcome.violations.is_none() || !plain.violations.is_none() {
        true => Ok(()),
        false => Err(format!("it broke a limit for security: {outcome}")),
    }
}

#[test]
fn every_kind_of_contingency_is_secured_where_it_can_be() {
    judge_all(0..24, |seed| is_secured(&meshed(seed)));
}

/// Two grids that only a DC line joins, at the end of one's spur.
fn two_islands(seed: u64) -> Fleet {
    let (mut fleet, other) = (meshed(seed), meshed(seed + 100));
    let case = &mut fleet.case;
    let [buses, branches, units] = [case.buses.len(), case.branches.len(), case.generators.len()];
    case.buses
        .extend(other.case.buses.into_iter().map(|it| Bus {
            id: it.id + 100,
            ..it
        }));
    case.generators
        .extend(other.case.generators.into_iter().map(|it| Generator {
            bus: it.bus + buses,
            ..it
        }));
    case.branches
        .extend(other.case.branches.into_iter().map(|it| Branch {
            from: it.from + buses,
            to: it.to + buses,
            ..it
        }));
    case.dc_lines[0].buses = [buses - 2, buses + 2];
    let moved = |rows: &[usize], by: usize| Vec::from_iter(rows.iter().map(|row| row + by));
    let more = other
        .rules
        .contingencies
        .iter()
        .filter(|it| it.dc_lines.is_empty());
    fleet.rules.contingencies.extend(more.map(|it| {
        tripping(
            &moved(&it.branches, branches),
            &moved(&it.generators, units),
            &[],
        )
    }));
    fleet
}

#[test]
fn every_live_island_is_studied_and_secured() {
    judge_all(0..6, |seed| {
        let fleet = two_islands(seed);
        check_report(&fleet, &fleet.solve_with(1, &|| Haste::Spent))?;
        is_secured(&fleet)
    });
}

#[test]
fn what_cannot_be_secured_is_named_and_breaks_no_limit_of_the_intact_grid() {
    judge_all(0..24, is_reported);
}

#[test]
fn the_study_with_limits_on_q_finds_what_a_second_power_flow_does() {
    let mut seen = BTreeSet::new();
    for seed in 0..12 {
        let mut fleet = meshed(seed);
        fleet
            .case
            .branches
            .iter_mut()
            .for_each(|it| it.impedance *= 2.0);
        fleet.case.buses.iter_mut().for_each(|it| it.v_min = 1.01);
        for unit in &mut fleet.case.generators {
            (unit.q_min, unit.q_max) = (0.3 * unit.q_min, 0.3 * unit.q_max);
        }
        let (outcome, grid) = (
            fleet.solve(),
            Transmission::new("", fleet.case.clone()).unwrap(),
        );
        let study = |haste| {
            reactive_study(
                &grid,
                &fleet.rules,
                &fleet.outlooks,
                &outcome.periods,
                2,
                &|| haste,
            )
        };
        assert_eq!(study(Haste::Cancelled), None);
        let breaches = study(Haste::None).unwrap();
        for (index, trips) in (0..).zip(&fleet.rules.contingencies) {
            let said = |harm| {
                breaches
                    .iter()
                    .find(|it| (it.period, it.contingency, it.harm) == (1, index, harm))
            };
            let found = with_q_limits(&fleet, &outcome, 1, trips, Some((&[], 1)));
            assert_eq!(
                found.is_none(),
                said(Harm::NoPowerFlow).is_some(),
                "{seed}: {trips:?}"
            );
            let Some(found) = found else { continue };
            for (harm, sign, limit) in [
                (Harm::LowVoltage, -1.0, -1.01),
                (Harm::HighVoltage, 1.0, 1.06),
            ] {
                let pairs = found.voltages_pu.iter().zip(&outcome.periods[1].voltages);
                let excesses =
                    pairs.map(|(new, old)| sign * new - f64::max(limit, sign * old.norm()));
                let [surely, maybe] =
                    [1.2e-3, 0.8e-3].map(|pu| excesses.clone().filter(|it| *it > pu).count());
                assert!(
                    (surely..=maybe).contains(&said(harm).map_or(0, |it| it.elements as usize))
                );
                if let Some(worst) = said(harm) {
                    assert_near(
                        worst.value.into(),
                        found.voltages_pu[worst.element as usize - 1],
                        1e-3,
                    );
                }
            }
            let ratings = fleet
                .case
                .branches
                .iter()
                .map(|it| it.rate_c_mva.unwrap_or(it.rate_mva));
            let shares = found
                .loadings_mva
                .iter()
                .zip(ratings)
                .map(|(mva, rating)| mva / rating);
            let share = said(Harm::Overload).map_or(1.0, |it| it.value / it.limit);
            assert_near(share.into(), shares.fold(1.0, f64::max), 3e-3);
        }
        seen.extend(
            breaches
                .iter()
                .filter(|it| it.period == 1)
                .map(|it| it.harm),
        );
    }
    assert_eq!(seen.len(), 4, "{seen:?}");
}

#[test]
#[ignore = "takes a minute"]
fn so_it_is_on_hundreds_more() {
    judge_all(24..400, |seed| {
        keeps_tight_ramps(seed)?;
        is_secured(&meshed(seed)).and(is_reported(seed))
    });
}

/// Two lines of 100 MVA, or `emergency_mva`, carry a load of 60 MW and an area of 10 to 50.
pub fn double_line(emergency_mva: f64) -> Fleet {
    let mut fleet = pair(100.0, &[1.0]);
    fleet.case.branches[0].rate_c_mva = Some(emergency_mva);
    fleet.case.branches.push(fleet.case.branches[0].clone());
    fleet.rules.contingencies = vec![tripping(&[0], &[], &[])];
    fleet
}

#[test]
fn an_area_gives_just_the_relief_that_an_outage_would_need() {
    let outcome = double_line(80.0).solve();
    assert_near(outcome.setpoints[0][0][0], 20.0, 0.1);
    assert_eq!(
        (outcome.security.studied().unsecured, outcome.penalty),
        (0, 0.0)
    );
}

#[test]
fn an_overload_that_no_dispatch_prevents_is_lessened_but_sheds_no_load() {
    let outcome = double_line(50.0).solve();
    assert!(
        outcome.violations.is_none() && is_proven(outcome.ending),
        "{outcome}"
    );
    let Trouble::Loading {
        branch: 2,
        loading_mva,
        ..
    } = outcome.security.verdicts[0].trouble
    else {
        panic!("{:?}", outcome.security.verdicts);
    };
    assert_near(loading_mva, 70.0, 0.1);
}

/// A plant could lessen the overload after either main line trips, but only by risking its own two lines.
pub fn dilemma() -> Fleet {
    let mut fleet = double_line(28.0);
    let case = &mut fleet.case;
    case.buses.push(Bus {
        id: 9,
        ..case.buses[0].clone()
    });
    case.generators.push(plant(2, 40.0, 25.0));
    let spur = Branch {
        from: 2,
        rate_c_mva: Some(20.0),
        ..case.branches[0].clone()
    };
    case.branches.extend([spur.clone(), spur]);
    fleet.rules.responses = vec![1.0];
    fleet.rules.contingencies = (0..3).map(|row| tripping(&[row], &[], &[])).collect();
    fleet
}

/// The same, after a first period whose load is too light for that.
pub fn later_dilemma() -> Fleet {
    let (mut fleet, mut two) = (dilemma(), pair(0.0, &[0.0, 1.0]));
    fleet.members[0].summary = two.members.remove(0).summary;
    fleet.outlooks = two.outlooks;
    fleet
}

#[test]
fn what_cannot_be_secured_costs_no_other_contingency_its_security() {
    let fleet = dilemma();
    let outcome = fleet.solve();
    check_report(&fleet, &outcome).unwrap();
    assert_eq!(
        outcome.security.studied().unsecured,
        2,
        "{:?}",
        outcome.security.verdicts
    );
    assert_near(outcome.periods[0].generation[1].re, 20.0, 0.2);
    assert_eq!(outcome.ending, Ending::Optimal, "{outcome}");
}

#[test]
fn nor_does_a_loss_of_more_plant_than_the_rest_can_make_up() {
    let mut fleet = pair(0.0, &[2.0]);
    fleet.case.generators = vec![
        plant(0, 200.0, 20.0),
        plant(0, 200.0, 21.0),
        plant(1, 50.0, 22.0),
    ];
    let groups = [&[0][..], &[1], &[2], &[0, 1]];
    fleet.rules.contingencies = groups.map(|rows| tripping(&[], rows, &[])).into();
    let outcome = fleet.solve();
    check_report(&fleet, &outcome).unwrap();
    let unsecured = Vec::from_iter(outcome.security.unsecured().map(|it| &it.contingency));
    assert_eq!(unsecured, ["[][0, 1][]"]);
}

/// Either of two weak lines would collapse under the cheapest dispatch.
pub fn weak_lines() -> Fleet {
    let mut fleet = double_line(1e4);
    fleet.outlooks = vec![Outlook::intact(2.0)];
    for branch in &mut fleet.case.branches {
        (branch.impedance.im, branch.rate_mva) = (0.5, 0.0);
    }
    let local = Generator {
        q_min: 0.0,
        q_max: 0.0,
        ..plant(1, 200.0, 25.0)
    };
    fleet.case.generators.push(local);
    fleet
}

#[test]
fn a_transfer_is_held_to_what_still_leaves_a_power_flow() {
    let mut fleet = weak_lines();
    let (outcome, trips) = (fleet.solve(), fleet.rules.contingencies.remove(0));
    assert!(aftermath(&fleet, &fleet.solve(), 0, &trips).is_none());
    assert!(aftermath(&fleet, &outcome, 0, &trips).is_some());
    assert!(outcome.periods[0].generation[0].re > 90.0, "{outcome}");
}

#[test]
fn with_no_time_to_secure_anything_the_report_is_still_true() {
    let fleet = meshed(1);
    let outcome = fleet.solve_with(2, &|| Haste::Spent);
    assert!(outcome.security.studied().unsecured > 0);
    check_report(&fleet, &outcome).unwrap();
}

#[test]
fn carried_guards_secure_even_a_solve_that_has_no_time_and_others_do_no_harm() {
    let mut fleet = meshed(5);
    let carried = fleet.solve().security.carried;
    fleet.outlooks.remove(0);
    fleet.members[0].summary.periods.remove(0);
    fleet.rules.carried = Some((carried.clone(), 1));
    let hurried = fleet.solve_with(2, &|| Haste::Spent).security;
    assert_eq!(hurried.unsecured().next(), None);
    for bytes in [
        carried.clone(),
        carried[..carried.len() / 2].to_vec(),
        vec![255; 99],
    ] {
        let mut other = meshed(6);
        other.rules.carried = Some((bytes, 0));
        assert_eq!(other.solve().security, meshed(6).solve().security);
    }
}

#[test]
fn the_schedule_is_the_same_on_any_number_of_threads() {
    let [one, three] = [1, 3].map(|threads| meshed(3).solve_with(threads, &|| Haste::None));
    assert_eq!((one.periods, one.security), (three.periods, three.security));
}

/// The same grid through a rise and a fall in load, with a tight ramp on every plant.
fn keeps_tight_ramps(seed: u64) -> Result<(), String> {
    let loads = Vec::from_iter((0..16).map(|it| 1.0 + 0.3 * (0.4 * f64::from(it)).sin()));
    let (mut fleet, day) = (meshed(seed), pair(0.0, &loads));
    (fleet.outlooks, fleet.members, fleet.is_held) = (day.outlooks, day.members, false);
    let fleet = fleet.with_ramps(0.04);
    let outcome = fleet.solve_with(1, &|| Haste::None);
    check_report(&fleet, &outcome)?;
    (outcome.violations.is_none() && is_proven(outcome.ending))
        .then_some(())
        .ok_or(outcome.to_string())
}

#[test]
fn with_tight_ramps_on_every_plant_no_solve_breaks_down() {
    judge_all(0..20, keeps_tight_ramps);
}

/// In the last period a little more from the plant would secure the main line, but overload a spur after either of two others trips.
#[test]
fn what_is_lost_for_most_of_the_day_is_not_secured_once_at_the_cost_of_others() {
    let (mut fleet, day) = (dilemma(), pair(0.0, &[1.0, 1.0, 1.0, 1.0, 0.65]));
    (fleet.outlooks, fleet.members) = (day.outlooks, day.members);
    let branches = &mut fleet.case.branches;
    branches[2].rate_c_mva = Some(4.0);
    branches[3].rate_c_mva = None;
    branches.resize(8, branches[3].clone());
    fleet.rules.contingencies = [0, 3, 4].map(|row| tripping(&[row], &[], &[])).into();
    let outcome = fleet.solve();
    check_report(&fleet, &outcome).unwrap();
    let unsecured = Vec::from_iter(outcome.security.unsecured().map(|it| &it.contingency));
    assert_eq!(unsecured, ["[0][][]"]);
}

/// A series capacitor trips, which leaves its line open. Newton's method finds no power flow, but there is one.
#[test]
fn no_trip_is_said_to_leave_no_power_flow_for_lack_of_time() {
    let fleet = |[mw, capacitor, line]: [f64; 3]| {
        let case = format!(
            "mpc.baseMVA = 100;
            mpc.bus = [1 3 0 0 0 0 1 1 0 380 1 1 1; 2 2 {mw} 0 0 0 1 1 0 380 1 1 1; 3 1 0 0 0 0 1 1 0 380 1 1.2 0.8];
            mpc.gen = [1 0 0 900 -900 1 100 1 2000 0; 2 0 0 900 -900 1 100 1 0 0];
            mpc.branch = [1 3 0 {capacitor} 0 0 0 0 0 0 1; 3 2 0 {line} 0 1000 0 50 0 0 1; 1 2 0 0.1 0 1000 0 200 0 0 1];
            mpc.gencost = [2 0 0 2 40 0; 2 0 0 2 90 0];"
        );
        let mut fleet = pair(0.0, &[1.0; 5]);
        fleet.case = grid::matpower::Case::parse("case", case.as_bytes()).unwrap();
        fleet.members.clear();
        fleet.rules.contingencies = vec![tripping(&[0], &[], &[])];
        fleet
    };
    for case in [
        [700.0, -0.24, 0.6],
        [700.0, -0.4, 2.0],
        [800.0, -0.12, 0.6],
        [900.0, -0.2, 1.0],
    ] {
        for fleet in [fleet(case), crate::large::enlarged(fleet(case), 0)] {
            for haste in [Haste::None, Haste::Utmost, Haste::Spent] {
                let security = fleet.solve_with(2, &|| haste).security;
                let listed = Vec::from_iter(security.loadings.iter().map(|it| it.branch));
                assert_eq!(
                    listed, [3; 5],
                    "{case:?} {haste:?}: {:?}",
                    security.verdicts
                );
            }
        }
    }
}
