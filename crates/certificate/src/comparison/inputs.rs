//! What the witnesses' devices give at each bus, and blends of that in lanes.

use std::array::from_fn;

use grid::lanes::{F32, F32s, dispatch, prelude::*, transposed};
use grid::{Day, Period};
use num_complex::Complex32;
use serde::{Deserialize, Serialize};

use super::plan::Blend;
use super::span::{LANES, Spans, outward};
use super::tree::{Block, Tree};
use crate::exact::fused;
use crate::physics::Outputs;

/// Each has one lane for the low end of its slice, and the one this much further on for the high end.
pub const SLICES: usize = LANES / 2;

/// The [columns](Block) of each witness at each end of the band.
#[derive(Clone, Debug, Default)]
pub struct Inputs {
    columns: Vec<F32s>,
    width: usize,
    outputs: Vec<Complex32>,
}

/// A part of the band, in which some blends share their lines.
#[derive(Clone, Copy)]
pub struct Slice<'a> {
    /// As shares of the way up the band.
    pub ends: [f64; 2],
    /// The blends that the lines are to suit.
    pub guides: &'a [Blend],
    pub points: &'a [Blend],
    pub fit: Fit,
}

/// What a slice's lines of the knees are to suit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fit {
    /// Each guide at both ends alike.
    Even,
    /// The guides that are near a limit.
    Limits,
    /// The low end for a ramp's foot, and the high end for its top. With one dispatch, those ends have the extremes of Q.
    Extremes,
}

/// One blend in each lane, as places among the inputs and their weights.
pub struct Batch {
    terms: [Vec<(usize, f32)>; LANES],
    /// 1 in each lane that only repeats its last blend, and otherwise 0.
    pub repeats: F32s,
}

/// Up to [`SLICES`] slices side by side. One with fewer blends than another repeats its last.
pub struct Tile {
    /// The interface's W.
    pub top: Spans,
    /// 1 in each lane that suits the limits, and otherwise 0.
    pub suits_limits: F32s,
    /// The same for the lanes that count at a ramp's foot, and at its top.
    pub suits_knees: Spans,
    pub guides: Vec<Batch>,
    pub points: Vec<Batch>,
}

impl<'a> Slice<'a> {
    /// The band in so many equal parts.
    pub fn all(count: u8, guides: &'a [Blend], points: &'a [Blend]) -> impl Iterator<Item = Self> {
        (0..count).map(move |index| Self {
            ends: [index, index + 1].map(|it| f64::from(it) / f64::from(count)),
            guides,
            points,
            fit: Fit::Even,
        })
    }

    pub fn suiting(self, fit: Fit) -> Self {
        Self { fit, ..self }
    }
}

impl Inputs {
    /// Reads the witnesses in some `slots`, which are in order.
    pub fn fill(
        &mut self,
        (day, tree): (&Day, &Tree),
        period: &Period,
        slots: &[usize],
        outputs: Outputs,
    ) {
        self.width = tree.width;
        self.columns.clear();
        let count = slots.last().map_or(0, |it| it + 1);
        self.columns.resize(2 * count * tree.width, F32s::ZERO);
        self.outputs.resize(day.devices.len(), Complex32::ZERO);
        let caps = Vec::from_iter(period.firm_cap.iter().map(|&it| it as f32));
        for (slot, end) in slots.iter().flat_map(|&slot| [(slot, 0), (slot, 1)]) {
            outputs(slot, end, &mut self.outputs);
            let own = &mut self.columns[(2 * slot + end) * tree.width..][..tree.width];
            for plant in &tree.plants {
                let output = &mut self.outputs[plant.device];
                (*cell(own, plant.column), output.im) = (output.re, 0.0);
            }
            for (output, &[p, q, _]) in self.outputs.iter().zip(&tree.columns) {
                *cell(own, p) += output.re;
                *cell(own, q) += output.im;
            }
            for ((output, cap), &[.., lack]) in self.outputs.iter().zip(&caps).zip(&tree.columns) {
                *cell(own, lack) += (output.re - cap).max(0.0);
            }
        }
        if let [slot] = *slots {
            self.cap_shortfall((day, tree), period, slot);
        }
    }

    /// The figures for one dispatch may say that it lacks less than its outputs suggest. Only a constant is convex.
    fn cap_shortfall(&mut self, (day, tree): (&Day, &Tree), period: &Period, slot: usize) {
        let (low, high) = self.columns[2 * slot * tree.width..].split_at_mut(tree.width);
        let devices = day.devices.iter().zip(&tree.columns);
        for (device, &[.., lack]) in devices.filter(|_| !period.shortfall.is_empty()) {
            let firm = period.firm_shortfall.get(device.bus).unwrap_or(&0.0);
            let most = (period.shortfall[device.bus] - firm).max(0.0) as f32;
            if cell(low, lack).min(*cell(high, lack)) > most {
                (*cell(low, lack), *cell(high, lack)) = (most, most);
            }
        }
    }

    pub fn tile(&self, band: [f64; 2], slices: &[Slice]) -> Tile {
        let slice = |lane: usize| &slices[(lane % SLICES).min(slices.len() - 1)];
        let share = |lane: usize| slice(lane).ends[lane / SLICES];
        let tops: [[f32; 2]; LANES] = from_fn(|lane| {
            let ([low, high], width) = (slice(lane).ends, band[1] - band[0]);
            let square = (band[0] + width * share(lane)).powi(2);
            outward([square - (0.5 * width * (high - low)).powi(2), square])
        });
        let batches = |list: for<'a> fn(&Slice<'a>) -> &'a [Blend]| {
            let batch = |index: usize| {
                let repeats = F32s(from_fn(|lane| (index >= list(slice(lane)).len()).into()));
                let terms = from_fn(|lane| {
                    let (own, t) = (list(slice(lane)), share(lane) as f32);
                    let parts = own[index.min(own.len() - 1)].iter();
                    let terms = parts.flat_map(|&(slot, weight)| {
                        let place = 2 * usize::from(slot) * self.width;
                        [
                            (place, weight * (1.0 - t)),
                            (place + self.width, weight * t),
                        ]
                    });
                    terms.filter(|it| it.1 != 0.0).collect()
                });
                Batch { terms, repeats }
            };
            let count = slices.iter().map(|it| list(it).len()).max().unwrap_or(0);
            (0..count).map(batch).collect()
        };
        Tile {
            top: [0, 1].map(|side| F32s(tops.map(|it| it[side]))),
            suits_limits: F32s(from_fn(|lane| (slice(lane).fit == Fit::Limits).into())),
            suits_knees: [0, 1].map(|end| {
                F32s(from_fn(|lane| {
                    (slice(lane).fit != Fit::Extremes || lane / SLICES == end).into()
                }))
            }),
            guides: batches(|it| it.guides),
            points: batches(|it| it.points),
        }
    }

    /// The first `count` columns of a block, each with a batch's blends in its lanes.
    pub fn gather(&self, block: &Block, count: usize, batch: &Batch, blended: &mut Vec<F32s>) {
        blended.resize(blended.len().max(count + LANES), F32s::ZERO);
        let columns = &self.columns[block.first / LANES..];
        let parts = &mut blended.as_chunks_mut::<LANES>().0[..count.div_ceil(LANES)];
        dispatch!(simd => {
            for (index, part) in parts.iter_mut().enumerate() {
                let mut lanes = [F32::splat(simd, 0.0); LANES];
                for (sum, terms) in lanes.iter_mut().zip(&batch.terms) {
                    for &(place, weight) in terms {
                        *sum = fused(columns[place + index].load(simd), weight, *sum);
                    }
                }
                for (column, found) in part.iter_mut().zip(&transposed(lanes)) {
                    column.store(*found);
                }
            }
        });
    }
}

fn cell(columns: &mut [F32s], column: usize) -> &mut f32 {
    &mut columns[column / LANES].0[column % LANES]
}
