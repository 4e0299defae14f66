//! Bounds each limit over the cells by a quadratic in the weights.
//!
//! At weights l, every limit holds if
//!
//! ```text
//! sum of l_k² g_k  +  sum over j < k of l_j l_k (g_j + g_k + c_jk)  <=  0
//! ```
//!
//! This file finds each vertex's g and each edge's c, 16 at a time. Some of an edge's terms depend
//! on the other vertices of its cells. `near` bounds those vertex by vertex, for the edges that
//! shape the region. The poles' *far* edges use the range of all witnesses, at a third of the cost.

use grid::Complex;
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use super::model::{FORMULA_ROUNDING, Model};
use super::pull::Quadratics;
use super::range::Range;
use super::skeleton::{Edge, Rank};
use super::tile::{LANES, turn, turn_complex};
use super::tube::Tube;
use super::witness::{Witness, inside_band, larger, load_ends};

/// An edge's current is about this many times its voltage, for each unit of a bus's largest
/// current. Any positive value is sound.
const CURRENT_PER_VOLTAGE: f32 = 10.0;

/// One period's data, with the witnesses in the skeleton's order.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub model: &'a Model<'a>,
    pub range: &'a Range,
    pub tube: &'a Tube,
    pub witnesses: &'a [&'a Witness],
}

/// Working space, with a vertex or an edge in each lane.
#[derive(Clone, Debug)]
pub struct Terms {
    /// The bend a of each bus's current, and then its response b.
    pub(super) response: Vec<C32s>,
    /// Each bus's mismatch as a current, and then the tube's radii.
    pub(super) radii: Vec<F32s>,
    /// For each limit, `g_j + g_k + c_jk` so far.
    pub(super) sums: Vec<F32s>,
    /// For `near`: a copy of the bends, and what each loses for a unit of b*.
    pub(super) bends: Vec<C32s>,
    pub(super) feedback: Vec<C32s>,
    /// For each vertex, the largest bends of its edges on the rim, and of its other edges in faces.
    pub(super) at_vertices: [Vec<Largest>; 2],
    /// The largest bends of all near edges.
    pub(super) largest: Largest,
}

/// In blocks: the largest |a| for each bus, and |b| for each quantity.
#[derive(Clone, Debug)]
pub struct Largest {
    pub bends: Vec<F32s>,
    pub responses: Vec<F32s>,
}

impl Largest {
    fn new(model: &Model) -> Self {
        Self {
            bends: vec![F32s::ZERO; model.bus_blocks()],
            responses: vec![F32s::ZERO; model.quantity_blocks()],
        }
    }

    fn clear(&mut self) {
        self.bends.fill(F32s::ZERO);
        self.responses.fill(F32s::ZERO);
    }
}

/// What an edge adds to the current that reaches the interface, and the tube's radius there.
pub type Arriving = (Complex, f64);

impl Terms {
    pub fn new(model: &Model) -> Self {
        Self {
            response: vec![C32s::ZERO; model.sweep.slots],
            radii: vec![F32s::ZERO; model.sweep.slots],
            sums: vec![F32s::ZERO; model.limit_blocks() * LANES],
            bends: vec![C32s::ZERO; model.bus_blocks() * LANES],
            feedback: vec![C32s::ZERO; model.bus_blocks() * LANES],
            at_vertices: Default::default(),
            largest: Largest::new(model),
        }
    }

    /// Finds every vertex's g, and returns its tube's radius at the interface.
    #[inline(always)]
    pub fn vertices<S: Simd>(&mut self, simd: S, scene: Scene, out: &mut Quadratics) -> Vec<f64> {
        let Scene { model, tube, .. } = scene;
        self.largest.clear();
        for table in &mut self.at_vertices {
            table.resize_with(scene.witnesses.len(), || Largest::new(model));
            table.iter_mut().for_each(Largest::clear);
        }
        let mut at_interface = Vec::new();
        let mut tile = [F32s::ZERO; LANES];
        for (witnesses, tables) in scene
            .witnesses
            .chunks(LANES)
            .zip(out.vertices.chunks_mut(LANES))
        {
            for (block, per_power) in tube.per_power.iter().enumerate() {
                for (row, witness) in tile.iter_mut().zip(witnesses) {
                    row.store(witness.mismatch[block].load(simd) * per_power.load(simd));
                }
                turn(simd, &tile, &mut self.radii[block * LANES..]);
            }
            tube.widen(simd, model, &mut self.radii);
            let radii = &self.radii[model.sweep.interface].0[..witnesses.len()];
            at_interface.extend(radii.iter().map(|&radius| f64::from(radius)));

            for block in 0..model.quantity_blocks() {
                turn(simd, &self.radii[block * LANES..], &mut tile);
                let upper = tube.upper[block].load(simd);
                for ((witness, g), r) in witnesses.iter().zip(&mut *tables).zip(&tile) {
                    let (x, r) = (load_ends(simd, &witness.quantities[block]), r.load(simd));
                    let squares = [x[0].norm_sqr(), x[1].norm_sqr()];
                    let most = squares[0].max(squares[1]) * (1.0 + FORMULA_ROUNDING);
                    g[block].store(most + upper * (r + r - upper));
                    if let Some(lower) = tube.lower.get(block) {
                        let lower = lower.load(simd);
                        let least = squares[0].min(squares[1]) - (x[1] - x[0]).norm_sqr() * 0.25;
                        let needed = lower * lower + (lower + r) * (r + r);
                        g[model.quantity_blocks() + block].store(needed - least);
                    }
                }
            }
        }
        at_interface
    }

    /// Finds c for up to 16 edges that are all near, or all far. The first has the index `first`.
    /// Edges must come in order of rank.
    #[inline(always)]
    pub fn edges<S: Simd>(
        &mut self,
        simd: S,
        scene: Scene,
        (first, edges): (usize, &[Edge]),
        out: &mut Quadratics,
    ) -> Vec<Arriving> {
        let Scene { model, tube, .. } = scene;
        if edges[0].is_near() {
            self.near(simd, scene, edges, &out.vertices);
            tube.widen_tightly(simd, model, &mut self.radii);
        } else {
            self.far_ends(simd, scene, edges, &out.vertices);
            model.sweep.solve(simd, &mut self.response);
            self.far_responses(simd, scene);
            tube.widen(simd, model, &mut self.radii);
        }

        let (uppers, lowers) = self.sums.split_at_mut(model.quantity_blocks() * LANES);
        for (sums, (radii, upper)) in blocks_mut(uppers).zip(blocks(&self.radii).zip(&tube.upper)) {
            for lane in 0..LANES {
                sums[lane].accumulate(radii[lane].load(simd) * (2.0 * upper.0[lane]));
            }
        }
        for (sums, (radii, lower)) in blocks_mut(lowers).zip(blocks(&self.radii).zip(&tube.lower)) {
            for lane in 0..LANES {
                let r = radii[lane].load(simd);
                sums[lane].accumulate((r + 2.0 * lower.0[lane]) * r);
            }
        }
        out.record(simd, (first, edges), &mut self.sums);

        let (bend, radius) = (
            self.response[model.sweep.interface],
            self.radii[model.sweep.interface],
        );
        (0..edges.len())
            .map(|lane| (super::widen(bend.lane(lane)), f64::from(radius.0[lane])))
            .collect()
    }

    /// Chooses the bends of far edges, and finds the terms that don't need their response.
    /// Each bend has `v a* = Δv Δi*` at the middle of the band and of the voltage's range.
    #[inline(always)]
    fn far_ends<S: Simd>(&mut self, simd: S, scene: Scene, edges: &[Edge], g: &[Vec<F32s>]) {
        let Scene {
            model, range, tube, ..
        } = scene;
        let mut bends = [C32s::ZERO; LANES];
        let [mut uppers, mut lowers, mut mismatches] = [[F32s::ZERO; LANES]; 3];
        for block in 0..model.quantity_blocks() {
            let (is_bus, low_block) = (block < model.bus_blocks(), model.quantity_blocks() + block);
            let middle = range.middle[block].load(simd);
            let per_voltage = middle * (middle.norm_sqr().recip() * 0.5);
            let radius = range.half_width[block].load(simd).norm();
            for (lane, edge) in edges.iter().enumerate() {
                let [j, k] = edge.ends;
                let (from, to) = (scene.witnesses[j], scene.witnesses[k]);
                let x = change(simd, &from.quantities[block], &to.quantities[block]);
                let chords = [x[0].norm_sqr(), x[1].norm_sqr()];
                let longer = chords[0].max(chords[1]);
                let share = f32::from(edge.lower_rank < Rank::Pole);
                let carried_b = self.largest.responses[block].load(simd) * share;
                let stride = longer.sqrt();
                let ends = g[j][block].load(simd) + g[k][block].load(simd);
                uppers[lane].store(stride.mul_add(carried_b, ends - chords[0].min(chords[1])));
                if !is_bus {
                    continue;
                }
                let ends = g[j][low_block].load(simd) + g[k][low_block].load(simd);
                lowers[lane].store(stride.mul_add(carried_b, ends + longer));

                let i = change(simd, &from.currents[block], &to.currents[block]);
                let products = [i[0].mul_conj(x[0]), i[1].mul_conj(x[1])];
                let a = (products[0] + products[1]) * per_voltage;
                let (size, carried_a) = (a.norm(), self.largest.bends[block].load(simd) * share);
                let between_ends = (products[0] - products[1]).norm() * 0.5 + inside_band(x, i);
                let carried = (stride * carried_a + larger(i) * carried_b) * 0.5;
                let quartic = a.norm_sqr() * 0.25 / balance(range.current[block].load(simd));
                let power = size * radius + between_ends + carried + quartic;
                bends[lane].store(a);
                mismatches[lane].store(
                    power * tube.per_power[block].load(simd) + size * (2.0 * model.rounding),
                );
            }
            turn(simd, &uppers, &mut self.sums[block * LANES..]);
            if is_bus {
                turn(simd, &lowers, &mut self.sums[low_block * LANES..]);
                turn(simd, &mismatches, &mut self.radii[block * LANES..]);
                turn_complex(simd, &bends, &mut self.response[block * LANES..]);
            }
        }
    }

    /// Adds the terms in b, for any witness within the range.
    #[inline(always)]
    fn far_responses<S: Simd>(&mut self, simd: S, scene: Scene) {
        let Scene {
            model, range, tube, ..
        } = scene;
        let (uppers, lowers) = self.sums.split_at_mut(model.quantity_blocks() * LANES);
        let mut buses = blocks_mut(lowers).zip(blocks_mut(&mut self.radii));
        for (block, (uppers, responses)) in
            blocks_mut(uppers).zip(blocks(&self.response)).enumerate()
        {
            let (middle, half_width) = (range.middle[block], range.half_width[block]);
            let mut bus = buses.next();
            for lane in 0..LANES {
                let b = responses[lane].load(simd);
                let signed = b.dot(C32::splat(simd, middle.lane(lane) * 2.0));
                let unsigned = C32::new(b.re.abs(), b.im.abs())
                    .dot(C32::splat(simd, half_width.lane(lane) * 2.0));
                uppers[lane].accumulate(b.norm_sqr().mul_add(0.5, unsigned + signed));
                if let Some((lowers, radii)) = &mut bus {
                    lowers[lane].accumulate(unsigned - signed);
                    let current = F32::splat(simd, range.current[block].0[lane]);
                    let power = b.norm() * current + b.norm_sqr() * balance(current) * 0.25;
                    radii[lane].accumulate(power * tube.per_power[block].0[lane]);
                }
            }
        }
    }
}

/// From one witness to another, at each end of the band.
#[inline(always)]
pub fn change<S: Simd>(simd: S, from: &[C32s; 2], to: &[C32s; 2]) -> [C32<S>; 2] {
    let (from, to) = (load_ends(simd, from), load_ends(simd, to));
    [to[0] - from[0], to[1] - from[1]]
}

/// The η in `|a b| <= (η |b|² + |a|² / η) / 2`, which splits the quartic term between its edges.
#[inline(always)]
pub fn balance<S: Simd>(largest_current: F32<S>) -> F32<S> {
    largest_current.mul_add(CURRENT_PER_VOLTAGE, 1e-20)
}

#[inline(always)]
fn blocks<T>(slots: &[T]) -> impl Iterator<Item = &[T; LANES]> {
    slots.as_chunks().0.iter()
}

#[inline(always)]
fn blocks_mut<T>(slots: &mut [T]) -> impl Iterator<Item = &mut [T; LANES]> {
    slots.as_chunks_mut().0.iter_mut()
}
