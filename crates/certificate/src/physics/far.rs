//! The terms of far edges, bounded over the range of all witnesses.

use grid::lanes::{C32, C32s, F32s, Simd, prelude::*};

use super::skeleton::{Edge, Rank};
use super::terms::{Found, Scene, Terms, change};
use super::tile::{LANES, STRIP, in_blocks, strips, turn_complex};
use super::witness::{inside_band, larger};

impl Terms {
    /// Finds the edges' responses, their mismatches, and their sums without the tube.
    #[inline(always)]
    pub(super) fn far<S: Simd>(&mut self, simd: S, scene: Scene, edges: &[Edge], g: &[Vec<F32s>]) {
        self.far_ends(simd, scene, edges, g);
        scene.stage.sweep.solve(simd, &mut self.response);
        self.far_responses(simd, scene);
    }

    /// Chooses the bends, and finds the terms that don't need their response. Each bend has
    /// `v a* = Δv Δi*` at the middle of the band and of the voltage's range.
    #[inline(always)]
    fn far_ends<S: Simd>(&mut self, simd: S, scene: Scene, edges: &[Edge], g: &[Vec<F32s>]) {
        let Scene {
            stage, range, tube, ..
        } = scene;
        let (buses, lows) = (stage.bus_blocks(), stage.quantity_blocks());
        let mut bends = [[C32s::ZERO; LANES]; STRIP];
        let mut found = Found::default();
        for strip in strips(lows) {
            for (lane, edge) in edges.iter().enumerate() {
                let [j, k] = edge.ends;
                let (from, to, g_from, g_to) =
                    (scene.witnesses[j], scene.witnesses[k], &g[j][..], &g[k][..]);
                // The centre's edges leave their terms at a pole wholly to the centre's own edge to it.
                let (largest, carries) = match edge.lower_rank {
                    Rank::Centre => (&self.largest[1], 2.0),
                    Rank::Pole => (&self.largest[0], 0.0),
                    _ => (&self.largest[0], 1.0),
                };
                for (place, block) in (0..STRIP).zip(strip.clone()) {
                    let x = change(simd, &from.quantities[block], &to.quantities[block]);
                    let chords = [x[0].norm_sqr(), x[1].norm_sqr()];
                    let longer = chords[0].max(chords[1]);
                    let (stride, carried_b) = (longer.sqrt(), largest[block].load(simd) * carries);
                    let ends = g_from[block].load(simd) + g_to[block].load(simd);
                    found.uppers[place][lane]
                        .store(stride.mul_add(carried_b, ends - chords[0].min(chords[1])));
                    if block >= buses {
                        continue;
                    }
                    let ends = g_from[lows + block].load(simd) + g_to[lows + block].load(simd);
                    found.lowers[place][lane].store(stride.mul_add(carried_b, ends + longer));

                    let i = change(simd, &from.currents[block], &to.currents[block]);
                    let products = [i[0].mul_conj(x[0]), i[1].mul_conj(x[1])];
                    let middle = range.middle[block].load(simd);
                    let a =
                        (products[0] + products[1]) * middle * (middle.norm_sqr().recip() * 0.5);
                    let (size, carried_a) = (a.norm(), largest[lows + block].load(simd) * carries);
                    let cubic = size * range.half_width[block].load(simd).norm();
                    let between_ends = (products[0] - products[1]).norm() * 0.5 + inside_band(x, i);
                    let carried = (stride * carried_a + larger(i) * carried_b) * 0.5;
                    let quartic = a.norm_sqr() * range.quartic[block][0].load(simd);
                    let power = cubic + between_ends + carried + quartic;
                    bends[place][lane].store(a);
                    found.mismatches[place][lane].store(
                        power * tube.per_power[block].load(simd) + size * (2.0 * stage.rounding),
                    );
                }
            }
            for (place, block) in strip
                .clone()
                .enumerate()
                .filter(|&(_, block)| block < buses)
            {
                turn_complex(simd, &bends[place], &mut self.response[block * LANES..]);
            }
            self.take(simd, stage, strip, &found);
        }
    }

    /// Adds the terms in b.
    #[inline(always)]
    fn far_responses<S: Simd>(&mut self, simd: S, scene: Scene) {
        let Scene {
            stage, range, tube, ..
        } = scene;
        let (uppers, lowers) = self.sums.split_at_mut(stage.quantity_blocks() * LANES);
        let mut buses = in_blocks(lowers).zip(in_blocks(&mut self.radii));
        for (block, (uppers, responses)) in in_blocks(uppers)
            .zip(in_blocks(&mut self.response))
            .enumerate()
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
                    let power = b.norm() * range.current[block].0[lane]
                        + b.norm_sqr() * range.quartic[block][1].0[lane];
                    radii[lane].accumulate(power * tube.per_power[block].0[lane]);
                }
            }
        }
    }
}
