//! The rounds that narrow one batch's boxes over one block.
//!
//! Each row's slack covers the rounding of its flows, as a share of their size, and its noise that of its inputs.
//! Whatever overflows or isn't a number reaches the interface through the sums, and fails there.

mod meshed;

use grid::lanes::{F32, F32s, Simd, dispatch, prelude::*};

use super::Scene;
use super::given::{Fixed, Ramp};
use super::lines::{Line, Lines};
use super::span::{Span, Spans, UNIT};
use super::tree::Row;
use crate::exact::fused;
use meshed::Meshed;

/// No box that counts has wider flows, or a lower W.
const WIDEST: f32 = 1e9;
const LEAST_W: f32 = 1e-4;

#[derive(Clone, Debug, Default)]
pub struct Rounds {
    pub rows: Vec<State>,
    /// By site: P and Q.
    sites: Vec<[Spans; 2]>,
    /// By depth.
    sums: Vec<Sums>,
    /// By depth, going down.
    voltages: Vec<Spans>,
    /// It is 1 in each lane, until that has had too low a W or too wide a flow.
    is_sound: F32s,
    /// Whether the box is still the voltage limits.
    is_first: bool,
    meshed: Meshed,
}

#[derive(Clone, Debug, Default)]
pub struct State {
    /// The box.
    pub w: Spans,
    /// After [`Rounds::measure`], the ranges of its P and Q, without the errors' discs.
    pub sent: [Spans; 2],
    /// In a mesh, the range of what its curves and its laterals' give.
    curves: Spans,
    /// The range of u's step.
    step: Spans,
    /// The bounds on the curves' flow are constants plus slopes times the parent's `met`. Then they are the constants alone.
    constants: Spans,
    slopes: Spans,
    /// Where η⁻ and η⁺ meet the curves: u⁺ + 2X̂η⁻, and u⁻ + 2X̂η⁺.
    met: Spans,
}

#[derive(Clone, Debug, Default)]
struct Sums {
    p: Spans,
    /// Without the curves.
    q: Spans,
    curves: Spans,
    plain: Spans,
    constants: Spans,
    slopes: Spans,
}

impl Rounds {
    /// Starts from the voltage limits, with the devices' outputs in a block's `columns`.
    pub fn begin(&mut self, scene: Scene, lines: &Lines, columns: &[F32s], has_errors: bool) {
        let (count, certain) = (scene.block.sites, scene.block.certain());
        self.rows
            .resize(self.rows.len().max(scene.rows.len()), State::default());
        self.sites
            .resize(self.sites.len().max(count), Default::default());
        self.sums.resize(scene.tree.depth + 1, Sums::default());
        self.voltages.resize(scene.tree.depth + 1, Spans::default());
        (self.is_sound, self.is_first) = (F32s::splat(1.0), true);
        if let Some(mesh) = &scene.block.mesh {
            self.meshed.begin(scene, mesh);
        }
        dispatch!(simd => {
            for (site, [p, q]) in self.sites[..count].iter_mut().enumerate() {
                (*p, *q) = ([columns[site]; 2], [columns[count + site]; 2]);
                if has_errors {
                    p[0].accumulate(-columns[certain + site].load(simd));
                }
            }
            let mut shares = lines.bends.iter();
            for (plant, (least, bends)) in scene.plants() {
                let p = columns[plant.column - scene.block.first].load(simd);
                let mut q = Span::splat(simd, [*least; 2]);
                for (bend, [a, b]) in scene.given.bends[bends.clone()].iter().zip(&mut shares) {
                    let ([foot, top], width) = (bend.ends, bend.ends[1] - bend.ends[0]);
                    let climbed = Span::new(
                        ((p - foot) * a.load(simd)).min(width),
                        fused(p - top, b.load(simd), F32::splat(simd, width)).max(0.0),
                    );
                    q = q.plus(climbed, bend.slope);
                }
                q.add_to(&mut self.sites[plant.site][1]);
            }
            let rows = scene.rows.iter().zip(scene.fixed);
            for ((row, fixed), (state, line)) in rows.zip(self.rows.iter_mut().zip(&lines.rows)) {
                let first = match row.held {
                    Some(held) => held[usize::from(has_errors)],
                    None => row.limits,
                };
                Span::splat(simd, first).store(&mut state.w);
                if !fixed.ramps.is_empty() {
                    state.met = [line.touch; 2];
                }
            }
        });
    }

    /// Whether each lane's boxes have been sound so far.
    pub fn is_sound(&self) -> [bool; F32s::LANES] {
        self.is_sound.0.map(|it| it == 1.0)
    }

    /// Steps 1 to 3 of a round. Gives the ranges of the P and the Q that reach the interface.
    pub fn compare(&mut self, scene: Scene, lines: &Lines, has_errors: bool) -> [Spans; 2] {
        dispatch!(simd => {
            let (p, q) = self.up::<_, false>(simd, scene, lines, has_errors);
            if let Some(mesh) = &scene.block.mesh {
                self.meet_mesh(scene, mesh);
            }
            self.meet(simd, scene, has_errors);
            let q = (q + self.repair(simd, scene, lines)).loosened(2.0 * UNIT);
            [[p.low.into(), p.high.into()], [q.low.into(), q.high.into()]]
        })
    }

    /// Step 1 once more, under errors, for the flows that the last boxes allow.
    pub fn measure(&mut self, scene: Scene, lines: &Lines) {
        dispatch!(simd => self.up::<_, true>(simd, scene, lines, true).0.low.to_array());
    }

    /// Step 4.
    pub fn narrow(&mut self, scene: Scene, has_errors: bool) {
        self.is_first = false;
        if let Some(mesh) = &scene.block.mesh {
            self.narrow_mesh(mesh);
        }
        dispatch!(simd => {
            let mut is_sound = self.is_sound.load(simd).simd_eq(1.0);
            self.voltages[0] = *scene.top;
            let mut w = Span::load(simd, scene.top);
            for ((row, fixed), state) in scene.rows.iter().zip(scene.fixed).zip(&mut self.rows) {
                if !row.is_next {
                    w = Span::load(simd, &self.voltages[row.above]);
                }
                w = (w + Span::load(simd, &state.step)).loosened(3.0 * UNIT);
                if fixed.is_curved && !row.is_meshed {
                    let curves = Span::load(simd, &state.constants);
                    w = w.plus(curves, 2.0 * row.x.max(0.0)).loosened(3.0 * UNIT);
                }
                if let Some(held) = row.held {
                    w = Span::splat(simd, held[usize::from(has_errors)]);
                }
                if row.has_others {
                    w.store(&mut self.voltages[row.depth]);
                }
                is_sound &= w.low.simd_gt(LEAST_W);
                Span::new(w.low.min(row.limits[1]), w.high.max(row.limits[0])).store(&mut state.w);
            }
            self.is_sound.store(is_sound.select(F32::splat(simd, 1.0), F32::splat(simd, 0.0)));
        });
    }

    /// Steps 1 and 2, and unless it `IS_LAST` the first half of a Newton step for each η.
    #[inline(always)]
    fn up<S: Simd, const IS_LAST: bool>(
        &mut self,
        simd: S,
        scene: Scene,
        lines: &Lines,
        has_errors: bool,
    ) -> (Span<S>, Span<S>) {
        let (zero, first) = (Span::splat(simd, [0.0; 2]), scene.fixed[0].ramps.start);
        // What the last row left for its parent, in the order of `Sums`.
        let mut next = [zero; 6];
        let rows = scene.rows.iter().zip(scene.fixed);
        for ((row, fixed), (state, line)) in rows.zip(self.rows.iter_mut().zip(&lines.rows)).rev() {
            let (w, [in_p, in_q]) = (
                Span::load(simd, &state.w),
                fixed.ranges[usize::from(has_errors)],
            );
            let (mut p, mut q) = (Span::splat(simd, in_p), Span::splat(simd, in_q));
            if let Some(site) = row.site {
                let [own_p, own_q] = &self.sites[site as usize];
                (p, q) = (p + Span::load(simd, own_p), q + Span::load(simd, own_q));
            }
            (p, q) = (
                p.plus(w, fixed.per_square[0]),
                q.plus(w, fixed.per_square[1]),
            );
            if fixed.per_voltage != [0.0; 2] {
                let touch = line.touch.load(simd);
                let v = Span::new(w.low.sqrt(), (w.high + touch) / (touch.sqrt() * 2.0));
                (p, q) = (
                    p.plus(v, fixed.per_voltage[0]),
                    q.plus(v, fixed.per_voltage[1]),
                );
            }
            let below = &mut self.sums[row.depth];
            if row.has_others {
                (p, q) = (
                    p + Span::take(simd, &mut below.p),
                    q + Span::take(simd, &mut below.q),
                );
            }
            let [
                next_p,
                next_q,
                mut curves,
                mut plain,
                mut constants,
                mut slopes,
            ] = std::mem::replace(&mut next, [zero; 6]);
            (p, q) = (p + next_p, q + next_q);
            let mut size = p.size() + q.size();
            if fixed.is_curved {
                let shares = &lines.ramps[fixed.ramps.start - first..];
                for (ramp, shares) in scene.given.ramps[fixed.ramps.clone()].iter().zip(shares) {
                    let shares = Span::load(simd, shares);
                    let own = match self.is_first {
                        true => Span::splat(simd, [0.0, 1.0]),
                        false => climbed(ramp, shares, w),
                    };
                    curves = curves.plus(own, -ramp.drop);
                    plain = plain.plus(
                        match ramp.is_upper {
                            true => Span::new(zero.low, own.high),
                            false => Span::new(own.low, zero.low + 1.0),
                        },
                        -ramp.drop,
                    );
                    if !IS_LAST {
                        let (own_constants, own_slopes) = straight(ramp, shares, &state.met);
                        (constants, slopes) = (constants + own_constants, slopes + own_slopes);
                    }
                }
                if fixed.are_others_curved {
                    curves = curves + Span::take(simd, &mut below.curves);
                    plain = plain + Span::take(simd, &mut below.plain);
                    if !IS_LAST {
                        constants = constants + Span::take(simd, &mut below.constants);
                        slopes = slopes + Span::take(simd, &mut below.slopes);
                    }
                }
                size += curves.size();
            }
            (p, q) = (p.widened(size * row.slack), q.widened(size * row.slack));
            if row.is_meshed {
                p.store(&mut state.sent[0]);
                q.store(&mut state.sent[1]);
                curves.store(&mut state.curves);
                constants.store(&mut state.constants);
                slopes.store(&mut state.slopes);
                continue;
            }
            let (mut all, mut credited) = (q, q);
            if fixed.is_curved {
                let credits = Span::load(simd, &line.credits);
                all = q + curves;
                credited = q + Span::new(
                    fused(curves.low - plain.low, credits.low, plain.low),
                    fused(curves.high - plain.high, credits.high, plain.high),
                );
            }
            let loss = loss((row, fixed, line), [p, credited, all], w, has_errors);
            let (above, passed) = (
                &mut self.sums[row.above],
                [p.plus(loss, -row.r), q.plus(loss, -row.x)],
            );
            if row.is_next {
                next = [passed[0], passed[1], curves, plain, zero, zero];
            } else {
                passed[0].add_to(&mut above.p);
                passed[1].add_to(&mut above.q);
                if fixed.is_curved {
                    curves.add_to(&mut above.curves);
                    plain.add_to(&mut above.plain);
                }
            }
            if IS_LAST {
                p.store(&mut state.sent[0]);
                credited.store(&mut state.sent[1]);
                continue;
            }
            let wobble = 2.0 * row.size * fixed.radius * f32::from(has_errors);
            let step = Span::splat(simd, [-wobble, wobble])
                .plus(loss, -row.square)
                .plus(p, 2.0 * row.r)
                .plus(if row.x < 0.0 { all } else { q }, 2.0 * row.x);
            step.store(&mut state.step);
            if fixed.is_curved {
                let (constants, slopes) = eliminated(row, (constants, slopes), step, has_errors);
                constants.store(&mut state.constants);
                slopes.store(&mut state.slopes);
                if row.is_next {
                    [next[4], next[5]] = [constants, slopes];
                } else {
                    constants.add_to(&mut above.constants);
                    slopes.add_to(&mut above.slopes);
                }
            }
        }
        if let Some(mesh) = &scene.block.mesh {
            self.up_mesh((scene, mesh), lines, has_errors, IS_LAST);
        }
        let top = std::mem::take(&mut self.sums[0]);
        let (p, q) = (Span::load(simd, &top.p), Span::load(simd, &top.q));
        let is_narrow = ((p.high - p.low) + (q.high - q.low)).abs().simd_lt(WIDEST);
        self.is_sound
            .store(is_narrow.select(self.is_sound.load(simd), zero.low));
        (p, q)
    }

    /// The second half of the Newton steps. Whatever flows they give, `met` is rounded the safe way for those.
    #[inline(always)]
    fn meet<S: Simd>(&mut self, simd: S, scene: Scene, has_errors: bool) {
        self.voltages[0] = [scene.top[1], scene.top[0]];
        let mut met = Span::load(simd, &self.voltages[0]);
        for ((row, fixed), state) in scene.rows.iter().zip(scene.fixed).zip(&mut self.rows) {
            if !fixed.is_curved {
                continue;
            }
            if row.is_meshed {
                (self.voltages[row.depth], met) = (state.met, Span::load(simd, &state.met));
                continue;
            }
            let above = if row.is_next {
                met
            } else {
                Span::load(simd, &self.voltages[row.above])
            };
            let step = Span::load(simd, &state.step);
            let (constants, slopes) = (
                Span::load(simd, &state.constants),
                Span::load(simd, &state.slopes),
            );
            let flows = Span::new(
                fused(above.low, slopes.low, constants.low),
                fused(above.high, slopes.high, constants.high),
            );
            flows.store(&mut state.constants);
            met = match row.held {
                Some(held) => swapped(Span::splat(simd, held[usize::from(has_errors)])),
                None => {
                    let stepped = (above + swapped(step)).loosened(-3.0 * UNIT);
                    stepped
                        .plus(flows, 2.0 * row.x.max(0.0))
                        .loosened(-3.0 * UNIT)
                }
            };
            if !fixed.ramps.is_empty() {
                met.store(&mut state.met);
            }
            if fixed.are_others_curved {
                met.store(&mut self.voltages[row.depth]);
            }
        }
    }

    /// Moves each flow out until its η meets lemma 2. Gives the sums of η.
    #[inline(always)]
    fn repair<S: Simd>(&mut self, simd: S, scene: Scene, lines: &Lines) -> Span<S> {
        let (zero, first) = (Span::splat(simd, [0.0; 2]), scene.fixed[0].ramps.start);
        let mut next = zero;
        for ((row, fixed), state) in scene.rows.iter().zip(scene.fixed).zip(&mut self.rows).rev() {
            if !fixed.is_curved {
                continue;
            }
            let mut needed = zero;
            if !fixed.ramps.is_empty() {
                let (met, shares) = (
                    swapped(Span::load(simd, &state.met)),
                    &lines.ramps[fixed.ramps.start - first..],
                );
                for (ramp, shares) in scene.given.ramps[fixed.ramps.clone()].iter().zip(shares) {
                    needed = needed.plus(climbed(ramp, Span::load(simd, shares), met), -ramp.drop);
                }
                needed = needed.loosened(row.slack);
            }
            if fixed.are_others_curved {
                needed = needed + Span::take(simd, &mut self.sums[row.depth].curves);
            }
            let flows = Span::load(simd, &state.constants).holding(needed + next);
            flows.store(&mut state.constants);
            next = flows.loosened(row.slack);
            if !row.is_next {
                std::mem::replace(&mut next, zero).add_to(&mut self.sums[row.above].curves);
            }
        }
        Span::take(simd, &mut self.sums[0].curves)
    }
}

/// The range of L, from that of P, and those of Q with its credits and by the lines.
#[inline(always)]
fn loss<S: Simd>(
    (row, fixed, line): (&Row, &Fixed, &Line),
    [p, credited, all]: [Span<S>; 3],
    w: Span<S>,
    has_errors: bool,
) -> Span<S> {
    let simd = w.low.simd;
    let (most_p, most_q) = (p.size(), credited.size());
    let (mut square, tangent) = (fused(most_p, most_p, most_q * most_q), line.size.load(simd));
    let mut off = tangent * w.high;
    if has_errors {
        let most = square.sqrt() + fixed.radius;
        (square, off) = (most * most, off + 2.0 * fixed.radius);
    }
    let touched =
        p.least_times(line.tangent[0].load(simd)) + all.least_times(line.tangent[1].load(simd));
    Span::new(
        fused(tangent, -off, touched * 2.0),
        square * (1.0 + row.slack) / w.low,
    )
}

#[inline(always)]
fn swapped<S: Simd>(span: Span<S>) -> Span<S> {
    Span::new(span.high, span.low)
}

/// Bounds on the share of a ramp that is climbed: from below at the low end of `w`, and from above at its high end.
#[inline(always)]
fn climbed<S: Simd>(ramp: &Ramp, shares: Span<S>, w: Span<S>) -> Span<S> {
    let one = F32::splat(w.low.simd, 1.0);
    Span::new(
        ((w.low - ramp.foot) * ramp.steepness * shares.low).min(1.0),
        fused((w.high - ramp.top) * ramp.steepness, shares.high, one).max(0.0),
    )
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
    let (one, x) = (F32::splat(simd, 1.0), 2.0 * row.x.max(0.0));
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
