//! Times the tracer alone: 32 supports in each of a day's periods, at both ends of the band.
//!
//! ```text
//! cargo run --release -p flexgate-tracer --example supports [AREA_FOLDER...]
//! ```
//!
//! With no folders it generates twelve areas. Where a folder has a `reference.json` of true
//! boundaries, it also reports how far the supports fall short of them. `FLEXGATE_SIMD=avx2`
//! times that instruction set.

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
    println!(
        "area      buses  loops  seconds  steps a trace  unsettled  infeasible  short: mean  worst"
    );
    let folders: Vec<String> = std::env::args().skip(1).collect();
    let mut totals = Vec::new();
    for folder in folders.iter().map(Path::new) {
        totals.push(measure(&Area::read(folder)?, &boundaries(folder)?)?);
    }
    for seed in (1..=12).filter(|_| folders.is_empty()) {
        let mut spec = AreaSpec::new(seed, 375 + 210 * seed as usize);
        (spec.id, spec.meshed) = (format!("seed-{seed}"), seed % 4 == 2);
        totals.push(measure(&Area::parse(&spec.files(PERIODS))?, &[])?);
    }
    let mean =
        |part: usize| totals.iter().map(|total| total[part]).sum::<f64>() / totals.len() as f64;
    println!("mean: {:.3} s, {:.2} steps a trace", mean(0), mean(1));
    Ok(())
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
fn measure(area: &Area, boundaries: &[Boundary]) -> Result<[f64; 2], Box<dyn Error>> {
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
                .map(|&direction| Task::new(period, Goal::Support(direction)))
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
