//! The terms of near edges, bounded at each of the few vertices around them.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use super::skeleton::Edge;
use super::terms::{Largest, Scene, Terms, balance, change};
use super::tile::{LANES, turn, turn_complex};
use super::witness::{inside_band, larger, load_ends};

impl Terms {
    /// Finds the edges' responses, their mismatches, and their sums without the tube.
    #[inline(always)]
    pub(super) fn near<S: Simd>(&mut self, simd: S, scene: Scene, edges: &[Edge], g: &[Vec<F32s>]) {
        self.choose_bends(simd, scene, edges);
        self.measure(simd, scene, edges, g);
    }

    /// Makes `v a* + b i*` nearly equal `Δv Δi*` at each edge's middle. Any a is sound.
    #[inline(always)]
    fn choose_bends<S: Simd>(&mut self, simd: S, scene: Scene, edges: &[Edge]) {
        let [mut bends, mut feedbacks] = [[C32s::ZERO; LANES]; 2];
        for block in 0..scene.model.bus_blocks() {
            for (lane, edge) in edges.iter().enumerate() {
                let (from, to) = (scene.witnesses[edge.ends[0]], scene.witnesses[edge.ends[1]]);
                let voltages = [&from.quantities[block], &to.quantities[block]];
                let currents = [&from.currents[block], &to.currents[block]];
                let (v, i) = (
                    change(simd, voltages[0], voltages[1]),
                    change(simd, currents[0], currents[1]),
                );
                let total = total(simd, voltages);
                let inverse = total * total.norm_sqr().recip();
                bends[lane].store((i[0].mul_conj(v[0]) + i[1].mul_conj(v[1])) * inverse * 2.0);
                feedbacks[lane].store(self::total(simd, currents) * inverse);
            }
            turn_complex(simd, &bends, &mut self.bends[block * LANES..]);
            turn_complex(simd, &feedbacks, &mut self.feedback[block * LANES..]);
        }
        self.response[..self.bends.len()].copy_from_slice(&self.bends);
        scene.model.sweep.solve(simd, &mut self.response);
        for ((bend, feedback), slot) in self
            .bends
            .iter_mut()
            .zip(&self.feedback)
            .zip(&mut self.response)
        {
            bend.store(bend.load(simd) - feedback.load(simd).mul_conj(slot.load(simd)));
            *slot = *bend;
        }
        scene.model.sweep.solve(simd, &mut self.response);
    }

    #[inline(always)]
    fn measure<S: Simd>(&mut self, simd: S, scene: Scene, edges: &[Edge], g: &[Vec<F32s>]) {
        let Scene {
            model, range, tube, ..
        } = scene;
        let [mut bends, mut responses] = [[C32s::ZERO; LANES]; 2];
        let [mut uppers, mut lowers, mut mismatches] = [[F32s::ZERO; LANES]; 3];
        for block in 0..model.quantity_blocks() {
            let (is_bus, low_block) = (block < model.bus_blocks(), model.quantity_blocks() + block);
            turn_complex(simd, &self.response[block * LANES..], &mut responses);
            if is_bus {
                turn_complex(simd, &self.bends[block * LANES..], &mut bends);
            }
            for (lane, edge) in edges.iter().enumerate() {
                let [j, k] = edge.ends;
                let (from, to) = (scene.witnesses[j], scene.witnesses[k]);
                let (x, b) = (
                    change(simd, &from.quantities[block], &to.quantities[block]),
                    responses[lane].load(simd),
                );
                let stride = larger(x);
                let carried_b = self.carry(
                    edge,
                    b.norm(),
                    #[inline(always)]
                    |largest| &mut largest.responses[block],
                );
                let [up, down] = curvatures(simd, scene, edge, block, x, b);
                let ends = g[j][block].load(simd) + g[k][block].load(simd);
                uppers[lane].store(ends + up + b.norm_sqr() * 0.5 + stride * carried_b);
                if !is_bus {
                    continue;
                }
                let ends = g[j][low_block].load(simd) + g[k][low_block].load(simd);
                lowers[lane].store(ends + down + stride * carried_b);

                let (i, a) = (
                    change(simd, &from.currents[block], &to.currents[block]),
                    bends[lane].load(simd),
                );
                let products = [x[0].mul_conj(i[0]), x[1].mul_conj(i[1])];
                let cubic = cubic_mismatch(simd, scene, edge, block, products, [a, b]);
                let carried_a = self.carry(
                    edge,
                    a.norm(),
                    #[inline(always)]
                    |largest| &mut largest.bends[block],
                );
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

    /// Enters an edge's size among the largest. Returns the largest that edges of a lower rank have
    /// at its first end, which it carries.
    #[inline(always)]
    fn carry<S: Simd>(
        &mut self,
        edge: &Edge,
        size: F32<S>,
        entry: impl Fn(&mut Largest) -> &mut F32s,
    ) -> F32<S> {
        let simd = size.simd;
        raise(entry(&mut self.largest), size);
        let (lower, rest) = self.at_vertices.split_at_mut(edge.rank as usize);
        if let Some(own) = rest.first_mut() {
            raise(entry(&mut own[edge.ends[0]]), size);
            raise(entry(&mut own[edge.ends[1]]), size);
        }
        let mut carried = F32::splat(simd, 0.0);
        for table in lower.iter_mut().skip(edge.lower_rank as usize) {
            carried = carried.max(entry(&mut table[edge.ends[0]]).load(simd));
        }
        carried
    }
}

#[inline(always)]
fn raise<S: Simd>(most: &mut F32s, value: F32<S>) {
    most.store(value.max(most.load(value.simd)));
}

/// Over two witnesses and both ends of the band.
#[inline(always)]
fn total<S: Simd>(simd: S, [one, other]: [&[C32s; 2]; 2]) -> C32<S> {
    let (one, other) = (load_ends(simd, one), load_ends(simd, other));
    (one[0] + one[1]) + (other[0] + other[1])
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
