//! What each store may do in one period, under each role.

use std::sync::Arc;

use grid::lanes::dispatch;
use grid::{Day, PERIOD_HOURS, Period, Store};
use serde::{Deserialize, Serialize};

use crate::Role;
use crate::witness::power_range;

/// What the stores may do in one period. Each list has one entry a store, per unit.
/// Copies share their lists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Frame {
    /// Its output when no energy is used.
    pub anchor: Arc<[f64]>,
    /// The energy that a whole share may take out of it.
    pub up: Arc<[f32]>,
    /// The energy that a whole share may put into it.
    pub down: Arc<[f32]>,
    /// The energy that the poles cycle through it. It is the same in every period.
    pub pattern: Arc<[f32]>,
}

impl Frame {
    pub fn leeway(&self, day: &Day, period: &Period) -> Leeway<'_> {
        let own = |store: &Store| power_range(day, period, store.device);
        Leeway {
            frame: self,
            efficiencies: day.stores.iter().map(|store| store.efficiency).collect(),
            own: day.stores.iter().map(own).collect(),
        }
    }

    /// Every store's range of power under a role.
    pub fn powers(&self, day: &Day, period: &Period, role: Role) -> Vec<[f64; 2]> {
        self.leeway(day, period).powers(role)
    }
}

/// A frame, with the stores' efficiencies and their own ranges of power in its period.
pub struct Leeway<'a> {
    frame: &'a Frame,
    efficiencies: Vec<f64>,
    own: Vec<[f64; 2]>,
}

impl Leeway<'_> {
    /// Whether its frame has a lawful anchor and allowances for each of the day's stores.
    pub(crate) fn is_lawful(&self) -> bool {
        let frame = self.frame;
        let is_allowance = |list: &Arc<[f32]>| {
            list.len() == self.own.len()
                && list.iter().all(|energy| (0.0..f32::MAX).contains(energy))
        };
        let is_within = |(&[low, high], anchor): (&[f64; 2], &f64)| (low..=high).contains(anchor);
        [&frame.up, &frame.down, &frame.pattern]
            .into_iter()
            .all(is_allowance)
            && frame.anchor.len() == self.own.len()
            && self.own.iter().zip(&*frame.anchor).all(is_within)
    }

    /// Every store's range of power under a role, within its own range.
    pub fn powers(&self, role: Role) -> Vec<[f64; 2]> {
        let Frame {
            anchor,
            up,
            down,
            pattern,
        } = self.frame;
        let mut powers = self.own.clone();
        let stores = (powers.iter_mut()).zip(anchor.iter().zip(&self.efficiencies));
        let times = |share: f32, energy: f32| f64::from(share) * f64::from(energy);
        let within = |[low, high]: [f64; 2], power: f64| power.max(low).min(high);
        dispatch!(_simd => match role {
            Role::Share(share) => {
                for ((own, (&anchor, &efficiency)), (&up, &down)) in stores.zip(up.iter().zip(&**down)) {
                    let low = anchor - times(share, down) / slope(efficiency, anchor);
                    let high = after(efficiency, anchor, times(share, up));
                    *own = [within(*own, low), within(*own, high)];
                }
            }
            Role::Pole(share) => {
                for ((own, (&anchor, &efficiency)), &pattern) in stores.zip(&**pattern) {
                    *own = [within(*own, after(efficiency, anchor, -times(share, pattern))); 2];
                }
            }
        });
        powers
    }

    /// The largest shares of the pattern that every store can gain, and release, in one period.
    pub fn fastest_cycle(&self) -> [f64; 2] {
        let mut rates = [1.0_f64; 2];
        for (index, (&efficiency, own)) in self.efficiencies.iter().zip(&self.own).enumerate() {
            let (anchor, pattern) = (self.frame.anchor[index], self.frame.pattern[index]);
            let drain = |output: f64| slope(efficiency, output) * output;
            for (rate, &limit) in rates.iter_mut().zip(own).filter(|_| pattern > 0.0) {
                *rate = rate.min((drain(limit) - drain(anchor)).abs() / f64::from(pattern));
            }
        }
        [rates[0], -rates[1]]
    }

    /// The least and the most of its pattern that any store gains at a pole, under any blending.
    pub(crate) fn gains(&self, pole: Role) -> [f64; 2] {
        let (mut least, mut most) = (f64::INFINITY, f64::NEG_INFINITY);
        for (index, [power, _]) in self.powers(pole).into_iter().enumerate() {
            let (efficiency, anchor) = (self.efficiencies[index], self.frame.anchor[index]);
            let pattern = f64::from(self.frame.pattern[index]);
            if pattern > 0.0 {
                let [at_anchor, at_pole] = [anchor, power].map(|p| slope(efficiency, p));
                least = least.min((at_anchor * anchor - at_pole * power) / pattern);
                most = most.max(at_anchor * (anchor - power) / pattern);
            }
        }
        if least.is_finite() {
            [least, most]
        } else {
            [0.0; 2]
        }
    }
}

/// The output that drains a store by `drained` more than its anchor does.
#[inline(always)]
fn after(efficiency: f64, anchor: f64, drained: f64) -> f64 {
    let energy = slope(efficiency, anchor) * anchor + drained;
    match drained {
        0.0 => anchor,
        _ => energy / slope(efficiency, energy),
    }
}

/// The slope of [`Store::drain`] at an output.
#[inline(always)]
fn slope(efficiency: f64, output: f64) -> f64 {
    PERIOD_HOURS
        * if output > 0.0 {
            efficiency.recip()
        } else {
            efficiency
        }
}
