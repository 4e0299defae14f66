//! The ledger's history, kept as trees of content-addressed pages.
//!
//! Each kind of record has a shelf. New records stay in the replicated state until they fill a
//! page. Links to pages stay there until they fill a page of links, and so on, so the state grows
//! only with the logarithm of the history. Pages are stored and repaired like any other payload.

mod index;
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

use index::Index;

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
struct Link {
    digest: Digest,
    cycles: RangeInclusive<u64>,
}

/// Links and then records, oldest first. A stored page has one or the other.
#[derive(Default, Serialize, Deserialize)]
pub struct Page {
    links: Vec<Link>,
    records: Vec<Record>,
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
    /// Before log version 6 it had no index.
    pub fn decode(bytes: &[u8], ledger: &Ledger) -> postcard::Result<Self> {
        let (shelves, rest) = postcard::take_from_bytes(bytes)?;
        let index = match rest {
            [] => Index::assumed(ledger),
            rest => postcard::from_bytes(rest)?,
        };
        Ok(Self { shelves, index })
    }

    /// Adds a record. Returns the pages that it filled, each before the page that links to it.
    pub fn push(&mut self, record: Record, page_bytes: usize) -> io::Result<Vec<Bytes>> {
        self.index.add(&record);
        let shelf = self.shelves.entry(record.shelf()).or_default();
        shelf.recent_bytes += postcard::to_stdvec(&record)
            .map_err(io::Error::other)?
            .len();
        shelf.recent.push(record);
        let mut sealed = Vec::new();
        if shelf.recent_bytes < page_bytes {
            return Ok(sealed);
        }
        shelf.recent_bytes = 0;
        let mut page = Page {
            links: Vec::new(),
            records: std::mem::take(&mut shelf.recent),
        };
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
    pub fn pages(&self) -> impl Iterator<Item = Digest> {
        let links = self.shelves.values().flat_map(Shelf::links);
        links.map(|link| link.digest)
    }

    /// The payloads of the records that are not on a page yet.
    pub fn recent_payloads(&self) -> impl Iterator<Item = Digest> {
        let records = self.shelves.values().flat_map(|shelf| &shelf.recent);
        records.flat_map(Record::payloads)
    }
}

impl Shelf {
    fn links(&self) -> impl Iterator<Item = &Link> {
        self.levels.iter().rev().flatten()
    }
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
