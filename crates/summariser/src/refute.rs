//! Proves that no outputs make a series of setpoints. A search that finds none is local, so it shows nothing.
//!
//! Both proofs leave out the stated errors and the ends of the band, which only ask more of outputs.
//!
//! - A period's setpoint lies outside its [outer bound](bounder), with the power that each store could have then.
//! - The stores run out, even if the network lost nothing and every plant gave all that it has.

use bounder::Bounder;
use certificate::outer::{Curbed, Hint};
use certificate::polygon::Polygon;
use certificate::{ALLOWED_MISS, Evidence, Failure};
use grid::{Complex, Day, Kind, Period, Store};
use num_complex::Complex32;

/// The directions in which a bound is tightened.
const DIRECTIONS: u8 = 16;
/// Energies and powers are widened by this much for rounding, per unit.
const ROUNDING: f64 = 1e-6;

/// A period that no outputs reach and carry, with a shortfall that it has at least.
///
/// The `suspect` period gets the slower, tighter bound. Only the share `left` of the first period is still to come,
/// and the stores start from what they hold now.
pub fn refute(
    (day, left): (&Day, f64),
    evidence: &Evidence,
    setpoints: &[Vec<f64>],
    suspect: usize,
) -> Option<Failure> {
    let mut day = day.clone();
    day.band = [day.middle_voltage(); 2];
    let (day, base) = (&day, day.network.base_mva);
    let (bounder, leeways) = (Bounder::new(day).ok(), dispatcher::leeways(day, evidence));
    let mut stores = Stores::new(day, left);
    for (period, (setpoint, leeway)) in setpoints.iter().zip(leeways).enumerate() {
        let failure = |limit, shortfall_mw| Failure {
            period,
            limit,
            shortfall_mw,
        };
        let (figures, leeway) = (day.period_on_forecast(period), leeway + ALLOWED_MISS);
        let setpoint = Complex::new(*setpoint.first()?, *setpoint.get(1)?);
        let curbed = match stores.powers(period, &figures) {
            Ok(curbed) => curbed,
            Err((id, lack)) => {
                return Some(failure(format!("the energy limit of {id}"), lack * base));
            }
        };
        let beyond = |bounder| {
            let problem = (&figures, &curbed[..], leeway);
            beyond_bound(bounder, problem, setpoint, period == suspect)
        };
        if let Some(mva) = bounder.as_ref().map(beyond).filter(|it| *it > 0.0) {
            let limit = "the reach of its devices within its limits";
            return Some(failure(limit.into(), mva));
        }
        let needed = least_demand(day, &figures) - (setpoint.re + leeway) / base;
        if let Some(lack) = stores.give(period, &figures, needed) {
            return Some(failure("its stores' energy".into(), lack * base));
        }
    }
    None
}

/// How far a setpoint lies outside a period's bound, in MVA.
fn beyond_bound(
    bounder: &Bounder,
    (figures, curbed, leeway): (&Period, &[Curbed], f64),
    setpoint: Complex,
    is_tight: bool,
) -> f64 {
    let turn = |it| std::f64::consts::TAU * f64::from(it) / f64::from(DIRECTIONS);
    let directions = (0..DIRECTIONS).filter(|_| is_tight);
    let directions = Vec::from_iter(directions.map(|it| Complex::cis(turn(it))));
    let hints = Vec::from_iter(directions.iter().map(|it| Hint {
        direction: [it.re as f32, it.im as f32],
        end: 0,
        prices: Vec::new(),
    }));
    let plan = figures.plan.iter();
    let plan = Vec::from_iter(plan.map(|it| Complex32::new(it.re as f32, it.im as f32)));
    let hints = Vec::from_iter(hints.iter().map(|it| (it, &plan[..])));
    let guide = (&hints[..], &Polygon(Vec::new()));
    let (facets, _) = bounder.enclose(figures, curbed, guide, leeway, &directions);
    let beyond = |&[a, b, c]: &[f64; 3]| (a * setpoint.re + b * setpoint.im - c) / a.hypot(b);
    facets.iter().map(beyond).fold(0.0, f64::max)
}

/// The least P that the interface and the stores must give together, per unit.
fn least_demand(day: &Day, figures: &Period) -> f64 {
    let network = &day.network;
    let is_lossy = |it: &grid::Branch| [it.impedance, it.shunts[0], it.shunts[1]].map(|it| it.re);
    let shunts = network.buses.iter().map(|it| it.shunt.re);
    if (network.branches.iter().flat_map(is_lossy).chain(shunts)).any(|it| it < 0.0) {
        return f64::NEG_INFINITY;
    }
    let responses = figures.responses.iter().map(|it| {
        let bus = &network.buses[it.bus];
        it.span([bus.v_min, bus.v_max])[1].re
    });
    let devices = day.devices.iter().zip(&figures.p_max);
    let plants = devices.filter(|it| it.0.store.is_none()).map(|it| *it.1);
    let fixed = figures.fixed.iter().map(|it| it.re);
    -fixed.chain(responses).chain(plants).sum::<f64>()
}

/// What the stores may hold, whatever they lawfully did before.
struct Stores<'a> {
    day: &'a Day,
    /// The share of the first period that is left.
    left: f64,
    /// Each one's least and most, and the most of all together.
    energies: Vec<[f64; 2]>,
    total: f64,
}

impl<'a> Stores<'a> {
    fn new(day: &'a Day, left: f64) -> Self {
        let energies = Vec::from_iter(day.stores.iter().map(|it| [it.energy; 2]));
        Self {
            total: energies.iter().map(|it| it[1]).sum(),
            day,
            left,
            energies,
        }
    }

    /// The stores that can't have all their power in the next period. Or else one that can't keep its limits, and the P that it lacks.
    fn powers(&self, period: usize, figures: &Period) -> Result<Vec<Curbed>, (&'a str, f64)> {
        let mut curbed = Vec::new();
        for (store, [emptiest, fullest]) in self.day.stores.iter().zip(&self.energies) {
            let drains = [
                emptiest - store.energy_max[period],
                fullest - store.energy_min[period],
            ];
            let [least, most] = drains.map(|it| store.output_for(it));
            let (device, own) = (store.device, own_powers(store, figures));
            let powers = [
                (least - ROUNDING).max(own[0]),
                (most + ROUNDING).min(own[1]),
            ];
            if powers[0] > powers[1] {
                return Err((&self.day.devices[device].id, powers[0] - powers[1]));
            }
            let powers = [(powers[0] as f32).next_down(), (powers[1] as f32).next_up()];
            curbed.push(Curbed { device, powers });
        }
        Ok(curbed)
    }

    /// Takes them through the next period, in which they give at least `needed`. Returns the P that they lack for that.
    fn give(&mut self, period: usize, figures: &Period, needed: f64) -> Option<f64> {
        let (day, share) = (self.day, if period == 0 { self.left } else { 1.0 });
        // No store drains less than the most efficient would, and that is convex in its output.
        let best = (day.stores.iter()).max_by(|a, b| a.efficiency.total_cmp(&b.efficiency))?;
        self.total -= share * best.drain(needed);
        for (store, energies) in day.stores.iter().zip(&mut self.energies) {
            let [least, most] = own_powers(store, figures).map(|it| store.drain(it));
            // A charger's limits count what it planned to draw in the time that has passed.
            let is_charger = day.devices[store.device].kind == Kind::Charger;
            let planned = -(1.0 - share) * least * f64::from(is_charger);
            let [lowest, highest] = match share < 1.0 {
                // The limits of a period that has begun are those of its outputs, and not of what they leave.
                true => [f64::MIN, f64::MAX],
                false => [store.energy_min[period], store.energy_max[period]],
            };
            *energies = [
                (energies[0] - share * most).max(lowest),
                (energies[1] - share * least + planned).min(highest),
            ];
            self.total += planned;
        }
        let [least, most] = [0, 1].map(|way| self.energies.iter().map(|it| it[way]).sum::<f64>());
        self.total = self.total.min(most);
        let lack = least - self.total - ROUNDING;
        (lack > 0.0).then(|| best.output_for(lack))
    }
}

fn own_powers(store: &Store, figures: &Period) -> [f64; 2] {
    [figures.p_min[store.device], figures.p_max[store.device]]
}
