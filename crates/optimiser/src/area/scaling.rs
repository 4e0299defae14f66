//! Brings a summary's rows to about the same size.
//!
//! A row bounds the same set at any scale. But the margin would widen a tiny one by whole MW, and
//! the rounding in a huge one would put every point in doubt.

use std::borrow::Cow;
use std::ops::RangeInclusive;

use summary::{Facets, Link, Summary};

use super::MARGIN;

/// A row whose largest coefficient is in this range stays as it is.
const ORDINARY: RangeInclusive<f64> = 1e-3..=1e4;

/// Whatever is inside the result, to within twice the margin, is inside the summary.
pub fn well_scaled(summary: &Summary) -> Cow<'_, Summary> {
    let mut facets = summary.periods.iter().flat_map(|it| it.facets.iter());
    let of_link = |link: &Link| factor(link.terms.iter().map(|term| term.2));
    if facets.all(|(normal, _)| factor(normal.iter().copied()) == 1.0)
        && summary.links.iter().all(|link| of_link(link) == 1.0)
    {
        return Cow::Borrowed(summary);
    }
    let mut summary = summary.clone();
    for period in &mut summary.periods {
        let rows = period.facets.iter().flat_map(|(normal, bound)| {
            let factor = factor(normal.iter().copied());
            let normal = normal.iter().map(move |a| a * factor);
            normal.chain([scaled_bound(bound, factor)])
        });
        period.facets = Facets::from_values(period.columns.len(), rows.collect());
    }
    for link in &mut summary.links {
        let factor = of_link(link);
        link.max = scaled_bound(link.max, factor);
        link.terms.iter_mut().for_each(|term| term.2 *= factor);
    }
    Cow::Owned(summary)
}

/// A power of two, so that nothing is rounded.
fn factor(coefficients: impl Iterator<Item = f64>) -> f64 {
    let largest = coefficients.fold(0.0, |most, a| a.abs().max(most));
    match largest.is_normal() && !ORDINARY.contains(&largest) {
        true => (-largest.log2().round()).exp2(),
        false => 1.0,
    }
}

/// A row that is scaled down moves in, since the registry would see its margin magnified.
fn scaled_bound(bound: f64, factor: f64) -> f64 {
    /// Far past anything that the row can reach.
    const MOST: f64 = 1e9;
    match factor {
        1.0 => bound,
        ..1.0 => bound * factor - 3.0 * MARGIN,
        _ => (bound * factor).clamp(-MOST, MOST),
    }
}
