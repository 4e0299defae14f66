//! Holds areas' calls while this replica can't serve them.
//!
//! A caller that is turned away tries again at once, here and at every other replica. Thousands that
//! do so leave the replicas no time to recover or to elect a leader, and the outage feeds itself.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep};

/// So many calls a second are let in all the same, so that a small fleet hears of the trouble at once.
const PROMPT_A_SECOND: u32 = 200;
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// Each call looks at its own times, so that they don't all go in together.
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub struct Lobby {
    /// When the present second began, and the calls in it.
    second: Mutex<(Instant, u32)>,
}

impl Lobby {
    pub fn new() -> Self {
        let second = (Instant::now(), 0).into();
        Self { second }
    }

    /// What a call must wait for before its body is read, if anything.
    pub fn wait<F: Fn() -> bool>(
        &self,
        is_serving: F,
    ) -> Option<impl Future<Output = ()> + use<F>> {
        if is_serving() || self.lets_in() {
            return None;
        }
        let until = Instant::now() + LONGEST_WAIT;
        Some(async move {
            while Instant::now() < until && !is_serving() {
                sleep(LOOK_EVERY).await;
            }
        })
    }

    fn lets_in(&self) -> bool {
        let (began, calls) = &mut *self.second.lock().expect("no holder panics");
        if began.elapsed() >= Duration::from_secs(1) {
            (*began, *calls) = (Instant::now(), 0);
        }
        *calls += 1;
        *calls <= PROMPT_A_SECOND
    }
}
