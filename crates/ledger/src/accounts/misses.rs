//! Whether an area's meter keeps missing its setpoints.

use std::collections::{BTreeMap, VecDeque};

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::Target;
use super::rows::{Mean, before};

/// This many metered periods in a row raise the alarm. A tie's switch or a late start explains fewer.
const LASTING: u32 = 3;
/// Room for the meter's own error, and for what voltage does to losses.
const SLACK_SHARE: f64 = 0.02;
const SLACK_MVA: f64 = 0.01;
/// A reading that comes later than this many cycles is kept, but raises no alarm.
const AWAITED: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Misses {
    /// Each period's start and target, and how far forecast error could then move the exchange.
    awaited: VecDeque<(Timestamp, Target, f64)>,
    /// The last period that was judged, and the run before it, since a correction judges it again.
    judged: Option<(Timestamp, Option<Run>)>,
    run: Option<Run>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Run {
    since: Timestamp,
    periods: u32,
    /// Of the last period: the meter less the setpoint.
    off: [f64; 2],
    allowed_mva: f64,
}

/// What each awaited period came to, since a late reading may change any of them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Verdicts {
    /// The run that the periods before those ended with.
    before: Option<Run>,
    /// The run of that period alone, if it missed.
    periods: BTreeMap<Timestamp, Option<Run>>,
}

impl Verdicts {
    pub fn forget_from(&mut self, start: Timestamp) {
        self.periods.split_off(&start);
    }

    /// The first period whose readings the ledger needs. Those before the last that met its setpoint
    /// have no bearing on the alarm.
    pub fn open_from(&self, running: Timestamp) -> Timestamp {
        let met = self.periods.iter().rfind(|it| it.1.is_none());
        let first = met.map_or(Timestamp::MIN, |it| *it.0);
        first
            .min(before(running, 2))
            .max(before(running, AWAITED as i32))
    }
}

impl Run {
    fn of(start: Timestamp, mean: [f64; 2], target: &Target, drift_mva: f64) -> Option<Self> {
        let off = [0, 1].map(|axis| mean[axis] - target.setpoint[axis]);
        let slack = SLACK_MVA + SLACK_SHARE * length(target.setpoint);
        let allowed_mva = drift_mva + target.tolerance_mva + slack;
        (length(off) > allowed_mva).then_some(Self {
            since: start,
            periods: 1,
            off,
            allowed_mva,
        })
    }

    fn join(before: Option<Self>, next: Option<Self>) -> Option<Self> {
        next.map(|next| Self {
            since: before.unwrap_or(next).since,
            periods: before.map_or(0, |it| it.periods) + 1,
            ..next
        })
    }
}

impl Misses {
    pub fn forget_from(&mut self, start: Timestamp) {
        self.awaited.retain(|it| it.0 < start);
    }

    pub fn expect(&mut self, start: Timestamp, target: Target, drift_mva: f64) {
        if self.awaited.len() == AWAITED {
            self.awaited.pop_front();
        }
        self.awaited.push_back((start, target, drift_mva));
    }

    /// A period with no setpoint, like one with no reading, neither ends a run nor adds to it.
    pub fn judge(&mut self, verdicts: &mut Verdicts, start: Timestamp, mean: Mean, drift_mva: f64) {
        let Some((_, target, drift_then)) = self.awaited.iter().find(|it| it.0 == start) else {
            return;
        };
        let Verdicts { before, periods } = verdicts;
        if periods.is_empty() {
            *before = self.run;
        }
        let miss = |exchange| Run::of(start, exchange, target, drift_mva.max(*drift_then));
        match mean {
            Mean::Unread => periods.remove(&start),
            Mean::Wild => periods.insert(start, miss([f64::INFINITY; 2])),
            Mean::Of(exchange) => periods.insert(start, miss(exchange)),
        };
        let settled = periods.extract_if(..self.awaited[0].0, |_, _| true);
        *before = settled.map(|it| it.1).fold(*before, Run::join);
        self.run = periods.values().copied().fold(*before, Run::join);
    }

    /// Only the newest period could be judged again.
    pub fn judge_v6(&mut self, start: Timestamp, mean: [f64; 2], drift_mva: f64) {
        self.awaited.retain(|it| it.0 >= start);
        let Some((_, target, drift_then)) = self.awaited.front().filter(|it| it.0 == start) else {
            return;
        };
        let again = self.judged.filter(|it| it.0 == start);
        let before = self.judged.insert(again.unwrap_or((start, self.run))).1;
        self.run = Run::join(
            before,
            Run::of(start, mean, target, drift_mva.max(*drift_then)),
        );
    }

    pub fn alarm(&self) -> Option<String> {
        let run = self.run.filter(|it| it.periods >= LASTING)?;
        let [p, q] = run.off;
        let last = match p.is_finite() {
            true => format!(
                "by {p:+.3} MW and {q:+.3} Mvar, where its stated errors allow {:.3} MVA",
                run.allowed_mva
            ),
            false => "with a reading far beyond its connection's limits".into(),
        };
        Some(format!(
            "{} in {} periods since {}: last {last}",
            crate::AreaStatus::MISSED,
            run.periods,
            run.since
        ))
    }
}

/// Unlike `hypot`, this has the same bits on every replica.
fn length([p, q]: [f64; 2]) -> f64 {
    (p * p + q * q).sqrt()
}
