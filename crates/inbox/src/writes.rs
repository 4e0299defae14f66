//! Which files were written under their own names, as the kernel saw it.
//!
//! A file's dates can't tell that from a rename, if its writer stopped within one tick of their clock.
//! Linux allows a user only so many listeners, so the dates remain for a folder that gets none.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::time::Instant;

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

#[derive(Default)]
pub struct Writes {
    listener: Option<OwnedFd>,
    /// When each was last heard to be written, unless another has since taken its name.
    written: BTreeMap<String, Instant>,
}

impl Writes {
    pub fn to(folder: &Path) -> Self {
        let events = WatchFlags::MODIFY | WatchFlags::CREATE | WatchFlags::MOVED_TO;
        let listener = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
        Self {
            listener: listener.filter(|it| inotify::add_watch(it, folder, events).is_ok()),
            written: BTreeMap::new(),
        }
    }

    pub fn is_deaf(&self) -> bool {
        self.listener.is_none()
    }

    /// When the file that now has this name was last written under it.
    pub fn last(&mut self, name: &str) -> Option<Instant> {
        self.listen();
        self.written.get(name).copied()
    }

    pub fn retain(&mut self, names: &BTreeSet<String>) {
        self.listen();
        self.written.retain(|name, _| names.contains(name));
    }

    fn listen(&mut self) {
        let Some(listener) = &self.listener else {
            return;
        };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(listener, &mut buffer);
        while let Ok(event) = events.next() {
            let is_write = event.events().contains(ReadFlags::MODIFY);
            match event.file_name().map(|it| it.to_string_lossy()) {
                Some(name) if is_write => drop(self.written.insert(name.into(), Instant::now())),
                Some(name) => drop(self.written.remove(&*name)),
                // The kernel's queue has overflowed.
                None => self.written.clear(),
            }
        }
    }
}
