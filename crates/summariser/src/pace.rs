//! How much of their power the network lets the stores use.

use certificate::power_range;
use grid::{Day, Kind, PERIOD};
use tracer::{Goal, LANES, Margin, Pull, Task};

use crate::Error;
use crate::across::{Across, Traced};

/// A pole is part of every cell, so it needs more room than a ring's witness.
const MARGIN: Margin = Margin {
    voltage: 0.014,
    current: 0.03,
};
const MOST_OF_ROOM: f64 = 0.25;
/// A store that gives way by a twentieth costs as much as a plant that is curtailed by as much.
const FIRMNESS: f64 = 10.0;
/// Each round slows a battery by at most this share, so that those behind one limit share it.
const MOST_CUT: f64 = 0.3;
const MOST_ROUNDS: usize = 6;
/// A smaller cut is the tracer's noise.
pub const LEAST_CUT: f64 = 0.015;
/// The periods of a day that are judged, each for charging and for releasing.
const SAMPLES: usize = LANES / 2;

/// What the stores are asked to do in one period. Each may stop short of it.
pub struct Wish {
    /// For each store, its output at rest and the one that is asked.
    ends: Vec<[f64; 2]>,
    ranges: Vec<[f64; 2]>,
    targets: Vec<f64>,
}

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

impl Wish {
    pub fn new(ends: Vec<[f64; 2]>) -> Self {
        let ranges = ends
            .iter()
            .map(|&[rest, asked]| [rest.min(asked), rest.max(asked)]);
        // The target is far enough beyond what is asked to outweigh a goal's price of power.
        let target = |&[rest, asked]: &[f64; 2]| {
            asked + (asked - rest) * if asked < rest { 0.7 } else { 0.0 } / FIRMNESS
        };
        Self {
            ranges: ranges.collect(),
            targets: ends.iter().map(target).collect(),
            ends,
        }
    }

    pub fn task(&self, period: usize, goal: Goal, margin: Margin) -> Task<'_> {
        Task {
            store_power: &self.ranges,
            store_pull: Some(Pull {
                outputs: &self.targets,
                weight: FIRMNESS,
            }),
            ..task(period, goal, margin)
        }
    }

    /// The share of its way by which each store stopped short.
    pub fn cuts(&self, day: &Day, traced: &Traced) -> Vec<f64> {
        let outputs = &traced.witness.ends[0].outputs;
        let cut = |(store, &[rest, asked]): (&grid::Store, &[f64; 2])| {
            let cut = (asked - f64::from(outputs[store.device][0])) / (asked - rest);
            if cut.is_finite() && cut > LEAST_CUT {
                cut.min(1.0)
            } else {
                0.0
            }
        };
        day.stores.iter().zip(&self.ends).map(cut).collect()
    }
}

/// For each store, the share of its power that the network usually carries while all batteries
/// charge, or all release. It is judged at fixed times of day, so it is the same from one cycle to the next.
pub fn usual_shares(day: &Day, across: &mut Across) -> Result<Vec<f64>, Error> {
    let is_battery = |store: &grid::Store| day.devices[store.device].kind == Kind::Battery;
    let per_day = (24 * 3600 / PERIOD.as_secs()) as usize;
    let clock =
        |period: usize| (day.time(period).as_second() / PERIOD.as_secs()) as usize % per_day;
    let mut periods: Vec<usize> = (0..day.periods.min(per_day)).collect();
    periods.retain(|&period| clock(period) % (per_day / SAMPLES) == 4);
    periods.sort_by_key(|&period| clock(period));
    if periods.is_empty() || !day.stores.iter().any(is_battery) {
        return Ok(vec![1.0; day.stores.len()]);
    }
    let mut lanes: Vec<(usize, Vec<[f64; 2]>, Vec<f64>)> = Vec::new();
    for &period in &periods {
        let figures = day.period(period);
        for way in 0..2 {
            let ends = |store: &grid::Store| match is_battery(store) {
                true => [0.0, power_range(day, &figures, store.device)[way]],
                false => [store.plan[period]; 2],
            };
            lanes.push((
                period,
                day.stores.iter().map(ends).collect(),
                vec![1.0; day.stores.len()],
            ));
        }
    }
    let (mut ring, margin) = (tracer::Ring::default(), margin(day));
    for round in 1..=MOST_ROUNDS {
        let wish = |(_, ends, shares): &(usize, Vec<[f64; 2]>, Vec<f64>)| {
            let slowed =
                |(&[rest, full], share): (&[f64; 2], &f64)| [rest, rest + share * (full - rest)];
            Wish::new(ends.iter().zip(shares).map(slowed).collect())
        };
        let wishes: Vec<Wish> = lanes.iter().map(wish).collect();
        let tasks = lanes
            .iter()
            .zip(&wishes)
            .map(|(lane, wish)| wish.task(lane.0, Goal::Support([-1.0, 0.0]), margin));
        across.meter.pulse()?;
        let witnesses = across.tracer.trace(&mut ring, &tasks.collect::<Vec<_>>());
        let mut deepest = 0.0_f64;
        for ((lane, wish), witness) in lanes.iter_mut().zip(&wishes).zip(witnesses) {
            let cuts = wish.cuts(
                day,
                &Traced {
                    witness,
                    tightest: None,
                },
            );
            for (share, cut) in lane.2.iter_mut().zip(cuts) {
                *share *= 1.0 - cut.min(MOST_CUT);
                deepest = deepest.max(cut);
            }
        }
        if deepest <= MOST_CUT || round == MOST_ROUNDS {
            break;
        }
    }
    let usual = |store: usize| {
        let [charging, releasing] = [0, 1].map(|way| {
            let mut shares: Vec<f64> = lanes
                .iter()
                .skip(way)
                .step_by(2)
                .map(|it| it.2[store])
                .collect();
            shares.sort_by(f64::total_cmp);
            shares[shares.len() / 2]
        });
        (charging * releasing).sqrt()
    };
    Ok((0..day.stores.len()).map(usual).collect())
}
