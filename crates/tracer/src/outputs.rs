//! The devices' outputs after a solve, still in lanes.

use grid::lanes::{C32s, dispatch, prelude::*, transposed};

use crate::LANES;
use crate::algebra::splat;
use crate::devices::Powers;
use crate::model::Pairs;

/// What every flexible device gives in every lane, at one end of the band.
#[derive(Clone, Copy)]
pub struct Outputs<'a> {
    pub(crate) powers: &'a Powers,
    pub(crate) positions: &'a [C32s],
    /// How many lanes have tasks.
    pub(crate) lanes: usize,
}

impl Outputs<'_> {
    /// Reads the (P, Q) of the day's flexible devices, from the `first`. Any room after the last is left as it is.
    pub fn read(&self, first: usize, outputs: &mut [C32s]) {
        dispatch!(simd => for (output, device) in outputs.iter_mut().zip(first..self.powers.sources.len()) {
            output.store(self.powers.output(simd, self.positions, device));
        });
    }

    /// Each lane's, in the day's order.
    pub(crate) fn by_lane(self) -> Vec<Vec<[f32; 2]>> {
        let count = self.powers.sources.len();
        let room = count.next_multiple_of(Pairs::IN_TILE);
        let mut outputs: Vec<Vec<[f32; 2]>> =
            (0..self.lanes).map(|_| Vec::with_capacity(room)).collect();
        dispatch!(simd => for first in (0..count).step_by(Pairs::IN_TILE) {
            let mut rows = [splat(simd, 0.0); LANES];
            for (place, pair) in rows.as_chunks_mut().0.iter_mut().enumerate() {
                let output = self.powers.output(simd, self.positions, (first + place).min(count - 1));
                *pair = [output.re, output.im];
            }
            for (outputs, row) in outputs.iter_mut().zip(&transposed(rows)) {
                outputs.extend_from_slice(row.to_array().as_chunks().0);
            }
        });
        for outputs in &mut outputs {
            outputs.truncate(count);
        }
        outputs
    }
}
