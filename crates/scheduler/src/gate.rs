//! The scheduler's loop: close each gate, and publish or skip its cycle.
//!
//! Safety needs no lease between schedulers, because the first accepted schedule wins. Being on
//! standby only saves work.

use std::convert::Infallible;
use std::future::pending;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use jiff::Timestamp;
use ledger::{Cycle, Overview, Rule};
use optimiser::{Ending, GridState};
use protocol::Client;

use summary::Schedule;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use crate::clock::SOLVES_IN_TIME;
use crate::metrics::Metrics;
use crate::plan::Failed;
use crate::solver::{Solved, Solver};
use crate::time::Time;
use crate::{Clock, Inputs, outputs, plan};

/// How long a standby waits for an active scheduler that is alive but has published nothing.
const STANDBY_PATIENCE: Duration = Duration::from_secs(10);
pub const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// Only new input or a quieter machine can mend a solve that failed.
const PAUSE_AFTER_FAILING: Duration = Duration::from_secs(3);

pub struct Gate {
    pub client: Client,
    pub solver: Arc<Solver>,
    pub clock: Option<Clock>,
    pub time: Time,
    pub outputs: Option<PathBuf>,
    pub is_active: watch::Receiver<bool>,
    pub metrics: Metrics,
    /// Held while a cycle's outputs are written.
    pub writing: Arc<tokio::sync::Mutex<()>>,
}

/// A schedule, and the grid behind it.
struct Made {
    inputs: Arc<Inputs>,
    schedule: Schedule,
    periods: Vec<GridState>,
}

impl Gate {
    pub async fn run(self) -> Infallible {
        let mut written = 0;
        loop {
            let Err(error) = self.follow(&mut written).await;
            tracing::error!("{error:#}");
            sleep(RETRY_PAUSE).await;
        }
    }

    /// `written` is the last cycle whose outputs were attempted.
    async fn follow(&self, written: &mut u64) -> anyhow::Result<Infallible> {
        let mut overview = self.client.overview().await?;
        let mut made = None;
        loop {
            if let Some(closed_at) = overview.cycle.closed_at {
                made = self.end_cycle(&overview, closed_at).await?;
                overview = self.client.overview().await?;
                continue;
            }
            let published = overview
                .last_ended
                .as_ref()
                .filter(|ended| ended.schedule.is_some());
            if let Some(cycle) = published
                .map(|ended| ended.cycle.number)
                .filter(|cycle| cycle > written)
            {
                *written = cycle;
                self.write_outputs(cycle, made.take());
            }
            overview = tokio::select! {
                changed = self.client.watch_gate(&overview) => changed?,
                failed = self.keep_time(&overview.cycle) => match failed? {},
            };
        }
    }

    async fn keep_time(&self, cycle: &Cycle) -> anyhow::Result<Infallible> {
        if let Some(clock) = &self.clock {
            match clock.close_gate(&self.client, &self.time, cycle).await {
                Err(error) if matches!(error.rule(), Some(Rule::Cycle | Rule::GateClosed)) => {}
                closed => closed.context("can't close the gate")?,
            }
        }
        pending().await
    }

    /// Returns once the cycle has ended, with the schedule if this scheduler published it.
    async fn end_cycle(
        &self,
        overview: &Overview,
        closed_at: Timestamp,
    ) -> anyhow::Result<Option<Made>> {
        let cycle = &overview.cycle;
        let Some(clock) = &self.clock else {
            return Ok(self
                .keep_trying(overview, Clock::solve_time(None), None)
                .await);
        };
        let deadline = clock.deadline(cycle, self.time.correct(closed_at).await);
        let left = deadline.duration_since(self.time.now().await);
        let solve_time = Duration::try_from(left / SOLVES_IN_TIME).unwrap_or_default();
        tokio::select! {
            // After a pause both may be ready, and the deadline must win.
            biased;
            () = self.time.sleep_until(deadline) => {}
            made = self.keep_trying(overview, solve_time, Some(deadline)) => return Ok(made),
        }
        let cause = format!("no schedule was published by its deadline, {deadline:.0}");
        tracing::error!(cycle = cycle.number, cause, "skipping the cycle");
        let skip = clock.skip(cycle, self.time.now().await, cause);
        match self.client.call(skip).await {
            Err(error) if error.rule() == Some(Rule::Cycle) => {}
            skipped => skipped.map(|_| self.metrics.skipped.inc()).map(drop)?,
        }
        Ok(None)
    }

    async fn keep_trying(
        &self,
        overview: &Overview,
        solve_time: Duration,
        deadline: Option<Timestamp>,
    ) -> Option<Made> {
        let seen = Instant::now();
        loop {
            match self.publish(overview, seen, solve_time, deadline).await {
                Ok(made) => return made,
                Err(error) => match error.downcast_ref().and_then(protocol::Error::rule) {
                    Some(Rule::Cycle) => return None,
                    Some(Rule::Refrozen) => tracing::info!("{error}"),
                    _ => {
                        tracing::error!(cycle = overview.cycle.number, "can't publish: {error:#}");
                        if error.is::<Failed>() {
                            self.metrics.failed_solves.inc();
                            sleep(PAUSE_AFTER_FAILING).await;
                        }
                        sleep(RETRY_PAUSE).await;
                    }
                },
            }
        }
    }

    async fn publish(
        &self,
        overview: &Overview,
        seen: Instant,
        solve_time: Duration,
        deadline: Option<Timestamp>,
    ) -> anyhow::Result<Option<Made>> {
        let make = async {
            let mut is_active = self.is_active.clone();
            tokio::select! {
                _ = is_active.wait_for(|active| *active) => {}
                () = sleep_until(seen + STANDBY_PATIENCE.min(solve_time)) => {}
            }
            let frozen = Arc::new(self.client.frozen(overview.cycle.number).await?);
            anyhow::Ok((self.solver.solve(&frozen, solve_time).await?, frozen))
        };
        let (solved, frozen) = tokio::select! {
            made = make => made?,
            ended = self.client.watch_gate(overview) => return ended.map(|_| None).map_err(Into::into),
        };
        let Solved {
            inputs,
            parts,
            outcome,
            began_ahead,
        } = solved;
        let schedule = plan::schedule(&inputs, &frozen, parts, &outcome);
        let made_s = seen.elapsed().as_secs_f64();
        self.client.publish_by(&frozen, &schedule, deadline).await?;
        let published_s = seen.elapsed().as_secs_f64();
        self.metrics.record(&schedule, &outcome, published_s);
        self.metrics.solved_ahead.inc_by(began_ahead.into());
        let (cycle, id) = (frozen.cycle.number, schedule.id());
        tracing::info!(cycle, %id, made_s, published_s, began_ahead, outcome.steps, outcome.stored_energy_spent, ?outcome.costs, "published");
        if !outcome.violations.is_none() || outcome.ending != Ending::Optimal {
            tracing::warn!(cycle, ?outcome.ending, ?outcome.violations, "the schedule falls short");
        }
        Ok(Some(Made {
            inputs,
            schedule,
            periods: outcome.periods,
        }))
    }

    /// Works in the background. A schedule made elsewhere, or before a restart, is read back.
    fn write_outputs(&self, cycle: u64, made: Option<Made>) {
        let Some(folder) = self.outputs.clone() else {
            return;
        };
        let (client, inputs, threads) = (
            self.client.clone(),
            self.solver.inputs(),
            self.solver.threads,
        );
        let write = async move {
            let made = match made.filter(|made| made.schedule.header().cycle == cycle) {
                Some(made) => made,
                None => read_back(&client, inputs?, cycle, threads).await?,
            };
            let write = move || {
                outputs::write(
                    &folder,
                    made.inputs.grid.case(),
                    &made.schedule,
                    &made.periods,
                )
            };
            anyhow::Ok(spawn_blocking(write).await??)
        };
        let turn = self.writing.clone().lock_owned();
        tokio::spawn(async move {
            let _turn = turn.await;
            if let Err(error) = write.await {
                tracing::error!(cycle, "can't write the outputs: {error:#}");
            }
        });
    }
}

async fn read_back(
    client: &Client,
    inputs: Arc<Inputs>,
    cycle: u64,
    threads: usize,
) -> anyhow::Result<Made> {
    let (frozen, schedule) = (client.frozen(cycle).await?, client.schedule(cycle).await?);
    let carry = move || {
        let periods = plan::carry(&inputs, &frozen, &schedule, threads)?;
        Ok(Made {
            inputs,
            schedule,
            periods,
        })
    };
    spawn_blocking(carry).await?
}
