//! An area's devices may reach further than the connection that it is enrolled for.

use ledger::Limits;

/// A day to be summarised.
pub trait Confine: Clone + Send + Sync {
    /// The same, for a set that keeps a connection's limits too.
    fn within(&self, limits: Limits) -> Self;

    /// No exchange in its set is larger.
    fn reach_mva(&self) -> f64;
}

/// A day that is no more than a setting and a label, as a simulated site's is, has no set to cut.
impl Confine for (super::Setting, u64) {
    fn within(&self, _: Limits) -> Self {
        self.clone()
    }

    fn reach_mva(&self) -> f64 {
        0.0
    }
}
