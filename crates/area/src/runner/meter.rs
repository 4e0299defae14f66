//! Turns the newest meter reading into a fallback, and keeps the log of readings saved.
//!
//! A reading is declared whole, with each tie section's load beside it. Only the registry knows
//! every switch, so it alone says which sections the reading holds.

use std::convert::Infallible;
use std::sync::Arc;

use agent::{Setting, Site, watch_disk};
use grid::Conditions;
use ledger::Fallback;
use station::Urgency;
use station::inputs::{Inputs, METER, Reading};
use station::state::{Event, TICK};
use tokio::time::sleep;

use super::StationRunner;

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

    /// Gives the same answer until the reading changes. It blocks.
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
        let sections = agent::sections(&inputs.area, &conditions, ties).unwrap_or_else(|error| {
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
