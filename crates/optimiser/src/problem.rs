//! What the optimiser is given, and what it gives back.

use std::fmt;

use grid::Complex;
use summary::Costs;

use crate::{AreaSet, Bus, GridState, Violations};

/// One area, as the scheduler sees it. It has one period for each outlook.
#[derive(Clone, Copy)]
pub struct Area<'a> {
    pub bus: Bus,
    /// The transmission voltages at which its tap changer keeps its band.
    pub supply_pu: Option<[f64; 2]>,
    pub offer: Offer<'a>,
}

#[derive(Clone, Copy)]
pub enum Offer<'a> {
    Flexible {
        set: &'a AreaSet,
        price_per_mwh: f64,
    },
    /// Setpoints that can't be changed, such as a fallback. Each starts with P and Q.
    Fixed(&'a [Vec<f64>]),
}

/// How the optimiser ended. In every case each setpoint lies in its set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The lower bound proves that 99.9% of the possible savings are kept, or on a hard day 99.4%.
    Optimal,
    /// It ran out of time or steps, or stopped gaining, with no violation that it could avoid.
    /// The costs show how far from the optimum it may be.
    Stopped,
    /// Some period's AC equations did not converge, or a violation is left that may be avoidable.
    /// The schedule must not be published.
    Failed,
}

#[derive(Clone, Debug)]
pub struct Outcome {
    pub ending: Ending,
    /// For each area and period, a value for each column.
    pub setpoints: Vec<Vec<Vec<f64>>>,
    pub periods: Vec<GridState>,
    pub costs: Costs,
    /// For each period and bus, where the AC equations are linearised in the lower bound's model.
    pub bound_voltages: Vec<Vec<Complex>>,
    pub violations: Violations,
    /// Newton steps of the whole day, and conjugate-gradient rounds within them.
    pub steps: usize,
    pub rounds: usize,
}

impl fmt::Display for Outcome {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            ending,
            violations,
            steps,
            rounds,
            ..
        } = self;
        let Costs {
            cost,
            cost_on_plan,
            cost_lower_bound,
            ..
        } = self.costs;
        let kept = (cost_on_plan - cost) / (cost_on_plan - cost_lower_bound);
        writeln!(
            out,
            "cost {cost:.2}, on plan {cost_on_plan:.2}, lower bound {cost_lower_bound:.2}"
        )?;
        writeln!(out, "{violations:?}")?;
        write!(
            out,
            "{ending:?} after {steps} steps and {rounds} rounds: savings kept {kept:.5}"
        )
    }
}
