//! When a delivery came, in the registry's time. That is known only while the machine's clocks have
//! run evenly since the replicas last told it. Otherwise it is worked out from their next answer.

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

/// The two clocks may part by this much with no jump.
const EVEN: SignedDuration = SignedDuration::from_millis(500);

/// One instant by the machine's two clocks.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Tick {
    /// The time since the machine booted.
    pub steady: SignedDuration,
    pub wall: Timestamp,
}

/// All that is known of a delivery's time until the replicas answer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Arrival {
    boot: u64,
    at: Tick,
    /// By their last answer, if any: its time if no jump ahead since is real, and if it is.
    between: Option<[Timestamp; 2]>,
}

pub(super) struct Timing {
    boot: u64,
    /// The registry's time at some instant.
    told: Option<(Tick, Timestamp)>,
}

impl Arrival {
    pub fn is_well_before(&self, other: &Self) -> bool {
        self.boot == other.boot && self.at.steady + super::DATING_ERROR < other.at.steady
    }
}

impl Timing {
    pub fn new(boot: &str) -> Self {
        let digest = summary::Digest::of(boot.as_bytes());
        let boot = u64::from_le_bytes(*digest.0.first_chunk().expect("it is longer"));
        Self { boot, told: None }
    }

    pub fn tell(&mut self, now: Tick, time: Timestamp) {
        self.told = Some((now, time));
    }

    /// The registry's time by the boot clock, and by the other.
    fn carried(&self, now: Tick) -> Option<[Timestamp; 2]> {
        let (then, time) = self.told?;
        Some([now.steady - then.steady, now.wall.duration_since(then.wall)].map(|it| time + it))
    }

    /// The registry's time, if it is known.
    pub fn time(&self, now: Tick) -> Option<Timestamp> {
        let [time, other] = self.carried(now)?;
        (time.duration_since(other).abs() <= EVEN).then_some(time)
    }

    pub fn arrival(&self, age: SignedDuration, now: Tick) -> Arrival {
        Arrival {
            boot: self.boot,
            at: Tick {
                steady: now.steady - age,
                wall: now.wall - age,
            },
            between: (self.carried(now)).map(|[a, b]| [a - age, a.max(b) - age]),
        }
    }

    /// The registry's time must be known now.
    pub fn date(&self, it: &Arrival) -> Timestamp {
        let Some((then, time)) = self.told else {
            return it.between.map_or(it.at.wall, |it| it[0]);
        };
        let booted = time - then.steady;
        match (it.boot == self.boot, it.between) {
            (true, None) => booted + it.at.steady,
            // The boot clock may have missed time since, as while a virtual machine was paused.
            (true, Some([_, latest])) => latest.min(booted + it.at.steady),
            (false, Some([earliest, _])) => earliest.min(booted),
            (false, None) => booted.min(time + it.at.wall.duration_since(then.wall)),
        }
    }
}
