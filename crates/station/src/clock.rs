//! The one notion of time: the registry's, carried forward by the boot clock.
//!
//! The machine's own time of day is only a first guess, and a hint that it is time to ask again.

use std::time::{Duration, SystemTime};

use jiff::{SignedDuration, Timestamp};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Clocks that are nearer than this agree.
pub const TOLERANCE: SignedDuration = SignedDuration::from_secs(5);

/// One look at the machine's clocks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Now {
    /// The time since the machine booted. Nothing sets it.
    pub steady: Duration,
    pub wall: Timestamp,
    /// The clock that stamps files. Only a drill's differs from `wall`.
    pub files: SystemTime,
}

impl Now {
    pub fn of_this_machine() -> Self {
        let steady = clock_gettime(ClockId::Boottime);
        Self {
            steady: Duration::new(steady.tv_sec as u64, steady.tv_nsec as u32),
            wall: protocol::clock::now(),
            files: SystemTime::now(),
        }
    }

    /// When the machine would say that it booted. Only a jump of its clock moves that.
    fn origin(self) -> Timestamp {
        self.wall - self.steady
    }
}

/// Differs for each machine, and each time that it boots.
pub fn this_boot() -> String {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

/// What the replicas said when they were asked the time.
#[derive(Clone)]
pub struct Answers {
    pub asked: Now,
    pub times: Vec<Timestamp>,
    /// How many were asked.
    pub replicas: usize,
    /// Whether one of those that answered is serving.
    pub is_served: bool,
}

impl Answers {
    /// Those that leave the machine's own clock to go by.
    pub fn of_nobody(asked: Now) -> Self {
        Self {
            asked,
            times: Vec::new(),
            replicas: 0,
            is_served: true,
        }
    }

    fn lags(&self) -> impl Iterator<Item = SignedDuration> {
        (self.times.iter()).map(|it| it.duration_since(self.asked.wall))
    }

    fn votes(&self, lag: SignedDuration) -> usize {
        self.lags().filter(|it| agree(*it, lag)).count()
    }

    /// How far the machine is behind most of the replicas, if they agree.
    pub fn lag(&self) -> Option<SignedDuration> {
        let shared = self.lags().filter(|it| 2 * self.votes(*it) > self.replicas);
        shared.min_by_key(|it| it.abs())
    }
}

fn signed(time: Duration) -> SignedDuration {
    time.try_into().unwrap_or(SignedDuration::MAX)
}

fn agree(one: SignedDuration, other: SignedDuration) -> bool {
    (one - other).abs() <= TOLERANCE
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Clock {
    /// How far the machine was behind when this was last set.
    pub correction: SignedDuration,
    /// The machine's origin then. `None` until it is first set.
    origin: Option<Timestamp>,
    /// How much time the replicas have shown to pass uncounted, as while a virtual machine was paused.
    /// `None` until they have agreed.
    missed: Option<Duration>,
}

impl Clock {
    /// It doesn't follow a jump until that is confirmed, so a jump ends no period.
    pub fn time(&self, now: Now) -> Timestamp {
        now.wall + self.correction - self.jump(now)
    }

    /// The time if a jump ahead is real.
    pub fn latest(&self, now: Now) -> Timestamp {
        self.time(now).max(now.wall + self.correction)
    }

    /// How far the machine's clock has jumped ahead since this was set.
    pub fn jump(&self, now: Now) -> SignedDuration {
        let jump = self.origin.map(|it| now.origin().duration_since(it));
        jump.filter(|it| it.abs() > TOLERANCE).unwrap_or_default()
    }

    pub fn is_set(&self) -> bool {
        self.origin.is_some()
    }

    /// Whether the replicas have told this process the time.
    pub fn is_told(&self) -> bool {
        self.missed.is_some()
    }

    pub fn is_sure(&self, now: Now) -> bool {
        self.is_set() && self.jump(now).is_zero()
    }

    /// Takes the machine's word.
    pub fn trust(&mut self, now: Now) {
        self.origin = Some(now.origin());
    }

    /// For a later process, given a time at which this one still ran. The boot clock carries on, unless
    /// the machine has booted since.
    pub fn after_restart(mut self, ran_at: Timestamp, now: Now) -> Self {
        if now.origin() + self.correction > ran_at {
            self.trust(now);
        }
        self.missed = None;
        self
    }

    /// Goes by the answers, if they settle anything. Returns how far that moves the time on.
    pub fn set(&mut self, answers: &Answers, now: Now) -> Option<SignedDuration> {
        if now.wall.duration_since(answers.asked.wall).abs() > TOLERANCE {
            return None;
        }
        let (before, lag) = (self.time(now), answers.lag());
        // With no majority, the machine's own clock breaks the tie.
        let is_own = self.missed.is_none() || answers.votes(self.correction) > 0;
        let found = lag.or((answers.is_served && is_own).then_some(self.correction))?;
        // The answers' delays must not move it to and fro.
        let mut steady = [SignedDuration::ZERO, self.correction].into_iter();
        self.correction = steady.find(|it| agree(*it, found)).unwrap_or(found);
        self.trust(now);
        let shift = self.time(now).duration_since(before);
        self.missed = match self.missed {
            Some(missed) => Some(missed + Duration::try_from(shift).unwrap_or_default()),
            None => lag.map(|_| Duration::ZERO),
        };
        Some(shift)
    }

    pub fn sighting(&self, delivered: SystemTime, now: Now) -> Sighting {
        Sighting {
            delivered,
            at: now,
            missed: self.missed.unwrap_or_default(),
        }
    }

    /// How long ago a file was delivered. Setting the machine's clock doesn't change that.
    pub fn age(&self, file: &Sighting, now: Now) -> Duration {
        let steady = now.steady.saturating_sub(file.at.steady);
        let missed = self.missed.unwrap_or_default().saturating_sub(file.missed);
        let stamped = now.files.duration_since(file.at.files).unwrap_or_default();
        file.first_age() + stamped.clamp(steady, steady + missed)
    }
}

/// An instant at which the time was sure.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Moment {
    pub clock: Clock,
    pub now: Now,
}

impl Moment {
    pub fn time(self) -> Timestamp {
        self.clock.time(self.now)
    }

    /// How much of the time since an `earlier` one of this boot the machine has not counted.
    pub fn missed_since(self, earlier: Self) -> SignedDuration {
        let counted = self.now.steady.saturating_sub(earlier.now.steady);
        let by_replicas = self.time().duration_since(earlier.time()) - signed(counted);
        // Its own clock may have been put right already. A drill that skips time leaves this one alone.
        let stamped = self.now.files.duration_since(earlier.now.files);
        let own = signed(stamped.unwrap_or_default().saturating_sub(counted));
        by_replicas.min(self.clock.correction - earlier.clock.correction + own)
    }
}

/// The first look at a file.
#[derive(Clone, Copy)]
pub struct Sighting {
    pub delivered: SystemTime,
    pub at: Now,
    missed: Duration,
}

impl Sighting {
    /// One from the future was stamped by a clock that has since been set back, so it may be that old.
    pub fn first_age(&self) -> Duration {
        (self.at.files.duration_since(self.delivered)).unwrap_or_else(|it| it.duration())
    }
}

#[test]
fn a_step_of_the_clock_ages_a_file_only_if_that_time_has_really_passed() {
    let (minute, hour) = (Duration::from_mins(1), Duration::from_hours(1));
    let (first, mut clock) = (Now::of_this_machine(), Clock::default());
    let file = clock.sighting(first.files - minute, first);
    let later = |files| Now {
        steady: first.steady + minute,
        files,
        ..first
    };
    for stepped in [first.files - hour, first.files + minute, first.files + hour] {
        assert_eq!(clock.age(&file, later(stepped)), 2 * minute);
    }
    clock.missed = Some(hour);
    assert_eq!(clock.age(&file, later(first.files + hour)), hour + minute);
}
