//! Keeps the outputs true to the newest input. Whenever it changes, each schedule whose period is yet
//! to end is aimed again, and whatever can't be carried is withdrawn. The results in the registry stand.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use grid::PERIOD;
use jiff::Timestamp;

use super::aim::Aim;
use super::course::{Course, PATIENCE};
use super::desk::Desk;
use super::followed::Standing;
use super::guard::Job;
use super::inherited::Inherited;
use super::orders::{Duty, Orders};
use super::upkeep::TICK;
use super::{Station, lock, outputs};
use crate::Alarm;
use crate::agent::Setting;
use crate::status::UNSAFE_BAND;

const POLL: Duration = Duration::from_millis(10);
const KEPT_FOR: Duration = Duration::from_mins(5);
const CATCHING_UP: Duration = Duration::from_secs(10);
/// How many periods are searched for at once. There are more only where gates are closed early. Each
/// answer moves the stores, and so would waste the searches behind it, which go before any summary.
const AT_ONCE: usize = 2;

const RESTARTED: &str = "the area has restarted, and has yet to verify them again";
const ORPHANED: &str = "the area has restarted, and has no record of their schedule";
const JUMPED: &str = "the clock has jumped past that period's end, and no replica has confirmed it";
const SLOW: &str = "new input is taking long to verify";

#[derive(Default)]
pub struct Steering {
    /// Oldest first. A gate closes ahead of its period, so the orders before the newest run on.
    pub courses: Vec<Course>,
    /// The orders that were dropped last, and when.
    ended: Vec<(Arc<Orders>, Instant)>,
    pub desk: Desk,
    pub is_stopped: bool,
    /// The periods that had outputs at the start, but no orders to keep them true by.
    orphans: Vec<Timestamp>,
}

impl Steering {
    pub fn of(orders: &[Arc<Orders>], standing: &Standing, folder: &Path) -> Self {
        let is_orphan = |start: &Timestamp| orders.iter().all(|it| it.start != *start);
        let mut left = Inherited::read(folder);
        let courses = orders
            .iter()
            .map(|it| Course::resumed(it.clone(), left.remove(&it.start)));
        Self {
            courses: courses.collect(),
            orphans: standing.keys().copied().filter(is_orphan).collect(),
            ..Self::default()
        }
    }
}

impl Station {
    /// Takes new orders, and the aim that their verification found. It blocks until the files and the
    /// record have them, since the next cycle's stores start from there.
    pub(super) fn take_orders(self: &Arc<Self>, orders: Orders, aim: Option<Aim>) {
        let mut steering = lock(&self.steering);
        // A registry that has been restored goes through old periods again.
        let is_later = |it: &Course| it.orders.start > orders.start;
        if orders.has_ended(self.now()) && steering.courses.iter().any(is_later) {
            return;
        }
        let runs_on = |it: &Course| it.orders.is_live && it.orders.start < orders.start;
        steering.courses.retain(runs_on);
        steering.courses.push(Course::new(orders.into(), aim));
        self.list_orders(&steering);
        drop(steering);
        loop {
            self.steer();
            let steering = lock(&self.steering);
            if steering.is_stopped || steering.courses.iter().all(|it| it.aim.is_some()) {
                return;
            }
            drop(steering);
            std::thread::sleep(POLL);
        }
    }

    /// Aims the periods before the one of `setting` by the newest input, since its stores start where
    /// they end. It blocks, though not for ever if input keeps coming.
    pub(super) fn catch_up(self: &Arc<Self>, setting: &Setting) {
        let is_earlier =
            |it: &Orders| it.is_live && it.start < setting.start && it.duty() != Some(Duty::Watch);
        if !lock(&self.orders).iter().any(|it| is_earlier(it)) {
            return;
        }
        self.note_cycle(setting);
        self.inbox.scan();
        let began = Instant::now();
        while began.elapsed() < CATCHING_UP {
            self.steer();
            let is_behind = |it: &Course| is_earlier(&it.orders) && it.is_searching();
            if !lock(&self.steering).courses.iter().any(is_behind) {
                return;
            }
            std::thread::sleep(POLL);
        }
    }

    fn list_orders(&self, steering: &Steering) {
        *lock(&self.orders) = steering
            .courses
            .iter()
            .map(|it| it.orders.clone())
            .collect();
        self.ask(Job::Record);
    }

    /// Brings the aims, the alarm and the files up to date, as far as no search is needed. Returns
    /// how soon it must be called again, even if nothing stirs it. It blocks, but only briefly.
    pub(super) fn steer(self: &Arc<Self>) -> Option<Duration> {
        let began = Instant::now();
        let steering = &mut *lock(&self.steering);
        if steering.is_stopped {
            return None;
        }
        let ties = lock(&self.ties).clone();
        if let Ok(inputs) = &self.inbox.snapshot().value {
            self.recall(inputs);
            if ties.as_ref().map_or(!self.config.trial, |it| it.is_live) {
                let saved = lock(&self.gauges).replace(inputs.gauges.clone());
                if saved.is_none_or(|it| !Arc::ptr_eq(&it, &inputs.gauges)) {
                    self.ask(Job::Readings);
                }
            }
        }
        self.book_unordered(&steering.courses, ties.as_ref());
        self.follow_clock(steering);
        let cut_short = self.cut_short(steering);
        let Steering {
            courses,
            desk,
            orphans,
            ..
        } = steering;
        if courses.is_empty() {
            return self.withdraw_unguarded(desk);
        }
        // Each is written before the next is judged, whose stores start where it leaves them.
        for place in 0..courses.len() {
            let ahead = courses[..place].iter().filter(|it| it.is_searching());
            let may_search = ahead.count() < AT_ONCE;
            courses[place].review(self, ties.as_ref(), began, may_search);
            let is_overdue =
                |it: &Course| it.doubt.is_some_and(|since| since.elapsed() >= PATIENCE);
            if courses.iter().any(is_overdue) {
                for course in courses
                    .iter_mut()
                    .filter(|it| is_overdue(it) || it.aim.is_none())
                {
                    let cause = if ties.is_some() { SLOW } else { RESTARTED };
                    course.take(Aim::stopgap(&course.orders, cause));
                }
                self.stir.notify_one();
            }
            self.tell(courses, desk, orphans, cut_short.clone());
        }
        let doubts = courses.iter().filter_map(|it| it.doubt).chain(desk.doubt);
        let due = doubts.map(|since| PATIENCE.saturating_sub(since.elapsed()));
        let is_awake = desk.has_failed
            || courses
                .iter()
                .any(|it| it.orders.is_live || it.is_searching());
        due.chain(is_awake.then_some(TICK)).min()
    }

    /// Drops the courses whose periods have ended, and takes them back if the clock goes back.
    fn follow_clock(&self, steering: &mut Steering) {
        let Steering { courses, ended, .. } = steering;
        let (count, now) = (courses.len(), self.now());
        ended.retain(|(orders, since)| since.elapsed() < KEPT_FOR || self.may_run(orders));
        while let Some((orders, since)) = ended.pop_if(|it| !it.0.has_ended(now)) {
            if courses
                .first()
                .is_some_and(|it| orders.start < it.orders.start)
            {
                let gains = self.unordered()(orders.start);
                lock(&self.followed).book(orders.start, now - since.elapsed(), &gains);
                courses.insert(0, Course::new(orders, None));
            }
        }
        let earlier = courses[..courses.len().saturating_sub(1)].iter();
        let over = earlier.take_while(|it| it.orders.has_ended(now)).count();
        if over > 0 {
            ended.retain(|(orders, _)| self.may_run(orders));
            ended.extend(courses.drain(..over).map(|it| (it.orders, Instant::now())));
        }
        if courses.len() != count {
            self.list_orders(steering);
        }
    }

    /// Whether only an unconfirmed jump of the clock can have ended their period.
    fn may_run(&self, orders: &Orders) -> bool {
        (self.clock.without_jump()).is_some_and(|time| !orders.has_ended(time))
    }

    /// The alarm for a pass whose outputs such a jump has removed.
    fn cut_short(&self, steering: &Steering) -> Option<Alarm> {
        let ended = steering.ended.iter().map(|it| &it.0);
        let mut all = ended.chain(steering.courses.iter().map(|it| &it.orders));
        let has_passed = |it: &Orders| it.duty() == Some(Duty::Follow);
        all.find(|it| has_passed(it) && it.has_ended(self.now()) && self.may_run(it))
            .map(|it| it.alarm(JUMPED))
    }

    fn tell(
        &self,
        courses: &[Course],
        desk: &mut Desk,
        orphans: &[Timestamp],
        cut_short: Option<Alarm>,
    ) {
        let aims = courses.iter().map(|it| it.aim.clone());
        // The files have several periods, so an earlier process's stand until all can be replaced.
        let (Some(aims), Some(newest)) = (aims.collect::<Option<Vec<_>>>(), courses.last()) else {
            return;
        };
        self.publish(desk, &aims, newest.orders.is_live);
        self.publish_day(desk, courses);
        let later = aims.last().and_then(|it| it.shortfall.as_ref());
        let later = later.filter(|it| it.period > newest.orders.start);
        self.warn(
            "schedule",
            later.map(|it| format!("the outputs end at {}: {}", it.period, it.limit)),
        );
        self.remark_on_plain(&aims);
        let is_missed = |start: &&Timestamp| {
            let is_due = newest.orders.is_live && self.now() < **start + PERIOD;
            is_due && **start < courses[0].orders.start
        };
        let orphaned = orphans.iter().find(is_missed).map(|&period| Alarm {
            period,
            ..courses[0].orders.alarm(ORPHANED)
        });
        self.set_alarm(
            cut_short
                .or(orphaned)
                .or_else(|| aims.iter().find_map(|aim| alarm(aim))),
        );
    }

    /// A plant that reads only the plain columns must not break a limit unawares.
    fn remark_on_plain(&self, aims: &[Arc<Aim>]) {
        let plains = aims.iter().filter_map(|aim| {
            let plain = aim.first.as_ref()?.plain.as_ref()?;
            let remark = format!("for {}, {}", aim.output.start, plain.remark()?);
            Some((plain.breaks.is_some(), remark))
        });
        let (breaking, missing): (Vec<_>, Vec<_>) = plains.partition(|it| it.0);
        let first = |remarks: Vec<(bool, String)>| remarks.into_iter().next().map(|it| it.1);
        self.warn(UNSAFE_BAND, first(breaking));
        self.warn("band", first(missing));
    }

    /// Outputs whose orders are lost can't be checked, and the input may have changed under them.
    fn withdraw_unguarded(&self, desk: &mut Desk) -> Option<Duration> {
        let left = PATIENCE.checked_sub(self.opened.elapsed());
        if left.is_none() {
            self.withdraw(desk, RESTARTED);
        }
        left.or(desk.has_failed.then_some(TICK))
    }

    /// Withdraws whatever the files have, with an alarm.
    pub(super) fn withdraw(&self, desk: &mut Desk, cause: &str) {
        if let Some(hold) = outputs::withdrawal(&self.outputs) {
            let newest = lock(&self.orders).last().cloned();
            let is_live = newest.map_or(Setting::is_near(hold.start, self.now()), |it| it.is_live);
            let aim = Arc::new(Aim::stopgap(
                &Orders::hold(hold.cycle, hold.start, is_live),
                cause,
            ));
            *desk = Desk::default();
            self.publish(desk, std::slice::from_ref(&aim), is_live);
            self.set_alarm(aim.shortfall.clone());
        }
    }

    fn set_alarm(&self, alarm: Option<Alarm>) {
        let has_alarm = alarm.is_some();
        if self.status.borrow().alarm != alarm {
            alarm.iter().for_each(|alarm| tracing::error!("{alarm}"));
            self.status.send_modify(|status| status.alarm = alarm);
            self.changes.send_replace(());
        }
        if has_alarm {
            self.record_alarm(true);
        }
    }

    /// The record has an alarm until the registry has heard of its end, or a restart would take the
    /// registry's for a sign of a rollback.
    pub(super) fn record_alarm(&self, has_alarm: bool) {
        if std::mem::replace(&mut lock(&self.followed).has_alarm, has_alarm) != has_alarm {
            self.ask(Job::Book);
        }
    }
}

/// Only the first period is followed. The next schedule replaces the rest, so they raise no alarm.
fn alarm(aim: &Aim) -> Option<Alarm> {
    let shortfall = aim.shortfall.clone();
    shortfall.filter(|it| it.period == aim.output.start)
}
