//! When the folder gets a new [`inbox::mark`].

use std::path::{Path, PathBuf};
use std::time::Instant;

use inbox::{Arrivals, Files, Snapshot, mark};

use super::receipt::TOGETHER;

#[derive(Clone)]
pub struct Marking {
    folder: PathBuf,
    /// What the folder held when this process last marked it.
    marked: Option<Arrivals>,
    lost_at: Option<Instant>,
}

impl Marking {
    pub fn new(folder: &Path) -> Self {
        Self {
            folder: folder.into(),
            marked: None,
            lost_at: None,
        }
    }

    /// Call once the snapshot's receipts are saved, or a second start would trust a restored folder. It blocks.
    pub fn follow(&mut self, snapshot: &Snapshot<Files>) {
        let is_due = match &self.marked {
            None => true,
            // A restore may still be under way.
            Some(_) if mark::made_at(&self.folder).is_none() => {
                self.lost_at.get_or_insert_with(Instant::now).elapsed() > TOGETHER
            }
            Some(marked) => *marked != snapshot.arrivals,
        };
        // A folder that can't be written has no mark, and only its dates to go by.
        if is_due && snapshot.value.is_ok() && mark::renew(&self.folder).is_ok() {
            (self.marked, self.lost_at) = (Some(snapshot.arrivals.clone()), None);
        }
    }
}
