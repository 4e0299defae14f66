//! The value of each output, given what an area's active copy says.

use std::collections::HashMap;

use grid::PERIOD;
use jiff::Timestamp;
use ledger::Verdict;
use station::telecontrol::{Period, Picture};

use crate::points::{Figure, Flag, Order};

/// The sign of life changes this often.
pub const LIFE_S: i64 = 2;
const DAY_S: i64 = 24 * 3600;

/// An area at one instant. Throughout, a value of `None` is invalid.
pub struct View<'a> {
    pub picture: Option<&'a Picture>,
    pub time: Timestamp,
    pub has_bad_input: bool,
    /// Whether its outputs may be for a network that has since been switched.
    pub is_misinformed: bool,
    /// Whether they count on a device that has no point.
    pub lacks_point: bool,
}

impl<'a> View<'a> {
    /// The picture, unless its outputs are withheld.
    pub fn relayed(&self) -> Option<&'a Picture> {
        (self.picture).filter(|_| !self.is_misinformed && !self.lacks_point)
    }

    /// The running period, or the `next`.
    pub fn period(&self, next: bool) -> Option<&'a Period> {
        let time = self.time + PERIOD * i32::from(next);
        let mut periods = self.relayed()?.periods.iter();
        periods.find(|it| match it.is_trial {
            true => !next,
            false => (it.start..it.start + PERIOD).contains(&time),
        })
    }

    pub fn flag(&self, flag: Flag) -> Option<bool> {
        Some(match flag {
            Flag::Online => self.picture.is_some(),
            Flag::BadInput => self.has_bad_input,
            Flag::Alarm => self.picture?.has_alarm || self.is_misinformed || self.lacks_point,
            Flag::Trouble => self.picture?.has_trouble || self.lacks_point,
            Flag::UnsafeBand => self.picture?.has_unsafe_band,
            Flag::Certified => self.picture?.has_summary,
        })
    }

    pub fn figure(&self, figure: Figure) -> Option<f32> {
        let picture = self.picture?;
        Some(match figure {
            Figure::Life => (self.time.as_second().rem_euclid(DAY_S) / LIFE_S * LIFE_S) as f32,
            Figure::Incarnation => picture.incarnation? as f32,
            Figure::Mode => match self.period(false) {
                Some(period) if period.setpoint.is_some() => 1.0,
                Some(period) if !period.outputs.is_empty() => 2.0,
                _ => 0.0,
            },
            Figure::Result => match picture.result?.verdict {
                Verdict::Passed => 1.0,
                Verdict::Failed => 2.0,
                Verdict::Unverifiable => 3.0,
            },
            Figure::ResultCycle => picture.result?.cycle as f32,
            Figure::Shortfall => picture.shortfall_mw,
        })
    }
}

/// A period, with its devices indexed.
pub struct Orders<'a>(&'a Period, HashMap<&'a str, usize>);

impl<'a> Orders<'a> {
    pub fn of(period: &'a Period) -> Self {
        let places = period.devices.iter().map(String::as_str).zip(0..);
        Self(period, places.collect())
    }

    pub fn value(&self, order: Order, name: &str) -> Option<f32> {
        let Self(period, places) = self;
        Some(match order {
            Order::Setpoint { axis } => period.setpoint?[axis],
            Order::Device { end, axis } => {
                let ends = period.ends.as_ref().zip(end);
                let outputs = ends.map_or(&period.outputs, |(ends, end)| &ends[end]);
                outputs.get(*places.get(name)?)?[axis]
            }
            Order::Start => (period.start.as_second() / PERIOD.as_secs()) as f32,
            Order::Cycle => period.cycle as f32,
        })
    }
}
