//! Times the cell prover alone, on a fixed triangulation of 55 witnesses a period, six of them poles.
//!
//! `cargo run --release -p flexgate-summariser --example proof`

use std::error::Error;
use std::f64::consts::TAU;
use std::time::Instant;

use certificate::physics::{Model, Prover};
use grid::{Area, Conditions, Day};
use num_complex::Complex32;
use tracer::{Goal, LANES, Ring, Task, Tracer, Witness};

const RINGS: usize = 3;
/// The slots after the centre's and the rings'.
const POLES: [usize; 6] = [49, 50, 51, 52, 53, 54];

fn main() -> Result<(), Box<dyn Error>> {
    println!("buses  loops  median ms  mean pull of the boundary");
    for buses in [30, 500, 1750, 3000, 30_000] {
        time(&day(1, buses)?)?;
    }
    for buses in [500, 1750, 3000] {
        let mut days = (1..).map(|seed| day(seed, buses));
        let is_meshed = |day: &Day| day.network.core > buses / 20;
        if let Some(day) = days.find(|day| day.as_ref().map_or(true, is_meshed)) {
            time(&day?)?;
        }
    }
    Ok(())
}

fn day(seed: u64, buses: usize) -> grid::Result<Day> {
    let area = Area::parse(&synthetic::area(seed, buses))?;
    area.day(&Conditions::new(area.forecast.start, 96))
}

fn time(day: &Day) -> Result<(), Box<dyn Error>> {
    let (model, search) = (Model::new(day)?, tracer::Model::new(day));
    let (mut prover, mut tracer) = (Prover::new(&model), Tracer::new(&search));
    let (mut rings, faces) = (vec![Ring::default(); RINGS + 1], faces());
    let (mut times, mut pulls) = (Vec::new(), 0.0);
    for period in 0..day.periods {
        let witnesses = trace(day, period, &mut tracer, &mut rings);
        let outputs: Vec<_> = witnesses.iter().map(outputs).collect();
        let mut outputs = |slot: usize, end: usize, into: &mut [Complex32]| {
            into.copy_from_slice(&outputs[slot][end]);
        };
        let (figures, start) = (day.period(period), Instant::now());
        let proof = prover.prove(&figures, &mut outputs, &faces, &POLES)?;
        times.push(start.elapsed());
        let boundary = (0..LANES).map(|place| proof.vertex(slot(RINGS - 1, place)));
        pulls += boundary.map(|vertex| vertex.pull).sum::<f64>();
    }
    let (buses, loops) = (day.network.buses.len(), day.network.loops());
    times.sort();
    let median = 1e3 * times[times.len() / 2].as_secs_f64();
    let pull = pulls / (LANES * day.periods) as f64;
    println!("{buses:5}  {loops:5}  {median:9.2}  {pull:.4}");
    Ok(())
}

fn slot(ring: usize, place: usize) -> usize {
    1 + ring * LANES + place % LANES
}

/// A fan from the centre to the first ring, and a band from each ring to the next.
fn faces() -> Vec<[usize; 3]> {
    let mut faces: Vec<_> = (0..LANES)
        .map(|place| [0, slot(0, place), slot(0, place + 1)])
        .collect();
    for (ring, place) in (1..RINGS).flat_map(|ring| (0..LANES).map(move |place| (ring, place))) {
        faces.push([
            slot(ring - 1, place),
            slot(ring, place),
            slot(ring, place + 1),
        ]);
        faces.push([
            slot(ring - 1, place),
            slot(ring, place + 1),
            slot(ring - 1, place + 1),
        ]);
    }
    faces
}

/// The centre, rings with more and more of the stores' power, and the centre again for each pole.
fn trace(day: &Day, period: usize, tracer: &mut Tracer, rings: &mut [Ring]) -> Vec<Witness> {
    let figures = day.period(period);
    let mut witnesses = tracer.trace(&mut rings[RINGS], &[Task::new(period, Goal::Centre)]);
    for (level, ring) in rings[..RINGS].iter_mut().enumerate() {
        let share = (level + 1) as f64 / RINGS as f64;
        let range = |store: &grid::Store| {
            [figures.p_min[store.device], figures.p_max[store.device]].map(|power| share * power)
        };
        let store_power: Vec<_> = day.stores.iter().map(range).collect();
        let task = |place: usize| {
            let (sine, cosine) = (TAU * place as f64 / LANES as f64).sin_cos();
            Task {
                store_power: &store_power,
                ..Task::new(period, Goal::Support([cosine, sine]))
            }
        };
        witnesses.extend(tracer.trace(ring, &(0..LANES).map(task).collect::<Vec<_>>()));
    }
    witnesses.extend(POLES.map(|_| witnesses[0].clone()));
    witnesses
}

fn outputs(witness: &Witness) -> [Vec<Complex32>; 2] {
    [0, witness.ends.len() - 1].map(|end| {
        witness.ends[end]
            .outputs
            .iter()
            .map(|&[p, q]| Complex32::new(p, q))
            .collect()
    })
}
