//! What a row of `mpc.gen` can do in one period, for the studies of contingencies and for ramps.

use grid::matpower::{Case, Generator};

use super::Outlook;
use super::supply::load_ratio;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Plant,
    /// It draws at one power factor, so its Q isn't free.
    Load,
    /// It is held to a plan under its least output, so it can give no more and no less.
    Starting,
    /// Its forecast leaves it no power.
    Idle,
}

impl Role {
    pub(crate) fn of(case: &Case, row: usize, outlook: &Outlook) -> Self {
        let (unit, [least, most]) = (&case.generators[row], outlook.output_range(case, row));
        if load_ratio([unit.p_min, unit.p_max], [unit.q_min, unit.q_max]).is_some() {
            Self::Load
        } else if unit.p_max > 0.0 && [least, most] == [0.0; 2] {
            Self::Idle
        } else if least == most && most < unit.p_min && outlook.bid(row).is_some() {
            Self::Starting
        } else {
            Self::Plant
        }
    }

    pub(crate) fn holds_voltage(self, unit: &Generator) -> bool {
        matches!(self, Self::Plant | Self::Starting) && unit.q_max > unit.q_min
    }

    /// Its weight in a response, and its weight if no unit has one that is `stated`.
    pub(crate) fn weights(self, stated: f64, [least, most]: [f64; 2]) -> [f64; 2] {
        match self {
            Self::Plant => [stated, most - least],
            Self::Load => [stated, 0.0],
            Self::Starting | Self::Idle => [0.0; 2],
        }
    }

    /// Where ramps take a unit to be while it is out: the output nearest to 0 that it can give.
    pub fn resting_mw(unit: &Generator) -> f64 {
        unit.p_min.max(0.0).min(unit.p_max)
    }

    /// A plant's least and most Q at this output.
    pub(crate) fn q_range(unit: &Generator, mw: f64) -> [f64; 2] {
        let Some([first, second]) = unit.capability else {
            return [unit.q_min, unit.q_max];
        };
        let share = (mw - first[0]) / (second[0] - first[0]);
        [1, 2].map(|side| {
            (first[side] + share * (second[side] - first[side]))
                .max(unit.q_min)
                .min(unit.q_max)
        })
    }
}
