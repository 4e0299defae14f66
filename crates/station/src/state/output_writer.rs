//! Brings the output files up to the decisions, and knows what they have meanwhile.

use std::sync::Arc;
use std::time::Duration;

use agent::HUNG_AFTER;
use jiff::Timestamp;

use super::{Job, PATIENCE, State};
use crate::Urgency;
use crate::outputs::{DayFiles, Draft, Output, PeriodRows, Writing, Written};
use crate::record::Entry;
use crate::record::gain::{Gains, either};

const HUNG: &str = "the disk doesn't answer";

/// An output, and whether the day's files have more than its first period.
type Day = (Arc<Output>, bool);

/// What a writing will leave.
struct UnderWay {
    outputs: Vec<Arc<Output>>,
    day: Option<Day>,
    /// As in [`Writing::changes`].
    changes: [bool; 2],
    writer: Option<u64>,
    /// When it will count as failed. `None` once it does.
    due: Option<Duration>,
}

/// `None` is a file that this process has not written, or could not.
#[derive(Default)]
pub struct OutputWriter {
    running: Option<Vec<Arc<Output>>>,
    pub now: Option<Arc<Output>>,
    day: Option<Day>,
    /// The incarnation that the files name.
    pub named: Option<u64>,
    /// The outputs of the last writing that has ended, whether or not it failed.
    tried: Vec<Arc<Output>>,
    writing: Option<UnderWay>,
    /// What `running.csv` and `now.csv` may have, though writing them has failed. The API and the gateways
    /// then give a hold, so the plant may follow either.
    stuck: [Vec<Arc<Output>>; 2],
    /// Whether this process has ever replaced or removed each of the two.
    are_own: [bool; 2],
    /// The journal's save that is under way, and when it will count as failed.
    save: Option<(u64, Duration)>,
    /// The whole day that is being drafted and, once it has been, its drafts.
    draft: Option<(Arc<Output>, Option<DayFiles>)>,
    /// Since when the day's files may have been wrong.
    doubt: Option<Duration>,
    /// Why the last writing failed, and why the last draft did.
    pub failures: [Option<String>; 2],
}

fn is_like(own: &Arc<Output>, other: &Arc<Output>) -> bool {
    Arc::ptr_eq(own, other) || own.starts_like(other)
}

impl OutputWriter {
    /// The outputs that the files have, in order.
    pub fn standing(&self) -> impl Iterator<Item = &Arc<Output>> {
        self.running.iter().flatten().chain(&self.now)
    }

    /// Those of the outputs that the files have for a period.
    pub fn gains(&self, start: Timestamp) -> Option<Arc<Gains>> {
        let of_period = |it: &Arc<Output>| {
            (it.gains.clone()).filter(|_| it.start == start && !it.outputs.is_empty())
        };
        let own = self.standing().find_map(of_period);
        let stuck = self.stuck.iter().flatten().filter_map(of_period);
        stuck.fold(own, |own, other| {
            Some(either(&own.unwrap_or_default(), &other).into())
        })
    }

    /// Whether `running.csv` and `now.csv` must change, to have these.
    fn changes(&self, outputs: &[Arc<Output>]) -> [bool; 2] {
        let (newest, earlier) = outputs.split_last().expect("there is a decision");
        let has_running = |own: &Vec<_>| {
            own.len() == earlier.len() && own.iter().zip(earlier).all(|(a, b)| is_like(a, b))
        };
        [
            !self.running.as_ref().is_some_and(has_running),
            !self.now.as_ref().is_some_and(|it| is_like(it, newest)),
        ]
    }

    /// Whether these take back rows that the files have had. A period that is over needs no taking back.
    fn is_corrected_by(&self, outputs: &[Arc<Output>], has_day: bool) -> bool {
        let (first, newest) = (&outputs[0], &outputs[outputs.len() - 1]);
        let is_replaced = |old: &Arc<Output>| {
            old.start >= first.start
                && !old.outputs.is_empty()
                && !outputs.iter().any(|it| is_like(it, old))
        };
        let is_redrafted = |old: &Day| old.0.cycle == newest.cycle || newest.outputs.is_empty();
        self.tried.iter().any(is_replaced)
            || self.stuck.iter().flatten().any(is_replaced)
            || has_day && self.day.iter().any(is_redrafted)
    }

    /// A disk that hangs never fails a write. Returns whether less is now known of the files.
    fn watch_writing(&mut self, wanted: &[Arc<Output>], now: Duration) -> bool {
        let changes = self.changes(wanted);
        let Some(writing) = &mut self.writing else {
            return false;
        };
        let changes = [0, 1].map(|it| changes[it] || writing.changes[it]);
        if changes.contains(&true) {
            writing.due = writing.due.min(Some(now + PATIENCE));
        }
        writing.due.take_if(|it| now >= *it);
        if writing.due.is_some() {
            return false;
        }
        self.failures[0] = Some(HUNG.into());
        self.tried = wanted.to_vec();
        let (earlier, newest) = writing.outputs.split_at(writing.outputs.len() - 1);
        let old = [
            self.running.take_if(|_| changes[0]),
            self.now.take_if(|_| changes[1]).map(|it| vec![it]),
        ];
        self.day.take_if(|_| changes[1]);
        let mut is_news = false;
        for ((stuck, old), new) in self.stuck.iter_mut().zip(old).zip([earlier, newest]) {
            for output in old.iter().flatten().chain(new) {
                if !stuck.iter().any(|it| is_like(it, output)) {
                    stuck.push(output.clone());
                    is_news = true;
                }
            }
            is_news |= old.is_some();
        }
        is_news
    }

    pub fn has_tried(&self, output: &Arc<Output>) -> bool {
        self.tried.iter().any(|it| Arc::ptr_eq(it, output))
    }

    pub fn is_changing(&self) -> bool {
        self.writing
            .as_ref()
            .is_some_and(|it| it.due.is_some() && it.changes.contains(&true))
    }

    pub fn has_day(&self, output: &Arc<Output>) -> bool {
        let is_whole = |(day, is_whole): &Day| {
            Arc::ptr_eq(day, output) && (*is_whole || day.outputs.len() <= 1)
        };
        self.day.as_ref().is_some_and(is_whole)
    }

    /// The newest output, if the day's files have gone for want of room.
    pub fn unwritten(&self) -> Option<&Arc<Output>> {
        let has_failed = self.failures.iter().any(Option::is_some);
        self.tried
            .last()
            .filter(|_| has_failed && self.day.is_none())
    }

    pub fn deadline(&self) -> Option<Duration> {
        match &self.writing {
            Some(writing) => writing.due,
            None => self.doubt.map(|it| it + PATIENCE),
        }
    }

    pub fn take_drafts(&mut self, drafts: Result<Box<[Draft; 2]>, String>) {
        self.failures[1] = drafts.as_ref().err().cloned();
        let drafted = self.draft.take().zip(drafts.ok());
        self.draft = drafted.map(|(draft, files)| (draft.0, Some(DayFiles::Drafted(files))));
    }
}

impl State {
    /// The incarnation that this copy writes under, if it runs the area.
    pub(super) fn writer(&self) -> Option<u64> {
        self.heard.as_ref().map(|_| self.record.writer)
    }

    /// After a failure it tries again at each tick, or for other outputs.
    pub(super) fn write(&mut self, is_tick: bool) {
        let outputs: Option<Vec<_>> = self
            .decisions()
            .map(|it| it.iter().map(|it| it.output.clone()).collect());
        match outputs {
            Some(outputs) if self.output_writer.writing.is_none() => {
                self.write_outputs(outputs, is_tick)
            }
            Some(outputs) if self.output_writer.watch_writing(&outputs, self.now.steady) => {
                self.booking.look_again();
                self.book(self.now.steady);
            }
            _ => {}
        }
        self.watch_journal();
        if self.is_ready() && !self.output_writer.is_changing() {
            self.start_searches();
        }
    }

    fn watch_journal(&mut self) {
        let (save, now) = (&mut self.output_writer.save, self.now.steady);
        save.take_if(|it| Some(it.0) != self.saving.under_way);
        *save = save.or(self.saving.under_way.map(|it| (it, now + HUNG_AFTER)));
        if save.is_some_and(|it| now >= it.1) {
            self.saving.failure = Some(HUNG.into());
        }
    }

    /// Whether rows are being replaced, and that doesn't yet count as hung.
    pub fn is_replacing_rows(&self) -> bool {
        self.output_writer.is_changing()
    }

    /// The cycle and the start of the newest outputs that it has tried to write.
    pub fn last_written(&self) -> Option<(u64, Timestamp)> {
        self.output_writer
            .tried
            .last()
            .map(|it| (it.cycle, it.start))
    }

    /// Whether `running.csv` may be there, with rows that it should not have.
    pub fn has_lost_running(&self) -> bool {
        self.output_writer.running.is_none() && self.output_writer.failures[0].is_some()
    }

    fn write_outputs(&mut self, outputs: Vec<Arc<Output>>, is_tick: bool) {
        let is_live = self.record.orders.last().is_some_and(|it| it.is_live);
        let writer = self.writer();
        let (output_writer, now) = (&mut self.output_writer, self.now.steady);
        let newest = outputs.last().expect("there is a decision");
        let is_news = output_writer.tried.len() != outputs.len()
            || !outputs.iter().all(|it| output_writer.has_tried(it));
        let may_try = output_writer
            .failures
            .each_ref()
            .map(|it| it.is_none() || is_tick || is_news);
        if !may_try[0] {
            return;
        }
        let changes = output_writer.changes(&outputs);

        let drafted = output_writer.draft.take_if(|it| it.1.is_some());
        let mut day = drafted
            .filter(|it| Arc::ptr_eq(&it.0, newest))
            .and_then(|it| it.1);
        let mut draft = None;
        if output_writer.has_day(newest) {
            output_writer.doubt = None;
        } else if day.is_none() {
            // A trial's last day stays true. New orders can wait for other areas' results.
            let is_same_cycle = output_writer
                .day
                .as_ref()
                .is_some_and(|it| it.0.cycle == newest.cycle);
            let is_cut = output_writer
                .day
                .as_ref()
                .is_some_and(|it| Arc::ptr_eq(&it.0, newest));
            let is_inherited = output_writer.day.is_none() && !self.steering.found.is_empty();
            let may_be_wrong = !is_cut
                && (is_same_cycle || is_inherited || is_live && output_writer.day.is_some());
            output_writer.doubt = may_be_wrong.then(|| output_writer.doubt.unwrap_or(now));
            let is_late = output_writer.deadline().is_some_and(|it| now >= it)
                || output_writer.failures[1].is_some() && !is_cut;
            day = (newest.outputs.len() <= 1 || is_late).then_some(DayFiles::First);
            if newest.outputs.len() <= 1 {
                output_writer.failures[1] = None;
            } else if output_writer.draft.is_none() && may_try[1] {
                output_writer.draft = Some((newest.clone(), None));
                let urgency = if is_same_cycle {
                    Urgency::Verification
                } else {
                    Urgency::Errand
                };
                draft = Some(Job::Draft(urgency, newest.clone()));
            }
        }

        // Each tick also finds a file that somebody has removed.
        let is_renamed = writer.is_some() && writer != output_writer.named;
        if is_news || is_renamed || changes.contains(&true) || day.is_some() || is_tick && is_live {
            let after = day
                .as_ref()
                .map(|it| (newest.clone(), matches!(it, DayFiles::Drafted(_))));
            let is_correction = output_writer.is_corrected_by(&outputs, day.is_some())
                || output_writer.are_own.contains(&false) && !self.steering.found.is_empty();
            output_writer.writing = Some(UnderWay {
                outputs: outputs.clone(),
                day: after,
                writer,
                changes,
                due: Some(
                    now + if changes.contains(&true) {
                        PATIENCE
                    } else {
                        HUNG_AFTER
                    },
                ),
            });
            self.order(Job::Write(Writing {
                outputs,
                changes,
                day,
                is_correction: is_correction && is_live,
                writer: writer.map(|it| (it, is_renamed)),
                is_disowned: self.record.is_foreign,
                clock: Some(self.horizon.clock).filter(|it| is_live && it.is_told()),
            }));
        }
        draft.into_iter().for_each(|it| self.order(it));
    }

    pub(super) fn take_written(&mut self, written: Written, at: Duration) {
        let output_writer = &mut self.output_writer;
        let UnderWay {
            outputs,
            day,
            changes,
            writer,
            due,
        } = output_writer.writing.take().expect("it was ordered");
        let (newest, earlier) = outputs.split_last().expect("there was a decision");
        let stands = |part: &Option<Result<(), String>>| !matches!(part, Some(Err(_)));
        let before = [
            output_writer.running.take(),
            output_writer.now.take().map(|it| vec![it]),
        ];
        let mut is_inherited = false;
        for (file, before) in before.into_iter().enumerate() {
            match written.are_stuck[file] {
                true => output_writer.stuck[file].extend(before.into_iter().flatten()),
                false => {
                    (output_writer.stuck[file], output_writer.are_own[file]) = (Vec::new(), true)
                }
            }
            is_inherited |= !output_writer.are_own[file];
        }
        output_writer.running = stands(&written.running).then(|| earlier.to_vec());
        output_writer.now = stands(&written.now).then(|| newest.clone());
        if written.day.is_some() {
            (output_writer.day, output_writer.doubt) = (day.filter(|_| stands(&written.day)), None);
        } else if output_writer.now.is_none() || written.now.is_some() && !changes[1] {
            output_writer.day = None;
        }
        if written.writer.is_some() {
            output_writer.named = writer.filter(|_| stands(&written.writer));
        }
        let is_news = due.is_none()
            || written.running.is_some()
            || written.writer.is_some()
            || written.now.is_some()
            || !outputs.iter().all(|it| output_writer.has_tried(it));
        output_writer.failures[0] = [written.running, written.now, written.day, written.writer]
            .into_iter()
            .find_map(|it| it?.err());
        output_writer.tried = outputs;
        if writer.is_some() && [self.output_writer.named, self.writer()] == [writer; 2] {
            self.booking.note_named(at);
        }
        if is_news && !self.is_waiting() {
            self.booking.note_written(at, is_inherited);
            self.book(at);
            self.note_rows();
        }
    }

    fn note_rows(&mut self) {
        for orders in self.record.orders.clone().iter().filter(|it| it.is_live) {
            let rows = (self.output_writer.standing())
                .find(|it| it.start == orders.start)
                .and_then(|it| PeriodRows::by(it));
            let rows = rows.map(Arc::new);
            if rows.as_ref() != self.record.told.get(&orders.start) {
                self.note(Entry::PeriodRows(orders.start, rows));
            }
        }
    }
}
