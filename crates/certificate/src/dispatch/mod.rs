//! From setpoints to device outputs. Every answer is checked by a full AC power flow.

mod blender;
mod columns;
mod search;

pub use columns::complete;

use grid::{Complex, Day, Period};
use summary::{Digest, Summary};

use self::blender::{Blender, Opened};
use self::search::{Spot, Surface};
use crate::energy::{CHARGE, RELEASE};
use crate::flows::{Flows, LANES};
use crate::{Evidence, FREE_NUDGE_MVA};

/// How far the exchange may miss, beyond any declared tolerance. All three are in MVA.
const ALLOWED_MISS: f64 = 1e-3;
/// The search stops at this miss.
const FINE_MISS: f64 = 2e-6;
/// A larger miss calls for the slow search.
const FAIR_MISS: f64 = 1.5e-4;
/// How far rounding may take a voltage, a loading or a store's energy past its limit, per unit.
const ROUNDING: f64 = 1e-7;

/// Each period's output of each of the day's flexible devices, per unit.
type Outputs = Vec<Vec<Complex>>;

/// Why an area can't follow its setpoints.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("period {period} can't be carried because of {limit}")]
pub struct Failure {
    pub period: usize,
    pub limit: String,
    /// How far the exchange would have to move for the area to carry it.
    pub shortfall_mw: f64,
}

/// Why a series of exchanges gets no dispatch.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error("the summary is not the one that the evidence proves")]
    OtherSummary,
    #[error("there are {found} setpoints for {expected} periods")]
    Periods { found: usize, expected: usize },
    #[error("the interface voltage is outside the band, {} to {} pu", .0[0], .0[1])]
    Voltage([f64; 2]),
    #[error(
        "the series is outside the certified set: the nearest one inside differs by {mva:.4} MVA, in period {period}"
    )]
    Outside { period: usize, mva: f64 },
    #[error("the series is far outside the certified set")]
    FarOutside,
    #[error(transparent)]
    Failed(#[from] Failure),
}

/// Works out the outputs for a series of exchanges, in MW and Mvar, at one interface voltage.
pub fn dispatch(
    day: &Day,
    summary: &Summary,
    evidence: &Evidence,
    exchanges: &[[f64; 2]],
    interface_voltage: f64,
) -> Result<Outputs, Refusal> {
    if summary.validate().is_err() || Digest::of(&summary.encode()) != evidence.summary {
        return Err(Refusal::OtherSummary);
    }
    let (found, expected) = (exchanges.len(), summary.periods.len());
    if found != expected {
        return Err(Refusal::Periods { found, expected });
    }
    let band = summary.interface_voltage_pu;
    if !(band[0] - 1e-12..=band[1] + 1e-12).contains(&interface_voltage) {
        return Err(Refusal::Voltage(band));
    }
    let setpoints = columns::complete(summary, exchanges).ok_or(Refusal::FarOutside)?;
    let moves = setpoints
        .iter()
        .zip(exchanges)
        .map(|(near, [p, q])| (near[0] - p).hypot(near[1] - q));
    let (period, mva) = moves
        .enumerate()
        .max_by(|a, b| a.1.total_cmp(&b.1))
        .unwrap_or_default();
    if mva > ALLOWED_MISS / 2.0 {
        return Err(Refusal::Outside { period, mva });
    }
    Ok(follow(
        day,
        evidence,
        &setpoints,
        exchanges,
        interface_voltage,
    )?)
}

/// Works out the outputs for a schedule's setpoints, which have a value for every column, and checks
/// them at the middle of the band. `day` is the area as it is now, which may differ from the proof's.
pub fn verify(day: &Day, evidence: &Evidence, setpoints: &[Vec<f64>]) -> Result<Outputs, Failure> {
    let is_whole = |setpoint: &&Vec<f64>| {
        setpoint.len() >= 2 && setpoint.iter().all(|value| value.is_finite())
    };
    let whole = setpoints.iter().take_while(is_whole).count();
    if [whole, setpoints.len(), evidence.pages.len()] != [day.periods; 3] {
        let period = whole.min(evidence.pages.len()).min(day.periods);
        return Err(Failure {
            period,
            limit: "a setpoint that doesn't fit the summary".into(),
            shortfall_mw: 0.0,
        });
    }
    let exchanges: Vec<_> = setpoints
        .iter()
        .map(|setpoint| [setpoint[0], setpoint[1]])
        .collect();
    follow(day, evidence, setpoints, &exchanges, day.middle_voltage())
}

/// Aims at `setpoints`, and judges the result by `exchanges`.
fn follow(
    day: &Day,
    evidence: &Evidence,
    setpoints: &[Vec<f64>],
    exchanges: &[[f64; 2]],
    voltage: f64,
) -> Result<Outputs, Failure> {
    let [low, high] = day.band;
    let along_band = if low < high {
        ((voltage - low) / (high - low)).clamp(0.0, 1.0)
    } else {
        0.0
    };
    let mut flows = Flows::new(day, voltage);
    let mut energies: Vec<f64> = day.stores.iter().map(|store| store.energy).collect();
    let places = blender::places(day, evidence);
    let mut outputs = Vec::new();
    for first in (0..day.periods).step_by(LANES) {
        let periods = first..day.periods.min(first + LANES);
        let open = |period| {
            Opened::new(day, evidence, places.as_deref(), period).ok_or_else(|| damaged(period))
        };
        let opened = periods.clone().map(open).collect::<Result<Vec<_>, _>>()?;
        let mut lanes: Vec<Lane> = periods
            .zip(&opened)
            .map(|(period, opened)| {
                let (sheet, setpoint) = (&opened.sheet, &setpoints[period]);
                let poles = pole_weights(if sheet.poles.is_empty() {
                    &[]
                } else {
                    setpoint
                });
                Lane {
                    period,
                    figures: &opened.figures,
                    blender: Blender::new(day, opened, along_band, poles),
                    surface: Surface::new(sheet, along_band, poles),
                    triangles: sheet.triangles.len(),
                    target: Complex::new(setpoint[0], setpoint[1]),
                    best: (Spot::default(), f64::INFINITY),
                }
            })
            .collect();
        aim(&mut lanes, &mut flows);
        let mut settled = Vec::new();
        for (index, lane) in lanes.iter_mut().enumerate() {
            lane.search_if_needed(day, voltage);
            let (mut blend, nudge) = lane.blender.at(lane.best.0);
            if lane.blender.is_damaged {
                return Err(damaged(lane.period));
            }
            let spent = keep_limits(day, lane, &mut blend, &mut energies)?;
            flows.load(index, lane.figures, &blend);
            settled.push((blend, nudge, spent));
        }
        let results = lanes.iter_mut().zip(settled).zip(flows.solve()).enumerate();
        let worst = flows.worst_limits();
        for (index, ((lane, (blend, nudge, spent)), made)) in results {
            let [p, q] = exchanges[lane.period];
            let miss = made.map_or(f64::INFINITY, |made| (made - Complex::new(p, q)).norm());
            let tolerance = if nudge.norm() > FREE_NUDGE_MVA {
                nudge.norm()
            } else {
                0.0
            };
            let worst = worst[index];
            let (limit, shortfall_mw) = if made.is_none() {
                (
                    "voltage collapse".into(),
                    lane.retreat(day, voltage, &blend),
                )
            } else if worst.amount > ROUNDING {
                (
                    day.network.describe(worst.limit),
                    lane.retreat(day, voltage, &blend),
                )
            } else if miss > ALLOWED_MISS + tolerance {
                (
                    spent.unwrap_or_else(|| "the reach of its devices".into()),
                    miss,
                )
            } else {
                outputs.push(blend);
                continue;
            };
            return Err(Failure {
                period: lane.period,
                limit,
                shortfall_mw,
            });
        }
    }
    Ok(outputs)
}

fn damaged(period: usize) -> Failure {
    Failure {
        period,
        limit: "damaged evidence".into(),
        shortfall_mw: 0.0,
    }
}

fn pole_weights(setpoint: &[f64]) -> [f64; 2] {
    let weights =
        [CHARGE, RELEASE].map(|column| setpoint.get(column).map_or(0.0, |weight| weight.max(0.0)));
    weights.map(|weight| weight / (weights[0] + weights[1]).max(1.0))
}

/// The search in one period.
struct Lane<'a> {
    period: usize,
    figures: &'a Period,
    blender: Blender<'a>,
    surface: Surface,
    triangles: usize,
    target: Complex,
    /// The best spot so far, and its miss.
    best: (Spot, f64),
}

/// Reads a spot from the proof's model, runs its power flow, and moves the aim by the model's error.
fn aim(lanes: &mut [Lane], flows: &mut Flows) {
    let mut states: Vec<_> = lanes
        .iter()
        .map(|lane| (lane.target, Spot::default(), Complex::ZERO))
        .collect();
    for _ in 0..10 {
        let is_open = |lane: &Lane| lane.best.1 > FINE_MISS;
        if !lanes.iter().any(is_open) {
            break;
        }
        for (index, (lane, (aim, spot, nudge))) in lanes.iter_mut().zip(&mut states).enumerate() {
            if is_open(lane) {
                *spot = lane.surface.locate(*aim, *spot);
                let blend;
                (blend, *nudge) = lane.blender.at(*spot);
                flows.load(index, lane.figures, &blend);
            }
        }
        for ((lane, (aim, spot, nudge)), made) in
            lanes.iter_mut().zip(&mut states).zip(flows.solve())
        {
            let Some(made) = made else { continue };
            let miss = lane.target - made - *nudge;
            if miss.norm() < lane.best.1 {
                lane.best = (*spot, miss.norm());
            }
            *aim = lane.surface.at(*spot) + miss;
        }
    }
}

impl Lane<'_> {
    fn search_if_needed(&mut self, day: &Day, voltage: f64) {
        for beam in [8, 64, 512] {
            if self.best.1 <= FAIR_MISS {
                return;
            }
            let mut flows = Flows::new(day, voltage);
            let mut measure = |spots: &[Spot]| {
                let load = |(lane, &spot): (usize, &Spot)| {
                    let (blend, nudge) = self.blender.at(spot);
                    flows.load(lane, self.figures, &blend);
                    nudge
                };
                let nudges: Vec<Complex> = spots.iter().enumerate().map(load).collect();
                let made = flows
                    .solve()
                    .map(|made| made.unwrap_or(f64::MAX.cbrt().into()));
                nudges
                    .into_iter()
                    .zip(made)
                    .map(|(nudge, made)| nudge + made)
            };
            let exchanges = |spots: &[Spot]| spots.chunks(LANES).flat_map(&mut measure).collect();
            let found = search::quarter(self.triangles, self.target, beam, FINE_MISS, exchanges);
            if found.1 < self.best.1 {
                self.best = found;
            }
        }
    }

    /// How far the exchange moves, in MVA, on the way from a broken dispatch towards the centre's
    /// until every limit holds. If none on the way does, it is the whole way.
    fn retreat(&mut self, day: &Day, voltage: f64, broken: &[Complex]) -> f64 {
        let (centre, mut flows) = (self.blender.centre(), Flows::new(day, voltage));
        let (mut distance, mut range) = (self.target.norm(), 0.0..1.0);
        for _ in 0..10 {
            let share = f64::midpoint(range.start, range.end);
            let blend: Vec<_> = broken
                .iter()
                .zip(&centre)
                .map(|(from, to)| from + (to - from) * share)
                .collect();
            flows.load(0, self.figures, &blend);
            let made = flows.solve()[0];
            let is_safe = made.is_some() && flows.worst_limits()[0].amount <= 0.0;
            if is_safe || range.end == 1.0 {
                distance = made.map_or(distance, |made| (made - self.target).norm());
            }
            *(if is_safe {
                &mut range.end
            } else {
                &mut range.start
            }) = share;
        }
        distance
    }
}

/// Holds every device to its exact limits, which takes out the rounding, and moves the stores'
/// energies on. Returns the energy limit that changed an output most, if any did.
fn keep_limits(
    day: &Day,
    lane: &Lane,
    outputs: &mut [Complex],
    energies: &mut [f64],
) -> Result<Option<String>, Failure> {
    let (period, figures) = (lane.period, lane.figures);
    let limit_of = |index: usize| format!("the energy limit of {}", day.devices[index].id);
    let mut most_changed = (None, ROUNDING);
    for (index, (device, output)) in day.devices.iter().zip(outputs).enumerate() {
        let within_power = |power: f64| power.max(figures.p_min[index]).min(figures.p_max[index]);
        *output = Complex::new(
            within_power(output.re),
            output.im.max(device.q_min).min(device.q_max),
        );
        let Some(store) = device.store else { continue };
        let (store, energy) = (&day.stores[store], &mut energies[store]);
        let [least, most] = [&store.energy_max, &store.energy_min]
            .map(|limit| store.output_for(*energy - limit[period]));
        let lawful = output.re.max(least).min(most);
        let change = (lawful - output.re).abs();
        if change > most_changed.1 {
            most_changed = (Some(index), change);
        }
        output.re = within_power(lawful);
        let shortfall = (output.re - lawful).abs();
        if shortfall > ROUNDING {
            return Err(Failure {
                period,
                limit: limit_of(index),
                shortfall_mw: shortfall * day.network.base_mva,
            });
        }
        let room_for_q = (device.s_max.powi(2) - output.re.powi(2)).max(0.0).sqrt();
        output.im = output.im.clamp(-room_for_q, room_for_q);
        *energy -= store.drain(output.re);
    }
    Ok(most_changed.0.map(limit_of))
}
