//! Proves the blends of a network whose plants follow curves, by boxes of states that blend too.
//!
//! `docs/internals/comparison.md` has the theorem and its proof. Each module uses only those above it:
//!
//! | module | |
//! | --- | --- |
//! | `matrix`, `mesh` | The loops, as a linear map |
//! | `tree`, `given`, `inputs` | The network, one period, and its witnesses |
//! | `flow`, `lines` | Some guides' power flows, and the lines that suit those |
//! | `rounds` | Some points' boxes under those lines |
//! | `limits`, `sectors` | Witnesses are pulled until their boxes are lawful |
//! | `spread` | The solution is unique, and errors move it only so far |
//! | `corners`, `gaps`, `patches` | The pulled witnesses' own flows say where to cut the triangulation |
//! | `exchange` | Its patches' boxes bound the exchange |
//! | `plan` | What the evidence keeps, for the verifier |
//!
//! The arithmetic is `f32`, with a bound on its rounding. Every processor gets the same bits.

mod corners;
mod exchange;
mod flow;
mod gaps;
mod given;
mod inputs;
mod limits;
mod lines;
mod matrix;
mod mesh;
mod patches;
mod plan;
mod rim;
mod rounds;
mod sectors;
mod span;
mod spread;
#[cfg(test)]
mod tests;
mod tree;

use std::ops::Range;

use grid::lanes::F32s;
use grid::{Day, Period};

use crate::physics::{CENTRE, Outputs, Proof, Unproven, VertexProof};
use corners::Solved;
use given::{Bend, Doubt, Fixed, Given, Ramp};
use inputs::Inputs;
use limits::Judge;
use lines::{Fitter, Lines};
pub use plan::{Patch, Plan};
use rounds::{ABREAST, Rounds};
use sectors::Pulled;
use span::Spans;
pub use tree::Tree;
use tree::{Block, Plant, Row};

/// While the hull doesn't contract, each witness keeps these shares of its way from the centre, in turn.
const RETREATS: [f64; 4] = [1.0, 0.8, 0.5, 0.2];

/// The working space for one period at a time.
#[derive(Clone, Debug, Default)]
pub struct Prover {
    given: Given,
    inputs: Inputs,
    /// One batch's, for one block.
    columns: Vec<F32s>,
    fitter: Fitter,
    lines: Lines,
    rounds: [Rounds; ABREAST],
    judge: Judge,
    /// By slot, from the last proof.
    solved: Vec<Solved>,
}

/// One block in one period, under the interface's W in each lane.
#[derive(Clone, Copy)]
struct Scene<'a> {
    tree: &'a Tree,
    given: &'a Given,
    block: &'a Block,
    rows: &'a [Row],
    fixed: &'a [Fixed],
    top: &'a Spans,
}

impl<'a> Scene<'a> {
    fn new(tree: &'a Tree, given: &'a Given, block: &'a Block, top: &'a Spans) -> Self {
        Self {
            tree,
            given,
            block,
            rows: &tree.rows[block.rows.clone()],
            fixed: &given.rows[block.rows.clone()],
            top,
        }
    }

    #[inline(always)]
    fn ramps(self) -> &'a [Ramp] {
        &self.given.ramps[self.fixed[0].ramps.start..self.fixed[self.fixed.len() - 1].ramps.end]
    }

    #[inline(always)]
    fn bends(self) -> &'a [Bend] {
        match &self.given.plants[self.block.plants.clone()] {
            own @ [first, ..] => &self.given.bends[first.1.start..own[own.len() - 1].1.end],
            [] => &[],
        }
    }

    #[inline(always)]
    fn plants(self) -> impl Iterator<Item = (&'a Plant, &'a (f32, Range<usize>))> {
        let own = self.block.plants.clone();
        self.tree.plants[own.clone()]
            .iter()
            .zip(&self.given.plants[own])
    }
}

/// Whether a blend may pass a knee. Otherwise [the other prover](crate::physics) is the tighter, and the quicker.
pub fn has_knees(day: &Day, period: &Period) -> bool {
    let ranges = period.p_min.iter().zip(&period.p_max);
    let mut curves = (day.devices.iter().zip(ranges))
        .filter_map(|(it, range)| Some((it.curve.as_ref()?, range)));
    period.has_ramps()
        || curves.any(|(curve, (&least, &most))| curve.knees().any(|it| least < it && it < most))
}

impl Prover {
    fn read(
        &mut self,
        network: (&Day, &Tree),
        period: &Period,
        slots: &[usize],
        outputs: Outputs,
    ) -> Option<()> {
        self.judge.forget_lines();
        self.inputs.fill(network, period, slots, outputs);
        self.given.fill(network, period)
    }

    /// Proves the limits as [`crate::physics::Prover::prove`] does. The exchange between witnesses is left to [`Self::patch`].
    pub fn prove(
        &mut self,
        network @ (day, tree): (&Day, &Tree),
        period: &Period,
        outputs: Outputs,
        (faces, poles): (&[Vec<usize>], &[usize]),
    ) -> Result<Proof, Unproven> {
        let mut slots = [&faces.concat(), poles, &[CENTRE]].concat();
        slots.sort_unstable();
        slots.dedup();
        assert!(slots.iter().all(|&it| it < 256), "too many witnesses");
        (self.read(network, period, &slots, outputs)).ok_or(Unproven::TooSteep)?;
        let mut least = vec![0.0; slots[slots.len() - 1] + 1];
        let (mut retreats, is_lone) = (RETREATS.iter(), slots == [CENTRE]);
        let (Pulled { pulls, sectors }, drifts) = loop {
            self.judge.forget(tree);
            let pulled = self.pull((tree, day.band), (faces, poles), &least);
            let pulled = pulled.map_err(|limit| match limit {
                Some(limit) => Unproven::Centre {
                    limit,
                    name: day.network.describe(limit),
                },
                None => Unproven::NearCollapse,
            })?;
            if let Some(drifts) = self.drifts(network, period) {
                break (pulled, drifts);
            }
            let kept = retreats
                .next()
                .filter(|_| !is_lone)
                .ok_or(Unproven::NearCollapse)?;
            least = Vec::from_iter(pulled.pulls.iter().map(|pull| 1.0 - kept * (1.0 - pull)));
            least[CENTRE] = 0.0;
        };
        let play_mva = self.play(network).ok_or(Unproven::NearCollapse)?;
        let blends = Vec::from_iter(slots.iter().map(|&it| plan::pulled(it, pulls[it])));
        let mut vertices = Vec::new();
        self.solved = vec![Solved::default(); pulls.len()];
        for (&slot, solved) in slots.iter().zip(self.solve(network, &blends)) {
            let Solved {
                exchange,
                error_mva,
                ..
            } = solved;
            self.solved[slot] = solved;
            (error_mva.is_finite())
                .then_some(())
                .ok_or(Unproven::NoPowerFlow(slot))?;
            let pull = pulls[slot];
            vertices.push((
                slot,
                VertexProof {
                    pull,
                    exchange,
                    error_mva,
                },
            ));
        }
        Ok(Proof::by_comparison(vertices, sectors, drifts, play_mva))
    }

    /// As [`Proof::drifts`]. `None` unless the hull contracts.
    fn drifts(&self, (day, tree): (&Day, &Tree), period: &Period) -> Option<[[f64; 2]; 2]> {
        let doubts = tree
            .rows
            .iter()
            .map(|it| Doubt::of(period, &period.shortfall, it.place));
        let doubts = Vec::from_iter(doubts);
        let added = spread::spread((tree, &self.given), &self.judge.hull, &doubts)?;
        let drift = |part: usize, way: usize| {
            // The exchange rises as an injection falls.
            let own = doubts.iter().map(|it| it.radius + it.ways[part][1 - way]);
            day.network.base_mva * (own.sum::<f64>() + added[part])
        };
        let drifts = [0, 1].map(|part| [0, 1].map(|way| drift(part, way)));
        let may_err = day.network.has_play() || doubts.iter().any(|it| *it != Doubt::default());
        Some(if may_err { drifts } else { Default::default() })
    }

    /// As [`Proof::play_mva`].
    fn play(&self, (day, tree): (&Day, &Tree)) -> Option<f64> {
        if !day.network.has_play() {
            return Some(0.0);
        }
        let mut doubts = vec![Doubt::default(); tree.rows.len()];
        for (bus, _, radius) in day.network.regulated_powers() {
            doubts[tree.row_of[bus]].radius += radius;
        }
        let radius: f64 = doubts.iter().map(|it| it.radius).sum();
        let added = spread::spread((tree, &self.given), &self.judge.hull, &doubts)?;
        let [p, q] = added.map(|it| it + radius);
        Some(day.network.base_mva * (p * p + q * q).sqrt())
    }
}
