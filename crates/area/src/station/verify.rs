//! Checking a schedule against the input as it is now.

use certificate::{Evidence, Failure};
use grid::{Area, Complex, Day, PERIOD};
use ledger::Verdict;
use summary::Delivery;

use super::aim::Aim;
use super::orders::Orders;
use super::{Station, lock};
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
        let snapshot = self.inbox.snapshot();
        let case = self.trusted(&snapshot, setting).and_then(|inputs| {
            let setting = match evidence {
                Some(_) => setting.clone(),
                None => within_forecast(setting, &inputs.area),
            };
            let like = lock(&self.last_case).clone();
            self.case_of(inputs.area.clone(), &snapshot, &setting, like.as_ref())
        });
        let case = case.map_err(Rejection::unverifiable)?;
        let (day, setpoints) = (&case.day, &delivery.part.setpoints);
        let failed = |failure: Failure| {
            let (time, shortfall) = (day.time(failure.period), failure.shortfall_mw);
            let mut detail = format!("{failure} (from {time}, {shortfall:.3} MW short)");
            if !case.idle.is_empty() {
                detail += ", with a battery idle since its charge is unknown";
            }
            Rejection::new(Verdict::Failed, detail)
        };
        let outputs = match &evidence {
            Some(evidence) => match certificate::verify(day, evidence, setpoints) {
                Ok(outputs) => outputs,
                Err(failure) if evidence.is_intact() => return Err(failed(failure)),
                Err(_) => return Err(Rejection::unverifiable("its private files are damaged")),
            },
            None => match hold(day, [setpoints[0][0], setpoints[0][1]]) {
                Ok(outputs) => vec![outputs],
                Err((failure, nearest_safe)) => {
                    let mut rejection = failed(failure);
                    rejection.verification.nearest_safe = nearest_safe;
                    return Err(rejection);
                }
            },
        };
        let orders = Orders::follow(delivery, evidence);
        let aim = Aim::new(&orders, case, outputs, None);
        Ok((orders, aim))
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
pub fn within_forecast(setting: &Setting, area: &Area) -> Setting {
    let gone = setting.start.duration_since(area.forecast.start);
    let left = (area.forecast.periods).saturating_sub(gone.div_duration_f64(PERIOD) as usize);
    Setting {
        periods: setting.periods.min(left).max(1),
        ..setting.clone()
    }
}

/// The outputs that hold an exchange through the first period. The summariser only proposes them.
/// A failure comes with the nearest safe exchange, if there is one.
pub fn hold(day: &Day, exchange: [f64; 2]) -> Result<Vec<Complex>, (Failure, Option<[f64; 2]>)> {
    let failure = |limit: String, shortfall_mw| Failure {
        period: 0,
        limit,
        shortfall_mw,
    };
    let held = summariser::hold(day, exchange)
        .map_err(|it| (failure(format!("its limits: {it}"), 0.0), None))?;
    match certificate::holds(day, &held.outputs, exchange) {
        Ok(()) => Ok(held.outputs),
        Err(refused) if certificate::holds(day, &held.outputs, held.exchange).is_ok() => {
            let [p, q] = held.exchange;
            let limit =
                format!("its limits: the nearest safe exchange is {p:.3} MW and {q:.3} Mvar");
            Err((failure(limit, refused.shortfall_mw), Some(held.exchange)))
        }
        Err(refused) => Err((refused, None)),
    }
}
