//! Times the power flow on one core: an area's planned day, from a cold start, to 1e-8 pu.
//!
//! `cargo run --release -p flexgate-grid --example power_flow -- AREA...`

use std::hint::black_box;
use std::path::Path;
use std::time::Instant;

use flexgate_grid::lanes::{C64s, F64s};
use flexgate_grid::{Area, Complex, Conditions, Result};

const PERIODS: usize = 96;
const TOLERANCE: f64 = 1e-8;
const RUNS: usize = 21;

/// Periods a second: the median, slowest and fastest run.
fn rate(mut day: impl FnMut()) -> String {
    let mut time = |_| {
        let start = Instant::now();
        day();
        PERIODS as f64 / start.elapsed().as_secs_f64()
    };
    let mut rates: Vec<f64> = (0..RUNS).map(&mut time).collect();
    rates.sort_by(f64::total_cmp);
    format!(
        "{:.0} a second ({:.0} to {:.0})",
        rates[RUNS / 2],
        rates[0],
        rates[RUNS - 1]
    )
}

fn main() -> Result<()> {
    for folder in std::env::args().skip(1) {
        let start = Instant::now();
        let area = Area::read(Path::new(&folder))?;
        let read = start.elapsed();
        let day = area.day(&Conditions::new(area.forecast.start, PERIODS))?;
        let (flow, size) = (&day.flow, day.network.buses.len());
        println!(
            "{}: {size} buses, read in {read:.1?}, day in {:.1?}",
            area.id,
            start.elapsed() - read
        );

        let plan = |period| {
            let period = day.period(period);
            day.injections(&period, &period.plan)
        };
        let cases: Vec<Vec<Complex>> = (0..PERIODS).map(plan).collect();
        let one_by_one = rate(|| {
            for case in &cases {
                black_box(
                    flow.solve(case, day.middle_voltage(), &mut flow.cold_start())
                        .expect("a solution"),
                );
            }
        });
        println!("  one by one, to 1e-10: {one_by_one}");

        // Packing the cases into lanes is timed too, as a peer's handling of its input is.
        let (cold, interface) = (flow.cold_start_lanes(), F64s::splat(day.middle_voltage()));
        let (mut injections, mut voltages, mut scratch) = (cold.clone(), cold.clone(), Vec::new());
        let batched = rate(|| {
            for batch in cases.chunks(C64s::LANES) {
                for (bus, injection) in injections.iter_mut().enumerate() {
                    batch
                        .iter()
                        .enumerate()
                        .for_each(|(lane, case)| injection.set_lane(lane, case[bus]));
                }
                voltages.copy_from_slice(&cold);
                let exchanges = flow.solve_lanes(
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
        println!("  eight at a time:      {batched}");
        let checked = rate(|| {
            (0..PERIODS / C64s::LANES).for_each(|_| _ = black_box(flow.worst_limits(&voltages)))
        });
        println!("  limit checks:         {checked}");
    }
    Ok(())
}
