//! Rounds in which a spare brings a log or a landmark from elsewhere.

use super::doubt::Doubt;
use super::{Answer, Ballot, ClusterId, ERA_BITS, Fingerprint, Name, Position, ReplicaId, Round};

pub const LIVE: u64 = 10;
pub const LATER: u64 = 20;

fn end_in(era: u64) -> Position {
    Position {
        written_under: Ballot {
            term: (era << ERA_BITS) + 1,
            candidate: 3,
        },
        index: 9,
    }
}

pub fn served(era: u64, voters: &[ReplicaId], running: bool) -> Answer {
    Answer {
        running,
        ballot: end_in(era).written_under,
        last: Some(end_in(era)),
        voters: vec![voters.iter().copied().collect()],
        members: voters.iter().copied().collect(),
        landmark: Some(end_in(era).start_of_era()),
        landmark_members: voters.iter().copied().collect(),
        ..Answer::default()
    }
}

fn live(running: bool) -> Answer {
    served(LIVE, &[1, 2, 3], running)
}

fn with_later_landmark(answer: Answer) -> Answer {
    Answer {
        landmark: Some(end_in(LATER).start_of_era()),
        landmark_members: [1, 2, 3].into(),
        ..answer
    }
}

fn round(me: ReplicaId, answers: &[Answer]) -> Round {
    let boots = Fingerprint::default();
    let mut round = Round::new(me, boots, answers[me as usize - 1].clone());
    for (id, answer) in (1..).zip(answers).filter(|&(id, _)| id != me) {
        round.record(id, boots, answer.clone());
    }
    round
}

#[test]
fn a_test_cluster_of_one_under_a_live_number_is_followed_by_none() {
    for running in [false, true] {
        let answers = [live(false), live(running), served(LATER, &[3], running)];
        let first = round(1, &answers);
        assert_eq!(first.safe_choice(), None);
        assert_eq!(first.best_so_far().unwrap().last, end_in(LIVE));
    }
    let spare = round(3, &[live(false), live(false), served(LATER, &[3], false)]);
    let choice = spare.best_so_far().unwrap();
    assert_eq!(spare.doubt(choice), Some(Doubt::LaterEra(3)));
}

#[test]
fn a_rehearsals_landmark_gives_way_to_a_running_majority_and_is_outranked() {
    let spare = with_later_landmark(Answer::default());
    for me in [3, 4] {
        let answers = [live(true), live(true), spare.clone(), spare.clone()];
        let choice = round(me, &answers).safe_choice().unwrap();
        assert_eq!(choice.last, end_in(LIVE));
        assert!(choice.ballot.era() > LATER);
    }
}

#[test]
fn a_rehearsals_landmark_holds_up_no_start_after_a_power_cut() {
    let spare = with_later_landmark(Answer::default());
    for me in 1..=3 {
        let answers = [live(false), live(false), spare.clone()];
        let choice = round(me, &answers).safe_choice().unwrap();
        assert_eq!(choice.last, end_in(LIVE));
        assert!(choice.ballot.era() > LATER);
    }
}

/// Replicas 4 and 5 may hold the true history, after a restore that left 1 and 2 out.
#[test]
fn a_landmark_that_names_silent_replicas_is_waited_for() {
    let wiped = Answer {
        landmark_members: [3, 4, 5].into(),
        ..with_later_landmark(Answer::default())
    };
    let round = round(1, &[live(false), live(false), wiped]);
    let doubt = round.doubt(round.best_so_far().unwrap());
    assert_eq!(doubt, Some(Doubt::Outdated(3)));
}

#[test]
fn an_upgrade_that_was_taken_back_leaves_no_landmark_to_wait_for() {
    let joins = |members: &[ReplicaId], old_logs: [bool; 3]| {
        let answers = old_logs.map(|is_of_earlier_release| Answer {
            is_of_earlier_release,
            landmark: Some(Position {
                index: 99,
                ..end_in(LIVE)
            }),
            landmark_members: members.iter().copied().collect(),
            ..live(false)
        });
        let choice = round(1, &answers).safe_choice();
        choice.is_some_and(|it| it.ballot.era() > LIVE)
    };
    assert!(joins(&[1, 2, 4], [true; 3]));
    assert!(!joins(&[1, 2, 4], [true, true, false]));
    assert!(!joins(&[1, 2, 4, 5, 6], [true; 3]));
}

#[test]
fn a_landmark_shows_that_a_rolled_back_replica_saw_an_override() {
    let overridden = served(LATER, &[1, 2, 3], false);
    let answers = [overridden, with_later_landmark(live(false)), live(false)];
    for me in 1..=3 {
        assert_eq!(round(me, &answers).safe_choice().unwrap().source, 1);
    }
}

/// The rehearsal was of 1, 2 and 3. Its disks stand in for 2 and 3 of five.
#[test]
fn a_later_era_waits_for_the_voters_of_the_log_that_it_would_replace() {
    let rehearsed = served(LATER, &[1, 2, 3], false);
    for running in [false, true] {
        let live = served(LIVE, &[1, 2, 3, 4, 5], running);
        let answers = [&live, &rehearsed, &rehearsed, &live, &live].map(Answer::clone);
        assert_eq!(round(2, &answers[..3]).safe_choice(), None);
        let choice = round(2, &answers).safe_choice();
        assert_eq!(choice.map(|it| it.last), running.then_some(end_in(LIVE)));
    }
}

/// As the spares of a rehearsal do.
#[test]
fn spares_with_the_clusters_own_name_count_no_live_replica_as_theirs() {
    let spare = served(LATER, &[3, 4, 5], false);
    let answers = [live(true), live(true), live(true), spare.clone(), spare];
    for silent in [&[][..], &[1, 2]] {
        let mut round = round(4, &answers);
        round.answers.retain(|id, _| !silent.contains(id));
        assert_eq!(round.safe_choice(), None);
    }
}

/// Replica 3 was removed after that order, and the others have lost their disks.
#[test]
fn a_vain_override_or_restore_of_one_replica_lifts_no_doubt() {
    let wiped = Answer {
        landmark: Some(Position {
            index: 99,
            ..end_in(LIVE)
        }),
        landmark_members: [1, 2, 4, 5, 6].into(),
        ..Answer::default()
    };
    let blank = Answer::default();
    for (others, is_restored) in [(&wiped, false), (&wiped, true), (&blank, false)] {
        for running in [false, true] {
            let removed = Answer {
                ballot: end_in(LIVE).written_under.in_a_new_era(LATER),
                is_restored,
                ..live(running)
            };
            let answers = [others.clone(), others.clone(), removed];
            assert_eq!(round(1, &answers).safe_choice(), None);
        }
    }
}

#[test]
fn a_spare_on_a_rehearsals_disk_holds_up_no_voter_beside_a_running_majority() {
    let spare = served(LATER, &[1, 2, 3], false);
    let answers = [live(false), live(true), live(true), spare];
    assert_eq!(round(1, &answers).safe_choice().unwrap().last, end_in(LIVE));
}

/// The two have one name, and the live one has since begun an era.
#[test]
fn an_older_test_cluster_that_runs_replaces_no_log() {
    let test_cluster = served(LIVE - 1, &[3, 4, 5], true);
    let mut round = round(
        3,
        &[
            live(true),
            live(true),
            live(false),
            test_cluster.clone(),
            test_cluster,
        ],
    );
    let fits = |round: &Round| round.fits_config(round.safe_choice().unwrap(), 1..=5);
    assert!(fits(&round));
    round.answers.retain(|&id, _| id >= 3);
    assert!(!fits(&round));
}

fn with_a_test_clusters_landmark(answer: Answer) -> Answer {
    Answer {
        landmark_members: [3, 4, 5].into(),
        landmark_cluster: Some(ClusterId::minted(Name::default(), 7)),
        ..with_later_landmark(answer)
    }
}

/// Only its identity tells this from `a_landmark_that_names_silent_replicas_is_waited_for`.
#[test]
fn a_test_clusters_landmark_that_names_outsiders_holds_up_no_start_after_a_power_cut() {
    for spare in [Answer::default(), live(false)].map(with_a_test_clusters_landmark) {
        for me in 1..=3 {
            let choice = round(me, &[live(false), live(false), spare.clone()]).safe_choice();
            assert_eq!(choice.unwrap().last, end_in(LIVE));
        }
    }
}

#[test]
fn logs_that_most_landmarks_are_not_of_are_not_joined() {
    for disk in [live(false), Answer::default()].map(with_a_test_clusters_landmark) {
        assert_eq!(
            round(1, &[live(false), disk.clone(), disk]).safe_choice(),
            None
        );
    }
}

#[test]
fn an_empty_replica_waits_for_word_of_its_start_to_be_saved_but_a_restart_does_not() {
    let forgetful = Answer {
        may_forget: true,
        ..live(true)
    };
    for (own, joins) in [(live(false), true), (Answer::default(), false)] {
        let round = round(3, &[live(true), forgetful.clone(), own]);
        assert_eq!(round.safe_choice().is_some(), joins);
    }
}

#[test]
fn a_log_replaces_one_of_another_founding_only_with_a_majority_behind_it() {
    let founded_at = |second, index| {
        let mut answer = served(0, &[1, 2, 3], false);
        answer.founded = jiff::Timestamp::from_second(second).ok();
        answer.last.as_mut().unwrap().index = index;
        answer
    };
    let (short, long) = (founded_at(200, 9), founded_at(100, 50));
    for me in 1..=3 {
        for second in [short.clone(), Answer::default()] {
            let round = round(me, &[short.clone(), second, long.clone()]);
            assert_eq!(round.safe_choice(), None);
        }
        let round = round(me, &[short.clone(), long.clone(), long.clone()]);
        assert_eq!(round.safe_choice().unwrap().last.index, 50);
    }
}
