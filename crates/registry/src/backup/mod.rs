//! Backs up a replica's state, even while it runs, and restores it.
//!
//! A backup holds packs, as a state folder does, and its logs.

mod copier;
mod lineage;
mod logs;
mod moved;
mod pruning;
mod replacing;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use disk::{Disk, Log, RealDisk};
use protocol::Member;
use summary::Digest;

use crate::consensus::{Image, LOG_FILE, addresses_of, read_committed};
use crate::peers::BOOTS_FILE;
use crate::rule::ClusterId;
use crate::store::{INVENTORY_FILE, Inventory};
use crate::vault::{Stores, Vault};
use copier::{Copier, Lacking};
use lineage::{crosses_a_restore, follows};
pub use logs::is_backup;
use logs::{
    best_log, every_log, logs_aside, retire_earlier_logs, save_log, save_sure, set_aside,
    sure_until,
};
pub use moved::note_stores;

/// A version of the log.
const FIRST_WITH_LOOKBACK: u32 = 7;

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

/// What a backup knows beyond its two folders.
#[derive(Default)]
pub struct Circumstances {
    /// Where the replica's old history is. Without them, nothing leaves the backup.
    pub stores: Vec<Arc<dyn objects::Store>>,
    /// The administrator's word that a restore since the last backup was no rehearsal.
    pub is_after_restore: bool,
}

/// Brings the backup in the folder `to` up to date with the state folder `from`, and mends it.
///
/// It fails unless the result holds all that the backup did, and every payload that the cluster
/// has. An earlier backup then stands.
pub fn back_up(from: &Path, to: &Path, is_after_restore: bool) -> Result<Backup> {
    between(from, to, |source, target| {
        let stores = moved::noted_stores(source).unwrap_or_else(|error| {
            tracing::warn!("the history's stores can't be used: {error:#}");
            Vec::new()
        });
        copy_state_in(
            source,
            target,
            &Circumstances {
                stores,
                is_after_restore,
            },
        )
    })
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
    copy_state_in(source, target, &Circumstances::default())
}

pub fn copy_state_in(
    source: &dyn Disk,
    target: &dyn Disk,
    known: &Circumstances,
) -> Result<Backup> {
    loop {
        let cleared = Inventory::read(source).cleared;
        let copied = copy_once(source, target, known);
        // A running replica may have cleared what its log still named when this began.
        if copied.is_ok() || Inventory::read(source).cleared <= cleared {
            return copied;
        }
    }
}

fn copy_once(source: &dyn Disk, target: &dyn Disk, known: &Circumstances) -> Result<Backup> {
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
    let held = image.replay()?.held()?;
    let vault = Vault::at(Stores::new(known.stores.clone()), held.horizon.clone());
    let earlier = best_log(target)?;
    if let Some(earlier) = &earlier {
        committed = committed.and(committed.max(sure_until(target, earlier)));
        let is_continued = follows((source, &image), (target, earlier), &vault)?;
        ensure!(
            known.is_after_restore || !crosses_a_restore(&image, earlier),
            "this replica has been restored since that backup: add --after-restore if it is of the live cluster, or use a new folder for a rehearsal"
        );
        let is_stored = replacing::is_stored(earlier, &vault)?;
        if !(is_continued && is_stored) {
            set_aside(target, earlier.clone())?;
        }
    }
    let lacking = Lacking::WaitUnless(Inventory::read(source).lost);
    let mut copier = Copier::new(source, target, &held, lacking)?;
    copier.copy_all()?;
    save_log(target, &image)?;
    // Another leader's commit could have overwritten the end of this copy.
    let leader = image.last().map(|last| last.written_under);
    let since = read_committed(source).filter(|it| Some(it.written_under) == leader);
    save_sure(target, &image, committed.max(since))?;
    retire_earlier_logs(target)?;
    if let Err(error) = replacing::drop_needless_logs((source, &image), target, &vault) {
        tracing::warn!("a log that was set aside stays: {error:#}");
    }
    if earlier.is_none() {
        pruning::note_pruned(target, held.horizon.mark())?;
    } else if let Err(error) = pruning::prune(&copier.target, &copier.lost, &image, &vault.stores) {
        tracing::warn!("history that has moved to the stores stays in this backup too: {error:#}");
    }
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
            !target.exists(&log)?,
            "the second folder holds a log: move the folder away"
        );
    }
    let mut image = best_log(source)?.context("its log is empty or damaged")?;
    logs::check_is_last(source, &image)?;
    target.remove(INVENTORY_FILE)?;
    let mut held = image.replay()?.held()?;
    if image.old_version.is_some_and(|it| it < FIRST_WITH_LOOKBACK) {
        held.drop_lookback();
    }
    for log in logs_aside(source)? {
        tracing::warn!("keep this backup: {log} may have history that is nowhere else");
    }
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
