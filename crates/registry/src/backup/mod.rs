//! Backs up a replica's state, even while it runs, and restores it.
//!
//! A backup holds packs, as a state folder does, and its logs.

mod checked;
mod copier;
mod logs;
mod pruning;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use disk::{Disk, Log, RealDisk};
use futures::FutureExt;
use ledger::{Event, Record, Shelf};
use protocol::Member;
use summary::Digest;

use crate::archive::{self, Page};
use crate::consensus::{Image, LOG_FILE, addresses_of, position_of, read_committed};
use crate::peers::BOOTS_FILE;
use crate::rule::ClusterId;
use crate::store::{Holding, INVENTORY_FILE, Inventory, Packs};
use checked::Checked;
use copier::{Copier, Lacking};
pub use logs::is_backup;
use logs::{best_log, every_log, save_log, save_sure, set_aside, sure_until};

/// What a backup or a restore did.
#[derive(Debug, PartialEq)]
pub struct Backup {
    pub last_log_index: u64,
    /// Some or all of the history before this cycle is only in the stores.
    pub horizon: u64,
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

/// [`restore`], as another cluster. The live one and its disks have no dealings with it.
pub fn rehearse(from: &Path, to: &Path) -> Result<Backup> {
    between(from, to, rehearse_state)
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
    loop {
        let cleared = Inventory::read(source).cleared;
        let copied = copy_once(source, target);
        // A running replica may have cleared what its log still named when this began.
        if copied.is_ok() || Inventory::read(source).cleared <= cleared {
            return copied;
        }
    }
}

fn copy_once(source: &dyn Disk, target: &dyn Disk) -> Result<Backup> {
    ensure!(
        !(target.exists(BOOTS_FILE)? || target.exists(INVENTORY_FILE)?),
        "the second folder is a replica's state, not a backup"
    );
    // A read can overtake a write, and so see a gap that isn't there.
    ensure!(
        !(Log::has_gap(source, LOG_FILE)? && Log::has_gap(source, LOG_FILE)?),
        "its log is damaged: back up another replica"
    );
    let mut committed = read_committed(source);
    let image = best_log(source)?.context("its log is empty or damaged")?;
    ensure!(
        image.old_version.is_none(),
        "an earlier release wrote it, and could not restore this program's copy: back it up with that release's program"
    );
    let earlier = best_log(target)?;
    if let Some(earlier) = &earlier {
        committed = committed.and(committed.max(sure_until(target, earlier)));
        if !follows((source, &image), (target, earlier))? {
            set_aside(target, earlier.clone())?;
        }
    }
    let lacking = Lacking::WaitUnless(Inventory::read(source).lost);
    let held = image.replay()?.held()?;
    let mut copier = Copier::new(source, target, &held, lacking)?;
    match Checked::take(target, &copier.target.1, &held.horizon)? {
        Some(checked) => copier.copy_new(checked)?,
        None => copier.copy_all()?,
    }
    save_log(target, &image)?;
    // Another leader's commit could have overwritten the end of this copy.
    let leader = image.last().map(|last| last.written_under);
    let since = read_committed(source).filter(|it| Some(it.written_under) == leader);
    save_sure(target, &image, committed.max(since))?;
    if let Some(earlier) = &earlier
        && let Err(error) = pruning::prune(target, &copier.target.1, &copier.lost, earlier, &image)
    {
        tracing::warn!("history that has moved to the stores stays in this backup too: {error:#}");
    }
    copier.checked().save(target)?;
    Ok(outcome(&image, copier))
}

/// [`restore`], between any two disks.
pub fn restore_state(source: &dyn Disk, target: &dyn Disk) -> Result<Backup> {
    restore_as(source, target, |image| image.cluster)
}

/// [`rehearse`], between any two disks.
pub fn rehearse_state(source: &dyn Disk, target: &dyn Disk) -> Result<Backup> {
    restore_as(source, target, |it| {
        it.identity().unwrap_or_default().of_a_rehearsal()
    })
}

fn restore_as(
    source: &dyn Disk,
    target: &dyn Disk,
    cluster: fn(&Image) -> ClusterId,
) -> Result<Backup> {
    for log in every_log() {
        ensure!(
            !target.exists(log)?,
            "the second folder holds a log: move the folder away"
        );
    }
    let mut image = best_log(source)?.context("its log is empty or damaged")?;
    target.remove(INVENTORY_FILE)?;
    let held = image.replay()?.held()?;
    let mut copier = Copier::new(source, target, &held, Lacking::GoOn)?;
    copier.copy_all()?;
    // Or else it would wait for the word of every replica, and some may be gone.
    Inventory::save_restored(target, copier.lost.clone(), held.horizon.mark())?;
    let restored = outcome(&image, copier);
    // The first start begins another era, by the replicas' clocks. This machine's may be wrong.
    image.ballot = image.ballot.in_a_new_era(0);
    (image.cluster, image.restored_at) = (cluster(&image), image.last());
    image.save(target)?;
    Ok(restored)
}

fn outcome(image: &Image, copier: Copier) -> Backup {
    let members = image.membership().map(addresses_of).into_iter().flatten();
    Backup {
        horizon: copier.held.horizon.extent.due,
        last_log_index: image.last().map_or(0, |last| last.index),
        payloads_copied: copier.copied,
        lost: copier.lost.into_iter().collect(),
        members: members
            .map(|(id, address)| Member { id, address })
            .collect(),
    }
}

type Folder<'a> = (&'a dyn Disk, &'a Image);

/// Whether the later log is seen to hold all the earlier one's events. It fails if it lacks one that was
/// committed.
fn follows(later: Folder, earlier: Folder) -> Result<bool> {
    let (Some(new), Some(old)) = (later.1.last(), earlier.1.last()) else {
        return Ok(true);
    };
    // A rehearsal holds every event of the backup that it came from.
    let clusters = later.1.identity().zip(earlier.1.identity());
    ensure!(
        !clusters.is_some_and(|(new, old)| new.surely_differs(old)),
        "the backup holds another cluster's history, which this replica doesn't continue: use a new folder"
    );
    ensure!(
        new >= old,
        "its log (entry {}) is older than the backup's (entry {}): back up a replica that has caught up, or use a new folder",
        new.index,
        old.index
    );
    let is_same_era = new.written_under.era() == old.written_under.era();
    match lacks_last_event(later, earlier) {
        Ok(false) => return Ok(true),
        // A page that is lost for good must not end backups.
        Err(_) if is_same_era => return Ok(false),
        lacks => lacks?,
    };
    let (mut committed, end) = (earlier.1.clone(), sure_until(earlier.0, earlier.1));
    (committed.entries).retain(|it| Some(position_of(it.log_id)) <= end);
    ensure!(
        !lacks_last_event(later, (earlier.0, &committed))?,
        "the backup holds a history that this replica doesn't continue: use a new folder, or move backup-v6-1.log and backup-v6-2.log away to give that history up"
    );
    Ok(false)
}

fn lacks_last_event(later: Folder, earlier: Folder) -> Result<bool> {
    // Pages go by their hashes, so either folder's copy will do.
    let disks = [later.0, earlier.0];
    let Some(last) = newest_event(disks, earlier.1, |_| true)? else {
        return Ok(false);
    };
    // Its page is then in the stores alone. A history that forked would be of another era.
    let line = |(_, log): Folder| (log.identity(), log.last().map(|it| it.written_under.era()));
    let due = later.1.replay()?.state.ledger.horizon().extent.due;
    let may_have_moved = last.cycle < due && line(later) == line(earlier);
    let ends_search = |it: &Event| *it == last || it.revision < last.revision;
    match newest_event(disks, later.1, ends_search) {
        Err(_) if may_have_moved => Ok(false),
        found => Ok(found?.as_ref() != Some(&last)),
    }
}

fn newest_event(
    disks: [&dyn Disk; 2],
    image: &Image,
    keep: impl Fn(&Event) -> bool,
) -> Result<Option<Event>> {
    let keep = |record: &Record| matches!(record, Record::Event(it) if keep(it));
    let replayed = image.replay()?;
    let mut found = replayed.records.into_iter().rfind(keep);
    if found.is_none() {
        let packs = [Packs::read(disks[0])?, Packs::read(disks[1])?];
        let read = |digest| {
            let page = (packs.iter().zip(disks)).find_map(|(packs, disk)| {
                match packs.salvage(disk, digest) {
                    Ok(Holding::Intact(bytes)) => Some(Page::decode(digest, &bytes)),
                    _ => None,
                }
            });
            let lost = || format!("page {digest} is missing or damaged: use a new folder");
            std::future::ready(page.unwrap_or_else(|| Err(std::io::Error::other(lost()))))
        };
        let top = replayed.state.archive.top(Shelf::Events, keep);
        let search = archive::search(read, top, &[0..=u64::MAX], 1, keep).now_or_never();
        found = search.context("no read waits")??.pop();
    }
    Ok(match found {
        Some(Record::Event(event)) => Some(event),
        _ => None,
    })
}
