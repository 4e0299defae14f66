//! Work that uses only the cores that no solve wants.
//!
//! A low priority isn't enough. Such work would still run in every short gap of a solve, and on the other thread of each of
//! its cores, and push the solve's data out of the caches. So it sleeps while the cores are claimed.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use optimiser::{Haste, Hurry};

/// This process's.
pub static CORES: Cores = Cores::new(Duration::from_mins(5));

const LOOK_EVERY: Duration = Duration::from_millis(100);

pub struct Cores {
    claims: AtomicUsize,
    /// Work that is older no longer waits, or rehearsals that never pause would keep it from ending within a cycle.
    patience: Duration,
}

/// Ends when it is dropped.
pub struct Claim<'a>(&'a Cores);

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.0.claims.fetch_sub(1, Relaxed);
    }
}

impl Cores {
    const fn new(patience: Duration) -> Self {
        let claims = AtomicUsize::new(0);
        Self { claims, patience }
    }

    pub fn claim(&self) -> Claim<'_> {
        self.claims.fetch_add(1, Relaxed);
        Claim(self)
    }

    /// The work gives way whenever it asks about its haste.
    /// It has a thread of its own, since that can't have its priority back. Threads that it starts have the same.
    pub fn in_spare_time<T: Send>(&self, haste: Hurry, work: impl FnOnce(Hurry) -> T + Send) -> T {
        let began = Instant::now();
        let must_wait = || self.claims.load(Relaxed) > 0 && began.elapsed() < self.patience;
        let in_turn = || {
            while must_wait() && haste() < Haste::Cancelled {
                std::thread::sleep(LOOK_EVERY);
            }
            haste()
        };
        let humbly = || {
            _ = rustix::process::nice(19);
            in_turn();
            work(&in_turn)
        };
        std::thread::scope(|scope| scope.spawn(humbly).join())
            .unwrap_or_else(|it| std::panic::resume_unwind(it))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    #[test]
    fn work_goes_on_only_once_the_claim_has_ended() {
        let cores = Cores::new(Duration::MAX);
        let (claim, looks) = (Mutex::new(None), AtomicUsize::new(0));
        let haste = || {
            if looks.fetch_add(1, Relaxed) == 3 {
                *claim.lock().unwrap() = None;
            }
            Haste::None
        };
        cores.in_spare_time(&haste, |haste| {
            *claim.lock().unwrap() = Some(cores.claim());
            haste();
            assert!(claim.lock().unwrap().is_none());
        });
    }

    #[test]
    fn a_claim_holds_up_neither_cancelled_work_nor_old_work() {
        for (patience, haste) in [
            (Duration::MAX, Haste::Cancelled),
            (Duration::ZERO, Haste::None),
        ] {
            let cores = Cores::new(patience);
            let _claim = cores.claim();
            assert!(cores.in_spare_time(&|| haste, |it| it()) == haste);
        }
    }
}
