//! A summary's `miss`, against power flows at the edges of its set and of the stated errors.

use std::f64::consts::TAU;
use std::sync::LazyLock;

use certificate::Certified;
use dispatcher::dispatch;
use grid::{Area, Complex, Conditions, Day, ForecastError};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use summary::Miss;
use synthetic::{AreaKind, AreaSpec};

use crate::judge::{extremes, full, on_the_edge};

const PERIODS: usize = 8;
const ANGLES: u32 = 16;

/// Two hours from this one.
fn day(kind: AreaKind, seed: u64, hour: i32) -> Day {
    let mut spec = AreaSpec::of_kind(kind, seed, 600);
    spec.forecast_error = Some(ForecastError {
        load: 0.05,
        solar: 0.1,
    });
    let area = Area::parse(&spec.files(96)).unwrap();
    let start = area.forecast.start + grid::PERIOD * (4 * hour);
    area.day(&Conditions::new(start, PERIODS)).unwrap()
}

/// For each period, how far some errors move the exchange of some dispatches, in MVA.
fn moves(day: &Day, certified: &Certified) -> Vec<Vec<Complex>> {
    let (summary, mut all) = (certified.summary(), vec![Vec::new(); day.periods]);
    for voltage in day.band {
        let edges = (0..4).flat_map(|seed| {
            let rows = on_the_edge(summary, &mut ChaCha8Rng::seed_from_u64(seed));
            let exchanges = Vec::from_iter(rows.iter().map(|it| [it[0], it[1]]));
            let outputs = dispatch(day, summary, certified.evidence(), &exchanges, voltage);
            outputs.unwrap().into_iter().enumerate()
        });
        let corners = extremes(day, certified, voltage).into_iter();
        for (period, outputs) in corners.map(|it| (it.0, it.2)).chain(edges) {
            let figures = day.period(period);
            let exchange = |figures| day.solve(figures, &outputs, voltage).unwrap().0;
            let planned = exchange(&figures);
            let lacks = day.shortfall_within(period, |it| outputs[it].re);
            let weathers = [(&lacks, -1.0), (&figures.surplus, 1.0)];
            for ((weather, sign), step) in (0..ANGLES).flat_map(|it| weathers.map(|own| (own, it)))
            {
                let mut erring = figures.clone();
                let way = Complex::cis(TAU * f64::from(step) / f64::from(ANGLES));
                for (bus, fixed) in erring.fixed.iter_mut().enumerate() {
                    *fixed +=
                        way * figures.uncertainty[bus] + sign * weather.get(bus).unwrap_or(&0.0);
                }
                let moved = day.solve(&erring, &outputs, voltage).unwrap().0 - planned;
                all[period].push(moved * day.network.base_mva);
            }
        }
    }
    all
}

/// As the scheduler takes it: a box, widened by the loads' disc.
fn is_within(moved: Complex, miss: &Miss) -> bool {
    let beyond = |own: f64, ways: [f64; 2]| {
        (own.abs() - (ways[usize::from(own > 0.0)] - miss.of_loads_mva)).max(0.0)
    };
    beyond(moved.re, miss.p_mw).hypot(beyond(moved.im, miss.q_mvar)) <= miss.of_loads_mva
}

/// The sum of its misses over that of the worst moves: P under and over, and then Q. None may be too small.
fn overstated(kind: AreaKind, seed: u64, hours: &[i32]) -> [f64; 4] {
    let (mut claimed, mut worst) = ([0.0; 4], [0.0; 4]);
    for &hour in hours {
        let day = day(kind, seed, hour);
        let certified = full(&day).unwrap();
        for (period, moves) in certified
            .summary()
            .periods
            .iter()
            .zip(moves(&day, &certified))
        {
            let miss = period.miss.unwrap();
            let outside = moves.iter().find(|it| !is_within(**it, &miss));
            assert_eq!(outside, None, "{kind:?} {seed} at {hour}: {miss:?}");
            let sides = [-Complex::ONE, Complex::ONE, -Complex::I, Complex::I];
            for (at, (side, own)) in sides
                .iter()
                .zip([miss.p_mw, miss.q_mvar].concat())
                .enumerate()
            {
                claimed[at] += own;
                worst[at] += moves.iter().map(|it| (it / side).re).fold(0.0, f64::max);
            }
        }
    }
    std::array::from_fn(|at| claimed[at] / worst[at])
}

/// A windy night, two sunny hours and an evening.
static ORDINARY: LazyLock<[[f64; 4]; 3]> = LazyLock::new(|| {
    [AreaKind::Radial, AreaKind::Rings, AreaKind::Congested]
        .map(|it| overstated(it, 1, &[3, 9, 12, 18]))
});

#[test]
fn an_ordinary_areas_miss_of_p_is_near_the_worst_that_a_power_flow_shows() {
    let found = *ORDINARY;
    assert!(
        found.iter().all(|it| it[0].max(it[1]) <= 1.3),
        "{found:.2?}"
    );
}

#[test]
#[should_panic = "miss-overstates-q"]
fn so_is_its_miss_of_q() {
    let found = *ORDINARY;
    assert!(
        found.iter().all(|it| it[2].max(it[3]) <= 1.3),
        "miss-overstates-q: {found:.2?}"
    );
}

#[test]
fn no_kind_of_area_moves_by_more_than_its_miss() {
    use AreaKind::*;
    for kind in [WeakFeeders, LongLv, WideBand, CityMesh, FewDevices, Depots] {
        assert!(overstated(kind, 3, &[9]).iter().all(|it| *it >= 1.0));
    }
}
