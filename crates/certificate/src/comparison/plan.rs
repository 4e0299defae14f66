//! What the evidence keeps of a proof by comparison networks, and the claim that the verifier gets of it.

use grid::{Complex, Day, Period};
use serde::{Deserialize, Serialize};

use super::inputs::{Fit, SLICES, Slice};
use super::tree::Tree;
use super::{Prover, Scene};
use crate::physics::Outputs;

/// No proof has more slices in all. Each takes memory in proportion to the network.
const MOST_SLICES: usize = 4096;

/// Slots, and their weights. Its witnesses are as they were before any pull.
pub type Blend = Vec<(u8, f32)>;

/// A [`verifier::Comparison`] with guides in place of its lines.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub cuts: Vec<[u16; 2]>,
    pub sectors: Vec<Patch>,
    pub patches: Vec<Patch>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Patch {
    pub points: Vec<u16>,
    /// Each slice's lines suit these, at both its ends.
    pub guides: Vec<Blend>,
    pub fit: Fit,
    pub slices: u8,
    pub rounds: u8,
}

impl Patch {
    pub(super) fn slices<'a>(&'a self, points: &'a [Blend]) -> impl Iterator<Item = Slice<'a>> {
        Slice::all(self.slices, &self.guides, points).map(|it| it.suiting(self.fit))
    }
}

/// A witness after its pull.
pub fn pulled(slot: usize, pull: f64) -> Blend {
    mixed([
        (&vec![(slot as u8, 1.0)], 1.0 - pull),
        (&vec![(0, 1.0)], pull),
    ])
}

/// A blend of blends.
pub fn mixed<'a>(parts: impl IntoIterator<Item = (&'a Blend, f64)>) -> Blend {
    let mut sum: Vec<(u8, f64)> = Vec::new();
    for (blend, share) in parts.into_iter().filter(|it| it.1 > 0.0) {
        for &(slot, weight) in blend {
            match sum.iter_mut().find(|it| it.0 == slot) {
                Some(known) => known.1 += share * f64::from(weight),
                None => sum.push((slot, share * f64::from(weight))),
            }
        }
    }
    Vec::from_iter(sum.into_iter().map(|(slot, weight)| (slot, weight as f32)))
}

impl Plan {
    /// Works out its lines, for so many `witnesses`. `None` if it doesn't fit those or the day.
    pub fn claim(
        &self,
        (day, period): (&Day, &Period),
        (witnesses, outputs): (usize, Outputs),
    ) -> Option<verifier::Comparison> {
        let all = || self.sectors.iter().chain(&self.patches);
        let is_whole = |it: &Patch| {
            let mut slots = it.guides.iter().flatten();
            !it.guides.is_empty() && slots.all(|it| usize::from(it.0) < witnesses)
        };
        (all().all(is_whole)
            && all().map(|it| usize::from(it.slices)).sum::<usize>() <= MOST_SLICES)
            .then_some(())?;
        let (tree, mut prover) = (&Tree::new(day)?, Prover::default());
        prover.read((day, tree), period, &Vec::from_iter(0..witnesses), outputs)?;
        let slices = Vec::from_iter(all().flat_map(|it| it.slices(&[])));
        let mut lines =
            (slices.chunks(SLICES)).flat_map(|it| prover.lines((day, tree), period, it));
        let mut patch = |it: &Patch| verifier::Patch {
            points: it.points.iter().map(|&it| it.into()).collect(),
            slices: lines.by_ref().take(it.slices.into()).collect(),
            rounds: it.rounds.into(),
        };
        Some(verifier::Comparison {
            cuts: self.cuts.iter().map(|it| it.map(usize::from)).collect(),
            sectors: self.sectors.iter().map(&mut patch).collect(),
            patches: self.patches.iter().map(&mut patch).collect(),
        })
    }
}

impl Prover {
    /// Those of up to [`SLICES`] slices, in the day's own order and units.
    pub(super) fn lines(
        &mut self,
        (day, tree): (&Day, &Tree),
        period: &Period,
        slices: &[Slice],
    ) -> Vec<verifier::Lines> {
        // A ramp that its plant can't reach is wholly below it or above it, and is then exactly flat.
        // One in which its plant's range is a single point has no bend either, and is its own line.
        let (mut curves, mut firsts) = (Vec::new(), Vec::new());
        for (device, &least) in day.devices.iter().zip(&period.p_min) {
            firsts.push(curves.len());
            let ramps = (device.curve.iter()).flat_map(|it| it.knees().zip(it.knees().skip(1)));
            curves.extend(ramps.map(|(foot, top)| [foot < least, top > least].map(f64::from)));
        }
        let blank = verifier::Lines {
            tangents: vec![Complex::ZERO; tree.rows.len()],
            credits: vec![[0.0; 2]; tree.rows.len()],
            curves,
            ..Default::default()
        };
        let (mut all, tile) = (
            vec![blank; slices.len()],
            self.inputs.tile(day.band, slices),
        );
        let mut touches = vec![vec![1.0; tree.rows.len()]; slices.len()];
        let mut ramps = Vec::new();
        for block in &tree.blocks {
            let scene = Scene::new(tree, &self.given, block, &tile.top);
            (self.fitter).fit(
                scene,
                (&self.inputs, &tile),
                &mut self.columns,
                &mut self.lines,
            );
            ramps.extend_from_slice(&self.lines.ramps);
            for (lane, own) in all.iter_mut().enumerate() {
                for (row, line) in scene.rows.iter().zip(&self.lines.rows) {
                    let [p, q] = line.tangent.map(|it| f64::from(it.0[lane]));
                    own.tangents[row.place] = Complex::new(p, q) * row.scale;
                    own.credits[row.place] = line.credits.map(|it| it.0[lane].into());
                    touches[lane][row.place] = (f64::from(line.touch.0[lane]) / row.scale).sqrt();
                }
                let bends = scene.plants().flat_map(|(plant, (_, bends))| {
                    let bends = self.given.bends[bends.clone()].iter();
                    bends.map(|bend| firsts[plant.device] + bend.place)
                });
                for (place, shares) in bends.zip(&self.lines.bends) {
                    own.curves[place] = shares.map(|it| it.0[lane].into());
                }
            }
        }
        for (lane, own) in all.iter_mut().enumerate() {
            own.touches = Vec::from_iter(period.responses.iter().map(|it| touches[lane][it.bus]));
            let shares = |place: &Option<usize>| {
                place.map_or([0.0; 2], |it| ramps[it].map(|share| share.0[lane].into()))
            };
            own.ramps = self.given.ramp_places.iter().map(shares).collect();
        }
        all
    }
}
