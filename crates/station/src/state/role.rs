//! Whether this copy runs the area: waiting for another, taking over, and carrying on unconfirmed.

use std::sync::Arc;
use std::time::Duration;

use agent::Setting;
use jiff::Timestamp;

use super::{State, booking, stores};
use crate::clock::TOLERANCE;
use crate::inputs::Switch;
use crate::record::{Entry, Orders, Record};
use crate::telecontrol::Mandate;

/// How long a start waits for the registry, before it goes by what its record has heard.
const OUT_OF_TOUCH: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Role {
    /// Whether it is one of two copies.
    pub is_paired: bool,
    /// Whether its pool has no machine for the other.
    pub is_alone: bool,
    /// Why another copy of the area is active.
    pub standby: Option<String>,
    /// Whether that one has shipped its record, unless this one has since run the area.
    pub was_mirrored: bool,
    /// Whether the registry has made this copy the active one.
    pub is_confirmed: bool,
    /// When it did, and last bore that out, by the boot clock.
    pub mandate: Option<Mandate<Duration>>,
    /// When to stop waiting for that.
    pub resume_at: Option<Duration>,
    /// Whether the other copy may have had switches of which this one knows nothing.
    pub may_lack_switches: bool,
    /// Whether the registry may have lost those, too.
    pub withholds: bool,
}

impl Role {
    /// A copy of a record must not write under its original's incarnation.
    pub fn new(is_paired: bool, is_original: bool, record: &Record, now: Duration) -> Self {
        let has_run = is_original && !record.is_foreign && record.writer > 0;
        Self {
            may_lack_switches: is_paired && !has_run,
            is_paired,
            resume_at: is_original.then_some(now + OUT_OF_TOUCH),
            ..Self::default()
        }
    }
}

fn as_repeat(switch: &Switch) -> Switch {
    Switch {
        is_receipt: true,
        ..switch.clone()
    }
}

impl State {
    pub fn is_waiting(&self) -> bool {
        self.role.standby.is_some()
    }

    /// Whether it can't do its work, for a cause that the other machine need not share.
    pub fn is_unfit(&self) -> bool {
        let mut failures = self
            .output_writer
            .failures
            .iter()
            .chain([&self.saving.failure]);
        failures.any(Option::is_some)
            || self.has_missed_input()
            || self.role.withholds
            || self.revision.refused.contains_key("folder")
    }

    /// Whether only the active copy changes the record.
    pub(super) fn is_mirror(&self) -> bool {
        self.is_waiting() && self.role.was_mirrored
    }

    /// The incarnation that it runs the area as, though it may be out of touch.
    pub fn runs_as(&self) -> Option<u64> {
        self.heard.as_ref().map(|it| it.incarnation)
    }

    /// As [`Record::writer`].
    pub fn last_writer(&self) -> u64 {
        self.record.writer
    }

    /// Its times count back from `then`.
    pub fn mandate(&self, then: Duration) -> Option<Mandate<Duration>> {
        Some(self.role.mandate?.map(|it| then.saturating_sub(it)))
    }

    /// As [`Record::is_foreign`].
    pub fn is_foreign(&self) -> bool {
        self.record.is_foreign
    }

    pub fn record(&self) -> Record {
        self.record.clone()
    }

    pub(super) fn mirror(&mut self, entries: Vec<Entry>) {
        if self.is_waiting() {
            self.role.was_mirrored = true;
            // Its own config may have a new tie before the other's does.
            let mut added = self.record.added_ties.clone();
            added.retain(|tie| self.config.ties.iter().any(|it| it.tie == *tie));
            let is_whole = matches!(entries.first(), Some(Entry::Afresh));
            for mut entry in entries.into_iter().filter(|it| !it.is_local()) {
                match &mut entry {
                    Entry::Switches(queue) => self.drop_own_switches(queue),
                    Entry::Points(points) => *points = self.mirrored_points(points, is_whole),
                    _ => {}
                }
                self.note(entry);
            }
            if !added.is_subset(&self.record.added_ties) {
                self.note(Entry::AddedTies(&added | &self.record.added_ties));
            }
        }
    }

    /// Those that 0.5.0 was given as a standby. They may be old, so they go as repeats do.
    pub fn own_switches(&self) -> Vec<Switch> {
        self.record.own_switches.iter().map(as_repeat).collect()
    }

    /// The active copy has queued these.
    fn drop_own_switches(&mut self, queue: &[Switch]) {
        let mut own = self.record.own_switches.clone();
        own.retain(|it| !queue.contains(&as_repeat(it)));
        if own != self.record.own_switches {
            self.note(Entry::OwnSwitches(own));
        }
    }

    pub(super) fn stand_by(&mut self, cause: String) {
        if self.role.standby.replace(cause).is_none() {
            self.role.may_lack_switches |= self.role.is_paired && self.role.is_confirmed;
            (self.role.is_confirmed, self.role.resume_at) = (false, None);
            (self.heard, self.failed, self.role.mandate) = (None, None, None);
            self.unused.clear();
            self.steering.let_go(self.now.steady);
            self.note(Entry::Foreign(true));
            self.change();
        }
    }

    /// It is a restart, but for the files: those that the plant follows are not this copy's.
    pub(super) fn take_over(&mut self, opened: Vec<Arc<Orders>>) {
        (self.role.standby, self.record.orders) = (None, opened);
        let now = self.now.steady;
        self.steering.resume(&self.record, now);
        self.booking = booking::Booking::new(now, false, false);
        self.readings = stores::Readings::of(&self.record);
        self.queue_own_switches();
        self.switching.resume(&self.record);
        if self.role.was_mirrored {
            // The other may have run on after it last shipped its record.
            self.role.may_lack_switches = true;
        }
        self.take_inputs(self.revision.clone(), true);
    }

    /// Goes on as the last process would have, had it been cut off.
    pub(super) fn resume_unconfirmed(&mut self) {
        let now = self.now;
        let due = self.role.resume_at.take_if(|it| now.steady >= *it);
        let remembered = self.record.heard.clone().zip(self.record.until);
        let Some((heard, until)) = remembered.filter(|_| due.is_some() && self.heard.is_none())
        else {
            return;
        };
        let mut clock = self.horizon.clock;
        if !clock.is_set() {
            clock = heard.1.after_restart(until, now);
        }
        if clock.time(now) + TOLERANCE >= until {
            self.horizon.clock = clock;
            self.timing.stop_waiting(now.steady);
            self.date_readings();
            self.take_setting(Setting {
                // The record may be an old one, so any period may have had outputs.
                reported: Some((u64::MAX, Timestamp::MIN)),
                ..heard.0.clone()
            });
        }
    }
}
