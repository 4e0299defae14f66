//! Which input the summary that is being made, or was made last, still answers.

use std::sync::Arc;

use certificate::outer::{CHARGE_NOISE, bounds_cover};
use certificate::{Certified, Evidence};
use grid::Day;
use summary::{Digest, Summary};

use super::Solver;
use crate::station::lock;
use crate::station::search::Case;

pub struct Cover {
    pub case: Case,
    /// The best summary of it so far.
    certified: Option<(Summary, Evidence)>,
    /// The last other day that it was found to cover.
    covered: (Digest, Arc<Day>),
}

impl Cover {
    pub fn new(case: &Case) -> Self {
        Self {
            covered: (case.digest, case.day.clone()),
            case: case.clone(),
            certified: None,
        }
    }

    pub fn proved(case: &Case, full: Certified) -> Self {
        Self {
            certified: Some(full.into_parts()),
            ..Self::new(case)
        }
    }

    /// Returns false if a reading that came meanwhile is outside it. The full one may do better.
    pub fn take_coarse(&mut self, coarse: &Certified) -> bool {
        let coarse = (coarse.summary().clone(), coarse.evidence().clone());
        let holds = self.covered.0 == self.case.digest || proves(&coarse, &self.covered.1);
        if holds && self.certified.is_none() {
            self.certified = Some(coarse);
        }
        holds
    }

    /// Whether nothing has changed in its periods but the stores' charges, and those only a little.
    pub fn covers(&mut self, case: &Case) -> bool {
        let own = &self.case;
        let is_alike = || {
            let on_own_files = || own.area.day(&case.conditions).map(|it| Digest(it.digest()));
            Arc::ptr_eq(&own.area, &case.area) || on_own_files() == Ok(case.digest)
        };
        let is_near = || match &self.certified {
            Some(certified) => proves(certified, &case.day),
            None => own
                .day
                .stores
                .iter()
                .zip(&case.day.stores)
                .all(|(own, new)| {
                    (own.energy - new.energy).abs()
                        <= CHARGE_NOISE * (own.energy_max[0] - own.energy_min[0])
                }),
        };
        let is_bounded = || bounds_cover(&own.day, &case.day);
        let covers = own.has_network_of(&case.conditions)
            && own.day.has_forecast_of(&case.day)
            && own.terms() == case.terms()
            && (self.covered.0 == case.digest || is_alike() && is_near() && is_bounded());
        if covers {
            self.covered = (case.digest, case.day.clone());
        }
        covers
    }
}

impl Solver {
    /// Takes another process's summary for the last that it made.
    pub fn adopt(&self, case: &Case, summary: Summary, evidence: Evidence) {
        *lock(&self.cover) = Some(Cover {
            certified: Some((summary, evidence)),
            ..Cover::new(case)
        });
    }
}

fn proves((summary, evidence): &(Summary, Evidence), day: &Day) -> bool {
    certificate::covers(day, summary, evidence)
}
