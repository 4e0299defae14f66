//! What a replica knows its disk to hold, so that a start needn't walk the history.
//!
//! The file names the length of each pack that it speaks for, and is void without them.

use std::collections::BTreeSet;
use std::io;

use disk::{Disk, Format};
use ledger::Mark;
use serde::{Deserialize, Serialize};
use summary::Digest;

use super::{Lengths, Packs};

pub const INVENTORY_FILE: &str = "whole-pages";
const FORMAT: Format = Format {
    name: "whole pages",
    version: 3,
};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    /// The pages beneath which nothing is missing.
    pub whole: BTreeSet<Digest>,
    /// The payloads that no replica has.
    pub lost: BTreeSet<Digest>,
    /// Whether it comes from a file that named no packs.
    pub is_unchecked: bool,
    /// What is behind this horizon may be missing, even beneath a whole page.
    pub horizon: Mark,
    /// Nothing is left here of this many moves.
    pub cleared: usize,
    /// The last move of a horizon that the log has since lost. What it took may be nowhere else.
    pub abandoned: Option<Digest>,
}

impl Inventory {
    /// What the file says, whatever has become of the packs.
    pub fn read(disk: &dyn Disk) -> Self {
        Self::load(disk).0
    }

    /// What the file says, unless packs that were just opened have lost some of what it counted on.
    pub(super) fn open(disk: &dyn Disk, packs: &Packs) -> Self {
        let (mut inventory, lengths) = Self::load(disk);
        if packs.lengths().is_empty() && !packs.has_loose() {
            inventory.cleared = usize::MAX;
        }
        if packs.have_kept(&lengths) {
            return inventory;
        }
        tracing::warn!("packs are damaged or missing, so the history is looked through again");
        // The signs of that won't last until the next start. On a full disk, removing must do.
        let left = inventory.voided();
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

    /// For a disk that was just filled as far as this horizon, and of which nothing else is known.
    pub fn save_restored(disk: &dyn Disk, lost: BTreeSet<Digest>, horizon: Mark) -> io::Result<()> {
        let inventory = Self {
            lost,
            horizon,
            cleared: horizon.moves(),
            ..Self::default()
        };
        FORMAT.save(disk, INVENTORY_FILE, &(inventory, Lengths::new()))
    }

    /// What no replica has stays so, whatever becomes of this disk, and so does what has moved.
    pub fn voided(self) -> Self {
        Self {
            whole: BTreeSet::new(),
            is_unchecked: false,
            ..self
        }
    }

    fn load(disk: &dyn Disk) -> (Self, Lengths) {
        let of = |version| Format { version, ..FORMAT };
        let old = || {
            let second = of(2).load(disk, INVENTORY_FILE).ok().flatten();
            let (whole, lost, is_unchecked, lengths) = second.or_else(|| {
                let whole = of(1).load(disk, INVENTORY_FILE).ok()??;
                Some((whole, BTreeSet::new(), true, Vec::<u32>::new()))
            })?;
            let inventory = Self {
                whole,
                lost,
                is_unchecked,
                ..Self::default()
            };
            Some((inventory, (1..).zip(lengths).collect()))
        };
        let saved = FORMAT.load(disk, INVENTORY_FILE).ok().flatten();
        saved.or_else(old).unwrap_or_default()
    }
}
