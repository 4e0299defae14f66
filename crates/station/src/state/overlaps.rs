//! A tie's last feeder may be dead or cut off, so that its rows stand until their periods end. A store
//! behind that tie may obey them whenever this area has no row for it.

use agent::Unheeded;
use jiff::Timestamp;

use super::State;
use crate::record::Entry;

impl State {
    /// Records until when each last feeder's rows may stand, or may have stood.
    pub(super) fn note_overlaps(&mut self) {
        let Some(ties) = self.unheeded.take() else {
            return;
        };
        let overlaps = ties
            .iter()
            .filter_map(|(id, Unheeded { revision, until })| {
                let known = self.record.overlaps.get(id).filter(|it| it.0 == *revision);
                let until = match known {
                    Some(known) => known.1.min(until.unwrap_or(self.time())),
                    None => (*until)?,
                };
                Some((id.clone(), (*revision, until)))
            });
        // Nor does a dead neighbour hear that its tie was removed.
        let mut all = self.record.overlaps.clone();
        all.retain(|id, _| !ties.contains_key(id) && self.record.news.contains_key(id));
        all.extend(overlaps);
        if all != self.record.overlaps {
            self.note(Entry::Overlaps(all));
            self.change();
        }
    }

    /// As far as it bears on the stores at `start`. The rest of that period is about to get rows.
    pub(super) fn overlap_end(&self, tie: &str, start: Timestamp) -> Option<Timestamp> {
        let (_, until) = self.record.overlaps.get(tie)?;
        Some(start.max(self.time()).min(*until))
    }
}
