//! A backup's note of what it is known to hold, so that the next needn't read it all.

use std::collections::BTreeSet;
use std::io;

use disk::{Disk, Format};
use ledger::{Horizon, Mark};
use serde::{Deserialize, Serialize};
use summary::Digest;

use crate::store::{Lengths, Packs};

const FILE: &str = "checked";
const FORMAT: Format = Format {
    name: "checked part of a backup",
    version: 1,
};

#[derive(Serialize, Deserialize)]
pub struct Checked {
    /// Each page that the backup has, it has with all that is beneath it, as far as this horizon.
    pub horizon: Mark,
    /// The note is void without these.
    pub lengths: Lengths,
    /// The pages beneath which the present round of reading has been.
    pub pages: BTreeSet<Digest>,
    /// But for these, of which there was no sound copy.
    pub lost: BTreeSet<Digest>,
}

impl Checked {
    /// `None` unless it still holds. It stays removed if the backup fails, so the next reads everything.
    pub fn take(disk: &dyn Disk, packs: &Packs, horizon: &Horizon) -> io::Result<Option<Self>> {
        let note: Option<Self> = FORMAT.load(disk, FILE).ok().flatten();
        if note.is_some() {
            disk.remove(FILE)?;
        }
        Ok(note.filter(|it| horizon.includes(it.horizon) && packs.have_kept(&it.lengths)))
    }

    /// With no horizon there is no note, since the backup may then be the only other copy.
    pub fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        match self.horizon.moves() {
            0 => Ok(()),
            _ => FORMAT.save(disk, FILE, self),
        }
    }
}
