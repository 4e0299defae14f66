//! The sweeps towards the interface.

use grid::lanes::{F32, Simd, prelude::*};

use super::super::Scene;
use super::super::given::{Fixed, Ramp};
use super::super::lines::Lines;
use super::super::span::{Span, Spans, UNIT};
use super::super::tree::Row;
use super::{Rounds, climbed, each, lists, loss, swapped};
use crate::exact::fused;

/// No box that counts has wider flows.
const WIDEST: f32 = 1e9;

/// Steps 1 and 2, and unless it `IS_LAST` the first half of a Newton step for each η.
#[inline(always)]
pub(super) fn flows<S: Simd, const N: usize, const IS_LAST: bool>(
    simd: S,
    batches: &mut [Rounds; N],
    (scene, lines): (Scene, &Lines),
    has_errors: bool,
) {
    let (zero, is_first) = (Span::splat(simd, [0.0; 2]), batches[0].is_first);
    let (count, ramps, first) = (scene.rows.len(), scene.ramps(), scene.fixed[0].ramps.start);
    let (all_fixed, all_lines) = (&scene.fixed[..count], &lines.rows[..count]);
    let (all_shares, own) = (&lines.ramps[..ramps.len()], lists(batches, scene));
    // As in `Sums`. Each row starts with what the last left for its parent.
    let [
        mut p,
        mut q,
        mut curves,
        mut plain,
        mut constants,
        mut slopes,
    ] = [[zero; N]; 6];
    for index in (0..count).rev() {
        let (row, fixed, line) = (&scene.rows[index], &all_fixed[index], &all_lines[index]);
        let [in_p, in_q] = fixed.ranges[usize::from(has_errors)];
        let [mut own_p, mut own_q] = [[Span::splat(simd, in_p); N], [Span::splat(simd, in_q); N]];
        if let Some(site) = row.site {
            each!(it => {
                let [in_p, in_q] = &own[it].sites[site as usize];
                own_p[it] = own_p[it] + Span::load(simd, in_p);
                own_q[it] = own_q[it] + Span::load(simd, in_q);
            });
        }
        each!(it => {
            let w = &own[it].rows[index].w;
            own_p[it] = with_shunt(own_p[it], w, fixed.per_square[0]);
            own_q[it] = with_shunt(own_q[it], w, fixed.per_square[1]);
        });
        if fixed.follows_voltage {
            each!(it => {
                let (w, touch) = (Span::load(simd, &own[it].rows[index].w), line.touch.load(simd));
                let v = Span::new(w.low.sqrt(), (w.high + touch) / (touch.sqrt() * 2.0));
                own_p[it] = own_p[it].plus(v, fixed.per_voltage[0]);
                own_q[it] = own_q[it].plus(v, fixed.per_voltage[1]);
            });
        }
        if row.has_others {
            each!(it => {
                let below = &mut own[it].sums[row.depth];
                own_p[it] = own_p[it] + Span::take(simd, &mut below.p);
                own_q[it] = own_q[it] + Span::take(simd, &mut below.q);
            });
        }
        let mut size = [zero.low; N];
        each!(it => {
            (p[it], q[it]) = (own_p[it] + p[it], own_q[it] + q[it]);
            size[it] = p[it].size() + q[it].size();
        });
        if fixed.is_curved {
            for place in fixed.ramps.clone() {
                let (ramp, shares) = (
                    &ramps[place - first],
                    Span::load(simd, &all_shares[place - first]),
                );
                each!(it => {
                    let share = match is_first {
                        true => Span::splat(simd, [0.0, 1.0]),
                        false => climbed(ramp, shares, Span::load(simd, &own[it].rows[index].w)),
                    };
                    curves[it] = curves[it].lowered(share, ramp.drop);
                    let plainly = match ramp.is_upper {
                        true => Span::new(zero.low, share.high),
                        false => Span::new(share.low, zero.low + 1.0),
                    };
                    plain[it] = plain[it].lowered(plainly, ramp.drop);
                    if !IS_LAST {
                        let line = straight(ramp, shares, &own[it].met[index]);
                        (constants[it], slopes[it]) = (constants[it] + line.0, slopes[it] + line.1);
                    }
                });
            }
            if fixed.are_others_curved {
                each!(it => {
                    let below = &mut own[it].sums[row.depth];
                    curves[it] = curves[it] + Span::take(simd, &mut below.curves);
                    plain[it] = plain[it] + Span::take(simd, &mut below.plain);
                    if !IS_LAST {
                        constants[it] = constants[it] + Span::take(simd, &mut below.constants);
                        slopes[it] = slopes[it] + Span::take(simd, &mut below.slopes);
                    }
                });
            }
            each!(it => size[it] += curves[it].size());
        }
        each!(it => {
            let slack = size[it] * row.slack;
            (p[it], q[it]) = (p[it].widened(slack), q[it].widened(slack));
        });
        if row.is_meshed {
            each!(it => {
                let (state, flows) = (&mut own[it].rows[index], &mut own[it].flows[index]);
                p[it].store(&mut flows.sent[0]);
                q[it].store(&mut flows.sent[1]);
                curves[it].store(&mut flows.curves);
                constants[it].store(&mut state.constants);
                slopes[it].store(&mut state.slopes);
            });
            [p, q, curves, plain, constants, slopes] = [[zero; N]; 6];
            continue;
        }
        let (mut all, mut credited) = (q, q);
        if fixed.is_curved {
            let credits = Span::load(simd, &line.credits);
            each!(it => {
                let (curves, plain) = (curves[it], plain[it]);
                all[it] = q[it] + curves;
                credited[it] = q[it] + Span::new(
                    fused(curves.low - plain.low, credits.low, plain.low),
                    fused(curves.high - plain.high, credits.high, plain.high),
                );
            });
        }
        let (mut losses, mut steps) = ([zero; N], [zero; N]);
        each!(it => {
            let w = Span::load(simd, &own[it].rows[index].w);
            losses[it] = loss((row, fixed, line), [p[it], credited[it], all[it]], w, has_errors);
            if IS_LAST {
                p[it].store(&mut own[it].flows[index].sent[0]);
                credited[it].store(&mut own[it].flows[index].sent[1]);
            }
        });
        let wobble = wobble(simd, row, fixed, has_errors);
        // Nearly every branch has the same signs, which spares the choice of ends.
        if row.is_inductive {
            each!(it => {
                let step = wobble.lowered(losses[it], row.square).raised(p[it], 2.0 * row.r);
                steps[it] = step.raised(q[it], 2.0 * row.x);
                (p[it], q[it]) = (p[it].lowered(losses[it], row.r), q[it].lowered(losses[it], row.x));
            });
        } else {
            each!(it => {
                let step = wobble.plus(losses[it], -row.square).plus(p[it], 2.0 * row.r);
                steps[it] = step.plus(if row.x < 0.0 { all[it] } else { q[it] }, 2.0 * row.x);
                (p[it], q[it]) = (p[it].plus(losses[it], -row.r), q[it].plus(losses[it], -row.x));
            });
        }
        if !IS_LAST {
            each!(it => steps[it].store(&mut own[it].rows[index].step));
            if fixed.is_curved {
                each!(it => {
                    (constants[it], slopes[it]) = eliminated(row, (constants[it], slopes[it]), steps[it], has_errors);
                    constants[it].store(&mut own[it].rows[index].constants);
                    slopes[it].store(&mut own[it].rows[index].slopes);
                });
            }
        }
        if !row.is_next {
            each!(it => {
                let above = &mut own[it].sums[row.above];
                p[it].add_to(&mut above.p);
                q[it].add_to(&mut above.q);
                if fixed.is_curved {
                    curves[it].add_to(&mut above.curves);
                    plain[it].add_to(&mut above.plain);
                    if !IS_LAST {
                        constants[it].add_to(&mut above.constants);
                        slopes[it].add_to(&mut above.slopes);
                    }
                }
            });
            [p, q, curves, plain, constants, slopes] = [[zero; N]; 6];
        }
    }
    for batch in batches {
        if let Some(mesh) = &scene.block.mesh {
            batch.up_mesh((scene, mesh), lines, has_errors, IS_LAST);
        }
        let top = std::mem::take(&mut batch.sums[0]);
        let (p, q) = (Span::load(simd, &top.p), Span::load(simd, &top.q));
        let is_narrow = ((p.high - p.low) + (q.high - q.low)).abs().simd_lt(WIDEST);
        (batch.is_sound).store(is_narrow.select(batch.is_sound.load(simd), zero.low));
        batch.sent = [top.p, top.q];
    }
}

/// Moves each flow out until its η meets lemma 2, and adds the sums of η to what is sent.
#[inline(always)]
pub(super) fn repair<S: Simd, const N: usize>(
    simd: S,
    batches: &mut [Rounds; N],
    scene: Scene,
    lines: &Lines,
) {
    let (zero, first) = (Span::splat(simd, [0.0; 2]), scene.fixed[0].ramps.start);
    let (count, ramps) = (scene.rows.len(), scene.ramps());
    let (all_fixed, all_shares) = (&scene.fixed[..count], &lines.ramps[..ramps.len()]);
    let (own, mut next) = (lists(batches, scene), [zero; N]);
    for index in (0..count).rev() {
        let (row, fixed, mut needed) = (&scene.rows[index], &all_fixed[index], [zero; N]);
        if !fixed.is_curved {
            continue;
        }
        if !fixed.ramps.is_empty() {
            for place in fixed.ramps.clone() {
                let (ramp, shares) = (
                    &ramps[place - first],
                    Span::load(simd, &all_shares[place - first]),
                );
                each!(it => {
                    let met = swapped(Span::load(simd, &own[it].met[index]));
                    needed[it] = needed[it].lowered(climbed(ramp, shares, met), ramp.drop);
                });
            }
            each!(it => needed[it] = needed[it].loosened(row.slack));
        }
        if fixed.are_others_curved {
            each!(it => needed[it] = needed[it] + Span::take(simd, &mut own[it].sums[row.depth].curves));
        }
        each!(it => {
            let constants = &mut own[it].rows[index].constants;
            let flows = Span::load(simd, constants).holding(needed[it] + next[it]);
            flows.store(constants);
            next[it] = flows.loosened(row.slack);
        });
        if !row.is_next {
            each!(it => next[it].add_to(&mut own[it].sums[row.above].curves));
            next = [zero; N];
        }
    }
    for batch in batches {
        let q = Span::load(simd, &batch.sent[1]) + Span::take(simd, &mut batch.sums[0].curves);
        q.loosened(2.0 * UNIT).store(&mut batch.sent[1]);
    }
}

/// [`Span::plus`], which picks the ends as it loads them.
#[inline(always)]
fn with_shunt<S: Simd>(power: Span<S>, w: &Spans, factor: f32) -> Span<S> {
    let (simd, low) = (power.low.simd, usize::from(factor < 0.0));
    power.raised(Span::new(w[low].load(simd), w[1 - low].load(simd)), factor)
}

/// What the errors' disc may add to a row's step.
#[inline(always)]
fn wobble<S: Simd>(simd: S, row: &Row, fixed: &Fixed, has_errors: bool) -> Span<S> {
    let most = 2.0 * row.size * fixed.radius * f32::from(has_errors);
    Span::splat(simd, [-most, most])
}

/// The constants and the slopes of the parts of a ramp's h⁻ and h⁺ on which they were last `met`.
#[inline(always)]
fn straight<S: Simd>(ramp: &Ramp, shares: Span<S>, met: &Spans) -> (Span<S>, Span<S>) {
    let simd = shares.low.simd;
    let (met, zero) = (Span::load(simd, met), F32::splat(simd, 0.0));
    let (own, most) = (
        climbed(ramp, shares, swapped(met)),
        -ramp.drop * ramp.steepness,
    );
    let slopes = Span::new(
        own.high.simd_gt(0.0).select(shares.high * most, zero),
        own.low.simd_lt(1.0).select(shares.low * most, zero),
    );
    let constants = Span::new(
        fused(met.low, -slopes.low, own.high * -ramp.drop),
        fused(met.high, -slopes.high, own.low * -ramp.drop),
    );
    (constants, slopes)
}

/// Turns the curves' flows as functions of a row's own `met` into functions of its parent's.
#[inline(always)]
fn eliminated<S: Simd>(
    row: &Row,
    (constants, slopes): (Span<S>, Span<S>),
    step: Span<S>,
    has_errors: bool,
) -> (Span<S>, Span<S>) {
    let simd = step.low.simd;
    let (one, x) = (F32::splat(simd, 1.0), row.reactance);
    let (step, damping, kept) = match row.held {
        Some(held) => (
            Span::splat(simd, held[usize::from(has_errors)]),
            Span::new(one, one),
            0.0,
        ),
        None => {
            let (low, high) = (fused(slopes.low, -x, one), fused(slopes.high, -x, one));
            let both = one / (low * high);
            (step, Span::new(high * both, low * both), 1.0)
        }
    };
    (
        Span::new(
            fused(slopes.low, step.high, constants.low) * damping.low,
            fused(slopes.high, step.low, constants.high) * damping.high,
        ),
        Span::new(
            slopes.low * damping.low * kept,
            slopes.high * damping.high * kept,
        ),
    )
}
