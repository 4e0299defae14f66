//! The contraction, which turns a trial state's mismatch into a tube that holds the true solution.
//!
//! Let the mismatch be a current of at most f. Where voltages stay above a floor, moving a bus's
//! voltage by r changes its current by at most D r, with D = |s| / floor². So any radii with
//! `M(f + D r) <= r` hold a solution. Given weights y with `M(D y) < y`, such radii are
//! `M(f) + alpha M(D y)`, where alpha is the largest ratio of `M(f)` to `y - M(D y)`.

use grid::lanes::{F32, F32s, Simd, prelude::*};

use super::Unproven;
use super::model::FORMULA_ROUNDING;
use super::range::Range;
use super::stage::Stage;
use super::tile::{LANES, blocks, values};

/// How far the floor lies below the witnesses' voltages, unless a limit is higher.
const HEADROOM: f32 = 0.05;
const MOST_ROUNDS: usize = 30;
/// The weights are good enough once `y - M(D y)`, which tends to 1, has reached this everywhere.
const CLOSE: f32 = 0.9;
/// The pulls to try, until the load that is left contracts.
const PULLS: [f32; 8] = [0.0, 0.1, 0.2, 0.35, 0.5, 0.7, 0.9, 0.999];

/// What one period's witnesses have in common.
pub struct Tube {
    /// The least pull for which the contraction holds.
    pub least_pull: f64,
    /// For each bus, what turns a mismatch of power into a current, rounded up.
    pub per_power: Vec<F32s>,
    /// The limits that the trial states and their tubes must keep, after forecast error.
    pub upper: Vec<F32s>,
    pub lower: Vec<F32s>,
    /// The most that forecast error can move the interface's current.
    pub drift: f32,
    /// For each bus, D.
    slopes: Vec<f32>,
    gain: Gain,
}

struct Gain {
    /// For each slot, `M(D y)`.
    response: Vec<f32>,
    /// For each bus, `1 / (y - M(D y))`.
    per_gap: Vec<f32>,
}

impl Tube {
    pub fn new(stage: &Stage, range: &Range) -> Result<Self, Unproven> {
        let floor: Vec<f32> = (values(&range.least_square).zip(&stage.model.lower))
            .map(|(square, &limit)| (square.sqrt() - HEADROOM).max(limit))
            .collect();
        Self::above(stage, &floor, [&range.central_power, &range.power])
    }

    /// The tube for voltages above `floor`, given each bus's power at the centre and at its largest.
    pub fn above(
        stage: &Stage,
        floor: &[f32],
        [central, largest]: [&[F32s]; 2],
    ) -> Result<Self, Unproven> {
        let uncertainty = &stage.period.uncertainty;
        let round_up = 1.0 + 2.0 * stage.rounding;
        let per_power: Vec<f32> = floor.iter().map(|floor| round_up / floor).collect();
        let mut doubt = vec![0.0; floor.len()];
        for ((current, radius), per_power) in doubt.iter_mut().zip(uncertainty).zip(&per_power) {
            *current = *radius as f32 * per_power;
        }
        let slopes = |pull: f32| -> Vec<f32> {
            let slope = |bus: usize| {
                let at = |blocks: &[F32s]| blocks[bus / LANES].0[bus % LANES];
                let power = pull * at(central) + (1.0 - pull) * at(largest);
                (power * per_power[bus] + doubt[bus]) / floor[bus]
                    + stage.model.leak[bus] * round_up
            };
            (0..floor.len()).map(slope).collect()
        };
        let (pull, slopes, gain) = (PULLS.into_iter())
            .find_map(|pull| {
                let slopes = slopes(pull);
                Gain::new(stage, &slopes).map(|gain| (pull, slopes, gain))
            })
            .ok_or(Unproven::NearCollapse)?;

        let mut spent = vec![0.0; stage.sweep.slots];
        if !uncertainty.is_empty() {
            spent = gain.tight_radii(stage, &slopes, &doubt);
        }
        let upper: Vec<f32> = (values(&stage.upper).zip(&spent))
            .map(|(limit, spent)| (limit * (1.0 - FORMULA_ROUNDING) - spent).max(0.0))
            .collect();
        let lower: Vec<f32> = (floor.iter().zip(&spent))
            .map(|(floor, spent)| (floor + spent) * (1.0 + FORMULA_ROUNDING))
            .collect();
        Ok(Self {
            least_pull: pull.into(),
            per_power: blocks(&per_power, 0.0),
            upper: blocks(&upper, 0.0),
            lower: blocks(&lower, 0.0),
            drift: spent[stage.sweep.interface],
            slopes,
            gain,
        })
    }

    /// Replaces the mismatches in the buses' slots, as currents, by every slot's radius.
    #[inline(always)]
    pub fn widen<S: Simd>(&self, simd: S, stage: &Stage, slots: &mut [F32s]) {
        stage.sweep.bound(simd, slots);
        let mut alpha = F32::splat(simd, 0.0);
        for (slot, &per_gap) in slots.iter().zip(&self.gain.per_gap) {
            alpha = alpha.max(slot.load(simd) * per_gap);
        }
        for (slot, &response) in slots[..=stage.sweep.interface]
            .iter_mut()
            .zip(&self.gain.response)
        {
            slot.store(alpha.mul_add(response, slot.load(simd)));
        }
    }

    /// [`Tube::widen`], and then a round of `r = M(f + D r)`, which keeps the radii valid.
    #[inline(always)]
    pub fn widen_tightly<S: Simd>(&self, simd: S, stage: &Stage, slots: &mut [F32s]) {
        let currents = slots[..self.slopes.len()].to_vec();
        self.widen(simd, stage, slots);
        for ((slot, current), &slope) in slots.iter_mut().zip(&currents).zip(&self.slopes) {
            slot.store(slot.load(simd).mul_add(slope, current.load(simd)));
        }
        stage.sweep.bound(simd, slots);
    }
}

impl Gain {
    /// Sums the series `y = 1 + M(D y)`, which converges whenever any weights would do.
    fn new(stage: &Stage, slopes: &[f32]) -> Option<Self> {
        let mut weights = vec![1.0; slopes.len()];
        for _ in 0..MOST_ROUNDS {
            let response = (stage.sweep).bound_one(slopes.iter().zip(&weights).map(|(d, y)| d * y));
            let gaps = || {
                weights
                    .iter()
                    .zip(&response)
                    .map(|(y, response)| y - response)
            };
            if gaps().all(|gap| gap >= CLOSE) {
                let per_gap = gaps().map(|gap| (1.0 + FORMULA_ROUNDING) / gap).collect();
                return Some(Self { response, per_gap });
            }
            for (y, response) in weights.iter_mut().zip(&response) {
                *y = 1.0 + response;
            }
        }
        None
    }

    /// The radii for one large mismatch. Each round of `r = M(f + D r)` keeps them valid.
    fn tight_radii(&self, stage: &Stage, slopes: &[f32], currents: &[f32]) -> Vec<f32> {
        let mut radii = stage.sweep.bound_one(currents.iter().copied());
        let alpha =
            (radii.iter().zip(&self.per_gap)).fold(0.0, |most, (r, per)| f32::max(most, r * per));
        for (radius, response) in radii.iter_mut().zip(&self.response) {
            *radius += alpha * response;
        }
        for _ in 0..4 {
            let moved = currents.iter().zip(slopes).zip(&radii);
            radii = stage.sweep.bound_one(moved.map(|((f, d), r)| f + d * r));
        }
        radii
    }
}
