//! Size and rate limits. Each identity has its own allowance. What all of them may use together
//! is bounded by [`super::triage`].

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use protocol::calls::{MAX_MESSAGE_BYTES, Method};
use protocol::{Admission, Error, Identity, Role};
use summary::MAX_SUMMARY_BYTES;
use tokio::sync::Semaphore;
use tokio::time::Instant;

const SMALL_REQUEST_BYTES: usize = 256 << 10;
const CALLS_AT_ONCE: usize = 16;

// A token bucket, which holds 20 seconds' worth.
const TOKENS_A_SECOND: f64 = 100.0;
const BURST_TOKENS: f64 = 2000.0;

// What one identity may put on the disks through one replica. Every cycle fills it up again.
const WRITES_A_SECOND: f64 = 1.0;
const BURST_WRITES: f64 = 4000.0;

/// Bytes that every replica would have to store.
pub enum Write {
    Entry(usize),
    Upload(usize),
}

/// Work whose size is known only as it is done, and so counts against the next calls.
pub enum Use {
    RequestBytes(usize),
    ReplyBytes(usize),
    RecordsSearched(usize),
}

#[derive(Default)]
pub struct Limits(Mutex<HashMap<Identity, Allowance>>);

struct Allowance {
    tokens: f64,
    writes: f64,
    /// The cycle for which `writes` was last filled up.
    cycle: u64,
    filled: Instant,
    calls: Arc<Semaphore>,
}

impl Limits {
    pub fn admit(&self, identity: &Identity, method: Method) -> Result<Admission, Error> {
        let max_bytes = match method {
            Method::Submit => MAX_SUMMARY_BYTES + SMALL_REQUEST_BYTES,
            Method::StorePiece | Method::Publish | Method::DeliverInputs => MAX_MESSAGE_BYTES,
            Method::Declare | Method::AddReadings => 2 * SMALL_REQUEST_BYTES,
            _ => SMALL_REQUEST_BYTES,
        };
        let permit = self.with_allowance(identity, |allowance| {
            let permit = allowance.calls.clone().try_acquire_owned().ok();
            // An area that keeps repeating a large upload must not pass for dead.
            let credit = if method == Method::Heartbeat {
                BURST_TOKENS
            } else {
                0.0
            };
            let permit = permit.filter(|_| allowance.tokens + credit > 0.0);
            let permit = permit.ok_or_else(|| Error::over_limit(identity))?;
            allowance.tokens -= cost(method);
            Ok::<_, Error>(permit)
        });
        let permit = permit.transpose()?;
        Ok(Admission {
            permit,
            ..Admission::up_to(max_bytes)
        })
    }

    pub fn charge(&self, identity: &Identity, used: Use) {
        let tokens = match used {
            Use::RequestBytes(count) => count as f64 / 10_000.0,
            Use::ReplyBytes(count) => count as f64 / 200_000.0,
            Use::RecordsSearched(count) => count as f64 / 2_000.0,
        };
        self.with_allowance(identity, |allowance| allowance.tokens -= tokens);
    }

    /// It counts what the ledger goes on to refuse too, and runs up no debt, so a withdrawal never
    /// has to wait for more than a few seconds.
    pub fn spend(&self, identity: &Identity, cycle: u64, write: Write) -> Result<(), Error> {
        let cost = match write {
            Write::Entry(bytes) => 1.0 + bytes as f64 / 500.0,
            Write::Upload(bytes) => bytes as f64 / 20_000.0,
        };
        let spent = self.with_allowance(identity, |allowance| {
            if allowance.cycle != cycle {
                (allowance.cycle, allowance.writes) = (cycle, BURST_WRITES);
            }
            if allowance.writes < cost {
                let over = format!("{identity} is over its limit of writes");
                return Err(Error::Unavailable(over));
            }
            allowance.writes -= cost;
            Ok(())
        });
        spent.unwrap_or(Ok(()))
    }

    /// `None` for the roles that run the exchange, which must never be held back.
    fn with_allowance<T>(
        &self,
        identity: &Identity,
        spend: impl FnOnce(&mut Allowance) -> T,
    ) -> Option<T> {
        if matches!(identity.role, Role::Admin | Role::Scheduler) {
            return None;
        }
        let now = Instant::now();
        let mut all = self.0.lock().expect("no holder panics");
        let allowance = all.entry(identity.clone()).or_insert_with(|| Allowance {
            tokens: BURST_TOKENS,
            writes: BURST_WRITES,
            cycle: 0,
            filled: now,
            calls: Arc::new(Semaphore::new(CALLS_AT_ONCE)),
        });
        let seconds = (now - allowance.filled).as_secs_f64();
        allowance.tokens = (allowance.tokens + seconds * TOKENS_A_SECOND).min(BURST_TOKENS);
        allowance.writes = (allowance.writes + seconds * WRITES_A_SECOND).min(BURST_WRITES);
        allowance.filled = now;
        Some(spend(allowance))
    }
}

/// Writes cost every replica a sync, and these reads can be large.
fn cost(method: Method) -> f64 {
    use Method::*;
    match method {
        Ping | Heartbeat | ListRevocations | Watch | WatchFleet | Receive | ReadSetpoints
        | SendPlan | AwaitDraft => 1.0,
        _ => 10.0,
    }
}

#[test]
fn uploads_that_use_up_an_allowance_stop_no_heartbeat() {
    let (limits, area) = (Limits::default(), Identity::new(Role::Area, "a"));
    while limits.admit(&area, Method::Submit).is_ok() {
        limits.charge(&area, Use::RequestBytes(MAX_SUMMARY_BYTES));
    }
    assert!(limits.admit(&area, Method::Heartbeat).is_ok());
    assert!((0..10_000).any(|_| limits.admit(&area, Method::Heartbeat).is_err()));
}
