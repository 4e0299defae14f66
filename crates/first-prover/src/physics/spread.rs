//! Follows every term's residuals up the rows, as a centre and a radius.
//!
//! Inside the tube, the true solution's deviation from a blend obeys linear equations whose
//! coefficients are known to within intervals. So it is the sum of one deviation for each term.
//!
//! The sweep leaves out that w's deviation moves l. That feedback is at most the unit term's
//! deviation times the term's *reach*, the most that it moves any squared voltage.

use std::ops::Range;

use super::block::Block;
use super::gauge::Gauge;
use super::loops::{Loops, Trees};
use super::model::Model;
use super::row::TOP;
use super::running::Running;
use super::scene::{Scene, Weights};
use super::sum::{Brought, Step, Sum};
use super::terms::{self, Residual, Residuals, Scales};
use super::tile::{LANES, fit, fused};
use super::tube::Widths;
use crate::lanes::{F32s, Simd, dispatch};

/// A gauge that the tube alone doesn't clear, with its row's line in its block.
#[derive(Clone, Copy, Debug)]
pub struct Watched {
    pub gauge: Gauge,
    pub line: usize,
}

#[derive(Clone, Debug, Default)]
pub struct Spread {
    /// For each stretch, and each group.
    pub steps: Vec<Step>,
    pub watched: Vec<Watched>,
    /// For each of those and each group, the most that its terms add to it.
    pub readings: Vec<F32s>,
    /// For each of those and each batch, how far the witnesses are beyond its bound.
    pub excesses: Vec<F32s>,
    /// What has reached the interface, for each group.
    pub tops: Vec<Sum>,
    /// For each group, the slots of its sweep through the trees.
    in_trees: Vec<Sum>,
    /// For each group, what the trees bring to each of their roots.
    brought: Vec<Brought>,
    roots: usize,
    /// The slots of the sweep through the core, which the groups take in turn.
    in_core: Vec<Sum>,
    /// The tube's width below.
    fall: f32,
}

impl Spread {
    pub fn begin(&mut self, scene: Scene, widths: Widths) {
        self.fall = widths.fall;
        let (model, groups) = (scene.model, scene.lanes.groups());
        self.watched.clear();
        self.readings.clear();
        self.excesses.clear();
        // A little room to spare saves growing the largest arrays over and over.
        let room = groups.next_multiple_of(4);
        fit(&mut self.steps, room * model.stretches.len());
        self.tops.clear();
        self.roots = model.roots.iter().flatten().count();
        fit(&mut self.in_trees, room * model.tree_slots());
        fit(&mut self.brought, room * self.roots);
        fit(&mut self.in_core, model.slots);
    }

    /// Starts the stem's slots from a group's trees. Returns those trees, and all the core's slots.
    pub fn enter_core<'a>(
        &'a mut self,
        model: &'a Model,
        group: usize,
    ) -> (Trees<'a>, &'a mut [Sum]) {
        let trees = Trees {
            brought: &self.brought[group * self.roots..],
            roots: &model.roots,
        };
        for row in &model.rows[model.hanging + model.mesh.buses.len()..] {
            let slot = row.slot as usize;
            self.in_core[slot] = dispatch!(simd => trees.under(slot).sum(simd));
        }
        (trees, &mut self.in_core)
    }

    pub fn leave_core(&mut self) {
        self.tops.push(self.in_core[TOP]);
    }

    /// Takes a block's gauges that could bind, in order of their lines.
    pub fn watch(&mut self, scene: Scene, block: &mut Block, gauges: &[Watched]) {
        block.watched = self.watched.len()..self.watched.len() + gauges.len();
        self.watched.extend(gauges);
        self.readings
            .resize(self.watched.len() * scene.lanes.groups(), F32s::ZERO);
        for Watched { gauge, line } in gauges {
            for states in &block.states {
                let excesses = dispatch!(simd => gauge.excesses(simd, states, *line));
                self.excesses.push(excesses);
            }
        }
    }

    /// Takes some groups on through the block of rows from `first`.
    pub fn rows(&mut self, scene: Scene, groups: Range<usize>, first: usize, block: &Block) {
        dispatch!(simd => self.through(simd, scene, groups, first, block));
    }

    #[inline(always)]
    fn through<S: Simd>(
        &mut self,
        simd: S,
        scene: Scene,
        groups: Range<usize>,
        first: usize,
        block: &Block,
    ) {
        let Scene { model, lanes, .. } = scene;
        let scales = Scales::new(simd, model, &block.range, self.fall);
        let mut residuals = Residuals::default();
        for group in groups {
            terms::of_rows(simd, lanes.group(group), block, &scales, &mut residuals);
            let found = (block, &residuals);
            // Most groups have only edges, and get a loop without the vertices' work.
            match lanes.weights.get(group) {
                None => self.climb(simd, scene, (group, None), first, found),
                weights => self.climb(simd, scene, (group, weights), first, found),
            }
        }
    }

    #[inline(always)]
    fn climb<S: Simd>(
        &mut self,
        simd: S,
        scene: Scene,
        (group, weights): (usize, Option<&Weights>),
        first: usize,
        (block, residuals): (&Block, &Residuals),
    ) {
        let (model, groups) = (scene.model, scene.lanes.groups());
        let (rows, slots) = (&model.rows[first..][..LANES], model.tree_slots());
        let (sums, shared, roots) = match first < model.hanging {
            true => (
                &mut self.in_trees[group * slots..],
                model.slots - slots,
                &model.roots[..],
            ),
            false => (&mut self.in_core[..], 0, &[][..]),
        };
        let mut running = Running::sharing(sums, rows, shared);
        let (watched, steps) = (&self.watched[..block.watched.end], &mut self.steps[group..]);
        let (mut place, misfits) = (block.watched.start, block.misfits.get(group));
        for (line, (row, gain)) in rows.iter().zip(&block.gains).enumerate() {
            let residual = Residual(residuals[line][0]);
            running.enter(row);
            if let Some(weights) = weights {
                running.sum.widen(weights.of(simd, gain.noise, gain.doubt));
            }
            while let Some(Watched { gauge, .. }) = watched.get(place).filter(|it| it.line == line)
            {
                self.readings[place * groups + group] =
                    running.sum.reading(simd, gauge, gain, residual);
                place += 1;
            }
            running.sum.advance(simd, row, gain, residual);
            if let (Some(weights), Some(misfits)) = (weights, misfits) {
                for (climbed, misfit) in running.sum.climbed.iter_mut().zip(&misfits[line]) {
                    climbed.store(fused(
                        misfit.load(simd),
                        weights.vertex.load(simd),
                        climbed.load(simd),
                    ));
                }
            }
            if let Some(stretch) = row.tops {
                steps[stretch as usize * groups] = running.sum.end_stretch(simd);
            }
            if let Some((sum, others)) = running.leave(row) {
                sum.join(simd, row.passes, others);
                if let Some(Some(root)) = roots.get(row.onto as usize) {
                    self.brought[group * self.roots + root] = sum.brought();
                }
            }
        }
        running.finish();
    }

    /// Reads a block of the mesh's gauges, once `loops` has solved a group.
    #[inline(always)]
    pub fn terminals<S: Simd>(
        &mut self,
        simd: S,
        (scene, loops): (Scene, &Loops),
        group: usize,
        block: &Block,
    ) {
        let Scene { model, lanes, .. } = scene;
        let scales = &Scales::new(simd, model, &block.range, self.fall);
        let mut residuals = Residuals::default();
        terms::of_rows(simd, lanes.group(group), block, scales, &mut residuals);
        for place in block.watched.clone() {
            let Watched { gauge, line } = self.watched[place];
            let sum = loops.sum(
                simd,
                model.mesh.sweep.first_terminal + gauge.row - model.rows.len(),
            );
            let residual = Residual(residuals[line][0]);
            self.readings[place * lanes.groups() + group] =
                sum.reading(simd, &gauge, &block.gains[line], residual);
        }
    }
}
