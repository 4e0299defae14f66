//! A note in the machine's memory of how far this replica's log has been synced.
//!
//! A process that finds its log as far along knows that its disk wasn't rolled back.

use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::{fs, io};

use anyhow::ensure;
use disk::{Disk, Format, RealDisk};
use serde::{Deserialize, Serialize};
use summary::Digest;

use crate::rule::{Life, Reach, Starts};

const FILE: &str = "note";
const FORMAT: Format = Format {
    name: "memory",
    version: 1,
};

#[derive(Default, Serialize, Deserialize)]
pub struct Note {
    pub reach: Option<Reach>,
    pub starts: Starts,
}

#[derive(Default)]
pub struct MachineMemory {
    folder: Option<Arc<dyn Disk>>,
    note: Mutex<Note>,
}

impl MachineMemory {
    pub fn new(folder: Option<Arc<dyn Disk>>) -> Self {
        let note = (folder.as_ref()).and_then(|it| FORMAT.load(&**it, FILE).ok()?);
        let note = Mutex::new(note.unwrap_or_default());
        Self { folder, note }
    }

    /// Call once, with the log as this process found it.
    pub fn resume(&self, found: Reach, life: &Life) -> io::Result<()> {
        self.update(|note| match note.reach.is_some_and(|it| found.covers(it)) {
            true => note.starts.resume(life),
            false => *note = Note::default(),
        })
    }

    pub fn starts(&self, life: &Life) -> Starts {
        self.note().starts.told_in(life)
    }

    /// It fails only if an outdated note may be left, and then nothing more may be acknowledged.
    pub fn update(&self, change: impl FnOnce(&mut Note)) -> io::Result<()> {
        let mut note = self.note();
        change(&mut note);
        let Some(folder) = &self.folder else {
            return Ok(());
        };
        (FORMAT.save(&**folder, FILE, &*note)).or_else(|_| folder.remove(FILE))
    }

    fn note(&self) -> MutexGuard<'_, Note> {
        self.note.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The folder in shared memory that goes with a state folder.
pub fn folder_for(state: &Path) -> anyhow::Result<Arc<dyn Disk>> {
    let (state, user) = (
        std::path::absolute(state)?,
        fs::metadata("/proc/self")?.uid(),
    );
    let all = Path::new("/dev/shm").join(format!("flexgate-registry-{user}"));
    _ = fs::DirBuilder::new().mode(0o700).create(&all);
    let found = fs::symlink_metadata(&all)?;
    ensure!(
        found.is_dir() && found.uid() == user && found.mode() & 0o077 == 0,
        "{} is open to other users",
        all.display()
    );
    for other in fs::read_dir(&all)?.flatten() {
        let link = other.path().join("state");
        if link.is_symlink() && link.try_exists().is_ok_and(|exists| !exists) {
            _ = fs::remove_dir_all(other.path());
        }
    }
    let own = all.join(Digest::of(state.as_os_str().as_encoded_bytes()).to_string());
    let folder = RealDisk::open(&own)?;
    _ = symlink(state, own.join("state"));
    Ok(Arc::new(folder))
}
