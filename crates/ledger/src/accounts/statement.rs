//! The rule of payment.

use std::collections::HashMap;
use std::ops::Range;

use jiff::Timestamp;
use serde::Serialize;
use summary::PERIOD;

use super::Booking;
use super::meters::Filed;
use super::rows::{Mean, Rows, join, mean, sum_again};
use crate::{Record, Verdict};

/// One area in one period.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Line {
    /// The area's at the time.
    pub operator: String,
    pub area: String,
    pub start: Timestamp,
    pub cycle: u64,
    pub course: Course,
    pub plan: Option<[f64; 2]>,
    pub setpoint: Option<[f64; 2]>,
    pub metered: Option<[f64; 2]>,
    pub price_per_mwh: f64,
    pub price_per_mvarh: f64,
    /// For P and for Q. `None` where they wait for a reading.
    pub payment: Option<f64>,
    pub payment_q: Option<f64>,
}

/// What became of a period. Only a pass is paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(into = "&str")]
pub enum Course {
    Passed,
    Failed,
    Unverifiable,
    Unreported,
    Fallback,
    Skipped,
}

impl From<Course> for &str {
    fn from(course: Course) -> Self {
        match course {
            Course::Passed => "passed",
            Course::Failed => "failed",
            Course::Unverifiable => "unverifiable",
            Course::Unreported => "unreported",
            Course::Fallback => "fallback",
            Course::Skipped => "skipped",
        }
    }
}

/// The lines of these periods, by time and then by area. `span` begins on a period's start, and
/// `records` has their cycles' bookings, means and results, and the readings that those means rest on,
/// each kind in the order of the log.
pub fn statement(
    records: &[Record],
    span: Range<Timestamp>,
    is_shown: impl Fn(&Booking) -> bool,
) -> Vec<Line> {
    let (mut cycles, mut means, mut verdicts) = (Vec::new(), HashMap::new(), HashMap::new());
    let (mut sums, mut rows) = (HashMap::new(), HashMap::<_, Rows>::new());
    let mut moves = HashMap::<_, [f64; 2]>::new();
    for record in records {
        match record {
            Record::Moved(it) => {
                let sum = moves.entry((it.cycle, &it.area)).or_default();
                *sum = [0, 1].map(|axis| sum[axis] + it.exchange[axis]);
            }
            Record::Booked(it) => cycles.push(it),
            Record::MeteredV6(it) => _ = sums.insert((it.cycle, &it.area, it.start), it.mean),
            Record::Metered(it) => _ = means.insert((it.cycle, &it.area, it.start), &it.mean),
            Record::Rows(it) => {
                let rows = rows.entry(&it.area).or_default();
                for &(at, row) in &it.rows {
                    match row {
                        Some(row) => _ = join(rows, at, row),
                        None => _ = rows.remove(&at),
                    }
                }
            }
            Record::Report(it) => {
                _ = verdicts.insert((it.cycle, &it.area), it.verification.verdict)
            }
            _ => {}
        }
    }
    let mut lines = Vec::new();
    for booked in cycles {
        let (cycle, mut start) = (booked.cycle, booked.start.max(span.start));
        while start < booked.until.min(span.end) {
            for it in booked.areas.iter().filter(|it| is_shown(it)) {
                let verdict = verdicts.get(&(cycle, &it.area)).copied();
                let key = (cycle, &it.area, start);
                let rows = rows.entry(&it.area).or_default();
                let mean = match (sums.get(&key), means.get(&key)) {
                    (sum, Some(Filed::Upgraded(_, (_, sender)))) if *sender != it.operator => {
                        sum.map_or(Mean::Unread, |it| Mean::Of(*it))
                    }
                    (Some(sum), Some(Filed::Upgraded(_, (since, _)))) => {
                        Mean::Of(sum_again(rows, start, *since).unwrap_or(*sum))
                    }
                    (Some(sum), _) => Mean::Of(*sum),
                    (_, Some(Filed::Made(mean))) => *mean,
                    (_, Some(_)) => mean(rows, start),
                    (None, None) => Mean::Unread,
                };
                let moved = moves.get(&(cycle, &it.area)).copied();
                lines.push(it.line((cycle, start), verdict, mean, moved));
            }
            start += PERIOD;
        }
    }
    lines
}

impl Booking {
    fn line(
        &self,
        (cycle, start): (u64, Timestamp),
        verdict: Option<Verdict>,
        mean: Mean,
        moved: Option<[f64; 2]>,
    ) -> Line {
        let with_moves =
            |plan: [f64; 2]| moved.map_or(plan, |it| [0, 1].map(|axis| plan[axis] + it[axis]));
        let plan = self
            .target
            .and_then(|it| it.plan)
            .map(with_moves)
            .map(rounded);
        let setpoint = self.target.map(|it| rounded(it.setpoint));
        let [price_per_mwh, price_per_mvarh] =
            rounded([self.prices.per_mwh, self.prices.per_mvarh]);
        let course = match (setpoint, plan, verdict) {
            (None, ..) => Course::Skipped,
            (_, None, _) => Course::Fallback,
            (.., None) => Course::Unreported,
            (.., Some(Verdict::Passed)) => Course::Passed,
            (.., Some(Verdict::Failed)) => Course::Failed,
            (.., Some(Verdict::Unverifiable)) => Course::Unverifiable,
        };
        Line {
            operator: self.operator.clone(),
            area: self.area.clone(),
            start,
            cycle,
            course,
            plan,
            setpoint,
            metered: None,
            price_per_mwh,
            price_per_mvarh,
            payment: None,
            payment_q: None,
        }
        .paid_for(mean)
    }
}

impl Line {
    /// As if its cycle had been skipped.
    pub fn voided(self) -> Self {
        Self {
            course: Course::Skipped,
            plan: None,
            setpoint: None,
            payment: Some(0.0),
            payment_q: Some(0.0),
            ..self
        }
    }

    /// With the mean of all its area's readings among these. Clocks that fell behind may have had true ones withdrawn.
    pub fn metered_by(self, records: &[Record]) -> Self {
        let mut rows = Rows::new();
        for record in records {
            if let Record::Rows(it) = record
                && it.area == self.area
            {
                for (at, row) in it.rows.iter().filter_map(|it| Some((it.0, it.1?))) {
                    join(&mut rows, at, row);
                }
            }
        }
        let mean = mean(&rows, self.start);
        self.paid_for(mean)
    }

    fn paid_for(self, mean: Mean) -> Self {
        let metered = match mean {
            Mean::Of(exchange) => Some(rounded(exchange)),
            Mean::Unread | Mean::Wild => None,
        };
        let pay = |axis: usize, price: f64| {
            if self.course != Course::Passed {
                return Some(0.0);
            }
            let [plan, setpoint, metered] =
                [self.plan?, self.setpoint?, metered?].map(|it| millionths(it[axis]));
            let (asked, moved) = (setpoint - plan, metered - plan);
            let watts = (moved * asked.signum()).clamp(0, asked.abs());
            Some(cents(watts, millionths(price)) as f64 / 100.0)
        };
        Self {
            metered,
            payment: pay(0, self.price_per_mwh),
            payment_q: pay(1, self.price_per_mvarh),
            ..self
        }
    }
}

/// Figures are rounded first, so that anyone can work out a payment from its line alone.
fn rounded(pair: [f64; 2]) -> [f64; 2] {
    pair.map(|it| (it * 1e6).round() / 1e6)
}

fn millionths(figure: f64) -> i128 {
    ((figure * 1e6).round() as i64).into()
}

/// For one period, at a price in millionths for each MWh. Half a cent is rounded up.
fn cents(watts: i128, price: i128) -> i128 {
    const CENT: i128 = 10_000_000_000 * (3600 / PERIOD.as_secs()) as i128;
    (watts * price + CENT / 2) / CENT
}
