//! Steadies a solve where a surplus makes prices as negative as its penalty.
//!
//! Losses then pay that much, and the problem bends the wrong way as steeply. Damping that only just
//! mends a period's matrix gives wild directions, the areas swing with them, and the barrier falls
//! while the optimum is still far off, until nothing can move. So the damping follows the prices, and
//! the barrier waits.

use crate::barrier::Step;
use crate::network::GridIterate;

/// A period's damping, as a share of its depth: at least and at most.
const GRID_DAMPINGS: [f64; 2] = [0.1, 0.5];
/// That much can crawl near the end, so each proof that fails multiplies the least by the first,
/// down to the second.
const EASING: (f64, f64) = (0.85, 0.003);
/// The share is multiplied by the second after a step shorter than the first.
const AFTER_SHORT_STEP: (f64, f64) = (0.3, 2.0);
/// The same after a longer one.
const AFTER_LONG_STEP: (f64, f64) = (0.55, 0.7);
/// The areas' damping, as a share of the greatest depth, until that too is eased.
const AREA_DAMPING: f64 = 5e-3;
/// The wanted gap is at least this multiple of what the gradients take off the bound.
const GAP_IN_DOUBTS: f64 = 6.0;

/// One period's. With no surplus it does nothing.
pub struct Surplus {
    /// How far the prices are below zero, or 0 if that is ordinary.
    depth: f64,
    damping_share: f64,
    least_share: f64,
    doubt: f64,
}

impl Surplus {
    pub fn new() -> Self {
        Self {
            depth: 0.0,
            damping_share: GRID_DAMPINGS[0],
            least_share: GRID_DAMPINGS[0],
            doubt: 0.0,
        }
    }

    fn is_deep(&self) -> bool {
        self.depth > 0.0
    }

    /// Call it before the period is factored.
    pub fn steady(&mut self, grid: &mut GridIterate) {
        let was_deep = self.is_deep();
        self.depth = grid.surplus_depth();
        self.doubt = if self.is_deep() { grid.doubt() } else { 0.0 };
        if was_deep || self.is_deep() {
            grid.least_damping = self.damping_share * self.depth;
        }
    }

    pub fn follow(&mut self, step: Step) {
        let change = match step.shorter() {
            length if length < AFTER_SHORT_STEP.0 => AFTER_SHORT_STEP.1,
            length if length > AFTER_LONG_STEP.0 => AFTER_LONG_STEP.1,
            _ => 1.0,
        };
        self.damping_share =
            (change * self.damping_share).clamp(self.least_share, GRID_DAMPINGS[1]);
    }

    pub fn ease(&mut self) {
        self.least_share = (EASING.0 * self.least_share).max(EASING.1);
    }

    pub fn area_damping(&self) -> f64 {
        AREA_DAMPING * self.depth * (self.damping_share / GRID_DAMPINGS[0]).min(1.0)
    }

    /// Its part of the gap that the day must keep for now.
    pub fn least_gap(&self) -> f64 {
        GAP_IN_DOUBTS * self.doubt
    }
}
