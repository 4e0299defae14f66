//! A file that is named like an input, and lies beside it.
//!
//! One that came later, with other bytes, was probably meant to replace it. An earlier one is an old copy.

use std::collections::BTreeMap;
use std::fs::Metadata;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use crate::File;
use crate::entry::{FINISHING, Likeness, changed, likeness};

/// Files that changed within this time of each other may have come in one copy, in any order.
const TOGETHER: Duration = Duration::from_secs(10);

/// What tells a file that came by itself from one that came with its whole folder.
#[derive(Clone, Copy)]
pub struct Company {
    /// Whether the last look was at this folder, and no other is being copied over it.
    pub is_watched: bool,
    /// When the file that has stood longest came, of those that must be there.
    pub oldest: Option<SystemTime>,
    /// When an earlier process last saved the files in force.
    pub saved_at: Option<SystemTime>,
}

impl Company {
    fn is_later(self, other: &Metadata, own: &Metadata) -> Option<bool> {
        let dates = |it: &Metadata| Some((changed(it), it.modified().ok()?));
        let (other, own) = (dates(other)?, dates(own)?);
        let oldest = self.oldest.map_or(own.0, |it| it.min(own.0));
        let came_alone = self.is_watched
            || oldest + TOGETHER < other.0
            || (self.saved_at).is_some_and(|it| (oldest..other.0).contains(&it));
        Some(match came_alone {
            true => other > own,
            false => other.1 > own.1 + TOGETHER,
        })
    }
}

/// It stands until either file changes, since a new owner or link moves their dates too.
struct Verdict {
    of: (Likeness, File),
    /// When it is no longer taken for a draft, if it is the later.
    counts_from: Option<Instant>,
}

#[derive(Default)]
pub struct Namesakes(BTreeMap<String, Verdict>);

impl Namesakes {
    pub fn retain(&mut self, names: &[&String]) {
        self.0.retain(|name, _| names.contains(&name));
    }

    /// Whether the `other` should have replaced the `own` file.
    pub fn supersedes(
        &mut self,
        other: &str,
        (folder, name): (&Path, &str),
        own: &File,
        company: Company,
    ) -> bool {
        let path = folder.join(other);
        let Some(of) = likeness(&path).map(|it| (it, own.clone())) else {
            return false;
        };
        let judge = || {
            let file = path.metadata().ok().filter(Metadata::is_file)?;
            let is_later = company.is_later(&file, &folder.join(name).metadata().ok()?)?;
            let is_copy = || grid::read_file(&path).is_ok_and(|it| *it == *own.bytes);
            let age = changed(&file).elapsed().unwrap_or_default();
            (is_later && !is_copy()).then(|| Instant::now() + FINISHING.saturating_sub(age))
        };
        if self.0.get(other).is_none_or(|it| it.of != of) {
            let counts_from = judge();
            self.0.insert(other.into(), Verdict { of, counts_from });
        }
        (self.0[other].counts_from).is_some_and(|it| it <= Instant::now())
    }
}
