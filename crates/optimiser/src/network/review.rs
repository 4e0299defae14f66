//! Brings an iterate up to date with what [contingencies](crate::secure) and misses would do to it.

use std::sync::Arc;

use super::GridIterate;
use super::guard::Guards;
use crate::Hurry;
use crate::barrier::Step;
use crate::conditions::Conditions;
use crate::lanes::LANES;
use crate::margin::voltage::Rule;
use crate::secure::{News, Review};

/// Broken guards raise the barrier, or the iterate would jam on its way to keep them. By the second
/// MVA of them that is as high as it goes, which is the first MW at the dearest price.
const REOPENING: [f64; 2] = [0.03, 100.0];
/// Where power is cheap, this multiple of the mean price takes the dearest one's place.
const MEAN_PRICES: f64 = 4.0;
/// It then falls to the first share after each short step, and to the second after a long one.
const CLOSING: [f64; 2] = [0.8, 0.2];
const LONG_STEP: f64 = 0.5;

impl GridIterate<'_> {
    /// Checks the period's suspects, and these others.
    pub fn review(&mut self, outlook: &Conditions, others: &[usize], haste: Hurry) -> News {
        let Some(watch) = &outlook.watch else {
            return News::default();
        };
        let news = watch
            .review(
                self.model,
                outlook,
                &self.state(),
                Review::Suspects(others),
                haste,
            )
            .0;
        self.take_guards(outlook, news.surprise);
        news
    }

    /// Takes the period's latest guards, which are newly broken by so many MVA.
    pub fn take_guards(&mut self, outlook: &Conditions, surprise: f64) {
        let Some(rows) = outlook.watch.as_ref().map(|it| it.guards()) else {
            return;
        };
        let Some(last) = self.guards.take_if(|it| !Arc::ptr_eq(&it.rows, &rows)) else {
            return;
        };
        // A small grid's gap must at least hold what mending them costs.
        let mw = REOPENING[0] * (surprise / REOPENING[1]).min(1.0).powi(2);
        let mw = mw.max(surprise / self.model.limits() as f64);
        let price = (MEAN_PRICES * self.mean_price()).min(self.model.dearest_mwh);
        self.least_barrier = self
            .least_barrier
            .max(mw * price.max(0.01 * self.model.dearest_mwh));
        self.guards = Some(Guards::new(self.model, rows, Some(&last)));
        self.measure();
        self.start_guards(self.barrier().max(self.least_barrier), Some(&last));
    }

    /// Changes its voltages' margins for these needs.
    pub fn keep_room(&mut self, needs: &[[f64; 2]], rule: Rule) {
        let each = self.nodes.iter_mut().zip(needs.chunks(LANES));
        each.for_each(|(nodes, needs)| nodes.keep_room(needs, rule));
        self.measure();
    }

    /// Whether any voltage lacks room for them that its margin doesn't cover.
    pub(super) fn lacks_room(&self, needs: &[[f64; 2]]) -> bool {
        let mut each = self.nodes.iter().zip(needs.chunks(LANES));
        each.any(|(nodes, needs)| nodes.lack_room(needs))
    }

    pub(super) fn start_guards(&mut self, barrier: f64, last: Option<&Guards>) {
        if let Some(guards) = &mut self.guards {
            guards.start(self.model, barrier, last);
            self.measure();
        }
    }

    /// Call it when only balance is still wanted. Where power is free, the optimum is a curved valley
    /// between the guards, and steps along that never end. Each call damps them more.
    pub fn hold_still(&mut self) {
        if self.guards.is_some() && !self.is_balanced() {
            self.least_damping =
                (10.0 * self.least_damping).clamp(0.1, self.model.dearest_mwh.max(1.0));
        }
    }

    pub(super) fn lower_least_barrier(&mut self, step: Step) {
        self.least_barrier *= CLOSING[usize::from(step.shorter() > LONG_STEP)];
    }
}
