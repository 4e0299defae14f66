//! Keeps an execution for each period that is yet to end, and decides whose search goes first. Whatever can't
//! be carried is withdrawn. The results in the registry stand.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use agent::Setting;
use grid::PERIOD;
use jiff::{SignedDuration, Timestamp};

use super::execution::{Execution, PATIENCE};
use super::{Job, State};
use crate::outputs::{Output, PeriodRows};
use crate::record::{Entry, Orders, Record, period_at};
use crate::search::{Checked, Decision, Rest};
use crate::{Alarm, Urgency};

/// How long orders outlast their period, in case the registry's time is set back.
const KEPT_FOR: SignedDuration = SignedDuration::from_mins(30);

const RESTARTED: &str = "the area has restarted, and has yet to verify them again";
const ORPHANED: &str = "the area has restarted, and has no record of their schedule";
const SLOW: &str = "new input is taking long to verify";

pub struct Steering {
    /// One for each of the record's orders.
    executions: Vec<Execution>,
    /// How many of them have ended and left the files.
    over: usize,
    /// For the running period, while it has no orders. It is in no file, and only raises an alarm.
    unordered: Option<Execution>,
    searches: u64,
    /// As the registry last gave them.
    pub voids: Vec<ledger::Void>,
    /// The periods that had outputs at the start.
    pub found: Vec<Timestamp>,
    /// While there are no orders: the hold that withdraws what the files have, and when it is due.
    unguarded: Option<(Decision, Duration)>,
}

fn stopgap(cycle: u64, start: Timestamp) -> Decision {
    let orders = Orders::hold(cycle, start, false);
    Decision::stopgap(&orders, Some(orders.alarm(RESTARTED)))
}

impl Steering {
    pub fn new(
        record: &Record,
        told: BTreeMap<Timestamp, Arc<PeriodRows>>,
        withdrawal: Option<Output>,
        now: Duration,
    ) -> Self {
        let stopgap = |hold: Output| (stopgap(hold.cycle, hold.start), now + PATIENCE);
        let execution = |orders: &Arc<Orders>| {
            let rows = told.get(&orders.start).or(record.told.get(&orders.start));
            Execution::new(orders.clone(), None, rows.cloned(), now)
        };
        Self {
            executions: record.orders.iter().map(execution).collect(),
            over: 0,
            unordered: None,
            searches: 0,
            voids: Vec::new(),
            found: told.into_keys().collect(),
            unguarded: withdrawal.filter(|_| record.orders.is_empty()).map(stopgap),
        }
    }

    /// Starts from the rows that another copy has recorded.
    pub fn resume(&mut self, record: &Record, now: Duration) {
        *self = Self {
            searches: self.searches,
            voids: take(&mut self.voids),
            unguarded: self.unguarded.take().filter(|_| record.orders.is_empty()),
            ..Self::new(record, record.told.clone(), None, now)
        };
    }

    /// Leaves the outputs for as long as unchecked ones may stand, so that a successor can write its own first.
    pub fn let_go(&mut self, now: Duration) {
        let doubts = self.current().iter().filter_map(|it| it.doubt);
        let due = doubts.fold(now, Duration::min) + PATIENCE;
        if let Some(last) = take(&mut self.executions).pop() {
            self.unguarded = Some((stopgap(last.orders.cycle, last.orders.start), due));
        }
        (self.over, self.unordered) = (0, None);
    }

    /// Those that the files have, in order.
    pub fn current(&self) -> &[Execution] {
        &self.executions[self.over..]
    }

    pub fn deadlines(&self) -> impl Iterator<Item = Duration> {
        let unguarded = self.unguarded.as_ref().map(|it| it.1);
        self.current()
            .iter()
            .flat_map(Execution::deadlines)
            .chain(unguarded)
    }

    pub fn take_cause(&mut self, search: u64, cause: &Alarm) {
        self.executions
            .iter_mut()
            .for_each(|it| it.take_cause(search, cause));
    }

    pub fn take_answer(&mut self, search: u64, answer: Decision) {
        if let Some(place) = self.executions.iter().position(|it| it.has_search(search)) {
            let is_newest = place + 1 == self.executions.len();
            self.executions[place].take_answer(search, answer, is_newest);
        } else if let Some(execution) = &mut self.unordered {
            execution.take_answer(search, answer, false);
        }
    }
}

impl State {
    pub(super) fn take_orders(&mut self, decided: Checked) {
        let failed = self
            .failed
            .take()
            .map(|it| it.0)
            .filter(|it| it.0.cycle == decided.0.cycle);
        let (orders, offer) = failed
            .filter(|_| !decided.0.has_passed())
            .unwrap_or(decided);
        if let Some(heard) = self.heard.clone() {
            let start = orders.start + PERIOD;
            self.horizon.note(&Setting { start, ..heard });
        }
        // A registry that has been restored goes through old periods again.
        if orders.has_ended(self.time())
            && self.record.orders.iter().any(|it| it.start > orders.start)
        {
            return;
        }
        let (orders, steering) = (Arc::new(orders), &mut self.steering);
        steering
            .executions
            .retain(|it| it.orders.runs_on_beside(&orders));
        (steering.over, steering.unguarded) = (steering.over.min(steering.executions.len()), None);
        steering
            .executions
            .push(Execution::new(orders.clone(), offer, None, self.now.steady));
        self.note(Entry::Orders(orders));
    }

    /// Holds the exchange in place of orders that came while the clocks were ahead.
    fn hold_for_void_orders(&mut self) {
        let (now, voids) = (self.now.steady, take(&mut self.steering.voids));
        let is_void = |Execution { orders, .. }: &Execution| {
            orders.schedule.is_some()
                && voids.iter().any(|it| it.covers(orders.cycle, orders.start))
        };
        if let Some(first) = self.steering.executions.iter().position(is_void) {
            // An entry replaces the orders of later periods too.
            for mut execution in self.steering.executions.split_off(first) {
                if is_void(&execution) {
                    let Orders {
                        cycle,
                        start,
                        is_live,
                        ..
                    } = *execution.orders;
                    execution =
                        Execution::new(Orders::hold(cycle, start, is_live).into(), None, None, now);
                }
                self.note(Entry::Orders(execution.orders.clone()));
                self.steering.executions.push(execution);
            }
        }
        self.steering.voids = voids;
    }

    pub(super) fn steer(&mut self) {
        self.hold_for_void_orders();
        let (mut executions, now) = (take(&mut self.steering.executions), self.now.steady);
        if self.is_ready() {
            let (time, earlier) = (self.time(), executions.len().saturating_sub(1));
            let ended_by =
                |time| executions[..earlier].partition_point(|it| it.orders.has_ended(time));
            let (gone, over) = (ended_by(time - KEPT_FOR), ended_by(time));
            if gone > 0 {
                executions.drain(..gone);
                self.note(Entry::Ended(executions[0].orders.start));
            }
            self.steering.over = over - gone;
            let since = self.changed_at.take().unwrap_or(now);
            for execution in &mut executions {
                self.review(execution, since);
                if execution.orders.is_live && execution.orders.start <= time {
                    execution.try_again(now);
                }
            }
            self.steering.unordered = self.unordered_period().map(|orders| {
                let last = self.steering.unordered.take();
                let mut execution = (last.filter(|it| it.orders.start == orders.start))
                    .unwrap_or_else(|| Execution::new(orders.into(), None, None, now));
                self.review(&mut execution, since);
                execution
            });
        }
        // The files have several periods, so an earlier process's stand until all can be replaced.
        if executions.iter().any(|it| it.is_overdue(now)) {
            let cause = if self.heard.is_some() {
                SLOW
            } else {
                RESTARTED
            };
            for execution in executions
                .iter_mut()
                .filter(|it| it.is_overdue(now) || it.decision.is_none())
            {
                execution.give_up(cause);
            }
        }
        if self.is_ready() {
            self.foresee(&mut executions);
        }
        let count = executions.len();
        for (place, execution) in executions.iter_mut().enumerate() {
            execution.cut_stale(now);
            execution.end_outdated_searches(place + 1 == count);
        }
        self.steering.executions = executions;
    }

    /// A hold for the running period, if it has no orders. None is due before the area's first schedule.
    fn unordered_period(&self) -> Option<Orders> {
        let heard = self.heard.as_ref().filter(|it| it.is_live)?;
        let (start, all) = (period_at(self.time(), heard.start), &self.record.orders);
        let cycle = match (all.iter().rfind(|it| it.start <= start), all.first()) {
            (Some(last), _) => (last.start < start).then_some(last.cycle + 1)?,
            (None, Some(next)) => next.cycle.checked_sub(1).filter(|it| *it > 0)?,
            (None, None) => return None,
        };
        Some(Orders::hold(cycle, start, true))
    }

    fn review(&self, execution: &mut Execution, since: Duration) {
        let orders = execution.orders.clone();
        if orders.has_ended(self.time()) || orders.schedule.is_none() && !orders.is_live {
            return execution.hold(None, 0);
        }
        if execution.reviewed == self.basis && !execution.has_offer() {
            return;
        }
        match self.rest_for(execution) {
            Ok(rest) => execution.review(&rest, self.basis, since),
            Err(cause) => {
                execution.hold(orders.has_passed().then(|| orders.alarm(cause)), self.basis)
            }
        }
    }

    fn rest_for(&self, execution: &Execution) -> Result<Rest, String> {
        let (orders, heard) = (&execution.orders, self.heard.as_ref().expect("it is ready"));
        if let Some(cause) = heard.dispute.as_ref().filter(|_| orders.schedule.is_some()) {
            return Err(cause.clone());
        }
        let setting = Setting {
            start: orders.start,
            periods: orders.schedule.as_ref().map_or(1, |it| it.setpoints.len()),
            is_live: orders.is_live,
            ..heard.clone()
        };
        let case = self.case_to_follow(&setting, execution.case.as_ref())?;
        Ok(self.rest_of(case, orders.is_live))
    }

    /// Judges each period as if the earlier ones' decisions had been written and booked. Outputs that those
    /// make wrong get only what is left of their time, and if that is none they go in the same writing.
    fn foresee(&mut self, executions: &mut [Execution]) {
        let (now, time) = (self.now.steady, self.time());
        if !executions.iter().any(|it| it.has_news)
            || executions.iter().any(|it| it.decision.is_none())
        {
            return;
        }
        let (mut booked, mut moved_for) = (None, None::<Duration>);
        for execution in executions {
            if let Some(since) = moved_for.filter(|it| execution.outlasts(*it))
                && let Ok(rest) = self.rest_for(execution)
            {
                execution.foresee(&rest, since);
            }
            if execution.is_overdue(now) {
                execution.give_up(SLOW);
            }
            execution.has_news = false;
            let output = &execution.decision.as_ref().expect("each has one").output;
            let (start, orders) = (output.start, &execution.orders);
            if !orders.is_live || orders.has_ended(time) || self.output_writer.has_tried(output) {
                continue;
            }
            let gains = output.gains.clone().filter(|_| !output.outputs.is_empty());
            let gains = self.or_unordered(gains, start);
            if !self.record.account.has(start, time.max(start), &gains) {
                booked.get_or_insert_with(|| self.record.account.clone());
                self.record.account.book(start, time.max(start), gains);
                moved_for = moved_for.into_iter().chain([execution.moved_for]).min();
            }
        }
        if let Some(account) = booked {
            self.record.account = account;
        }
    }

    /// Whether their period is the running one or the next.
    fn is_near(&self, orders: &Orders) -> bool {
        !orders.is_live || orders.start <= self.time() + PERIOD
    }

    /// Call once the files have every decision, since each moves the stores of the periods after it.
    ///
    /// A period that lacks right outputs goes before summaries only if it is near, or until a start or a takeover
    /// has judged those that it found. Other searches go one at a time, and those for later periods after all summaries.
    /// So no stream of input can keep an area on these cores from its summary. But one that will move the stores goes
    /// before first summaries, since its own area's would rest on where they were.
    pub(super) fn start_searches(&mut self) {
        let mut executions = take(&mut self.steering.executions);
        let mut unordered = self.steering.unordered.take();
        let count = executions.len();
        let mut is_queued =
            (executions.iter().chain(&unordered)).any(Execution::has_leisurely_search);
        for (place, execution) in executions.iter_mut().chain(&mut unordered).enumerate() {
            let is_newest = place + 1 == count;
            let Some(case) = execution
                .case
                .clone()
                .filter(|_| execution.is_wanting(is_newest))
            else {
                continue;
            };
            let is_near = self.is_near(&execution.orders);
            let is_pressing = execution.is_pressing();
            let is_urgent = is_pressing && (is_near || execution.is_inherited());
            if is_urgent || !std::mem::replace(&mut is_queued, true) {
                let (rest, number) = (
                    self.rest_of(case, execution.orders.is_live),
                    self.steering.searches,
                );
                if let Some(search) =
                    execution.search(rest, number, is_urgent, is_newest, self.now.steady)
                {
                    let urgency = match (is_urgent, search.is_whole) {
                        (true, _) if is_near => Urgency::Verification,
                        (true, _) => Urgency::Errand,
                        (false, false) if is_pressing => Urgency::Stopgap,
                        (false, false) => Urgency::Refinement,
                        (false, true) => Urgency::Outlook,
                    };
                    self.steering.searches += 1;
                    self.order(Job::Search(number, urgency, search.into()));
                }
            }
        }
        (self.steering.executions, self.steering.unordered) = (executions, unordered);
    }

    /// What the files should have, once that is known for every period.
    pub(super) fn decisions(&self) -> Option<Vec<&Decision>> {
        match (self.steering.current(), &self.steering.unguarded) {
            (_, Some((hold, due))) => (self.now.steady >= *due).then(|| vec![hold]),
            ([], _) => None,
            (executions, _) => executions.iter().map(|it| it.decision.as_ref()).collect(),
        }
    }

    /// One for each period whose outputs are not as they should be, in order. Only a first period is
    /// followed. The next schedule replaces the rest, so they raise none.
    pub(super) fn alarms(&self) -> Vec<Alarm> {
        let executions = self.steering.current();
        let Some(first) = executions.first().map(|it| &it.orders) else {
            return self
                .decisions()
                .iter()
                .flatten()
                .filter_map(|it| it.shortfall.clone())
                .collect();
        };
        let is_missed = |start: &&Timestamp| {
            first.is_live && self.time() < **start + PERIOD && **start < first.start
        };
        let orphaned = self
            .steering
            .found
            .iter()
            .filter(is_missed)
            .map(|&period| Alarm {
                period,
                ..first.alarm(ORPHANED)
            });
        let own = |it: &Execution| {
            it.shortfall()
                .filter(|alarm| alarm.period == it.orders.start)
                .cloned()
        };
        let all = self.steering.unordered.iter().chain(executions);
        orphaned.chain(all.filter_map(own)).collect()
    }

    /// Whether the near periods before `start` have had their answer to the input of `basis`, and that is
    /// booked. A schedule's stores start where those leave them.
    pub fn has_caught_up(&self, start: Timestamp, basis: u64) -> bool {
        self.has_answered(basis, |it| it.start < start && self.is_near(it))
    }

    /// The same for all periods before `start`. A summary that is made sooner may have to be withdrawn with no news.
    pub fn has_settled(&self, start: Timestamp, basis: u64) -> bool {
        self.has_answered(basis, |it| it.start < start)
    }

    fn has_answered(&self, basis: u64, counts: impl Fn(&Orders) -> bool) -> bool {
        let is_behind = |it: &Execution| {
            let is_earlier = it.orders.is_live && counts(&it.orders);
            let is_booked = || {
                it.decision
                    .as_ref()
                    .is_some_and(|it| self.output_writer.has_tried(&it.output))
            };
            is_earlier
                && it.orders.schedule.is_some()
                && it.case.is_some()
                && (it.answered < basis || !is_booked())
        };
        self.is_ready()
            && !self.output_writer.is_changing()
            && !self.steering.current().iter().any(is_behind)
    }

    /// Whether the files have had their turn at the newest orders, and that is booked.
    pub fn has_carried_out(&self) -> bool {
        let newest = self.decisions().and_then(|it| it.last().copied());
        self.is_ready() && newest.is_some_and(|it| self.output_writer.has_tried(&it.output))
    }

    pub fn has_followed(&self, start: Timestamp) -> bool {
        self.record
            .orders
            .last()
            .is_some_and(|it| it.start == start)
    }

    pub fn lacks_orders(&self, start: Timestamp) -> bool {
        let is_due = !self.config.trial && self.time() < start + PERIOD;
        is_due && self.record.orders.iter().all(|it| it.start != start)
    }
}
