//! A meshed linear network as one list of steps `x[to] = x[base] + factor * x[from]`.
//!
//! Run on complex currents, the steps give the voltages and branch currents that those cause. Run
//! on magnitudes, they give M, which bounds the response to any currents no larger. The rounding
//! error of a complex run is at most [`Sweep::rounding`] times M, as for any sum of products.

use std::ops::Deref;

use super::circuit::{Pivot, Terminal};
pub use super::steps::Steps;
use super::writer::Writer;
use crate::physics::error::Unproven;
pub use crate::physics::lanes::UNIT;

/// A network whose sweep may round by more than this share is refused.
const MOST_ROUNDING: f64 = 0.1;

/// The slots are: the buses, the terminals, [`Sweep::interface`], a zero, and working space. The
/// first two parts are each padded to whole blocks of lanes.
#[derive(Clone, Debug)]
pub struct Sweep {
    steps: Steps,
    pub first_terminal: usize,
    /// The slot for the share of the injected currents that reaches the interface.
    pub interface: usize,
    /// Only this slot and the buses' need a value at the start.
    pub zero: usize,
    pub rounding: f64,
}

impl Sweep {
    pub fn new(pivots: &[Pivot], terminals: &[Terminal]) -> Result<Self, Unproven> {
        let written = Writer::new(pivots, terminals);
        let longest = UNIT * written.roundings.iter().copied().fold(0.0, f64::max);
        if longest > MOST_ROUNDING || !written.steps.iter().all(|step| step.size.is_finite()) {
            return Err(Unproven::IllConditioned);
        }
        Ok(Self {
            steps: Steps::new(&written.steps, written.slots()).compacted(written.zero + 1),
            first_terminal: written.first_terminal,
            interface: written.interface,
            zero: written.zero,
            rounding: longest / (1.0 - longest),
        })
    }

    /// Asks for at least this many slots, so that other steps can run in the same.
    pub fn with_room(mut self, slots: usize) -> Self {
        self.steps.slots = self.steps.slots.max(slots);
        self
    }
}

impl Deref for Sweep {
    type Target = Steps;

    fn deref(&self) -> &Steps {
        &self.steps
    }
}
