use std::time::{Duration, Instant};

use anyhow::Result;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::asdu::{Asdu, Header, Value};
use super::{Application, Link, Side, Tag};
use crate::config::Timers;

pub const START: [u8; 6] = [0x68, 4, 0x07, 0, 0, 0];

pub fn bytes(hex: &str) -> Vec<u8> {
    let digits = hex.replace(' ', "");
    let pairs = (0..digits.len()).step_by(2);
    Vec::from_iter(pairs.map(|at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap()))
}

/// Sends numbered messages, and checks that the peer's come in order.
#[derive(Default)]
struct Counter {
    most: u32,
    given: u32,
    taken: u32,
}

impl Application for Counter {
    fn take(&mut self, message: Asdu, _: Instant) -> Result<()> {
        self.taken += 1;
        assert_eq!(message.only_object(4)?.1, self.taken.to_le_bytes());
        Ok(())
    }

    fn give(&mut self, _: Instant) -> Option<Asdu> {
        self.given = Some(self.given + 1).filter(|it| *it <= self.most)?;
        let header = Header {
            kind: 7,
            cause: 3,
            originator: 0,
            station: 1,
        };
        Some(Asdu::command(header, &self.given.to_le_bytes()))
    }
}

/// A controlled end that has been started, with this many messages to send.
struct End(Link, Counter, Instant);

impl End {
    fn new(most: u32) -> Self {
        let now = Instant::now();
        let timers = Timers {
            t2_s: 10,
            ..Timers::default()
        };
        let link = Link::new(Side::Controlled, timers, now);
        let mut end = Self(
            link,
            Counter {
                most,
                ..Counter::default()
            },
            now,
        );
        end.hear("68 04 07 00 00 00").unwrap();
        end
    }

    fn hear(&mut self, hex: &str) -> Result<()> {
        self.0.receive(&bytes(hex), &mut self.1, self.2)
    }

    fn after(&mut self, seconds: u64) -> Result<Vec<u8>> {
        self.2 += Duration::from_secs(seconds);
        Ok(self.0.advance(&mut self.1, self.2)?.0.concat())
    }
}

#[test]
fn numbers_wrap_however_the_bytes_are_cut() {
    let (mut random, now, most) = (ChaCha8Rng::seed_from_u64(1), Instant::now(), 70_000);
    let mut ends = [Side::Controlling, Side::Controlled].map(|side| {
        let counter = Counter {
            most,
            ..Counter::default()
        };
        (Link::new(side, Timers::default(), now), counter, Vec::new())
    });
    for _ in 0..200_000 {
        let own = random.random_range(0..2);
        let (link, counter, waiting) = &mut ends[own];
        let piece = Vec::from_iter(waiting.drain(..random.random_range(0..=waiting.len())));
        link.receive(&piece, counter, now).unwrap();
        let (output, _) = link.advance(counter, now).unwrap();
        ends[1 - own].2.extend(output.concat());
        assert!(ends[own].1.given - ends[1 - own].1.taken <= 12);
    }
    assert_eq!(ends.map(|it| it.1.taken), [most; 2]);
}

#[test]
fn a_peer_that_acknowledges_nothing_gets_k_frames_and_is_dropped_at_t1() {
    let mut end = End::new(100);
    end.after(0).unwrap();
    end.after(14).unwrap();
    assert_eq!(end.1.given, 12);
    assert!(end.after(1).is_err());
}

#[test]
fn a_silent_peer_is_tested_at_t3() {
    let (mut end, test) = (End::new(0), bytes("68 04 43 00 00 00"));
    assert_eq!(end.after(19).unwrap(), bytes("68 04 0b 00 00 00"));
    assert_eq!(end.after(1).unwrap(), test);
    end.hear("68 04 83 00 00 00  68 04 43 00 00 00").unwrap();
    assert_eq!(end.after(19).unwrap(), bytes("68 04 83 00 00 00"));
    // Part of a frame is no sign of life.
    end.hear("68 04").unwrap();
    assert_eq!(end.after(1).unwrap(), test);
    assert!(end.after(14).is_ok() && end.after(1).is_err());
}

#[test]
fn frames_are_acknowledged_after_w_of_them_or_at_t2() {
    let mut end = End::new(0);
    end.after(0).unwrap();
    for n in 0..9 {
        let frame = format!(
            "68 11 {:02x}00 0000 070103000100 000000 {:02x}000000",
            2 * n,
            n + 1
        );
        end.hear(&frame).unwrap();
    }
    assert_eq!(end.after(9).unwrap(), bytes("68 04 01 00 10 00"));
    assert_eq!(end.after(1).unwrap(), bytes("68 04 01 00 12 00"));
}

#[test]
fn a_stop_is_confirmed_once_all_is_acknowledged_and_nothing_follows_it() {
    let mut end = End::new(100);
    end.after(0).unwrap();
    end.hear("68 04 13 00 00 00").unwrap();
    assert!(end.after(1).unwrap().is_empty());
    end.hear("68 04 01 00 18 00").unwrap();
    assert_eq!(end.after(1).unwrap(), bytes("68 04 23 00 00 00"));
    assert!(
        end.hear("68 11 0000 1800 070103000100 000000 01000000")
            .is_err()
    );
}

#[test]
fn a_frame_that_breaks_the_rules_ends_the_connection() {
    for frame in [
        "67 04 43 00 00 00",
        "68 03 43 00 00",
        "68 fe",
        "68 04 47 00 00 00",
        "68 05 01 00 00 00 00",
        "68 04 01 00 02 00",
        "68 04 00 00 00 00",
        "68 11 0200 0000 070103000100 000000 01000000",
    ] {
        assert!(End::new(0).hear(frame).is_err(), "{frame}");
    }
}

#[test]
fn each_type_of_input_is_read() {
    let read = |hex| {
        let objects = Asdu::parse(&bytes(hex)).unwrap().objects().unwrap();
        Vec::from_iter(objects.iter().map(|it| (it.address, it.value, it.quality)))
    };
    let (on, off) = (Value::State(Some(true)), Value::State(Some(false)));
    assert_eq!(
        read("01 82 1400 0100 010203 01 80"),
        [(0x030201, on, 0), (0x030202, off, 0x80)]
    );
    assert_eq!(
        read("03 03 0300 0100 050000 42 070000 01 090000 03"),
        [(5, on, 0x40), (7, off, 0), (9, Value::State(None), 0)]
    );
    for (hex, number, quality) in [
        ("09 01 0300 0100 010000 00c0 01", -0.5, 1),
        ("15 01 0300 0100 010000 0040", 0.5, 0),
        (
            "23 01 0300 0100 010000 18fc 10 00000000010101",
            -1000.0,
            0x10,
        ),
        ("0d 01 0300 0100 010000 0000c03f 20", 1.5, 0x20),
    ] {
        assert_eq!(read(hex), [(1, Value::Number(number), quality)]);
    }
}

#[test]
fn time_tags_survive_both_changes_of_the_clocks() {
    let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
    let first: Timestamp = "2027-01-01T00:00:59.999Z".parse().unwrap();
    assert_eq!(Tag::new(first, &zone).0[..], bytes("5fea 00 01 a1 01 1b"));
    for step in 0..365 * 48 {
        let time = first + SignedDuration::from_mins(30) * step;
        assert_eq!(Tag::new(time, &zone).time(&zone), Some(time));
    }
    assert_eq!(Tag([0; 7]).time(&zone), None);
    assert_eq!(Tag([0, 0, 0x80, 0, 1, 1, 27]).time(&zone), None);
}
