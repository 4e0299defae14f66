//! Live input files, dropped in a folder or sent to a local API.
//!
//! One judgement puts a file in force, whichever way it came: it must be valid together with all the
//! others. Until then the last good one stays in force. The set in force is saved, so a restart
//! doesn't change it.

pub mod api;
mod arrival;
mod bell;
mod catch;
mod cut;
mod deadline;
mod draft;
mod entry;
mod folder;
mod inbox;
mod judge;
pub mod mark;
mod namesake;
mod order;
mod pulse;
mod saved;
pub mod sender;
mod staged;
mod tally;
mod tether;
mod writes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

pub use arrival::{Arrival, Arrivals, Content, Way};
pub use cut::add_rows;
pub use entry::FINISHING;
pub use folder::is_alike;
pub use inbox::{GivesWay, Inbox, WHOLE_FOLDER};
pub use order::{Delivery, Order};
pub use saved::{has_saved, outdated};

#[derive(Clone, Debug)]
pub struct File {
    pub bytes: Arc<[u8]>,
    /// What its age counts from: when it was seen to come, or else when it was last modified.
    pub delivered: SystemTime,
}

impl File {
    pub fn new(bytes: Arc<[u8]>, delivered: SystemTime) -> Self {
        Self { bytes, delivered }
    }
}

impl PartialEq for File {
    /// Files are compared at every poll, and nearly always share their bytes.
    fn eq(&self, other: &Self) -> bool {
        self.delivered == other.delivered
            && (Arc::ptr_eq(&self.bytes, &other.bytes) || self.bytes == other.bytes)
    }
}

/// By name. A file that isn't there has no entry.
pub type Files = BTreeMap<String, File>;

/// What it means when a file is not in the folder.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Absence {
    /// Nothing can go wrong without it, so it may come and go.
    Harmless,
    /// The same, and the role itself takes it away, so that is no sign of an accident.
    Usual,
    /// It says that there is nothing to list, so it is believed only of a deliberate removal.
    Meaningful,
    /// Once it has been in force, it can only be replaced.
    Mistaken,
}

impl Absence {
    fn is_harmless(self) -> bool {
        matches!(self, Self::Harmless | Self::Usual)
    }
}

/// What a role makes of its input files.
pub trait Reader: Send + Sync + 'static {
    type Value: Send + Sync + 'static;

    /// The files to watch, given those that have been read so far.
    fn names(&self, files: &Files) -> Vec<String>;

    fn absence(&self, name: &str) -> Absence;

    /// Whether such a file leaves something behind when the next replaces it, so that none may be skipped.
    fn is_cumulative(&self, _name: &str) -> bool {
        false
    }

    /// For a list, the columns that say what a row is about. A file need not have them all. One that
    /// is written in place must have a row for all that the last one had.
    fn subject(&self, _name: &str) -> &'static [&'static str] {
        &[]
    }

    /// Whether a file called `other` was probably meant to be `name`, which `is_missing` or lies beside it.
    fn is_misnamed(&self, name: &str, other: &str, _is_missing: bool) -> bool {
        is_alike(name, other)
    }

    /// Validates a whole set of files. `previous` is the set in force, to save work.
    fn parse(
        &self,
        files: &Files,
        previous: Option<(&Files, &Self::Value)>,
    ) -> Result<Self::Value, String>;

    /// Judges a file that has just arrived, in a set that parses, by what changes with time. A file
    /// that is in force is not judged again, even after a restart.
    fn admit(
        &self,
        _name: &str,
        _value: &Self::Value,
        _previous: Option<&Self::Value>,
    ) -> Result<(), String> {
        Ok(())
    }

    /// Judges a set that would enter without the `refused` files, though a part of it may be meant for those.
    fn admit_without(
        &self,
        _refused: &Files,
        _value: &Self::Value,
        _previous: &Self::Value,
    ) -> Result<(), String> {
        Ok(())
    }

    /// Judges a sent file further, since its sender can be told of what one in the folder must be let in to show.
    fn admit_sent(&self, _value: &Self::Value, _previous: &Self::Value) -> Result<(), String> {
        Ok(())
    }

    /// Is told how the folder's files came, before they are judged.
    fn arrived(&self, _arrivals: &Arrivals) {}

    /// What a new file would replace, if that may have come by another way than this inbox.
    fn replaced(&self, _name: &str) -> Option<Arc<[u8]>> {
        None
    }

    /// Whether a sent file is plainly older than none that has come, so that it counts even if its sender has hung up.
    fn undoes_nothing(&self, _name: &str, _value: &Self::Value) -> bool {
        false
    }

    /// Is given a valid file that was not placed, since its sender had hung up.
    fn salvage(&self, _name: &str, _sent: &[u8]) {}

    /// Waits a while for a sent file to have its full effect.
    fn confirm(&self, _name: &str, _sent: &[u8]) -> Effect {
        Effect::Full
    }

    /// Is given every snapshot, in order, just before it is published. It must not block.
    fn take(&self, _snapshot: &Arc<Snapshot<Self::Value>>) {}

    /// Returns once whatever the reader keeps of that file is on disk.
    fn save(&self, _name: &str) -> Result<(), String> {
        Ok(())
    }
}

/// What has come of a file that was sent and accepted. Each text is for its sender.
#[derive(Debug, PartialEq)]
pub enum Effect {
    Full,
    /// It is kept, and will have its effect later.
    Pending(&'static str),
    /// Another took its place first.
    Replaced(&'static str),
    /// It is in force, but a restart might lose it.
    Unsaved(String),
}

/// What would be in force after `old` if a folder held these files. It needs no disk or thread.
pub fn accept<R: Reader>(
    reader: &R,
    files: &Files,
    old: &Snapshot<R::Value>,
) -> Snapshot<R::Value> {
    let found = folder::Found {
        files: files.clone(),
        ..Default::default()
    };
    judge::accept(reader, &found, |name| !old.refused.contains_key(name), old)
}

/// The inputs in force.
pub struct Snapshot<T> {
    /// Until some set has been valid, whatever the folder holds.
    pub files: Files,
    /// An error until some set of files has been valid.
    pub value: Result<Arc<T>, String>,
    /// Each file whose state in the folder is not in force, with the cause.
    pub refused: BTreeMap<String, String>,
    /// How each came to that state, or to the one that is in force.
    pub arrivals: Arrivals,
}

impl<T> Clone for Snapshot<T> {
    fn clone(&self) -> Self {
        Self {
            files: self.files.clone(),
            value: self.value.clone(),
            refused: self.refused.clone(),
            arrivals: self.arrivals.clone(),
        }
    }
}

impl<T> Snapshot<T> {
    /// One that no folder has led to.
    pub fn of(files: Files, value: Result<Arc<T>, String>) -> Self {
        Self {
            files,
            value,
            refused: BTreeMap::new(),
            arrivals: Arrivals::new(),
        }
    }

    fn has_refusal(&self) -> bool {
        self.value.is_err() || !self.refused.is_empty()
    }

    pub fn in_force(&self) -> Option<(&Files, &T)> {
        Some((&self.files, self.value.as_deref().ok()?))
    }
}
