//! When a summary's threads may work: each in its turn, and until the summary is abandoned.

use std::cell::RefCell;
use std::ops::ControlFlow;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use station::Urgency;
use summariser::{Cause, Error};

use super::effort::Effort;
use crate::runner::lock;
use crate::turns::{Claim, LEASE};

/// How long a thread works between looks at the board.
pub const STRETCH: Duration = Duration::from_millis(10);
/// By then the other areas of a storm are on the board, so a core that looks spare is.
const SPREAD_AFTER: Duration = Duration::from_millis(200);
/// A thread with less than this to do gets no help. Another needs as much memory again, and starts cold.
const SLOW_RUN: Duration = Duration::from_millis(500);
/// The same for a process's first summary. Areas that start together come to the board over seconds,
/// and those there first would all take threads, whose memory they then keep.
const SLOW_FIRST_RUN: Duration = Duration::from_secs(4);
/// A summary that is this many times slower than the mean aims to end this many times sooner than the
/// rest. Its pace is hard to foresee, and threads that join late find no legs left to share.
const OUTLIER: u32 = 3;
/// A walk seldom has legs for more.
const MOST_THREADS: usize = 8;
/// A full summary with no more periods than this left to prove is too quick to need a coarse one.
pub const SHORT_RUN: usize = 16;

thread_local! {
    /// A summary's threads end with it, and that gives up their places.
    static TURN: RefCell<Option<Turn>> = const { RefCell::new(None) };
}

struct Turn {
    claim: Claim,
    /// When it last went back to work.
    resumed: Option<Instant>,
    task: Task,
}

#[derive(Clone, Copy, PartialEq)]
enum Task {
    /// A coarse summary needs it too, if there is to be one.
    SetUp,
    Coarse,
    Full,
}

/// What a summary may count on.
#[derive(Clone, Copy)]
pub struct Outlook {
    /// Until then the input is likely to change again.
    pub restless_until: Instant,
    /// How long the full summary may take, if a coarse one is to be made otherwise.
    pub allowed: Option<Duration>,
    /// What a coarse one took of late, with its set-up.
    pub coarse_takes: Option<Duration>,
    /// The number of threads, unless it is to take as many as it needs.
    pub threads: Option<usize>,
}

pub struct Pace<'a> {
    /// Each thread's place is just behind this one.
    place: Claim,
    places: AtomicUsize,
    outlook: Outlook,
    asked: Instant,
    is_abandoned: &'a (dyn Fn() -> bool + Sync),
    pub effort: Mutex<Effort>,
    /// Why each period was proved.
    pub causes: Mutex<Vec<Cause>>,
    /// How many threads share the full summary.
    threads: AtomicUsize,
    /// The time for which the set-up and the coarse summary have had a core.
    pub on_coarse: Mutex<Duration>,
    /// Whether the full summary stands in for it.
    is_stopgap: AtomicBool,
    is_refining: AtomicBool,
    is_over: AtomicBool,
}

impl<'a> Pace<'a> {
    pub fn new(
        place: Claim,
        effort: Effort,
        outlook: Outlook,
        is_abandoned: &'a (dyn Fn() -> bool + Sync),
    ) -> Self {
        Self {
            place,
            places: 0.into(),
            outlook,
            asked: Instant::now(),
            is_abandoned,
            effort: effort.into(),
            causes: Mutex::default(),
            threads: outlook.threads.unwrap_or(1).into(),
            on_coarse: Mutex::default(),
            is_stopgap: false.into(),
            is_refining: false.into(),
            is_over: false.into(),
        }
    }

    /// Whether the full summary, with its wait for a core, looks like taking longer than is allowed.
    fn is_late(&self) -> bool {
        let is_too_slow = |allowed| {
            let ahead = self.place.queue(Urgency::FirstSummary) + self.time_left();
            ahead.max(self.asked.elapsed()) > allowed
        };
        let left = lock(&self.effort).left;
        left > SHORT_RUN && self.outlook.allowed.is_some_and(is_too_slow)
    }

    /// Whether it is late, and a coarse summary would come sooner. If none would, the full one has its turn.
    /// Sparing more of them delays a storm's other first summaries: see `journal/a-storms-summaries.md`.
    pub fn needs_coarse(&self) -> bool {
        if !self.is_late() {
            return false;
        }
        let takes = lock(&self.effort).at_least();
        let is_quick = (self.outlook.coarse_takes).is_some_and(|it| takes <= it);
        self.is_stopgap.store(is_quick, Relaxed);
        !is_quick
    }

    /// Whether a coarse summary is worth a thread of its own, so that the full one can take an idle core meanwhile.
    pub fn has_slow_coarse(&self) -> bool {
        let is_slow = (self.outlook.coarse_takes).is_some_and(|it| it > SLOW_RUN);
        is_slow && self.outlook.threads.is_none()
    }

    /// For each of its threads.
    fn time_left(&self) -> Duration {
        lock(&self.effort).time_left() / self.threads.load(Relaxed) as u32
    }

    /// Call on the thread that has the set-up to do.
    pub fn set_up(&self) {
        self.take_up(Task::SetUp);
    }

    /// Ends the set-up, which has left so many periods to prove.
    pub fn open(&self, periods: usize) {
        self.take_up(Task::Full);
        lock(&self.effort).open(periods);
    }

    /// Makes the coarse summary on this thread. From now on, the full one lets every area that has
    /// no summary go first.
    pub fn coarsely<T>(&self, work: impl FnOnce() -> T) -> T {
        self.is_refining.store(true, Relaxed);
        self.take_up(Task::Coarse);
        let done = work();
        self.take_up(Task::Full);
        done
    }

    /// None could be made, so the area still has no summary.
    pub fn lacks_coarse(&self) {
        self.is_refining.store(false, Relaxed);
    }

    fn take_up(&self, task: Task) {
        self.with_turn(|turn| {
            self.pause(turn);
            turn.task = task;
        });
    }

    /// Books the time since it resumed. A longer time than a lease was not all spent working.
    fn pause(&self, turn: &mut Turn) {
        let Some(resumed) = turn.resumed.take() else {
            return;
        };
        let worked = resumed.elapsed().min(LEASE);
        if turn.task != Task::Full {
            *lock(&self.on_coarse) += worked;
        }
        if turn.task != Task::Coarse {
            lock(&self.effort).worked += worked;
        }
    }

    /// Ends whatever work is left.
    pub fn end(&self) {
        self.is_over.store(true, Relaxed);
    }

    /// Blocks until this thread may work again.
    pub fn await_turn(&self) -> Result<(), Error> {
        self.with_turn(|turn| {
            while !self.is_over.load(Relaxed) {
                if turn.resumed.is_some_and(|at| at.elapsed() < STRETCH) {
                    return Ok(());
                }
                self.pause(turn);
                if (self.is_abandoned)() {
                    break;
                }
                turn.claim.work = self.time_left();
                match turn.claim.renew(self.urgency(turn.task)) {
                    true => turn.resumed = Some(Instant::now()),
                    false => turn.claim.nap(),
                }
            }
            Err(Error::Cancelled)
        })
    }

    fn urgency(&self, task: Task) -> Urgency {
        match task {
            _ if Instant::now() < self.outlook.restless_until => Urgency::Speculation,
            Task::Coarse => Urgency::Stopgap,
            Task::SetUp if self.is_late() => Urgency::Stopgap,
            _ if self.is_stopgap.load(Relaxed) => Urgency::Stopgap,
            _ if self.is_refining.load(Relaxed) => Urgency::Refinement,
            _ => Urgency::FirstSummary,
        }
    }

    fn with_turn<T>(&self, work: impl FnOnce(&mut Turn) -> T) -> T {
        let new = || Turn {
            claim: self.place.behind(self.places.fetch_add(1, Relaxed)),
            resumed: None,
            task: Task::Full,
        };
        TURN.with_borrow_mut(|turn| work(turn.get_or_insert_with(new)))
    }
}

impl summariser::Progress for Pace<'_> {
    fn step(&self, periods_done: usize, periods: usize) -> ControlFlow<()> {
        lock(&self.effort).note_left(periods.saturating_sub(periods_done));
        match self.await_turn() {
            Ok(()) => ControlFlow::Continue(()),
            Err(_) => ControlFlow::Break(()),
        }
    }

    fn is_awaited(&self) -> bool {
        true
    }

    fn proves(&self, cause: Cause) {
        lock(&self.causes).push(cause);
    }

    fn rest(&self) {
        self.with_turn(|turn| {
            self.pause(turn);
            turn.claim.withdraw();
        });
    }

    /// A summary takes another thread if it would otherwise clearly outlast the rest of the machine's work.
    fn has_spare_core(&self) -> bool {
        let settled = (self.asked + SPREAD_AFTER).max(self.outlook.restless_until);
        let (left, board) = (self.time_left(), self.place.board);
        let is_first = lock(&self.effort).is_first;
        let may_be_last = |backlog: Duration| {
            left > backlog * 9 / 8 || left > (backlog / OUTLIER).max(board.mean_work() * OUTLIER)
        };
        let is_wanted = self.outlook.threads.is_none()
            && Instant::now() >= settled
            && left > if is_first { SLOW_FIRST_RUN } else { SLOW_RUN }
            && board.backlog().is_some_and(may_be_last);
        let most = MOST_THREADS.min(board.cores);
        let more = |threads| (threads < most).then_some(threads + 1);
        is_wanted && self.threads.fetch_update(Relaxed, Relaxed, more).is_ok()
    }
}

#[cfg(test)]
mod tests;
