//! The power flow and its limit checks, against an independent Newton solver on random networks.

use flexgate_grid::lanes::{C64s, F64s};
use flexgate_grid::testing::{newton, random_day};
use flexgate_grid::{Complex, Day, PowerFlow};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SEEDS: u64 = 400;
const LANES: usize = C64s::LANES;

/// For each lane, the injections with every device at one end of its active range, and random
/// reactive power.
fn cases(day: &Day, seed: u64) -> [Vec<Complex>; LANES] {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    std::array::from_fn(|lane| {
        let period = day.period(lane);
        let output = |(at, device): (usize, &flexgate_grid::Flexible)| {
            Complex::new(
                [period.p_min[at], period.p_max[at]][lane % 2],
                random.random_range(device.q_min..=device.q_max),
            )
        };
        day.injections(
            &period,
            &day.devices
                .iter()
                .enumerate()
                .map(output)
                .collect::<Vec<_>>(),
        )
    })
}

fn solve_lanes(
    day: &Day,
    cases: &[Vec<Complex>; LANES],
    interface: F64s,
) -> ([Option<Complex>; LANES], Vec<C64s>) {
    let mut injections = vec![C64s::ZERO; day.network.buses.len()];
    for (lane, case) in cases.iter().enumerate() {
        injections
            .iter_mut()
            .zip(case)
            .for_each(|(lanes, &power)| lanes.set_lane(lane, power));
    }
    let mut voltages = day.flow.cold_start_lanes();
    (
        day.flow.solve_lanes(
            &injections,
            interface,
            &mut voltages,
            PowerFlow::TOLERANCE,
            &mut Vec::new(),
        ),
        voltages,
    )
}

fn lane_of(voltages: &[C64s], lane: usize) -> Vec<Complex> {
    voltages.iter().map(|lanes| lanes.lane(lane)).collect()
}

fn distance(a: &[Complex], b: &[Complex]) -> f64 {
    a.iter().zip(b).map(|(a, b)| (a - b).norm()).sum()
}

#[test]
fn single_and_batched_flows_match_newton() {
    let interface = F64s(std::array::from_fn(|lane| 1.0 + 0.005 * lane as f64));
    let (mut within, mut past) = (0, 0);
    for seed in 0..SEEDS {
        let day = random_day(seed, LANES);
        let cases = cases(&day, seed);
        let (exchanges, batched) = solve_lanes(&day, &cases, interface);
        let worst_limits = day.flow.worst_limits(&batched);
        // Each single flow starts from the one before.
        let mut single = day.flow.cold_start();
        for (lane, case) in cases.iter().enumerate() {
            let expected = newton(&day.network, case, interface.0[lane]).unwrap();
            let exchange = day
                .flow
                .solve(case, interface.0[lane], &mut single)
                .unwrap();
            assert!(
                distance(
                    &[exchange, exchanges[lane].unwrap()],
                    &[expected.exchange; 2]
                ) < 1e-8,
                "seed {seed}"
            );
            assert!(distance(&single, &expected.voltages) < 1e-8, "seed {seed}");
            assert!(
                distance(&lane_of(&batched, lane), &expected.voltages) < 1e-8,
                "seed {seed}"
            );

            let worst = day.network.worst_limit(&lane_of(&batched, lane));
            assert_eq!(
                worst.amount <= 0.0,
                expected.is_within_limits(&day.network),
                "seed {seed}"
            );
            assert_eq!(worst.limit, worst_limits[lane].limit, "seed {seed}");
            assert!(
                (worst.amount - worst_limits[lane].amount).abs() < 1e-10,
                "seed {seed}"
            );
            *(if worst.amount <= 0.0 {
                &mut within
            } else {
                &mut past
            }) += 1;
        }
    }
    assert!(
        within > 200 && past > 200,
        "both verdicts must be common: {within} and {past}"
    );
}

#[test]
fn a_case_with_no_solution_spoils_no_other_lane() {
    let day = random_day(1, LANES);
    let mut cases = cases(&day, 1);
    let (expected, _) = solve_lanes(&day, &cases, F64s::splat(1.02));
    cases[2][1] = Complex::new(-500.0, -100.0);
    cases[5][1] = f64::NAN.into();
    let (exchanges, voltages) = solve_lanes(&day, &cases, F64s::splat(1.02));
    for lane in 0..LANES {
        if lane == 2 || lane == 5 {
            assert_eq!(exchanges[lane], None);
            assert_eq!(lane_of(&voltages, lane), day.flow.cold_start());
            assert_eq!(
                day.flow
                    .solve(&cases[lane], 1.02, &mut day.flow.cold_start()),
                None
            );
        } else {
            assert!((exchanges[lane].unwrap() - expected[lane].unwrap()).norm() < 1e-8);
        }
    }
}

#[test]
fn a_voltage_that_is_not_a_number_breaks_a_limit() {
    let day = random_day(1, 1);
    let mut voltages = day.flow.cold_start_lanes();
    voltages[1].set_lane(3, f64::NAN.into());
    assert_eq!(day.flow.worst_limits(&voltages)[3].amount, f64::INFINITY);
    assert_eq!(
        day.network.worst_limit(&lane_of(&voltages, 3)).amount,
        f64::INFINITY
    );
}

#[test]
fn a_bus_outside_the_core_has_one_earlier_neighbour() {
    let mut meshed = 0;
    for seed in 0..SEEDS {
        let Day { network, flow, .. } = random_day(seed, 1);
        assert!(
            (network.core..network.buses.len()).all(|bus| flow.factor.entries_of(bus).len() == 1),
            "seed {seed}"
        );
        assert!(network.loops() > 0 || network.core == 1, "seed {seed}");
        meshed += usize::from(network.core > 1);
    }
    assert!(meshed > 50);
}
