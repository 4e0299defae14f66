//! Keeps the state machine stepping, and does what it orders. Each job runs on its own, so that a slow
//! disk or a long day holds up no withdrawal.

use std::convert::Infallible;
use std::sync::{Arc, TryLockError};
use std::time::{Duration, Instant};

use agent::{HUNG_AFTER, Setting, Site};
use dispatcher::Pause;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use idling::{Branch, rest};
use protocol::Client;
use station::Urgency;
use station::clock::{Answers, Moment};
use station::inputs::Switch;
use station::outputs::Writing;
use station::record::Entry;
use station::state::{Event, Job, Sending, State, TICK};
use station::status::CUT_OFF;
use tokio::time::{sleep, timeout};

use super::solver::Patience;
use super::{Jobs, StationRunner, lock};
use crate::turns::Claim;

/// How long a replica gets to tell the time, and how often it is asked while all is well.
const ANSWER: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_mins(1);
/// How often it asks which copy is active. If another takes over, this much more is in doubt.
const CONFIRM_EVERY: Duration = Duration::from_secs(10);

/// How soon a reader looks again at files that are being replaced.
const WRITING: Duration = Duration::from_millis(20);

impl StationRunner {
    pub async fn run(self: &Arc<Self>, jobs: Jobs, client: &Client) -> Infallible {
        tokio::select! {
            biased;
            never = self.keep_stepping().if_woken() => never,
            never = self.keep_taking_in().if_woken() => never,
            never = self.do_jobs(jobs, client).if_woken() => never,
            never = self.keep_time(client).if_woken() => never,
            never = self.keep_confirming(client).if_woken() => never,
            never = self.keep_readings_saved().if_woken() => never,
            never = self.keep_shipping().if_woken() => never,
            never = self.keep_names_right(client).if_woken() => never,
            never = self.keep_proofs_settled(client).if_woken() => never,
            never = self.keep_copying_early().if_woken() => never,
            never = self.watch_proofs().if_woken() => never,
            never = self.watch_certificate().if_woken() => never,
            never = self.write_status().if_woken() => never,
        }
    }

    async fn keep_stepping(self: &Arc<Self>) -> Infallible {
        let mut wake = self.wake.subscribe();
        loop {
            let left = wake.borrow_and_update().saturating_sub(self.now().steady);
            tokio::select! {
                biased;
                () = self.post.1.notified() => {}
                () = sleep(left) => {}
                _ = wake.changed() => continue,
            }
            self.blocking(|station| station.step(|_| ())).await;
        }
    }

    /// The next proof that is saved ends the fault.
    async fn watch_proofs(self: &Arc<Self>) -> Infallible {
        let mut securing = self.solver.securing.subscribe();
        loop {
            _ = securing.wait_for(|it| *it > 0).await;
            if timeout(HUNG_AFTER, securing.wait_for(|it| *it == 0))
                .await
                .is_err()
            {
                self.fault(
                    "proof",
                    Some(format!("syncing the proof has taken over {HUNG_AFTER:?}")),
                );
            }
        }
    }

    /// A heartbeat won't do, since a replica that lags may acknowledge a displaced copy's.
    async fn keep_confirming(self: &Arc<Self>, client: &Client) -> Infallible {
        let mut status = self.status.subscribe();
        loop {
            let is_waiting = tokio::select! {
                biased;
                _ = status.wait_for(|it| it.waiting.is_some()) => true,
                () = client.pause_in_step(CONFIRM_EVERY) => false,
            };
            let asked = self.now().steady;
            let Ok(view) = client.view(&self.area).await else {
                sleep(TICK).await;
                continue;
            };
            self.post
                .send(Event::Active(view.status.incarnation, asked));
            if is_waiting {
                tokio::select! {
                    biased;
                    _ = status.wait_for(|it| it.waiting.is_none()) => {}
                    () = self.watch_as_standby(client, view) => {}
                }
            }
        }
    }

    /// A waiting copy has no agent to tell it the cycle, by which it judges deliveries.
    async fn watch_as_standby(self: &Arc<Self>, client: &Client, mut view: ledger::AreaView) {
        loop {
            let setting = self.own(&Setting::of(&view));
            self.post.send(Event::Opened(setting.into()));
            self.hear_inputs(&view.inputs);
            self.note_frozen(agent::frozen_summary(&view));
            rest(2 * TICK).await;
            match client.watch(&self.area, view.revision).await {
                Ok(next) => view = next,
                Err(_) => return,
            }
        }
    }

    async fn do_jobs(self: &Arc<Self>, mut jobs: Jobs, client: &Client) -> Infallible {
        let mut running = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(job) = jobs.0.recv() => running.push(self.do_job(job, client)),
                Some(()) = running.next() => {}
            }
        }
    }

    async fn do_job(self: &Arc<Self>, job: Job, client: &Client) {
        match job {
            Job::AskTime => self.ask_time.notify_one(),
            Job::Switch(sending) => self.send_switch(client, sending).await,
            Job::Search(..) => {
                self.blocking_in(&self.search_lanes, |it| it.work(job))
                    .await
            }
            Job::JudgeAgain => self.blocking(|it| it.work(job)).await,
            // These share no lane with saves, which may wait for another disk.
            Job::Write(_) | Job::Draft(..) => self.on_disk(|it| it.work(job)).await,
            Job::Save(..) => self.on_disk(|it| it.work(job)).await,
        }
    }

    /// Does a job that needs no registry. It blocks.
    pub(super) fn work(&self, job: Job) {
        match job {
            Job::Search(number, urgency, search) => {
                let warn = |cause| self.post.send(Event::Cause(number, cause));
                let wanted = search.wanted.clone();
                let is_wanted = || wanted.strong_count() > 0;
                let found = match urgency {
                    Urgency::Outlook => {
                        let (cycle, is_dear) = (search.orders.cycle, search.is_dear());
                        let owed = || lock(&self.solver.owed);
                        let patience = match is_dear {
                            true => Patience::LONG.after(owed().so_far(cycle, Instant::now())),
                            false => Patience::SHORT,
                        };
                        let run = |pause: Pause| search.run(pause, warn);
                        let found = self.solver.at_leisure(patience, &is_wanted, run);
                        if is_dear && found.is_some() {
                            *owed() = Default::default();
                        }
                        found
                    }
                    _ => {
                        let _turn = self.await_turn(urgency);
                        Some(search.run(dispatcher::NO_PAUSE, warn))
                    }
                };
                found
                    .into_iter()
                    .for_each(|it| self.post.send(Event::Found(number, it.into())));
            }
            Job::Write(writing) => self.write(writing),
            Job::Draft(urgency, output) => {
                let _turn = self.await_turn(urgency);
                let drafts = output.draft_day(&self.outputs, "long-draft");
                self.post.send(Event::Drafted(
                    drafts.map(Box::new).map_err(|it| it.to_string()),
                ));
            }
            Job::Save(entries, record) => {
                self.pair.iter().for_each(|it| it.note(&entries, &record));
                // The active copy's gateway is the standby's only source of these.
                let is_waiting = self.status.borrow().waiting.is_some();
                for entry in entries.iter().filter(|_| is_waiting) {
                    if let Entry::MeterSamples(rows, _) = entry {
                        self.meter_log.add_samples(rows);
                    }
                }
                let is_sample =
                    |it: &Entry| matches!(it, Entry::MeterSamples(..) | Entry::ChargeSamples(_));
                let has_samples = entries.iter().any(is_sample);
                let saved = lock(&self.journal).save(&*self.around.disk, entries, &record);
                self.post
                    .send(Event::Saved(saved.map_err(|it| it.to_string())));
                self.past.note(&record);
                // The journal has them, so a failure or a slow disk only leaves the copy to the next.
                if has_samples && let Ok(_turn) = self.copying_samples.try_lock() {
                    record.samples.save_copy(&**self.kept.disk()).ok();
                }
            }
            Job::JudgeAgain => self.judge(),
            Job::AskTime | Job::Switch(_) => unreachable!("it needs the registry"),
        }
    }

    /// Looks at the outputs between two writings, or beside one that changes no rows or has hung. The look is told
    /// whether the process has stopped. No thread waits for a writing, since one that hangs would take them all.
    pub(super) async fn between_writings<T: Send + 'static>(
        self: &Arc<Self>,
        look: impl Fn(&Self, bool) -> T + Clone + Send + 'static,
    ) -> T {
        loop {
            let (mut written, look) = (self.written.subscribe(), look.clone());
            let attempt = move |it: &Self| match it.is_stopped.try_lock() {
                Ok(is_stopped) => Some(look(it, *is_stopped)),
                Err(TryLockError::Poisoned(is_stopped)) => Some(look(it, *is_stopped.into_inner())),
                Err(_) => (!it.step(State::is_replacing_rows)).then(|| look(it, it.is_abandoned())),
            };
            if let Some(seen) = self.blocking(attempt).await {
                return seen;
            }
            _ = tokio::time::timeout(WRITING, written.changed()).await;
        }
    }

    /// It blocks.
    fn write(&self, writing: Writing) {
        let is_stopped = lock(&self.is_stopped);
        if *is_stopped {
            return;
        }
        let outputs_timestamp =
            (self.outputs_timestamp.as_ref()).filter(|_| writing.changes.contains(&true));
        outputs_timestamp.inspect(|it| it.remove());
        let (clock, is_correction) = (writing.clock, writing.is_correction);
        if is_correction && writing.changes.contains(&true) {
            self.pair.iter().for_each(|it| it.note_correction());
        }
        let (written, now) = (writing.carry_out(&self.outputs), self.now());
        if let Some((outputs_timestamp, clock)) = outputs_timestamp.zip(clock) {
            // Without it, the next stop only counts as a gap.
            outputs_timestamp.set(Moment { clock, now }).ok();
        }
        (self.running_changed).send_if_modified(|()| written.running.is_some());
        if written.day == Some(Ok(())) {
            self.instructed.send_replace(None);
        }
        // Most writings only look whether a file has gone.
        let parts = [
            &written.running,
            &written.now,
            &written.day,
            &written.writer,
        ];
        (self.written).send_if_modified(|()| parts.iter().any(|it| it.is_some()));
        self.post.send(Event::Written(written, now.steady));
        // No reader and no later writing waits for it.
        drop(is_stopped);
        if is_correction {
            station::outputs::sync(&self.outputs);
        }
    }

    /// It blocks. The turn lasts until the claim is dropped, or lapses.
    pub(super) fn await_turn(&self, urgency: Urgency) -> Claim {
        // Work that queues among summaries gets no head start on them.
        let case = self
            .studied
            .borrow()
            .clone()
            .filter(|_| urgency != Urgency::Refinement);
        let takes = case.map(|it| self.solver.effort(&it.0).time_left());
        let mut claim = self.solver.board.claim(takes.unwrap_or_default());
        claim.await_turn(urgency);
        claim
    }

    async fn send_switch(self: &Arc<Self>, client: &Client, sending: Sending) {
        let is_void = |tie: &_| sending.is_void(&lock(&self.queued_switches), &self.area, tie);
        let send = async {
            let Switch {
                tie, feeder, at, ..
            } = &sending.switch;
            let came = self.first_had(&sending.switch).await.or(sending.shown);
            tracing::info!(tie, feeder, %at, ?came, "passing on a switch");
            client
                .switch_unless(&self.area, tie, feeder, (Some(*at), came), is_void)
                .await?;
            Ok(client.view(&self.area).await?.ties_revision)
        };
        self.post.send(Event::Switched(send.await));
    }

    /// When a switch first came, by the replicas' time. A restored registry orders reports by that.
    async fn first_had(&self, switch: &Switch) -> Option<jiff::Timestamp> {
        let came = station::inputs::ties::first_arrival(&self.kept.holdings(), switch)?;
        let (mut horizons, is_trial) = (self.horizon.subscribe(), self.config.trial);
        // A start repeats its switches before the replicas have told it the time.
        let told = horizons.wait_for(|it| it.clock.is_told() || is_trial);
        drop(timeout(ANSWER, told).await.ok()?);
        let (clock, now) = (self.horizon.borrow().clock, self.now());
        let age = now.files.duration_since(came).ok()?;
        clock.time(now).checked_sub(age).ok()
    }

    async fn keep_time(&self, client: &Client) -> Infallible {
        loop {
            let asked = self.now().steady;
            let pause = match self.ask_time(client).await {
                true => ASK_EVERY,
                false => TICK,
            };
            self.time_asked.send_replace(Some(asked));
            tokio::select! {
                biased;
                () = self.ask_time.notified() => {}
                () = client.pause_in_step(pause) => {}
            }
        }
    }

    /// A machine that was put back to a snapshot may have no other sign of it than the replicas' time.
    pub(super) async fn compare_clocks(&self) {
        let (mut asked, now) = (self.time_asked.subscribe(), self.now().steady);
        self.ask_time.notify_one();
        _ = timeout(ANSWER, asked.wait_for(|it| it.is_none_or(|it| it >= now))).await;
    }

    /// Returns whether most replicas agree and one serves. It then waits for no silent one.
    async fn ask_time(&self, client: &Client) -> bool {
        let mut pings = FuturesUnordered::from_iter(client.pings(ANSWER));
        let mut answers = Answers {
            asked: self.now(),
            times: Vec::new(),
            replicas: pings.len(),
            is_served: false,
        };
        let mut is_agreed = false;
        while !(is_agreed && answers.is_served)
            && let Some((_, answer)) = pings.next().await
        {
            answers.is_served |= answer.as_ref().is_ok_and(|it| it.serving);
            answers.times.extend(answer.map(|it| it.now));
            if !is_agreed && (answers.lag().is_some() || pings.is_empty()) {
                is_agreed = answers.lag().is_some();
                if !self.config.trial {
                    self.post.send(Event::Time(answers.clone()));
                }
            }
        }
        // A trial needs the registry's time only to order two machines' meter rows.
        if self.config.trial {
            return is_agreed && answers.is_served;
        }
        // An area with nothing to send would not notice otherwise.
        let cause = match answers.times.is_empty() {
            true => "no replica answers it",
            false => "no replica that answers it is serving",
        };
        self.warn(CUT_OFF, (!answers.is_served).then(|| cause.into()));
        // Its agent has yet to begin, and it may know of no period to raise an alarm for.
        self.status.send_if_modified(|it| {
            let own = (answers.times.is_empty() && it.waiting.is_none()).then(|| cause.into());
            it.files.is_none() && std::mem::replace(&mut it.uncertified, own) != it.uncertified
        });
        is_agreed && answers.is_served
    }
}
