//! A sent file on its way into the folder, in steps, so that no sync need hold up the watcher.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::SystemTime;

const NAME: &str = ".sent.draft";

/// A folder has one at a time. It is removed unless it has been placed.
pub struct Draft<'a> {
    folder: &'a Path,
}

impl<'a> Draft<'a> {
    /// It never makes the folder, which would hide that it is out of reach.
    pub fn write(folder: &'a Path, bytes: &[u8]) -> io::Result<Self> {
        let draft = Self { folder };
        draft.remove();
        let mut file = File::create_new(folder.join(NAME))?;
        file.write_all(bytes)?;
        file.sync_all()?;
        Ok(draft)
    }

    pub fn dated(self, delivered: SystemTime) -> io::Result<Self> {
        File::open(self.folder.join(NAME))?.set_modified(delivered)?;
        Ok(self)
    }

    /// It outlasts a power cut once the folder has been synced.
    pub fn place(self, name: &str) -> io::Result<()> {
        // The network may be in a folder of its own, which a standby lacks at first.
        self.folder
            .join(name)
            .parent()
            .map_or(Ok(()), fs::create_dir_all)?;
        fs::rename(self.folder.join(NAME), self.folder.join(name))
    }

    fn remove(&self) {
        fs::remove_file(self.folder.join(NAME)).ok();
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        self.remove();
    }
}
