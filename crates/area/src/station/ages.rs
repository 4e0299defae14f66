//! How long ago each input came. Setting the machine's clock doesn't change that.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

/// How many files are remembered. A verification may still ask about one that has been replaced.
const KEPT: usize = 8;

/// One look at the clocks.
#[derive(Clone, Copy)]
pub struct Look {
    pub wall: SystemTime,
    pub steady: Instant,
    /// As [`super::clock::Clock::missed`].
    pub missed: Duration,
}

/// By name, when the files last asked about were delivered, and the first look at each.
#[derive(Default)]
pub struct Ages(BTreeMap<String, Vec<(SystemTime, Look)>>);

impl Ages {
    pub fn of(&mut self, name: &str, delivered: SystemTime, now: Look) -> Duration {
        let seen = self.0.entry(name.into()).or_default();
        let place = seen.iter().position(|it| it.0 == delivered);
        let first = place.map_or(now, |it| seen.remove(it).1);
        seen.drain(..seen.len().saturating_sub(KEPT - 1));
        seen.push((delivered, first));
        // One from the future was stamped by a clock that has since been set back, so its age is unknown.
        let before = (first.wall.duration_since(delivered)).unwrap_or_else(|it| it.duration());
        let steady = now.steady.duration_since(first.steady);
        let wall = now.wall.duration_since(first.wall).unwrap_or_default();
        let missed = now.missed.saturating_sub(first.missed);
        before + wall.clamp(steady, steady + missed)
    }
}

#[test]
fn a_step_of_the_clock_ages_a_file_only_if_that_time_has_really_passed() {
    let (minute, hour) = (Duration::from_mins(1), Duration::from_hours(1));
    let (wall, steady) = (SystemTime::now(), Instant::now());
    let (mut ages, none) = (Ages::default(), Duration::ZERO);
    let mut age = |later, steady, missed| {
        let look = Look {
            wall: later,
            steady,
            missed,
        };
        ages.of("meter.csv", wall - minute, look)
    };
    assert_eq!(age(wall, steady, none), minute);
    for stepped in [wall - hour, wall + minute, wall + hour] {
        assert_eq!(age(stepped, steady + minute, none), 2 * minute);
    }
    assert_eq!(age(wall + hour, steady + minute, hour), hour + minute);
}
