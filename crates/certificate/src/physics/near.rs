//! The terms of near edges, bounded at each of the few vertices around them.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use super::skeleton::{Edge, Rank};
use super::terms::{Found, Largest, Scene, Terms, change};
use super::tile::{LANES, STRIP, strips, turn_complex};
use super::witness::{inside_band, larger, load_ends};

/// One of a witness's values at both ends of the band, in blocks.
type Values<'a> = &'a [[C32s; 2]];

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
        let [mut bends, mut feedbacks] = [[[C32s::ZERO; LANES]; STRIP]; 2];
        for strip in strips(scene.stage.bus_blocks()) {
            for (lane, edge) in edges.iter().enumerate() {
                let (from, to) = (scene.witnesses[edge.ends[0]], scene.witnesses[edge.ends[1]]);
                for (place, block) in (0..STRIP).zip(strip.clone()) {
                    let voltages = [&from.quantities[block], &to.quantities[block]];
                    let currents = [&from.currents[block], &to.currents[block]];
                    let (v, i) = (
                        change(simd, voltages[0], voltages[1]),
                        change(simd, currents[0], currents[1]),
                    );
                    let voltage = total(simd, voltages);
                    let inverse = voltage * voltage.norm_sqr().recip();
                    bends[place][lane]
                        .store((i[0].mul_conj(v[0]) + i[1].mul_conj(v[1])) * inverse * 2.0);
                    feedbacks[place][lane].store(total(simd, currents) * inverse);
                }
            }
            for (place, block) in strip.enumerate() {
                turn_complex(simd, &bends[place], &mut self.bends[block * LANES..]);
                turn_complex(simd, &feedbacks[place], &mut self.feedback[block * LANES..]);
            }
        }
        self.response[..self.bends.len()].copy_from_slice(&self.bends);
        scene.stage.sweep.solve(simd, &mut self.response);
        for ((bend, feedback), slot) in self
            .bends
            .iter_mut()
            .zip(&self.feedback)
            .zip(&mut self.response)
        {
            bend.store(bend.load(simd) - feedback.load(simd).mul_conj(slot.load(simd)));
            *slot = *bend;
        }
        scene.stage.sweep.solve(simd, &mut self.response);
    }

    #[inline(always)]
    fn measure<S: Simd>(&mut self, simd: S, scene: Scene, edges: &[Edge], g: &[Vec<F32s>]) {
        let Scene {
            stage, range, tube, ..
        } = scene;
        let (buses, lows) = (stage.bus_blocks(), stage.quantity_blocks());
        let [mut bends, mut responses] = [[[C32s::ZERO; LANES]; STRIP]; 2];
        let mut found = Found::default();
        let values = |&vertex: &usize| {
            [
                &scene.witnesses[vertex].quantities[..],
                &scene.witnesses[vertex].currents[..],
            ]
        };
        let arounds: Vec<Vec<[Values; 2]>> = edges
            .iter()
            .map(|edge| edge.around.iter().map(values).collect())
            .collect();
        for strip in strips(lows) {
            for (place, block) in strip.clone().enumerate() {
                turn_complex(simd, &self.response[block * LANES..], &mut responses[place]);
                if block < buses {
                    turn_complex(simd, &self.bends[block * LANES..], &mut bends[place]);
                }
            }
            for (lane, (edge, around)) in edges.iter().zip(&arounds).enumerate() {
                let [j, k] = edge.ends;
                let (from, to, g_from, g_to) = (values(&j), values(&k), &g[j][..], &g[k][..]);
                let mut sizes = Sizes::new(
                    edge,
                    &mut self.largest[usize::from(edge.spoke().is_some())],
                    &mut self.at_vertices,
                );
                for (place, block) in (0..STRIP).zip(strip.clone()) {
                    let (x, b) = (
                        change(simd, &from[0][block], &to[0][block]),
                        responses[place][lane].load(simd),
                    );
                    let (stride, carried_b) = (larger(x), sizes.exchange(block, b.norm()));
                    let [up, down] = curvatures(simd, around, block, x, b);
                    let ends = g_from[block].load(simd) + g_to[block].load(simd);
                    found.uppers[place][lane]
                        .store(ends + up + b.norm_sqr() * 0.5 + stride * carried_b);
                    if block >= buses {
                        continue;
                    }
                    let ends = g_from[lows + block].load(simd) + g_to[lows + block].load(simd);
                    found.lowers[place][lane].store(ends + down + stride * carried_b);

                    let (i, a) = (
                        change(simd, &from[1][block], &to[1][block]),
                        bends[place][lane].load(simd),
                    );
                    let products = [x[0].mul_conj(i[0]), x[1].mul_conj(i[1])];
                    let cubic = cubic_mismatch(simd, around, block, products, [a, b]);
                    let carried_a = sizes.exchange(lows + block, a.norm());
                    let carried = (stride * carried_a + larger(i) * carried_b) * 0.5;
                    let [per_a, per_b] = &range.quartic[block];
                    let quartic = a.norm_sqr() * per_a.load(simd) + b.norm_sqr() * per_b.load(simd);
                    let power = cubic + carried + quartic + inside_band(x, i);
                    let noise = a.norm() * (2.0 * stage.rounding);
                    found.mismatches[place][lane]
                        .store(power * tube.per_power[block].load(simd) + noise);
                }
            }
            self.take(simd, stage, strip, &found);
        }
    }
}

/// The records of largest bends that one edge adds to, and those that it carries.
struct Sizes<'a> {
    raised: [Option<&'a mut [F32s]>; 3],
    carried: [Option<&'a [F32s]>; 2],
}

impl<'a> Sizes<'a> {
    #[inline(always)]
    fn new(edge: &Edge, of_all: &'a mut Largest, at_vertices: &'a mut [[Largest; 2]]) -> Self {
        let [first, second] = at_vertices
            .get_disjoint_mut(edge.ends)
            .expect("an edge has two ends");
        let ([on_rim, in_faces], of_all) = (first, Some(&mut of_all[..]));
        let (raised, carried) = match (edge.lower_rank, edge.rank) {
            (Rank::Rim, Rank::Rim) => (
                [of_all, Some(&mut on_rim[..]), Some(&mut second[0][..])],
                [None; 2],
            ),
            (Rank::Rim, Rank::Inner) => (
                [of_all, Some(&mut in_faces[..]), None],
                [Some(&on_rim[..]), None],
            ),
            (Rank::Rim, _) => (
                [of_all, None, None],
                [Some(&on_rim[..]), Some(&in_faces[..])],
            ),
            _ => ([of_all, None, None], [None; 2]),
        };
        Self { raised, carried }
    }

    /// Enters the edge's own size. Returns the largest that edges of a lower rank have at its first end.
    #[inline(always)]
    fn exchange<S: Simd>(&mut self, block: usize, size: F32<S>) -> F32<S> {
        let mut most = F32::splat(size.simd, 0.0);
        for record in self.raised.iter_mut().flatten() {
            let raised = size.max(record[block].load(size.simd));
            record[block].store(raised);
        }
        for record in self.carried.iter().flatten() {
            most = most.max(record[block].load(size.simd));
        }
        most
    }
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
    around: &[[Values; 2]],
    block: usize,
    change: [C32<S>; 2],
    b: C32<S>,
) -> [F32<S>; 2] {
    let (twice, chords) = (b + b, [change[0].norm_sqr(), change[1].norm_sqr()]);
    let (mut most, mut least) = (F32::splat(simd, f32::MIN), F32::splat(simd, f32::MAX));
    for [quantities, _] in around {
        let x = load_ends(simd, &quantities[block]);
        for end in 0..2 {
            let value = x[end]
                .re
                .mul_add(twice.re, x[end].im.mul_sub(twice.im, chords[end]));
            (most, least) = (most.max(value), least.min(value));
        }
    }
    [most, -least]
}

/// The most of `|Δv Δi* - v a* - b i*|`, over the vertices around an edge.
#[inline(always)]
fn cubic_mismatch<S: Simd>(
    simd: S,
    around: &[[Values; 2]],
    block: usize,
    products: [C32<S>; 2],
    [a, b]: [C32<S>; 2],
) -> F32<S> {
    let mut most = F32::splat(simd, 0.0);
    for [voltages, currents] in around {
        let (v, i) = (
            load_ends(simd, &voltages[block]),
            load_ends(simd, &currents[block]),
        );
        for end in 0..2 {
            most = most
                .max(less_product(less_product(products[end], v[end], a), b, i[end]).norm_sqr());
        }
    }
    most.sqrt()
}

/// `from - x y*`, in four fused operations.
#[inline(always)]
fn less_product<S: Simd>(from: C32<S>, x: C32<S>, y: C32<S>) -> C32<S> {
    C32::new(
        (-x.re).mul_add(y.re, (-x.im).mul_add(y.im, from.re)),
        x.re.mul_add(y.im, (-x.im).mul_add(y.re, from.im)),
    )
}
