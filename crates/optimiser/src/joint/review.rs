//! Brings the day's iterate up to date with what [contingencies](crate::secure) would do to it.

use super::Joint;
use crate::Hurry;

/// New guards that are broken open the gap to about what mending that costs: their MVA, at this
/// share of the dearest price. At a lower barrier the iterate would jam on the way.
const REOPENING: f64 = 1.0;

impl Joint<'_> {
    /// Returns whether the guards changed enough to move the optimum.
    pub fn review(&mut self, haste: Hurry) -> bool {
        let day = self.roster.day;
        let news = day.crew.map(
            self.periods.iter().zip(day.outlooks),
            |(period, outlook)| {
                let review = |watch| {
                    crate::secure::Watch::review(
                        watch,
                        &day.model,
                        outlook,
                        &period.grid.state(),
                        haste,
                    )
                };
                outlook.watch.as_deref().map(review).unwrap_or_default()
            },
        );
        self.take_guards(news.iter().map(|it| it.surprise).sum());
        news.iter().any(|it| it.is_changed)
    }

    /// Takes the MVA by which they are broken.
    pub fn take_guards(&mut self, surprise: f64) {
        let day = self.roster.day;
        let limits = (day.model.limits() * day.outlooks.len()) as f64 * self.grid_weight;
        self.barrier = self
            .barrier
            .max(REOPENING * surprise * day.model.dearest_mwh / limits);
        let barrier = self.grid_weight * self.barrier;
        day.crew.map(
            self.periods.all.iter_mut().zip(day.outlooks),
            |(period, outlook)| {
                period.grid.take_guards(outlook, Some(barrier));
            },
        );
    }
}
