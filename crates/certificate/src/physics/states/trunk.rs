//! Solves the trunk's power flow, for a batch of witnesses.

use grid::lanes::{C32, C32s, F32, F32s, Simd, dispatch, prelude::*};

use super::injections::Injected;
use super::sweeps::{Extremes, Squares, down, up};
use crate::physics::lanes::{Ends, LANES, conj_times, dot, fit, fused, refill, size};
use crate::physics::model::{Mesh, Model, Part};

const MOST_ROUNDS: usize = 60;

/// Re F/w and Im F/w at the low end of the band, the same at the high end, and then w at each.
pub type State = [F32s; 6];

/// A bus of a mesh has e, i and F - i, each in two parts, and then w. These are their means over
/// the band's ends, and then half their differences.
pub type MeshState = [F32s; 14];

#[derive(Clone, Debug, Default)]
pub struct Trunk {
    /// For each row, the squared voltage that the states take as given.
    pub squares: Vec<Squares>,
    /// For each row, what the linear equations make of that.
    pub linear: Vec<Squares>,
    /// For each row, and some more to fill a block.
    pub states: Vec<State>,
    /// For each bus of a mesh, and some more to fill a block.
    pub mesh_states: Vec<MeshState>,
    /// For each bus of a mesh, its |F| over its own squared voltage, at the worse end.
    pub mesh_flows: Vec<F32s>,
    /// For each terminal of a mesh, its F.
    pub terminals: Vec<Ends<C32s>>,
    /// The flow that reaches the interface.
    pub arriving: Ends<C32s>,
    /// For each bus of a mesh, its e.
    rises: Vec<Ends<C32s>>,
}

/// Working space.
#[derive(Clone, Debug, Default)]
pub struct Scratch {
    pub sums: Vec<Ends<C32s>>,
    pub steps: Vec<Squares>,
    /// The slots of a mesh's sweep.
    slots: Vec<Ends<C32s>>,
    /// For each of its buses, |F|.
    sizes: Vec<Ends<F32s>>,
}

impl Trunk {
    /// Starts with every bus at the interface's voltage.
    pub fn begin(&mut self, model: &Model, band: Squares) {
        let (rows, meshed) = (model.rows.len(), model.meshed());
        self.squares.clear();
        self.squares.resize(rows, band);
        fit(&mut self.linear, rows);
        fit(&mut self.states, rows.next_multiple_of(LANES));
        fit(&mut self.mesh_states, meshed.next_multiple_of(LANES));
        fit(&mut self.mesh_flows, meshed);
        fit(
            &mut self.terminals,
            model.ratings.len() - model.first_terminal(),
        );
        refill(&mut self.rises, meshed);
        self.linear[0] = band;
    }

    /// Iterates until no squared voltage moves by more than `tolerance`. Nothing relies on that.
    pub fn settle(&mut self, given: (&Model, Injected), scratch: &mut Scratch, tolerance: f32) {
        for _ in 0..MOST_ROUNDS {
            self.up::<false>(given, scratch);
            let (rows, steps) = ((&given.0.rows[..], 1), &scratch.steps);
            if !dispatch!(simd => down(simd, rows, steps, &mut self.squares).simd_gt(tolerance).any_true())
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
            down(simd, (rows, 1), &scratch.steps, &mut self.linear);
            for (squares, linear) in self.squares.iter().zip(&self.linear) {
                extremes.include(simd, squares, linear);
            }
        });
        extremes
    }

    #[inline(always)]
    pub fn mesh_ratio<S: Simd>(&self, simd: S, mesh: &Mesh) -> f32 {
        let mut most = F32::splat(simd, 0.0);
        for rise in self.rises[mesh.places.clone()].as_flattened() {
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
                    let (squares, states) = (&self.squares[first..], &mut self.states[first..]);
                    let (sums, steps) = (&mut scratch.sums, &mut scratch.steps[first..]);
                    dispatch!(simd => up(simd, rows, sums, (squares, steps), #[inline(always)] |index, ratios| {
                        if KEEPS {
                            states[index] = state(ratios, &squares[index]);
                        }
                    }));
                }
                &Part::Mesh(mesh) => {
                    dispatch!(simd => self.mesh::<_, KEEPS>(simd, given, &model.meshes[mesh], scratch));
                }
            }
        }
    }

    /// Finds a mesh's currents from its last e, and its next e from those.
    #[inline(always)]
    fn mesh<S: Simd, const KEEPS: bool>(
        &mut self,
        simd: S,
        (model, injected): (&Model, Injected),
        mesh: &Mesh,
        Scratch {
            sums,
            steps,
            slots,
            sizes,
        }: &mut Scratch,
    ) {
        let sweep = mesh.sweep_with(KEEPS);
        fit(slots, sweep.slots);
        fit(sizes, mesh.rows.len());
        [slots[0], slots[sweep.zero]] = [[C32s::ZERO; 2]; 2];
        let (root, one) = (self.squares[mesh.root], F32::splat(simd, 1.0));
        let squares = [root[0].load(simd), root[1].load(simd)];
        let inverses = [one / squares[0], one / squares[1]];
        let buses = mesh.rows.clone().zip(mesh.places.clone()).zip(1..);

        for ((index, place), slot) in buses.clone() {
            let row = &model.rows[index];
            let mut flows = injected.at(simd, row.bus as usize);
            let mut currents = flows;
            for end in 0..2 {
                flows[end] += sums[row.from as usize][end].load(simd);
                let mut voltage = self.rises[place][end].load(simd);
                voltage.re += squares[end];
                currents[end] =
                    conj_times(voltage.conj(), flows[end]) * (squares[end] / dot(voltage, voltage));
                slots[slot][end].store(currents[end]);
            }
            if KEEPS {
                sizes[slot - 1] = [size(flows[0]).into(), size(flows[1]).into()];
                let state = &mut self.mesh_states[place];
                put(state, 2, currents);
                put(state, 4, [flows[0] - currents[0], flows[1] - currents[1]]);
            }
        }
        sweep.solve_each(simd, slots);

        for ((index, place), slot) in buses {
            self.rises[place] = slots[slot];
            let rises = [slots[slot][0].load(simd), slots[slot][1].load(simd)];
            for end in 0..2 {
                let step = fused(
                    dot(rises[end], rises[end]),
                    inverses[end],
                    rises[end].re * 2.0,
                );
                steps[index][end].store(step);
            }
            if KEEPS {
                self.states[index] = state([rises[0] * inverses[0], rises[1] * inverses[1]], &root);
                let own = [
                    squares[0] + steps[index][0].load(simd),
                    squares[1] + steps[index][1].load(simd),
                ];
                let [low, high] = &sizes[slot - 1];
                self.mesh_flows[place]
                    .store((low.load(simd) / own[0]).max(high.load(simd) / own[1]));
                put(&mut self.mesh_states[place], 0, rises);
                put_part(&mut self.mesh_states[place], 6, squares);
            }
        }
        for end in 0..2 {
            let others = sums[mesh.outlet.joins as usize][end].load(simd);
            sums[mesh.outlet.onto as usize][end]
                .store(slots[sweep.interface][end].load(simd) + others);
        }
        if KEEPS {
            let (first, count) = (
                mesh.ratings.start - model.first_terminal(),
                mesh.ratings.len(),
            );
            self.terminals[first..][..count]
                .copy_from_slice(&slots[sweep.first_terminal..][..count]);
        }
    }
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

#[inline(always)]
fn put<S: Simd>(state: &mut MeshState, part: usize, [low, high]: Ends<C32<S>>) {
    put_part(state, part, [low.re, high.re]);
    put_part(state, part + 1, [low.im, high.im]);
}

#[inline(always)]
fn put_part<S: Simd>(state: &mut MeshState, part: usize, [low, high]: Ends<F32<S>>) {
    state[part].store(fused(low, 0.5, high * 0.5));
    state[7 + part].store(fused(low, -0.5, high * 0.5));
}
