//! When a starting replica may join, and with whose log. There is no I/O here.
//!
//! A replica can't tell from its own disk that it was rolled back, so every start counts as a
//! possible loss of everything that it voted for or acknowledged. Two rules make that safe.
//!
//! 1. **Every quorum is gathered under one set of boots.** Each start draws a boot. Two replicas
//!    deal with each other only while they know the same [`Boots`], and a ballot is good only under
//!    the set with which it was first sent ([`Campaign`]).
//! 2. **A starting replica asks around first** ([`Round`]). It takes the best log and the highest
//!    ballot from a running majority, or else from all the others.
//!
//! Take any quorum that counted the replica before it started again. That quorum shares another
//! member with the replicas that answered. The member played its part before it learnt of the new
//! boot, since afterwards it would have refused. So its answer holds whatever the quorum decided.

#[cfg(test)]
mod model;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// A replica's number, from 1.
pub type ReplicaId = u64;

/// Stands for a set of boots in messages, which therefore don't grow with every restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint(u128);

/// The starts that a replica has heard of. Each is a random number.
///
/// The set needn't be saved: a replica that forgets it has a new boot, which no earlier set holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Boots {
    all: BTreeSet<u128>,
    fingerprint: Fingerprint,
}

impl Boots {
    pub fn new(own: u128) -> Self {
        Self {
            all: BTreeSet::from([own]),
            fingerprint: Fingerprint(own),
        }
    }

    pub fn fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    /// Adds another replica's boots, and says whether any was new.
    pub fn learn(&mut self, other: &Self) -> bool {
        let before = self.all.len();
        for &boot in &other.all {
            if self.all.insert(boot) {
                self.fingerprint.0 ^= boot;
            }
        }
        self.all.len() > before
    }
}

/// A candidate and its term. Ballots are totally ordered, and a replica only ever moves up.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    pub term: u64,
    pub candidate: ReplicaId,
}

/// Ties a replica's own ballot to one set of boots, for its election and for all its leadership.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Campaign(Option<(Ballot, Fingerprint)>);

impl Campaign {
    /// The set under which a message for `ballot` must travel, or `None` if the ballot is void.
    pub fn tag(&mut self, ballot: Ballot, known: Fingerprint) -> Option<Fingerprint> {
        if self.0.is_none_or(|(latest, _)| latest < ballot) {
            self.0 = Some((ballot, known));
        }
        (self.0 == Some((ballot, known))).then_some(known)
    }

    /// The latest ballot, if a boot has come to light since it was first sent.
    pub fn void_ballot(&self, known: Fingerprint) -> Option<Ballot> {
        let (ballot, boots) = self.0?;
        (boots != known).then_some(ballot)
    }
}

/// The end of a log. The greater position is the better log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    pub written_under: Ballot,
    pub index: u64,
}

/// What one replica tells a starting one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Answer {
    /// Whether it has finished its own recovery.
    pub running: bool,
    pub ballot: Ballot,
    /// `None` for an empty log.
    pub last: Option<Position>,
    /// The voters according to its log: one set, or two while they are being changed.
    pub voters: Vec<BTreeSet<ReplicaId>>,
}

/// The log to copy and the ballot to adopt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Choice {
    pub source: ReplicaId,
    pub last: Position,
    pub ballot: Ballot,
}

/// The answers that a starting replica has gathered under one set of boots.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Round {
    me: ReplicaId,
    boots: Fingerprint,
    answers: BTreeMap<ReplicaId, Answer>,
}

impl Round {
    pub fn new(me: ReplicaId, boots: Fingerprint, own: Answer) -> Self {
        Self {
            me,
            boots,
            answers: BTreeMap::from([(me, own)]),
        }
    }

    pub fn boots(&self) -> Fingerprint {
        self.boots
    }

    /// Counts an answer, if it was given under this round's boots.
    pub fn record(&mut self, from: ReplicaId, boots: Fingerprint, answer: Answer) {
        if boots == self.boots {
            self.answers.insert(from, answer);
        }
    }

    pub fn has_heard(&self, replica: ReplicaId) -> bool {
        self.answers.contains_key(&replica)
    }

    /// The choice that the answers make safe, or `None` while more are needed.
    pub fn safe_choice(&self) -> Option<Choice> {
        let choice = self.best_so_far()?;
        let voters = &self.answers[&choice.source].voters;
        let running = |id| self.answers.get(&id).map(|answer| answer.running);
        are_enough(voters, running).then_some(choice)
    }

    /// Whether a majority has no log at all, so that acknowledged entries may be gone with them.
    pub fn majority_is_empty(&self, choice: Choice) -> bool {
        let empty = |id| self.answers.get(&id).is_some_and(|it| it.last.is_none());
        is_majority(&self.answers[&choice.source].voters, empty)
    }

    /// The best of the answers, enough or not. `None` if none has a log.
    pub fn best_so_far(&self) -> Option<Choice> {
        let answers = self.answers.iter();
        let (&source, best) = answers.max_by_key(|(id, answer)| (answer.last, **id == self.me))?;
        Some(Choice {
            source,
            last: best.last?,
            ballot: self.answers.values().map(|answer| answer.ballot).max()?,
        })
    }
}

/// Whether answers cover all that was acknowledged: every voter has answered, or a majority that
/// can't have forgotten. `remembers` is `None` for a replica that hasn't answered.
pub fn are_enough(
    voters: &[BTreeSet<ReplicaId>],
    remembers: impl Fn(ReplicaId) -> Option<bool>,
) -> bool {
    is_majority(voters, |id| remembers(id) == Some(true))
        || voters.iter().flatten().all(|&id| remembers(id).is_some())
}

/// Whether `counts` holds for more than half of each set of voters.
pub fn is_majority(voters: &[BTreeSet<ReplicaId>], counts: impl Fn(ReplicaId) -> bool) -> bool {
    let carried = |set: &BTreeSet<_>| 2 * set.iter().filter(|&&id| counts(id)).count() > set.len();
    !voters.is_empty() && voters.iter().all(carried)
}
