//! How a copy knows that it has missed a point's move, and that it has made up for that.

use std::collections::BTreeSet;
use std::sync::Arc;

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use summary::Digest;

use super::points::MOST_AHEAD;
use super::{PointId, Points, Switchgear};

/// So many marks take 40 of the note's 64 kB.
const MOST_MARKED: usize = 8192;
/// A mark's last bit says that some gateway already left the point unused.
const UNUSED: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LastMove {
    /// It goes first, since a copy that was cut off can see a later move and miss its successor's.
    incarnation: u64,
    pub at: Timestamp,
    /// How many points were then read, and which.
    pub count: usize,
    ids: Digest,
    unused: usize,
}

/// The registry notes it, so a copy knows that its states are old, whatever its disk says.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NotedMove {
    pub last: LastMove,
    /// A short digest of each point that was then read, unless there were too many. Releases up to 0.6.0 had none.
    marks: Option<Arc<[u32]>>,
}

impl From<LastMove> for NotedMove {
    fn from(last: LastMove) -> Self {
        Self { last, marks: None }
    }
}

impl NotedMove {
    /// This move, if it came after the other, numbered in that one's history. A restore uses
    /// incarnations again, so only the times can be compared.
    pub fn after(&self, other: Option<LastMove>) -> Option<Self> {
        other.is_none_or(|it| it.at < self.last.at).then(|| Self {
            last: LastMove {
                incarnation: other.map_or(0, |it| it.incarnation),
                ..self.last
            },
            marks: self.marks.clone(),
        })
    }

    pub fn has_marks(&self) -> bool {
        self.marks.is_some() || self.last.count > MOST_MARKED
    }
}

fn digest(ids: &[&PointId]) -> Digest {
    Digest::of(&postcard::to_stdvec(ids).expect("it is plain data"))
}

fn mark(id: &PointId) -> u32 {
    u32::from_le_bytes(*digest(&[id]).0.first_chunk().expect("it is longer")) & !UNUSED
}

impl Points {
    /// The last move must rise though the clock is set back.
    pub fn note_move(&mut self, incarnation: u64, now: Timestamp, noted: Option<LastMove>) {
        let last = self.last_move.max(noted);
        self.last_move = Some(LastMove {
            incarnation: last.map_or(incarnation, |it| incarnation.max(it.incarnation)),
            at: last.map_or(now, |it| now.max(it.at + SignedDuration::from_nanos(1))),
            count: self.read().len(),
            ids: digest(&self.read()),
            unused: self.all_unused().len(),
        });
    }

    pub fn to_note(&self) -> Option<NotedMove> {
        let (last, read, unused) = (self.last_move?, self.read(), self.all_unused());
        let marked = |id: &&PointId| mark(id) | u32::from(unused.contains(id));
        let marks = (read.len() <= MOST_MARKED).then(|| read.iter().map(marked).collect());
        Some(NotedMove { last, marks })
    }

    /// Whether each point of a missed move has since been sent by its source, or been given up.
    pub fn are_confirmed(&self, told: &Switchgear, missed: &NotedMove, now: Timestamp) -> bool {
        let (last, unused) = (missed.last, self.all_unused());
        let is_confirmed = |id: &PointId| {
            let is_believed = || told.points.iter().any(|it| it.id == *id && it.is_believed);
            (self.states.get(id)).is_some_and(|it| it.state.confirmed >= last.at)
                || last.at > now + MOST_AHEAD && is_believed()
        };
        let confirmed = Vec::from_iter(self.read().into_iter().filter(|it| is_confirmed(it)));
        let Some(marks) = &missed.marks else {
            // It isn't known which they were, so if they have changed, some must have been given up.
            let given_up = unused.len().saturating_sub(last.unused);
            return digest(&confirmed) == last.ids
                || given_up > 0
                    && confirmed.len() + given_up >= last.count
                    && told.points.iter().all(|it| is_confirmed(&it.id));
        };
        let confirmed = BTreeSet::from_iter(confirmed.into_iter().map(mark));
        let given_up = BTreeSet::from_iter(unused.into_iter().map(mark));
        (marks.iter()).all(|it| confirmed.contains(&(it & !UNUSED)) || given_up.contains(it))
    }
}
