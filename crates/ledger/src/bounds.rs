//! What a summary may hold, so that it can't mislead or slow the solve that every area waits for.

use grid::Complex;
use summary::polygon::Polygon;
use summary::{Facets, Summary};

use crate::outcome::require;
use crate::{Limits, Refusal};

// Several times what a summary of this program has.
const MAX_COLUMNS: usize = 24;
const MAX_FACETS: usize = 512;
const LINKS_PER_PERIOD: usize = 20;
const TERMS_PER_PERIOD: usize = 200;
/// A plan may break the connection's limits, and the set then leaves it out.
const PLAN_OVER_LIMITS: f64 = 10.0;

/// Refuses a summary that is too intricate, or that plainly goes beyond the limits.
///
/// It tries only the exchanges at which every further column is zero, since the rest would take
/// linear programs. [`crate::FrozenArea::admits`] stops whatever that lets through.
pub fn check_summary(summary: &Summary, limits: &Limits) -> Result<(), Refusal> {
    let periods = summary.periods.len();
    let terms: usize = summary.links.iter().map(|link| link.terms.len()).sum();
    require!(
        summary.links.len() <= LINKS_PER_PERIOD * periods && terms <= TERMS_PER_PERIOD * periods,
        Limits,
        "a summary may have {LINKS_PER_PERIOD} links and {TERMS_PER_PERIOD} terms for each period"
    );
    for period in &summary.periods {
        require!(
            period.facets.len() <= MAX_FACETS && period.columns.len() <= MAX_COLUMNS,
            Limits,
            "a period may have {MAX_FACETS} facets and {MAX_COLUMNS} columns"
        );
        check_plan(period.plan, limits)?;
        if let Some(corner) = corner_beyond(&period.facets, limits) {
            limits.require("its set reaches", corner)?;
        }
    }
    Ok(())
}

pub(crate) fn check_plan(plan: [f64; 2], limits: &Limits) -> Result<(), Refusal> {
    match Limits::either_way(PLAN_OVER_LIMITS * limits.largest()).admit(&plan) {
        true => Ok(()),
        false => limits.require("its plan reaches", plan),
    }
}

/// An eighth of the facets, taken from all round, nearly always shows that there is none.
fn corner_beyond(facets: &Facets, limits: &Limits) -> Option<[f64; 2]> {
    const ROUNDS: usize = 8;
    let (mut polygon, mut beyond) = (Polygon::within([]), None);
    for round in 0..ROUNDS {
        let some = facets.iter().skip(round).step_by(ROUNDS);
        polygon =
            polygon.cut(some.map(|(normal, bound)| (Complex::new(normal[0], normal[1]), bound)));
        let mut corners = polygon.0.iter().map(|corner| [corner.re, corner.im]);
        beyond = Some(corners.find(|corner| !limits.admit(corner))?);
    }
    beyond
}
