//! Whether a series of setpoints lies in a summary's set, by plain dot products.

use crate::{DecodeError, StoredSummary, Summary};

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
    #[error(transparent)]
    Unreadable(#[from] DecodeError),
}

impl Summary {
    /// Checks every facet and link of a valid summary. `setpoints` has each period's columns.
    pub fn contains(&self, setpoints: &[Vec<f64>]) -> Result<(), Outside> {
        check_periods(setpoints, self.periods.len())?;
        for (period, (set, point)) in self.periods.iter().zip(setpoints).enumerate() {
            check_columns(period, point, set.columns.len())?;
            let excesses = set.facets.iter().map(|(normal, bound)| {
                normal.iter().zip(point).map(|(a, x)| a * x).sum::<f64>() - bound
            });
            check_facets(period, excesses)?;
        }
        check_links(self.links.iter().map(|link| {
            let terms = link.terms.iter();
            terms.map(|&(t, c, a)| a * setpoints[t][c]).sum::<f64>() - link.max
        }))
    }
}

impl StoredSummary<'_> {
    /// The very sums of [`Summary::contains`], for a fraction of what decoding costs.
    pub fn contains(&self, setpoints: &[Vec<f64>]) -> Result<(), Outside> {
        check_periods(setpoints, self.periods.len())?;
        let mut excesses = Vec::new();
        for (period, (set, point)) in self.periods.iter().zip(setpoints).enumerate() {
            check_columns(period, point, set.facets.width().wrapping_sub(1))?;
            let weights = point.iter().copied().chain([-1.0]);
            set.facets.products(weights, &mut excesses)?;
            check_facets(period, excesses.iter().copied())?;
        }
        let (heads, terms) = (self.links.values(2)?, self.terms.values(3)?);
        let mut terms: &[[f64; 3]] = terms.as_chunks().0;
        let term = |&[t, c, a]: &[f64; 3]| Some(a * setpoints.get(t as usize)?.get(c as usize)?);
        check_links(heads.as_chunks().0.iter().map(|&[count, max]| {
            let own = terms.split_off(..count as usize);
            let sum = own.and_then(|it| it.iter().map(term).sum::<Option<f64>>());
            sum.unwrap_or(f64::NAN) - max
        }))
    }
}

fn check_periods(setpoints: &[Vec<f64>], expected: usize) -> Result<(), Outside> {
    let found = setpoints.len();
    ((found == expected).then_some(())).ok_or(Outside::Periods { found, expected })
}

fn check_columns(period: usize, point: &[f64], columns: usize) -> Result<(), Outside> {
    let fits = point.len() == columns && point.iter().all(|x| x.is_finite());
    fits.then_some(()).ok_or(Outside::Columns { period })
}

fn check_facets(period: usize, excesses: impl Iterator<Item = f64>) -> Result<(), Outside> {
    first_broken(excesses).map_or(Ok(()), |(facet, excess)| {
        Err(Outside::Facet {
            period,
            facet,
            excess,
        })
    })
}

fn check_links(excesses: impl Iterator<Item = f64>) -> Result<(), Outside> {
    first_broken(excesses).map_or(Ok(()), |(link, excess)| Err(Outside::Link { link, excess }))
}

fn first_broken(excesses: impl Iterator<Item = f64>) -> Option<(usize, f64)> {
    // Huge setpoints can overflow to NaN, which must not count as inside.
    excesses
        .enumerate()
        .find(|(_, excess)| excess.is_nan() || *excess > CONTAINMENT_TOLERANCE)
}
