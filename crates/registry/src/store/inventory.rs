//! What a replica knows its disk to hold, so that a start needn't walk the history.
//!
//! The file names the length of each pack that it speaks for, and is void without them.

use std::collections::BTreeSet;
use std::io;

use disk::{Disk, Format};
use serde::{Deserialize, Serialize};
use summary::Digest;

use super::Packs;

pub const INVENTORY_FILE: &str = "whole-pages";
const FORMAT: Format = Format {
    name: "whole pages",
    version: 2,
};
/// It has only the pages.
const OLD_FORMAT: Format = Format {
    version: 1,
    ..FORMAT
};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    /// The pages beneath which nothing is missing.
    pub whole: BTreeSet<Digest>,
    /// The payloads that no replica has.
    pub lost: BTreeSet<Digest>,
    /// Whether it comes from a file that named no packs.
    pub is_unchecked: bool,
}

impl Inventory {
    /// What the file says, whatever has become of the packs.
    pub fn read(disk: &dyn Disk) -> Self {
        Self::load(disk).0
    }

    /// What the file says, unless packs that were just opened have lost some of what it counted on.
    pub(super) fn open(disk: &dyn Disk, packs: &Packs) -> Self {
        let (inventory, lengths) = Self::load(disk);
        if packs.have_kept(&lengths) {
            return inventory;
        }
        tracing::warn!("packs are damaged or missing, so the history is looked through again");
        // The signs of that won't last until the next start. On a full disk, removing must do.
        let left = Self::of_lost(inventory.lost);
        _ = (disk.remove(INVENTORY_FILE)).and_then(|()| left.clone().save(disk, packs, 0));
        left
    }

    /// It must have been learnt after this many losses.
    pub(super) fn save(self, disk: &dyn Disk, packs: &Packs, losses: u64) -> io::Result<()> {
        let lengths = packs.lengths();
        if packs.losses() != losses {
            return Err(io::Error::other("a loss has made the inventory void"));
        }
        FORMAT.save(disk, INVENTORY_FILE, &(self, lengths))
    }

    /// For a disk of which nothing else is known.
    pub fn save_lost(disk: &dyn Disk, lost: BTreeSet<Digest>) -> io::Result<()> {
        FORMAT.save(
            disk,
            INVENTORY_FILE,
            &(Self::of_lost(lost), Vec::<u32>::new()),
        )
    }

    /// What no replica has stays so, whatever becomes of this disk.
    pub fn of_lost(lost: BTreeSet<Digest>) -> Self {
        Self {
            lost,
            ..Self::default()
        }
    }

    fn load(disk: &dyn Disk) -> (Self, Vec<u32>) {
        let old = || {
            let inventory = Self {
                whole: OLD_FORMAT.load(disk, INVENTORY_FILE).ok()??,
                lost: BTreeSet::new(),
                is_unchecked: true,
            };
            Some((inventory, Vec::new()))
        };
        let saved = FORMAT.load(disk, INVENTORY_FILE).ok().flatten();
        saved.or_else(old).unwrap_or_default()
    }
}
