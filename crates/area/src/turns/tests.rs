use Urgency::*;

use super::*;

const NOW: u64 = 1_800_000_000_000_000;
const QUICK: Duration = Duration::from_millis(10);
const SLOW: Duration = Duration::from_secs(4);

/// Claims on a new board, made one after another.
fn queue<const N: usize>(cores: usize) -> [Claim; N] {
    let folder = tempfile::tempdir().unwrap();
    let board = Board::in_folder(&folder, cores);
    std::array::from_fn(|index| Claim::new(board, NOW + index as u64))
}

fn runs(claim: &mut Claim, urgency: Urgency) -> bool {
    claim.renew_at(urgency, NOW)
}

#[test]
fn as_many_run_as_there_are_cores_and_the_next_follows() {
    let mut claims = queue::<4>(2);
    let running = claims.each_mut().map(|claim| runs(claim, Refinement));
    assert_eq!(running, [true, true, false, false]);
    let [first, _second, mut third, mut fourth] = claims;
    drop(first);
    assert!(runs(&mut third, Refinement) && !runs(&mut fourth, Refinement));
}

#[test]
fn more_urgent_work_takes_the_core_from_earlier_work() {
    let [mut early, mut late] = queue(1);
    assert!(runs(&mut early, Refinement) && runs(&mut late, FirstSummary));
    assert!(!runs(&mut early, Refinement));
    assert!(!runs(&mut late, Speculation) && runs(&mut early, Refinement));
}

#[test]
fn a_stopped_process_is_passed_over_and_then_takes_its_place_again() {
    let [mut early, mut late] = queue(1);
    assert!(runs(&mut early, Refinement) && !runs(&mut late, Refinement));
    early.board.pass_over(std::process::id());
    assert!(runs(&mut late, Refinement));
    assert!(runs(&mut early, Refinement) && !runs(&mut late, Refinement));
}

#[test]
fn a_slower_area_goes_first() {
    let board = queue::<1>(1)[0].board;
    let (mut small, mut large) = (board.claim(QUICK), board.claim(SLOW));
    assert!(runs(&mut small, Refinement) && runs(&mut large, Refinement));
    assert!(!runs(&mut small, Refinement));
}

#[test]
fn a_paused_area_is_passed_over_and_leaves_its_successor_alone() {
    let [mut paused, mut next, mut last] = queue(1);
    assert!(runs(&mut paused, Refinement));
    let later = NOW + LEASE.as_micros() as u64;
    assert!(next.renew_at(Refinement, later));
    assert!(std::ptr::eq(
        next.posted.unwrap().0,
        paused.posted.unwrap().0
    ));
    drop(paused);
    assert!(!last.renew_at(Refinement, later));
}

#[test]
fn only_the_next_in_line_is_woken_when_a_turn_ends() {
    let board = queue::<1>(1)[0].board;
    let [mut first, mut second, mut third] = [3, 2, 1].map(|it| board.claim(SLOW * it));
    assert!(first.renew(Refinement) && !second.renew(Refinement) && !third.renew(Refinement));
    drop(first);
    let is_asleep = |claim: Claim| claim.posted.unwrap().0.is_asleep.load(SeqCst);
    assert_eq!((is_asleep(third), is_asleep(second)), (1, 0));
}

#[test]
fn nobody_waits_for_a_clock_that_was_set_back_or_without_a_board() {
    let [mut first, mut second] = queue(1);
    assert!(runs(&mut first, Refinement));
    assert!(second.renew_at(Refinement, NOW - 3_600_000_000));

    let folder = tempfile::tempdir().unwrap();
    let board = Board::open(&folder.path().join("missing/board"), 1);
    let (mut large, mut small) = (board.claim(SLOW), board.claim(QUICK));
    assert!(runs(&mut large, Refinement) && runs(&mut small, Refinement));
}

#[test]
fn a_rush_lasts_until_the_work_that_it_met_is_done_and_no_longer() {
    let [mut slow, mut quick, mut later, mut outlook] = queue(1);
    let (board, at) = (slow.board, |ms: u64| NOW + 1000 * ms);
    assert!(runs(&mut slow, FirstSummary) && !runs(&mut outlook, Outlook));
    assert!(board.lull_at(NOW) > Duration::from_hours(1));
    assert!(!runs(&mut quick, FirstSummary));
    drop(quick);
    assert!(slow.renew_at(FirstSummary, at(900)));
    assert_eq!(board.lull_at(at(900)), Duration::ZERO);
    drop(slow);
    assert!(outlook.renew_at(Outlook, at(950)) && later.renew_at(FirstSummary, at(1000)));
    assert_eq!(board.lull_at(at(1000)), Duration::from_millis(100));
}
