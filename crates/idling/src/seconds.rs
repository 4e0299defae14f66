//! Routine work is done at the whole seconds of the boot clock, so that one wake-up serves all of it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Sleep, sleep};

static IS_IN_STEP: AtomicBool = AtomicBool::new(false);

/// Has [`rest`] go by the machine's clock. A simulation leaves this out, since a seed must replay.
pub fn keep_in_step() {
    IS_IN_STEP.store(true, Relaxed);
}

/// The last whole second that comes within `most` of `now`. If there is none, the end of that time.
pub fn whole_second_by(now: Duration, most: Duration) -> Duration {
    let end = now + most;
    let whole = Duration::from_secs(end.as_secs());
    if whole > now { whole } else { end }
}

/// Sleeps for `most`, or for up to a second less.
pub fn rest(most: Duration) -> Sleep {
    if !IS_IN_STEP.load(Relaxed) {
        return sleep(most);
    }
    let now = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default();
    sleep(whole_second_by(now, most) - now)
}

#[test]
fn rests_that_begin_apart_end_together_and_none_is_late() {
    let ms = Duration::from_millis;
    for began in [7000, 7001, 7999].map(ms) {
        assert_eq!(whole_second_by(began, ms(1000)), ms(8000));
        assert_eq!(whole_second_by(began, ms(5000)), ms(12_000));
    }
    assert_eq!(whole_second_by(ms(7000), ms(250)), ms(7250));
}
