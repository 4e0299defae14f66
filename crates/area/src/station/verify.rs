//! Checking a schedule against the input as it is now.

use std::sync::Arc;

use certificate::{ALLOWED_MISS, Evidence, Failure};
use grid::{Area, PERIOD};
use ledger::Verdict;
use summary::Delivery;

use super::aim::{self, Aim, Found};
use super::first::{First, Grade, Unheld};
use super::guard::Job;
use super::inputs::Inputs;
use super::orders::{Duty, Orders};
use super::study::Case;
use super::{Station, gain, lock};
use crate::agent::{Rejection, Setting};
use crate::archive::Private;

/// A schedule that passed, with the outputs that it passed on.
pub type Passed = (Orders, Aim);

impl Station {
    /// It blocks.
    pub(super) fn check(
        &self,
        setting: &Setting,
        delivery: Delivery,
        private: Option<Vec<u8>>,
    ) -> Result<Passed, Rejection> {
        let evidence = private.map(|bytes| self.unpack(&bytes)).transpose();
        let evidence = evidence.map_err(|error| Rejection::unverifiable(format!("{error:#}")))?;
        // A file dropped a moment ago is part of the input as it is now.
        self.note_cycle(setting);
        self.inbox.scan();
        let like = lock(&self.last_case).clone();
        let case = self.case_to_follow(setting, like.as_ref());
        let case = case.map_err(Rejection::unverifiable)?;
        if evidence.is_some()
            && let Err(short) = case.area.forecast.rows(setting.start, setting.periods)
        {
            return Err(Rejection::unverifiable(short));
        }
        let (day, setpoints) = (
            self.rest_of(&case, setting.is_live, None),
            &delivery.part.setpoints,
        );
        let exchange = [setpoints[0][0], setpoints[0][1]];
        let failed = |failure: &Failure| {
            let (time, shortfall) = (day.time(failure.period), failure.shortfall_mw);
            let mut detail = match shortfall > 0.0 {
                true => format!("{failure} (from {time}, {shortfall:.3} MW short)"),
                false => format!("{failure} (from {time})"),
            };
            if !case.idle.is_empty() {
                detail += ", with a battery idle since its charge is unknown";
            }
            Rejection::new(Verdict::Failed, detail)
        };
        let (first, later) = match &evidence {
            None => (First::hold(&day, exchange, None), Vec::new()),
            Some(evidence) => {
                match aim::split(dispatcher::verify_while(&day, evidence, setpoints)) {
                    (
                        Some(blend),
                        Found {
                            later,
                            failure: None,
                            ..
                        },
                    ) => {
                        let first =
                            First::of_blend(&day, blend.clone(), exchange).map_err(|failure| {
                                match First::hold(&day, exchange, Some(blend)) {
                                    // These leave the stores elsewhere than the later periods need them.
                                    Ok(held) => Unheld {
                                        failure: failure.into(),
                                        safest: Some(held.unscheduled()),
                                    },
                                    Err(unheld) => unheld,
                                }
                            });
                        let in_time = |it| self.in_time(&case, setting, (evidence, setpoints), it);
                        (first.and_then(in_time), later)
                    }
                    (
                        _,
                        Found {
                            failure: Some(failure),
                            ..
                        },
                    ) if evidence.is_intact() => {
                        let (rejection, evidence) = (failed(&failure), Some(evidence.clone()));
                        let orders = Orders::of(delivery, evidence, Duty::Watch, setting.is_live);
                        self.keep_failed(orders, case, Found::failed(None, Some(failure)));
                        return Err(rejection);
                    }
                    _ => return Err(Rejection::unverifiable("its private files are damaged")),
                }
            }
        };
        match first {
            Ok(first) => {
                let orders = Orders::of(delivery, evidence, Duty::Follow, setting.is_live);
                let found = Found {
                    first: Some(first.with_plain(&day, false)),
                    later,
                    failure: None,
                };
                let aim = Aim::new(&orders, case, found);
                Ok((orders, aim))
            }
            Err(Unheld {
                mut failure,
                safest,
            }) => {
                let mut rejection = failed(&failure);
                let nearest = safest
                    .as_ref()
                    .filter(|it| it.grade == Grade::Safest && evidence.is_none());
                rejection.verification.nearest_safe = nearest.map(|it| [it.made.re, it.made.im]);
                // If they make the exchange with room for the errors, only later periods fall short.
                let is_made = (safest.as_ref()).is_some_and(|it| {
                    it.grade == Grade::Safest && it.miss(exchange) <= ALLOWED_MISS
                });
                failure
                    .limit
                    .extend(safest.as_ref().map(|_| aim::SAFEST_STAND));
                let first = safest.map(|it| it.with_plain(&day, false));
                let orders = Orders::of(delivery, None, Duty::Approach, setting.is_live);
                let found = Found::failed(first, (!is_made).then_some(*failure));
                self.keep_failed(orders, case, found);
                Err(rejection)
            }
        }
    }

    fn keep_failed(&self, orders: Orders, case: Case, found: Found) {
        let aim = Aim::new(&orders, case, found);
        *lock(&self.unheld) = Some((orders, aim));
    }

    /// In a period that has begun, `first` moves the stores only for the time that is left. The later
    /// periods must still be carried.
    fn in_time(
        &self,
        case: &Case,
        setting: &Setting,
        (evidence, setpoints): (&Evidence, &[Vec<f64>]),
        first: First,
    ) -> Result<First, Unheld> {
        if self.passed(case, setting.is_live).is_none() {
            return Ok(first);
        }
        let gains = gain::of_outputs(&case.day, &first.dispatch.middle);
        let day = self.rest_of(case, true, Some(&gains));
        match dispatcher::verify(&day, evidence, setpoints) {
            Ok(_) => Ok(first),
            Err(failure) => Err(Unheld {
                failure: failure.into(),
                safest: Some(first.unscheduled()),
            }),
        }
    }

    /// The day of a cycle that has ended, on the newest input.
    pub(super) fn case_to_follow(
        &self,
        setting: &Setting,
        like: Option<&Case>,
    ) -> Result<Case, String> {
        let snapshot = self.inbox.snapshot();
        let area = self.recall(&*self.trusted(&snapshot, setting)?);
        super::recall::check_row(&area, setting.start)?;
        let setting = within_forecast(setting, &area);
        self.case_of(area, &snapshot, &setting, like)
    }

    /// The model, with the rows that its forecast has dropped.
    pub(super) fn recall(&self, inputs: &Inputs) -> Arc<Area> {
        let newest = lock(&self.ties).as_ref().map(|it| it.start);
        let mut recalled = lock(&self.inbox.reader().recalled);
        let whole = recalled.whole(inputs, newest);
        if std::mem::take(&mut recalled.has_changed) {
            self.ask(Job::Rows);
        }
        whole
    }

    /// Takes the evidence out of a summary's private part.
    fn unpack(&self, bytes: &[u8]) -> anyhow::Result<Evidence> {
        let private = Private::decode("the proof", bytes)?;
        let pages = Some(&*self.solver.pages);
        Ok(Evidence::from_bytes(&private.evidence, pages)?)
    }
}

/// Holding an exchange needs only the first period. It is still judged in as much of the day as
/// the forecast has, since a day of one period would call for the batteries' end charge at once.
fn within_forecast(setting: &Setting, area: &Area) -> Setting {
    let gone = setting.start.duration_since(area.forecast.start);
    let left = (area.forecast.periods).saturating_sub(gone.div_duration_f64(PERIOD) as usize);
    Setting {
        periods: setting.periods.min(left).max(1),
        ..setting.clone()
    }
}
