//! Every decision of a station, as a pure state machine: [`State::step`] takes events and the time, and
//! gives commands. It reads no clock, touches no file and starts no thread.
//!
//! An event only changes what is known. The same few stages then bring everything else up to date, so
//! no outcome depends on which event came.

mod ages;
mod booking;
mod confirming;
mod contradiction;
mod device_ids;
mod execution;
mod homes;
mod masters;
mod messages;
mod note;
mod note_check;
mod outlook;
mod output_writer;
mod overlaps;
mod pins;
mod point_moves;
mod point_overlay;
mod point_rows;
mod report;
mod role;
mod samples;
mod steering;
mod stores;
mod study;
mod switches;
mod tie_points;
mod time;

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use agent::{Setting, Unheeded};
use grid::PERIOD;
use jiff::Timestamp;
use summary::Digest;

pub use contradiction::drift_mva;
pub use execution::PATIENCE;
pub use homes::{EarlierHomes, Homes};
pub use messages::{Command, Event, Job};
pub use note::{Citation, Note};
pub use note_check::NoteCitations;
pub use report::Report;
pub use switches::Sending;

use super::clock::{Moment, Now};
use super::inputs::{AGEING, Current, Horizon};
use super::outputs::{Output, PeriodRows};
use super::past::Past;
use super::record::{Arrivals, Entry, Record};
use super::search::Checked;
use super::telecontrol::Mandate;
use crate::Config;

/// How often ages are checked, a failed write or call is tried again, and the record notes the time.
pub const TICK: Duration = Duration::from_secs(1);

/// What a process finds.
pub struct Start {
    pub record: Record,
    /// Whether anything shows that there has been a newer record.
    pub is_behind: bool,
    pub past: Past,
    /// Differs for each machine, and each time that it boots.
    pub boot: String,
    /// Whether it is one of two copies.
    pub is_paired: bool,
    /// The rows in the output files, and the hold that would withdraw those files.
    pub told: BTreeMap<Timestamp, PeriodRows>,
    pub withdrawal: Option<Output>,
    /// Since when they are known to have stood.
    pub timestamped: Option<Moment>,
    /// The incarnation that they name.
    pub named: Option<u64>,
    /// The inputs that had been accepted, and then each state that they have gone through since.
    pub revisions: Vec<Current>,
}

pub struct State {
    config: Config,
    now: Now,
    commands: Vec<Command>,
    /// Rises whenever a case might come out differently.
    basis: u64,
    /// When the first such change came that the executions have yet to see.
    changed_at: Option<Duration>,
    /// The basis that the agent was last told of.
    announced: u64,
    next_tick: Duration,

    revision: Current,
    note_check: note_check::NoteCheck,
    /// The ties that the config file has changed, until the documents from the stop are judged.
    edited_ties: Vec<String>,
    /// When the devices' figures last changed.
    restated_at: Duration,
    are_fresh: [bool; 3],
    /// What earlier processes knew of the documents' ages.
    inherited: Arc<Arrivals>,
    boot: String,
    horizon: Horizon,
    /// What the registry said last.
    heard: Option<Setting>,
    viewed: Option<Setting>,
    /// By the newest view, until the record has it.
    unheeded: Option<BTreeMap<String, Unheeded>>,
    role: role::Role,

    record: Record,
    /// As [`Past::has_followed`], at this process's start.
    had_followed: bool,
    saving: Saving,
    timing: time::Timing,
    booking: booking::Booking,
    readings: stores::Readings,
    steering: steering::Steering,
    /// Verifications and searches share it. No decision here reads it.
    memory: Arc<dispatcher::Memory>,
    contradiction: contradiction::Contradiction,
    /// The verification that failed last, until its result is acknowledged.
    failed: Option<(Checked, ledger::Verdict)>,
    output_writer: output_writer::OutputWriter,
    switching: switches::Switching,
    point_overlay: point_overlay::PointOverlay,
    point_moves: point_moves::PointMoves,
    row_dates: point_rows::RowDates,
    /// Why each file that was accepted is still not acted on.
    unused: BTreeMap<&'static str, String>,
    report: Report,
}

/// How far the journal is behind the record.
#[derive(Default)]
struct Saving {
    waiting: Vec<Entry>,
    /// How many entries there have been, and how many of those are saved.
    noted: u64,
    saved: u64,
    /// How many will be, once the save that is under way has ended.
    under_way: Option<u64>,
    failure: Option<String>,
}

impl State {
    pub fn new(config: &Config, start: Start, now: Now) -> Self {
        let told =
            BTreeMap::from_iter(start.told.into_iter().map(|(start, it)| (start, it.into())));
        let is_followed = config.standby.is_none()
            || !start.record.is_foreign && start.named == Some(start.record.writer);
        let are_files_known = told == start.record.told;
        let mut state = Self {
            config: config.clone(),
            now,
            commands: Vec::new(),
            basis: 1,
            changed_at: None,
            announced: 0,
            next_tick: now.steady,
            revision: start
                .revisions
                .first()
                .expect("a first review gives one")
                .clone(),
            note_check: note_check::NoteCheck::of(&start.record),
            edited_ties: Vec::new(),
            restated_at: now.steady,
            are_fresh: [true; 3],
            inherited: start.record.arrivals.clone(),
            boot: start.boot,
            horizon: Horizon::default(),
            heard: None,
            viewed: None,
            unheeded: None,
            role: role::Role::new(start.is_paired, !start.is_behind, &start.record, now.steady),
            saving: Saving::default(),
            timing: time::Timing::default(),
            booking: booking::Booking::new(now.steady, are_files_known, is_followed),
            readings: stores::Readings::of(&start.record),
            steering: steering::Steering::new(&start.record, told, start.withdrawal, now.steady),
            memory: Arc::default(),
            contradiction: Default::default(),
            failed: None,
            output_writer: output_writer::OutputWriter::default(),
            switching: switches::Switching::of(&start.record),
            point_overlay: point_overlay::PointOverlay::default(),
            point_moves: point_moves::PointMoves::default(),
            row_dates: point_rows::RowDates::new(now.steady),
            unused: BTreeMap::new(),
            report: Report::default(),
            record: start.record,
            had_followed: start.past.has_followed,
        };
        // A going back to the files isn't recalled, since it could outrank a master of the restored history.
        if !start.past.carriers.is_empty() {
            state.note_check.note.carriers = start.past.carriers;
        }
        state.booking.timestamped = start.timestamped.filter(|_| !start.is_behind);
        let edited = state.edited_ties();
        if start.is_behind {
            state.note(Entry::Sheets(Vec::new()));
        }
        state.note_added_ties(&edited);
        state.edited_ties = edited;
        for revision in start.revisions {
            state.take_inputs(revision, true);
        }
        state
    }

    /// It must be called again by the time that the last [`Command::Wake`] gives.
    pub fn step(&mut self, events: impl IntoIterator<Item = Event>, now: Now) -> Vec<Command> {
        let (horizon, is_tick) = (self.horizon.clone(), now.steady >= self.next_tick);
        self.now = now;
        if is_tick {
            self.next_tick = idling::whole_second_by(now.steady, TICK);
        }
        self.watch_clock();
        for event in events {
            self.apply(event);
        }
        self.resume_unconfirmed();
        self.review_note();
        self.horizon.is_active = self.heard.is_some() && !self.is_waiting();
        if is_tick && self.timing.deadline().is_some() {
            self.order(Job::AskTime);
        }
        self.note_arrivals();
        let are_fresh = AGEING.map(|name| self.check_age(name).is_ok());
        if std::mem::replace(&mut self.are_fresh, are_fresh) != are_fresh {
            self.change();
        }
        if is_tick && !self.is_mirror() && self.have_figures_just_stood() {
            self.keep_rows();
        }

        self.review_points(is_tick);
        self.book(now.steady);
        self.steer();
        self.look_for_contradiction(is_tick);
        self.heartbeat(is_tick);
        self.write(is_tick);
        self.pass_on_switches(is_tick);
        self.save(is_tick);
        self.report();

        if std::mem::replace(&mut self.announced, self.basis) != self.basis {
            self.commands.push(Command::Changed);
        }
        if self.horizon != horizon {
            self.commands.push(Command::Horizon(self.horizon.clone()));
            self.order(Job::JudgeAgain);
        }
        let due = self
            .steering
            .deadlines()
            .chain(self.output_writer.deadline())
            .chain(self.role.resume_at)
            .chain(self.timing.deadline());
        let due = due
            .filter(|it| *it > now.steady)
            .fold(self.next_tick, Duration::min);
        self.commands.push(Command::Wake(due));
        take(&mut self.commands)
    }

    fn apply(&mut self, event: Event) {
        match event {
            // The agent's last words, after it was displaced.
            Event::Heard { .. }
            | Event::Failed(..)
            | Event::Decided(_)
            | Event::Quota(..)
            | Event::Proved(_)
            | Event::MeterSamples(_)
            | Event::ChargeSamples(_)
            | Event::Unused(..)
                if self.is_waiting() => {}
            Event::Inputs(revision) => self.take_inputs(revision, false),
            Event::MeterSamples(rows) => self.take_meter_samples(rows),
            Event::ChargeSamples(rows) => self.take_charge_samples(rows),
            Event::Heard {
                setting,
                lacks_proof,
            } => self.hear(*setting, lacks_proof),
            Event::Opened(setting) if self.horizon.cycle.is_none() || self.is_waiting() => {
                match self
                    .viewed
                    .as_ref()
                    .is_some_and(|it| it.start == setting.start)
                {
                    true => self.horizon.note_open(&setting),
                    false => self.horizon.note(&setting),
                }
            }
            Event::Opened(_) => {}
            Event::StandBy(cause) => self.stand_by(cause),
            Event::Mirrored(entries) => self.mirror(entries),
            Event::Noted(note) => self.note_check.hear(note),
            Event::OthersSwitches(switches) => self.queue_switches(switches),
            Event::Proved(proved) => self.note(Entry::Proved(proved)),
            Event::TookOver(orders) => self.take_over(orders),
            Event::Active(incarnation, asked) => self.confirm(incarnation, asked),
            Event::Viewed(setting) => self.take_view(*setting),
            Event::Unconfirmed(is_awaited) => self.take_unconfirmed(is_awaited),
            Event::NoOtherSwitches => self.take_all_switches(),
            Event::Alone => self.role.is_alone = true,
            Event::Unheeded(ties) => self.unheeded = Some(ties),
            Event::Voids(voids) => self.steering.voids = voids,
            Event::Time(answers) => self.take_time(&answers),
            Event::Failed(checked, verdict) => self.failed = Some((*checked, verdict)),
            Event::Unverifiable(cycle) => {
                let failed = &mut self.failed;
                failed.take_if(|(it, own)| it.0.cycle == cycle && *own == ledger::Verdict::Failed);
            }
            Event::Decided(checked) => self.take_orders(*checked),
            Event::Cause(search, alarm) => self.steering.take_cause(search, &alarm),
            Event::Found(search, decision) => self.steering.take_answer(search, *decision),
            Event::Written(written, at) => self.take_written(written, at),
            Event::Drafted(drafts) => self.output_writer.take_drafts(drafts),
            Event::Saved(outcome) => {
                let saved = self.saving.under_way.take().filter(|_| outcome.is_ok());
                self.saving.saved = saved.unwrap_or(self.saving.saved);
                self.saving.failure = outcome.err();
            }
            Event::Switched(outcome) => self.take_switched(outcome),
            Event::Unused(file, Some(cause)) => drop(self.unused.insert(file, cause)),
            Event::Unused(file, None) => drop(self.unused.remove(file)),
            Event::Quota(start, used) => self.note(Entry::Quota(start, used)),
            Event::Masters(masters) => self.take_masters(masters),
            Event::Points(told) => self.take_points(&told),
            Event::OthersPoints(points) => self.take_others_points(&points),
        }
    }

    fn take_inputs(&mut self, revision: Current, is_at_start: bool) {
        // Such a tie is meant for a network that came during the stop, and not for the one before.
        let edited = take(&mut self.edited_ties);
        self.unpin(&edited);
        self.edited_ties = if revision.awaits_verdicts {
            edited
        } else {
            Vec::new()
        };
        self.follow_buses(&revision);
        let revision = self.lay_points(revision);
        let before = std::mem::replace(&mut self.revision, revision);
        if !self.is_mirror() {
            let before = Some(&before).filter(|_| !is_at_start);
            self.review_refusals(before);
            self.act_on_inputs(before);
            self.take_switches();
        }
    }

    /// A start, or a takeover, has none `before`.
    fn act_on_inputs(&mut self, before: Option<&Current>) {
        let now = self.revision.clone();
        if let Ok(inputs) = &now.value {
            let model = before.and_then(|it| it.value.as_deref().ok());
            if model.is_none_or(|it| it.figures.digest != inputs.figures.digest) {
                self.restated_at = self.now.steady;
            }
            if model.is_none() || before.is_some_and(|it| it.used != now.used) {
                self.keep_rows();
            }
            if model.is_none() || before.is_some_and(|it| !Arc::ptr_eq(&it.charges, &now.charges)) {
                self.take_charges();
            }
            self.check_pins(inputs);
        }
        self.change();
    }

    /// What counts as refused since an upgrade stays so, until that file is delivered again.
    fn review_refusals(&mut self, before: Option<&Current>) {
        let mut refusals = self.record.refusals.clone();
        refusals.retain(|name, (_, stood)| {
            let file = self.revision.files.get(name);
            before.is_none_or(|it| it.files.get(name) == file)
                && file.map(|it| Digest::of(&it.bytes)) == *stood
        });
        if refusals != self.record.refusals {
            self.note(Entry::Refusals(refusals));
        }
    }

    /// Whether a setting of that incarnation would be its first. Only then does it matter if a proof is lacking.
    pub fn is_new_to(&self, incarnation: u64) -> bool {
        !self.role.is_confirmed || self.record.writer != incarnation
    }

    fn hear(&mut self, setting: Setting, lacks_proof: bool) {
        if self.heard.as_ref() == Some(&setting) {
            return;
        }
        let (incarnation, is_live) = (setting.incarnation, setting.is_live);
        self.take_setting(setting);
        let is_first = !std::mem::replace(&mut self.role.is_confirmed, true);
        if is_first {
            self.role.mandate = Some(Mandate {
                claimed: self.now.steady,
                confirmed: None,
            });
            self.queue_own_switches();
            let was_mirrored = take(&mut self.role.was_mirrored);
            if is_live && lacks_proof && !was_mirrored {
                self.rebuild_rows();
                self.change();
            }
        }
        if self.record.writer != incarnation {
            // Releases before 0.3.0 noted no writer.
            let has_run_elsewhere = self.record.writer + 1 < incarnation
                && (self.record.writer > 0 || self.record.until.is_some());
            if self.record.until.is_none() && (lacks_proof || has_run_elsewhere) {
                self.note(Entry::Until(Some(Timestamp::MIN)));
            }
            if has_run_elsewhere {
                self.doubt_unconfirmed();
                self.booking.took_over = Some(self.now.steady);
                self.booking.is_followed &= self.config.standby.is_none();
            }
            self.note(Entry::Writer(incarnation));
        }
        if self.record.is_foreign {
            self.note(Entry::Foreign(false));
        }
    }

    /// Ties switch and cycles open while the agent is at work on an older view.
    fn take_view(&mut self, setting: Setting) {
        self.horizon.note_open(&setting);
        if self
            .viewed
            .iter()
            .any(|it| ledger::may_have_lost_switches(it.ties_revision, setting.ties_revision))
        {
            self.repeat_switches();
        }
        let is_older = |it: &Setting| {
            it.ties_revision < setting.ties_revision
                || it.ties_revision == setting.ties_revision && it.dispute != setting.dispute
        };
        let older = self.heard.clone().filter(is_older);
        self.viewed = Some(setting);
        older.into_iter().for_each(|it| self.take_setting(it));
    }

    fn take_setting(&mut self, mut setting: Setting) {
        self.viewed
            .iter()
            .for_each(|it| setting.take_newer_ties(it));
        self.horizon.note(&setting);
        let noticed = &mut self.readings.noticed;
        for (id, tie) in &setting.ties {
            if noticed.get(id).is_none_or(|it| it.0 != tie.revision) {
                noticed.insert(id.clone(), (tie.revision, self.now.steady));
            }
        }
        if self.heard.replace(setting.clone()).is_none_or(|it| {
            (it.start, it.is_live, it.ties) != (setting.start, setting.is_live, setting.ties)
                || it.dispute != setting.dispute
        }) {
            self.keep_rows();
            self.watch_clock();
            self.change();
        }
    }

    fn have_figures_just_stood(&self) -> bool {
        let stood = self.now.steady - self.restated_at;
        stood >= PERIOD.unsigned_abs()
            && self
                .revision
                .value
                .iter()
                .any(|it| !self.record.recall.is_for(it))
    }

    fn keep_rows(&mut self) {
        let Ok(inputs) = &self.revision.value else {
            return;
        };
        let have_stood = self.now.steady - self.restated_at >= PERIOD.unsigned_abs();
        let start = self.heard.as_ref().map(|it| it.start);
        let forecasts = (&**inputs, &self.revision.forecasts[..]);
        for entry in self.record.recall.keep(forecasts, start, have_stood) {
            self.note(entry);
        }
    }

    /// For a record that may be an old one. The kept forecasts have the rows, though not their figures.
    fn rebuild_rows(&mut self) {
        self.note(Entry::Sheets(Vec::new()));
        self.keep_rows();
    }

    fn change(&mut self) {
        self.basis += 1;
        self.changed_at.get_or_insert(self.now.steady);
    }

    fn order(&mut self, job: Job) {
        self.commands.push(Command::Do(job));
    }

    /// The only way in which the record changes.
    fn note(&mut self, entry: Entry) {
        self.record.apply(entry.clone());
        self.saving.waiting.push(entry);
        self.saving.noted += 1;
    }

    /// Nothing waits for it, so a slow disk holds up no withdrawal.
    fn save(&mut self, is_tick: bool) {
        let saving = &mut self.saving;
        if saving.saved < saving.noted
            && saving.under_way.is_none()
            && (is_tick || saving.failure.is_none())
        {
            saving.under_way = Some(saving.noted);
            let job = Job::Save(take(&mut saving.waiting), self.record.clone().into());
            self.order(job);
        }
    }

    pub fn basis(&self) -> u64 {
        self.basis
    }

    pub fn revision(&self) -> Current {
        self.revision.clone()
    }
}
