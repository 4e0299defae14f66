//! Gets an answer out by the deadline, even if its solve can't be hurried enough.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, RwLock, Weak};
use std::time::{Duration, Instant};

use optimiser::{Haste, Hurry};
use tokio::sync::oneshot;

use crate::clock::SOLVES_IN_TIME;

/// In quarters of the time to the deadline: when the stopgap's solve begins, how long that has
/// before it hurries, and when its answer is sent.
const STOPGAP_START: f64 = 1.5;
const STOPGAP_TIME: f64 = 0.4;
const LAST_CALL: f64 = 3.6;
/// An answer may still have to be amended. On slow cores, that is left this share of what the rough stopgap took.
const TO_AMEND: f64 = 0.5;
/// The stopgap begins sooner if that is needed to leave this multiple of what the last rough one took.
const ROUGH_ROOM: f64 = 2.0;

/// So long after its start, the solve leaves its cores to the rough stopgap until that is ready.
const GIVING_WAY: f64 = 0.5;

/// Summaries that haven't arrived by then are done without, which leaves time to prepare the rest and solve.
const LAST_FETCH: f64 = 2.0;

/// They are made in this order, and the last that is ready is sent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stopgap {
    /// With every area on plan.
    Rough,
    /// As if no contingency were listed.
    Unguarded,
}

/// A solve's time. It runs from the gate, so whatever holds up one that began ahead takes none of it.
pub struct Allowance {
    /// Its start, and a quarter of its length.
    running: OnceLock<(Instant, Duration)>,
    /// Until then, an answer waits for a search.
    patient_until: Instant,
    /// How long the last rough stopgap took, of any solve.
    last_rough: Arc<Mutex<Duration>>,
}

impl Allowance {
    pub fn new(patient_until: Instant, last_rough: Arc<Mutex<Duration>>) -> Self {
        Self {
            running: OnceLock::new(),
            patient_until,
            last_rough,
        }
    }

    pub fn start(&self, at: Instant, quarter: Duration) {
        self.running.get_or_init(|| (at, quarter));
    }

    pub async fn until_too_late_to_fetch(&self) {
        while !self.left(LAST_FETCH).is_zero() {
            tokio::time::sleep(self.left(LAST_FETCH)).await;
        }
    }

    /// Until so many quarters have gone. Before the gate, until it is worth asking again.
    fn left(&self, quarters: f64) -> Duration {
        let left = |&(at, quarter): &(Instant, Duration)| {
            quarter.mul_f64(quarters).saturating_sub(at.elapsed())
        };
        self.running.get().map_or(Duration::from_millis(20), left)
    }

    /// In quarters: `latest`, or sooner if that would leave less than `needed`.
    fn leaving(&self, needed: Duration, latest: f64) -> f64 {
        let needed = (self.running.get()).map_or(0.0, |it| needed.div_duration_f64(it.1));
        latest.min((f64::from(SOLVES_IN_TIME) - needed).max(0.0))
    }

    fn last_call(&self, rough_took: Duration) -> f64 {
        self.leaving(rough_took.mul_f64(TO_AMEND), LAST_CALL)
    }

    fn last_rough(&self) -> MutexGuard<'_, Duration> {
        self.last_rough.lock().expect("no holder panics")
    }

    /// For work that begins `after` so many quarters, and hurries after `own` more.
    fn haste(&self, after: f64, own: f64) -> Haste {
        self.running.get().map_or(Haste::None, |&(at, quarter)| {
            Haste::after(
                (at + quarter.mul_f64(after)).elapsed(),
                quarter.mul_f64(own),
            )
        })
    }
}

/// The solve hurries after a quarter of its allowance. If it takes long, a `stopgap` is made ready beside it.
///
/// If haste cut short a search for less violation, or a large grid put it off, a second solve makes it. The first
/// answer waits a while for that. The search goes on even then, so that the next gate's solve has its leads.
pub fn solve_in_time<T: Send>(
    solve: impl Fn(Hurry) -> T,
    stopgap: impl Fn(Stopgap, Hurry) -> Option<T> + Sync,
    is_unfinished: impl Fn(&T, bool) -> bool,
    better: impl FnOnce(T, T) -> T + Send,
    allowance: &Allowance,
    sender: oneshot::Sender<T>,
    is_latest: &Weak<()>,
) {
    if sender.is_closed() {
        return;
    }
    let sender = RwLock::new(Some(sender));
    let haste = &|after, own| match &*sender.read().expect("no holder panics") {
        Some(it) if !it.is_closed() => allowance.haste(after, own),
        _ => Haste::Cancelled,
    };
    let send = &|answer| {
        let first = sender.write().expect("no holder panics").take();
        first.map(|it| it.send(answer)).is_some()
    };
    let (stopgap, rough_took) = (&stopgap, &OnceLock::new());
    let rough_needs = allowance.last_rough().mul_f64(ROUGH_ROOM);
    let stopgap_start = &|| allowance.leaving(rough_needs, STOPGAP_START);
    let unfinished = std::thread::scope(|scope| {
        let (_running, ended) = channel::<()>();
        scope.spawn(move || {
            let lasts_until = |quarters: &dyn Fn() -> f64| {
                let left = || allowance.left(quarters());
                while ended.recv_timeout(left()) == Err(RecvTimeoutError::Timeout) {
                    if left().is_zero() {
                        return true;
                    }
                }
                false
            };
            if !lasts_until(stopgap_start) {
                return;
            }
            let (ready, made) = channel();
            scope.spawn(move || {
                let own_haste = || haste(stopgap_start(), STOPGAP_TIME);
                let began = Instant::now();
                let kinds = [Stopgap::Rough, Stopgap::Unguarded].into_iter();
                for kind in kinds.take_while(|_| own_haste() < Haste::Cancelled) {
                    // The solve must not wait for one that has crashed.
                    let answer = catch_unwind(AssertUnwindSafe(|| stopgap(kind, &own_haste)));
                    answer.ok().flatten().map(|it| ready.send(it));
                    _ = rough_took.set(began.elapsed());
                }
                _ = rough_took.set(began.elapsed());
            });
            let took = *rough_took.wait();
            *allowance.last_rough() = took;
            if lasts_until(&|| allowance.last_call(took)) {
                made.try_iter()
                    .last()
                    .or_else(|| made.recv().ok())
                    .map(send);
            }
        });
        let answer = solve(&|| {
            if allowance.left(stopgap_start() + GIVING_WAY).is_zero() {
                rough_took.wait();
            }
            haste(0.0, 1.0)
        });
        let was_hurried = allowance.left(1.0).is_zero();
        let goes_on = is_unfinished(&answer, was_hurried) && haste(0.0, 1.0) < Haste::Cancelled;
        let mut held = Some(answer);
        held.take_if(|_| was_hurried || !goes_on).map(send);
        goes_on.then_some(held)
    });
    let until_next = || match is_latest.strong_count() {
        0 => Haste::Cancelled,
        _ => Haste::None,
    };
    let Some(held) = unfinished else {
        return;
    };
    std::thread::scope(|scope| {
        let (searched, found) = channel();
        scope.spawn(move || {
            let first = held?;
            Some(send(
                match found.recv_timeout(allowance.patient_until - Instant::now()) {
                    Ok(second) => better(first, second),
                    Err(_) => first,
                },
            ))
        });
        let second = (until_next() == Haste::None).then(|| solve(&until_next));
        second
            .filter(|_| until_next() == Haste::None)
            .map(|it| searched.send(it));
    });
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use super::*;

    fn from_now(quarter: Duration) -> Allowance {
        let allowance = Allowance::new(Instant::now() + quarter, Arc::default());
        allowance.start(Instant::now(), quarter);
        allowance
    }

    /// Each solve's haste at its start, and once the next job has begun, which is during the second.
    fn hastes(is_violating: bool, time: Duration) -> Vec<Haste> {
        let (latest, seen) = (RefCell::new(Arc::new(())), RefCell::new(Vec::new()));
        let (sender, result) = oneshot::channel();
        let solve = |haste: Hurry| {
            seen.borrow_mut().push(haste());
            if !result.is_empty() {
                latest.take();
                seen.borrow_mut().push(haste());
            }
        };
        let is_latest = Arc::downgrade(&latest.borrow());
        solve_in_time(
            solve,
            |_, _| None,
            |(), was_hurried| is_violating && was_hurried,
            |(), ()| (),
            &from_now(time),
            sender,
            &is_latest,
        );
        seen.into_inner()
    }

    #[test]
    fn only_a_hurried_violation_is_searched_on_after_its_answer_and_until_the_next_solve() {
        use Haste::{Cancelled, None, Overdue};
        assert_eq!(hastes(true, Duration::ZERO), [Overdue, None, Cancelled]);
        assert_eq!(hastes(false, Duration::ZERO), [Overdue]);
        assert_eq!(hastes(true, Duration::from_secs(3600)), [None]);
    }

    #[test]
    fn an_answer_waits_for_its_search_but_only_until_it_would_hurry() {
        for (time_ms, is_endless, sent) in [(3_600_000, false, 2), (500, true, 1)] {
            let (latest, count) = (Arc::new(()), Cell::new(0));
            let (sender, mut result) = oneshot::channel();
            let solve = |_: Hurry| {
                count.update(|it| it + 1);
                while is_endless && count.get() == 2 && result.is_empty() {
                    std::thread::sleep(Duration::from_millis(1));
                }
                count.get()
            };
            let time = &from_now(Duration::from_millis(time_ms));
            solve_in_time(
                solve,
                |_, _| None,
                |_, _| true,
                i32::max,
                time,
                sender,
                &Arc::downgrade(&latest),
            );
            assert_eq!(result.try_recv(), Ok(sent));
        }
    }

    #[test]
    fn time_before_the_gate_brings_no_haste_and_no_stopgap() {
        let (sender, mut result) = oneshot::channel();
        let allowance = &Allowance::new(Instant::now(), Arc::default());
        let held_up = |haste: Hurry| {
            std::thread::sleep(Duration::from_millis(100));
            let before = haste();
            allowance.start(Instant::now(), Duration::from_secs(3600));
            Some([before, haste()])
        };
        solve_in_time(
            held_up,
            |_, _| Some(None),
            |_, _| false,
            |first, _| first,
            allowance,
            sender,
            &Weak::new(),
        );
        assert_eq!(result.try_recv(), Ok(Some([Haste::None; 2])));
    }

    #[test]
    fn a_slow_stopgap_is_sent_early_enough_to_be_amended() {
        let allowance = from_now(Duration::from_secs(10));
        let calls = [0, 5, 20, 100].map(|it| allowance.last_call(Duration::from_secs(it)));
        assert_eq!(calls, [LAST_CALL, LAST_CALL, 3.0, 0.0]);
    }

    #[test]
    fn after_a_stopgap_that_took_most_of_the_time_the_next_begins_at_the_gate() {
        let (sender, mut result) = oneshot::channel();
        let hour = Duration::from_secs(3600);
        let allowance = from_now(hour);
        *allowance.last_rough() = 3 * hour;
        let (made, is_made) = channel();
        solve_in_time(
            |_| is_made.recv_timeout(Duration::from_secs(60)).is_ok(),
            |_, _| made.send(()).ok().and(None),
            |_, _| false,
            |first, _| first,
            &allowance,
            sender,
            &Weak::new(),
        );
        assert_eq!(result.try_recv(), Ok(true));
        assert!(*allowance.last_rough() < hour, "a quick one ends that");
    }

    #[test]
    fn if_no_other_solve_ever_ends_the_rough_stopgap_is_sent() {
        let (sender, mut result) = oneshot::channel();
        let make = |kind: Option<Stopgap>, haste: Hurry| {
            while kind != Some(Stopgap::Rough) && haste() < Haste::Cancelled {
                std::thread::sleep(Duration::from_millis(1));
            }
            kind
        };
        solve_in_time(
            |haste| make(None, haste),
            |kind, haste| Some(make(Some(kind), haste)),
            |_, _| false,
            |first, _| first,
            &from_now(Duration::from_millis(20)),
            sender,
            &Weak::new(),
        );
        assert_eq!(result.try_recv(), Ok(Some(Stopgap::Rough)));
    }

    #[test]
    fn a_solve_that_would_be_late_gives_way_to_the_stopgap_and_is_cancelled() {
        let (sender, mut result) = oneshot::channel();
        let endless = |haste: Hurry| {
            while haste() < Haste::Cancelled {
                std::thread::sleep(Duration::from_millis(1));
            }
            "late"
        };
        let (began, time) = (Instant::now(), Duration::from_millis(20));
        solve_in_time(
            endless,
            |_, _| Some("stopgap"),
            |_, _| false,
            |first, _| first,
            &from_now(time),
            sender,
            &Weak::new(),
        );
        assert_eq!(result.try_recv(), Ok("stopgap"));
        assert!(began.elapsed() >= time.mul_f64(LAST_CALL));
    }
}
