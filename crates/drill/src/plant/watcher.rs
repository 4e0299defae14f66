//! Hears at once of each file that comes into an area's folders, at no cost while none is.

use std::collections::HashMap;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::{Context, Result};
use documents::{ACK, MARKER, Name};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;
use tokio::io::unix::AsyncFd;

use super::{lock, news, readings};
use crate::files;
use crate::layout::{INPUT, Layout, OUTPUTS, SLOW, STATE};

pub struct Watcher {
    queue: OwnedFd,
    watched: Mutex<HashMap<i32, Watched>>,
}

#[derive(Clone)]
struct Watched {
    area: usize,
    home: PathBuf,
    /// Its name in `home`, or empty for that itself.
    folder: &'static str,
}

impl Watcher {
    pub fn new(layout: &Layout, areas: &[usize]) -> Result<Self> {
        let queue = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC);
        let watcher = Self {
            queue: queue.context("can't watch files: raise fs.inotify.max_user_instances")?,
            watched: Mutex::default(),
        };
        let copies = |&area: &usize| layout.copies(area).map(move |it| (area, it));
        for (area, copy) in areas.iter().flat_map(copies) {
            for folder in ["", INPUT, STATE, OUTPUTS] {
                let home = layout.folder(copy);
                files::create_folder(&home.join(folder))?;
                watcher.add(Watched { area, home, folder })?;
            }
        }
        Ok(watcher)
    }

    fn add(&self, watched: Watched) -> Result<()> {
        let path = watched.home.join(watched.folder);
        let flags = match watched.folder {
            "" | INPUT => WatchFlags::MOVED_TO | WatchFlags::CREATE,
            _ => WatchFlags::MOVED_TO,
        };
        match inotify::add_watch(&self.queue, &path, flags) {
            // It has been wiped again, and its next creation will be heard of.
            Err(Errno::NOENT) => {}
            Err(Errno::NOSPC) => {
                anyhow::bail!("can't watch files: raise fs.inotify.max_user_watches")
            }
            added => {
                drop(lock(&self.watched).insert(added.with_context(files::name(&path))?, watched))
            }
        }
        Ok(())
    }

    /// Calls `ring` with each area and its news. It returns only if something fails.
    #[allow(unsafe_code)]
    pub async fn run(&self, ring: impl Fn(usize, u8)) -> Result<()> {
        // SAFETY: it owns this descriptor, so nothing else can close it.
        let queue = unsafe { AsyncFd::register(self.queue.try_clone()?)? };
        loop {
            queue.readable().await?.clear_ready();
            self.drain(&ring)?;
        }
    }

    fn drain(&self, ring: &impl Fn(usize, u8)) -> Result<()> {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&self.queue, &mut buffer);
        loop {
            let event = match events.next() {
                Err(Errno::AGAIN) => return Ok(()),
                event => event?,
            };
            if event.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                lock(&self.watched)
                    .values()
                    .for_each(|it| ring(it.area, news::ALL));
            }
            let watched = lock(&self.watched).get(&event.wd()).cloned();
            let (Some(watched), Some(name)) = (watched, event.file_name()) else {
                continue;
            };
            let (area, name) = (watched.area, &*name.to_string_lossy());
            match (watched.folder, name) {
                ("", SLOW) => ring(area, news::SLOWNESS),
                ("", STATE) => {
                    let folder = STATE;
                    self.add(Watched { folder, ..watched })?;
                    ring(area, news::STATUS);
                }
                (STATE, "status.json") => ring(area, news::STATUS),
                (OUTPUTS, "incarnation") => ring(area, news::INCARNATION),
                (OUTPUTS, "now.csv") => ring(area, news::FIRST_OUTPUTS),
                (OUTPUTS, "schedule.json") => ring(area, news::ALL_OUTPUTS),
                (INPUT, _) => news_of_input(name)
                    .into_iter()
                    .for_each(|it| ring(area, it)),
                _ => {}
            }
        }
    }
}

/// A marker comes with each document in the folder. What `flexgate deliver` sends shows only by its answer.
fn news_of_input(entry: &str) -> Option<u8> {
    let Some(document) = entry.strip_suffix(MARKER) else {
        let is_request = entry.strip_suffix(ACK)?.parse::<Name>().is_err();
        return is_request.then_some(news::MODEL | news::FORECAST);
    };
    match &*document.parse::<Name>().ok()?.file {
        grid::AreaFiles::PROFILES => Some(news::FORECAST),
        readings::METER | readings::CHARGE => None,
        _ => Some(news::MODEL),
    }
}
