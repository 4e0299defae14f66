//! How deviations pass through a mesh: their centres by Z, and their radii by M.

use std::ops::Range;

use grid::cache::{ahead, prefetch, prefetch_one};
use grid::lanes::{C32s, F32, F32s, Simd, prelude::*};

use super::below::Below;
use super::sources::{DOUBT, FIRM, NOISE, Sources};
use super::strand::Carried;
use super::sum::{Discs, Span, Sum};
use crate::physics::lanes::{UNIT, fit, fused, size};
use crate::physics::model::sweep::Sweep;
use crate::physics::model::{Junctions, Mesh, Outline, Reading, Steps};
use crate::physics::terms::{Sums, unpack};
use crate::physics::tube::{BusGain, MeshGain};

/// A sweep asks for the terms this many buses or strands before it needs them.
const AHEAD: usize = 8;

/// A rating that forecast error leaves below this share has no use for a sharper bound.
const HEAVY: f32 = 0.8;

/// One sweep's way through one mesh.
pub struct Pass<'a> {
    sources: &'a Sources<'a>,
    pub mesh: &'a Mesh,
    gain: &'a MeshGain,
    buses: &'a [BusGain],
    outline: &'a Outline,
    sweep: &'a Sweep,
    /// Those of its steps that are needed, and the same of the junctions of the mesh's own outline.
    steps: &'a Steps,
    junctions: Option<&'a Junctions>,
    /// The places in the watchlist of the currents that are wanted.
    watched: Range<usize>,
    /// The terms of its kept buses if there is a group, and of every mesh's strands.
    kept: Option<&'a [[F32s; 4]]>,
    strands: &'a [Sums<F32s>],
    /// Its own strands' places among those.
    places: &'a [usize],
}

impl<'a> Pass<'a> {
    pub fn new(sources: &'a Sources<'a>, index: usize) -> Self {
        let (mesh, gain) = (&sources.model.meshes[index], &sources.tube.meshes[index]);
        // Only the whole's plain bound covers the rounding of the witnesses' own currents.
        let outline = sources.group.map_or(&mesh.whole, |_| &mesh.outline);
        let watched = Some(gain.watched.clone())
            .filter(|_| sources.reads_currents)
            .unwrap_or_default();
        let kept = sources
            .group
            .map(|it| &it.kept[it.places[index].0..][..outline.kept]);
        let (strands, places) = sources
            .group
            .map_or((&[][..], &[][..]), |it| (it.strands, &it.places[index].1));
        prefetch(kept.map_or(&[], |it| &it[..it.len().min(AHEAD)]));
        places
            .iter()
            .take(AHEAD)
            .for_each(|&place| prefetch_one(strands, place));
        let sweep = outline.sweep_with(!watched.is_empty());
        let (steps, junctions) = match gain.routes.as_ref().filter(|_| !watched.is_empty()) {
            Some(routes) => (
                &routes[usize::from(sources.group.is_some())].steps,
                &routes[1].junctions,
            ),
            None => (&**sweep, &mesh.outline.junctions),
        };
        Self {
            sources,
            mesh,
            gain,
            buses: &sources.tube.buses[mesh.places.clone()],
            outline,
            sweep,
            steps,
            junctions: junctions.as_ref(),
            watched,
            kept,
            places,
            strands,
        }
    }
}

/// The slots of a mesh's sweeps. Call `inject` and `solve`, and then the others.
#[derive(Clone, Debug, Default)]
pub struct Response {
    centres: Vec<C32s>,
    radii: Vec<F32s>,
    /// For the root and each kept bus: the radius of its current before any e moves that, the size
    /// of its e's centre, and a first bound on its e's radius.
    currents: Vec<F32s>,
    sizes: Vec<F32s>,
    bounds: Vec<F32s>,
    strands: Vec<Carried>,
    /// The most that the e add to the kept buses' currents, in all.
    fed_back: F32s,
}

impl Response {
    /// Turns each bus's flow and its own residual into a current.
    #[inline(always)]
    pub fn inject<S: Simd>(&mut self, simd: S, pass: &Pass, below: &Below) {
        let (outline, first) = (pass.outline, pass.mesh.rows.start);
        fit(&mut self.centres, outline.sweep.slots);
        fit(&mut self.radii, outline.sweep.slots);
        for list in [&mut self.currents, &mut self.sizes, &mut self.bounds] {
            fit(list, 1 + outline.kept);
        }
        fit(&mut self.strands, outline.strands.len());
        let rounding = outline.sharp_rounding();

        (self.centres[0], self.currents[0]) = (C32s::ZERO, F32s::ZERO);
        for bus in 0..outline.kept {
            let (flow, turns) = (
                below.flow(simd, pass.sources, first + bus),
                &ahead(&pass.buses[bus]).turns,
            );
            let current = flow.disc.turned(simd, &turns[1], rounding);
            (self.centres[1 + bus], self.currents[1 + bus]) = (current.centre, current.radius);
            if let Some(terms) = pass.kept {
                let [residual @ .., _] = *ahead(&terms[bus]);
                self.add(
                    simd,
                    1 + bus,
                    &Discs::new(residual).turned(simd, &turns[0], rounding),
                );
            }
        }
        for (index, strand) in outline.strands.iter().map(ahead).enumerate() {
            if let Some(&later) = pass.places.get(index + AHEAD) {
                prefetch_one(pass.strands, later);
            }
            let mut own = Carried::new(&pass.strands[pass.places[index]]);
            for host in &strand.hosts {
                let flow = below.flow(simd, pass.sources, first + host.bus).disc;
                own.add(
                    simd,
                    &flow.turned(simd, &pass.buses[host.bus].turns[1], rounding),
                    host,
                );
            }
            self.add(simd, strand.ends[0], &own.ends[0]);
            self.add(simd, strand.ends[1], &own.ends[1]);
            self.strands[index] = own;
        }
    }

    #[inline(always)]
    fn add<S: Simd>(&mut self, simd: S, slot: usize, current: &Discs) {
        self.centres[slot].accumulate(current.centre.load(simd));
        self.currents[slot].accumulate(current.radius.load(simd));
    }

    /// Each e moves its own bus's current, and what all that adds to any e is at most its feedback
    /// times the largest. One more round then has each bus's own.
    #[inline(always)]
    pub fn solve<S: Simd>(&mut self, simd: S, pass: &Pass) {
        let (outline, kind, count) = (pass.outline, pass.sources.kind, 1 + pass.outline.kept);
        let (swing, scale) = (
            pass.sources.swing(simd, pass.mesh.root),
            pass.gain.scales[kind],
        );
        self.centres[pass.sweep.zero] = C32s::ZERO;
        pass.steps.solve(simd, &mut self.centres);
        self.radii[..count].copy_from_slice(&self.currents[..count]);
        self.radii[outline.bare_sweep.zero] = F32s::ZERO;
        outline.bare_sweep.bound(simd, &mut self.radii);

        let mut largest = F32::splat(simd, 0.0);
        for (bus, slot) in (0..outline.kept).zip(1..) {
            self.sizes[slot].store(size(self.centres[slot].load(simd)));
            largest = largest.max(fused(
                swing,
                pass.buses[bus].ratios[kind],
                self.most(simd, slot),
            ));
        }
        for (index, gain) in pass.gain.strands[..outline.strands.len()]
            .iter()
            .enumerate()
        {
            let moved = fused(swing, gain.ratio, self.most_in(simd, pass, index));
            largest = largest.max(moved);
        }
        largest *= scale * pass.sources.model.round_up() / (1.0 - scale * pass.gain.contraction);

        for (index, (strand, gain)) in outline.strands.iter().zip(&pass.gain.strands).enumerate() {
            let causes = [
                self.most(simd, strand.ends[0]),
                self.most(simd, strand.ends[1]),
                swing,
                largest,
            ];
            let added = self.strands[index].feed_back(simd, (strand, gain), causes);
            self.currents[strand.ends[0]].accumulate(added[0]);
            self.currents[strand.ends[1]].accumulate(added[1]);
        }
        (self.radii[0], self.fed_back) = (self.currents[0], F32s::ZERO);
        for (bus, slot) in (0..outline.kept).zip(1..) {
            let gain = &pass.buses[bus];
            let bound = fused(largest, gain.feedback, self.radii[slot].load(simd));
            let moved = fused(
                swing,
                gain.ratios[kind],
                self.sizes[slot].load(simd) + bound,
            );
            self.bounds[slot].store(bound);
            self.fed_back.accumulate(moved * (scale * gain.per_rise));
            self.radii[slot].store(fused(
                moved,
                scale * gain.per_rise,
                self.currents[slot].load(simd),
            ));
        }
        self.radii[pass.sweep.zero] = F32s::ZERO;
        match (pass.watched.is_empty(), pass.sources.group, pass.junctions) {
            (false, None, _) => self.bound_steady(simd, pass),
            (false, Some(_), Some(junctions)) => junctions.bound(simd, &mut self.radii),
            _ => pass.steps.bound(simd, &mut self.radii),
        }
        for (radius, bound) in self.radii[1..count].iter_mut().zip(&self.bounds[1..]) {
            radius.store(radius.load(simd).min(bound.load(simd)));
        }
    }

    /// The last round of M for what every blend has alike. In a street grid the plain M makes a
    /// current several times too large, so only rounding, which follows the steps, is left with it.
    #[inline(always)]
    fn bound_steady<S: Simd>(&mut self, simd: S, pass: &Pass) {
        let (model, outline) = (pass.sources.model, &pass.mesh.outline);
        let mut sharp = match outline.junctions {
            Some(_) => outline.bound_by(simd, pass.junctions, &self.radii[1..]),
            None => Vec::new(),
        };
        let doubts = Vec::from_iter(
            self.radii[1..=pass.outline.kept]
                .iter()
                .map(|it| it.0[DOUBT]),
        );
        let firm = Vec::from_iter(
            self.radii[1..=pass.outline.kept]
                .iter()
                .map(|it| it.0[FIRM]),
        );
        pass.steps.bound(simd, &mut self.radii);
        if sharp.is_empty() {
            sharp.extend(&self.radii[pass.sweep.first_terminal..][..pass.mesh.ratings.len()]);
        }
        let watched = pass.sources.tube.watchlist.ratings[pass.watched.clone()].iter();
        for (watched, loading) in watched
            .zip(&pass.gain.loadings)
            .take_while(|_| pass.sources.reads_doubts)
        {
            for (lane, currents) in [(DOUBT, &doubts), (FIRM, &firm)] {
                let own = &mut sharp[watched.terminal()].0[lane];
                if loading + *own > HEAVY {
                    *own = pass.mesh.sharpened(watched.terminal(), *own, currents);
                }
            }
        }
        for (radius, sharp) in self.radii[pass.sweep.first_terminal..]
            .iter_mut()
            .zip(sharp)
        {
            let (plain, noise) = (radius.load(simd), radius.0[NOISE]);
            // Each current's disc holds 0, so the plain M also bounds what rounds its centre.
            let rounded = plain * (2.0 * model.rounding);
            radius.store(fused(sharp.load(simd), model.round_up(), rounded).min(plain));
            radius.0[NOISE] = noise;
        }
    }

    /// Writes the steps of its rows' squared voltages. Returns the greatest |y_e|.
    #[inline(always)]
    pub fn steps<S: Simd>(&self, simd: S, pass: &Pass, steps: &mut [Span]) -> F32<S> {
        let (sources, mesh, mut most) = (pass.sources, pass.mesh, F32::splat(simd, 0.0));
        // All its rows have the same coefficients.
        let (row, steps) = (
            &sources.model.rows[mesh.rows.start],
            &mut steps[mesh.rows.clone()],
        );
        for bus in 0..pass.outline.kept {
            let own = match pass.kept {
                Some(terms) => unpack(simd, &terms[bus][3]),
                None => sources.loss_noise(simd, mesh.rows.start + bus),
            };
            let gain = sources.gain(mesh.rows.start + bus);
            let loss = sources.loss_with(simd, own, gain, mesh.root);
            steps[bus] = Sum::round(self.at(1 + bus)).advance(simd, (row, gain), loss);
            most = most.max(self.most(simd, 1 + bus));
        }
        for (index, (strand, gain)) in pass
            .outline
            .strands
            .iter()
            .zip(&pass.gain.strands)
            .enumerate()
        {
            let none = (F32::splat(simd, 0.0), F32::splat(simd, 0.0));
            let loss = sources.loss_with(simd, none, &gain.row, mesh.root);
            let ends = [self.at(strand.ends[0]), self.at(strand.ends[1])];
            let given = (strand, gain, &pass.strands[pass.places[index]]);
            let (step, own) = (
                self.strands[index].steps(simd, given, (row, ends, loss)),
                &mut steps[strand.buses.clone()],
            );
            match sources.is_by_cluster() {
                true => own[0] = step,
                false => own.fill(step),
            }
            most = most.max(self.most_in(simd, pass, index));
        }
        most
    }

    /// Writes the wanted currents, at their places in the watchlist.
    #[inline(always)]
    pub fn read<S: Simd>(&self, simd: S, pass: &Pass, flows: &mut [Discs]) {
        for place in pass.watched.clone() {
            let terminal = pass.sources.tube.watchlist.ratings[place].terminal();
            flows[place] = match &pass.outline.readings[terminal] {
                &Reading::Slot(slot) => self.at(slot),
                Reading::Strand(index, gauge) => {
                    let strand = &pass.outline.strands[*index];
                    let rise = self.most(simd, strand.ends[1]);
                    self.strands[*index].read(simd, gauge, &self.at(strand.across), rise)
                }
            };
        }
    }

    /// What reaches the root. Only forecast error keeps its box.
    #[inline(always)]
    pub fn passed<S: Simd>(&self, simd: S, pass: &Pass, below: &Below) -> Sum {
        let mut passed = Sum::round(self.at(pass.sweep.interface));
        if pass.sources.group.is_none() {
            for (own, boxed) in passed
                .half_widths
                .iter_mut()
                .zip(self.boxed(simd, pass, below))
            {
                for lane in [DOUBT, FIRM] {
                    own.0[lane] = own.0[lane].min(F32s::from(boxed).0[lane]);
                }
            }
        }
        passed
    }

    /// A box that holds it too, if every bus is kept. Each flow arrives nearly as it is, so the
    /// boxes add up, and only how it is turned on the way needs a disc. Otherwise a shortfall
    /// in P would count as one in Q, which moves the voltage behind a transformer far more.
    #[inline(always)]
    fn boxed<S: Simd>(&self, simd: S, pass: &Pass, below: &Below) -> [F32<S>; 2] {
        let (mesh, mut turned) = (pass.mesh, self.fed_back.load(simd));
        let (mut widths, mut radii) = ([F32::splat(simd, 0.0); 2], F32::splat(simd, 0.0));
        for (row, gain) in mesh.rows.clone().zip(pass.buses) {
            let (flow, turn) = (below.flow(simd, pass.sources, row), &gain.turns[1]);
            let radius = flow.disc.radius.load(simd);
            for (sum, own) in widths.iter_mut().zip(&flow.half_widths) {
                *sum += own.load(simd);
            }
            radii += radius;
            turned = fused(radius, (turn.centre - 1.0).l1_norm(), turned);
            turned = fused(flow.disc.most(simd), turn.radius, turned);
        }
        let rest = fused(turned, 1.0 + mesh.skew, radii * mesh.skew);
        let round_up = 1.0 + 2.0 * (2 * mesh.rows.len() + 16) as f32 * UNIT as f32;
        [(widths[0] + rest) * round_up, (widths[1] + rest) * round_up]
    }

    #[inline(always)]
    fn at(&self, slot: usize) -> Discs {
        Discs {
            centre: self.centres[slot],
            radius: self.radii[slot],
        }
    }

    /// The most of |y_e| so far, at the root or a kept bus.
    #[inline(always)]
    fn most<S: Simd>(&self, simd: S, slot: usize) -> F32<S> {
        self.sizes[slot].load(simd) + self.radii[slot].load(simd)
    }

    /// The same in a strand.
    #[inline(always)]
    fn most_in<S: Simd>(&self, simd: S, pass: &Pass, index: usize) -> F32<S> {
        let strand = &pass.outline.strands[index];
        let at_ends = [
            self.most(simd, strand.ends[0]),
            self.most(simd, strand.ends[1]),
        ];
        self.strands[index].most(simd, strand, at_ends)
    }
}
