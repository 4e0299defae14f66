//! What a client knows of a cluster's members, and how it reaches each. There is no I/O here.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Health, Membership};

/// A cluster has a new era only when it is restored or overridden.
const ERAS_KEPT: usize = 16;
/// Far more than a cluster has. It bounds what one false answer can make a client dial.
const MOST_MEMBERS: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    /// Each address in the config file, with the replica that last answered there.
    configured: BTreeMap<String, Option<u64>>,
    /// An address for each member. It is the config file's where that has one, since that may lead
    /// through a gateway.
    pub members: Vec<String>,
    /// The least that a replica must have reached to be called.
    pub seen: Membership,
    /// For each era, the latest members seen in it.
    reached: BTreeMap<u64, u64>,
}

impl Roster {
    /// Carries on from the saved roster that shares an address with the config file. Any other is
    /// of another cluster that the same key is used with, such as a rehearsal.
    pub fn resume(configured: &[String], saved: Vec<Self>) -> Self {
        let mut fresh = Self {
            configured: configured.iter().map(|it| (it.clone(), None)).collect(),
            members: configured.to_vec(),
            ..Self::default()
        };
        let Some(saved) = saved.into_iter().find(|it| it.is_same_cluster(&fresh)) else {
            return fresh;
        };
        for (address, id) in &mut fresh.configured {
            *id = saved.configured.get(address).copied().flatten();
        }
        Self {
            configured: fresh.configured,
            ..saved
        }
    }

    pub fn is_same_cluster(&self, other: &Self) -> bool {
        self.configured.keys().any(|it| other.is_configured(it))
    }

    pub fn is_configured(&self, address: &str) -> bool {
        self.configured.contains_key(address)
    }

    /// Whether these hold most of the config file's addresses.
    pub fn is_majority<'a>(&self, addresses: impl Iterator<Item = &'a String>) -> bool {
        addresses.filter(|it| self.is_configured(it)).count() > self.configured.len() / 2
    }

    /// The config file's stay, since a restore can bring former members back.
    pub fn addresses(&self) -> Vec<String> {
        let learnt = self.members.iter().filter(|it| !self.is_configured(it));
        self.configured.keys().chain(learnt).cloned().collect()
    }

    /// Takes in what the replicas at these addresses said when all were asked.
    ///
    /// A member that any of them names is added, but `seen` rises only to what all have reached.
    /// So one false answer can neither hide the true members, nor have them refused.
    pub fn learn(&mut self, answers: &[(String, Health)]) {
        for (address, health) in answers {
            if let Some(id) = self.configured.get_mut(address) {
                *id = Some(health.id);
            }
        }
        let believed = answers.iter().filter(|(at, it)| self.believes(at, it));
        let believed: Vec<&Health> = believed.map(|it| &it.1).collect();
        let Some(least) = believed.iter().map(|it| Membership::of(it)).min() else {
            return;
        };
        self.seen = least;
        self.reached.insert(least.era, least.since);
        if self.reached.len() > ERAS_KEPT {
            self.reached.pop_first();
        }
        let of_that_era = believed.iter().filter(|it| it.era == least.era);
        let named = of_that_era.flat_map(|it| it.members.iter().take(MOST_MEMBERS));
        let addresses = named.map(|member| {
            let own = self.configured.iter().find(|it| *it.1 == Some(member.id));
            own.map_or(&member.address, |it| it.0).clone()
        });
        self.members = addresses.collect();
        self.members.sort();
        self.members.dedup();
    }

    /// Only the config file can lead to an earlier era. A rehearsal of a restore has a later one,
    /// and names the live replicas as its members.
    fn believes(&self, address: &str, health: &Health) -> bool {
        let theirs = Membership::of(health);
        let is_former = (self.reached.get(&theirs.era)).is_some_and(|&it| theirs.since < it);
        health.serving && !is_former && (theirs >= self.seen || self.is_configured(address))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Member;

    fn addresses(text: &str) -> Vec<String> {
        text.split(' ').map(Into::into).collect()
    }

    fn roster(configured: &str) -> Roster {
        Roster::resume(&addresses(configured), Vec::new())
    }

    /// The answer of a serving replica, whose address ends with its number. Member N is at `rN`.
    fn says(at: &str, (era, members_since): (u64, u64), members: &[u64]) -> (String, Health) {
        let member = |&id| Member {
            id,
            address: format!("r{id}"),
        };
        let health = Health {
            id: at[at.len() - 1..].parse().unwrap(),
            serving: true,
            era,
            members_since,
            members: members.iter().map(member).collect(),
            ..Health::default()
        };
        (at.into(), health)
    }

    fn learn(roster: &mut Roster, answers: &[(String, Health)]) -> (u64, u64) {
        roster.learn(answers);
        (roster.seen.era, roster.seen.since)
    }

    #[test]
    fn a_member_is_dialled_at_its_own_address_only_if_the_config_file_has_none_for_it() {
        let mut roster = roster("gate1 gate2 gate3");
        let answers = ["gate1", "gate2"].map(|at| says(at, (1, 9), &[1, 2, 4]));
        learn(&mut roster, &answers);
        assert_eq!(roster.members, addresses("gate1 gate2 r4"));
        learn(&mut roster, &answers[..1]);
        assert_eq!(roster.addresses(), addresses("gate1 gate2 gate3 r4"));
    }

    #[test]
    fn a_former_cluster_is_not_followed_but_a_restore_of_it_is() {
        let mut roster = roster("r1 r2 r3");
        learn(&mut roster, &[says("r1", (1, 9), &[1, 4, 5])]);
        learn(&mut roster, &[says("r4", (2, 9), &[1, 4, 5])]);
        let former = [says("r1", (1, 3), &[1, 2, 3])];
        assert_eq!(learn(&mut roster, &former), (2, 9));
        assert_eq!(roster.members, addresses("r1 r4 r5"));
        let restored = [says("r1", (3, 3), &[1, 2, 3])];
        assert_eq!(learn(&mut roster, &restored), (3, 3));
        assert_eq!(roster.members, addresses("r1 r2 r3"));
    }

    #[test]
    fn one_false_answer_shuts_out_no_member() {
        let mut roster = roster("r1 r2");
        let answers = [says("r1", (1, 900), &[7]), says("r2", (1, 9), &[1, 2, 3])];
        assert_eq!(learn(&mut roster, &answers), (1, 9));
        assert_eq!(roster.members, addresses("r1 r2 r3 r7"));
    }

    #[test]
    fn a_test_cluster_that_was_heard_alone_does_not_shut_out_the_live_cluster() {
        let mut roster = roster("r1 r2 r9");
        assert_eq!(learn(&mut roster, &[says("r9", (5, 0), &[9])]), (5, 0));
        assert_eq!(learn(&mut roster, &[says("r1", (1, 9), &[1, 2])]), (1, 9));
        let both = [says("r1", (1, 9), &[1, 2]), says("r9", (5, 0), &[8, 9])];
        assert_eq!(learn(&mut roster, &both), (1, 9));
        assert_eq!(roster.members, addresses("r1 r2"));
    }

    #[test]
    fn a_rehearsals_client_never_goes_over_to_the_live_cluster() {
        let mut roster = roster("spare1 spare2");
        learn(&mut roster, &[says("spare1", (5, 3), &[1, 2, 3])]);
        let live = [says("r3", (1, 9), &[1, 2, 3])];
        assert_eq!(learn(&mut roster, &live), (5, 3));
    }

    #[test]
    fn a_saved_roster_counts_only_for_a_config_file_that_shares_an_address() {
        let mut saved = roster("r1 r2");
        learn(&mut saved, &[says("r1", (1, 9), &[1, 4])]);
        let resume = |configured| Roster::resume(&addresses(configured), vec![saved.clone()]);
        assert_eq!(resume("r1 r2"), saved);
        assert_eq!(resume("r2 r3").addresses(), addresses("r2 r3 r1 r4"));
        assert_eq!(resume("spare1"), roster("spare1"));
    }
}
