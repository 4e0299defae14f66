//! Makes an area's solves take longer, by stopping its process in proportion to their work.
//!
//! An area computes summaries on threads with a name of their own. It is stopped only while
//! it has such threads and no other has work to do, so it still talks and verifies at its own pace.
//! Threads that only wait for a core put off no stop for long.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::events::Node;
use crate::host::Host;
use crate::os;

/// How long an area works between stops, at least and at most.
const STRETCHES: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(10)];
/// Stretches are chosen so that a stretch and its stop take about this long.
const ROUND: Duration = Duration::from_millis(200);
/// Any longer, and its connections would time out. So no factor is much above 1,000.
const LONGEST_STOP: Duration = Duration::from_secs(1);
/// Less work than this isn't worth reading every thread's state for.
const LEAST_WORK: Duration = Duration::from_micros(300);
/// How far a solve may get ahead of the other threads. A thread's time is known only to a few ms.
const HEAD_START: Duration = Duration::from_millis(10);

/// While the other threads have work, the processor time of the area and of its solve when that began.
#[derive(Default)]
struct Respite(Option<[Duration; 2]>);

impl Respite {
    /// Whether the others still have work, and have done a fair share of all that was done since.
    fn lasts(&mut self, used: Duration, threads: &os::Threads) -> bool {
        let now = [used, threads.solved_for];
        self.0 = (threads.solving && threads.others_busy).then(|| self.0.unwrap_or(now));
        self.0.is_some_and(|then| {
            let [all, solve] = [0, 1].map(|it| now[it].saturating_sub(then[it]));
            solve <= HEAD_START + 2 * all.saturating_sub(solve)
        })
    }
}

/// Returns only if something fails.
pub async fn slow_down(
    host: Arc<Host>,
    area: usize,
    mut factors: watch::Receiver<f64>,
) -> Result<()> {
    let Some(process) = host.process(Node::Area(area)) else {
        return Ok(());
    };
    // Its processor time when work was last counted, and when that was.
    let mut counted = None;
    let (mut owed, mut respite) = (Duration::ZERO, Respite::default());
    loop {
        if *factors.borrow() <= 1.0 {
            (counted, owed, respite) = Default::default();
        }
        let factor = *factors.wait_for(|factor| *factor > 1.0).await?;
        if counted.is_some() {
            sleep(ROUND.div_f64(factor).clamp(STRETCHES[0], STRETCHES[1])).await;
        }
        let mut running = process.lock().await;
        let pid = running.pid();
        let used = pid.and_then(os::processor_time).unwrap_or_default();
        let (before, since) = *counted.get_or_insert((used, Instant::now()));
        // A restart sets the time back, and that counts as work once.
        let Some(pid) = pid.filter(|_| used.abs_diff(before) >= LEAST_WORK) else {
            continue;
        };
        let threads = os::threads(pid);
        let has_respite = respite.lasts(used, &threads);
        if !threads.solving {
            owed = Duration::ZERO;
        } else if !has_respite {
            // Threads that work side by side are slowed side by side.
            let worked = used.saturating_sub(before).min(since.elapsed());
            owed += worked.mul_f64(factor - 1.0);
            if owed >= STRETCHES[0] {
                let stopped = Instant::now();
                running.set_slowed(true)?;
                drop(running);
                area::pass_over(pid.as_raw_pid() as u32);
                if timeout(owed.min(LONGEST_STOP), factors.changed())
                    .await
                    .is_ok()
                {
                    owed = Duration::ZERO;
                }
                process.lock().await.set_slowed(false)?;
                owed = owed.saturating_sub(stopped.elapsed());
            }
        }
        counted = Some((used, Instant::now()));
    }
}

#[test]
fn other_threads_put_off_a_stop_while_they_work_but_not_while_they_wait_for_a_core() {
    let solved_freely_ms = |others_ms_in_each: u64| {
        let mut respite = Respite::default();
        let lasts = |&ms: &u64| {
            let threads = os::Threads {
                solving: true,
                others_busy: true,
                solved_for: Duration::from_millis(ms),
            };
            respite.lasts(Duration::from_millis(ms + others_ms_in_each * ms), &threads)
        };
        (0..=1000).take_while(lasts).last()
    };
    assert_eq!([0, 1].map(solved_freely_ms), [Some(10), Some(1000)]);
}
