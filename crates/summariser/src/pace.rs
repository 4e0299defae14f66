//! How much of their power the network lets the stores use.

use certificate::power_range;
use grid::{Day, Kind, PERIOD, Store};
use tracer::{Goal, LANES, Margin, Pull, Ring, Status, Task};

use crate::Error;
use crate::across::Across;

/// A pole is part of every cell, so it needs more room than a ring's witness.
const MARGIN: Margin = Margin {
    voltage: 0.014,
    current: 0.008,
};
const MOST_OF_ROOM: f64 = 0.25;
/// A battery gives way by a twentieth for each further unit of price at its bus. A plant is curtailed at 1.
const FIRMNESS: f64 = 10.0;
/// The price up to which a battery doesn't give way at all. Charging must outweigh the goal's own price.
const CHARGING_PRICE: f64 = 1.4;
const RELEASING_PRICE: f64 = 0.2;
/// What each hour of a battery's energy adds to that. A short one can trade all it holds with less power.
const PRICE_OF_HOUR: f64 = 4.0;
const MOST_HOURS: f64 = 4.0;
/// A smaller cut is the tracer's noise.
const LEAST_CUT: f64 = 0.015;
const LEAST_SHARE: f64 = 0.02;
const MOST_TRIES: usize = 3;
/// The periods of a day that are judged, each for charging and for releasing.
const SAMPLES: usize = LANES / 2;

/// The poles' margin, which is less where voltages have little room to rise.
pub fn margin(day: &Day) -> Margin {
    let buses = &day.network.buses;
    let rooms = buses
        .iter()
        .map(|bus| (bus.v_max - day.band[1]).clamp(0.0, 0.1));
    let voltage = MOST_OF_ROOM * rooms.sum::<f64>() / buses.len() as f64;
    Margin {
        voltage: voltage.min(MARGIN.voltage),
        ..MARGIN
    }
}

/// A task for a pole, which leaves the stores their whole range.
pub fn task<'a>(period: usize, goal: Goal, margin: Margin) -> Task<'a> {
    Task {
        one_dispatch: true,
        rough: true,
        hasty: true,
        margin,
        ..Task::new(period, goal)
    }
}

/// All batteries are asked to charge, or to release, at full power. Each may stop short of it.
struct Wish {
    period: usize,
    ranges: Vec<[f64; 2]>,
    targets: Vec<f64>,
    /// What each battery is asked for, and zero for a charger.
    asked: Vec<f64>,
}

impl Wish {
    fn new(day: &Day, period: usize, releases: bool) -> Self {
        let figures = day.period(period);
        let own = |store: &Store| {
            if day.devices[store.device].kind != Kind::Battery {
                return ([store.plan[period]; 2], store.plan[period], 0.0);
            }
            let asked = power_range(day, &figures, store.device)[usize::from(releases)];
            let hours = (store.energy_max[0] - store.energy_min[0]) / asked.abs();
            let price = [CHARGING_PRICE, RELEASING_PRICE][usize::from(releases)]
                + PRICE_OF_HOUR * hours.min(MOST_HOURS);
            let target = asked * (1.0 + price / (2.0 * FIRMNESS));
            ([asked.min(0.0), asked.max(0.0)], target, asked)
        };
        let (ranges, targets, asked) = day.stores.iter().map(own).collect();
        Self {
            period,
            ranges,
            targets,
            asked,
        }
    }

    fn task(&self, margin: Margin) -> Task<'_> {
        Task {
            store_power: &self.ranges,
            store_pull: Some(Pull {
                outputs: &self.targets,
                weight: FIRMNESS,
            }),
            hasty: false,
            ..task(self.period, Goal::Support([-1.0, 0.0]), margin)
        }
    }

    /// The share of what it was asked that each store gives in `outputs`.
    fn shares(&self, day: &Day, outputs: &[[f32; 2]]) -> Vec<f64> {
        let share = |(store, &asked): (&Store, &f64)| {
            let share = f64::from(outputs[store.device][0]) / asked;
            match asked != 0.0 && share < 1.0 - LEAST_CUT {
                true => share.max(LEAST_SHARE),
                false => 1.0,
            }
        };
        day.stores.iter().zip(&self.asked).map(share).collect()
    }
}

/// For each store, the share of its power that the network carries while all batteries move in step.
/// It is judged at fixed times of day, so it is the same from one cycle to the next.
pub fn usual_shares(day: &Day, across: &mut Across) -> Result<Vec<f64>, Error> {
    let is_battery = |store: &Store| day.devices[store.device].kind == Kind::Battery;
    let per_day = (24 * 3600 / PERIOD.as_secs()) as usize;
    let clock =
        |period: usize| (day.time(period).as_second() / PERIOD.as_secs()) as usize % per_day;
    let mut periods: Vec<usize> = (0..day.periods.min(per_day)).collect();
    periods.retain(|&period| clock(period) % (per_day / SAMPLES) == 4);
    periods.sort_by_key(|&period| clock(period));
    if periods.is_empty() || !day.stores.iter().any(is_battery) {
        return Ok(vec![1.0; day.stores.len()]);
    }
    across.model.open(periods.iter().copied());
    let both_ways = |&period: &usize| [false, true].map(|way| Wish::new(day, period, way));
    let wishes: Vec<Wish> = periods.iter().flat_map(both_ways).collect();
    let (mut margin, mut witnesses) = (margin(day), Vec::new());
    // Where a bus can't have the margin, every battery near it would stop.
    for _ in 0..MOST_TRIES {
        let tasks: Vec<Task> = wishes.iter().map(|wish| wish.task(margin)).collect();
        across.meter.pulse()?;
        witnesses = across.tracer.trace(&mut Ring::default(), &tasks);
        if witnesses.iter().all(|it| it.status != Status::Infeasible) {
            break;
        }
        margin.voltage /= 3.0;
    }
    let carried = (wishes.iter().zip(witnesses))
        .map(|(wish, witness)| wish.shares(day, &witness.ends[0].outputs));
    let powers: Vec<f64> = wishes[0].asked.iter().map(|it| it.abs()).collect();
    Ok(in_step(&powers, &carried.collect::<Vec<_>>()))
}

/// The stores' shares that move most power in step, given the shares `carried` in each sample.
///
/// A sample can be met by slowing everyone then, or some stores always. So a few behind a tight limit
/// get the least that they ever have, and where most must slow down, all do.
fn in_step(powers: &[f64], carried: &[Vec<f64>]) -> Vec<f64> {
    let mut paces = vec![1.0; carried.len()];
    let shares = |paces: &[f64]| {
        let mut least = vec![1.0_f64; powers.len()];
        for (carried, pace) in carried.iter().zip(paces) {
            for (least, share) in least.iter_mut().zip(carried) {
                *least = least.min(share / pace);
            }
        }
        least
    };
    let moved = |paces: &[f64]| {
        let power: f64 = shares(paces).iter().zip(powers).map(|(a, b)| a * b).sum();
        power * paces.iter().sum::<f64>()
    };
    let mean = |shares: &[f64]| shares.iter().zip(powers).map(|(a, b)| a * b).sum::<f64>();
    let means: Vec<f64> = carried.iter().map(|it| mean(it)).collect();
    // Each try slows the samples that carry less in all than one of them.
    let mut most = moved(&paces);
    for &cutoff in &means {
        let pace = |mean: &f64| (mean / cutoff).min(1.0);
        let tried: Vec<f64> = means.iter().map(pace).collect();
        if let moved = moved(&tried)
            && moved > most
        {
            (most, paces) = (moved, tried);
        }
    }
    shares(&paces)
}
