//! A disk in memory that loses power, tears writes, fills up and rots, all from a seed.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::watch;

use crate::Disk;

/// A simulated disk. Work that is offloaded to it takes a random time on tokio's clock.
pub struct SimulatedDisk {
    state: Mutex<State>,
    is_hung: watch::Sender<bool>,
}

struct State {
    files: BTreeMap<String, File>,
    capacity: u64,
    max_latency: Duration,
    /// How many more calls may change the disk before the power fails, if it is going to.
    calls_left: Option<u32>,
    /// The next sync that has writes to save in a file under this path fails.
    failing_sync: Option<String>,
    random: ChaCha8Rng,
}

#[derive(Clone, Default)]
struct File {
    synced: Arc<Vec<u8>>,
    unsynced: Vec<(usize, Vec<u8>)>,
    /// Writes whose sync failed. As on Linux, they can be read, but no later sync saves them.
    stranded: Vec<(usize, Vec<u8>)>,
    unreadable: Range<usize>,
}

impl File {
    fn contents(&self) -> Vec<u8> {
        let mut contents = Vec::clone(&self.synced);
        for (offset, bytes) in self.stranded.iter().chain(&self.unsynced) {
            overlay(&mut contents, *offset, bytes);
        }
        contents
    }

    fn len(&self) -> usize {
        let cached = self.stranded.iter().chain(&self.unsynced);
        let ends = cached.map(|(at, bytes)| at + bytes.len());
        ends.fold(self.synced.len(), usize::max)
    }

    fn check_readable(&self, span: Range<usize>) -> io::Result<()> {
        match span.start < self.unreadable.end && self.unreadable.start < span.end {
            true => Err(io::Error::new(
                ErrorKind::InvalidData,
                "a sector can't be read",
            )),
            false => Ok(()),
        }
    }

    fn sync(&mut self) {
        for (offset, bytes) in self.unsynced.drain(..) {
            overlay(Arc::make_mut(&mut self.synced), offset, &bytes);
        }
    }
}

fn overlay(contents: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let end = offset + bytes.len();
    contents.resize(end.max(contents.len()), 0);
    contents[offset..end].copy_from_slice(bytes);
}

impl State {
    fn free_bytes(&self) -> u64 {
        let used: usize = self.files.values().map(File::len).sum();
        self.capacity.saturating_sub(used as u64)
    }
}

impl SimulatedDisk {
    /// An empty disk with no limit on its size.
    pub fn new(seed: u64) -> Self {
        Self::holding(BTreeMap::new(), seed, Duration::from_millis(2))
    }

    fn holding(files: BTreeMap<String, File>, seed: u64, max_latency: Duration) -> Self {
        let state = State {
            files,
            capacity: u64::MAX,
            max_latency,
            calls_left: None,
            failing_sync: None,
            random: ChaCha8Rng::seed_from_u64(seed),
        };
        Self {
            state: Mutex::new(state),
            is_hung: watch::Sender::default(),
        }
    }

    /// The disk as it would be found if the power failed now.
    ///
    /// Half of the files lose every unsynced write. The others keep the first few, with the last of
    /// those torn. This disk is unchanged, so the copy also serves as an old backup.
    pub fn after_power_cut(&self) -> Self {
        let mut state = self.state();
        let mut files = state.files.clone();
        files.values_mut().for_each(|file| file.stranded.clear());
        for file in files.values_mut().filter(|file| !file.unsynced.is_empty()) {
            let kept = state.random.random_range(1..=file.unsynced.len());
            let kept = if state.random.random() { kept } else { 0 };
            file.unsynced.truncate(kept);
            if let Some((_, bytes)) = file.unsynced.last_mut() {
                bytes.truncate(state.random.random_range(0..=bytes.len()));
            }
            file.sync();
        }
        Self::holding(files, state.random.random(), state.max_latency)
    }

    /// A copy with only what is synced. Unlike a power cut, it draws no random number.
    pub fn synced(&self) -> Self {
        let mut files = self.state().files.clone();
        for file in files.values_mut() {
            (file.unsynced, file.stranded) = Default::default();
        }
        Self::holding(files, 0, Duration::ZERO)
    }

    /// Lets this many more calls change the disk, and fails all later ones.
    pub fn fail_after(&self, calls: u32) {
        self.state().calls_left = Some(calls);
    }

    /// Fails the next sync that has something to save, of a file whose path starts with `prefix`.
    pub fn fail_next_sync(&self, prefix: &str) {
        self.state().failing_sync = Some(prefix.into());
    }

    /// Cuts a file short, durably.
    pub fn truncate(&self, path: &str, length: u64) {
        if let Some(file) = self.state().files.get_mut(path) {
            file.sync();
            Arc::make_mut(&mut file.synced).truncate(length as usize);
        }
    }

    /// Makes part of a file unreadable, for as long as the file lasts.
    pub fn spoil(&self, path: &str, span: Range<u64>) {
        if let Some(file) = self.state().files.get_mut(path) {
            file.unreadable = span.start as usize..span.end as usize;
        }
    }

    /// Deletes every file, under whatever process is running.
    pub fn wipe(&self) {
        self.state().files.clear();
    }

    /// Limits the total size of the files. `None` lifts the limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.state().capacity = bytes.unwrap_or(u64::MAX);
    }

    /// Sets the longest time that offloaded work may take.
    pub fn set_max_latency(&self, latency: Duration) {
        self.state().max_latency = latency;
    }

    /// No work that is offloaded from now on ends until the disk is well again.
    pub fn set_hung(&self, is_hung: bool) {
        self.is_hung.send_replace(is_hung);
    }

    /// Flips a bit in one file whose path starts with `prefix`, and returns that path.
    pub fn corrupt(&self, prefix: &str) -> Option<String> {
        let State { files, random, .. } = &mut *self.state();
        let mut victims: Vec<_> = files
            .iter_mut()
            .filter(|(path, file)| path.starts_with(prefix) && !file.synced.is_empty())
            .collect();
        let choice = random.random_range(0..victims.len().max(1));
        let (path, file) = victims.get_mut(choice)?;
        let offset = random.random_range(0..file.synced.len());
        Arc::make_mut(&mut file.synced)[offset] ^= 1;
        Some(path.to_string())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The state, for a call that changes it, unless the power has failed.
    fn change(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state();
        if let Some(calls) = &mut state.calls_left {
            let failed = || io::Error::other("the simulated disk has lost power");
            *calls = calls.checked_sub(1).ok_or_else(failed)?;
        }
        Ok(state)
    }
}

impl Disk for SimulatedDisk {
    fn read(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        let read = |file: &File| file.check_readable(0..file.len()).map(|()| file.contents());
        self.state().files.get(path).map(read).transpose()
    }

    fn salvage(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(self.state().files.get(path).map(|file| {
            let mut contents = file.contents();
            let Range { start, end } = file.unreadable;
            (contents.iter_mut().take(end).skip(start)).for_each(|byte| *byte = 0);
            contents
        }))
    }

    fn length(&self, path: &str) -> io::Result<Option<u64>> {
        Ok(self.state().files.get(path).map(|file| file.len() as u64))
    }

    fn read_spans(&self, path: &str, spans: &[Range<u64>]) -> io::Result<Vec<Vec<u8>>> {
        let state = self.state();
        let file = state.files.get(path).ok_or(ErrorKind::NotFound)?;
        let overlaid = (file.unsynced.len() + file.stranded.len() > 0).then(|| file.contents());
        let contents = overlaid.as_ref().unwrap_or(&file.synced);
        let within = |offset: u64| contents.len().min(offset as usize);
        let read = |span: &Range<u64>| {
            let span = within(span.start)..within(span.end);
            (file.check_readable(span.clone())).map(|()| contents[span].to_vec())
        };
        spans.iter().map(read).collect()
    }

    fn exists(&self, path: &str) -> io::Result<bool> {
        Ok(self.state().files.contains_key(path))
    }

    fn write(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.change()?;
        let length = state.files.get(path).map_or(0, File::len) as u64;
        if (offset + bytes.len() as u64).saturating_sub(length) > state.free_bytes() {
            return Err(ErrorKind::StorageFull.into());
        }
        let file = state.files.entry(path.to_owned()).or_default();
        file.unsynced.push((offset as usize, bytes.to_vec()));
        Ok(())
    }

    fn append(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        let end = self.state().files.get(path).map_or(0, File::len);
        self.write(path, end as u64, bytes)
    }

    /// The space stays taken.
    fn erase(&self, path: &str, span: Range<u64>) -> io::Result<()> {
        let end = span.end.min(self.length(path)?.ok_or(ErrorKind::NotFound)?);
        match span.start < end {
            true => self.write(path, span.start, &vec![0; (end - span.start) as usize]),
            false => Ok(()),
        }
    }

    fn uncache(&self, path: &str) -> io::Result<()> {
        (self
            .state()
            .files
            .get_mut(path)
            .ok_or(ErrorKind::NotFound)?
            .stranded)
            .clear();
        Ok(())
    }

    fn sync(&self, path: &str) -> io::Result<()> {
        let State {
            files,
            failing_sync,
            ..
        } = &mut *self.change()?;
        let file = files.get_mut(path).ok_or(ErrorKind::NotFound)?;
        let is_due = |prefix: &mut String| path.starts_with(&**prefix) && !file.unsynced.is_empty();
        if failing_sync.take_if(is_due).is_some() {
            file.stranded.append(&mut file.unsynced);
            return Err(io::Error::other("the simulated disk could not write"));
        }
        // What is synced later hides an earlier write that was stranded in its place.
        let covers = |old: &(usize, Vec<u8>), new: &(usize, Vec<u8>)| {
            new.0 <= old.0 && old.0 + old.1.len() <= new.0 + new.1.len()
        };
        (file.stranded).retain(|old| !file.unsynced.iter().any(|new| covers(old, new)));
        file.sync();
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.change()?;
        let file = state.files.remove(from).ok_or(ErrorKind::NotFound)?;
        state.files.insert(to.to_owned(), file);
        Ok(())
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.change()?.files.remove(path);
        Ok(())
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let state = self.state();
        let names = state.files.keys().filter_map(|path| {
            let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
            (parent == folder).then(|| name.to_owned())
        });
        Ok(names.collect())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.state().free_bytes())
    }

    fn spawn(&self, work: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        let (mut is_hung, work) = (self.is_hung.subscribe(), self.spawn_apart(work));
        if !*is_hung.borrow() {
            return work;
        }
        Box::pin(async move {
            _ = is_hung.wait_for(|it| !it).await;
            work.await
        })
    }

    fn spawn_apart(&self, work: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        let State {
            random,
            max_latency,
            ..
        } = &mut *self.state();
        let latency = max_latency.mul_f64(random.random());
        tokio::time::sleep(latency).map(|()| work()).boxed()
    }
}
