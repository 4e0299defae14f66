//! One trial by Newton's method in double precision, on its own grid.

use grid::Complex;

use super::jacobian::{Equations, Factor, Powers};
use super::{Point, Trial};

const MOST_STEPS: usize = 25;
/// It gives up once so many steps have not lowered the mismatch.
const MOST_SETBACKS: usize = 2;
const TOLERANCE_MVA: f64 = 2e-3;
const FAST_FALL: f64 = 0.1;
/// A gradual trip gives up after so many stages, or once it can't take this share off what is left of its branches.
const MOST_STAGES: usize = 60;
const LEAST_FADE: f64 = 1.0 / 32.0;
/// A stage that moves a voltage's size by more than this share may have leapt to another solution.
const MOST_LEAP: f64 = 0.15;

/// Each bus's change in voltage, as a share of it, and the response. It starts from those given.
pub fn solve(
    point: &Point,
    trial: &Trial,
    first: impl Fn(usize) -> Complex,
    response: f64,
) -> Option<(Vec<Complex>, f64)> {
    balance(Balance::Powers, point, (trial, 0.0), first, response)
}

/// The same from the intact grid, by balancing currents. Unlike its power, a bus's current doesn't
/// vanish with its voltage, so this isn't drawn to a short circuit.
pub fn solve_by_currents(point: &Point, trial: &Trial) -> Option<(Vec<Complex>, f64)> {
    balance(
        Balance::Currents,
        point,
        (trial, 0.0),
        |_| Complex::ZERO,
        0.0,
    )
}

/// The same by lowering the tripped branches' admittance in stages, which follows angles however far they swing.
/// They must cut no bus off.
pub fn solve_gradually(point: &Point, trial: &Trial) -> Option<(Vec<Complex>, f64)> {
    let mut last = (vec![Complex::ZERO; point.voltages.len()], 0.0);
    let (mut left, mut fade) = (1.0, 0.5);
    for _ in 0..MOST_STAGES {
        let next = left * (1.0 - fade);
        let found = balance(
            Balance::Powers,
            point,
            (trial, next),
            |bus| last.0[bus],
            last.1,
        );
        let is_near = |(new, old): (&Complex, &Complex)| {
            ((1.0 + new).norm() / (1.0 + old).norm() - 1.0).abs() <= MOST_LEAP
        };
        match found.filter(|it| it.0.iter().zip(&last.0).all(is_near)) {
            Some(found) if next == 0.0 => return Some(found),
            Some(found) => (last, left, fade) = (found, next, (2.0 * fade).min(1.0)),
            None if fade > LEAST_FADE => fade /= 2.0,
            None => break,
        }
    }
    None
}

#[derive(Clone, Copy)]
enum Balance {
    Powers,
    Currents,
}

/// This share of what trips is `left` in service.
fn balance(
    kind: Balance,
    point: &Point,
    (trial, left): (&Trial, f64),
    first: impl Fn(usize) -> Complex,
    mut response: f64,
) -> Option<(Vec<Complex>, f64)> {
    (point.can_give(trial, 0.0) && !point.is_unheld(trial)).then_some(())?;
    let (grid, equations) = (point.grid, equations(point, trial, left));
    let voltages = point.voltages.iter().enumerate();
    let mut voltages = Vec::from_iter(voltages.map(|(bus, it)| it * (1.0 + first(bus))));
    let (mut least, mut setbacks) = (f64::INFINITY, 0);
    let (mut kept, mut last) = (None, 0.0);
    for step in 0..MOST_STEPS {
        let powers = Powers::at(grid, &equations, &voltages);
        let mismatch = |bus: usize| match equations.is_live[bus] {
            true => powers.drawn[bus] - point.powers.drawn[bus] - equations.weights[bus] * response,
            false => Complex::ZERO,
        };
        let mut x: Vec<_> = (0..voltages.len()).map(mismatch).collect();
        for (bus, power) in &trial.drawn {
            x[*bus] += (1.0 - left) * power;
        }
        let spent = point.spent_converters(trial, |bus| x[bus].im);
        for (mismatch, _) in x.iter_mut().zip(&equations.is_held).filter(|it| *it.1) {
            mismatch.im = 0.0;
        }
        let size = x.iter().map(Complex::norm_sqr).sum::<f64>().sqrt();
        if size <= TOLERANCE_MVA {
            if let Some((bus, given)) = spent {
                let mut trial = trial.clone();
                trial.released.push(bus);
                trial.drawn.push((bus, -given * Complex::I));
                return balance(kind, point, (&trial, left), first, response);
            }
            let changes = voltages.iter().zip(&point.voltages);
            return Some((
                changes.map(|(new, old)| new / old - 1.0).collect(),
                response,
            ));
        }
        setbacks += usize::from(size >= least);
        if !size.is_finite() || setbacks > MOST_SETBACKS {
            break;
        }
        if step > 0 {
            least = least.min(size);
        }
        // Near the end the last factor is nearly as good, and costs nothing.
        kept.take_if(|_| size > FAST_FALL * last);
        let factor = kept.get_or_insert_with(|| match kind {
            Balance::Powers => Factor::new(grid, &equations, &powers),
            Balance::Currents => Factor::of_currents(grid, &equations, &powers, &x),
        });
        last = size;
        factor.solve(grid, &mut x);
        response -= std::mem::take(&mut x[factor.root].re);
        for ((voltage, change), is_held) in voltages.iter_mut().zip(x).zip(&equations.is_held) {
            *voltage *= match kind {
                Balance::Currents if !is_held => Complex::new(1.0 - change.im, -change.re),
                _ => Complex::from_polar(1.0 - change.im, -change.re),
            };
        }
    }
    None
}

pub(super) fn equations(point: &Point, trial: &Trial, left: f64) -> Equations {
    let (mut it, outage) = (point.equations.clone(), trial.outage);
    for &bus in &outage.lost {
        it.is_live[bus] = false;
    }
    let beyond = outage
        .lost
        .iter()
        .flat_map(|bus| &point.topology.ends[*bus]);
    for &place in outage.branches.iter().chain(beyond.map(|it| &it.0)) {
        it.is_closed[place] = left > 0.0;
    }
    if left > 0.0 {
        it.fading = (outage.branches.clone(), left);
    }
    for &bus in &trial.released {
        it.is_held[bus] = false;
    }
    it.weights.fill(0.0);
    if let Some(bus) = point.balancing_converter(outage) {
        it.weights[bus] = 1.0;
    }
    for (row, unit) in point.units.iter().enumerate() {
        if let Some(unit) = unit.filter(|_| !outage.generators.contains(&row)) {
            it.weights[unit.bus] += unit.weights[trial.weighting];
        }
    }
    it
}

/// A load is fed by a strong line, and by a chain of four with condensers between them, each of which carries 200 MW at most.
/// Spurs make the grid a large one.
#[test]
fn a_gradual_trip_follows_a_wide_swing_and_stops_at_a_collapse() {
    use crate::{Contingency, Haste, Outlook, Transmission, optimise};

    let cases = [(100.0, Some(120.0)), (141.42, Some(180.0)), (210.0, None)];
    for (spurs, (mw, degrees)) in [0, 495]
        .into_iter()
        .flat_map(|it| cases.map(|case| (it, case)))
    {
        let far = |row: &dyn Fn(u32) -> String| String::from_iter((6..6 + spurs).map(row));
        let each = |row: &dyn Fn(u32) -> String| String::from_iter((2..6).map(row));
        let case = format!(
            "mpc.baseMVA = 100;
            mpc.bus = [1 3 0 0 0 0 1 1 0 400 1 1 1; {} {}];
            mpc.gen = [1 0 0 900 -900 1 100 1 900 0; {}];
            mpc.branch = [1 5 0 0.05 0 0 0 0 0 0 1; {} {}];
            mpc.gencost = [2 0 0 2 20 0; {}];",
            each(&|it| format!("{it} 2 {} 0 0 0 1 1 0 400 1 1 1;", mw * f64::from(it == 5))),
            far(&|it| format!("{it} 1 0 0 0 0 1 1 0 400 1 1.1 0.9;")),
            each(&|it| format!("{it} 0 0 900 -900 1 100 1 0 0;")),
            each(&|it| format!("{} {it} 0 0.5 0 0 0 0 0 0 1;", it - 1)),
            far(&|it| format!("1 {it} 0 0.05 0 0 0 0 0 0 1;")),
            each(&|_| "2 0 0 2 20 0;".into()),
        );
        let case = grid::matpower::Case::parse("case", case.as_bytes()).unwrap();
        let (grid, outlook) = (
            Transmission::new("case", case).unwrap(),
            [Outlook::intact(1.0)],
        );
        let state = optimise(&grid, &outlook, &[], 1, &|| Haste::None)
            .periods
            .remove(0);
        let trip = Contingency {
            branches: vec![0],
            ..Contingency::default()
        };
        let is_fed = Vec::from_iter((0..grid.pattern.size()).map(|it| it < grid.buses.len()));
        let island = super::Topology::of_islands(&grid, &[], &is_fed, &[trip]).remove(0);
        let point = Point::new((&grid, &island), &outlook[0], &[], &state);
        let angle = |(changes, _): (Vec<Complex>, f64)| {
            let voltage = |id| {
                grid.bus(id)
                    .map(|it| point.voltages[it.0] * (1.0 + changes[it.0]))
                    .unwrap()
            };
            (1..5)
                .map(|id| (voltage(id) / voltage(id + 1)).arg().to_degrees())
                .sum::<f64>()
                .round()
        };
        let (mut sweep, trial) = (super::Sweep::thorough(&point), point.trial(0));
        for _ in 0..16 {
            assert_eq!(sweep.gradually(&trial).map(angle), degrees);
        }
        // Only a large grid's budget runs out.
        let more = sweep.gradually(&trial).map(angle);
        assert_eq!(more, degrees.filter(|_| spurs == 0));
    }
}
