//! Reads the six files in which releases up to 0.3.0 kept what the journal now has.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use agent::Setting;
use disk::{Disk, Format};
use grid::{Area, Kind, PERIOD};
use jiff::{SignedDuration, Timestamp};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;
use summary::{Delivery, Digest};

use super::gain::{self, Gains};
use super::gauges::FileGauges;
use super::recall::{Excerpt, Sheet};
use super::{Duty, Entry, Gauges, Orders};
use crate::inputs::Switch;
use crate::inputs::figures::columns;

pub const FILES: [&str; 6] = [FOLLOWED, FOLLOWING, READINGS, ROWS, SWITCHES, QUOTA];
const FOLLOWED: &str = "followed";
const FOLLOWING: &str = "following";
const READINGS: &str = "readings";
const ROWS: &str = "recent-rows";
const SWITCHES: &str = "switches";
const QUOTA: &str = "quota";

/// What the stores were told, as 0.3.0 had it.
#[derive(Deserialize)]
struct Followed {
    saved_at: SystemTime,
    /// From when, until when, and what a whole period would add.
    stretches: Vec<(Timestamp, Timestamp, Gains)>,
    long_ago: Gains,
    _overlooked: Option<(Gains, Timestamp)>,
    known_since: Option<Timestamp>,
    booked_until: Option<Timestamp>,
    doubted_at: Option<Timestamp>,
    unchecked: Option<[Timestamp; 2]>,
    incarnation: u64,
    start_token: Option<u64>,
    _has_alarm: bool,
    _cycle: u64,
    /// A digest of each period's rows in the output files.
    rows: BTreeMap<Timestamp, Digest>,
}

fn load<T: DeserializeOwned>(
    disk: &dyn Disk,
    file: &str,
    name: &'static str,
    version: u32,
) -> Option<T> {
    Format { name, version }.load(disk, file).ok().flatten()
}

/// What they say, in folder `state`, beside these `outputs`.
pub fn entries(disk: &dyn Disk, state: &Path, outputs: &Path) -> Vec<Entry> {
    let orders = orders(disk);
    let some_start = orders.last().map_or(Timestamp::UNIX_EPOCH, |it| it.start);
    let mut entries = Vec::from_iter(orders.into_iter().map(|it| Entry::Orders(it.into())));
    let mut is_copy = false;
    if let Some(followed) = load::<Followed>(disk, FOLLOWED, "followed periods", 3) {
        let made = state.join(FOLLOWED).metadata().and_then(|it| it.created());
        is_copy = made.is_ok_and(|it| it > followed.saved_at + Duration::from_secs(1));
        let is_doubted = followed.doubted_at.is_some() || followed.unchecked.is_some();
        if !is_copy && !is_doubted && followed.rows == digests_of_rows(outputs) {
            entries.push(Entry::Until(None));
        }
        entries.extend(followed.entries(some_start));
    } else if let Some(sums) = load::<BTreeMap<_, _>>(disk, FOLLOWED, "followed periods", 1) {
        entries.push(Entry::Until(None));
        entries.extend(sums.into_iter().map(|(start, sums)| {
            let (from, gains) = (start, gain::exact(sums).into());
            match start == Timestamp::UNIX_EPOCH {
                true => Entry::LongAgo(gains, SignedDuration::ZERO),
                false => Entry::Booked { start, from, gains },
            }
        }));
    }

    if disk.exists(READINGS).unwrap_or(true) {
        let gauges = load(disk, READINGS, "newest readings", 2).map(FileGauges::of_third_release);
        let gauges = gauges.map_or(Gauges::default().after_loss(), Gauges::from);
        entries.push(Entry::Gauges(gauges.into()));
    }
    type Kept = (Option<Excerpt>, Option<BTreeMap<String, Digest>>);
    if let Some((rows, Some(scales))) = load::<Kept>(disk, ROWS, "recent rows of the forecast", 2) {
        entries.push(Entry::Sheets(vec![Arc::new(Sheet {
            forecast: Digest::of(&[]),
            revision: None,
            figures: digest_of(&scales),
            rows: rows.filter(|_| !is_copy),
        })]));
    }
    let switches: Vec<_> = load(disk, SWITCHES, "switches", 1).unwrap_or_default();
    let switch = |(tie, at, feeder)| Switch {
        tie,
        at,
        feeder,
        is_receipt: false,
    };
    entries.push(Entry::Switches(switches.into_iter().map(switch).collect()));
    let quota = load(disk, QUOTA, "bytes sent in the cycle", 1);
    entries.extend(quota.map(|(start, used)| Entry::Quota(start, used)));
    entries
}

fn orders(disk: &dyn Disk) -> Vec<Orders> {
    const NAME: &str = "schedule being followed";
    type Stored = (u64, Timestamp, bool, Option<(Delivery, ByteBuf, Duty)>);
    if let Some(all) = load::<Vec<Stored>>(disk, FOLLOWING, NAME, 3) {
        let orders = |(cycle, start, is_live, schedule)| match schedule {
            Some((delivery, index, duty)) => Orders::of(delivery, index, duty, is_live),
            None => Orders::hold(cycle, start, is_live),
        };
        return all.into_iter().map(orders).collect();
    }
    // Before 0.3.0 it had only the newest schedule, if that passed.
    let newest = load::<Option<(Delivery, ByteBuf)>>(disk, FOLLOWING, NAME, 2).flatten();
    Vec::from_iter(newest.map(|(delivery, index)| {
        let is_live = Setting::is_near(delivery.header.start, protocol::clock::now());
        Orders::of(delivery, index, Duty::Follow, is_live)
    }))
}

impl Followed {
    fn entries(self, some_start: Timestamp) -> Vec<Entry> {
        let booked = |from, gains: Gains| Entry::Booked {
            start: super::period_at(from, some_start),
            from,
            gains: gains.into(),
        };
        let mut entries = vec![
            Entry::Writer(self.incarnation + u64::from(self.start_token.is_some())),
            Entry::LongAgo(self.long_ago.into(), SignedDuration::ZERO),
            Entry::Gaps(Vec::from_iter(
                self.known_since.map(|it| Timestamp::MIN..it),
            )),
        ];
        // It left out the times in which no store moved.
        let last = self.booked_until.map(|it| super::period_at(it, some_start));
        entries.extend(last.map(|start| booked(start, Gains::new())));
        for (mut from, until, gains) in self.stretches {
            while from < until {
                entries.push(booked(from, gains.clone()));
                from = super::period_at(from, some_start) + PERIOD;
            }
            entries.extend((until < from).then(|| booked(until, Gains::new())));
        }
        entries
    }
}

fn digests_of_rows(outputs: &Path) -> BTreeMap<Timestamp, Digest> {
    let mut digests = BTreeMap::new();
    for name in ["now.csv", "running.csv"] {
        let text = std::fs::read_to_string(outputs.join(name)).unwrap_or_default();
        let mut periods = BTreeMap::<&str, String>::new();
        for (time, rest) in text.lines().filter_map(|line| line.split_once(',')) {
            periods.entry(time).or_default().push_str(rest);
        }
        let hashed = |(time, rows): (&str, String)| {
            Some((time.parse::<Timestamp>().ok()?, Digest::of(rows.as_bytes())))
        };
        digests.extend(periods.into_iter().filter_map(hashed));
    }
    digests
}

/// How 0.3.0 knew that each column still scaled the same figures.
pub fn digest_of_scales(area: &Area) -> Digest {
    let mut uses = BTreeMap::<_, String>::new();
    for (id, device) in BTreeMap::from_iter(area.devices.iter().map(|it| (&it.id, it))) {
        let (p, q) = (device.power.re, device.power.im);
        let scales_q = device.kind == Kind::Load && device.q_profile.is_none();
        let limit = match device.kind {
            Kind::Charger => device.p_min,
            _ => device.p_max,
        };
        let figures = [[p, if scales_q { q } else { 0.0 }], [0.0, q], [limit, 0.0]];
        for (role, column) in columns(device).into_iter().enumerate() {
            if let Some(column) = column.map(grid::Forecast::key) {
                *uses.entry(column).or_default() += &format!("{:?}{:?}", (id, role), figures[role]);
            }
        }
    }
    let digest = |(column, uses): (String, String)| (column, Digest::of(uses.as_bytes()));
    digest_of(&uses.into_iter().map(digest).collect())
}

fn digest_of(scales: &BTreeMap<String, Digest>) -> Digest {
    Digest::of(&postcard::to_stdvec(scales).expect("it is plain data"))
}

/// A live area of 0.3.0 left these at 09:41, with outputs for 09:30 and 09:45, and a forecast from 09:45.
#[test]
fn a_live_state_of_the_third_release_is_read_whole() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/third-release");
    let at = |time| format!("2027-01-08T{time}Z").parse::<Timestamp>().unwrap();
    // A checkout is a copy, so it is not shown where the files lie.
    let read = |outputs| {
        entries(
            &disk::RealDisk::open(&folder).unwrap(),
            Path::new("elsewhere"),
            &folder.join(outputs),
        )
    };
    let mut record = super::Record::default();
    read("outputs").into_iter().for_each(|it| record.apply(it));

    assert_eq!((record.until, record.writer), (None, 1));
    let passed = record.orders.iter().filter(|it| it.has_passed());
    assert!(
        passed
            .map(|it| it.start)
            .eq([at("09:30:00"), at("09:45:00")])
    );
    let gain = |id| record.account.projection(None, at("09:45:00")).gain(id).mwh;
    assert!(
        (gain("a") + 1.109906647 / 4.0).abs() < 1e-5,
        "{}",
        gain("a")
    );
    assert!((gain("cars") + (0.1 - 0.044504677) / 4.0).abs() < 1e-5);
    assert_eq!(record.gauges.newest("a").unwrap().1, 1.4630010427137912);
    assert!(record.gauges.was_never_read("cars"));
    let Some(Entry::Sheets(sheets)) = record.recall.entries().last() else {
        panic!("it has no rows");
    };
    assert_eq!(
        sheets[0].figures,
        digest_of_scales(&Area::read(&folder.join("input")).unwrap())
    );
    assert_eq!(sheets[0].value("factory", at("09:30:00")), Some(3.0));

    let is_believed = |it: &Entry| matches!(it, Entry::Until(None));
    assert!(!read("other outputs").iter().any(is_believed));
}
