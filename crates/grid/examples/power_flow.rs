//! Times the power flow on one core: an area's planned day, from a cold start, to 1e-8 pu.
//!
//! It takes an area's folder and prints JSON: the rates, and the network, cases and answers with
//! which `bench/power_flow.py` times and checks a peer.

use std::hint::black_box;
use std::path::Path;
use std::time::Instant;

use flexgate_grid::lanes::{C64s, F64s};
use flexgate_grid::{Area, Complex, Conditions, Day, Result};

const PERIODS: usize = 96;
const TOLERANCE: f64 = 1e-8;
const RUNS: usize = 21;

/// Each run's periods a second.
fn rates(mut day: impl FnMut()) -> Vec<f64> {
    let run = |_| {
        let start = Instant::now();
        day();
        PERIODS as f64 / start.elapsed().as_secs_f64()
    };
    (0..RUNS).map(run).collect()
}

/// The rates, and the last case's voltages. Packing cases into lanes is timed too.
fn batched(day: &Day, cases: &[Vec<Complex>]) -> (Vec<f64>, Vec<f64>) {
    let (cold, interface) = (
        day.flow.cold_start_lanes(),
        F64s::splat(day.middle_voltage()),
    );
    let (mut injections, mut voltages, mut scratch) = (cold.clone(), cold.clone(), Vec::new());
    let rates = rates(|| {
        for batch in cases.chunks(C64s::LANES) {
            for (bus, injection) in injections.iter_mut().enumerate() {
                batch
                    .iter()
                    .enumerate()
                    .for_each(|(lane, case)| injection.set_lane(lane, case[bus]));
            }
            voltages.copy_from_slice(&cold);
            let exchanges = day.flow.solve_lanes(
                &injections,
                interface,
                &mut voltages,
                TOLERANCE,
                &mut scratch,
            );
            assert!(
                exchanges.iter().all(Option::is_some),
                "a plan has no solution"
            );
        }
    });
    (
        rates,
        voltages
            .iter()
            .map(|lanes| lanes.lane(C64s::LANES - 1).norm())
            .collect(),
    )
}

fn main() -> Result<()> {
    let folder = std::env::args().nth(1).expect("give an area's folder");
    let area = Area::read(Path::new(&folder))?;
    let day = area.day(&Conditions::new(area.forecast.start, PERIODS))?;
    let periods = (0..PERIODS).map(|period| day.period(period));
    let cases: Vec<Vec<Complex>> = periods
        .map(|period| day.injections(&period, &period.plan))
        .collect();
    let single = rates(|| {
        for case in &cases {
            black_box(
                day.flow
                    .solve(case, day.middle_voltage(), &mut day.flow.cold_start()),
            );
        }
    });
    let (batched, voltages) = batched(&day, &cases);
    let report = serde_json::json!({
        "single": single, "batched": batched, "last_voltages": voltages,
        "network": day.network, "interface_voltage": day.middle_voltage(), "cases": cases,
    });
    println!("{report}");
    Ok(())
}
