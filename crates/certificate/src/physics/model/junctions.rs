//! A sharper M, for the currents of a street grid.
//!
//! Along a chain of buses, elimination on magnitudes loses next to nothing. Among the *junctions* that
//! are left, it forgets that neighbours pull a voltage difference opposite ways, and about doubles each
//! current. So there the magnitudes of the response itself are kept, as a dense matrix.

use std::sync::Arc;

use grid::cache::ahead;
use grid::lanes::{C32s, F32, F32s, Simd, dispatch, prelude::*};

use super::circuit::{Pivot, Terminal};
use super::steps::Steps;
use super::writer::Writer;
use crate::physics::lanes::{LANES, fused};

/// No bound is less than this share of M's, so one that is this much larger covers a sweep's rounding.
pub const LEAST_SHARE: f32 = 1.0 / 16.0;
/// Enough for about 5,000 junctions, in 256 MB.
const MOST_ENTRIES: usize = 1 << 26;
/// This many of its rows are summed at once.
const STRIP: usize = 6;

/// Bounds the same slots as the sweep of the same pivots and terminals.
#[derive(Clone, Debug)]
pub struct Junctions {
    /// They are the buses from 1 to this one.
    count: usize,
    /// The steps that carry the other buses' currents to them, and all that follow the matrix.
    before: Steps,
    after: Steps,
    /// Each strip's place in the matrix, and the slots that it fills. Then their entries, junction by junction.
    strips: Vec<(usize, [usize; STRIP])>,
    entries: Arc<Vec<[f32; STRIP]>>,
}

impl Junctions {
    /// `None` if there are no junctions, or too many. The sweep may round by `rounding`.
    pub fn new(pivots: &[Pivot], terminals: &[Terminal], rounding: f32) -> Option<Self> {
        let count = pivots
            .iter()
            .rposition(|pivot| pivot.neighbours.len() > 2)?;
        let written = Writer::new(pivots, terminals);
        let mut is_among = vec![false; written.slots()];
        for (_, &slot) in written.differences.range(..(count + 1, 0)) {
            is_among[slot] = true;
        }
        let first = pivots[count + 1..]
            .iter()
            .map(|it| it.neighbours.len())
            .sum();
        let (before, rest) = written.steps.split_at(first);
        let last = rest.iter().rposition(|step| is_among[step.to as usize])?;
        let after = Vec::from_iter(
            rest.iter()
                .copied()
                .filter(|step| !is_among[step.to as usize]),
        );
        let mut slots = Vec::from_iter(
            after
                .iter()
                .map(|step| step.from as usize)
                .filter(|&it| is_among[it]),
        );
        slots.sort_unstable();
        slots.dedup();
        slots.resize(slots.len().next_multiple_of(STRIP), *slots.last()?);
        (slots.len() * count <= MOST_ENTRIES).then_some(())?;

        let (slots, among) = (
            slots.as_chunks().0.to_vec(),
            Steps::new(&rest[..=last], written.slots()),
        );
        let mut entries = vec![[0.0; STRIP]; slots.len() * count];
        for first in (0..count).step_by(LANES) {
            let (mut exact, mut loose) =
                (vec![C32s::ZERO; among.slots], vec![F32s::ZERO; among.slots]);
            let junctions = || (first..count).take(LANES).enumerate();
            for (lane, junction) in junctions() {
                (exact[1 + junction].re.0[lane], loose[1 + junction].0[lane]) = (1.0, 1.0);
            }
            dispatch!(simd => among.solve(simd, &mut exact));
            dispatch!(simd => among.bound(simd, &mut loose));
            for (strip, slots) in slots.iter().enumerate() {
                for (lane, junction) in junctions() {
                    entries[strip * count + junction] = slots.map(|slot| {
                        let (exact, loose) = (exact[slot].lane(lane), loose[slot].0[lane]);
                        let size = exact.norm_sqr().sqrt() + 2.0 * rounding * loose;
                        // Its sum rounds once for each junction.
                        size.max(LEAST_SHARE * loose) * 1.001
                    });
                }
            }
        }
        let [before, after] = [before, &after].map(|steps| Steps::new(steps, written.slots()));
        Some(Self {
            count,
            before,
            after,
            strips: slots.into_iter().enumerate().collect(),
            entries: entries.into(),
        })
    }

    pub fn slots(&self) -> usize {
        self.after.slots
    }

    /// One that bounds only the `wanted` slots.
    pub fn pruned(&self, mut wanted: Vec<bool>) -> Self {
        let after = self.after.pruned(&mut wanted);
        let mut strips = self.strips.clone();
        strips.retain(|(_, slots)| slots.iter().any(|&slot| wanted[slot]));
        Self {
            count: self.count,
            before: self.before.clone(),
            after,
            strips,
            entries: self.entries.clone(),
        }
    }

    #[inline(always)]
    pub fn bound<S: Simd>(&self, simd: S, x: &mut [F32s]) {
        self.before.bound(simd, x);
        for (strip, slots) in &self.strips {
            let entries = &self.entries[strip * self.count..][..self.count];
            let mut sums = [F32::splat(simd, 0.0); STRIP];
            for (current, entries) in x[1..].iter().zip(entries.iter().map(ahead)) {
                for (sum, &entry) in sums.iter_mut().zip(entries) {
                    *sum = fused(current.load(simd), entry, *sum);
                }
            }
            for (&slot, sum) in slots.iter().zip(sums) {
                x[slot].store(sum);
            }
        }
        self.after.bound(simd, x);
    }
}
