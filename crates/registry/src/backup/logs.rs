//! The logs in a backup, and which of them counts.
//!
//! It has two copies of the log, under names that give its version. Releases up to 0.5.0 left each
//! other's logs in place, so a folder may have several. If an earlier one backed up there again, its
//! history has replaced the later one's, however far that reached.

use std::cmp::max_by_key;

use anyhow::{Result, ensure};
use disk::{Disk, Format};

use crate::consensus::{Image, LOG_FILE, LOG_FORMAT};
use crate::rule::Position;

/// The files that one version of the log has in a backup.
#[derive(Clone, Copy)]
struct Names(u32);

const OWN: Names = Names(LOG_FORMAT.version);
/// Its names have no number. Earlier versions have only [`LOG_FILE`].
const FIRST_WITH_COPIES: u32 = 5;
/// Begins the name of a log that was set aside.
const ASIDE: &str = "overwritten-";
/// Where the earlier releases' log ended when the copies were written. Any that goes further is a later backup.
const OUTDONE: Format = Format {
    name: "outdone log",
    version: 1,
};
/// Where the copies end, and how far they were known to be committed.
const SURE: Format = Format {
    name: "committed part of a backup",
    version: 1,
};

pub fn every_log() -> impl Iterator<Item = String> {
    every_copy().chain([LOG_FILE.into()])
}

fn every_copy() -> impl Iterator<Item = String> {
    (FIRST_WITH_COPIES..=OWN.0).flat_map(|it| Names(it).copies())
}

/// Whether the folder has copies of a log. Any `raft.log` there is then out of date.
pub fn is_backup(disk: &dyn Disk) -> Result<bool> {
    every_copy().try_fold(false, |any, copy| Ok(any || disk.exists(&copy)?))
}

/// The folder's latest log. `None` if none can be read.
pub fn best_log(disk: &dyn Disk) -> Result<Option<Image>> {
    let best = OWN.best(disk, earlier_log(disk)?)?;
    Ok(best.last().map(|_| best))
}

/// What the release before this one would restore.
fn earlier_log(disk: &dyn Disk) -> Result<Image> {
    let oldest = Image::load_from(disk, LOG_FILE)?;
    (FIRST_WITH_COPIES..OWN.0).try_fold(oldest, |earlier, it| Names(it).best(disk, earlier))
}

/// Makes this the backup's log.
pub fn save_log(disk: &dyn Disk, image: &Image) -> Result<()> {
    if OWN.is_resumed(disk, earlier_log(disk)?.last()) {
        (OWN.copies().iter()).try_for_each(|log| disk.remove(log))?;
        OWN.remove_notes(disk)?;
    }
    for log in &OWN.copies() {
        image.clone().save_as(disk, log)?;
    }
    Ok(())
}

/// Sets aside the logs of earlier releases, which then go as any other does. The backup must have its own.
pub fn retire_earlier_logs(disk: &dyn Disk) -> Result<()> {
    let retire = |log: &str| match name_aside(&Image::load_from(disk, log)?) {
        Some(name) => anyhow::Ok(disk.rename(log, &name)?),
        None => Ok(disk.remove(log)?),
    };
    // A history that an earlier release has replaced must go before that release's log.
    for names in (FIRST_WITH_COPIES..OWN.0).rev().map(Names) {
        names.copies().iter().try_for_each(|log| retire(log))?;
        names.remove_notes(disk)?;
    }
    retire(LOG_FILE)?;
    let start = Position {
        written_under: Default::default(),
        index: 0,
    };
    Ok(OUTDONE.save(disk, &OWN.file("outdone"), &start)?)
}

/// Keeps a log that may have what the cluster and its stores lack. Its payloads stay in the packs.
pub fn set_aside(disk: &dyn Disk, image: Image) -> Result<()> {
    if let Some(name) = name_aside(&image) {
        image.save_as(disk, &name)?;
        tracing::warn!("this log may lack the end of the last backup's, which stays in {name}");
    }
    Ok(())
}

pub fn name_aside(image: &Image) -> Option<String> {
    let last = image.last()?;
    let (term, index) = (last.written_under.term, last.index);
    Some(format!("{ASIDE}{term}-{index}.log"))
}

pub fn logs_aside(disk: &dyn Disk) -> Result<Vec<String>> {
    let mut names = disk.list("")?;
    names.retain(|it| it.starts_with(ASIDE) && it.ends_with(".log"));
    Ok(names)
}

pub fn save_sure(disk: &dyn Disk, image: &Image, committed: Option<Position>) -> Result<()> {
    Ok(SURE.save(disk, &OWN.file("sure"), &(image.last(), committed))?)
}

/// How far the backup's log counts as committed. Without a note, all of it does.
pub fn sure_until(disk: &dyn Disk, image: &Image) -> Option<Position> {
    let names = image.old_version.map_or(OWN, Names);
    match names.sure(disk) {
        Some((end, Some(committed))) if end == image.last() => Some(committed).min(end),
        _ => image.last(),
    }
}

/// Holds the best log against the notes that each backup leaves. An earlier release's log
/// may be months old, so it never stands in for a lost one unasked.
pub fn check_is_last(disk: &dyn Disk, best: &Image) -> Result<()> {
    for names in (FIRST_WITH_COPIES..=OWN.0).map(Names) {
        let is_newer = best.old_version.is_some_and(|it| it < names.0);
        if is_newer && names.is_resumed(disk, best.last()) {
            continue;
        }
        let logs = names.copies().join(" and ");
        let went_further = names.sure(disk).is_some_and(|(end, _)| end > best.last());
        ensure!(
            !(is_newer && went_further),
            "{logs} are missing or damaged, so only an earlier release's log is left: use another copy, or remove {} to go back as far as that",
            names.file("sure")
        );
        if went_further || is_newer && names.outdone(disk).is_some() {
            tracing::warn!("{logs} are missing, or not the last backup's: this log is older");
        }
    }
    Ok(())
}

impl Names {
    fn sure(&self, disk: &dyn Disk) -> Option<(Option<Position>, Option<Position>)> {
        SURE.load(disk, &self.file("sure")).ok().flatten()
    }

    fn remove_notes(&self, disk: &dyn Disk) -> std::io::Result<()> {
        disk.remove(&self.file("sure"))?;
        disk.remove(&self.file("outdone"))
    }

    fn file(&self, stem: &str) -> String {
        match self.0 {
            ..=FIRST_WITH_COPIES => stem.into(),
            version => format!("{stem}-v{version}"),
        }
    }

    fn copies(&self) -> [String; 2] {
        [1, 2].map(|copy| format!("{}-{copy}.log", self.file("backup")))
    }

    fn best(&self, disk: &dyn Disk, earlier: Image) -> Result<Image> {
        if self.is_resumed(disk, earlier.last()) {
            return Ok(earlier);
        }
        self.copies().iter().try_fold(earlier, |best, log| {
            Ok(max_by_key(best, Image::load_from(disk, log)?, Image::last))
        })
    }

    fn is_resumed(&self, disk: &dyn Disk, earlier: Option<Position>) -> bool {
        self.outdone(disk).is_some_and(|it| earlier > Some(it))
    }

    fn outdone(&self, disk: &dyn Disk) -> Option<Position> {
        OUTDONE.load(disk, &self.file("outdone")).ok().flatten()
    }
}
