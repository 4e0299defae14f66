//! Books the time in which no gateway has a master as a gap, since the plant then follows no outputs.
//!
//! That begins once a gateway has had one. Many only bring readings, to a plant that follows the files.

use std::time::Duration;

use jiff::Timestamp;

use super::State;
use crate::station::telecontrol::Masters;

/// A gateway that hasn't looked for this long has no valid outputs.
const SILENCE: Duration = Duration::from_secs(3);
/// Each booking may cost a summary, so a gap grows by this much at a time.
const STRIDE: Duration = Duration::from_mins(1);

pub struct Contact {
    /// When a gateway last said that it had a master, by the boot clock.
    linked_at: Duration,
    /// When a master was last heard, likewise.
    heard_at: Duration,
    /// The time then, or the end of the gap that is booked. A machine that sleeps misses some of it.
    settled_until: Timestamp,
    is_lost: bool,
}

impl State {
    pub(super) fn take_masters(&mut self, masters: Masters) {
        let heard_at = self.now.steady.saturating_sub(masters.silent_for);
        let time = self.time_at(heard_at);
        let contact = self.switchyard.masters.get_or_insert(Contact {
            // Another gateway may have one, and is given time to say so.
            linked_at: self.now.steady,
            heard_at,
            settled_until: time,
            is_lost: false,
        });
        if !masters.is_linked {
            return;
        }
        contact.linked_at = self.now.steady;
        if !contact.is_lost && heard_at > contact.heard_at + SILENCE {
            (contact.heard_at, contact.settled_until) = (heard_at, time);
        }
    }

    pub(super) fn review_masters(&mut self) {
        let now = self.time();
        if !self.is_booking() {
            self.switchyard.masters = None;
        }
        let Some(contact) = &mut self.switchyard.masters else {
            return;
        };
        let (since, is_lost) = (
            contact.settled_until,
            self.now.steady > contact.linked_at + SILENCE,
        );
        let has_grown = is_lost && now.duration_since(since).unsigned_abs() >= STRIDE;
        if std::mem::replace(&mut contact.is_lost, is_lost) != is_lost || has_grown {
            contact.settled_until = now;
            // A store that was told to do nothing did that either way.
            if self.record.account.has_gains(since..now) {
                self.add_gap(since..now);
            }
        }
    }
}
