//! Closes the loop that the sweep of the terms leaves open: squared voltages move every l in turn.

use std::ops::Range;

use super::scene::{Lanes, Scene};
use super::sum::Sum;
use super::tile::{LANES, at};
use crate::lanes::F32s;

/// What the terms do to the whole network.
pub struct Reach {
    /// For each group, what reaches the interface.
    pub tops: Vec<Sum>,
    /// For each term, the most that it moves any squared voltage, its own feedback included.
    pub terms: Vec<F32s>,
    /// The most that every squared voltage falls, and rises, in any blend alike.
    pub shifts: [f32; 2],
}

impl Reach {
    /// `None` unless the feedback is a contraction. Rounding moves squared voltages by up to `noise`.
    pub fn new(scene: Scene, mut tops: Vec<Sum>, noise: f32) -> Option<Self> {
        // Inside the band, the interface's squared voltage is below its blend.
        let [low, high] = scene.model.day.band;
        let shifts = [noise + (0.25 * (high - low).powi(2)) as f32, noise];
        let (lanes, round_up) = (scene.lanes, scene.model.round_up());
        for vertex in 0..lanes.unit {
            for (stray, shift) in tops[vertex / LANES].strays.iter_mut().zip(shifts) {
                stray.0[vertex % LANES] += shift;
            }
        }
        let farther = |top: &Sum, lane: usize| top.strays[0].0[lane].max(top.strays[1].0[lane]);
        let feedback = farther(&tops[lanes.unit / LANES], lanes.unit % LANES) * round_up;
        let scale = round_up / (1.0 - feedback);
        let reach = |top: &Sum| F32s(std::array::from_fn(|lane| farther(top, lane) * scale));
        let terms: Vec<F32s> = tops.iter().map(reach).collect();
        (feedback < 1.0).then_some(Self {
            tops,
            terms,
            shifts,
        })
    }

    /// The most that any blend adds to a quantity, given what each term adds before feedback.
    pub fn most(&self, lanes: &Lanes, added: &[F32s]) -> f32 {
        let total = |lane: usize| at(added, lane) + at(&self.terms, lane) * at(added, lanes.unit);
        let most = |lanes: Range<usize>| lanes.map(total).fold(0.0, f32::max);
        // The edges' weights sum to less than a half.
        let edges = 0.5 * most(lanes.first_edge..lanes.terms.len());
        1.001 * (most(0..lanes.unit) + total(lanes.doubt) + edges)
    }

    /// For each term before feedback, the most that any squared voltage falls (0) or rises (1).
    pub fn strays(&self, way: usize) -> Vec<F32s> {
        self.tops.iter().map(|top| top.strays[way]).collect()
    }
}
