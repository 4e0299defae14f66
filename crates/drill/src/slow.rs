//! Makes an area's solves take longer, by stopping its process in proportion to their work.
//!
//! An area computes summaries on threads with a name of their own. It is stopped only while
//! it has such threads and no other has work to do, so it still talks and verifies at its own pace.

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
    let mut owed = Duration::ZERO;
    loop {
        if *factors.borrow() <= 1.0 {
            (counted, owed) = (None, Duration::ZERO);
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
        if !threads.solving {
            owed = Duration::ZERO;
        } else if !threads.others_busy {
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
