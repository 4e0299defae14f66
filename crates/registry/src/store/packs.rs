//! The payloads in one state folder, with calls that block.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use disk::Disk;
use jiff::Timestamp;
use summary::Digest;

use super::catalogue::{Catalogue, Found, Scanner, lock};
use super::pack::{self, End, Place};
use super::{Holding, Payload, loose};

/// By pack.
pub type Lengths = BTreeMap<u32, u32>;

/// The payloads in a replica's state folder or in a backup.
pub struct Packs {
    catalogue: Catalogue,
    end: Mutex<End>,
    pack_bytes: u32,
    /// Whether there are payloads in files of their own, as earlier releases stored them.
    has_loose: AtomicBool,
    /// How long each pack is known to be, but for those that were dropped.
    lengths: Mutex<Lengths>,
    /// The payloads that were read, and found damaged, and have not been written again.
    damaged: Mutex<BTreeSet<Digest>>,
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
        Self::load(disk, pack::scan)
    }

    fn load(disk: &dyn Disk, scanner: Scanner) -> io::Result<Self> {
        // A loose file goes only once a pack has its payload, so they are looked for first.
        let has_loose = AtomicBool::new(loose::any(disk)?);
        let (catalogue, pack) = Catalogue::read(disk, scanner)?;
        let dropped = lock(&catalogue.dropped).clone();
        let lengths = dropped.kept(1..pack).map(|it| Ok((it, length(disk, it)?)));
        Ok(Self {
            catalogue,
            end: Mutex::new(End::at(pack)),
            pack_bytes: 0,
            has_loose,
            lengths: Mutex::new(lengths.collect::<io::Result<_>>()?),
            damaged: Mutex::default(),
        })
    }

    /// For the one process that writes to the folder. A pack is full at `pack_bytes`.
    pub fn open(disk: &dyn Disk, pack_bytes: u32) -> io::Result<Self> {
        let packs = Self::load(disk, pack::scan_durable)?;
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
                    Holding::Intact(payload) => {
                        bytes += payload.len();
                        lock(&self.damaged).remove(&digest);
                    }
                    Holding::Nothing => _ = lock(&self.damaged).remove(&digest),
                    // A damaged index is made again, and says nothing of the payload.
                    Holding::Damaged if found.is_in_doubt => {}
                    Holding::Damaged if lock(&self.damaged).insert(digest) => {
                        tracing::warn!(%digest, "a stored payload is damaged");
                    }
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

    /// [`Self::holding`], with the packs themselves read in place of any index that is damaged.
    pub fn salvage(&self, disk: &dyn Disk, digest: Digest) -> io::Result<Holding> {
        loop {
            let holding = self.holding(disk, digest);
            if holding != Holding::Damaged || !self.catalogue.bypass_damaged(disk)? {
                return Ok(holding);
            }
        }
    }

    /// Those of the payloads that it has no record of, or has found damaged. No bytes are checked.
    pub fn absent(&self, disk: &dyn Disk, mut digests: Vec<Digest>) -> Vec<Digest> {
        let is_damaged = |digest: &Digest| lock(&self.damaged).contains(digest);
        if self.has_loose.load(SeqCst) {
            digests.retain(|it| is_damaged(it) || !disk.exists(&loose::path(*it)).unwrap_or(false));
        }
        let mut found = self.catalogue.find(disk, &digests).into_iter();
        digests.retain(|&digest| {
            let places = found.next().unwrap_or_default().places;
            is_damaged(&digest) || !places.iter().any(|&it| self.has(disk, it, digest))
        });
        digests
    }

    /// A pack that was cut short may keep the head of its last record.
    fn has(&self, disk: &dyn Disk, place: Place, digest: Digest) -> bool {
        let length = lock(&self.lengths).get(&place.pack).copied();
        length.is_some_and(|it| place.span().end <= it.into()) && place.has(disk, digest)
    }

    fn places(&self, disk: &dyn Disk, digest: Digest) -> Vec<Place> {
        let mut places = self.catalogue.find(disk, &[digest]).remove(0).places;
        places.retain(|it| it.has(disk, digest));
        places
    }

    /// The file and the span of each record of a payload.
    pub fn records(&self, disk: &dyn Disk, digest: Digest) -> Vec<(String, Range<u64>)> {
        let places = self.places(disk, digest).into_iter();
        places.map(|it| (pack::path(it.pack), it.span())).collect()
    }

    /// Every payload that the folder has a record of, sound or not. It reads every pack.
    pub fn list(disk: &dyn Disk) -> io::Result<Vec<Digest>> {
        let mut all = Vec::new();
        for first in 0..=u8::MAX {
            all.extend(loose::list(disk, first)?);
        }
        for pack in pack::all(disk)? {
            all.extend(pack::scan(disk, pack)?.entries.into_iter().map(|it| it.0));
        }
        Ok(all)
    }

    pub(super) fn damaged(&self) -> Vec<Digest> {
        lock(&self.damaged).iter().copied().collect()
    }

    /// How often it has been found that records may be gone, with no telling which.
    pub(super) fn losses(&self) -> u64 {
        self.catalogue.losses.load(SeqCst)
    }

    pub(super) fn suspect_a_loss(&self) {
        self.catalogue.losses.fetch_add(1, SeqCst);
    }

    /// How long each pack is. Read [`Self::losses`] afterwards, to know that none had shrunk.
    pub(crate) fn lengths(&self) -> Lengths {
        lock(&self.lengths).clone()
    }

    /// Whether the packs were as long as this when they were opened, and sound as far as was seen.
    pub(crate) fn have_kept(&self, lengths: &Lengths) -> bool {
        let (now, dropped) = (self.lengths(), lock(&self.catalogue.dropped).clone());
        let gap = |pack| self.catalogue.gaps.get(pack).copied().unwrap_or(u32::MAX);
        lengths.iter().all(|(pack, &length)| {
            dropped.has(*pack) || length <= gap(pack).min(now.get(pack).copied().unwrap_or(0))
        })
    }

    /// Looks for packs that have gone or shrunk, among `count` that follow `after`, going round.
    pub(super) fn check(&self, disk: &dyn Disk, after: usize, count: usize) -> io::Result<()> {
        let packs = Vec::from_iter(lock(&self.lengths).keys().copied());
        (0..count.min(packs.len())).try_for_each(|step| {
            self.check_length(disk, packs[(after % packs.len() + step) % packs.len()])
        })
    }

    fn check_length(&self, disk: &dyn Disk, pack: u32) -> io::Result<()> {
        let known = lock(&self.lengths).get(&pack).copied();
        let now = length(disk, pack)?;
        // It may have been dropped meanwhile.
        if Some(now) < known
            && let Some(length) = lock(&self.lengths).get_mut(&pack)
        {
            tracing::error!(
                path = pack::path(pack),
                "a pack has gone, or has been cut short"
            );
            *length = now;
            self.suspect_a_loss();
        }
        Ok(())
    }

    fn note_length(&self, pack: u32, length: u32) {
        lock(&self.lengths).insert(pack, length);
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
        if !needed.is_empty() {
            self.append(disk, end, needed.into_iter().map(|it| it.0), source, now)?;
        }
        lock(&self.damaged).retain(|it| !seen.contains(it));
        Ok(())
    }

    fn append<'a>(
        &self,
        disk: &dyn Disk,
        end: &mut End,
        payloads: impl Iterator<Item = &'a Payload>,
        source: Source,
        now: Timestamp,
    ) -> io::Result<()> {
        let start = self.make_room(disk, end)?;
        match end.append(disk, start, payloads, source, now) {
            Ok(entries) => {
                self.note_length(end.pack, end.length.unwrap_or(start));
                self.catalogue.add(end.pack, entries);
            }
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
        if let Some(known) = end.length {
            if length(disk, end.pack)? >= known {
                return Ok(known);
            }
            self.check_length(disk, end.pack)?;
            end.close();
        }
        // A failed attempt may have left one.
        while disk.exists(&pack::path(end.pack))? {
            let entries = pack::scan_durable(disk, end.pack)?.entries;
            self.note_length(end.pack, length(disk, end.pack)?);
            self.catalogue.add(end.pack, entries);
            end.pack += 1;
        }
        let length = pack::create(disk, end.pack)?;
        self.note_length(end.pack, length);
        self.catalogue.add(end.pack, Vec::new());
        Ok(*end.length.insert(length))
    }

    /// Gives the payloads' space back. They may return after a power cut.
    pub fn remove(&self, disk: &dyn Disk, digests: &[Digest]) -> io::Result<()> {
        for &digest in digests {
            if self.has_loose.load(SeqCst) {
                disk.remove(&loose::path(digest))?;
            }
            for place in self.places(disk, digest) {
                place.remove(disk)?;
            }
        }
        Ok(())
    }

    /// [`Self::remove`], durably. It deletes the packs that have nothing else. Calls must not overlap.
    pub fn clear(&self, disk: &dyn Disk, digests: &[Digest]) -> io::Result<()> {
        let (open, mut by_pack) = (lock(&self.end).pack, BTreeMap::<_, BTreeSet<_>>::new());
        for &digest in digests {
            if self.has_loose() {
                disk.remove(&loose::path(digest))?;
            }
            let found = self.catalogue.find(disk, &[digest]).remove(0);
            if found.is_in_doubt {
                return Err(io::Error::other("an index is damaged"));
            }
            for place in found.places {
                by_pack
                    .entry(place.pack)
                    .or_default()
                    .insert((place, digest));
            }
        }
        let (mut spent, mut dropped) = (Vec::new(), lock(&self.catalogue.dropped).clone());
        for (pack, records) in by_pack {
            let places = records.iter().map(|it| it.0).collect();
            let length = lock(&self.lengths).get(&pack).copied().unwrap_or(0);
            if pack < open && pack::has_only(disk, pack, length, &places) {
                spent.push(pack);
                dropped.add(pack);
            } else if disk.exists(&pack::path(pack))? {
                let mut present = records.iter().filter(|it| it.0.has(disk, it.1));
                present.try_for_each(|it| it.0.remove(disk))?;
                self.sync_removals(disk, pack)?;
            }
        }
        if !spent.is_empty() {
            dropped.save(disk)?;
            *lock(&self.catalogue.dropped) = dropped;
            self.catalogue.may_thin.store(true, SeqCst);
            lock(&self.lengths).retain(|pack, _| !spent.contains(pack));
        }
        (digests.iter()).for_each(|it| _ = lock(&self.damaged).remove(it));
        (spent.into_iter()).try_for_each(|pack| disk.remove(&pack::path(pack)))
    }

    /// A failure is reported only once, so this must not come between a write and its own sync.
    fn sync_removals(&self, disk: &dyn Disk, pack: u32) -> io::Result<()> {
        let _writing = Some(lock(&self.end)).filter(|end| end.pack == pack);
        disk.sync(&pack::path(pack))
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

fn length(disk: &dyn Disk, pack: u32) -> io::Result<u32> {
    let length = disk.length(&pack::path(pack))?.unwrap_or(0);
    length.try_into().map_err(io::Error::other)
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
