//! Finding out what a folder holds. What can't be read is never taken as removed.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use crate::{Absence, File, Files, Reader};

/// How long a file that was written in place must stand, if it ends as a whole one does.
pub const STANDING: Duration = Duration::from_millis(100);
/// How long a writer gets to finish a file, or to replace one that it has removed.
const FINISHING: Duration = Duration::from_secs(2);

/// What a folder says.
#[derive(Clone, Default, PartialEq)]
pub struct Found {
    /// Where it says nothing that can be believed, this has the file in force.
    pub files: Files,
    /// Why not, for each of those.
    pub unreadable: BTreeMap<String, String>,
}

/// Tells a file from another that has since been given its inode.
type Identity = (u64, Option<SystemTime>);

fn identity(file: &Metadata) -> Identity {
    (file.ino(), file.created().ok())
}

/// Tells whether a file has changed, without reading it.
type Stamp = (Identity, u64, i64, i64);

fn stamp(file: &Metadata) -> Stamp {
    (identity(file), file.size(), file.ctime(), file.ctime_nsec())
}

/// A sender can set any time of modification, but not the time at which the file last changed here.
fn delivered(file: &Metadata) -> io::Result<SystemTime> {
    let changed = Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32);
    Ok((file.modified()?.min(UNIX_EPOCH + changed)).min(SystemTime::now()))
}

/// What is known of one name.
#[derive(Default)]
struct Entry {
    /// The last version that was taken as whole.
    taken: Option<(Stamp, File)>,
    /// A later one: its stamp, when that was first seen, and when the first such was.
    unfinished: Option<(Stamp, Instant, Instant)>,
    /// When it went missing, if this process saw that.
    removed_at: Option<Instant>,
    /// Whether something since has suggested an accident.
    is_accident: bool,
}

pub struct Folder {
    path: PathBuf,
    identity: Option<Identity>,
    entries: BTreeMap<String, Entry>,
}

impl Folder {
    pub fn new(path: PathBuf) -> Self {
        Self {
            path,
            identity: None,
            entries: BTreeMap::new(),
        }
    }

    /// Whether a file may be half written, so that it is worth looking again soon.
    pub fn is_unsettled(&self) -> bool {
        self.entries.values().any(|it| it.unfinished.is_some())
    }

    /// Reads what has changed, and whatever could not be read before. A file that has been `sent`
    /// stands in for the folder's.
    pub fn look(
        &mut self,
        reader: &impl Reader,
        in_force: &Files,
        sent: Option<(&str, &File)>,
    ) -> Found {
        let listing = self.list();
        let (mut found, mut missing) = (Found::default(), Vec::new());
        let mut names = BTreeSet::new();
        // One file may name another.
        for _ in 0..2 {
            for name in reader.names(&found.files) {
                if !names.insert(name.clone()) {
                    continue;
                }
                if let Some((_, file)) = sent.filter(|it| it.0 == name) {
                    found.files.insert(name, file.clone());
                    continue;
                }
                let entry = self.entries.entry(name.clone()).or_default();
                let listed = listing.as_ref().map_err(String::clone);
                match listed.and_then(|_| entry.read(&self.path.join(&name))) {
                    Ok(Some(file)) => drop(found.files.insert(name, file)),
                    Ok(None) => missing.push(name),
                    Err(cause) => {
                        *entry = Entry::default();
                        found.distrust(&name, in_force, cause);
                    }
                }
            }
        }
        (self.entries).retain(|name, _| names.contains(name) || sent.is_some());
        if let Ok((identity, others)) = listing {
            let is_same = self.identity.replace(identity) == Some(identity);
            let others = Vec::from_iter(others.iter().filter(|it| !names.contains(*it)));
            let is_needed = |name: &&String| reader.absence(name) == Absence::Mistaken;
            let is_whole = is_same
                && !(missing.iter().filter(is_needed)).any(|name| in_force.contains_key(name));
            let removals = self.note_removals(&missing);
            for name in &missing {
                let misnamed = others.iter().find(|it| reader.is_misnamed(name, it));
                let entry = self.entries.entry(name.clone()).or_default();
                let is_alone = |at: &Instant| {
                    removals.iter().all(|(other, then)| {
                        let apart = *at.max(then) - *at.min(then);
                        other == name
                            || reader.absence(other) == Absence::Usual
                            || apart > FINISHING
                    })
                };
                let meant_at = entry.removed_at.filter(is_alone);
                entry.is_accident |= !is_whole || meant_at.is_none() || misnamed.is_some();
                let cause = match (reader.absence(name), misnamed, in_force.get(name)) {
                    (_, Some(other), _) => {
                        format!("it is missing, but there is {other:?}: rename or remove that")
                    }
                    (Absence::Harmless | Absence::Usual, ..) | (_, _, None) => continue,
                    (Absence::Meaningful, _, Some(file)) => match meant_at {
                        Some(at) if !entry.is_accident => {
                            if at.elapsed() < FINISHING {
                                found.files.insert(name.clone(), file.clone());
                            }
                            continue;
                        }
                        _ => "it went missing with other files, or over a restart: put it back, \
                              and then remove it alone if that was meant"
                            .into(),
                    },
                    (Absence::Mistaken, _, Some(_)) => "it is missing".into(),
                };
                found.distrust(name, in_force, format!("{name}: {cause}"));
            }
        }
        found
    }

    /// Those that were seen to go, and when.
    fn note_removals(&mut self, missing: &[String]) -> Vec<(String, Instant)> {
        let note = |name: &String| {
            let entry = self.entries.get_mut(name)?;
            if entry.taken.take().is_some() {
                entry.removed_at = Some(Instant::now());
            }
            Some((name.clone(), entry.removed_at?))
        };
        missing.iter().filter_map(note).collect()
    }

    fn list(&self) -> Result<(Identity, Vec<String>), String> {
        let list = || {
            let name = |it: std::fs::DirEntry| it.file_name().to_string_lossy().into_owned();
            let names = self.path.read_dir()?.map(|entry| entry.map(name));
            let mut names = names.collect::<io::Result<Vec<_>>>()?;
            names.sort();
            Ok((identity(&self.path.metadata()?), names))
        };
        list().map_err(|error: io::Error| format!("{}: {error}", self.path.display()))
    }
}

impl Found {
    fn distrust(&mut self, name: &str, in_force: &Files, cause: String) {
        let kept = in_force.get(name).map(|file| (name.into(), file.clone()));
        self.files.extend(kept);
        self.unreadable.insert(name.into(), cause);
    }
}

impl Entry {
    /// The newest version that looks whole, or `None` if there is no such file.
    fn read(&mut self, path: &Path) -> Result<Option<File>, String> {
        let name = path.file_name().unwrap_or_default().display();
        let failed = |error: io::Error| format!("{name}: {error}");
        let metadata = match path.symlink_metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.unfinished = None;
                return Ok(None);
            }
            Ok(link) if link.is_symlink() => (path.metadata())
                .map_err(|error| format!("{name}: its link can't be followed: {error}"))?,
            other => other.map_err(failed)?,
        };
        // To open a pipe is to wait for its writer.
        if !metadata.is_file() {
            return Err(format!("{name}: it is not a plain file"));
        }
        // Stamping before reading means that a write in between is seen by the next look.
        let (stamp, now) = (stamp(&metadata), Instant::now());
        (self.removed_at, self.is_accident) = (None, false);
        if self.taken.as_ref().is_none_or(|it| it.0 != stamp) {
            let bytes = match grid::read_file(path) {
                Err(_) if !path.try_exists().map_err(failed)? && !path.is_symlink() => {
                    return Ok(None);
                }
                read => read.map_err(|error| error.to_string())?,
            };
            let (since, first) = match self.unfinished.take() {
                Some((seen, since, first)) => (if seen == stamp { since } else { now }, first),
                None => (now, now),
            };
            if self.may_be_unfinished(stamp, &bytes, now - since) && now - first < FINISHING {
                self.unfinished = Some((stamp, since, first));
            } else {
                let (bytes, delivered) = (bytes.into(), delivered(&metadata).map_err(failed)?);
                self.taken = Some((stamp, File { bytes, delivered }));
            }
        }
        Ok(self.taken.as_ref().map(|(_, file)| file.clone()))
    }

    /// A file that is renamed in is whole. One that changes in place is judged by how it ends.
    fn may_be_unfinished(&self, stamp: Stamp, bytes: &[u8], stood: Duration) -> bool {
        let ends_row = |bytes: &[u8]| bytes.ends_with(b"\n") || bytes.ends_with(b"\n\0");
        self.taken.as_ref().is_some_and(|(before, file)| {
            let is_cut = bytes.is_empty() || ends_row(&file.bytes) && !ends_row(bytes);
            before.0 == stamp.0 && *file.bytes != *bytes && (is_cut || stood < STANDING)
        })
    }
}

/// Whether two names differ only in letter case, spaces, a plural, or the ending of a text file.
pub fn is_alike(name: &str, other: &str) -> bool {
    let stem = |name: &str| {
        let name = name.to_lowercase();
        let name = name.trim().trim_end_matches(".txt");
        let name = name.trim_end_matches(".csv").trim();
        name.trim_end_matches('s').to_owned()
    };
    other.contains('.') && stem(name) == stem(other)
}
