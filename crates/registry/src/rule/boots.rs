//! The starts that a replica has heard of, and which process holds each replica's number.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use summary::Digest;

use super::ReplicaId;

/// How many starts of each replica are remembered. One that kept failing would otherwise swell every
/// exchange of boots without end.
const REMEMBERED: usize = 1000;

/// Stands for a set of boots in messages, which therefore don't grow with every restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint(u128);

/// One start of a replica. Of those with one number, the greatest holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Boot {
    pub replica: ReplicaId,
    generation: u64,
    /// Drawn at random by the process.
    process: u128,
}

impl Boot {
    /// For a process that begins a new life without starting again.
    pub fn next_process(self) -> u128 {
        self.process.wrapping_add(1)
    }
}

/// The latest starts that a replica has heard of. It only ever moves up, so no set recurs.
///
/// A replica that starts again has a new boot, which no earlier set holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Boots {
    all: BTreeSet<Boot>,
    fingerprint: Fingerprint,
}

impl Boots {
    pub fn fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    /// Those of one replica, oldest first.
    pub fn of(&self, replica: ReplicaId) -> impl DoubleEndedIterator<Item = Boot> {
        let bound = |generation, process| Boot {
            replica,
            generation,
            process,
        };
        (self.all.range(bound(0, 0)..=bound(u64::MAX, u128::MAX))).copied()
    }

    /// The start that holds each number.
    pub fn holders(&self) -> impl Iterator<Item = Boot> {
        self.all.iter().copied().filter(|&it| self.is_latest(it))
    }

    /// Whether this is the start that holds its number.
    pub fn is_latest(&self, boot: Boot) -> bool {
        self.of(boot.replica).next_back() == Some(boot)
    }

    /// Whether the other set has starts that this one lacks, beside those of this replica.
    pub fn lacks_any_but(&self, replica: ReplicaId, other: &Self) -> bool {
        (other.all.difference(&self.all)).any(|boot| boot.replica != replica)
    }

    /// Whether each set has a start that the other lacks, under one number beside this.
    pub fn conflicts_beside(&self, replica: ReplicaId, other: &Self) -> bool {
        let numbers = |one: &Self, other: &Self| {
            BTreeSet::from_iter(one.all.difference(&other.all).map(|boot| boot.replica))
        };
        (numbers(self, other).intersection(&numbers(other, self))).any(|&it| it != replica)
    }

    /// Those of a replica below this one are forgotten.
    fn floor(&self, replica: ReplicaId) -> Option<Boot> {
        self.of(replica).nth_back(REMEMBERED - 1)
    }

    fn extend(&mut self, boots: impl IntoIterator<Item = Boot>) {
        let mut grown = BTreeSet::new();
        for boot in boots {
            if self.all.insert(boot) {
                self.fingerprint.toggle(boot);
                grown.insert(boot.replica);
            }
        }
        for replica in grown {
            for boot in Vec::from_iter(self.of(replica).rev().skip(REMEMBERED)) {
                self.all.remove(&boot);
                self.fingerprint.toggle(boot);
            }
        }
    }
}

impl Fingerprint {
    fn toggle(&mut self, boot: Boot) {
        let parts = [boot.replica.into(), boot.generation.into(), boot.process];
        let hash = Digest::of(parts.map(u128::to_le_bytes).as_flattened()).0;
        self.0 ^= u128::from_le_bytes(std::array::from_fn(|at| hash[at]));
    }
}

/// Another process has started under this one's number, and may have counted in its place.
#[derive(Debug, thiserror::Error)]
#[error(
    "another process has started as replica {0}: if this machine was replaced, keep it stopped \
     and revoke its certificate"
)]
pub struct Ousted(ReplicaId);

/// What one process knows of boots. Its own is always the latest of its number, so two processes
/// with one number never know the same set, and never count in the same quorum.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Life {
    own: Boot,
    boots: Boots,
    /// The others' boots that an earlier life knew. They may be from another history, which would
    /// oust every replica of this one, so they stay out of the set.
    recalled: Boots,
    /// Its own starts by the word of its identity folder. They stay out of the set too: a rehearsal
    /// with a copy of that folder would otherwise pass for the successor of the live process.
    earlier: Boots,
    /// Whether it has finished asking around.
    pub is_settled: bool,
}

impl Life {
    #[cfg(test)]
    pub fn begin(replica: ReplicaId, process: u128, former: &[Boot]) -> Self {
        Self::begin_after(replica, process, former, &[])
    }

    /// `former` is what [`Self::to_save`] last gave, and `earlier` what [`Self::own_starts`] did. Word
    /// of its own can still be on its way, and knowing those spares a needless stop.
    pub fn begin_after(
        replica: ReplicaId,
        process: u128,
        former: &[Boot],
        earlier: &[Boot],
    ) -> Self {
        let earlier = earlier.iter().copied().filter(|it| it.replica == replica);
        let generation = earlier
            .clone()
            .map(|it| it.generation + 1)
            .max()
            .unwrap_or(0);
        let mut life = Self {
            own: Boot {
                replica,
                generation,
                process,
            },
            boots: Boots::default(),
            recalled: Boots::default(),
            earlier: Boots::default(),
            is_settled: false,
        };
        let (own, others): (Vec<_>, _) = former.iter().partition(|it| it.replica == replica);
        life.boots.extend(own);
        life.recalled.extend(others);
        life.earlier.extend(earlier);
        life.take_the_number();
        life
    }

    pub fn own(&self) -> Boot {
        self.own
    }

    pub fn boots(&self) -> &Boots {
        &self.boots
    }

    /// Each number's boots come from one set, so that each has really followed those before it.
    pub fn to_save(&self) -> Vec<Boot> {
        let is_unheard = |it: &&Boot| self.boots.of(it.replica).next().is_none();
        let recalled = self.recalled.all.iter().filter(is_unheard);
        recalled.chain(&self.boots.all).copied().collect()
    }

    pub fn own_starts(&self) -> Vec<Boot> {
        let mut all = self.earlier.clone();
        all.extend(self.boots.of(self.own.replica));
        all.all.into_iter().collect()
    }

    /// Adds another replica's boots, and says whether any was new.
    ///
    /// A settled process that hears of a rival has missed whatever that one acknowledged, whichever
    /// came first. It takes in nothing, so those that know of the rival never deal with it again.
    pub fn learn(&mut self, other: &Boots) -> Result<bool, Ousted> {
        let me = self.own.replica;
        let is_known = |boot: Boot| {
            (self.boots.of(me).chain(self.earlier.of(me))).any(|it| it.process == boot.process)
        };
        let floor = self.boots.floor(me);
        let mut news = other
            .of(me)
            .filter(|&it| Some(it) > floor && !self.boots.all.contains(&it));
        if self.is_settled && news.any(|boot| boot > self.own || !is_known(boot)) {
            return Err(Ousted(me));
        }
        let before = self.boots.fingerprint;
        self.boots.extend(other.all.iter().copied());
        self.recall_successors();
        self.take_the_number();
        Ok(self.boots.fingerprint != before)
    }

    /// A process that was replaced while cut off may run on. If all the others restart and hear
    /// only that one, it would count again, and its successor would never know what it had missed.
    fn recall_successors(&mut self) {
        let numbers = BTreeSet::from_iter(self.recalled.all.iter().map(|it| it.replica));
        for replica in numbers {
            let holder = self.boots.of(replica).next_back();
            if holder.is_some_and(|it| self.recalled.all.contains(&it)) {
                (self.boots).extend(self.recalled.of(replica).filter(|&it| Some(it) > holder));
            }
        }
    }

    fn take_the_number(&mut self) {
        let latest = self.boots.of(self.own.replica).next_back();
        if let Some(latest) = latest.filter(|&it| it != self.own) {
            self.own.generation = self.own.generation.max(latest.generation + 1);
        }
        self.boots.extend([self.own]);
    }
}

#[test]
fn a_replica_that_keeps_failing_swells_no_set_and_is_not_ousted_by_its_forgotten_starts() {
    let (mut witness, mut sleeper) = (Life::begin(1, 0, &[]), Life::begin(3, 0, &[]));
    let mut failing = Life::begin(2, 0, &[]);
    sleeper.learn(failing.boots()).unwrap();
    for process in 1..2 * REMEMBERED as u128 {
        failing = Life::begin(2, process, &[failing.own()]);
        assert!(witness.learn(failing.boots()).unwrap());
    }
    assert_eq!(witness.boots.all.len(), REMEMBERED + 1);

    failing.learn(witness.boots()).unwrap();
    failing.is_settled = true;
    failing.learn(sleeper.boots()).unwrap();
    sleeper.learn(failing.boots()).unwrap();
    assert_eq!(sleeper.boots(), failing.boots());
    let twin = Life::begin(2, u128::MAX, &[failing.own()]);
    assert!(failing.learn(twin.boots()).is_err());
}
