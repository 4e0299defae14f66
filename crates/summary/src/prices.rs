//! What an area is paid for leaving its plan, either way.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prices {
    pub per_mwh: f64,
    pub per_mvarh: f64,
}

impl Prices {
    /// With no price stated for Q, it is a tenth of that for P, and 1 at least. That is more than
    /// losses usually repay, and far less than a voltage limit or a full line does.
    pub fn new(per_mwh: f64, per_mvarh: Option<f64>) -> Self {
        let per_mvarh = per_mvarh.unwrap_or((0.1 * per_mwh).max(1.0));
        Self { per_mwh, per_mvarh }
    }
}
