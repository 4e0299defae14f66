//! The revisions that a receiver gives to plain names.

use std::io;

use ledger::Revision;

use crate::holdings::Fact;
use crate::{Holdings, Kept};

/// What a copy knows beyond its own documents.
#[derive(Clone, Copy, Debug, Default)]
pub struct Numbering {
    /// Each has its own range of amendments. So two copies never give one number, and a successor's
    /// are above those that its predecessor gave out of touch.
    pub incarnation: u64,
    /// The highest revision of the file that is known to exist elsewhere.
    pub above: Revision,
}

impl Numbering {
    pub(crate) const AMENDMENTS: u64 = 1_000_000_000;

    /// Whether a receiver chose this revision, at an incarnation of 1 or more.
    pub fn gave(revision: Revision) -> bool {
        revision.amendment > Self::AMENDMENTS
    }

    /// The revision of a file's next plain name. It is below its feed's next number.
    pub fn next(self, holdings: &Holdings, file: &str) -> Revision {
        let mut last = holdings.highest(file).unwrap_or_default().max(self.above);
        let range = self.incarnation.saturating_add(holdings.lost_incarnations);
        let floor = range.saturating_mul(Self::AMENDMENTS);
        last.amendment = last.amendment.max(floor);
        last.amended()
    }
}

impl Kept {
    /// Moves all later ranges of amendments above those that are in use, if this `incarnation`'s is not.
    /// Incarnations begin again when the registry is restored.
    pub async fn outrun(&self, incarnation: u64) -> io::Result<()> {
        let holdings = self.holdings();
        let highest = holdings.files().filter_map(|it| holdings.highest(it));
        let ranges = highest.map(|it| it.amendment / Numbering::AMENDMENTS);
        // A higher one is a sender's own, and would leave no room.
        let used = ranges
            .filter(|it| *it < Numbering::AMENDMENTS)
            .max()
            .unwrap_or(0);
        if used <= incarnation.saturating_add(holdings.lost_incarnations) {
            return Ok(());
        }
        self.change(move |writer, disk| {
            let count = used.max(writer.holdings.lost_incarnations);
            writer.record(disk, vec![Fact::LostIncarnations(count)])
        })
        .await
    }
}
