//! How little room a network leaves the poles, which decides what else must carry the stores' value.

use certificate::Triangulation;

/// The poles' mean pull from which a network has each grade. Few ordinary ones reach the first.
const STRAINED_PULL: f64 = 0.2;
const WEAK_PULL: f64 = 0.5;

/// A walk keeps the worst that any of its proofs has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Strain {
    Ordinary,
    /// `energy_use` does most of the trading, so the inner rings get more care.
    Strained,
    /// The poles also keep their voltages low, and no facet moves in for them.
    Weak,
}

impl Strain {
    pub fn shown_by(triangulation: &Triangulation) -> Self {
        let poles = &triangulation.poles;
        let pulls = poles.iter().map(|&pole| triangulation.corner(pole).pull);
        match pulls.sum::<f64>() / poles.len().max(1) as f64 {
            pull if pull > WEAK_PULL => Self::Weak,
            pull if pull > STRAINED_PULL => Self::Strained,
            _ => Self::Ordinary,
        }
    }

    pub fn is_any(self) -> bool {
        self > Self::Ordinary
    }
}
