//! Joins proven periods into a summary.

use grid::Complex;
use summary::{Encoded, Facets, JsonFormat, Quality, Summary};

use super::{Checker, ProvenPeriod};
use crate::energy::{self, Accounts, Gains, Layout, Offer};
use crate::polygon::{Polygon, dot};
use crate::spool::Blob;
use crate::{Certified, Claim, Evidence, Facet, Frame, Rejected, Triangulation};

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
            return Err(Rejected::Differs("it covers other periods".into()));
        }
        for (index, proven) in periods.iter().enumerate() {
            if !self.proof_holds(index, proven)
                || proven.outer.curbed != self.curbed[index]
                || proven.gains.len() != periods[0].gains.len()
            {
                return Err(Rejected::period(
                    index,
                    "it was proved for other inputs, or its tolerance is too large",
                ));
            }
        }
        let frames: Vec<&Frame> = periods.iter().map(ProvenPeriod::frame).collect();
        let gains: Vec<&[Gains]> = periods.iter().map(|proven| &proven.gains[..]).collect();
        let accounts = match quality {
            Quality::Coarse => Accounts::open_with_room(day, &frames),
            Quality::Full => Accounts::open(day, &frames),
        };
        let accounts = accounts?.booking(day, frames[0], &gains);
        let offers: Vec<Offer> = periods.iter().map(ProvenPeriod::offer).collect();
        let errors = energy::errors(&accounts, &offers).ok_or(Rejected::Overdrawn)?;
        let publish = |(index, (proven, error_mva))| {
            self.publish(index, proven, accounts.layout(), error_mva)
        };
        let summary = Summary {
            format: JsonFormat,
            area: day.area.clone(),
            quality,
            interface_voltage_pu: day.band,
            periods: (periods.iter().zip(errors).enumerate().map(publish)).collect(),
            links: accounts.links(),
        };
        summary.validate()?;
        let pages = periods.iter().map(|proven| proven.page.clone()).collect();
        let encoded = Encoded::new(&summary);
        let firm = periods.iter().map(ProvenPeriod::is_firm).collect();
        let evidence = Evidence::new(
            day,
            encoded.digest(),
            frames[0],
            (pages, firm),
            Claim::new(day, &summary.periods[0]),
            self.store_day(periods),
        );
        Ok(Certified {
            summary,
            encoded,
            evidence,
        })
    }

    /// A period that was carried from an earlier cycle lends its copy of the wiring, if that is the same.
    fn store_day(&self, periods: &[ProvenPeriod]) -> [Blob; 2] {
        let [wiring, cycle] = self.day.stored_parts();
        let (digest, newest) = (
            wiring.digest(),
            periods.iter().rev().find_map(|it| it.wiring.get()),
        );
        let lent = newest.filter(|it| it.0 == digest && it.1.read().is_some());
        let wiring = lent.map(|it| it.1.clone()).unwrap_or_else(|| {
            let own = self.spool.put(wiring.compressed());
            for period in periods {
                period.wiring.get_or_init(|| (digest, own.clone()));
            }
            own
        });
        [wiring, self.spool.put(cycle.compressed())]
    }

    fn publish(
        &self,
        index: usize,
        proven: &ProvenPeriod,
        layout: Layout,
        error_mva: f64,
    ) -> summary::Period {
        let plan = self.plans[index].exchange;
        summary::Period {
            start: self.day.time(index),
            plan: [plan.re, plan.im].map(|part| (part as f32).into()),
            columns: layout.names(),
            facets: rows(&proven.facets, layout),
            outer: Facets::from_values(2, proven.outer.facets.concat()),
            error_mva: (error_mva as f32).next_up().into(),
            tolerance_mva: proven.tolerance_mva,
            miss: proven.miss,
        }
    }
}

/// A period's facets as a summary has them, with the limits of its further columns.
pub fn rows(own: &[Facet], layout: Layout) -> Facets {
    let (mut facets, mut row) = (Facets::new(layout.width()), vec![0.0; layout.width()]);
    for facet in own.iter().chain([&Facet::GROUND]) {
        facet.write(&mut row, layout);
        facets.push(&row, facet.bound);
    }
    energy::push_limits(&mut facets, layout);
    facets
}

impl ProvenPeriod {
    fn offer(&self) -> Offer<'_> {
        let sides = (self.outer.facets.iter()).map(|&[p, q, bound]| (Complex::new(p, q), bound));
        Offer {
            facets: &self.facets,
            least_use: self.least_use,
            outer: Polygon::within(sides),
        }
    }
}

/// The exchanges that the facets allow at one `energy_use`, with no pole in play.
fn slice(facets: &[Facet], energy_use: f64) -> Polygon {
    Polygon::within(facets.iter().map(|facet| facet.side(energy_use)))
}

/// An `energy_use` whose slice isn't empty, and hardly more than the least such.
pub fn least_use(triangulation: &Triangulation, facets: &[Facet]) -> Option<f64> {
    // The centre usually lies within the lowest slice, which is quicker to see than that slice.
    let has_centre = |it: &Facet| dot(it.normal, triangulation.corners[0].exchange[0]) < it.bound;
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
