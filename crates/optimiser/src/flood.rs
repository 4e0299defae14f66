//! Periods with more power left over than all generators could go down by.
//!
//! Their solve spends what it can of that on losses, which fills branch after branch and outranks guards and margins.
//! It never settles either, so two solves differ there by chance. So such a period is checked and audited, and its
//! alarms stand, but it teaches no guard and is no cause for another solve.

use std::collections::BTreeSet;

use summary::Kind;

use crate::day::{Candidate, Day};
use crate::network::CLEAR_SHARE;
use crate::{GridState, Outcome, Outlook, Transmission};

/// A smaller surplus may only be an unfinished solve's.
const LEAST_MW: f64 = 1.0;

fn surplus_mw(state: &GridState) -> f64 {
    let unserved = (state.breaches.iter()).filter(|it| it.kind == Kind::UnservedP);
    -unserved.map(|it| it.excess).sum::<f64>()
}

/// Whether no bus is short beside that. Early in a solve, many are.
pub fn is_plainly_flooded(grid: &Transmission, outlook: &Outlook, state: &GridState) -> bool {
    is_flooded(grid, outlook, state) && state.violations.unserved_mw < surplus_mw(state) + LEAST_MW
}

pub fn is_flooded(grid: &Transmission, outlook: &Outlook, state: &GridState) -> bool {
    let surplus = surplus_mw(state) - LEAST_MW;
    let running = (0..state.generation.len()).filter(|row| grid.runs(*row, outlook));
    let room = |row: usize| state.generation[row].re - outlook.output_range(grid.case(), row)[0];
    surplus > 0.0 && surplus > running.map(|row| room(row).max(0.0)).sum()
}

pub fn flooded(day: &Day, schedule: &Candidate) -> BTreeSet<usize> {
    let periods = day.outlooks.iter().zip(&schedule.periods).enumerate();
    let flooded =
        periods.filter(|(_, (outlook, it))| is_flooded(day.model.grid, outlook, &it.state));
    flooded.map(|it| it.0).collect()
}

/// Whether it has such periods, and no violation in any other.
pub fn is_only_flooded(day: &Day, schedule: &Candidate) -> bool {
    let (flooded, mut periods) = (flooded(day, schedule), schedule.periods.iter().enumerate());
    schedule.is_balanced
        && !flooded.is_empty()
        && periods.all(|(at, it)| it.is_lawful() || flooded.contains(&at))
}

/// Whether `other` only loses a little more of a flood, and leaves the other periods less secure for it.
pub fn is_poor_trade(day: &Day, own: &Candidate, other: &Candidate) -> bool {
    let flooded = flooded(day, own);
    let insecurity = |schedule: &Candidate| {
        let others = schedule
            .periods
            .iter()
            .enumerate()
            .filter(|it| !flooded.contains(&it.0));
        others.map(|it| it.1.insecurity).sum::<f64>()
    };
    is_only_flooded(day, own)
        && other.penalty() > (1.0 - CLEAR_SHARE) * own.penalty()
        && insecurity(other) > insecurity(own)
}

impl Outcome {
    /// Whether it has such periods, and is lawful and secure in all others.
    pub(crate) fn is_only_flooded(&self) -> bool {
        let mut others = (0..self.periods.len()).filter(|it| !self.flooded.contains(it));
        !self.flooded.is_empty()
            && others.all(|it| self.periods[it].violations.is_none() && self.losses.is_secure(it))
    }
}
