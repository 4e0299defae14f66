//! What a summary says of how far forecast error, and curves that no outputs can undo, may move the exchange.

use grid::Day;
use summary::Miss;

use super::ProvenTriangulation;
use crate::{Ways, swing_left_by_chargers};

/// Figures are multiples of this, in MVA, so that they pack into few bits.
const STEP_MVA: f64 = 1.0 / 4096.0;

/// `None` for an area that states no error, and has no such curve or swing.
pub(super) fn miss(
    day: &Day,
    proven: &ProvenTriangulation,
    bend: Option<[f64; 2]>,
) -> Option<Miss> {
    let swing = Some(swing_left_by_chargers(day, &proven.figures)).filter(|it| *it > 0.0);
    let [p, q] = bend.unwrap_or_default();
    let bend = swing.map(|it| [p + it, q]).or(bend);
    let misses = match day.forecast_error == Default::default() {
        true => bend.map(|_| Ways::default())?,
        false => proven.misses,
    };
    let up = |mva: f64| (mva / STEP_MVA).ceil() * STEP_MVA;
    let [p_mw, q_mvar] =
        [0, 1].map(|axis| misses[axis].map(|it| up(it + bend.unwrap_or_default()[axis])));
    let of_loads_mva = up(of_loads_mva(day, proven));
    Some(Miss {
        p_mw,
        q_mvar,
        of_loads_mva: p_mw.into_iter().chain(q_mvar).fold(of_loads_mva, f64::min),
    })
}

/// A bus's loads and plants may cancel here. That errs on the safe side, since the rest counts in full.
fn of_loads_mva(day: &Day, proven: &ProvenTriangulation) -> f64 {
    let fixed = proven.figures.fixed.iter().map(|it| it.norm_sqr().sqrt());
    day.forecast_error.load * fixed.sum::<f64>() * day.network.base_mva
}

impl ProvenTriangulation {
    /// Whether it proves that the stated errors keep within this.
    pub(crate) fn keeps_within(&self, day: &Day, miss: Miss) -> bool {
        let mut ways =
            ([miss.p_mw, miss.q_mvar].into_iter().flatten()).zip(self.misses.as_flattened());
        ways.all(|(claimed, proved)| claimed >= *proved)
            && miss.of_loads_mva <= of_loads_mva(day, self) + STEP_MVA
    }
}
