//! How far an area's exchange may be from its setpoint while its forecasts miss by the stated errors.

use serde::{Deserialize, Serialize};

/// It holds for every setpoint in a period's set, and includes the change in the area's losses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Miss {
    /// The most by which P may be under its setpoint, and over it.
    pub p_mw: [f64; 2],
    pub q_mvar: [f64; 2],
    /// The part of each of those that is the loads' error. The rest is mostly the weather's, which other areas share.
    pub of_loads_mva: f64,
}

impl Miss {
    pub(crate) const NUMBERS: usize = 5;

    pub(crate) fn numbers(self) -> [f64; Self::NUMBERS] {
        let ([a, b], [c, d]) = (self.p_mw, self.q_mvar);
        [a, b, c, d, self.of_loads_mva]
    }

    pub(crate) fn from_numbers([a, b, c, d, of_loads_mva]: [f64; Self::NUMBERS]) -> Self {
        Self {
            p_mw: [a, b],
            q_mvar: [c, d],
            of_loads_mva,
        }
    }
}
