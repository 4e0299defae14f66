//! Which input the summary that is being made, or was made last, still answers.

use std::sync::Arc;

use certificate::outer::{bounds_cover, noise_of};
use certificate::{Certified, Evidence};
use grid::Day;
use station::search::Case;
use summary::{Digest, Quality, Summary};

use super::Solver;
use crate::runner::lock;

pub struct Cover {
    pub case: Case,
    /// The summary of it that the registry may have.
    proved: Option<Proved>,
    /// The full one, while a coarse one stands. It may come too late for the gate.
    unsaved: Option<Proved>,
    /// The last that it was found to cover.
    covered: Case,
    /// Whether that was by the summary that now counts.
    is_checked: bool,
    has_coarse: bool,
    /// Whether that is another process's, and no run has gone on from it yet.
    is_inherited: bool,
}

struct Proved {
    /// A coarse summary's may have newer charges than the case's.
    day: Arc<Day>,
    summary: Summary,
    evidence: Evidence,
}

impl Proved {
    fn new(case: &Case, (summary, evidence): (Summary, Evidence)) -> Self {
        Self {
            day: case.day.clone(),
            summary,
            evidence,
        }
    }

    fn covers(&self, day: &Day) -> bool {
        // A coarse summary's outer bounds don't depend on the charges.
        let is_bounded = self.summary.quality == Quality::Coarse || bounds_cover(&self.day, day);
        is_bounded && certificate::covers(day, &self.summary, &self.evidence)
    }
}

impl Cover {
    pub fn new(case: &Case) -> Self {
        Self {
            case: case.clone(),
            proved: None,
            unsaved: None,
            covered: case.clone(),
            is_checked: true,
            has_coarse: false,
            is_inherited: false,
        }
    }

    pub fn proved(case: &Case, parts: (Summary, Evidence)) -> Self {
        let has_coarse = parts.0.quality == Quality::Coarse;
        Self {
            proved: Some(Proved::new(case, parts)),
            has_coarse,
            is_inherited: has_coarse,
            ..Self::new(case)
        }
    }

    /// For a new run. Another process's coarse summary of that case stands until the run's is saved.
    fn after(last: Option<Self>, case: &Case) -> Self {
        match last.filter(|it| it.is_inherited && it.case.study() == case.study()) {
            Some(last) => Self {
                case: case.clone(),
                is_inherited: false,
                ..last
            },
            None => Self::new(case),
        }
    }

    /// Takes a coarse summary `of` its case, or of one that it has covered. If a reading that came meanwhile
    /// is outside that, it gives the case to make another of.
    pub fn take_coarse(&mut self, of: &Case, coarse: &Certified) -> Option<Case> {
        let coarse = Proved::new(of, (coarse.summary().clone(), coarse.evidence().clone()));
        if self.covered.digest == of.digest || coarse.covers(&self.covered.day) {
            self.proved.get_or_insert(coarse);
            self.has_coarse = true;
            return None;
        }
        Some(self.newest())
    }

    /// The same for the full summary, which counts only once it [is saved](Solver::note_full_saved).
    pub fn take_full(&mut self, of: &Case, full: Certified) -> Option<Case> {
        let full = Proved::new(of, full.into_parts());
        let is_outgrown = self.covered.digest != of.digest && !full.covers(&self.covered.day);
        match self.has_coarse {
            true => self.unsaved = Some(full),
            false => (self.proved, self.is_checked) = (Some(full), !is_outgrown),
        }
        is_outgrown.then(|| self.newest())
    }

    pub fn has_summary(&self) -> bool {
        self.proved.is_some()
    }

    /// Whether a reading has come since the run for `case` was ordered.
    pub fn has_news_for(&self, case: &Case) -> bool {
        self.case.digest == case.digest && self.covered.digest != case.digest
    }

    /// Its case with the newest reading that it has covered.
    pub fn newest(&self) -> Case {
        let mut newest = self.covered.clone();
        // Its own may be cut to the enrolment.
        Arc::make_mut(&mut newest.day).exchange = self.case.day.exchange.clone();
        newest
    }

    /// Whether nothing has changed in its periods but the stores' charges, and those only a little.
    pub fn covers(&mut self, case: &Case) -> bool {
        let own = &self.case;
        let is_alike = || {
            let on_own_files = || own.area.day(&case.conditions).map(|it| Digest(it.digest()));
            Arc::ptr_eq(&own.area, &case.area) || on_own_files() == Ok(case.digest)
        };
        let is_near = || match &self.proved {
            Some(proved) => proved.covers(&case.day),
            None => {
                let mut stores = own.day.stores.iter().zip(&case.day.stores);
                stores.all(|(own, new)| (own.energy - new.energy).abs() <= noise_of(own))
                    && bounds_cover(&own.day, &case.day)
            }
        };
        let covers = own.has_network_of(&case.conditions)
            && own.day.has_forecast_of(&case.day)
            && own.terms() == case.terms()
            && (self.is_checked && self.covered.digest == case.digest || is_alike() && is_near());
        if covers {
            (self.covered, self.is_checked) = (case.clone(), true);
        }
        covers
    }
}

impl Solver {
    pub(super) fn renew_cover(&self, case: &Case, may_go_on: bool) {
        let mut cover = lock(&self.cover);
        *cover = Some(Cover::after(cover.take().filter(|_| may_go_on), case));
    }

    /// Returns whether other readings are covered now.
    pub fn note_full_saved(&self) -> bool {
        let mut cover = lock(&self.cover);
        let Some((cover, full)) = cover
            .as_mut()
            .and_then(|it| it.unsaved.take().map(|full| (it, full)))
        else {
            return false;
        };
        cover.proved = Some(full);
        cover.is_checked = false;
        true
    }

    /// Takes another process's summary for the last that it made.
    pub fn adopt(&self, case: &Case, summary: Summary, evidence: Evidence) {
        *lock(&self.cover) = Some(Cover::proved(case, (summary, evidence)));
    }
}
