//! The order of two deliveries of one file, which may have reached different machines.
//!
//! A delivery takes a span of time, from its sending to its arrival. The later of two is the one that
//! knew the other, or whose span is wholly after the other's. Otherwise nobody knows, and they conflict.
//! A file's own date can widen its span, and so raise a doubt, but it never wins.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::Digest;

/// How many earlier deliveries, and earlier contents, are remembered.
const KEPT: usize = 32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delivery {
    /// Tells it from every other. A count would be used again after a restore.
    pub id: u64,
    /// `None` for a removal.
    pub digest: Option<Digest>,
    /// By the registry's time, it was sent no earlier than `from`, and had come by `until`.
    pub from: Timestamp,
    pub until: Timestamp,
    /// Those that its machine had before it was sent, the latest first.
    pub knew: Vec<u64>,
    /// What the file has held before, the latest first.
    pub former: Vec<Digest>,
    /// The date that it bears, if it came with a copy of a whole folder.
    pub copied: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Order {
    /// They have the same bytes.
    Same,
    Earlier,
    Later,
    /// Either may be the later. Only another delivery settles that.
    Conflict,
}

/// That of a file that has never come, or was lost. Every other is later.
impl Default for Delivery {
    fn default() -> Self {
        Self::at(None, Timestamp::MIN)
    }
}

impl Delivery {
    /// One of which only the time is known, which then serves as its id.
    pub fn at(digest: Option<Digest>, time: Timestamp) -> Self {
        Self {
            id: time.as_nanosecond() as u64,
            digest,
            from: time,
            until: time,
            knew: Vec::new(),
            former: Vec::new(),
            copied: None,
        }
    }

    /// Whether it is earlier or later than the `other`.
    pub fn order(&self, other: &Self) -> Order {
        let signs = [Self::knows, Self::is_after, Self::outdates_copy];
        if self.digest == other.digest {
            return Order::Same;
        }
        for is_later in signs {
            match (is_later(self, other), is_later(other, self)) {
                (true, false) => return Order::Later,
                (false, true) => return Order::Earlier,
                _ => {}
            }
        }
        Order::Conflict
    }

    pub fn knows(&self, other: &Self) -> bool {
        self.knew.contains(&other.id)
    }

    fn is_after(&self, other: &Self) -> bool {
        self.from > other.until || other.until == Timestamp::MIN
    }

    /// A copy is no delivery if what it holds has been replaced before, or is dated before this.
    fn outdates_copy(&self, other: &Self) -> bool {
        let is_old = |date| self.has_had(other.digest) || date < self.until;
        self.copied.is_none() && other.copied.is_some_and(is_old)
    }

    pub fn has_had(&self, digest: Option<Digest>) -> bool {
        digest.is_some_and(|it| self.former.contains(&it))
    }

    /// Notes that it was sent after its machine had the `other`.
    pub fn follow(&mut self, other: &Self) {
        // Only so many are kept, so the two lists take turns.
        let both = (0..KEPT).flat_map(|at| [self.knew.get(at), other.knew.get(at)]);
        let ids = [other.id].into_iter().chain(both.flatten().copied());
        self.knew = first_few(ids.filter(|it| *it != self.id));
    }

    /// Notes what the file has held, by the `other`.
    pub fn recall(&mut self, other: &Self) {
        let all = other.digest.iter().chain(&self.former).chain(&other.former);
        self.former = first_few(all.copied().filter(|it| Some(*it) != self.digest));
    }

    /// Makes it stand for the `other` too, which has the same bytes. To be later, a third must follow both.
    pub fn join(&mut self, other: &Self) {
        let mut rest = other.clone();
        let is_dated = self.from > Timestamp::MIN;
        let is_earlier = other.knows(self) || other.is_after(self) || !is_dated;
        if self.id == other.id {
            (self.from, self.until) = (self.from.max(other.from), self.until.min(other.until));
            self.copied = self.copied.and(other.copied);
        }
        if self.id == other.id || self.knows(other) {
            return;
        }
        match is_earlier {
            true => std::mem::swap(self, &mut rest),
            false => {
                (self.from, self.until) = (self.from.max(other.from), self.until.max(other.until))
            }
        }
        self.follow(&rest);
        self.recall(&rest);
    }

    /// It had come by `now`. One that is dated later had a wrong clock, which says nothing of the order.
    pub fn has_come_by(&mut self, now: Timestamp) {
        if self.from > now {
            self.from = Timestamp::MIN;
        }
        self.until = self.until.min(now);
    }
}

fn first_few<T: PartialEq>(all: impl Iterator<Item = T>) -> Vec<T> {
    let mut kept = Vec::new();
    for it in all {
        if kept.len() < KEPT && !kept.contains(&it) {
            kept.push(it);
        }
    }
    kept
}
