//! Whatever its hints, the outer bound holds every exchange that Newton's method finds feasible.

#[path = "../../certificate/tests/sampling/mod.rs"]
mod sampling;

use certificate::outer::Hint;
use flexgate_bounder::Bounder;
use grid::testing::{random_area, random_day};
use grid::{Area, AreaFiles, Complex, Conditions, Day, Limit};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sampling::{narrow, random_outputs, solve};

/// Feasible outputs, with their exchange in MVA.
type Point = (Vec<Complex>, Complex);

fn along(direction: Complex, point: &Point) -> f64 {
    (direction.conj() * point.1).re
}

/// Climbs along a direction by changing one device at a time. `None` if nothing feasible turns up.
fn climb(random: &mut impl Rng, day: &Day, end: usize, direction: Complex) -> Option<Point> {
    let (period, mut best) = (day.period(0), None::<Point>);
    for _ in 0..120 {
        let mut outputs = random_outputs(random, day, &period);
        if let Some((old, _)) = &best {
            let (index, share) = (
                random.random_range(0..old.len()),
                random.random_range(0.0..2.0_f64),
            );
            let moved = old[index] + (outputs[index] - old[index]) * share.min(1.0);
            outputs.clone_from(old);
            outputs[index] = moved;
        }
        let found = solve(day, &period, &outputs, day.band[end]);
        if let Some(found) = found.filter(|found| found.is_within_limits(&day.network)) {
            let point = (outputs, found.exchange * day.network.base_mva);
            if best
                .as_ref()
                .is_none_or(|best| along(direction, &point) > along(direction, best))
            {
                best = Some(point);
            }
        }
    }
    best
}

/// Prices on random limits, some of which the network doesn't have.
fn random_prices(random: &mut impl Rng) -> Vec<(Limit, f32)> {
    let price = |kind: usize| {
        let limit = [Limit::HighVoltage, Limit::LowVoltage, Limit::Current][kind % 3];
        (
            limit(random.random_range(0..16)),
            random.random_range(-0.02..0.2),
        )
    };
    (0..4).map(price).collect()
}

/// How far the farthest point lies beyond a facet.
fn beyond(facets: &[[f64; 3]], points: &[(Complex, Point)]) -> f64 {
    let excess = |&[p, q, bound]: &[f64; 3]| {
        points
            .iter()
            .map(move |(_, point)| along(Complex::new(p, q), point) - bound)
    };
    facets.iter().flat_map(excess).fold(f64::MIN, f64::max)
}

#[test]
fn no_hint_cuts_off_a_feasible_exchange() {
    let (mut judged, mut tightened) = (0, 0);
    for seed in 0..120 {
        let (mut day, end) = (random_day(seed, 1), seed as usize % 2);
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let directions = (0..11).map(|step| Complex::cis(0.57 * f64::from(step)));
        let points: Vec<(Complex, Point)> = directions
            .filter_map(|direction| Some((direction, climb(random, &day, end, direction)?)))
            .collect();
        let loose = beyond(
            &Bounder::new(&day).unwrap().facets(&day.period(0), &[], 0.0),
            &points,
        );
        assert!(
            loose <= 0.0,
            "seed {seed}: the loose bound cuts off {loose} MVA"
        );

        // The points are feasible at one end only, and a hint's bound uses both.
        day.band = [day.band[end]; 2];
        let bounder = Bounder::new(&day).unwrap();
        let outputs: Vec<_> = points.iter().map(|(_, point)| narrow(&point.0)).collect();
        for is_priced in [false, true] {
            let hint = |(direction, _): &(Complex, Point)| Hint {
                direction: [direction.re as f32, direction.im as f32],
                end,
                prices: if is_priced {
                    random_prices(random)
                } else {
                    Vec::new()
                },
            };
            let hints: Vec<Hint> = points.iter().map(hint).collect();
            let hinted: Vec<_> = hints
                .iter()
                .zip(outputs.iter().map(Vec::as_slice))
                .collect();
            let tight = beyond(&bounder.facets(&day.period(0), &hinted, 0.0), &points);
            assert!(tight <= 0.0, "seed {seed}: the hints cut off {tight} MVA");
            tightened += usize::from(!is_priced && tight > 0.5 * loose);
        }
        judged += usize::from(!points.is_empty());
    }
    assert!(
        judged > 80 && tightened > 40,
        "{judged} networks judged, and {tightened} tightened"
    );
}

#[test]
fn hints_that_are_not_numbers_leave_the_loose_bound() {
    let day = random_day(1, 1);
    let bounder = Bounder::new(&day).unwrap();
    let outputs = narrow(&day.period(0).plan);
    let hint = |direction, price| Hint {
        direction,
        end: 7,
        prices: vec![(Limit::LowVoltage(1), price)],
    };
    let hints = [
        hint([0.0; 2], 1.0),
        hint([f32::NAN, 1.0], 1.0),
        hint([1.0, 0.0], f32::INFINITY),
    ];
    let hinted: Vec<_> = hints.iter().map(|hint| (hint, &outputs[..])).collect();
    assert_eq!(
        bounder.facets(&day.period(0), &hinted, 0.0),
        bounder.facets(&day.period(0), &[], 0.0)
    );
}

/// A random network without devices, and its exchange at each end of the band.
fn rigid_day(seed: u64) -> Option<(Day, [Complex; 2])> {
    let files = AreaFiles {
        devices: None,
        ..random_area(seed)
    };
    let area = Area::parse(&files).unwrap();
    let day = area.day(&Conditions::new(area.forecast.start, 1)).unwrap();
    let exchange = |voltage| {
        let found = solve(&day, &day.period(0), &[], voltage)?;
        found
            .is_within_limits(&day.network)
            .then_some(found.exchange * day.network.base_mva)
    };
    let exchanges = [exchange(day.band[0])?, exchange(day.band[1])?];
    Some((day, exchanges))
}

/// The least and the most room that hints in twenty directions leave round an exchange.
fn room(
    day: &Day,
    exchange: Complex,
    tolerance_mva: f64,
    mut prices: impl FnMut() -> Vec<(Limit, f32)>,
) -> [f64; 2] {
    let hint = |step: u8| {
        let (sine, cosine) = (0.314 * f32::from(step)).sin_cos();
        Hint {
            direction: [cosine, sine],
            end: 0,
            prices: prices(),
        }
    };
    let hints: Vec<Hint> = (0..20).map(hint).collect();
    let hinted: Vec<_> = hints.iter().map(|hint| (hint, &[][..])).collect();
    let facets = Bounder::new(day)
        .unwrap()
        .facets(&day.period(0), &hinted, tolerance_mva);
    let rooms = facets
        .iter()
        .map(|[p, q, bound]| bound - p * exchange.re - q * exchange.im);
    [
        rooms.clone().fold(f64::MAX, f64::min),
        rooms.fold(f64::MIN, f64::max),
    ]
}

/// With one feasible state and every limit binding there, no term has slack to hide an error.
#[test]
fn the_bound_closes_in_on_an_only_exchange_and_never_passes_it() {
    let (mut radial, mut meshed) = (0, 0);
    for seed in 0..400 {
        let Some((mut day, [exchange, _])) = rigid_day(seed) else {
            continue;
        };
        day.band[1] = day.band[0];
        let voltages = solve(&day, &day.period(0), &[], day.band[0])
            .unwrap()
            .voltages;
        for (bus, voltage) in day.network.buses.iter_mut().zip(&voltages) {
            (bus.v_min, bus.v_max) = (voltage.norm() - 1e-9, voltage.norm() + 1e-9);
        }
        for branch in &mut day.network.branches {
            let currents = branch
                .two_port()
                .currents(voltages[branch.from], voltages[branch.to]);
            branch.limits = currents.map(|current| current.norm() + 1e-9);
        }
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let [least, most] = room(&day, exchange, 0.0, || random_prices(random));
        assert!(least >= 0.0, "seed {seed}: the bound cuts off {least} MVA");
        assert!(most < 0.005, "seed {seed}: the bound is {most} MVA away");
        *(if day.network.core > 1 {
            &mut meshed
        } else {
            &mut radial
        }) += 1;
    }
    assert!(
        radial > 100 && meshed > 100,
        "{radial} radial and {meshed} meshed networks"
    );
}

#[test]
fn a_tolerance_keeps_an_exchange_that_neither_end_of_the_band_makes_exactly() {
    let banded = (0..100)
        .filter_map(rigid_day)
        .filter(|(day, _)| day.band[0] < day.band[1]);
    let mut judged = 0;
    for (day, [low, high]) in banded {
        let [least, _] = room(
            &day,
            (low + high) / 2.0,
            (high - low).norm() / 2.0,
            Vec::new,
        );
        assert!(least >= 0.0, "{}: the bound cuts off {least} MVA", day.area);
        judged += 1;
    }
    assert!(judged > 30, "{judged} networks judged");
}
