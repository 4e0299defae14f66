//! Two copies of an area. The active one ships its journal, inputs and proofs to the one that waits, whose
//! takeover is then no more than a restart on a disk that may be a little old.
//!
//! Only the registry makes a copy active. Nothing that is lost or late on this link can make an output
//! unsafe: it only lengthens a gap. See `journal/standby.md`.

mod handover;
mod messages;
#[cfg(test)]
mod model;
mod receiver;
mod sender;
mod shelves;

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

pub use handover::hand_over;
use messages::{Freshness, Request};
pub use messages::{Remote, Role};

use super::record::{Entry, Record};
use super::{Now, lock};

/// How long the other copy gets to say how it stands.
const ANSWER: Duration = Duration::from_millis(700);
/// How long an answer from the registry shows that a copy could take over, and tokens that it was given last.
const RECENT: Duration = Duration::from_secs(4);
/// Past this many unsent entries, the whole record is sent instead.
const MOST_UNSENT: usize = 1000;

pub struct Pair {
    other: Remote,
    /// Whether it began on a journal that was copied or damaged, so that there may have been a newer one.
    is_behind: bool,
    pub role: watch::Sender<Role>,
    /// When the registry last answered this copy's wish to run the area.
    answered_at: Mutex<Option<Instant>>,
    /// The tokens with which the other copy last gave way.
    given: Mutex<Option<(Instant, Vec<u64>)>>,
    pub was_given_way: Notify,
    /// The record, and the entries since the last update, unless those have been given up.
    outbox: watch::Sender<(Record, Option<Vec<Entry>>)>,
    /// Change when there may be more to ship.
    pub proofs: watch::Sender<()>,
    pub archive: watch::Sender<()>,
    /// By what it lacks: since when the standby has, and why.
    lags: Mutex<BTreeMap<&'static str, (Instant, String)>>,
    is_other_cut_off: AtomicBool,
    /// When this copy began, was last active, or last got an update, by the boot clock.
    updated_at: Mutex<Duration>,
    pub mirror: Mutex<receiver::Mirror>,
    stock: Mutex<shelves::Stock>,
}

impl Pair {
    pub fn new(other: Remote, record: &Record, is_behind: bool, now: Now) -> Self {
        Self {
            other,
            is_behind,
            role: watch::Sender::new(Role::Unknown),
            answered_at: Mutex::default(),
            given: Mutex::default(),
            was_given_way: Notify::new(),
            outbox: watch::Sender::new((record.clone(), None)),
            proofs: watch::Sender::default(),
            archive: watch::Sender::default(),
            lags: Mutex::default(),
            is_other_cut_off: false.into(),
            updated_at: now.steady.into(),
            mirror: receiver::Mirror::new(now.files, !is_behind && record.writer > 0).into(),
            stock: Mutex::default(),
        }
    }

    /// Takes the `entries` that have led to `record`. It waits for nothing.
    pub fn note(&self, entries: &[Entry], record: &Record) {
        self.outbox.send_modify(|(own, unsent)| {
            *own = record.clone();
            unsent.take_if(|it| it.len() > MOST_UNSENT);
            if let Some(unsent) = unsent {
                unsent.extend_from_slice(entries);
            }
        });
    }

    fn freshness(&self) -> Freshness {
        let record = &self.outbox.borrow().0;
        let cycle = record.orders.last().map_or(0, |it| it.cycle);
        (record.writer, cycle, record.quota, record.active)
    }

    /// As [`crate::agent::Site::confer`]. A copy that comes back on an old or empty disk lets the other go first.
    pub async fn confer(
        &self,
        previous: u64,
        mut tokens: Vec<u64>,
        has_inputs: bool,
    ) -> Result<Vec<u64>, &'static str> {
        *lock(&self.answered_at) = Some(Instant::now());
        self.role.send_replace(Role::Waiting { behind: previous });
        if !has_inputs {
            return Err("its folder has no area.toml");
        }
        if let Some((_, given)) = lock(&self.given).take_if(|it| it.0.elapsed() < RECENT) {
            return Ok(given);
        }
        // Freshness counts no inputs, so a tie doesn't clear a restored disk.
        let is_suspect = self.is_behind && !tokens.is_empty();
        let goes_first =
            |other: Freshness| other > self.freshness() || is_suspect && other == self.freshness();
        match timeout(ANSWER, self.other.ask()).await {
            Ok(Ok(other)) if other.is_candidate && goes_first(other.freshness) => {
                if !tokens.is_empty() {
                    _ = timeout(ANSWER, self.other.call::<()>(Request::GiveWay(tokens))).await;
                }
                return Err("the other copy has the newer state");
            }
            Ok(Ok(other)) if is_suspect && goes_first(other.freshness) => tokens.clear(),
            // This disk is a clone of the active copy's.
            Ok(Ok(other)) => {
                tokens.retain(
                    |own| !matches!(other.role, Role::Active { token, .. } if token == *own),
                );
            }
            _ if is_suspect => tokens.clear(),
            _ => {}
        }
        Ok(tokens)
    }
}
