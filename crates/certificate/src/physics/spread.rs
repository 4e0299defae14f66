//! Follows every term's residuals up the rows, as a centre and a radius.
//!
//! Inside the tube, the true solution's deviation from a blend obeys linear equations whose
//! coefficients are known to within intervals. So it is the sum of one deviation for each term.
//!
//! The sweep leaves out that w's deviation moves l. That feedback is at most the unit term's
//! deviation times the term's *reach*, the most that it moves any squared voltage.

use std::ops::Range;

use grid::lanes::{F32s, Simd};

use super::gauge::Gauge;
use super::loops::Loops;
use super::scene::Scene;
use super::sum::{Residual, Step, Sum};
use super::terms;
use super::tile::{LANES, fit, refill};

#[derive(Clone, Debug, Default)]
pub struct Spread {
    /// For each stretch, and each group.
    pub steps: Vec<Step>,
    /// The gauges that the tube alone doesn't clear.
    pub watched: Vec<Gauge>,
    /// For each of those and each group, the most that its terms add to it.
    pub readings: Vec<F32s>,
    /// For each of those and every 16 witnesses, how far they are beyond its bound.
    pub excesses: Vec<F32s>,
    /// For each group, the most that its terms move any e of the mesh.
    pub rises: Vec<F32s>,
    /// For each slot, and each group. A run leaves them all zero.
    sums: Vec<Sum>,
    /// For each group, and each row of a block.
    residuals: Vec<[Residual; LANES]>,
    /// For each group, the step of the stretch at hand so far.
    climbed: Vec<[F32s; 2]>,
    loops: Loops,
}

impl Spread {
    /// Returns what reaches the interface, for each group.
    #[inline(always)]
    pub fn run<S: Simd>(&mut self, simd: S, scene: Scene) -> Vec<Sum> {
        let (model, groups) = (scene.model, scene.lanes.groups());
        self.prepare(scene);
        for block in 0..model.rows.len() / LANES {
            if block * LANES == model.hanging && !model.mesh.buses.is_empty() {
                for group in 0..groups {
                    self.rises[group] = self.loops.solve(simd, scene, group, &mut self.sums);
                    self.at_terminals(simd, scene, group);
                }
            }
            self.through_block(simd, scene, block);
        }
        let tops = &mut self.sums[model.top() * groups..][..groups];
        tops.iter_mut().map(std::mem::take).collect()
    }

    fn prepare(&mut self, scene: Scene) {
        let (model, groups) = (scene.model, scene.lanes.groups());
        self.watched.clear();
        let is_watched = |gauge: &&Gauge| scene.could_bind(gauge);
        self.watched.extend(model.gauges.iter().filter(is_watched));
        let of_vertices = scene.witnesses.count.div_ceil(LANES);
        fit(&mut self.steps, model.stretches.len() * groups);
        fit(&mut self.readings, self.watched.len() * groups);
        fit(&mut self.excesses, self.watched.len() * of_vertices);
        fit(&mut self.sums, model.slots * groups);
        fit(&mut self.residuals, groups);
        fit(&mut self.climbed, groups);
        refill(&mut self.rises, groups);
    }

    /// The places in `watched` of a block's gauges.
    fn watched_in(&self, block: usize) -> Range<usize> {
        let before = |block| self.watched.partition_point(|it| it.row / LANES < block);
        before(block)..before(block + 1)
    }

    /// Finds some groups' residuals in a block. With the first group, reads the witnesses too, while
    /// they are in the cache.
    #[inline(always)]
    fn enter<S: Simd>(&mut self, simd: S, scene: Scene, block: usize, groups: Range<usize>) {
        let (states, scales) = scene.block(simd, block);
        for (group, residuals) in groups.clone().zip(&mut self.residuals) {
            let terms = scene.lanes.group(group);
            terms::of_rows(
                simd,
                terms,
                (states, scales),
                scene.model.rounding,
                residuals,
            );
        }
        for place in self.watched_in(block).filter(|_| groups.start == 0) {
            let (gauge, groups) = (&self.watched[place], states.chunks(LANES));
            for (excesses, states) in self.excesses[place * groups.len()..].iter_mut().zip(groups) {
                *excesses = gauge.excesses(states);
            }
        }
    }

    #[inline(always)]
    fn through_block<S: Simd>(&mut self, simd: S, scene: Scene, block: usize) {
        let (Scene { model, tube, .. }, groups) = (scene, scene.lanes.groups());
        self.enter(simd, scene, block, 0..groups);
        let mut watched = self.watched_in(block).peekable();
        let (residuals, climbed) = (&self.residuals[..groups], &mut self.climbed[..groups]);
        let span = |item: usize| item * groups..(item + 1) * groups;
        for (line, index) in (0..LANES).zip(block * LANES..) {
            let (row, gain) = (model.rows[index], tube.gains[index]);
            if row.bus.is_none() {
                continue;
            }
            let sums = &mut self.sums[span(row.slot as usize)];
            for (sum, weights) in sums.iter_mut().zip(&scene.lanes.weights) {
                sum.widen(weights.of(simd, gain.noise, gain.doubt));
            }
            while let Some(place) = watched.next_if(|&place| self.watched[place].row == index) {
                let (gauge, readings) = (self.watched[place], &mut self.readings[span(place)]);
                for ((sum, residuals), reading) in sums.iter().zip(residuals).zip(readings) {
                    *reading = sum.reading(simd, &gauge, &gain, &residuals[line]);
                }
            }

            let stretch = &model.stretches[row.stretch as usize];
            // The first row of a stretch has nothing below to keep.
            let kept = f32::from(index > stretch.start);
            let inputs = residuals.iter().zip(&mut *climbed);
            let along = (&row, gain.per_flow, kept);
            if index + 1 < stretch.end {
                for (sum, (residuals, climbed)) in sums.iter_mut().zip(inputs) {
                    let step = sum.advance(simd, along, &residuals[line], climbed);
                    *climbed = [step[0].into(), step[1].into()];
                }
                continue;
            }
            let inputs = inputs.zip(&mut self.steps[span(row.stretch as usize)]);
            let slots = [span(row.slot as usize), span(row.onto as usize)];
            if let Ok([sums, parents]) = self.sums.get_disjoint_mut(slots) {
                let sums = sums.iter_mut().zip(parents);
                for ((sum, parent), ((residuals, climbed), stored)) in sums.zip(inputs) {
                    // A copy stays in registers from here to its parent.
                    let mut sum = std::mem::take(sum);
                    let step = sum.advance(simd, along, &residuals[line], climbed);
                    *stored = sum.climb(simd, step);
                    parent.add(simd, &sum);
                }
            } else {
                // A row that shares its parent's slot is there already.
                let sums = self.sums[span(row.slot as usize)].iter_mut();
                for (sum, ((residuals, climbed), stored)) in sums.zip(inputs) {
                    let step = sum.advance(simd, along, &residuals[line], climbed);
                    *stored = sum.climb(simd, step);
                }
            }
        }
    }

    /// Reads the mesh's gauges, once [`Loops`] has solved a group.
    #[inline(always)]
    fn at_terminals<S: Simd>(&mut self, simd: S, scene: Scene, group: usize) {
        let Scene { model, tube, .. } = scene;
        for block in model.rows.len() / LANES..model.blocks() {
            let watched = self.watched_in(block);
            if !watched.is_empty() {
                self.enter(simd, scene, block, group..group + 1);
            }
            for (place, gauge) in watched.clone().zip(&self.watched[watched]) {
                let slot = model.mesh.sweep.first_terminal + gauge.row - model.rows.len();
                let (gain, residual) = (
                    &tube.gains[gauge.row],
                    &self.residuals[0][gauge.row % LANES],
                );
                self.readings[place * scene.lanes.groups() + group] =
                    (self.loops.sum(simd, slot)).reading(simd, gauge, gain, residual);
            }
        }
    }
}
