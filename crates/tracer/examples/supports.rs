//! Times the tracer alone: 32 supports in each of a day's periods, at both ends of the band.
//!
//! ```text
//! cargo run --release -p flexgate-tracer --example supports [AREA_FOLDER | BUSES]...
//! ```
//!
//! A number generates a radial and a meshed area of that size, and no arguments twelve areas of
//! usual sizes. Each is traced with careful tasks and with hasty ones. Where a folder has a
//! `reference.json` of true boundaries, it also reports how far the supports fall short of them.
//! `FLEXGATE_SIMD=avx2` times that instruction set.

use std::error::Error;
use std::f64::consts::TAU;
use std::path::Path;
use std::time::{Duration, Instant};

use flexgate_tracer::{Goal, LANES, Model, Ring, Status, Task, Tracer};
use grid::{Area, Conditions, Day};
use synthetic::AreaSpec;

const RINGS: usize = 2;
const PERIODS: usize = 96;

type Point = [f64; 2];
/// A period, and the points of its true boundary in MVA.
type Boundary = (usize, Vec<Point>);

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let mut areas = Vec::new();
    for argument in &arguments {
        let folder = Path::new(argument);
        match argument.parse() {
            Ok(buses) => areas.extend([generate(1, buses, false)?, generate(1, buses, true)?]),
            Err(_) => areas.push((Area::read(folder)?, boundaries(folder)?)),
        }
    }
    for seed in (1..=12).filter(|_| arguments.is_empty()) {
        areas.push(generate(seed, 375 + 210 * seed as usize, seed % 4 == 2)?);
    }
    for (hasty, name) in [(false, "careful"), (true, "hasty")] {
        println!(
            "{name:9} buses  loops  seconds  steps a trace  unsettled  infeasible  short: mean  worst"
        );
        let mut sums = [0.0; 2];
        for (area, boundaries) in &areas {
            let [seconds, steps] = measure(area, boundaries, hasty)?;
            sums = [sums[0] + seconds, sums[1] + steps];
        }
        let [seconds, steps] = sums.map(|sum| sum / areas.len() as f64);
        println!("mean: {seconds:.3} s, {steps:.2} steps a trace");
    }
    Ok(())
}

fn generate(
    seed: u64,
    buses: usize,
    meshed: bool,
) -> Result<(Area, Vec<Boundary>), Box<dyn Error>> {
    let mut spec = AreaSpec::new(seed, buses);
    (spec.id, spec.meshed) = (format!("seed-{seed}"), meshed);
    Ok((Area::parse(&spec.files(PERIODS))?, Vec::new()))
}

fn boundaries(folder: &Path) -> Result<Vec<Boundary>, Box<dyn Error>> {
    let path = folder.join("reference.json");
    if !path.exists() {
        return Ok(Vec::new());
    }
    let reference: serde_json::Value = serde_json::from_slice(&std::fs::read(path)?)?;
    let periods = reference["periods"]
        .as_array()
        .ok_or("reference.json has no periods")?;
    let read = |period: &serde_json::Value| {
        serde_json::from_value(serde_json::json!([period["period"], period["boundary"]]))
    };
    Ok(periods.iter().map(read).collect::<Result<_, _>>()?)
}

fn support(direction: Point, point: Point) -> f64 {
    direction[0] * point[0] + direction[1] * point[1]
}

/// How far an exchange is from a boundary's support, in percent of the boundary's diameter.
fn shortfall(day: &Day, boundary: &[Point], direction: Point, exchange: Point) -> f64 {
    let spans = boundary.iter().flat_map(|a| {
        boundary
            .iter()
            .map(move |b| (a[0] - b[0]).hypot(a[1] - b[1]))
    });
    let furthest = boundary
        .iter()
        .map(|&point| support(direction, point))
        .fold(f64::MIN, f64::max);
    100.0 * (furthest - day.network.base_mva * support(direction, exchange))
        / spans.fold(0.0, f64::max)
}

/// Prints an area's row. Returns its seconds and its steps a trace.
fn measure(area: &Area, boundaries: &[Boundary], hasty: bool) -> Result<[f64; 2], Box<dyn Error>> {
    let day = area.day(&Conditions::new(area.forecast.start, PERIODS))?;
    let model = Model::new(&day);
    let (mut tracer, mut rings) = (Tracer::new(&model), vec![Ring::default(); RINGS]);
    let (mut spent, mut statuses, mut shortfalls) = (Duration::ZERO, Vec::new(), Vec::new());
    for period in 0..PERIODS {
        for (index, ring) in rings.iter_mut().enumerate() {
            let angles =
                (0..LANES).map(|lane| TAU * (index * LANES + lane) as f64 / (RINGS * LANES) as f64);
            let directions: Vec<Point> = angles.map(|angle| [angle.cos(), angle.sin()]).collect();
            let tasks: Vec<Task> = directions
                .iter()
                .map(|&direction| Task {
                    hasty,
                    ..Task::new(period, Goal::Support(direction))
                })
                .collect();
            let start = Instant::now();
            let witnesses = tracer.trace(ring, &tasks);
            spent += start.elapsed();
            statuses.extend(witnesses.iter().map(|witness| witness.status));
            for (_, boundary) in boundaries.iter().filter(|(known, _)| *known == period) {
                let lanes = directions.iter().zip(&witnesses);
                shortfalls.extend(lanes.map(|(&direction, witness)| {
                    shortfall(&day, boundary, direction, witness.exchange)
                }));
            }
        }
    }
    let (seconds, steps) = (
        spent.as_secs_f64(),
        tracer.steps() as f64 / (PERIODS * RINGS) as f64,
    );
    let count = |status: Status| statuses.iter().filter(|&&found| found == status).count();
    print!(
        "{:9} {:5} {:6} {seconds:8.3} {steps:14.2} {:10} {:11}",
        day.area,
        day.network.buses.len(),
        day.network.loops(),
        count(Status::Unsettled),
        count(Status::Infeasible)
    );
    if let Some(worst) = shortfalls.iter().copied().reduce(f64::max) {
        print!(
            "{:12.2}% {worst:5.2}%",
            shortfalls.iter().sum::<f64>() / shortfalls.len() as f64
        );
    }
    println!();
    Ok([seconds, steps])
}
