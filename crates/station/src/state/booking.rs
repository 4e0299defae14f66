//! Books what the output files really have, and the time in which nobody knows what they had.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use agent::Setting;
use grid::{Device, Kind, PERIOD, PERIOD_HOURS, Profile};
use jiff::Timestamp;

use super::State;
use super::time::WRONG;
use crate::clock::Moment;
use crate::inputs::charge::LONGEST_PROJECTION;
use crate::record::gain::{self, Gain, Gains};
use crate::record::{Entry, period_at};

/// After a stop of more periods than a week has, a charger must be read.
const LONGEST_STOP: i32 = 7 * 96;

pub struct Booking {
    /// When this process began, until the gap before that has been booked.
    began: Option<Duration>,
    /// Whether the files are known to have what the record says. Otherwise the gap lasts until they are written.
    are_files_known: bool,
    /// Whether the plant follows these files. With two copies it may not, until they name this incarnation.
    pub is_followed: bool,
    is_stuck: bool,
    /// Since when the files that it found are known to have stood.
    pub timestamped: Option<Moment>,
    /// When the files were first written.
    first_written: Option<Duration>,
    /// When it learnt that another process may have run the area since, until that gap has been booked.
    pub took_over: Option<Duration>,
    /// The basis and the running period of the last booking, unless files have been written since.
    booked: Option<(u64, Timestamp)>,
}

impl Booking {
    pub fn new(began: Duration, are_files_known: bool, is_followed: bool) -> Self {
        Self {
            began: Some(began),
            are_files_known,
            is_followed,
            is_stuck: false,
            timestamped: None,
            first_written: None,
            took_over: None,
            booked: None,
        }
    }

    pub fn note_named(&mut self, at: Duration) {
        if !std::mem::replace(&mut self.is_followed, true) {
            self.took_over = Some(at);
        }
    }

    /// An earlier process's file that `is_stuck` may have any rows, so the gap lasts as long as it does.
    pub fn note_written(&mut self, at: Duration, is_stuck: bool) {
        self.first_written.get_or_insert(at);
        if std::mem::replace(&mut self.is_stuck, is_stuck) {
            self.took_over = Some(at);
        }
        self.look_again();
    }

    pub fn look_again(&mut self) {
        self.booked = None;
    }
}

impl State {
    /// Whether the account is being kept by the clock.
    pub(super) fn is_booking(&self) -> bool {
        self.booking.began.is_none() && self.heard.as_ref().is_some_and(|it| it.is_live)
    }

    /// Books what stands, from `steady` on. Until it knows the time, the boot clock remembers for it.
    pub(super) fn book(&mut self, steady: Duration) {
        let Some(heard) = self.heard.clone().filter(|_| self.horizon.clock.is_set()) else {
            return;
        };
        self.note_news();
        if !heard.is_live {
            return self.book_whole_period();
        }
        self.note_overlaps();
        let first_written = self.booking.first_written.map(|it| self.time_at(it));
        if let Some(began) = self.booking.began.take() {
            self.booking.are_files_known |= self.record.until.is_none();
            if self.record.active.is_none() {
                self.note(Entry::Active(self.time_at(began)));
            }
            self.book_stop(self.time_at(began));
            self.close_gap(&heard, self.time_at(began));
            if let Some(time) = first_written {
                self.book_live(&heard, time);
            }
        }
        if let Some(time) = first_written.filter(|_| !self.booking.are_files_known) {
            self.booking.are_files_known = true;
            self.close_gap(&heard, time);
        }
        if let Some(steady) = self.booking.took_over.take() {
            self.close_gap(&heard, self.time_at(steady));
        }
        self.redate_future_gap();
        let running = period_at(self.time(), heard.start);
        if self.booking.booked != Some((self.basis, running)) {
            self.book_live(&heard, self.time_at(steady));
            self.booking.booked = Some((self.basis, period_at(self.time_at(steady), heard.start)));
        }
    }

    /// A stop is no gap if the recorded rows have stood in the files throughout, and no other process has run.
    /// The API and the gateways gave a hold meanwhile, so the plant may have followed either.
    fn book_stop(&mut self, until: Timestamp) {
        let (booking, now) = (&self.booking, self.moment());
        let Some((timestamped, since)) = booking.timestamped.zip(self.record.until) else {
            return;
        };
        let is_alone = booking.took_over.is_none() && booking.is_followed;
        let have_stood = booking.are_files_known
            && (timestamped.time()..until).contains(&since)
            && now.clock.is_told()
            && now.missed_since(timestamped).abs() <= WRONG;
        if !(is_alone && have_stood) {
            return;
        }
        for start in self.steering.found.clone() {
            let stop = since.max(start)..until.min(start + PERIOD);
            if stop.is_empty() {
                continue;
            }
            let Some((held, _)) = self.unordered(start) else {
                return;
            };
            let stood = self.record.account.last_gains(start);
            self.book_rest(start, stop.start, gain::either(&stood, &held).into());
            if stop.end < start + PERIOD {
                self.book_rest(start, stop.end, stood);
            }
        }
        self.note(Entry::Until(Some(until)));
    }

    /// The record vouches for nothing after its last heartbeat. It may be an old one, or another process
    /// may have run since. But only a period that had a result can have had outputs.
    fn close_gap(&mut self, heard: &Setting, until: Timestamp) {
        let known = self.record.orders.last().map_or(0, |it| it.cycle);
        let (reported, from) = heard.reported.unwrap_or_default();
        let is_blank = known == 0 && self.record.until.is_none_or(|it| it == Timestamp::MIN);
        let unknown = match reported.saturating_sub(known) {
            // A restored registry may have lost every result.
            0 if is_blank && self.had_followed => Some(Timestamp::MIN..Timestamp::MAX),
            // Before 0.3.0 only a pass left orders.
            _ if self.record.until.is_none() && known == 0 => None,
            0 => None,
            1 => Some(from..Timestamp::MAX).filter(|it| !it.is_empty()),
            _ => Some(Timestamp::MIN..Timestamp::MAX),
        };
        let since = match self.record.until {
            Some(time) if time > until + WRONG => {
                until - time.duration_since(until).min(LONGEST_PROJECTION)
            }
            Some(time) => time,
            None => unknown.as_ref().map_or(until, |it| it.start),
        };
        let ordered = self
            .record
            .orders
            .iter()
            .filter(|it| it.is_live && it.schedule.is_some());
        let starts = ordered
            .map(|it| it.start)
            .chain(self.steering.found.iter().copied());
        let spans = starts.map(|it| it..it + PERIOD).chain(unknown);
        if let Some(span) = spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)) {
            self.add_gap(since.max(span.start)..until.min(span.end));
        }
        self.note(Entry::Until(Some(until)));
    }

    /// An earlier process may have gone by a clock that was ahead. No reading could end its gap, so that
    /// moves into the past, as when the time is set back.
    fn redate_future_gap(&mut self) {
        let (time, clock) = (self.time(), self.horizon.clock);
        if let Some(end) = self.record.account.gaps.last().map(|it| it.end)
            && end > time + WRONG
            && clock.is_told()
            && clock.is_sure(self.now)
        {
            self.note(Entry::Mistimed(time));
            self.add_gap(time - end.duration_since(time).min(LONGEST_PROJECTION)..time);
        }
    }

    /// Notes that no other copy had taken over when the registry was `asked`.
    pub(super) fn confirm(&mut self, incarnation: u64, asked: Duration) {
        let is_own = self.role.is_confirmed && incarnation == self.record.writer;
        if let Some(mandate) = self.role.mandate.as_mut().filter(|_| is_own) {
            mandate.confirmed = Some(asked);
        }
        if is_own && self.is_booking() && self.horizon.clock.is_sure(self.now) {
            self.note(Entry::Active(self.time_at(asked)));
        }
    }

    /// Another process has run, perhaps while this record was still being kept.
    pub(super) fn doubt_unconfirmed(&mut self) {
        if let Some((active, until)) = self.record.active.zip(self.record.until)
            && self
                .heard
                .as_ref()
                .is_some_and(|it| it.is_live && it.reported.is_some())
        {
            let ends = self.record.account.gaps.iter().map(|it| it.end);
            self.add_gap(active..ends.fold(until, Timestamp::max));
        }
    }

    pub(super) fn add_gap(&mut self, gap: Range<Timestamp>) {
        if !gap.is_empty() {
            self.note(Entry::Gaps(self.record.account.gaps_with(gap)));
            self.change();
        }
    }

    /// Says that the record has every change so far.
    pub(super) fn heartbeat(&mut self, is_tick: bool) {
        let is_known = self.booking.are_files_known
            && !self.output_writer.is_changing()
            && self.booking.is_followed
            && !self.booking.is_stuck;
        let is_due = is_tick || !self.saving.waiting.is_empty() && self.saving.under_way.is_none();
        if is_due && is_known && self.is_booking() && self.horizon.clock.is_sure(self.now) {
            let heard = self.heard.clone().map(|it| (it, self.horizon.clock));
            if heard.as_ref() != self.record.heard.as_deref() {
                self.note(Entry::Heard(heard.map(Arc::new)));
            }
            self.note(Entry::Until(Some(self.time())));
        }
    }

    /// A trial's plant takes each period whole.
    fn book_whole_period(&mut self) {
        if self.record.until.is_none() {
            self.note(Entry::Until(Some(Timestamp::MIN)));
        }
        if let Some(output) = self.output_writer.now.clone()
            && let Some(gains) = &output.gains
        {
            self.book_rest(output.start, output.start, gains.clone());
            self.sum_up(output.start);
        }
    }

    fn book_live(&mut self, heard: &Setting, time: Timestamp) {
        let (running, account) = (period_at(time, heard.start), &self.record.account);
        let ends = [
            account.last_booked(Timestamp::MAX),
            self.record.orders.last().map(|it| it.start),
        ];
        let last = ends
            .into_iter()
            .flatten()
            .fold(running.max(heard.start - PERIOD), Timestamp::max);
        let mut first = account.last_booked(running).unwrap_or(running);
        if first < running - PERIOD * LONGEST_STOP {
            self.add_gap(first..time);
            first = running;
        }
        let starts = (0..2 * LONGEST_STOP).map(|it| first + PERIOD * it);
        for start in starts.take_while(|it| *it <= last) {
            let before = self.record.account.last_booked(start);
            if before != Some(start) {
                // The account begins with the first period that a forecast has.
                match self.unordered(start) {
                    Some((gains, has_row)) if has_row || before.is_some() => {
                        self.book_rest(start, before.map_or(time, |_| start), gains);
                    }
                    _ => continue,
                }
            }
            let is_inherited =
                self.booking.first_written.is_none() && self.steering.found.contains(&start);
            if start >= running && !is_inherited {
                let gains = self.or_unordered(self.output_writer.gains(start), start);
                if self.book_rest(start, time, gains) {
                    self.timing.dated_since.get_or_insert(time);
                }
            }
        }
        self.sum_up(running.min(heard.start));
    }

    /// Returns whether that is news.
    fn book_rest(&mut self, start: Timestamp, time: Timestamp, gains: Arc<Gains>) -> bool {
        let from = time.max(start);
        let is_news = !self.record.account.has(start, from, &gains);
        if is_news {
            let before = self.planners_gains(start);
            self.note(Entry::Booked { start, from, gains });
            self.book_held(start, before);
            self.change();
        }
        is_news
    }

    /// What each battery with a plan of its own gains in a period, in MWh.
    fn planners_gains(&self, start: Timestamp) -> BTreeMap<String, f64> {
        let devices = self
            .revision
            .value
            .iter()
            .flat_map(|it| it.area.devices.iter());
        let planners = devices.filter(|it| it.kind == Kind::Battery && it.power.re != 0.0);
        let ids = planners.map(|it| &it.id).chain(self.record.held.ids());
        ids.map(|id| (id.clone(), self.record.account.gain_in(start, id)))
            .collect()
    }

    /// Notes what a period's outputs keep in the batteries, beyond their plans. They were to gain `before`.
    fn book_held(&mut self, start: Timestamp, before: BTreeMap<String, f64>) {
        let (mut executions, record) = (self.steering.current().iter(), &self.record);
        let execution = executions.find(|it| it.orders.start == start);
        let case = execution.and_then(|execution| {
            let decision = execution.decision.as_ref()?;
            decision.first.as_ref()?;
            decision.case.as_ref().or(execution.case.as_ref())
        });
        let evidence = execution.and_then(|it| it.orders.schedule.as_ref()?.evidence.as_ref());
        let was_planned =
            |id: &str| evidence.is_none_or(|it| it.devices().iter().any(|it| it.0 == id));
        let with_new = |(id, then): (String, f64)| {
            let now = record.account.gain_in(start, &id);
            (id, [then, now])
        };
        let gains = before.into_iter().map(with_new).collect();
        let day = case.map(|it| (&*it.day, &*it.conditions));
        let told = |id: &str| record.account.gains_told(start, id);
        for entry in record.held.after(start, day, &gains, was_planned, told) {
            self.note(entry);
        }
    }

    /// Sums up what no period from `start` on can have a reading from.
    fn sum_up(&mut self, start: Timestamp) {
        let time = start - LONGEST_PROJECTION - PERIOD;
        if self.record.account.has_before(time) {
            self.note(Entry::Summed(time));
        }
    }

    /// The gains of a period's outputs, or else those of having none.
    pub(super) fn or_unordered(&self, gains: Option<Arc<Gains>>, start: Timestamp) -> Arc<Gains> {
        (gains.or_else(|| Some(self.unordered(start)?.0))).unwrap_or_default()
    }

    /// What a whole period with no outputs does, and whether a forecast says so. Batteries idle, and
    /// chargers keep to their plan as far as their limit lets them.
    fn unordered(&self, start: Timestamp) -> Option<(Arc<Gains>, bool)> {
        let inputs = self.revision.value.as_ref().ok()?;
        let mut limited = inputs
            .area
            .devices
            .iter()
            .filter(|it| may_be_clipped(it))
            .peekable();
        if limited.peek().is_none() {
            return Some((Arc::default(), true));
        }
        let model = self.record.recall.model(inputs, start, may_be_clipped).ok();
        let clipped = model.and_then(|it| it.area.clipped_chargers(start).ok());
        let has_row = clipped.is_some();
        // With no row, its limit may have kept a charger from anything up to its rating.
        let at_worst = |it: &Device| {
            let spread = [-it.p_min * PERIOD_HOURS, 0.0];
            (it.id.clone(), Gain { mwh: 0.0, spread })
        };
        let mut gains = clipped.map_or_else(|| limited.map(at_worst).collect(), gain::exact);
        gains.retain(|id, _| !inputs.outages.contains(id));
        Some((gains.into(), has_row))
    }
}

pub(super) fn may_be_clipped(device: &Device) -> bool {
    device.kind == Kind::Charger && device.limit_profile != Profile::Constant
}
