//! What a client knows of a cluster's members, and how it reaches each. There is no I/O here.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Expected, Health, Membership};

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
    /// The only cluster that it calls, or empty.
    #[serde(default)]
    cluster: String,
    /// Whether enough replicas have said that `cluster` is the one. Until then each enquiry chooses anew.
    #[serde(default)]
    is_pinned: bool,
    /// Its members were learnt under another config file, which may have meant another cluster.
    #[serde(default)]
    is_inherited: bool,
    #[serde(default)]
    routes: BTreeMap<u64, Route>,
    #[serde(default)]
    is_for_rehearsal: bool,
}

/// The ways to one member.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Route {
    /// Where it last answered.
    heard_at: Option<String>,
    /// The cluster's addresses for it, while it answered at a configured one. If that is not among
    /// them, it is a gateway to them.
    known_as: BTreeSet<String>,
    /// Where else it may be, while it is silent.
    leads: BTreeSet<String>,
}

/// An address, and what the replica there said.
type Answer = (String, Health);

impl Roster {
    /// Carries on from the saved roster that shares an address with the config file. Any other is
    /// of another cluster that the same key is used with, such as a rehearsal.
    ///
    /// A config file with other addresses may mean another cluster, so that is then found anew.
    pub fn resume(configured: &[String], is_for_rehearsal: bool, mut saved: Vec<Self>) -> Self {
        saved.retain(|it| it.is_for_rehearsal == is_for_rehearsal);
        let mut fresh = Self {
            is_for_rehearsal,
            configured: configured.iter().map(|it| (it.clone(), None)).collect(),
            members: configured.to_vec(),
            ..Self::default()
        };
        if let Some(same) = saved.iter().find(|it| it.has_config_of(&fresh)) {
            return same.clone();
        }
        let Some(saved) = saved.into_iter().find(|it| it.shares_an_address(&fresh)) else {
            return fresh;
        };
        for (address, id) in &mut fresh.configured {
            *id = saved.configured.get(address).copied().flatten();
        }
        Self {
            configured: fresh.configured,
            cluster: String::new(),
            is_pinned: false,
            is_inherited: true,
            ..saved
        }
    }

    /// Whether the other need no longer be saved.
    pub fn replaces(&self, other: &Self) -> bool {
        let is_apart = other.is_pinned && other.cluster != self.cluster;
        self.is_for_rehearsal == other.is_for_rehearsal
            && (self.has_config_of(other) || (self.shares_an_address(other) && !is_apart))
    }

    pub fn expected(&self) -> Expected {
        let cluster = Some(&*self.cluster).filter(|it| !it.is_empty());
        Expected {
            cluster: cluster.unwrap_or(self.kind()).into(),
            members: self.seen,
        }
    }

    /// Whether the config file has this address for a cluster that it hasn't chosen.
    pub fn may_mean_another(&self, address: &str) -> bool {
        !self.is_pinned && self.configured.get(address) == Some(&None)
    }

    fn kind(&self) -> &'static str {
        match self.is_for_rehearsal {
            true => Expected::REHEARSAL,
            false => Expected::LIVE,
        }
    }

    fn is_of_its_kind(&self, health: &Health) -> bool {
        health.cluster.is_empty() || Expected::kind_of(&health.cluster) == self.kind()
    }

    fn has_config_of(&self, other: &Self) -> bool {
        self.configured.keys().eq(other.configured.keys())
    }

    fn shares_an_address(&self, other: &Self) -> bool {
        self.configured.keys().any(|it| other.is_configured(it))
    }

    pub fn is_configured(&self, address: &str) -> bool {
        self.configured.contains_key(address)
    }

    /// Whether these hold most of the config file's addresses.
    pub fn is_majority<'a>(&self, addresses: impl Iterator<Item = &'a String>) -> bool {
        addresses.filter(|it| self.is_configured(it)).count() > self.configured.len() / 2
    }

    /// Whether these are enough to go on with, while other replicas have yet to answer.
    pub fn are_enough(&self, answers: &[Answer]) -> bool {
        self.of_most(answers).is_some()
    }

    /// An answer from the cluster that is at most of the config file's addresses.
    fn of_most<'a>(&self, answers: &'a [Answer]) -> Option<&'a Answer> {
        answers.iter().find(|(_, one)| {
            let fellows = answers.iter().filter(|it| it.1.cluster == one.cluster);
            self.is_of_its_kind(one) && self.is_majority(fellows.map(|it| &it.0))
        })
    }

    /// Those to ask who the members are. The config file's stay, since a restore can bring former
    /// members back.
    pub fn addresses(&self) -> Vec<String> {
        let leads = self.routes.values().flat_map(|it| &it.leads);
        let learnt = BTreeSet::from_iter(self.members.iter().chain(leads));
        let learnt = learnt.into_iter().filter(|it| !self.is_configured(it));
        self.configured.keys().chain(learnt).cloned().collect()
    }

    /// Starts afresh if another cluster serves in place of most members, and none of its own is left.
    /// That is a cluster that was formed again. Every address must have had its time to answer.
    pub fn forget_if_replaced(&mut self, answers: &[Answer]) {
        let others = answers
            .iter()
            .filter(|it| it.1.serving && !it.1.cluster.is_empty() && self.is_of_its_kind(&it.1));
        if self.is_pinned
            && answers.iter().all(|it| it.1.cluster != self.cluster)
            && self.are_most_members(others.map(|it| &it.0))
        {
            let configured = Vec::from_iter(self.configured.keys().cloned());
            *self = Self::resume(&configured, self.is_for_rehearsal, Vec::new());
        }
    }

    /// Takes in what the replicas at these addresses said when all were asked.
    ///
    /// A member that any of them names is added, but `seen` rises only to what all have reached.
    /// So one false answer can neither hide the true members, nor have them refused.
    pub fn learn(&mut self, answers: &[Answer]) {
        if !self.is_pinned {
            self.choose_cluster(answers);
        }
        let is_own = |it: &&Answer| {
            let may_be = it.1.cluster.is_empty() || self.cluster.is_empty();
            it.1.cluster == self.cluster || may_be && self.is_of_its_kind(&it.1)
        };
        let (own, foreign): (Vec<_>, Vec<_>) = answers.iter().partition(is_own);
        let holders = own.iter().map(|(at, it)| (at, Some(it.id)));
        for (address, holder) in holders.chain(foreign.iter().map(|it| (&it.0, None))) {
            if let Some(id) = self.configured.get_mut(address) {
                *id = holder;
            }
        }
        let believed = own.iter().filter(|(at, it)| self.believes(at, it));
        let believed: Vec<&Health> = believed.map(|it| &it.1).collect();
        let Some(least) = believed.iter().map(|it| Membership::of(it)).min() else {
            // Former members may have shown an earlier era as they started, which lowered `seen`.
            for &(_, Health { era, .. }) in own.into_iter().filter(|it| it.1.serving) {
                let reached = self
                    .reached
                    .get(&era)
                    .map(|&since| Membership { era, since });
                self.seen = self.seen.max(reached.unwrap_or_default());
            }
            return;
        };
        self.seen = least;
        self.reached.insert(least.era, least.since);
        if self.reached.len() > ERAS_KEPT {
            self.reached.pop_first();
        }
        let mut named = BTreeMap::<_, Vec<_>>::new();
        let of_that_era = believed.iter().filter(|it| it.era == least.era);
        for member in of_that_era.flat_map(|it| it.members.iter().take(MOST_MEMBERS)) {
            named.entry(member.id).or_default().push(&member.address);
        }
        self.routes.retain(|id, _| named.contains_key(id));
        let addresses = named.iter().map(|(&id, at)| self.route(id, at, &own));
        self.members = Vec::from_iter(BTreeSet::from_iter(addresses));
    }

    /// In doubt it takes the one of the earliest era, since a rehearsal has a later one than the live cluster.
    fn choose_cluster(&mut self, answers: &[Answer]) {
        let believed = || answers.iter().filter(|(at, it)| self.believes(at, it));
        let addresses_of = |cluster| {
            let fellows = believed().filter(move |it| &it.1.cluster == cluster);
            fellows.map(|it| &it.0)
        };
        let by_config = believed().find(|it| self.is_majority(addresses_of(&it.1.cluster)));
        let earliest = believed().min_by_key(|it| Membership::of(&it.1));
        // Those may be waiting for this client's override.
        let starting = (self.of_most(answers)).filter(|it| !it.1.cluster.is_empty());
        let Some((_, Health { cluster, .. })) = by_config.or(starting).or(earliest) else {
            return;
        };
        // Most of the config file's replicas may have been replaced.
        let by_members = believed().all(|it| it.1.cluster == *cluster)
            && addresses_of(cluster).any(|it| !self.is_configured(it))
            && (!self.is_inherited || addresses_of(cluster).any(|it| self.is_configured(it)))
            && self.are_most_members(addresses_of(cluster));
        self.is_pinned = !cluster.is_empty() && (by_config.is_some() || by_members);
        self.cluster = cluster.clone();
    }

    fn are_most_members<'a>(&self, addresses: impl Iterator<Item = &'a String>) -> bool {
        addresses.filter(|it| self.members.contains(it)).count() > self.members.len() / 2
    }

    /// The one address at which to call a member, which the cluster has `named` some for.
    fn route(&mut self, id: u64, named: &[&String], answers: &[&Answer]) -> String {
        let route = self.routes.entry(id).or_default();
        let is_own = |at: &String| self.configured.get(at) == Some(&Some(id));
        let heard = answers.iter().filter(|it| it.1.id == id).map(|it| &it.0);
        // A replica that has moved doesn't name its own new address, and may be the only one to answer.
        let was_heard = |at: &String| route.heard_at.as_ref() == Some(at);
        let heard = (heard.filter(|it| is_own(it) || named.contains(it) || was_heard(it)))
            .max_by_key(|it| (is_own(it), *it == named[0], named.contains(it)));
        let own = self.configured.keys().find(|it| is_own(it));
        route.leads = named.iter().map(|&it| it.clone()).collect();
        if let Some(address) = heard {
            route.heard_at = Some(address.clone());
            let names = std::mem::take(&mut route.leads);
            if is_own(address) && route.known_as.len() < MOST_MEMBERS {
                route.known_as.extend(names);
            }
        } else if own.is_some_and(|it| !route.known_as.contains(it)) {
            route.leads.retain(|it| !route.known_as.contains(it));
        }
        let last = (route.heard_at.as_ref())
            .filter(|it| heard.is_some() || is_own(it) || named.contains(it));
        last.or(own).unwrap_or(named[0]).clone()
    }

    /// Only the config file can lead to an earlier era. A rehearsal of a restore has a later one,
    /// and names the live replicas as its members.
    fn believes(&self, address: &str, health: &Health) -> bool {
        let theirs = Membership::of(health);
        let is_former = (self.reached.get(&theirs.era)).is_some_and(|&it| theirs.since < it);
        // A replica that has just started has applied nothing yet.
        let may_go_back = self.is_configured(address) && theirs != Membership::default();
        health.serving
            && self.is_of_its_kind(health)
            && !is_former
            && (theirs >= self.seen || may_go_back)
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
        Roster::resume(&addresses(configured), false, Vec::new())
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
    fn a_moved_replica_is_kept_while_it_alone_answers() {
        let mut roster = roster("r1 r2 r3");
        let mut answers = ["r1", "moved3"].map(|at| says(at, (1, 9), &[1, 2, 3]));
        answers[0].1.members[2].address = "moved3".into();
        learn(&mut roster, &answers);
        learn(&mut roster, &answers[1..]);
        assert_eq!(roster.members, addresses("moved3 r1 r2"));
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

    fn of(cluster: &str, era: u64, at: &str, members: &[u64]) -> Vec<Answer> {
        let answer = |at| {
            let (at, health) = says(at, (era, 9), members);
            let cluster = cluster.into();
            (at, Health { cluster, ..health })
        };
        at.split(' ').map(answer).collect()
    }

    fn hear_all(roster: &mut Roster, answers: &[Answer]) -> String {
        roster.forget_if_replaced(answers);
        roster.learn(answers);
        roster.expected().cluster
    }

    #[test]
    fn only_a_client_that_asks_for_a_rehearsal_gets_one() {
        let rehearsal = of("rehearsal-1", 5, "r1 r2 r3", &[1, 2, 3]);
        let live = of("1", 1, "r1 r2 r3", &[1, 2, 3]);
        let (mut new, mut sleeper) = (roster("r1 r2 r3"), roster("r1 r2 r3"));
        hear_all(&mut sleeper, &live);
        assert_eq!(hear_all(&mut sleeper, &rehearsal), "1");
        assert_eq!(hear_all(&mut new, &rehearsal), Expected::LIVE);
        assert!(new.expected().check_cluster(Some("rehearsal-1")).is_err());
        assert_eq!(hear_all(&mut new, &live), "1");

        let mut meant = Roster::resume(&addresses("r1 r2 r3"), true, vec![sleeper]);
        assert_eq!(hear_all(&mut meant, &live), Expected::REHEARSAL);
        assert!(meant.expected().check_cluster(Some("1")).is_err());
        assert_eq!(hear_all(&mut meant, &rehearsal), "rehearsal-1");
    }

    #[test]
    fn a_rehearsal_at_every_configured_address_takes_no_client() {
        let mut roster = roster("r1 r2 r3");
        hear_all(&mut roster, &of("live", 1, "r2 r3", &[4, 5, 6]));
        let mut roster = Roster::resume(&addresses("r1 r2 r3"), false, vec![roster]);
        // As 0.4.0 made one.
        let rehearsal = of("unmarked", 5, "r1 r2 r3", &[1, 2, 3]);
        assert_eq!(hear_all(&mut roster, &rehearsal), "live");
        assert_eq!(
            (roster.seen.era, &roster.members),
            (1, &addresses("r4 r5 r6"))
        );

        let mut meant = Roster::resume(&addresses("r1 r2"), false, vec![roster.clone()]);
        hear_all(&mut meant, &of("live", 1, "r4 r5", &[4, 5, 6]));
        assert_eq!(hear_all(&mut meant, &rehearsal), "unmarked");
        assert!(!meant.replaces(&roster));
    }

    #[test]
    fn a_cluster_is_kept_only_once_most_have_named_it_and_until_it_is_formed_again() {
        let mut roster = roster("r1 r2 r9");
        for _ in 0..2 {
            assert_eq!(hear_all(&mut roster, &of("test", 1, "r9", &[9])), "test");
        }
        assert_eq!(
            hear_all(&mut roster, &of("live", 2, "r1 r2", &[1, 2, 3])),
            "live"
        );
        assert_eq!(hear_all(&mut roster, &of("test", 1, "r9", &[9])), "live");
        let new = of("new", 3, "r1 r2", &[1, 2, 3]);
        let both = [new.clone(), of("live", 2, "r3", &[1, 2, 3])].concat();
        assert_eq!(hear_all(&mut roster, &both), "live");
        assert_eq!(hear_all(&mut roster, &new), "new");
    }

    #[test]
    fn a_member_that_moves_under_its_number_is_followed_but_no_gateway_is_bypassed() {
        for way in ["r", "gate"] {
            let all = format!("{way}1 {way}2 {way}3");
            let (mut roster, mut answers) = (roster(&all), of("live", 1, &all, &[1, 2, 3]));
            roster.learn(&answers);
            answers.pop();
            roster.learn(&answers);
            assert_eq!(roster.addresses(), addresses(&all));
            let address = "new3".into();
            answers[0].1.members.push(Member { id: 3, address });
            roster.learn(&answers);
            assert_eq!(roster.addresses(), addresses(&format!("{all} new3")));
            answers.extend(of("live", 1, "new3", &[1, 2, 3]));
            roster.learn(&answers);
            assert!(roster.members.contains(&"new3".into()) && roster.members.len() == 3);
        }
    }

    #[test]
    fn former_members_that_have_just_started_make_no_client_forget_later_ones() {
        let mut roster = roster("r1 r2 r3");
        learn(&mut roster, &[says("r1", (7, 9), &[1, 4, 5])]);
        assert_eq!(learn(&mut roster, &[says("r1", (0, 0), &[1])]), (7, 9));
        learn(&mut roster, &[says("r1", (6, 3), &[1])]);
        assert_eq!(learn(&mut roster, &[says("r1", (7, 3), &[1])]), (7, 9));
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
        let resume =
            |configured| Roster::resume(&addresses(configured), false, vec![saved.clone()]);
        assert_eq!(resume("r1 r2"), saved);
        assert_eq!(resume("r2 r3").addresses(), addresses("r2 r3 r1 r4"));
        assert_eq!(resume("spare1"), roster("spare1"));
    }
}
