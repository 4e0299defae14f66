//! A write to a disk that has hung never fails, so one that takes long counts as failed.

use std::sync::{Arc, Mutex, Weak};

use tokio::sync::watch;

use crate::inbox::lock;

pub const HUNG: &str = "the inputs can't be saved: the disk doesn't answer";

#[derive(Default)]
pub struct Deadline {
    /// Each write that is under way, and for how many polls.
    writes: Mutex<Vec<(Weak<()>, u32)>>,
    pub is_missed: watch::Sender<bool>,
}

impl Deadline {
    pub fn time<T>(&self, write: impl FnOnce() -> T) -> T {
        let under_way = Arc::new(());
        let mut writes = lock(&self.writes);
        writes.retain(|it| it.0.strong_count() > 0);
        writes.push((Arc::downgrade(&under_way), 0));
        drop(writes);
        write()
    }

    /// Polls are counted, so a process that was paused doesn't blame its disk.
    pub fn poll(&self, most: u32) {
        let mut writes = lock(&self.writes);
        writes.retain(|it| it.0.strong_count() > 0);
        writes.iter_mut().for_each(|it| it.1 += 1);
        (self.is_missed).send_replace(writes.iter().any(|it| it.1 > most));
    }

    /// Further writes must not queue behind one that hangs, or they would take every thread.
    pub fn check(&self) -> Result<(), String> {
        match *self.is_missed.borrow() {
            true => Err(HUNG.into()),
            false => Ok(()),
        }
    }
}
