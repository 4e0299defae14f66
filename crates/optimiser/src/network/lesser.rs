//! Which of two dispatches has less violation. They are compared limit by limit, so that a large
//! violation that can't be avoided hides no small one that can.

use std::collections::BTreeMap;

use summary::{Element, Kind, Violations};

use super::{Dispatch, weighed};
use crate::{Breach, GridState};

/// A violation is clearly less if it is less by this share.
pub const CLEAR_SHARE: f64 = 0.01;
/// One with less than this share of them all counts as that large, since a solve resolves no more.
pub const SLIGHT_SHARE: f64 = 1e-3;

impl Breach {
    /// Weighted as its penalty is at first.
    pub(crate) fn size(&self) -> f64 {
        let mut alone = Violations::default();
        alone.add(self.kind, self.excess);
        weighed(&alone)
    }
}

impl GridState {
    pub(crate) fn total_violation(&self) -> f64 {
        self.breaches.iter().map(Breach::size).sum()
    }

    fn sizes(&self) -> BTreeMap<(Kind, &Element), f64> {
        let each = self.breaches.iter();
        each.map(|it| ((it.kind, &it.element), it.size())).collect()
    }

    /// How far under `other`'s its total must be to count: by this share of the smallest violation that it lessens so much.
    pub(crate) fn clear_fall(&self, other: &Self, share: f64) -> f64 {
        let (own, total) = (self.sizes(), other.total_violation());
        let lessened = (other.sizes().into_iter())
            .filter(|(key, size)| own.get(key).is_none_or(|it| *it < (1.0 - share) * size));
        share
            * lessened
                .map(|it| it.1)
                .fold(total, f64::min)
                .max(SLIGHT_SHARE * total)
    }
}

impl Dispatch {
    /// The part of its penalty that is for so much of its violation.
    fn penalty_for(&self, size: f64) -> f64 {
        self.penalty * (size / self.state.total_violation()).min(1.0)
    }

    /// That for its smallest, if it has any.
    pub fn least_penalty(&self) -> Option<f64> {
        let least = self
            .state
            .breaches
            .iter()
            .map(Breach::size)
            .reduce(f64::min);
        least
            .map(|it| self.penalty_for(it).max(SLIGHT_SHARE * self.penalty))
            .filter(|it| *it > 0.0)
    }

    /// [That fall](GridState::clear_fall), as a penalty.
    pub fn gain_needed(&self, other: &Self, share: f64) -> f64 {
        other.penalty_for(self.state.clear_fall(&other.state, share))
    }

    pub fn violates_less_than(&self, other: &Self, share: f64) -> bool {
        other.penalty - self.penalty > self.gain_needed(other, share)
    }
}
