//! The stored form of a period's witnesses, which are nearly all of an area's private file.
//!
//! Eight dispatches make a bundle, and a *column* is one device's P or Q in all of them. Columns
//! repeat, since like devices on one feeder move together, and few need their positions' low bytes.
//! So each is a tag, which names a column seen lately or says how many bytes a new one has. That is
//! a third larger than zstd's output, for a twentieth of its time.

use std::array::from_fn;
use std::cell::OnceCell;
use std::hint::select_unpredictable;

use grid::Complex;
use grid::lanes::fearless_simd::{i16x32, u8x64};
use grid::lanes::{Simd, dispatch, prelude::*};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::physics::prefetch_one;
use crate::{Role, Witness};

const BUNDLE: usize = size_of::<u64>();
/// The columns in one vector of each end.
const TILE: usize = 32;
/// The tags of a new column, without and with its low bytes. Each lower tag is a place in [`Recent`].
const NARROW: u8 = 254;
const WIDE: u8 = 255;

/// The high bytes of a column's positions, and the low bytes.
type Column = [u64; 2];

/// The last column with each hash: all their high bytes, and all their low bytes.
struct Recent([[u64; 256]; 2]);

impl Recent {
    const EMPTY: Self = Self([[0; 256]; 2]);

    #[inline(always)]
    fn place([high, _]: Column) -> u8 {
        let hash = high.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56;
        (hash as u8).min(NARROW - 1)
    }

    #[inline(always)]
    fn get(&self, place: u8) -> Column {
        self.0.each_ref().map(|half| half[usize::from(place)])
    }

    #[inline(always)]
    fn set(&mut self, place: u8, [high, low]: Column) {
        self.0[0][usize::from(place)] = high;
        self.0[1][usize::from(place)] = low;
    }
}

/// A reader may borrow the bundles, as `&Bytes`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Packed<B = ByteBuf> {
    /// Each witness's role, number of ends and nudge.
    heads: Vec<(Role, u8, [f32; 2])>,
    /// Of all witnesses' ends in turn: each column's tag, and then the new columns' bytes.
    bundles: Vec<B>,
}

impl Packed {
    /// Every end must have the same length.
    pub fn new(witnesses: &[Witness]) -> Self {
        let ends = witnesses.iter().flat_map(|witness| &*witness.ends);
        let ends: Vec<&[i16]> = ends.map(|end| &end[..]).collect();
        let head = |witness: &Witness| (witness.role, witness.ends.len() as u8, witness.nudge);
        Self {
            heads: witnesses.iter().map(head).collect(),
            bundles: (0..ends.len())
                .step_by(BUNDLE)
                .map(|first| dispatch!(simd => pack(simd, &ends[first..])).into())
                .collect(),
        }
    }

    /// In bytes, roughly.
    pub fn size(&self) -> usize {
        self.bundles.iter().map(|bundle| bundle.len()).sum()
    }
}

impl<B> Packed<B> {
    pub fn unpack(self, devices: usize) -> Unpacked<B> {
        Unpacked {
            columns: vec![OnceCell::new(); self.bundles.len()],
            packed: self,
            devices,
        }
    }
}

/// Packs the first bundle, and prefetches the next. A short one repeats its ends.
#[inline(always)]
fn pack<S: Simd>(simd: S, ends: &[&[i16]]) -> Vec<u8> {
    let (ends, rest) = ends.split_at(ends.len().min(BUNDLE));
    let next = &rest[..rest.len().min(BUNDLE)];
    let (count, mut recent) = (ends[0].len(), Recent::EMPTY);
    let ends: [&[i16]; BUNDLE] = from_fn(|end| ends[end % ends.len()]);
    let mut bytes = Vec::with_capacity(count * (1 + BUNDLE));
    bytes.resize(count, 0);
    let mut news = [[0; BUNDLE]; 2 * TILE + 1];
    for first in (0..count).step_by(TILE) {
        for end in next {
            prefetch_one(end, first);
        }
        let (tile, mut written) = (turn(simd, ends, first), 0);
        let words: &[[u8; BUNDLE]] = tile.as_flattened().as_chunks().0;
        let column = |index: usize| [1, 0].map(|half| u64::from_le_bytes(words[2 * index + half]));
        // Only the table must go one column at a time. The loops before and after it vectorise.
        let places: [u8; TILE] = from_fn(|index| Recent::place(column(index)));
        let mut known = [[0; TILE]; 2];
        for (index, &place) in places.iter().enumerate() {
            [known[0][index], known[1][index]] = recent.get(place);
            recent.set(place, column(index));
        }
        let mut tags = [0; TILE];
        for (index, tag) in tags.iter_mut().enumerate() {
            let [high, low] = column(index);
            let is_known = (known[0][index] == high) & (known[1][index] == low);
            *tag = if is_known {
                places[index]
            } else {
                NARROW + u8::from(low != 0)
            };
        }
        let tags = &tags[..TILE.min(count - first)];
        bytes[first..][..tags.len()].copy_from_slice(tags);
        // Whether a column is new can't be predicted, so this writes every one and doesn't branch.
        for (tag, &[low, high]) in tags.iter().zip(words.as_chunks().0) {
            [news[written], news[written + 1]] = [high, low];
            written += usize::from(tag.saturating_sub(NARROW - 1));
        }
        bytes.extend_from_slice(news[..written].as_flattened());
    }
    bytes
}

/// The next [`TILE`] columns, each as its low bytes and then its high bytes.
#[inline(always)]
fn turn<S: Simd>(simd: S, ends: [&[i16]; BUNDLE], first: usize) -> [[u8; 2 * TILE]; BUNDLE] {
    let mut rows = [u8x64::splat(simd, 0); BUNDLE];
    for (row, end) in rows.iter_mut().zip(ends) {
        let (rest, mut padded) = (&end[first..], [0; TILE]);
        if rest.len() < TILE {
            padded[..rest.len()].copy_from_slice(rest);
        }
        *row = i16x32::load_array_ref(simd, rest.first_chunk().unwrap_or(&padded)).bitcast();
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

/// `None` unless the bytes hold exactly `count` columns.
fn unpack(bytes: &[u8], count: usize) -> Option<Vec<Column>> {
    let (tags, news) = bytes.split_at_checked(count)?;
    let (words, mut read, mut recent) = (news.as_chunks().0, 0, Recent::EMPTY);
    let word = |index: usize| words.get(index).map_or(0, |&it| u64::from_le_bytes(it));
    let mut columns = vec![Column::default(); count];
    for (column, &tag) in columns.iter_mut().zip(tags) {
        let (is_new, is_wide) = (tag >= NARROW, tag == WIDE);
        let new = [word(read), word(read + 1) * u64::from(is_wide)];
        read += usize::from(is_new) + usize::from(is_wide);
        // A known column's write goes to a spare place, which saves a branch.
        let place = Recent::place(new);
        recent.set(select_unpredictable(is_new, place, WIDE), new);
        *column = recent.get(select_unpredictable(is_new, place, tag));
    }
    (BUNDLE * read == news.len()).then_some(columns)
}

/// Unpacks each bundle when one of its witnesses is first asked for.
pub struct Unpacked<B> {
    packed: Packed<B>,
    columns: Vec<OnceCell<Option<Vec<Column>>>>,
    devices: usize,
}

impl<B: AsRef<[u8]>> Unpacked<B> {
    pub fn nudge_mva(&self, slot: usize) -> Complex {
        let (.., [p, q]) = self.packed.heads[slot];
        Complex::new(p.into(), q.into())
    }

    /// `None` if its bytes are not a witness of this many devices.
    pub fn witness(&self, slot: usize) -> Option<Witness> {
        let heads = &self.packed.heads;
        let &(role, ends, nudge) = heads.get(slot)?;
        let first: usize = heads[..slot].iter().map(|head| usize::from(head.1)).sum();
        let ends = (first..first + usize::from(ends)).map(|end| self.end(end));
        Some(Witness {
            role,
            ends: ends.collect::<Option<_>>()?,
            nudge,
        })
    }

    pub fn witnesses(&self) -> Option<Vec<Witness>> {
        let slots = 0..self.packed.heads.len();
        slots.map(|slot| self.witness(slot)).collect()
    }

    fn end(&self, index: usize) -> Option<Vec<i16>> {
        let (bundle, shift) = (index / BUNDLE, 8 * (index % BUNDLE));
        let bytes = self.packed.bundles.get(bundle)?.as_ref();
        let columns = self.columns[bundle].get_or_init(|| unpack(bytes, 2 * self.devices));
        let columns = columns.as_ref()?;
        let mut positions = vec![0; columns.len()];
        dispatch!(_simd => {
            for (position, [high, low]) in positions.iter_mut().zip(columns) {
                *position = ((high >> shift) << 8 | (low >> shift) & 0xff) as i16;
            }
        });
        Some(positions)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::{BUNDLE, Packed, Role, Witness};

    #[test]
    fn witnesses_unpack_only_for_their_own_number_of_devices() {
        let witness = |slot: i16| Witness {
            role: Role::Share(slot.into()),
            ends: (0..=slot % 2)
                .map(|end| vec![slot, -300 * slot, end, i16::MIN])
                .collect(),
            nudge: [slot.into(), 0.5],
        };
        let witnesses: Vec<_> = (0..).map(witness).take(2 * BUNDLE + 1).collect();
        let unpack = |devices| Packed::new(&witnesses).unpack(devices);
        assert_eq!(unpack(2).witnesses().as_ref(), Some(&witnesses));
        assert_eq!(unpack(2).nudge_mva(5), witnesses[5].nudge_mva());
        assert_eq!((unpack(1).witness(0), unpack(3).witness(0)), (None, None));
    }

    proptest! {
        #[test]
        fn repeated_narrow_and_wide_columns_come_back_exactly(
            kinds in vec((vec(any::<i16>(), 11), 0..3), 1..400),
            picks in vec(any::<prop::sample::Index>(), 600),
        ) {
            let position = |pick: &prop::sample::Index, slot: usize| {
                let (column, width) = pick.get(&kinds);
                column[slot] & [!0, !0xff, 0xff][*width as usize]
            };
            let witness = |slot| Witness {
                role: Role::Pole([0.5; 4]),
                ends: [picks.iter().map(|pick| position(pick, slot)).collect()].into(),
                nudge: [0.0; 2],
            };
            let witnesses: Vec<_> = (0..11).map(witness).collect();
            prop_assert_eq!(Packed::new(&witnesses).unpack(300).witnesses(), Some(witnesses));
        }
    }
}
