//! No bound cuts off a state, and each is the same wherever and whenever it is found.

use std::array::from_fn;

use grid::lanes::{F32s, Level, dispatch};
use grid::testing::random_day;
use grid::{Complex, Kind, Limit};
use num_complex::Complex32;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use summary::polygon::{Polygon, dot};

use super::{SEEDS, Sample, confine, strained};
use crate::bound::prices::Prices;
use crate::polygon::{Curve, cut};
use crate::search::care::{Care, Progress, Strain};
use crate::{Bounder, Hint, Hinted, LANES, Lines, Loops, MOST_STAGES, Problem};

#[test]
fn short_loops_price_each_line_as_the_trees_loops_do() {
    let mut shortened = 0;
    for seed in 0..SEEDS {
        let lines = Lines::new(&random_day(seed, 1), &[], 0.0, Care::Patient).unwrap();
        let prices = Vec::from_iter((0..lines.loops.len()).map(|it| F32s::splat((1 << it) as f32)));
        let by_line = |paths: &[Vec<(usize, f32)>], prices: &[F32s]| {
            let mut sums = vec![0.0; lines.core_lines];
            for (path, price) in paths.iter().zip(prices) {
                path.iter()
                    .for_each(|&(line, sign)| sums[line] += sign * price.0[0]);
            }
            sums
        };
        let ceilings = vec![Default::default(); lines.core_lines];
        let short = dispatch!(simd => Loops::new(&lines, &ceilings, true).prices(simd, &prices));
        assert_eq!(
            by_line(lines.short_loops(), &short),
            by_line(&lines.loops, &prices)
        );
        shortened += usize::from(short != prices);
    }
    assert!(shortened > 5, "{shortened} networks have shorter loops");
}

/// From none of the hanging lines to all of them, but for the interface's own.
pub const SHARES: [f64; 3] = [0.0, 0.3, 2.0];

/// One towards each of sixteen directions, from the sample that goes furthest.
pub fn hints(
    samples: &[Sample],
    mut prices: impl FnMut() -> Vec<(Limit, f32)>,
) -> [(Hint, &[Complex32]); LANES] {
    from_fn(|step| {
        let direction = Complex::cis(0.39 * step as f64);
        let along = |it: &&Sample| dot(direction, it.solution.exchange);
        let best = samples.iter().max_by(|a, b| along(a).total_cmp(&along(b)));
        let hint = Hint {
            direction: [direction.re as f32, direction.im as f32],
            end: 0,
            prices: prices(),
        };
        (hint, &best.unwrap().outputs[..])
    })
}

#[test]
fn no_price_in_a_lateral_cuts_off_a_state_and_many_bounds_touch_one() {
    let mut touching = 0;
    for seed in 0..4 * SEEDS {
        let (mut day, samples) = strained(seed, [1, 2, 30][seed as usize % 3], [0.0, 1e-9]);
        let (period, random) = (
            confine(&mut day, &samples),
            &mut ChaCha8Rng::seed_from_u64(seed),
        );
        // As for a plant with no inverter's rating, which only its forecast limits.
        for device in day.devices.iter_mut().filter(|it| it.kind == Kind::Solar) {
            (device.p_max, device.s_max) = (f64::INFINITY, f64::INFINITY);
        }
        let bounder = Bounder::with_laterals(&day, 2.0).unwrap();
        let hints = hints(&samples, || random_prices(random));
        let hints = Vec::from_iter(hints.iter().map(|(hint, outputs)| (hint, *outputs)));
        let (curves, ..) = bounder.curves(&bounder.problem(&period, &[], 0.0), &hints);
        assert!(curves.iter().all(|it| it.bound.is_finite()), "seed {seed}");
        let excesses = (curves.iter())
            .flat_map(|curve| samples.iter().map(|it| curve.excess(it.solution.exchange)));
        let most = excesses.fold(f64::MIN, f64::max);
        assert!(most <= 0.0, "seed {seed}: a bound cuts off {most}");
        touching += usize::from(most > -1e-4 && !bounder.lines.laterals.list.is_empty());
    }
    assert!(touching > 100, "{touching} touch");
}

#[test]
fn a_bound_does_not_depend_on_those_found_before_it() {
    for (seed, care) in (0..SEEDS).flat_map(|it| [(it, Care::Usual), (it, Care::Patient)]) {
        let (day, samples) = strained(seed, 20, [0.05, 0.02]);
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let [used, fresh] =
            [(); 2].map(|()| Bounder::with_care(&day, SHARES[seed as usize % 3], care).unwrap());
        let period = day.period(0);
        let bounds = |bounder: &Bounder, hints: &[(Hint, &[Complex32])]| {
            let problem = bounder.problem(&period, &[], 0.0);
            let hints = Vec::from_iter(hints.iter().map(|(hint, outputs)| (hint, *outputs)));
            // Another thread may take the first pass's working space, so the careful one can't count on it.
            let careful = careful_curves(bounder, &problem, &hints);
            format!("{careful:?} {:?}", bounder.curves(&problem, &hints))
        };
        let [before, own] = [(); 2].map(|()| hints(&samples, || random_prices(random)));
        bounds(&used, &before);
        assert_eq!(
            bounds(&used, &own[3..9]),
            bounds(&fresh, &own[3..9]),
            "seed {seed}"
        );
    }
}

#[test]
fn a_disputed_side_is_drawn_in_and_cuts_off_no_state() {
    let mut tighter = 0;
    for seed in 0..SEEDS {
        let (day, samples) = strained(seed, 20, [0.0, 0.02]);
        let (bounder, period) = (Bounder::in_full(&day).unwrap(), day.period(0));
        let hints = hints(&samples, Vec::new);
        let hints = Vec::from_iter(hints.iter().map(|(hint, outputs)| (hint, *outputs)));
        let side = Complex::cis(seed as f64);
        let [usual, disputed] = [&[][..], &[side]].map(|disputed| {
            let guide = (&hints[..], &Polygon(Vec::new()));
            let (_, hull) = bounder.enclose(&period, &[], guide, 0.0, disputed);
            let reaches = hull
                .0
                .iter()
                .map(|&it| dot(side, it) / day.network.base_mva);
            reaches.fold(f64::MIN, f64::max)
        });
        let holds = |it: &Sample| dot(side, it.solution.exchange) <= disputed;
        assert!(samples.iter().all(holds), "seed {seed}");
        assert!(disputed <= usual + 1e-12, "seed {seed}");
        tighter += u64::from(disputed < usual - 1e-5);
    }
    assert!(tighter > SEEDS / 2, "{tighter} are tighter");
}

pub fn random_prices(random: &mut impl Rng) -> Vec<(Limit, f32)> {
    let price = |limit: fn(usize) -> Limit| {
        (
            limit(random.random_range(0..14)),
            random.random_range(-0.02..0.2),
        )
    };
    [Limit::HighVoltage, Limit::LowVoltage, Limit::Current]
        .map(price)
        .into()
}

#[test]
fn the_careful_pass_goes_on_while_a_wide_gap_closes_or_its_bounds_come_nearer() {
    let spiked = |tip: f64| {
        let corners = [
            (0.0, 0.0),
            (1.0, 0.0),
            (1.0, 1.0),
            (0.51, 1.0),
            (0.5, 1.0 + tip),
            (0.49, 1.0),
            (0.0, 1.0),
        ];
        Polygon(corners.map(|(p, q)| Complex::new(p, q)).into())
    };
    // Each stage leaves a tip, and its bound passes some way beyond that.
    let goes_on_in = |strain, care, stages: &[(f64, f64)]| {
        let outline = spiked(0.0);
        let mut progress = Progress::new(care, strain, &spiked(0.2), &outline);
        let stage = |&(tip, room): &(f64, f64)| {
            let curve = Curve {
                direction: Complex::I,
                curvature: 0.0,
                origin: Complex::ZERO,
                bound: 1.0 + tip + room,
            };
            progress.goes_on(&[curve], &spiked(tip))
        };
        Vec::from_iter(stages.iter().map(stage))
    };
    let goes_on = |care, stages: &[(f64, f64)]| goes_on_in(Strain::StreetGrid, care, stages);
    let stalled = [(0.2, 0.0), (0.07, 0.0), (0.07, 0.0), (0.04, 0.0)];
    assert_eq!(goes_on(Care::Patient, &stalled), [true, true, true, false]);
    assert_eq!(
        goes_on(Care::Usual, &[(0.19, 0.0), (0.189, 0.0)]),
        [true, false]
    );
    assert_eq!(goes_on(Care::Usual, &[(0.1, 0.0)]), [false]);
    let nearing = [(0.2, 0.1), (0.2, 0.15), (0.2, 0.02), (0.2, 0.02)];
    assert_eq!(
        goes_on_in(Strain::Ordinary, Care::Usual, &nearing),
        [true, true, true, false]
    );
    // A street grid's prices get a stage more to move the gap.
    let waiting = [&nearing[..], &nearing[3..]].concat();
    assert_eq!(
        goes_on(Care::Usual, &waiting),
        [true, true, true, true, false]
    );
}

/// The long sum would add its own allowance, which the bounds of evidence 4 leave no room for.
#[test]
fn a_priced_limit_adds_its_bound_outside_the_long_sum() {
    let lines = Lines::new(&random_day(1, 1), &[], 0.0, Care::Patient).unwrap();
    let (mut prices, end) = (Prices::new(&lines), &lines.ends[0][0]);
    prices.price_limit(3, end, 2.0);
    assert_eq!(prices.constant(3), 2.0 * f64::from(end.bound));
}

/// Those of two stages.
pub fn careful_curves(bounder: &Bounder, problem: &Problem, hints: &[Hinted]) -> Vec<Curve> {
    staged_curves(bounder, problem, hints, 2)
}

pub fn staged_curves(
    bounder: &Bounder,
    problem: &Problem,
    hints: &[Hinted],
    stages: usize,
) -> Vec<Curve> {
    let (mut all, mut done) = (Vec::new(), 0);
    bounder.refine(problem, hints, |curves| {
        all.extend(curves);
        done += 1;
        done < stages
    });
    all
}

/// The furthest that any state is beyond a bound for its own end of the band. Both lists alternate between the ends.
pub fn most_excess(curves: &[Curve], samples: &[Sample]) -> f64 {
    let counted = curves
        .iter()
        .enumerate()
        .filter(|it| it.1.bound.is_finite());
    let excesses = counted.flat_map(|(index, curve)| {
        let own = samples.iter().skip(index % 2).step_by(2);
        own.map(|it| curve.excess(it.solution.exchange))
    });
    excesses.fold(f64::MIN, f64::max)
}

/// With few states the limits leave little else, so the bounds close in on those.
#[test]
fn no_careful_bound_cuts_off_a_state_and_many_come_closer_than_the_first() {
    let (mut closer, mut touching, mut rated) = (0, 0, 0);
    for seed in 0..2 * SEEDS {
        let margin = [1e-9, 0.02][seed as usize % 2];
        let (mut day, samples) = strained(seed, [1, 2, 30][seed as usize % 3], [0.0, margin]);
        let period = confine(&mut day, &samples);
        let share = SHARES[seed as usize / 6 % 3];
        let bounder = Bounder::with_laterals(&day, share).unwrap();
        let problem = bounder.problem(&period, &[], 0.0);
        let exchanges = Vec::from_iter(samples.iter().map(|it| it.solution.exchange));
        let hints = hints(&samples, Vec::new);
        let hints = Vec::from_iter(hints.iter().map(|(hint, outputs)| (hint, *outputs)));
        let loose = Polygon::within(problem.flows.exchange.iter().copied());
        let first = cut(loose, &bounder.curves(&problem, &hints).0);
        let curves = careful_curves(&bounder, &problem, &hints);
        let excesses =
            (curves.iter()).flat_map(|curve| exchanges.iter().map(|&it| curve.excess(it)));
        let most = excesses.fold(f64::MIN, f64::max);
        assert!(most <= 0.0, "seed {seed}: a bound cuts off {most}");
        touching += usize::from(most > -1e-4);
        let most = most_excess(
            &staged_curves(&bounder, &problem, &hints, MOST_STAGES),
            &samples,
        );
        assert!(most <= 0.0, "seed {seed}: a later stage cuts off {most}");

        let tangents = problem.feed_tangents(&Vec::from_iter(exchanges.iter().map(|it| it * 9.0)));
        let excesses = tangents
            .iter()
            .flat_map(|it| exchanges.iter().map(|&point| it.excess(point)));
        let most = excesses.fold(f64::MIN, f64::max);
        assert!(
            most <= 0.0,
            "seed {seed}: the feed's rating cuts off {most}"
        );
        rated += usize::from(most > -1e-3);

        let both = |bounder: &Bounder| {
            let problem = bounder.problem(&period, &[], 0.0);
            let first = bounder.curves(&problem, &hints);
            format!("{first:?} {:?}", careful_curves(bounder, &problem, &hints))
        };
        let unfused = Bounder {
            level: Level::baseline(),
            ..Bounder::with_laterals(&day, share).unwrap()
        };
        assert_eq!(both(&bounder), both(&unfused), "seed {seed}");
        let second = cut(first.clone(), &curves);
        closer += usize::from(second.area() < 0.95 * first.area());
    }
    assert!(
        closer > 80 && touching > 200 && rated > 0,
        "{closer} closer, {touching} touch, and {rated} reach the feed's rating"
    );
}
