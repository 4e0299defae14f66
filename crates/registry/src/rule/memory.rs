//! What shows that a replica has forgotten nothing, so that it may count as a running one does.
//!
//! It is kept in the machine's memory. That outlasts a process, and doesn't go back with a disk.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Answer, Ballot, Boot, ClusterId, Life, Position, ReplicaId, Round};

/// How many starts under each number are kept in [`Starts::answered`].
const KEPT: usize = 32;

/// How far a log has been synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    pub cluster: ClusterId,
    pub ballot: Ballot,
    pub last: Option<Position>,
}

impl Reach {
    /// Whether it holds every vote and entry that the other did.
    pub fn covers(self, other: Self) -> bool {
        (self.cluster, self.ballot.era()) == (other.cluster, other.ballot.era())
            && self.ballot >= other.ballot
            && self.last >= other.last
            && self.last.is_some()
    }
}

/// A whole log isn't enough, since another machine may have served under the same number meanwhile.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Starts {
    /// Those under its number that acknowledged nothing that its log lacks. Empty if it can't tell.
    covered: BTreeSet<Boot>,
    /// Those that may have joined on its answer, or on one that it has heard. The oldest come first.
    answered: Vec<Boot>,
}

impl Starts {
    /// A new process goes on from the last, whose log it has.
    pub fn resume(&mut self, life: &Life) {
        let recalled = life.to_save();
        let mut numbers = BTreeSet::from([life.own().replica]);
        let mut latest = self
            .answered
            .iter()
            .rev()
            .filter(|it| numbers.insert(it.replica));
        // Or it could count a process that it knew to have been replaced.
        if self.covered.is_empty() || latest.any(|it| !recalled.contains(it)) {
            self.covered.clear();
        } else {
            self.covered.insert(life.own());
        }
    }

    /// Call before each answer to a starting replica.
    pub fn note_answer(&mut self, life: &Life) {
        for boot in life.boots().holders() {
            self.answered.retain(|&it| it != boot);
            self.answered.push(boot);
        }
        self.trim();
    }

    /// The replica has joined by this round.
    pub fn settle(&mut self, life: &Life, round: &Round) {
        for &boot in round
            .answers
            .values()
            .flat_map(|it| it.starts.answered.iter().rev())
        {
            if !self.answered.contains(&boot) {
                self.answered.insert(0, boot);
            }
        }
        let me = life.own().replica;
        let own = self.answered.iter().copied().filter(|it| it.replica == me);
        self.covered = own.chain(life.boots().of(me)).collect();
        self.note_answer(life);
    }

    /// As an answer gives them.
    pub fn told_in(&self, life: &Life) -> Self {
        let mut told = self.clone();
        if !(life.boots().of(life.own().replica)).all(|it| self.covered.contains(&it)) {
            told.covered.clear();
        }
        told
    }

    fn trim(&mut self) {
        for number in BTreeSet::from_iter(self.answered.iter().map(|it| it.replica)) {
            let mut left = self
                .answered
                .iter()
                .filter(|it| it.replica == number)
                .count();
            self.answered.retain(|it| {
                left -= usize::from(it.replica == number);
                it.replica != number || left < KEPT
            });
        }
    }
}

impl Round {
    /// Whether a starting replica holds all that was ever acknowledged under its number.
    pub(super) fn is_intact(&self, id: ReplicaId, Answer { starts, .. }: &Answer) -> bool {
        let mut known = self.answers.values().flat_map(|it| &it.starts.answered);
        !starts.covered.is_empty()
            && known.all(|it| it.replica != id || starts.covered.contains(it))
    }
}
