//! A period's readings may come in any parts, and at any time.

use super::*;

/// An area whose first periods the ledger has closed, after these readings.
fn closed_after(rows: &[(i64, [f64; 2])]) -> Story {
    let mut story = passed(20);
    story.read(rows);
    story.read(&[row(5400, 0.0), row(18_000, 0.0)]);
    story
}

#[test]
fn the_parts_of_a_closed_period_are_joined() {
    let mut story = closed_after(&[row(300, 3.0)]);
    story.read(&[row(600, 6.0), row(900, 6.0), row(18_000, 0.0)]);
    assert_eq!(story.means()[0], Some(5.0));
    story.read(&[row(600, 0.0), row(18_000, 0.0)]);
    assert_eq!(story.means()[0], Some(3.0));
}

#[test]
fn a_late_reading_closes_the_periods_before_it() {
    let mut story = closed_after(&[row(891, 0.0)]);
    story.read(&[row(1810, 100.0), row(18_000, 0.0)]);
    assert_eq!(story.means()[..3], [Some(1.0), Some(100.0), None]);
}

#[test]
fn a_gap_from_before_an_upgrade_is_filled_from_all_its_rows() {
    let mut story = passed(6);
    story.read_v6(&[row(5400, 0.0)]);
    story.read(&[row(90, 10.0), row(5400, 0.0)]);
    story.read(&[row(900, 0.0), row(5400, 0.0)]);
    assert_eq!(story.means()[0], Some(1.0));
}

#[test]
fn a_mean_that_is_a_whole_minute_late_pays_no_other_period() {
    let story = closed_after(&[row(60, 0.0), row(960, 0.5)]);
    assert_eq!(story.means()[1], None);
}

#[test]
fn a_buyer_changes_no_period_that_ended_before_the_sale() {
    let mut story = passed(2);
    story.read(&[row(600, 0.5)]);
    let enrol = Enrol {
        area: "a".into(),
        operator: "buyer".into(),
        terms: terms(),
        fallback: Fallback::default(),
    };
    let sale = Entry::new(START + PERIOD, Command::Enrol(enrol, u64::MAX));
    story.ledger.apply(sale, &mut story.records).unwrap();
    story.read(&[row(600, 9.0), row(1000, 2.0), row(1800, 2.0)]);
    assert_eq!(story.means(), [Some(0.5), Some(2.0)]);
}

#[test]
fn a_retired_area_may_send_its_last_readings_unless_it_was_revoked() {
    for is_revoked in [false, true] {
        let mut story = passed(1);
        story.read(&[row(300, 3.0)]);
        if is_revoked {
            story.set_standing(Standing::Revoked);
        }
        story.set_standing(Standing::Retired);
        for (seconds, is_taken) in [(900, !is_revoked), (4500, false)] {
            (0..3).for_each(|_| story.skip(1));
            let add = Command::AddReadings(AddReadings {
                area: "a".into(),
                stamp: None,
                readings: vec![reading(row(seconds, 0.0))],
            });
            let outcome = story
                .ledger
                .apply(Entry::new(START, add), &mut story.records);
            assert_eq!(outcome.is_ok(), is_taken);
        }
        assert_eq!(story.means()[0], Some(if is_revoked { 3.0 } else { 1.0 }));
    }
}

impl Story {
    /// The area was given these that many seconds after the start.
    fn read_as_of(&mut self, seconds: i64, rows: &[(f64, f64)]) {
        let reading = |&(at, mw): &(f64, f64)| MeterReading {
            at: START + SignedDuration::from_secs_f64(at),
            exchange: [mw, 0.0],
            rank: Rank::Timed(START + SignedDuration::from_secs(seconds)),
        };
        let last = rows[rows.len() - 1];
        let mut command = self.declaration(&[row(last.0 as i64, last.1)], Command::Declare);
        if let Command::Declare(.., metering) = &mut command {
            metering.earlier = rows.iter().map(reading).collect();
        }
        self.apply(command);
    }
}

#[test]
fn a_copy_that_missed_a_correction_leaves_the_fallback_corrected() {
    let mut story = passed(1);
    for (accepted, mw, stands) in [(1, 1.9, 1.9), (2, 0.9, 0.9), (1, 1.9, 0.9), (3, 1.9, 1.9)] {
        story.read_as_of(accepted, &[(60.0, mw)]);
        assert_eq!(story.ledger.view("a").unwrap().status.fallback[0], stands);
    }
}

#[test]
fn rows_at_both_ends_of_a_period_replace_its_samples() {
    for (wrong, newest) in [(9.0, 1800.0), (9e3, 1800.0), (9e3, 18_000.0)] {
        let mut story = passed(20);
        let samples = [(100.5, wrong), (449.5, wrong), (1349.5, 4.0), (1800.0, 4.0)];
        story.read_as_of(1, &[&samples[..], &[(newest, 4.0)]].concat());
        story.read_as_of(2, &[(0.0, 2.0), (900.0, 2.0), (newest, 4.0)]);
        assert_ne!(story.means()[0], Some(2.0));
        story.read_as_of(3, &[(1.0, 2.0), (900.0, 2.0), (newest, 4.0)]);
        assert_eq!(story.means()[..2], [Some(2.0), Some(4.0)]);
    }
}

#[test]
fn a_sum_from_before_an_upgrade_gives_way_only_to_a_whole_new_delivery() {
    let mut story = passed(6);
    story.read_v6(&[row(60, 1.0), row(5400, 0.0)]);
    let minutes = (1..=15).map(|it| (f64::from(60 * it), f64::from(it)));
    let rows = Vec::from_iter(minutes.chain([(5400.0, 0.0)]));
    story.read_as_of(1, &rows[1..]);
    assert_eq!(story.means()[0], Some(1.0));
    story.read_as_of(2, &rows);
    assert_eq!(story.means()[0], Some(8.0));

    let mut story = passed(6);
    story.read_v6(&[row(60, 1.0), row(5400, 0.0)]);
    story.read_as_of(-1, &rows);
    assert_eq!(story.means()[0], Some(1.0));
    story.read_as_of(1, &[(1.0, 1.0), (900.0, 0.0), (5400.0, 0.0)]);
    assert_eq!(story.means()[0], Some(7.0));
}

#[test]
fn a_buyer_from_before_an_upgrade_changes_none_of_the_sellers_periods() {
    let mut story = passed(2);
    story.read_v6(&[row(900, 0.5)]);
    let enrol = Enrol {
        area: "a".into(),
        operator: "buyer".into(),
        terms: terms(),
        fallback: Fallback::default(),
    };
    story.apply(Command::Enrol(enrol, u64::MAX));
    story.skip(2);
    story.read_v6(&[row(3600, 2.0)]);
    story.read_as_of(1, &[1.0, 900.0, 1800.0, 2700.0, 3600.0].map(|at| (at, 2.0)));
    assert_eq!(story.means(), [Some(0.5), None, Some(2.0), Some(2.0)]);
}

#[test]
fn the_rows_around_an_upgrades_pause_are_not_a_whole_period() {
    let mut story = passed(2);
    story.read_v6(&[row(180, 5.0), row(240, 0.0)]);
    let minutes = [4].into_iter().chain(8..=16);
    story.read_as_of(0, &[(240.0, 0.0)]);
    story.read_as_of(
        1,
        &Vec::from_iter(minutes.map(|it| (f64::from(60 * it), 0.0))),
    );
    assert_eq!(story.means()[0], Some(1.0));
}
