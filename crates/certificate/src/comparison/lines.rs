//! The rule that makes a slice's lines of its guides' power flows.
//!
//! Any lines are sound. But the evidence stores only the guides, so **this rule and the flows are part of its format.**

use grid::lanes::fearless_simd::mask32x16;
use grid::lanes::{F32, F32s, Simd, dispatch, prelude::*};

use super::Scene;
use super::flow::{Flow, State};
use super::inputs::{Batch, Inputs, SLICES};
use super::span::{Span, Spans, within};
use super::tree::Row;
use crate::exact::fused;

/// The steps of the first guide's flow, and of each later one, which starts from the last.
const STEPS: [usize; 2] = [4, 2];
/// As a share of a ramp's width. It keeps a share from jumping where all guides are at the knee.
const BLUR: f32 = 1e-3;
/// A branch gets no credit up to this share of its rating.
const NEAR_RATING: f32 = 0.7;

/// Those of one block, with one slice in each two lanes.
#[derive(Clone, Debug, Default)]
pub struct Lines {
    pub rows: Vec<Line>,
    /// The shares a and b of each of the period's ramps and bends, from the block's first on.
    pub ramps: Vec<Spans>,
    pub bends: Vec<Spans>,
    pub flow: Flow,
    /// By row: the guides' range of W, P and Q. Then the squared current of the one that is nearest to the
    /// rating, and its Q if the curves' flows against that.
    extents: Vec<([Spans; 3], Spans)>,
    /// By plant: that of P.
    powers: Vec<Spans>,
}

#[derive(Clone, Debug, Default)]
pub struct Line {
    pub tangent: Spans,
    /// A little over its size.
    pub size: F32s,
    pub credits: Spans,
    /// The W at which the root's tangent touches.
    pub touch: F32s,
}

impl Lines {
    pub fn fit(
        &mut self,
        scene: Scene,
        inputs: &Inputs,
        guides: &[Batch],
        columns: &mut Vec<F32s>,
    ) {
        let none = [F32s::splat(f32::MAX), F32s::splat(f32::MIN)];
        self.extents.clear();
        let near = |it: &Row| {
            (
                [none; 3],
                [(NEAR_RATING * it.most_current).powi(2), 0.0].map(F32s::splat),
            )
        };
        self.extents.extend(scene.rows.iter().map(near));
        self.powers.clear();
        self.powers.resize(scene.block.plants.len(), none);
        self.flow.begin(scene);
        for (index, guide) in guides.iter().enumerate() {
            inputs.gather(scene.block, scene.block.certain(), guide, columns);
            self.flow.load(scene, columns);
            for _ in 0..STEPS[index.min(1)] {
                self.flow.step(scene);
            }
            dispatch!(simd => {
                // A slice's lines mustn't depend on which others are beside it.
                let is_new = guide.repeats.load(simd).simd_eq(0.0);
                let states = self.flow.rows.iter().zip(scene.fixed);
                for ((extents, heaviest), (state, fixed)) in self.extents.iter_mut().zip(states) {
                    if fixed.is_curved {
                        weigh(simd, is_new, heaviest, state);
                    }
                    include(simd, is_new, &mut extents[0], &state.w);
                    include(simd, is_new, &mut extents[1], &state.sent[0]);
                    include(simd, is_new, &mut extents[2], &state.sent[1]);
                }
                for (extent, p) in self.powers.iter_mut().zip(&columns[2 * scene.block.sites..]) {
                    include(simd, is_new, extent, p);
                }
            });
        }
        self.rows
            .resize(self.rows.len().max(scene.rows.len()), Line::default());
        self.ramps.clear();
        self.bends.clear();
        dispatch!(simd => self.draw(simd, scene));
    }

    #[inline(always)]
    fn draw<S: Simd>(&mut self, simd: S, scene: Scene) {
        let rows = scene.rows.iter().zip(scene.fixed);
        for ((row, fixed), (line, ([w, p, q], heaviest))) in
            rows.zip(self.rows.iter_mut().zip(&self.extents))
        {
            let (w, p, q) = (both_ends(simd, w), both_ends(simd, p), both_ends(simd, q));
            let per_square = F32::splat(simd, 1.0) / w.middle();
            let (in_p, in_q) = (p.middle() * per_square, q.middle() * per_square);
            line.tangent = [in_p.into(), in_q.into()];
            line.size
                .store(fused(in_p, in_p, in_q * in_q).sqrt() * (1.0 + row.slack));
            line.touch.store(w.middle());
            let [none, one] = [F32::splat(simd, 0.0), F32::splat(simd, 1.0)];
            let (square, opposed) = (
                heaviest[0].load(simd).split(),
                heaviest[1].load(simd).split(),
            );
            let opposed = square.0.simd_gt(square.1).select(opposed.0, opposed.1);
            let opposed = opposed.combine(opposed);
            line.credits = [
                opposed.simd_lt(0.0).select(one, none).into(),
                opposed.simd_gt(0.0).select(one, none).into(),
            ];
            for ramp in &scene.given.ramps[fixed.ramps.clone()] {
                self.ramps.push(shares(w, [ramp.foot, ramp.top]));
            }
        }
        for ((_, (_, bends)), p) in scene.plants().zip(&self.powers) {
            for bend in &scene.given.bends[bends.clone()] {
                let mut own = shares(both_ends(simd, p), bend.ends);
                for (share, has_knee) in own.iter_mut().zip(bend.has_knees) {
                    if !has_knee {
                        *share = F32s::splat(1.0);
                    }
                }
                self.bends.push(own);
            }
        }
    }
}

#[inline(always)]
fn include<S: Simd>(simd: S, is_new: mask32x16<S>, extent: &mut Spans, value: &F32s) {
    let (known, value) = (Span::load(simd, extent), value.load(simd));
    let own = Span::new(
        is_new.select(value, known.low),
        is_new.select(value, known.high),
    );
    known.holding(own).store(extent);
}

/// Counting on a ramp lowers a current only where the other Q flows against it, and raises it wherever the ramp is left behind.
#[inline(always)]
fn weigh<S: Simd>(simd: S, is_new: mask32x16<S>, heaviest: &mut Spans, state: &State) {
    let (p, q) = (state.sent[0].load(simd), state.sent[1].load(simd));
    let (square, known) = (
        fused(p, p, q * q) / state.w.load(simd),
        Span::load(simd, heaviest),
    );
    let opposed = (q * state.curves.load(simd))
        .simd_lt(0.0)
        .select(q, F32::splat(simd, 0.0));
    let is_heavier = is_new & square.simd_gt(known.low);
    Span::new(
        is_heavier.select(square, known.low),
        is_heavier.select(opposed, known.high),
    )
    .store(heaviest);
}

/// The range over both lanes of each slice.
#[inline(always)]
fn both_ends<S: Simd>(simd: S, extent: &Spans) -> Span<S> {
    let own = Span::load(simd, extent);
    let both = own.holding(Span::new(
        own.low.rotate_elements_left::<SLICES>(),
        own.high.rotate_elements_left::<SLICES>(),
    ));
    // Both lanes must have the same bits, even if one's flow isn't a number.
    let (low, high) = (both.low.split().0, both.high.split().0);
    Span::new(low.combine(low), high.combine(high))
}

/// Each knee's line gets the slope of the chord across a `range`.
#[inline(always)]
fn shares<S: Simd>(range: Span<S>, [foot, top]: [f32; 2]) -> Spans {
    let blur = BLUR * (top - foot);
    let (on, off) = ((range.high - foot).max(0.0), (-range.low + foot).max(0.0));
    let at_foot = within(on / (on + off + blur), [0.0, 1.0]);
    let (on, off) = ((-range.low + top).max(0.0), (range.high - top).max(0.0));
    [
        at_foot.into(),
        within(on / (on + off + blur), [0.0, 1.0]).into(),
    ]
}
