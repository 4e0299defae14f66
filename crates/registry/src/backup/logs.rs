//! The logs in a backup, and which of them counts.
//!
//! It has two copies of the log, under names of their own, so a log that an earlier release put
//! there still takes that release back. If that release then backs up here again, its history has
//! replaced the one in the copies, however far that reached.

use anyhow::Result;
use disk::{Disk, Format};

use crate::consensus::{Image, LOG_FILE};
use crate::rule::Position;

const COPIES: [&str; 2] = ["backup-1.log", "backup-2.log"];
/// Where the earlier release's log ended when the copies were written.
const OUTDONE_FILE: &str = "outdone";
const OUTDONE: Format = Format {
    name: "outdone log",
    version: 1,
};
/// Where the copies end, and how far they were known to be committed.
const SURE_FILE: &str = "sure";
const SURE: Format = Format {
    name: "committed part of a backup",
    version: 1,
};

pub fn every_log() -> impl Iterator<Item = &'static str> {
    [LOG_FILE].into_iter().chain(COPIES)
}

/// Whether this release has backed up to the folder. Any `raft.log` there is then out of date.
pub fn is_backup(disk: &dyn Disk) -> Result<bool> {
    Ok(disk.exists(COPIES[0])? || disk.exists(COPIES[1])?)
}

/// The folder's latest log. `None` if none can be read.
pub fn best_log(disk: &dyn Disk) -> Result<Option<Image>> {
    let earlier = Image::load_from(disk, LOG_FILE)?;
    let is_resumed = is_resumed(disk, earlier.last());
    let mut logs = vec![earlier];
    for log in COPIES.into_iter().filter(|_| !is_resumed) {
        logs.push(Image::load_from(disk, log)?);
    }
    let best = logs.into_iter().max_by_key(Image::last);
    Ok(best.filter(|image| image.last().is_some()))
}

/// Makes this the backup's log.
pub fn save_log(disk: &dyn Disk, image: &Image) -> Result<()> {
    if let Some(earlier) = Image::load_from(disk, LOG_FILE)?.last() {
        if is_resumed(disk, Some(earlier)) {
            COPIES.into_iter().try_for_each(|log| disk.remove(log))?;
        }
        // Damage shortens a log, and a repair must not pass for a new backup.
        let furthest = outdone(disk).unwrap_or(earlier).max(earlier);
        OUTDONE.save(disk, OUTDONE_FILE, &furthest)?;
    }
    for log in COPIES {
        image.clone().save_as(disk, log)?;
    }
    Ok(())
}

/// Keeps a log whose end the cluster may have overwritten. Its payloads stay in the packs.
pub fn set_aside(disk: &dyn Disk, image: Image) -> Result<()> {
    if let Some(last) = image.last() {
        let (term, index) = (last.written_under.term, last.index);
        let name = format!("overwritten-{term}-{index}.log");
        image.save_as(disk, &name)?;
        tracing::warn!("this log may lack the end of the last backup's, which stays in {name}");
    }
    Ok(())
}

pub fn save_sure(disk: &dyn Disk, image: &Image, committed: Option<Position>) -> Result<()> {
    Ok(SURE.save(disk, SURE_FILE, &(image.last(), committed))?)
}

/// How far the backup's log counts as committed. Without a note, all of it does.
pub fn sure_until(disk: &dyn Disk, image: &Image) -> Option<Position> {
    match SURE.load::<(Option<Position>, Option<Position>)>(disk, SURE_FILE) {
        Ok(Some((end, Some(committed)))) if end == image.last() => Some(committed).min(end),
        _ => image.last(),
    }
}

fn is_resumed(disk: &dyn Disk, earlier: Option<Position>) -> bool {
    outdone(disk).is_some_and(|it| earlier > Some(it))
}

fn outdone(disk: &dyn Disk) -> Option<Position> {
    OUTDONE.load(disk, OUTDONE_FILE).ok().flatten()
}
