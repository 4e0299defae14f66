//! Plain power flows of a block, in lanes. They choose the lines and steer dispatch, and no bound rests on them.

mod meshed;

use grid::lanes::{F32, F32s, Simd, dispatch, prelude::*};

use super::Scene;
use super::given::Ramp;
use super::span::{Span, Spans, at_least, within};
use crate::exact::fused;
use meshed::Meshed;

/// A shorter step in W says nothing of a curve's slope.
const LEAST_STEP: f32 = 2e-5;
/// A flow that runs away is kept within these multiples of its limits.
const WILDEST: [f32; 2] = [0.25, 4.0];

#[derive(Clone, Debug, Default)]
pub struct Flow {
    pub rows: Vec<State>,
    /// By site: P and Q.
    sites: Vec<Spans>,
    /// By depth.
    sums: Vec<Sums>,
    meshed: Meshed,
}

#[derive(Clone, Debug, Default)]
pub struct State {
    pub w: F32s,
    /// Its P and Q.
    pub sent: Spans,
    /// The curves' part of that Q, if it has any below it.
    pub curves: F32s,
    step: F32s,
    /// The curves' flow, as a constant and a multiple of the parent's W.
    response: Spans,
    /// The W and the curves' own Q in the last sweep, and the slope of the chord before it.
    last: [F32s; 3],
}

#[derive(Clone, Debug, Default)]
struct Sums {
    sent: Spans,
    curves: F32s,
    response: Spans,
}

impl Flow {
    /// Starts from flat voltages.
    pub fn begin(&mut self, scene: Scene) {
        self.rows
            .resize(self.rows.len().max(scene.rows.len()), State::default());
        self.sums.resize(scene.tree.depth + 1, Sums::default());
        if let Some(mesh) = &scene.block.mesh {
            self.meshed.begin(mesh);
        }
        for (index, state) in self.rows[..scene.rows.len()].iter_mut().enumerate() {
            state.w = scene.top[1];
            let ramps = &scene.given.ramps[scene.fixed[index].ramps.clone()];
            if !ramps.is_empty() {
                let steepest = ramps
                    .iter()
                    .map(|it| it.drop * it.steepness)
                    .fold(0.0, f32::max);
                state.last = [state.w, F32s::ZERO, F32s::splat(-0.5 * steepest)];
            }
        }
    }

    /// Takes the devices' outputs from a block's `columns`.
    pub fn load(&mut self, scene: Scene, columns: &[F32s]) {
        let count = scene.block.sites;
        self.sites.clear();
        self.sites
            .extend((0..count).map(|site| [columns[site], columns[count + site]]));
        dispatch!(simd => {
            for (plant, (least, bends)) in scene.plants() {
                let p = columns[plant.column - scene.block.first].load(simd);
                let mut q = F32::splat(simd, *least);
                for bend in &scene.given.bends[bends.clone()] {
                    q = fused(within(p, bend.ends) - bend.ends[0], bend.slope, q);
                }
                self.sites[plant.site][1].accumulate(q);
            }
        });
    }

    /// One step of the secant method, going up and then down. Gives the P and Q that reach the interface.
    pub fn step(&mut self, scene: Scene) -> Spans {
        dispatch!(simd => {
            self.up(simd, scene);
            if let Some(mesh) = &scene.block.mesh {
                self.up_mesh(scene, mesh);
            }
            self.down(simd, scene)
        })
    }

    /// What the curves' Q has changed by with the last step's voltages, which that step's own answer lacks.
    pub fn lag(&self, scene: Scene) -> F32s {
        dispatch!(simd => {
            let mut sum = F32::splat(simd, 0.0);
            for (fixed, state) in scene.fixed.iter().zip(&self.rows) {
                if !fixed.ramps.is_empty() {
                    let ramps = &scene.given.ramps[fixed.ramps.clone()];
                    sum += ramped(ramps, state.w.load(simd)) - state.last[1].load(simd);
                }
            }
            sum.abs().into()
        })
    }

    #[inline(always)]
    fn up<S: Simd>(&mut self, simd: S, scene: Scene) {
        let zero = F32::splat(simd, 0.0);
        self.sums[0] = Sums::default();
        // What the last row left for its parent, in the order of `Sums`.
        let mut next = [zero; 5];
        let rows = scene.rows.iter().zip(scene.fixed).zip(&mut self.rows);
        for ((row, fixed), state) in rows.rev() {
            let (w, [in_p, in_q]) = (state.w.load(simd), fixed.ranges[0]);
            let mut p = fused(w, fixed.per_square[0], zero + 0.5 * (in_p[0] + in_p[1]));
            let mut q = fused(w, fixed.per_square[1], zero + 0.5 * (in_q[0] + in_q[1]));
            if let Some(site) = row.site {
                let [own_p, own_q] = &self.sites[site as usize];
                (p, q) = (p + own_p.load(simd), q + own_q.load(simd));
            }
            if fixed.follows_voltage {
                p = fused(w.sqrt(), fixed.per_voltage[0], p);
                q = fused(w.sqrt(), fixed.per_voltage[1], q);
            }
            let (mut curves, mut constant, mut slope) = (zero, zero, zero);
            if !fixed.ramps.is_empty() {
                curves = ramped(&scene.given.ramps[fixed.ramps.clone()], w);
                let moved = w - state.last[0].load(simd);
                let chord = ((curves - state.last[1].load(simd)) / moved).min(0.0);
                slope = (moved.abs().simd_gt(LEAST_STEP)).select(chord, state.last[2].load(simd));
                state.last = [w.into(), curves.into(), slope.into()];
                constant = fused(w, -slope, curves);
            }
            let [next_p, next_q, next_curves, next_constant, next_slope] =
                std::mem::replace(&mut next, [zero; 5]);
            (p, q, curves) = (p + next_p, q + next_q, curves + next_curves);
            (constant, slope) = (constant + next_constant, slope + next_slope);
            if row.has_others {
                let below = &mut self.sums[row.depth];
                let sent = Span::take(simd, &mut below.sent);
                (p, q) = (p + sent.low, q + sent.high);
                if fixed.are_others_curved {
                    let response = Span::take(simd, &mut below.response);
                    (constant, slope) = (constant + response.low, slope + response.high);
                    curves += std::mem::take(&mut below.curves).load(simd);
                }
            }
            if row.is_meshed {
                (state.sent, state.curves) = ([p.into(), q.into()], curves.into());
                state.response = [constant.into(), slope.into()];
                continue;
            }
            let all = q + curves;
            let loss = fused(p, p, all * all) / w;
            state.sent = [p.into(), all.into()];
            let uncompared = if row.x < 0.0 { all } else { q };
            let step = fused(
                p,
                2.0 * row.r,
                fused(uncompared, 2.0 * row.x, loss * -row.square),
            );
            state.step.store(step);
            let passed = Span::new(fused(loss, -row.r, p), fused(loss, -row.x, q));
            match row.is_next {
                true => [next[0], next[1]] = [passed.low, passed.high],
                false => passed.add_to(&mut self.sums[row.above].sent),
            }
            if fixed.is_curved {
                let response = match row.held {
                    Some([middle, _]) => Span::new(fused(slope, middle[0], constant), zero),
                    None => {
                        let damping = (zero + 1.0) / fused(slope, -row.reactance, zero + 1.0);
                        Span::new(fused(slope, step, constant) * damping, slope * damping)
                    }
                };
                response.store(&mut state.response);
                state.curves.store(curves);
                if row.is_next {
                    [next[2], next[3], next[4]] = [curves, response.low, response.high];
                } else {
                    let above = &mut self.sums[row.above];
                    response.add_to(&mut above.response);
                    above.curves.accumulate(curves);
                }
            }
        }
    }

    #[inline(always)]
    fn down<S: Simd>(&mut self, simd: S, scene: Scene) -> Spans {
        let Sums { sent, curves, .. } = std::mem::take(&mut self.sums[0]);
        // Going down, each depth's `curves` has the W of its last row.
        self.sums[0].curves = scene.top[1];
        let mut w = scene.top[1].load(simd);
        let rows = scene.rows.iter().zip(scene.fixed).zip(&mut self.rows);
        for ((row, fixed), state) in rows {
            let above = if row.is_next {
                w
            } else {
                self.sums[row.above].curves.load(simd)
            };
            w = above + state.step.load(simd);
            if fixed.is_curved && !row.is_meshed {
                let response = Span::load(simd, &state.response);
                w = fused(fused(above, response.high, response.low), row.reactance, w);
            }
            if let Some([middle, _]) = row.held {
                w = F32::splat(simd, middle[0]);
            }
            if row.has_others {
                self.sums[row.depth].curves.store(w);
            }
            let least = F32::splat(simd, WILDEST[0] * row.limits[0]);
            state
                .w
                .store(at_least(w, least).min(WILDEST[1] * row.limits[1]));
        }
        self.sums.iter_mut().for_each(|it| it.curves = F32s::ZERO);
        [sent[0], (sent[1].load(simd) + curves.load(simd)).into()]
    }
}

/// The Q of a bus's ramps.
#[inline(always)]
fn ramped<S: Simd>(ramps: &[Ramp], w: F32<S>) -> F32<S> {
    let (v, mut curves) = (w.sqrt(), F32::splat(w.simd, 0.0));
    for ramp in ramps {
        let share = (v - ramp.in_voltage[0]) * ramp.in_voltage[1];
        curves = fused(share.max(0.0).min(1.0), -ramp.drop, curves);
    }
    curves
}
