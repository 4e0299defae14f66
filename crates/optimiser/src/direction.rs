//! Keeps a DC line from running both ways at once.
//!
//! A line that loses a share is two transfers, one each way. Where power is worth nothing or less,
//! a solve may use both to waste it, which no real line can do.

use crate::conditions::Conditions;
use crate::transmission::Way;
use crate::{GridState, Transmission};

/// Less waste than this, in MW, is rounding.
const TOLERANCE: f64 = 1e-2;

/// Holds each line to the way that it mostly runs. Returns whether any wasted power.
pub fn hold_to_one_way(
    grid: &Transmission,
    outlooks: &mut [Conditions],
    periods: &[GridState],
) -> bool {
    let mut is_wasteful = false;
    for (outlook, state) in outlooks.iter_mut().zip(periods) {
        for (line, [from, to]) in grid.case().dc_lines.iter().zip(&state.dc_flows) {
            let [fixed, share] = line.losses;
            let (carried, closed) = match from.re >= 0.0 {
                true => (from.re, Way::Backwards),
                false => (-from.re / (1.0 - share), Way::Forwards),
            };
            is_wasteful |= line.in_service && from.re + to.re > fixed + share * carried + TOLERANCE;
            outlook.dc_ways_closed.push(closed);
        }
    }
    is_wasteful
}
