//! The scheduler's loop: close each gate, and publish or skip its cycle.
//!
//! Safety needs no lease between schedulers, because the first accepted schedule wins. Being on
//! standby only saves work.

pub(crate) mod amend;

use std::convert::Infallible;
use std::future::{pending, ready};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use futures::future::OptionFuture;
use jiff::Timestamp;
use ledger::{Cycle, Frozen, Overview, Refreeze, Rule};
use protocol::Client;
use summary::{Schedule, ScheduleId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::alarms::{Alarm, Alarms, some_of};
use crate::clock::SOLVES_IN_TIME;
use crate::drafts::keep_offering;
use crate::metrics::Metrics;
use crate::outputs::Latest;
use crate::plan::{Failed, Plan};
use crate::solver::{Solved, Solver};
use crate::time::Time;
use crate::{Clock, plan};

/// How long a standby holds its schedule back, since the active one's is probably on its way.
const STANDBY_DELAY: Duration = Duration::from_millis(100);
/// How long one that waits to solve does so, if the active one is alive but has published nothing.
const STANDBY_PATIENCE: Duration = Duration::from_secs(10);
pub const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// Only new input can mend a solve that failed.
const PAUSE_AFTER_FAILING: Duration = Duration::from_secs(3);
/// How long one skip is offered to a registry that doesn't answer.
const SKIP_PATIENCE: Duration = Duration::from_secs(3);
/// After this many solves that late changes overtook, the last is amended instead.
const MOST_SOLVES: u32 = 5;
/// It is also once only this share of the time is left.
const LEFT_TO_AMEND: f64 = 1.0 / 3.0;
/// Only so many of the first are given up as soon as they are overtaken, and only while this share is left.
/// A later one is finished even so, since there must be a schedule to amend.
const MOST_GIVEN_UP: u32 = 2;
const LEFT_TO_GIVE_UP: f64 = 7.0 / 8.0;
/// An amended schedule is offered in a lull, which ends as it is published. So a long one costs nothing unless that fails.
const LEAST_LULL: Duration = Duration::from_secs(3);
const TRIES_IN_A_LULL: u32 = 4;
/// An amendment's power flows get one such part of the time that is left, so that it can still be uploaded.
const STUDIES_IN_TIME: u32 = 3;

/// Topics of alarms.
const UNUSABLE: &str = "unusable";
const PUBLISHING: &str = "publishing";

pub struct Gate {
    pub client: Client,
    pub solver: Arc<Solver>,
    pub clock: Option<Clock>,
    pub time: Time,
    pub is_active: watch::Receiver<bool>,
    pub is_eager: watch::Receiver<bool>,
    /// What the gate would freeze now, once it has closed.
    pub standing: watch::Receiver<Option<Frozen>>,
    pub metrics: Metrics,
    pub alarms: Alarms,
    /// Tells the outputs which schedule to hold.
    pub latest: watch::Sender<Latest>,
}

/// A solved schedule, and what it was made from.
struct Candidate {
    schedule: Arc<Schedule>,
    solved: Solved,
    frozen: Arc<Frozen>,
    /// Of the inputs.
    version: u64,
}

#[derive(Default)]
struct Candidates<'a> {
    count: u32,
    /// Of the tries to publish that failed.
    longest_try: Duration,
    /// Unless it was refused for more than a refreeze.
    last: Option<Candidate>,
    /// It goes on while the last is amended, since that one may be refused for its inputs.
    next: Option<Solving<'a>>,
}

type Solving<'a> = Pin<Box<dyn Future<Output = anyhow::Result<Candidate>> + Send + 'a>>;

/// From when a gate was seen closed to its deadline, if a clock sets one.
#[derive(Clone, Copy)]
struct Window {
    seen: Instant,
    ends: Option<Instant>,
}

impl Window {
    fn solve_time(self) -> Duration {
        let share = |ends| (ends - Instant::now()) / SOLVES_IN_TIME;
        self.ends.map_or(Clock::solve_time(None), share)
    }

    fn study_until(self, upload: Duration) -> Option<Instant> {
        let now = Instant::now();
        let spare = |ends: Instant| (ends - now).saturating_sub(upload);
        self.ends.map(|ends| now + spare(ends) / STUDIES_IN_TIME)
    }

    fn when_left(self, share: f64) -> Option<Instant> {
        self.ends
            .map(|ends| ends - (ends - self.seen).mul_f64(share))
    }

    fn has_only(self, share: f64) -> bool {
        self.when_left(share).is_some_and(|it| it <= Instant::now())
    }

    async fn until_left(self, share: f64) {
        match self.when_left(share) {
            Some(then) => sleep_until(then).await,
            None => pending().await,
        }
    }
}

impl Gate {
    pub async fn run(self) -> Infallible {
        loop {
            let Err(error) = self.follow().await;
            tracing::error!("{error:#}");
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn follow(&self) -> anyhow::Result<Infallible> {
        let mut overview = self.client.overview().await?;
        loop {
            if let Some(ended) = &overview.last_ended {
                let id = ended.schedule.as_ref().map(|it| it.id);
                self.note_end(ended.cycle.number, id, None);
                self.metrics.record_time(ended);
            }
            if let Some(closed_at) = overview.cycle.closed_at {
                self.end_cycle(&overview, closed_at).await?;
                overview = self.client.overview().await?;
                continue;
            }
            self.alarms.clear(PUBLISHING);
            overview = tokio::select! {
                changed = self.client.watch_gate(&overview) => changed?,
                failed = self.keep_time(&overview) => match failed? {},
            };
        }
    }

    fn note_end(&self, cycle: u64, id: Option<ScheduleId>, made: Option<Arc<Schedule>>) {
        self.latest.send_if_modified(|latest| {
            let is_news = (latest.cycle, latest.id) != (cycle, id);
            if is_news {
                self.alarms.clear(UNUSABLE);
                *latest = Latest { cycle, id, made };
            }
            is_news
        });
    }

    async fn keep_time(&self, overview: &Overview) -> anyhow::Result<Infallible> {
        let cycle = &overview.cycle;
        if let Some(clock) = &self.clock {
            let closed = tokio::select! {
                closed = clock.close_gate(&self.client, &self.time, cycle) => closed,
                never = self.undo_leaps(clock, overview) => match never {},
                never = self.await_forecast(clock.forecast_due(cycle)) => match never {},
            };
            match closed {
                Err(error) if matches!(error.rule(), Some(Rule::Cycle | Rule::GateClosed)) => {}
                closed => closed.context("can't close the gate")?,
            }
        }
        pending().await
    }

    async fn await_forecast(&self, due: Timestamp) -> Infallible {
        (self.alarms.is_early).store(self.time.now().await < due, Relaxed);
        self.time.sleep_until(due).await;
        self.alarms.is_early.store(false, Relaxed);
        pending().await
    }

    /// Only the registry knows whether a wrong clock put the cycle so far ahead, or an administrator.
    async fn undo_leaps(&self, clock: &Clock, overview: &Overview) -> Infallible {
        let (cycle, last) = (&overview.cycle, overview.last_ended.as_ref());
        loop {
            let now = self.time.now().await;
            let order = clock.redate(cycle, now);
            let has_gone_back = cycle.stamped_at(last) > now + summary::PERIOD;
            let client = self.client.giving_up_after(SKIP_PATIENCE);
            match OptionFuture::from(order.map(|it| client.call(it))).await {
                Some(Ok(_)) => tracing::warn!("went back to periods that wrong clocks had skipped"),
                Some(Err(error))
                    if error
                        .rule()
                        .is_some_and(|it| it == Rule::Limits || has_gone_back) =>
                {
                    let text = format!("the replicas' clocks have gone back, but {error}");
                    self.alarms.fail(PUBLISHING, text);
                }
                _ => self.alarms.clear(PUBLISHING),
            }
            sleep(SKIP_PATIENCE).await;
        }
    }

    /// Returns once the cycle has ended.
    async fn end_cycle(&self, overview: &Overview, closed_at: Timestamp) -> anyhow::Result<()> {
        let (cycle, seen) = (&overview.cycle, Instant::now());
        let Some(clock) = &self.clock else {
            self.keep_trying(overview, Window { seen, ends: None })
                .await;
            return Ok(());
        };
        let deadline = |closed_at| clock.deadline(cycle, closed_at);
        let left = deadline(self.time.correct(closed_at, seen).await)
            .duration_since(self.time.now().await);
        let ends = Some(Instant::now() + Duration::try_from(left).unwrap_or_default());
        let deadline = tokio::select! {
            // After a pause both may be ready, and the deadline must win.
            biased;
            deadline = self.time.sleep_until_after((closed_at, seen), deadline) => deadline,
            () = self.keep_trying(overview, Window { seen, ends }) => return Ok(()),
        };
        let cause = format!("no schedule was published by its deadline, {deadline:.0}");
        tracing::error!(cycle = cycle.number, cause, "skipping the cycle");
        // How far to skip depends on when the registry hears of it, so each try works that out anew.
        while self.client.overview().await?.cycle.number == cycle.number {
            let skip = clock.skip(cycle, self.time.now().await, cause.clone());
            // Going back again would cost a cycle, and every area its summary.
            if skip.advance > 1 && self.time.has_leapt() {
                let text = "the replicas' clocks have leapt ahead: it waits to see if that lasts";
                self.alarms.fail(PUBLISHING, text.into());
                tokio::time::sleep(SKIP_PATIENCE).await;
                continue;
            }
            match self.client.giving_up_after(SKIP_PATIENCE).call(skip).await {
                Ok(_) => _ = self.metrics.skipped.inc(),
                Err(error) if error.rule() == Some(Rule::Cycle) || error.is_transient() => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// The leader judges it by its own idea of the time, which must not refuse a schedule by being ahead.
    async fn deadline_for_registry(&self, cycle: &Cycle, seen: Instant) -> Option<Timestamp> {
        let (clock, stamp) = self.clock.as_ref().zip(cycle.closed_at)?;
        let closed_at = self.time.correct(stamp, seen).await;
        let ahead = self.time.lead().await.max(stamp.duration_since(closed_at));
        clock.deadline(cycle, closed_at).checked_add(ahead).ok()
    }

    async fn keep_trying(&self, overview: &Overview, window: Window) {
        let (latest, offered) = (&self.solver.drafts, &self.metrics.drafts);
        tokio::select! {
            biased;
            never = keep_offering(&self.client, overview.cycle.number, latest, offered) => match never {},
            () = self.keep_publishing(overview, window) => {}
        }
    }

    async fn keep_publishing(&self, overview: &Overview, window: Window) {
        let mut candidates = Candidates::default();
        while let Err(error) = self.publish(overview, window, &mut candidates).await {
            let rule = rule_of(&error);
            if rule.is_some_and(|it| it != Rule::Refrozen) {
                candidates.last = None;
            }
            match rule {
                Some(Rule::Cycle) => return,
                Some(Rule::Refrozen | Rule::Inputs) => tracing::info!("{error}"),
                _ => {
                    let cycle = overview.cycle.number;
                    (self.alarms).fail(
                        PUBLISHING,
                        format!("can't publish: {error:#}, in cycle {cycle}"),
                    );
                    if error.is::<Failed>() {
                        self.metrics.failed_solves.inc();
                        sleep(PAUSE_AFTER_FAILING).await;
                    }
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    /// Ends with the refusal that a schedule for `frozen` would get, unless it is too late to begin again.
    async fn until_overtaken(&self, frozen: &Frozen, window: Window) -> protocol::Error {
        let (cycle, mut standing) = (frozen.cycle.number, self.standing.clone());
        let is_stale = |now: &Option<Frozen>| now.iter().any(|it| has_lost_summary(frozen, it));
        if standing.wait_for(is_stale).await.is_ok()
            && !window.has_only(LEFT_TO_GIVE_UP)
            && let Ok(now) = self.client.call(Refreeze { cycle, lull_ms: 0 }).await
            && let Err(refusal) = now.check_refreezes(frozen.refreezes)
        {
            return refusal.into();
        }
        pending().await
    }

    async fn candidate(
        &self,
        cycle: u64,
        window: Window,
        may_give_up: bool,
    ) -> anyhow::Result<Candidate> {
        let patience = STANDBY_PATIENCE.min(window.solve_time());
        stand_by(&self.is_eager, window.seen + patience).await;
        let newest = self.solver.deliveries.newest(window.seen + patience);
        let (frozen, shared) = tokio::join!(self.client.frozen(cycle), newest);
        let (frozen, shared) = (Arc::new(frozen?), shared?);
        let inputs = (shared.inputs()?).for_cycle(&self.client, &shared.version, &frozen.cycle);
        let solved = (self.solver).solve(inputs.await?, &frozen, window.solve_time());
        let solved = tokio::select! {
            biased;
            solved = solved => solved?,
            refusal = self.until_overtaken(&frozen, window), if may_give_up => return Err(refusal.into()),
        };
        stand_by(&self.is_active, Instant::now() + STANDBY_DELAY).await;
        Ok(Candidate {
            schedule: plan::schedule(&solved.inputs, &frozen, &solved.plan).into(),
            solved,
            frozen,
            version: shared.version.version,
        })
    }

    async fn publish<'a>(
        &'a self,
        overview: &Overview,
        window: Window,
        candidates: &mut Candidates<'a>,
    ) -> anyhow::Result<()> {
        let (cycle, seen) = (overview.cycle.number, window.seen);
        let has_candidate = candidates.last.is_some();
        let is_done_solving = candidates.count >= MOST_SOLVES || window.has_only(LEFT_TO_AMEND);
        if candidates.next.is_none() && !(has_candidate && is_done_solving) {
            let may_give_up = candidates.count < MOST_GIVEN_UP;
            candidates.next = Some(Box::pin(self.candidate(cycle, window, may_give_up)));
        }
        let fresh = tokio::select! {
            biased;
            Some(made) = async { Some(candidates.next.as_mut()?.await) } => Some(made),
            () = ready(()), if has_candidate && is_done_solving => None,
            () = window.until_left(LEFT_TO_AMEND), if has_candidate => None,
            ended = self.client.watch_gate(overview) => return ended.map(drop).map_err(Into::into),
        };
        let began = Instant::now();
        let (candidate, frozen, schedule) = match fresh {
            Some(fresh) => {
                candidates.next = None;
                let failure = fresh.as_ref().err();
                let counts = failure.is_none_or(|it| rule_of(it) == Some(Rule::Refrozen));
                candidates.count += u32::from(counts);
                let candidate = &*candidates.last.insert(fresh?);
                (
                    candidate,
                    candidate.frozen.clone(),
                    candidate.schedule.clone(),
                )
            }
            None => {
                let candidate = candidates.last.as_ref().expect("it has one");
                let lull_ms = (candidates.longest_try * TRIES_IN_A_LULL)
                    .max(LEAST_LULL)
                    .as_millis() as u32;
                let now = self.client.call(Refreeze { cycle, lull_ms }).await?;
                let until = window.study_until(candidates.longest_try);
                let schedule = amend::amended(
                    &candidate.solved.inputs,
                    (&candidate.schedule, &candidate.solved.plan),
                    &candidate.frozen,
                    &now,
                    &|| until.is_none_or(|it| Instant::now() < it),
                )?;
                (candidate, now.into(), schedule.into())
            }
        };
        let (version, began_ahead) = (candidate.version, candidate.solved.began_ahead);
        let Plan {
            outcome, unusable, ..
        } = &candidate.solved.plan;
        let made_s = seen.elapsed().as_secs_f64();
        let lightened = plan::lightened(&schedule);
        let offered = lightened.as_ref().unwrap_or(&schedule);
        let deadline = self.deadline_for_registry(&overview.cycle, seen).await;
        if let Err(error) = self
            .client
            .publish_from(&frozen, offered, deadline, version)
            .await
        {
            candidates.longest_try = candidates.longest_try.max(began.elapsed());
            if error.rule() == Some(Rule::Schedule) {
                self.solver.cache.reject_misfits(schedule.parts()).await?;
            }
            return Err(error.into());
        }
        let published_s = seen.elapsed().as_secs_f64();
        self.metrics.published.inc();
        self.metrics.record(&schedule);
        self.metrics.solved_ahead.inc_by(began_ahead.into());
        self.metrics.resumed.inc_by(outcome.is_resumed.into());
        let (cycle, id) = (frozen.cycle.number, schedule.id());
        tracing::info!(cycle, %id, made_s, published_s, began_ahead, outcome.is_resumed, ?outcome.ending, outcome.solves, outcome.steps, outcome.stored_energy_spent, ?outcome.costs, "published");
        // How much of the savings is proved is in the line above, and is no fault.
        for alarm in schedule.alarms() {
            tracing::warn!(cycle, "the schedule falls short: it {alarm}");
        }
        self.note_end(cycle, Some(id), Some(schedule));
        if let Some(areas) = some_of(unusable.iter()) {
            let text = format!("cycle {cycle} could not use the summary of {areas}");
            self.alarms.raise(Alarm::notice(UNUSABLE, text));
        }
        Ok(())
    }
}

fn rule_of(error: &anyhow::Error) -> Option<Rule> {
    error.downcast_ref().and_then(protocol::Error::rule)
}

fn has_lost_summary(then: &Frozen, now: &Frozen) -> bool {
    let mut named = (then.areas.iter()).filter(|it| it.1.basis.version().is_some());
    now.cycle.number == then.cycle.number
        && named.any(|(id, then)| now.areas.get(id).is_none_or(|it| it.basis != then.basis))
}

/// Returns once it may go on, or else then.
async fn stand_by(may_go: &watch::Receiver<bool>, until: Instant) {
    _ = timeout_at(until, may_go.clone().wait_for(|it| *it)).await;
}
