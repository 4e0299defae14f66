//! Notices that the process was paused. A request that it reads just afterwards may have waited throughout.

use std::time::{Duration, Instant, SystemTime};

/// A longer time between two beats is a pause, and what has waited is read within as long again.
const PAUSE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Pulse {
    last: Option<Instant>,
    /// When the last pause began and ended.
    pause: Option<[Instant; 2]>,
}

impl Pulse {
    pub fn beat(&mut self, now: Instant) {
        self.pause = self.pause_before(now);
        self.last = Some(now);
    }

    fn pause_before(&self, now: Instant) -> Option<[Instant; 2]> {
        let new = self.last.filter(|it| now > *it + PAUSE).map(|it| [it, now]);
        new.or(self.pause.filter(|it| now <= it[1] + PAUSE))
    }

    /// The earliest that a request may have come.
    pub fn earliest(&self, now: Instant, read: SystemTime) -> SystemTime {
        self.pause_before(now)
            .map_or(read, |it| read - (now - it[0]))
    }
}

#[test]
fn only_a_request_that_is_read_just_after_a_pause_may_have_waited() {
    let (mut pulse, began, read) = (Pulse::default(), Instant::now(), SystemTime::now());
    for (second, waited) in [(0, 0), (1, 0), (9, 8), (10, 9), (11, 10), (12, 0)] {
        let [now, waited] = [second, waited].map(Duration::from_secs);
        assert_eq!(pulse.earliest(began + now, read), read - waited);
        pulse.beat(began + now);
    }
}
