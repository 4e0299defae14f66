//! Checking a schedule against the input as it is now, and acting on the result.

use std::sync::Arc;

use anyhow::Error;
use certificate::{Evidence, Failure};
use grid::{Complex, Day, PERIOD};
use ledger::Verdict;
use summary::Delivery;

use super::followed::Energies;
use super::outputs::Output;
use super::plant::Metered;
use super::recheck::Following;
use super::{Station, lock};
use crate::Alarm;
use crate::agent::{Rejection, Setting};
use crate::archive::{self, Private};

/// A schedule that passed.
pub struct Passed {
    delivery: Delivery,
    day: Arc<Day>,
    /// Per unit, for each period that was verified.
    outputs: Vec<Vec<Complex>>,
    /// `None` on fallback.
    evidence: Option<Evidence>,
}

fn failed(cycle: u64, day: &Day, failure: &Failure) -> Rejection {
    let (time, shortfall) = (day.time(failure.period), failure.shortfall_mw);
    let detail = format!("{failure} (from {time}, {shortfall:.3} MW short)");
    Rejection {
        alarm: Some(Alarm::of(cycle, day, failure).into()),
        ..Rejection::new(Verdict::Failed, detail)
    }
}

impl Station {
    /// It blocks.
    pub(super) fn check(
        &self,
        setting: &Setting,
        delivery: Delivery,
        private: Option<Vec<u8>>,
    ) -> Result<Passed, Rejection> {
        let cycle = delivery.header.cycle;
        let evidence = private.map(|bytes| self.unpack(cycle, &bytes)).transpose();
        let evidence = evidence.map_err(|error| Rejection::unverifiable(format!("{error:#}")))?;
        // A file dropped a moment ago is part of the input as it is now.
        self.inbox.scan();
        let snapshot = self.inbox.snapshot();
        super::freshness::check_refusals(&snapshot).map_err(Rejection::unverifiable)?;
        let setting = Setting {
            periods: evidence.as_ref().map_or(1, |_| setting.periods),
            ..setting.clone()
        };
        let case = self.case(&snapshot, &setting);
        let day = case.map_err(Rejection::unverifiable)?.day;
        let setpoints = &delivery.part.setpoints;
        let outputs = match &evidence {
            Some(evidence) => match certificate::verify(&day, evidence, setpoints) {
                Ok(outputs) => outputs,
                Err(failure) if evidence.is_intact() => return Err(failed(cycle, &day, &failure)),
                Err(_) => return Err(Rejection::unverifiable("its private files are damaged")),
            },
            None => vec![hold(&day, [setpoints[0][0], setpoints[0][1]])?],
        };
        Ok(Passed {
            delivery,
            day,
            outputs,
            evidence,
        })
    }

    /// Archives a named summary's private part, and takes the evidence out of it.
    fn unpack(&self, cycle: u64, bytes: &[u8]) -> anyhow::Result<Evidence> {
        let private = Private::decode("the proof", bytes)?;
        let evidence = Evidence::from_bytes(&private.evidence, Some(&self.solver.pages))?;
        if let Some(folder) = &self.config.archive
            && let Err(error) = archive::keep(folder, cycle, bytes, &evidence)
        {
            tracing::warn!(%error, "a proof could not be archived");
        }
        Ok(evidence)
    }

    /// Follows a schedule that passed or, given `None`, holds. It blocks.
    pub(super) fn act(
        &self,
        cycle: u64,
        setting: &Setting,
        passed: Option<Passed>,
    ) -> anyhow::Result<()> {
        let first = passed.as_ref().map(|it| (&*it.day, &it.outputs[0][..]));
        let after = first.map(|(day, outputs)| day.stores_after(outputs));
        let after = after.unwrap_or_default();
        let point = passed.as_ref().map(|it| &it.delivery.part.setpoints[0]);
        let metered = point.map(|point| Metered {
            exchange: [point[0], point[1]],
            feeders: setting.feeders.clone(),
        });
        match &self.outputs {
            Some(folder) => self.instruct(folder, cycle, setting, passed, after.clone())?,
            None => self.status.send_modify(|status| status.alarm = None),
        }
        if let Some((plant, readings)) = &self.plant {
            let inputs = self.inbox.snapshot().value.clone().map_err(Error::msg)?;
            let before = readings.snapshot().value.clone().map_err(Error::msg)?;
            let end = setting.start + PERIOD;
            plant.advance(&inputs.area, &before, end, &after, metered)?;
            readings.scan();
        }
        Ok(())
    }

    /// Writes the outputs, and records what they will do to the stores.
    fn instruct(
        &self,
        folder: &std::path::Path,
        cycle: u64,
        setting: &Setting,
        passed: Option<Passed>,
        after: Energies,
    ) -> anyhow::Result<()> {
        let output = match &passed {
            Some(it) => {
                let setpoints = &it.delivery.part.setpoints;
                Output::follow(
                    (cycle, it.delivery.id()),
                    (&it.day, &[]),
                    setpoints,
                    it.outputs.clone(),
                )
            }
            None => Output::hold(cycle, setting.start),
        };
        output.write_now(folder)?;
        output.write_day(folder)?;
        self.status
            .send_modify(|status| status.followed = Some(cycle));
        self.instructed.send_replace(());
        let gains = passed.as_ref().map(|it| gains(&it.day, after));
        let following = passed.and_then(|it| {
            Some(Following {
                delivery: it.delivery,
                evidence: it.evidence?,
            })
        });
        self.keep_following(following)?;
        // Last, since it marks the cycle as dealt with.
        let mut followed = lock(&self.followed).clone();
        followed.add(setting.start, gains.unwrap_or_default());
        followed.save(&self.state)?;
        *lock(&self.followed) = followed;
        Ok(())
    }
}

/// The outputs that hold a fallback through the first period.
fn hold(day: &Day, exchange: [f64; 2]) -> Result<Vec<Complex>, Rejection> {
    let held = summariser::hold(day, exchange).map_err(|e| Rejection::new(Verdict::Failed, e))?;
    if held.exact {
        return Ok(held.outputs);
    }
    let [p, q] = held.exchange;
    let detail = format!(
        "period 0 can't hold the fallback: the nearest safe exchange is {p:.3} MW and {q:.3} Mvar"
    );
    let mut rejection = Rejection::new(Verdict::Failed, detail);
    rejection.verification.nearest_safe = Some(held.exchange);
    Err(rejection)
}

/// How far each store moves, given its state `after` the first period.
fn gains(day: &Day, mut after: Energies) -> Energies {
    for store in &day.stores {
        if let Some(state) = after.get_mut(&day.devices[store.device].id) {
            *state -= store.energy * day.network.base_mva;
        }
    }
    after
}
