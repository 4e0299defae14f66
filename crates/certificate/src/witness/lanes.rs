//! Encodes sixteen witnesses at once, from outputs that are still in lanes.

use grid::lanes::fearless_simd::u32x16 as U32;
use grid::lanes::{C32s, F32, F32s, Simd, dispatch, prelude::*, transposed};

use super::{ROUNDER, Ranges, TOP};

const LANES: usize = F32s::LANES;

impl Ranges {
    /// What [`Ranges::encode`] gives in each lane, with that lane's ranges, which are for one period.
    /// `read` fills a list with the outputs of the devices from a given one on.
    pub(crate) fn encode_lanes(
        ranges: &[&Self],
        steps: &[f32],
        read: &dyn Fn(usize, &mut [C32s]),
    ) -> Vec<Vec<i16>> {
        let (count, mut in_use) = (steps.len(), Vec::new());
        for (lane, &own) in ranges.iter().enumerate() {
            let shares = |lane: usize| ranges.get(lane).is_some_and(|&it| std::ptr::eq(it, own));
            if !(0..lane).any(shares) {
                in_use.push((
                    F32s(std::array::from_fn(|it| shares(it).into())),
                    own.view(count),
                ));
            }
        }
        let (own, mut positions) = (ranges[0].view(count), vec![Vec::new(); ranges.len()]);
        positions.fill_with(|| vec![0; 2 * count + LANES]);
        let (mut outputs, mut rows) = ([C32s::ZERO; LANES], [F32s::ZERO; LANES]);
        // The last tile's P runs over into the first one's Q, so it goes first.
        let mut tiles = (0..count).step_by(LANES);
        for first in tiles.next_back().into_iter().chain(tiles) {
            let devices = first..count.min(first + LANES);
            read(first, &mut outputs);
            dispatch!(simd => {
                // One loop would be a chain of two divisions and a root, too long for a core to overlap.
                for ((device, output), row) in devices.clone().zip(&mut outputs).zip(&mut rows) {
                    let mut range = [F32s::ZERO.load(simd); 2];
                    for (lanes, view) in &in_use {
                        for (bound, own) in range.iter_mut().zip(view.p_range(device)) {
                            *bound = lanes.load(simd).mul_add(own, *bound);
                        }
                    }
                    let in_p = position(range, output.re.load(simd), steps[device]);
                    let share = in_p * (0.5 / TOP) + 0.5;
                    output.re.store(within(range, range[0] + (range[1] - range[0]) * share));
                    row.store(in_p);
                }
                for ((device, output), row) in devices.clone().zip(&outputs).zip(&mut rows) {
                    let (p, limits) = (output.re.load(simd), [own.q_min[device], own.q_max[device]]);
                    let limits = [F32::splat(simd, limits[0]), F32::splat(simd, limits[1])];
                    let most = (-p * p + own.s_squared[device]).max(0.0).sqrt();
                    let range = [within(limits, -most), within(limits, most)];
                    let in_q = position(range, output.im.load(simd), steps[device]);
                    // Both positions cross the transposition in one number's bits.
                    let bits = [(row.load(simd) + ROUNDER).bitcast::<U32<_>>(), (in_q + ROUNDER).bitcast()];
                    row.store(((bits[0] & 0xffff) | (bits[1] << 16)).bitcast());
                }
                let mut vectors = [F32s::ZERO.load(simd); LANES];
                for (vector, row) in vectors.iter_mut().zip(&rows) {
                    *vector = row.load(simd);
                }
                for (positions, row) in positions.iter_mut().zip(&transposed(vectors)) {
                    write(&mut positions[first..][..LANES], row.to_array(), 0);
                    write(&mut positions[count + first..][..LANES], row.to_array(), 16);
                }
            });
        }
        for positions in &mut positions {
            positions.truncate(2 * count);
        }
        positions
    }
}

#[inline(always)]
fn within<S: Simd>([low, high]: [F32<S>; 2], value: F32<S>) -> F32<S> {
    value.max(low).min(high)
}

/// [`super::position`] in lanes. A compiler doesn't vectorise that one across them.
#[inline(always)]
fn position<S: Simd>([low, high]: [F32<S>; 2], value: F32<S>, step: f32) -> F32<S> {
    let exact = ((value * 2.0 - low - high) * TOP / (high - low))
        .max(-TOP)
        .min(TOP);
    let rounder = ROUNDER * step;
    (high.simd_gt(low)).select(exact + rounder - rounder, F32::splat(value.simd, 0.0))
}

/// Writes one half of each number's bits.
#[inline(always)]
fn write(positions: &mut [i16], row: [f32; LANES], shift: u32) {
    for (position, both) in positions.iter_mut().zip(row) {
        *position = (both.to_bits() >> shift) as i16;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Numbers from −1 to 1, in no order.
    fn scatter(seed: usize, count: usize) -> Vec<f32> {
        (0..count)
            .map(|index| ((seed * 101 + index * 37) as f32).sin())
            .collect()
    }

    #[test]
    fn every_lane_gets_what_it_would_alone() {
        for (count, lanes) in [(0, 1), (1, 16), (15, 3), (16, 16), (17, 16), (50, 11)] {
            let ranges = |role| Ranges {
                // Half of these ranges are empty.
                p_min: scatter(role, count).iter().map(|it| it.min(0.0)).collect(),
                p_max: scatter(role, count)
                    .iter()
                    .map(|it| (-it).max(0.0))
                    .collect(),
                q_min: vec![-0.6; count].into(),
                q_max: scatter(9, count).iter().map(|it| it.max(0.0)).collect(),
                s_squared: vec![0.8; count].into(),
                slants: [].into(),
                knees: [].into(),
            };
            let roles = [0, 1, 2].map(ranges);
            let ranges = Vec::from_iter((0..lanes).map(|lane| &roles[lane % 3]));
            let steps = Vec::from_iter([1.0, 32.0, 256.0].into_iter().cycle().take(count));
            let pairs = |lane| scatter(20 + lane, 2 * count).as_chunks().0.to_vec();
            let outputs: Vec<Vec<[f32; 2]>> = (0..lanes).map(pairs).collect();
            let read = |first: usize, room: &mut [C32s]| {
                for (lane, outputs) in outputs.iter().enumerate() {
                    for (place, &[p, q]) in room.iter_mut().zip(&outputs[first..]) {
                        (place.re.0[lane], place.im.0[lane]) = (p, q);
                    }
                }
            };
            let alone = ranges
                .iter()
                .zip(&outputs)
                .map(|(ranges, it)| ranges.encode(it, &steps));
            assert_eq!(
                Ranges::encode_lanes(&ranges, &steps, &read),
                Vec::from_iter(alone)
            );
        }
    }
}
