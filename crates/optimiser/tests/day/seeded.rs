//! Seeded days with outages, islands, surpluses and dear offers. Each must get a true schedule.

use std::ops::Range;

use flexgate_optimiser::{Ending, Haste, Outcome, Outlook};
use grid::Complex;
use grid::matpower::{Branch, Bus, Cost, DcLine, Generator};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use summary::{Costs, Kind};

use crate::ac::check_stated_violations;
use crate::by_hand::plant;
use crate::fleet::{Fleet, rectangle, summary, unserved_mva};

type Trouble = fn(&mut Fleet, &mut ChaCha8Rng);

const TROUBLES: [(&str, Trouble); 12] = [
    ("a generator out", |fleet, random| {
        let row = random.random_range(0..fleet.case.generators.len());
        for outlook in some_periods(fleet, random) {
            outlook.generators_out.push(row);
        }
    }),
    ("a branch out", |fleet, random| {
        let row = random.random_range(0..fleet.case.branches.len());
        for outlook in some_periods(fleet, random) {
            outlook.branches_out.push(row);
        }
    }),
    ("an area cut off", |fleet, random| {
        let row = hang_on_spur(fleet, random);
        for outlook in some_periods(fleet, random) {
            outlook.branches_out.push(row);
        }
    }),
    ("an island with a small plant", |fleet, random| {
        let row = hang_on_spur(fleet, random);
        let unit = plant(
            fleet.case.buses.len() - 1,
            random.random_range(2.0..25.0),
            70.0,
        );
        fleet.case.generators.push(with_q(unit, 10.0));
        for outlook in some_periods(fleet, random) {
            outlook.branches_out.push(row);
        }
    }),
    ("a dear reserve", |fleet, random| {
        let unit = plant(0, 1.0, [300.0, 1e3, 3e3, 1e4][random.random_range(0..4)]);
        fleet.case.generators.push(with_q(unit, 0.0));
    }),
    ("a dear area", |fleet, random| {
        let area = random.random_range(0..fleet.members.len());
        fleet.members[area].price = [2e3, 1e4][random.random_range(0..2)];
    }),
    ("a surplus", |fleet, random| {
        let share = random.random_range(0.15..0.5);
        for unit in &mut fleet.case.generators {
            unit.p_min = share * unit.p_max;
        }
    }),
    ("a heavy day", |fleet, random| {
        let factor = random.random_range(1.05..1.6);
        for outlook in &mut fleet.outlooks {
            outlook.load *= factor;
        }
    }),
    ("a weak line that is dear to relieve", |fleet, _| {
        let town = add_bus(fleet, Complex::new(250.0, 50.0));
        for (bus, price) in [(0, 20.0), (town, 80.0)] {
            let unit = with_q(plant(bus, 300.0, price), 150.0);
            fleet.case.generators.push(unit);
        }
        add_branch(fleet, [0, town], Complex::new(0.001, 0.01), 400.0);
        add_branch(fleet, [0, town], Complex::new(0.6, 5.0), 0.2);
    }),
    ("negative bids", |fleet, random| {
        for unit in fleet.case.generators.iter_mut().step_by(2) {
            unit.cost = Some(Cost::Polynomial(vec![0.0, -random.random_range(1.0..30.0)]));
        }
    }),
    ("a badly scaled set", |fleet, random| {
        let mut rows = rectangle([1.0, random.random_range(5.0..25.0)], [-5.0, 5.0]);
        for row in &mut rows {
            let factor = 1e3_f64.powi(random.random_range(-3..=3));
            *row = row.map(|it| it * factor);
        }
        fleet.members[0].summary = summary(fleet.outlooks.len(), [12.0, 0.0], &rows, Vec::new());
    }),
    ("every area on fallback", |fleet, _| fleet.is_held = true),
];

/// What the generated grid lacks.
const EQUIPMENT: [(&str, Trouble); 7] = [
    ("a DC line", |fleet, random| {
        let to = random.random_range(1..fleet.case.buses.len());
        add_dc_line(fleet, [0, to], random.random_range(5.0..40.0));
    }),
    ("an area behind a DC line", |fleet, random| {
        let row = hang_on_spur(fleet, random);
        let Branch { from, to, .. } = fleet.case.branches[row];
        add_dc_line(fleet, [from, to], random.random_range(5.0..40.0));
        for outlook in some_periods(fleet, random) {
            outlook.branches_out.push(row);
        }
    }),
    ("load that may be shed", |fleet, random| {
        let bus = random.random_range(0..fleet.case.buses.len());
        let unit = Generator {
            p_min: -random.random_range(2.0..15.0),
            q_min: -1.0,
            q_max: 0.0,
            ..plant(bus, 0.0, 5e3)
        };
        fleet.case.generators.push(unit);
    }),
    ("costs in steps", |fleet, random| {
        for unit in fleet.case.generators.iter_mut().filter(|it| it.p_max > 0.0) {
            let (half, price) = (0.5 * unit.p_max, random.random_range(10.0..60.0));
            let points = [(0.0, 0.0), (1.0, price), (2.0, 3.0 * price)];
            let points = points.map(|(p, cost)| (half * p, half * cost));
            unit.cost = Some(Cost::Piecewise(points.to_vec()));
        }
    }),
    ("capability curves", |fleet, _| {
        for unit in fleet.case.generators.iter_mut().filter(|it| it.p_max > 0.0) {
            let [low, high] = [unit.q_min, unit.q_max];
            unit.capability = Some([[0.0, low, high], [unit.p_max, 0.2 * low, 0.2 * high]]);
        }
    }),
    ("free power", |fleet, _| {
        for unit in fleet.case.generators.iter_mut().skip(1) {
            unit.cost = Some(Cost::Polynomial(vec![0.0, 0.0]));
        }
    }),
    ("areas that ask nothing", |fleet, _| {
        for member in &mut fleet.members {
            (member.price, member.q_price) = (0.0, Some(0.0));
        }
    }),
];

fn add_dc_line(fleet: &mut Fleet, buses: [usize; 2], mw: f64) {
    fleet.case.dc_lines.push(DcLine {
        buses,
        in_service: true,
        p_range: [-mw, mw],
        q_ranges: [[-10.0, 10.0]; 2],
        losses: [0.1, 0.03],
        cost: None,
    });
}

fn with_q(unit: Generator, mvar: f64) -> Generator {
    let (q_min, q_max) = (-mvar, mvar);
    Generator {
        q_min,
        q_max,
        ..unit
    }
}

fn some_periods<'f>(fleet: &'f mut Fleet, random: &mut ChaCha8Rng) -> &'f mut [Outlook] {
    let count = fleet.outlooks.len();
    let first = random.random_range(0..count);
    let part = first..random.random_range(first..count) + 1;
    &mut fleet.outlooks[if random.random() { part } else { 0..count }]
}

fn add_bus(fleet: &mut Fleet, load: Complex) -> usize {
    let buses = &mut fleet.case.buses;
    buses.push(Bus {
        id: buses.len() as u64 + 1,
        load,
        v_min: 0.95,
        v_max: 1.06,
        ..Bus::default()
    });
    buses.len() - 1
}

fn add_branch(fleet: &mut Fleet, [from, to]: [usize; 2], impedance: Complex, rate_mva: f64) {
    fleet.case.branches.push(Branch {
        from,
        to,
        impedance,
        rate_mva,
        in_service: true,
        ..Branch::default()
    });
}

/// Moves an area to the end of a line of its own, and returns that line's row.
fn hang_on_spur(fleet: &mut Fleet, random: &mut ChaCha8Rng) -> usize {
    let (area, end) = (
        random.random_range(0..fleet.members.len()),
        add_bus(fleet, Complex::ZERO),
    );
    let bus = std::mem::replace(&mut fleet.members[area].bus, end);
    add_branch(fleet, [bus, end], Complex::new(0.01, 0.05), 50.0);
    fleet.case.branches.len() - 1
}

/// One to three troubles, and their names.
fn day(seed: u64, areas: Range<usize>, periods: usize) -> (Fleet, String) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut fleet = Fleet::generated(random.random_range(areas), periods, seed);
    let mut name = format!("seed {seed}");
    for _ in 0..random.random_range(1..=3) {
        let (trouble, cause) = TROUBLES[random.random_range(0..TROUBLES.len())];
        cause(&mut fleet, &mut random);
        name = format!("{name}, {trouble}");
    }
    (fleet, name)
}

/// The same, with one or two kinds of equipment more.
fn equipped_day(seed: u64) -> (Fleet, String) {
    let (mut fleet, mut name) = day(seed, 3..10, 24);
    let mut random = ChaCha8Rng::seed_from_u64(!seed);
    for _ in 0..random.random_range(1..=2) {
        let (equipment, add) = EQUIPMENT[random.random_range(0..EQUIPMENT.len())];
        add(&mut fleet, &mut random);
        name = format!("{name}, {equipment}");
    }
    (fleet, name)
}

/// The same with ramps, a plant whose limit changes, and perhaps a meter that may be far off.
fn ramped_day(seed: u64) -> (Fleet, String) {
    let ((fleet, name), mut random) = (equipped_day(seed), ChaCha8Rng::seed_from_u64(seed << 32));
    let share = [0.01, 0.05, 0.1, 0.3][random.random_range(0..4)];
    let mut fleet = fleet.with_ramps(share);
    let units = fleet.case.generators.clone();
    let [metered, windy] = [(); 2].map(|()| random.random_range(0..units.len()));
    fleet.rules.ramps[metered].before_mw = Some(units[metered].p_max * random.random::<f64>());
    for outlook in some_periods(&mut fleet, &mut random) {
        let most = units[windy].p_max * random.random_range(-0.1..1.0_f64).max(0.0);
        outlook.outputs = vec![None; windy];
        outlook
            .outputs
            .push(Some([units[windy].p_min.min(most), most]));
    }
    (fleet, format!("{name}, ramps of {share}"))
}

/// Whether the outputs keep their limits, and pass their ramps by what is stated.
fn check_outputs(fleet: &Fleet, outcome: &Outcome) -> Result<(), String> {
    let mut before = Vec::from_iter(fleet.rules.ramps.iter().map(|it| it.before_mw));
    for (outlook, state) in fleet.outlooks.iter().zip(&outcome.periods) {
        let mut worst = 0.0_f64;
        for (ramp, before) in fleet.rules.ramps.iter().zip(&mut before) {
            let (row, unit) = (ramp.generator, &fleet.case.generators[ramp.generator]);
            let (mut mw, [least, most]) = (
                state.generation[row].re,
                outlook.output_range(&fleet.case, row),
            );
            if outlook.generators_out.contains(&row) {
                mw = unit.p_min;
            } else if !(least - 1e-4..most + 1e-4).contains(&mw) {
                return Err(format!("generator {row} gives {mw} MW"));
            }
            worst = worst.max((mw - before.replace(mw).unwrap_or(mw)).abs() - ramp.mw);
        }
        if (worst - state.violations.ramp_mw).abs() > 4e-3 {
            return Err(format!("a ramp is passed by {worst} MW: {outcome}"));
        }
    }
    Ok(())
}

fn in_other_money(fleet: &mut Fleet, factor: f64) {
    for member in &mut fleet.members {
        member.q_price = Some(member.prices().per_mvarh * factor);
        member.price *= factor;
    }
    for unit in &mut fleet.case.generators {
        match &mut unit.cost {
            Some(Cost::Polynomial(terms)) => terms.iter_mut().for_each(|term| *term *= factor),
            Some(Cost::Piecewise(points)) => points.iter_mut().for_each(|it| it.1 *= factor),
            None => {}
        }
    }
}

/// The violations of all periods, in the MVA of overload that are penalised as much.
fn excess(outcome: &Outcome) -> f64 {
    let periods = outcome.periods.iter().map(|state| state.violations);
    let ramps = outcome.each_violation().filter(|it| it.kind == Kind::Ramp);
    periods
        .map(|it| it.overload_mva + 10.0 * unserved_mva(it) + 500.0 * it.voltage_pu)
        .chain(ramps.map(|it| 3.0 * it.excess))
        .sum()
}

/// Whether one schedule breaks the limits hardly more than another.
fn is_within(outcome: &Outcome, other: &Outcome) -> bool {
    excess(outcome) <= 1.05 * excess(other) + 0.05
}

/// What is wrong with the day's schedule, if anything.
fn judge(mut fleet: Fleet, factor: f64) -> Result<(), String> {
    let solve = |fleet: &Fleet| fleet.solve_with(1, &|| Haste::None);
    let outcome = solve(&fleet);
    let require =
        |holds: bool, fault: &str| holds.then_some(()).ok_or(format!("{fault}: {outcome}"));
    require(outcome.ending != Ending::Failed, "no schedule")?;
    require(outcome.ending != Ending::Unproven, "no proof")?;
    check_stated_violations(&fleet, &outcome)?;
    check_outputs(&fleet, &outcome)?;
    // Where losses pay there are many local optima, and rounding may choose among them.
    let mut prices = outcome.periods.iter().flat_map(|state| &state.prices);
    let is_plain = outcome.violations.is_none() && prices.all(|price| *price >= 0.0);
    let Costs {
        cost,
        cost_lower_bound,
        ..
    } = outcome.costs;
    // No share of a cost of nothing can be proved, so a day on which power is free may leave a cent.
    let is_free = cost.abs() < 0.01;
    let unproven = cost - cost_lower_bound;
    require(
        !is_plain || unproven <= if is_free { 0.01 } else { 0.01 * cost.abs() },
        "far from its bound",
    )?;

    in_other_money(&mut fleet, factor);
    let other = solve(&fleet);
    let is_as_dear = (other.costs.cost / factor - cost).abs() <= unproven.max(1e-3 * cost.abs());
    let is_same = crate::is_proven(other.ending)
        && (is_as_dear || !outcome.violations.is_none())
        && is_within(&other, &outcome)
        && is_within(&outcome, &other);
    require(is_same, &format!("in other money, {other}, but"))?;

    if !outcome.violations.is_none() {
        // Prices don't change what is possible, and at these nothing is gained by a violation.
        for member in &mut fleet.members {
            (member.price, member.q_price) = (0.01, Some(0.01));
        }
        for unit in &mut fleet.case.generators {
            unit.cost = Some(Cost::Polynomial(vec![0.0, 1.0]));
        }
        let least = solve(&fleet);
        require(
            is_within(&outcome, &least),
            &format!("at one price, {least}, but"),
        )?;
    }
    Ok(())
}

fn judge_all(seeds: Range<u64>, day: impl Fn(u64) -> (Fleet, String) + Sync) {
    let faults = seeds.into_par_iter().filter_map(|seed| {
        let (fleet, name) = day(seed);
        let fault = judge(fleet, [1e-3, 0.07, 10.0, 1300.0][seed as usize % 4]).err()?;
        Some(format!("{name}: {}", fault.replace('\n', " ")))
    });
    let faults: Vec<_> = faults.collect();
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

#[test]
fn every_day_gets_a_true_schedule_in_any_unit_of_money() {
    judge_all(0..200, |seed| day(seed, 3..10, 24));
}

#[test]
fn so_does_every_day_with_rarer_equipment() {
    judge_all(100..200, equipped_day);
}

#[test]
fn so_does_every_day_with_ramps() {
    judge_all(0..100, ramped_day);
}

/// Closes in on the load at which a day first breaks a limit, or on the least output at which it
/// does. The smaller a violation is, the harder it is to prove.
fn close_in_on_edges(seeds: impl IntoParallelIterator<Item = u64>) {
    let fault = |seed: u64| {
        let (mut fleet, name) = day(seed, 3..7, 4);
        let (outlooks, units) = (fleet.outlooks.clone(), fleet.case.generators.clone());
        let mut ends = [0.0, 1.0];
        for _ in 0..16 {
            let share = 0.5 * (ends[0] + ends[1]);
            if seed.is_multiple_of(4) {
                for (unit, first) in fleet.case.generators.iter_mut().zip(&units) {
                    unit.p_min = first.p_min + share * (first.p_max - first.p_min);
                }
            } else {
                for (outlook, first) in fleet.outlooks.iter_mut().zip(&outlooks) {
                    outlook.load = first.load * (1.0 + 3.0 * share);
                }
            }
            let outcome = fleet.solve_with(1, &|| Haste::None);
            if outcome.ending == Ending::Failed {
                return Some(format!("{name}, at {share}: {outcome}").replace('\n', " "));
            }
            ends[usize::from(!outcome.violations.is_none())] = share;
        }
        None
    };
    let faults: Vec<_> = seeds.into_par_iter().filter_map(fault).collect();
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

#[test]
fn the_slightest_violation_gets_a_schedule() {
    close_in_on_edges(0..200);
}

#[test]
fn so_does_one_that_no_usual_solve_can_prove() {
    close_in_on_edges([824, 936]);
}

#[test]
#[ignore = "takes minutes"]
fn so_do_thousands_more() {
    judge_all(200..1000, equipped_day);
    judge_all(200..2000, |seed| day(seed, 3..10, 24));
}

#[test]
#[ignore = "takes minutes"]
fn so_do_more_slight_violations() {
    close_in_on_edges(200..1000);
}

#[test]
#[ignore = "takes minutes"]
fn so_do_whole_days_of_380_areas() {
    judge_all(0..12, |seed| day(seed, 380..381, 96));
}

#[test]
fn an_island_that_lacks_a_few_kw_gets_its_proof() {
    judge_all(1829..1830, |seed| day(seed, 3..10, 24));
}
