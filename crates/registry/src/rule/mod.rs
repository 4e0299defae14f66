//! When a starting replica may join, and with whose log. There is no I/O here.
//!
//! It first finds which cluster it is of ([`Census`]), and then deals with that one alone.
//!
//! A replica can't tell from its own disk that it was rolled back, so every start counts as a
//! possible loss of everything that it voted for or acknowledged. Three rules make that safe.
//!
//! 1. **Every quorum is gathered under one set of boots.** Each start draws a boot. Two replicas
//!    deal with each other only while they know the same [`Boots`], and a ballot is good only under
//!    the set with which it was first sent ([`Campaign`]).
//! 2. **A starting replica asks around first** ([`Round`]). It takes the best log and the highest
//!    ballot from a running majority, or else from all the others. One whose machine's memory shows
//!    that it lost nothing counts as running ([`Starts`]).
//! 3. **One process counts for each number** ([`Life`]). One that has asked around, and then hears of
//!    another start under its own number, stops.
//!
//! Take any quorum that counted the replica before it started again. That quorum shares another
//! member with the replicas that answered. The member played its part before it learnt of the new
//! boot, since afterwards it would have refused. So its answer holds whatever the quorum decided.
//!
//! That takes the voters of the best log to be the present ones. A removed replica's log and some
//! lost disks can name former ones, and [`Round::doubt`] looks for the signs of that.

mod boots;
mod census;
#[cfg(test)]
mod census_tests;
mod doubt;
mod identity;
#[cfg(test)]
mod members_model;
mod memory;
#[cfg(test)]
mod model;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use boots::{Boot, Boots, Fingerprint, Life};
pub use census::{Card, Census, Unsure, Verdict};
pub use identity::{ClusterId, Name};
pub use memory::{Reach, Starts};

/// A replica's number, from 1.
pub type ReplicaId = u64;

/// An era has 2 to this power terms, far more than a cluster's elections use.
const ERA_BITS: u32 = 20;

/// A candidate and its term. Ballots are totally ordered, and a replica only ever moves up.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    pub term: u64,
    pub candidate: ReplicaId,
}

impl Ballot {
    /// A history that is abandoned is followed by one of a later era.
    pub fn era(self) -> u64 {
        self.term >> ERA_BITS
    }

    /// A ballot that outranks whatever an abandoned history can have reached.
    ///
    /// The time, in seconds, sets apart two that start from one backup, or from nothing. It names
    /// replica 0, which doesn't exist, and no entry is ever written under it: only an election's
    /// winner makes its log the better one.
    pub fn in_a_new_era(self, time: u64) -> Self {
        Self {
            term: (time << ERA_BITS).max(self.term + (1 << ERA_BITS)),
            candidate: 0,
        }
    }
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

impl Position {
    /// Below every entry of its era, and above those of earlier ones.
    pub fn start_of_era(self) -> Self {
        let term = self.written_under.era() << ERA_BITS;
        Self {
            written_under: Ballot { term, candidate: 0 },
            index: 0,
        }
    }
}

/// What one replica tells a starting one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Answer {
    /// The one that it has entered, which is the same for all in a round.
    pub cluster: ClusterId,
    /// Whether it has finished its own recovery.
    pub running: bool,
    /// Whether it has yet to save the boots under which it answers.
    pub may_forget: bool,
    pub starts: Starts,
    pub ballot: Ballot,
    /// `None` for an empty log.
    pub last: Option<Position>,
    /// Whether a release from before eras, 0.2.0 at the latest, wrote its log.
    pub is_of_earlier_release: bool,
    /// The time of its history's first event, if that has no minted identity and the event can be read.
    pub founded: Option<jiff::Timestamp>,
    /// Whether its log is as a restore left it.
    pub is_restored: bool,
    /// The voters according to its log: one set, or two while they are being changed.
    pub voters: Vec<BTreeSet<ReplicaId>>,
    /// Every replica that its log names, voter or not.
    pub members: BTreeSet<ReplicaId>,
    /// A position that it once saw committed, which it keeps apart from its log.
    pub landmark: Option<Position>,
    /// The members at that position.
    pub landmark_members: BTreeSet<ReplicaId>,
    /// The cluster that its landmark is of, unless 0.3.0 wrote that.
    pub landmark_cluster: Option<ClusterId>,
    /// Its own time of day, in seconds.
    pub time: u64,
}

impl Answer {
    fn era(&self) -> Option<u64> {
        self.last.map(|last| last.written_under.era())
    }

    fn has_voter(&self, id: ReplicaId) -> bool {
        self.voters.iter().any(|set| set.contains(&id))
    }

    fn knows(&self, id: ReplicaId) -> bool {
        self.members.contains(&id) || self.landmark_members.contains(&id)
    }

    fn has_landmark_of_another(&self, cluster: ClusterId) -> bool {
        (self.landmark_cluster).is_some_and(|it| it.surely_differs(cluster))
    }
}

/// The log to copy and the ballot to adopt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Choice {
    pub source: ReplicaId,
    pub last: Position,
    pub ballot: Ballot,
}

impl Choice {
    /// Whether no one has stood for election since a restore or an override.
    pub fn is_restored(self) -> bool {
        let is_new_era = self.ballot.era() > self.last.written_under.era();
        self.last.index > 0 && self.ballot.candidate == 0 && is_new_era
    }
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
            self.drop_other_eras();
        }
    }

    /// A restore on other machines has this cluster's identity, and a later era. Its replicas count as
    /// silent, which is always safe, if this one is no part of it.
    fn drop_other_eras(&mut self) {
        let with_me = self.answers.values().filter(|it| it.has_voter(self.me));
        if let Some(era) = with_me.map(Answer::era).max() {
            self.answers.retain(|&id, it| {
                id == self.me
                    || it.era() <= era
                    || it.has_voter(self.me)
                    || it.members.contains(&self.me)
            });
        }
        // A spare may start on a rehearsal's disk. For a voter that does, see `is_stray`.
        if let Some(live) = self.live().filter(|it| it.has_voter(self.me)).cloned() {
            (self.answers)
                .retain(|&id, it| it.running || it.era() <= live.era() || live.has_voter(id));
        }
    }

    /// Whether the chosen log names this replica, and is no worse than a log of its own.
    pub fn is_plain(&self, choice: Choice) -> bool {
        self.answers[&choice.source].members.contains(&self.me)
            && (self.answers[&self.me].last).is_some_and(|last| last <= choice.last)
    }

    /// Any other could be of a restore on other machines. To replace a log, it must name most of these.
    pub fn fits_config(&self, choice: Choice, listed: impl Iterator<Item = ReplicaId>) -> bool {
        let others = BTreeSet::from_iter(listed.filter(|&id| id != self.me));
        let members = &self.answers[&choice.source].members;
        self.is_plain(choice)
            || self.answers[&self.me].last.is_none()
            || others.is_empty()
            || is_majority(&[others], |id| members.contains(&id))
    }

    pub fn founded(&self, choice: Choice) -> Option<jiff::Timestamp> {
        self.answers[&choice.source].founded
    }

    pub fn has_heard(&self, replica: ReplicaId) -> bool {
        self.answers.contains_key(&replica)
    }

    /// The choice that the answers make safe, or `None` while more are needed.
    pub fn safe_choice(&self) -> Option<Choice> {
        let mut choice = self.best_so_far()?;
        let voters = &self.answers[&choice.source].voters;
        // An empty or a restored disk replaces a process on purpose, so all that count must recall it.
        let is_new = self.says(self.me, |it| it.last.is_none() || it.is_restored);
        let vouches = |id| !(is_new && self.says(id, |it| it.may_forget));
        let running = |id| {
            self.answers.get(&id).filter(|_| vouches(id)).map(|it| {
                it.running || (self.is_intact(id, it) && it.era() == Some(choice.ballot.era()))
            })
        };
        // Any other may be a copy. To ask no more than a write does lets a stuck minority stop no start.
        let will_be_recalled = is_majority(voters, |id| self.says(id, |it| !it.may_forget));
        if !(are_enough(voters, running) && will_be_recalled) || self.doubt(choice).is_some() {
            return None;
        }
        // So that no disk from the same place as a landmark can outrank this history.
        if let Some(mark) = self.missed_landmarks(choice).map(|(_, mark)| mark).max() {
            choice.ballot = choice.ballot.max(mark.written_under).in_a_new_era(0);
        }
        Some(choice)
    }

    /// A start may replace a process that runs on. These replicas could restart, forget the
    /// replacement, and count that process again.
    pub fn forgetful(&self) -> impl Iterator<Item = ReplicaId> {
        (self.answers.iter()).filter_map(|(&id, it)| it.may_forget.then_some(id))
    }

    fn says(&self, id: ReplicaId, what: impl FnOnce(&Answer) -> bool) -> bool {
        self.answers.get(&id).is_some_and(what)
    }

    /// A ballot in an era after any that those who answered know of.
    ///
    /// An era from a fast clock would outrank those that follow it. So the time is the lower median,
    /// and one clock counts only if there is no other voter. Otherwise another must begin one too.
    pub fn new_era(&self) -> Ballot {
        let answers = || self.answers.values();
        let mut times = Vec::from_iter(answers().map(|it| it.time));
        times.sort_unstable();
        let has_others = answers().any(|it| it.voters.iter().flatten().any(|&id| id != self.me));
        let time = match times.len() {
            1 if has_others => 0,
            count => times[(count - 1) / 2],
        };
        let landmarks = answers().filter_map(|it| Some(it.landmark?.written_under));
        let highest = answers().map(|it| it.ballot).chain(landmarks).max();
        highest.unwrap_or_default().in_a_new_era(time)
    }

    /// Whether the choice rests on this replica's own word alone.
    pub fn is_lone_voter(&self, choice: Choice) -> bool {
        self.answers[&choice.source].voters == [BTreeSet::from([self.me])]
    }

    /// Whether a majority has no log at all, so that acknowledged entries may be gone with them.
    pub fn majority_is_empty(&self, choice: Choice) -> bool {
        let empty = |id| self.says(id, |it| it.last.is_none());
        is_majority(&self.answers[&choice.source].voters, empty)
    }

    /// The best of the answers, enough or not. `None` if none has a log.
    pub fn best_so_far(&self) -> Option<Choice> {
        let (source, best) = self.best_of(|id, _| !self.is_stray(id))?;
        let mut ballot = self.answers.values().map(|answer| answer.ballot).max()?;
        // So that no other disk from the same place can outrank this history.
        let landmark = self.stray_landmark().filter(|it| it.era() >= ballot.era());
        if landmark.is_some() || self.answers.keys().any(|&id| self.is_stray(id)) {
            ballot = ballot.max(landmark.unwrap_or_default()).in_a_new_era(0);
        }
        Some(Choice {
            source,
            last: best.last?,
            ballot,
        })
    }

    /// Whether a starting voter has a log of a later era than a running majority has.
    ///
    /// That majority holds all that its cluster has acknowledged. So the log is from elsewhere, such
    /// as a rehearsed restore, or else nothing of its era was committed.
    fn is_stray(&self, id: ReplicaId) -> bool {
        (self.live()).is_some_and(|live| self.answers[&id].era() > live.era() && live.has_voter(id))
    }

    /// The latest landmark that is from elsewhere by the same sign. It outlasts an emptied state folder.
    fn stray_landmark(&self) -> Option<Ballot> {
        let live = self.live()?;
        let heeded = (self.answers.iter()).filter(|&(&id, _)| id == self.me || live.has_voter(id));
        let marks = heeded.filter_map(|(_, it)| Some(it.landmark?.written_under));
        marks.max().filter(|it| Some(it.era()) > live.era())
    }

    /// The best answer of a running majority.
    fn live(&self) -> Option<&Answer> {
        let is_running = |id| self.says(id, |it| it.running);
        let (_, live) = self.best_of(|_, it| it.running)?;
        is_majority(&live.voters, is_running).then_some(live)
    }

    fn best_of(&self, counts: impl Fn(ReplicaId, &Answer) -> bool) -> Option<(ReplicaId, &Answer)> {
        let answers = self.answers.iter().map(|(&id, answer)| (id, answer));
        (answers.filter(|&(id, answer)| counts(id, answer)))
            .max_by_key(|&(id, answer)| (answer.last, id == self.me))
    }
}

/// Whether answers cover all that was acknowledged: every voter has answered, or a majority that
/// can't have forgotten. `remembers` is `None` for a replica that hasn't answered.
pub fn are_enough(
    voters: &[BTreeSet<ReplicaId>],
    remembers: impl Fn(ReplicaId) -> Option<bool>,
) -> bool {
    let all_answer = || voters.iter().flatten().all(|&id| remembers(id).is_some());
    is_majority(voters, |id| remembers(id) == Some(true)) || (!voters.is_empty() && all_answer())
}

/// Whether each of this many voters must have stored who the voters are, before one is added.
///
/// That holds when the cluster may then lose one more disk. One of three that slept through the
/// growth to five would otherwise join two lost disks, and find that all its voters had answered.
pub fn must_all_know(voters: usize) -> bool {
    voters.is_multiple_of(2)
}

/// Whether `counts` holds for more than half of each set of voters.
pub fn is_majority(voters: &[BTreeSet<ReplicaId>], counts: impl Fn(ReplicaId) -> bool) -> bool {
    let carried = |set: &BTreeSet<_>| 2 * set.iter().filter(|&&id| counts(id)).count() > set.len();
    !voters.is_empty() && voters.iter().all(carried)
}
