//! Reads a scheduler's files from a folder, once and for an offline command.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use disk::{Disk, RealDisk};
use documents::{Files, Holdings, check_size, is_alike};

use super::FILES;
use crate::deliveries::undated;

/// A folder that a scheduler has run on has the last of each file that the registry took from it.
pub fn read(folder: &Path) -> Result<Files> {
    ensure!(folder.is_dir(), "{} is not a folder", folder.display());
    let (disk, mut files) = (RealDisk::open(folder)?, Files::new());
    let holdings = Holdings::read(&disk)?;
    for document in holdings
        .documents()
        .filter(|it| holdings.is_accepted(&it.id))
    {
        files.insert(document.id.name.file.clone(), undated(&document.bytes));
    }
    let entries = disk.list("")?;
    for name in FILES {
        if let Some(length) = disk.length(name)? {
            check_size(name, length.max(1)).map_err(|it| anyhow!(it))?;
            let bytes = disk
                .read(name)?
                .with_context(|| format!("{name}: it has gone"))?;
            files.insert(name.into(), undated(&bytes.into()));
        }
        let is_meant = |other: &&String| is_alike(name, other);
        if let Some(other) = entries
            .iter()
            .find(is_meant)
            .filter(|_| !files.contains_key(name))
        {
            bail!("{name}: it is missing, but there is {other:?}: rename or remove that");
        }
    }
    Ok(files)
}
