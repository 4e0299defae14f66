//! Bounds every wait, so that a cluster that makes no progress fails its drill instead of hanging it.

use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::time::{Instant, sleep_until};

pub struct Patience {
    pub limit: Duration,
    /// When the last fault so far ends.
    healed: Mutex<Instant>,
}

impl Patience {
    pub fn new(limit: Duration) -> Self {
        let healed = Instant::now().into();
        Self { limit, healed }
    }

    /// Time under a fault doesn't count against the cluster.
    pub fn excuse_until(&self, end: Instant) {
        let mut healed = self.healed.lock().expect("no holder panics");
        *healed = end.max(*healed);
    }

    /// The faults have ended early.
    pub fn revoke_excuses(&self) {
        *self.healed.lock().expect("no holder panics") = Instant::now();
    }

    pub async fn wait<T>(&self, what: &str, work: impl Future<Output = Result<T>>) -> Result<T> {
        let began = Instant::now();
        let deadline = || began.max(*self.healed.lock().expect("no holder panics")) + self.limit;
        let run_out = async {
            while Instant::now() < deadline() {
                sleep_until(deadline().min(Instant::now() + self.limit)).await;
            }
        };
        tokio::select! {
            done = work => done,
            () = run_out => bail!("gave up on {what}, after {:?} with no fault in force", self.limit),
        }
    }
}
