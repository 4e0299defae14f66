//! The payloads in one state folder, with calls that block.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use disk::Disk;
use jiff::Timestamp;
use summary::Digest;

use super::catalogue::{Catalogue, Found, lock};
use super::pack::{self, End};
use super::{Holding, Payload, loose};

/// The payloads in a replica's state folder or in a backup.
pub struct Packs {
    catalogue: Catalogue,
    end: Mutex<End>,
    pack_bytes: u32,
    /// Whether there are payloads in files of their own, as earlier releases stored them.
    has_loose: AtomicBool,
}

/// Where some payloads come from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    /// Any pack may have them already.
    Unknown,
    /// They were just found to be absent, so only the latest packs can have them.
    Repair,
    /// The same, and they are so many that they are best kept out of the page cache.
    History,
}

impl Packs {
    /// For reading alone, even beside a running replica. It doesn't see what is stored later.
    pub fn read(disk: &dyn Disk) -> io::Result<Self> {
        // A loose file goes only once a pack has its payload, so they are looked for first.
        let has_loose = AtomicBool::new(loose::any(disk)?);
        let (catalogue, pack) = Catalogue::read(disk)?;
        Ok(Self {
            catalogue,
            end: Mutex::new(End::at(pack)),
            pack_bytes: 0,
            has_loose,
        })
    }

    /// For the one process that writes to the folder. A pack is full at `pack_bytes`.
    pub fn open(disk: &dyn Disk, pack_bytes: u32) -> io::Result<Self> {
        let packs = Self::read(disk)?;
        packs.catalogue.settle(disk)?;
        Ok(Self {
            pack_bytes,
            ..packs
        })
    }

    /// What it has of one payload. The bytes are checked.
    pub fn holding(&self, disk: &dyn Disk, digest: Digest) -> Holding {
        let found = self.holdings(disk, &[digest], usize::MAX).pop();
        found.unwrap_or(Holding::Nothing)
    }

    /// What it has of each of the first payloads, until their bytes reach `budget`.
    pub fn holdings(&self, disk: &dyn Disk, digests: &[Digest], budget: usize) -> Vec<Holding> {
        // A payload may move into a pack at any moment, so each is then looked for by itself.
        let has_loose = self.has_loose.load(SeqCst);
        let (mut holdings, mut bytes) = (Vec::new(), 0);
        for digests in digests.chunks(if has_loose { 1 } else { 64 }) {
            let mut loose = has_loose.then(|| loose::holding(disk, digests[0]));
            for (&digest, found) in digests.iter().zip(self.catalogue.find(disk, digests)) {
                let holding = best(disk, digest, &found, loose.take());
                match &holding {
                    Holding::Intact(payload) => bytes += payload.len(),
                    Holding::Damaged => tracing::warn!(%digest, "a stored payload is damaged"),
                    _ => {}
                }
                holdings.push(holding);
                if bytes >= budget {
                    return holdings;
                }
            }
        }
        holdings
    }

    /// Those of the payloads that it has no record of. The others' bytes are not checked.
    pub fn absent(&self, disk: &dyn Disk, mut digests: Vec<Digest>) -> Vec<Digest> {
        if self.has_loose.load(SeqCst) {
            digests.retain(|&it| !disk.exists(&loose::path(it)).unwrap_or(false));
        }
        let mut found = self.catalogue.find(disk, &digests).into_iter();
        digests.retain(|&digest| {
            let places = found.next().unwrap_or_default().places;
            !places.iter().any(|place| place.has(disk, digest))
        });
        digests
    }

    /// The file and the span of each record of a payload.
    pub fn records(&self, disk: &dyn Disk, digest: Digest) -> Vec<(String, Range<u64>)> {
        let places = self.catalogue.find(disk, &[digest]).remove(0).places;
        let there = places.into_iter().filter(|it| it.has(disk, digest));
        there.map(|it| (pack::path(it.pack), it.span())).collect()
    }

    /// Saves payloads durably, with one sync for all, apart from those that it has.
    pub fn add(
        &self,
        disk: &dyn Disk,
        payloads: &[Payload],
        source: Source,
        now: Timestamp,
    ) -> io::Result<()> {
        let end = &mut *lock(&self.end);
        let digests: Vec<_> = payloads.iter().map(|it| it.digest).collect();
        let found = match source {
            Source::Unknown => self.catalogue.find(disk, &digests),
            _ => self.catalogue.find_recent(&digests),
        };
        let mut seen = BTreeSet::new();
        let is_needed = |(payload, found): &(&Payload, Found)| {
            let holding = || best(disk, payload.digest, found, None);
            seen.insert(payload.digest) && !matches!(holding(), Holding::Intact(_))
        };
        let needed: Vec<_> = payloads.iter().zip(found).filter(is_needed).collect();
        if needed.is_empty() {
            return Ok(());
        }
        let start = self.make_room(disk, end)?;
        let payloads = needed.into_iter().map(|it| it.0);
        match end.append(disk, start, payloads, source, now) {
            Ok(entries) => self.catalogue.add(end.pack, entries),
            Err(error) => {
                // After a failed sync they could be read back, and yet not be on the disk.
                _ = disk.erase(&pack::path(end.pack), start.into()..u32::MAX.into());
                end.close();
                return Err(error);
            }
        }
        if end.length >= Some(self.pack_bytes) {
            end.close();
        }
        Ok(())
    }

    /// The offset for the next record.
    fn make_room(&self, disk: &dyn Disk, end: &mut End) -> io::Result<u32> {
        if let Some(length) = end.length {
            return Ok(length);
        }
        // A start sees no packs beyond one that is missing.
        while disk.exists(&pack::path(end.pack))? {
            disk.sync(&pack::path(end.pack))?;
            self.catalogue.add(end.pack, pack::scan(disk, end.pack)?);
            end.pack += 1;
        }
        let length = pack::create(disk, end.pack)?;
        self.catalogue.add(end.pack, Vec::new());
        Ok(*end.length.insert(length))
    }

    /// Gives the payloads' space back. They may return after a power cut.
    pub fn remove(&self, disk: &dyn Disk, digests: &[Digest]) -> io::Result<()> {
        for &digest in digests {
            if self.has_loose.load(SeqCst) {
                disk.remove(&loose::path(digest))?;
            }
            for (path, span) in self.records(disk, digest) {
                disk.erase(&path, span)?;
            }
        }
        Ok(())
    }

    /// Indexes the full packs, so that a start needn't read them. Calls must not overlap.
    pub fn index(&self, disk: &dyn Disk) -> io::Result<()> {
        let open = lock(&self.end).pack;
        self.catalogue.tidy(disk, open)
    }

    /// Moves these loose files into a pack. A damaged one stays until a good copy is here.
    pub(super) fn pack_loose(
        &self,
        disk: &dyn Disk,
        digests: &[Digest],
        now: Timestamp,
    ) -> io::Result<()> {
        let read = |&digest: &Digest| match self.holding(disk, digest) {
            Holding::Intact(bytes) => Some(Payload { digest, bytes }),
            _ => None,
        };
        let payloads: Vec<_> = digests.iter().filter_map(read).collect();
        self.add(disk, &payloads, Source::Unknown, now)?;
        (payloads.iter()).try_for_each(|it| disk.remove(&loose::path(it.digest)))
    }

    pub(super) fn has_loose(&self) -> bool {
        self.has_loose.load(SeqCst)
    }

    pub(super) fn look_for_loose(&self, disk: &dyn Disk) -> io::Result<()> {
        loose::any(disk).map(|any| self.has_loose.store(any, SeqCst))
    }
}

/// An intact copy if there is one, and otherwise whether there was any.
fn best(disk: &dyn Disk, digest: Digest, found: &Found, loose: Option<Holding>) -> Holding {
    let mut is_damaged = found.is_in_doubt;
    let packed = found.places.iter().map(|place| place.read(disk, digest));
    for holding in loose.into_iter().chain(packed) {
        match holding {
            Holding::Intact(_) => return holding,
            Holding::Damaged => is_damaged = true,
            _ => {}
        }
    }
    match is_damaged {
        true => Holding::Damaged,
        false => Holding::Nothing,
    }
}
