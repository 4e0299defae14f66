//! The areas that have called this replica since a leader last asked.

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{BREAK, Heard, ROUND};
use crate::rule::ReplicaId;

#[derive(Serialize, Deserialize)]
pub struct Notes {
    pub heard: Heard,
    /// Another leader took the notes before these.
    pub follow_a_rivals: bool,
}

pub struct Notebook {
    heard: Heard,
    taken_by: Option<ReplicaId>,
    taken_at: Instant,
    stale_until: Instant,
}

impl Notebook {
    pub fn new() -> Self {
        Self {
            heard: Heard::new(),
            taken_by: None,
            taken_at: Instant::now(),
            stale_until: Instant::now(),
        }
    }

    pub fn hear(&mut self, area: &str, incarnation: Option<u64>) {
        if Instant::now() < self.stale_until {
            return;
        }
        match self.heard.get_mut(area) {
            Some(highest) => *highest = incarnation.max(*highest),
            None => _ = self.heard.insert(area.into(), incarnation),
        }
    }

    pub fn has_heartbeat(&self, area: &str, incarnation: u64) -> bool {
        self.heard.get(area) == Some(&Some(incarnation))
    }

    /// After a break the notes may be of any age, so it gives none. That lasts a round, in which a
    /// process that was paused reads the calls that waited in its sockets.
    pub fn hand_to(&mut self, leader: ReplicaId) -> Option<Notes> {
        let (now, heard) = (Instant::now(), std::mem::take(&mut self.heard));
        if now - std::mem::replace(&mut self.taken_at, now) > BREAK {
            self.stale_until = now + ROUND;
        }
        (now >= self.stale_until).then(|| Notes {
            heard,
            follow_a_rivals: self.taken_by.replace(leader).is_some_and(|it| it != leader),
        })
    }
}
