//! Finds the witnesses' states from their voltages, a block at a time, by one more sweep up the rows.
//!
//! These states meet l w = |F|² and the flows' linear equations. What the power flow left unsettled
//! is each row's *misfit* in the linear equation of its squared voltage.

use grid::{Complex, widen};

use super::block::{Block, state};
use super::flows::pass;
use super::response::{Response, mesh_flows};
use super::row::TOP;
use super::running::Running;
use super::scene::Scene;
use super::tile::{Ends, LANES, dot, fit, fused, refill, resize, turn};
use crate::lanes::{C32, C32s, F32, F32s, Simd, dispatch, prelude::*};

/// A bus of the mesh has e, i and F - i, each in two parts, and then w. These are their means over
/// the band's ends, and then half their differences.
pub type MeshState = [F32s; 14];

/// For a block of the mesh's buses.
#[derive(Clone, Debug, Default)]
pub struct MeshStates {
    /// For each batch, and each of its witnesses.
    pub states: Vec<[MeshState; LANES]>,
    /// The most of |i|², |F - i|² and |F|².
    pub most: [F32s; 3],
}

#[derive(Clone, Debug, Default)]
pub struct Replay {
    /// For each batch, and each slot.
    sums: Vec<Ends<C32s>>,
    response: Response,
    /// For each of the mesh's buses, the i and F - i of the batch at hand.
    currents: Vec<Ends<[C32s; 2]>>,
    /// For each of the mesh's terminals and each batch, its F/w.
    terminals: Vec<Ends<C32s>>,
}

impl Replay {
    pub fn begin(&mut self, scene: Scene) {
        refill(
            &mut self.sums,
            scene.witnesses.batches() * scene.model.slots,
        );
    }

    /// Goes on through the block of rows from `first`.
    pub fn rows(&mut self, scene: Scene, first: usize, block: &mut Block) {
        block.resize(scene.witnesses.batches());
        dispatch!(simd => self.sweep(simd, scene, first, block));
        block.turn(scene.witnesses.count);
    }

    #[inline(always)]
    fn sweep<S: Simd>(&mut self, simd: S, scene: Scene, first: usize, block: &mut Block) {
        let (model, witnesses) = (scene.model, scene.witnesses);
        let rows = &model.rows[first..][..LANES];
        for (batch, sums) in self.sums.chunks_exact_mut(model.slots).enumerate() {
            let squares = &witnesses.batches[batch].voltages;
            let injected = witnesses.injections.of(batch);
            let mut running = Running::new(sums, rows);
            let lines = block.states[batch]
                .iter_mut()
                .zip(&mut block.misfits[batch]);
            for ((row, own), (found, misfit)) in rows.iter().zip(&squares[first..]).zip(lines) {
                let divisor = &squares[row.divisor as usize];
                let above = &squares[row.parent as usize];
                let [low, high] = pass(simd, (&mut running, injected), row, divisor);
                *found = state([low.ratio.into(), high.ratio.into()], divisor);

                let low = low.step + (above[0].load(simd) - own[0].load(simd));
                let high = high.step + (above[1].load(simd) - own[1].load(simd));
                let (fall, rise) = (-low.min(high), low.max(high));
                let size = fall.max(rise);
                misfit[0].store(fused(size, 2.0 * model.rounding, fall));
                misfit[1].store(fused(size, 2.0 * model.rounding, rise));
            }
            running.finish();
        }
    }

    /// Goes on through the mesh, once the trees are done.
    #[inline(always)]
    pub fn mesh<S: Simd>(&mut self, simd: S, scene: Scene, blocks: &mut Vec<MeshStates>) {
        let (model, witnesses) = (scene.model, scene.witnesses);
        let (mesh, sweep, batches) = (&model.mesh, &model.mesh.sweep, witnesses.batches());
        resize(blocks, mesh.buses.len().div_ceil(LANES));
        fit(&mut self.currents, mesh.buses.len());
        fit(&mut self.terminals, mesh.terminals * batches);
        for (batch, sums) in self.sums.chunks_exact_mut(model.slots).enumerate() {
            let square = &witnesses.batches[batch].voltages[model.mesh_root()];
            let injected = witnesses.injections.of(batch);
            let rises = &witnesses.batches[batch].rises;
            self.response
                .inject((mesh, sweep), (sums, injected), (rises, square));
            let found = self.response.slots[1..].iter().zip(&mut self.currents);
            for (&bus, (found, currents)) in mesh.buses.iter().zip(found) {
                let flows = mesh_flows(simd, (sums, injected), bus);
                for end in 0..2 {
                    currents[end] = [found[end], (flows[end] - found[end].load(simd)).into()];
                }
            }
            self.response.solve((mesh, sweep));
            self.response.hand_over((mesh, sweep), sums);

            let buses = mesh.buses.chunks(LANES).zip(self.currents.chunks(LANES));
            for (block, (buses, currents)) in blocks.iter_mut().zip(buses) {
                resize(&mut block.states, batches);
                let states = &mut block.states[batch];
                states[buses.len()..].fill(MeshState::default());
                for ((&bus, currents), state) in buses.iter().zip(currents).zip(&mut *states) {
                    *state = mesh_state(simd, &sums[bus], currents, square);
                }
                turn(simd, states);
            }
            let flows = &self.response.slots[sweep.first_terminal..][..mesh.terminals];
            for end in 0..2 {
                let inverse = F32::splat(simd, 1.0) / square[end].load(simd);
                for (ratios, flows) in self.terminals.chunks_exact_mut(batches).zip(flows) {
                    ratios[batch][end].store(flows[end].load(simd) * inverse);
                }
            }
        }
        for block in blocks {
            block.most = most_currents(simd, &block.states.as_flattened()[..witnesses.count]);
        }
    }

    /// The largest l of one of the mesh's terminals.
    #[inline(always)]
    pub fn most_loss<S: Simd>(&self, simd: S, scene: Scene, terminal: usize) -> f32 {
        let (model, witnesses) = (scene.model, scene.witnesses);
        let mut most = F32::splat(simd, 0.0);
        for batch in 0..witnesses.batches() {
            let ratios = &self.terminals[terminal * witnesses.batches() + batch];
            for (ratio, square) in ratios
                .iter()
                .zip(&witnesses.batches[batch].voltages[model.mesh_root()])
            {
                most = most.max(dot(ratio.load(simd), ratio.load(simd)) * square.load(simd));
            }
        }
        most.reduce_max()
    }

    /// Makes a block of up to 16 of the mesh's terminals.
    pub fn terminals(&self, scene: Scene, terminals: &[usize], block: &mut Block) {
        let (model, witnesses) = (scene.model, scene.witnesses);
        block.resize(witnesses.batches());
        for (batch, states) in block.states.iter_mut().enumerate() {
            let square = &witnesses.batches[batch].voltages[model.mesh_root()];
            for (found, terminal) in states.iter_mut().zip(terminals.iter().cycle()) {
                *found = state(
                    self.terminals[terminal * witnesses.batches() + batch],
                    square,
                );
            }
        }
        block.turn(witnesses.count);
    }

    /// For each witness, the flow that has reached the interface. Any flow that isn't finite does.
    pub fn arriving(&self, scene: Scene) -> impl Iterator<Item = Ends<Complex>> {
        (0..scene.witnesses.count).map(move |place| {
            let flows = &self.sums[place / LANES * scene.model.slots + TOP];
            flows.each_ref().map(|flow| widen(flow.lane(place % LANES)))
        })
    }
}

#[inline(always)]
fn mesh_state<S: Simd>(
    simd: S,
    rises: &Ends<C32s>,
    currents: &Ends<[C32s; 2]>,
    square: &Ends<F32s>,
) -> MeshState {
    let values = |end: usize| {
        let (e, [i, rest]) = (&rises[end], &currents[end]);
        [&e.re, &e.im, &i.re, &i.im, &rest.re, &rest.im, &square[end]]
    };
    let (low, high, mut state) = (values(0), values(1), MeshState::default());
    for part in 0..7 {
        let (low, half) = (low[part].load(simd), high[part].load(simd) * 0.5);
        state[part].store(fused(low, 0.5, half));
        state[7 + part].store(fused(low, -0.5, half));
    }
    state
}

#[inline(always)]
fn most_currents<S: Simd>(simd: S, states: &[MeshState]) -> [F32s; 3] {
    let mut most = [F32s::ZERO; 3];
    for state in states {
        for sign in [-1.0, 1.0] {
            let mut parts = [F32::splat(simd, 0.0); 4];
            for (place, part) in parts.iter_mut().enumerate() {
                *part = fused(
                    state[9 + place].load(simd),
                    sign,
                    state[2 + place].load(simd),
                );
            }
            let (current, rest) = (C32::new(parts[0], parts[1]), C32::new(parts[2], parts[3]));
            for (most, value) in most.iter_mut().zip([current, rest, current + rest]) {
                most.store(most.load(simd).max(dot(value, value)));
            }
        }
    }
    most
}
