//! One period's mean exchange, from its meter readings so far, as log version 6 made it.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::PERIOD;

use super::ReadingV6;
use crate::Record;

/// One period's mean. A later record of the same period replaces it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MeteredV6 {
    pub cycle: u64,
    pub area: String,
    pub start: Timestamp,
    pub mean: [f64; 2],
}

/// Each reading stands for the time since the one before, and the last for the rest of the period too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Tally {
    pub cycle: u64,
    pub start: Timestamp,
    /// The share of the period that the earlier readings stand for, and their part of the mean.
    share: f64,
    sum: [f64; 2],
    pub last: ReadingV6,
    /// Whether the history has its present mean.
    pub is_filed: bool,
}

impl Tally {
    pub fn new(cycle: u64, start: Timestamp, last: ReadingV6) -> Self {
        Self {
            cycle,
            start,
            share: 0.0,
            sum: [0.0; 2],
            last,
            is_filed: false,
        }
    }

    /// One with the last one's date corrects it, and an older one is passed over.
    pub fn extend(&mut self, readings: &[ReadingV6]) {
        let known = readings.partition_point(|it| it.at < self.last.at);
        readings[known..].iter().for_each(|it| self.add(*it));
    }

    pub fn record(&self, area: &str) -> Record {
        Record::MeteredV6(MeteredV6 {
            cycle: self.cycle,
            area: area.into(),
            start: self.start,
            mean: self.mean(),
        })
    }

    fn add(&mut self, reading: ReadingV6) {
        if reading.at > self.last.at {
            let share = (self.last.at.duration_since(self.start)).div_duration_f64(PERIOD);
            (self.sum, self.share) = (self.sum_until(share), share);
        }
        self.is_filed &= reading == self.last;
        self.last = reading;
    }

    pub fn mean(&self) -> [f64; 2] {
        self.sum_until(1.0)
    }

    pub fn is_whole(&self) -> bool {
        self.last.at.duration_since(self.start) == PERIOD
    }

    fn sum_until(&self, share: f64) -> [f64; 2] {
        [0, 1].map(|axis| self.sum[axis] + (share - self.share) * self.last.exchange[axis])
    }
}
