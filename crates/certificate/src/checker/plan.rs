//! What the area exchanges with every device on its plan.

use std::collections::BTreeMap;

use grid::{Complex, Day};

use super::FREE_NUDGE_MVA;
use crate::{Flows, LANES};

/// A tolerance may be this share of the largest planned exchange at most.
const MOST_TOLERANCE: f64 = 0.01;

/// The plan's power flow at the middle of the band.
#[derive(Clone, Copy, Debug, Default)]
pub struct Planned {
    /// In MVA. Where the flow has no solution, it leaves out the losses.
    pub exchange: Complex,
    pub is_feasible: bool,
}

/// The last day's plans, each under a hash of all that it depends on.
#[derive(Clone, Debug, Default)]
pub struct KnownPlans(BTreeMap<[u8; 32], Planned>);

impl KnownPlans {
    /// Moves on to a day, and returns each period's plan.
    pub fn move_to(&mut self, day: &Day) -> Vec<Planned> {
        let keys = day.plan_digests();
        let new = Vec::from_iter((0..day.periods).filter(|&it| !self.0.contains_key(&keys[it])));
        let mut found = solve(day, &new).into_iter();
        let either = |key| self.0.get(key).copied().or_else(|| found.next());
        let plans = Vec::from_iter(keys.iter().filter_map(either));
        self.0 = keys.into_iter().zip(plans.iter().copied()).collect();
        left_alone(day, plans)
    }
}

/// Each period's.
pub fn plans(day: &Day) -> Vec<Planned> {
    left_alone(day, solve(day, &Vec::from_iter(0..day.periods)))
}

/// A device on its plan may give more than any output could ask of it.
fn left_alone(day: &Day, mut plans: Vec<Planned>) -> Vec<Planned> {
    for (period, exchange) in day.uncut_exchanges() {
        plans[period].exchange = exchange;
    }
    plans
}

fn solve(day: &Day, periods: &[usize]) -> Vec<Planned> {
    let mut flows = Flows::new(day, day.middle_voltage());
    let lossless = |period| {
        let figures = day.period(period);
        -figures.fixed.iter().chain(&figures.plan).sum::<Complex>() * day.network.base_mva
    };
    // Each lane has a stretch of the day, so that its flows start from their neighbours'.
    let (stretch, mut plans) = (
        periods.len().div_ceil(LANES),
        vec![Planned::default(); periods.len()],
    );
    for step in 0..stretch {
        let places: [_; LANES] =
            std::array::from_fn(|lane| (lane * stretch + step).min(periods.len() - 1));
        let found = flows
            .solve_plans(places.map(|place| periods[place]))
            .into_iter()
            .zip(flows.worst_limits());
        for (place, (exchange, worst)) in places.into_iter().zip(found) {
            plans[place] = Planned {
                exchange: exchange.unwrap_or_else(|| lossless(periods[place])),
                is_feasible: exchange.is_some() && worst.amount < 0.0,
            };
        }
    }
    plans
}

pub fn most_nudge_mva(plans: &[Planned]) -> f64 {
    let sizes = plans.iter().map(|plan| plan.exchange.norm());
    FREE_NUDGE_MVA + MOST_TOLERANCE * sizes.fold(0.0, f64::max)
}
