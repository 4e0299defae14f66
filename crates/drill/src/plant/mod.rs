//! The drill plays each area's control system, through the files that a real one uses. It reads the
//! area's outputs, moves its stores, and delivers `meter.csv` and `charge.csv`.
//!
//! The plant's time is that of the forecasts. A period passes for an area when it has written that
//! period's outputs, or else when any area has written the next one's. Its stores were then idle.

mod copies;
mod meter;
mod readings;
mod site;
mod stores;
mod watcher;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use jiff::Timestamp;
use rayon::prelude::*;
use tokio::sync::{Notify, watch};

use crate::events::Node;
use crate::host::Host;
use crate::slow::slow_down;
use readings::Delivered;
pub use readings::{CHARGE, Flaw};
use site::Site;
use stores::Bank;
use watcher::Watcher;

/// What an area's control system has yet to look at, as bits.
mod news {
    pub const STATUS: u8 = 1;
    pub const FIRST_OUTPUTS: u8 = 2;
    pub const ALL_OUTPUTS: u8 = 4;
    pub const ANY_OUTPUTS: u8 = FIRST_OUTPUTS | ALL_OUTPUTS;
    pub const MODEL: u8 = 8;
    pub const SLOWNESS: u8 = 16;
    /// A neighbour has moved a section's stores, time has passed, or a flaw has begun or ended.
    pub const READINGS: u8 = 32;
    pub const INCARNATION: u8 = 64;
    pub const FORECAST: u8 = 128;
    pub const ALL: u8 = u8::MAX;
}

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Of the first period.
    pub start: Timestamp,
    /// The most that a charge reading is off, as a share of the store's range.
    pub charge_noise: f64,
    /// Whether every version of each area's outputs is kept for the replay.
    pub keeps_outputs: bool,
}

pub struct Plant {
    settings: Settings,
    /// For the areas on this machine.
    posts: BTreeMap<usize, Post>,
    /// The stores behind each tie, which belong to neither neighbour.
    sections: Vec<Mutex<Bank>>,
    /// The start of the latest period that any area has outputs for.
    now: Mutex<Timestamp>,
    watcher: Watcher,
}

/// One area's control system, and the means to wake it.
struct Post {
    site: Mutex<Site>,
    news: AtomicU8,
    bell: Notify,
    seen: watch::Sender<Seen>,
    slowness: watch::Sender<f64>,
    /// When one of its ties last switched.
    switched_at: Mutex<Timestamp>,
}

/// What an area last said, and what it was last given.
#[derive(Clone, Debug, Default)]
pub struct Seen {
    /// Which of its copies is followed.
    pub copy: usize,
    pub status: Option<station::Status>,
    /// The end of the last period that has passed.
    pub time: Timestamp,
    /// The same, when the area last wrote a whole set of output files.
    pub written_until: Timestamp,
    pub metered_at: Timestamp,
    /// Of `charge.csv`.
    pub charges: Option<Delivered>,
}

/// One version of an area's `now.csv`.
#[derive(Clone, Debug)]
pub struct Told {
    pub seen_ns: u64,
    pub copy: PathBuf,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl Plant {
    /// Gives the host's areas their first readings, or carries on from those that they have.
    pub fn open(host: &Host, settings: Settings) -> Result<Arc<Self>> {
        let (layout, start) = (&host.layout, settings.start);
        let areas = host.nodes().filter_map(|node| match node {
            Node::Area(area) | Node::Copy(area) => Some(area),
            _ => None,
        });
        let areas = Vec::from_iter(BTreeSet::from_iter(areas));
        let sections = layout.fleet.ties.iter().map(|_| Bank::new(start).into());
        let sections: Vec<_> = sections.collect();
        let posts = areas.par_iter().map(|&area| {
            let site = Site::open(layout.clone(), area, start, &sections);
            let post = Post {
                site: site
                    .with_context(|| layout.fleet.name(Node::Area(area)))?
                    .into(),
                news: AtomicU8::new(0),
                bell: Notify::new(),
                seen: watch::Sender::default(),
                slowness: watch::Sender::new(1.0),
                switched_at: Timestamp::UNIX_EPOCH.into(),
            };
            Ok((area, post))
        });
        let plant = Self {
            settings,
            posts: posts.collect::<Result<_>>()?,
            sections,
            now: start.into(),
            watcher: Watcher::new(layout, &areas)?,
        };
        let look = |&area: &usize| {
            plant.look(
                area,
                news::ALL & !news::FIRST_OUTPUTS & !news::MODEL & !news::FORECAST,
            )
        };
        areas.par_iter().try_for_each(look)?;
        Ok(plant.into())
    }

    /// Returns only if something fails.
    pub async fn run<T>(self: &Arc<Self>, host: &Arc<Host>) -> Result<T> {
        let mut tasks = tokio::task::JoinSet::new();
        for (&area, post) in &self.posts {
            tasks.spawn(self.clone().attend(area));
            tasks.spawn(slow_down(host.clone(), area, post.slowness.subscribe()));
        }
        let plant = self.clone();
        tasks.spawn(async move { plant.watcher.run(|area, news| plant.ring(area, news)).await });
        while let Some(ended) = tasks.join_next().await {
            ended??;
        }
        std::future::pending().await
    }

    /// None for an area on another machine.
    pub fn seen(&self, area: usize) -> Option<watch::Receiver<Seen>> {
        Some(self.posts.get(&area)?.seen.subscribe())
    }

    /// The process whose outputs it follows.
    pub fn followed(&self, area: usize) -> Node {
        let copy = self.posts.get(&area).map_or(0, |it| it.seen.borrow().copy);
        [Node::Area(area), Node::Copy(area)][copy]
    }

    /// Waits until what is seen of each area on this machine has been `wanted`.
    pub async fn await_all(&self, wanted: impl Fn(usize, &Seen) -> bool) {
        let waits = self.posts.iter().map(async |(&area, post)| {
            let mut seen = post.seen.subscribe();
            seen.wait_for(|seen| wanted(area, seen)).await.map(drop)
        });
        try_join_all(waits).await.ok();
    }

    /// The area's next setpoint is for a network in which a tie switched `at`. `moved` has its
    /// branch, and whether that is now closed.
    pub fn note_switch(&self, area: usize, at: Timestamp, moved: Option<(usize, bool)>) {
        if let Some(post) = self.posts.get(&area) {
            let mut site = lock(&post.site);
            site.meter.branches.extend(moved);
            let mut switched_at = lock(&post.switched_at);
            *switched_at = at.max(*switched_at);
        }
    }

    /// Reads an area's meter again if its last reading is dated after a switch that it doesn't show.
    /// Returns whether it did.
    pub fn read_again(&self, area: usize, at: Timestamp) -> Result<bool> {
        let is_new = |post: &Post| lock(&post.site).read_again(self, at);
        match self.posts.get(&area).is_some_and(is_new) {
            true => self.look(area, news::READINGS).map(|()| true),
            false => Ok(false),
        }
    }

    /// For an area on this machine.
    pub fn switched_at(&self, area: usize) -> Timestamp {
        *lock(&self.posts[&area].switched_at)
    }

    /// Begins or ends a flaw in what an area is given, with a new delivery.
    pub fn set_flaw(&self, area: usize, flaw: Flaw, begins: bool) -> Result<()> {
        lock(&self.posts[&area].site).set_flaw(flaw, begins)?;
        self.look(area, news::READINGS)
    }

    /// Every version of an area's outputs since the last call, and each time that they took a
    /// battery past empty or full.
    pub fn take_record(&self, area: usize) -> (Vec<Told>, Vec<String>) {
        lock(&self.posts[&area].site).take_record()
    }

    fn ring(&self, area: usize, news: u8) {
        if let Some(post) = self.posts.get(&area) {
            post.news.fetch_or(news, SeqCst);
            post.bell.notify_one();
        }
    }

    async fn attend(self: Arc<Self>, area: usize) -> Result<()> {
        loop {
            self.posts[&area].bell.notified().await;
            let (plant, news) = (self.clone(), self.posts[&area].news.swap(0, SeqCst));
            // On a busy disk a rename can take milliseconds, so no area waits for another's.
            tokio::task::spawn_blocking(move || plant.look(area, news)).await??;
        }
    }

    fn look(&self, area: usize, news: u8) -> Result<()> {
        let post = &self.posts[&area];
        let mut site = lock(&post.site);
        if news & news::SLOWNESS != 0 {
            post.slowness.send_replace(site.slowness());
        }
        site.look(self, news)?;
        post.seen.send_replace(site.seen.clone());
        Ok(())
    }

    /// Lets every period before `time` pass, for the areas that were silent in it.
    fn reach(&self, time: Timestamp) {
        let mut now = lock(&self.now);
        if time > *now {
            *now = time;
            let silent = self
                .posts
                .iter()
                .filter(|(_, it)| it.seen.borrow().time < time);
            silent.for_each(|(&area, _)| self.ring(area, news::READINGS));
        }
    }
}
