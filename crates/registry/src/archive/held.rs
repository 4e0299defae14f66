//! The part of the history that a replica or a backup must hold: all on this side of the horizon.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use ledger::{Horizon, Ledger, Record, Shelf};
use summary::Digest;

use super::{Archive, Link, Page};

#[derive(Clone)]
pub struct Held {
    /// With all that is beneath them, as far as the pages that have moved.
    pub pages: Vec<Digest>,
    /// Those that are on none of the pages.
    pub payloads: Vec<Digest>,
    pub horizon: Horizon,
    /// Where the lookback's are among the payloads.
    lookback: Range<usize>,
}

impl Held {
    pub fn new(archive: &Archive, ledger: &Ledger) -> Self {
        let mut held = Self {
            pages: Vec::new(),
            payloads: archive.recent().flat_map(Record::payloads).collect(),
            horizon: ledger.horizon().clone(),
            lookback: 0..0,
        };
        held.pages = held.unmoved(archive.links().map(|it| it.digest).collect());
        if !held.horizon.moves.is_empty() {
            let first = held.payloads.len();
            held.payloads.extend(archive.lookback.payloads());
            held.lookback = first..held.payloads.len();
        }
        held
    }

    /// Releases from before the lookback kept nothing that had moved.
    pub fn drop_lookback(&mut self) {
        self.payloads.drain(std::mem::take(&mut self.lookback));
    }

    /// For a snapshot's archive, and the ledger and the records that later entries have made. The
    /// log can make those records' pages again, so only their payloads count.
    pub fn with_later(archive: &Archive, ledger: &Ledger, later: &[Record]) -> io::Result<Self> {
        if ledger.horizon().moves.is_empty() {
            let mut held = Self::new(archive, ledger);
            held.payloads
                .extend(later.iter().flat_map(Record::payloads));
            return Ok(held);
        }
        let (mut archive, mut new) = (archive.clone(), BTreeMap::new());
        for record in later {
            let pages = archive.push(record.clone(), ledger.horizon().extent.page_bytes)?;
            new.extend(pages.into_iter().map(|it| (Digest::of(&it), it)));
        }
        let mut held = Self::new(&archive, ledger);
        while let Some(at) = held.pages.iter().position(|it| new.contains_key(it)) {
            let digest = held.pages.remove(at);
            let (linked, named) = Page::decode(digest, &new[&digest])?.contents();
            held.pages.extend(held.unmoved(linked));
            held.payloads.extend(named);
        }
        Ok(held)
    }

    /// Of the pages that a held one links to, those that are held too.
    pub fn unmoved(&self, mut pages: Vec<Digest>) -> Vec<Digest> {
        pages.retain(|it| !self.horizon.extent.pages.contains(it));
        pages
    }
}

/// The part of what is held that a move may list too: all from before a cycle, and whatever else could
/// have the same bytes, which is any input file, and a summary that came twice in one cycle.
pub struct Fringe(BTreeSet<Digest>);

impl Fringe {
    pub async fn before<F: Future<Output = io::Result<Page>>>(
        cycle: u64,
        held: &Held,
        archive: &Archive,
        read: impl Fn(Digest) -> F,
    ) -> io::Result<Self> {
        let mut fringe = BTreeSet::from_iter(held.payloads.iter().copied());
        let inputs = archive.top(Shelf::Inputs, |_| false).contents().0;
        let mut unread = Vec::new();
        for link in archive.links().filter(|it| held.pages.contains(&it.digest)) {
            unread.push((link.clone(), inputs.contains(&link.digest)));
        }
        while let Some((Link { digest, cycles }, is_of_inputs)) = unread.pop() {
            let has_moved = held.horizon.extent.pages.contains(&digest);
            if !has_moved && (*cycles.start() < cycle || is_of_inputs) {
                let page = read(digest).await?;
                fringe.insert(digest);
                fringe.extend(page.contents().1);
                unread.extend(page.links.into_iter().map(|it| (it, is_of_inputs)));
            }
        }
        Ok(Self(fringe))
    }

    pub fn contains(&self, digest: &Digest) -> bool {
        self.0.contains(digest)
    }
}

/// Adds a page to a set in which each stands for all that is beneath it, which keeps the set small.
pub fn cover(pages: &mut BTreeSet<Digest>, page: Digest, linked: &[Digest]) {
    linked.iter().for_each(|it| _ = pages.remove(it));
    pages.insert(page);
}
