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
