use summariser::Progress;

use super::*;
use crate::turns::Board;

const HOUR: Duration = Duration::from_hours(1);

fn board(cores: usize) -> Board {
    Board::in_folder(&tempfile::tempdir().unwrap(), cores).patient()
}

/// A summary that is expected to take about `time`, of input that came a while ago.
fn pace(board: Board, time: Duration) -> Pace<'static> {
    let outlook = Outlook {
        restless_until: Instant::now(),
        allowed: None,
        coarse_takes: None,
        threads: None,
    };
    let effort = Effort::new(time / 100, 96);
    let mut pace = Pace::new(board.claim(time), effort, outlook, &|| false);
    pace.asked -= SPREAD_AFTER;
    pace
}

/// Another area's summary.
fn other(board: Board, time: Duration) -> Claim {
    let mut claim = board.claim(time);
    claim.work = time;
    claim.renew(Urgency::FirstSummary);
    claim
}

/// Whether a small area could work now.
fn has_room(board: Board, urgency: Urgency) -> bool {
    board.claim(Duration::ZERO).renew(urgency)
}

#[test]
fn restless_input_gives_way_even_to_refinement() {
    let board = board(1);
    let mut pace = pace(board, HOUR);
    pace.outlook.restless_until += HOUR;
    pace.await_turn().unwrap();
    assert!(has_room(board, Urgency::Refinement));
}

#[test]
fn an_area_with_a_coarse_summary_gives_way_to_one_with_none() {
    let board = board(1);
    let pace = pace(board, HOUR);
    pace.coarsely(|| {
        pace.await_turn().unwrap();
        assert!(!has_room(board, Urgency::FirstSummary));
    });
    pace.await_turn().unwrap();
    assert!(has_room(board, Urgency::FirstSummary));
}

#[test]
fn a_thread_that_waits_for_a_leg_leaves_its_core_to_others() {
    let board = board(1);
    let pace = pace(board, HOUR);
    for _ in 0..2 {
        assert!(pace.step(0, 96).is_continue() && !has_room(board, Urgency::FirstSummary));
        pace.rest();
        assert!(has_room(board, Urgency::FirstSummary));
    }
}

#[test]
fn a_summary_is_late_by_the_work_ahead_of_it() {
    let board = board(2);
    let mut pace = pace(board, Duration::ZERO);
    pace.outlook.allowed = Some(HOUR);
    let first = other(board, 3 * HOUR);
    assert!(!pace.is_late());
    let _second = other(board, 3 * HOUR);
    assert!(pace.is_late());
    drop(first);
    let _third = other(board, 3 * HOUR);
    pace.open(SHORT_RUN);
    assert!(!pace.is_late());
}

#[test]
fn a_late_summary_that_is_as_quick_as_a_coarse_one_has_its_turn_until_it_proves_slower() {
    let board = board(1);
    let mut pace = pace(board, 3 * HOUR);
    (pace.outlook.allowed, pace.outlook.coarse_takes) = (Some(HOUR), Some(HOUR));
    assert!(pace.needs_coarse());
    pace.outlook.coarse_takes = Some(4 * HOUR);
    lock(&pace.effort).worked = HOUR;
    assert!(!pace.needs_coarse());
    pace.await_turn().unwrap();
    assert!(!has_room(board, Urgency::Stopgap));
    lock(&pace.effort).worked = 5 * HOUR;
    assert!(pace.needs_coarse());
}

#[test]
fn a_summary_spreads_only_while_it_would_be_the_last_to_end() {
    let board = board(4);
    let pace = pace(board, 4 * HOUR);
    pace.await_turn().unwrap();
    let crowd = other(board, 16 * HOUR);
    assert!(!pace.has_spare_core());
    drop(crowd);
    let _few = other(board, 2 * HOUR);
    let threads = 1 + (0..9).filter(|_| pace.has_spare_core()).count();
    assert_eq!(threads, 3);
}

#[test]
fn a_summary_that_is_far_slower_than_the_rest_spreads_early() {
    let board = board(4);
    let _crowd = Vec::from_iter((0..40).map(|_| other(board, HOUR)));
    let threads = |takes| {
        let pace = pace(board, takes);
        1 + (0..9).filter(|_| pace.has_spare_core()).count()
    };
    assert_eq!([2 * HOUR, 8 * HOUR].map(threads), [1, 3]);
}

#[test]
fn a_quick_summary_keeps_to_one_thread() {
    let pace = pace(board(2), SLOW_RUN / 2);
    assert!(pace.step(0, 96).is_continue() && !pace.has_spare_core());
}

#[test]
fn a_first_summary_must_be_slower_to_spread() {
    let pace = pace(board(2), 2 * SLOW_RUN);
    lock(&pace.effort).is_first = true;
    assert!(!pace.has_spare_core());
    lock(&pace.effort).is_first = false;
    assert!(pace.has_spare_core());
}

#[test]
fn a_summary_can_be_abandoned_while_it_waits() {
    let (board, asked) = (board(1), AtomicUsize::new(0));
    let _ahead = other(board, HOUR);
    let pace = Pace {
        is_abandoned: &|| asked.fetch_add(1, Relaxed) == 2,
        ..pace(board, Duration::ZERO)
    };
    assert_eq!(pace.await_turn(), Err(Error::Cancelled));
}
