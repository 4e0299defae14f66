//! What the area exchanges with every device on its plan.

use grid::{Complex, Day, Period};

use super::FREE_NUDGE_MVA;
use crate::{Flows, LANES};

/// A tolerance may be this share of the largest planned exchange at most.
const MOST_TOLERANCE: f64 = 0.01;

/// The plan's power flow at the middle of the band.
#[derive(Clone, Copy, Debug)]
pub struct Planned {
    /// In MVA. Where the flow has no solution, it leaves out the losses.
    pub exchange: Complex,
    pub is_feasible: bool,
}

/// Each period's. It lets `visit` see their figures, which are costly to work out.
pub fn plans(day: &Day, mut visit: impl FnMut(&Period)) -> Vec<Planned> {
    let mut flows = Flows::new(day, day.middle_voltage());
    let mut plans = Vec::new();
    for first in (0..day.periods).step_by(LANES) {
        let batch: Vec<_> = (first..day.periods.min(first + LANES))
            .map(|at| day.period(at))
            .collect();
        batch.iter().for_each(&mut visit);
        let cases: Vec<_> = batch.iter().map(|it| (it, &it.plan[..])).collect();
        for ((period, exchange), worst) in batch
            .iter()
            .zip(flows.solve(&cases))
            .zip(flows.worst_limits())
        {
            let lossless = -period.fixed.iter().chain(&period.plan).sum::<Complex>();
            plans.push(Planned {
                exchange: exchange.unwrap_or(lossless * day.network.base_mva),
                is_feasible: exchange.is_some() && worst.amount < 0.0,
            });
        }
    }
    plans
}

pub fn most_nudge_mva(plans: &[Planned]) -> f64 {
    let sizes = plans.iter().map(|plan| plan.exchange.norm());
    FREE_NUDGE_MVA + MOST_TOLERANCE * sizes.fold(0.0, f64::max)
}
