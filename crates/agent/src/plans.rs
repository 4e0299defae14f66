//! Tells the schedulers each new plan, so that they can begin before its summary is proved.
//!
//! Nothing waits for this, and nothing but time is lost if a plan never arrives.

use std::convert::Infallible;
use std::future::pending;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::time::sleep;

use super::{Agent, RETRY, Site};

/// A plan is of use for a few seconds only.
const ATTEMPTS: usize = 3;

impl<S: Site> Agent<'_, S> {
    /// Takes the highest version that has been sent.
    pub(super) async fn pass_on_plans(&self, version: &AtomicU64) -> Infallible {
        let Some(mut plans) = self.site.plans() else {
            return pending().await;
        };
        while plans.changed().await.is_ok() {
            for _ in 0..ATTEMPTS {
                let ((start, periods), cycle) =
                    (plans.borrow_and_update().clone(), self.view().cycle);
                if cycle.start != start || cycle.closed_at.is_some() {
                    break;
                }
                let sent = (self.session).send_plan(cycle.number, version.load(Relaxed), periods);
                let is_sent = sent.await.is_ok();
                // A busy feed's plans must not use up the allowance that withdrawals need.
                sleep(RETRY).await;
                if is_sent {
                    break;
                }
            }
        }
        pending().await
    }
}
