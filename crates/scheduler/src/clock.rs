//! When gates close, how long they may be delayed, and when a late cycle is skipped.

use std::time::Duration;

use anyhow::ensure;
use jiff::{SignedDuration, Timestamp};
use ledger::{Cycle, Delay, Overview, Redate, Skip};
use protocol::{Client, Error};
use serde::{Deserialize, Serialize};
use summary::PERIOD;
use tokio::time::Instant;

use crate::time::Time;

/// The least time that areas are left to prepare the cycle after a skipped or a late one.
const PREPARATION: SignedDuration = SignedDuration::from_secs(60);
/// With the usual gate, this spares a feed that delivers in the first two minutes of each period.
const FORECAST_LEAD: SignedDuration = SignedDuration::from_mins(8);
/// A gate is delayed by this much at a time, so that each delay is in the log before it is taken.
const DELAY_STEP_S: u32 = 5;

/// A solve hurries after one such part of the time that is left, which leaves room for one after each refreeze.
pub const SOLVES_IN_TIME: u32 = 4;
/// The optimiser's time when no clock sets a deadline.
const UNCLOCKED_SOLVE: Duration = Duration::from_secs(60);

/// The `[clock]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clock {
    /// How long before a cycle's first period its gate closes.
    pub lead_s: u32,
    /// A cycle that isn't published this long after its gate is skipped.
    pub publish_within_s: u32,
    /// The gate is delayed while the areas on fallback exchange more than this in all.
    pub max_fallback_mw: Option<f64>,
    pub max_delay_s: u32,
    /// A shortened clock for tests and demos: each gate closes this long after its cycle opened.
    pub cycle_s: Option<f64>,
}

impl Default for Clock {
    fn default() -> Self {
        Self {
            lead_s: 300,
            publish_within_s: 120,
            max_fallback_mw: None,
            max_delay_s: 60,
            cycle_s: None,
        }
    }
}

impl Clock {
    pub fn shortened(cycle_s: f64) -> Self {
        let cycle_s = Some(cycle_s);
        Self {
            cycle_s,
            ..Self::default()
        }
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        let delay_s = self.max_fallback_mw.map_or(0, |_| self.max_delay_s);
        let latest = seconds(delay_s) + seconds(self.publish_within_s);
        let most = seconds(self.lead_s).min(PERIOD - PREPARATION);
        ensure!(
            self.publish_within_s > 0,
            "clock.publish_within_s must be positive"
        );
        ensure!(
            self.cycle_s.is_some() || latest <= most,
            "clock.publish_within_s and clock.max_delay_s come to {latest:#}, but the first \
             period and the next cycle leave only {most:#}"
        );
        ensure!(
            self.cycle_s
                .is_none_or(|cycle_s| cycle_s > 0.0 && cycle_s <= 86_400.0),
            "clock.cycle_s must be positive, and a day at most"
        );
        ensure!(
            self.max_fallback_mw.is_none_or(|mw| mw >= 0.0),
            "clock.max_fallback_mw must not be negative"
        );
        Ok(())
    }

    /// Waits until the gate is due, and any delay is over, and closes it.
    pub(crate) async fn close_gate(
        &self,
        client: &Client,
        time: &Time,
        cycle: &Cycle,
    ) -> Result<(), Error> {
        let seen = Instant::now();
        let due = |opened_at| {
            self.due(&Cycle {
                opened_at,
                ..cycle.clone()
            })
        };
        let due = time.sleep_until_after((cycle.opened_at, seen), due).await;
        loop {
            // An administrator, or the other scheduler, may have delayed it too.
            let overview = client.overview().await?;
            let opened_at = time.correct_for_now(cycle.opened_at, seen).await;
            let until = self.closes(&Cycle {
                opened_at,
                ..overview.cycle.clone()
            });
            let now = time.now().await;
            if now < until {
                time.sleep_until(until).await;
            } else if let Some(delay) = self.next_delay(&overview, now.duration_since(due)) {
                tracing::warn!(delay.cycle, delay.seconds, delay.cause, "delaying the gate");
                client
                    .call(Delay {
                        cycle: cycle.number,
                        ..delay
                    })
                    .await?;
            } else {
                let seen = Some(overview.cycle.delay_s);
                match client.close_after(cycle.number, seen).await {
                    Err(error) if error.rule() == Some(ledger::Rule::Overtaken) => {}
                    closed => return closed.map(drop),
                }
            }
        }
    }

    /// From when a forecast that lacks the cycle needs an operator.
    pub(crate) fn forecast_due(&self, cycle: &Cycle) -> Timestamp {
        self.due(cycle) - FORECAST_LEAD
    }

    /// The optimiser's time, if it has all of the time to publish.
    pub(crate) fn solve_time(clock: Option<&Self>) -> Duration {
        let share = |it: &Self| seconds(it.publish_within_s).unsigned_abs() / SOLVES_IN_TIME;
        clock.map_or(UNCLOCKED_SOLVE, share)
    }

    /// When a cycle whose gate has closed is skipped, if it has no schedule.
    pub(crate) fn deadline(&self, cycle: &Cycle, closed_at: Timestamp) -> Timestamp {
        let deadline = closed_at + seconds(self.publish_within_s);
        match self.cycle_s {
            Some(_) => deadline,
            None => deadline.min(cycle.start),
        }
    }

    /// Skips to the first cycle whose gate leaves the areas time to prepare.
    pub(crate) fn skip(&self, cycle: &Cycle, now: Timestamp, cause: String) -> Skip {
        let ready = now + PREPARATION;
        let behind = match self.cycle_s {
            Some(_) => 0.0,
            None => ready
                .duration_since(self.due(cycle))
                .div_duration_f64(PERIOD),
        };
        Skip {
            cycle: cycle.number,
            advance: behind.ceil().max(1.0) as u32,
            cause,
        }
    }

    /// Goes back to the first period whose gate leaves the areas time, if the cycle is later than that.
    pub(crate) fn redate(&self, cycle: &Cycle, now: Timestamp) -> Option<Redate> {
        let ahead = self.due(cycle).duration_since(now + PREPARATION);
        let periods = ahead.div_duration_f64(PERIOD) as i32;
        (self.cycle_s.is_none() && periods > 0).then(|| Redate {
            cycle: cycle.number,
            start: cycle.start - PERIOD * periods,
            cause: "the replicas' clocks were ahead".into(),
        })
    }

    /// When the gate closes, unless it is delayed.
    pub fn due(&self, cycle: &Cycle) -> Timestamp {
        match self.cycle_s {
            Some(cycle_s) => cycle.opened_at + SignedDuration::from_secs_f64(cycle_s),
            None => cycle.start - seconds(self.lead_s),
        }
    }

    /// When the gate closes, with its delay so far. One that opened late waits for the areas too.
    /// Neither wait takes from the time to publish, or the cycle would be lost for everyone.
    pub fn closes(&self, cycle: &Cycle) -> Timestamp {
        let due = self.due(cycle);
        let mut closes = due + seconds(cycle.delay_s);
        if self.cycle_s.is_some() {
            return closes;
        }
        // The first cycle's start was an administrator's choice.
        if cycle.number > 1 {
            closes = closes.max(cycle.opened_at + PREPARATION);
        }
        closes.min(due.max(cycle.start - seconds(self.publish_within_s)))
    }

    fn next_delay(&self, overview: &Overview, late: SignedDuration) -> Option<Delay> {
        let limit_mw = self.max_fallback_mw?;
        let waited_for = overview.areas.iter().filter(|area| area.is_awaited());
        let fallback_mw: f64 = waited_for.map(|area| area.fallback[0].abs()).sum();
        let most_s = self.max_delay_s.min(overview.settings.max_delay_s);
        let late_s = late.as_secs_f64() as u32;
        (fallback_mw > limit_mw && late_s < most_s).then(|| Delay {
            cycle: overview.cycle.number,
            seconds: most_s.min(late_s + DELAY_STEP_S),
            cause: format!(
                "{fallback_mw:.1} MW would be on fallback, and the limit is {limit_mw} MW"
            ),
        })
    }
}

fn seconds(count: u32) -> SignedDuration {
    SignedDuration::from_secs(count.into())
}

#[cfg(test)]
mod tests {
    use ledger::{AreaStatus, Settings, Standing, Terms};
    use summary::Basis;
    use summary::FallbackReason;

    use super::*;

    fn at(time: &str) -> Timestamp {
        format!("2027-06-01T{time}Z").parse().unwrap()
    }

    fn cycle() -> Cycle {
        Cycle {
            number: 7,
            start: at("10:00:00"),
            periods: 96,
            opened_at: at("09:40:02"),
            closed_at: None,
            delay_s: 0,
            bytes_in: 0,
        }
    }

    fn on_fallback(areas: &[(f64, FallbackReason)]) -> Overview {
        let status = |&(mw, reason): &(f64, FallbackReason)| AreaStatus {
            silent_since: None,
            has_standby: false,
            drift_mva: None,
            area: "a".into(),
            operator: "o".into(),
            standing: Standing::Active,
            incarnation: 1,
            terms: Terms::default(),
            basis: Basis::Fallback(reason),
            last_version: None,
            fallback: [mw, 0.0],
            metered_at: at("09:40:00"),
            results_owed: 0,
            last_report: None,
            changed_at: at("09:40:00"),
            waiting_since: None,
            alarms: Default::default(),
            findings: Vec::new(),
        };
        Overview {
            revision: 1,
            settings: Settings::default(),
            cycle: cycle(),
            last_ended: None,
            areas: areas.iter().map(status).collect(),
        }
    }

    #[test]
    fn a_gate_is_due_its_lead_before_the_first_period() {
        assert_eq!(Clock::default().due(&cycle()), at("09:55:00"));
        assert_eq!(Clock::shortened(3.0).due(&cycle()), at("09:40:05"));
    }

    #[test]
    fn a_delay_leaves_the_time_to_publish() {
        let closes = |delay_s| Clock::default().closes(&Cycle { delay_s, ..cycle() });
        assert_eq!(
            [0, 60, 400].map(closes),
            ["09:55:00", "09:56:00", "09:58:00"].map(at)
        );
    }

    #[test]
    fn a_gate_that_opens_overdue_leaves_the_areas_a_minute() {
        let clock = Clock {
            lead_s: 3600,
            ..Clock::default()
        };
        assert_eq!(clock.closes(&cycle()), at("09:41:02"));
    }

    #[test]
    fn publishing_ends_at_the_deadline_or_the_first_period() {
        let deadline = |closed| Clock::default().deadline(&cycle(), at(closed));
        assert_eq!(
            ["09:55:00", "09:59:30", "10:20:00"].map(deadline),
            ["09:57:00", "10:00:00", "10:00:00"].map(at)
        );
    }

    #[test]
    fn a_skip_catches_up_after_an_outage() {
        let advance = |now| {
            Clock::default()
                .skip(&cycle(), at(now), String::new())
                .advance
        };
        // The gates that follow are due at 10:10, 10:25, 10:40 and 10:55.
        assert_eq!(
            [
                advance("09:57:00"),
                advance("10:08:00"),
                advance("10:39:30")
            ],
            [1, 1, 4]
        );
    }

    #[test]
    fn a_delay_needs_enough_on_fallback_and_is_bounded() {
        let clock = Clock {
            max_fallback_mw: Some(50.0),
            max_delay_s: 12,
            ..Clock::default()
        };
        let delay = |areas: &[_], late| {
            clock
                .next_delay(&on_fallback(areas), seconds(late))
                .map(|d| d.seconds)
        };
        let heavy = [
            (30.0, FallbackReason::Withdrawn),
            (-30.0, FallbackReason::Missing),
        ];
        assert_eq!(
            [0, 5, 10, 12].map(|late| delay(&heavy, late)),
            [Some(5), Some(10), Some(12), None]
        );
        assert_eq!(delay(&[heavy[0], (30.0, FallbackReason::Manual)], 0), None);
    }

    #[test]
    fn a_deadline_after_the_first_period_is_refused() {
        let clock = Clock {
            lead_s: 60,
            ..Clock::default()
        };
        assert!(
            clock
                .validate()
                .unwrap_err()
                .to_string()
                .contains("leave only 1m")
        );
        assert!(Clock::default().validate().is_ok());
    }
}
