//! How fast a machine is. The same fixed sum is timed on all its cores at once.

use std::hint::black_box;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// It spans several periods of a container's quota.
const TRIAL: Duration = Duration::from_millis(400);
/// The best counts, since other work can only slow one.
const TRIALS: usize = 3;
/// About the size of a large network's figures.
const NUMBERS: usize = 1 << 15;

/// In rounds of that sum.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Speed {
    /// On all cores together, with whatever else takes a share of them.
    pub per_second: f64,
    /// It turns an area's processor time here into work that means the same anywhere.
    pub per_processor_second: f64,
}

fn processor_time() -> Duration {
    (clock_gettime(ClockId::ThreadCPUTime).try_into()).unwrap_or_default()
}

/// Gives its rounds, and the processor time that they took.
fn run_until(end: Instant) -> (f64, f64) {
    let (mut numbers, mut rounds, start) = (vec![1.0_f64; NUMBERS], 0.0, processor_time());
    while Instant::now() < end {
        // As in a sweep of a feeder, each depends on one nearer the root.
        for place in 1..NUMBERS {
            numbers[place] = (numbers[place] + 2.0) / (numbers[place / 2] + 1.0);
        }
        black_box(&mut numbers);
        rounds += 1.0;
    }
    (rounds, (processor_time() - start).as_secs_f64())
}

impl Speed {
    /// It blocks, and keeps every core busy for about a second.
    pub(crate) fn measure() -> Self {
        let cores = rustix::thread::sched_getaffinity(None).map_or(1, |it| it.count());
        let trial = |_| {
            let start = Instant::now();
            let (rounds, seconds) = std::thread::scope(|scope| {
                let threads =
                    Vec::from_iter((0..cores).map(|_| scope.spawn(|| run_until(start + TRIAL))));
                let parts = threads
                    .into_iter()
                    .map(|it| it.join().expect("it doesn't panic"));
                parts.fold((1.0, 1e-9), |sum, it| (sum.0 + it.0, sum.1 + it.1))
            });
            Self {
                per_second: rounds / start.elapsed().as_secs_f64(),
                per_processor_second: rounds / seconds,
            }
        };
        let best = (0..TRIALS)
            .map(trial)
            .max_by(|a, b| a.per_second.total_cmp(&b.per_second));
        best.expect("there are trials")
    }
}

/// The share of its cores that a virtual machine's host takes, as seen while they were busy.
#[derive(Default)]
pub(crate) struct Theft {
    /// The kernel's last counts of busy ticks and of stolen ones.
    last: Option<[f64; 2]>,
    recent: [f64; 2],
    told: f64,
}

impl Theft {
    /// It remembers about so many busy ticks for each core, which is a few storms.
    const MEMORY: f64 = 20_000.0;
    /// A smaller change is not worth a report.
    const STEP: f64 = 0.03;

    /// How many cores this process can count on. It costs nothing, and holds in a storm too.
    pub fn cores_left(&mut self) -> f64 {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let counts = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        cores as f64 * (1.0 - self.share(&counts, cores as f64))
    }

    fn share(&mut self, counts: &str, cores: f64) -> f64 {
        let all = counts.lines().next().unwrap_or_default().split_whitespace();
        let all = Vec::from_iter(all.filter_map(|it| it.parse::<f64>().ok()));
        if let [user, nice, system, _, _, irq, soft, stolen, ..] = all[..] {
            let now = [user + nice + system + irq + soft + stolen, stolen];
            let before = self.last.replace(now).unwrap_or(now);
            let new = [0, 1].map(|it| (now[it] - before[it]).max(0.0));
            let kept = (-new[0] / (Self::MEMORY * cores)).exp();
            self.recent = [0, 1].map(|it| kept * self.recent[it] + new[it]);
        }
        // A few idle seconds say little.
        let share = (self.recent[1] / (self.recent[0] + Self::MEMORY / 100.0 * cores)).min(0.9);
        if (share - self.told).abs() > Self::STEP {
            self.told = share;
        }
        self.told
    }
}

#[test]
fn stolen_time_counts_against_the_busy_time_and_idle_hours_forget_none() {
    let mut theft = Theft::default();
    let mut share = |busy: u64, idle: u64, stolen: u64| {
        let counts = format!("cpu  {busy} 0 0 {idle} 0 0 0 {stolen} 0 0\ncpu0 1 2 3");
        theft.share(&counts, 8.0)
    };
    assert_eq!(share(1000, 0, 900_000), 0.0);
    let stormy = share(41_000, 0, 920_000);
    assert!((0.3..0.34).contains(&stormy), "{stormy}");
    assert_eq!(share(41_000, 9_000_000, 920_000), stormy);
    assert!(share(1_000_000, 9_000_000, 920_000) < 0.01);
}
