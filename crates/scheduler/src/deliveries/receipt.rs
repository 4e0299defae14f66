//! Whether what this folder holds is newer than what the registry does.
//!
//! For each file the last delivery wins, by when it reached its scheduler. A delivery is dated after
//! all that its scheduler knew of, so the clock only orders those that were made out of touch.
//! An old file that is put back is not a delivery, though it looks like one. Where the two can't be
//! told apart, the registry's stays in force, with an alarm.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use inbox::{Arrival, File, Files};
use jiff::{SignedDuration, Timestamp};
use ledger::Inputs as Version;
use serde::{Deserialize, Serialize};
use summary::Digest;

const MOMENT: SignedDuration = SignedDuration::from_micros(1);
/// A delivery that is dated this far ahead had a wrong clock, and says nothing of the order.
const FAR_AHEAD: SignedDuration = SignedDuration::from_mins(1);
/// Files that were found with dates this close came in one copy.
const TOGETHER: Duration = Duration::from_secs(10);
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
    /// The times in which a file may have come and been replaced unseen, the latest first.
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
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Precedence {
    InForce,
    /// The registry should have it.
    Due,
    Superseded,
    /// It may be a delivery, or part of an old folder.
    Doubtful,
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
        Arrival { at, was_watched }: Arrival,
        last: Option<&Self>,
        seen: Option<Sighting>,
        since: Option<SystemTime>,
    ) -> Self {
        let digest = Some(Digest::of(&file.bytes));
        let same = last.filter(|it| it.digest == digest);
        // A copy of a delivery that the registry has yet to take is still that delivery.
        let is_no_news = |it: &&Self| {
            it.modified == file.delivered || !was_watched && it.origin != Origin::Saved
        };
        if let Some(same) = same.filter(is_no_news) {
            return same.clone();
        }
        let seen = seen.filter(|it| it.at <= at);
        let gap = last
            .filter(|_| !was_watched)
            .map(|it| it.came_at..file.delivered.min(at));
        let unseen = gap
            .into_iter()
            .chain(last.into_iter().flat_map(|it| it.unseen.clone()));
        Self {
            digest,
            modified: file.delivered,
            came_at: at,
            origin: match (was_watched, since) {
                (true, _) => Origin::Watched,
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
        was_watched: bool,
        known: &Version,
        now: Now,
    ) -> Option<Self> {
        let origin = match self.precedence(name, known, now) {
            Precedence::InForce | Precedence::Due if was_watched => Origin::Watched,
            Precedence::Doubtful => return None,
            Precedence::Superseded if matches!(self.origin, Origin::Inherited { .. }) => {
                return None;
            }
            _ => Origin::Found,
        };
        Some(Self {
            digest: None,
            modified: now.1,
            came_at: now.1,
            origin,
            earlier: self.contents(),
            unseen: self.unseen.clone(),
            after: known.files.get(name).map(|it| it.dated).max(self.dated),
            dated: None,
        })
    }

    fn contents(&self) -> Vec<Digest> {
        let contents = self.digest.iter().chain(&self.earlier);
        contents.take(EARLIER_KEPT).copied().collect()
    }

    pub fn date(&self, now: Now) -> Timestamp {
        let least = self.after.map_or(Timestamp::MIN, |it| it + MOMENT);
        self.dated.unwrap_or(now.convert(self.came_at).max(least))
    }

    /// From now on, no change of this machine's clock moves its date.
    pub fn fix_date(&mut self, now: Now) {
        self.dated = Some(self.date(now));
    }

    /// Notes that the registry has it, if so. It is due again if a restore takes the registry back.
    pub fn settle(&mut self, name: &str, version: &Version, now: Now) {
        if let Some(saved) = version.files.get(name)
            && self.precedence(name, version, now) == Precedence::InForce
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
        let redated = files.iter().filter(|(name, file)| {
            folder.get(*name).is_some_and(|it| {
                it.modified != file.delivered && it.digest == Some(Digest::of(&file.bytes))
            })
        });
        redated.map(|it| it.1.delivered).collect()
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

    pub fn was_saved(&self) -> bool {
        self.origin == Origin::Saved
    }

    /// Whether it is a delivery on its way to the registry, which `next` couldn't undo once it is there.
    pub fn outranks(&self, next: &Self, name: &str, version: &Version, now: Now) -> bool {
        let is_due = |it: &Self, version| it.precedence(name, version, now) == Precedence::Due;
        let mut delivered = version.clone();
        let file = delivered.files.entry(name.into()).or_default();
        (file.digest, file.dated) = (self.digest, self.date(now));
        self.origin == Origin::Watched
            && self.digest != next.digest
            && is_due(self, version)
            && !(is_due(next, version) && is_due(next, &delivered))
    }

    pub fn precedence(&self, name: &str, version: &Version, now: Now) -> Precedence {
        use {Origin::*, Precedence::*};
        let Some(saved) = version.files.get(name) else {
            return self.digest.map_or(InForce, |_| Due);
        };
        let dated = self.date(now);
        let predates = |own| Now(dated, self.came_at).convert(own) < saved.dated.min(now.0);
        let is_older = predates(self.modified);
        if saved.digest == self.digest {
            // To deliver it again is to overrule what another scheduler may have been given since.
            let is_delivery = self.origin == Saved || self.origin == Watched && !is_older;
            let is_news = dated > saved.dated && is_delivery;
            return if is_news { Due } else { InForce };
        }
        if dated <= saved.dated {
            let is_sure = self.origin == Saved || saved.dated.duration_since(now.0) < FAR_AHEAD;
            return if is_sure { Superseded } else { Doubtful };
        }
        let is_former = self.digest.is_none()
            || self.is_former(name, version)
            || self.unseen.iter().any(|it| it.contains(&self.modified));
        match self.origin {
            Watched if is_former && is_older => Doubtful,
            Copied => Doubtful,
            Found if is_former || is_older => Doubtful,
            // It came by itself, so it may be a delivery whose receipt was lost.
            Inherited { since } if is_former && !is_older && predates(since) => Doubtful,
            Inherited { .. } if is_former || is_older => Superseded,
            // The whole folder was copied from somewhere, so its dates say nothing.
            Inherited { since } if !predates(since) => Doubtful,
            _ => Due,
        }
    }
}

#[cfg(test)]
mod tests;
