//! A [report](super::Report) as the schedule holds it: only what can't be read from the rest, in few bytes.

use optimiser::Room;
use serde::{Deserialize, Serialize};
use summary::Part;

use super::{AreaPeriod, Bottleneck, PlanOverload};
use crate::listings::{Element, changes, sums};

/// An area's largest room is from this many of its steps to ten times as many. Most changes then take one byte.
const LEAST_STEPS: f64 = 100.0;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Stored {
    pub(super) areas: Vec<Area>,
    pub(super) congestion: Vec<Bottleneck>,
    /// For each generator that has a plan: its row and bus, and its plan and the cost of its move.
    pub(super) plans: Vec<Element>,
    pub(super) plan_overloads: Vec<PlanOverload>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Area {
    pub area: String,
    pub bus: Option<u64>,
    pub flexibility: Option<Flexibility>,
    /// Each period that has any, with the least and the most MW.
    pub orders: Vec<(usize, [f64; 2])>,
}

/// Each series is kept as its changes.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Flexibility {
    moves_kw: Vec<i64>,
    step_kw: i64,
    /// The firm room each way and the reach each way, in steps, rounded down.
    rooms: [Vec<i64>; 4],
}

pub(super) fn to_kw(mw: f64) -> i64 {
    (mw * 1e3).round() as i64
}

impl Flexibility {
    pub fn new(part: &Part, plans_mw: impl Iterator<Item = f64>, rooms: &[Room]) -> Self {
        let largest = rooms.iter().flat_map(|it| it.reach).fold(0.0, f64::max);
        let step_kw = 10_i64.pow((1e3 * largest / LEAST_STEPS).max(1.0).log10() as u32);
        let moves =
            (part.setpoints.iter().zip(plans_mw)).map(|(it, plan)| to_kw(it[0]) - to_kw(plan));
        let series = |at: usize| {
            let mw = rooms.iter().map(|it| [it.firm, it.reach][at / 2][at % 2]);
            changes(mw.map(|mw| (1e3 * mw) as i64 / step_kw))
        };
        Self {
            moves_kw: changes(moves),
            step_kw,
            rooms: std::array::from_fn(series),
        }
    }

    /// Takes periods that have their setpoints.
    pub fn fill(&self, periods: &mut [AreaPeriod]) {
        for (period, kw) in periods.iter_mut().zip(sums(&self.moves_kw)) {
            period.plan_mw = Some(to_kw(period.setpoint_mw).wrapping_sub(kw) as f64 / 1e3);
        }
        for (at, series) in self.rooms.iter().enumerate() {
            for (period, steps) in periods.iter_mut().zip(sums(series)) {
                [&mut period.room_mw, &mut period.reach_mw][at / 2][at % 2] =
                    steps.wrapping_mul(self.step_kw) as f64 / 1e3;
            }
        }
    }
}
