//! A role's own copy of the files in force, which outlasts a restart and a power cut.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use disk::{Disk, Format, RealDisk};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::{File, Files};

const FOLDER: &str = "in-force";
const INDEX: &str = "index";
/// What an index is renamed to once it has missed a save.
const OUTDATED: &str = "outdated";
const FORMAT: Format = Format {
    name: "inputs in force",
    version: 1,
};
/// A larger file is kept apart, so that it isn't written again with every reading.
const MOST_INLINE_BYTES: usize = 16 << 10;

/// Each file, with when it was delivered.
type Index = BTreeMap<String, (Contents, Duration)>;

#[derive(Clone, Serialize, Deserialize)]
enum Contents {
    Inline(ByteBuf),
    /// In a file that is named after its hash.
    Apart(String),
}

pub struct Saved {
    /// Where the inputs are delivered.
    source: PathBuf,
    folder: PathBuf,
    /// What was last saved or loaded.
    last: Option<(Files, Index)>,
}

/// Whether a role has had files in force with this `state`.
pub fn has_saved(state: &Path) -> bool {
    state.join(FOLDER).join(INDEX).exists()
}

/// When the files in force were last saved with this `state`.
pub fn saved_at(state: &Path) -> Option<SystemTime> {
    state
        .join(FOLDER)
        .join(INDEX)
        .metadata()
        .ok()?
        .modified()
        .ok()
}

/// The files that were last saved, if later ones could not be. They must not come back into force.
pub fn outdated(state: &Path) -> Option<Files> {
    Some(read(&state.join(FOLDER), OUTDATED).ok()?.0)
}

fn read(folder: &Path, index: &str) -> io::Result<(Files, Index)> {
    let index: Index = FORMAT.decode(index, &std::fs::read(folder.join(index))?)?;
    let mut files = Files::new();
    for (name, (contents, delivered)) in &index {
        let bytes = match contents {
            Contents::Inline(bytes) => bytes.to_vec(),
            Contents::Apart(named) => Some(std::fs::read(folder.join(named))?)
                .filter(|bytes| hash(bytes) == *named)
                .ok_or_else(|| io::Error::other(format!("its {name} is damaged")))?,
        };
        files.insert(
            name.clone(),
            File::new(bytes.into(), UNIX_EPOCH + *delivered),
        );
    }
    Ok((files, index))
}

fn hash(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_string()
}

impl Saved {
    pub fn new(source: &Path, state: &Path) -> Self {
        Self {
            source: source.into(),
            folder: state.join(FOLDER),
            last: None,
        }
    }

    /// A damaged copy counts as none.
    pub fn load(&mut self) -> Option<Files> {
        self.last = (read(&self.folder, INDEX).inspect_err(|error| {
            if self.folder.join(INDEX).exists() {
                tracing::warn!(%error, "the saved inputs are unusable");
            }
        }))
        .ok();
        self.last.as_ref().map(|(files, _)| files.clone())
    }

    /// Does nothing if they are saved already.
    pub fn save(&mut self, files: &Files) -> io::Result<()> {
        let is_there = |name: &str| self.folder.join(name).exists();
        let last = self.last.take();
        let last = last.filter(|(_, index)| apart(index).chain([INDEX]).all(is_there));
        let index = match last {
            Some((saved, index)) if saved == *files => Ok(index),
            last => self.write(files, last.unwrap_or_default()),
        };
        // An older set must not come back into force at a restart.
        let [current, outdated] = [INDEX, OUTDATED].map(|it| self.folder.join(it));
        let retire =
            || std::fs::rename(&current, &outdated).or_else(|_| std::fs::remove_file(&current));
        let index = index.inspect_err(|_| drop(retire()))?;
        self.last = Some((files.clone(), index));
        Ok(())
    }

    fn write(&self, files: &Files, (saved, before): (Files, Index)) -> io::Result<Index> {
        let disk = RealDisk::open(&self.folder)?;
        let mut index = Index::new();
        for (name, file) in files {
            let contents = match saved.get(name).filter(|it| it.bytes == file.bytes) {
                Some(_) => before[name].0.clone(),
                None if file.bytes.len() <= MOST_INLINE_BYTES => {
                    Contents::Inline(file.bytes.to_vec().into())
                }
                None => {
                    let named = hash(&file.bytes);
                    disk::replace(&disk, &named, &file.bytes)?;
                    Contents::Apart(named)
                }
            };
            if saved.get(name) != Some(file) {
                sync_original(&self.source.join(name));
            }
            let delivered = file.delivered.duration_since(UNIX_EPOCH);
            index.insert(name.clone(), (contents, delivered.unwrap_or_default()));
        }
        sync_original(&self.source);
        FORMAT.save(&disk, INDEX, &index)?;
        let needed = BTreeSet::from_iter(apart(&index));
        for name in disk.list("")? {
            let is_own = blake3::Hash::from_hex(name.trim_end_matches(".draft")).is_ok();
            if name == OUTDATED || is_own && !needed.contains(&*name) {
                disk.remove(&name).ok();
            }
        }
        Ok(index)
    }
}

fn apart(index: &Index) -> impl Iterator<Item = &str> {
    index.values().filter_map(|(contents, _)| match contents {
        Contents::Apart(named) => Some(&**named),
        Contents::Inline(_) => None,
    })
}

/// Its sender may not have synced it, and a power cut would then leave a blank or an older one.
/// A folder that can't be synced is on another machine, or is never written.
fn sync_original(path: &Path) {
    if path.is_file() || path.is_dir() {
        _ = std::fs::File::open(path).and_then(|file| file.sync_all());
    }
}
