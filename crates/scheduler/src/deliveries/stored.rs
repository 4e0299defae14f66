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
    /// Whether the folder's outages came after its mark, and left that sound.
    pub outages_follow_mark: bool,
    /// Those outages, if they count though they may be an old copy.
    pub doubted_outages: Option<Digest>,
    /// When the machine booted, by its clock at the last start. Only a boot or a step of the clock moves that.
    booted: Timestamp,
    /// The clock stood otherwise at some save since that start. It may have come back since.
    has_stepped: bool,
}

fn boot_time() -> Timestamp {
    protocol::clock::now() - SignedDuration::from_secs(clock_gettime(ClockId::Boottime).tv_sec)
}

impl Notes {
    fn has_clock_moved(&self) -> bool {
        self.has_stepped || boot_time().duration_since(self.booted).unsigned_abs() > CLOCK_ERROR
    }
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
    let notes = load_notes(state);
    if notes.has_clock_moved() {
        receipts.own.values_mut().for_each(Receipt::doubt_clock);
    }
    receipts.notes = Notes {
        booted: boot_time(),
        has_stepped: false,
        ..notes
    };
    receipts
}

fn load_notes(state: &Path) -> Notes {
    let notes = RealDisk::open(state).and_then(|disk| NOTES_FORMAT.load(&disk, NOTES));
    notes.ok().flatten().unwrap_or_default()
}

pub fn save(state: &Path, receipts: &Receipts) -> io::Result<()> {
    let disk = RealDisk::open(state)?;
    FORMAT.save(&disk, RECEIPTS, receipts)?;
    let (stored, mut notes) = (load_notes(state), receipts.notes.clone());
    let was_noted = stored.booted == notes.booted && stored.has_stepped;
    notes.has_stepped = was_noted || notes.has_clock_moved();
    if stored != notes {
        NOTES_FORMAT.save(&disk, NOTES, &notes)?;
    }
    Ok(())
}
