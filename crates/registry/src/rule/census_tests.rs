//! Replica 3 of a live cluster of 1, 2 and 3 starts beside a test cluster.

use std::collections::BTreeMap;

use super::tests::{LATER, LIVE, served};
use super::{Answer, Card, Census, ClusterId, Name, ReplicaId, Unsure, Verdict};

fn addresses(ids: &[ReplicaId], site: &str) -> BTreeMap<ReplicaId, String> {
    ids.iter().map(|&id| (id, site.into())).collect()
}

/// As an earlier release named it.
fn named(answer: Answer) -> Card {
    let addresses = addresses(&Vec::from_iter(answer.members.clone()), "as formed");
    Card {
        cluster: Some(Name::of(&addresses).into()),
        addresses,
        answer,
        ..Card::default()
    }
}

fn minted(answer: Answer) -> Card {
    let (random, card) = (2 * answer.ballot.era(), named(answer));
    Card {
        cluster: card.cluster.map(|it| ClusterId::minted(it.name, random)),
        ..card
    }
}

fn live(running: bool) -> Card {
    minted(served(LIVE, &[1, 2, 3], running))
}

fn wiped(was: &Card) -> Card {
    let answer = Answer {
        landmark: was.answer.landmark,
        landmark_members: was.answer.members.clone(),
        landmark_cluster: was.cluster,
        ..Answer::default()
    };
    Card {
        answer,
        ..Card::default()
    }
}

fn census(own: &Card, listed: &[ReplicaId], others: &[(&[ReplicaId], &Card)]) -> Census {
    census_at(3, own, listed, others)
}

fn census_at(
    me: ReplicaId,
    own: &Card,
    listed: &[ReplicaId],
    others: &[(&[ReplicaId], &Card)],
) -> Census {
    let mut cards = BTreeMap::new();
    for (ids, card) in others {
        cards.extend(ids.iter().map(|&id| (id, Card::clone(card))));
    }
    cards.insert(me, own.clone());
    let listed = addresses(listed, "as listed");
    Census { me, listed, cards }
}

fn enters(card: &Card) -> Result<Verdict, Unsure> {
    Ok(Verdict::Enter(card.cluster.unwrap()))
}

#[test]
fn an_empty_replica_enters_no_test_cluster_that_had_its_number() {
    let mut of_0_3_0 = wiped(&live(true));
    of_0_3_0.answer.landmark_cluster = None;
    for own in [wiped(&live(true)), of_0_3_0, Card::default()] {
        for (era, listed) in [LIVE - 1, LATER]
            .into_iter()
            .flat_map(|it| [(it, &[1, 2][..]), (it, &[1, 2, 4, 5])])
        {
            let test_cluster = minted(served(era, &[3, 4, 5], true));
            let verdict = |listed| census(&own, listed, &[(&[4, 5], &test_cluster)]).verdict(false);
            assert_eq!(verdict(listed), Err(Unsure::Unlisted(5)));
            // Had 4 and 5 replaced them, an up-to-date config would say so.
            assert_eq!(verdict(&[4, 5]), enters(&test_cluster));
            let at_home = census(&own, &[1, 2], &[(&[1, 2], &live(true))]);
            assert_eq!(at_home.verdict(false), enters(&live(true)));
        }
    }
}

#[test]
fn an_empty_replica_that_hears_two_clusters_goes_by_its_landmark_or_config_and_by_no_override() {
    for (live_runs, test_cluster_runs) in
        [(true, false), (false, false), (false, true), (true, true)]
    {
        let (live, test_cluster) = (
            live(live_runs),
            minted(served(LATER, &[3, 4, 5], test_cluster_runs)),
        );
        let both = [(&[1, 2][..], &live), (&[4, 5], &test_cluster)];
        for forced in [false, true] {
            let verdict = |own, listed| census(&own, listed, &both).verdict(forced);
            assert_eq!(verdict(Card::default(), &[1, 2]), enters(&live));
            assert_eq!(verdict(wiped(&live), &[1, 2, 4, 5]), enters(&live));
            for unsure in [
                verdict(Card::default(), &[1, 2, 4, 5]),
                verdict(wiped(&test_cluster), &[1, 2]),
            ] {
                assert!(matches!(unsure, Err(Unsure::TwoClusters(..))));
            }
        }
        let spares_are_silent = census(&wiped(&live), &[1, 2, 4, 5], &both[..1]);
        assert_eq!(spares_are_silent.verdict(false), enters(&live));
    }
}

#[test]
fn an_empty_spare_that_only_the_test_cluster_claims_joins_neither() {
    let test_cluster = minted(served(LATER, &[3, 4, 5], false));
    for live in [live(true), live(false)] {
        let both = [(&[1, 2, 3][..], &live), (&[5], &test_cluster)];
        let census = |listed| census_at(4, &Card::default(), listed, &both);
        for listed in [&[1, 2, 3][..], &[1, 2, 3, 5]] {
            assert_eq!(census(listed).verdict(false), Err(Unsure::Unlisted(5)));
        }
        // Its config may mean the test cluster, but the live replica 3 doesn't count for that.
        let census = census(&[3, 5]);
        assert_eq!(census.verdict(false), enters(&test_cluster));
        assert_eq!(census.preview(test_cluster.cluster).safe_choice(), None);
    }
}

#[test]
fn a_config_that_lists_the_founders_means_their_cluster_after_they_have_left() {
    let renewed = Card {
        cluster: live(true).cluster,
        ..minted(served(LIVE, &[3, 4, 5], true))
    };
    let mut census = census(&Card::default(), &[1, 2], &[(&[4, 5], &renewed)]);
    assert_eq!(census.verdict(false), Err(Unsure::Unlisted(5)));
    census.listed = addresses(&[1, 2], "as formed");
    assert_eq!(census.verdict(false), enters(&renewed));
}

/// Replica 2 has the disk of a test cluster that its machine ran with others.
#[test]
fn an_unnamed_log_with_the_same_numbers_at_other_addresses_needs_a_majority_behind_it() {
    for voters in [&[1, 2, 3][..], &[1, 2, 3, 4, 5]] {
        let own = Card {
            is_unnamed: true,
            ..named(served(0, voters, false))
        };
        let mut stray = own.clone();
        stray.addresses.insert(1, "elsewhere".into());
        stray.cluster = Some(Name::of(&stray.addresses).into());
        stray.answer.last.as_mut().unwrap().index += 1;
        let (few, most) = (voters.len() / 2, voters.len() / 2 + 1);
        for forced in [false, true] {
            let verdict = |strays| {
                let others = [(voters, &own), (&[2, 1, 4][..strays], &stray)];
                census(&own, &[1, 2], &others).verdict(forced)
            };
            assert_eq!(verdict(few), Err(Unsure::TwoClusters(2, 3)));
            assert_eq!(verdict(most), enters(&stray));
        }
    }
}

#[test]
fn a_test_cluster_that_an_earlier_release_formed_replaces_no_log_of_the_same_era() {
    let of_era_0 = |voters: &[ReplicaId], is_unnamed: bool| Card {
        is_unnamed,
        ..named(Answer {
            landmark: None,
            landmark_members: [].into(),
            ..served(0, voters, !is_unnamed)
        })
    };
    let all_voters = [&[3, 4, 5][..], &[2, 3, 4], &[1, 2, 3, 4, 5]];
    for (voters, unnamed) in all_voters
        .iter()
        .flat_map(|it| (0..8).map(move |n| (it, n)))
    {
        let [own, fellow] = [1, 2].map(|bit| of_era_0(&[1, 2, 3], unnamed & bit > 0));
        let mut test_cluster = of_era_0(voters, unnamed & 4 > 0);
        test_cluster.answer.last.as_mut().unwrap().index += 1;
        for fellows in [&[1, 2][..], &[2], &[]] {
            let census = census(
                &own,
                &[1, 2, 4, 5],
                &[(fellows, &fellow), (&[4, 5], &test_cluster)],
            );
            let verdict = census.verdict(false);
            assert!(verdict.is_err() || verdict == enters(&own), "{voters:?}");
        }
    }
}

/// Each other replica is silent, empty, at home or on the other cluster's disk, in every way.
#[test]
fn a_log_gives_way_only_to_a_successor_and_only_if_its_own_cluster_cannot_go_on() {
    let everyone = [1, 2, 3, 4, 5];
    let mut gave_way = 0;
    for (case, ways) in (0..32).flat_map(|case| (0..256).map(move |ways| (case, ways))) {
        let [is_minted, is_later, runs, was_restored, has_same_founders] =
            [1, 2, 4, 8, 16].map(|bit| case & bit > 0);
        let card = if is_minted { minted } else { named };
        let own = card(served(LIVE, &everyone, false));
        let era = if is_later { LATER } else { LIVE - 1 };
        let founders = &everyone[..4 + usize::from(has_same_founders)];
        let other = Card {
            was_restored,
            ..card(served(era, founders, runs))
        };
        let mut census = census(&own, &[], &[]);
        for (at, id) in [1, 2, 4, 5].into_iter().enumerate() {
            let disks = [Card::default(), own.clone(), other.clone()];
            census
                .cards
                .extend(disks.get(ways >> (2 * at) & 3).map(|it| (id, it.clone())));
        }
        if census.verdict(true) != enters(&own) {
            gave_way += 1;
            let theirs = census
                .cards
                .values()
                .filter(|it| it.cluster == other.cluster);
            assert!(theirs.count() >= 3 && (runs || is_later));
            assert!(has_same_founders || (!is_minted && was_restored && runs && is_later));
        }
    }
    assert!(gave_way > 0);
}

#[test]
fn of_two_identities_from_one_order_to_form_just_one_gives_way() {
    let [one, other] = [LIVE, LATER].map(|era| {
        let mut card = minted(served(era, &[1, 2, 3], false));
        card.answer.last.as_mut().unwrap().index = 0;
        card
    });
    let stays = |own, other| census(own, &[1, 2], &[(&[1], other)]).verdict(false) == enters(own);
    assert_ne!(stays(&one, &other), stays(&other, &one));
    let with_history = minted(served(LIVE - 1, &[1, 2, 3], false));
    assert!(stays(&with_history, &one) && !stays(&one, &with_history));
}

#[test]
fn an_empty_replica_turns_to_no_sleeper_when_the_best_log_takes_its_name() {
    let sleeper = Card {
        is_unnamed: true,
        ..named(served(0, &[1, 2, 3], false))
    };
    let mut best = named(served(0, &[1, 3, 4], true));
    best.answer.last.as_mut().unwrap().index += 1;
    let (mut following, mut overridden) = (sleeper.clone(), best.clone());
    following.answer.cluster = best.cluster.unwrap();
    overridden.answer.ballot = best.answer.ballot.in_a_new_era(0);
    for forced in [false, true] {
        let verdict = |one, four| {
            census(&Card::default(), &[1, 4], &[(&[1], one), (&[4], four)]).verdict(forced)
        };
        assert_eq!(verdict(&sleeper, &overridden), enters(&best));
        assert_eq!(verdict(&following, &best), enters(&best));
        // Otherwise it has run under that name without them, as a test cluster would have.
        let unsure = verdict(&sleeper, &best);
        assert!(matches!(unsure, Err(Unsure::TwoClusters(..))));
    }
}

#[test]
fn an_empty_replica_joins_no_rehearsal_on_the_machines_that_its_cluster_has_left() {
    let own = wiped(&minted(served(LIVE, &[3, 4, 5], true)));
    let rehearsal = Card {
        was_restored: true,
        ..minted(served(LATER, &[1, 2, 3], true))
    };
    let census = census(&own, &[1, 2], &[(&[1, 2], &rehearsal)]);
    assert_eq!(census.verdict(false), Err(Unsure::Foreign(2)));
    assert_eq!(census.verdict(true), enters(&rehearsal));
}
