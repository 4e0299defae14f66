//! Holds the deviations, the tube and the exchange against Newton's method.

use grid::Complex;

use super::cases::{Blend, Case, RESPONDING};
use crate::network::RatedFlow;
use crate::numbers::{Disc, Interval, Region};
use crate::physics::state::State;
use crate::physics::{Blends, ByTerm, Exchanges};

/// What Newton's method may be off by.
const SLACK: f64 = 2e-7;

impl Blend {
    /// Each term's part, with its weight.
    pub fn weigh<'a, T>(&self, terms: &'a ByTerm<T>) -> Vec<(f64, &'a T)> {
        let (weights, t) = (&self.weights, self.t);
        let mut parts = vec![(1.0, &terms.misfits)];
        parts.extend(
            terms
                .errors
                .iter()
                .flat_map(|(&k, both)| both.each_ref().map(|it| (weights[k], it))),
        );
        parts.extend(
            terms
                .vertices
                .iter()
                .map(|(&k, it)| (4.0 * t * (1.0 - t) * weights[k], it)),
        );
        for (&[j, k], ends) in &terms.edges {
            parts.extend(
                [1.0 - t, t]
                    .map(|it| it * weights[j] * weights[k])
                    .into_iter()
                    .zip(ends),
            );
        }
        parts
    }

    /// The blend of some figure of the states.
    pub fn mean(&self, blends: &Blends, figure: impl Fn(&State) -> Complex) -> Complex {
        let own = |[low, high]: &[State; 2]| figure(low) * (1.0 - self.t) + figure(high) * self.t;
        blends
            .states
            .iter()
            .map(|(&k, ends)| own(ends) * self.weights[k])
            .sum()
    }
}

fn holds(interval: Interval, value: f64) -> bool {
    (interval.low - SLACK..interval.high + SLACK).contains(&value)
}

#[test]
fn each_voltage_and_current_is_within_its_deviations_and_the_tube() {
    assert!(confirmed_of(0..300) > 270);
}

#[test]
fn so_they_are_where_injections_follow_the_voltage() {
    let confirmed = confirmed_of(RESPONDING);
    assert!(confirmed > 120, "{confirmed}");
}

fn confirmed_of(seeds: std::ops::Range<u64>) -> usize {
    let confirmed = seeds.filter(|&seed| {
        let (case, mut random) = Case::new(seed);
        let verdict = case.with_blends(|blends| {
            let (network, mut tube) = (blends.network, Default::default());
            let (sweeper, ..) = blends.enclose(case.effort, &mut tube)?;
            let (deviations, _) = blends.follow((&tube, &sweeper), |y| y);
            for blend in (0..40).map(|_| case.blend(&mut random)) {
                let (voltages, parts) = (case.solve(&blend).voltages, blend.weigh(&deviations));
                let scaled = |bus: usize| match voltages.get(bus) {
                    Some(own) => own / case.day.flow.factor.no_load[bus],
                    None => voltages[0],
                };
                for bus in 0..voltages.len() {
                    let y_w =
                        scaled(bus).norm_sqr() - blend.mean(blends, |it| it.squares[bus].into()).re;
                    let bound: Interval = parts.iter().map(|&(weight, y)| y.w[bus] * weight).sum();
                    assert!(
                        holds(bound, y_w),
                        "seed {seed}, bus {bus}: {y_w} for {bound:?} at {blend:?}"
                    );
                    // The tube takes the gaps as a whole, and so may be the narrower.
                    let inside = if case.day.responds() {
                        [y_w; 2]
                    } else {
                        [bound.low, bound.high]
                    };
                    assert!(inside.iter().all(|&it| holds(tube.0[bus].w, it)));
                }
                for (rating, end) in network.ratings.iter().zip([0, 1].into_iter().cycle()) {
                    let own = &case.day.network.branches[rating.branch];
                    let current = own
                        .two_port()
                        .currents(voltages[own.from], voltages[own.to])[end];
                    let blended = blend.mean(blends, |it| {
                        network.rated(rating, &it.f, &it.squares).centre
                    });
                    let moved = current * scaled(rating.frame).conj() - blended * own.limits[end];
                    if let RatedFlow::Branch(alpha) = rating.flow {
                        let width = tube.0[rating.frame];
                        let most = alpha.size() * width.f + rating.beta.size() * width.w.size();
                        assert!(
                            moved.norm() <= most * own.limits[end] + SLACK,
                            "seed {seed}"
                        );
                    }
                    let bound: Region = (parts.iter().filter(|it| it.0 > 0.0))
                        .map(|(weight, y)| {
                            y.rated(network, rating)
                                .times(Disc::from(weight * own.limits[end]))
                        })
                        .sum();
                    for direction in
                        (0..4).map(|it| Complex::cis(f64::from(it) * std::f64::consts::FRAC_PI_4))
                    {
                        let is_held =
                            holds(bound.along(Disc::of(direction)), (moved * direction).re);
                        assert!(
                            is_held,
                            "seed {seed}, {}: {moved} for {bound:?} at {blend:?}",
                            own.name
                        );
                    }
                }
            }
            Ok(())
        });
        verdict.is_ok()
    });
    confirmed.count()
}

#[test]
fn the_exchange_and_its_drift_are_within_their_bounds_at_any_voltage_of_each_busbar() {
    let (mut used, mut allowed) = (0.0, 0.0);
    for seed in (0..300).chain(RESPONDING) {
        let (case, mut random) = Case::new(seed);
        let Ok(exchange) =
            case.with_blends(|it| it.confirm(true, case.effort, &mut Default::default()))
        else {
            continue;
        };
        let (own, exchange) = (exchange.clone(), Exchanges(vec![exchange]));
        for _ in 0..20 {
            let blend = case.blend(&mut random);
            // Each busbar draws what it would if all stood at its voltage.
            let [mut on_forecast, mut with_error] = [Complex::ZERO; 2];
            for busbar in 0..case.day.split_busbars.len().max(1) {
                let drawn = |blend: &Blend| {
                    let found = case.solve(blend);
                    case.day.by_busbar(&(found.exchange, found.voltages))[busbar]
                };
                let own = Blend {
                    t: case.blend(&mut random).t,
                    ..blend.clone()
                };
                on_forecast += drawn(&own.on_forecast());
                with_error += drawn(&own);
            }
            let (weights, slack) = (&blend.weights, SLACK * case.day.network.base_mva);
            for normal in (0..8).map(|it| Complex::cis(f64::from(it) * std::f64::consts::FRAC_PI_4))
            {
                let along = |value: Complex| (normal.conj() * value).re;
                let flat: f64 = own
                    .states
                    .keys()
                    .map(|&k| weights[k] * exchange.vertex(k, normal).low)
                    .sum();
                let edge = |&[j, k]: &[usize; 2]| {
                    weights[j] * weights[k] * exchange.edge([j, k], normal).low
                };
                let bent: f64 = own.terms.edges.keys().map(edge).sum();
                assert!(
                    along(on_forecast) > flat + bent - slack,
                    "seed {seed}, {normal}: {blend:?}"
                );
                assert!(
                    along(with_error - on_forecast) < exchange.drift(normal) + slack,
                    "seed {seed}"
                );
                let [low, high] = &case.cells.witnesses[0].outputs;
                if bent < 0.0
                    && case.day.band[0] == case.day.band[1]
                    && low == high
                    && !case.day.responds()
                {
                    (used, allowed) = (used + (flat - along(on_forecast)).max(0.0), allowed - bent);
                }
            }
        }
    }
    assert!(
        used > 0.85 * allowed,
        "blends sag by {used}, and their bounds by {allowed}"
    );
}
