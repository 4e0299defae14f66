//! The rule that makes a slice's lines of its guides' power flows.
//!
//! Any lines are sound. But the evidence stores only the guides, so **this rule and the flows are part of its format.**

use grid::lanes::fearless_simd::mask32x16;
use grid::lanes::{F32, F32s, Simd, dispatch, prelude::*};

use super::Scene;
use super::flow::Flow;
use super::inputs::{Inputs, SLICES, Tile};
use super::span::{Span, Spans, at_least, within};
use super::tree::Row;
use crate::exact::fused;

/// The steps of the first guide's flow, and of each later one, which starts from the last.
const FIRST_STEPS: usize = 4;
const LATER_STEPS: usize = 2;
/// As a share of a ramp's width. It keeps a share from jumping where all guides are at the knee.
const BLUR: f32 = 1e-3;
/// A branch gets no credit up to this share of its rating's square.
const NEAR_RATING: f32 = 0.5;
/// A guide's room is the share of a rating's square that it leaves, or its distance from a voltage limit over this much of W.
const VOLTAGE_ROOM: f32 = 0.1;
/// In a sector, it counts as one over its room, and this much more.
const LEAST_ROOM: f32 = 0.05;

/// Those of one block, with one slice in each two lanes.
#[derive(Clone, Debug, Default)]
pub struct Lines {
    pub rows: Vec<Line>,
    /// The shares a and b of each of the period's ramps and bends, from the block's first on.
    pub ramps: Vec<Spans>,
    pub bends: Vec<Spans>,
}

/// The working space for making those.
#[derive(Clone, Debug, Default)]
pub struct Fitter {
    pub flow: Flow,
    /// By row.
    seen: Vec<Seen>,
    /// For each ramp and then each bend: the guides' range of distances from its foot, and from its top, each times how much it counts.
    distances: Vec<[Spans; 2]>,
    /// By depth, the least room on the way from the interface.
    rooms: Vec<F32s>,
    /// By site, how much the last guide counts.
    weights: Vec<F32s>,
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

/// What the guides' flows have shown of a row.
#[derive(Clone, Debug)]
struct Seen {
    /// Of W, P and Q.
    ranges: [Spans; 3],
    /// The greatest share of its rating's square, and the Q then if the curves' flows against that.
    loading: F32s,
    opposed: F32s,
}

impl Fitter {
    pub fn fit(
        &mut self,
        scene: Scene,
        (inputs, tile): (&Inputs, &Tile),
        columns: &mut Vec<F32s>,
        lines: &mut Lines,
    ) {
        let unseen = Seen {
            ranges: [[F32s::splat(f32::MAX), F32s::splat(f32::MIN)]; 3],
            loading: F32s::splat(NEAR_RATING),
            opposed: F32s::ZERO,
        };
        self.seen.clear();
        self.seen.resize(scene.rows.len(), unseen);
        self.distances.clear();
        (self.distances).resize(
            scene.ramps().len() + scene.bends().len(),
            Default::default(),
        );
        self.rooms.resize(scene.tree.depth + 1, F32s::splat(1.0));
        self.weights
            .resize(self.weights.len().max(scene.block.sites), F32s::ZERO);
        self.flow.begin(scene);
        for (index, guide) in tile.guides.iter().enumerate() {
            inputs.gather(scene.block, scene.block.certain(), guide, columns);
            self.flow.load(scene, columns);
            for _ in 0..if index == 0 { FIRST_STEPS } else { LATER_STEPS } {
                self.flow.step(scene);
            }
            dispatch!(simd => {
                // A slice's lines mustn't depend on which others are beside it.
                let is_new = guide.repeats.load(simd).simd_eq(0.0);
                self.see(simd, scene, (is_new, tile), columns);
            });
        }
        (lines.rows).resize(lines.rows.len().max(scene.rows.len()), Line::default());
        dispatch!(simd => self.draw(simd, scene, lines));
    }

    /// Takes in one guide's flow. A line's distance from its curve costs a sector only where a point is near a limit.
    #[inline(always)]
    fn see<S: Simd>(
        &mut self,
        simd: S,
        scene: Scene,
        (is_new, tile): (mask32x16<S>, &Tile),
        columns: &[F32s],
    ) {
        let (zero, one) = (F32::splat(simd, 0.0), F32::splat(simd, 1.0));
        let (suits_limits, suits_knees) = (
            tile.suits_limits.load(simd),
            Span::load(simd, &tile.suits_knees),
        );
        let (counts, mut distances) = (is_new.select(one, zero), self.distances.iter_mut());
        let rows = scene.rows.iter().zip(scene.fixed);
        for ((row, fixed), (state, seen)) in rows.zip(self.flow.rows.iter().zip(&mut self.seen)) {
            let (w, p, q) = (
                state.w.load(simd),
                state.sent[0].load(simd),
                state.sent[1].load(simd),
            );
            for (range, own) in seen.ranges.iter_mut().zip([w, p, q]) {
                let known = Span::load(simd, range);
                let own = Span::new(
                    is_new.select(own, known.low),
                    is_new.select(own, known.high),
                );
                known.holding(own).store(range);
            }
            // Whatever is on the way to a curve must leave its room.
            if !fixed.is_curved && !row.is_meshed && scene.block.plants.is_empty() {
                continue;
            }
            let loading = fused(p, p, q * q) / (w * row.most_current.powi(2));
            if fixed.is_curved {
                // Counting on a ramp lowers a current only where the other Q flows against it.
                let opposed = (q * state.curves.load(simd)).simd_lt(0.0).select(q, zero);
                let is_heavier = is_new & loading.simd_gt(seen.loading.load(simd));
                seen.loading
                    .store(is_heavier.select(loading, seen.loading.load(simd)));
                seen.opposed
                    .store(is_heavier.select(opposed, seen.opposed.load(simd)));
            }
            let room = at_least(one - loading, zero).min(voltage_room(row, w));
            let room = room.min(self.rooms[row.depth - 1].load(simd));
            self.rooms[row.depth].store(room);
            if !fixed.ramps.is_empty() || row.site.is_some() {
                let weight = counts / fused(room + (LEAST_ROOM - 1.0), suits_limits, one);
                for (ramp, known) in scene.given.ramps[fixed.ramps.clone()]
                    .iter()
                    .zip(&mut distances)
                {
                    measure(
                        known,
                        w,
                        [ramp.foot, ramp.top],
                        [weight * suits_knees.low, weight * suits_knees.high],
                    );
                }
                if let Some(site) = row.site {
                    self.weights[site as usize].store(weight);
                }
            }
        }
        for ((plant, (_, bends)), p) in scene.plants().zip(&columns[2 * scene.block.sites..]) {
            for (bend, known) in scene.given.bends[bends.clone()].iter().zip(&mut distances) {
                measure(
                    known,
                    p.load(simd),
                    bend.ends,
                    [self.weights[plant.site].load(simd); 2],
                );
            }
        }
    }

    #[inline(always)]
    fn draw<S: Simd>(&self, simd: S, scene: Scene, lines: &mut Lines) {
        let (zero, one) = (F32::splat(simd, 0.0), F32::splat(simd, 1.0));
        for (row, (line, seen)) in scene.rows.iter().zip(lines.rows.iter_mut().zip(&self.seen)) {
            let [w, p, q] = &seen.ranges;
            let w = both_ends(simd, w).middle();
            let per_square = one / w;
            let (in_p, in_q) = (
                both_ends(simd, p).middle() * per_square,
                both_ends(simd, q).middle() * per_square,
            );
            line.tangent = [in_p.into(), in_q.into()];
            line.size
                .store(fused(in_p, in_p, in_q * in_q).sqrt() * (1.0 + row.slack));
            line.touch.store(w);
            let (loading, opposed) = (
                seen.loading.load(simd).split(),
                seen.opposed.load(simd).split(),
            );
            let opposed = loading.0.simd_gt(loading.1).select(opposed.0, opposed.1);
            let opposed = opposed.combine(opposed);
            line.credits[0].store(opposed.simd_lt(0.0).select(one, zero));
            line.credits[1].store(opposed.simd_gt(0.0).select(one, zero));
        }
        let (of_ramps, of_bends) = self.distances.split_at(scene.ramps().len());
        lines.ramps.clear();
        for (ramp, distances) in scene.ramps().iter().zip(of_ramps) {
            lines
                .ramps
                .push(shares(simd, distances, ramp.top - ramp.foot));
        }
        lines.bends.clear();
        for (bend, distances) in scene.bends().iter().zip(of_bends) {
            let mut own = shares(simd, distances, bend.ends[1] - bend.ends[0]);
            for (share, _) in own.iter_mut().zip(bend.has_knees).filter(|it| !it.1) {
                *share = F32s::splat(1.0);
            }
            lines.bends.push(own);
        }
    }
}

#[inline(always)]
fn voltage_room<S: Simd>(row: &Row, w: F32<S>) -> F32<S> {
    let apart = (w - row.limits[0]).min(-w + row.limits[1]);
    apart.max(0.0) * VOLTAGE_ROOM.recip()
}

#[inline(always)]
fn measure<S: Simd>(known: &mut [Spans; 2], value: F32<S>, knees: [f32; 2], weights: [F32<S>; 2]) {
    for ((range, knee), weight) in known.iter_mut().zip(knees).zip(weights) {
        let distance = (value - knee) * weight;
        let own = Span::new(distance, distance);
        Span::load(value.simd, range).holding(own).store(range);
    }
}

/// The range over both lanes of each slice. Both get the same bits, even if one's flow isn't a number.
#[inline(always)]
fn both_ends<S: Simd>(simd: S, range: &Spans) -> Span<S> {
    const { assert!(2 * SLICES == F32s::LANES) };
    let (low, high) = (range[0].load(simd).split(), range[1].load(simd).split());
    let (low, high) = (low.0.min(low.1), high.0.max(high.1));
    Span::new(low.combine(low), high.combine(high))
}

/// Each knee's line gets the slope of the chord across its range of distances.
#[inline(always)]
fn shares<S: Simd>(simd: S, [foot, top]: &[Spans; 2], width: f32) -> Spans {
    let (foot, top, blur) = (both_ends(simd, foot), both_ends(simd, top), BLUR * width);
    [
        within(foot.high / (foot.high - foot.low + blur), [0.0, 1.0]).into(),
        within(-top.low / (top.high - top.low + blur), [0.0, 1.0]).into(),
    ]
}
