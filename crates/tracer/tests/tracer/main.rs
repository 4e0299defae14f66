//! The tracer as its callers see it. Every witness is checked by a power flow that it doesn't share.

mod curves;
mod haste;
mod known_answers;
mod large_areas;
mod random_areas;

use std::f64::consts::TAU;

use flexgate_tracer::{End, Goal, LANES, Model, Ring, Status, Task, Tracer, Witness};
use grid::{Area, Complex, Conditions, Day};
use synthetic::AreaSpec;

fn complex([p, q]: [f64; 2]) -> Complex {
    Complex::new(p, q)
}

fn direction(lane: usize) -> [f64; 2] {
    let angle = TAU * lane as f64 / LANES as f64;
    [angle.cos(), angle.sin()]
}

fn support(direction: [f64; 2], exchange: Complex) -> f64 {
    direction[0] * exchange.re + direction[1] * exchange.im
}

/// A support in each of sixteen even directions.
fn compass(period: usize) -> Vec<Task<'static>> {
    (0..LANES)
        .map(|lane| Task::new(period, Goal::Support(direction(lane))))
        .collect()
}

fn congested(seed: u64, buses: usize, meshed: bool) -> Day {
    let mut spec = AreaSpec::new(seed, buses);
    (spec.meshed, spec.congestion) = (meshed, 0.95);
    generated(&spec)
}

fn generated(spec: &AreaSpec) -> Day {
    let area = Area::parse(&spec.files(96)).unwrap();
    area.day(&Conditions::new(area.forecast.start, 96)).unwrap()
}

fn trace_cold(day: &Day, tasks: &[Task]) -> Vec<Witness> {
    Tracer::new(&Model::new(day)).trace(&mut Ring::default(), tasks)
}

fn diameter(witnesses: &[Witness]) -> f64 {
    let points = || witnesses.iter().map(|witness| complex(witness.exchange));
    points()
        .flat_map(|a| points().map(move |b| (a - b).norm()))
        .fold(0.0, f64::max)
}

fn outputs(end: &End) -> Vec<Complex> {
    end.outputs
        .iter()
        .map(|&[p, q]| Complex::new(p.into(), q.into()))
        .collect()
}

/// Asserts that a witness keeps the limits of every device and of the network, and makes the
/// exchanges that it claims.
#[track_caller]
fn assert_sound(day: &Day, period: usize, witness: &Witness) {
    assert_sound_to([1e-3, 0.0], day, period, witness);
}

/// [`assert_sound`], with the exchanges allowed an `error` as a share of the devices' power, and
/// the limits an `excess`.
#[track_caller]
fn assert_sound_to([error, excess]: [f64; 2], day: &Day, period: usize, witness: &Witness) {
    let place = format!("{}, period {period}", day.area);
    assert_ne!(witness.status, Status::Infeasible, "{place}");
    let figures = day.period(period);
    let size: f64 = figures
        .p_max
        .iter()
        .zip(&figures.p_min)
        .map(|(most, least)| most.abs() + least.abs())
        .sum();
    for (end, voltage) in witness.ends.iter().zip(day.band) {
        let outputs = outputs(end);
        for (index, (device, output)) in day.devices.iter().zip(&outputs).enumerate() {
            let nearest = Complex::new(
                output.re.clamp(figures.p_min[index], figures.p_max[index]),
                output.im.clamp(device.q_min, device.q_max),
            );
            assert!(
                (output - nearest).norm() < 1e-6 && output.norm() < device.s_max + 1e-6,
                "{place}: {}",
                device.id
            );
        }
        let mut voltages = day.flow.cold_start();
        let exchange = day
            .flow
            .solve(&day.injections(&figures, &outputs), voltage, &mut voltages)
            .expect(&place);
        let worst = day.network.worst_limit(&voltages);
        assert!(worst.amount < excess, "{place}: {worst:?}");
        assert!(
            (exchange - complex(end.exchange)).norm() < error * size,
            "{place}: {exchange} for {:?}",
            end.exchange
        );
    }
}
