//! Sends the meter's readings: the newest as the fallback, and all of them for the accounts.

use std::convert::Infallible;
use std::time::Duration;

use jiff::Timestamp;
use ledger::{AddReadings, Fallback, Limits, MeterReading, Metering};
use protocol::{Client, Error};
use tokio::time::{Instant, sleep, timeout};

use super::meter_log::BATCH;
use super::{Agent, MeterLog, RegistryProgress, Setting, Site, persist, survive};

/// The pause after a call for a backlog. Only failures make it grow, as far as the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(500), Duration::from_mins(3)];
/// How long such a call may hold up the next fallback.
const PATIENCE: Duration = Duration::from_secs(10);
/// How often a waiting copy sends the readings that it has been given.
const WAITING_COPY_PAUSE: Duration = Duration::from_secs(30);
/// How many of a retired area's calls may fail.
const LAST_TRIES: usize = 3;
/// These take a little over half of the area's allowance of writes, which each cycle fills up.
const ROWS_A_CYCLE: f64 = 10.0 * BATCH as f64;
/// A call costs as much of that allowance as this many rows.
const ROWS_A_CALL: usize = 10;
/// A drift that has grown by this factor doesn't wait for the next reading.
const DRIFT_IS_NEWS: f64 = 1.25;

/// What the registry has been sent.
#[derive(Default)]
pub(super) struct Declared {
    /// The last reading that it answered, and the limits that the area then had.
    last: Option<(Fallback, Option<Limits>)>,
    /// That of the last day to be certified, since any other may be in the wrong unit.
    drift_mva: Option<f64>,
    /// What went with `last`.
    sent_drift_mva: Option<f64>,
    pace: Pace,
}

/// Keeps a long backlog from using up the writes that summaries need.
#[derive(Default)]
struct Pace {
    spent: f64,
    /// When that was so, and in which cycle.
    as_of: Option<(Instant, u64)>,
}

impl Pace {
    /// How many rows may go now.
    fn room(&mut self, cycle: u64) -> usize {
        self.spent = match self.as_of.replace((Instant::now(), cycle)) {
            Some((then, last)) if last == cycle => {
                let periods = then.elapsed().as_secs_f64() / summary::PERIOD.as_secs_f64();
                (self.spent - periods * ROWS_A_CYCLE).max(0.0)
            }
            _ => 0.0,
        };
        (ROWS_A_CYCLE - self.spent) as usize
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

    /// [`Self::declare_newest`], with the drift of a day that has been certified.
    pub(super) async fn declare_for(&self, day: &S::Day, summary: &[u8]) -> Result<(), Error> {
        // What its devices can't undo under a summary, they can't on fallback either.
        let stored = summary::StoredSummary::open(summary).ok();
        let tolerance = stored.and_then(|it| it.first_plan()?.1).unwrap_or(0.0);
        self.declared.lock().await.drift_mva = self.site.drift_mva(day).map(|it| it + tolerance);
        self.declare_newest().await
    }

    /// Returns once the registry has the newest usable meter reading, and the newest loads of the sections.
    async fn declare_newest(&self) -> Result<(), Error> {
        let mut declared = self.declared.lock().await;
        let (view, log) = (self.view(), self.site.meter_log());
        let Some(reading) = self.site.fallback(&Setting::of(&view)).await else {
            return Ok(());
        };
        // New limits may let in a reading that the old ones refused.
        let newest = Some((reading.clone(), view.status.terms.limits));
        let drift_mva = declared.drift_mva;
        let has_grown = drift_mva > Some(declared.sent_drift_mva.unwrap_or(0.0) * DRIFT_IS_NEWS);
        if newest == declared.last && !has_grown {
            return Ok(());
        }
        let room = declared.pace.room(view.cycle.number);
        let batch = log.map_or(Vec::new(), |it| it.batch_ending(reading.metered_at, room));
        declared.pace.spent += batch.len().saturating_sub(1) as f64;
        let earlier = batch.clone();
        let metering = Metering { earlier, drift_mva };
        let declare = || (self.session).declare_reading(reading.clone(), metering.clone());
        let outcome = persist(declare).await;
        (declared.last, declared.sent_drift_mva) = (newest, drift_mva);
        if let (Some(log), Ok(())) = (log, &outcome) {
            log.sent(&batch, view.status.metered_at.max(reading.metered_at));
        }
        (self.site).fallback_refused(outcome.as_ref().err().map(Error::to_string));
        survive(outcome).map(drop)
    }

    /// Sends the readings that no fallback has taken along. [`Self::declare_fallbacks`] must be polled first.
    pub(super) async fn send_backlog(&self) -> Result<Infallible, Error> {
        let Some(log) = self.site.meter_log() else {
            return std::future::pending().await;
        };
        let (mut views, mut due, mut pause) = (self.views.subscribe(), log.due(), PAUSES[0]);
        loop {
            log.hear(RegistryProgress::of(&views.borrow_and_update()));
            due.mark_unchanged();
            match self.send_batch(log).await? {
                Some(true) => pause = PAUSES[0],
                Some(false) => pause = (3 * pause).min(PAUSES[1]),
                None => tokio::select! {
                    biased;
                    _ = views.changed() => continue,
                    // As a rule a fallback takes them along during the pause.
                    _ = due.changed() => pause = PAUSES[0],
                },
            }
            sleep(pause).await;
        }
    }

    /// Returns whether nothing failed, or `None` if nothing is due.
    async fn send_batch(&self, log: &MeterLog) -> Result<Option<bool>, Error> {
        let pace = &mut self.declared.lock().await.pace;
        let (view, batch) = (self.view(), log.next_batch());
        let cost = batch.len() + ROWS_A_CALL;
        if batch.is_empty() {
            return Ok(None);
        } else if cost > pace.room(view.cycle.number) {
            return Ok(Some(true));
        }
        pace.spent += cost as f64;
        let outcome = timeout(PATIENCE, self.session.add_readings(batch.clone())).await;
        let is_taken = outcome.map_or(Ok(None), survive)?.is_some();
        if is_taken {
            log.sent(&batch, view.status.metered_at);
        }
        Ok(Some(is_taken))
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
    let (mut pause, mut is_first) = (WAITING_COPY_PAUSE, true);
    loop {
        sleep(std::mem::replace(&mut pause, WAITING_COPY_PAUSE)).await;
        let Ok(view) = client.view(area).await else {
            continue;
        };
        let registry_progress = RegistryProgress::of(&view);
        match std::mem::take(&mut is_first) || log.is_ahead_of(registry_progress.declared) {
            true => log.resume(registry_progress),
            false => log.hear(registry_progress),
        }
        let batch = log.next_batch();
        if !batch.is_empty() && add_unstamped(area, client, &batch).await.is_ok() {
            log.sent(&batch, registry_progress.declared);
            // Both copies draw on one allowance.
            pause = pause.max(PAUSES[1] * batch.len() as u32 / BATCH as u32);
        }
    }
}

impl MeterLog {
    /// A retired area can make no other call, but is still paid for its last periods. Rows from after those
    /// fail their call, so the oldest go first. It ends at the first call that keeps failing.
    pub async fn send_last(&self, area: &str, client: &Client) {
        let mut failures = 0;
        while failures < LAST_TRIES {
            let batch = self.oldest_batch();
            if batch.is_empty() {
                return;
            }
            match timeout(PATIENCE, add_unstamped(area, client, &batch)).await {
                // It can't learn how far the registry has got, so any that runs it again gets them again.
                Ok(Ok(())) => self.sent(&batch, Timestamp::MAX),
                Ok(Err(Error::Refused(_) | Error::Denied(_))) => return,
                _ => {
                    failures += 1;
                    sleep(PAUSES[0]).await;
                }
            }
        }
    }
}

async fn add_unstamped(area: &str, client: &Client, batch: &[MeterReading]) -> Result<(), Error> {
    let add = AddReadings {
        area: area.into(),
        stamp: None,
        readings: batch.into(),
    };
    client.call(add).await.map(drop)
}
