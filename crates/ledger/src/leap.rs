//! Finds where a leap of the clocks began and ended, from the log's stamps.
//!
//! What it finds can't be undone. So where the stamps fit two stories, it takes the one that voids less.

use jiff::{SignedDuration, Timestamp};

/// Entries are stamped before they are ordered, so their stamps may fall by less than this with no leap.
const OUT_OF_ORDER: SignedDuration = SignedDuration::from_mins(2);
/// Each gate leaves a stamp, so a working exchange is never silent for so long.
const LONG_SILENCE: SignedDuration = summary::PERIOD.saturating_add(OUT_OF_ORDER);

/// The cycle that was under way, and what the clocks said.
type Stamped = (u64, Timestamp);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Leap {
    /// The cycle that was under way when the clocks leapt, if the stamps show that.
    pub first_cycle: Option<u64>,
    pub put_right: Timestamp,
}

impl Leap {
    /// The last one that ended among `recent`, which follow `earlier`. Both are in log order.
    pub fn find(earlier: &[Stamped], recent: &[Stamped]) -> Option<Self> {
        let (mut highest, mut falls) = (0, Vec::new());
        for (place, &(_, at)) in recent.iter().enumerate() {
            if at > recent[highest].1 {
                highest = place;
            } else if recent[highest].1.duration_since(at) > OUT_OF_ORDER {
                falls.push((highest, at));
            }
        }
        let (peak, last) = *falls.last()?;
        let fallen = falls.iter().filter(|it| it.0 == peak).map(|it| it.1);
        let fall = |at| recent[peak].1.duration_since(at);
        // A leap leaves a hole in the stamps that is at least its own size.
        let least_hole = fall(fallen.clone().min()?).min(LONG_SILENCE);
        let before = [earlier, &recent[..=peak]].concat();
        let holes = (before.windows(2).rev()).map(|it| (it[1].0, it[1].1.duration_since(it[0].1)));
        let last_of = |least| holes.clone().find(|it| it.1 >= least);
        let hole = last_of(least_hole).or_else(|| last_of(fall(last)));
        // A stamp that fell by more is from clocks that were set back too far.
        let fits = |at: &Timestamp| hole.is_some_and(|it| fall(*at) <= it.1 + OUT_OF_ORDER);
        Some(Self {
            first_cycle: hole.map(|it| it.0),
            put_right: fallen.filter(fits).min().unwrap_or(last),
        })
    }

    /// A [`crate::Void::from`] that covers no cycle from before the leap.
    pub fn void_from(self, start_of: impl FnOnce(u64) -> Option<Timestamp>) -> Timestamp {
        (self.first_cycle.and_then(start_of)).map_or(self.put_right, |it| it.max(self.put_right))
    }
}
