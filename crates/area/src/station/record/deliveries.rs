//! The log of deliveries: the last of each file that reached this machine, and the one that is in force.
//!
//! Each is logged once, when the inbox first sees it, whether or not it is then refused.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use inbox::{Absence, Arrival, Arrivals, Content, Delivery, Way};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use summary::Digest;

use crate::station::inputs::{FORECAST, absence};

/// Files that were put in the folder within this time of each other may have come in one copy.
const TOGETHER: Duration = Duration::from_secs(10);
/// A local copy takes less from one file to the next.
const APART: Duration = Duration::from_millis(20);
/// One step of a slower copy may take so many times as long as another.
const UNEVENNESS: u32 = 20;

pub type Log = BTreeMap<String, Logged>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Logged {
    /// How the `last` came.
    pub arrival: Arrival,
    pub last: Delivery,
    pub in_force: Delivery,
    /// The other copy's own delivery of the bytes that are in force.
    pub twin: Option<u64>,
}

impl Default for Logged {
    fn default() -> Self {
        Self {
            arrival: Arrival::MISSING,
            last: Delivery::default(),
            in_force: Delivery::default(),
            twin: None,
        }
    }
}

/// What else is known of an arrival.
pub struct Circumstances {
    pub id: u64,
    /// Whether this copy runs the area, or did when it stopped. It then obeys any file, as one alone does.
    pub rules: bool,
    /// The date that it bears, by the registry's time. If it [`trails_copy`], that is when it came.
    pub date: Timestamp,
    /// As [`is_part_of_copy`].
    pub is_copy: bool,
}

/// Whether a file that was found came together with all that the folder can't do without.
pub fn is_part_of_copy(log: &Log, arrivals: &Arrivals, name: &str) -> bool {
    let own = arrivals[name];
    let needed = (arrivals.iter()).filter(|it| it.0 != name && absence(it.0) == Absence::Mistaken);
    let has_stayed = |(name, it): (&String, &Arrival)| {
        (log.get(name)).is_some_and(|logged| logged.arrival.placed == it.placed)
    };
    let is_near = |it: SystemTime| it < own.placed + TOGETHER && own.placed < it + TOGETHER;
    // A copy that keeps dates has none from after its making.
    let keeps_dates = needed.clone().any(|it| it.1.stamp + APART < it.1.placed);
    let was_there = |(name, it): (&String, &Arrival)| {
        let is_logged = (log.get(name)).is_some_and(|logged| logged.arrival.stamp == it.stamp);
        is_logged && it.placed < own.stamp || keeps_dates && it.placed + APART < own.stamp
    };
    own.way == Way::Found
        && !needed.clone().all(was_there)
        && !needed.clone().any(has_stayed)
        && needed.clone().any(|it| is_near(it.1.placed))
}

/// Whether a list was written, or placed, clearly after the rest of a copied folder, and so may have come by itself.
pub fn trails_copy(arrivals: &Arrivals, name: &str, time: SystemTime) -> bool {
    let mut needed = arrivals
        .iter()
        .filter(|it| absence(it.0) == Absence::Mistaken);
    // A forecast may have come since, too.
    absence(name) == Absence::Meaningful
        && needed.all(|(name, it)| it.placed + APART < time || name == FORECAST && it.placed > time)
}

/// How long a copy may have taken to its next file, going by its quickest step.
pub fn slack_of_copy(arrivals: &Arrivals) -> Duration {
    let needed = arrivals
        .iter()
        .filter(|it| absence(it.0) == Absence::Mistaken);
    let mut placed = Vec::from_iter(needed.map(|it| it.1.placed));
    placed.sort();
    let steps = placed
        .windows(2)
        .filter_map(|it| it[1].duration_since(it[0]).ok());
    TOGETHER.min(steps.min().unwrap_or_default() * UNEVENNESS)
}

impl Logged {
    /// A start finds every file anew. One whose bytes are the same keeps its place in the order, unless it
    /// has come again by itself.
    pub fn is_news(&self, arrival: &Arrival, is_copy: bool) -> bool {
        let is_same = arrival.content == self.arrival.content;
        !(is_same && arrival.way == Way::Found && (is_copy || arrival.stamp == self.arrival.stamp))
    }

    pub fn has_had(&self, content: Content) -> bool {
        matches!(content, Content::File(it) if self.last.has_had(Some(it)) || self.in_force.has_had(Some(it)))
    }

    /// Logs a delivery, which has yet to be dated. Returns whether it may have been sent as early as its stamp says.
    pub fn note(&mut self, arrival: Arrival, known: Circumstances) -> bool {
        let mut new = Delivery {
            id: known.id,
            digest: match arrival.content {
                Content::File(digest) => Some(digest),
                Content::Unreadable => Some(Digest::of(&known.id.to_le_bytes())),
                Content::Removed | Content::Missing => None,
            },
            until: Timestamp::MAX,
            ..Delivery::default()
        };
        new.recall(&self.in_force);
        new.recall(&self.last);
        let (is_found, is_first) = (arrival.way == Way::Found, self.last == Delivery::default());
        let is_former = self.has_had(arrival.content);
        // A file that was prepared beforehand looks like a sender's late retry, or one that was put back.
        let sent = arrival
            .between
            .map_or(arrival.stamp, |it| it[0].min(arrival.stamp));
        let is_early = sent < self.arrival.placed;
        let is_prepared = is_early && known.rules && !is_former;
        let is_put_back = known.is_copy && (is_first || is_former || is_early)
            || is_found && is_former && is_early && !known.rules;
        if is_put_back {
            new.copied = Some(known.date);
        } else if !is_early || is_prepared || known.rules && !is_found {
            new.knew.extend(self.twin.filter(|_| is_found));
            new.follow(&self.in_force);
            new.follow(&self.last);
            if is_found && self.last.from > Timestamp::MIN {
                new.from = self.last.from + SignedDuration::from_nanos(1);
            }
        }
        (self.arrival, self.last) = (arrival, new);
        !is_prepared
    }
}

/// What 0.4.0 kept of the last change of one input.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Mark {
    /// Its digest and its stamp, unless it was removed.
    file: Option<(Digest, SystemTime)>,
    /// By the registry's clock. `None` is older than any other.
    at: Option<Timestamp>,
    placed: Option<SystemTime>,
}

impl From<Mark> for Logged {
    fn from(Mark { file, at, placed }: Mark) -> Self {
        let last = Delivery::at(file.map(|it| it.0), at.unwrap_or(Timestamp::MIN));
        let stamp = file.map_or(SystemTime::UNIX_EPOCH, |it| it.1);
        Self {
            arrival: Arrival {
                content: file.map_or(Content::Removed, |it| Content::File(it.0)),
                stamp,
                placed: placed.unwrap_or(stamp),
                ..Arrival::MISSING
            },
            in_force: last.clone(),
            last,
            twin: None,
        }
    }
}
