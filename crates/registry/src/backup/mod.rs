//! Backs up a replica's state, even while it runs, and restores it.
//!
//! A backup holds packs, as a state folder does, and its logs.

mod copier;
mod logs;

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use disk::{Disk, Log, RealDisk};
use futures::FutureExt;
use ledger::{Record, Shelf};
use protocol::Member;
use summary::Digest;

use crate::archive::{self, Page};
use crate::consensus::{Image, LOG_FILE, addresses_of};
use crate::peers::{BOOTS_FILE, saved_boots};
use crate::store::{Holding, INVENTORY_FILE, Inventory, Packs};
use copier::{Copier, Lacking};
pub use logs::is_backup;
use logs::{began_before, best_log, every_log, save_log, save_starts, set_aside};

/// What a backup or a restore did.
#[derive(Debug, PartialEq)]
pub struct Backup {
    pub last_log_index: u64,
    /// Payloads that the folder didn't have, or had only damaged.
    pub payloads_copied: u64,
    /// Payloads that the log names, and that the folder still lacks.
    pub lost: Vec<Digest>,
    /// The replicas, as the log has them.
    pub members: Vec<Member>,
}

/// Brings the backup in the folder `to` up to date with the state folder `from`, and mends it.
///
/// It fails unless the result holds all that the backup did, and every payload that the cluster
/// has. An earlier backup then stands.
pub fn back_up(from: &Path, to: &Path) -> Result<Backup> {
    between(from, to, copy_state)
}

/// Fills the state folder `to` with all that is sound in the backup `from`.
pub fn restore(from: &Path, to: &Path) -> Result<Backup> {
    between(from, to, restore_state)
}

fn between(
    from: &Path,
    to: &Path,
    copy: impl FnOnce(&dyn Disk, &dyn Disk) -> Result<Backup>,
) -> Result<Backup> {
    let has_log = every_log().any(|log| from.join(log).is_file());
    ensure!(has_log, "{} holds no registry log", from.display());
    let (source, target) = (RealDisk::open(from)?, RealDisk::open(to)?);
    let in_use = || format!("a replica or another backup is using {}", to.display());
    let _lock = target.lock().with_context(in_use)?;
    let failed = || format!("can't copy {} to {}", from.display(), to.display());
    copy(&source, &target).with_context(failed)
}

/// [`back_up`], between any two disks.
pub fn copy_state(source: &dyn Disk, target: &dyn Disk) -> Result<Backup> {
    ensure!(
        !(target.exists(BOOTS_FILE)? || target.exists(INVENTORY_FILE)?),
        "the second folder is a replica's state, not a backup"
    );
    // A read can overtake a write, and so see a gap that isn't there.
    ensure!(
        !(Log::has_gap(source, LOG_FILE)? && Log::has_gap(source, LOG_FILE)?),
        "its log is damaged: back up another replica"
    );
    let (log, image) = best_log(source)?.context("its log is empty or damaged")?;
    ensure!(
        Image::is_of_this_release(source, log)?,
        "an earlier release wrote it, and could not restore this program's copy: back it up with that release's program"
    );
    let starts = saved_boots(source);
    if let Some((_, earlier)) = best_log(target)? {
        let has_run_on = starts.first().is_some_and(|it| began_before(target, it));
        if !follows((source, &image), (target, &earlier), has_run_on)? {
            set_aside(target, earlier)?;
        }
    }
    let lacking = Lacking::WaitUnless(Inventory::read(source).lost);
    let backup = copy_history(source, target, &image, lacking)?;
    save_log(target, &image)?;
    save_starts(target, &starts)?;
    Ok(backup)
}

/// [`restore`], between any two disks.
pub fn restore_state(source: &dyn Disk, target: &dyn Disk) -> Result<Backup> {
    for log in every_log() {
        ensure!(
            !target.exists(log)?,
            "the second folder holds a log: move the folder away"
        );
    }
    let (_, mut image) = best_log(source)?.context("its log is empty or damaged")?;
    target.remove(INVENTORY_FILE)?;
    let restored = copy_history(source, target, &image, Lacking::GoOn)?;
    // Or else it would wait for the word of every replica, and some may be gone.
    Inventory::save_lost(target, restored.lost.iter().copied().collect())?;
    // The first start begins another era, by the replicas' clocks. This machine's may be wrong.
    image.ballot = image.ballot.in_a_new_era(0);
    image.save(target)?;
    Ok(restored)
}

fn copy_history(
    source: &dyn Disk,
    target: &dyn Disk,
    image: &Image,
    lacking: Lacking,
) -> Result<Backup> {
    let (mut copier, replayed) = (Copier::new(source, target, lacking)?, image.replay()?);
    copier.copy_pages(replayed.state.archive.pages().collect())?;
    copier.copy_payloads(replayed.recent_payloads().collect())?;
    let members = image.membership().map(addresses_of).into_iter().flatten();
    Ok(Backup {
        last_log_index: image.last().map_or(0, |last| last.index),
        payloads_copied: copier.copied,
        lost: copier.lost.into_iter().collect(),
        members: members
            .map(|(id, address)| Member { id, address })
            .collect(),
    })
}

type Folder<'a> = (&'a dyn Disk, &'a Image);

/// Whether the later log holds all the earlier one's events. It fails if it lacks one that may have
/// been acknowledged.
fn follows(later: Folder, earlier: Folder, has_run_on: bool) -> Result<bool> {
    let (Some(new), Some(old)) = (later.1.last(), earlier.1.last()) else {
        return Ok(true);
    };
    ensure!(
        new >= old,
        "its log (entry {}) is older than the backup's (entry {}): back up a replica that has caught up, or use a new folder",
        new.index,
        old.index
    );
    // A page of the same exchange that is damaged in the backup is soon mended.
    let is_same_era = new.written_under.era() == old.written_under.era();
    let is_foreign = match lacks_last_event(later, earlier) {
        Err(_) if is_same_era => false,
        lacks => lacks?,
    };
    // An entry that was never committed looks just like one that the disks have lost. But a process
    // that has run all along has lost nothing, and within an era Raft overwrites no committed entry.
    ensure!(
        !is_foreign || (is_same_era && has_run_on),
        "the backup holds a history that this replica doesn't continue: use a new folder, or move backup-1.log and backup-2.log away to give that history up"
    );
    Ok(!is_foreign)
}

fn lacks_last_event(later: Folder, earlier: Folder) -> Result<bool> {
    match newest_event(earlier, |_| true)? {
        Some(last) => Ok(newest_event(later, |event| *event == last)?.is_none()),
        None => Ok(false),
    }
}

fn newest_event((disk, image): Folder, keep: impl Fn(&Record) -> bool) -> Result<Option<Record>> {
    let keep = |record: &Record| record.shelf() == Shelf::Events && keep(record);
    let replayed = image.replay()?;
    if let Some(event) = replayed.records.iter().rfind(|it| keep(it)) {
        return Ok(Some(event.clone()));
    }
    let packs = Packs::read(disk)?;
    let read = |digest| {
        std::future::ready(packs.salvage(disk, digest).and_then(|it| match it {
            Holding::Intact(bytes) => Page::decode(digest, &bytes),
            _ => Err(std::io::Error::new(
                ErrorKind::InvalidData,
                format!("page {digest} is missing or damaged: use a new folder"),
            )),
        }))
    };
    let top = replayed.state.archive.top(Shelf::Events, keep);
    let found = archive::search(read, top, &(0..=u64::MAX), 1, keep).now_or_never();
    Ok(found.context("no read waits")??.pop())
}
