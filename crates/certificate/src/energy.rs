//! The links that keep every store within its energy limits, whatever series is followed.
//!
//! Each store has an anchor: one lawful day of outputs. Its *stock* and *room* in a period are the
//! least distances from the anchor's energy to its lower and upper limit, in that period or later,
//! so neither ever shrinks. Drain is convex in power: a blend of witnesses drains at most the blend
//! of their drains, and at least what the tangent at the anchor says.
//!
//! - One unit of `energy_use` z takes at most `up` out of a store, or puts at most `down` in.
//! - The poles, `charge` y and `release` x, move every store by a share of one fixed pattern.
//!
//! With shares of stock, room and pattern taken at their worst over the stores:
//!
//! ```text
//! sum of use_t z_t <= 1,  sum of fill_t z_t <= 1          z keeps within the stock and the room
//! 0 <= banked_t <= banked_(t-1) - loan use_t z_t + gain_t y_t - loss_t x_t,  from banked = loan
//! 1 >= filled_t >= filled_(t-1) + fill_t z_t + in_t y_t - out_t x_t,         from filled = 0
//! ```
//!
//! So x releases only what y has banked, or what z has left of the `loan`: the share of its pattern
//! that every store has in stock. `docs/internals/energy.md` has the proof.

use grid::{Day, Store};
use summary::Link;
pub use summary::columns::{BANKED, CHARGE, COLUMNS, FILLED, RELEASE, USE};

use crate::{Frame, Rejected};

/// What the links keep back, as a share, for setpoints that pass them by the solver's tolerance.
const RESERVE: f64 = 1e-4;
/// The most patterns that may be released before any is banked.
pub const MOST_LOAN: f64 = 4.0;
/// How far rounding may take an anchor past an energy limit, in per-unit hours.
const ROUNDING: f64 = 1e-9;
/// Ratios of a pole's two weights that are within this share of each other are made equal.
const ALIKE: f64 = 0.02;

/// A store's stock and room in each period, given its anchor.
pub fn headroom(store: &Store, anchor: impl Iterator<Item = f64>) -> Vec<[f64; 2]> {
    let mut energy = store.energy;
    let limits = store.energy_min.iter().zip(&store.energy_max);
    let mut headroom: Vec<[f64; 2]> = anchor
        .zip(limits)
        .map(|(power, (least, most))| {
            energy -= store.drain(power);
            [energy - least, most - energy]
        })
        .collect();
    let mut later = [f64::INFINITY; 2];
    for now in headroom.iter_mut().rev() {
        later = [later[0].min(now[0]), later[1].min(now[1])];
        *now = later;
    }
    headroom
}

/// The largest shares of any store's headroom that the frames' allowances amount to.
#[derive(Clone, Debug)]
pub struct Weights {
    /// For each period, `up` over stock and `down` over room.
    pub shares: Vec<[f64; 2]>,
    /// The pattern over the first period's room.
    pub pattern: f64,
    /// The least of the first period's stock over the pattern.
    pub loan: f64,
}

impl Weights {
    /// Replays each store's anchor. The frames must each fit the day.
    pub fn new(day: &Day, frames: &[&Frame]) -> Result<Self, Rejected> {
        let mut weights = Self {
            shares: vec![[0.0; 2]; frames.len()],
            pattern: 0.0,
            loan: MOST_LOAN,
        };
        let raise = |weight: &mut f64, allowance: f32, headroom: f64| {
            if allowance > 0.0 {
                *weight = weight.max(f64::from(allowance) / headroom.max(0.0));
            }
        };
        for (index, store) in day.stores.iter().enumerate() {
            let headroom = headroom(store, frames.iter().map(|frame| frame.anchor[index]));
            let pattern = frames[0].pattern[index];
            if headroom[0].iter().any(|side| *side < -ROUNDING)
                || frames.iter().any(|frame| frame.pattern[index] != pattern)
            {
                return Err(Rejected::Energy(day.devices[store.device].id.clone()));
            }
            raise(&mut weights.pattern, pattern, headroom[0][1]);
            if pattern > 0.0 {
                weights.loan = weights
                    .loan
                    .min(headroom[0][0].max(0.0) / f64::from(pattern));
            }
            for ((shares, frame), [stock, room]) in
                weights.shares.iter_mut().zip(frames).zip(headroom)
            {
                raise(&mut shares[0], frame.up[index], stock);
                raise(&mut shares[1], frame.down[index], room);
            }
        }
        Ok(weights)
    }

    /// The most that a period's `energy_use` can be, when the others stay at their `least`.
    /// `None` if even those are too much.
    pub(crate) fn most_use(&self, period: usize, least: &[f64]) -> Option<f64> {
        let mut most = 1.0_f64;
        for side in 0..2 {
            let shares = self.shares.iter().map(|shares| round_up(shares[side]));
            let spent: f64 = shares.zip(least).map(|(share, least)| share * least).sum();
            let spare = (spent < 1.0).then_some(1.0 - spent)?;
            most = most.min(least[period] + spare / round_up(self.shares[period][side]));
        }
        Some(most)
    }

    /// The links of a summary. `poles` has each period's gains at its two poles, or is empty.
    pub(crate) fn links(&self, poles: &[[[f64; 2]; 2]]) -> Vec<Link> {
        let total = |side: usize| {
            let shares = self.shares.iter().enumerate();
            let terms = shares.map(|(period, shares)| (period, USE, round_up(shares[side])));
            Link {
                terms: terms.collect(),
                max: 1.0,
            }
        };
        let mut links = vec![total(0), total(1)];
        let loan = -round_up(-self.loan);
        let [charges, releases] = [0, 1].map(|pole| {
            let needed = |gains: &[[f64; 2]; 2]| [-gains[pole][0], self.pattern * gains[pole][1]];
            in_few_ratios(&poles.iter().map(needed).collect::<Vec<_>>())
        });
        let poles = charges.into_iter().zip(releases);
        for (period, ((charge, release), shares)) in poles.zip(&self.shares).enumerate() {
            let mut banked = vec![
                (period, BANKED, 1.0),
                (period, USE, round_up(loan * shares[0])),
                (period, CHARGE, charge[0]),
                (period, RELEASE, release[0]),
            ];
            let mut filled = vec![
                (period, FILLED, -1.0),
                (period, USE, round_up(shares[1])),
                (period, CHARGE, charge[1]),
                (period, RELEASE, release[1]),
            ];
            if let Some(before) = period.checked_sub(1) {
                banked.push((before, BANKED, -1.0));
                filled.push((before, FILLED, 1.0));
            }
            let opening = if period == 0 { loan } else { 0.0 };
            links
                .extend([(banked, opening), (filled, 0.0)].map(|(terms, max)| Link { terms, max }));
        }
        links
    }
}

/// A coefficient with the reserve added, as an `f32`. No column that a link weighs is negative.
fn round_up(coefficient: f64) -> f64 {
    f64::from((coefficient + RESERVE * coefficient.abs()) as f32)
}

/// The same to twelve bits, so that a product of two is an `f32`.
fn coarsely_up(coefficient: f64) -> f64 {
    let step = (coefficient.abs().max(1e-12).log2().floor() - 11.0).exp2();
    (round_up(coefficient) / step).ceil() * step
}

/// Rounds up a pole's weights in the two chains, period by period, until any two periods' ratios are
/// the same or clearly not. Ratios that nearly agree hand a simplex solver nearly singular bases.
fn in_few_ratios(needed: &[[f64; 2]]) -> Vec<[f64; 2]> {
    let mut weights: Vec<[f64; 2]> = needed.iter().map(|pair| pair.map(coarsely_up)).collect();
    let ratio = |period: usize| needed[period][1] / coarsely_up(needed[period][0]).abs();
    let ratios = (0..needed.len()).map(|period| (ratio(period), period));
    let mut ratios: Vec<_> = ratios.filter(|(ratio, _)| ratio.is_finite()).collect();
    ratios.sort_by(|a, b| b.0.total_cmp(&a.0));
    let mut shared = f64::INFINITY;
    for (ratio, period) in ratios {
        if shared - ratio > ALIKE * ratio.abs() {
            shared = coarsely_up(ratio);
        }
        weights[period][1] = shared * weights[period][0].abs();
    }
    weights
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn ratios_that_nearly_agree_become_one() {
        let weights = in_few_ratios(&[[-0.1, 0.1003], [-0.07, 0.07], [-0.1, 0.11], [0.0, 0.0]]);
        let [a, b, c] = [0, 1, 2].map(|period| weights[period][1] / -weights[period][0]);
        assert!(a == b && c > 1.09 * a, "{weights:?}");
        assert_eq!(weights[3], [0.0; 2]);
    }

    proptest! {
        #[test]
        fn weights_only_rise_and_by_little(
            needed in vec(prop::array::uniform2(prop_oneof![Just(0.0), -0.13..-0.11, 0.11..0.13, -1.0..1.0]), 0..40),
        ) {
            let weights = in_few_ratios(&needed);
            for (&weight, &needed) in weights.as_flattened().iter().zip(needed.as_flattened()) {
                let added = weight - needed;
                prop_assert!(added >= 0.9 * RESERVE * needed.abs(), "{weight} for {needed}");
                prop_assert!(added <= 1.1 * ALIKE * needed.abs() + 1e-12, "{weight} for {needed}");
                prop_assert_eq!(f64::from(weight as f32), weight);
            }
        }
    }
}
