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
/// A first label from here up may be seconds since 1970, and so no time that has passed.
const LEAST_SECONDS: f64 = 1e9;
const DAY_MINUTES: f64 = 1440.0;
/// How far rounding may move a label, in steps.
const ROUNDING: f64 = 1e-6;

/// How a frame's rows are spaced.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Spacing {
    /// The first row's time, and the time between two.
    Times(Timestamp, SignedDuration),
    /// The first row's label, in steps.
    Steps(f64),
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

fn number(value: &Value) -> Option<f64> {
    let number = (value.as_f64()).or_else(|| value.as_str()?.trim().parse().ok())?;
    (number.abs() < LEAST_MILLISECONDS as f64).then_some(number)
}

/// The minutes of `10:15`, or of pandas' `1 days 10:15:00`.
pub(super) fn clock(value: &Value) -> Option<f64> {
    let text = value.as_str()?.trim();
    let (days, text) = text.split_once(" days ").unwrap_or(("0", text));
    let (hours, rest) = text.split_once(':')?;
    let minutes = rest.strip_suffix(":00").unwrap_or(rest);
    let whole = |it: &str| it.parse::<u16>().ok().map(f64::from);
    Some(whole(days)? * DAY_MINUTES + whole(hours)? * 60.0 + whole(minutes)?)
}

/// The first label in steps, if the labels rise by one step of so many `minutes` each.
fn first_step(labels: &[&Value], minutes: f64) -> Option<f64> {
    let mut counted = labels.iter().zip((0..).map(f64::from));
    if let Some(start) = clock(labels[0]) {
        let is_due = |(label, at): (&&Value, f64)| {
            let due = start + minutes * at;
            clock(label).is_some_and(|it| it == due || it == due % DAY_MINUTES)
        };
        return counted.all(is_due).then_some(start / minutes);
    }
    let start = number(labels[0]).filter(|&it| it < LEAST_SECONDS)?;
    let is_spaced = |gap: &f64| {
        counted.clone().all(|(label, at)| {
            number(label).is_some_and(|it| ((it - start) / gap - at).abs() < ROUNDING)
        })
    };
    // Steps, hours, minutes, seconds, and the milliseconds that pandas saves elapsed time in.
    let gaps = [1.0, minutes / 60.0, minutes, minutes * 60.0, minutes * 6e4];
    Some(start / gaps.into_iter().find(is_spaced)?)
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
    // Clocks with no date start again at midnight, so they keep the file's order.
    let thousandths = |label| number(label).map(|it| (it * 1e3) as i64);
    rows.sort_by_cached_key(|it| (time(it.1.index), thousandths(it.1.index)));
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
    let labels: Vec<&Value> = [first].into_iter().chain(rows).map(|it| it.index).collect();
    match first_step(&labels, step_minutes as f64) {
        Some(start) => Ok((order, Spacing::Steps(start))),
        None => refuse(&format!(
            "the labels of its rows start with {}, but must be times such as 2027-06-01 10:00, or \
             count steps of {step_minutes} minutes (see --step-minutes), with none missing or repeated",
            quoted(first.index.to_string().trim_matches('"'))
        )),
    }
}
