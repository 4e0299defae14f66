//! When the leader last heard of each area.
//!
//! Its clock starts when it is elected, and runs only while a majority tells it what they hear. So no
//! restart, election, pause or partition of the replicas counts as an area's silence.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::{Attendance, Ledger, Pulse, Start};
use protocol::calls::HEARTBEAT;

use super::Heard;

const SILENT_AFTER: Duration = Duration::from_mins(1);
/// Time for an area to lose a heartbeat with its replica, and then another while it finds the next.
const VACANT_AFTER: Duration = HEARTBEAT.saturating_mul(4);
/// A waiting copy asks every second. The active one raises its alarm after as long.
const STANDBY_GONE_AFTER: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Register {
    listened: Duration,
    areas: BTreeMap<String, Line>,
}

struct Line {
    pulse: Pulse,
    /// Only its heartbeats count, since a waiting copy makes calls too.
    is_claimed: bool,
    /// When this leader first knew of the incarnation.
    since: Duration,
    heard: Option<Duration>,
    standby_heard: Option<Duration>,
}

impl Register {
    pub fn hear(&mut self, heard: Heard) {
        for (area, incarnation) in heard {
            if let Some(line) = self.areas.get_mut(&area)
                && (!line.is_claimed || incarnation == Some(line.pulse.incarnation))
            {
                line.heard = Some(self.listened);
            }
        }
    }

    pub fn may_take_over(&mut self, start: &Start) -> bool {
        let line = self.areas.get_mut(&start.area);
        let Some(line) = line.filter(|it| it.pulse.incarnation == start.previous) else {
            return false;
        };
        line.standby_heard = Some(self.listened);
        self.listened - line.heard.unwrap_or(line.since) > VACANT_AFTER
    }

    /// Counts this much more listening, and gives what the ledger doesn't know yet.
    pub fn advance(&mut self, listened: Duration, ledger: &Ledger) -> Vec<Attendance> {
        self.listened += listened;
        let (now, mut found) = (self.listened, Vec::new());
        for (area, pulse, presence) in ledger.roll() {
            let line = self.areas.get_mut(area);
            let Some(line) = line.filter(|it| it.pulse.incarnation == pulse.incarnation) else {
                let line = Line {
                    pulse,
                    is_claimed: presence.is_claimed,
                    since: now,
                    heard: None,
                    standby_heard: None,
                };
                self.areas.insert(area.clone(), line);
                continue;
            };
            if std::mem::replace(&mut line.pulse, pulse) != pulse {
                line.heard = Some(now);
            }
            // What an earlier leader found stands, until this one knows better.
            let is_there = |heard: Option<Duration>, limit, was_there: bool| {
                (heard.is_some() || was_there) && now - heard.unwrap_or(line.since) <= limit
            };
            let was = (presence.silent_since.is_some(), presence.has_standby);
            let is_silent = !is_there(line.heard, SILENT_AFTER, !was.0);
            let has_standby = is_there(line.standby_heard, STANDBY_GONE_AFTER, was.1);
            if (is_silent, has_standby) != was {
                found.push(Attendance {
                    area: area.clone(),
                    pulse,
                    is_silent,
                    has_standby,
                });
            }
        }
        found
    }
}
