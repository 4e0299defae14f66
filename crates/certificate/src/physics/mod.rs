//! Proves that every blend of some dispatches has an AC solution within the network's limits.
//!
//! `docs/certificate.md` has the theorem and its proof. In short:
//!
//! 1. Given the injected currents, the network is linear (`circuit`, `sweep`).
//! 2. Each *witness* is a dispatch and its state at both ends of the voltage band (`witness`).
//! 3. Between witnesses, a trial state is their blend plus a bend along each edge. It misses the
//!    blended dispatch only by terms of third order (`terms`).
//! 4. A contraction puts the true solution in a thin tube round the trial state (`tube`).
//! 5. So each limit is bounded by a quadratic in the weights. Where that isn't enough, witnesses
//!    are pulled towards the centre until it is (`pull`).
//!
//! The arithmetic is `f32`, and a bound on its rounding is part of the tube. Every processor with
//! fused multiply-add gets the same bits.

pub(crate) mod circuit;
pub(crate) mod disc;
mod far;
mod model;
mod near;
mod proof;
mod pull;
mod range;
mod reserve;
mod skeleton;
mod stage;
pub(crate) mod sweep;
mod terms;
mod tile;
mod tube;
mod witness;

use grid::lanes::{Simd, dispatch};
use grid::{Complex, Day, Limit};
use num_complex::Complex32;

pub use model::Model;
pub use proof::{EdgeProof, Proof, VertexProof};
use pull::Quadratics;
use range::Range;
pub use reserve::Reserves;
use skeleton::Skeleton;
use stage::Stage;
use terms::{Scene, Terms};
use tube::Tube;
use witness::{Flows, Witness};

/// The slot of the witness that the others are pulled towards. It needs room at every limit.
pub const CENTRE: usize = 0;

/// Every flexible device's output, per unit, at the low and the high end of the band.
pub type Dispatch<'a> = [&'a [Complex32]; 2];

/// Why there is no proof.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Unproven {
    #[error("the network is too ill-conditioned to bound its rounding errors")]
    IllConditioned,
    #[error("witness {0} is missing, or doesn't have one output for each device")]
    NoWitness(usize),
    #[error("witness {0} is beyond its devices' ratings, or has no power flow solution")]
    NoPowerFlow(usize),
    #[error("the network is too near voltage collapse")]
    NearCollapse,
    #[error("the central dispatch leaves no room at {name}")]
    Centre { limit: Limit, name: String },
}

impl Unproven {
    fn centre(stage: &Stage, position: usize) -> Self {
        let limit = stage.limit(position);
        let name = stage.day.network.describe(limit);
        Self::Centre { limit, name }
    }
}

/// Proves one period at a time. Keep one for each thread, since it holds the working space.
///
/// It takes the devices' own limits as checked.
#[derive(Clone, Debug)]
pub struct Prover<'a> {
    stage: Stage<'a>,
    witnesses: Vec<Witness>,
    solved: Vec<bool>,
    flows: Flows,
    terms: Terms,
    quadratics: Quadratics,
}

impl<'a> Prover<'a> {
    /// Starts at the first period.
    pub fn new(model: &'a Model<'a>) -> Self {
        Self {
            stage: Stage::new(model, 0),
            witnesses: Vec::new(),
            solved: Vec::new(),
            flows: Flows::default(),
            terms: Terms::default(),
            quadratics: Quadratics::default(),
        }
    }

    /// Moves to a period, and forgets every witness.
    pub fn begin(&mut self, period: usize) {
        self.stage = Stage::new(self.stage.model, period);
        self.solved.clear();
    }

    /// Runs the power flows of some dispatches, and keeps each as the witness in its slot.
    /// Eight cost the same as one.
    pub fn solve(&mut self, dispatches: &[(usize, Dispatch)]) -> Result<(), Unproven> {
        for &(slot, ends) in dispatches {
            if ends
                .iter()
                .any(|outputs| outputs.len() != self.stage.day.devices.len())
            {
                return Err(Unproven::NoWitness(slot));
            }
            self.solved.resize(self.solved.len().max(slot + 1), false);
            self.solved[slot] = false;
        }
        let slots = self.witnesses.len().max(self.solved.len());
        self.witnesses.resize_with(slots, Witness::default);
        self.flows.fit(&self.stage);
        for group in dispatches.chunks(witness::AT_ONCE) {
            let (flows, witnesses) = (&mut self.flows, &mut self.witnesses);
            dispatch!(simd => flows.solve(simd, &self.stage, group, witnesses))?;
            for &(slot, _) in group {
                self.solved[slot] = true;
            }
        }
        Ok(())
    }

    /// A solved witness's exchange before any pull, in MVA, at each end of the band.
    pub fn exchange(&self, slot: usize) -> [Complex; 2] {
        exchange(self.stage.day, self.witnesses[slot].supplied)
    }

    /// Proves the cells that join each face with the centre and all of the poles.
    ///
    /// A face is any list of slots. Poles are witnesses that, like the centre, have room at the limits.
    pub fn prove(
        &mut self,
        faces: &[impl AsRef<[usize]>],
        poles: &[usize],
    ) -> Result<Proof, Unproven> {
        let skeleton = Skeleton::new(faces, poles);
        let unsolved = |slot: &&usize| self.solved.get(**slot) != Some(&true);
        if let Some(&slot) = skeleton.vertices.iter().find(unsolved) {
            return Err(Unproven::NoWitness(slot));
        }
        dispatch!(simd => self.prove_with(simd, &skeleton))
    }

    #[inline(always)]
    fn prove_with<S: Simd>(&mut self, simd: S, skeleton: &Skeleton) -> Result<Proof, Unproven> {
        let (stage, quadratics) = (&self.stage, &mut self.quadratics);
        let witnesses: Vec<&Witness> = skeleton
            .vertices
            .iter()
            .map(|&slot| &self.witnesses[slot])
            .collect();
        let range = Range::new(simd, stage, &witnesses);
        let tube = Tube::new(stage, &range)?;
        let scene = Scene {
            stage,
            range: &range,
            tube: &tube,
            witnesses: &witnesses,
        };
        quadratics.clear(stage, witnesses.len());
        self.terms.clear(stage, &skeleton.ranks);
        let radii = self.terms.vertices(simd, scene, quadratics);
        quadratics.check_centre(stage)?;

        let mut arriving = Vec::with_capacity(skeleton.edges.len());
        let kinds = skeleton
            .edges
            .chunk_by(|one, other| one.is_near() == other.is_near());
        for group in kinds.flat_map(|edges| edges.chunks(tile::LANES)) {
            arriving.extend(
                self.terms
                    .edges(simd, scene, (arriving.len(), group), quadratics),
            );
        }
        let odds = quadratics.odds(
            simd,
            &skeleton.edges,
            tube.least_pull / (1.0 - tube.least_pull),
        )?;
        Ok(Proof::new(scene, skeleton, &radii, &arriving, &odds))
    }
}

/// The exchange in MVA when the grid supplies these currents at the ends of the band.
fn exchange(day: &Day, supplied: [Complex; 2]) -> [Complex; 2] {
    [0, 1].map(|end| supplied[end].conj() * day.band[end] * day.network.base_mva)
}

pub(crate) fn narrow(value: Complex) -> Complex32 {
    Complex32::new(value.re as f32, value.im as f32)
}

pub(crate) fn widen(value: Complex32) -> Complex {
    Complex::new(value.re.into(), value.im.into())
}
