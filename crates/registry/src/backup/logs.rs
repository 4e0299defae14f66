//! The logs in a backup, and which of them counts.
//!
//! It has two copies of the log, under names of their own, so a log that an earlier release put
//! there still takes that release back. If that release then backs up here again, its history has
//! replaced the one in the copies, however far that reached.

use anyhow::Result;
use disk::{Disk, Format};

use crate::consensus::{Image, LOG_FILE};
use crate::rule::{Boot, Position};

const COPIES: [&str; 2] = ["backup-1.log", "backup-2.log"];
/// Where the earlier release's log ended when the copies were written.
const OUTDONE_FILE: &str = "outdone";
const OUTDONE: Format = Format {
    name: "outdone log",
    version: 1,
};
/// Starts of replicas that came before the copies were written.
const STARTS_FILE: &str = "starts";
const STARTS: Format = Format {
    name: "starts before a backup",
    version: 1,
};

pub fn every_log() -> impl Iterator<Item = &'static str> {
    [LOG_FILE].into_iter().chain(COPIES)
}

/// Whether this release has backed up to the folder. Any `raft.log` there is then out of date.
pub fn is_backup(disk: &dyn Disk) -> Result<bool> {
    Ok(disk.exists(COPIES[0])? || disk.exists(COPIES[1])?)
}

/// The folder's latest log, with its name. `None` if none can be read.
pub fn best_log(disk: &dyn Disk) -> Result<Option<(&'static str, Image)>> {
    let earlier = Image::load_from(disk, LOG_FILE)?;
    let is_resumed = is_resumed(disk, earlier.last());
    let mut logs = vec![(LOG_FILE, earlier)];
    for log in COPIES.into_iter().filter(|_| !is_resumed) {
        logs.push((log, Image::load_from(disk, log)?));
    }
    let best = logs.into_iter().max_by_key(|(_, image)| image.last());
    Ok(best.filter(|(_, image)| image.last().is_some()))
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

/// Keeps a log whose end the cluster has overwritten. Its payloads stay in the packs.
pub fn set_aside(disk: &dyn Disk, image: Image) -> Result<()> {
    if let Some(last) = image.last() {
        let (term, index) = (last.written_under.term, last.index);
        image.save_as(disk, &format!("overwritten-{term}-{index}.log"))?;
    }
    Ok(())
}

pub fn save_starts(disk: &dyn Disk, starts: &Vec<Boot>) -> Result<()> {
    Ok(STARTS.save(disk, STARTS_FILE, starts)?)
}

/// Whether that start is known to have come before the backup.
pub fn began_before(disk: &dyn Disk, start: &Boot) -> bool {
    matches!(STARTS.load::<Vec<Boot>>(disk, STARTS_FILE), Ok(Some(all)) if all.contains(start))
}

fn is_resumed(disk: &dyn Disk, earlier: Option<Position>) -> bool {
    outdone(disk).is_some_and(|it| earlier > Some(it))
}

fn outdone(disk: &dyn Disk) -> Option<Position> {
    OUTDONE.load(disk, OUTDONE_FILE).ok().flatten()
}
