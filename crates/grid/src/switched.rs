//! Capacitors and reactors that switch by themselves. `docs/internals/regulators.md` has the model.

use serde::Serialize;

use crate::{Complex, Network};

/// A shunt that may stand at any of its steps. Its bus has the admittance of the middle one.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Switched {
    pub bus: usize,
    /// What its last step adds to that, and its first takes away.
    pub admittance: Complex,
    /// The most power that this comes to at a lawful voltage.
    pub swing: f64,
}

impl Network {
    /// Whether any equipment may rest in several states, so that outputs don't fix the exchange.
    pub fn has_play(&self) -> bool {
        !(self.regulators.is_empty() && self.switched.is_empty())
    }
}
