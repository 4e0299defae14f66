//! Which copy of an area to go by, for how long, and what time it is there.

use std::sync::Arc;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use station::telecontrol::Picture;

/// How long an answer counts, from when it was asked for. So one that was held up on its way, or while
/// the gateway was paused, vouches for nothing.
pub const LEASE: Duration = Duration::from_secs(3);

/// One copy's answer.
#[derive(Clone)]
pub struct Sight {
    pub copy: usize,
    pub picture: Arc<Picture>,
    /// When the request was sent, and when it came by the area's clock.
    pub asked: (Instant, Timestamp),
}

#[derive(Clone)]
enum Contact {
    Untried,
    Lost,
    Seen(Sight),
}

pub struct Copies {
    contacts: Vec<Contact>,
    /// The highest incarnation ever seen. A copy that is cut off goes on under a lower one.
    pub highest: u64,
    /// The last `asked` of an active copy.
    clock: (Instant, Timestamp),
    /// Until then, it goes by this machine's clock.
    pub has_told_time: bool,
}

impl Copies {
    pub fn new(count: usize, highest: u64, clock: (Instant, Timestamp)) -> Self {
        Self {
            contacts: vec![Contact::Untried; count],
            highest: if count > 1 { highest } else { 0 },
            clock,
            has_told_time: false,
        }
    }

    /// `None` says that the copy didn't answer.
    pub fn see(&mut self, copy: usize, sight: Option<Sight>, now: Instant) {
        // A lone copy's number may fall, after a restore of the registry.
        if let Some(sight) = sight.as_ref().filter(|_| self.contacts.len() > 1) {
            self.highest = self.highest.max(sight.picture.incarnation.unwrap_or(0));
        }
        self.contacts[copy] = sight.map_or(Contact::Lost, Contact::Seen);
        if let Some(active) = self.active(now) {
            (self.clock, self.has_told_time) = (active.asked, true);
        }
    }

    pub fn active(&self, now: Instant) -> Option<&Sight> {
        let mut found = None;
        for contact in &self.contacts {
            match contact {
                // It may have a higher number.
                Contact::Untried => return None,
                Contact::Seen(sight)
                    if sight.picture.incarnation >= Some(self.highest)
                        && now < sight.asked.0 + LEASE =>
                {
                    found = found.or(Some(sight));
                }
                _ => {}
            }
        }
        found
    }

    /// Never behind the area's own clock, and ahead only by the time that a request took to get there.
    pub fn time(&self, now: Instant) -> Timestamp {
        self.clock.1 + now.saturating_duration_since(self.clock.0)
    }
}
