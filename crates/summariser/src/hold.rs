//! Fallbacks: holding one exchange through the first period, with no need of a summary.

use certificate::polygon::nearest_along;
use certificate::{ALLOWED_MISS, power_range};
use grid::{Complex, Day, Limit, Period};
use tracer::{Goal, Model, Pull, Ring, Task, Tracer, Witness};

use crate::Error;
use crate::centres::flow;

/// Helpers aim this far round the exchange, as a share of the devices' range, to trim the last miss.
const HELPER_REACH: f64 = 3e-3;
const HELPERS: usize = 12;
const MOST_AIMS: usize = 4;
/// The shares of the curtailed power to try taking off the stores. The network may need the rest.
const SWAPS: [f64; 2] = [0.97, 0.5];

/// What an area can do about its fallback in the first period.
#[derive(Clone, Debug, PartialEq)]
pub struct Held {
    /// Whether it holds the exchange asked for. If not, `exchange` is the nearest safe one.
    pub exact: bool,
    /// In MW and Mvar.
    pub exchange: [f64; 2],
    /// Of each of the day's flexible devices, per unit.
    pub outputs: Vec<Complex>,
}

/// Outputs that a full power flow at the middle of the band has found to keep every limit.
#[derive(Clone)]
struct Safe {
    outputs: Vec<Complex>,
    exchange: Complex,
}

/// Finds outputs that make an exchange in the first period, moving the stores as little as it can.
pub fn hold(day: &Day, exchange: [f64; 2]) -> Result<Held, Error> {
    let figures = day.period(0);
    let target = Complex::new(exchange[0], exchange[1]);
    let miss = |safe: &Safe| (safe.exchange - target).norm();
    let on_plan =
        try_out(day, &figures, figures.plan.clone()).filter(|safe| miss(safe) <= ALLOWED_MISS);
    let best = match on_plan {
        Some(safe) => safe,
        None => thrifty(day, &figures, day.exchange.nearest(target, 0.0))?,
    };
    Ok(Held {
        exact: miss(&best) <= ALLOWED_MISS,
        exchange: [best.exchange.re, best.exchange.im],
        outputs: best.outputs,
    })
}

/// Searches again while the stores give what curtailed plants could give instead.
fn thrifty(day: &Day, figures: &Period, target: Complex) -> Result<Safe, Error> {
    let power = |store: &grid::Store| {
        let [low, high] = power_range(day, figures, store.device);
        [store.energy_max[0], store.energy_min[0]]
            .map(|limit| store.output_for(store.energy - limit).clamp(low, high))
    };
    let powers: Vec<[f64; 2]> = day.stores.iter().map(power).collect();
    let first = search(day, figures, &powers, target)?;
    let over_plan = |device: usize| first.outputs[device].re - figures.plan[device].re;
    let plants = (0..day.devices.len()).filter(|&it| day.devices[it].kind.is_weather());
    let curtailed: f64 = plants.map(|plant| -over_plan(plant)).sum();
    let spent: f64 = day
        .stores
        .iter()
        .map(|it| over_plan(it.device).max(0.0))
        .sum();
    let is_exact = |safe: &Safe| (safe.exchange - target).norm() <= ALLOWED_MISS;
    if !is_exact(&first) || curtailed.min(spent) * day.network.base_mva < ALLOWED_MISS {
        return Ok(first);
    }
    for swapped in SWAPS {
        let spared = (swapped * curtailed / spent).min(1.0);
        let lowered = |(store, &[low, _]): (&grid::Store, &[f64; 2])| {
            let most = first.outputs[store.device].re - spared * over_plan(store.device).max(0.0);
            [low, most.max(low)]
        };
        let powers: Vec<_> = day.stores.iter().zip(&powers).map(lowered).collect();
        match search(day, figures, &powers, target) {
            Ok(safe) if is_exact(&safe) => return Ok(safe),
            _ => {}
        }
    }
    Ok(first)
}

/// Traces the dispatch nearest to the target, and those nearest to some points around it. While no
/// blend of them makes the target, it aims further by what they miss.
fn search(
    day: &Day,
    figures: &Period,
    powers: &[[f64; 2]],
    target: Complex,
) -> Result<Safe, Error> {
    let planned: Vec<f64> = day.stores.iter().map(|store| store.plan[0]).collect();
    let spans = day
        .devices
        .iter()
        .zip(figures.p_min.iter().zip(&figures.p_max));
    let range: f64 = spans
        .map(|(device, (low, high))| (high - low).max(device.q_max - device.q_min))
        .sum();
    let task = |aim: Complex, helper: usize| {
        let turn = Complex::cis(std::f64::consts::TAU * helper as f64 / HELPERS as f64);
        let reach = if helper == 0 {
            0.0
        } else {
            HELPER_REACH * range
        };
        let aim = aim / day.network.base_mva + turn * reach;
        Task {
            store_power: powers,
            store_pull: Some(Pull {
                outputs: &planned,
                weight: 1e-3,
            }),
            ..Task::new(0, Goal::Nearest([aim.re, aim.im]))
        }
    };
    let model = Model::new(day);
    let (mut tracer, mut ring) = (Tracer::new(&model), Ring::default());
    let (mut aim, mut found, mut best) = (target, Vec::new(), None);
    for _ in 0..MOST_AIMS {
        let tasks: Vec<Task> = (0..=HELPERS).map(|helper| task(aim, helper)).collect();
        let safe = |witness| try_out(day, figures, lawful(day, figures, powers, &witness));
        found.extend(tracer.trace(&mut ring, &tasks).into_iter().filter_map(safe));
        let Some(first) = best.or_else(|| found.first().cloned()) else {
            let limit = tracer.tightest(0).unwrap_or(Limit::LowVoltage(0));
            return Err(Error::infeasible(day, &[0], limit));
        };
        let trimmed = trim(day, figures, target, first, &found);
        let miss = target - trimmed.exchange;
        (aim, best) = (aim + miss, Some(trimmed));
        if miss.norm() <= ALLOWED_MISS {
            break;
        }
    }
    Ok(best.expect("it aims at least once"))
}

/// The mean of a witness's ends, held to the devices' exact limits.
fn lawful(day: &Day, figures: &Period, powers: &[[f64; 2]], witness: &Witness) -> Vec<Complex> {
    let output = |(index, device): (usize, &grid::Flexible)| {
        let mean = |part: usize| {
            witness
                .ends
                .iter()
                .map(|end| f64::from(end.outputs[index][part]))
                .sum::<f64>()
                / witness.ends.len() as f64
        };
        let [low, high] = device
            .store
            .map_or_else(|| power_range(day, figures, index), |store| powers[store]);
        let p = mean(0).max(low).min(high);
        let most_q = (device.s_max.powi(2) - p * p).max(0.0).sqrt();
        Complex::new(
            p,
            mean(1)
                .clamp(-most_q, most_q)
                .clamp(device.q_min, device.q_max),
        )
    };
    day.devices.iter().enumerate().map(output).collect()
}

/// Blends into `best` whichever candidate brings it nearest to the target, again and again.
fn trim(day: &Day, figures: &Period, target: Complex, mut best: Safe, candidates: &[Safe]) -> Safe {
    for _ in 0..HELPERS {
        let toward = |other: &Safe| {
            let share = nearest_along(best.exchange, other.exchange, target);
            (
                share,
                (best.exchange + (other.exchange - best.exchange) * share - target).norm(),
            )
        };
        let other = candidates
            .iter()
            .min_by(|a, b| toward(a).1.total_cmp(&toward(b).1))
            .expect("there is one");
        let (share, _) = toward(other);
        let blend = best
            .outputs
            .iter()
            .zip(&other.outputs)
            .map(|(own, other)| own + (other - own) * share);
        match try_out(day, figures, blend.collect()) {
            Some(next) if (next.exchange - target).norm() < (best.exchange - target).norm() => {
                best = next
            }
            _ => break,
        }
    }
    best
}

fn try_out(day: &Day, figures: &Period, outputs: Vec<Complex>) -> Option<Safe> {
    let (exchange, voltages) = flow(day, figures, &outputs, day.middle_voltage())?;
    let is_allowed = day.exchange.worst(exchange).0 <= ALLOWED_MISS;
    (is_allowed && day.network.worst_limit(&voltages).amount <= 0.0)
        .then_some(Safe { outputs, exchange })
}
