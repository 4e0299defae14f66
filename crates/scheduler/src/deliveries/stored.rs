//! The receipts on disk.

use std::io;
use std::path::Path;

use disk::{Format, RealDisk};
use jiff::{SignedDuration, Timestamp};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use summary::Digest;

use super::desk::Receipts;
use super::receipt::{CLOCK_ERROR, Receipt};

pub const RECEIPTS: &str = "receipts";
const FORMAT: Format = Format {
    name: "receipts of inputs",
    version: 1,
};
const NOTES: &str = "receipts-notes";
const NOTES_FORMAT: Format = Format {
    name: "notes on the receipts",
    version: 1,
};

/// They have a file of their own, so that the receipts' stays as 0.4.0 wrote it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Notes {
    /// What the folder held before its first mark. A backup may bring those back and leave the mark sound.
    pub unmarked: Option<Vec<Digest>>,
    /// When the machine booted, by its clock at the last start. Only a boot or a step of the clock moves that.
    booted: Timestamp,
}

pub fn load(state: &Path) -> Receipts {
    let mut receipts = match RealDisk::open(state).and_then(|disk| FORMAT.load(&disk, RECEIPTS)) {
        Ok(Some(receipts)) => receipts,
        // Until 0.3.0 a scheduler kept its files, but no receipts.
        Ok(None) if inbox::has_saved(state) => Receipts::default(),
        _ => {
            // Or a crash would make a new state look like that.
            let new = Receipts {
                is_new: true,
                ..Receipts::default()
            };
            _ = save(state, &new);
            new
        }
    };
    let up = SignedDuration::from_secs(clock_gettime(ClockId::Boottime).tv_sec);
    let (notes, booted) = (load_notes(state), protocol::clock::now() - up);
    if booted.duration_since(notes.booted).unsigned_abs() > CLOCK_ERROR {
        receipts.own.values_mut().for_each(Receipt::doubt_clock);
    }
    receipts.notes = Notes { booted, ..notes };
    receipts
}

fn load_notes(state: &Path) -> Notes {
    let notes = RealDisk::open(state).and_then(|disk| NOTES_FORMAT.load(&disk, NOTES));
    notes.ok().flatten().unwrap_or_default()
}

pub fn save(state: &Path, receipts: &Receipts) -> io::Result<()> {
    let disk = RealDisk::open(state)?;
    FORMAT.save(&disk, RECEIPTS, receipts)?;
    if load_notes(state) != receipts.notes {
        NOTES_FORMAT.save(&disk, NOTES, &receipts.notes)?;
    }
    Ok(())
}
