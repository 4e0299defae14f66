//! Going back to periods that were passed over.

use super::*;

impl Story {
    fn catch_up(&mut self, advance: u32) {
        let (cycle, cause) = (self.close(), String::new());
        self.apply(Command::CatchUp(Skip {
            cycle,
            advance,
            cause,
        }));
    }

    /// Periods count from the first cycle's. Gives the open one.
    fn redate(&mut self, cycle: u64, period: i32) -> Result<i64, Rule> {
        let (start, cause) = (START + PERIOD * period, String::new());
        let entry = Entry::new(
            START,
            Command::Redate(Redate {
                cycle,
                start,
                cause,
            }),
        );
        (self.ledger.apply(entry, &mut self.records)).map_err(|it| it.rule)?;
        let open = self.ledger.cycle().unwrap().start;
        Ok(open.duration_since(START).as_secs() / PERIOD.as_secs())
    }
}

#[test]
fn only_what_a_scheduler_passed_over_is_opened_again() {
    let mut story = Story::new();
    story.cycle(None, [1.0, 0.0], None);
    story.skip(9);
    assert_eq!(story.redate(3, 5), Err(Rule::Cycle));
    story.catch_up(90);
    story.cycle(None, [1.0, 0.0], None);
    assert_eq!(story.redate(5, 2), Err(Rule::Cycle));
    assert_eq!(story.redate(5, 100), Err(Rule::Cycle));
    assert_eq!([story.redate(5, 9), story.redate(5, 9)], [Ok(11); 2]);
    assert_eq!(story.redate(6, 20), Err(Rule::Cycle));
    let at = |cycle, period| (cycle, START + PERIOD * period);
    assert_eq!(
        story.ledger.stretches(),
        [at(1, 0)..at(5, 101), at(6, 11)..at(6, 11)]
    );
}

#[test]
fn clocks_that_fall_behind_the_meters_open_nothing_again() {
    let mut story = Story::new();
    story.catch_up(20);
    story.read(&[row(19 * 900, 1.0)]);
    assert_eq!(story.redate(2, 5), Err(Rule::Limits));
}

#[test]
fn the_first_start_can_be_changed_until_a_gate_has_closed() {
    let mut story = Story::new();
    assert_eq!(
        [story.redate(1, 9000), story.redate(2, -4)],
        [Ok(9000), Ok(-4)]
    );
    story.skip(1);
    assert_eq!(story.redate(4, 8), Err(Rule::Cycle));
}

/// The clocks skipped four periods, ran through five more, and then went back to the first of those.
#[test]
fn only_an_administrators_word_opens_scheduled_periods_again() {
    let mut story = Story::new();
    let apply_at = |story: &mut Story, period: i32, command| {
        let entry = Entry::new(START + PERIOD * period, command);
        (story.ledger.apply(entry, &mut story.records)).map_err(|it| it.rule)
    };
    let confirm = |cycle| {
        let note = String::new();
        Command::ConfirmLeap(ConfirmLeap { cycle, note }, None)
    };
    let redate = Command::Redate(Redate {
        cycle: 7,
        start: START + PERIOD * 6,
        cause: String::new(),
    });
    story.catch_up(5);
    (0..4).for_each(|_| story.cycle(None, [1.0, 0.0], None));
    let cycle = story.close();
    apply_at(&mut story, 9, publish("last", cycle, 0, [("a", None)])).unwrap();
    assert_eq!(apply_at(&mut story, 9, confirm(7)), Err(Rule::Cycle));
    assert_eq!(apply_at(&mut story, 5, redate.clone()), Err(Rule::Cycle));
    assert_eq!(apply_at(&mut story, 5, confirm(6)), Err(Rule::Cycle));
    assert_eq!(apply_at(&mut story, 5, confirm(7)), Ok(Reply::Done));
    assert_eq!(apply_at(&mut story, 5, redate), Ok(Reply::Done));
    assert_eq!(story.ledger.cycle().unwrap().start, START + PERIOD * 6);
    assert_eq!(apply_at(&mut story, 5, confirm(7)), Ok(Reply::Repeat));
}

#[test]
fn going_back_voids_only_earlier_cycles_of_the_periods_that_come_again() {
    let mut story = Story::new();
    story.catch_up(5);
    (0..3).for_each(|_| story.cycle(None, [1.0, 0.0], None));
    assert_eq!(story.redate(5, 2), Ok(2));
    let voids = story.ledger.view("a").unwrap().voids;
    let is_void = |cycle, period| {
        voids
            .iter()
            .any(|it| it.covers(cycle, START + PERIOD * period))
    };
    assert!(is_void(2, 5) && is_void(4, 7) && !is_void(1, 0) && !is_void(9, 5));
    let twice = (0..12).filter(|&it| story.ledger.may_come_twice(START + PERIOD * it));
    assert!(twice.eq(2..=8));
}

/// Cycle 5 was open when the clocks went back into period 1. Nobody said so until it had ended.
#[test]
fn a_leap_can_be_confirmed_after_the_clocks_have_caught_up() {
    let mut story = Story::new();
    (0..6).for_each(|_| story.cycle(None, [1.0, 0.0], None));
    assert_eq!(leap(&[], &[(5, 50), (5, 51), (5, 50), (5, 52)]), None);
    let earlier = [(0, -50), (1, -7), (2, 8), (3, 23), (4, 38)];
    let recent = [50, 52, 21, 20, 40, 55].map(|it| (5, it));
    let put_right = leap(&earlier, &recent).map(|it| it.void_from(|_| Some(START)));
    assert_eq!(put_right, Some(minute(20)));
    let (cycle, note) = (5, String::new());
    story.apply(Command::ConfirmLeap(ConfirmLeap { cycle, note }, put_right));
    let void = story.ledger.voids().find(|it| it.is_confirmed).unwrap();
    let voided = (1..=6).filter(|&it| void.covers(it, START + PERIOD * (it as i32 - 1)));
    assert!(voided.eq(2..=4));
}

fn minute(it: i64) -> jiff::Timestamp {
    START + SignedDuration::from_mins(it)
}

/// Each stamp is a cycle and a minute.
fn leap(earlier: &[(u64, i64)], recent: &[(u64, i64)]) -> Option<Leap> {
    let [earlier, recent] =
        [earlier, recent].map(|it| Vec::from_iter(it.iter().map(|it| (it.0, minute(it.1)))));
    Leap::find(&earlier, &recent)
}

/// Cycle 3 has the period from minute 30, and the clocks leap a minute into it.
#[test]
fn a_leap_voids_no_cycle_from_before_it() {
    let start_of = |cycle| Some(START + PERIOD * (cycle as i32 - 1));
    for size in [10, 20, 60, 1440] {
        for too_far in [0, 5, 60, 30_000_000] {
            let earlier = [(1, -7), (2, 8), (3, 23)];
            let recent = [(4, 31 + size), (5, 32 - too_far), (5, 33)];
            let from = leap(&earlier, &recent).unwrap().void_from(start_of);
            assert_eq!(from, minute(45), "{size} {too_far}");
        }
    }
}

#[test]
fn a_stamp_that_fell_by_more_than_the_leap_is_not_when_it_ended() {
    let earlier = Vec::from_iter(
        [(1, -7)]
            .into_iter()
            .chain((2..14).map(|it| (it, 31 + 15 * it as i64))),
    );
    let found = leap(&earlier, &[(14, 230), (14, 110), (14, 171), (14, 190)]).unwrap();
    assert_eq!((found.first_cycle, found.put_right), (Some(2), minute(171)));
}
