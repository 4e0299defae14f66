//! Until when some master is known to have been linked without a break.
//!
//! A connection that is cut stays open until a timer runs out, and its master may connect again before that. So each
//! vouches only for the time from its start to its last frame.

use std::collections::HashMap;
use std::time::{Duration, Instant};

/// A shorter break isn't booked by an area either.
const BREAK: Duration = Duration::from_secs(3);
/// A break is reported for this long, even if it is over, so that every area books it.
const NOTICE: Duration = Duration::from_secs(6);

#[derive(Default)]
pub struct Attendance {
    /// When each present master started data transfer.
    started: HashMap<u64, Instant>,
    heard_at: Option<Instant>,
    /// When the present break was first reported.
    reported_at: Option<Instant>,
}

impl Attendance {
    pub fn hear(&mut self, master: u64, now: Instant) {
        let started = *self.started.entry(master).or_insert(now);
        if self.follows_on(started) || self.is_break_reported(now) {
            self.heard_at = Some(now);
        }
    }

    pub fn dismiss(&mut self, master: u64) {
        if self
            .started
            .remove(&master)
            .is_some_and(|it| self.follows_on(it))
        {
            self.reported_at = None;
        }
    }

    /// Whether a master is linked, and how long ago one was last heard before any break that is yet to be booked.
    pub fn report(&mut self, now: Instant) -> (bool, Option<Duration>) {
        if self.is_break_reported(now) {
            self.heard_at = self.started.values().copied().max().or(self.heard_at);
        }
        let is_linked = self.is_linked();
        if !is_linked {
            self.reported_at.get_or_insert(now);
        }
        (
            is_linked,
            self.heard_at.map(|it| now.saturating_duration_since(it)),
        )
    }

    fn follows_on(&self, started: Instant) -> bool {
        self.heard_at.is_none_or(|it| started <= it + BREAK)
    }

    fn is_linked(&self) -> bool {
        self.started.values().any(|it| self.follows_on(*it))
    }

    fn is_break_reported(&self, now: Instant) -> bool {
        !self.is_linked() && self.reported_at.is_some_and(|it| now >= it + NOTICE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Master 0 speaks at these seconds, and is dismissed at 15. Master 1 speaks from `second` on.
    fn unlinked_seconds(first: &[u64], second: u64) -> Vec<u64> {
        let (mut all, origin) = (Attendance::default(), Instant::now());
        Vec::from_iter((0..40).filter(|&at| {
            let now = origin + Duration::from_secs(at);
            if first.contains(&at) {
                all.hear(0, now);
            }
            if at == 15 {
                all.dismiss(0);
            }
            if at >= second {
                all.hear(1, now);
            }
            !all.report(now).0
        }))
    }

    #[test]
    fn only_time_that_no_master_vouches_for_is_a_break() {
        assert_eq!(unlinked_seconds(&[0], 10), Vec::from_iter(15..21));
        assert_eq!(unlinked_seconds(&[0], 30), Vec::from_iter(15..30));
        assert_eq!(unlinked_seconds(&[0, 12], 10), [0_u64; 0]);
        assert_eq!(unlinked_seconds(&[0, 14], 16), [15]);
    }
}
