//! Whether a series of setpoints lies in a summary's set, by plain dot products.

use crate::Summary;

/// How far a setpoint may pass a facet or a link and still count as inside.
pub const CONTAINMENT_TOLERANCE: f64 = 1e-6;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Outside {
    #[error("there are {found} setpoints for {expected} periods")]
    Periods { found: usize, expected: usize },
    #[error("period {period} needs one finite value for each of its columns")]
    Columns { period: usize },
    #[error("period {period} passes facet {facet} by {excess:.3e}")]
    Facet {
        period: usize,
        facet: usize,
        excess: f64,
    },
    #[error("the series passes link {link} by {excess:.3e}")]
    Link { link: usize, excess: f64 },
}

impl Summary {
    /// Checks every facet and link of a valid summary. `setpoints` has each period's columns.
    pub fn contains(&self, setpoints: &[Vec<f64>]) -> Result<(), Outside> {
        if setpoints.len() != self.periods.len() {
            return Err(Outside::Periods {
                found: setpoints.len(),
                expected: self.periods.len(),
            });
        }
        for (period, (set, point)) in self.periods.iter().zip(setpoints).enumerate() {
            if point.len() != set.columns.len() || !point.iter().all(|x| x.is_finite()) {
                return Err(Outside::Columns { period });
            }
            let excesses = set.facets.iter().map(|(normal, bound)| {
                normal.iter().zip(point).map(|(a, x)| a * x).sum::<f64>() - bound
            });
            if let Some((facet, excess)) = first_broken(excesses) {
                return Err(Outside::Facet {
                    period,
                    facet,
                    excess,
                });
            }
        }
        let excesses = self.links.iter().map(|link| {
            let terms = link.terms.iter();
            terms.map(|&(t, c, a)| a * setpoints[t][c]).sum::<f64>() - link.max
        });
        match first_broken(excesses) {
            Some((link, excess)) => Err(Outside::Link { link, excess }),
            None => Ok(()),
        }
    }
}

fn first_broken(excesses: impl Iterator<Item = f64>) -> Option<(usize, f64)> {
    // Huge setpoints can overflow to NaN, which must not count as inside.
    excesses
        .enumerate()
        .find(|(_, excess)| excess.is_nan() || *excess > CONTAINMENT_TOLERANCE)
}
