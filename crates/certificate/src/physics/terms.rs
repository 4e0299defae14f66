//! Bounds each limit over the cells by a quadratic in the weights.
//!
//! At weights l, every limit holds if
//!
//! ```text
//! sum of l_k² g_k  +  sum over j < k of l_j l_k (g_j + g_k + c_jk)  <=  0
//! ```
//!
//! This file finds each vertex's g and each edge's c, for 16 vertices or edges at a time.

use grid::Complex;
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use super::model::{FORMULA_ROUNDING, Model};
use super::pull::Quadratics;
use super::skeleton::{Edge, Rank};
use super::tile::{LANES, turn, turn_complex};
use super::tube::Tube;
use super::widen;
use super::witness::{Witness, inside_band, larger, load_ends};

/// An edge's current is about this many times its voltage, for each unit of a bus's peak power.
/// Any positive value is sound.
const CURRENT_PER_VOLTAGE: f32 = 10.0;

/// One period's data, with the witnesses in the skeleton's order.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub model: &'a Model<'a>,
    pub tube: &'a Tube,
    pub witnesses: &'a [&'a Witness],
}

/// Working space. A *case* is a vertex or an edge.
#[derive(Clone, Debug)]
pub struct Terms {
    /// With a case in each lane: the bend a of each bus's current, and its response b.
    bend: Vec<C32s>,
    response: Vec<C32s>,
    /// With a case in each lane: what a bus's a loses for each unit of b*.
    feedback: Vec<C32s>,
    /// With a case in each lane: the mismatch, and then the tube's radius.
    radii: Vec<F32s>,
    /// For each block of limits and each edge, c without the tube's part.
    curvature: Vec<[F32s; LANES]>,
    /// For each rank and vertex, its edges' largest |b| for each quantity, then |a| for each bus.
    largest: [Vec<Vec<F32s>>; Rank::Pole as usize],
}

/// What an edge adds to the current that reaches the interface, and the tube's radius there.
pub type Arriving = (Complex, f64);

impl Terms {
    pub fn new(model: &Model) -> Self {
        let buses = vec![C32s::ZERO; model.bus_blocks() * LANES];
        Self {
            bend: buses.clone(),
            feedback: buses,
            response: vec![C32s::ZERO; model.sweep.slots],
            radii: vec![F32s::ZERO; model.sweep.slots],
            curvature: vec![[F32s::ZERO; LANES]; model.limit_blocks()],
            largest: Default::default(),
        }
    }

    /// Finds every vertex's g, and returns its tube's radius at the interface.
    #[inline(always)]
    pub fn vertices<S: Simd>(&mut self, simd: S, scene: Scene, out: &mut Quadratics) -> Vec<f64> {
        let Scene { model, tube, .. } = scene;
        for table in &mut self.largest {
            super::refill(table, scene.witnesses.len(), model.limit_blocks());
        }
        let mut at_interface = Vec::new();
        let mut tile = [F32s::ZERO; LANES];
        for (group, witnesses) in scene.witnesses.chunks(LANES).enumerate() {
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
                for (lane, witness) in witnesses.iter().enumerate() {
                    let g = &mut out.vertices[group * LANES + lane];
                    let x = load_ends(simd, &witness.quantities[block]);
                    let r = tile[lane].load(simd);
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

    /// Finds c for up to 16 edges, of which the first has the index `first`. Edges must come
    /// in order of rank.
    #[inline(always)]
    pub fn edges<S: Simd>(
        &mut self,
        simd: S,
        scene: Scene,
        (first, edges): (usize, &[Edge]),
        out: &mut Quadratics,
    ) -> Vec<Arriving> {
        let Scene { model, tube, .. } = scene;
        self.choose_bends(simd, scene, edges);
        self.measure(simd, scene, edges);
        tube.widen(simd, model, &mut self.radii);

        let mut tile = [F32s::ZERO; LANES];
        for block in 0..model.quantity_blocks() {
            turn(simd, &self.radii[block * LANES..], &mut tile);
            let (upper, low_block) = (
                tube.upper[block].load(simd),
                model.quantity_blocks() + block,
            );
            for (lane, edge) in edges.iter().enumerate() {
                let r = tile[lane].load(simd);
                let c = self.curvature[block][lane].load(simd) + upper * (r + r);
                out.record(simd, first + lane, edge, block, c);
                if let Some(lower) = tube.lower.get(block) {
                    let c = self.curvature[low_block][lane].load(simd)
                        + (lower.load(simd) * 2.0 + r) * r;
                    out.record(simd, first + lane, edge, low_block, c);
                }
            }
        }
        let (bend, radius) = (
            self.response[model.sweep.interface],
            self.radii[model.sweep.interface],
        );
        (0..edges.len())
            .map(|lane| (widen(bend.lane(lane)), f64::from(radius.0[lane])))
            .collect()
    }

    /// Chooses each bend a so that `v a* + b i*` nearly equals `Δv Δi*` at the edge's middle, and
    /// finds its response b. Any choice is sound.
    #[inline(always)]
    fn choose_bends<S: Simd>(&mut self, simd: S, scene: Scene, edges: &[Edge]) {
        let [mut bends, mut feedbacks] = [[C32s::ZERO; LANES]; 2];
        for block in 0..scene.model.bus_blocks() {
            for (lane, edge) in edges.iter().enumerate() {
                let [j, k] = [scene.witnesses[edge.ends[0]], scene.witnesses[edge.ends[1]]];
                let v = Span::new(simd, &j.quantities[block], &k.quantities[block]);
                let i = Span::new(simd, &j.currents[block], &k.currents[block]);
                let inverse = v.total * v.total.norm_sqr().recip();
                let product = i.change[0].mul_conj(v.change[0]) + i.change[1].mul_conj(v.change[1]);
                bends[lane].store(product * inverse * 2.0);
                feedbacks[lane].store(i.total * inverse);
            }
            turn_complex(simd, &bends, &mut self.bend[block * LANES..]);
            turn_complex(simd, &feedbacks, &mut self.feedback[block * LANES..]);
        }
        self.response[..self.bend.len()].copy_from_slice(&self.bend);
        scene.model.sweep.solve(simd, &mut self.response);
        for ((bend, feedback), slot) in self
            .bend
            .iter_mut()
            .zip(&self.feedback)
            .zip(&mut self.response)
        {
            bend.store(bend.load(simd) - feedback.load(simd).mul_conj(slot.load(simd)));
            *slot = *bend;
        }
        scene.model.sweep.solve(simd, &mut self.response);
    }

    /// Finds each edge's mismatch and curvature.
    #[inline(always)]
    fn measure<S: Simd>(&mut self, simd: S, scene: Scene, edges: &[Edge]) {
        let Scene { model, tube, .. } = scene;
        let [mut bends, mut responses] = [[C32s::ZERO; LANES]; 2];
        let mut mismatches = [F32s::ZERO; LANES];
        for block in 0..model.quantity_blocks() {
            let (is_bus, low_block) = (block < model.bus_blocks(), model.quantity_blocks() + block);
            turn_complex(simd, &self.response[block * LANES..], &mut responses);
            if is_bus {
                turn_complex(simd, &self.bend[block * LANES..], &mut bends);
            }
            for (lane, edge) in edges.iter().enumerate() {
                let [j, k] = [scene.witnesses[edge.ends[0]], scene.witnesses[edge.ends[1]]];
                let b = responses[lane].load(simd);
                let x = Span::new(simd, &j.quantities[block], &k.quantities[block]);
                let (stride, carried_b) =
                    (larger(x.change), self.carry(simd, edge, block, b.norm()));
                let [up, down] = curvatures(simd, scene, edge, block, x.change, b);
                self.curvature[block][lane].store(up + b.norm_sqr() * 0.5 + stride * carried_b);
                if !is_bus {
                    continue;
                }
                self.curvature[low_block][lane].store(down + stride * carried_b);

                let a = bends[lane].load(simd);
                let i = Span::new(simd, &j.currents[block], &k.currents[block]);
                let products = [
                    x.change[0].mul_conj(i.change[0]),
                    x.change[1].mul_conj(i.change[1]),
                ];
                let cubic = cubic_mismatch(simd, scene, edge, block, products, [a, b]);
                let carried_a = self.carry(simd, edge, low_block, a.norm());
                let carried = (stride * carried_a + larger(i.change) * carried_b) * 0.5;
                let balance = tube.peak[block].load(simd) * CURRENT_PER_VOLTAGE + f32::MIN_POSITIVE;
                let quartic = (b.norm_sqr() * balance + a.norm_sqr() / balance) * 0.25;
                let power = cubic + carried + quartic + inside_band(x.change, i.change);
                let noise = a.norm() * (2.0 * model.rounding);
                mismatches[lane].store(power * tube.per_power[block].load(simd) + noise);
            }
            if is_bus {
                turn(simd, &mismatches, &mut self.radii[block * LANES..]);
            }
        }
    }

    /// Leaves an edge's size at both its ends, and returns the largest that edges of a lower rank
    /// left at its first end.
    #[inline(always)]
    fn carry<S: Simd>(&mut self, simd: S, edge: &Edge, block: usize, size: F32<S>) -> F32<S> {
        let (lower, rest) = self.largest.split_at_mut(edge.rank as usize);
        if let Some(own) = rest.first_mut() {
            for end in edge.ends {
                let largest = &mut own[end][block];
                largest.store(size.max(largest.load(simd)));
            }
        }
        let mut carried = F32::splat(simd, 0.0);
        if edge.joins_ranks() {
            for table in lower {
                carried = carried.max(table[edge.ends[0]][block].load(simd));
            }
        }
        carried
    }
}

/// A value at an edge's two vertices.
struct Span<S: Simd> {
    /// From one vertex to the other, at each end of the band.
    change: [C32<S>; 2],
    /// Four times the mean.
    total: C32<S>,
}

impl<S: Simd> Span<S> {
    #[inline(always)]
    fn new(simd: S, from: &[C32s; 2], to: &[C32s; 2]) -> Self {
        let (from, to) = (load_ends(simd, from), load_ends(simd, to));
        Self {
            change: [to[0] - from[0], to[1] - from[1]],
            total: (from[0] + to[0]) + (from[1] + to[1]),
        }
    }
}

/// The most and minus the least of `2 Re(x* b) - |Δx|²`, over the vertices around an edge.
#[inline(always)]
fn curvatures<S: Simd>(
    simd: S,
    scene: Scene,
    edge: &Edge,
    block: usize,
    change: [C32<S>; 2],
    b: C32<S>,
) -> [F32<S>; 2] {
    let (twice, chords) = (b + b, [change[0].norm_sqr(), change[1].norm_sqr()]);
    let (mut most, mut least) = (F32::splat(simd, f32::MIN), F32::splat(simd, f32::MAX));
    for &vertex in &edge.around {
        let x = load_ends(simd, &scene.witnesses[vertex].quantities[block]);
        let ends = [x[0].dot(twice) - chords[0], x[1].dot(twice) - chords[1]];
        most = most.max(ends[0].max(ends[1]));
        least = least.min(ends[0].min(ends[1]));
    }
    [most, -least]
}

/// The most of `|Δv Δi* - v a* - b i*|`, over the vertices around an edge.
#[inline(always)]
fn cubic_mismatch<S: Simd>(
    simd: S,
    scene: Scene,
    edge: &Edge,
    block: usize,
    products: [C32<S>; 2],
    [a, b]: [C32<S>; 2],
) -> F32<S> {
    let mut most = F32::splat(simd, 0.0);
    for &vertex in &edge.around {
        let v = load_ends(simd, &scene.witnesses[vertex].quantities[block]);
        let i = load_ends(simd, &scene.witnesses[vertex].currents[block]);
        for end in 0..2 {
            most = most.max((products[end] - v[end].mul_conj(a) - b.mul_conj(i[end])).norm_sqr());
        }
    }
    most.sqrt()
}
