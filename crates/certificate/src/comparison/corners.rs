//! The pulled witnesses' own power flows: their exchanges, and where they stand at each knee. No bound rests on those.

use grid::lanes::F32s;
use grid::{Complex, Day};

use super::flow::State;
use super::inputs::{SLICES, Slice};
use super::plan::Blend;
use super::span::{LANES, Spans};
use super::tree::Tree;
use super::{Prover, Scene};

/// A flow stops once a step moves its exchange by less than this share of its block's size.
const SETTLED: f32 = 2e-6;
const MOST_STEPS: usize = 40;
/// Its exchange is taken to be off by this many times that last step, and this share of the size.
const FLOW_ERROR: [f64; 2] = [20.0, 2e-5];

/// One blend's flows, at both ends of the band.
#[derive(Clone, Debug, Default)]
pub struct Solved {
    /// In MVA, and about how far those may be off.
    pub exchange: [Complex; 2],
    pub error_mva: f64,
    /// For each knee: how far beyond it the blend is, as the Q that its ramp would make of that.
    pub beyond: [Vec<f32>; 2],
    /// What [`Fit::Extremes`](super::inputs::Fit) would leave out of the curves' Q at the other end of the band, in Mvar.
    pub crossed: f64,
}

impl Prover {
    pub(super) fn solve(&mut self, (day, tree): (&Day, &Tree), blends: &[Blend]) -> Vec<Solved> {
        let (mut all, base) = (vec![Solved::default(); blends.len()], day.network.base_mva);
        for (blends, solved) in blends.chunks(SLICES).zip(all.chunks_mut(SLICES)) {
            let slices = blends.chunks(1).flat_map(|it| Slice::all(1, &[], it));
            let tile = self.inputs.tile(day.band, &Vec::from_iter(slices));
            for block in &tree.blocks {
                let scene = Scene::new(tree, &self.given, block, &tile.top);
                self.inputs
                    .gather(block, block.certain(), &tile.points[0], &mut self.columns);
                let size = size(scene, &self.columns);
                let flow = &mut self.fitter.flow;
                flow.begin(scene);
                flow.load(scene, &self.columns);
                let (mut sent, mut moved): (Spans, _) = (flow.step(scene), [0.0; LANES]);
                for _ in 0..MOST_STEPS {
                    let last = std::mem::replace(&mut sent, flow.step(scene));
                    let step =
                        |part: usize, lane: usize| (sent[part].0[lane] - last[part].0[lane]).abs();
                    moved = std::array::from_fn(|lane| step(0, lane) + step(1, lane));
                    if moved.iter().any(|&it| it > SETTLED * size) {
                        continue;
                    }
                    // Two steps short of a knee give the same Q, though the second may take a voltage past it.
                    let lags = flow.lag(scene).0;
                    if (lags.iter()).all(|&it| f64::from(it) <= FLOW_ERROR[1] * f64::from(size)) {
                        break;
                    }
                    moved = lags;
                }
                let knees = knees(scene, &flow.rows, &self.columns);
                let crossed = crossed(scene, &flow.rows);
                for (place, own) in solved.iter_mut().enumerate() {
                    own.crossed += base * f64::from(crossed[place]);
                    for (end, lane) in [place, place + SLICES].into_iter().enumerate() {
                        let sent = Complex::new(sent[0].0[lane].into(), sent[1].0[lane].into());
                        let [of_step, of_size] =
                            [moved[lane].into(), f64::from(size) + sent.l1_norm()];
                        own.exchange[end] -= sent * base;
                        own.error_mva += base * (FLOW_ERROR[0] * of_step + FLOW_ERROR[1] * of_size);
                        own.beyond[end].extend(knees.iter().map(|it| it.0[lane]));
                    }
                }
            }
        }
        all
    }
}

/// About all the power in a block, in its first lane.
fn size(scene: Scene, columns: &[F32s]) -> f32 {
    let outputs = columns[..scene.block.certain()].iter().map(|it| it.0[0]);
    let fixed = scene
        .fixed
        .iter()
        .flat_map(|it| it.ranges[0].map(|range| range[0]));
    let ramps = scene
        .fixed
        .iter()
        .flat_map(|it| &scene.given.ramps[it.ramps.clone()]);
    (outputs.chain(fixed).chain(ramps.map(|it| it.drop)))
        .map(f32::abs)
        .sum()
}

/// [`Solved::crossed`] for a block, per unit.
fn crossed(scene: Scene, states: &[State]) -> [f32; SLICES] {
    let mut sums = [0.0; SLICES];
    for (fixed, state) in scene.fixed.iter().zip(states) {
        let (low, high) = state.w.0.split_at(SLICES);
        for ramp in &scene.given.ramps[fixed.ramps.clone()] {
            for ((sum, low), high) in sums.iter_mut().zip(low).zip(high) {
                let of_foot = (high - ramp.foot).max(0.0) * f32::from(*low < ramp.foot);
                let of_top = (ramp.top - low).max(0.0) * f32::from(*high > ramp.top);
                *sum += (of_foot + of_top) * ramp.drop * ramp.steepness;
            }
        }
    }
    sums
}

/// [`Solved::beyond`] for a block, in lanes.
fn knees(scene: Scene, states: &[State], columns: &[F32s]) -> Vec<F32s> {
    let beyond = |own: &F32s, knee: f32, slope: f32| F32s(own.0.map(|it| (it - knee) * slope));
    let mut knees = Vec::new();
    for (fixed, state) in scene.fixed.iter().zip(states) {
        for ramp in &scene.given.ramps[fixed.ramps.clone()] {
            knees.extend(
                [ramp.foot, ramp.top].map(|it| beyond(&state.w, it, ramp.drop * ramp.steepness)),
            );
        }
    }
    for ((_, (_, bends)), p) in scene.plants().zip(&columns[2 * scene.block.sites..]) {
        for bend in &scene.given.bends[bends.clone()] {
            let own = bend.ends.into_iter().zip(bend.has_knees).filter(|it| it.1);
            knees.extend(own.map(|(knee, _)| beyond(p, knee, bend.slope)));
        }
    }
    knees
}
