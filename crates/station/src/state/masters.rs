//! Books the time in which no master gets the outputs as a gap, since the plant then follows none.
//!
//! That begins once a gateway has had a master, and lasts until it runs without outputs, whatever becomes of this
//! process. Many gateways only bring readings, to a plant that follows the files.
//!
//! Only the gateway that carried the outputs can say so, and it is known by its machine and its state folder or
//! points file. One elsewhere with the same rows may be a second that only brings readings.

use std::cmp::Ordering;
use std::time::Duration;

use grid::PERIOD;
use jiff::{Timestamp, ToSpan};

use super::State;
use crate::record::{Control, Entry};
use crate::telecontrol::Masters;

/// A gateway that hasn't looked for this long has no valid outputs.
const SILENCE: Duration = Duration::from_secs(3);
/// Each booking may cost a summary, so a gap grows by this much at a time.
const STRIDE: Duration = Duration::from_mins(1);

pub struct Contact {
    /// When a gateway last said that it had a master, by the boot clock.
    linked_at: Duration,
    /// When a master was last heard, likewise.
    heard_at: Option<Duration>,
}

impl State {
    pub(super) fn take_masters(&mut self, masters: Masters) {
        if !self.is_booking() {
            return;
        }
        if !masters.has_outputs {
            // The others may be gone for good. One that has had a master says so again.
            let carriers = &self.record.carriers;
            if carriers.has(&masters.gateway) || carriers.has(&masters.points_file) {
                if let Some(lost) = self.record.control.filter(|it| it.is_lost) {
                    self.book_loss(lost.settled_until, false);
                }
                let emptied = self.record.carriers.emptied(self.record.writer);
                self.note(Entry::Carriers(emptied));
            }
            return;
        }
        let now = self.now.steady;
        let heard_at = masters.silent_for.map(|it| now.saturating_sub(it));
        if heard_at.is_none() && self.record.carriers.is_empty() {
            return;
        }
        self.add_to_carriers(&masters.gateway);
        self.add_to_carriers(&masters.points_file);
        let Some(heard_at) = heard_at else {
            return;
        };
        let (control, contact) = (self.record.control, self.contact());
        let is_later = contact.heard_at.is_none_or(|it| heard_at > it + SILENCE);
        if masters.is_linked {
            contact.linked_at = now;
        }
        if control.is_none_or(|it| masters.is_linked && !it.is_lost && is_later) {
            contact.heard_at = Some(heard_at);
            self.note_control(self.time_at(heard_at), false);
        }
    }

    fn add_to_carriers(&mut self, name: &str) {
        let carriers = &self.record.carriers;
        if !carriers.has(name) {
            self.note(Entry::Carriers(carriers.with(name, self.record.writer)));
        }
    }

    pub(super) fn review_masters(&mut self) {
        let is_booking = self.is_booking();
        let noted = &mut self.note_check.note.carriers;
        match self.record.carriers.cmp(noted) {
            Ordering::Greater => noted.clone_from(&self.record.carriers),
            Ordering::Less if is_booking => {
                let later = noted.clone();
                self.note(Entry::Carriers(later));
            }
            _ => {}
        }
        if !is_booking || self.record.carriers.is_empty() {
            self.point_overlay.masters = None;
            return;
        }
        let (now, linked_at) = (self.time(), self.contact().linked_at);
        let Some(control) = self.record.control else {
            // Whatever a lost record had is a gap already.
            return self.note_control(now, false);
        };
        let (since, is_lost) = (control.settled_until, self.now.steady > linked_at + SILENCE);
        let has_grown = is_lost && now.duration_since(since).unsigned_abs() >= STRIDE;
        if is_lost && !control.is_lost {
            tracing::warn!("no gateway passes the outputs to a master, so the stores may idle");
        }
        if control.is_lost != is_lost || has_grown {
            self.book_loss(since, is_lost);
        }
    }

    fn contact(&mut self) -> &mut Contact {
        self.point_overlay.masters.get_or_insert(Contact {
            // Some gateway may have one, and is given time to say so.
            linked_at: self.now.steady,
            heard_at: None,
        })
    }

    fn book_loss(&mut self, since: Timestamp, lasts: bool) {
        let (now, account) = (self.time(), &self.record.account);
        // A store that was told to do nothing did that either way.
        let starts = since
            .series(PERIOD.as_secs().seconds())
            .take_while(|it| *it < now);
        let parts = starts.map(|it| it..now.min(it + PERIOD));
        let parts = parts.filter(|it| account.has_gains(it.clone()));
        if let Some(gap) = parts.reduce(|first, last| first.start..last.end) {
            let ends = account.gaps.iter().map(|it| it.end.min(now));
            self.add_gap(gap.start..ends.fold(gap.end, Timestamp::max));
        }
        self.note_control(now, lasts);
    }

    fn note_control(&mut self, settled_until: Timestamp, is_lost: bool) {
        self.note(Entry::Control(Control {
            settled_until,
            is_lost,
        }));
    }
}
