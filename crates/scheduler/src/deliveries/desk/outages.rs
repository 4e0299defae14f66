//! A list of outages that may be a new export or an old copy, since the folder's mark is untouched.
//!
//! To use a line that is out is worse than to do without one that isn't. So its outages and the
//! registry's both count, with an alarm, until a list is delivered again.

use std::sync::Arc;

use inbox::Order;

use super::State;
use crate::Inputs;
use crate::deliveries::receipt::Now;
use crate::inputs::{CASE, OUTAGES};

impl State {
    /// Both lists' rows, if the folder has such a list, and the registry lacks some of them.
    fn both_lists(&self, now: Now) -> Option<Arc<[u8]>> {
        let (receipt, version) = (self.receipts.own.get(OUTAGES)?, &self.shared.version);
        let is_in_doubt = self.receipts.notes.outages_follow_mark
            && receipt.order(OUTAGES, version, now) == Order::Conflict
            && receipt.was_made_after(version.files.get(OUTAGES)?.dated, now);
        let own = self.files.as_ref()?.get(OUTAGES).filter(|_| is_in_doubt)?;
        let saved = self.shared.set.files.get(OUTAGES);
        inbox::add_rows(
            &self.reader,
            OUTAGES,
            &own.bytes,
            saved.map(|it| &*it.bytes),
        )
    }

    /// The list that is then due. A case that is in doubt with it must give its rows the same meaning.
    pub(super) fn outages_of_both(&self, now: Now) -> Option<Arc<[u8]>> {
        let (both, files) = (self.both_lists(now)?, self.files.as_ref()?);
        if self.having(Order::Conflict, now).any(|it| it.0 == CASE) {
            let own = Inputs::parse(files, None).ok()?;
            let (_, in_force) = self.shared.set.in_force()?;
            in_force.check_meant_for(&own, OUTAGES, files).ok()?;
        }
        Some(both)
    }

    /// Remembers the doubt, since the registry may soon have that very list.
    pub(super) fn note_doubted_outages(&mut self, now: Now) {
        let receipt = self.receipts.own.get(OUTAGES);
        let own = receipt
            .filter(|it| !it.was_saved())
            .and_then(|it| it.digest);
        let is_doubted =
            self.receipts.notes.doubted_outages == own || self.both_lists(now).is_some();
        self.receipts.notes.doubted_outages = own.filter(|_| is_doubted);
    }

    /// Whether outages are in force that only such a list may have.
    pub fn has_doubted_outages(&self, now: Now) -> bool {
        let mut standing = (self.having(Order::Same, now)).chain(self.having(Order::Conflict, now));
        let saved = self.shared.version.files.get(OUTAGES);
        saved.is_some_and(|it| Some(it.dated) == self.merged)
            || self.receipts.notes.doubted_outages.is_some()
                && standing.any(|it| it.0 == OUTAGES)
                && self.both_lists(now).is_none()
    }
}
