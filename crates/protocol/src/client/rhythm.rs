//! When an area's poll can expect a schedule, judging by how far apart the last two were.

use std::time::Duration;

use tokio::time::Instant;

/// Either side of that time.
const NEAR: Duration = Duration::from_mins(1);

#[derive(Default)]
pub struct Rhythm {
    cycle: Option<u64>,
    /// When it last saw a cycle end, and how long after the one before.
    last_end: Option<(Instant, Duration)>,
    is_gate_closed: bool,
}

impl Rhythm {
    pub fn note(&mut self, cycle: u64, is_gate_closed: bool) {
        if self.cycle.replace(cycle).is_some_and(|last| last != cycle) {
            let lasted = self.last_end.map_or(Duration::ZERO, |it| it.0.elapsed());
            self.last_end = Some((Instant::now(), lasted));
        }
        self.is_gate_closed = is_gate_closed;
    }

    pub fn is_schedule_near(&self) -> bool {
        let is_due = |(at, lasted): (Instant, Duration)| at.elapsed().abs_diff(lasted) < NEAR;
        self.is_gate_closed || self.last_end.is_some_and(is_due)
    }
}

#[tokio::test(start_paused = true)]
async fn a_schedule_is_near_only_in_the_last_minute_of_a_steady_cycle() {
    let (mut rhythm, mut seconds_near) = (Rhythm::default(), Vec::new());
    for cycle in 1..=4 {
        rhythm.note(cycle, false);
        let mut near = Vec::new();
        for second in 0..900 {
            near.extend(rhythm.is_schedule_near().then_some(second));
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        seconds_near.push(near);
    }
    assert!(seconds_near[0].is_empty());
    assert_eq!(seconds_near[3], Vec::from_iter(841..900));
}
