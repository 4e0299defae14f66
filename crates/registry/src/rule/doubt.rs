//! The signs that the best log is not of the true history, though all its voters have answered.

use std::collections::BTreeSet;

use super::{Answer, Choice, Position, ReplicaId, Round, is_majority};

/// Why answers that are enough in number may yet lead to the wrong history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    #[error(
        "replica {0} has seen a change of members, or an override, that is in none of the logs (delete `landmark` in its identity folder, and restart it, if that was a rehearsal or a test cluster, or if an earlier release has restored a backup since)"
    )]
    Outdated(ReplicaId),
    #[error("most replicas have lost all that they knew, and the rest may have been removed")]
    MostAreBlank,
    #[error(
        "replica {0} has a history from a restore or an override that most replicas never saw (stop it, empty its state folder, and delete `landmark` in its identity folder, if that was a rehearsal)"
    )]
    LaterEra(ReplicaId),
    #[error(
        "replicas {0} and {1} hold the histories of two clusters that were formed at the same addresses (stop any that is from a test cluster, empty its state folder, and delete `landmark` in its identity folder)"
    )]
    TwoFoundings(ReplicaId, ReplicaId),
}

impl Answer {
    /// Whether it is in an era that has no entry yet.
    pub(super) fn has_begun_anew(&self) -> bool {
        self.era().is_some_and(|era| era < self.ballot.era())
    }

    fn has_foreign_landmark(&self) -> bool {
        self.has_landmark_of_another(self.cluster)
    }

    /// Whether it took part in an earlier era, and shows no sign of this one.
    fn never_saw(&self, era: u64) -> bool {
        let has_seen = |mark: Position| mark.written_under.era() == era;
        self.era().is_some_and(|own| own < era)
            && self.ballot.era() != era
            && !self.landmark.is_some_and(has_seen)
    }
}

impl Round {
    pub fn doubt(&self, choice: Choice) -> Option<Doubt> {
        let source = &self.answers[&choice.source];
        let voters = &source.voters;
        if let Some(rival) = self.rival(choice) {
            return Some(Doubt::TwoFoundings(choice.source, rival));
        }
        if let Some(id) = self.outdated_by(choice) {
            return Some(Doubt::Outdated(id));
        }
        // An era is elected by a majority, so it takes lost disks for a majority never to have heard of it.
        let era = choice.last.written_under.era();
        let never_saw = |id| self.says(id, |it| it.never_saw(era) && !it.has_begun_anew());
        // A log from elsewhere names voters of its own, so those of a log that it would replace count too.
        let is_replaced = |&(&id, it): &(&ReplicaId, &Answer)| {
            never_saw(id) && (it.has_voter(self.me) || source.has_voter(id))
        };
        let may_go_on = |(_, it): (_, &Answer)| {
            is_majority(&it.voters, |id| never_saw(id) || !self.has_heard(id))
        };
        if self.live().is_none_or(|live| live.era() != Some(era))
            && (is_majority(voters, never_saw)
                || self.answers.iter().filter(is_replaced).any(may_go_on))
        {
            return Some(Doubt::LaterEra(choice.source));
        }
        let has_no_landmark = |it: &Answer| it.landmark.is_none() || it.has_foreign_landmark();
        let is_blank = |id| self.says(id, |it| it.last.is_none() && has_no_landmark(it));
        let most_are_blank = voters.chunks(1).any(|set| is_majority(set, is_blank));
        // A newly formed cluster has one entry, which only one replica holds at first.
        let is_seed = choice.last.index == 0 || source.is_restored;
        (most_are_blank && !is_seed).then_some(Doubt::MostAreBlank)
    }

    /// A replica whose history began otherwise than the chosen one, and whose voters are not mostly of that.
    pub fn rival(&self, choice: Choice) -> Option<ReplicaId> {
        let chosen = self.founded(choice)?;
        let agrees = |id| self.says(id, |it| it.founded == Some(chosen));
        let is_rival = |it: &Answer| {
            it.founded.is_some_and(|at| at != chosen)
                && it.members.contains(&self.me)
                && !is_majority(&it.voters, agrees)
        };
        (self.answers.iter()).find_map(|(&id, it)| is_rival(it).then_some(id))
    }

    /// A replica whose landmark is of a history that may go on beyond the chosen log.
    fn outdated_by(&self, choice: Choice) -> Option<ReplicaId> {
        let voters = &self.answers[&choice.source].voters;
        let found = if self.have_gone_back(choice) {
            // That gives up what came later, unless its members can run on without those who answer.
            self.landmarks_beyond(choice).find(|(id, _)| {
                let members = std::slice::from_ref(&self.answers[id].landmark_members);
                is_majority(members, |id| !self.has_heard(id))
            })
        } else {
            (self.missed_landmarks(choice)).find(|&(id, mark)| !self.is_void(id, mark, voters))
        };
        found.map(|(id, _)| id)
    }

    /// Whether a majority was restored, or overridden, to this log. One replica alone may have
    /// been so long ago, in vain, and removed since.
    fn have_gone_back(&self, choice: Choice) -> bool {
        let voters = &self.answers[&choice.source].voters;
        let has = |it: &Answer| it.has_begun_anew() && it.last == Some(choice.last);
        choice.last.index > 0 && is_majority(voters, |id| self.says(id, has))
    }

    /// The landmarks that the chosen log should reach, and doesn't.
    pub(super) fn missed_landmarks(
        &self,
        choice: Choice,
    ) -> impl Iterator<Item = (ReplicaId, Position)> {
        // A new era outdoes them if a cluster was formed in it, or a majority stands behind it.
        let counts = choice.last.index == 0 || self.live().is_some() || self.have_gone_back(choice);
        let era = if counts { choice.ballot.era() } else { 0 };
        (self.landmarks_beyond(choice)).filter(move |(_, it)| it.written_under.era() >= era)
    }

    fn landmarks_beyond(&self, choice: Choice) -> impl Iterator<Item = (ReplicaId, Position)> {
        let source = &self.answers[&choice.source];
        let heeded =
            (self.answers.iter()).filter(|&(&id, _)| id == self.me || source.has_voter(id));
        let marks = heeded.filter_map(|(&id, it)| Some((id, it.landmark?)));
        marks.filter(move |(_, it)| *it > choice.last)
    }

    /// Whether a landmark is seen to be of no history to wait for. Were it of the true one, most
    /// replicas would have lost their disks.
    fn is_void(&self, holder: ReplicaId, mark: Position, voters: &[BTreeSet<ReplicaId>]) -> bool {
        let members = std::slice::from_ref(&self.answers[&holder].landmark_members);
        let all = BTreeSet::from_iter(voters.iter().flatten().copied());
        let never_saw = |id| self.says(id, |it| it.never_saw(mark.written_under.era()));
        let is_from_elsewhere = members[0].contains(&holder)
            && (members[0].iter()).all(|id| all.contains(id) && self.has_heard(*id))
            && is_majority(voters, never_saw);
        // An earlier release begins no era when it restores its backup.
        let is_old = |it: &Answer| it.is_of_earlier_release;
        let was_taken_back = all.iter().any(|&id| self.says(id, is_old))
            && (all.iter()).all(|&id| self.says(id, |it| is_old(it) || it.has_begun_anew()))
            && is_majority(members, |id| all.contains(&id));
        // Were most landmarks another cluster's, it would be the logs that are from elsewhere.
        let is_at_home = |id| self.says(id, |it| it.last.is_some() && !it.has_foreign_landmark());
        let is_foreign =
            self.answers[&holder].has_foreign_landmark() && is_majority(voters, is_at_home);
        is_foreign || is_from_elsewhere || was_taken_back
    }
}
