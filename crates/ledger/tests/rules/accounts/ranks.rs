//! Which of two rows with one date stands.

use super::*;

fn numbered(revision: &str) -> Rank {
    Rank::Numbered(revision.parse().unwrap())
}

fn timed(seconds: i64) -> Rank {
    Rank::Timed(START + SignedDuration::from_secs(seconds))
}

impl Story {
    /// Declares the first period's mean.
    fn declare_ranked(&mut self, rank: Rank, mw: f64) {
        let mut command = self.declaration(&[row(900, mw)], Command::Declare);
        if let Command::Declare(.., metering) = &mut command {
            metering.earlier = vec![ranked(rank, mw)];
        }
        self.apply(command);
    }

    fn add_ranked(&mut self, rank: Rank, mw: f64, has_stamp: bool) {
        let add = AddReadings {
            area: "a".into(),
            stamp: has_stamp.then(|| self.stamp()),
            readings: vec![ranked(rank, mw)],
        };
        self.apply(Command::AddReadings(add));
    }

    fn mean_and_fallback(&self) -> [f64; 2] {
        let fallback = self.ledger.view("a").unwrap().status.fallback;
        [self.means()[0].unwrap(), fallback[0]]
    }
}

fn ranked(rank: Rank, mw: f64) -> MeterReading {
    MeterReading {
        rank,
        ..reading(row(900, mw))
    }
}

#[test]
fn the_higher_rank_stands_in_any_order_and_by_any_call() {
    let mut rising = vec![numbered("0"), timed(-5), timed(900)];
    rising.extend(["0.1", "7", "7.1", "8", "1-0"].map(numbered));
    for (at, low) in rising.iter().enumerate() {
        for high in &rising[at + 1..] {
            for [first, second] in [[(low, 1.0), (high, 2.0)], [(high, 2.0), (low, 1.0)]] {
                for has_stamp in [None, Some(true), Some(false)] {
                    let mut story = passed(2);
                    story.declare_ranked(*first.0, first.1);
                    match has_stamp {
                        Some(it) => story.add_ranked(*second.0, second.1, it),
                        None => story.declare_ranked(*second.0, second.1),
                    }
                    let found = story.mean_and_fallback();
                    assert_eq!(found, [2.0; 2], "{first:?} {second:?} {has_stamp:?}");
                }
            }
        }
    }
}

#[test]
fn revision_0_fills_a_gap_and_replaces_no_row() {
    let mut story = passed(2);
    story.declare_ranked(numbered("0"), 1.0);
    story.add_ranked(numbered("0"), 2.0, true);
    assert_eq!(story.mean_and_fallback(), [1.0; 2]);
}

#[test]
fn a_reading_with_no_rank_undoes_no_numbered_one() {
    let mut story = passed(2);
    story.declare_ranked(numbered("1"), 1.0);
    story.read(&[row(900, 2.0)]);
    assert_eq!(story.mean_and_fallback(), [1.0; 2]);
}

#[test]
fn the_archive_orders_the_rows_of_a_closed_period_too() {
    let mut story = passed(20);
    story.declare_ranked(numbered("5"), 1.0);
    story.read(&[row(5400, 0.0), row(18_000, 0.0)]);
    for (rank, mw, stands) in [
        (numbered("4"), 2.0, 1.0),
        (timed(18_000), 2.0, 1.0),
        (numbered("7"), 1.0, 1.0),
        (numbered("6"), 2.0, 1.0),
        (numbered("7.1"), 2.0, 2.0),
    ] {
        story.add_ranked(rank, mw, true);
        assert_eq!(story.means()[0], Some(stands), "{rank:?}");
    }
}

#[test]
fn an_area_is_told_its_highest_revision_until_it_is_sold() {
    let mut story = passed(2);
    let highest = |it: &Story| it.ledger.view("a").unwrap().meter_revision.to_string();
    story.declare_ranked(numbered("9.2"), 1.0);
    story.add_ranked(numbered("3"), 1.0, false);
    assert_eq!(highest(&story), "9.2");
    let enrol = Enrol {
        area: "a".into(),
        operator: "buyer".into(),
        terms: terms(),
        fallback: Fallback::default(),
    };
    story.apply(Command::Enrol(enrol, u64::MAX));
    assert_eq!(highest(&story), "0");
}
