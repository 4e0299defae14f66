//! Knows where every payload is: the newest from memory, and the rest from a few index files.
//!
//! Each full pack gets an index, and neighbours of like size are merged, so their number grows
//! only with the logarithm of the history. A start reads just the packs that have none.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard, PoisonError, RwLock};

use disk::Disk;
use summary::Digest;

use super::dropped::Dropped;
use super::index::{Damaged, INDEX_FOLDER, Index};
use super::pack::{self, Entry, Place, Scan};

pub struct Catalogue {
    /// In the order of their packs. A look-up holds the lock, so that no file goes while it reads.
    indexes: RwLock<Vec<Index>>,
    /// The entries of each pack that has no index yet.
    recent: Mutex<BTreeMap<u32, BTreeSet<Entry>>>,
    /// An index that is to be made again.
    damaged: Mutex<Option<Index>>,
    /// Where each pack that was read at the start has its first gap, if it has one.
    pub gaps: BTreeMap<u32, u32>,
    /// How often it has been found that records may be gone, with no telling which.
    pub losses: AtomicU64,
    pub dropped: Mutex<Dropped>,
    /// Whether packs may have been dropped since the indexes were last thinned.
    pub may_thin: AtomicBool,
}

pub type Scanner = fn(&dyn Disk, u32) -> io::Result<Scan>;

/// Where one payload may be.
#[derive(Clone, Default)]
pub struct Found {
    pub places: Vec<Place>,
    /// A damaged index may hide another place.
    pub is_in_doubt: bool,
}

impl Catalogue {
    /// With the number of the first pack that it has not seen.
    pub fn read(disk: &dyn Disk, scanner: Scanner) -> io::Result<(Self, u32)> {
        let (mut indexes, mut recent, mut next) = (Vec::new(), BTreeMap::new(), 1);
        let (mut gaps, dropped) = (BTreeMap::new(), Dropped::read(disk));
        let mut scan = |pack| {
            let Scan { entries, first_gap } = scanner(disk, pack)?;
            gaps.extend(first_gap.map(|gap| (pack, gap)));
            recent.insert(pack, BTreeSet::from_iter(entries));
            io::Result::Ok(())
        };
        for index in Index::list(disk)? {
            // A crash may have left a merge's inputs beside its result.
            if index.first >= next {
                dropped.kept(next..index.first).try_for_each(&mut scan)?;
                next = index.last + 1;
                indexes.push(index);
            }
        }
        let end = next.max(pack::last(disk)? + 1).max(dropped.end());
        dropped.kept(next..end).try_for_each(scan)?;
        let catalogue = Self {
            indexes: RwLock::new(indexes),
            recent: Mutex::new(recent),
            damaged: Mutex::default(),
            gaps,
            losses: AtomicU64::new(0),
            may_thin: AtomicBool::new(dropped.end() > 1),
            dropped: Mutex::new(dropped),
        };
        Ok((catalogue, end))
    }

    /// Removes what a killed process has left of its indexing, and of the packs that it was dropping.
    pub fn settle(&self, disk: &dyn Disk) -> io::Result<()> {
        for pack in pack::all(disk)?.filter(|&it| lock(&self.dropped).has(it)) {
            disk.remove(&pack::path(pack))?;
        }
        let used: Vec<_> = self.indexes().into_iter().map(Index::path).collect();
        let names = disk.list(INDEX_FOLDER)?.into_iter();
        let paths = names.map(|name| format!("{INDEX_FOLDER}/{name}"));
        (paths.filter(|it| !used.contains(it))).try_for_each(|it| disk.remove(&it))
    }

    /// Reads the packs of an index that was found damaged, and says whether there was one. This is
    /// for a folder that mustn't be written to.
    pub fn bypass_damaged(&self, disk: &dyn Disk) -> io::Result<bool> {
        let Some(index) = lock(&self.damaged).take() else {
            return Ok(false);
        };
        let dropped = lock(&self.dropped).clone();
        for pack in dropped.kept(index.first..index.last + 1) {
            self.add(pack, pack::scan(disk, pack)?.entries);
        }
        let mut indexes = self.indexes.write().unwrap_or_else(PoisonError::into_inner);
        indexes.retain(|&it| it != index);
        Ok(true)
    }

    /// Notes a pack, and any records that have been synced in it.
    pub fn add(&self, pack: u32, entries: Vec<Entry>) {
        lock(&self.recent).entry(pack).or_default().extend(entries);
    }

    pub fn find(&self, disk: &dyn Disk, digests: &[Digest]) -> Vec<Found> {
        // Entries move from memory to an index, so in this order none is missed.
        let mut all = self.find_recent(digests);
        let indexes = self.indexes.read().unwrap_or_else(PoisonError::into_inner);
        for &index in indexes.iter().rev() {
            let Ok(each) = index.find(disk, digests) else {
                all.iter_mut().for_each(|found| found.is_in_doubt = true);
                continue;
            };
            for (found, places) in all.iter_mut().zip(each) {
                match places {
                    Some(places) => found.places.extend(places),
                    None => (found.is_in_doubt, *lock(&self.damaged)) = (true, Some(index)),
                }
            }
        }
        self.without_dropped(all)
    }

    fn without_dropped(&self, mut all: Vec<Found>) -> Vec<Found> {
        let dropped = lock(&self.dropped);
        (all.iter_mut()).for_each(|found| found.places.retain(|it| !dropped.has(it.pack)));
        all
    }

    /// [`Self::find`], in the packs that have no index yet.
    pub fn find_recent(&self, digests: &[Digest]) -> Vec<Found> {
        let recent = lock(&self.recent);
        let find = |&digest: &Digest| {
            let entries = recent.values().rev().flat_map(|entries| {
                let from = entries.range((digest, Place::default())..);
                from.take_while(move |entry| entry.0 == digest)
            });
            Found {
                places: entries.map(|entry| entry.1).collect(),
                is_in_doubt: false,
            }
        };
        self.without_dropped(digests.iter().map(find).collect())
    }

    /// Indexes the packs before `open`, merges, and mends. Calls must not overlap.
    pub fn tidy(&self, disk: &dyn Disk, open: u32) -> io::Result<()> {
        loop {
            let oldest = lock(&self.recent)
                .range(..open)
                .next()
                .map(|(&pack, entries)| (pack, Vec::from_iter(entries.iter().copied())));
            let Some((pack, entries)) = oldest else { break };
            self.put_in(disk, Index::create(disk, pack, entries)?)?;
            lock(&self.recent).remove(&pack);
        }
        let may_thin = self.may_thin.swap(false, SeqCst);
        let dropped = lock(&self.dropped).clone();
        for index in self.indexes() {
            if may_thin && 2 * index.bytes() < disk.free_bytes()? {
                self.take_up(disk, index.thin(disk, &dropped))?;
            }
        }
        loop {
            let damaged = lock(&self.damaged).take();
            if let Some(index) = damaged.filter(|it| self.indexes().contains(it)) {
                tracing::warn!(path = index.path(), "making a damaged index again");
                let mut has_gaps = false;
                let rebuilt =
                    Self::rebuild(disk, &dropped, index.first, index.last, &mut has_gaps)?;
                self.put_in(disk, rebuilt)?;
                self.losses.fetch_add(has_gaps.into(), SeqCst);
                *lock(&self.damaged) = None;
            }
            let indexes = self.indexes();
            let is_due = |pair: &&[Index]| {
                dropped
                    .kept(pair[0].last + 1..pair[1].first)
                    .next()
                    .is_none()
                    && pair[0].buckets < 2 * pair[1].buckets
            };
            let due = indexes.windows(2).filter(is_due);
            let bytes = |pair: &&[Index]| pair[0].bytes() + pair[1].bytes();
            // A merge can wait, and must never take the space that the log needs.
            let free = disk.free_bytes()?;
            let Some(pair) = due.min_by_key(bytes).filter(|it| 2 * bytes(it) < free) else {
                return Ok(());
            };
            self.take_up(disk, pair[0].merge(disk, pair[1]))?;
        }
    }

    /// Uses an index that was made of others, or notes which of those was damaged.
    fn take_up(&self, disk: &dyn Disk, made: io::Result<Index>) -> io::Result<()> {
        match made.map_err(io::Error::downcast) {
            Ok(index) => self.put_in(disk, index)?,
            Err(Ok(Damaged(index))) => *lock(&self.damaged) = Some(index),
            Err(Err(error)) => return Err(error),
        }
        Ok(())
    }

    /// Uses a new index in place of those that it covers.
    fn put_in(&self, disk: &dyn Disk, new: Index) -> io::Result<()> {
        let mut indexes = self.indexes.write().unwrap_or_else(PoisonError::into_inner);
        let start = indexes.partition_point(|it| it.first < new.first);
        let end = indexes.partition_point(|it| it.first <= new.last);
        let old: Vec<_> = indexes.splice(start..end, [new]).collect();
        drop(indexes);
        (old.iter().filter(|&&it| it != new)).try_for_each(|it| disk.remove(&it.path()))
    }

    fn indexes(&self) -> Vec<Index> {
        let indexes = self.indexes.read().unwrap_or_else(PoisonError::into_inner);
        indexes.clone()
    }

    /// Indexes these packs from their own records, with one pack's entries in memory at a time.
    fn rebuild(
        disk: &dyn Disk,
        dropped: &Dropped,
        first: u32,
        last: u32,
        has_gaps: &mut bool,
    ) -> io::Result<Index> {
        if dropped.kept(first..last + 1).next().is_none() {
            return Index::empty(disk, first, last);
        }
        if first == last {
            let Scan { entries, first_gap } = pack::scan(disk, first)?;
            *has_gaps |= first_gap.is_some();
            return Index::create(disk, first, entries);
        }
        let middle = first.midpoint(last);
        let older = Self::rebuild(disk, dropped, first, middle, has_gaps)?;
        let newer = Self::rebuild(disk, dropped, middle + 1, last, has_gaps)?;
        let merged = older.merge(disk, newer)?;
        disk.remove(&older.path())?;
        disk.remove(&newer.path()).map(|()| merged)
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
