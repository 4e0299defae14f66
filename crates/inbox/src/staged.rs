//! Keeps hold of the files that wait in the folder under other names. A queue of them may be renamed in
//! faster than any listener could open each.

use std::collections::VecDeque;
use std::fs::File;
use std::path::Path;

use crate::catch::{MOST_HELD, open};

#[derive(Default)]
pub struct Staged {
    /// The oldest first.
    files: VecDeque<Waiting>,
    /// The one that last lost its name, and the kernel's number for that rename.
    moving: Option<(u32, File)>,
}

struct Waiting {
    name: String,
    file: File,
    /// Until all news from before it was opened has been heard, it may be a later file of that name.
    is_sure: bool,
}

impl Staged {
    pub fn add(&mut self, folder: &Path, name: &str) {
        self.remove(name);
        let path = folder.join(name);
        if path.symlink_metadata().is_ok_and(|it| it.is_file())
            && let Ok(file) = open(&path)
        {
            if self.files.len() == MOST_HELD {
                self.files.pop_front();
            }
            self.files.push_back(Waiting {
                name: name.into(),
                file,
                is_sure: false,
            });
        }
    }

    pub fn remove(&mut self, name: &str) -> Option<File> {
        let place = self.files.iter().position(|it| it.name == name)?;
        let gone = self.files.remove(place)?;
        gone.is_sure.then_some(gone.file)
    }

    pub fn begin_move(&mut self, name: &str, rename: u32) {
        self.moving = self.remove(name).map(|it| (rename, it));
    }

    pub fn end_move(&mut self, rename: u32) -> Option<File> {
        self.moving
            .take()
            .filter(|it| it.0 == rename)
            .map(|it| it.1)
    }

    /// Call when there is no more to hear.
    pub fn settle(&mut self) {
        self.files.iter_mut().for_each(|it| it.is_sure = true);
    }
}
