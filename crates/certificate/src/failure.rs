//! What device outputs are judged by, and how they fail.

/// How far the exchange may miss, beyond any declared tolerance. In MVA.
pub const ALLOWED_MISS: f64 = 1e-3;
/// How far rounding may take a device, a store, a voltage or a loading past its limit, per unit.
pub(crate) const ROUNDING: f64 = 1e-7;

/// Why an area can't follow its setpoints.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("period {period} can't be carried because of {limit}")]
pub struct Failure {
    pub period: usize,
    pub limit: String,
    /// How far the exchange would have to move for the area to carry it.
    pub shortfall_mw: f64,
}
