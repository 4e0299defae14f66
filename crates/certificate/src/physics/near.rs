//! The terms of near edges, bounded at each of the few vertices around them.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use super::skeleton::{Edge, Rank};
use super::terms::{Scene, Terms, balance, change};
use super::tile::{LANES, turn, turn_complex};
use super::witness::{inside_band, larger, load_ends};

/// Each round leaves about a tenth of the mismatch at an edge's middle.
const BEND_ROUNDS: usize = 2;

impl Terms {
    /// Finds the edges' responses, their mismatches, and their sums without the tube.
    #[inline(always)]
    pub(super) fn near<S: Simd>(&mut self, simd: S, scene: Scene, edges: &[Edge], g: &[Vec<F32s>]) {
        self.response.fill(C32s::ZERO);
        for _ in 0..crate::physics::knob("BR", BEND_ROUNDS as f32) as usize {
            self.improve_bends(simd, scene, edges);
            self.response[..self.bends.len()].copy_from_slice(&self.bends);
            scene.model.sweep.solve(simd, &mut self.response);
        }
        self.measure(simd, scene, edges, g);
    }

    /// Solves `v a* + b i* = Δv Δi*` for a at each edge's middle, with the last b. Any a is sound.
    #[inline(always)]
    fn improve_bends<S: Simd>(&mut self, simd: S, scene: Scene, edges: &[Edge]) {
        let mut tile = [C32s::ZERO; LANES];
        for block in 0..scene.model.bus_blocks() {
            turn_complex(simd, &self.response[block * LANES..], &mut tile);
            for (slot, edge) in tile.iter_mut().zip(edges) {
                let (from, to) = (scene.witnesses[edge.ends[0]], scene.witnesses[edge.ends[1]]);
                let (voltages, currents) = (
                    [&from.quantities[block], &to.quantities[block]],
                    [&from.currents[block], &to.currents[block]],
                );
                let (v, i) = (change(simd, voltages[0], voltages[1]), change(simd, currents[0], currents[1]));
                let product = (i[0].mul_conj(v[0]) + i[1].mul_conj(v[1])) * 0.5;
                let left = product - mean(simd, currents).mul_conj(slot.load(simd));
                slot.store(left / mean(simd, voltages).conj());
            }
            turn_complex(simd, &tile, &mut self.bends[block * LANES..]);
        }
    }

    #[inline(always)]
    fn measure<S: Simd>(&mut self, simd: S, scene: Scene, edges: &[Edge], g: &[Vec<F32s>]) {
        let Scene { model, range, tube, .. } = scene;
        let [mut bends, mut responses] = [[C32s::ZERO; LANES]; 2];
        let [mut uppers, mut lowers, mut mismatches] = [[F32s::ZERO; LANES]; 3];
        let [of_rim, of_near] = &mut self.largest;
        for block in 0..model.quantity_blocks() {
            let (is_bus, low_block) = (block < model.bus_blocks(), model.quantity_blocks() + block);
            turn_complex(simd, &self.response[block * LANES..], &mut responses);
            if is_bus {
                turn_complex(simd, &self.bends[block * LANES..], &mut bends);
            }
            for (lane, edge) in edges.iter().enumerate() {
                let [j, k] = edge.ends;
                let (from, to) = (scene.witnesses[j], scene.witnesses[k]);
                let (x, b) = (change(simd, &from.quantities[block], &to.quantities[block]), responses[lane].load(simd));
                let stride = larger(x);
                let carried_b = carry(edge, b.norm(), &mut of_rim.responses[block], &mut of_near.responses[block]);
                let [up, down] = curvatures(simd, scene, edge, block, x, b);
                let ends = g[j][block].load(simd) + g[k][block].load(simd);
                uppers[lane].store(ends + up + b.norm_sqr() * 0.5 + stride * carried_b);
                if !is_bus {
                    continue;
                }
                let ends = g[j][low_block].load(simd) + g[k][low_block].load(simd);
                lowers[lane].store(ends + down + stride * carried_b);

                let (i, a) = (change(simd, &from.currents[block], &to.currents[block]), bends[lane].load(simd));
                let products = [x[0].mul_conj(i[0]), x[1].mul_conj(i[1])];
                let cubic = cubic_mismatch(simd, scene, edge, block, products, [a, b]);
                let carried_a = carry(edge, a.norm(), &mut of_rim.bends[block], &mut of_near.bends[block]);
                let carried = (stride * carried_a + larger(i) * carried_b) * 0.5;
                let balance = balance(range.current[block].load(simd));
                let quartic = (b.norm_sqr() * balance + a.norm_sqr() / balance) * 0.25;
                let power = cubic + carried + quartic + inside_band(x, i);
                let noise = a.norm() * (2.0 * model.rounding);
                mismatches[lane].store(power * tube.per_power[block].load(simd) + noise);
            }
            turn(simd, &uppers, &mut self.sums[block * LANES..]);
            if is_bus {
                turn(simd, &lowers, &mut self.sums[low_block * LANES..]);
                turn(simd, &mismatches, &mut self.radii[block * LANES..]);
            }
        }
    }
}

/// Enters an edge's size among the largest. Returns what it carries for the rim's edges.
#[inline(always)]
fn carry<S: Simd>(edge: &Edge, size: F32<S>, of_rim: &mut F32s, of_near: &mut F32s) -> F32<S> {
    let simd = size.simd;
    of_near.store(size.max(of_near.load(simd)));
    if edge.rank == Rank::Rim {
        of_rim.store(size.max(of_rim.load(simd)));
        return F32::splat(simd, 0.0);
    }
    of_rim.load(simd)
}

/// Over two witnesses and both ends of the band.
#[inline(always)]
fn mean<S: Simd>(simd: S, [one, other]: [&[C32s; 2]; 2]) -> C32<S> {
    let (one, other) = (load_ends(simd, one), load_ends(simd, other));
    (one[0] + one[1] + other[0] + other[1]) * 0.25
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
