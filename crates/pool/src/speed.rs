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
