//! When the leader last heard of each area.
//!
//! Its clock runs only while a majority tells it what they hear. So no restart, election, pause or
//! partition of the replicas counts as an area's silence. The next leader goes on from this one's
//! count. After a break, it first listens for itself.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::{Attendance, Ledger, Pulse, Start};
use protocol::calls::HEARTBEAT;
use tokio::time::Instant;

use super::BREAK;
use super::notes::Notes;

const SILENT_AFTER: Duration = Duration::from_mins(1);
/// Time for an area to lose a heartbeat with its replica, and then another while it finds the next.
const VACANT_AFTER: Duration = HEARTBEAT.saturating_mul(4);
/// A waiting copy asks every second. The active one raises its alarm after as long.
const STANDBY_GONE_AFTER: Duration = Duration::from_secs(15);
/// Another leader may have heard an area since an old count, so that stands for no more than this.
const OLD_COUNT: Duration = SILENT_AFTER.saturating_sub(VACANT_AFTER);

/// How long each area that has missed a heartbeat has gone unheard.
pub type Silences = BTreeMap<String, (Pulse, Duration)>;

#[derive(Default)]
pub struct Register {
    /// When it last counted, or was told the leader's count.
    counted_at: Option<Instant>,
    /// For the lines that it has yet to make.
    inherited: Silences,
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
    /// When the leader learnt of either. The count moves by whole rounds, and so dates a late note too early.
    told_at: Instant,
    standby_heard: Option<Duration>,
    /// How long it had gone unheard by `since`.
    inherited: Duration,
    /// As the ledger has it.
    is_silent: bool,
}

impl Line {
    fn unheard_for(&self, now: Duration) -> Duration {
        (self.heard).map_or(now - self.since + self.inherited, |heard| now - heard)
    }
}

impl Register {
    pub fn following(inherited: Silences) -> Self {
        Self {
            counted_at: Some(Instant::now()),
            inherited,
            ..Self::default()
        }
    }

    /// Goes on from a count from before its start.
    pub fn resume(&mut self, count: Silences) {
        self.join(aged(count));
    }

    pub fn silences(&self) -> Silences {
        let missed = self.areas.iter().filter_map(|(area, line)| {
            let unheard = line.unheard_for(self.listened);
            // Leaders may change faster than that.
            let has_missed = unheard > 2 * HEARTBEAT || line.heard.is_none();
            (has_missed && !line.is_silent).then(|| (area.clone(), (line.pulse, unheard)))
        });
        let all = missed.chain(self.inherited.clone()).collect();
        match self.has_counted_within(BREAK) {
            true => all,
            false => aged(all),
        }
    }

    fn has_counted_within(&self, limit: Duration) -> bool {
        self.counted_at.is_some_and(|it| it.elapsed() <= limit)
    }

    /// It may have missed heartbeats, so it stands where a new leader would.
    fn listen_anew(&mut self) {
        *self = Self {
            counted_at: self.counted_at,
            ..Self::following(self.silences())
        };
    }

    /// Takes in a follower's count, since this replica's own may have been lost with its disk.
    pub fn join(&mut self, count: Silences) {
        for (area, (pulse, unheard)) in count {
            match self.areas.get_mut(&area) {
                Some(line) if line.pulse == pulse => {
                    let before = unheard.saturating_sub(self.listened - line.since);
                    line.inherited = line.inherited.max(before);
                }
                Some(_) => {}
                None => {
                    let own = self.inherited.get(&area).filter(|it| it.0 == pulse);
                    let most = own.map_or(unheard, |it| it.1.max(unheard));
                    self.inherited.insert(area, (pulse, most));
                }
            }
        }
    }

    pub fn hear(&mut self, notes: Notes) {
        if notes.follow_a_rivals {
            self.listen_anew();
        }
        for (area, incarnation) in notes.heard {
            let counted = self.inherited.get(&area).map(|it| it.0.incarnation);
            if counted == incarnation {
                self.inherited.remove(&area);
            }
            if let Some(line) = self.areas.get_mut(&area)
                && (!line.is_claimed || incarnation == Some(line.pulse.incarnation))
            {
                (line.heard, line.told_at) = (Some(self.listened), Instant::now());
            }
        }
    }

    pub fn may_take_over(&mut self, start: &Start) -> bool {
        let is_fresh = self.has_counted_within(BREAK);
        let line = self.areas.get_mut(&start.area);
        let Some(line) = line.filter(|it| it.pulse.incarnation == start.previous) else {
            return false;
        };
        line.standby_heard = Some(self.listened);
        is_fresh
            && line.told_at.elapsed() > VACANT_AFTER
            && self.listened - line.heard.unwrap_or(line.since) > VACANT_AFTER
    }

    /// Counts this much more listening, and gives what the ledger doesn't know yet.
    pub fn advance(&mut self, listened: Duration, ledger: &Ledger) -> Vec<Attendance> {
        if !self.has_counted_within(BREAK) {
            self.listen_anew();
        }
        let inherited = std::mem::take(&mut self.inherited);
        self.counted_at = Some(Instant::now());
        self.listened += listened;
        let (now, mut found) = (self.listened, Vec::new());
        for (area, pulse, presence) in ledger.roll() {
            let line = self.areas.get_mut(area);
            let Some(line) = line.filter(|it| it.pulse.incarnation == pulse.incarnation) else {
                let before = inherited.get(area).filter(|it| it.0 == pulse);
                let line = Line {
                    pulse,
                    is_claimed: presence.is_claimed,
                    since: now,
                    heard: None,
                    told_at: Instant::now(),
                    standby_heard: None,
                    inherited: before.map_or(Duration::ZERO, |it| it.1 + listened),
                    is_silent: presence.silent_since.is_some(),
                };
                self.areas.insert(area.clone(), line);
                continue;
            };
            if std::mem::replace(&mut line.pulse, pulse) != pulse {
                (line.heard, line.told_at) = (Some(now), Instant::now());
            }
            // What an earlier leader found stands, until this one knows better.
            let was = (presence.silent_since.is_some(), presence.has_standby);
            line.is_silent = was.0;
            let is_silent = (was.0 && line.heard.is_none()) || line.unheard_for(now) > SILENT_AFTER;
            let has_standby = (was.1 || line.standby_heard.is_some())
                && now - line.standby_heard.unwrap_or(line.since) <= STANDBY_GONE_AFTER;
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

fn aged(mut count: Silences) -> Silences {
    count.values_mut().for_each(|it| it.1 = it.1.min(OLD_COUNT));
    count
}
