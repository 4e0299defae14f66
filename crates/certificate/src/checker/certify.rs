//! Joins proven periods into a summary.

use grid::Complex;
use summary::{Digest, Facets, JsonFormat, Quality, Summary};

use super::{Checker, FREE_NUDGE_MVA, ProvenPeriod};
use crate::energy::{BANKED, CHARGE, COLUMNS, FILLED, MOST_LOAN, RELEASE, USE, Weights};
use crate::polygon::{Polygon, dot};
use crate::{Certified, Evidence, Facet, Frame, Rejected, Sheet};

/// How far above the least `energy_use` of a period its bound may be.
const USE_PRECISION: f64 = 2e-6;

impl Checker<'_> {
    /// Joins the day's periods with the links that keep the stores within their limits.
    pub fn certify(
        &self,
        quality: Quality,
        periods: &[ProvenPeriod],
    ) -> Result<Certified, Rejected> {
        let day = self.day;
        if periods.len() != day.periods {
            return Err(Rejected::Differs("it covers other periods"));
        }
        for (index, proven) in periods.iter().enumerate() {
            if !self.still_holds(index, proven) || proven.gains.len() != periods[0].gains.len() {
                return Err(Rejected::period(
                    index,
                    "it was proved for other inputs, or its tolerance is too large",
                ));
            }
        }
        let frames: Vec<&Frame> = periods.iter().map(ProvenPeriod::frame).collect();
        let weights = Weights::new(day, &frames)?;
        let least: Vec<f64> = periods.iter().map(|proven| proven.least_use).collect();
        let publish = |(index, proven): (usize, &ProvenPeriod)| {
            let most_use = weights.most_use(index, &least).ok_or(Rejected::Overdrawn)?;
            Ok(self.publish(index, proven, most_use))
        };
        let poles: Vec<_> = periods
            .iter()
            .filter_map(|proven| proven.gains[..].try_into().ok())
            .collect();
        let summary = Summary {
            format: JsonFormat,
            area: day.area.clone(),
            quality,
            interface_voltage_pu: day.band,
            periods: periods
                .iter()
                .enumerate()
                .map(publish)
                .collect::<Result<_, Rejected>>()?,
            links: weights.links(&poles),
        };
        summary.validate()?;
        let evidence = Evidence {
            summary: Digest::of(&summary.encode()),
            devices: day
                .devices
                .iter()
                .map(|device| (device.id.clone(), device.store))
                .collect(),
            pages: periods.iter().map(|proven| proven.page.clone()).collect(),
        };
        Ok(Certified { summary, evidence })
    }

    fn publish(&self, index: usize, proven: &ProvenPeriod, most_use: f64) -> summary::Period {
        let columns = if proven.gains.is_empty() {
            &COLUMNS[..=USE]
        } else {
            &COLUMNS
        };
        let mut facets = Facets::new(columns.len());
        for facet in proven.facets.iter().chain([&Facet::GROUND]) {
            facets.push(&facet.row()[..columns.len()], facet.bound);
        }
        let mut limit = |terms: &[usize], sign: f64, bound: f64| {
            let mut row = [0.0; COLUMNS.len()];
            terms.iter().for_each(|&column| row[column] = sign);
            if terms[0] < columns.len() {
                facets.push(&row[..columns.len()], bound);
            }
        };
        limit(&[USE, CHARGE, RELEASE], 1.0, 1.0);
        limit(&[FILLED], 1.0, 1.0);
        limit(&[FILLED], -1.0, MOST_LOAN);
        limit(&[BANKED], -1.0, 0.0);
        // A pole's weight moves the exchange by tens of MVA, so these rows are scaled down like the facets.
        limit(&[CHARGE], -0.25, 0.0);
        limit(&[RELEASE], -0.25, 0.0);

        let reach = slice(&proven.facets, most_use);
        let outer = Polygon::within(
            proven
                .outer
                .iter()
                .map(|&[p, q, bound]| (Complex::new(p, q), bound)),
        );
        let error_mva = outer
            .0
            .iter()
            .map(|&corner| reach.distance(corner))
            .fold(0.0, f64::max);
        let plan = self.plans[index].exchange;
        summary::Period {
            start: self.day.time(index),
            plan: [plan.re, plan.im].map(|part| (part as f32).into()),
            columns: columns.iter().map(|&name| name.into()).collect(),
            facets,
            outer: Facets::from_values(2, proven.outer.concat()),
            error_mva: (error_mva as f32).next_up().into(),
            tolerance_mva: Some(proven.nudge_mva - FREE_NUDGE_MVA).filter(|mva| *mva > 0.0),
        }
    }
}

/// The exchanges that the facets allow at one `energy_use`, with neither pole in play.
fn slice(facets: &[Facet], energy_use: f64) -> Polygon {
    Polygon::within(facets.iter().map(|facet| facet.side(energy_use)))
}

/// An `energy_use` whose slice isn't empty, and hardly more than the least such.
pub fn least_use(sheet: &Sheet, facets: &[Facet]) -> Option<f64> {
    // The centre usually lies within the lowest slice, which is quicker to see than that slice.
    let has_centre = |it: &Facet| dot(it.normal, sheet.corners[0].exchange[0]) < it.bound;
    if facets.iter().all(has_centre) || !slice(facets, 0.0).0.is_empty() {
        return Some(0.0);
    }
    // Slices are nested, so each is cut from the last that wasn't empty.
    let (mut low, mut high, mut least) = (0.0, 1.0, slice(facets, 1.0));
    while high - low > USE_PRECISION && !least.0.is_empty() {
        let middle = low + (high - low) / if low == 0.0 { 16.0 } else { 2.0 };
        let smaller = least.clone().cut(facets.iter().map(|it| it.side(middle)));
        if smaller.0.is_empty() {
            low = middle;
        } else {
            (high, least) = (middle, smaller);
        }
    }
    (!least.0.is_empty()).then_some(high)
}
