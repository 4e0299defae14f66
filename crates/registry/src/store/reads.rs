//! Turns to read the disk, and whether it is getting on with them.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// Fewer than the threads for the disk, so that a sync never waits for one behind reads.
pub const READS_AT_ONCE: usize = 24;
/// A disk that has reads, and ends none in this time, has stalled.
pub const STALL: Duration = Duration::from_millis(100);
/// A disk that does get on is given so many such spells.
const MOST_SPELLS: usize = 10;

pub struct Reads {
    turns: Arc<Semaphore>,
    begun: AtomicUsize,
    ended: AtomicUsize,
}

/// The read has ended when this is dropped.
pub struct Read {
    all: Arc<Reads>,
    _turn: Option<OwnedSemaphorePermit>,
}

impl Reads {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            turns: Semaphore::new(READS_AT_ONCE).into(),
            begun: AtomicUsize::new(0),
            ended: AtomicUsize::new(0),
        })
    }

    pub async fn begin(self: &Arc<Self>) -> Read {
        let (all, _turn) = (self.clone(), self.turns.clone().acquire_owned().await.ok());
        self.begun.fetch_add(1, Relaxed);
        Read { all, _turn }
    }

    /// To wait behind other reads, or behind the replica's other work, is no stall.
    pub async fn unless_stalled<T>(&self, read: impl Future<Output = T>) -> Option<T> {
        let mut read = pin!(read);
        for _ in 0..MOST_SPELLS {
            let ended = self.ended.load(Relaxed);
            if let Ok(found) = timeout(STALL, &mut read).await {
                return Some(found);
            }
            if self.ended.load(Relaxed) == ended && self.begun.load(Relaxed) > ended {
                break;
            }
        }
        None
    }
}

impl Drop for Read {
    fn drop(&mut self) {
        self.all.ended.fetch_add(1, Relaxed);
    }
}
