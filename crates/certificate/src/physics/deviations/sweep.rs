//! Follows some sources up the trunk as flows, and down it as squared voltages.

use std::ops::Range;

use grid::cache::ahead;
use grid::lanes::{F32, F32s, Simd, dispatch, prelude::*};

use super::below::Below;
use super::mesh::{Pass, Response};
use super::responses::Responses;
use super::ring;
use super::sources::Sources;
use super::sum::{Discs, Span};
use crate::physics::lanes::{fit, refill, resize};
use crate::physics::model::{Model, Part};
use crate::physics::tube::Place;

/// How far the true solution is from a blend, with one source in each lane.
#[derive(Clone, Debug, Default)]
pub struct Deviations {
    /// For each node, its squared voltages. Of a group's, only the leaders' count, and hold their clusters'.
    pub voltages: Vec<Span>,
    /// The most of those, and at least 0.
    pub reach: Span,
    /// For each watched rating, its F.
    pub flows: Vec<Discs>,
    /// How much narrower a box round each of those is, in each part. It is empty if nothing responds.
    pub slimmer: Vec<[F32s; 2]>,
    /// For each mesh, the most that any e moves.
    pub meshes: Vec<F32s>,
    /// The flow that reaches the interface.
    pub top: Discs,
    /// A box round the same centre that holds it too.
    pub top_widths: [F32s; 2],
}

/// Working space.
#[derive(Clone, Debug, Default)]
pub struct Sweeper {
    below: Below,
    pub(super) responses: Responses,
    response: Response,
}

impl Sweeper {
    pub fn run(&mut self, sources: &Sources, found: &mut Deviations) {
        let (model, watchlist) = (sources.model, &sources.tube.watchlist);
        fit(&mut self.below.sums, model.slots);
        resize(&mut found.voltages, model.nodes());
        found.flows.resize(watchlist.len(), Discs::default());
        if !model.responders.is_empty() {
            refill(&mut found.slimmer, watchlist.len());
        }
        resize(&mut found.meshes, model.meshes.len());
        dispatch!(simd => self.laterals(simd, sources, found));
        for part in &model.parts {
            match part {
                Part::Branches(rows) if !model.responders.is_empty() => {
                    dispatch!(simd => self.branches::<_, true>(simd, sources, rows.clone(), found))
                }
                Part::Branches(rows) => {
                    dispatch!(simd => self.branches::<_, false>(simd, sources, rows.clone(), found))
                }
                &Part::Mesh(mesh) => {
                    self.mesh(sources, mesh, found);
                    if !sources.tube.couplings.behind(mesh).is_empty() {
                        let sum = &mut self.below.sums[model.meshes[mesh].outlet.onto as usize];
                        dispatch!(simd => found.hand_to_root(simd, sources, mesh, sum));
                    }
                }
            }
        }
        let top = self.below.sums[model.rows[0].outlet.onto as usize];
        (found.top, found.top_widths) = (top.disc, top.half_widths);
        dispatch!(simd => found.down(simd, sources));
        if sources.reads_currents && !model.responders.is_empty() {
            dispatch!(simd => found.complete_flows(simd, sources));
        }
    }

    #[inline(always)]
    fn laterals<S: Simd>(&mut self, simd: S, sources: &Sources, found: &mut Deviations) {
        let (model, first) = (sources.model, sources.model.rows.len());
        self.below.feeds.clear();
        for (index, (lateral, steps)) in model
            .laterals
            .iter()
            .zip(&mut found.voltages[first..])
            .enumerate()
            .take(sources.laterals())
        {
            let sum;
            (sum, *steps) = sources.lateral(simd, index);
            // The feeds are in order of their first laterals.
            match self.below.feeds.get_mut(lateral.feed) {
                Some(others) => others.add(simd, &sum),
                None => self.below.feeds.push(sum),
            }
        }
        let watched = sources
            .tube
            .watchlist
            .ratings
            .iter()
            .take_while(|_| sources.reads_currents);
        for (watched, flow) in watched.zip(&mut found.flows) {
            let Place::Lateral(inside) = watched.place else {
                break;
            };
            *flow = sources.in_lateral(simd, watched.node - first, &inside);
        }
    }

    #[inline(always)]
    fn branches<S: Simd, const RESPONDS: bool>(
        &mut self,
        simd: S,
        sources: &Sources,
        rows: Range<usize>,
        found: &mut Deviations,
    ) {
        for index in rows.rev() {
            let (row, mut sum) = (
                &sources.model.rows[index],
                self.below.flow(simd, sources, index),
            );
            if let Some(place) = row.response.filter(|_| RESPONDS) {
                sum.add(
                    simd,
                    &self.responses.flow(simd, sources, index, place as usize),
                );
            }
            for watched in sources.tube.steady[index].watched.clone() {
                found.flows[watched] = sum.disc;
                if RESPONDS {
                    sum.add_slimness(simd, &mut found.slimmer[watched]);
                }
            }
            found.voltages[index] = match sources.tube.couplings.of(index).filter(|_| RESPONDS) {
                Some(coupling) => coupling.advance(simd, &mut sum, sources, index),
                None => sum.advance(simd, (row, sources.gain(index)), sources.loss(simd, index)),
            };
            self.below.pass_on(simd, sum, row.outlet);
        }
    }

    fn mesh(&mut self, sources: &Sources, index: usize, found: &mut Deviations) {
        let ring = (sources.model.meshes[index].ring.as_ref())
            .zip(sources.tube.meshes[index].ring.as_ref());
        if let (Some(group), Some((ring, gain))) = (sources.group, ring) {
            let (given, own) = (
                (sources, &mut self.below),
                (index, (ring, gain), ahead(&group.rings[ring.place])),
            );
            return dispatch!(simd => ring::follow(simd, given, own, found));
        }
        let (pass, response) = (Pass::new(sources, index), &mut self.response);
        dispatch!(simd => response.inject(simd, &pass, &self.below));
        dispatch!(simd => response.solve(simd, &pass));
        dispatch!(simd => {
            found.meshes[index] = response.steps(simd, &pass, &mut found.voltages).into();
            response.read(simd, &pass, &mut found.flows);
            let passed = response.passed(simd, &pass, &self.below);
            self.below.pass_on(simd, passed, pass.mesh.outlet);
        });
    }
}

impl Deviations {
    /// The greatest fall and rise, and then for each mesh the most that any e moves and its root's fall.
    pub fn strays(
        &self,
        model: &Model,
        leader: impl Fn(usize) -> usize,
    ) -> impl Iterator<Item = &F32s> {
        let meshes = self.meshes.iter().zip(&model.meshes);
        (self.reach.iter()).chain(
            meshes.flat_map(move |(moved, mesh)| [moved, &self.voltages[leader(mesh.root)][0]]),
        )
    }

    /// Sums the steps in `voltages`.
    #[inline(always)]
    fn down<S: Simd>(&mut self, simd: S, sources: &Sources) {
        let (model, mut reach) = (sources.model, [F32::splat(simd, 0.0); 2]);
        self.voltages[0] = sources.top;
        for (reach, top) in reach.iter_mut().zip(&sources.top) {
            *reach = reach.max(top.load(simd));
        }
        if sources.is_by_cluster() {
            for it in &sources.tube.clusters.list[1..] {
                let nodes = [it.leader as usize, it.above as usize];
                self.step(simd, sources, nodes, &mut reach);
            }
        } else {
            for (node, row) in model.rows.iter().enumerate().skip(1) {
                self.step(simd, sources, [node, row.parent as usize], &mut reach);
            }
            for (lateral, node) in model.laterals.iter().zip(model.rows.len()..) {
                self.step(simd, sources, [node, lateral.parent], &mut reach);
            }
        }
        self.reach = [reach[0].into(), reach[1].into()];
    }

    #[inline(always)]
    fn step<S: Simd>(
        &mut self,
        simd: S,
        sources: &Sources,
        [node, parent]: [usize; 2],
        reach: &mut [F32<S>; 2],
    ) {
        let (mut above, own) = (self.voltages[parent], &mut self.voltages[node]);
        if !sources.model.held.is_empty()
            && let Some(play) = sources.model.rows.get(node).and_then(|it| it.play)
        {
            (above, *own) = (sources.held(play), Span::default());
        }
        let coupling = sources.tube.couplings.of(node);
        for way in 0..2 {
            own[way].accumulate(above[way].load(simd));
            if let Some(coupling) = coupling {
                own[way].store(coupling.damp(own[way].load(simd)));
            }
            reach[way] = reach[way].max(own[way].load(simd));
        }
    }
}
