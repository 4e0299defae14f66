//! Whether what this folder holds is newer than what the registry does.
//!
//! For each file the last delivery wins, by [`Delivery::order`]. An old file that is put back is not a
//! delivery, though it looks like one. Where the two can't be told apart, or the order isn't known, the
//! registry's stays in force, with an alarm.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use inbox::{Arrival, Content, Delivery, File, Files, Order, Way};
use jiff::{SignedDuration, Timestamp};
use ledger::Inputs as Version;
use serde::{Deserialize, Serialize};
use summary::Digest;
use tokio::time::Instant;

pub const MOMENT: SignedDuration = SignedDuration::from_micros(1);
/// A delivery that is dated this far ahead had a wrong clock, and says nothing of the order.
const FAR_AHEAD: SignedDuration = SignedDuration::from_mins(1);
/// Files that were found with dates this close came in one copy.
pub const TOGETHER: Duration = Duration::from_secs(10);
/// A removal that is known to within this time was seen as it happened.
const PROMPT: Duration = Duration::from_secs(1);
/// Clocks that are further apart than this disagree.
pub const CLOCK_ERROR: Duration = Duration::from_secs(2);
const EARLIER_KEPT: usize = 32;

/// What last happened to one name in this folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    /// `None` for a removal.
    pub digest: Option<Digest>,
    /// Its sender's date, and when it came, by this machine's clock.
    modified: SystemTime,
    came_at: SystemTime,
    origin: Origin,
    /// What the folder had before, the latest first. The registry may never have had those.
    earlier: Vec<Digest>,
    /// The times in which a file may have come and been replaced unseen, the latest first. An empty one
    /// before them is the last time that this one may have come.
    unseen: Vec<Range<SystemTime>>,
    /// The date of the last delivery that is known to have come before it.
    after: Option<Timestamp>,
    /// By the replicas' clocks, once those are known.
    dated: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Origin {
    /// It was seen to come.
    Watched,
    /// It came while the scheduler was down or paused, or with a whole new folder.
    Found,
    /// It was there when the scheduler first ran with this state, in a folder that has had files `since`.
    Inherited { since: SystemTime },
    /// The registry has had it.
    Saved,
    /// It was found in a folder that may have been copied with new dates, so its own says nothing.
    Copied,
    /// Nothing says when it came, only that it had by its date.
    Untimed,
    /// The registry has had it, and then another with an earlier date.
    Replaced,
    /// It is surely a delivery, but only this machine's clock timed it, and in an earlier process.
    Unclocked,
}

/// The date of a delivery in the registry, and when this machine learnt of it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    pub dated: Timestamp,
    pub at: SystemTime,
}

/// The time by the replicas' clocks, and by this machine's.
#[derive(Clone, Copy)]
pub struct Now(pub Timestamp, pub SystemTime);

impl Now {
    fn convert(self, own: SystemTime) -> Timestamp {
        let age = self.1.duration_since(own).unwrap_or_default();
        self.0.saturating_sub(age).unwrap_or(self.0)
    }
}

impl Receipt {
    /// For a file that follows the `last`. A new state gives the time `since` which its folder has had files.
    pub fn of_file(
        file: &File,
        arrival: Arrival,
        last: Option<&Self>,
        seen: Option<Sighting>,
        since: Option<SystemTime>,
    ) -> Self {
        let digest = Some(Digest::of(&file.bytes));
        let at = arrival.between.map_or(arrival.placed, |it| it[0]);
        let same = last.filter(|it| it.digest == digest);
        // A sender may write all its files in place at once, as a restore does.
        let was_watched = arrival.way == Way::Watched
            || arrival.follows_mark && !arrival.follows_gap && same.is_none();
        match same.cloned() {
            Some(same) if same.modified == arrival.stamp => return same,
            // A copy of a delivery that the registry has yet to take is still that delivery. But it may
            // also have come again.
            Some(mut same) if !was_watched && !same.was_saved() && !same.is_inherited() => {
                same.unseen.retain(|it| !it.is_empty());
                same.unseen.insert(0, at..at);
                return same;
            }
            _ => {}
        }
        let seen = seen.filter(|it| it.at <= at);
        let gap = last
            .filter(|_| !was_watched)
            .map(|it| it.came_at..arrival.stamp.min(at));
        let unseen = gap
            .into_iter()
            .chain(last.into_iter().flat_map(|it| it.unseen.clone()))
            .filter(|it| !it.is_empty());
        Self {
            digest,
            modified: arrival.stamp,
            came_at: at,
            origin: match (was_watched, since) {
                (true, _) => Origin::Watched,
                // It has the rows that it lost, but perhaps from an older list than the registry's.
                _ if digest.map(Content::File) != Some(arrival.content) => Origin::Copied,
                (false, None) => Origin::Found,
                (false, Some(since)) => Origin::Inherited { since },
            },
            earlier: last.map(Self::contents).unwrap_or_default(),
            unseen: unseen.take(EARLIER_KEPT).collect(),
            after: (seen.map(|it| it.dated)).max(last.and_then(|it| it.dated)),
            dated: None,
        }
    }

    /// For its removal, unless that only tidies away a file that never counted.
    pub fn of_removal(
        &self,
        name: &str,
        arrival: Arrival,
        seen: Option<Sighting>,
        known: &Version,
        now: Now,
    ) -> Option<Self> {
        let [from, until] = arrival.between.unwrap_or([now.1; 2]);
        let was_seen = arrival.between.is_some();
        let (origin, came_at) = match until < from + PROMPT {
            true => (Origin::Watched, from),
            false => (Origin::Untimed, until),
        };
        // What came to the registry since has no say in whether the file counted when it went.
        let knew = seen.filter(|it| it.at <= from);
        let origin = match self.order(name, known, now) {
            Order::Same | Order::Later if was_seen => origin,
            Order::Conflict => return None,
            Order::Earlier if self.is_inherited() => {
                return None;
            }
            _ => Origin::Found,
        };
        Some(Self {
            digest: None,
            modified: came_at,
            came_at,
            origin,
            earlier: self.contents(),
            unseen: self.unseen.clone(),
            after: knew.map(|it| it.dated).max(self.dated),
            dated: None,
        })
    }

    pub fn contents(&self) -> Vec<Digest> {
        let contents = self.digest.iter().chain(&self.earlier);
        contents.take(EARLIER_KEPT).copied().collect()
    }

    /// A wrong date must not pass to every later delivery.
    fn sure_after(&self, now: Now) -> Option<Timestamp> {
        self.after.filter(|it| it.duration_since(now.0) < FAR_AHEAD)
    }

    /// Whether this machine knew of the delivery with that date when this one came.
    fn came_after(&self, dated: Timestamp, now: Now) -> bool {
        self.after == Some(dated) || self.sure_after(now) > Some(dated)
    }

    /// Whether it was written after that too, unlike a late retry.
    pub fn was_made_after(&self, dated: Timestamp, now: Now) -> bool {
        self.came_after(dated, now)
            && Now(self.date(now), self.came_at).convert(self.modified) >= dated
    }

    /// For one that was found while this machine's clock was wrong, or has a date that is yet to come.
    pub fn doubt_time(&mut self, is_clock_right: bool, now: Now) {
        if self.origin == Origin::Unclocked {
            self.dated = self.dated.or(Some(self.date(now).max(now.0)));
        }
        if self.origin == Origin::Found
            && self.digest.is_some()
            && self.dated.is_none()
            && (!is_clock_right || self.came_at > now.1)
        {
            (self.origin, self.dated) = (Origin::Untimed, Some(self.date(now).max(now.0)));
        }
    }

    pub fn date(&self, now: Now) -> Timestamp {
        let least = self
            .sure_after(now)
            .map_or(Timestamp::MIN, |it| it + MOMENT);
        self.dated.unwrap_or(now.convert(self.came_at).max(least))
    }

    /// The registry keeps one date, so it gets the earliest. Whatever may have come later then conflicts here.
    pub fn earliest(&self, name: &str, version: &Version, now: Now) -> Timestamp {
        let first = || version.files.values().map(|it| it.dated).min();
        let follows = version.files.get(name).map(|it| it.dated).or_else(first);
        match follows.filter(|_| matches!(self.origin, Origin::Untimed | Origin::Unclocked)) {
            Some(follows) if follows < self.date(now) => follows + MOMENT,
            _ => self.date(now),
        }
    }

    /// When it came by the clock that can't be set, if it was seen to.
    pub fn seen_at(&self, now: Now) -> Option<Instant> {
        let age = now.1.duration_since(self.came_at).unwrap_or_default();
        (Instant::now().checked_sub(age)).filter(|_| self.origin == Origin::Watched)
    }

    /// The replicas have told the time, `age` after it came by a clock that can't be set. If that moves
    /// its date, either may be right.
    pub fn check_date(&mut self, age: Duration, now: Now) {
        let least = self
            .sure_after(now)
            .map_or(Timestamp::MIN, |it| it + MOMENT);
        let found = now.0.saturating_sub(age).unwrap_or(now.0).max(least);
        let dated = *self.dated.get_or_insert(found);
        let error = dated.duration_since(found).unsigned_abs();
        if error > CLOCK_ERROR {
            let from = dated.min(found);
            let last = self.came_at
                + self
                    .latest(now)
                    .max(found)
                    .duration_since(from)
                    .unsigned_abs();
            self.dated = Some(from);
            self.unseen.insert(0, last..last);
        }
    }

    /// For one that an earlier process never dated. The clock may have been set since it came.
    pub fn doubt_clock(&mut self) {
        if self.dated.is_none() && self.origin == Origin::Watched {
            self.origin = Origin::Unclocked;
        }
    }

    /// From now on, no change of this machine's clock moves its date.
    pub fn fix_date(&mut self, now: Now) {
        self.dated = Some(self.date(now));
    }

    /// Notes that the registry has it, if so. It is due again if a restore takes the registry back.
    pub fn settle(&mut self, name: &str, version: &Version, now: Now) {
        if let Some(saved) = version.files.get(name)
            && self.order(name, version, now) == Order::Same
            // It may have come again, after another that is still on its way.
            && (self.is_timed(now) || self.latest(now) <= saved.dated)
        {
            (self.origin, self.dated) = (Origin::Saved, Some(saved.dated.min(self.date(now))));
        }
    }

    /// A restored folder may hold a file that the registry never had. Only its company gives it away.
    pub fn doubt_copies(folder: &mut BTreeMap<String, Self>, version: &Version) {
        let redated = folder.iter().filter(|(name, it)| {
            let is_replaced =
                (version.files.get(*name)).is_some_and(|saved| saved.digest != it.digest);
            it.origin == Origin::Found && is_replaced && it.is_former(name, version)
        });
        let copied_at = Vec::from_iter(redated.map(|it| it.1.modified));
        Self::doubt(folder, &copied_at);
    }

    /// When the folder may have been copied while its scheduler was down: a delivery leaves the other
    /// files' `dates` alone, and a copy doesn't.
    pub fn copies(
        folder: &BTreeMap<String, Self>,
        files: &Files,
        dates: BTreeMap<&String, SystemTime>,
    ) -> Vec<SystemTime> {
        let is_kept = |(name, it): (&String, &Self)| dates.get(name) == Some(&it.modified);
        if !folder.iter().any(is_kept) {
            return dates.into_values().collect();
        }
        let redated = dates.into_iter().filter(|(name, date)| {
            (folder.get(*name).zip(files.get(*name))).is_some_and(|(it, file)| {
                it.modified != *date && it.digest == Some(Digest::of(&file.bytes))
            })
        });
        redated.map(|it| it.1).collect()
    }

    pub fn doubt(folder: &mut BTreeMap<String, Self>, copied_at: &[SystemTime]) {
        for it in folder.values_mut().filter(|it| it.origin == Origin::Found) {
            let is_near = |at: &SystemTime| (*at - TOGETHER..*at + TOGETHER).contains(&it.modified);
            if copied_at.iter().any(is_near) {
                it.origin = Origin::Copied;
            }
        }
    }

    fn is_former(&self, name: &str, version: &Version) -> bool {
        (self.digest).is_some_and(|it| self.earlier.contains(&it) || version.had(name, it))
    }

    fn is_timed(&self, now: Now) -> bool {
        use Origin::*;
        !matches!(self.origin, Found | Copied | Untimed | Unclocked)
            && self.latest(now) == self.date(now)
    }

    fn is_inherited(&self) -> bool {
        matches!(self.origin, Origin::Inherited { .. })
    }

    /// The last time that it may have come.
    fn latest(&self, now: Now) -> Timestamp {
        let again = self.unseen.first().filter(|_| !self.was_saved());
        let later = again.and_then(|it| it.end.duration_since(self.came_at).ok());
        (self.date(now).saturating_add(later.unwrap_or_default())).unwrap_or(Timestamp::MAX)
    }

    pub fn was_saved(&self) -> bool {
        matches!(self.origin, Origin::Saved | Origin::Replaced)
    }

    /// Whether an earlier version of the registry's had this very delivery.
    pub fn is_in(&self, file: &ledger::InputFile) -> bool {
        file.digest == self.digest && Some(file.dated) >= self.dated
    }

    pub fn note_replaced(&mut self) {
        self.origin = Origin::Replaced;
    }

    /// Whether it is a delivery on its way to the registry, which `next` couldn't undo once it is there.
    pub fn outranks(&self, next: &Self, name: &str, version: &Version, now: Now) -> bool {
        let is_due = |it: &Self, version| it.order(name, version, now) == Order::Later;
        let mut delivered = version.clone();
        let file = delivered.files.entry(name.into()).or_default();
        (file.digest, file.dated) = (self.digest, self.date(now));
        self.origin == Origin::Watched
            && self.digest != next.digest
            && is_due(self, version)
            && !(is_due(next, version) && is_due(next, &delivered))
    }

    /// How it stands to the registry's delivery. One that is later is due there.
    pub fn order(&self, name: &str, version: &Version, now: Now) -> Order {
        let Some(saved) = version.files.get(name) else {
            return Delivery::at(self.digest, self.date(now)).order(&Delivery::default());
        };
        let is_former = self.digest.is_none() && self.origin != Origin::Untimed
            || self.is_former(name, version)
            || self.unseen.iter().any(|it| it.contains(&self.modified));
        let mut theirs = Delivery::at(saved.digest, saved.dated);
        theirs.former.extend(self.digest.filter(|_| is_former));
        let own = self.delivery(&theirs, is_former, now);
        if self.origin == Origin::Replaced || self.was_saved() && own.until <= saved.dated {
            theirs.follow(&own);
        }
        theirs.has_come_by(now.0 + FAR_AHEAD);
        // To deliver it again is to overrule what another scheduler may have been given since.
        let is_repeated =
            matches!(self.origin, Origin::Saved | Origin::Watched) && own.from > saved.dated;
        match own.order(&theirs) {
            Order::Same if is_repeated => Order::Later,
            order => order,
        }
    }

    /// What is sure of it, beside the `saved` one. If it may be an old file, it may have been sent at any time.
    fn delivery(&self, saved: &Delivery, is_former: bool, now: Now) -> Delivery {
        use Origin::*;
        let dated = self.date(now);
        let convert = |own| Now(dated, self.came_at).convert(own);
        let predates = |own| convert(own) < saved.until.min(now.0).min(dated);
        let is_older = predates(self.modified);
        // A new state's file that came by itself may be a delivery whose receipt was lost.
        let is_copy = matches!(self.origin, Inherited { since } if is_older || !predates(since));
        let is_sure = match self.origin {
            Saved => true,
            Watched => !(is_former && is_older),
            Found | Inherited { .. } => !(is_former || is_older || is_copy),
            Copied | Untimed | Unclocked | Replaced => false,
        };
        let is_new = is_sure
            || self.origin == Unclocked && !(is_former && is_older)
            || self.origin == Untimed && !is_former && !is_older;
        let knew = self.came_after(saved.until, now);
        Delivery {
            id: !saved.id,
            from: if is_sure { dated } else { Timestamp::MIN },
            until: self.latest(now),
            knew: Vec::from_iter((knew && is_new).then_some(saved.id)),
            copied: is_copy.then(|| convert(self.modified)),
            ..Delivery::at(self.digest, dated)
        }
    }
}

#[cfg(test)]
mod tests;
