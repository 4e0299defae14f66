//! Whether a replica's history continues the one in a backup.

use anyhow::{Context, Result, ensure};
use disk::Disk;
use futures::FutureExt;
use ledger::{Event, Record, Shelf};

use super::logs::sure_until;
use super::moved::wait_for;
use crate::archive::{self, Page};
use crate::consensus::{Image, position_of};
use crate::rule::Position;
use crate::store::{Holding, Packs};
use crate::vault::Vault;

pub type Folder<'a> = (&'a dyn Disk, &'a Image);

/// Whether the later log is seen to hold all the earlier one's events. It fails if it lacks one that was
/// committed.
pub fn follows(later: Folder, earlier: Folder, vault: &Vault) -> Result<bool> {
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
    match lacks_last_event(later, earlier, vault) {
        Ok(false) => return Ok(true),
        // A page that is lost for good must not end backups.
        Err(_) if is_same_era => return Ok(false),
        lacks => lacks?,
    };
    let (mut committed, end) = (earlier.1.clone(), sure_until(earlier.0, earlier.1));
    (committed.entries).retain(|it| Some(position_of(it.log_id)) <= end);
    ensure!(
        !lacks_last_event(later, (earlier.0, &committed), vault)?,
        "the backup holds a history that this replica doesn't continue: use a new folder, or move every backup-*.log away to give that history up"
    );
    Ok(false)
}

/// Whether a restore lies between the two. Nothing in a log tells it from a rehearsal on other machines.
pub fn crosses_a_restore(later: &Image, earlier: &Image) -> bool {
    let era = |at: Option<Position>| at.map(|it| it.written_under.era());
    (era(earlier.last())..era(later.last())).contains(&era(later.restored_at))
}

fn lacks_last_event(later: Folder, earlier: Folder, vault: &Vault) -> Result<bool> {
    // Pages go by their hashes, so either folder's copy will do.
    let disks = [later.0, earlier.0];
    let Some(last) = newest_event(disks, vault, earlier.1, |_| true)? else {
        return Ok(false);
    };
    let ends_search = |it: &Event| *it == last || it.revision < last.revision;
    Ok(newest_event(disks, vault, later.1, ends_search)?.as_ref() != Some(&last))
}

fn newest_event(
    disks: [&dyn Disk; 2],
    vault: &Vault,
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
                    Ok(Holding::Intact(bytes)) => Some(bytes),
                    _ => None,
                }
            });
            let bytes = page.map_or_else(|| wait_for(vault.find(digest)), |it| Ok(Some(it)));
            let unread = |cause| Err(std::io::Error::other(format!("page {digest} {cause}")));
            std::future::ready(match bytes {
                Ok(Some(bytes)) => Page::decode(digest, &bytes),
                Ok(None) => unread("is missing or damaged: use a new folder".into()),
                Err(error) => unread(format!("can't be read from the stores: {error:#}")),
            })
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
