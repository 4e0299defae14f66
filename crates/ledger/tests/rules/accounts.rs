//! Metered means, the alarm on a miss that lasts, and payments.

mod joins;
mod ranks;
mod redating;

use flexgate_ledger::*;
use jiff::SignedDuration;
use proptest::prelude::*;
use summary::PERIOD;

use crate::commands::*;

/// One area, which states errors of 5% and asks 40 for a MWh.
struct Story {
    ledger: Ledger,
    records: Vec<Record>,
    counter: u64,
}

fn row(seconds: i64, mw: f64) -> (i64, [f64; 2]) {
    (seconds, [mw, 0.0])
}

fn reading((seconds, exchange): (i64, [f64; 2])) -> MeterReading {
    MeterReading::new(START + SignedDuration::from_secs(seconds), exchange)
}

fn terms() -> Terms {
    let (load, solar) = (0.05, 0.05);
    Terms {
        price_per_mwh: 40.0,
        forecast_error: Some(ForecastError { load, solar }),
        ..Terms::default()
    }
}

impl Story {
    fn new() -> Self {
        let mut story = Self {
            ledger: begun(Settings::default()),
            records: Vec::new(),
            counter: 0,
        };
        story.apply(enrol("a", fallback(1.0, Default::default())));
        let (area, previous, token) = ("a".into(), 0, 1);
        story.apply(Command::Start(Start {
            area,
            previous,
            token,
        }));
        story
    }

    fn apply(&mut self, command: Command) {
        let entry = Entry::new(START, command);
        self.ledger.apply(entry, &mut self.records).unwrap();
        self.ledger = Ledger::decode(&self.ledger.encode()).unwrap().0;
    }

    fn stamp(&mut self) -> Stamp {
        self.counter += 1;
        Stamp {
            area: "a".into(),
            incarnation: 1,
            counter: self.counter,
        }
    }

    fn close(&mut self) -> u64 {
        let cycle = self.ledger.cycle().unwrap().number;
        self.apply(Command::Close(Close { cycle }, 0));
        cycle
    }

    /// Publishes this setpoint. With no plan, it is a fallback.
    fn cycle(&mut self, plan: Option<[f64; 2]>, setpoint: [f64; 2], verdict: Option<Verdict>) {
        let cycle = self.ledger.cycle().unwrap().number;
        if plan.is_some() {
            let (stamp, usual) = (self.stamp(), version(cycle, cycle, Default::default()));
            self.apply(submit(
                stamp,
                Version {
                    terms: terms(),
                    ..usual
                },
            ));
        }
        self.close();
        let mut command = publish(&format!("s{cycle}"), cycle, 0, [("a", plan.map(|_| cycle))]);
        if let Command::Publish(_, particulars, _) = &mut command {
            particulars.targets = vec![Target {
                setpoint,
                plan,
                tolerance_mva: 0.1,
            }];
        }
        self.apply(command);
        if let Some(verdict) = verdict {
            self.apply(report("a", 1, cycle, 0, verdict));
        }
    }

    fn skip(&mut self, advance: u32) {
        let (cycle, cause) = (self.close(), String::new());
        self.apply(Command::Skip(Skip {
            cycle,
            advance,
            cause,
        }));
    }

    /// Each has its seconds since the start.
    fn read(&mut self, rows: &[(i64, [f64; 2])]) {
        let declare = self.declaration(rows, Command::Declare);
        self.apply(declare);
    }

    fn read_v6(&mut self, rows: &[(i64, [f64; 2])]) {
        let declare = self.declaration(rows, |declare, is_whole, metering| {
            let earlier = metering.earlier.iter().map(Into::into).collect();
            let drift_mva = metering.drift_mva;
            Command::DeclareV6(declare, is_whole, MeteringV6 { earlier, drift_mva })
        });
        self.apply(declare);
    }

    fn declaration(
        &mut self,
        rows: &[(i64, [f64; 2])],
        command: fn(Declare, bool, Metering) -> Command,
    ) -> Command {
        let mut earlier = Vec::from_iter(rows.iter().copied().map(reading));
        let last = earlier.pop().unwrap();
        let declare = Declare {
            stamp: self.stamp(),
            ties_revision: 0,
            fallback: Fallback {
                base: last.exchange,
                sections: Default::default(),
                metered_at: last.at,
            },
        };
        let drift_mva = Some(0.5);
        command(declare, true, Metering { earlier, drift_mva })
    }

    /// At the end of the period that was scheduled last.
    fn meter(&mut self, exchange: [f64; 2]) {
        let end = self.ledger.cycle().unwrap().start;
        self.read(&[(end.duration_since(START).as_secs(), exchange)]);
    }

    fn lines(&self) -> Vec<Line> {
        statement(&self.records, START..START + PERIOD * 99, |_| true)
    }

    fn means(&self) -> Vec<Option<f64>> {
        Vec::from_iter(self.lines().iter().map(|it| Some(it.metered?[0])))
    }

    fn enrol_again(&mut self, limits: Option<Limits>, seconds: i64) {
        let enrol = Enrol {
            area: "a".into(),
            operator: "op".into(),
            terms: Terms { limits, ..terms() },
            fallback: Fallback {
                metered_at: START + SignedDuration::from_secs(seconds),
                ..fallback(1.0, Default::default())
            },
        };
        self.apply(Command::Enrol(enrol, u64::MAX));
    }

    fn set_standing(&mut self, standing: Standing) {
        let (area, note) = ("a".into(), String::new());
        self.apply(Command::SetStanding(
            SetStanding {
                area,
                standing,
                note,
            },
            u64::MAX,
        ));
    }

    fn alarm(&self) -> Option<String> {
        self.ledger.view("a").unwrap().status.findings.pop()
    }
}

#[test]
fn a_gate_freezes_the_drift_that_was_last_declared() {
    let mut story = passed(1);
    story.read(&[row(60, 1.0)]);
    story.cycle(None, [1.0, 0.0], None);
    let archived = story.records.into_iter().filter_map(Record::into_frozen);
    let drifts = Vec::from_iter(archived.map(|it| it.areas["a"].drift_mva));
    assert_eq!(drifts, [None, Some(0.5)]);
}

#[test]
fn only_what_was_asked_for_and_metered_is_paid() {
    use Verdict::*;
    let (mut story, plan, setpoint) = (Story::new(), Some([10.0, 2.0]), [6.0, 4.0]);
    let cases = [
        (
            plan,
            Some(Passed),
            Some([6.0, 4.0]),
            Course::Passed,
            Some([40.0, 2.0]),
        ),
        (
            plan,
            Some(Passed),
            Some([9.0, 9.0]),
            Course::Passed,
            Some([10.0, 2.0]),
        ),
        (
            plan,
            Some(Passed),
            Some([11.0, 1.0]),
            Course::Passed,
            Some([0.0; 2]),
        ),
        (plan, Some(Passed), None, Course::Passed, None),
        (
            plan,
            Some(Failed),
            Some(setpoint),
            Course::Failed,
            Some([0.0; 2]),
        ),
        (
            plan,
            Some(Unverifiable),
            None,
            Course::Unverifiable,
            Some([0.0; 2]),
        ),
        (
            plan,
            None,
            Some(setpoint),
            Course::Unreported,
            Some([0.0; 2]),
        ),
        (
            None,
            Some(Passed),
            Some(setpoint),
            Course::Fallback,
            Some([0.0; 2]),
        ),
    ];
    for (plan, verdict, metered, ..) in cases {
        story.cycle(plan, setpoint, verdict);
        metered.into_iter().for_each(|it| story.meter(it));
    }
    story.skip(2);
    story.meter([3.0, 0.0]);
    let skipped = [None, Some([3.0, 0.0])].map(|it| (it, Course::Skipped, Some([0.0; 2])));
    let expected = cases
        .map(|it| (it.2, it.3, it.4))
        .into_iter()
        .chain(skipped);
    let found = |it: Line| {
        (
            it.metered,
            it.course,
            it.payment.zip(it.payment_q).map(Into::into),
        )
    };
    assert_eq!(
        Vec::from_iter(story.lines().into_iter().map(found)),
        Vec::from_iter(expected)
    );
}

#[test]
fn a_miss_raises_an_alarm_once_it_has_lasted_and_until_it_ends() {
    let mut story = Story::new();
    // 0.81 MVA is allowed: 0.5 of drift, 0.1 of tolerance and 0.21 of slack.
    let offs = [0.8, 0.8, 0.8, 3.0, 3.0, 0.0, 0.82, f64::NAN, -3.0, 3.0, 3.0];
    for (index, off) in offs.into_iter().enumerate() {
        story.cycle(Some([0.0; 2]), [10.0, 0.0], Some(Verdict::Passed));
        if !off.is_nan() {
            story.meter([10.0 + off, 0.0]);
        }
        assert_eq!(story.alarm().is_some(), index >= 9, "{index}");
    }
    let alarm = story.alarm().unwrap();
    assert!(
        alarm.contains("4 periods since 2027-01-01T01:30:00Z: last by +3.000 MW"),
        "{alarm}"
    );
    story.meter([10.0, 0.0]);
    assert_eq!(story.alarm(), None);
    story.meter([13.0, 0.0]);
    assert_eq!(story.alarm(), Some(alarm));
}

#[test]
fn a_wild_reading_is_left_out_and_costs_no_fallback() {
    let mut story = Story::new();
    story.read(&[(0, [1.0, 0.0])]);
    story.skip(3);
    story.read(&[
        (900, [2e3, 0.0]),
        (1800, [f64::NAN, 0.0]),
        (2700, [2.0, 0.0]),
    ]);
    let means = Vec::from_iter(story.lines().iter().map(|it| it.metered));
    assert_eq!(means, [None, None, Some([2.0, 0.0])]);
}

#[test]
fn late_readings_mend_a_period_with_its_others() {
    let mut story = Story::new();
    (0..5).for_each(|_| story.cycle(None, [0.0; 2], None));
    story.read(&[row(1800, 2.0), row(4500, 5.0)]);
    story.read(&[
        row(300, 4.0),
        row(900, 1.0),
        row(1800, 9.0),
        row(3600, 4.0),
        row(4500, 5.0),
    ]);
    story.cycle(None, [0.0; 2], None);
    story.cycle(None, [0.0; 2], None);
    story.read(&[row(6300, 7.0)]);
    story.read(&[row(900, 9.0), row(6300, 7.0)]);
    assert_eq!(
        story.means()[..5],
        [Some(7.333333), Some(9.0), None, Some(4.0), Some(5.0)]
    );
}

fn passed(cycles: usize) -> Story {
    let mut story = Story::new();
    (0..cycles).for_each(|_| story.cycle(Some([1.0, 0.0]), [0.0; 2], Some(Verdict::Passed)));
    story
}

#[test]
fn a_mean_that_is_dated_late_counts_for_its_own_period() {
    let mut story = passed(8);
    for (period, mw) in (0..).zip([0.0, 9.0, 0.0, 9.0]) {
        story.read(&[row(900 * period + 1, mw)]);
    }
    story.skip(1);
    assert_eq!(
        story.means()[..4],
        [Some(8.99), Some(0.01), Some(8.99), None]
    );
}

#[test]
fn a_retired_areas_last_readings_count() {
    let mut story = passed(1);
    story.read(&[row(870, 0.5)]);
    story.set_standing(Standing::Retired);
    (0..2).for_each(|_| story.skip(1));
    assert_eq!(story.lines()[0].payment, Some(5.0));
}

#[test]
fn what_was_overdrawn_counts_and_a_wild_figure_voids_its_period() {
    let mut story = passed(2);
    story.enrol_again(Some(Limits::either_way(1.2)), 0);
    let overdrawn = story.declaration(&[row(810, 1.3)], Command::Declare);
    assert_eq!(
        apply(&mut story.ledger, overdrawn).unwrap_err().rule,
        Rule::Limits
    );
    story.read(&[row(900, 0.0), row(1700, -200.0), row(1800, 0.0)]);
    assert_eq!(story.means(), [Some(1.17), None]);
    story.read(&[row(1700, 0.0), row(1800, 0.0)]);
    assert_eq!(story.means()[1], Some(0.0));
}

#[test]
fn readings_wait_for_the_cycle_that_covers_them() {
    let mut story = passed(1);
    let declare = story.declaration(&[1, 2, 3, 4].map(|it| row(900 * it, 2.0)), Command::Declare);
    let entry = Entry::new(START + PERIOD * 4, declare);
    story.ledger.apply(entry, &mut story.records).unwrap();
    story.skip(1);
    let (cycle, advance, cause) = (story.close(), 2, String::new());
    let entry = Entry::new(
        START + PERIOD * 4,
        Command::Skip(Skip {
            cycle,
            advance,
            cause,
        }),
    );
    story.ledger.apply(entry, &mut story.records).unwrap();
    assert_eq!(story.means(), [Some(2.0); 4]);
}

#[test]
fn a_filled_gap_ends_a_run_of_misses() {
    let mut story = Story::new();
    story.read(&[row(0, 0.0)]);
    (0..4).for_each(|_| story.cycle(None, [0.0; 2], None));
    story.read(&[row(900, 5.0), row(1800, 5.0), row(3600, 5.0)]);
    assert!(story.alarm().is_some());
    story.read(&[row(2700, 0.0), row(3600, 5.0)]);
    assert_eq!(story.alarm(), None);
}

#[test]
fn a_stated_error_counts_whatever_the_connections_size() {
    let mut story = Story::new();
    story.enrol_again(Some(Limits::either_way(1.0)), 0);
    for _ in 0..3 {
        story.cycle(None, [0.0; 2], None);
        story.meter([0.5, 0.0]);
    }
    assert_eq!(story.alarm(), None);
}

#[test]
fn a_reading_counts_for_six_weeks_and_is_then_refused_on_the_timeline() {
    let mut story = passed(2);
    story.read(&[row(0, 1.0)]);
    for cycle in 3..=6 * 672 + 1 {
        let (advance, cause) = (1, String::new());
        apply(&mut story.ledger, Command::Close(Close { cycle }, 0)).unwrap();
        apply(
            &mut story.ledger,
            Command::Skip(Skip {
                cycle,
                advance,
                cause,
            }),
        )
        .unwrap();
    }
    story.read(&[row(900, 0.5), row(1800, 0.5), row(6 * 672 * 900, 1.0)]);
    assert_eq!(story.means(), [None, Some(0.5)]);
    let is_told = |it: &Record| matches!(it, Record::Event(it) if it.detail.contains("too late"));
    assert!(story.records.iter().any(is_told));
}

#[test]
fn half_a_cent_is_rounded_up() {
    let mut story = passed(1);
    for half_cents in (1..2000).step_by(2) {
        story.read(&[row(900, 1.0 - f64::from(half_cents) / 2000.0)]);
        let due = f64::from(half_cents + 1) / 200.0;
        assert_eq!(story.lines()[0].payment, Some(due));
    }
}

#[test]
fn an_upgrade_changes_no_mean_and_splits_none() {
    let mut story = passed(3);
    let rows = [row(300, 3.0), row(900, 6.0), row(1200, 9.0), row(1500, 3.0)];
    story.read_v6(&rows);
    story.read(&[rows[1], rows[3], row(1800, 0.0), row(2700, 1.0)]);
    assert_eq!(story.means(), [Some(5.0), Some(4.0), Some(1.0)]);
}

#[test]
fn the_later_of_a_held_areas_reading_and_its_application_stands() {
    let mut story = Story::new();
    story.read(&[row(60, 3.4)]);
    story.set_standing(Standing::Held);
    for (seconds, mw) in [(0, 3.4), (120, 1.0)] {
        story.enrol_again(None, seconds);
        assert_eq!(story.ledger.view("a").unwrap().status.fallback[0], mw);
    }
}

#[test]
fn a_revoked_areas_reading_stands_only_if_it_came_after_its_application() {
    for (read, applied, mw) in [(-60, -120, 3.4), (-60, -30, 1.0), (600, 30, 1.0)] {
        let mut story = Story::new();
        story.read(&[row(read, 3.4)]);
        story.set_standing(Standing::Revoked);
        story.enrol_again(None, applied);
        assert_eq!(story.ledger.view("a").unwrap().status.fallback[0], mw);
    }
}

#[test]
fn a_skip_may_not_end_far_ahead_of_the_clock() {
    for (live, advance, is_taken) in [
        (true, 95, true),
        (true, 900, false),
        (false, 79_000_000, false),
    ] {
        let mut ledger = begun(Settings {
            live,
            ..Settings::default()
        });
        let (cycle, cause) = (1, String::new());
        apply(&mut ledger, Command::Close(Close { cycle }, 0)).unwrap();
        let outcome = apply(
            &mut ledger,
            Command::Skip(Skip {
                cycle,
                advance,
                cause,
            }),
        );
        assert_eq!(outcome.is_ok(), is_taken);
    }
}

#[test]
fn an_older_log_leaves_no_accounts() {
    let mut story = Story::new();
    let declare = Declare {
        stamp: story.stamp(),
        ties_revision: 0,
        fallback: fallback(2.0, Default::default()),
    };
    story.apply(Command::DeclareV5(declare, true));
    story.skip(1);
    assert!(story.records.iter().all(|it| it.shelf() < Shelf::Booked));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::with_cases(200) })]

    /// Whichever way the readings are split among declarations, repeated and delayed.
    #[test]
    fn a_mean_is_that_of_its_minutes(
        rows in prop::collection::btree_map(1..=90_i64, (-9.0..9.0, 0..4_usize), 1..25),
    ) {
        let mut story = Story::new();
        story.read(&[(0, [0.0; 2])]);
        let all = Vec::from_iter(rows.iter().map(|(minute, it)| (60 * minute, [it.0, 0.0])));
        let mut sent = 0_usize;
        for (index, (minute, &(_, choice))) in rows.iter().enumerate() {
            while story.ledger.cycle().unwrap().number as i64 * 15 < minute + 7 * choice as i64 {
                story.cycle(None, [0.0; 2], None);
            }
            if choice > 1 || index + 1 == all.len() {
                story.read(&all[sent.saturating_sub(2 * (choice % 2))..=index]);
                sent = index + 1;
            }
        }
        (0..8).for_each(|_| story.cycle(None, [0.0; 2], None));
        for (period, line) in (0..6).zip(story.lines()) {
            let (first, last) = (15 * period + 1, 15 * period + 15);
            let at = |minute| {
                // The next period's first reading reaches back 16 minutes, and only into a period
                // that has one of its own, unless it is just a minute late.
                let before = rows.range(..=last).next_back().map_or(0, |it| *it.0);
                let reach = (before + 16).min(if before < first { last + 1 } else { i64::MAX });
                let next = rows.range(minute..=reach.max(last)).next();
                // A lone reading in the first minute may be the mean of the period before.
                Some(next.or(rows.range(first + 1..=last).next_back())?.1.0 / 15.0)
            };
            let expected: Option<f64> = (first..=last).map(at).sum();
            prop_assert_eq!(expected.is_some(), line.metered.is_some());
            prop_assert!(expected.zip(line.metered).is_none_or(|(a, b)| (a - b[0]).abs() < 1e-6));
        }
    }
}
