//! One trial by Newton's method in double precision, on its own grid.

use grid::Complex;

use super::jacobian::{Equations, Factor, Powers};
use super::{Point, Trial};

const MOST_STEPS: usize = 25;
/// It gives up once so many steps have not lowered the mismatch.
const MOST_SETBACKS: usize = 2;
const TOLERANCE_MVA: f64 = 2e-3;
const FAST_FALL: f64 = 0.1;

/// Each bus's change in voltage, as a share of it, and the response. It starts from those given.
pub fn solve(
    point: &Point,
    trial: &Trial,
    first: impl Fn(usize) -> Complex,
    response: f64,
) -> Option<(Vec<Complex>, f64)> {
    balance(Balance::Powers, point, trial, first, response)
}

/// The same from the intact grid, by balancing currents. Unlike its power, a bus's current doesn't
/// vanish with its voltage, so this isn't drawn to a short circuit.
pub fn solve_by_currents(point: &Point, trial: &Trial) -> Option<(Vec<Complex>, f64)> {
    balance(Balance::Currents, point, trial, |_| Complex::ZERO, 0.0)
}

#[derive(Clone, Copy)]
enum Balance {
    Powers,
    Currents,
}

fn balance(
    kind: Balance,
    point: &Point,
    trial: &Trial,
    first: impl Fn(usize) -> Complex,
    mut response: f64,
) -> Option<(Vec<Complex>, f64)> {
    (point.can_give(trial, 0.0) && !point.is_unheld(trial)).then_some(())?;
    let (grid, equations) = (point.grid, equations(point, trial));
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
            x[*bus] += power;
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
                return balance(kind, point, &trial, first, response);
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

fn equations(point: &Point, trial: &Trial) -> Equations {
    let (mut it, outage) = (point.equations.clone(), trial.outage);
    for &bus in &outage.lost {
        it.is_live[bus] = false;
    }
    let beyond = outage
        .lost
        .iter()
        .flat_map(|bus| &point.topology.ends[*bus]);
    for &place in outage.branches.iter().chain(beyond.map(|it| &it.0)) {
        it.is_closed[place] = false;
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
