//! Rounds in which a spare brings a log or a landmark from elsewhere.

use super::{Answer, Ballot, Doubt, ERA_BITS, Fingerprint, Position, ReplicaId, Round};

const LIVE: u64 = 10;
const LATER: u64 = 20;

fn end_in(era: u64) -> Position {
    Position {
        written_under: Ballot {
            term: (era << ERA_BITS) + 1,
            candidate: 3,
        },
        index: 9,
    }
}

fn served(era: u64, voters: &[ReplicaId], running: bool) -> Answer {
    Answer {
        running,
        ballot: end_in(era).written_under,
        last: Some(end_in(era)),
        voters: vec![voters.iter().copied().collect()],
        members: voters.iter().copied().collect(),
        landmark: Some(end_in(era).start_of_era()),
        time: 0,
    }
}

fn live(running: bool) -> Answer {
    served(LIVE, &[1, 2, 3], running)
}

fn with_later_landmark(answer: Answer) -> Answer {
    Answer {
        landmark: Some(end_in(LATER).start_of_era()),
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
fn a_trial_of_one_under_a_live_number_is_followed_by_none() {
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
#[should_panic = "stray-landmark-blocks-power-up"]
fn a_rehearsals_landmark_holds_up_no_start_after_a_power_cut() {
    let spare = with_later_landmark(Answer::default());
    let choice = round(1, &[live(false), live(false), spare]).safe_choice();
    choice.expect("stray-landmark-blocks-power-up");
}

#[test]
fn a_landmark_shows_that_a_rolled_back_replica_saw_an_override() {
    let overridden = served(LATER, &[1, 2, 3], false);
    let answers = [overridden, with_later_landmark(live(false)), live(false)];
    for me in 1..=3 {
        assert_eq!(round(me, &answers).safe_choice().unwrap().source, 1);
    }
}
