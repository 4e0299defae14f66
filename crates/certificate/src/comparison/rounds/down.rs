//! The sweeps away from the interface.

use grid::lanes::{F32, Simd, prelude::*};

use super::super::Scene;
use super::super::span::{Span, UNIT};
use super::{Rounds, each, lists, swapped};
use crate::exact::fused;

/// No box that counts has a lower W.
const LEAST_W: f32 = 1e-4;

/// The second half of the Newton steps. Whatever flows they give, `met` is rounded the safe way for those.
#[inline(always)]
pub(super) fn meet<S: Simd, const N: usize>(
    simd: S,
    batches: &mut [Rounds; N],
    scene: Scene,
    has_errors: bool,
) {
    let (own, count) = (lists(batches, scene), scene.rows.len());
    let mut met = [swapped(Span::load(simd, scene.top)); N];
    each!(it => met[it].store(&mut own[it].voltages[0]));
    for (index, (row, fixed)) in scene.rows.iter().zip(&scene.fixed[..count]).enumerate() {
        if !fixed.is_curved {
            continue;
        }
        if row.is_meshed {
            each!(it => {
                met[it] = Span::load(simd, &own[it].met[index]);
                met[it].store(&mut own[it].voltages[row.depth]);
            });
            continue;
        }
        if !row.is_next {
            each!(it => met[it] = Span::load(simd, &own[it].voltages[row.above]));
        }
        each!(it => {
            let (state, above) = (&mut own[it].rows[index], met[it]);
            let constants = Span::load(simd, &state.constants);
            let slopes = Span::load(simd, &state.slopes);
            let flows = Span::new(
                fused(above.low, slopes.low, constants.low),
                fused(above.high, slopes.high, constants.high),
            );
            flows.store(&mut state.constants);
            let stepped = (above + swapped(Span::load(simd, &state.step))).loosened(-3.0 * UNIT);
            met[it] = stepped.raised(flows, row.reactance).loosened(-3.0 * UNIT);
        });
        if let Some(held) = &row.held {
            met = [swapped(Span::splat(simd, held[usize::from(has_errors)])); N];
        }
        if !fixed.ramps.is_empty() {
            each!(it => met[it].store(&mut own[it].met[index]));
        }
        if fixed.are_others_curved {
            each!(it => met[it].store(&mut own[it].voltages[row.depth]));
        }
    }
}

/// Step 4.
#[inline(always)]
pub(super) fn narrow<S: Simd, const N: usize>(
    simd: S,
    batches: &mut [Rounds; N],
    scene: Scene,
    has_errors: bool,
) {
    let mut is_sound = [batches[0].is_sound.load(simd).simd_eq(1.0); N];
    each!(it => is_sound[it] = batches[it].is_sound.load(simd).simd_eq(1.0));
    let (own, count) = (lists(batches, scene), scene.rows.len());
    let mut w = [Span::load(simd, scene.top); N];
    each!(it => own[it].voltages[0] = *scene.top);
    for (index, (row, fixed)) in scene.rows.iter().zip(&scene.fixed[..count]).enumerate() {
        if !row.is_next {
            each!(it => w[it] = Span::load(simd, &own[it].voltages[row.above]));
        }
        each!(it => w[it] = (w[it] + Span::load(simd, &own[it].rows[index].step)).loosened(3.0 * UNIT));
        if fixed.is_curved && !row.is_meshed {
            each!(it => {
                let curves = Span::load(simd, &own[it].rows[index].constants);
                w[it] = w[it].raised(curves, row.reactance).loosened(3.0 * UNIT);
            });
        }
        if let Some(held) = &row.held {
            w = [Span::splat(simd, held[usize::from(has_errors)]); N];
        }
        if row.has_others {
            each!(it => w[it].store(&mut own[it].voltages[row.depth]));
        }
        each!(it => {
            is_sound[it] &= w[it].low.simd_gt(LEAST_W);
            let clipped = Span::new(w[it].low.min(row.limits[1]), w[it].high.max(row.limits[0]));
            clipped.store(&mut own[it].rows[index].w);
        });
    }
    for (batch, is_sound) in batches.iter_mut().zip(is_sound) {
        (batch.is_sound).store(is_sound.select(F32::splat(simd, 1.0), F32::splat(simd, 0.0)));
        batch.is_first = false;
    }
}
