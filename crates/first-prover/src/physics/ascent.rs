//! The one pass from the leaves to the interface that bounds every term's deviation.
//!
//! Each block of rows goes through every stage while it is in the nearest cache: the witnesses'
//! states, the tube's gains, the terms and their spread. Only the core's blocks are held together.

use grid::Complex;

use super::block::Block;
use super::loops::{Core, Loops};
use super::reach::Reach;
use super::replay::{MeshStates, Replay};
use super::scene::Scene;
use super::spread::{Spread, Watched};
use super::tile::{Ends, LANES, grow, refill, resize};
use super::tube::{Tube, Widths};
use crate::lanes::{F32s, dispatch};

#[derive(Clone, Debug, Default)]
pub struct Ascent {
    pub spread: Spread,
    /// For each group, the most that its terms move any e of the mesh.
    pub rises: Vec<F32s>,
    /// For each witness, the flow that reaches the interface.
    pub arriving: Vec<Ends<Complex>>,
    replay: Replay,
    tube: Tube,
    loops: Loops,
    /// The core's blocks. The trees use the first, over and over.
    blocks: Vec<Block>,
    mesh: Vec<MeshStates>,
    /// The blocks of the mesh's terminals that could bind.
    terminals: Vec<Block>,
    /// Those of the block at hand that could bind.
    gauges: Vec<Watched>,
}

impl Ascent {
    /// `None` unless the equations contract within these widths.
    pub fn run(&mut self, scene: Scene, widths: Widths) -> Option<Reach> {
        let (model, groups) = (scene.model, scene.lanes.groups());
        self.tube.begin(scene, widths)?;
        self.replay.begin(scene);
        self.spread.begin(scene, widths);
        refill(&mut self.rises, groups);
        let of_core = (model.rows.len() - model.hanging) / LANES;
        resize(&mut self.blocks, of_core);

        for first in (0..model.hanging).step_by(LANES) {
            self.replay.rows(scene, first, &mut self.blocks[0]);
            self.fit(scene, first, 0);
            self.spread.rows(scene, 0..groups, first, &self.blocks[0]);
        }
        self.through_core(scene)?;

        self.arriving.clear();
        self.arriving.extend(self.replay.arriving(scene));
        let is_finite = self.arriving.iter().flatten().all(|flow| flow.is_finite());
        let noise = self.tube.finish(model).filter(|_| is_finite)?;
        Reach::new(scene, self.spread.tops.clone(), noise)
    }

    /// Takes the tube through one of `blocks`, which has the rows from `first`, and picks its gauges.
    fn fit(&mut self, scene: Scene, first: usize, block: usize) {
        let (model, tube, block) = (scene.model, &mut self.tube, &mut self.blocks[block]);
        tube.rows(scene, &model.rows[first..][..LANES], block);
        self.gauges.clear();
        for &gauge in model.gauges_from(first) {
            let line = gauge.row - first;
            if tube.could_bind(scene, &gauge, block.gains[line].most_loss) {
                self.gauges.push(Watched { gauge, line });
            }
        }
        self.spread.watch(scene, block, &self.gauges);
    }

    /// The mesh couples all of its buses, so here each group goes through all blocks in turn.
    fn through_core(&mut self, scene: Scene) -> Option<()> {
        let (model, is_meshed) = (scene.model, !scene.model.mesh.buses.is_empty());
        let firsts = (model.hanging..model.rows.len()).step_by(LANES);
        if is_meshed {
            dispatch!(simd => self.replay.mesh(simd, scene, &mut self.mesh));
        }
        for (first, block) in firsts.clone().zip(&mut self.blocks) {
            self.replay.rows(scene, first, block);
        }
        let strays = self.tube.mesh(scene, &self.blocks, &self.mesh)?;
        for (block, first) in firsts.clone().enumerate() {
            self.fit(scene, first, block);
        }
        let watched = self.fit_terminals(scene, &strays);

        let core = Core {
            blocks: &self.blocks,
            states: &self.mesh,
            tube: &self.tube,
            sweep: &model.mesh.sweep.only_for(&watched),
        };
        for group in 0..scene.lanes.groups() {
            let sums = self.spread.enter_core(model, group);
            if is_meshed {
                self.rises[group] = self.loops.solve((scene, core), group, sums);
            }
            for block in &self.terminals[..watched.len().div_ceil(LANES)] {
                dispatch!(simd => self.spread.terminals(simd, (scene, &self.loops), group, block));
            }
            for (first, block) in firsts.clone().zip(&self.blocks) {
                self.spread.rows(scene, group..group + 1, first, block);
            }
            self.spread.leave_core();
        }
        Some(())
    }

    /// Makes blocks of the terminals that could bind, given how far each strays. Returns which.
    fn fit_terminals(&mut self, scene: Scene, strays: &[f32]) -> Vec<usize> {
        let (model, tube) = (scene.model, &mut self.tube);
        let gauges = model.gauges_from(model.rows.len());
        let could_bind = |&terminal: &usize| {
            let loss = dispatch!(simd => self.replay.most_loss(simd, scene, terminal));
            let in_tube = tube.most_loss(scene, loss, strays[terminal]);
            tube.could_bind(scene, &gauges[terminal], in_tube)
        };
        let chosen: Vec<usize> = (0..gauges.len()).filter(could_bind).collect();
        grow(&mut self.terminals, chosen.len().div_ceil(LANES));
        for (chosen, block) in chosen.chunks(LANES).zip(&mut self.terminals) {
            self.replay.terminals(scene, chosen, block);
            tube.terminals(model, chosen.iter().map(|&it| strays[it]), block);
            self.gauges.clear();
            for (line, &terminal) in chosen.iter().enumerate() {
                let gauge = gauges[terminal];
                self.gauges.push(Watched { gauge, line });
            }
            self.spread.watch(scene, block, &self.gauges);
        }
        chosen
    }
}
