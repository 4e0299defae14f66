//! Packs some dispatches. Any choice that is made here reads back the same.

use std::array::from_fn;

use grid::lanes::fearless_simd::{u8x64, u16x32};
use grid::lanes::{Simd, dispatch, prelude::*};

use super::bytes::{planes, split};
use super::{BUNDLE, Index, MOST_BACK};
use crate::physics::prefetch;

/// The columns in one vector of each dispatch.
const TILE: usize = 32;
/// A column is padded to whole blocks of this many bundles.
const BLOCK: usize = 4;

type Block = [u8; BLOCK * BUNDLE];

/// The index and the bundles. Every dispatch must have the same length.
pub fn pack(ends: &[&[i16]]) -> (Index, Vec<Vec<u8>>) {
    let bundles = ends.len().div_ceil(BUNDLE);
    if bundles == 0 {
        return Default::default();
    }
    // The tiles read all of them at once, which is too many for the processor to foresee.
    ends.iter().for_each(|end| prefetch(end));
    let columns = dispatch!(simd => Columns::new(simd, ends));
    let (index, distinct) = dispatch!(_simd => columns.index());
    let bundles = dispatch!(_simd => columns.bundles(bundles, &distinct, &index.backs));
    (index, bundles)
}

/// The high bytes of each position in turn, then the low bytes of the `wide` ones, and last a column of zeros.
struct Columns {
    positions: usize,
    wide: Vec<u32>,
    height: usize,
    blocks: Vec<Block>,
}

impl Columns {
    #[inline(always)]
    fn new<S: Simd>(simd: S, ends: &[&[i16]]) -> Self {
        let (positions, height) = (ends[0].len(), ends.len().div_ceil(BLOCK * BUNDLE));
        let mut blocks = Vec::with_capacity((positions + positions / 4 + 1) * height);
        let (mut wide, mut lows) = (Vec::new(), Vec::new());
        let mut tile = vec![Block::default(); 2 * TILE * height];
        for first in (0..positions).step_by(TILE) {
            let words = tile.as_flattened_mut().as_chunks_mut::<BUNDLE>().0;
            for (bundle, ends) in ends.chunks(BUNDLE).enumerate() {
                // A short bundle repeats its ends.
                let turned = turn(simd, from_fn(|it| ends[it.min(ends.len() - 1)]), first);
                for (column, word) in turned.as_flattened().as_chunks().0.iter().enumerate() {
                    words[(column % 2 * TILE + column / 2) * height * BLOCK + bundle] = *word;
                }
            }
            let ((low, high), count) = (tile.split_at(TILE * height), TILE.min(positions - first));
            blocks.extend_from_slice(&high[..count * height]);
            for (column, position) in low.chunks_exact(height).zip(first..first + count) {
                if column.iter().any(|it| *it != Block::default()) {
                    wide.push(position as u32);
                    lows.extend_from_slice(column);
                }
            }
        }
        blocks.extend(lows);
        blocks.resize(blocks.len() + height, Block::default());
        Self {
            positions,
            wide,
            height,
            blocks,
        }
    }

    #[inline(always)]
    fn of(&self, column: u32) -> &[Block] {
        &self.blocks[column as usize * self.height..][..self.height]
    }

    /// Also gives the distinct columns, after the one of zeros.
    #[inline(always)]
    fn index(&self) -> (Index, Vec<u32>) {
        let zeros = (self.positions + self.wide.len()) as u32;
        let mut order = Vec::with_capacity(zeros as usize);
        for column in 0..zeros {
            order.push(u64::from(key(self.of(column))) << 32 | u64::from(column));
        }
        order.sort_unstable();
        let (mut places, mut distinct, mut backs) = (vec![0; order.len()], vec![zeros], Vec::new());
        for column in order.into_iter().map(|it| it as u32) {
            let (own, mut best) = (self.of(column), u32::MAX);
            for (&other, back) in distinct.iter().rev().zip(0..MOST_BACK) {
                best = best.min(distance(own, self.of(other)) * MOST_BACK + back);
                if best == 0 {
                    break;
                }
            }
            if best > 0 {
                distinct.push(column);
                backs.push((best % MOST_BACK) as u8);
            }
            places[column as usize] = distinct.len() as u32 - 1;
        }
        let lows = places.split_off(self.positions);
        let index = Index {
            highs: places,
            lows: self.wide.iter().copied().zip(lows).collect(),
            backs: backs.into(),
        };
        (index, distinct)
    }

    #[inline(always)]
    fn bundles(&self, count: usize, distinct: &[u32], backs: &[u8]) -> Vec<Vec<u8>> {
        let (widths, mut found) = (backs.len().div_ceil(2), vec![[0; BLOCK]; self.height]);
        let room = widths + BUNDLE * backs.len();
        let mut bytes = vec![0; count * room];
        let mut ends = Vec::from_iter((0..count).map(|bundle| bundle * room + widths));
        for (place, &back) in backs.iter().enumerate() {
            let (from, to) = (
                self.of(distinct[place - usize::from(back)]),
                self.of(distinct[place + 1]),
            );
            for (found, (from, to)) in found.iter_mut().zip(from.iter().zip(to)) {
                let words = from.as_chunks().0.iter().zip(to.as_chunks().0);
                for (found, (&from, &to)) in found.iter_mut().zip(words) {
                    *found = planes(u64::from_le_bytes(from), u64::from_le_bytes(to));
                }
            }
            for (bundle, (end, planes)) in ends.iter_mut().zip(found.as_flattened()).enumerate() {
                let width = BUNDLE - planes.leading_zeros() as usize / 8;
                bytes[bundle * room + place / 2] |= (width as u8) << (place % 2 * 4);
                bytes[*end..][..BUNDLE].copy_from_slice(&planes.to_le_bytes());
                *end += width;
            }
        }
        let bundle = |(bundle, end): (usize, usize)| bytes[bundle * room..end].to_vec();
        ends.into_iter().enumerate().map(bundle).collect()
    }
}

/// Sorts like columns near each other, and equal ones together.
#[inline(always)]
fn key(column: &[Block]) -> u32 {
    let (mut sum, mut hash) = (0, 0_u64);
    for block in column {
        sum += block.iter().map(|&it| u32::from(it)).sum::<u32>();
        for &word in block.as_chunks().0 {
            hash = hash.rotate_left(11) ^ u64::from_le_bytes(word);
        }
    }
    sum << 14 | (hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 50) as u32
}

#[inline(always)]
fn distance(one: &[Block], other: &[Block]) -> u32 {
    let mut sum = 0;
    for (one, other) in one.iter().zip(other) {
        for (&one, &other) in one.iter().zip(other) {
            sum += (i32::from(one) - i32::from(other)).unsigned_abs();
        }
    }
    sum
}

/// The next [`TILE`] columns, each as its low bytes and then its high bytes.
#[inline(always)]
fn turn<S: Simd>(simd: S, ends: [&[i16]; BUNDLE], first: usize) -> [[u8; 2 * TILE]; BUNDLE] {
    let mut rows = [u8x64::splat(simd, 0); BUNDLE];
    for (row, end) in rows.iter_mut().zip(ends) {
        let mut both = [0; TILE];
        match end[first..].first_chunk::<TILE>() {
            Some(whole) => split_all(whole, &mut both),
            None => split_all(&end[first..], &mut both),
        }
        *row = u16x32::load_array_ref(simd, &both).bitcast();
    }
    // Each perfect shuffle moves one bit of a byte's row to the end of its place.
    for _ in 0..BUNDLE.ilog2() {
        let old = rows;
        for row in 0..BUNDLE / 2 {
            (rows[2 * row], rows[2 * row + 1]) = old[row].interleave(old[row + BUNDLE / 2]);
        }
    }
    let mut tile = [[0; 2 * TILE]; BUNDLE];
    for (bytes, row) in tile.iter_mut().zip(rows) {
        row.store_array(bytes);
    }
    tile
}
#[inline(always)]
fn split_all(positions: &[i16], both: &mut [u16; TILE]) {
    for (both, &position) in both.iter_mut().zip(positions) {
        *both = split(position);
    }
}
