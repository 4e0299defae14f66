//! One incarnation of an area, and its writes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use jiff::Timestamp;
use ledger::{
    AddReadings, AreaView, Claim, Declare, Fallback, MAX_ALARMS, MAX_TEXT_BYTES, MeterReading,
    Metering, NoteInputs, Report, Rule, SetAlarms, Stamp, Start, Verification, Withdraw,
};
use serde_json::json;
use summary::{Digest, ScheduleId};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use crate::calls::{Call, HEARTBEAT, Heartbeat, Plan, Upload, With};
use crate::{Client, Error, Submission, patch};

const BEAT_LIMIT: Duration = HEARTBEAT.saturating_mul(3);
const PROMPT: Duration = Duration::from_millis(150);
/// A history gets one heartbeat in this many, which is enough to show that an area was not silent.
const RECORD_EVERY: u64 = 5;

/// Stamps an area's writes. Cheap to clone, and clones share one counter.
///
/// Of two overlapping withdrawals or submits, the one begun later wins. Declarations and reports
/// may overlap anything. After [`Rule::Incarnation`], a twin has taken over the area.
#[derive(Clone)]
pub struct Session {
    client: Client,
    area: String,
    incarnation: u64,
    counter: Arc<AtomicU64>,
    /// The last summary that was saved, with its cycle.
    saved: Arc<Mutex<Option<(u64, Bytes)>>>,
    has_rival: Arc<AtomicBool>,
}

impl Client {
    /// Fences every earlier process of the area, and withdraws its summary. A [`Self::view`] taken
    /// afterwards gives its last version, its ties and the results that it owes.
    pub async fn start(&self, area: &str) -> Result<Session, Error> {
        loop {
            let start = self.next_start(&self.view(area).await?);
            match self.begin(&start, None, start.clone()).await {
                Err(error) if error.rule() == Some(Rule::Incarnation) => continue,
                outcome => return outcome,
            }
        }
    }

    /// A start, with a new token, of the incarnation after the one in `view`.
    pub fn next_start(&self, view: &AreaView) -> Start {
        Start {
            area: view.status.area.clone(),
            previous: view.status.incarnation,
            token: self.replicas.random(),
        }
    }

    /// As [`Self::start`], but it fails with [`Rule::Active`] while another copy runs the area, and with
    /// [`Rule::Incarnation`] if one has started since the view. Then run [`Session::keep_claim`].
    pub async fn claim(&self, claim: &Claim) -> Result<Session, Error> {
        self.begin(&claim.start, Some(claim), claim.clone()).await
    }

    /// Sleeps about this long, until a heartbeat goes. A routine call that follows then shares
    /// its replica's wake-up, and a read shares the whole fleet's question to the leader.
    pub async fn pause_in_step(&self, pause: Duration) {
        sleep((pause + PROMPT).saturating_sub(HEARTBEAT)).await;
        _ = timeout(HEARTBEAT.min(pause), self.beats.notified()).await;
    }

    async fn begin(
        &self,
        start: &Start,
        claim: Option<&Claim>,
        call: impl Call,
    ) -> Result<Session, Error> {
        let mut line = json!({"op": "withdraw", "area": start.area});
        // A token lets its holder displace the area at once, so a history has only its digest.
        let mark =
            |incarnation: u64, token| Digest::of(format!("{incarnation} {token}").as_bytes());
        line["start"] = json!(mark(start.previous + 1, start.token));
        if let Some(claim) = claim.filter(|it| it.keeps.is_some()) {
            line["keeps"] = json!(claim.keeps);
            if !claim.succeeds.is_empty() {
                let marks = claim.succeeds.iter().map(|it| mark(start.previous, *it));
                line["succeeds"] = json!(Vec::from_iter(marks));
            }
        }
        self.write(line, call).await?;
        Ok(Session {
            client: self.clone(),
            area: start.area.clone(),
            incarnation: start.previous + 1,
            counter: Arc::new(AtomicU64::new(1)),
            saved: Arc::default(),
            has_rival: Arc::default(),
        })
    }
}

impl Session {
    pub fn incarnation(&self) -> u64 {
        self.incarnation
    }

    /// A start, with a new token, of the incarnation after this one.
    pub fn next_start(&self) -> Start {
        Start {
            area: self.area.clone(),
            previous: self.incarnation,
            token: self.client.replicas.random(),
        }
    }

    /// Says whether another copy waits to take over.
    pub fn note_rival(&self, is_waiting: bool) {
        self.has_rival.store(is_waiting, Relaxed);
    }

    /// Sends heartbeats for ever.
    pub async fn keep_claim(&self) -> Infallible {
        tokio::select! {
            biased;
            never = self.keep_beating() => never,
            never = self.keep_beating_apart() => never,
        }
    }

    /// On a narrow link, an upload and its repeats can hold up the connection to every replica, and a new
    /// one's handshake. So while that would cost the area to a rival, one is kept for heartbeats alone.
    async fn keep_beating_apart(&self) -> Infallible {
        let (replicas, mut last) = (&self.client.replicas, None);
        loop {
            self.client.beats.notified().await;
            while self.has_rival.load(Relaxed) {
                let next = self.client.beats.notified();
                let address = last.take().unwrap_or_else(|| replicas.home());
                let beat = timeout(BEAT_LIMIT, replicas.call_apart(&address, self.heartbeat()));
                last = matches!(beat.await, Ok(Ok(_))).then_some(address);
                next.await;
            }
        }
    }

    /// They overlap, so that one that is lost or slow delays no other.
    async fn keep_beating(&self) -> Infallible {
        let mut under_way = FuturesUnordered::new();
        let mut due = interval(HEARTBEAT);
        due.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut sent, mut answered) = (0_u64, 0);
        loop {
            tokio::select! {
                biased;
                _ = due.tick() => {
                    // On a narrow link, the last may be queued behind a summary.
                    // In a crowded cluster it is only late, which matters only beside a rival.
                    let is_crowded = self.client.replicas.crowding() >= HEARTBEAT;
                    if answered < sent && (!is_crowded || self.has_rival.load(Relaxed)) {
                        let beat = self.client.replicas.call_elsewhere(sent, self.heartbeat());
                        under_way.push(timeout(BEAT_LIMIT, beat.map(|_| (0, None)).boxed()));
                    }
                    sent += 1;
                    self.client.beats.notify_waiters();
                    let beat = self.beat(sent.is_multiple_of(RECORD_EVERY));
                    under_way.push(timeout(BEAT_LIMIT, beat.map(move |next| (sent, next)).boxed()));
                }
                Some(done) = under_way.next() => {
                    let (number, next) = done.unwrap_or_default();
                    answered = answered.max(number);
                    next.into_iter().for_each(|it| due.reset_at(it));
                }
            }
        }
    }

    fn heartbeat(&self) -> Heartbeat {
        let (area, incarnation) = (self.area.clone(), self.incarnation);
        Heartbeat { area, incarnation }
    }

    /// Says when to send the next, if its answer was prompt enough to tell.
    async fn beat(&self, is_recorded: bool) -> Option<Instant> {
        let (sent, line) = (
            Instant::now(),
            || json!({"op": "heartbeat", "area": self.area}),
        );
        let health = match is_recorded {
            true => self.client.write(line(), self.heartbeat()).await,
            false => self.client.call(self.heartbeat()).await,
        };
        (sent.elapsed() < PROMPT).then_some(sent + until_in_step(health.ok()?.now))
    }

    /// Fails with [`Rule::Ties`] if a tie has switched since the view that gave `ties_revision`.
    pub async fn declare(&self, ties_revision: u64, fallback: Fallback) -> Result<(), Error> {
        let declare = Declare {
            stamp: self.stamp(),
            ties_revision,
            fallback,
        };
        self.client.call(declare).await.map(drop)
    }

    /// Declares a meter reading whole: its `base` holds whichever sections the area fed then.
    pub async fn declare_reading(
        &self,
        reading: Fallback,
        metering: Metering,
    ) -> Result<(), Error> {
        let declare = Declare {
            stamp: self.stamp(),
            ties_revision: 0,
            fallback: reading,
        };
        self.client
            .call(With(declare, (true, Some(metering))))
            .await
            .map(drop)
    }

    /// Sends readings for the accounts alone. It overtakes a declaration that is under way.
    pub async fn add_readings(&self, readings: Vec<MeterReading>) -> Result<(), Error> {
        let add = AddReadings {
            area: self.area.clone(),
            stamp: Some(self.stamp()),
            readings,
        };
        self.client.call(add).await.map(drop)
    }

    /// Makes the summary stale. `uncertified` says that no new one is coming for the present input.
    pub async fn withdraw(&self, uncertified: bool, cause: &str) -> Result<(), Error> {
        let withdraw = Withdraw {
            stamp: self.stamp(),
            uncertified,
            cause: clip(cause),
        };
        let line = json!({"op": "withdraw", "area": self.area});
        self.client.write(line, withdraw).await.map(drop)
    }

    /// Makes one attempt, and never moves the client to another replica.
    pub async fn send_plan(
        &self,
        cycle: u64,
        replaces: u64,
        periods: Vec<[f32; 2]>,
    ) -> Result<(), Error> {
        let plan = Plan {
            stamp: self.stamp(),
            cycle,
            replaces,
            periods,
        };
        let client = self.client.giving_up_after(BEAT_LIMIT);
        client
            .call_at(&client.replicas.home(), plan)
            .await
            .map(drop)
    }

    /// Replaces the area's alarms, each a topic and what is wrong. They outlast a restart.
    pub async fn set_alarms(&self, alarms: BTreeMap<String, String>) -> Result<(), Error> {
        let set = SetAlarms {
            stamp: self.stamp(),
            alarms: Self::as_saved(alarms),
        };
        self.client.call(set).await.map(drop)
    }

    /// Replaces [`AreaView::inputs`].
    pub async fn note_inputs(&self, inputs: Vec<u8>) -> Result<(), Error> {
        let stamp = self.stamp();
        self.client
            .call(NoteInputs { stamp, inputs })
            .await
            .map(drop)
    }

    /// As much of these alarms as the registry takes, to compare with those in a view.
    pub fn as_saved(alarms: BTreeMap<String, String>) -> BTreeMap<String, String> {
        let kept = alarms.into_iter().take(MAX_ALARMS);
        kept.map(|(topic, text)| (topic, clip(&text))).collect()
    }

    /// Returns once a majority holds the summary. After a failure, take a higher version.
    pub async fn submit(&self, submission: Submission) -> Result<(), Error> {
        let line = json!({
            "op": "submit",
            "area": self.area,
            "version": submission.version,
            "cycle": submission.cycle,
            "digest": Digest::of(&submission.payload),
            "ties": submission.ties,
        });
        let (stamp, saved) = (self.stamp(), (submission.cycle, submission.payload.clone()));
        let whole = With(Upload { stamp, submission }, None);
        let forms = self.patched(&whole.0).into_iter().chain([whole]).collect();
        (self.client.recorded_as_any(line, forms, Ok, |_| json!({}))).await?;
        *self.saved.lock().expect("no holder panics") = Some(saved);
        Ok(())
    }

    /// Only a cycle's first summary can repeat much: another follows new input, and is in a hurry.
    fn patched(&self, whole: &Upload) -> Option<With<Upload, Option<Digest>>> {
        let saved = self.saved.lock().expect("no holder panics").take();
        let (_, base) = saved.filter(|(cycle, _)| *cycle != whole.submission.cycle)?;
        let mut upload = whole.clone();
        upload.submission.payload = patch::make(&base, &whole.submission.payload).ok()?.into();
        let is_smaller = upload.submission.payload.len() < whole.submission.payload.len();
        is_smaller.then(|| With(upload, Some(Digest::of(&base))))
    }

    /// Returns the result that stands, which is the first ever reported for this schedule.
    /// After [`Rule::Ties`], verify again under a newer view.
    pub async fn report(
        &self,
        cycle: u64,
        schedule_id: ScheduleId,
        ties_revision: u64,
        mut verification: Verification,
    ) -> Result<Verification, Error> {
        verification.detail = clip(&verification.detail);
        let report = Report {
            area: self.area.clone(),
            incarnation: self.incarnation,
            cycle,
            schedule_id,
            ties_revision,
            verification,
        };
        let line = json!({"op": "report", "area": self.area, "schedule_id": schedule_id});
        let describe = |stands: &Verification| json!({"result": stands.verdict});
        self.client.recorded(line, report, Ok, describe).await
    }

    fn stamp(&self) -> Stamp {
        Stamp {
            area: self.area.clone(),
            incarnation: self.incarnation,
            counter: self.counter.fetch_add(1, Relaxed),
        }
    }
}

/// A wake-up costs a replica several times what a heartbeat does. So all areas aim theirs at the same
/// ticks of its clock. This is the time from one that `arrived` then to the next.
fn until_in_step(arrived: Timestamp) -> Duration {
    let late = arrived
        .as_millisecond()
        .rem_euclid(HEARTBEAT.as_millis() as i64);
    let until_tick = HEARTBEAT - Duration::from_millis(late as u64);
    until_tick + HEARTBEAT * u32::from(until_tick < PROMPT)
}

/// A long explanation must never get a withdrawal or a result refused.
fn clip(text: &str) -> String {
    text[..text.floor_char_boundary(MAX_TEXT_BYTES)].to_owned()
}
