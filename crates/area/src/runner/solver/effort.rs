//! How long a full summary is expected to take.

use std::time::Duration;

use grid::Day;
use summariser::COLD_START;

/// What a period costs for each bus, until a run has shown it.
const PER_BUS: Duration = Duration::from_micros(3);
/// A bus in a loop costs about this many more than others.
const LOOPED_BUS: usize = 4;
/// The last run's pace counts as much as this many periods of the present one.
const MEMORY: usize = 8;

/// Times are those for which some thread had a core.
#[derive(Clone, Copy, Debug)]
pub struct Effort {
    /// What a period was expected to take.
    usual: Duration,
    /// Whether no earlier run has shown that.
    pub is_first: bool,
    pub worked: Duration,
    /// The periods that the run has to prove, and those of them that are not done.
    open: usize,
    pub left: usize,
}

impl Effort {
    /// `usual` is what [`Self::per_period`] came to in an earlier run.
    pub fn expected(day: &Day, usual: Option<Duration>) -> Self {
        let buses = day.network.buses.len() + LOOPED_BUS * day.network.core;
        Self {
            is_first: usual.is_none(),
            ..Self::new(usual.unwrap_or(PER_BUS * buses as u32), day.periods)
        }
    }

    pub fn new(usual: Duration, open: usize) -> Self {
        let (worked, left) = (Duration::ZERO, open);
        Self {
            usual,
            is_first: false,
            worked,
            open,
            left,
        }
    }

    /// Once it is known how many periods can't be kept.
    pub fn open(&mut self, open: usize) {
        (self.open, self.left) = (open, open);
    }

    pub fn note_left(&mut self, left: usize) {
        self.left = left.min(self.open);
    }

    pub fn per_period(&self) -> Duration {
        let done = cost(self.open) - self.cost_left();
        (self.usual * MEMORY as u32 + self.worked) / (MEMORY + done) as u32
    }

    pub fn time_left(&self) -> Duration {
        self.per_period() * self.cost_left() as u32
    }

    /// The whole run's time at the last one's pace, unless it has already taken longer. Until some periods
    /// are done, [`Self::time_left`] takes the set-up for their pace, and is several times too long.
    pub fn at_least(&self) -> Duration {
        (self.usual * cost(self.open) as u32).max(self.worked)
    }

    fn cost_left(&self) -> usize {
        match self.left == self.open {
            true => cost(self.open),
            false => self.left,
        }
    }
}

/// In warm periods.
fn cost(periods: usize) -> usize {
    periods + COLD_START
}

#[test]
fn the_estimate_moves_from_the_last_runs_pace_to_this_ones() {
    let ms = Duration::from_millis;
    let mut effort = Effort::new(ms(10), 96);
    assert_eq!(effort.time_left(), ms(10) * cost(96) as u32);
    effort.note_left(20);
    effort.worked = ms(100) * cost(76) as u32;
    assert!((ms(1800)..ms(2000)).contains(&effort.time_left()));
}
