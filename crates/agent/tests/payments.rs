//! A known power curve goes through two copies' meter logs into the ledger. Statements must show its integral.

use std::sync::Arc;

use disk::SimulatedDisk;
use flexgate_agent::{MeterLog, MeterRows, RegistryProgress};
use jiff::{SignedDuration, Timestamp};
use ledger::*;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const START: Timestamp = Timestamp::constant(1_798_761_600, 0);

fn time(seconds: i64) -> Timestamp {
    START + SignedDuration::from_secs(seconds)
}

fn meter_rows(rows: &[(i64, f64)]) -> MeterRows {
    MeterRows::from_iter(rows.iter().map(|&(at, mw)| (time(at), [mw, 0.0])))
}

struct Copy {
    disk: Arc<SimulatedDisk>,
    log: MeterLog,
    has_heard: bool,
}

impl Copy {
    fn on(disk: SimulatedDisk) -> Self {
        let disk = Arc::new(disk);
        let log = MeterLog::open(disk.clone());
        Self {
            disk,
            log,
            has_heard: false,
        }
    }

    fn lose_power(&mut self) {
        *self = Self::on(self.disk.after_power_cut());
    }
}

struct World {
    ledger: Ledger,
    records: Vec<Record>,
    copies: [Copy; 2],
    active: usize,
    stamp: Stamp,
    /// How many rows have been, besides the marks of whole periods.
    sent: usize,
    now: i64,
    /// How fast each copy's clock is.
    errors: [i64; 2],
    /// The feed's last.
    revision: u64,
}

impl World {
    fn new() -> Self {
        let area = String::from("a");
        let mut world = Self {
            ledger: Ledger::default(),
            records: Vec::new(),
            copies: [1, 2].map(|seed| Copy::on(SimulatedDisk::new(seed))),
            active: 0,
            stamp: Stamp {
                area: area.clone(),
                incarnation: 0,
                counter: 0,
            },
            sent: 0,
            now: 0,
            errors: [0; 2],
            revision: 0,
        };
        world.apply(Command::Begin(Begin {
            start: START,
            settings: Settings::default(),
        }));
        let enrol = Enrol {
            area,
            operator: "op".into(),
            terms: Terms::default(),
            fallback: Fallback::default(),
        };
        world.apply(Command::Enrol(enrol, 0));
        world.take_over(0);
        world.deliver(0, &[(0, 0.0)]);
        world.send(0);
        world
    }

    fn apply(&mut self, command: Command) {
        let entry = Entry::new(time(self.now), command);
        self.ledger.apply(entry, &mut self.records).unwrap();
    }

    fn take_over(&mut self, copy: usize) {
        let (area, previous, token) = ("a".into(), self.stamp.incarnation, 1);
        self.apply(Command::Start(Start {
            area,
            previous,
            token,
        }));
        (self.active, self.stamp.incarnation) = (copy, previous + 1);
    }

    /// As the feed's next `PUT`, which gets its 200.
    fn deliver(&mut self, copy: usize, rows: &[(i64, f64)]) {
        self.deliver_rows(copy, &meter_rows(rows));
    }

    fn deliver_rows(&mut self, copy: usize, rows: &MeterRows) {
        self.revision += 1;
        self.give_rows(copy, self.revision, rows);
    }

    fn give(&self, copy: usize, revision: u64, rows: &[(i64, f64)]) {
        self.give_rows(copy, revision, &meter_rows(rows));
    }

    fn give_rows(&self, copy: usize, revision: u64, rows: &MeterRows) {
        let log = &self.copies[copy].log;
        log.tell_time(time(self.now + self.errors[copy]));
        log.add_document(Revision::numbered(revision), rows);
        log.save().unwrap();
    }

    fn send(&mut self, copy: usize) {
        (self.copies[copy].log).tell_time(time(self.now));
        loop {
            let registry_progress = RegistryProgress::of(&self.ledger.view("a").unwrap());
            let Copy { log, has_heard, .. } = &mut self.copies[copy];
            match std::mem::replace(has_heard, true) {
                true => log.hear(registry_progress),
                false => log.resume(registry_progress),
            }
            let batch = self.copies[copy].log.next_batch();
            let Some(last) = batch.last() else {
                return;
            };
            self.stamp.counter += 1;
            self.sent += batch
                .iter()
                .filter(|it| it.at.subsec_nanosecond() != 1)
                .count();
            let stamp = (copy == self.active).then(|| self.stamp.clone());
            self.apply(match stamp {
                Some(stamp) if last.at == time(self.now) => {
                    let fallback = Fallback {
                        base: last.exchange,
                        sections: [].into(),
                        metered_at: last.at,
                    };
                    let metering = Metering {
                        earlier: batch.clone(),
                        drift_mva: None,
                    };
                    Command::Declare(
                        Declare {
                            stamp,
                            ties_revision: 0,
                            fallback,
                        },
                        true,
                        metering,
                    )
                }
                stamp => Command::AddReadings(AddReadings {
                    area: "a".into(),
                    stamp,
                    readings: batch.clone(),
                }),
            });
            let declared = self.ledger.view("a").unwrap().status.metered_at;
            self.copies[copy].log.sent(&batch, declared);
        }
    }

    fn end_cycles(&mut self, mut advance: impl FnMut() -> u32) {
        while let Some(open) = self
            .ledger
            .cycle()
            .filter(|it| it.start < time(self.now + 300))
        {
            let (cycle, advance, cause) = (open.number, advance(), String::new());
            self.apply(Command::Close(Close { cycle }, 0));
            self.apply(Command::Skip(Skip {
                cycle,
                advance,
                cause,
            }));
        }
    }

    /// Retires the area, and checks each period's mean against the rows, which end in the last.
    fn assert_integral(&mut self, rows: &[(i64, f64)], case: &str) {
        self.end_cycles(|| 1);
        let (area, standing, note) = ("a".into(), Standing::Retired, String::new());
        self.apply(Command::SetStanding(
            SetStanding {
                area,
                standing,
                note,
            },
            u64::MAX,
        ));
        self.now += 3600;
        self.end_cycles(|| 1);
        let last = rows.last().unwrap();
        let lines = statement(&self.records, START..time(last.0), |_| true);
        assert_eq!(lines.len() as i64, (last.0 + 899) / 900);
        let power = |second| {
            rows.get(rows.partition_point(|it| it.0 < second))
                .unwrap_or(last)
                .1
        };
        for (period, line) in (0..).zip(lines) {
            let integral: f64 = (1..=900).map(|it| power(900 * period + it) / 900.0).sum();
            let is_right = line
                .metered
                .is_some_and(|it| (it[0] - integral).abs() < 1e-6);
            assert!(
                is_right,
                "{case}, period {period}: {:?} is not {integral}",
                line.metered
            );
        }
    }
}

/// Copy 0 gets every row in the end, and copy 1 only some. Either may be the active one.
#[test]
fn statements_show_the_integral_of_the_accepted_rows() {
    for seed in 0..200 {
        let (mut world, mut dice) = (World::new(), ChaCha8Rng::seed_from_u64(seed));
        let (mut rows, mut held_back, mut is_cut) = (Vec::new(), Vec::new(), [false; 3]);
        let (longest, corrects) = ([60, 300, 900][seed as usize % 3], seed % 2 == 0);
        while rows.len() < 120 || world.now % 900 <= 60 {
            world.now += dice.random_range(1..=longest / 10) * 10;
            let row = (world.now, (world.now as f64 / 500.0).sin());
            let mut file = vec![row];
            rows.push(row);
            match dice.random_range(0..24) {
                0..=3 => held_back.extend(file.pop()),
                4 => file.extend(held_back.drain(held_back.len() / 2..)),
                5 if corrects => {
                    let index = dice.random_range(0..rows.len());
                    rows[index].1 += 1.0;
                    held_back.retain(|it| it.0 != rows[index].0);
                    file.push(rows[index]);
                    world.deliver(1, &file);
                }
                6 => world.take_over(1 - world.active),
                fault @ (7 | 8) => world.copies[fault - 7].lose_power(),
                // The third is the scheduler.
                fault @ 9..=11 => is_cut[fault - 9] ^= true,
                _ => {}
            }
            world.revision += 1;
            (0..dice.random_range(1..=2)).for_each(|copy| world.give(copy, world.revision, &file));
            (0..2)
                .filter(|it| !is_cut[*it])
                .for_each(|copy| world.send(copy));
            if !is_cut[2] {
                world.end_cycles(|| dice.random_range(1..=3));
            }
        }
        world.deliver(0, &held_back);
        if corrects {
            world.take_over(0);
        }
        (0..2).for_each(|copy| world.send(copy));
        world.assert_integral(&rows, &format!("seed {seed}"));
    }
}

/// Each row and each correction reaches only one copy, and the copies send whenever they can.
#[test]
fn no_old_disk_or_takeover_undoes_a_correction() {
    for seed in 0..100 {
        let (mut world, mut dice) = (World::new(), ChaCha8Rng::seed_from_u64(seed));
        let (mut rows, mut old_disks) = (Vec::new(), Vec::new());
        while rows.len() < 120 || world.now % 900 <= 60 {
            world.now += dice.random_range(1..=30) * 10;
            rows.push((world.now, dice.random()));
            let (copy, index) = (dice.random_range(0..2), dice.random_range(0..rows.len()));
            rows[index].1 = dice.random();
            world.deliver(copy, &[rows[index], rows[rows.len() - 1]]);
            match dice.random_range(0..16) {
                0 => old_disks.push(world.copies[copy].disk.after_power_cut()),
                1 => world.take_over(copy),
                2 | 3 => world.send(copy),
                4 => world.end_cycles(|| dice.random_range(1..=3)),
                _ => {}
            }
        }
        (0..2).for_each(|copy| world.send(copy));
        for disk in old_disks {
            world.copies[world.active] = Copy::on(disk);
            world.send(world.active);
        }
        world.assert_integral(&rows, &format!("seed {seed}"));
    }
}

#[test]
fn a_feed_that_reaches_one_copy_at_a_time_loses_nothing() {
    let mut world = World::new();
    let rows = Vec::from_iter((1..=60).map(|it| (60 * it, it as f64)));
    for row in &rows {
        let copy = (row.0 / 240 % 2) as usize;
        world.now = row.0;
        world.deliver(copy, &[*row]);
        world.send(copy);
    }
    world.assert_integral(&rows, "in turns");
}

#[test]
fn a_long_cut_and_a_restart_lose_nothing() {
    let mut world = World::new();
    let rows = Vec::from_iter((1..=9000).map(|it| (10 * it, (it % 7) as f64)));
    world.now = 90_000;
    world.deliver(0, &rows);
    world.copies[0].lose_power();
    world.send(0);
    world.assert_integral(&rows, "25 hours");
}

#[test]
fn a_reading_from_a_clock_that_jumped_gives_way() {
    let mut world = World::new();
    world.end_cycles(|| 1);
    let rows = [(60, 1.0), (180, 2.0), (900, 3.0), (1800, 4.0)];
    for row in [rows[0], (1020, 9.0), rows[1], rows[2], rows[3]] {
        world.now = row.0;
        world.deliver(0, &[row]);
        world.send(0);
    }
    world.assert_integral(&rows, "a jump");
}

/// Each correction reaches one copy, which may be cut off, restarted, and on a clock that jumps.
#[test]
fn no_wrong_clock_undoes_a_correction() {
    for seed in 0..100 {
        let (mut world, mut dice) = (World::new(), ChaCha8Rng::seed_from_u64(seed));
        let mut rows = Vec::new();
        while rows.len() < 120 || world.now % 900 <= 60 {
            world.now += dice.random_range(1..=6) * 10;
            rows.push((world.now, dice.random()));
            let recent = rows.len().saturating_sub(4)..rows.len();
            let (copy, index) = (dice.random_range(0..2), dice.random_range(recent));
            rows[index].1 = dice.random();
            world.deliver(copy, &[rows[index], rows[rows.len() - 1]]);
            match dice.random_range(0..12) {
                0 | 1 => world.errors[copy] = dice.random_range(-200..200),
                2 => world.copies[copy].lose_power(),
                3 => world.take_over(copy),
                4 | 5 => world.send(copy),
                _ => {}
            }
        }
        (0..2).for_each(|copy| world.send(copy));
        world.assert_integral(&rows, &format!("seed {seed}"));
    }
}

#[test]
fn a_repeated_row_corrects_the_other_copys() {
    let mut world = World::new();
    for (now, copy, mw) in [(900, 0, 1.0), (910, 1, 2.0), (920, 0, 1.0)] {
        world.now = now;
        world.deliver(copy, &[(900, mw)]);
        world.copies[copy].log.note_apart();
        world.send(copy);
        assert_eq!(world.ledger.view("a").unwrap().status.fallback[0], mw);
    }
    world.assert_integral(&[(900, 1.0)], "a repeat");
}

#[test]
fn a_repeated_row_counts_though_the_other_copy_never_passes_it_on() {
    let mut world = World::new();
    for (now, copy, row) in [
        (900, 0, (900, 1.0)),
        (910, 1, (900, 2.0)),
        (920, 0, (900, 1.0)),
        (1000, 0, (1000, 3.0)),
    ] {
        world.now = now;
        world.deliver(copy, &[row]);
        world.send(copy);
    }
    world.assert_integral(&[(900, 1.0), (1000, 3.0)], "a repeat in step");
}

#[test]
fn a_repeated_row_outlasts_power_cuts_unless_it_is_corrected_since() {
    for (later, stands) in [(None, 1.0), (Some(0), 3.0), (Some(1), 3.0)] {
        let mut world = World::new();
        for (now, copy, mw) in [(900, 0, 1.0), (910, 1, 2.0), (920, 0, 1.0)] {
            world.now = now;
            world.deliver(copy, &[(900, mw)]);
            world.send(copy);
        }
        for now in [930, 940] {
            world.now = now;
            world.copies[0].lose_power();
            world.send(0);
            world.copies[0].log.save().unwrap();
        }
        if let Some(copy) = later {
            world.deliver(copy, &[(900, 3.0)]);
            world.send(copy);
        }
        world.now = 1000;
        world.send(0);
        world.assert_integral(&[(900, stands)], "a repeat and a power cut");
    }
}

#[test]
fn a_restart_sends_a_growing_file_again_only_once() {
    let mut world = World::new();
    let rows = Vec::from_iter((1..=360).map(|it| (10 * it, it as f64)));
    for count in 1..=rows.len() {
        if count == 300 {
            world.copies[0].log.save().unwrap();
            world.copies[0].lose_power();
            world.send(0);
        }
        world.now += 10;
        world.deliver(0, &rows[..count]);
        world.send(0);
    }
    assert_eq!(world.sent, 361 + 299);
    world.assert_integral(&rows, "a growing file and a restart");
}

#[test]
fn a_long_files_repeats_go_once_after_a_restart_whether_or_not_it_comes_again() {
    for (pause, comes_again) in [(900, true), (6000, false)] {
        let mut world = World::new();
        let rows = Vec::from_iter((1..=8000).map(|it| (it, 1.0)));
        for now in [8000, 8010] {
            world.now = now;
            world.deliver(0, &rows);
            world.send(0);
        }
        let before = world.sent;
        world.copies[0].lose_power();
        world.send(0);
        world.now += pause;
        world.send(0);
        if comes_again {
            world.deliver(0, &rows);
            world.send(0);
        }
        assert_eq!(world.sent - before, rows.len());
    }
}

#[test]
fn a_file_of_the_last_few_rows_costs_each_twice_at_most() {
    for (length, most) in [(1, 361), (30, 721)] {
        let mut world = World::new();
        let rows = Vec::from_iter((1..=360).map(|it| (10 * it, it as f64)));
        for count in 1..=rows.len() {
            world.now += 10;
            world.deliver(0, &rows[count.saturating_sub(length)..count]);
            world.send(0);
        }
        assert!(world.sent <= most, "{}", world.sent);
        world.assert_integral(&rows, "a sliding file");
    }
}

#[test]
fn a_growing_file_costs_nothing_in_step_and_a_row_a_second_apart() {
    for (is_apart, most) in [(false, 361), (true, 361 + 2400 + 3600 + 360)] {
        let mut world = World::new();
        let rows = Vec::from_iter((1..=360).map(|it| (10 * it, it as f64)));
        for count in 1..=rows.len() {
            world.now += 10;
            world.deliver(0, &rows[..count]);
            if is_apart {
                world.copies[0].log.note_apart();
            }
            world.send(0);
        }
        assert!(world.sent <= most, "{}", world.sent);
        world.assert_integral(&rows, "a growing file");
    }
}

/// The file grows, so that it only repeats that row once it has the period's end.
#[test]
fn a_period_that_is_sent_whole_replaces_samples_but_keeps_its_own_row_with_a_fraction() {
    for first in [0, 1] {
        let mut world = World::new();
        let row = |ms, mw| (START + SignedDuration::from_millis(ms), [mw, 0.0]);
        let [first, between] = [row(1000 * first, 1.0), row(450_000, 1.0)];
        let between = (between.0 + SignedDuration::from_micros(1), between.1);
        world.now = 900;
        for file in [
            vec![row(100_250, 9.0), row(700_250, 9.0)],
            vec![between],
            vec![first, between, row(900_000, 3.0)],
            vec![first, between, row(900_000, 2.0)],
        ] {
            let file = MeterRows::from_iter(file);
            world.now += 10;
            world.deliver_rows(0, &file);
            world.send(0);
        }
        world.assert_integral(&[(450, 1.0), (900, 2.0)], "a fraction");
    }
}

/// The restart comes once the period's first rows have left the file, and its end has not.
#[test]
fn a_sliding_file_keeps_its_rows_with_fractions_through_a_restart() {
    for first in [0, 1000] {
        let mut world = World::new();
        let rows = [(first, 1.0), (300_250, 1.0), (450_000, 1.0), (900_000, 2.0)];
        let mut rows = rows.map(|(ms, mw)| (START + SignedDuration::from_millis(ms), [mw, 0.0]));
        rows[2].0 += SignedDuration::from_micros(1);
        world.now = 900;
        for gone in [0, 0, 1, 3] {
            if gone == 3 {
                world.copies[0].log.save().unwrap();
                world.copies[0].lose_power();
            }
            let file = MeterRows::from_iter(rows[gone..].iter().copied());
            world.now += 10;
            world.deliver_rows(0, &file);
            world.send(0);
        }
        world.assert_integral(&[(450, 1.0), (900, 2.0)], "a restart");
    }
}

/// Files overlap, repeat figures and send periods whole. Each copy gets them all, in an order of its own.
#[test]
fn the_same_documents_give_the_same_statement_in_any_order() {
    for seed in 0..300 {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let mut files = Vec::from_iter((2..12).map(|revision| {
            let dates = [
                0, 1000, 300_250, 600_000, 700_500, 900_000, 1_200_750, 1_800_000,
            ];
            let dates = Vec::from_iter(dates.into_iter().filter(|_| dice.random_bool(0.6)));
            let rows = dates.into_iter().map(|ms| {
                let mw = [1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 2.0, 9e3][dice.random_range(0..8)];
                (START + SignedDuration::from_millis(ms), [mw, 0.0])
            });
            (revision, MeterRows::from_iter(rows))
        }));
        let [mut direct, mut world] = [World::new(), World::new()];
        (direct.now, world.now) = (1801, 1801);
        for (revision, mut rows) in files.clone() {
            mark_whole_periods(&mut rows);
            let rank = Rank::Numbered(Revision::numbered(revision));
            let readings =
                rows.into_iter()
                    .map(|(at, exchange)| MeterReading { at, exchange, rank });
            let (area, stamp, readings) = ("a".into(), None, readings.collect());
            direct.apply(Command::AddReadings(AddReadings {
                area,
                stamp,
                readings,
            }));
        }
        for copy in 0..=usize::from(seed % 2 == 0) {
            if seed % 3 > 0 {
                files.shuffle(&mut dice);
            }
            for (revision, rows) in &files {
                world.give_rows(copy, *revision, rows);
                match dice.random_range(0..8) {
                    0 => world.copies[copy].lose_power(),
                    1 | 2 => {}
                    _ => world.send(copy),
                }
            }
            world.send(copy);
        }
        let [expected, found] = [direct, world].map(|mut it| {
            it.now += 3600;
            it.end_cycles(|| 1);
            statement(&it.records, START..time(1800), |_| true)
        });
        assert_eq!(expected.len(), 2);
        assert_eq!(found, expected, "seed {seed}");
    }
}

/// The correction was sent before the disk went back, and the file that undoes it grows on.
#[test]
fn a_repeated_row_corrects_one_that_an_old_disk_never_had() {
    let mut world = World::new();
    world.now = 1000;
    world.deliver(0, &[(900, 1.0)]);
    world.send(0);
    let old = world.copies[0].disk.after_power_cut();
    world.deliver(0, &[(900, 2.0)]);
    world.send(0);
    world.copies[0] = Copy::on(old);
    world.send(0);
    assert_eq!(world.copies[0].log.highest(), Revision::numbered(3));
    world.deliver(0, &[(1000, 3.0)]);
    world.send(0);
    world.deliver(0, &[(900, 1.0), (1000, 3.0)]);
    world.send(0);
    world.assert_integral(&[(900, 1.0), (1000, 3.0)], "an old disk");
}

#[test]
fn neither_a_sample_nor_revision_0_replaces_a_numbered_row() {
    let mut world = World::new();
    world.now = 2700;
    world.deliver(0, &[(900, 1.0)]);
    world.send(0);
    for copy in [1, 0] {
        world.give(copy, 0, &[(900, 7.0), (1800, 7.0), (2700, 3.0)]);
        for mw in [5.0, 2.0] {
            (world.copies[copy].log).add_samples(&meter_rows(&[(900, 8.0), (1800, mw)]));
        }
        world.send(copy);
    }
    world.assert_integral(&[(900, 1.0), (1800, 2.0), (2700, 3.0)], "gaps");
}

#[test]
fn a_row_from_the_future_stays_void_when_its_document_is_read_again() {
    let mut world = World::new();
    world.now = 60;
    let wrong = [(60, 1.0), (1500, 9.0)];
    world.deliver(0, &wrong);
    world.now = 120;
    world.deliver(0, &[(120, 1.0)]);
    world.copies[0].lose_power();
    world.give(0, 2, &wrong);
    world.now = 1800;
    world.deliver(0, &[(900, 1.0), (1800, 2.0)]);
    world.send(0);
    world.assert_integral(&[(900, 1.0), (1800, 2.0)], "a void row");
}

#[test]
fn a_correction_goes_before_a_long_files_repeats() {
    let mut world = World::new();
    let rows = Vec::from_iter((1..=8000).map(|it| (it, 1.0)));
    world.now = 8000;
    for _ in 0..2 {
        world.deliver(0, &rows);
        world.send(0);
    }
    world.deliver(0, &[(7000, 2.0)]);
    let batch = world.copies[0].log.next_batch();
    assert_eq!(Vec::from_iter(batch.iter().map(|it| it.at)), [time(7000)]);
}

#[test]
fn a_correction_goes_before_a_backlog() {
    let mut world = World::new();
    world.now = 30_000;
    world.deliver(0, &Vec::from_iter((1..=30_000).map(|it| (it, 1.0))));
    world.deliver(0, &[(15_000, 2.0)]);
    let batch = world.copies[0].log.next_batch();
    assert!(batch.iter().any(|it| it.exchange == [2.0, 0.0]));
}
