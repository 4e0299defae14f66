//! Which files were written under their own names, and which were renamed in, as the kernel saw it.
//!
//! A file's dates can't tell either, if it all happened within one tick of their clock.
//! Linux allows a user only so many listeners, so the dates remain for a folder that gets none.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

use crate::bell::await_events;
use crate::catch::Catch;
use crate::entry::Identity;
use crate::inbox::lock;
use crate::staged::Staged;
use crate::tally::Tally;

/// How long the thread that listens may outlast its folder.
const LINGERING: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Writes(Arc<Listener>);

#[derive(Default)]
struct Listener {
    folder: PathBuf,
    events: Option<OwnedFd>,
    heard: Mutex<Heard>,
}

#[derive(Default)]
struct Heard {
    /// When each was last heard to be written, unless another has since taken its name.
    written: BTreeMap<String, Instant>,
    catches: BTreeMap<String, Catch>,
    /// The watch on each of those files itself.
    watches: BTreeMap<String, i32>,
    staged: Staged,
    tally: Option<Tally>,
    /// How many changes have been heard, and which of them was each name's last.
    turn: u64,
    turns: BTreeMap<String, u64>,
}

impl Heard {
    /// It is up to date.
    fn tally(&mut self) -> Option<&mut Tally> {
        let tally = self.tally.as_mut()?;
        tally.listen(|name| self.catches.contains_key(name));
        Some(tally)
    }
}

impl Writes {
    pub fn to(folder: &Path) -> Self {
        let kinds = WatchFlags::MODIFY | WatchFlags::CREATE | WatchFlags::MOVE | WatchFlags::DELETE;
        let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
        Self(Arc::new(Listener {
            folder: folder.into(),
            events: events.filter(|it| inotify::add_watch(it, folder, kinds).is_ok()),
            heard: Mutex::default(),
        }))
    }

    /// From now on it hears of each file at once, and not only when it is asked.
    pub fn keep_listening(&self) {
        let listener = Arc::downgrade(&self.0);
        let listen = move || {
            while let Some(listener) = listener.upgrade()
                && let Some(events) = &listener.events
            {
                await_events(events, LINGERING);
                drop(listener.listen());
            }
        };
        if !self.is_deaf() {
            std::thread::Builder::new().spawn(listen).ok();
        }
    }

    pub fn is_deaf(&self) -> bool {
        self.0.events.is_none()
    }

    /// When the file that now has this name was last written under it.
    pub fn last(&self, name: &str) -> Option<Instant> {
        self.0.listen().written.get(name).copied()
    }

    /// The place of a name's last change among all that were heard, from 1. It is 0 if none was.
    pub fn turn(&self, name: &str) -> u64 {
        self.0.listen().turns.get(name).copied().unwrap_or(0)
    }

    /// Gives access to what has been renamed to a name. The first call begins to collect that.
    pub fn catch<T>(&self, name: &str, act: impl FnOnce(&mut Catch) -> T) -> T {
        let mut heard = self.0.listen();
        if !heard.catches.contains_key(name) {
            self.0.watch(&mut heard, name);
            if heard.catches.is_empty() && !self.is_deaf() {
                heard.tally = Tally::of(&self.0.folder);
            }
        }
        let is_watched = heard.watches.contains_key(name);
        let catch = (heard.catches.entry(name.into())).or_insert_with(Catch::partial);
        let outcome = act(catch);
        // With no watch, the next two renames may be heard as one.
        catch.has_others |= !is_watched;
        outcome
    }

    /// As [`Catch::skip_to`].
    pub fn skip_to(&self, name: &str, own: Identity) -> bool {
        (self.0.listen().catches.get_mut(name)).is_some_and(|it| it.skip_to(own))
    }

    pub fn retain(&self, names: &BTreeSet<String>) {
        let mut heard = self.0.listen();
        heard.written.retain(|name, _| names.contains(name));
        heard.turns.retain(|name, _| names.contains(name));
    }
}

impl Listener {
    fn listen(&self) -> MutexGuard<'_, Heard> {
        let mut heard = lock(&self.heard);
        let Some(events) = &self.events else {
            return heard;
        };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(events, &mut buffer);
        while let Ok(event) = events.next() {
            let is = |kind| event.events().contains(kind);
            if is(ReadFlags::QUEUE_OVERFLOW) {
                heard.written.clear();
                heard.catches.clear();
                heard.staged = Staged::default();
            }
            let Some(name) = event.file_name().map(|it| it.to_string_lossy()) else {
                continue;
            };
            heard.turn += 1;
            let turn = heard.turn;
            heard.turns.insert(name.to_string(), turn);
            let tally = heard.tally().filter(|_| is(ReadFlags::MOVED_TO));
            let renames = tally.map_or(0, |it| it.take(&name));
            let Heard {
                catches, staged, ..
            } = &mut *heard;
            if let Some(catch) = catches.get_mut(&*name) {
                if is(ReadFlags::MOVED_TO) {
                    let staged = staged.end_move(event.cookie());
                    let were_joined = catch.is_vacant && staged.is_none() && renames > 1;
                    catch.add(&self.folder.join(&*name), staged, turn);
                    were_joined.then(|| catch.miss_one());
                } else {
                    catch.has_others = true;
                }
                catch.is_vacant = is(ReadFlags::DELETE) || is(ReadFlags::MOVED_FROM);
                if !is(ReadFlags::MODIFY) {
                    self.watch(&mut heard, &name);
                }
            } else if is(ReadFlags::MOVED_FROM) {
                staged.begin_move(&name, event.cookie());
            } else if is(ReadFlags::DELETE) {
                staged.remove(&name);
            } else if !is(ReadFlags::MODIFY) && !catches.is_empty() {
                staged.add(&self.folder, &name);
            }
            if is(ReadFlags::DELETE) || is(ReadFlags::MOVED_FROM) {
                continue;
            }
            match is(ReadFlags::MODIFY) {
                true => heard.written.insert(name.into(), Instant::now()),
                false => heard.written.remove(&*name),
            };
        }
        heard.staged.settle();
        heard
    }

    /// The kernel joins like events that follow each other. The end of this file comes between the next two.
    fn watch(&self, heard: &mut Heard, name: &str) {
        let Some(events) = &self.events else { return };
        if let Some(old) = heard.watches.remove(name) {
            inotify::remove_watch(events, old).ok();
        }
        let kinds = WatchFlags::ATTRIB | WatchFlags::DONT_FOLLOW;
        let new = inotify::add_watch(events, self.folder.join(name), kinds);
        heard.watches.extend(new.map(|it| (name.into(), it)));
    }
}
