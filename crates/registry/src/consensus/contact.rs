//! When a follower last heard from its leader, and how long a silence it puts up with.
//!
//! A fixed time would be too long for a quiet cluster, or too short for a busy machine or a lossy
//! link. So it follows the longest gap between the leader's messages that has been seen lately.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::Instant;

use super::{LEASE, Vote, ballot_of};

/// Long enough for TCP's timer to send a lost heartbeat again.
const LEAST_PATIENCE: Duration = Duration::from_millis(320);
/// Patience is twice the longest gap, and this.
const MARGIN: Duration = Duration::from_millis(100);
/// A gap counts for half as much after this long.
const HALF_LIFE: Duration = Duration::from_mins(2);

pub struct Contact(Mutex<Heard>);

struct Heard {
    leader: Option<Vote>,
    at: Instant,
    /// The longest recent gap, as of `at`.
    longest: Duration,
}

impl Heard {
    fn patience(&self) -> Duration {
        (2 * self.longest + MARGIN).clamp(LEAST_PATIENCE, LEASE)
    }

    /// Starts the silence afresh. It `counts` as a gap if the same leader was there all along.
    fn reset(&mut self, counts: bool) {
        let now = Instant::now();
        let gap = now - std::mem::replace(&mut self.at, now);
        let fading = 0.5_f64.powf(gap.div_duration_f64(HALF_LIFE));
        self.longest = self.longest.mul_f64(fading);
        // A longer one is an outage, which says nothing of the next gap.
        if counts && gap < LEASE {
            self.longest = self.longest.max(gap);
        }
    }
}

impl Contact {
    pub fn new() -> Self {
        Self(Mutex::new(Heard {
            leader: None,
            at: Instant::now(),
            longest: Duration::ZERO,
        }))
    }

    /// Notes a message from a leader, unless a later one is known.
    pub fn hear(&self, leader: Vote) {
        let mut heard = self.heard();
        let known = heard.leader.as_ref().map(ballot_of);
        if known <= Some(ballot_of(&leader)) {
            heard.reset(known == Some(ballot_of(&leader)));
            heard.leader = Some(leader);
        }
    }

    /// Notes that this process has stood still, so the leader's messages may be waiting unread.
    pub fn excuse(&self) {
        self.heard().reset(true);
    }

    pub fn patience(&self) -> Duration {
        self.heard().patience()
    }

    /// The last leader heard, and when it is to be given up.
    pub fn deadline(&self) -> (Option<Vote>, Instant) {
        let heard = self.heard();
        (heard.leader, heard.at + heard.patience())
    }

    fn heard(&self) -> MutexGuard<'_, Heard> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
