//! Turns the newest meter reading into a fallback, and keeps the log of readings saved.
//!
//! A reading is declared whole, with each tie section's load beside it. Only the registry knows
//! every switch, so it alone says which sections the reading holds.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Weak};

use agent::{Setting, Site, watch_disk};
use grid::{Area, Conditions};
use ledger::Fallback;
use station::Urgency;
use station::inputs::{Inputs, METER};
use station::state::{Event, TICK};
use tokio::time::sleep;

use super::StationRunner;

type Loads = BTreeMap<String, [f64; 2]>;

/// The ties' loads, with all that they rest on.
pub(super) struct Sections {
    area: Weak<Area>,
    conditions: Conditions,
    loads: Loads,
}

impl StationRunner {
    /// A document's answer waits for its own rows to be saved. This is for the rest.
    pub(super) async fn keep_readings_saved(self: &Arc<Self>) -> Infallible {
        let save = async {
            loop {
                let save = self.on_disk(|it| it.meter_log.save());
                let failure = watch_disk(self, "readings", save).await.err();
                self.fault("readings", failure.clone());
                match failure {
                    Some(_) => sleep(TICK).await,
                    None => self.meter_log.changed().await,
                }
            }
        };
        let tell_time = async {
            loop {
                let clock = self.horizon.borrow().clock;
                self.meter_log.tell_time(clock.time(self.now()));
                idling::rest(TICK).await;
            }
        };
        tokio::select! {
            biased;
            never = tell_time => never,
            never = save => never,
        }
    }

    /// A retired area may be turned away before it has looked in its folder.
    pub(crate) async fn send_last_readings(self: &Arc<Self>, client: &protocol::Client) {
        self.take_in().await;
        while self.blocking(Self::judge_aside).await {}
        // Neither copy of a pair will be active again, and so judge them. The registry still does.
        if self.pair.is_some() {
            let all = self.kept.holdings();
            let undisputed = all.of(METER).filter(|it| !all.is_disputed(&it.id.name));
            undisputed.for_each(|it| self.log_meter(it));
        }
        self.meter_log.send_last(&self.area, client).await;
        // A backlog may be beyond the area's allowance of writes, and the next start then goes on from here.
        _ = tokio::time::timeout(TICK, self.on_disk(|it| it.meter_log.save())).await;
    }

    /// The newest reading, with the sections as the newest input has them. It blocks.
    pub(super) fn metered(&self, setting: &Setting) -> Option<Fallback> {
        if self.horizon.borrow().cycle.is_none() {
            self.post.send(Event::Opened(setting.clone().into()));
            self.step(|_| ());
            self.judge();
        }
        let (revision, rows) = self.step(|it| (it.revision(), it.meter_rows()));
        // An area with no valid model is on fallback, so its meter matters all the more.
        let (inputs, rows, start) = (revision.value.as_deref().ok(), &rows, setting.start);
        let arrivals = self.horizon.borrow().clone().at(self.now());
        let reading = arrivals.reading(rows, inputs, start);
        let cause = reading.clone().err().filter(|_| !rows.is_empty());
        self.post.send(Event::Unused(
            METER,
            cause.or(arrivals.in_future(rows, start)),
        ));
        let (metered_at, base) = reading.ok()?;
        let inputs = inputs.filter(|_| !self.config.ties.is_empty());
        Some(Fallback {
            base,
            sections: inputs.map_or_else(Loads::new, |it| self.sections(it, setting)),
            metered_at,
        })
    }

    /// A statement adds these to the summary's plan, so they rest on the same files and conditions as that.
    fn sections(&self, inputs: &Inputs, setting: &Setting) -> Loads {
        let conditions = self.step(|it| it.conditions_of_plan(inputs, setting));
        let (area, last) = (Arc::downgrade(&inputs.area), self.sections.borrow().clone());
        if let Some(same) =
            (last.as_ref()).filter(|it| it.area.ptr_eq(&area) && it.conditions == conditions)
        {
            return same.loads.clone();
        }
        // Each tie takes a power flow on another network, and input comes as others verify.
        let _turn = self.await_turn(Urgency::Errand);
        let over = |periods| {
            let conditions = Conditions {
                periods,
                ..conditions.clone()
            };
            agent::sections(&inputs.area, &conditions, &self.config.ties)
        };
        // The reading is the exchange all the same. Without a figure, the neighbour's stands in.
        let loads = (over(conditions.periods).or_else(|_| over(1))).unwrap_or_else(|error| {
            tracing::warn!("the tie sections' loads can't be worked out: {error:#}");
            last.map(|it| it.loads.clone()).unwrap_or_default()
        });
        let sections = Sections {
            area,
            conditions,
            loads: loads.clone(),
        };
        self.sections.send_replace(Some(sections.into()));
        loads
    }
}
