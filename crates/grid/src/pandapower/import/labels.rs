//! Which time or step each row of a data frame is for. pandapower picks rows by their labels.

use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use serde_json::Value;

use crate::error::quoted;
use crate::pandapower::json::{Row, Table};
use crate::{Error, PERIOD, Result};

/// SimBench's times are German clock times.
const SIMBENCH_ZONE: &str = "CET-1CEST,M3.5.0,M10.5.0/3";
const GERMAN: &str = "%d.%m.%Y %H:%M";
/// An index from here up is milliseconds since 1970, and a smaller one counts steps.
const LEAST_MILLISECONDS: i64 = 100_000_000_000;

/// How a frame's rows are spaced.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Spacing {
    /// The first row's time, and the time between two.
    Times(Timestamp, SignedDuration),
    /// The first row's label, and the difference between two.
    Steps(i64, i64),
}

/// A time with no offset is UTC.
fn time(value: &Value) -> Option<Timestamp> {
    if let Some(count @ LEAST_MILLISECONDS..) = value.as_i64() {
        return Timestamp::from_millisecond(count).ok();
    }
    let text = value.as_str()?;
    let clock = || {
        text.parse()
            .or_else(|_| DateTime::strptime(GERMAN, text))
            .ok()
    };
    (text.parse().ok()).or_else(|| TimeZone::UTC.to_timestamp(clock()?).ok())
}

fn step(value: &Value) -> Option<i64> {
    let number = value.as_f64()?;
    (number.fract() == 0.0 && number.abs() < LEAST_MILLISECONDS as f64).then_some(number as i64)
}

/// The positions of a frame's rows from the earliest on, and their spacing. A row without a time
/// stands for `step_minutes`.
pub(super) fn order(frame: &Table, step_minutes: i64) -> Result<(Vec<usize>, Spacing)> {
    let refuse = |cause: &str| Err(Error::new(frame.file, frame.name, cause));
    let zone = TimeZone::posix(SIMBENCH_ZONE).expect("the rule is valid");
    let german = |row: Row| DateTime::strptime(GERMAN, row.text("time")).ok();
    let time_of = |row: Row| match german(row) {
        Some(clock) => zone.to_timestamp(clock).ok(),
        None => time(row.cell("time")).or_else(|| time(row.index)),
    };
    let mut rows: Vec<(usize, Row)> = frame.rows().enumerate().collect();
    rows.sort_by_cached_key(|it| (time(it.1.index), step(it.1.index)));
    let order = rows.iter().map(|it| it.0).collect();
    let mut rows = rows.into_iter().map(|it| it.1);
    let Some(first) = rows.next() else {
        return refuse("a series has no rows");
    };
    if let Some(start) = time_of(first) {
        let gap =
            (rows.clone().next().and_then(time_of)).map_or(PERIOD, |it| it.duration_since(start));
        // A clock shows one hour twice each autumn, so it is the clocks that must agree.
        let is_due = |(row, at): (Row, i32)| {
            let due = gap
                .checked_mul(at)
                .and_then(|it| start.checked_add(it).ok());
            due.is_some_and(|due| {
                time_of(row) == Some(due) || german(row) == Some(zone.to_datetime(due))
            })
        };
        if gap.as_mins() < 1 || gap.as_millis() % 60_000 != 0 || !rows.zip(1..).all(is_due) {
            return refuse("its times must be evenly spaced, by whole minutes");
        }
        return Ok((order, Spacing::Times(start, gap)));
    }
    let Some(start) = step(first.index) else {
        let label = quoted(first.index.to_string().trim_matches('"'));
        return refuse(&format!(
            "a row's label is {label}, but must be a step's number, or a time such as 2027-06-01 10:00"
        ));
    };
    // Labels may also count the minutes.
    let is_spaced = |gap: &i64| {
        rows.clone()
            .zip(1..)
            .all(|(row, at)| step(row.index) == Some(start + gap * at))
    };
    match [1, step_minutes].into_iter().find(is_spaced) {
        Some(gap) => Ok((order, Spacing::Steps(start, gap))),
        None => refuse("the labels of its rows must count steps, with none missing or repeated"),
    }
}
