//! What a marker says: that its document is whole and, if `flexgate deliver` left several together, which those are.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::SystemTime;

use disk::{Disk, Format};

use crate::{Document, Holdings, MARKER, Name, Rules};

const FORMAT: Format = Format {
    name: "lot",
    version: 1,
};
/// A longer marker is a feed's own.
const MOST_BYTES: u64 = 1 << 20;

/// A document that lies in the folder with its marker.
#[derive(Clone, PartialEq)]
pub struct Ready {
    pub entry: String,
    pub document: Document,
    /// The entries that its marker lists.
    lot: Vec<String>,
    /// Whether an earlier try's 200 or 202 lay beside it for so long that its sender may have read that.
    pub(crate) may_seem_taken: bool,
}

pub(crate) fn of_lot(entries: &[String]) -> io::Result<Vec<u8>> {
    match entries {
        [_] => Ok(Vec::new()),
        _ => FORMAT.encode(&entries),
    }
}

/// Whether a document has been written since its marker was, as by a retry that is under way or was cut.
///
/// A copy may keep a file's date, and a restore changes files in any order, so both dates must say so.
fn is_rewritten(disk: &dyn Disk, entry: &str) -> io::Result<bool> {
    let marker = format!("{entry}{MARKER}");
    Ok(disk.modified(entry)? > disk.modified(&marker)?
        && disk.changed(entry)? > disk.changed(&marker)?)
}

impl Ready {
    /// `None` unless its marker vouches for the bytes that have just been read from `entry`. It was `written` then.
    pub fn read(
        disk: &dyn Disk,
        entry: &str,
        document: Document,
        written: Option<SystemTime>,
    ) -> io::Result<Option<Self>> {
        if is_rewritten(disk, entry)? || disk.changed(entry)? != written {
            return Ok(None);
        }
        let (marker, mut lot) = (format!("{entry}{MARKER}"), Vec::new());
        if (1..MOST_BYTES).contains(&disk.length(&marker)?.unwrap_or(0)) {
            // A feed may put anything there, and let nobody read it.
            lot = FORMAT
                .load(disk, &marker)
                .ok()
                .flatten()
                .unwrap_or_default();
        }
        let entry = entry.into();
        Ok(Some(Self {
            entry,
            document,
            lot,
            may_seem_taken: false,
        }))
    }

    pub(crate) fn is_alone(&self) -> bool {
        self.lot.is_empty()
    }

    pub(crate) fn is_with(&self, other: &Self) -> bool {
        self.entry == other.entry || self.lot.contains(&other.entry)
    }
}

impl Rules {
    /// Gives each its lot and its basis. Those whose lot is not all there are given apart, with an entry
    /// that it lacks.
    pub fn gather(
        self,
        holdings: &Holdings,
        all: Vec<Ready>,
    ) -> (Vec<Ready>, Vec<(String, String)>) {
        let found = BTreeSet::from_iter(all.iter().map(|it| it.entry.clone()));
        let is_lacking = |entry: &&String| {
            let is_kept = entry
                .parse()
                .is_ok_and(|it| !holdings.digests(&it).is_empty());
            !found.contains(*entry) && !is_kept
        };
        let (mut lots, mut waiting) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        // As in a request, readings belong to no lot. A look takes them apart from the others.
        let is_reading = |entry: &str| {
            entry
                .parse::<Name>()
                .is_ok_and(|it| self.is_reading(&it.file))
        };
        for mut ready in all {
            let is_loose = is_reading(&ready.entry);
            ready.lot.retain(|it| !is_loose && !is_reading(it));
            match ready.lot.iter().find(is_lacking) {
                Some(lacking) => waiting.push((ready.entry.clone(), lacking.clone())),
                None => lots.entry(ready.lot.clone()).or_default().push(ready),
            }
        }
        let mut whole = Vec::new();
        for (lot, members) in lots {
            let mut documents = Vec::from_iter(members.iter().map(|it| it.document.clone()));
            if !lot.is_empty() {
                self.bind(&mut documents);
            }
            self.ground(holdings, &mut documents);
            let members = members.into_iter().zip(documents);
            whole.extend(members.map(|(it, document)| Ready { document, ..it }));
        }
        (whole, waiting)
    }
}
