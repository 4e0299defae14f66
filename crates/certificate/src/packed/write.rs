//! Packs some dispatches. Any choice that is made here reads back the same.

use grid::lanes::fearless_simd::{i16x32, u8x64, u32x16};
use grid::lanes::{F32, Simd, dispatch, prelude::*, transposed};

use super::bytes::planes;
use super::{BUNDLE, Index, MOST_BACK};
use crate::physics::prefetch;

/// The positions in one vector of a dispatch.
const TILE: usize = 32;
/// A column is padded to whole blocks of this many dispatches. Its last bundle repeats the last dispatch.
const BLOCK: usize = 64;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Block([u8; BLOCK]);

const ZEROS: Block = Block([0; BLOCK]);

/// The index and the bundles. Every dispatch must have the same length.
pub fn pack(ends: &[&[i16]]) -> (Index, Vec<Vec<u8>>) {
    let bundles = ends.len().div_ceil(BUNDLE);
    if bundles == 0 {
        return Default::default();
    }
    let columns = dispatch!(simd => Columns::new(simd, ends));
    let (index, distinct) = dispatch!(_simd => columns.index());
    let bundles = dispatch!(_simd => columns.bundles(bundles, &distinct, &index.backs));
    (index, bundles)
}

/// The distinct columns, in the order that they came. The first is of zeros.
struct Columns {
    height: usize,
    blocks: Vec<Block>,
    /// By a hash of its bytes, a column that came earlier.
    seen: Vec<u32>,
    /// In these numbers, and with no `backs`.
    index: Index,
}

impl Columns {
    #[inline(always)]
    fn new<S: Simd>(simd: S, ends: &[&[i16]]) -> Self {
        let (positions, height) = (ends[0].len(), ends.len().div_ceil(BLOCK));
        let mut columns = Self {
            height,
            blocks: Vec::with_capacity((positions + 1) * height),
            seen: vec![u32::MAX; (4 * positions + 2).next_power_of_two()],
            index: Index::default(),
        };
        columns.index.highs.reserve_exact(positions);
        let mut tile = vec![ZEROS; TILE * height];
        columns.enter(&tile[..height]);
        for first in (0..positions).step_by(TILE) {
            let (all, places) = (
                turn::<S, false>(simd, ends, first, &mut tile),
                first..positions,
            );
            for (column, _) in tile.chunks_exact(height).zip(places.clone()) {
                let number = columns.enter(column);
                columns.index.highs.push(number);
            }
            if all.iter().fold(0, |any, it| any | it) & 0xff != 0 {
                turn::<S, true>(simd, ends, first, &mut tile);
                for ((column, position), all) in tile.chunks_exact(height).zip(places).zip(all) {
                    if all & 0xff != 0 {
                        let number = columns.enter(column);
                        columns.index.lows.push((position as u32, number));
                    }
                }
            }
        }
        columns
    }

    /// A column's number, which is new unless it repeats another.
    #[inline(always)]
    fn enter(&mut self, column: &[Block]) -> u32 {
        let mut place = hash(column);
        loop {
            place &= self.seen.len() - 1;
            match self.seen[place] {
                u32::MAX => break,
                number if is_same(self.of(number), column) => return number,
                _ => place += 1,
            }
        }
        self.seen[place] = self.count();
        for block in column {
            self.blocks.push(*block);
        }
        self.seen[place]
    }

    #[inline(always)]
    fn count(&self) -> u32 {
        self.blocks.len() as u32 / self.height as u32
    }

    #[inline(always)]
    fn of(&self, column: u32) -> &[Block] {
        &self.blocks[column as usize * self.height..][..self.height]
    }

    /// Also gives the columns in the index's order.
    #[inline(always)]
    fn index(&self) -> (Index, Vec<u32>) {
        // Like columns have like sums. Their first blocks are enough to tell.
        let mut order = Vec::with_capacity(self.count() as usize);
        for column in 0..self.count() {
            order.push(u64::from(distance(&self.of(column)[0], &ZEROS)) << 32 | u64::from(column));
        }
        order.sort_unstable();
        let distinct = Vec::from_iter(order.iter().map(|&it| it as u32));
        let (mut places, mut backs) = (vec![0; distinct.len()], Vec::with_capacity(distinct.len()));
        let mut recent = [ZEROS; MOST_BACK as usize];
        for (&column, place) in distinct[1..].iter().zip(1_u32..) {
            let (own, mut best) = (self.of(column)[0], u32::MAX);
            for back in 0..place.min(MOST_BACK) {
                let other = &recent[((place - 1 - back) % MOST_BACK) as usize];
                best = best.min(distance(&own, other) * MOST_BACK + back);
            }
            backs.push((best % MOST_BACK) as u8);
            (
                recent[(place % MOST_BACK) as usize],
                places[column as usize],
            ) = (own, place);
        }
        let (highs, lows) = (self.index.highs.iter(), self.index.lows.iter());
        let index = Index {
            highs: highs.map(|&it| places[it as usize]).collect(),
            lows: lows.map(|it| (it.0, places[it.1 as usize])).collect(),
            backs: backs.into(),
        };
        (index, distinct)
    }

    #[inline(always)]
    fn bundles(&self, count: usize, distinct: &[u32], backs: &[u8]) -> Vec<Vec<u8>> {
        let (widths, mut bundles) = (backs.len().div_ceil(2), Vec::with_capacity(count));
        let mut found = vec![[0; BLOCK / BUNDLE]; 2 * widths];
        let mut bytes = vec![0; widths + BUNDLE * found.len()];
        for block in 0..self.height {
            for (place, (&back, found)) in backs.iter().zip(&mut found).enumerate() {
                let from = self.of(distinct[place - usize::from(back)])[block].words();
                let to = self.of(distinct[place + 1])[block].words();
                for (found, (from, to)) in found.iter_mut().zip(from.into_iter().zip(to)) {
                    *found = planes(from, to);
                }
            }
            for bundle in 0..(count - bundles.len()).min(BLOCK / BUNDLE) {
                let mut end = widths;
                for (place, pair) in found.as_chunks::<2>().0.iter().enumerate() {
                    let mut both = 0;
                    for (own, shift) in pair.iter().zip([0, 4]) {
                        let width = BUNDLE - own[bundle].leading_zeros() as usize / 8;
                        bytes[end..end + BUNDLE].copy_from_slice(&own[bundle].to_le_bytes());
                        (end, both) = (end + width, both | width << shift);
                    }
                    bytes[place] = both as u8;
                }
                bundles.push(bytes[..end].to_vec());
            }
        }
        bundles
    }
}

impl Block {
    #[inline(always)]
    fn words(&self) -> [u64; BLOCK / BUNDLE] {
        let mut words = [0; BLOCK / BUNDLE];
        for (word, bytes) in words.iter_mut().zip(self.0.as_chunks().0) {
            *word = u64::from_le_bytes(*bytes);
        }
        words
    }
}

#[inline(always)]
fn hash(column: &[Block]) -> usize {
    let mut hash = 0_u64;
    for block in column {
        for (word, turn) in block.words().into_iter().zip(0..) {
            hash = hash.wrapping_add(word.rotate_left(7 * turn));
        }
        hash = (hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }
    (hash >> 32) as usize
}

/// With no call and no branch.
#[inline(always)]
fn is_same(one: &[Block], other: &[Block]) -> bool {
    let mut unlike = 0;
    for (one, other) in one.iter().zip(other) {
        for (one, other) in one.words().into_iter().zip(other.words()) {
            unlike |= one ^ other;
        }
    }
    unlike == 0
}

#[inline(always)]
fn distance(one: &Block, other: &Block) -> u32 {
    let mut sum = 0;
    for (&one, &other) in one.0.iter().zip(&other.0) {
        sum += (i32::from(one) - i32::from(other)).unsigned_abs();
    }
    sum
}

/// Fills a tile with the columns of the next positions' high bytes, or their low ones, as
/// [`joined`](super::bytes::joined) reads them. Returns the bits that each position has in any dispatch.
#[inline(always)]
fn turn<S: Simd, const IS_LOW: bool>(
    simd: S,
    ends: &[&[i16]],
    first: usize,
    tile: &mut [Block],
) -> [i16; TILE] {
    let (height, mut all) = (tile.len() / TILE, u32x16::splat(simd, 0));
    for block in 0..height {
        // Four dispatches' bytes cross the transposition in one number's bits.
        let [mut even, mut odd] = [[F32::splat(simd, 0.0); BLOCK / 4]; 2];
        for (line, (even, odd)) in even.iter_mut().zip(&mut odd).enumerate() {
            let start = block * BLOCK + 4 * line;
            if start >= ends.len().next_multiple_of(BUNDLE) {
                break;
            }
            let mut rows = [all; 4];
            for (row, place) in rows.iter_mut().zip(start..) {
                *row = load(simd, &ends[place.min(ends.len() - 1)][first..]);
                all |= *row;
                *row = match IS_LOW {
                    true => (*row & 0x00e0_00e0) << 3 | (*row & 0x001f_001f) << 11,
                    false => *row & 0xff00_ff00,
                };
            }
            let signs = if IS_LOW { 0 } else { 0x8080_8080 };
            let (one, other) = (
                (rows[0] >> 8 | rows[1]) ^ signs,
                (rows[2] >> 8 | rows[3]) ^ signs,
            );
            *even = F32::from_bits(one & 0xffff | other << 16);
            *odd = F32::from_bits(one >> 16 | other & !0xffff);
        }
        for (parity, lines) in [even, odd].into_iter().enumerate() {
            for (pair, column) in transposed(lines).into_iter().enumerate() {
                let own = &mut tile[(2 * pair + parity) * height + block];
                column.bitcast::<u8x64<S>>().store_array(&mut own.0);
            }
        }
    }
    all.bitcast::<i16x32<S>>().to_array()
}

/// The first positions, with zeros for any that are missing.
#[inline(always)]
fn load<S: Simd>(simd: S, positions: &[i16]) -> u32x16<S> {
    // A tile reads every dispatch at once, which is too many for the processor to foresee.
    prefetch(positions.get(2 * TILE..2 * TILE + 1).unwrap_or_default());
    match positions.first_chunk() {
        Some(whole) => i16x32::load_array_ref(simd, whole).bitcast(),
        None => i16x32::load_array_ref(simd, &padded(positions)).bitcast(),
    }
}

#[cold]
fn padded(positions: &[i16]) -> [i16; TILE] {
    std::array::from_fn(|it| positions.get(it).copied().unwrap_or(0))
}
