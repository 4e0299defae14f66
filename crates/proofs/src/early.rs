//! Copies a frozen summary's pages to the archive's disk while the schedulers solve, and its machine is idle.
//!
//! Once the schedule has come, they would hold up every verification on that machine. They wait in a folder of their
//! own, since no schedule may name them. Nothing depends on them but speed. Every call blocks.

use std::path::Path;
use std::{fs, io};

use disk::{Disk, RealDisk};

use crate::archive::{PAGES, in_turn, owner, refers_to};

const EARLY: &str = "early";

/// Copies the files in `pages` that a proof refers to and the archive lacks. Any that an earlier proof left go.
pub fn copy(archive: &Path, area: &str, proof: &[u8], pages: &Path) -> io::Result<()> {
    disk::mark(archive, &owner(area))?;
    let (disk, mut wanted) = (RealDisk::open(archive)?, RealDisk::open(pages)?.list("")?);
    in_turn(archive, || {
        wanted.retain(|it| refers_to(proof, it) && !archive.join(PAGES).join(it).exists());
        let there = disk.list(EARLY)?;
        let is_spent = |it: &&String| it.starts_with("pages-") && !wanted.contains(it);
        for name in there.iter().filter(is_spent) {
            disk.remove(&format!("{EARLY}/{name}"))?;
        }
        for name in wanted.iter().filter(|it| !there.contains(it)) {
            fs::create_dir_all(archive.join(EARLY))?;
            disk::replace_with(&disk, &format!("{EARLY}/{name}"), |draft| {
                fs::copy(pages.join(name), archive.join(draft)).map(drop)
            })?;
        }
        Ok(())
    })
}

/// Moves such a copy among the archive's pages, if those lack it and it has so many bytes. Returns whether it did.
pub fn take(archive: &Path, pack: &str, least: u64) -> io::Result<bool> {
    let (disk, [from, to]) = (
        RealDisk::open(archive)?,
        [EARLY, PAGES].map(|it| format!("{it}/{pack}")),
    );
    let is_ready = disk.length(&from).is_ok_and(|it| it >= Some(least)) && !disk.exists(&to)?;
    // That folder may be on another disk than the pages are.
    Ok(is_ready && disk.rename(&from, &to).is_ok())
}
