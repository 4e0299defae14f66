//! Which cluster a starting replica is of. It settles that before it deals with any other replica,
//! so a [`Round`] has the answers of one cluster alone.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Answer, ClusterId, Fingerprint, Name, Position, ReplicaId, Round, is_majority};

/// What a replica tells any other, of whichever cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Card {
    /// That of its log, unless that is empty.
    pub cluster: Option<ClusterId>,
    /// Whether that is only what its log would be given, since 0.2.0 or earlier wrote it.
    pub is_unnamed: bool,
    /// Whether its history has ever been restored.
    pub was_restored: bool,
    /// The members in its log, and the entry that set them.
    pub addresses: BTreeMap<ReplicaId, String>,
    pub members_set_by: Option<Position>,
    pub answer: Answer,
}

impl Card {
    /// A newly formed cluster has one entry, until it has elected a leader.
    pub fn has_history(&self) -> bool {
        self.answer.last.is_some_and(|last| last.index > 0)
    }

    fn agrees_on_addresses(&self, other: &Self) -> bool {
        (self.addresses.iter()).all(|(id, at)| other.addresses.get(id).is_none_or(|it| it == at))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Enter(ClusterId),
    /// That cluster has taken the place of the one that its log is of. It goes on as an empty replica.
    GiveWay(ClusterId),
}

/// Why a replica enters no cluster yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsure {
    #[error(
        "no replica that answers has a log: is the cluster formed? If it is, list its present members in `replicas`, and start them"
    )]
    Unformed,
    #[error("no cluster that answers has this replica as a member: has it been added?")]
    Unclaimed,
    #[error(
        "the cluster of replica {0} lacks replicas in this config, and may be a test cluster: if those have left, or are spares, take them out of `replicas`"
    )]
    Unlisted(ReplicaId),
    #[error(
        "replica {0} is not of the cluster that this one last served, which may be running still: list that cluster's present members in `replicas`, or delete `landmark` in the identity folder if it was a test cluster"
    )]
    Foreign(ReplicaId),
    #[error(
        "replicas {0} and {1} hold the histories of two clusters: empty the state folder of any that is from a test cluster"
    )]
    TwoClusters(ReplicaId, ReplicaId),
    #[error(
        "replica {0} has the best log, and none that this one knew has heard of it: if it was added while this one was away, run `admin force-join` at replica {0}, or empty this one's state folder if replica {0} serves already. Empty that of replica {0} only if it is from a test cluster"
    )]
    Stranger(ReplicaId),
}

pub struct Census {
    pub me: ReplicaId,
    /// The others that its config lists.
    pub listed: BTreeMap<ReplicaId, String>,
    /// Of all that have answered, and its own.
    pub cards: BTreeMap<ReplicaId, Card>,
}

impl Census {
    /// An override says to stop waiting, but not which of two clusters is meant.
    pub fn verdict(&self, forced: bool) -> Result<Verdict, Unsure> {
        let own = self.own();
        let Some(cluster) = own.cluster else {
            return self.for_an_empty_disk(forced).map(Verdict::Enter);
        };
        if own.is_unnamed {
            return self.for_an_upgrade(forced).map(Verdict::Enter);
        }
        let mut others = self.claims().into_iter().filter(|&(it, _)| it != cluster);
        Ok(match others.find(|&it| self.has_replaced(it, cluster)) {
            Some((successor, _)) => Verdict::GiveWay(successor),
            None => Verdict::Enter(cluster),
        })
    }

    /// Whether a majority beside itself is of its own cluster, so that no further card can matter.
    pub fn is_settled(&self) -> bool {
        let own = self.own();
        let is_fellow = |id| id != self.me && self.cluster_of(id) == own.cluster;
        own.has_history() && !own.is_unnamed && is_majority(&own.answer.voters, is_fellow)
    }

    /// The card with that cluster's best log.
    pub fn best_of(&self, cluster: ClusterId) -> Option<&Card> {
        let cards = self.cards.values().filter(|it| it.cluster == Some(cluster));
        cards.max_by_key(|it| it.answer.last)
    }

    /// The answers of the empty replicas, and of that cluster's. No boots stand behind them, so no
    /// replica may join by this round.
    pub fn preview(&self, cluster: Option<ClusterId>) -> Round {
        let boots = Fingerprint::default();
        let mut round = Round::new(self.me, boots, self.own().answer.clone());
        for (&id, card) in &self.cards {
            if card.cluster.is_none() || card.cluster == cluster {
                round.record(id, boots, card.answer.clone());
            }
        }
        round
    }

    pub fn own(&self) -> &Card {
        &self.cards[&self.me]
    }

    /// `None` for a replica that is silent or empty.
    pub fn cluster_of(&self, id: ReplicaId) -> Option<ClusterId> {
        self.cards.get(&id)?.cluster
    }

    /// The clusters that have this replica as a member, each with the holder of the best such log.
    fn claims(&self) -> BTreeMap<ClusterId, ReplicaId> {
        let claims = |(&id, it): (&ReplicaId, &Card)| {
            let is_claim = id == self.me || it.answer.members.contains(&self.me);
            is_claim.then_some((it.answer.last, !it.is_unnamed, it.cluster?, id))
        };
        let worst_first = BTreeSet::from_iter(self.cards.iter().filter_map(claims));
        worst_first.into_iter().map(|it| (it.2, it.3)).collect()
    }

    fn for_an_empty_disk(&self, forced: bool) -> Result<ClusterId, Unsure> {
        let all = self.claims();
        // At an upgrade, one that missed a change of members will go with the rest.
        let lags = |id: &ReplicaId, other: &ReplicaId| {
            let (own, other) = (&self.cards[id], &self.cards[other]);
            // A log is named as its replica joins, and those that it still needs must not turn away then.
            let is_followed = other.cluster == Some(own.answer.cluster);
            let is_overridden =
                other.answer.has_begun_anew() && other.cluster.is_some_and(|it| !it.is_minted());
            own.is_unnamed
                && (other.is_unnamed || is_followed || is_overridden)
                && own.answer.last < other.answer.last
                && other.answer.members.contains(id)
        };
        let mut claims = Vec::from_iter(all.clone());
        claims.retain(|(_, id)| !all.values().any(|other| lags(id, other)));
        let is_meant = |&&claim: &&_| {
            self.is_pinned(claim) || (self.is_listed(claim) && !self.may_be_of_another(claim))
        };
        let meant = Vec::from_iter(claims.iter().filter(is_meant));
        match (&meant[..], &claims[..]) {
            ([only], _) => Ok(only.0),
            (_, [only]) if forced => Ok(only.0),
            (_, [only]) if self.is_listed(*only) => Err(Unsure::Foreign(only.1)),
            (_, [only]) => Err(Unsure::Unlisted(only.1)),
            (_, [one, other, ..]) => Err(Unsure::TwoClusters(one.1, other.1)),
            _ if self.cards.values().any(|it| it.cluster.is_some()) => Err(Unsure::Unclaimed),
            _ => Err(Unsure::Unformed),
        }
    }

    /// Whether its landmark is of that cluster, and a fellow from then answers for it. A restore on
    /// other machines has the same identity.
    fn is_pinned(&self, (cluster, holder): (ClusterId, ReplicaId)) -> bool {
        let (own, theirs) = (&self.own().answer, &self.cards[&holder].answer);
        let mut fellows = own.landmark_members.intersection(&theirs.members);
        !own.has_landmark_of_another(cluster)
            && fellows.any(|&id| self.cluster_of(id) == Some(cluster))
    }

    /// Whether its landmark is of another cluster, which could run without the members of that one.
    fn may_be_of_another(&self, (cluster, holder): (ClusterId, ReplicaId)) -> bool {
        let (own, theirs) = (&self.own().answer, &self.cards[&holder]);
        let is_elsewhere = |id| !theirs.answer.members.contains(&id);
        // No one has to add it to a restored cluster, or form that with it.
        theirs.was_restored
            && theirs.answer.has_voter(self.me)
            && own.has_landmark_of_another(cluster)
            && is_majority(std::slice::from_ref(&own.landmark_members), is_elsewhere)
    }

    /// Whether its config means that cluster: it lists the founders, or some of the members and too few
    /// others to be a cluster. Two are enough, since a cluster of two that has lost this disk has lost half.
    fn is_listed(&self, (cluster, holder): (ClusterId, ReplicaId)) -> bool {
        let theirs = &self.cards[&holder];
        let mut founders = self.listed.clone();
        founders.extend((theirs.addresses.get(&self.me)).map(|at| (self.me, at.clone())));

        let is_member = |id: &ReplicaId| theirs.answer.members.contains(id);
        let is_accounted_for = |id: &ReplicaId| {
            (self.cards.get(id)).is_some_and(|it| it.cluster.is_none_or(|it| it == cluster))
        };
        let (known, rest): (Vec<_>, Vec<_>) =
            self.listed.keys().copied().partition(is_accounted_for);
        let are_away = (rest.iter()).all(|id| is_member(id) && !self.cards.contains_key(id));
        let is_being_added = !theirs.answer.has_voter(self.me);
        let lists_members = known.iter().any(is_member) || (known.is_empty() && are_away);
        Name::of(&founders) == cluster.name
            || (lists_members && (rest.len() < 2 || are_away || is_being_added))
    }

    /// Unnamed logs take the name of the best, so one that missed a change of members goes with the rest.
    /// Only members tell that log from a test cluster's, so this replica or a fellow must know its holder.
    fn for_an_upgrade(&self, forced: bool) -> Result<ClusterId, Unsure> {
        let claims = self.claims();
        let unminted = claims.iter().filter(|(cluster, _)| !cluster.is_minted());
        let rank = |id| (self.cards[id].answer.last, !self.cards[id].is_unnamed);
        let best = unminted.clone().max_by_key(|&(_, id)| rank(id));
        let (&cluster, &holder) = best.ok_or(Unsure::Unclaimed)?;
        let mut holders = unminted.map(|(_, &id)| id);
        if let Some(named) = holders.find(|id| *id != holder && !self.cards[id].is_unnamed) {
            return Err(Unsure::TwoClusters(holder, named));
        }
        let (own, theirs) = (self.own(), &self.cards[&holder]);
        // A test cluster may have had the very same numbers, on other machines.
        let agrees = |id| {
            (self.cards.get(&id))
                .is_some_and(|it| it.cluster.is_some() && it.agrees_on_addresses(theirs))
        };
        if !agrees(self.me) && !is_majority(&own.answer.voters, agrees) {
            return Err(Unsure::TwoClusters(holder, self.me));
        }
        let vouches = |(&id, it): (_, &Card)| own.answer.knows(id) && it.answer.knows(holder);
        match forced || own.cluster == Some(cluster) || self.cards.iter().any(vouches) {
            true => Ok(cluster),
            false => Err(Unsure::Stranger(holder)),
        }
    }

    /// Whether another cluster has taken the place of its own: one that was formed of the same
    /// founders, or restored from a backup that had no name. Its own must be unable to go on.
    fn has_replaced(&self, (other, holder): (ClusterId, ReplicaId), cluster: ClusterId) -> bool {
        let (own, theirs) = (self.own(), &self.cards[&holder]);
        let is_formed_again = other.name == cluster.name;
        if !own.has_history() {
            // An order to form was repeated at another replica, and each drew an identity.
            return is_formed_again && (theirs.has_history() || other > cluster);
        }
        let is_theirs = |id| self.cluster_of(id) == Some(other);
        let runs = is_majority(&theirs.answer.voters, |id| {
            is_theirs(id) && self.cards[&id].answer.running
        });
        let is_later = theirs.answer.era() > own.answer.era();
        let is_renamed = theirs.was_restored && !other.surely_differs(cluster);
        theirs.has_history()
            && !is_majority(&own.answer.voters, |id| !is_theirs(id))
            && ((is_formed_again && (runs || is_later)) || (is_renamed && runs && is_later))
    }
}
