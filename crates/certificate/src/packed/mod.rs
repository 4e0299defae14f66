//! The stored form of a period's witnesses, which are most of an area's private file.
//!
//! A *column* is one byte of one device's P or Q, in every dispatch. Like devices on one feeder move together,
//! so nearly half of the columns repeat another, and the rest are near one. Each distinct column is stored
//! as its difference from a recent one, in as few bits as that takes. Eight dispatches make a *bundle*, which is
//! read without the others.

mod bytes;
mod tagged;
mod write;

use std::cell::OnceCell;

use grid::Complex;
use grid::lanes::dispatch;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::{Role, Witness};

const BUNDLE: usize = size_of::<u64>();
/// A column is compared with this many before it. All of them would save another tenth.
const MOST_BACK: u32 = 16;

/// A reader may borrow the bundles, as `&Bytes`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Packed<B = ByteBuf> {
    /// Each witness's role, number of ends and nudge.
    heads: Vec<(Role, u8, [f32; 2])>,
    /// Of all witnesses' ends in turn: four bits for each distinct column's number of planes, and then those.
    bundles: Vec<B>,
    /// A page stores it apart, since before evidence 7 there is none and the bundles are [`tagged`].
    #[serde(skip)]
    pub(crate) index: Option<Index>,
}

/// What all bundles share. Distinct columns count from 1, and 0 is a column of zeros.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Index {
    /// The column of each position's high byte.
    highs: Vec<u32>,
    /// Each position that has a low byte, and its column.
    lows: Vec<(u32, u32)>,
    /// For each distinct column, how many lie between it and the one that it differs from.
    backs: ByteBuf,
}

impl Packed {
    /// Every end must have the same length.
    pub fn new(witnesses: &[Witness]) -> Self {
        let ends = witnesses.iter().flat_map(|witness| &*witness.ends);
        let (index, bundles) = write::pack(&Vec::from_iter(ends.map(|end| &end[..])));
        let head = |witness: &Witness| (witness.role, witness.ends.len() as u8, witness.nudge);
        Self {
            heads: witnesses.iter().map(head).collect(),
            bundles: bundles.into_iter().map(ByteBuf::from).collect(),
            index: Some(index),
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

impl Index {
    /// A bundle's part of each column. `None` unless its bytes hold exactly those.
    #[inline(always)]
    fn words(&self, bytes: &[u8]) -> Option<Vec<u64>> {
        let (widths, planes) = bytes.split_at_checked(self.backs.len().div_ceil(2))?;
        let (padded, mut read) = ([planes, &[0; BUNDLE]].concat(), 0);
        let mut words = vec![0; 1 + self.backs.len()];
        for (place, word) in words[1..].iter_mut().enumerate() {
            let width = widths[place / 2] >> (place % 2 * 4) & 0xf;
            let own = u64::from_le_bytes(*padded.get(read..)?.first_chunk()?);
            *word = own & !u64::MAX.unbounded_shl(8 * u32::from(width));
            read += usize::from(width);
        }
        for word in &mut words {
            *word = bytes::differences(*word);
        }
        for (place, &back) in self.backs.iter().enumerate() {
            words[place + 1] =
                bytes::sums(words[place + 1], words[place.checked_sub(back.into())?]);
        }
        (read == planes.len()).then_some(words)
    }

    /// Those of one of a bundle's dispatches.
    fn positions(&self, words: &[u64], place: usize) -> Option<Vec<i16>> {
        let byte = |column: u32| Some((words.get(column as usize)? >> (8 * place)) as u8);
        let mut positions = vec![0; self.highs.len()];
        for (position, &column) in positions.iter_mut().zip(&self.highs) {
            *position = bytes::joined(byte(column)?, 0);
        }
        for &(position, column) in &self.lows {
            let high = byte(*self.highs.get(position as usize)?)?;
            positions[position as usize] = bytes::joined(high, byte(column)?);
        }
        Some(positions)
    }
}

/// Unpacks each bundle when one of its witnesses is first asked for.
pub struct Unpacked<B> {
    packed: Packed<B>,
    columns: Vec<OnceCell<Option<Vec<u64>>>>,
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

    fn end(&self, end: usize) -> Option<Vec<i16>> {
        let (bytes, count) = (
            self.packed.bundles.get(end / BUNDLE)?.as_ref(),
            2 * self.devices,
        );
        let (words, place) = (&self.columns[end / BUNDLE], end % BUNDLE);
        let Some(index) = &self.packed.index else {
            let words = words.get_or_init(|| tagged::words(bytes, count));
            return Some(tagged::positions(words.as_ref()?, place));
        };
        let words = words.get_or_init(|| dispatch!(_simd => index.words(bytes)));
        index
            .positions(words.as_ref()?, place)
            .filter(|it| it.len() == count)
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

    fn alike(devices: i16) -> Vec<Witness> {
        let position = |slot: i16, device: i16| {
            256 * (slot * 37 % 200 - 100 + (slot * device + device / 7) % 3)
        };
        let witness = |slot| Witness {
            role: Role::Share(1.0),
            ends: [(0..2 * devices).map(|it| position(slot, it)).collect()].into(),
            nudge: [0.0; 2],
        };
        (0..80).map(witness).collect()
    }

    #[test]
    fn devices_that_move_nearly_together_take_under_two_bits_each() {
        assert!(Packed::new(&alike(100)).size() < 80 * 200 / 4);
    }

    proptest! {
        #[test]
        fn a_damaged_index_or_bundle_causes_no_panic(place: prop::sample::Index, byte: u8) {
            let packed = Packed::new(&alike(10)[..12]);
            let mut bytes = postcard::to_stdvec(&(&packed, &packed.index)).unwrap();
            *place.get_mut(&mut bytes) = byte;
            if let Ok((packed, index)) = postcard::from_bytes::<(Packed, _)>(&bytes) {
                let read = Packed { index, ..packed }.unpack(10).witnesses();
                prop_assert!(read.iter().flatten().flat_map(|it| &*it.ends).all(|it| it.len() == 20));
            }
        }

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
