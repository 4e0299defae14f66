//! When the leader last heard of each area.
//!
//! Its clock runs only while a majority tells it what they hear. So no restart, election, pause or
//! partition of the replicas counts as an area's silence. The next leader goes on from this one's
//! count. After a break, it first listens for itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::{Attendance, Ledger, Pulse, Start};
use protocol::calls::HEARTBEAT;
use serde::{Deserialize, Serialize};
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

/// If it were resumed, a longer count could silence a client that calls every 30 s.
const HARMLESS: Duration = Duration::from_secs(20);

/// Of each area that has missed a heartbeat, or has ended a spell.
pub type Silences = BTreeMap<String, (Pulse, Silence)>;

/// Of two with one pulse, the greater stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Silence {
    /// How many long ones have ended before it. A replica that was away may still hold their counts.
    pub spell: u64,
    pub unheard: Duration,
}

impl Silence {
    fn end(&mut self) {
        self.spell += u64::from(std::mem::take(&mut self.unheard) > HARMLESS);
    }
}

#[derive(Default)]
pub struct Register {
    /// When it last counted, or was told the leader's count.
    counted_at: Option<Instant>,
    /// For the lines that it has yet to make.
    inherited: Silences,
    /// Those of them that have called. Only the ledger can say whether that counts.
    called: BTreeSet<String>,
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
    spell: u64,
    /// As the ledger has it.
    is_silent: bool,
}

impl Line {
    fn unheard_for(&self, now: Duration) -> Duration {
        (self.heard).map_or(now - self.since + self.inherited, |heard| now - heard)
    }

    fn hear(&mut self, now: Duration) {
        self.spell += u64::from(self.is_silent || self.unheard_for(now) > HARMLESS);
        (self.heard, self.told_at) = (Some(now), Instant::now());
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
            let counts = has_missed && !line.is_silent;
            let silence = Silence {
                spell: line.spell,
                unheard: if counts { unheard } else { Duration::ZERO },
            };
            (counts || line.spell > 0).then(|| (area.clone(), (line.pulse, silence)))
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
        for (area, (pulse, silence)) in count {
            match self.areas.get_mut(&area) {
                Some(line) if line.pulse == pulse => {
                    let before = silence.unheard.saturating_sub(self.listened - line.since);
                    (line.spell, line.inherited) =
                        (line.spell, line.inherited).max((silence.spell, before));
                }
                Some(_) => {}
                None => {
                    let own = self.inherited.entry(area).or_insert((pulse, silence));
                    *own = (pulse, silence).max(*own);
                }
            }
        }
    }

    pub fn hear(&mut self, notes: Notes) {
        if notes.follow_a_rivals {
            self.listen_anew();
        }
        for (area, incarnation) in notes.heard {
            if let Some((pulse, silence)) = self.inherited.get_mut(&area) {
                match incarnation == Some(pulse.incarnation) {
                    true => silence.end(),
                    false => _ = self.called.insert(area.clone()),
                }
            }
            if let Some(line) = self.areas.get_mut(&area)
                && (!line.is_claimed || incarnation == Some(line.pulse.incarnation))
            {
                line.hear(self.listened);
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
        let called = std::mem::take(&mut self.called);
        self.counted_at = Some(Instant::now());
        self.listened += listened;
        let (now, mut found) = (self.listened, Vec::new());
        for (area, pulse, presence) in ledger.roll() {
            let line = self.areas.get_mut(area);
            let Some(line) = line.filter(|it| it.pulse.incarnation == pulse.incarnation) else {
                let before = inherited.get(area).filter(|it| it.0 == pulse);
                let mut before = before.map(|it| it.1);
                if !presence.is_claimed && called.contains(area) {
                    before.iter_mut().for_each(Silence::end);
                }
                let line = Line {
                    pulse,
                    is_claimed: presence.is_claimed,
                    since: now,
                    heard: None,
                    told_at: Instant::now(),
                    standby_heard: None,
                    inherited: before.map_or(Duration::ZERO, |it| it.unheard + listened),
                    spell: before.map_or(0, |it| it.spell),
                    is_silent: presence.silent_since.is_some(),
                };
                self.areas.insert(area.clone(), line);
                continue;
            };
            if std::mem::replace(&mut line.pulse, pulse) != pulse {
                (line.heard, line.told_at, line.spell) = (Some(now), Instant::now(), 0);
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
    count
        .values_mut()
        .for_each(|(_, it)| it.unheard = it.unheard.min(OLD_COUNT));
    count
}
