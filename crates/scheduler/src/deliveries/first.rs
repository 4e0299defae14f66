//! The plain files of a scheduler's first start, which may be an upgrade from a release that had no others.
//!
//! They bear no revision, so one goes to the registry only if it can undo nothing there. Those that
//! the registry has had become revision 0. The rest stay in the folder, where they raise an alarm.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::time::SystemTime;

use disk::{Format, RealDisk};
use documents::{Document, Files, Id, Name, Revision, earlier};
use jiff::Timestamp;
use ledger::InputFile;
use serde::Deserialize;
use summary::Digest;

const RECEIPTS: &str = "receipts";
const RECEIPTS_FORMAT: Format = Format {
    name: "receipts of inputs",
    version: 1,
};

#[derive(Default)]
pub struct First {
    /// As last read. There are none once the first start is over.
    pub plain: Vec<Document>,
    /// What becomes revision 0, once no more can be delivered.
    pub done: Option<Vec<Document>>,
    /// Those that have been delivered, if only as part of a backlog.
    pub sent: Vec<Id>,
    in_force: Files,
    receipts: BTreeMap<String, Receipt>,
}

/// What had last happened to one name in the folder, as 0.4.0 and 0.5.0 stored it.
#[derive(Deserialize)]
struct Receipt {
    digest: Option<Digest>,
    _modified: SystemTime,
    _came_at: SystemTime,
    origin: Origin,
    _earlier: Vec<Digest>,
    _unseen: Vec<Range<SystemTime>>,
    /// The date of the last delivery that is known to have come before it.
    after: Option<Timestamp>,
    _dated: Option<Timestamp>,
}

#[derive(Deserialize)]
enum Origin {
    Watched,
    Found,
    Inherited { _since: SystemTime },
    Saved,
    Copied,
    Untimed,
    Replaced,
    Unclocked,
}

impl First {
    /// Reads what an earlier release left in `state`, if anything.
    pub fn load(state: &Path) -> Self {
        let stored = RealDisk::open(state).and_then(|disk| RECEIPTS_FORMAT.load(&disk, RECEIPTS));
        // The dates that it had seen follow these, and aren't needed.
        let (_is_new, receipts): (bool, _) = stored.ok().flatten().unwrap_or_default();
        Self {
            in_force: earlier::in_force(state).unwrap_or_default(),
            receipts,
            ..Self::default()
        }
    }

    /// The files that are due in this version of the registry's inputs, as revision 0.
    pub fn offers(&self, version: &ledger::Inputs) -> Vec<Document> {
        if self.done.is_some() {
            return Vec::new();
        }
        let mut offers = self.plain.clone();
        offers.retain(|it| self.is_due(it, version.files.get(&it.id.name.file)));
        // The last good files go first, so that the folder's are judged by them.
        let last_good = (self.in_force.iter()).filter(|it| !version.files.contains_key(it.0));
        for (name, file) in last_good {
            offers.retain(|it| it.id.name.file != *name);
            let name = Name::new(name, Revision::FIRST);
            offers.push(Document::new(name, file.bytes.clone(), file.delivered));
        }
        offers
    }

    fn is_due(&self, Document { id, .. }: &Document, standing: Option<&InputFile>) -> bool {
        let Some(standing) = standing else {
            return true;
        };
        if standing.digest == Some(id.digest) {
            return false;
        }
        // Only a receipt shows that it came after the one that stands, and was waiting for the registry. Equal
        // bytes don't show that nothing was delivered meanwhile, since a list returns to its earlier ones.
        self.receipts.get(&id.name.file).is_some_and(|it| {
            it.digest == Some(id.digest)
                && matches!(it.origin, Origin::Watched | Origin::Unclocked)
                && it.after == Some(standing.dated)
        })
    }

    /// Call when no more of them can be delivered.
    pub fn finish(&mut self, version: &ledger::Inputs) {
        let was_saved = |Document { id, .. }: &Document| {
            let receipt = self.receipts.get(&id.name.file);
            let receipt = receipt.filter(|it| it.digest == Some(id.digest));
            let standing = version.files.get(&id.name.file);
            self.sent.contains(id)
                || standing.is_some_and(|it| it.digest == Some(id.digest))
                || receipt.is_some_and(|it| matches!(it.origin, Origin::Saved | Origin::Replaced))
        };
        let mut saved = self.plain.clone();
        saved.retain(was_saved);
        *self = Self {
            done: Some(saved),
            ..Self::default()
        };
    }
}

/// Removes what only an earlier release reads, and tells its operator what has changed.
pub fn remove_earlier(folder: &Path, state: &Path) {
    if earlier::in_force(state).is_some() {
        tracing::warn!(
            "inputs are now numbered documents. A plain file that is put in the folder is refused: \
             number it, send it by PUT, or run `flexgate deliver`"
        );
    }
    earlier::remove(state);
    let paths = [RECEIPTS, "receipts-notes"].map(|it| state.join(it));
    for path in paths.into_iter().chain([folder.join("flexgate.mark")]) {
        _ = std::fs::remove_file(path);
    }
}
