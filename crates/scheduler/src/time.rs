//! The time that gates close by: what most of the replicas' clocks and the scheduler's own agree on.
//!
//! No single wall clock can then close a gate early by jumping. Between readings it runs on the
//! monotonic clock, which can't be set.

use std::time::Duration;

use jiff::Timestamp;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// A reading may move the time, so a sleeper looks again this often.
const LONGEST_NAP: Duration = Duration::from_millis(250);

#[derive(Clone, Default)]
pub struct Time(watch::Sender<Option<(Timestamp, Instant)>>);

impl Time {
    /// Takes the clocks of the replicas that have just answered. With none, nothing changes.
    pub fn read(&self, mut clocks: Vec<Timestamp>, own: Timestamp) {
        if clocks.is_empty() {
            return;
        }
        clocks.push(own);
        clocks.sort_unstable();
        // In a tie the earlier wins: a late gate costs less than one that leaves areas out.
        let agreed = clocks[(clocks.len() - 1) / 2];
        self.0.send_replace(Some((agreed, Instant::now())));
    }

    /// Waits for a first reading.
    pub async fn now(&self) -> Timestamp {
        let mut readings = self.0.subscribe();
        let reading = readings.wait_for(Option::is_some).await;
        let (agreed, at) = reading.ok().and_then(|r| *r).expect("it holds the sender");
        agreed.saturating_add(at.elapsed()).unwrap_or(agreed)
    }

    /// One replica stamps an event. If its clock is ahead, the event is still no later than now.
    pub async fn correct(&self, stamp: Timestamp) -> Timestamp {
        stamp.min(self.now().await)
    }

    pub async fn sleep_until(&self, time: Timestamp) {
        while let Ok(left) = Duration::try_from(time.duration_since(self.now().await)) {
            sleep(left.clamp(Duration::from_millis(1), LONGEST_NAP)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Clocks are in hours.
    async fn agreed(time: &Time, replicas: &[i64], own: i64) -> i64 {
        let at = |hours: &i64| Timestamp::from_second(3600 * hours).unwrap();
        time.read(replicas.iter().map(at).collect(), at(&own));
        time.now().await.as_second() / 3600
    }

    #[tokio::test]
    async fn no_single_clock_moves_the_time_forwards() {
        let time = Time::default();
        assert_eq!(agreed(&time, &[10], 11).await, 10);
        assert_eq!(agreed(&time, &[11], 10).await, 10);
        assert_eq!(agreed(&time, &[10, 11, 10], 10).await, 10);
        assert_eq!(agreed(&time, &[], 11).await, 10);
    }

    #[tokio::test]
    async fn a_stamp_from_the_future_is_corrected_and_an_old_one_stands() {
        let time = Time::default();
        agreed(&time, &[10, 34, 10], 10).await;
        for (stamped, corrected) in [(34, 10), (9, 9)] {
            let stamp = Timestamp::from_second(3600 * stamped).unwrap();
            assert_eq!(time.correct(stamp).await.as_second() / 3600, corrected);
        }
    }

    #[tokio::test]
    async fn a_clock_that_falls_behind_is_outvoted() {
        let time = Time::default();
        assert_eq!(agreed(&time, &[10, 10, 10], 9).await, 10);
        assert_eq!(agreed(&time, &[9, 10, 10], 10).await, 10);
    }
}
