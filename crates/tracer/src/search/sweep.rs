//! Evaluating an iterate: the whole area, or the trunk alone.

use grid::cache::ahead;
use grid::lanes::{C32, C32s, F32s, dispatch, prelude::*};

use super::{Report, Search};
use crate::LANES;
use crate::course::Course;
use crate::model::Level;
use crate::ring::Path;
use crate::tree;
use crate::walk::Walker;

/// A first sweep that moves a squared voltage by more than this started too far off to be used.
const STALE: f32 = 0.035;

impl Search<'_> {
    /// Sweeps, and linearises the devices and limits there. A follower has its `leader`'s positions.
    pub fn evaluate(&mut self, courses: &[Course; LANES], path: &Path, leader: &[C32s]) -> Report {
        let mut moved = self.sweep(path);
        let mut lanes = courses.iter().zip(moved.0);
        let is_stale = lanes.any(|(course, moved)| !course.finished && moved > STALE);
        if self.is_fresh && is_stale {
            moved = self.sweep(path);
        }
        if std::mem::take(&mut self.is_fresh) && self.is_carried {
            self.goals.carry(path, &self.exchange);
        }
        self.judge(&self.model.whole, courses, path, leader, moved)
    }

    /// The same for the trunk, with the grids as its laterals' responses have moved them.
    pub fn evaluate_trunk(
        &mut self,
        courses: &[Course; LANES],
        path: &Path,
        leader: &[C32s],
    ) -> Report {
        let model = self.model;
        self.clear_flows(&model.trunk);
        dispatch!(_simd => self.laterals.give_flows(&mut self.cells));
        self.gather(&model.trunk, path);
        let moved = self.spread(&model.trunk, F32s::ZERO);
        let mut report = self.judge(&model.trunk, courses, path, leader, moved);
        dispatch!(simd => report.gap.accumulate(self.laterals.refit(simd, &self.cells)));
        report
    }

    /// Finds the flows and prices. Returns the most that this moved any squared voltage.
    fn sweep(&mut self, path: &Path) -> F32s {
        let model = self.model;
        self.clear_flows(&model.whole);
        self.gather(&model.grids, path);
        dispatch!(_simd => self.laterals.take_flows(&self.cells));
        self.gather(&model.trunk, path);
        let moved = self.spread(&model.trunk, F32s::ZERO);
        self.spread(&model.grids, moved)
    }

    fn clear_flows(&mut self, level: &Level) {
        dispatch!(_simd => for part in level.parts() {
            for cell in self.cells[part].iter_mut().map(ahead) {
                (cell.flow, cell.pressure) = (C32s::ZERO, F32s::ZERO);
            }
        });
    }

    /// Adds a level's own S and ν to what its cells hold, and sums them upwards.
    fn gather(&mut self, level: &Level, path: &Path) {
        let (model, cells, limits) = (self.model, &mut self.cells[..], &mut self.limits);
        let (reader, set_aside) = (
            self.devices.powers.reader(&path.positions),
            &mut self.set_aside[..],
        );
        dispatch!(simd => {
            cells[0].price.store(path.tether.load(simd) - self.goals.direction.load(simd));
            for (cell, section) in cells[level.nodes.clone()].iter_mut().zip(&model.sections[level.nodes.clone()]) {
                cell.pressure.accumulate(C32::splat(simd, section.shunt).dot(cell.price.load(simd)));
            }
            self.following.draw(simd, level, cells);
            limits.press(simd, model, level, cells);
        });
        dispatch!(simd => tree::gather(simd, level, Walker { model, reader, set_aside }, cells, limits));
        let meshes = level.meshes.clone();
        for (mesh, flow) in model.meshes[meshes.clone()]
            .iter()
            .zip(&mut self.flows[meshes])
        {
            dispatch!(simd => flow.solve(simd, mesh, reader, cells, &mut self.leans, &mut self.scratch));
            dispatch!(simd => flow.gather(simd, model, mesh, cells, limits, &mut self.scratch));
        }
        self.exchange = cells[0].flow;
    }

    /// Carries w and λ down a level. Returns the most that any w has moved, here or before.
    fn spread(&mut self, level: &Level, moved: F32s) -> F32s {
        let (model, cells, meshes) = (self.model, &mut self.cells[..], level.meshes.clone());
        dispatch!(simd => {
            let mut moved = moved.load(simd);
            for (mesh, flow) in model.meshes[meshes.clone()].iter().zip(&mut self.flows[meshes]) {
                moved = moved.max(flow.spread(simd, mesh, cells));
            }
            tree::spread(simd, model, level, cells, &mut self.limits).max(moved).into()
        })
    }

    /// Linearises a level's devices and limits.
    fn judge(
        &mut self,
        level: &Level,
        courses: &[Course; LANES],
        path: &Path,
        leader: &[C32s],
        moved: F32s,
    ) -> Report {
        let each = |value: fn(&Course) -> f32| F32s(courses.each_ref().map(value));
        self.devices.barrier = each(|course| course.plan.device_barrier * course.heat);
        self.limits.aim.barrier = each(|course| course.plan.limit_barrier * course.heat);
        self.devices.damping = each(Course::damping);
        dispatch!(simd => {
            let verdict = self.limits.judge(simd, self.model, level, &self.cells);
            let goal = self.goals.gap(simd, self.exchange.load(simd), self.cells[0].price.load(simd));
            let mut gap = goal + verdict.gap.load(simd);
            for part in level.parts() {
                gap += self.devices.respond(simd, part, &path.positions, leader, &self.cells);
            }
            Report { limits: verdict, exchange: self.exchange, gap: gap.into(), moved }
        })
    }
}
