//! Gates that must be about as quick as the first of them, whatever limps or floods meanwhile.
//!
//! The first sets the standard, so the verdict doesn't depend on the machine's speed.

use std::sync::OnceLock;
use std::time::Duration;

/// What the first timely gate took.
#[derive(Default)]
pub struct Standard {
    /// For the summaries.
    waited: OnceLock<Duration>,
    /// From closing to the last result.
    took: OnceLock<Duration>,
}

impl Standard {
    /// How long a gate waits for summaries before it closes without them. Storms differ, so it is generous.
    pub fn longest_wait(&self, margin: Duration) -> Option<Duration> {
        self.waited.get().map(|&first| 2 * first + margin)
    }

    pub fn note_wait(&self, waited: Duration) {
        self.waited.get_or_init(|| waited);
    }

    /// What is wrong with a gate whose results `took` so long, if anything.
    pub fn judge(&self, cycle: u64, took: Duration, margin: Duration) -> Option<String> {
        let first = *self.took.get_or_init(|| took);
        tracing::info!("cycle {cycle} had its results after {took:.2?}");
        (took > first + margin).then(|| {
            format!("cycle {cycle}: its results took {took:.2?}, and the first timely gate's {first:.2?}")
        })
    }
}

#[test]
fn the_first_gate_sets_the_standard() {
    let (standard, seconds) = (Standard::default(), Duration::from_secs);
    let is_late = |took| standard.judge(1, seconds(took), seconds(2)).is_some();
    assert_eq!([5, 1, 7, 8].map(is_late), [false, false, false, true]);
    assert_eq!(standard.longest_wait(seconds(2)), None);
    standard.note_wait(seconds(3));
    standard.note_wait(seconds(9));
    assert_eq!(standard.longest_wait(seconds(2)), Some(seconds(8)));
}
