//! Payloads in files of their own, as release 0.1 stored them. They are read where they lie, while
//! the replica moves them into packs, so an upgrade takes no longer than any other start.

use std::io;

use disk::Disk;
use summary::Digest;

use super::{Holding, PAYLOAD_FOLDER};

pub fn path(digest: Digest) -> String {
    format!("{PAYLOAD_FOLDER}/{digest:.2}/{digest}")
}

pub fn holding(disk: &dyn Disk, digest: Digest) -> Holding {
    match disk.read(&path(digest)) {
        Ok(Some(bytes)) if Digest::of(&bytes) == digest => Holding::Intact(bytes.into()),
        Ok(None) => Holding::Nothing,
        _ => Holding::Damaged,
    }
}

/// Those whose digests start with this byte.
pub fn list(disk: &dyn Disk, first: u8) -> io::Result<Vec<Digest>> {
    let names = disk.list(&format!("{PAYLOAD_FOLDER}/{first:02x}"))?;
    Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
}

pub fn any(disk: &dyn Disk) -> io::Result<bool> {
    for first in 0..=u8::MAX {
        if !list(disk, first)?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}
