//! One budget of pings for all of a client's calls, which shrinks while the whole cluster is slow.
//!
//! A waiting call pings its replica. So a slow registry would get more calls, and stay slow after the cause
//! had gone. A ping that was slow, and that no other replica beat, shows that there is nowhere better to go.
//!
//! That alone lets pings take all the spare room, and keeps a very large fleet's replicas at their limit.
//! So those also ask for a least gap.

use std::time::Duration;

use tokio::time::Instant;

use crate::Health;

/// A ping is slow if it takes this much longer than the quickest did.
const SLOW: Duration = Duration::from_millis(150);
/// The gap doubles from the first to the second with each slow ping, and halves with each prompt one.
const GAPS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(4)];
/// How long a slow ping counts, if no other follows.
const LIFE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Crowding {
    quickest: Option<Duration>,
    gap: Duration,
    /// What a replica last asked for.
    least_gap: Duration,
    /// When a ping was last sent or answered.
    last: Option<Instant>,
    /// When the last answer came that counted.
    noted: Option<Instant>,
}

impl Crowding {
    /// Notes a ping that was answered before any other.
    pub fn note(&mut self, took: Duration) {
        // Several calls' pings may have sat out the same stall.
        if self.noted.is_some_and(|it| it.elapsed() < took) {
            return;
        }
        let quickest = *self
            .quickest
            .insert(self.quickest.map_or(took, |it| it.min(took)));
        self.gap = match took > quickest + SLOW || took > GAPS[0] {
            true => (2 * self.gap()).clamp(GAPS[0], GAPS[1]),
            false => Some(self.gap() / 2)
                .filter(|it| *it >= GAPS[0])
                .unwrap_or_default(),
        };
        (self.last, self.noted) = (Some(Instant::now()), Some(Instant::now()));
    }

    pub fn heed(&mut self, health: &Health) {
        self.least_gap = Duration::from_millis(health.ping_gap_ms.into()).min(GAPS[1]);
    }

    /// The least time between two pings. It is zero unless the cluster is slow, or its fleet very large.
    pub fn gap(&self) -> Duration {
        match self.last.is_some_and(|it| it.elapsed() < LIFE) {
            true => self.gap.max(self.least_gap),
            false => self.least_gap,
        }
    }

    /// Takes the next ping, or says when to ask again.
    pub fn take_turn(&mut self) -> Result<(), Instant> {
        let (now, gap) = (Instant::now(), self.gap());
        if let Some(due) = self.last.map(|it| it + gap).filter(|due| *due > now) {
            return Err(due);
        }
        (self.gap, self.last) = (gap, Some(now));
        Ok(())
    }
}

#[tokio::test(start_paused = true)]
async fn slow_pings_are_spaced_out_until_they_are_prompt_again() {
    let mut crowding = Crowding::default();
    let mut gaps = Vec::new();
    for took in [200, 340, 900, 900, 900, 900, 900, 210, 210, 210, 210].map(Duration::from_millis) {
        tokio::time::sleep(took).await;
        (0..3).for_each(|_| crowding.note(took));
        gaps.push(crowding.gap().as_millis());
    }
    assert_eq!(
        gaps,
        [0, 0, 500, 1000, 2000, 4000, 4000, 2000, 1000, 500, 0]
    );
    assert!(crowding.take_turn().is_ok() && crowding.take_turn().is_ok());

    tokio::time::sleep(GAPS[1]).await;
    crowding.note(GAPS[1]);
    tokio::time::sleep_until(crowding.take_turn().unwrap_err()).await;
    assert!(crowding.take_turn().is_ok() && crowding.take_turn().is_err());
}
