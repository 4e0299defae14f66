//! When a history began. Nothing else tells apart two clusters that 0.3.0 or an earlier release
//! formed at the same addresses.

use jiff::Timestamp;
use ledger::{Record, Shelf};

use crate::archive::Page;
use crate::consensus::Replayed;
use crate::store::{Holding, Store};

/// The time of its first event. `None` if there is none yet, or this disk lacks its page.
pub async fn founded(log: &Replayed, store: &Store) -> Option<Timestamp> {
    let mut page = log.state.archive.top(Shelf::Events, |_| true);
    while let Some(digest) = page.links.first().map(|it| it.digest) {
        page = match store.holdings(vec![digest], usize::MAX).await.ok()?.pop()? {
            Holding::Intact(bytes) => Page::decode(digest, &bytes).ok()?,
            _ => return None,
        };
    }
    (page.records.iter().chain(&log.records)).find_map(|record| match record {
        Record::Event(event) => Some(event.at),
        _ => None,
    })
}
