//! Shows what a file replaced, though no process was looking.
//!
//! A rename stamps both the file that it moves and the one that it replaces. A second name keeps that one,
//! and so the time at which it went. If the present file came at that same time, none came between them.

use std::fs::{self, File, Metadata};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use summary::Digest;

use crate::entry::{Identity, changed, identity, label};

/// One rename's two stamps are no further apart.
const ONE_CALL: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
pub struct Tether<'a> {
    pub folder: &'a Path,
    pub name: &'a str,
    /// Where the second name goes if the folder can't be written.
    pub spare: Option<&'a Path>,
}

impl Tether<'_> {
    /// Gives a second name to the file, if it still has this `stamp`, and lets go of any other.
    pub fn tie(&self, stamp: SystemTime) -> io::Result<()> {
        let path = self.folder.join(self.name);
        let file = path.symlink_metadata()?;
        let is_tied = || {
            self.tied()
                .is_some_and(|it| identity(&it.1) == identity(&file))
        };
        if !file.is_file() || file.modified()? != stamp || is_tied() {
            return Ok(());
        }
        for old in self.own_files() {
            fs::remove_file(old).ok();
        }
        let tie_in = |place: &Path| {
            fs::hard_link(&path, place.join(self.link(&file)))?;
            File::create_new(place.join(self.prefix())).map(drop)
        };
        tie_in(self.folder).or_else(|error| self.spare.map_or(Err(error), tie_in))
    }

    /// What the tied file held, if it was replaced by the one that was `placed` then.
    pub fn replaced_at(&self, placed: SystemTime) -> Option<Digest> {
        let (link, old) = self.tied()?;
        let present = self.folder.join(self.name).symlink_metadata().ok()?;
        if identity(&old) == identity(&present)
            || !(placed - ONE_CALL..=placed + ONE_CALL).contains(&changed(&old))
        {
            return None;
        }
        Some(Digest::of(&grid::read_file(&link).ok()?))
    }

    /// When that file lost its first name, if it is the tied one.
    pub fn went_at(&self, file: Identity) -> Option<SystemTime> {
        let (_, old) = self.tied()?;
        (identity(&old) == file).then(|| changed(&old))
    }

    fn tied(&self) -> Option<(PathBuf, Metadata)> {
        self.own_files().find_map(|path| {
            let file = path.symlink_metadata().ok()?;
            // An empty file. Whatever stamps the whole folder at once, as `chown -R` does, stamps this too.
            let bystander = path.with_file_name(self.prefix()).metadata().ok()?;
            let is_untouched = changed(&bystander) == bystander.modified().ok()?;
            (is_untouched && path.ends_with(self.link(&file))).then_some((path, file))
        })
    }

    /// The name says which file it is, so that no copy passes for it.
    fn link(&self, file: &Metadata) -> String {
        format!("{}-{}", self.prefix(), label(file))
    }

    fn prefix(&self) -> String {
        format!(".{}.seen", self.name)
    }

    fn own_files(&self) -> impl Iterator<Item = PathBuf> {
        // A folder that can no longer be written may have kept an older one.
        let places = self.spare.into_iter().chain([self.folder]);
        let (all, prefix) = (places.flat_map(fs::read_dir).flatten(), self.prefix());
        all.flatten()
            .filter(move |it| it.file_name().to_string_lossy().starts_with(&prefix))
            .map(|it| it.path())
    }
}
