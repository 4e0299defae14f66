//! Every witness's state in a block of 16 rows, and the range that they span.

use super::tile::{Ends, LANES, dot, resize, turn};
use super::tube::Gain;
use crate::lanes::{C32, C32s, F32, F32s, Simd, dispatch, prelude::*};

/// Re F/w, Im F/w and w, at the low end of the band and then at the high end.
pub type State = [F32s; 6];

#[inline(always)]
pub fn state([low, high]: Ends<C32s>, squares: &Ends<F32s>) -> State {
    [low.re, low.im, squares[0], high.re, high.im, squares[1]]
}

/// A state's F/w and w, at each end of the band.
#[inline(always)]
pub fn ends<S: Simd>(simd: S, [a, b, c, d, e, f]: &State) -> Ends<(C32<S>, F32<S>)> {
    [
        (C32::new(a.load(simd), b.load(simd)), c.load(simd)),
        (C32::new(d.load(simd), e.load(simd)), f.load(simd)),
    ]
}

/// Bounds over all witnesses, with a row in each lane.
#[derive(Clone, Copy, Debug, Default)]
pub struct Range {
    /// The most of l, and of |F|²/w².
    pub loss: F32s,
    pub ratio: F32s,
    /// The least and the most w.
    pub squares: [F32s; 2],
    /// The least and the most of w at the band's high end over w at its low end.
    pub swings: [F32s; 2],
}

#[derive(Clone, Debug, Default)]
pub struct Block {
    /// For each batch: a state for each row, until [`Block::turn`] makes that one for each witness.
    pub states: Vec<[State; LANES]>,
    /// For each batch and each row: the most that the linear equation has its bus's squared voltage
    /// fall, and rise, beyond the witness's own step from its parent's.
    pub misfits: Vec<[[F32s; 2]; LANES]>,
    pub range: Range,
    pub gains: [Gain; LANES],
    /// The places of its gauges among those that are watched.
    pub watched: std::ops::Range<usize>,
}

impl Block {
    pub fn resize(&mut self, batches: usize) {
        resize(&mut self.states, batches);
        resize(&mut self.misfits, batches);
    }

    /// Puts rows in the lanes, and finds their range over the first `count` witnesses.
    pub fn turn(&mut self, count: usize) {
        for states in &mut self.states {
            dispatch!(simd => turn(simd, states));
        }
        self.range = dispatch!(simd => Range::new(simd, &self.states.as_flattened()[..count]));
    }
}

impl Range {
    #[inline(always)]
    fn new<S: Simd>(simd: S, states: &[State]) -> Self {
        let [mut loss, mut most_ratio, mut high, mut most_swing] = [F32::splat(simd, 0.0); 4];
        let [mut low, mut least_swing] = [F32::splat(simd, f32::MAX); 2];
        for state in states {
            let [(a, at_low), (b, at_high)] = ends(simd, state);
            let (a, b, swing) = (dot(a, a), dot(b, b), at_high / at_low);
            loss = loss.max((a * at_low).max(b * at_high));
            most_ratio = most_ratio.max(a.max(b));
            (low, high) = (low.min(at_low.min(at_high)), high.max(at_low.max(at_high)));
            (least_swing, most_swing) = (least_swing.min(swing), most_swing.max(swing));
        }
        Self {
            loss: loss.into(),
            ratio: most_ratio.into(),
            squares: [low.into(), high.into()],
            swings: [least_swing.into(), most_swing.into()],
        }
    }
}
