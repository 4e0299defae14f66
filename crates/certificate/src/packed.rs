//! The stored form of a period's witnesses.

use std::cell::{OnceCell, RefCell};

use grid::Complex;
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use crate::{Role, Witness};

/// How many witnesses are compressed together. More are smaller, but a dispatch needs only a few.
const BUNDLE: usize = 4;

/// One period's witnesses, compressed: they are nearly all of an area's memory and private file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Packed(Vec<Bundle>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Bundle {
    /// Each witness's role, number of ends and nudge.
    heads: Vec<(Role, u8, [f32; 2])>,
    /// The high bytes of all positions, then the low bytes. Each device's lie together, since
    /// they take few values and neighbouring devices often repeat them.
    #[serde(with = "serde_bytes")]
    bytes: Box<[u8]>,
}

impl Packed {
    pub fn new(witnesses: &[Witness]) -> Self {
        let mut zstd = Compressor::new(1).expect("1 is a valid level");
        let bundles = witnesses.chunks(BUNDLE);
        Self(
            bundles
                .map(|bundle| Bundle::new(bundle, &mut zstd))
                .collect(),
        )
    }

    pub fn unpack(self, devices: usize) -> Unpacked {
        Unpacked {
            planes: vec![OnceCell::new(); self.0.len()],
            bundles: self.0,
            devices,
        }
    }
}

impl Bundle {
    fn new(witnesses: &[Witness], zstd: &mut Compressor) -> Self {
        let ends: Vec<&[i16]> = witnesses
            .iter()
            .flat_map(|witness| &witness.ends)
            .map(|end| &end[..])
            .collect();
        let total = ends.iter().map(|end| end.len()).sum();
        let mut planes = vec![0; 2 * total];
        let (highs, lows) = planes.split_at_mut(total);
        for (place, (highs, lows)) in highs
            .chunks_mut(ends.len())
            .zip(lows.chunks_mut(ends.len()))
            .enumerate()
        {
            for ((high, low), end) in highs.iter_mut().zip(lows).zip(&ends) {
                [*low, *high] = end[place].to_le_bytes();
            }
        }
        let compressed = zstd
            .compress(&planes)
            .expect("compressing in memory can't fail");
        let head = |witness: &Witness| (witness.role, witness.ends.len() as u8, witness.nudge);
        Self {
            heads: witnesses.iter().map(head).collect(),
            bytes: compressed.as_slice().into(),
        }
    }

    fn planes(&self, devices: usize) -> Option<Vec<u8>> {
        // Making one asks the processor for its features, which is slow in a virtual machine.
        thread_local!(static ZSTD: RefCell<Decompressor<'static>> = RefCell::default());
        let length = 4 * devices * count_ends(&self.heads);
        let planes = ZSTD.with_borrow_mut(|zstd| zstd.decompress(&self.bytes, length));
        planes.ok().filter(|planes| planes.len() == length)
    }
}

fn count_ends(heads: &[(Role, u8, [f32; 2])]) -> usize {
    heads.iter().map(|head| usize::from(head.1)).sum()
}

/// Decompresses each bundle when one of its witnesses is first asked for.
pub(crate) struct Unpacked {
    bundles: Vec<Bundle>,
    planes: Vec<OnceCell<Option<Vec<u8>>>>,
    devices: usize,
}

impl Unpacked {
    pub fn nudge_mva(&self, slot: usize) -> Complex {
        let (.., [p, q]) = self.bundles[slot / BUNDLE].heads[slot % BUNDLE];
        Complex::new(p.into(), q.into())
    }

    /// `None` if its bytes are not a witness of this many devices.
    pub fn witness(&self, slot: usize) -> Option<Witness> {
        let (bundle, within) = (self.bundles.get(slot / BUNDLE)?, slot % BUNDLE);
        let &(role, ends, nudge) = bundle.heads.get(within)?;
        let planes = self.planes[slot / BUNDLE].get_or_init(|| bundle.planes(self.devices));
        let planes = planes.as_ref()?;
        let (first, stride) = (
            count_ends(&bundle.heads[..within]),
            count_ends(&bundle.heads),
        );
        let (highs, lows) = planes.split_at(planes.len() / 2);
        let end = |end: usize| {
            let rows = highs.chunks_exact(stride).zip(lows.chunks_exact(stride));
            rows.map(|(highs, lows)| i16::from_le_bytes([lows[end], highs[end]]))
                .collect()
        };
        Some(Witness {
            role,
            ends: (first..first + usize::from(ends)).map(end).collect(),
            nudge,
        })
    }

    pub fn witnesses(&self) -> Option<Vec<Witness>> {
        let count = self.bundles.iter().map(|bundle| bundle.heads.len()).sum();
        (0..count).map(|slot| self.witness(slot)).collect()
    }
}

#[cfg(test)]
mod tests {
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
}
