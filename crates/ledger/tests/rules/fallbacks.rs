//! Fallbacks against a plain model of the true exchange, over seeded orders of arrival.

use crate::commands::*;
use flexgate_ledger::*;
use jiff::{SignedDuration, Timestamp};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const AREAS: [&str; 2] = ["a", "b"];
const SECTION_MW: f64 = 0.5;
/// Seconds between things that happen in the plant.
const PACE: i64 = 30;

enum News {
    Reading(usize, f64),
    /// Who reports it, and the new feeder.
    Switch(usize, usize),
    Restart(usize),
}

fn time(second: i64) -> Timestamp {
    START + SignedDuration::from_secs(second - 1200)
}

/// What reaches the registry, each with when it arrives and when it happened, and the true exchanges
/// at the end. A switch's first report comes before the next switch. So does every report and reading
/// if a clock is off, since nothing could otherwise tell a wrong clock from late news.
fn plant(random: &mut ChaCha8Rng, is_prompt: bool) -> (Vec<(i64, i64, News)>, [f64; 2]) {
    let (mut feeder, mut own_mw, mut news) = (0, [10.0, 20.0], Vec::new());
    for step in 0..24 {
        let (now, area) = (step * PACE, random.random_range(0..2));
        let soon = now + random.random_range(1..PACE);
        let late = if is_prompt {
            soon
        } else {
            soon + random.random_range(0..400)
        };
        match random.random_range(0..5) {
            0 | 1 => {
                feeder = 1 - feeder;
                news.push((soon, now, News::Switch(area, feeder)));
                // The neighbour's report, or its own again after a restart.
                let (again, at) = if is_prompt {
                    (area, soon + 200)
                } else {
                    (random.random_range(0..2), late)
                };
                news.push((at, now, News::Switch(again, feeder)));
            }
            2 | 3 => {
                own_mw[area] = f64::from(random.random_range(1..40));
                let metered = own_mw[area] + SECTION_MW * f64::from(feeder == area);
                news.push((late, now, News::Reading(area, metered)));
            }
            _ => news.push((now, now, News::Restart(area))),
        }
    }
    news.sort_by_key(|it| it.0);
    own_mw[feeder] += SECTION_MW;
    (news, own_mw)
}

/// Switches that often share a date, as either neighbour or both report them, and who feeds the tie
/// at the end. Each neighbour's reports come in order, and its last comes again, as at a restart.
fn coarse_plant(random: &mut ChaCha8Rng) -> (Vec<(i64, i64, News)>, usize) {
    let (mut feeder, mut now, mut queues) = (0, 0, [Vec::new(), Vec::new()]);
    for _ in 0..random.random_range(1..7) {
        (feeder, now) = (1 - feeder, now + PACE * random.random_range(0..2));
        for &area in [&[0][..], &[1], &[0, 1]][random.random_range(0..3)] {
            queues[area].push((now, feeder));
        }
    }
    let mut turns = [vec![0; queues[0].len()], vec![1; queues[1].len()]].concat();
    turns.shuffle(random);
    let (mut news, mut sent) = (Vec::new(), [0; 2]);
    for area in turns {
        sent[area] += 1;
        for area in [area, random.random_range(0..2)] {
            if let Some(&(at, feeder)) = queues[area][..sent[area]].last() {
                news.push((now + 1, at, News::Switch(area, feeder)));
            }
        }
    }
    (news, feeder)
}

fn registry(news: Vec<(i64, i64, News)>, fast_s: [i64; 2]) -> Ledger {
    let mut ledger = begun(Settings::default());
    let sections = || [("t".to_owned(), SECTION_MW)].into();
    let restart = |ledger: &Ledger, area: &str| {
        Command::Start(Start {
            area: area.into(),
            previous: ledger.view(area).unwrap().status.incarnation,
            token: ledger.revision(),
        })
    };
    for (area, mw) in AREAS.into_iter().zip([10.0, 20.0]) {
        let metered_at = time(-600);
        apply(
            &mut ledger,
            enrol(
                area,
                Fallback {
                    metered_at,
                    ..fallback(mw, sections())
                },
            ),
        )
        .unwrap();
        let start = restart(&ledger, area);
        apply(&mut ledger, start).unwrap();
    }
    let [tie, feeder, neighbour] = ["t", "a", "b"].map(String::from);
    apply(
        &mut ledger,
        Command::AddTie(
            AddTie {
                tie,
                feeder,
                neighbour,
            },
            0,
        ),
    )
    .unwrap();
    for (counter, (arrives, happened, news)) in (1..).zip(news) {
        let command = match news {
            News::Restart(area) => restart(&ledger, AREAS[area]),
            News::Reading(area, mw) => {
                let stamp = Stamp {
                    area: AREAS[area].into(),
                    incarnation: ledger.view(AREAS[area]).unwrap().status.incarnation,
                    counter,
                };
                let metered_at = time(happened + fast_s[area]);
                let fallback = Fallback {
                    metered_at,
                    ..fallback(mw, sections())
                };
                Command::Declare(
                    Declare {
                        stamp,
                        ties_revision: 0,
                        fallback,
                    },
                    true,
                    Metering::default(),
                )
            }
            News::Switch(area, feeder) => Command::Switch(
                Some(AREAS[area].into()),
                Switch {
                    tie: "t".into(),
                    feeder: AREAS[feeder].into(),
                    at: Some(time(happened + fast_s[area])),
                    revision: ledger.tie("t").unwrap().revision,
                    token: counter,
                },
            ),
        };
        let outcome = ledger.apply(Entry::new(time(arrives), command), &mut Vec::new());
        assert!(
            outcome
                .as_ref()
                .map_or_else(|it| it.rule == Rule::Overtaken, |_| true),
            "{outcome:?}"
        );
    }
    ledger
}

fn check(seed: u64, fast_s: [i64; 2]) -> Ledger {
    let (news, truth) = plant(&mut ChaCha8Rng::seed_from_u64(seed), fast_s != [0; 2]);
    let ledger = registry(news, fast_s);
    let found = AREAS.map(|area| ledger.view(area).unwrap().status.fallback[0]);
    assert_eq!(found, truth, "seed {seed}: {:#?}", ledger.tie("t"));
    ledger
}

#[test]
fn late_readings_repeated_reports_and_restarts_leave_the_true_exchange_and_no_dispute() {
    for seed in 0..2000 {
        assert!(
            !check(seed, [0; 2]).tie("t").unwrap().disputed,
            "seed {seed}"
        );
    }
}

#[test]
fn one_fast_clock_leaves_the_true_exchange() {
    for seed in 0..2000 {
        check(seed, [0, 1 + seed as i64 % 280]);
    }
}

#[test]
fn switches_that_share_a_date_leave_the_true_feeder_or_a_dispute() {
    let mut settled = 0;
    for seed in 0..4000 {
        let (news, feeder) = coarse_plant(&mut ChaCha8Rng::seed_from_u64(seed));
        let ledger = registry(news, [0; 2]);
        let tie = ledger.tie("t").unwrap();
        if !tie.disputed {
            assert_eq!(tie.feeder, AREAS[feeder], "seed {seed}: {tie:#?}");
            let found = AREAS.map(|area| ledger.view(area).unwrap().status.fallback[0]);
            assert_eq!(found, [[10.5, 20.0], [10.0, 20.5]][feeder], "seed {seed}");
            settled += 1;
        }
    }
    assert!(settled > 2000, "only {settled} have no dispute");
}

#[test]
fn a_clock_that_is_reset_disputes_a_tie_however_many_switches_it_has_had() {
    let switch = |step: i64, at| (step, at, News::Switch(0, step as usize % 2));
    let news = (1..=40).map(|step| switch(step, step));
    let ledger = registry(news.chain([switch(41, -100_000)]).collect(), [0; 2]);
    assert!(ledger.tie("t").unwrap().disputed);
}

#[test]
fn a_lost_section_comes_off_as_the_meter_held_it() {
    let news = vec![(1, 0, News::Reading(0, 10.5)), (31, 30, News::Switch(0, 1))];
    let mut ledger = registry(news, [0; 2]);
    // The first two have the old reading.
    for (counter, read_s, section_mw, exchange_mw) in
        [(10, 0, 3.0, 10.0), (11, 0, 4.0, 10.0), (12, 20, 4.0, 6.5)]
    {
        let incarnation = ledger.view("a").unwrap().status.incarnation;
        let declare = Declare {
            stamp: Stamp {
                area: "a".into(),
                incarnation,
                counter,
            },
            ties_revision: 0,
            fallback: Fallback {
                metered_at: time(read_s),
                ..fallback(10.5, [("t".into(), section_mw)].into())
            },
        };
        let command = Command::Declare(declare, true, Metering::default());
        (ledger.apply(Entry::new(time(60), command), &mut Vec::new())).unwrap();
        ledger = Ledger::decode(&ledger.encode()).unwrap().0;
        assert_eq!(ledger.view("a").unwrap().status.fallback[0], exchange_mw);
    }
}
