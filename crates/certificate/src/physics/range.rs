//! The range that one period's witnesses span, at both ends of the band. Everything is in blocks.

use grid::lanes::{C32, C32s, F32s, Simd, prelude::*};
use num_complex::Complex32;

use super::model::FORMULA_ROUNDING;
use super::stage::Stage;
use super::witness::{Witness, larger, load_ends};

/// An edge's |a| is about this many times its |b|, for each unit of a bus's largest current.
const BEND_PER_RESPONSE: f32 = 10.0;

pub struct Range {
    /// For each quantity, a box that holds it.
    pub middle: Vec<C32s>,
    pub half_width: Vec<C32s>,
    /// For each bus, its least squared voltage.
    pub least_square: Vec<F32s>,
    /// For each bus, its largest current.
    pub current: Vec<F32s>,
    /// For each bus, weights of |a|² and |b|² that bound the quartic term. Their product is 1/16.
    pub quartic: Vec<[F32s; 2]>,
    /// For each bus, its largest power, and the centre's power.
    pub power: Vec<F32s>,
    pub central_power: Vec<F32s>,
}

impl Range {
    /// The first witness is the centre.
    #[inline(always)]
    pub fn new<S: Simd>(simd: S, stage: &Stage, witnesses: &[&Witness]) -> Self {
        let far = Complex32::new(f32::MAX, f32::MAX);
        let mut lows = vec![C32s::splat(far); stage.quantity_blocks()];
        let mut highs = vec![C32s::splat(-far); stage.quantity_blocks()];
        let mut least_square = vec![F32s::splat(f32::MAX); stage.bus_blocks()];
        let mut current = vec![F32s::ZERO; stage.bus_blocks()];
        let (mut power, mut central_power) = (current.clone(), Vec::new());
        for witness in witnesses {
            for (block, ends) in witness.quantities.iter().enumerate() {
                let (x, low, high) = (
                    load_ends(simd, ends),
                    lows[block].load(simd),
                    highs[block].load(simd),
                );
                lows[block].store(C32::new(
                    x[0].re.min(x[1].re).min(low.re),
                    x[0].im.min(x[1].im).min(low.im),
                ));
                highs[block].store(C32::new(
                    x[0].re.max(x[1].re).max(high.re),
                    x[0].im.max(x[1].im).max(high.im),
                ));
                if let Some(ends) = witness.currents.get(block) {
                    let (i, least) = (load_ends(simd, ends), least_square[block].load(simd));
                    least_square[block].store(x[0].norm_sqr().min(x[1].norm_sqr()).min(least));
                    let made = larger([x[0].mul_conj(i[0]), x[1].mul_conj(i[1])])
                        + witness.mismatch[block].load(simd);
                    let (made, sent) = (
                        made.max(power[block].load(simd)),
                        larger(i).max(current[block].load(simd)),
                    );
                    power[block].store(made);
                    current[block].store(sent);
                }
            }
            if central_power.is_empty() {
                central_power.clone_from(&power);
            }
        }
        for (low, high) in lows.iter_mut().zip(&mut highs) {
            let (middle, width) = (
                (high.load(simd) + low.load(simd)) * 0.5,
                high.load(simd) - low.load(simd),
            );
            let rounding = (middle.norm() + width.norm()) * FORMULA_ROUNDING;
            low.store(middle);
            high.store(width * 0.5 + C32::new(rounding, rounding));
        }
        let mut quartic = Vec::with_capacity(current.len());
        for current in &current {
            let ratio = current.load(simd).mul_add(BEND_PER_RESPONSE, 1e-20);
            quartic.push([(ratio.recip() * 0.25).into(), (ratio * 0.25).into()]);
        }
        Self {
            quartic,
            middle: lows,
            half_width: highs,
            least_square,
            current,
            power,
            central_power,
        }
    }
}
