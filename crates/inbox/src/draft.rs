//! A sent file on its way into the folder, in steps, so that no sync need hold up the watcher.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::SystemTime;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use crate::entry::{Likeness, likeness};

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
    pub fn place(self, name: &str) -> io::Result<Likeness> {
        let own = self.prepare(name)?;
        fs::rename(self.folder.join(NAME), self.folder.join(name)).map(|()| own)
    }

    /// The same, but only over what was `seen` there. `None` if another file has come since.
    pub fn place_over(self, name: &str, seen: Option<Likeness>) -> io::Result<Option<Likeness>> {
        let (own, [draft, path]) = (
            self.prepare(name)?,
            [NAME, name].map(|it| self.folder.join(it)),
        );
        if likeness(&path) != seen || path.is_dir() {
            return Ok(None);
        }
        let flags = seen.map_or(RenameFlags::NOREPLACE, |_| RenameFlags::EXCHANGE);
        match renameat_with(CWD, &draft, CWD, &path, flags) {
            Err(Errno::EXIST | Errno::NOENT) => return Ok(None),
            // A network's file system has only the plain call.
            Err(Errno::INVAL) => return self.place(name).map(Some),
            done => done?,
        }
        if likeness(&draft) == seen {
            return Ok(Some(own));
        }
        fs::rename(draft, path).map(|()| None)
    }

    /// Removes what was `seen` there. Returns `false` if another file has come since.
    pub fn take_out(folder: &'a Path, name: &str, seen: Option<Likeness>) -> io::Result<bool> {
        let (_draft, [draft, path]) = (Self { folder }, [NAME, name].map(|it| folder.join(it)));
        if seen.is_none() || likeness(&path) != seen || path.is_dir() {
            return Ok(likeness(&path).is_none());
        }
        fs::rename(&path, &draft)?;
        match likeness(&draft) == seen {
            true => Ok(true),
            false => fs::rename(draft, path).map(|()| false),
        }
    }

    /// The network may be in a folder of its own, which a standby lacks at first.
    fn prepare(&self, name: &str) -> io::Result<Likeness> {
        (self.folder.join(name).parent()).map_or(Ok(()), fs::create_dir_all)?;
        likeness(&self.folder.join(NAME)).ok_or(io::ErrorKind::NotFound.into())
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
