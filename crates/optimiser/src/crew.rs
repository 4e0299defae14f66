//! Threads for thousands of phases that each last under a millisecond.
//!
//! A work-stealing pool sleeps between such phases, and waking it took longer than the work. These
//! threads spin through a short wait, and each returns to the same items, which are still in its
//! cache. A phase ends when its items are done, so it waits for no thread that has not begun one.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Condvar, Mutex, PoisonError, RwLock};
use std::time::{Duration, Instant};

/// A thread that has waited this long sleeps: on a busy machine, what it waits for needs its core.
const PATIENCE: Duration = Duration::from_micros(200);
/// The phase after the last.
const DISMISSED: usize = usize::MAX;

/// Takes the number of the thread that runs it.
type Job<'a> = &'a (dyn Fn(usize) + Sync);

pub struct Crew {
    size: usize,
    /// Threads hold the read lock while they run it.
    job: RwLock<Option<Job<'static>>>,
    phase: AtomicUsize,
    sleepers: Mutex<usize>,
    bell: Condvar,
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
            sleepers: Mutex::new(0),
            bell: Condvar::new(),
        };
        std::thread::scope(|scope| {
            let _dismiss = OnExit(|| crew.announce(DISMISSED));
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
        self.announce(self.phase.load(Relaxed) + 1);
        job(0);
    }

    fn post(&self, job: Option<Job<'static>>) {
        let posted = spin(|| self.job.try_write().ok());
        *posted.unwrap_or_else(|| self.job.write().unwrap_or_else(PoisonError::into_inner)) = job;
    }

    fn announce(&self, phase: usize) {
        self.phase.store(phase, Release);
        let sleepers = self.sleepers.lock().expect("no holder panics");
        if *sleepers > 0 {
            self.bell.notify_all();
        }
    }

    fn serve(&self, number: usize) {
        let mut seen = 0;
        loop {
            seen = self.next_phase(seen);
            if seen == DISMISSED {
                return;
            }
            if let Ok(posted) = self.job.try_read() {
                posted.inspect(|job| job(number));
            }
        }
    }

    fn next_phase(&self, seen: usize) -> usize {
        let news = || Some(self.phase.load(Acquire)).filter(|&phase| phase != seen);
        spin(news).unwrap_or_else(|| {
            let mut sleepers = self.sleepers.lock().expect("no holder panics");
            *sleepers += 1;
            let woken = self.bell.wait_while(sleepers, |_| news().is_none());
            *woken.expect("no holder panics") -= 1;
            self.phase.load(Acquire)
        })
    }
}

/// Looks until it finds something, or its patience runs out.
fn spin<T>(mut look: impl FnMut() -> Option<T>) -> Option<T> {
    let started = Instant::now();
    loop {
        let found = look();
        if found.is_some() || started.elapsed() > PATIENCE {
            return found;
        }
        std::hint::spin_loop();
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
