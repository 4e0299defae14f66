//! Measures `error_mva` in every period of generated areas, and what their outer bounds cost.
//!
//! `cargo run --release -p flexgate-summariser --example outer_bound`

use std::error::Error;
use std::time::Instant;

use bounder::Bounder;
use certificate::outer::Hint;
use certificate::polygon::Polygon;
use flexgate_summariser::{Settings, WarmStart, summarise};
use grid::{Area, Complex, Conditions, Day, Limit};
use num_complex::Complex32;
use synthetic::AreaSpec;

const SIZES: [usize; 3] = [300, 1_800, 3_000];
const PERIODS: usize = 96;
const SEEDS: std::ops::Range<u64> = 2_000..2_008;

fn main() -> Result<(), Box<dyn Error>> {
    println!(" buses loops  median   worst (% of the diameter)  16 hints  none (ms a day)");
    for (buses, seed) in SIZES
        .into_iter()
        .flat_map(|buses| SEEDS.map(move |seed| (buses, seed)))
    {
        let mut spec = AreaSpec::new(seed + buses as u64, buses);
        spec.meshed = seed % 2 == 0;
        let area = Area::parse(&spec.files(PERIODS))?;
        let day = area.day(&Conditions::new(area.forecast.start, PERIODS))?;
        let certified = summarise(&day, &Settings::default(), &mut WarmStart::default(), &())?;
        let mut errors: Vec<f64> = certified
            .summary()
            .periods
            .iter()
            .map(error_percent)
            .collect();
        errors.sort_by(f64::total_cmp);
        println!(
            "{:6} {:5} {:7.1} {:7.1} {:29.0} {:5.0}",
            day.network.buses.len(),
            day.network.loops(),
            errors[PERIODS / 2],
            errors[PERIODS - 1],
            milliseconds(&day, 16)?,
            milliseconds(&day, 0)?,
        );
    }
    Ok(())
}

/// The region's diameter is at least that of the outer bound, less twice the error.
fn error_percent(period: &summary::Period) -> f64 {
    let sides = period.outer.values().chunks(3);
    let corners = Polygon::within(sides.map(|side| (Complex::new(side[0], side[1]), side[2]))).0;
    let spans = corners
        .iter()
        .flat_map(|one| corners.iter().map(move |other| (one - other).norm()));
    100.0 * period.error_mva / (spans.fold(0.0, f64::max) - 2.0 * period.error_mva).max(0.0)
}

/// The work is the same whatever a hint says, so these are made up.
fn milliseconds(day: &Day, hints: u8) -> Result<f64, Box<dyn Error>> {
    let hint = |index: u8| Hint {
        direction: [f32::from(index).cos(), f32::from(index).sin()],
        end: 0,
        prices: (0..96)
            .map(|branch| (Limit::Current(3 * branch), 1e-3))
            .collect(),
    };
    let hints: Vec<Hint> = (0..hints).map(hint).collect();
    let outputs = vec![Complex32::ZERO; day.devices.len()];
    let hinted: Vec<_> = hints.iter().map(|hint| (hint, &outputs[..])).collect();
    let start = Instant::now();
    let bounder = Bounder::new(day)?;
    for period in 0..day.periods {
        std::hint::black_box(bounder.facets(&day.period(period), &hinted, 0.0));
    }
    Ok(1e3 * start.elapsed().as_secs_f64())
}
