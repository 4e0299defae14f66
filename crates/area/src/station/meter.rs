//! Turns the newest meter reading into a fallback, and keeps the log of readings dated and saved.
//!
//! A reading is declared whole, with each tie section's load beside it. Only the registry knows
//! every switch, so it alone says which sections the reading holds.

use std::cell::OnceCell;
use std::convert::Infallible;
use std::sync::Arc;

use grid::{Conditions, Day};
use ledger::Fallback;

use super::Station;
use super::clock::{Answers, Now};
use super::inputs::{self, Inputs, METER, Reading};
use super::state::{Event, State, TICK};
use crate::agent::{Setting, Site, Tick, watch_disk};
use crate::turns::Urgency;

/// How far the stated errors can move the exchange in the day's first period, losses aside.
pub(super) fn drift_mva(day: &Day) -> f64 {
    let first = day.period(0);
    day.network.base_mva
        * first
            .uncertainty
            .iter()
            .chain(&first.shortfall)
            .sum::<f64>()
}

impl From<Now> for Tick {
    fn from(now: Now) -> Self {
        let (steady, wall) = (now.on_boot_clock(now.files), now.wall);
        Self { steady, wall }
    }
}

impl Station {
    /// If the replicas don't agree, the readings go by the same time as all else.
    pub(super) fn tell_meter_log(&self, answers: &Answers) {
        let (clock, now) = (self.horizon.borrow().clock, self.now());
        let told = answers.bounds(now).map(|it| {
            let [earliest, latest] = it.at(Tick::from(now).steady, now);
            now.wall.clamp(earliest, latest)
        });
        let is_own = answers.is_served && answers.lag().is_none() && clock.is_sure(now);
        if let Some(time) = told.or(is_own.then(|| clock.time(now))) {
            self.meter_log.tell_time(now.into(), time);
        }
    }

    fn seek_time(&self) {
        if self.meter_log.awaits_time() {
            self.ask_time.notify_one();
        }
    }

    /// Gives the readings that await the time a chance to go along with the next fallback.
    pub(super) async fn date_meter_log(&self) {
        self.seek_time();
        if self.meter_log.awaits_time() {
            self.compare_clocks().await;
        }
    }

    /// A `PUT` saves its own readings. This is for the files that are dropped in the folder.
    pub(super) async fn keep_readings_saved(self: &Arc<Self>) -> Infallible {
        loop {
            self.seek_time();
            let save = self.on_disk(|it| it.meter_log.save());
            let failure = watch_disk(self, "readings", save).await.err();
            self.fault("readings", failure.clone());
            match failure {
                Some(_) => tokio::time::sleep(TICK).await,
                None => self.meter_log.changed().await,
            }
        }
    }

    /// Gives the same answer until the reading changes. It blocks.
    pub(super) fn metered(&self, setting: &Setting) -> Option<Fallback> {
        if self.horizon.borrow().cycle.is_none() {
            self.post.send(Event::Opened(setting.clone().into()));
            self.step(|_| ());
            self.folder.clone().reconsider();
        }
        let (revision, start) = (self.step(State::revision), setting.start);
        let (inputs, own_rows) = (revision.value.as_deref().ok(), OnceCell::new());
        // An area with no valid model is on fallback, so its meter matters all the more.
        let rows = inputs.map_or_else(
            || own_rows.get_or_init(|| inputs::meter(&revision.files).unwrap_or_default()),
            |inputs| &inputs.meter,
        );
        let arrivals = self.horizon.borrow().clone().at(self.now());
        let reading = arrivals.reading(rows, inputs, start);
        let cause = reading.clone().err().filter(|_| !rows.is_empty());
        self.post.send(Event::Unused(
            METER,
            cause.or(arrivals.in_future(rows, start)),
        ));
        let (metered_at, base) = reading.ok()?;
        Some(match inputs {
            Some(inputs) => self.with_sections(inputs, setting, (metered_at, base)),
            None => Fallback {
                base,
                sections: Default::default(),
                metered_at,
            },
        })
    }

    fn with_sections(&self, inputs: &Inputs, setting: &Setting, reading: Reading) -> Fallback {
        let last = self.metered.borrow().clone();
        if let Some(same) = last
            .as_ref()
            .filter(|it| (it.metered_at, it.base) == reading)
        {
            return same.clone();
        }
        // Each tie takes a power flow on another network, and readings come as others verify.
        let _turn = (!self.config.ties.is_empty()).then(|| self.await_turn(Urgency::Errand));
        let mut conditions = Conditions {
            branches: inputs.branches.clone(),
            out_of_service: inputs.outages.clone(),
            ..Conditions::new(setting.start, 1)
        };
        let is_fed = |tie| setting.feeders.get(tie) == Some(&self.area);
        let ties = &self.config.ties;
        (conditions.branches).extend(inputs.ties.iter().map(|(tie, row)| (*row, is_fed(tie))));
        // The reading is the exchange all the same. Without a figure, the neighbour's stands in.
        let sections =
            crate::enrolment::sections(&inputs.area, &conditions, ties).unwrap_or_else(|error| {
                tracing::warn!("the tie sections' loads can't be worked out: {error:#}");
                last.map(|it| it.sections).unwrap_or_default()
            });
        let fallback = Fallback {
            base: reading.1,
            sections,
            metered_at: reading.0,
        };
        self.metered.send_replace(Some(fallback.clone()));
        fallback
    }
}
