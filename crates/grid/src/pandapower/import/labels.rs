//! Which time or step each row of a data frame is for. pandapower picks rows by their labels.

use std::ops::Range;

use jiff::civil::{DateTime, Time};
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Span, SpanTotal, Timestamp, Unit};
use serde_json::Value;

use crate::error::quoted;
use crate::pandapower::json::{Row, Table};
use crate::pandapower::series::SIMBENCH;
use crate::{Error, PERIOD, Result};

/// SimBench's times are German clock times.
const SIMBENCH_ZONE: &str = "CET-1CEST,M3.5.0,M10.5.0/3";
const GERMAN: [&str; 2] = ["%d.%m.%Y %H:%M", "%d.%m.%Y %H:%M:%S"];
/// What a column of times may be called, in any case.
const TIME_COLUMNS: [&str; 4] = ["time", "timestamp", "datetime", "date_time"];
/// What may stand between the two ends of a range of times.
const RANGE_MARKS: [&str; 5] = [" - ", "–", " to ", "/", "-"];
/// What may stand before a step's number. Any other word may be a unit, and `T12` is an hour.
const STEP_NAMES: [&str; 3] = ["t", "step", "Step"];
/// An index from here up counts milliseconds since 1970, or a finer unit.
const LEAST_MILLISECONDS: i64 = 100_000_000_000;
/// One from here up counts seconds since 1970, if it rises by [`GAPS_OF_SECONDS`].
const LEAST_SECONDS: f64 = 1e9;
/// A smaller gap is of steps, minutes or hours, and a larger one of milliseconds that have passed.
const GAPS_OF_SECONDS: Range<f64> = 60.0..60_000.0;
const DAY_MINUTES: f64 = 1440.0;
/// How far rounding to two places may move one label from another, and the most of a step that it may be.
const ROUNDING: f64 = 0.01;
const MOST_ROUNDING: f64 = 0.25;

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
    if let Some(mut count) = value.as_f64().filter(|&it| it >= LEAST_MILLISECONDS as f64) {
        while count >= 1e3 * LEAST_MILLISECONDS as f64 {
            count /= 1e3;
        }
        return Timestamp::from_millisecond(count.round() as i64).ok();
    }
    instant(value).or_else(|| TimeZone::UTC.to_timestamp(civil(value)?).ok())
}

/// A time with an offset.
fn instant(value: &Value) -> Option<Timestamp> {
    value.as_str()?.parse().ok()
}

/// One with none.
fn civil(value: &Value) -> Option<DateTime> {
    let text = value.as_str().filter(|_| instant(value).is_none())?;
    let german = || {
        GERMAN
            .iter()
            .find_map(|it| DateTime::strptime(it, text).ok())
    };
    text.parse().ok().or_else(german)
}

/// The start of a range such as `00:00-00:15`, or else the cell itself.
fn start_of(cell: &Value) -> Value {
    let is_time = |it: &Value| {
        it.as_str().is_some_and(|it| it.contains(':'))
            && (clock(it).is_some() || time(it).is_some())
    };
    let start = RANGE_MARKS.iter().find_map(|mark| {
        let ends: [&str; 2] = cell.as_str()?.split_once(mark)?.into();
        let [start, end] = ends.map(|it| Value::from(it.trim()));
        // After a date that may be an offset, which only the whole column can tell.
        let is_offset = *mark == "-" && time(&start).is_some() && time(&end).is_none();
        (is_time(&start) && is_time(&end) && !is_offset).then_some(start)
    });
    start.unwrap_or_else(|| cell.clone())
}

/// Labels such as `2027-06-01 02:00-03:00` end in an offset, or are ranges and give way to their starts.
/// Ranges keep their length, and an offset stays but for summer time. `None` if both fit, or neither.
fn without_ends(labels: Vec<Value>) -> Option<Vec<Value>> {
    let split = |label: &Value| {
        let (start, end) = label.as_str()?.rsplit_once('-')?;
        let is_alike = end.contains(':') && start.matches(':').count() == end.matches(':').count();
        let start = is_alike.then(|| Value::from(start))?;
        let from = civil(&start)?.time().duration_since(Time::MIN).as_secs();
        let until = (clock(&end.into())? * 60.0).round() as i64;
        Some((start, until, (until - from).rem_euclid(24 * 3600)))
    };
    let parts = Option::<Vec<_>>::from_iter(labels.iter().map(split)).unwrap_or_default();
    let Some(&(_, end, length)) = parts.first() else {
        return Some(labels);
    };
    let is_as_long = parts.iter().all(|it| it.2 == length);
    let moves_by = |seconds: &[i64]| parts.iter().all(|it| seconds.contains(&(it.1 - end).abs()));
    if is_as_long {
        (!moves_by(&[0])).then(|| parts.into_iter().map(|it| it.0).collect())
    } else {
        moves_by(&[0, 3600]).then_some(labels)
    }
}

/// Whether they only count steps, as `t0001`, `t0002` and so on.
fn are_names<'a>(cells: impl Iterator<Item = &'a Value>) -> bool {
    let step = |cell: &Value| {
        let digits = STEP_NAMES
            .iter()
            .find_map(|it| cell.as_str()?.strip_prefix(it))?;
        digits.trim_start_matches([' ', '_']).parse::<u32>().ok()
    };
    Option::<Vec<_>>::from_iter(cells.map(step)).is_some_and(|mut steps| {
        steps.sort_unstable();
        steps.windows(2).all(|it| it[1] - it[0] == 1)
    })
}

/// The first such column that has text, or counts from 1970. Smaller numbers and names say no more than an index.
fn time_column<'a>(frame: &'a Table) -> Option<&'a str> {
    let first = frame.rows().next()?;
    let is_time =
        |cell: &Value| !cell.is_null() && number(cell).is_none_or(|it| it >= LEAST_SECONDS);
    TIME_COLUMNS.iter().find_map(|name| {
        frame.columns().find(|it| {
            it.trim().eq_ignore_ascii_case(name)
                && is_time(first.cell(it))
                && !are_names(frame.rows().map(|row| row.cell(it)))
        })
    })
}

/// Whether its rows have times of day, or durations.
pub(super) fn has_clocks(frame: &Table) -> bool {
    let in_column = |row: Row| clock(&start_of(row.cell(time_column(frame)?)));
    (frame.rows().next()).is_some_and(|it| clock(it.index).or(in_column(it)).is_some())
}

fn number(value: &Value) -> Option<f64> {
    let number = (value.as_f64()).or_else(|| value.as_str()?.trim().parse().ok())?;
    (number.abs() < LEAST_MILLISECONDS as f64).then_some(number)
}

/// The minutes of a clock, or of a duration such as `1 days 10:15:00` or `PT15M`.
fn clock(value: &Value) -> Option<f64> {
    let text = value.as_str()?.trim();
    let twelve_hours = ["%I:%M %p", "%I:%M:%S %p"].map(|it| Time::strptime(it, text));
    if let Some(time) = twelve_hours.into_iter().flatten().next() {
        return Some(time.duration_since(Time::MIN).as_secs_f64() / 60.0);
    }
    let span: Span = (text.parse().or_else(|_| format!("{text}:00").parse())).ok()?;
    span.total(SpanTotal::from(Unit::Minute).days_are_24_hours())
        .ok()
}

/// Whether a frame's labels, from the least on, are seconds since 1970.
fn counts_seconds(labels: &[&Value]) -> bool {
    let mut labels = labels.iter();
    let mut label = || number(labels.next()?);
    label().is_some_and(|first| {
        first >= LEAST_SECONDS && label().is_none_or(|it| GAPS_OF_SECONDS.contains(&(it - first)))
    })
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
    let start = number(labels[0])?;
    let is_near =
        |label: f64, due: f64, gap: f64| (label - due).abs() <= ROUNDING.min(MOST_ROUNDING * gap);
    let is_spaced = |&gap: &f64| {
        counted
            .clone()
            .all(|(label, at)| number(label).is_some_and(|it| is_near(it, start + gap * at, gap)))
    };
    // Steps, hours, minutes, seconds, and the milliseconds that pandas saves elapsed time in.
    let gaps = [1.0, minutes / 60.0, minutes, minutes * 60.0, minutes * 6e4];
    // No other count gets as far as the seconds since 1970.
    let gaps = if start < LEAST_SECONDS {
        &gaps[..]
    } else {
        &gaps[4..]
    };
    let gap = gaps.iter().copied().find(is_spaced)?;
    let whole = Some((start / gap).round()).filter(|it| is_near(start, it * gap, gap));
    Some(whole.unwrap_or(start / gap))
}

/// `None` if the first label is no time, and `Some(None)` if they are unevenly spaced.
fn times(labels: &[&Value], zone: &TimeZone) -> Option<Option<Spacing>> {
    let is_of_seconds = counts_seconds(labels);
    let time_of = |label: &Value| match civil(label) {
        _ if is_of_seconds => time(&(number(label)? * 1e3).into()),
        Some(clock) => zone.to_timestamp(clock).ok(),
        None => time(label),
    };
    let start = time_of(labels.first()?)?;
    let gap =
        (labels.get(1).and_then(|it| time_of(it))).map_or(PERIOD, |it| it.duration_since(start));
    // A clock shows one hour twice each autumn, so it is the clocks that must agree.
    let is_due = |(label, at): (&&Value, i32)| {
        let due = gap
            .checked_mul(at)
            .and_then(|it| start.checked_add(it).ok());
        due.is_some_and(|due| {
            time_of(label) == Some(due) || civil(label) == Some(zone.to_datetime(due))
        })
    };
    let is_even =
        gap.as_mins() >= 1 && gap.as_millis() % 60_000 == 0 && labels.iter().zip(0..).all(is_due);
    Some(is_even.then_some(Spacing::Times(start, gap)))
}

/// The positions of a frame's rows from the earliest on, and their spacing. A row without a time
/// stands for `step_minutes`.
pub(super) fn order(frame: &Table, step_minutes: i64) -> Result<(Vec<usize>, Spacing)> {
    let refuse = |cause: &str| Err(Error::new(frame.file, frame.name, cause));
    let zone = match frame.name {
        SIMBENCH => TimeZone::posix(SIMBENCH_ZONE).expect("the rule is valid"),
        _ => TimeZone::UTC,
    };
    let mut rows: Vec<(usize, Row)> = frame.rows().enumerate().collect();
    if rows.is_empty() {
        return refuse("a series has no rows");
    }
    // Clocks with no date start again at midnight, so they keep the file's order.
    let thousandths = |label| number(label).map(|it| (it * 1e3) as i64);
    rows.sort_by_cached_key(|it| (time(it.1.index), thousandths(it.1.index)));
    let (order, column) = (rows.iter().map(|it| it.0).collect(), time_column(frame));
    let index = rows.iter().map(|it| it.1.index.clone());
    let cells = (rows.iter()).filter_map(|it| Some(start_of(it.1.cell(column?))));
    let [Some(index), Some(cells)] = [index.collect(), cells.collect()].map(without_ends) else {
        return refuse(
            "its times may be ranges or have offsets: write 02:00 - 03:00 for a range, or 02:00:00-03:00 for an offset",
        );
    };
    let [index, cells] = [&index, &cells].map(Vec::from_iter);
    let dated = match (times(&cells, &zone), times(&index, &TimeZone::UTC)) {
        (Some(of_cells), Some(of_index)) if of_cells != of_index => {
            let has_offset = |label| instant(label).is_some();
            match (
                has_offset(cells[0]) || frame.name == SIMBENCH,
                has_offset(index[0]),
            ) {
                (true, _) => Some(of_cells),
                (_, true) => Some(of_index),
                _ => {
                    return refuse(
                        "its index and its column of times disagree: drop the wrong one",
                    );
                }
            }
        }
        (of_cells, of_index) => of_cells.or(of_index),
    };
    match dated {
        Some(Some(spacing)) => return Ok((order, spacing)),
        Some(None) => return refuse("its times must be evenly spaced, by whole minutes"),
        None => {}
    }
    let steps = |labels: &[&Value]| {
        first_step(labels, step_minutes as f64).ok_or_else(|| {
            let cause = format!(
                "the labels of its rows start with {}, but must be times such as 2027-06-01 10:00, or \
                 count steps of {step_minutes} minutes (see --step-minutes), with none missing or repeated",
                quoted(labels[0].to_string().trim_matches('"'))
            );
            Error::new(frame.file, frame.name, cause)
        })
    };
    if !cells.is_empty() {
        steps(&cells)?;
    }
    Ok((order, Spacing::Steps(steps(&index)?)))
}
