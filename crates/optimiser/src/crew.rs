//! Threads for thousands of phases that each last under a millisecond.
//!
//! A work-stealing pool sleeps between such phases, and waking it took longer than the work. These
//! threads wait by spinning, and each returns to the same items, which are still in its cache. A
//! phase ends when its items are done, so a thread that the system has set aside holds up nothing.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Mutex, RwLock, TryLockError};

/// After this many looks, a waiting thread offers its core to others between looks.
const SPINS: usize = 2_000;

/// Takes the number of the thread that runs it.
type Job<'a> = &'a (dyn Fn(usize) + Sync);

pub struct Crew {
    size: usize,
    /// Threads hold the read lock while they run it.
    job: RwLock<Option<Job<'static>>>,
    phase: AtomicUsize,
    is_dismissed: AtomicBool,
}

/// The next unclaimed item of one thread's share, on a cache line of its own.
#[repr(align(128))]
struct Cursor(AtomicUsize);

/// Runs on every way out of a scope, a panic included.
struct OnExit<F: FnMut()>(F);

impl<F: FnMut()> Drop for OnExit<F> {
    fn drop(&mut self) {
        (self.0)();
    }
}

impl Crew {
    /// The calling thread is one of the `size`.
    pub fn with<T>(size: usize, work: impl FnOnce(&Crew) -> T) -> T {
        let crew = &Self {
            size: size.max(1),
            job: RwLock::new(None),
            phase: AtomicUsize::new(0),
            is_dismissed: AtomicBool::new(false),
        };
        std::thread::scope(|scope| {
            let _dismiss = OnExit(|| crew.is_dismissed.store(true, Release));
            for number in 1..crew.size {
                scope.spawn(move || crew.serve(number));
            }
            work(crew)
        })
    }

    /// The results are in the items' order. `work` must not use the crew itself.
    pub fn map<T: Send, R: Send>(
        &self,
        items: impl IntoIterator<Item = T>,
        work: impl Fn(T) -> R + Sync,
    ) -> Vec<R> {
        let slots: Vec<_> = items
            .into_iter()
            .map(|item| Mutex::new((Some(item), None)))
            .collect();
        let first = |share: usize| share * slots.len() / self.size;
        let cursors: Vec<_> = (0..self.size)
            .map(|share| Cursor(first(share).into()))
            .collect();
        self.run(&|number| {
            for share in (number..self.size).chain(0..number) {
                let (Cursor(cursor), end) = (&cursors[share], first(share + 1));
                let claim = |index| (index < end).then_some(index + 1);
                while let Ok(index) = cursor.fetch_update(Relaxed, Relaxed, claim) {
                    let mut slot = slots[index].lock().expect("each item is claimed once");
                    slot.1 = slot.0.take().map(&work);
                }
            }
        });
        let results = slots.into_iter().map(|slot| slot.into_inner().ok()?.1);
        results
            .collect::<Option<_>>()
            .expect("a thread of the crew panicked")
    }

    fn run(&self, job: Job) {
        // SAFETY: other threads reach the job only through the lock, and only while they hold it.
        // `_withdraw` takes it out under the write lock before this function returns or unwinds.
        #[allow(unsafe_code)]
        let unbounded = unsafe { std::mem::transmute::<Job, Job<'static>>(job) };
        let _withdraw = OnExit(|| self.post(None));
        self.post(Some(unbounded));
        self.phase.fetch_add(1, Release);
        job(0);
    }

    fn post(&self, job: Option<Job<'static>>) {
        let mut posted = wait_for(|| match self.job.try_write() {
            Ok(guard) => Some(guard),
            Err(TryLockError::Poisoned(poisoned)) => Some(poisoned.into_inner()),
            Err(TryLockError::WouldBlock) => None,
        });
        *posted = job;
    }

    fn serve(&self, number: usize) {
        let mut seen = 0;
        loop {
            let has_news = || self.phase.load(Acquire) != seen || self.is_dismissed.load(Acquire);
            wait_for(|| has_news().then_some(()));
            if self.is_dismissed.load(Acquire) {
                return;
            }
            seen = self.phase.load(Acquire);
            if let Ok(posted) = self.job.try_read() {
                posted.inspect(|job| job(number));
            }
        }
    }
}

fn wait_for<T>(mut look: impl FnMut() -> Option<T>) -> T {
    let mut looks = 0;
    loop {
        match look() {
            Some(found) => return found,
            None if looks < SPINS => std::hint::spin_loop(),
            None => std::thread::yield_now(),
        }
        looks += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_item_is_worked_on_once_in_every_phase() {
        Crew::with(5, |crew| {
            for count in (0..40).cycle().take(2_000) {
                let mut items = vec![1; count];
                let indices = crew.map(items.iter_mut().enumerate(), |(index, item)| {
                    *item += 1;
                    index
                });
                assert_eq!((indices, items), ((0..count).collect(), vec![2; count]));
            }
        });
    }

    #[test]
    #[should_panic]
    fn a_panic_on_any_thread_reaches_the_caller() {
        Crew::with(4, |crew| crew.map(0..100, |index| assert_ne!(index, 60)));
    }
}
