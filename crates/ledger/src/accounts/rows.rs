//! The rule that makes a period's mean from meter readings.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use summary::PERIOD;

/// How long after a period's end its mean may be dated, as by a job that stamps its own time.
const GRACE: SignedDuration = SignedDuration::from_mins(1);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MeterReading {
    pub at: Timestamp,
    pub exchange: [f64; 2],
}

/// The start of a reading's period, given any other's. Meters date a mean by its end, so a reading
/// on a boundary belongs to the period that ends there.
pub fn period_of(at: Timestamp, any_start: Timestamp) -> Option<Timestamp> {
    let just_before = at.as_nanosecond() - 1;
    let into = (just_before - any_start.as_nanosecond()).rem_euclid(PERIOD.as_nanos());
    Timestamp::from_nanosecond(just_before - into).ok()
}

/// `None` stands for a wild figure, which no meter of that connection can have shown.
pub(super) type Rows = BTreeMap<Timestamp, Option<[f64; 2]>>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mean {
    /// `None` if a wild figure stands for any of the period.
    pub exchange: Option<[f64; 2]>,
    /// How many of the period's readings it was made from.
    pub readings: u32,
    /// The date of the reading that stands for the period's end, unless that was stretched forwards.
    pub closed_at: Option<Timestamp>,
}

impl Mean {
    /// One from only some of the readings never displaces one from all.
    pub(super) fn displaces(&self, earlier: &Self, corrects: bool) -> bool {
        let [own, other] = [self, earlier].map(|it| (it.readings, it.closed_at.map(Reverse)));
        own > other || own == other && corrects
    }
}

/// Each reading stands for the time since the one before. So the first one after the period closes
/// it, if that comes within about a period. Otherwise its last one stands for the rest.
pub(super) fn mean(rows: &Rows, start: Timestamp) -> Option<Mean> {
    let end = start.checked_add(PERIOD).ok()?;
    let (&last, &last_figure) = rows.range(..=end).next_back()?;
    let closes = |at: Timestamp| {
        at.duration_since(last) <= PERIOD + GRACE
            && (last > start || at.duration_since(end) <= GRACE)
    };
    let next = rows.range((Excluded(end), Unbounded)).next();
    let closing = next.filter(|it| last < end && closes(*it.0));
    // All that it has may be the mean of the period before.
    if closing.is_none() && last.duration_since(start) < GRACE {
        return None;
    }
    let own = rows.range((Excluded(start), Included(end)));
    let readings = own.clone().count() as u32;
    let closed_at = closing.map(|it| *it.0).or((last == end).then_some(end));
    let rest = closing.map_or(last_figure, |it| *it.1);
    let mut spans = own.chain([(&end, &rest)]);
    let sum = spans.try_fold((start, [0.0; 2]), |(since, sum), (&until, &figure)| {
        let (share, figure) = (
            until.duration_since(since).div_duration_f64(PERIOD),
            figure?,
        );
        Some((until, [0, 1].map(|axis| sum[axis] + share * figure[axis])))
    });
    let exchange = sum.map(|it| it.1);
    Some(Mean {
        exchange,
        readings,
        closed_at,
    })
}
