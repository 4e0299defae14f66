//! One period's evidence, and its bytes.

use std::cell::RefCell;
use std::hint::select_unpredictable;

use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

use super::file::compressed;
use super::fourth;
use crate::comparison::Plan;
use crate::outer::{Hint, StoredHint};
use crate::packed::{Index, Packed};
use crate::spool::Blob;
use crate::triangulation::StoredTriangulation;
use crate::{Frame, Patterns, Spool, Triangulation};

/// How a page of version 7 starts. Earlier ones start with a length, which is never written like this.
const MARK: [u8; 2] = [0x81, 0];
/// One that was proved by comparison networks, and has its [`Plan`] after its other tables.
const COMPARED_MARK: [u8; 2] = [0x82, 0];
/// A page of version 7 as it was first written, with nothing compressed but its witnesses.
const PLAIN_MARK: [u8; 2] = [0x80, 0];
/// No page's [`Tables`] take more.
const MOST_TABLE_BYTES: u64 = 1 << 28;

/// What a page has besides its witnesses and its hints. Each of its readers needs all of them.
type Tables = ([Numbers; 4], Option<Index>, StoredTriangulation);

/// One period's evidence. Versions 5 and 6 stored these fields as they are.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Page<B = ByteBuf> {
    pub frame: Frame,
    pub witnesses: Packed<B>,
    pub triangulation: Triangulation,
    /// Stored last, since only `check` reads them.
    #[serde(skip)]
    pub hints: Vec<(u8, Hint)>,
    /// Each device's most power in the proof, and then each store's least. Before version 6 it has
    /// only the first part, and that only under a solar error.
    pub proved_powers: Vec<f32>,
}

impl<'a, B: Deserialize<'a>> Page<B> {
    /// A page of version 4 has its own patterns, and is given none.
    pub(super) fn decode(
        bytes: &'a [u8],
        patterns: Option<&Patterns>,
        with_hints: bool,
    ) -> Option<Self> {
        let (mut page, rest) = match (patterns, bytes.split_first_chunk()) {
            (None, _) => fourth::page(bytes)?,
            (Some(patterns), Some((mark @ (&MARK | &COMPARED_MARK), bytes))) => {
                let ((witnesses, tables), rest): ((_, &Bytes), _) =
                    postcard::take_from_bytes(bytes).ok()?;
                let bytes = expanded(tables)?;
                let (tables, plan) = postcard::take_from_bytes(&bytes).ok()?;
                let mut page =
                    Self::seventh((witnesses, tables), patterns, with_hints.then_some(rest))?;
                if *mark == COMPARED_MARK {
                    let plan: Plan = postcard::from_bytes(plan).ok()?;
                    page.triangulation.compared = Some(plan.into());
                }
                return Some(page);
            }
            (Some(patterns), Some((&PLAIN_MARK, bytes))) => {
                let ((lists, witnesses, index, triangulation), rest) =
                    postcard::take_from_bytes(bytes).ok()?;
                let tables = (lists, index, triangulation);
                return Self::seventh((witnesses, tables), patterns, with_hints.then_some(rest));
            }
            (Some(patterns), _) => {
                let (mut page, rest): (Self, _) = postcard::take_from_bytes(bytes).ok()?;
                page.frame.patterns = patterns.clone();
                (page, rest)
            }
        };
        if with_hints {
            page.hints = postcard::from_bytes(rest).ok()?;
        }
        Some(page)
    }

    fn seventh(
        (mut witnesses, (lists, index, triangulation)): (Packed<B>, Tables),
        patterns: &Patterns,
        hints: Option<&[u8]>,
    ) -> Option<Self> {
        witnesses.index = index;
        let [baseline, up, down, proved_powers] = lists;
        let hints: Vec<(u8, StoredHint)> = match hints {
            Some(bytes) => postcard::from_bytes(bytes).ok()?,
            None => Vec::new(),
        };
        Some(Self {
            frame: Frame {
                baseline: baseline.read(f64::from_le_bytes)?.into(),
                up: up.read(f32::from_le_bytes)?.into(),
                down: down.read(f32::from_le_bytes)?.into(),
                patterns: patterns.clone(),
                play: Default::default(),
            },
            witnesses,
            triangulation: triangulation.read(),
            hints: hints
                .into_iter()
                .map(|(slot, hint)| (slot, hint.read()))
                .collect(),
            proved_powers: proved_powers.read(f32::from_le_bytes)?,
        })
    }
}

impl Page {
    /// One that [`Self::store`] wrote, with no patterns in its frame. `None` if it is lost or damaged.
    pub(crate) fn load(blob: &Blob) -> Option<Self> {
        Self::decode(&blob.read()?, Some(&Patterns::default()), true)
    }

    /// Its hints' prices and its triangulation's edges are rounded.
    pub(crate) fn store(&self, spool: &Spool) -> Blob {
        let Frame {
            baseline, up, down, ..
        } = &self.frame;
        let [up, down, powers] =
            [up, down, &self.proved_powers[..]].map(|it| Numbers::new(it, f32::to_le_bytes));
        let lists = [Numbers::new(baseline, f64::to_le_bytes), up, down, powers];
        let hints = Vec::from_iter(
            self.hints
                .iter()
                .map(|(slot, hint)| (slot, StoredHint::new(hint))),
        );
        let triangulation = StoredTriangulation::new(&self.triangulation);
        let mut room = Vec::with_capacity(2 * self.witnesses.size() + (1 << 14));
        let tables = (lists, &self.witnesses.index, triangulation);
        let (mark, tables) = match &self.triangulation.compared {
            Some(compared) => (COMPARED_MARK, compressed(&(tables, &compared.plan))),
            None => (MARK, compressed(&tables)),
        };
        room.extend(mark);
        let stored = (&self.witnesses, tables, hints);
        spool.put(postcard::to_extend(&stored, room).expect("a vector accepts any bytes"))
    }
}

fn expanded(bytes: &[u8]) -> Option<Vec<u8>> {
    thread_local! {
        /// To make one asks the processor what it can do, which a virtual machine traps.
        static EXPANDER: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
    }
    let size = zstd::zstd_safe::get_frame_content_size(bytes).ok()??;
    let size = size.min(MOST_TABLE_BYTES) as usize;
    EXPANDER.with_borrow_mut(|it| it.decompress(bytes, size).ok())
}

/// A list of numbers, with a byte for each. That names one seen lately, or says that a new one follows.
#[derive(Serialize, Deserialize)]
struct Numbers {
    tags: ByteBuf,
    news: ByteBuf,
}

impl Numbers {
    const NEW: u8 = u8::MAX;

    fn place(bytes: &[u8]) -> usize {
        let word = u32::from_le_bytes(*bytes.last_chunk().expect("a number has four bytes"));
        (word.wrapping_mul(0x9e37_79b9) >> 24).min(u32::from(Self::NEW) - 1) as usize
    }

    fn new<T: Copy, const N: usize>(numbers: &[T], to_bytes: impl Fn(T) -> [u8; N]) -> Self {
        let (mut recent, mut news, mut count) = ([[0; N]; 256], vec![[0; N]; numbers.len()], 0);
        let tag = |&number: &T| {
            let bytes = to_bytes(number);
            let place = Self::place(&bytes);
            let is_new = std::mem::replace(&mut recent[place], bytes) != bytes;
            // Whether it is new can't be predicted, so this doesn't branch.
            news[count] = bytes;
            count += usize::from(is_new);
            place as u8 | (Self::NEW * u8::from(is_new))
        };
        Self {
            tags: Vec::from_iter(numbers.iter().map(tag)).into(),
            news: news[..count].as_flattened().to_vec().into(),
        }
    }

    fn read<T, const N: usize>(&self, from_bytes: impl Fn([u8; N]) -> T) -> Option<Vec<T>> {
        let (mut recent, news, mut count) = ([[0; N]; 256], self.news.as_chunks().0, 0);
        let number = |&tag: &u8| {
            let (is_new, new) = (tag == Self::NEW, news.get(count).copied().unwrap_or([0; N]));
            count += usize::from(is_new);
            // A known number's write goes to a spare place.
            let place = Self::place(&new);
            recent[select_unpredictable(is_new, place, Self::NEW.into())] = new;
            from_bytes(recent[select_unpredictable(is_new, place, tag.into())])
        };
        let numbers = self.tags.iter().map(number).collect();
        (count * N == self.news.len()).then_some(numbers)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::Numbers;

    proptest! {
        #[test]
        fn numbers_come_back_bit_for_bit(bits in prop::collection::vec(prop_oneof![0..3_u64, any::<u64>()], 0..600)) {
            let stored = Numbers::new(&bits.repeat(2), u64::to_le_bytes);
            prop_assert_eq!(stored.read(u64::from_le_bytes), Some(bits.repeat(2)));
        }
    }
}
