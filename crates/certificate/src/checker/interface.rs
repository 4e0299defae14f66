//! Cuts a period's set down to the limits on the exchange itself. A further facet only takes
//! points away, so whatever was proved of the set still holds.

use grid::ExchangeLimits;

use super::{Checker, ProvenTriangulation};
use crate::Facet;
use crate::polygon::{Polygon, dot};

/// Covers the rounding of a polygon's corners, in MVA.
const ROUNDING: f64 = 1e-6;

impl Checker<'_> {
    /// What a period's set leaves free at each limit on the exchange, for the band's sake.
    pub fn band_room(&self, period: usize) -> [[f64; 2]; 2] {
        let known = self.band_rooms.get(period);
        known.map_or_else(Default::default, |it| {
            *it.get_or_init(|| self.day.band_room(period))
        })
    }

    /// [`grid::Day::may_near_exchange_limit`], at no cost on a day that never does.
    pub fn may_near_exchange_limit(&self, period: usize) -> bool {
        !self.band_rooms.is_empty() && self.day.may_near_exchange_limit(period)
    }

    /// Some facets, and those that keep them within the limits on the exchange under forecast error.
    pub fn cut(&self, proven: &ProvenTriangulation, facets: &[Facet]) -> Vec<Facet> {
        let (limits, tolerance_mva) = self.exchange_limits(proven);
        let mut facets = facets.to_vec();
        cut(
            &mut facets,
            &limits.narrowed(self.band_room(proven.period)),
            tolerance_mva,
        );
        facets
    }

    /// Whether some facets need no such cut to be safe.
    pub(crate) fn keeps_exchange(&self, proven: &ProvenTriangulation, facets: &[Facet]) -> bool {
        let ((limits, tolerance_mva), mut all) = (self.exchange_limits(proven), facets.to_vec());
        cut(&mut all, &limits, tolerance_mva);
        all.len() == facets.len()
    }

    /// What forecast error leaves of them, and the period's tolerance.
    fn exchange_limits(&self, proven: &ProvenTriangulation) -> (ExchangeLimits, f64) {
        let drifts = Some(proven.drifts).filter(|_| self.day.covers_drift);
        let limits = self.day.exchange.narrowed(drifts.unwrap_or_default());
        (limits, proven.tolerance_mva().unwrap_or(0.0))
    }
}

/// Adds a facet for each limit that the set could pass, less the period's `tolerance_mva`.
fn cut(facets: &mut Vec<Facet>, limits: &ExchangeLimits, tolerance_mva: f64) {
    if limits.sides().next().is_none() {
        return;
    }
    // The weights of energy use and of the poles sum to at most 1.
    let loosest = |facet: &Facet| {
        let gains = facet.poles.iter().map(|weight| -weight);
        let gain = gains.fold(facet.slope.max(0.0), f64::max);
        (facet.normal, facet.bound + gain)
    };
    let reach = Polygon::within(facets.iter().map(loosest)).0;
    for (normal, limit) in limits.sides() {
        let bound = limit - tolerance_mva;
        if reach.iter().any(|&it| dot(normal, it) > bound + ROUNDING) {
            // A summary's figures are single precision.
            let near = bound as f32;
            let below = if f64::from(near) > bound {
                near.next_down()
            } else {
                near
            };
            facets.push(Facet {
                normal,
                slope: 0.0,
                bound: f64::from(below) + 0.0,
                ..Facet::GROUND
            });
        }
    }
}
