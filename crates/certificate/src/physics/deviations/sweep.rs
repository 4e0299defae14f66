//! Follows some sources up the trunk as flows, and down it as squared voltages.

use std::ops::Range;

use grid::lanes::{F32, F32s, Simd, dispatch, prelude::*};

use super::mesh::Response;
use super::sources::Sources;
use super::sum::{Discs, Span, Sum};
use crate::physics::lanes::{fit, resize};
use crate::physics::model::{Model, Outlet, Part};
use crate::physics::tube::Place;

/// How far the true solution is from a blend, with one source in each lane.
#[derive(Clone, Debug, Default)]
pub struct Deviations {
    /// For each node, its squared voltages.
    pub voltages: Vec<Span>,
    /// The most of those, and at least 0.
    pub reach: Span,
    /// For each watched rating, its F.
    pub flows: Vec<Discs>,
    /// For each mesh, the most that any e moves.
    pub meshes: Vec<F32s>,
    /// The flow that reaches the interface.
    pub top: Discs,
}

/// Working space.
#[derive(Clone, Debug, Default)]
pub struct Sweeper {
    sums: Vec<Sum>,
    /// For each feed, what its laterals pass on.
    feeds: Vec<Sum>,
    response: Response,
}

impl Sweeper {
    pub fn run(&mut self, sources: &Sources, found: &mut Deviations) {
        let (model, watchlist) = (sources.model, &sources.tube.watchlist);
        fit(&mut self.sums, model.slots);
        resize(&mut found.voltages, model.nodes());
        found.flows.resize(watchlist.len(), Discs::default());
        resize(&mut found.meshes, model.meshes.len());
        dispatch!(simd => self.laterals(simd, sources, found));
        for part in &model.parts {
            match part {
                Part::Branches(rows) => {
                    dispatch!(simd => self.branches(simd, sources, rows.clone(), found))
                }
                &Part::Mesh(mesh) => dispatch!(simd => self.mesh(simd, sources, mesh, found)),
            }
        }
        found.top = self.sums[model.rows[0].outlet.onto as usize].disc;
        dispatch!(simd => found.down(simd, sources));
    }

    #[inline(always)]
    fn laterals<S: Simd>(&mut self, simd: S, sources: &Sources, found: &mut Deviations) {
        let (model, first) = (sources.model, sources.model.rows.len());
        self.feeds.clear();
        for (index, (lateral, steps)) in model
            .laterals
            .iter()
            .zip(&mut found.voltages[first..])
            .enumerate()
        {
            let sum;
            (sum, *steps) = sources.lateral(simd, index);
            // The feeds are in order of their first laterals.
            match self.feeds.get_mut(lateral.feed) {
                Some(others) => others.add(simd, &sum),
                None => self.feeds.push(sum),
            }
        }
        let watched = sources
            .tube
            .watchlist
            .ratings
            .iter()
            .take_while(|_| sources.reads_currents);
        for (watched, flow) in watched.zip(&mut found.flows) {
            let Place::Lateral { most_loss, doubt } = watched.place else {
                break;
            };
            *flow = sources.in_lateral(simd, watched.node - first, most_loss, doubt);
        }
    }

    /// A row's F.
    #[inline(always)]
    fn flow<S: Simd>(&self, simd: S, sources: &Sources, index: usize) -> Sum {
        let row = &sources.model.rows[index];
        let mut sum = self.sums[row.from as usize];
        if let Some(feed) = row.feed {
            sum.add(simd, &self.feeds[feed as usize]);
        }
        if let Some(injected) = sources.injected(simd, index) {
            sum.add(simd, &injected);
        }
        sum
    }

    #[inline(always)]
    fn branches<S: Simd>(
        &mut self,
        simd: S,
        sources: &Sources,
        rows: Range<usize>,
        found: &mut Deviations,
    ) {
        for index in rows.rev() {
            let (row, mut sum) = (&sources.model.rows[index], self.flow(simd, sources, index));
            for watched in sources.tube.steady[index].watched.clone() {
                found.flows[watched] = sum.disc;
            }
            found.voltages[index] = sum.advance(
                simd,
                (row, sources.gain(index)),
                sources.loss(simd, index, index),
            );
            self.pass_on(simd, sum, row.outlet);
        }
    }

    #[inline(always)]
    fn mesh<S: Simd>(&mut self, simd: S, sources: &Sources, index: usize, found: &mut Deviations) {
        let (model, tube) = (sources.model, sources.tube);
        let (mesh, watched) = (&model.meshes[index], tube.meshes[index].watched.clone());
        let watched = if sources.reads_currents {
            watched
        } else {
            0..0
        };
        let rounding = mesh.sharp_rounding();
        self.response.begin(mesh);
        for (bus, (index, place)) in mesh.rows.clone().zip(mesh.places.clone()).enumerate().rev() {
            let sum = self.flow(simd, sources, index);
            self.response.inject(
                simd,
                bus,
                (&tube.buses[place], rounding),
                [&sum.disc, &sources.residual(place)],
            );
        }
        let (has_terminals, sweep) = (!watched.is_empty(), mesh.sweep_with(!watched.is_empty()));
        found.meshes[index] = self
            .response
            .solve(simd, sources, index, has_terminals)
            .into();

        for (bus, index) in mesh.rows.clone().enumerate().rev() {
            let (row, loss) = (
                (&model.rows[index], sources.gain(index)),
                sources.loss(simd, index, mesh.root),
            );
            found.voltages[index] = Sum::round(self.response.at(1 + bus)).advance(simd, row, loss);
        }
        for place in watched {
            if let Place::Terminal(slot) = tube.watchlist.ratings[place].place {
                found.flows[place] = self.response.at(slot);
            }
        }
        self.pass_on(
            simd,
            Sum::round(self.response.at(sweep.interface)),
            mesh.outlet,
        );
    }

    #[inline(always)]
    fn pass_on<S: Simd>(&mut self, simd: S, mut sum: Sum, outlet: Outlet) {
        sum.add(simd, &self.sums[outlet.joins as usize]);
        self.sums[outlet.onto as usize] = sum;
    }
}

impl Deviations {
    /// The greatest fall and rise, and then for each mesh the most that any e moves and its root's fall.
    pub fn strays(&self, model: &Model) -> impl Iterator<Item = &F32s> {
        let meshes = self.meshes.iter().zip(&model.meshes);
        (self.reach.iter())
            .chain(meshes.flat_map(|(moved, mesh)| [moved, &self.voltages[mesh.root][0]]))
    }

    /// Sums the steps in `voltages`.
    #[inline(always)]
    fn down<S: Simd>(&mut self, simd: S, sources: &Sources) {
        let (model, mut reach) = (sources.model, [F32::splat(simd, 0.0); 2]);
        self.voltages[0] = sources.top;
        for (reach, top) in reach.iter_mut().zip(&sources.top) {
            *reach = reach.max(top.load(simd));
        }
        for node in 1..model.nodes() {
            let parent = match model.rows.get(node) {
                Some(row) => row.parent as usize,
                None => model.laterals[node - model.rows.len()].parent,
            };
            let (above, own) = (self.voltages[parent], &mut self.voltages[node]);
            for way in 0..2 {
                own[way].accumulate(above[way].load(simd));
                reach[way] = reach[way].max(own[way].load(simd));
            }
        }
        self.reach = [reach[0].into(), reach[1].into()];
    }
}
