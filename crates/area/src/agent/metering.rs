//! Sends the meter's readings: the newest as the fallback, and all of them for the accounts.

use std::convert::Infallible;
use std::time::Duration;

use jiff::Timestamp;
use ledger::{AddReadings, AreaView, Fallback, Limits, MeterReading, Metering};
use protocol::{Client, Error};
use tokio::time::{sleep, timeout};

use super::meter_log::BATCH;
use super::{Agent, MeterLog, Outlet, Setting, Site, persist, survive};

/// The pauses between the calls for a backlog grow from the first to the second, at which they
/// leave the area most of its allowance of writes.
const PAUSES: [Duration; 2] = [Duration::from_millis(500), Duration::from_mins(3)];
/// How long such a call may hold up the next fallback.
const PATIENCE: Duration = Duration::from_secs(10);
/// How often a waiting copy sends the readings that it has been given.
const WAITING_COPY_PAUSE: Duration = Duration::from_secs(30);

/// The last reading that the registry answered, and the limits that the area then had.
pub(super) type Declared = (Fallback, Option<Limits>);

impl Outlet {
    fn of(view: &AreaView) -> Self {
        Self {
            start: view.cycle.start,
            declared: view.status.metered_at,
        }
    }
}

impl<S: Site> Agent<'_, S> {
    pub(super) async fn declare_fallbacks(&self) -> Result<Infallible, Error> {
        let (mut changes, mut views) = (self.site.changes(), self.views.subscribe());
        loop {
            changes.mark_unchanged();
            let limits = self.view().status.terms.limits;
            self.declare_newest().await?;
            tokio::select! {
                biased;
                _ = changes.changed() => {}
                _ = views.wait_for(|view| view.status.terms.limits != limits) => {}
            }
        }
    }

    /// Returns once the registry has the newest usable meter reading.
    pub(super) async fn declare_newest(&self) -> Result<(), Error> {
        let mut declared = self.declared.lock().await;
        let (view, log) = (self.view(), self.site.meter_log());
        let Some(reading) = self.site.fallback(&Setting::of(&view)).await else {
            return Ok(());
        };
        // New limits may let in a reading that the old ones refused.
        let newest = Some((reading.clone(), view.status.terms.limits));
        if newest == *declared {
            return Ok(());
        }
        let mut outlet = Outlet::of(&view);
        outlet.declared = outlet.declared.max(reading.metered_at);
        let batch = log.map_or(Vec::new(), |it| it.batch_ending(reading.metered_at));
        let earlier = batch.clone();
        let drift_mva = self.site.drift_mva();
        let metering = Metering { earlier, drift_mva };
        let declare = || (self.session).declare_reading(reading.clone(), metering.clone());
        let outcome = persist(declare).await;
        *declared = newest;
        if let (Some(log), Ok(())) = (log, &outcome) {
            log.sent(&batch, outlet);
        }
        (self.site).fallback_refused(outcome.as_ref().err().map(Error::to_string));
        survive(outcome).map(drop)
    }

    /// Sends the readings that no fallback has taken along. [`Self::declare_fallbacks`] must be polled first.
    pub(super) async fn send_backlog(&self) -> Result<Infallible, Error> {
        let Some(log) = self.site.meter_log() else {
            return std::future::pending().await;
        };
        let (mut changes, mut due, mut pause) = (self.site.changes(), log.due(), PAUSES[0]);
        loop {
            changes.mark_unchanged();
            due.mark_unchanged();
            if self.send_batch(log).await? {
                sleep(pause).await;
                pause = (3 * pause).min(PAUSES[1]);
            } else {
                pause = PAUSES[0];
                tokio::select! {
                    biased;
                    _ = changes.changed() => {}
                    // As a rule a fallback takes them along meanwhile.
                    _ = due.changed() => sleep(PAUSES[0]).await,
                }
            }
        }
    }

    /// Returns whether there was one.
    async fn send_batch(&self, log: &MeterLog) -> Result<bool, Error> {
        let _in_order = self.declared.lock().await;
        let outlet = Outlet::of(&self.view());
        let batch = log.next_batch(outlet);
        if !batch.is_empty()
            && let Ok(outcome) = timeout(PATIENCE, self.session.add_readings(batch.clone())).await
            && survive(outcome)?.is_some()
        {
            log.sent(&batch, outlet);
        }
        Ok(!batch.is_empty())
    }
}

/// A feed may reach only the copy that waits, and that may never take over.
pub(super) async fn send_while_waiting(
    area: &str,
    client: &Client,
    log: Option<&MeterLog>,
) -> Infallible {
    let Some(log) = log else {
        return std::future::pending().await;
    };
    let mut pause = WAITING_COPY_PAUSE;
    loop {
        sleep(std::mem::replace(&mut pause, WAITING_COPY_PAUSE)).await;
        let Ok(view) = client.view(area).await else {
            continue;
        };
        let outlet = Outlet::of(&view);
        if log.is_ahead_of(outlet.declared) {
            log.send_again_after(outlet.declared);
        }
        let batch = log.next_batch(outlet);
        if !batch.is_empty() && add_unstamped(area, client, &batch).await {
            log.sent(&batch, outlet);
            // Both copies draw on one allowance.
            pause = pause.max(PAUSES[1] * batch.len() as u32 / BATCH as u32);
        }
    }
}

impl MeterLog {
    /// A retired area can make no other call, but is still paid for its last periods.
    pub async fn send_last(&self, area: &str, client: &Client) {
        self.guess_dates();
        // It can't learn how far the registry has got.
        let outlet = Outlet {
            start: Timestamp::MIN,
            declared: Timestamp::MIN,
        };
        loop {
            let batch = self.next_batch(outlet);
            let call = timeout(PATIENCE, add_unstamped(area, client, &batch));
            if batch.is_empty() || call.await != Ok(true) {
                return;
            }
            self.sent(&batch, outlet);
        }
    }
}

/// Returns whether they were taken.
async fn add_unstamped(area: &str, client: &Client, batch: &[MeterReading]) -> bool {
    let add = AddReadings {
        area: area.into(),
        stamp: None,
        readings: batch.into(),
    };
    client.call(add).await.is_ok()
}
