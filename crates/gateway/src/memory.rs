//! What only the gateway may have seen of one area, and so must outlast its process.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use disk::{Disk, Format};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use station::clock::{Now, this_boot};
use station::telecontrol::{PointId, PointState};
use summary::Digest;

const FORMAT: Format = Format {
    name: "gateway-memory",
    version: 1,
};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Memory {
    /// Each stays after it is taken, since the copy that took it may be lost.
    pub states: BTreeMap<PointId, KeptState>,
    /// The meter's readings that the area has yet to take.
    pub samples: Vec<(Timestamp, [f64; 2])>,
    /// Those from before the area told the time. They are stored as [`Undated`].
    #[serde(skip)]
    pub undated: Vec<(Instant, [f64; 2])>,
}

/// Readings with their ages at one moment. The machine's clock need not be right to carry an age on.
#[derive(Default, Serialize, Deserialize)]
struct Undated {
    boot: String,
    steady: Duration,
    wall: Timestamp,
    samples: Vec<(Duration, [f64; 2])>,
}

impl Undated {
    /// Only in a later boot does it rest on the clock's not having been set.
    fn since(&self, now: Now, boot: &str) -> Option<Duration> {
        match self.boot == boot {
            true => now.steady.checked_sub(self.steady),
            false => {
                (now.wall.duration_since(self.wall).try_into().ok()).filter(|it| *it >= now.steady)
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct KeptState {
    pub state: PointState,
    pub has_moved: bool,
    /// Whether no copy has taken it.
    pub is_owed: bool,
}

fn file(area: &str) -> String {
    format!("area-{}", Digest::of(area.as_bytes()))
}

impl Memory {
    pub fn load(disk: &dyn Disk, area: &str) -> Self {
        let loaded = FORMAT.load(disk, &file(area));
        let loaded =
            loaded.inspect_err(|it| tracing::warn!(area, "its points are forgotten: {it}"));
        let (memory, undated): (Self, Undated) = loaded.ok().flatten().unwrap_or_default();
        let (now, since) = (
            Instant::now(),
            undated.since(Now::of_this_machine(), &this_boot()),
        );
        let date = |(age, exchange)| Some((now.checked_sub(since? + age)?, exchange));
        Self {
            undated: undated.samples.into_iter().filter_map(date).collect(),
            ..memory
        }
    }

    pub fn save(&self, disk: &dyn Disk, area: &str) -> io::Result<()> {
        let (now, clocks) = (Instant::now(), Now::of_this_machine());
        let aged = |it: &(Instant, _)| (now.saturating_duration_since(it.0), it.1);
        let undated = Undated {
            boot: this_boot(),
            steady: clocks.steady,
            wall: clocks.wall,
            samples: self.undated.iter().map(aged).collect(),
        };
        FORMAT.save(disk, &file(area), &(self, undated))
    }

    /// Whether it differs in more than later dates and readings.
    pub fn has_moved_from(&self, saved: &Self) -> bool {
        let gist = |(id, it): (_, &KeptState)| (id, it.state.is_on, it.is_owed);
        !(self.states.iter().map(gist)).eq(saved.states.iter().map(gist))
    }
}

#[test]
fn an_age_goes_on_by_the_boot_clock_or_by_a_wall_clock_that_allows_for_the_reboot() {
    let (now, second) = (Now::of_this_machine(), Duration::from_secs(1));
    let saved = Undated {
        boot: "first".into(),
        steady: second * 100,
        wall: now.wall,
        samples: Vec::new(),
    };
    let since = |boot, steady: u32, wall: u32| {
        let (steady, wall) = (second * steady, now.wall + second * wall);
        saved.since(
            Now {
                steady,
                wall,
                ..now
            },
            boot,
        )
    };
    assert_eq!(since("first", 130, 3600), Some(second * 30));
    assert_eq!(since("next", 20, 50), Some(second * 50));
    assert_eq!(since("next", 20, 10), None);
}
