//! Proves that every blend of some dispatches has an AC solution within the network's limits.
//!
//! `docs/internals/first-prover.md` has the theorem and its proof. In short:
//!
//! 1. In flows and squared voltages, the network is linear but for one quadratic equation in each
//!    row, and every limit is linear (`circuit`, `layout`, `row`, `mesh`, `gauge`, `model`).
//! 2. Each *witness* is a dispatch and its voltages at both ends of the band (`injections`, `flows`,
//!    `witness`).
//! 3. One pass up the rows, a block at a time, then bounds how far the true solution is from any
//!    blend of those (`ascent`):
//!    - It finds the witnesses' whole states from their voltages (`replay`, `block`).
//!    - In a wide tube round their blends, the equations contract (`tube`).
//!    - A blend misses the equations by one term for each vertex and edge (`terms`).
//!    - Within the tube, a linear sweep bounds what each term does (`spread`, `sum`, `loops`, `reach`).
//! 4. So each limit is bounded by a quadratic in the weights (`stretch`, `limits`). Where that isn't
//!    enough, witnesses are pulled towards the centre until it is (`pull`).
//!
//! The arithmetic is `f32`, and a bound on its rounding is part of every radius. Every processor
//! gets the same bits.

mod ascent;
mod block;
pub(crate) mod circuit;
pub(crate) mod disc;
mod flows;
mod gather;
mod gauge;
mod injections;
mod layout;
mod limits;
mod loops;
mod mesh;
mod model;
mod proof;
mod pull;
mod reach;
mod replay;
mod response;
mod row;
mod running;
mod scene;
mod skeleton;
mod spread;
mod stretch;
mod sum;
pub(crate) mod sweep;
mod terms;
mod tile;
mod tube;
mod witness;

use grid::{Limit, Period};
use num_complex::Complex32;

use ascent::Ascent;
use limits::Judge;
pub use model::Model;
pub use proof::{EdgeProof, Proof, VertexProof};
use pull::Quadratics;
use reach::Reach;
use scene::{Lanes, Scene};
use skeleton::Skeleton;
use tube::Widths;
use witness::Witnesses;

use crate::lanes::{F32s, dispatch};

/// The pulls that every witness gets in turn, for as long as no tube holds their blends.
const LEAST_PULLS: [f32; 8] = [0.0, 0.125, 0.25, 0.375, 0.5, 0.75, 0.875, 1.0];
/// A tube that proves too narrow is tried again at this many times the width that it called for.
const WIDENING: f32 = 1.25;
const MOST_WIDTHS: usize = 4;

/// The slot of the witness that the others are pulled towards. It needs room at every limit.
pub const CENTRE: usize = 0;

/// Writes every flexible device's output, per unit, given a witness and an end of the band (0 or 1).
pub type Outputs<'a> = &'a mut dyn FnMut(usize, usize, &mut [Complex32]);

/// Why there is no proof.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Unproven {
    #[error("the network is too ill-conditioned to bound its rounding errors")]
    IllConditioned,
    #[error("witness {0} has no power flow solution")]
    NoPowerFlow(usize),
    #[error("the network is too near voltage collapse")]
    NearCollapse,
    #[error("the central dispatch leaves no room at {name}")]
    Centre { limit: Limit, name: String },
}

/// Proves one period at a time. Keep one for each thread, since it holds the working space.
///
/// It takes the devices' own limits as checked.
#[derive(Clone, Debug)]
pub struct Prover<'a> {
    model: &'a Model<'a>,
    witnesses: Witnesses,
    ascent: Ascent,
    paths: [Vec<F32s>; 2],
    quadratics: Quadratics,
}

impl<'a> Prover<'a> {
    pub fn new(model: &'a Model<'a>) -> Self {
        Self {
            model,
            witnesses: Witnesses::default(),
            ascent: Ascent::default(),
            paths: Default::default(),
            quadratics: Quadratics::default(),
        }
    }

    /// Proves the cells that join each face with the centre and all of the poles.
    ///
    /// Witnesses are named by their slots, and a face is any list of those. Poles are witnesses that,
    /// like the centre, have room at the limits. `outputs` must give the same each time it is asked.
    pub fn prove(
        &mut self,
        period: &Period,
        outputs: Outputs,
        faces: &[impl AsRef<[usize]>],
        poles: &[usize],
    ) -> Result<Proof, Unproven> {
        let skeleton = Skeleton::new(faces, poles);
        let lanes = Lanes::new(&skeleton);
        let (least_pull, reach) = self.enclose(period, (&skeleton, &lanes), outputs)?;

        let scene = Scene {
            model: self.model,
            period,
            witnesses: &self.witnesses,
            lanes: &lanes,
        };
        let judge = Judge::new(&lanes, &skeleton.edges, &reach, &mut self.quadratics);
        let found = (scene, &self.ascent.spread);
        dispatch!(simd => judge.run(simd, found, &mut self.paths)).map_err(|limit| {
            let name = self.model.day.network.describe(limit);
            Unproven::Centre { limit, name }
        })?;
        let odds = self.quadratics.odds(&skeleton.edges)?;
        Ok(Proof::new(
            scene,
            (&skeleton, &self.ascent.arriving),
            &reach,
            &odds,
            least_pull.into(),
        ))
    }

    /// Solves the witnesses and finds a tube round their blends, after the least pull that needs.
    fn enclose(
        &mut self,
        period: &Period,
        (skeleton, lanes): (&Skeleton, &Lanes),
        outputs: Outputs,
    ) -> Result<(f32, Reach), Unproven> {
        let mut central = Vec::new();
        for pull in LEAST_PULLS {
            let mut pulled = |place: usize, end: usize, own: &mut [Complex32]| {
                outputs(skeleton.vertices[place], end, own);
                if pull > 0.0 {
                    central.resize(own.len(), Complex32::ZERO);
                    outputs(CENTRE, end, &mut central);
                    for (own, central) in own.iter_mut().zip(&central) {
                        *own = *own * (1.0 - pull) + central * pull;
                    }
                }
            };
            let dispatches = (skeleton.vertices.len(), &mut pulled as Outputs);
            self.witnesses
                .solve(self.model, period, dispatches)
                .map_err(|place| Unproven::NoPowerFlow(skeleton.vertices[place]))?;
            let widths = first_widths(self.model, pull);
            if let Some(reach) = self.find_tube(period, lanes, widths) {
                return Ok((pull, reach));
            }
        }
        Err(Unproven::NearCollapse)
    }

    /// Widens the tube until it holds the deviations that its own gains allow.
    fn find_tube(&mut self, period: &Period, lanes: &Lanes, mut widths: Widths) -> Option<Reach> {
        let scene = Scene {
            model: self.model,
            period,
            witnesses: &self.witnesses,
            lanes,
        };
        for _ in 0..MOST_WIDTHS {
            let reach = self.ascent.run(scene, widths)?;
            let [fall, rise] = [0, 1].map(|way| reach.most(lanes, &reach.strays(way)));
            let mesh = reach.most(lanes, &self.ascent.rises);
            if fall < widths.fall && rise < widths.rise && mesh < widths.mesh {
                return Some(reach);
            }
            widths = Widths {
                fall: widths.fall.max(WIDENING * fall),
                rise: widths.rise.max(WIDENING * rise),
                mesh: widths.mesh.max(WIDENING * mesh),
            };
        }
        None
    }
}

/// Few networks need a wider tube, and a narrower one would gain little.
fn first_widths(model: &Model, pull: f32) -> Widths {
    let doubt = 0.5 * model.day.forecast_error.load as f32;
    // In a tree, less loss hardly lowers any voltage.
    let fall = if model.mesh.buses.is_empty() {
        0.005
    } else {
        0.015
    };
    let [fall, rise, mesh] = [fall, 0.1, 0.025].map(|width| (width + doubt) * (1.01 - pull));
    Widths { fall, rise, mesh }
}
