//! Step 5: a tube round the blends, and how steep the power flow can be inside it.
//!
//! Suppose that squared voltages, and the meshes' e, stay within some [`Widths`] of their blends. One
//! sweep on magnitudes then bounds how far each flow can stray. That gives the *gains*, the slopes
//! of the nonlinear equations. Whether the widths hold is seen afterwards.

mod clusters;
mod couplings;
mod foresight;
mod gain;
mod laterals;
mod mesh;
mod responses;
mod ring;
mod steady;
mod strands;
mod watch;
mod widths;

use std::ops::Range;

use grid::cache::{ahead, behind};
use grid::lanes::{F32s, dispatch};

use super::lanes::{UNIT, refill};
use super::model::{Part, Ring, Route, places};
use super::terms::{self, Terms};
pub use clusters::Clusters;
use couplings::Couplings;
pub use couplings::{Above, Coupling, Slope};
use gain::Bounds;
pub use gain::{Gain, TREE_RISE, most_rise};
pub use laterals::LateralGain;
use laterals::Space;
pub use mesh::{BusGain, MeshGain};
use responses::ResponseGain;
pub use ring::RingGain;
use steady::{Doubt, WHOLE};
pub use steady::{Doubts, Scene};
pub use strands::StrandGain;
pub use watch::{Inside, Place, Relief, Watched, Watchlist};
pub use widths::Widths;

/// Keeps every sum far from overflow.
const MOST_LOSS: f32 = 1e16;

/// What every blend has alike in one row of the trunk.
#[derive(Clone, Debug, Default)]
pub struct Steady {
    /// The most that rounding adds to its F, and to its l.
    pub noise: [f32; 2],
    /// What forecast error adds to its bus's injection.
    pub doubts: Doubts,
    /// Its ratings' places in the watchlist.
    pub watched: Range<usize>,
}

/// Call `begin`, `fit_lateral` for each lateral, and `fit_trunk`.
#[derive(Clone, Debug, Default)]
pub struct Tube {
    /// For each row of the trunk: from a blend to a state of the tube, and between two such states.
    pub gains: [Vec<Gain>; 2],
    pub steady: Vec<Steady>,
    pub laterals: Vec<LateralGain>,
    pub meshes: Vec<MeshGain>,
    pub responses: Vec<ResponseGain>,
    pub couplings: Couplings,
    pub clusters: Clusters,
    /// For each bus of a mesh.
    pub buses: Vec<BusGain>,
    /// The laterals' come first.
    pub watchlist: Watchlist,
    /// The most that rounding has moved a witness's squared voltage in the trunk, or its excess.
    pub rounded: f32,
    /// For each row, the most that what its children pass on strays from a blend's.
    strays: Vec<f32>,
    /// For each row, the weather's spans that reach it through branches alone.
    spans: Vec<[f32; 2]>,
    /// For each row, whether any ramp is at it or below. It is empty if nothing responds.
    are_curved: Vec<bool>,
    below: Space,
    slots: Vec<F32s>,
}

impl Tube {
    pub fn begin(&mut self) {
        self.laterals.clear();
        self.watchlist.clear();
    }

    /// Takes the lateral that the witnesses have just solved.
    pub fn fit_lateral(&mut self, scene: Scene, index: usize, widths: &Widths) {
        let (given, space) = ((scene, widths.fall), &mut self.below);
        let gain = dispatch!(simd => laterals::fit(simd, given, index, space, &mut self.watchlist));
        self.laterals.push(gain);
    }

    /// `None` unless every gain is finite, and every mesh contracts.
    pub fn fit_trunk(&mut self, scene: Scene, terms: &Terms, widths: &Widths) -> Option<()> {
        let (model, rows) = (scene.model, scene.model.rows.len());
        self.gains.iter_mut().for_each(|gains| refill(gains, rows));
        refill(&mut self.steady, rows);
        refill(&mut self.strays, rows);
        refill(&mut self.spans, rows);
        refill(&mut self.meshes, model.meshes.len());
        refill(&mut self.buses, model.meshed());
        for (lateral, gain) in model.laterals.iter().zip(&self.laterals) {
            (gain.growth + gain.stray < MOST_LOSS).then_some(())?;
            self.strays[lateral.parent] += gain.stray;
            add(
                &mut self.spans[lateral.parent],
                gain.doubts.map(Doubt::span),
            );
        }
        self.responses.clear();
        self.are_curved.clear();
        for (place, it) in model.responders.iter().enumerate() {
            let gain = ResponseGain::new(scene, place, widths);
            (gain.stray < MOST_LOSS).then_some(())?;
            self.strays[it.row] += gain.stray;
            self.responses.push(gain);
            self.are_curved.resize(rows, false);
            let mut row = it.row;
            while !(scene.period.responses[place].ramps.is_empty() || self.are_curved[row]) {
                (self.are_curved[row], row) = (true, model.rows[row].parent as usize);
            }
        }
        let bounds = |row: usize| bounds_of(scene, terms, row, widths.fall);
        for part in &model.parts {
            match part {
                Part::Branches(rows) => {
                    for index in rows.clone().rev() {
                        self.fit_branch(scene, terms, (index, bounds(index)))?;
                    }
                }
                &Part::Mesh(mesh) => self.fit_mesh(scene, terms, mesh, widths)?,
            }
        }
        self.clusters.find(model, &self.meshes);
        self.couplings
            .find(model, &self.responses, &self.gains[1])?;
        // Responses change what a shortfall does on its way up.
        for watched in self
            .watchlist
            .ratings
            .iter_mut()
            .take_while(|_| !model.responders.is_empty())
        {
            watched.relief = Relief::default();
        }

        // Each step of a squared voltage is off by 12 units, and each sum by one. Judging takes the rest.
        let highest = scene.witnesses.highest + scene.witnesses.any_misfits()[1];
        let mut paths = vec![0.0; rows];
        for (index, row) in model.rows.iter().enumerate() {
            let bounds = bounds(index);
            let step = 2.0 * row.z.size * bounds.most_flow() + row.bow.abs() * bounds.loss();
            paths[index] = paths[row.parent as usize] + 12.0 * step + highest;
        }
        self.rounded = UNIT as f32
            * (paths.into_iter().fold(0.0, f32::max) + 16.0 * highest)
            * model.round_up();
        Some(())
    }

    fn fit_branch(
        &mut self,
        scene: Scene,
        terms: &Terms,
        (index, bounds): (usize, Bounds),
    ) -> Option<()> {
        let (model, row) = (scene.model, behind(&scene.model.rows[index]));
        let noise = scene.row_noise(
            [row.z.size, row.slack],
            bounds,
            scene.noise(row.bus as usize),
        );
        let doubts = scene.doubts(row.bus as usize);
        let stray = model.joined(self.strays[index], [noise, doubts[WHOLE].most()]);
        let loss = bounds.loss_stray(stray);
        self.strays[row.parent as usize] += stray + row.z.size * loss;
        add(&mut self.spans[index], doubts.map(Doubt::span));
        let spans = self.spans[index];
        add(&mut self.spans[row.parent as usize], spans);

        let first = self.watchlist.len();
        if bounds.could_bind(row.screen, stray) {
            for &rating in &model.ratings[places(&row.ratings)] {
                let batches = scene.witnesses.batches[..scene.witnesses.batches()].iter();
                let watched = Watched {
                    rating,
                    place: Place::Row,
                    node: index,
                    bounds,
                    stray,
                    relief: Relief {
                        spans,
                        resistance: row.resistance,
                        spared: [0.0; 2],
                    },
                };
                self.watchlist.push(
                    watched,
                    batches.map(|it| it.trunk.states[row.place as usize]),
                );
            }
        }
        self.steady[index].watched = first..self.watchlist.len();
        self.fit_row(terms.range(row), (index, bounds), (noise, doubts), stray);
        (loss < MOST_LOSS).then_some(())
    }

    fn fit_row(
        &mut self,
        (range, lane): (&terms::Range, usize),
        (index, bounds): (usize, Bounds),
        (noise, doubts): (f32, Doubts),
        stray: f32,
    ) {
        [self.gains[0][index], self.gains[1][index]] = bounds.gains(range, lane, stray);
        let steady = &mut self.steady[index];
        steady.noise = [noise, bounds.loss_noise()];
        steady.doubts = doubts;
    }

    fn fit_mesh(
        &mut self,
        scene: Scene,
        terms: &Terms,
        index: usize,
        widths: &Widths,
    ) -> Option<()> {
        let [width, fall] = widths.meshes[index];
        let (mesh, bounds) = (&scene.model.meshes[index], |row: usize| {
            bounds_of(scene, terms, row, fall)
        });
        for (row, place) in mesh.rows.clone().zip(mesh.places.clone()) {
            let (bounds, doubts) = (
                bounds(row),
                scene.doubts(scene.model.rows[row].bus as usize),
            );
            let strays = [
                scene
                    .model
                    .joined(self.strays[row], [doubts[WHOLE].most(), 0.0]),
                width,
                widths.fall,
            ];
            self.buses[place] = BusGain::new(scene, (terms, bounds), (mesh, [row, place]), strays)?;
            self.fit_row(
                terms.range(&scene.model.rows[row]),
                (row, bounds),
                (self.buses[place].noise, doubts),
                width,
            );
        }
        let (gains, first) = (&mut self.buses[mesh.places.clone()], self.watchlist.len());
        let mut gain = mesh::feedback(scene, mesh, gains, &mut self.slots);
        let stray = mesh::terminals(
            scene,
            (mesh, gains),
            bounds(mesh.rows.start),
            (&mut self.watchlist, &mut gain.loadings),
        );
        self.strays[mesh.root] += stray;
        let (watched, contraction) = (
            first..self.watchlist.len(),
            gain.contraction * gain.scales[1],
        );
        let (rows, mut gain) = (
            &self.gains[0][mesh.rows.clone()],
            MeshGain { watched, ..gain },
        );
        // A ring takes all that hangs from it by its size, and gaps are far too large for that.
        let has_gaps = self
            .are_curved
            .get(mesh.rows.clone())
            .is_some_and(|it| it.contains(&true));
        let is_tight = |ring: &&Ring| {
            !has_gaps
                && ring::is_tight(
                    ring,
                    (&terms.rings.ranges[ring.place], width),
                    (&self.watchlist, gain.watched.clone()),
                )
        };
        gain.ring = mesh.ring.as_ref().filter(is_tight).and_then(|ring| {
            let (range, extents) = (
                &terms.rings.ranges[ring.place],
                &terms.extents[mesh.places.clone()],
            );
            RingGain::new(
                (mesh, ring, range),
                (rows, gains, extents),
                scene.model.round_up(),
            )
        });
        if gain.ring.is_none() {
            let strands = mesh.outline.strands.iter();
            gain.strands
                .extend(strands.map(|it| StrandGain::new(it, rows, gains)));
        }
        if mesh.is_street_grid() && !gain.watched.is_empty() {
            let watched = &self.watchlist.ratings[gain.watched.clone()];
            let route = |outline| Route::new(outline, watched.iter().map(Watched::terminal));
            gain.routes = Some([&mesh.whole, &mesh.outline].map(route));
        }
        self.meshes[index] = gain;
        (contraction < 0.95).then_some(())
    }
}

fn add(sums: &mut [f32; 2], [firm, whole]: [f32; 2]) {
    *sums = [sums[0] + firm, sums[1] + whole];
}

fn bounds_of(scene: Scene, terms: &Terms, row: usize, fall: f32) -> Bounds {
    let (range, lane) = terms.range(ahead(&scene.model.rows[row]));
    Bounds::of_lane(range, lane, fall, scene.model.round_up())
}
