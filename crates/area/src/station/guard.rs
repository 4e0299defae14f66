//! The jobs that keep the outputs. Each runs on its own, so that a slow disk or a long day holds up
//! no withdrawal.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use protocol::Client;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::orders::Orders;
use super::ration::Ration;
use super::upkeep::TICK;
use super::{Station, lock};

#[derive(Clone, Copy, PartialEq)]
pub enum Job {
    /// Reviews the outputs, and writes the small files.
    Steer,
    /// Writes a whole day.
    Day,
    /// Syncs what the stores were told.
    Book,
    /// Syncs the orders.
    Record,
    /// Syncs the stores' newest readings.
    Readings,
    /// Syncs how much of the cycle's quota is used.
    Quota,
    /// Syncs the forecast's recent rows.
    Rows,
}

const JOBS: usize = Job::Rows as usize + 1;

#[derive(Default)]
pub struct Jobs {
    pub due: [Notify; JOBS],
    /// Why each last failed.
    faults: Mutex<[Option<String>; JOBS]>,
    /// The last cycle that each has finished.
    done: Mutex<[Option<u64>; JOBS]>,
    /// Held while the record of the stores is saved, which an area that stops does too.
    booking: Mutex<()>,
}

impl Jobs {
    /// For a start that found orders up to this cycle.
    pub fn after(cycle: Option<u64>) -> Self {
        let jobs = Self::default();
        lock(&jobs.done)[Job::Record as usize] = cycle;
        jobs
    }
}

impl Station {
    pub(super) async fn guard_outputs(self: &Arc<Self>, client: &Client) -> Infallible {
        tokio::select! {
            never = self.keep_steering(client) => never,
            never = self.keep_time(client) => never,
            never = self.keep_doing(Job::Readings) => never,
            never = self.keep_doing(Job::Day) => never,
            never = self.keep_doing(Job::Book) => never,
            never = self.keep_doing(Job::Record) => never,
            never = self.keep_doing(Job::Quota) => never,
            never = self.keep_doing(Job::Rows) => never,
        }
    }

    async fn keep_steering(self: &Arc<Self>, client: &Client) -> Infallible {
        loop {
            self.check_jump(client).await;
            let due = self.blocking(|station| station.steer()).await;
            _ = timeout(due.unwrap_or(Duration::MAX), self.stir.notified()).await;
        }
    }

    async fn keep_doing(self: &Arc<Self>, job: Job) -> Infallible {
        loop {
            self.jobs.due[job as usize].notified().await;
            while !self.blocking(move |station| station.attempt(job)).await {
                sleep(TICK).await;
            }
        }
    }

    pub(super) fn ask(&self, job: Job) {
        self.jobs.due[job as usize].notify_one();
    }

    /// Returns whether it was done. It blocks.
    pub(super) fn attempt(&self, job: Job) -> bool {
        let failure = self.work(job).err();
        let is_done = failure.is_none();
        self.set_fault(job, failure);
        is_done
    }

    fn work(&self, job: Job) -> anyhow::Result<()> {
        match job {
            Job::Steer => self.stir.notify_one(),
            Job::Day => self.write_day()?,
            Job::Book => {
                let _alone = lock(&self.jobs.booking);
                let followed = lock(&self.followed).clone();
                followed.save(&self.state)?;
                self.note_done(job, followed.cycle);
            }
            Job::Record => {
                let orders = lock(&self.orders).clone();
                Orders::save(&orders, &self.state)?;
                orders.last().inspect(|it| self.note_done(job, it.cycle));
            }
            Job::Readings => {
                let gauges = lock(&self.gauges).clone();
                gauges.map_or(Ok(()), |it| {
                    let copy = lock(&it).clone();
                    copy.save(&self.state)
                })?;
            }
            Job::Quota => Ration::save(&self.solver.ration, &self.state),
            Job::Rows => {
                let kept = lock(&self.inbox.reader().recalled).kept.clone();
                // A start takes rows from the saved forecast first, so that must be no older. The
                // inbox reports its own failure.
                self.inbox.sync().ok();
                kept.save(&self.state)?;
            }
        }
        Ok(())
    }

    /// A cycle counts as followed once its files are whole, and a restart would find it.
    pub(super) fn note_done(&self, job: Job, cycle: u64) {
        let mut done = lock(&self.jobs.done);
        done[job as usize] = Some(cycle);
        let needed = [Job::Day, Job::Book, Job::Record];
        if needed.iter().all(|&it| done[it as usize] == Some(cycle)) {
            (self.status).send_if_modified(|it| it.followed.replace(cycle) != Some(cycle));
        }
    }

    pub(super) fn set_fault(&self, job: Job, failure: Option<anyhow::Error>) {
        let mut faults = lock(&self.jobs.faults);
        faults[job as usize] =
            failure.map(|it| format!("the outputs or the state can't be written: {it:#}"));
        let fault = faults.iter().flatten().next().cloned();
        if (self.status).send_if_modified(|it| it.set_unsaved(crate::status::OUTPUTS, fault)) {
            self.changes.send_replace(());
        }
    }
}
