//! The Newton step: of the whole area at once, or with several of the trunk's for one of the grids'.

use grid::cache::ahead;
use grid::lanes::{C32, F32s, dispatch};

use super::Search;
use crate::algebra::splat;
use crate::mesh::step::Evaluated;
use crate::model::Level;
use crate::response::Response;
use crate::ring::Path;
use crate::tree;

impl Search<'_> {
    /// Takes each lane's share of a step of the whole area, from its last evaluation.
    pub fn step(&mut self, share: &F32s, path: &mut Path) {
        self.roster.call(self.model, &self.limits);
        self.clear_responses(&self.model.whole);
        self.step_level(&self.model.whole, share, path);
    }

    /// Begins such a step: reduces the grids to the trunk's laterals, and steps the trunk.
    pub fn step_trunk(&mut self, share: &F32s, path: &mut Path) {
        let model = self.model;
        self.roster.call(model, &self.limits);
        self.clear_responses(&model.whole);
        self.eliminate(&model.grids);
        dispatch!(simd => self.laterals.take_responses(simd, model, &self.roster, &self.cells, &self.responses));
        self.step_level(&model.trunk, share, path);
        dispatch!(simd => self.laterals.step(simd, &self.roster, &self.responses));
    }

    /// Steps the trunk from its own last evaluation.
    pub fn step_trunk_again(&mut self, share: &F32s, path: &mut Path) {
        self.clear_responses(&self.model.trunk);
        dispatch!(simd => self.laterals.give_responses(simd, &self.roster, &mut self.responses));
        self.step_level(&self.model.trunk, share, path);
        dispatch!(simd => self.laterals.step(simd, &self.roster, &self.responses));
    }

    /// Ends the step: the grids answer all that the trunk has done since they were reduced.
    pub fn step_grids(&mut self, share: &F32s, path: &mut Path) {
        dispatch!(simd => self.laterals.give_changes(simd, &self.roster, &mut self.responses));
        self.substitute(&self.model.grids, share, path);
    }

    /// Leaves each of a level's responses with only its section's shunts.
    fn clear_responses(&mut self, level: &Level) {
        let (sections, responses) = (&self.model.sections[..], &mut self.responses[..]);
        dispatch!(simd => for part in level.parts() {
            for (place, index) in self.roster.listed(part) {
                ahead(&mut responses[place]).store(Response::rigid(C32::splat(simd, sections[index].shunt)));
            }
        });
    }

    /// For a level that has the interface.
    fn step_level(&mut self, level: &Level, share: &F32s, path: &mut Path) {
        self.eliminate(level);
        dispatch!(simd => {
            let (exchange, root) = (self.exchange.load(simd), &mut self.responses[0]);
            let price = self.goals.step(simd, exchange, self.cells[0].price.load(simd), root.load(simd));
            path.tether.accumulate(price * share.load(simd));
            root.set_change(price, splat(simd, 0.0));
        });
        self.substitute(level, share, path);
    }

    /// Adds a level's units and limits to the responses, and sums them upwards.
    fn eliminate(&mut self, level: &Level) {
        let (model, roster, limits) = (self.model, &self.roster, &self.limits);
        let (cells, responses) = (&self.cells[..], &mut self.responses[..]);
        dispatch!(simd => {
            for part in level.parts() {
                self.devices.add_responses(simd, part, roster, responses);
            }
            self.following.couple(simd, level, roster, cells, responses);
            limits.stiffen(simd, model, level, roster, responses);
            tree::eliminate(simd, model, level, roster, cells, responses, limits);
        });
        for index in level.meshes.clone().rev() {
            let state = Evaluated {
                mesh: &model.meshes[index],
                flow: &self.flows[index],
                cells,
            };
            if let Some((root, nodes)) = roster.of_mesh(state.mesh, responses) {
                dispatch!(simd => root.accumulate(self.steps[index].eliminate(simd, state, nodes, limits, &mut self.waiting)));
            }
        }
    }

    /// Carries the step down a level, and takes a share of it.
    fn substitute(&mut self, level: &Level, share: &F32s, path: &mut Path) {
        let (model, roster, limits) = (self.model, &self.roster, &mut self.limits);
        let (cells, responses) = (&mut self.cells[..], &mut self.responses[..]);
        for index in level.meshes.clone() {
            let state = Evaluated {
                mesh: &model.meshes[index],
                flow: &self.flows[index],
                cells,
            };
            if let Some((root, nodes)) = roster.of_mesh(state.mesh, responses) {
                dispatch!(simd => self.steps[index].substitute(share.load(simd), state, root.change(simd), nodes, &mut self.leans, limits));
            }
        }
        dispatch!(simd => {
            let share = share.load(simd);
            tree::substitute(share, model, level, roster, cells, responses, limits);
            tree::advance(share, level, roster, cells, responses);
            self.following.advance(share, level, roster, cells, responses);
            limits.step_voltages(share, model, level, roster, responses);
            for part in level.parts() {
                self.devices.step(share, part, &mut path.positions, roster, responses);
            }
        });
    }
}
