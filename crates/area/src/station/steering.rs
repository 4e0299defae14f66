//! Keeps the outputs true to the newest input. Whenever it changes, the schedule that passed is
//! aimed again, and whatever can't be carried is withdrawn. The result in the registry stands.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use grid::PERIOD;
use protocol::clock::now;

use super::aim::{Aim, Course, PATIENCE};
use super::orders::Orders;
use super::outputs::{self, Output};
use super::{Station, lock};
use crate::Alarm;
use crate::agent::Setting;
use crate::turns::Urgency;

#[derive(Default)]
pub struct Steering {
    newest: Option<Course>,
    /// A gate closes ahead of its period, so the orders before the newest run on for some minutes.
    running: Option<Course>,
}

/// How much of their period has passed, if the clock is within it. If it isn't, nothing has moved
/// yet or the clock is not the plant's.
fn elapsed(orders: &Orders) -> Option<f64> {
    let share = now().duration_since(orders.start).div_duration_f64(PERIOD);
    (0.0..1.0).contains(&share).then_some(share)
}

impl Station {
    /// Takes new orders, and the aim that their verification found. It blocks.
    pub(super) fn take_orders(&self, orders: Orders, aim: Option<Aim>) {
        let (mut steering, orders) = (lock(&self.steering), Arc::new(orders));
        *lock(&self.orders) = Some(orders.clone());
        let before = steering.newest.replace(Course::new(orders.clone(), aim));
        let runs_on = |it: &Course| it.orders.start < orders.start && elapsed(&it.orders).is_some();
        steering.running = before.filter(runs_on);
        if let Some(running) = &mut steering.running {
            running.is_moved = true;
        }
    }

    pub(super) fn has_running_orders(&self) -> bool {
        // Whoever holds the lock stirs the guard afterwards.
        self.steering
            .try_lock()
            .is_ok_and(|it| it.running.is_some())
    }

    /// Brings the aims, the alarm and the files of single periods up to date. It blocks.
    pub(super) fn steer(&self) -> io::Result<Option<(Arc<Orders>, Arc<Aim>)>> {
        let Steering { newest, running } = &mut *lock(&self.steering);
        if self.is_stopped.load(SeqCst) {
            return Ok(None);
        }
        let (orders, ties) = (lock(&self.orders).clone(), lock(&self.ties).clone());
        let (Some(orders), Some(ties)) = (orders, ties) else {
            self.withdraw_unguarded()?;
            return Ok(None);
        };
        let is_first = newest.as_ref().is_none_or(|it| it.told.is_none());
        if running
            .take_if(|it| elapsed(&it.orders).is_none())
            .is_some()
            || is_first && running.is_none()
        {
            outputs::remove_running(&self.outputs)?;
        }
        // First, since what it does to the stores is where the newest start.
        let running = running
            .as_mut()
            .map(|course| self.tell(course, &ties, Output::write_running));
        let newest = newest.get_or_insert_with(|| Course::new(orders.clone(), None));
        let aim = self.tell(newest, &ties, Output::write_now)?;
        let running = running.transpose()?.and_then(|aim| alarm(&aim));
        let later = aim.shortfall.as_ref().filter(|it| it.period > orders.start);
        let later = later.map(|it| format!("the outputs end at {}: {}", it.period, it.limit));
        self.warn("schedule", later);
        self.set_alarm(running.or(alarm(&aim)));
        Ok(Some((orders, aim)))
    }

    /// An earlier process's outputs can't be checked until the registry has said how the ties stand
    /// and which cycle it is, and the input may have changed under them.
    fn withdraw_unguarded(&self) -> io::Result<()> {
        if self.opened.elapsed() >= PATIENCE
            && let Some(hold) = outputs::withdrawal(&self.outputs)
        {
            self.set_alarm(Some(Alarm {
                cycle: hold.cycle,
                period: hold.start,
                limit: "the area has restarted, and has yet to verify them again".into(),
                shortfall_mw: 0.0,
            }));
            outputs::remove_running(&self.outputs)?;
            hold.write_now(&self.outputs)?;
            hold.write_day(&self.outputs)?;
            self.instructed.send_replace(());
        }
        Ok(())
    }

    /// Aims, and has `write` give the first period if that has changed.
    fn tell(
        &self,
        course: &mut Course,
        ties: &Setting,
        write: fn(&Output, &Path) -> io::Result<()>,
    ) -> io::Result<Arc<Aim>> {
        let (cycle, period, mut is_withdrawn) = (course.orders.cycle, course.orders.start, false);
        let is_newest = lock(&self.orders)
            .as_ref()
            .is_some_and(|it| it.cycle == cycle);
        let aim = self.aim(course, ties, || {
            is_withdrawn = true;
            let hold = Output::hold(cycle, period);
            write(&hold, &self.outputs).ok();
            if is_newest {
                self.is_day_withdrawn.store(true, SeqCst);
                hold.write_day(&self.outputs).ok();
                self.instructed.send_replace(());
            }
            let limit = "new input is taking long to verify".into();
            self.set_alarm(Some(Alarm {
                cycle,
                period,
                limit,
                shortfall_mw: 0.0,
            }));
        });
        course.is_moved |= is_withdrawn;
        let told = course.told.as_deref();
        if course.is_moved || told.is_none_or(|told| !told.output.starts_like(&aim.output)) {
            // A write that fails removes the file.
            course.is_moved = true;
            write(&aim.output, &self.outputs)?;
            let change = elapsed(&course.orders).zip(told.map(|told| &told.gains));
            lock(&self.followed).set(course.orders.start, &aim.gains, change);
            self.changes.send_replace(());
        }
        (course.told, course.is_moved) = (Some(aim.clone()), false);
        Ok(aim)
    }

    fn set_alarm(&self, alarm: Option<Alarm>) {
        if self.status.borrow().alarm != alarm {
            alarm.iter().for_each(|alarm| tracing::error!("{alarm}"));
            self.status.send_modify(|status| status.alarm = alarm);
            self.changes.send_replace(());
        }
    }

    /// Steers, then writes the whole day and what a restart needs. `last` is what an earlier call
    /// wrote. It blocks.
    pub(super) fn instruct(&self, last: Option<Arc<Aim>>) -> anyhow::Result<Option<Arc<Aim>>> {
        let Some((orders, aim)) = self.steer()? else {
            return Ok(None);
        };
        let is_withdrawn = self.is_day_withdrawn.swap(false, SeqCst);
        let last = last.filter(|last| last.output.cycle == orders.cycle && !is_withdrawn);
        if !(last.as_ref()).is_some_and(|it| Arc::ptr_eq(it, &aim) || it.output == aim.output) {
            // New orders can wait for other areas' results. Outputs that are now wrong can't.
            let urgency = (last.as_ref()).map_or(Urgency::Errand, |_| Urgency::Verification);
            let turn = (aim.output.setpoints.len() > 1).then(|| self.await_turn(urgency));
            aim.output.write_day(&self.outputs)?;
            drop(turn);
            self.instructed.send_replace(());
            let followed = lock(&self.followed).clone();
            followed.save(&self.state)?;
            if last.is_none() {
                orders.save(&self.state)?;
            }
            (self.status).send_modify(|status| status.followed = Some(orders.cycle));
        }
        Ok(Some(aim))
    }
}

/// Only the first period is followed. The next schedule replaces the rest, so they raise no alarm.
fn alarm(aim: &Aim) -> Option<Alarm> {
    let shortfall = aim.shortfall.clone();
    shortfall.filter(|it| it.period == aim.output.start)
}
