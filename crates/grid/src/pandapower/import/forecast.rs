//! Brings time series of any step to the periods of `profiles.csv`.

use std::collections::{HashMap, HashSet};

use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use serde_json::Value;

use super::Import;
use crate::error::quoted;
use crate::pandapower::json::{Row, Table};
use crate::pandapower::series::{Drive, Series};
use crate::table::{Cell, Writer};
use crate::text::key;
use crate::{Error, PERIOD, Result, limits};

/// SimBench's times are German clock times.
const SIMBENCH_ZONE: &str = "CET-1CEST,M3.5.0,M10.5.0/3";
/// An index from here up is milliseconds since 1970, and a smaller one counts steps.
const LEAST_MILLISECONDS: i64 = 100_000_000_000;
const MINUTES: usize = PERIOD.as_mins() as usize;

/// Where a frame's rows lie, in minutes.
#[derive(Clone, Copy, Default)]
struct Timing {
    before_start: usize,
    step: usize,
}

/// The columns of `profiles.csv`, gathered as devices ask for them.
pub(super) struct Profiles<'a> {
    file: &'a str,
    frames: &'a [Table<'a>],
    timings: HashMap<usize, Timing>,
    start: Timestamp,
    periods: usize,
    columns: Vec<(String, Vec<f64>)>,
    /// By frame, column, factor, and whether it is clipped to a share.
    known: HashMap<(usize, usize, u64, bool), usize>,
    keys: HashSet<String>,
}

fn time_of(row: Row) -> Option<Timestamp> {
    if let Ok(clock) = DateTime::strptime("%d.%m.%Y %H:%M", row.text("time")) {
        return TimeZone::posix(SIMBENCH_ZONE)
            .ok()?
            .to_timestamp(clock)
            .ok();
    }
    let stamp = |value: &Value| match value.as_i64() {
        Some(count @ LEAST_MILLISECONDS..) => Timestamp::from_millisecond(count).ok(),
        _ => value.as_str()?.parse().ok(),
    };
    stamp(row.cell("time")).or_else(|| stamp(row.index))
}

/// A frame's first time and its step, if it has times.
fn clock(file: &str, frame: &Table) -> Result<Option<(Timestamp, SignedDuration)>> {
    let mut times = frame.rows().map(time_of);
    let Some(first) = times.next().flatten() else {
        return Ok(None);
    };
    let step = times
        .next()
        .flatten()
        .map_or(PERIOD, |second| second.duration_since(first));
    // SimBench's clock times repeat each autumn, so only their last is judged.
    let skipped = if frame.has("time") {
        frame.len() - 1
    } else {
        0
    };
    let is_due = |(at, row)| {
        time_of(row).map(|time| time.duration_since(first)) == step.checked_mul(at as i32)
    };
    if step.as_mins() < 1
        || step.as_secs() % 60 != 0
        || !frame.rows().enumerate().skip(skipped).all(is_due)
    {
        let cause = "its times must be evenly spaced, by whole minutes";
        return Err(Error::new(file, frame.name, cause));
    }
    Ok(Some((first, step)))
}

impl<'a> Profiles<'a> {
    pub fn new(import: &Import, file: &'a str, series: &'a Series) -> Result<Self> {
        let used: HashSet<usize> = series
            .drives
            .values()
            .flatten()
            .flatten()
            .map(|it| it.frame)
            .collect();
        let timed = used
            .into_iter()
            .map(|it| Ok((it, clock(file, &series.frames[it])?)));
        let clocks = timed.collect::<Result<Vec<_>>>()?;
        let first = clocks.iter().filter_map(|it| Some(it.1?.0)).max();
        let Some(start) = import.start.or(first) else {
            return Err(Error::new(
                file,
                "",
                "it has no times, so give the first with --start",
            ));
        };
        let (mut timings, mut periods) = (HashMap::new(), import.periods);
        for (frame, clock) in clocks {
            let (first, step) = clock.unwrap_or((
                start,
                SignedDuration::from_mins(import.step_minutes.max(1).into()),
            ));
            let (step, before) = (
                step.as_mins() as usize,
                start.duration_since(first).as_mins(),
            );
            let before_start = usize::try_from(before).unwrap_or(usize::MAX);
            let minutes = series.frames[frame].len() * step;
            periods = periods.min(minutes.saturating_sub(before_start) / MINUTES);
            if periods == 0 {
                let cause = format!(
                    "a series runs for {minutes} minutes from {first}, and has no period at {start}"
                );
                return Err(Error::new(file, series.frames[frame].name, cause));
            }
            timings.insert(frame, Timing { before_start, step });
        }
        if start
            .checked_add(PERIOD * periods.min(limits::CELLS) as i32)
            .is_err()
        {
            return Err(Error::new(
                file,
                "",
                "the periods run past the end of the calendar",
            ));
        }
        Ok(Self {
            file,
            frames: &series.frames,
            timings,
            start,
            periods,
            columns: Vec::new(),
            known: HashMap::new(),
            keys: HashSet::from(["time".to_owned(), "load".to_owned()]),
        })
    }

    /// Each period's mean of a drive's column.
    fn means(&self, drive: Drive) -> Result<Vec<f64>> {
        let (frame, Timing { before_start, step }) =
            (&self.frames[drive.frame], self.timings[&drive.frame]);
        let at = |minute: usize| {
            let row = (before_start + minute) / step;
            frame.number_at(row, drive.column).ok_or_else(|| {
                let cause = format!(
                    "{} needs a number in its row {row}",
                    quoted(&frame.label(drive.column))
                );
                Error::new(self.file, frame.name, cause)
            })
        };
        let mean = |period: usize| {
            let sum: Result<f64> = (period * MINUTES..).take(MINUTES).map(at).sum();
            Ok(sum? / MINUTES as f64)
        };
        (0..self.periods).map(mean).collect()
    }

    /// The largest size of what a drive gives.
    pub fn peak(&self, drive: Drive) -> Result<f64> {
        let sizes = self
            .means(drive)?
            .into_iter()
            .map(|it| (it * drive.factor).abs());
        Ok(sizes.fold(0.0, f64::max))
    }

    /// The name of a profile that holds the drive's column times `factor`, within ±1 if `is_clipped`.
    pub fn column(&mut self, drive: Drive, factor: f64, is_clipped: bool) -> Result<String> {
        let identity = (drive.frame, drive.column, factor.to_bits(), is_clipped);
        if !self.known.contains_key(&identity) {
            let most = if is_clipped { 1.0 } else { f64::INFINITY };
            let values = self
                .means(drive)?
                .into_iter()
                .map(|it| (it * factor).clamp(-most, most));
            self.add(
                &self.frames[drive.frame].label(drive.column),
                values.collect(),
            )?;
            self.known.insert(identity, self.columns.len() - 1);
        }
        Ok(self.columns[self.known[&identity]].0.clone())
    }

    /// The name of a profile that always holds `value`.
    pub fn steady(&mut self, value: f64) -> Result<String> {
        let identity = (usize::MAX, 0, value.to_bits(), false);
        if !self.known.contains_key(&identity) {
            self.add("steady", vec![value; self.periods])?;
            self.known.insert(identity, self.columns.len() - 1);
        }
        Ok(self.columns[self.known[&identity]].0.clone())
    }

    fn add(&mut self, label: &str, values: Vec<f64>) -> Result<()> {
        if (self.columns.len() + 2) * self.periods > limits::CELLS {
            return Err(limits::exceeded(
                self.file,
                limits::CELLS,
                "cells of profiles",
            ));
        }
        let plain = |it: char| {
            if it.is_alphanumeric() || it == '-' {
                it
            } else {
                '_'
            }
        };
        let mut name: String = label.chars().map(plain).collect();
        if !name.starts_with(char::is_alphabetic) {
            name.insert_str(0, "series_");
        }
        while !self.keys.insert(key(&name)) {
            name += &format!("_{}", self.columns.len());
        }
        self.columns.push((name, values));
        Ok(())
    }

    pub fn table(&self) -> std::io::Result<Vec<u8>> {
        let names = self.columns.iter().map(|it| &*it.0);
        let mut writer = Writer::new(
            Vec::new(),
            &Vec::from_iter(["time"].into_iter().chain(names)),
        )?;
        for period in 0..self.periods {
            let time = Cell::Time(self.start + PERIOD * period as i32);
            let values = self
                .columns
                .iter()
                .map(|it| Cell::Number(super::devices::rounded(it.1[period])));
            writer.row([time].into_iter().chain(values))?;
        }
        writer.finish()
    }
}
