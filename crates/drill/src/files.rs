//! File operations, with errors that name the file.

use std::fs::{self, File};
use std::io::ErrorKind::NotFound;
use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;

pub fn name(path: &Path) -> impl Fn() -> String {
    move || path.display().to_string()
}

pub fn create_folder(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(name(path))
}

pub fn append(path: &Path) -> Result<File> {
    let file = File::options().create(true).append(true).open(path);
    file.with_context(name(path))
}

/// A reader sees all the old bytes or all the new.
pub fn replace(path: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    let draft = path.with_added_extension("new");
    let written = fs::write(&draft, bytes).and_then(|()| fs::rename(&draft, path));
    written.with_context(name(path))
}

/// The same, and it outlasts a power cut.
pub fn replace_durably(path: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    let draft = path.with_added_extension("new");
    fs::write(&draft, bytes).with_context(name(path))?;
    sync(&draft)?;
    fs::rename(&draft, path).with_context(name(path))?;
    sync(path)
}

/// Syncs a file, and its name.
pub fn sync(path: &Path) -> Result<()> {
    let sync = |path: &Path| File::open(path)?.sync_all();
    (path.ancestors().take(2).try_for_each(sync)).with_context(name(path))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let mut file = BufWriter::new(File::create(path).with_context(name(path))?);
    serde_json::to_writer(&mut file, value).with_context(name(path))?;
    file.flush().with_context(name(path))
}

/// Removes a file or a folder, if it is there.
pub fn remove(path: &Path) -> Result<()> {
    let removed = match path.is_dir() {
        true => fs::remove_dir_all(path),
        false => fs::remove_file(path),
    };
    match removed {
        Err(error) if error.kind() == NotFound => Ok(()),
        removed => removed.with_context(name(path)),
    }
}

/// Every file under a folder, which may be missing.
pub fn list(folder: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(folder).follow_links(true);
    let files = entries.into_iter().flatten();
    let files = files.filter(|entry| entry.file_type().is_file());
    files.map(walkdir::DirEntry::into_path).collect()
}

/// Copies a folder that may be in use. A file that goes meanwhile is left out.
pub fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    create_folder(to)?;
    for file in list(from) {
        let copy = to.join(file.strip_prefix(from)?);
        create_folder(copy.parent().unwrap_or(to))?;
        match fs::copy(&file, &copy) {
            Err(error) if error.kind() == NotFound => {}
            copied => drop(copied.with_context(name(&copy))?),
        }
    }
    Ok(())
}

/// Drops the part of a line that a kill cut short. Its call was either not sent or not answered.
pub fn trim_to_whole_lines(path: &Path) -> Result<()> {
    let file = append(path)?;
    let bytes = fs::read(path).with_context(name(path))?;
    let end = bytes.iter().rposition(|&byte| byte == b'\n');
    let length = end.map_or(0, |end| end as u64 + 1);
    file.set_len(length).with_context(name(path))
}

/// Flips one bit in the middle of the file that was written last.
pub fn corrupt_newest(folder: &Path) -> Result<()> {
    damage_newest(folder, |bytes| {
        let middle = bytes.len() / 2;
        Some((middle, vec![bytes.get(middle)? ^ 1]))
    })
}

/// Blanks the end of what was written last, as a power cut in the middle of a write may.
pub fn tear_newest(folder: &Path) -> Result<()> {
    const TORN_BYTES: usize = 7;
    damage_newest(folder, |bytes| {
        // A log may end in zeros that it has set aside.
        let end = bytes.iter().rposition(|&byte| byte != 0)? + 1;
        Some((end.checked_sub(TORN_BYTES)?, vec![0; TORN_BYTES]))
    })
}

/// `damage` gives an offset, and the bytes to put there.
fn damage_newest(folder: &Path, damage: impl Fn(&[u8]) -> Option<(usize, Vec<u8>)>) -> Result<()> {
    let written = |file: &PathBuf| file.metadata().and_then(|data| data.modified()).ok();
    let Some(path) = list(folder).into_iter().max_by_key(written) else {
        return Ok(());
    };
    let damaged = fs::read(&path).and_then(|bytes| match damage(&bytes) {
        Some((offset, bytes)) => {
            (File::options().write(true).open(&path)?).write_all_at(&bytes, offset as u64)
        }
        None => Ok(()),
    });
    match damaged {
        Err(error) if error.kind() == NotFound => Ok(()),
        damaged => damaged.with_context(name(&path)),
    }
}
