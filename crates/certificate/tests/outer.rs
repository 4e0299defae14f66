//! Whatever its hints, the outer bound holds every exchange that Newton's method finds feasible.

mod sampling;

use flexgate_certificate::outer::{Bounder, Hint};
use grid::testing::random_day;
use grid::{Complex, Day, Limit};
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
        let (day, end) = (random_day(seed, 1), seed as usize % 2);
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let directions = (0..11).map(|step| Complex::cis(0.57 * f64::from(step)));
        let points: Vec<(Complex, Point)> = directions
            .filter_map(|direction| Some((direction, climb(random, &day, end, direction)?)))
            .collect();
        let bounder = Bounder::new(&day).unwrap();
        let loose = beyond(&bounder.facets(0, &[]), &points);
        assert!(
            loose <= 0.0,
            "seed {seed}: the loose bound cuts off {loose} MVA"
        );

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
            let tight = beyond(&bounder.facets(0, &hinted), &points);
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
    assert_eq!(bounder.facets(0, &hinted), bounder.facets(0, &[]));
}
