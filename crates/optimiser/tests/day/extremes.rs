//! Random small days, put through a plain power flow at the corners of the stated errors and after each trip.

use flexgate_optimiser::{Contingency, Outcome, Outlook};
use grid::Complex;
use grid::matpower::{Branch, Bus, Case, DcLine};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use summary::Miss;

use crate::aftermath::with_q_limits;
use crate::by_hand::{pair, plant};
use crate::fleet::{Fleet, Member, rectangle, summary};
use crate::large::enlarged;
use crate::secure::tripping;

const SECURE: f64 = 1.002;
/// Two power flows may differ by this share of a rating, and by so much of a voltage.
const ROUNDING: f64 = 1e-3;
const ROUNDING_PU: f64 = 3e-4;
const AREAS: usize = 3;

/// A ring with chords, some of them weak. Each area has a dear plant beside it, so the room can be kept.
fn day(seed: u64) -> Fleet {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let size = rng.random_range(AREAS + 1..7);
    let bus = |id: usize| Bus {
        id: id as u64 + 1,
        load: Complex::new(rng.random_range(0.0..30.0), 0.0),
        v_min: 0.94,
        v_max: 1.06,
        ..Bus::default()
    };
    let buses = Vec::from_iter((0..size).map(bus));
    // The last bus lies behind transformers that turn its phase.
    let turn = [0.0, 150.0][rng.random_range(0..2)];
    let ends = (0..size + 2).map(|at| (at % size, (at + 1 + at / size) % size));
    let line = |(from, to): (usize, usize)| Branch {
        from,
        to,
        impedance: Complex::new(0.1, 1.0) * 10_f64.powf(rng.random_range(-2.3..-0.8)),
        rate_mva: rng.random_range(70.0..130.0),
        shift_degrees: turn * (f64::from(to == size - 1) - f64::from(from == size - 1)),
        in_service: true,
        ..Branch::default()
    };
    let branches = Vec::from_iter(ends.map(line));
    let mut generators = vec![
        plant(0, 900.0, 20.0),
        plant(rng.random_range(1..size), 500.0, 0.0),
        plant(
            rng.random_range(1..size),
            900.0,
            rng.random_range(15.0..60.0),
        ),
    ];
    generators.extend((1..=AREAS).map(|bus| plant(bus, 200.0, 90.0)));
    for unit in &mut generators[1..] {
        let mvar = [0.0, 10.0, 500.0][rng.random_range(0..3)];
        (unit.q_min, unit.q_max) = (-mvar, mvar);
    }
    let mut fleet = pair(0.0, &[1.0]);
    let outlook = |wind: f64| Outlook {
        outputs: vec![None, Some([0.0, 500.0 * wind])],
        ..Outlook::intact(1.0)
    };
    fleet.outlooks = [0.02, rng.random_range(0.1..1.0)].map(outlook).into();
    let trips = (0..branches.len()).map(|row| tripping(&[row], &[], &[]));
    let trips = trips.chain([tripping(&[], &[2], &[])]);
    fleet.rules.contingencies = trips.filter(|_| rng.random_bool(0.5)).collect();
    let member = |bus: usize| {
        let mw = rng.random_range(20.0..110.0);
        let set = rectangle([mw - 10.0, mw + 1.0], [-1e-3, 1e-3]);
        let mut summary = summary(2, [mw, 0.0], &set, Vec::new());
        let miss = Miss {
            p_mw: [(); 2].map(|()| rng.random_range(0.0..16.0)),
            q_mvar: [(); 2].map(|()| rng.random_range(0.0..6.0)),
            of_loads_mva: 0.0,
        };
        (summary.periods.iter_mut()).for_each(|it| it.miss = Some(miss));
        Member {
            bus,
            summary,
            price: 200.0,
            q_price: None,
            supply_pu: None,
        }
    };
    fleet.members = (1..=AREAS).map(member).collect();
    fleet.case = Case {
        buses,
        branches,
        generators,
        ..fleet.case
    };
    fleet
}

/// The same with other ratings after a trip, a DC line, and trips of it and of several elements at once.
fn mixed_day(seed: u64) -> Fleet {
    let (mut fleet, rng) = (day(seed), &mut ChaCha8Rng::seed_from_u64(!seed));
    let (case, size) = (&mut fleet.case, AREAS + 1);
    for branch in &mut case.branches {
        branch.rate_c_mva = Some(branch.rate_mva * rng.random_range(0.85..1.4));
    }
    let from = rng.random_range(0..size);
    case.dc_lines.push(DcLine {
        buses: [from, (from + rng.random_range(1..size)) % size],
        in_service: true,
        p_range: [-50.0, 50.0],
        q_ranges: [[-5.0, 5.0]; 2],
        losses: [0.0, 0.02],
        cost: None,
    });
    // The ring stays, so that no bus is lost.
    let ring = case.buses.len();
    let [chord, other] = [0, 1].map(|it| ring + it);
    let trips = [
        tripping(&[], &[], &[0]),
        tripping(&[chord, other], &[], &[]),
        tripping(&[rng.random_range(0..ring), chord], &[], &[]),
        tripping(&[rng.random_range(0..ring)], &[2], &[]),
        tripping(&[other], &[], &[0]),
        tripping(&[], &[1, 2], &[0]),
    ];
    (fleet.rules.contingencies).extend(trips.into_iter().filter(|_| rng.random_bool(0.5)));
    fleet
}

/// Each bit of `corner` picks an end of an area's P or Q. Plants that don't trip share the miss by their ranges, as far as they can.
fn missed(
    fleet: &Fleet,
    outcome: &Outcome,
    (period, trip): (usize, &Contingency),
    corner: usize,
) -> Outcome {
    let (mut missed, mut left) = (outcome.clone(), 0.0);
    for (at, (member, setpoints)) in fleet.members.iter().zip(&mut missed.setpoints).enumerate() {
        let miss = member.summary.periods[period].miss.unwrap();
        let end = |[under, over]: [f64; 2], bit: usize| [-under, over][corner >> bit & 1];
        setpoints[period][0] += end(miss.p_mw, at);
        setpoints[period][1] += end(miss.q_mvar, AREAS + at);
        left += end(miss.p_mw, at);
    }
    let outputs = &mut missed.periods[period].generation;
    for _ in 0..outputs.len() {
        let range = |row: usize| fleet.outlooks[period].output_range(&fleet.case, row);
        let has_room = |row: &usize| {
            let room = range(*row)[usize::from(left > 0.0)] - outputs[*row].re;
            room * left.signum() > 1e-9 && !trip.generators.contains(row)
        };
        let open = Vec::from_iter((0..outputs.len()).filter(has_room));
        let share = left / open.iter().map(|row| range(*row)[1]).sum::<f64>();
        for row in open {
            let [least, most] = range(row);
            let output = (outputs[row].re + share * most).clamp(least, most);
            left -= output - std::mem::replace(&mut outputs[row].re, output);
        }
    }
    missed
}

/// Each limit that some miss passes by more than the outcome admits. It may be of the same day with idle buses added.
fn unsaid(fleet: &Fleet, outcome: &Outcome) -> Vec<String> {
    let (case, mut outcome, mut all) = (&fleet.case, outcome.clone(), Vec::new());
    (outcome.periods.iter_mut()).for_each(|it| it.voltages.truncate(case.buses.len()));
    let intact = Contingency::default();
    for period in 0..fleet.outlooks.len() {
        for trip in fleet.rules.contingencies.iter().chain([&intact]) {
            let Some(exact) = with_q_limits(fleet, &outcome, period, trip, None) else {
                continue;
            };
            for corner in 0..1 << (2 * AREAS) {
                let missed = missed(fleet, &outcome, (period, trip), corner);
                let at = format!("period {period}, trip {:?}, corner {corner}", trip.name);
                let flow = with_q_limits(fleet, &missed, period, trip, None);
                for (row, mva) in flow
                    .iter()
                    .flat_map(|it| it.loadings_mva.iter().enumerate())
                {
                    let branch = &case.branches[row];
                    let after_trips = branch.rate_c_mva.filter(|_| trip != &intact);
                    let rating = after_trips.unwrap_or(branch.rate_mva);
                    let said = (outcome.shortages.iter()).find(|it| it.branch as usize == row + 1);
                    let most =
                        rating * said.map_or(SECURE, |it| 1.01 * it.loading_mva / it.rating_mva);
                    let is_overloaded = exact.loadings_mva[row] > (SECURE - ROUNDING) * rating;
                    if *mva > most + ROUNDING * rating && !is_overloaded {
                        all.push(format!("{at}: branch {row} has {mva} of {rating}"));
                    }
                }
                let limited = (trip == &intact)
                    .then(|| with_q_limits(fleet, &missed, period, trip, Some((&[], 0))));
                let voltages = limited.flatten().map_or(Vec::new(), |it| it.voltages_pu);
                for (bus, pu) in case.buses.iter().zip(voltages) {
                    let is_said = outcome.voltage_shortages.iter().any(|it| it.bus == bus.id);
                    if (bus.v_min - pu).max(pu - bus.v_max) > ROUNDING_PU && !is_said {
                        all.push(format!("{at}: bus {} has {pu}", bus.id));
                    }
                }
            }
        }
    }
    all
}

/// Fails with each day's first fault.
fn for_days(seeds: std::ops::Range<u64>, faults: impl Fn(u64) -> Vec<String> + Sync) {
    let first = |seed| Some(format!("{seed}: {}", faults(seed).first()?));
    let all: Vec<_> = seeds.into_par_iter().filter_map(first).collect();
    assert!(all.is_empty(), "{}", all.join("\n"));
}

/// A day that is secure with each area at its worst has room to spare, since its own plant can give that much.
fn kept(fleet: &Fleet, outcome: &Outcome) -> Vec<String> {
    let mut faults = unsaid(fleet, outcome);
    if outcome.violations.is_none() && outcome.security.unsecured().next().is_none() {
        faults.extend(outcome.shortages.iter().map(|it| format!("{it:?}")));
    }
    faults
}

#[test]
fn no_stated_error_passes_a_limit() {
    for_days(0..60, |seed| kept(&day(seed), &day(seed).solve()));
}

#[test]
fn on_hundreds_more_none_is_passed_unsaid() {
    for_days(60..900, |seed| unsaid(&day(seed), &day(seed).solve()));
}

#[test]
fn nor_with_other_ratings_dc_lines_and_trips_of_several_elements() {
    for_days(0..200, |seed| {
        unsaid(&mixed_day(seed), &mixed_day(seed).solve())
    });
    for_days(0..10, |seed| {
        unsaid(&mixed_day(seed), &enlarged(mixed_day(seed), 0).solve())
    });
}

#[test]
fn a_large_grid_is_as_safe() {
    for_days(0..20, |seed| {
        kept(&day(seed), &enlarged(day(seed), 0).solve())
    });
}

#[test]
fn a_stopgap_names_all_that_it_lacks() {
    for_days(0..40, |seed| {
        let mut fleet = day(seed);
        fleet.rules.contingencies.clear();
        unsaid(&fleet, &fleet.solve_roughly())
    });
}

/// The planted fault is a solve that was told of no errors.
#[test]
fn the_power_flow_shows_a_schedule_with_no_room() {
    let is_caught = |seed: &u64| {
        let mut blind = day(*seed);
        let periods = (blind.members.iter_mut()).flat_map(|it| &mut it.summary.periods);
        periods.for_each(|it| it.miss = None);
        !unsaid(&day(*seed), &blind.solve()).is_empty()
    };
    assert!((0..20).into_par_iter().filter(is_caught).count() >= 10);
}
