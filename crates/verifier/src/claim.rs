//! What the verifier is asked to confirm. It trusts the day, and nothing else here.

use grid::{Complex, Day};
use summary::Summary;

/// That the area can follow every series within a summary's facets and links.
///
/// Powers are per unit, and energies in per-unit hours. Stores are in the day's order.
#[derive(Clone, Debug)]
pub struct Claim<'a> {
    pub day: &'a Day,
    pub summary: &'a Summary,
    /// For each period, each store's output when no energy is asked of it.
    pub baselines: Vec<Vec<f64>>,
    /// For each class, each store's part in it.
    pub patterns: Vec<Vec<f64>>,
    /// The energy that each store may move either way in any period, unbooked. Empty if none may.
    pub play: Vec<f64>,
    /// Whether the limits on the exchange hold under forecast error, and not only for the setpoint.
    pub covers_drift: bool,
}

/// The dispatches whose blends make one period's set. A *cell* is one triangle with all the poles.
#[derive(Clone, Debug)]
pub struct Cells {
    /// Those in no cell are ignored.
    pub witnesses: Vec<Witness>,
    /// Places among the witnesses. All turn the same way.
    pub triangles: Vec<[usize; 3]>,
    /// The witness of each of the summary's `pole_` columns.
    pub poles: Vec<usize>,
}

/// One dispatch, after any pull towards the centre.
#[derive(Clone, Debug)]
pub struct Witness {
    /// Each flexible device's output, at the low end of the voltage band and at the high end.
    pub outputs: [Vec<Complex>; 2],
    /// The `energy_use` that it stands for. A pole's is 0.
    pub energy_use: f64,
    /// What an imaginary device at the interface adds to its exchange.
    pub nudge_mva: Complex,
}
