//! The supply that a substation is proved for, if its area states none.

use super::feeds::Feed;
use super::{MOST_DROP, Regulation, Scene};

/// A transmission grid's usual range. Each percent lower costs a percent of the high side's rating.
const USUAL: [f64; 2] = [0.95, 1.05];
/// The taps must still have room when this share of the rated current is reactive, drawn or given.
const REACTIVE_SHARES: [f64; 2] = [0.4, 0.2];

impl Scene<'_> {
    /// As much of the usual range as its taps can make up for under load, and always the supply of `saved`.
    pub fn usual_supply(&self, saved: &Regulation) -> [f64; 2] {
        let feeds = self.feeds(&self.high_side(), saved).unwrap_or_default();
        let reaches = feeds.iter().filter_map(|it| reach(it, saved.band));
        let [low, high] = reaches.fold(USUAL, |a, b| [a[0].max(b[0]), a[1].min(b[1])]);
        let narrowed = |share: f64| {
            let own = saved.supply[0];
            let steps = |end: f64| 200.0 * (end + share * (own - end));
            [
                (steps(low).ceil() / 200.0).min(own),
                (steps(high).floor() / 200.0).max(own),
            ]
        };
        // An idle winding or cable may keep its limits only nearer to the saved supply.
        let is_kept =
            |&supply: &[f64; 2]| self.substation(&Regulation { supply, ..*saved }).is_ok();
        let mut ranges = [0.0, 0.25, 0.5, 0.75, 1.0].map(narrowed).into_iter();
        ranges.find(is_kept).unwrap_or(narrowed(0.0))
    }
}

/// The supplies from which its first tap lifts the busbar to the band's middle, and its last lowers it to the top.
fn reach(feed: &Feed, [bottom, top]: [f64; 2]) -> Option<[f64; 2]> {
    let [first, last] = feed.taps?.range.map(|it| feed.at(it));
    let rated = feed.limits[0].min(feed.limits[1]);
    let [drop, rise] = [first, last].map(|it| (it.b.norm() * rated).min(MOST_DROP));
    Some([
        first.a.norm() * bottom.midpoint(top) + REACTIVE_SHARES[0] * drop,
        last.a.norm() * top - REACTIVE_SHARES[1] * rise,
    ])
}
