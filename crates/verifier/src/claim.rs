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

/// What a proof by comparison networks adds to a period's [`Cells`]. `docs/internals/comparison.md` has the terms.
///
/// A plant with a Q(P) curve may then be asked for any P in its range, and its witnesses' Q is ignored.
#[derive(Clone, Debug, Default)]
pub struct Comparison {
    /// The edges to halve, in order. Each middle is the next point, and the witnesses are the first.
    pub cuts: Vec<[usize; 2]>,
    /// For the limits.
    pub sectors: Vec<Patch>,
    /// For the exchange.
    pub patches: Vec<Patch>,
}

/// Some points that share their lines with each other, and with all the poles.
#[derive(Clone, Debug)]
pub struct Patch {
    pub points: Vec<usize>,
    /// For each of the band's equal slices, from its low end.
    pub slices: Vec<Lines>,
    pub rounds: usize,
}

/// The straight lines that stand in for what bends the wrong way. Any within their ranges are sound.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Lines {
    /// By bus, and then by [opening](grid::Opened): the g of the loss on the way to its parent. It is a power that the bus sends, over its own squared voltage.
    pub tangents: Vec<Complex>,
    /// The same, from 0 to 1: the credit in the least Q that it sends, and in the greatest.
    pub credits: Vec<[f64; 2]>,
    /// By response: the voltage τ at which its root's tangent touches. It is positive.
    pub touches: Vec<f64>,
    /// The shares a and b, from 0 to 1, for each ramp of each response in turn.
    pub ramps: Vec<[f64; 2]>,
    /// The same for each flexible device that has a curve, even if it stands still, and each two points of that in turn.
    pub curves: Vec<[f64; 2]>,
}
