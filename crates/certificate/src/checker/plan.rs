//! What the area exchanges with every device on its plan.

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

/// Each period's.
pub fn plans(day: &Day) -> Vec<Planned> {
    let mut flows = Flows::new(day, day.middle_voltage());
    let lossless = |period| {
        let figures = day.period(period);
        -figures.fixed.iter().chain(&figures.plan).sum::<Complex>() * day.network.base_mva
    };
    // Each lane has a stretch of the day, so that its flows start from their neighbours'.
    let (stretch, mut plans) = (
        day.periods.div_ceil(LANES),
        vec![Planned::default(); day.periods],
    );
    for step in 0..stretch {
        let periods = std::array::from_fn(|lane| (lane * stretch + step).min(day.periods - 1));
        let found = flows
            .solve_plans(periods)
            .into_iter()
            .zip(flows.worst_limits());
        for (period, (exchange, worst)) in periods.into_iter().zip(found) {
            plans[period] = Planned {
                exchange: exchange.unwrap_or_else(|| lossless(period)),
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
