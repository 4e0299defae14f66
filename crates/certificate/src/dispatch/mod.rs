//! From setpoints to device outputs. Every answer is checked by a full AC power flow.

mod blender;
mod columns;
mod lane;
mod search;

pub use columns::complete;

use grid::{Complex, Day};
use summary::{Digest, Summary};

use self::blender::Opened;
use self::lane::Lane;
use crate::Evidence;
use crate::flows::{Flows, LANES};

/// How far the exchange may miss, beyond any declared tolerance. In MVA.
pub const ALLOWED_MISS: f64 = 1e-3;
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
    let mut flows = Flows::new(day, voltage);
    let mut energies: Vec<f64> = day.stores.iter().map(|store| store.energy).collect();
    let places = blender::places(day, evidence);
    let mut outputs = Vec::new();
    for first in (0..day.periods).step_by(LANES) {
        let periods = first..day.periods.min(first + LANES);
        let open = |period| {
            Opened::new(day, evidence, places.as_deref(), period).ok_or_else(|| damaged(period))
        };
        let opened = periods.map(open).collect::<Result<Vec<_>, _>>()?;
        let lanes = opened.iter().zip(&setpoints[first..]);
        let mut lanes: Vec<Lane> = lanes
            .map(|(opened, setpoint)| Lane::new(day, opened, setpoint, voltage))
            .collect();
        lane::aim(&mut lanes, &mut flows);
        let mut spent = Vec::new();
        for (period, lane) in (first..).zip(&mut lanes) {
            if lane.is_damaged() {
                return Err(damaged(period));
            }
            spent.push(keep_limits(day, period, lane, &mut energies)?);
        }
        let made = flows.solve(&lanes.iter().map(Lane::case).collect::<Vec<_>>());
        let results = made.into_iter().zip(flows.worst_limits()).zip(spent);
        for ((period, mut lane), ((made, worst), spent)) in (first..).zip(lanes).zip(results) {
            let [p, q] = exchanges[period];
            let miss = made.map(|made| (made - Complex::new(p, q)).norm());
            let (limit, shortfall_mw) = match miss {
                None => ("voltage collapse".into(), lane.retreat()),
                Some(_) if worst.amount > ROUNDING => {
                    (day.network.describe(worst.limit), lane.retreat())
                }
                Some(miss) if miss > ALLOWED_MISS + lane.tolerance_mva() => (
                    spent.unwrap_or_else(|| "the reach of its devices".into()),
                    miss,
                ),
                Some(_) => {
                    outputs.push(lane.outputs);
                    continue;
                }
            };
            return Err(Failure {
                period,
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

/// Holds every device to its exact limits, which takes out the rounding, and moves the stores'
/// energies on. Returns the energy limit that changed an output most, if any did.
fn keep_limits(
    day: &Day,
    period: usize,
    lane: &mut Lane,
    energies: &mut [f64],
) -> Result<Option<String>, Failure> {
    let (figures, outputs) = (lane.figures, &mut lane.outputs);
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
        let after = *energy - store.drain(output.re);
        let has_energy = (store.energy_min[period]..=store.energy_max[period]).contains(&after);
        if has_energy & (output.norm_sqr() <= device.s_max * device.s_max) {
            *energy = after;
            continue;
        }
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
