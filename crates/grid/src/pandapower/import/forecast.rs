//! Brings time series of any step to the periods of `profiles.csv`.

use std::collections::{HashMap, HashSet};

use jiff::{SignedDuration, Timestamp};

use super::Import;
use super::labels::{self, Spacing};
use crate::error::quoted;
use crate::pandapower::json::Table;
use crate::pandapower::series::{Column, Drive, Series};
use crate::table::{Cell, Writer};
use crate::text::key;
use crate::{Error, PERIOD, Problem, Result, limits};

const MINUTES: usize = PERIOD.as_mins() as usize;

/// Where a frame's rows lie, in minutes.
struct Timing {
    /// Their positions, from the earliest on.
    rows: Vec<usize>,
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
    /// By a drive's columns and its factor, and whether it is kept from going below zero.
    known: HashMap<([Option<Column>; 2], u64, bool), usize>,
    /// The least and the most of a drive's columns.
    ranges: HashMap<[Option<Column>; 2], [f64; 2]>,
    keys: HashSet<String>,
    pub notes: Vec<Problem>,
}

impl<'a> Profiles<'a> {
    pub fn new(import: &Import, file: &'a str, series: &'a Series) -> Result<Self> {
        let minutes = i64::from(import.step_minutes.max(1));
        let order = |it: usize| Ok((it, labels::order(&series.frames[it], minutes)?));
        let orders = series
            .used()
            .into_iter()
            .map(order)
            .collect::<Result<Vec<_>>>()?;
        let (mut first, mut steps) = (None, None);
        for &(frame, (_, spacing)) in &orders {
            match spacing {
                Spacing::Times(time, _) => first = first.max(Some(time)),
                _ if *steps.get_or_insert(spacing) == spacing => {}
                _ => {
                    let cause =
                        "two series count their steps differently, so no one step is the first";
                    return Err(Error::new(file, series.frames[frame].name, cause));
                }
            }
        }
        let Some(start) = import.start.or(first) else {
            return Err(Error::new(
                file,
                "",
                "it has no times, so give the first with --start",
            ));
        };
        let (mut timings, mut periods) = (HashMap::new(), import.periods);
        let mut notes = Vec::new();
        for (frame, (rows, spacing)) in orders {
            if labels::has_clocks(&series.frames[frame])
                && matches!(spacing, Spacing::Steps(_))
                && notes.is_empty()
            {
                let cause =
                    format!("its rows have no dates, so the first is taken to be at {start}");
                notes.push(Problem::new(file, series.frames[frame].name, cause));
            }
            let (first, step) = match spacing {
                Spacing::Times(first, step) => (first, step),
                Spacing::Steps(..) => (start, SignedDuration::from_mins(minutes)),
            };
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
            timings.insert(
                frame,
                Timing {
                    rows,
                    before_start,
                    step,
                },
            );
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
            ranges: HashMap::new(),
            keys: HashSet::from(["time".to_owned(), "load".to_owned()]),
            notes,
        })
    }

    /// Each period's mean of what a drive gives.
    fn means(&self, drive: Drive) -> Result<Vec<f64>> {
        let columns = drive.columns.iter().flatten();
        let columns: Vec<_> = columns
            .map(|&[frame, at]| (&self.frames[frame], &self.timings[&frame], at))
            .collect();
        let at = |minute: usize| {
            let cell = |&(frame, timing, column): &(&Table, &Timing, usize)| {
                let row = timing.rows[(timing.before_start + minute) / timing.step];
                frame.number_at(row, column).ok_or_else(|| {
                    let label = quoted(&frame.label(column));
                    Error::new(
                        self.file,
                        frame.name,
                        format!("{label} needs a number in its row {row}"),
                    )
                })
            };
            columns.iter().map(cell).product::<Result<f64>>()
        };
        // Where no row starts inside a period, its first minute stands for all.
        let mut starts = columns.iter().flat_map(|it| [it.1.before_start, it.1.step]);
        let minutes = if starts.all(|it| it.is_multiple_of(MINUTES)) {
            1
        } else {
            MINUTES
        };
        let mean = |period: usize| {
            let sum: Result<f64> = (period * MINUTES..).take(minutes).map(at).sum();
            Ok(sum? / minutes as f64 * drive.factor)
        };
        (0..self.periods).map(mean).collect()
    }

    /// The least and the most that a drive gives.
    pub fn range(&mut self, drive: Drive) -> Result<[f64; 2]> {
        if !self.ranges.contains_key(&drive.columns) {
            let widen = |[least, most]: [f64; 2], it: f64| [least.min(it), most.max(it)];
            let means = self.means(drive.shape(1.0))?.into_iter();
            self.ranges.insert(
                drive.columns,
                means.fold([f64::INFINITY, f64::NEG_INFINITY], widen),
            );
        }
        let [one, other] = self.ranges[&drive.columns].map(|it| it * drive.factor);
        Ok([one.min(other), one.max(other)])
    }

    /// The name of a profile that holds what a drive gives.
    pub fn named(&mut self, drive: Drive) -> Result<String> {
        self.share(drive, false, None)
    }

    /// The same, or no name if it always gives 1.
    pub fn column(&mut self, drive: Drive) -> Result<String> {
        match drive.is_steady() && drive.factor == 1.0 {
            true => Ok(String::new()),
            false => self.named(drive),
        }
    }

    /// The same for a device's share, which for a plant is never below zero. The name has any `rating` that
    /// the series was divided by, so that a forecast on another scale is refused.
    pub fn share(&mut self, drive: Drive, is_one_way: bool, rating: Option<f64>) -> Result<String> {
        let identity = (drive.columns, drive.factor.to_bits(), is_one_way);
        if !self.known.contains_key(&identity) {
            let least = if is_one_way { 0.0 } else { f64::NEG_INFINITY };
            let values = self.means(drive)?.into_iter().map(|it| it.max(least));
            let label = (drive.columns.iter().flatten().next())
                .map(|&[frame, at]| self.frames[frame].label(at));
            let mut label = label.unwrap_or("steady".to_owned());
            if let Some(mw) = rating.map(super::devices::rounded) {
                let cause = format!(
                    "profiles.csv has it as a share of {mw} MW, and so must every later forecast"
                );
                self.notes.push(Problem::new(
                    self.file,
                    format!("series {}", quoted(&label)),
                    cause,
                ));
                label += &format!("_share_of_{mw}_mw");
            }
            self.add(&label, values.collect())?;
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
