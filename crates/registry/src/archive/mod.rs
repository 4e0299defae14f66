//! The ledger's history, kept as trees of content-addressed pages.
//!
//! Each kind of record has a shelf. New records stay in the replicated state until they fill a
//! page. Links to pages stay there until they fill a page of links, and so on, so the state grows
//! only with the logarithm of the history. Pages are stored and repaired like any other payload.

mod held;
mod index;
mod lookback;
mod schedules;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;

use bytes::Bytes;
use disk::Format;
use ledger::{Ledger, Record};
use serde::{Deserialize, Serialize};
use summary::Digest;

pub use held::{Fringe, Held, cover};
use index::Index;
use lookback::Lookback;
use schedules::Schedules;

const FORMAT: Format = Format {
    name: "archive page",
    version: 2,
};

/// A page of links holds one for each this many bytes that a page of records may take.
const BYTES_PER_LINK: usize = 2048;

#[derive(Clone, Default, Serialize)]
pub struct Archive {
    shelves: BTreeMap<ledger::Shelf, Shelf>,
    pub index: Index,
    pub schedules: Schedules,
    pub lookback: Lookback,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Shelf {
    /// Level 0 links to pages of records. Higher levels are older, and link to pages of links.
    levels: Vec<Vec<Link>>,
    recent: Vec<Record>,
    recent_bytes: usize,
}

/// Names a page, and the cycles of the records beneath it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Link {
    pub digest: Digest,
    pub cycles: RangeInclusive<u64>,
}

/// Links and then records, oldest first. A stored page has one or the other.
#[derive(Default, Serialize, Deserialize)]
pub struct Page {
    pub links: Vec<Link>,
    pub records: Vec<Record>,
}

impl Page {
    pub fn decode(digest: Digest, bytes: &[u8]) -> io::Result<Self> {
        FORMAT.decode(&format!("archive page {digest}"), bytes)
    }

    /// The pages and the payloads that it names.
    pub fn contents(&self) -> (Vec<Digest>, Vec<Digest>) {
        let payloads = self.records.iter().flat_map(Record::payloads);
        (
            self.links.iter().map(|link| link.digest).collect(),
            payloads.collect(),
        )
    }

    fn seal(&self) -> io::Result<(Link, Bytes)> {
        let linked = self
            .links
            .iter()
            .flat_map(|link| [*link.cycles.start(), *link.cycles.end()]);
        let cycles = linked.chain(self.records.iter().map(Record::cycle));
        let (first, last) =
            cycles.fold((u64::MAX, 0), |(a, b), cycle| (a.min(cycle), b.max(cycle)));
        let bytes = Bytes::from(FORMAT.encode(self)?);
        let link = Link {
            digest: Digest::of(&bytes),
            cycles: first..=last,
        };
        Ok((link, bytes))
    }
}

impl Archive {
    /// Before log version 6 it had no indexes, and before 7 no lookback.
    pub fn decode(bytes: &[u8], ledger: &Ledger, lacks_revisions: bool) -> postcard::Result<Self> {
        let (shelves, rest) = postcard::take_from_bytes(bytes)?;
        let ((index, schedules), rest) = match rest {
            [] => ((Index::assumed(ledger), Schedules::default()), rest),
            rest => postcard::take_from_bytes(rest)?,
        };
        let lookback = match rest {
            [] => Lookback::assumed(ledger),
            rest if lacks_revisions => Lookback::decode_v7(rest)?,
            rest => postcard::from_bytes(rest)?,
        };
        Ok(Self {
            shelves,
            index,
            schedules,
            lookback,
        })
    }

    /// Adds a record. Returns the pages that it filled, each before the page that links to it.
    pub fn push(&mut self, record: Record, page_bytes: usize) -> io::Result<Vec<Bytes>> {
        self.index.add(&record);
        self.schedules.add(&record);
        self.lookback.add(&record);
        let shelf = self.shelves.entry(record.shelf()).or_default();
        let mut page = Page {
            links: Vec::new(),
            records: shelf.take_in(record, page_bytes)?,
        };
        let mut sealed = Vec::new();
        if page.records.is_empty() {
            return Ok(sealed);
        }
        for level in 0.. {
            let (link, bytes) = page.seal()?;
            sealed.push(bytes);
            if level == shelf.levels.len() {
                shelf.levels.push(Vec::new());
            }
            let links = &mut shelf.levels[level];
            links.push(link);
            if links.len() < (page_bytes / BYTES_PER_LINK).max(3) {
                break;
            }
            page = Page {
                links: std::mem::take(links),
                records: Vec::new(),
            };
        }
        Ok(sealed)
    }

    /// The part of one shelf that is in the state, with only the records that `keep` picks.
    pub fn top(&self, shelf: ledger::Shelf, keep: impl Fn(&Record) -> bool) -> Page {
        let top = |shelf: &Shelf| Page {
            links: shelf.links().cloned().collect(),
            records: shelf.recent.iter().filter(|it| keep(it)).cloned().collect(),
        };
        self.shelves.get(&shelf).map(top).unwrap_or_default()
    }

    /// The pages that the state links to directly.
    pub fn links(&self) -> impl Iterator<Item = &Link> {
        self.shelves.values().flat_map(Shelf::links)
    }

    /// The shelves with records from before this cycle that are not on a page yet.
    pub fn unsealed(&self, before: u64) -> Vec<ledger::Shelf> {
        let has_old = |shelf: &Shelf| shelf.recent.iter().any(|it| it.cycle() < before);
        let shelves = self.shelves.iter().filter(|(_, shelf)| has_old(shelf));
        shelves.map(|(&kind, _)| kind).collect()
    }

    /// The records that are not on a page yet.
    pub fn recent(&self) -> impl Iterator<Item = &Record> {
        self.shelves.values().flat_map(|shelf| &shelf.recent)
    }
}

impl Shelf {
    fn links(&self) -> impl Iterator<Item = &Link> {
        self.levels.iter().rev().flatten()
    }

    /// Returns the records for a new page, if one is due.
    fn take_in(&mut self, record: Record, page_bytes: usize) -> io::Result<Vec<Record>> {
        let count = if let Record::Seal(_, before) = record {
            let last = self.recent.iter().rposition(|it| it.cycle() < before);
            last.map(|last| last + 1)
        } else {
            self.recent_bytes += size_of(&record)?;
            self.recent.push(record);
            (self.recent_bytes >= page_bytes).then_some(self.recent.len())
        };
        let Some(count) = count else {
            return Ok(Vec::new());
        };
        let rest = self.recent.split_off(count);
        self.recent_bytes = rest.iter().map(size_of).sum::<io::Result<_>>()?;
        Ok(std::mem::replace(&mut self.recent, rest))
    }
}

fn size_of(record: &Record) -> io::Result<usize> {
    Ok(postcard::to_stdvec(record).map_err(io::Error::other)?.len())
}

/// The newest `limit` records beneath `top` that `keep` picks, oldest first.
///
/// Pages with nothing from `cycles` are not read.
pub async fn search<F: Future<Output = io::Result<Page>>>(
    read: impl Fn(Digest) -> F,
    top: Page,
    cycles: &[RangeInclusive<u64>],
    limit: usize,
    keep: impl Fn(&Record) -> bool,
) -> io::Result<Vec<Record>> {
    let overlaps = |link: &Link| {
        cycles
            .iter()
            .any(|it| link.cycles.start() <= it.end() && it.start() <= link.cycles.end())
    };
    let (mut found, mut unread, mut page) = (Vec::new(), Vec::new(), top);
    loop {
        let wanted = page.records.into_iter().rev().filter(&keep);
        found.extend(wanted.take(limit - found.len()));
        unread.extend(page.links.into_iter().filter(overlaps));
        match unread.pop() {
            Some(Link { digest, .. }) if found.len() < limit => {
                page = read(digest).await?;
            }
            _ => break,
        }
    }
    found.reverse();
    Ok(found)
}
