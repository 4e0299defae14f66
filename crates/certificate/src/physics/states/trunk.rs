//! Solves the trunk's power flow, for a batch of witnesses.

use grid::cache::ahead;
use grid::lanes::{C32, C32s, F32, F32s, Simd, dispatch, prelude::*};
use grid::{Complex, widen};

use super::injections::Injected;
use super::mesh::MeshStates;
use super::sweeps::{Extremes, Squares, down, up};
use crate::physics::lanes::{Ends, LANES, UNIT, dot, fit, prefetch_one};
use crate::physics::model::{Mesh, Model, Part};

const MOST_ROUNDS: usize = 60;

/// Re F/w and Im F/w at the low end of the band, the same at the high end, and then w at each.
pub type State = [F32s; 6];

#[derive(Clone, Debug, Default)]
pub struct Trunk {
    /// For each row, the squared voltage that the states take as given.
    pub squares: Vec<Squares>,
    /// For each row, what the linear equations make of that.
    pub linear: Vec<Squares>,
    /// For each row of a branch, and some more to fill a block.
    pub states: Vec<State>,
    pub meshes: MeshStates,
    /// The flow that reaches the interface.
    pub arriving: Ends<C32s>,
}

/// Working space.
#[derive(Clone, Debug, Default)]
pub struct Scratch {
    pub sums: Vec<Ends<C32s>>,
    pub steps: Vec<Squares>,
    /// The slots of a mesh's sweep.
    pub slots: Vec<Ends<C32s>>,
}

impl Trunk {
    /// Starts with every bus at the interface's voltage.
    pub fn begin(&mut self, model: &Model, band: Squares) {
        let rows = model.rows.len();
        self.squares.clear();
        self.squares.resize(rows, band);
        fit(&mut self.linear, rows);
        fit(&mut self.states, model.axes.len() * LANES);
        self.meshes.begin(model);
        self.linear[0] = band;
    }

    /// Iterates until no squared voltage moves by more than `tolerance`. Nothing relies on that.
    pub fn settle(&mut self, given: (&Model, Injected), scratch: &mut Scratch, tolerance: f32) {
        for _ in 0..MOST_ROUNDS {
            self.up::<false>(given, scratch);
            let (model, steps) = (given.0, &scratch.steps);
            if !dispatch!(simd => all_down(simd, model, steps, &mut self.squares).simd_gt(tolerance).any_true())
            {
                break;
            }
        }
    }

    /// Takes the squared voltages as given, and finds the states from them.
    pub fn finish(&mut self, given: (&Model, Injected), scratch: &mut Scratch) -> Extremes {
        let rows = &given.0.rows[..];
        self.up::<true>(given, scratch);
        self.arriving = scratch.sums[rows[0].outlet.onto as usize];
        let mut extremes = Extremes::NONE;
        dispatch!(simd => {
            all_down(simd, given.0, &scratch.steps, &mut self.linear);
            for (squares, linear) in self.squares.iter().map(ahead).zip(&self.linear) {
                extremes.include(simd, squares, linear);
            }
        });
        extremes
    }

    /// What a branch's row passes on in one witness, and how far its state's own may be from that.
    pub fn passed(&self, model: &Model, row: usize, lane: usize) -> Ends<(Complex, f64)> {
        let state = self.states[model.rows[row].place as usize].map(|it| f64::from(it.0[lane]));
        [0, 1].map(|end| {
            let ratio = Complex::new(state[2 * end], state[2 * end + 1]);
            let flow = ratio * state[4 + end];
            let loss = widen(model.rows[row].branch().passed) * ratio.norm_sqr() * state[4 + end];
            let rounding = 4.0 * flow.l1_norm() + 16.0 * loss.l1_norm();
            (flow + loss, rounding * UNIT)
        })
    }

    #[inline(always)]
    pub fn mesh_ratio<S: Simd>(&self, simd: S, mesh: &Mesh) -> f32 {
        let mut most = F32::splat(simd, 0.0);
        for rise in self.meshes.rises[mesh.places.clone()].as_flattened() {
            most = most.max(dot(rise.load(simd), rise.load(simd)));
        }
        (most.sqrt() / self.squares[mesh.root][0].load(simd)).reduce_max()
    }

    fn up<const KEEPS: bool>(&mut self, given: (&Model, Injected), scratch: &mut Scratch) {
        let (model, injected) = given;
        fit(&mut scratch.steps, model.rows.len());
        for part in &model.parts {
            match part {
                Part::Branches(indices) => {
                    let (rows, first) = ((&model.rows[indices.clone()], injected), indices.start);
                    let place = rows.0.first().map_or(0, |it| it.place as usize);
                    let (squares, states) = (&self.squares[first..], &mut self.states[place..]);
                    let (sums, steps) = (&mut scratch.sums, &mut scratch.steps[first..]);
                    dispatch!(simd => up(simd, rows, sums, (squares, steps), #[inline(always)] |index, ratios| {
                        if KEEPS {
                            prefetch_one(states, index.wrapping_sub(6));
                            states[index] = state(ratios, &squares[index]);
                        }
                    }));
                }
                &Part::Mesh(mesh) => {
                    let mesh = (&model.meshes[mesh], self.squares[model.meshes[mesh].root]);
                    match KEEPS {
                        true => dispatch!(simd => self.meshes.finish(simd, given, mesh, scratch)),
                        false => dispatch!(simd => self.meshes.improve(simd, given, mesh, scratch)),
                    }
                }
            }
        }
    }
}

/// [`down`] the whole trunk. A row that a regulator holds has its own w, whatever its parent's.
#[inline(always)]
fn all_down<S: Simd>(simd: S, model: &Model, steps: &[Squares], squares: &mut [Squares]) -> F32<S> {
    let (mut first, mut change) = (1, F32::splat(simd, 0.0));
    for &(row, square) in &model.held {
        change = change.max(down(simd, (&model.rows[..row], first), steps, squares));
        (squares[row], first) = ([F32s::splat(square); 2], row + 1);
    }
    change.max(down(simd, (&model.rows, first), steps, squares))
}

#[inline(always)]
pub fn state<S: Simd>([low, high]: Ends<C32<S>>, squares: &Squares) -> State {
    let (low, high) = (C32s::from(low), C32s::from(high));
    [low.re, low.im, high.re, high.im, squares[0], squares[1]]
}

/// A state's F/w at each end of the band.
#[inline(always)]
pub fn ratios<S: Simd>(simd: S, state: &[F32s]) -> Ends<C32<S>> {
    [
        C32::new(state[0].load(simd), state[1].load(simd)),
        C32::new(state[2].load(simd), state[3].load(simd)),
    ]
}
