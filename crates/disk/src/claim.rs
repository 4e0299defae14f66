//! Keeping two processes from writing over each other's files.

use std::fs::{File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use crate::{Format, RealDisk};

const FILE: &str = ".flexgate-owner";
const FORMAT: Format = Format {
    name: "folder's owner",
    version: 1,
};
/// A process that has just been killed holds its locks a little longer.
const TRIES: usize = 100;
const PAUSE: Duration = Duration::from_millis(20);

/// Keeps other processes out of some folders, until it is dropped.
pub struct Claim {
    _locks: Vec<File>,
}

impl Claim {
    /// Fails only if a folder is in use, or is another owner's. One that can't be written or locked
    /// is passed over: that shows where it matters, and may pass.
    pub fn take<'a>(
        folders: impl IntoIterator<Item = &'a PathBuf>,
        owner: &str,
    ) -> io::Result<Self> {
        let mut folders = Vec::from_iter(folders.into_iter().map(|it| resolve(it)));
        folders.sort();
        folders.dedup();
        let mut locks = Vec::new();
        for folder in folders {
            let Ok(file) = open(&folder) else { continue };
            let is_held = |_| {
                let is_held = matches!(file.try_lock(), Err(TryLockError::WouldBlock));
                is_held.then(|| std::thread::sleep(PAUSE)).is_some()
            };
            if (0..TRIES).all(is_held) {
                let cause = format!("another process is using {}", folder.display());
                return Err(io::Error::other(cause));
            }
            sign(&file, &folder, owner)?;
            locks.push(file);
        }
        Ok(Self { _locks: locks })
    }
}

/// Ties a folder to its owner, with no lock. It fails only if the folder is another's.
pub fn mark(folder: &Path, owner: &str) -> io::Result<()> {
    open(folder).map_or(Ok(()), |file| sign(&file, folder, owner))
}

/// Whose mark a folder has.
pub fn owner_of(folder: &Path) -> Option<String> {
    let bytes = std::fs::read(folder.join(FILE)).ok()?;
    FORMAT.decode(FILE, &bytes).ok()
}

fn open(folder: &Path) -> io::Result<File> {
    RealDisk::open(folder)?;
    let mut options = File::options();
    let options = options.read(true).write(true).create(true);
    options.open(folder.join(FILE))
}

/// A damaged mark counts as none. It is written in place, since the lock is on this very file.
fn sign(mut file: &File, folder: &Path, owner: &str) -> io::Result<()> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).ok();
    match FORMAT.decode::<String>(FILE, &bytes) {
        Ok(found) if found == owner => Ok(()),
        Ok(found) => Err(io::Error::other(format!(
            "{} belongs to {found}, so {owner} needs another folder",
            folder.display()
        ))),
        Err(_) => {
            file.write_all_at(&FORMAT.encode(&owner)?, 0).ok();
            Ok(())
        }
    }
}

/// Whether two paths lead to one folder, or will once it is made.
pub fn is_same_folder(one: &Path, other: &Path) -> bool {
    resolve(one) == resolve(other)
}

/// Follows links as far as the path exists.
fn resolve(path: &Path) -> PathBuf {
    let mut resolved = PathBuf::new();
    for part in std::path::absolute(path).unwrap_or_default().components() {
        match part {
            Component::ParentDir => drop(resolved.pop()),
            part => resolved.push(part),
        }
        resolved = resolved.canonicalize().unwrap_or(resolved);
    }
    resolved
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_has_one_process_at_a_time_and_one_owner_for_good() {
        let top = tempfile::tempdir().unwrap();
        let (state, link) = (top.path().join("state"), top.path().join("link"));
        let cause = |owner| Claim::take([&link], owner).err().map(|it| it.to_string());
        let claim = Claim::take([&state, &state.join("new/..")], "a").unwrap();
        std::os::unix::fs::symlink(&state, &link).unwrap();
        assert!(cause("a").unwrap().contains("another process"));
        drop(claim);
        assert!(cause("b").unwrap().contains("belongs to a"));
        assert_eq!(cause("a"), None);
        std::fs::write(state.join(FILE), "damaged").unwrap();
        assert_eq!(cause("b"), None);
        assert!(mark(&state, "a").is_err());
    }
}
